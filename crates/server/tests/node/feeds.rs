//! Long reads hold up nothing else, and leave a copy that cannot serve them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, TryStreamExt};
use http_body_util::{BodyExt, Full};
use prost::Message;
use shardroot_client::{Bytes, Commit, Config, Cursor, Selection};
use shardroot_wire::pb::{self, store_client::StoreClient};
use tonic::body::Body;
use tower::ServiceExt;

use crate::proxy::Flow;
use crate::support::{Rig, SHARDS, eventually, framed, numbered};
use crate::trio::Trio;

fn from_followers() -> Config {
    Config { follower_reads: true, ..Config::default() }
}

/// Each worker follows one shard from the start, and saves its cursor after each batch.
#[tokio::test(flavor = "multi_thread")]
async fn workers_that_follow_feeds_can_commit_on_the_same_client() {
    let rig = Rig::start().await;
    for key in 0..100 {
        let put = |commit: Commit, shard| commit.put(shard, vec![key], vec![key; 64 << 10]);
        rig.store.commit((0..SHARDS).fold(Commit::new(), put)).unwrap();
    }
    let head = rig.store.head().seq;
    let client = rig.client_with(Config { timeout: Duration::from_secs(10), ..Config::default() });

    let work = async |shard| {
        let mut feed = client.watch(Cursor::after(0), vec![shard]);
        loop {
            let (_, cursor) = feed.next().await.map_err(|error| error.to_string())?;
            tokio::time::sleep(Duration::from_millis(100)).await;
            let done = Commit::new().put(shard, "cursor", cursor.to_string());
            client.commit(done).await.map_err(|error| format!("{}: {error}", error.kind()))?;
            if cursor.seq >= head {
                return Ok::<_, String>(feed);
            }
        }
    };
    let ended = join_all((0..SHARDS).map(work)).await;
    let failures = Vec::from_iter(ended.iter().filter_map(|end| end.as_ref().err()));
    assert!(failures.is_empty(), "{} of {SHARDS} failed: {:?}", failures.len(), failures[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_that_are_not_being_read_leave_reads_alone() {
    let rig = Rig::start().await;
    for key in 0..100 {
        rig.store.commit(Commit::new().put(0, vec![key], vec![key; 64 << 10])).unwrap();
    }
    let client = rig.client_with(Config { timeout: Duration::from_secs(5), ..Config::default() });
    let mut feeds = Vec::new();
    for count in 1..=24 {
        let mut feed = client.watch(Cursor::after(0), Vec::new());
        feed.next().await.unwrap_or_else(|error| panic!("feed {count} did not open: {error}"));
        feeds.push(feed);
        tokio::time::sleep(Duration::from_millis(100)).await;
        client.get(1, "k").await.unwrap_or_else(|error| panic!("with {count} feeds: {error}"));
    }
}

#[tokio::test]
async fn long_reads_leave_a_follower_that_lags() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.store.commit(numbered(0)).unwrap();
    trio.elect(2, 2, &[0, 1, 2]);
    (0..2).for_each(|at| trio.members[at].0.lags.store(true, SeqCst));
    let client = trio.client(0, from_followers());
    client.dump().await.unwrap();
    client.prove(0).await.unwrap();
    client.retention().await.unwrap();
    client.watch(Cursor::after(0), Vec::new()).next().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_answer_from_a_follower_arrives_over_a_slow_link() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.store.commit(Commit::new().put(0, "k", vec![1; 6 << 20])).unwrap();
    (0..3).for_each(|at| trio.proxy(at).set(Flow::Slow));
    let client = trio.client(0, from_followers());
    assert!(client.get(0, "k").await.unwrap().is_some());
    let mut feed = client.watch(Cursor::after(0), Vec::new());
    while feed.next().await.unwrap().0.is_empty() {}
}

#[tokio::test]
async fn a_feed_ends_on_a_node_that_can_no_longer_answer_reads() {
    let trio = Trio::start(0, &Arc::default()).await;
    let mut rpc = StoreClient::new(shardroot_wire::dial(&trio.proxy(1).addr, None).unwrap());
    let request = pb::WatchRequest { cursor: "0".into(), ..Default::default() };
    let mut batches = rpc.watch(request).await.unwrap().into_inner();
    batches.message().await.unwrap();
    trio.members[1].0.lags.store(true, SeqCst);
    eventually("it ends", async || batches.message().await.is_err()).await;
}

#[tokio::test]
async fn a_dump_sends_no_empty_chunks_and_few_small_frames() {
    let rig = Rig::start().await;
    let put = |commit: Commit, shard| commit.put(shard, "7/k", "v");
    rig.store.commit((0..SHARDS).fold(Commit::new(), put)).unwrap();
    let prefixes = (0..500).map(|number| format!("{number}/").into()).collect();
    let request = pb::DumpRequest { prefixes, ..Default::default() };
    let body = Body::new(Full::new(Bytes::from(framed(&request.encode_to_vec()))));
    let call = hyper::Request::post("/shardroot.v1.Store/Dump").body(body).unwrap();
    let frames = rig.channel().oneshot(call).await.unwrap().into_body().into_data_stream();
    let sizes: Vec<usize> = frames.map_ok(|frame| frame.len()).try_collect().await.unwrap();
    assert!(sizes.len() <= 4 && sizes.iter().sum::<usize>() > 16 * 15, "{} frames", sizes.len());
}

#[tokio::test]
async fn a_batch_that_cannot_be_parsed_is_not_skipped() {
    let rig = Rig::start().await;
    let mut feed = rig.client().watch(Cursor::after(0), Vec::new());
    feed.next().await.unwrap();
    // Field 1 of an operation becomes field 15.
    rig.proxy.alter_once(b"\x0a\x08\x08\x01\x12\x01k\x1a\x01v", 15 << 3 | 2);
    rig.store.commit(Commit::new().put(1, "k", "v")).unwrap();
    eventually("it fails", async || feed.next().await.is_err()).await;
    rig.store.commit(Commit::new().put(1, "later", "v")).unwrap();
    let mut seqs = Vec::new();
    while seqs.last() != Some(&2) {
        seqs.extend(feed.next().await.unwrap().0.iter().map(|change| change.seq));
    }
    assert_eq!(seqs, [1, 2]);
}

#[tokio::test]
async fn batches_that_have_waited_for_their_consumer_come_as_one() {
    let rig = Rig::start().await;
    let client = rig.client();
    let [mut slow, mut prompt] = [(); 2].map(|()| client.watch(Cursor::after(0), Vec::new()));
    slow.next().await.unwrap();
    // The two share a connection. Each commit has a batch of its own, since the last has been read.
    for seq in 1..=40 {
        rig.store.commit(numbered(seq)).unwrap();
        while prompt.next().await.unwrap().1.seq < seq {}
    }
    let (mut seqs, mut batches) = (Vec::new(), 0);
    while seqs.last() != Some(&40) {
        let (changes, cursor) = slow.next().await.unwrap();
        seqs.extend(changes.iter().map(|change| change.seq));
        assert_eq!(cursor.seq, seqs.last().copied().unwrap_or(0));
        batches += usize::from(!changes.is_empty());
    }
    assert_eq!(seqs, Vec::from_iter(1..=40));
    assert!(batches <= 4, "{batches}");
}

#[tokio::test]
async fn a_feed_opens_for_a_caller_that_keeps_cancelling_its_wait() {
    let rig = Rig::start().await;
    rig.store.commit(numbered(0)).unwrap();
    let mut feed = rig.client().watch(Cursor::after(0), Vec::new());
    let has_it = async || feed.next().now_or_never().is_some_and(|it| it.unwrap().1.seq == 1);
    eventually("the commit comes", has_it).await;
}

#[tokio::test]
async fn a_failure_to_open_does_not_wait_for_a_caller_that_is_long_away() {
    let mut rig = Rig::start().await;
    let timeout = Duration::from_secs(3);
    let client = rig.client_with(Config { timeout, ..Config::default() });
    let mut feed = client.watch(Cursor::after(0), Vec::new());
    rig.stop().await;
    assert!(feed.next().now_or_never().is_none());
    // It began later, and so runs out of time later.
    client.retention().await.unwrap_err();
    rig.resume().await;
    tokio::time::sleep(timeout).await;
    feed.next().await.unwrap();
}

/// Some feeds start behind and some ahead, some are not read for a while, and some changes are too
/// large to be dealt. So each goes to and fro between the fan and reading for itself.
#[tokio::test(flavor = "multi_thread")]
async fn many_feeds_each_get_their_own_keys_once_and_in_order() {
    const ROOMS: u64 = 40;
    const COMMITS: u64 = 1200;
    let rig = Rig::start().await;
    let client = rig.client();
    let room_of = |seq: u64| seq * seq % 41 % ROOMS;
    let (saved, progress) = tokio::sync::watch::channel(0);
    let follow = async |room: u64| {
        let mut progress = progress.clone();
        progress.wait_for(|&seq| seq >= room % 4 * 200).await.unwrap();
        let shards = if room.is_multiple_of(2) { vec![] } else { vec![1] };
        let prefixes = vec![format!("{room}/").into(), "end".into()];
        let mut feed = client.watch_keys(Cursor::after(0), Selection { shards, prefixes });
        let mut seen = Vec::new();
        while seen.last() != Some(&(COMMITS + 1)) {
            for change in feed.next().await.unwrap().0 {
                assert_eq!(change.ops.len(), 1);
                seen.push(change.seq);
            }
            if room.is_multiple_of(5) && seen.len() > 3 {
                progress.wait_for(|&seq| seq == COMMITS).await.unwrap();
            }
        }
        let due = (1..=COMMITS).filter(|&seq| room_of(seq) == room).chain([COMMITS + 1]);
        assert_eq!(seen, Vec::from_iter(due), "room {room}");
    };
    let write = async {
        for seq in 1..=COMMITS {
            let size = if seq % 97 == 0 { 600 << 10 } else { seq as usize % 7 * 9000 };
            let commit = Commit::new().put(1, format!("{}/{seq}", room_of(seq)), vec![1; size]);
            client.commit(commit.put(2, "other", "")).await.unwrap();
            saved.send_replace(seq);
        }
        client.commit(Commit::new().put(1, "end", "")).await.unwrap();
    };
    tokio::join!(write, join_all((0..ROOMS).map(follow)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_feeds_cursor_passes_the_commits_that_are_not_for_it() {
    let rig = Rig::start().await;
    let selection = Selection { shards: vec![], prefixes: vec!["mine/".into()] };
    let mut feed = rig.client().watch_keys(Cursor::after(0), selection);
    for seq in 1..=5 {
        rig.store.commit(Commit::new().put(0, "other", "")).unwrap();
        while feed.next().await.inspect(|it| assert_eq!(it.0, [])).unwrap().1.seq < seq {}
    }
}
