//! Large requests, many callers, and more than the node can take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::{Full, StreamBody};
use hyper::body::Frame;
use prost::Message;
use shardroot_client::{Bytes, Cause, Client, Commit, CommitError, Config, Error, Expect};
use shardroot_server::{Listener, Lone};
use shardroot_store::{Answer, Page, Read, Scan, Use, limits};
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::{pb, trailers};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::{Status, body::Body};
use tower::ServiceExt;

use crate::proxy::Flow;
use crate::support::{
    Rig, Way, assert_numbered, assert_says, both_ways, eventually, framed, loopback, numbered,
    request,
};

async fn the_largest_commits_travel_beside_small_ones(way: Way) {
    let rig = Rig::by(way).await;
    let client = rig.client();
    let value = Bytes::from(vec![7; limits::VALUE_BYTES]);
    let largest = (2..6).fold(Commit::new(), |commit, shard| commit.put(shard, "", value.clone()));
    let widest = (0..limits::COMMIT_OPS as u32).fold(Commit::new(), |commit, key| {
        let key = Bytes::from(key.to_string());
        commit.when(6, key.clone(), Expect::Absent).put(6, key, "v")
    });

    let mut rpc = rig.rpc();
    let unary = tokio::spawn({
        let largest = request(largest.clone());
        async move { rpc.commit(largest).await }
    });
    unary.await.unwrap().unwrap();
    let mut outcomes = Vec::new();
    for (turn, large) in [largest.clone(), widest, largest].into_iter().enumerate() {
        for commit in [large, numbered(turn as u64)] {
            client.ready().await;
            outcomes.push(client.commit(commit));
        }
    }
    try_join_all(outcomes).await.unwrap();
    assert_numbered(&rig.store, 3);
    assert!(client.get(5, "").await.unwrap().unwrap().value == value);
}
both_ways!(the_largest_commits_travel_beside_small_ones);

/// Calls that wait for room keep their share of the connection's window, which the calls that have
/// room need in order to finish.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_large_calls_on_one_connection_do_not_wait_for_each_other() {
    let rig = Rig::start().await;
    let commit = Commit::new().put(0, "k", vec![0; limits::VALUE_BYTES]);
    let conflict = request(commit.when(0, "k", Expect::Present)).encode_to_vec();
    let (channel, message) = (rig.channel(), Bytes::from(framed(&conflict)));
    let call = async |_| {
        // In pieces, so that the calls take turns as they do on a slower network.
        let pieces = message.chunks(1 << 16).map(|piece| Frame::data(message.slice_ref(piece)));
        let pieces = stream::iter(Vec::from_iter(pieces)).map(Ok::<_, Status>);
        let body = Body::new(StreamBody::new(pieces));
        let call = hyper::Request::post("/shardroot.v1.Store/Commit").body(body);
        let response = channel.clone().oneshot(call.unwrap()).await.unwrap();
        Status::from_header_map(response.headers()).unwrap().message().to_owned()
    };
    let ends = join_all((0..64).map(call)).await;
    let (turned_away, judged): (Vec<_>, Vec<_>) =
        ends.iter().partition(|why| why.contains("overloaded"));
    assert!(judged.iter().all(|why| why.contains("is absent")), "{judged:?}");
    assert!(!judged.is_empty(), "{turned_away:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_senders_give_way_to_those_that_wait_but_for_one() {
    let rig = Rig::start().await;
    let dripping = Arc::new(AtomicUsize::new(0));
    let drip = |_| {
        let prefix = [&[0][..], &(shardroot_wire::MAX_MESSAGE_BYTES as u32).to_be_bytes()].concat();
        let dripping = dripping.clone();
        let drops = stream::repeat(vec![0; 100]).then(|drop| async {
            sleep(Duration::from_millis(10)).await;
            drop
        });
        let drops = drops.inspect(move |_| _ = dripping.fetch_add(1, SeqCst));
        let frames = stream::iter([prefix]).chain(drops).map(|it| Frame::data(Bytes::from(it)));
        let body = Body::new(StreamBody::new(frames.map(Ok::<_, Status>)));
        let call = hyper::Request::post("/shardroot.v1.Store/Commit").body(body).unwrap();
        tokio::spawn(rig.channel().oneshot(call))
    };
    let mut slow: FuturesUnordered<_> = (0..3).map(drip).collect();
    eventually("they hold all the room", async || dripping.load(SeqCst) > 150).await;
    let put = |bytes| request(Commit::new().put(0, "k", vec![0; bytes]));

    // An ordinary batch has room of its own, and costs them nothing.
    rig.rpc().commit(put(1 << 20)).await.unwrap();
    assert!(slow.iter().all(|call| !call.is_finished()));

    rig.rpc().commit(put(limits::VALUE_BYTES)).await.unwrap();
    let response = slow.next().await.unwrap().unwrap().unwrap();
    assert_says(Status::from_header_map(response.headers()), "too slowly");
    assert!(slow.iter().any(|call| !call.is_finished()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundreds_of_clients_each_get_their_own_answers() {
    let rig = Rig::start().await;
    let addr = rig.node().addr().to_string();
    let clients = (0..300).map(|_| Client::new([&addr], Config::default()).unwrap());
    let clients: Vec<_> = clients.collect();
    let talk = async |(number, client): (usize, &Client)| {
        let key = number.to_string();
        let seq = client.commit(Commit::new().put(2, key.clone(), "v")).await.unwrap().seq;
        client.get(2, key).await.map(|found| assert_eq!(found.unwrap().version, seq))
    };
    try_join_all(clients.iter().enumerate().map(talk)).await.unwrap();
    let stats = clients[0].status().await.unwrap().nodes.remove(0).stats.unwrap();
    assert_eq!(stats.connections, 300);
}

#[tokio::test]
async fn a_crowd_of_clients_does_not_keep_peers_out() {
    let rig = Rig::start().await;
    let listener = Listener::bind(loopback()).await.unwrap().max_connections(2);
    let node = listener.serve(Arc::new(Lone::new(rig.store.clone())));
    let addr = node.addr().to_string();
    let connect = || Client::connect([&addr], Config::default());
    let (first, second) = (connect().await.unwrap(), connect().await.unwrap());
    assert_says(connect().await.err(), "too many");

    let peer = shardroot_wire::dial(&addr, None).unwrap();
    let call = hyper::Request::post("/shardroot.v1.Peer/Anything").body(Body::empty());
    peer.clone().oneshot(call.unwrap()).await.unwrap();
    sleep(Duration::from_millis(400)).await;
    // A new connection would be turned away, so this one has been kept.
    StoreClient::new(peer).locate(pb::LocateRequest::default()).await.unwrap();

    drop(first);
    eventually("there is room again", async || connect().await.is_ok()).await;
    second.commit(numbered(0)).await.unwrap();
}

#[tokio::test]
async fn unread_answers_hold_back_only_other_large_ones() {
    let rig = Rig::start().await;
    let values = Commit::new().put(0, "large", vec![0; limits::VALUE_BYTES]).put(0, "small", "v");
    rig.store.commit(values).unwrap();
    let get = |key: &'static str| pb::GetRequest {
        header: None,
        get: Some(pb::Get { shard: 0, key: key.into() }),
    };

    let (channel, mut unread) = (rig.channel(), Vec::new());
    for _ in 0..40 {
        let body = Full::new(Bytes::from(framed(&get("large").encode_to_vec())));
        let call = hyper::Request::post("/shardroot.v1.Store/Get").body(Body::new(body));
        unread.push(channel.clone().oneshot(call.unwrap()).await.unwrap());
    }
    let mut rpc = rig.rpc().max_decoding_message_size(usize::MAX);
    assert_says(rpc.get(get("large")).await.err(), "too many large answers");
    rpc.get(get("small")).await.unwrap();

    drop(unread);
    eventually("there is room again", async || rpc.get(get("large")).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_streams_share_one_bound_and_a_reader_gets_all_it_asks_for() {
    let rig = Rig::start().await;
    let values = Commit::new().put(0, "large", vec![0; limits::VALUE_BYTES]).put(0, "small", "v");
    rig.store.commit(values).unwrap();
    let client = rig.client();
    let large = async || Ok::<_, Error>(client.get(0, "large").await?.unwrap().value.len());
    assert_eq!(try_join_all((0..40).map(|_| large())).await.unwrap(), [limits::VALUE_BYTES; 40]);

    let reads = vec![Read::Get { shard: 0, key: "large".into() }.into()];
    let queries =
        (0..100).map(|tag| pb::Query { tag, reads: reads.clone(), group: None }).collect();
    let batch = Bytes::from(framed(&pb::ReadBatch { header: None, queries }.encode_to_vec()));
    let (channel, mut unread) = (rig.channel(), Vec::new());
    for _ in 0..16 {
        let body = Body::new(Full::new(batch.clone()));
        let call = hyper::Request::post("/shardroot.v1.Store/ReadStream").body(body);
        unread.push(channel.clone().oneshot(call.unwrap()).await.unwrap());
    }
    let is_crowded = |error: Error| error.to_string().contains("too many large answers");
    eventually("the node is full", async || large().await.is_err_and(is_crowded)).await;
    client.get(0, "small").await.unwrap();
    let memory = rig.store.memory();
    assert!(memory.held(Use::Readers).abs_diff(memory.limit(Use::Readers)) <= 9 << 20);

    drop(unread);
    eventually("there is room again", async || large().await.is_ok()).await;
    eventually("all is given back", async || memory.held(Use::Readers) == 0).await;
}

#[tokio::test]
async fn queries_that_repeat_a_scan_share_its_answer_and_no_others_do() {
    let rig = Rig::start().await;
    let client = rig.client();
    for round in 0..3 {
        // The answers fill several messages.
        let put = |commit: Commit, key: u8| commit.put(key.into(), vec![round], vec![key; 3000]);
        rig.store.commit((0..2).fold(Commit::new(), put)).unwrap();
        let all = Scan::all(0);
        let scans = [all.clone().limit(1), all.clone().limit(1).reverse(), all, Scan::all(1)];
        let asked = Vec::from_iter(scans.into_iter().cycle().take(200).map(Read::Scan));
        let found = try_join_all(asked.iter().map(|read| client.read(vec![read.clone()]))).await;
        for (read, found) in asked.into_iter().zip(found.unwrap()) {
            assert!(found == rig.store.read(&[read]).unwrap());
        }
    }
}

#[tokio::test]
async fn many_scans_of_tiny_entries_share_one_bound() {
    let rig = Rig::start().await;
    let tiny = (0..=u8::MAX).fold(Commit::new(), |commit, key| commit.put(0, vec![key], ""));
    rig.store.commit(tiny).unwrap();
    let found = rig.client().read(vec![Read::Scan(Scan::all(0)); 1 << 13]).await.unwrap();
    let is_cut = |page: &Page| page.entries.len() == 128 && page.cursor.is_some();
    assert!(
        found.answers.iter().all(|answer| matches!(answer, Answer::Page(page) if is_cut(page)))
    );
}

#[test]
fn reads_that_wait_for_the_disk_do_not_hold_up_their_streams_others() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(1).enable_all().build().unwrap();
    runtime.block_on(async {
        let mut rig = Rig::start().await;
        rig.store.commit(Commit::new().put(0, "k", "cold")).unwrap();
        rig.stop().await;
        rig.resume().await;
        let client = rig.client();
        client.commit(Commit::new().put(1, "k", "cached")).await.unwrap();

        // While the only blocking thread waits here, no read of the disk ends.
        let (release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let get = || client.read(vec![Read::Get { shard: 0, key: "k".into() }]);
        let mut cold = try_join_all(Vec::from_iter((0..500).map(|_| get())));
        assert_eq!(client.get(1, "k").await.unwrap().unwrap().value, "cached");
        assert!((&mut cold).now_or_never().is_none());

        drop(release);
        let value = Answer::Value(rig.store.get(0, "k").unwrap());
        assert!(cold.await.unwrap().iter().all(|reads| reads.answers == [value.clone()]));
    });
}

#[test]
fn compactions_whose_callers_gave_up_do_not_take_every_thread() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).max_blocking_threads(8).enable_all().build().unwrap();
    runtime.block_on(async {
        let rig = Rig::start().await;
        // While this callback does not return, no compaction ends.
        let (_release, held) = std::sync::mpsc::channel::<()>();
        let (entered, in_callback) = tokio::sync::oneshot::channel();
        rig.store.submit(Commit::new().put(0, "k", "v"), move |_| {
            _ = (entered.send(()), held.recv());
        });
        in_callback.await.unwrap();
        let mut rpc = rig.rpc();
        for _ in 0..16 {
            let compacting = rpc.compact(pb::CompactRequest::default());
            timeout(Duration::from_millis(20), compacting).await.unwrap_err();
        }
        let status = timeout(Duration::from_secs(30), rpc.status(pb::StatusRequest {})).await;
        assert!(status.expect("a free thread").unwrap().into_inner().stats.is_some());
    });
}

#[tokio::test]
async fn a_full_client_queue_refuses_at_once_and_recovers() {
    let rig = Rig::start().await;
    let client = rig.client_with(Config { queue_bytes: 1, ..Config::default() });
    rig.proxy.set(Flow::Frozen);
    let first = client.commit(numbered(0));
    let second = client.commit(numbered(9)).await;
    assert!(matches!(second, Err(CommitError::Refused(Cause::Overloaded, _))), "{second:?}");

    rig.proxy.set(Flow::Open);
    client.ready().await;
    try_join_all([first, client.commit(numbered(1))]).await.unwrap();
    assert_numbered(&rig.store, 2);
}

async fn a_stalled_store_pushes_back_and_then_catches_up(way: Way) {
    let rig = Rig::by(way).await;
    // A callback that does not return keeps every later commit from being answered.
    let (release, held) = std::sync::mpsc::channel::<()>();
    rig.store.submit(Commit::new().put(0, "k", "v"), move |_| _ = held.recv());

    let (offered, value) = (Arc::new(AtomicUsize::new(0)), Bytes::from(vec![0; 1 << 20]));
    let counter = offered.clone();
    let commit = Commit::new().put(2, "k", value);
    let batch = pb::CommitBatch { commits: vec![commit.clone().into()], ..Default::default() };
    let batches =
        stream::repeat(batch).take(120).inspect(move |_| _ = counter.fetch_add(1, SeqCst));
    let replies = rig.commit_stream(batches).await;
    eventually("the queue is full", async || offered.load(SeqCst) >= 3).await;
    // Until then, the commit below would take the stream's place, and wait for ever.
    eventually("the store has one", async || rig.store.memory().held(Use::Commits) > 1 << 20).await;
    sleep(Duration::from_millis(300)).await;
    assert!(offered.load(SeqCst) < 20, "the node took {offered:?} MiB");

    let turned_away = rig.rpc().commit(request(commit)).await.unwrap_err();
    assert_eq!(turned_away.metadata().get(trailers::ERROR).unwrap(), "refused");
    assert_eq!(turned_away.metadata().get(trailers::CAUSE).unwrap(), "overloaded");
    rig.client().get(0, "k").await.unwrap();

    drop(release);
    let batches: Vec<_> = replies.map(Result::unwrap).collect().await;
    assert_eq!(batches.iter().flat_map(|batch| &batch.unsaved).next(), None);
    assert_eq!(rig.store.head().seq, 121);
}
both_ways!(a_stalled_store_pushes_back_and_then_catches_up);

async fn many_callers_fill_a_stalled_store_no_further_than_its_room_and_lose_nothing(way: Way) {
    const CALLERS: usize = 12;
    /// A stream's window, the node's next message, and what the caller has encoded ahead.
    const MIB_ON_THE_WAY: usize = 10;
    let rig = Rig::by(way).await;
    let (release, stalled) = std::sync::mpsc::channel::<()>();
    rig.store.submit(Commit::new().put(0, "k", "v"), move |_| _ = stalled.recv());
    let (memory, enough) = (rig.store.memory(), CancellationToken::new());
    let (held, room) = (|| memory.held(Use::Commits), memory.limit(Use::Commits));

    let [commits, offered] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let call = async |mib: usize| {
        let commit = Commit::new().put(2, "k", vec![0; mib << 20]);
        let batch = pb::CommitBatch { commits: vec![commit.into()], ..Default::default() };
        let (commits, offered) = (commits.clone(), offered.clone());
        let count = move |_: &_| _ = (commits.fetch_add(1, SeqCst), offered.fetch_add(mib, SeqCst));
        let batches = stream::repeat(batch).take_until(enough.clone().cancelled_owned());
        rig.commit_stream(batches.inspect(count)).await
    };
    // Alone, since large commits go one at a time beside a lighter caller.
    let mut replies = vec![call(2).await];
    eventually("large commits have their half", async || held() + (3 << 20) > room / 2).await;
    replies.extend(join_all((1..CALLERS).map(|caller| call(1 + caller % 2))).await);
    let all_wait = async || offered.load(SeqCst) >= (held() >> 20) as usize + 3 * CALLERS;
    eventually("the callers are held back", all_wait).await;
    sleep(Duration::from_millis(300)).await;
    assert!(held() <= room, "the store holds {} bytes of {room}", held());
    let most = (held() >> 20) as usize + CALLERS * MIB_ON_THE_WAY;
    assert!(offered.load(SeqCst) <= most, "the node took {offered:?} MiB, not {most}");
    rig.client().get(0, "k").await.unwrap();

    enough.cancel();
    drop(release);
    let batches: Vec<_> = stream::select_all(replies).map(Result::unwrap).collect().await;
    assert_eq!(batches.iter().flat_map(|batch| &batch.unsaved).next(), None);
    assert_eq!(rig.store.head().seq, 1 + commits.load(SeqCst) as u64);
}
both_ways!(many_callers_fill_a_stalled_store_no_further_than_its_room_and_lose_nothing);

async fn shutdown_answers_every_commit_that_it_applied(way: Way) {
    let mut rig = Rig::by(way).await;
    let batch =
        |number| pb::CommitBatch { commits: vec![numbered(number).into()], ..Default::default() };
    let replies = rig.commit_stream(stream::iter(0..).map(batch)).await;
    let answered = tokio::spawn(replies.collect::<Vec<_>>());
    eventually("commits flow", async || rig.store.head().seq > 100).await;
    rig.stop().await;

    let batches = answered.await.unwrap().into_iter().flatten();
    let saved = batches.flat_map(|batch| batch.saved).map(|saved| saved.seqs.len() as u64).sum();
    rig.resume().await;
    assert_numbered(&rig.store, saved);
}
both_ways!(shutdown_answers_every_commit_that_it_applied);
