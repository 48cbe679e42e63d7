//! Feeds that are behind together share their reads of history, and each still gets exactly its own.

use futures_util::future::join_all;
use shardroot_client::{Commit, Cursor, Error, Selection, Seq, Watch};
use shardroot_store::Use;
use shardroot_wire::{parse_cursor, pb};

use crate::monitor::{fetch, monitored};
use crate::support::{Rig, eventually};
use crate::trio::Trio;

async fn metric(rig: &Rig, name: &str) -> u64 {
    let all = fetch(rig.node(), "/metrics").await;
    let line = all.lines().find(|it| it.starts_with(&format!("shardroot_{name}{{"))).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

fn room(number: u64) -> Selection {
    Selection { shards: Vec::new(), prefixes: vec![format!("{number}/").into()] }
}

/// Saves `count` commits, and gives commit `seq` to room `seq % rooms`.
async fn post(rig: &Rig, count: u64, rooms: u64, bytes: usize) {
    let (client, first) = (rig.client(), rig.store.head().seq + 1);
    let commit = |seq| Commit::new().put(1, format!("{}/{seq}", seq % rooms), vec![7; bytes]);
    let saved = join_all((first..first + count).map(|seq| client.commit(commit(seq)))).await;
    assert!(saved.iter().all(Result::is_ok));
}

/// The `seq`s of the changes that `feed` gives, until it has passed `last`.
async fn follow(mut feed: Watch, last: Seq) -> Result<Vec<Seq>, Error> {
    let mut seen = Vec::new();
    loop {
        let (changes, cursor) = feed.next().await?;
        seen.extend(changes.iter().map(|change| change.seq));
        if cursor.seq >= last {
            return Ok(seen);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_that_are_behind_together_read_history_a_few_times_in_all() {
    const ROOMS: u64 = 400;
    const COMMITS: u64 = 20_000;
    let rig = Rig::with(monitored()).await;
    post(&rig, COMMITS, ROOMS, 100).await;
    let (client, memory) = (rig.client(), rig.store.memory());
    // With no room for a change, none can finish before the last has come.
    let full = memory.force(Use::Watchers, memory.limit(Use::Watchers));
    let check = async |number: u64| {
        let after = number * 7919 % (COMMITS - 2 * ROOMS);
        let seen = follow(client.watch_keys(Cursor::after(after), room(number)), COMMITS).await;
        let due = (after + 1..=COMMITS).filter(|seq| seq % ROOMS == number);
        assert_eq!(seen.unwrap(), Vec::from_iter(due), "room {number}");
    };
    let open_the_way = async {
        eventually("all wait", async || metric(&rig, "feeds_behind").await == ROOMS).await;
        drop(full);
    };
    tokio::join!(open_the_way, join_all((0..ROOMS).map(check)));
    // Each for itself, they would read it 200 times.
    let read = metric(&rig, "feed_commits_read_total").await;
    assert!((COMMITS..10 * COMMITS).contains(&read), "{read}");
    eventually("none is behind", async || metric(&rig, "feeds_behind").await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_that_all_want_the_same_changes_keep_to_their_share() {
    const COMMITS: u64 = 40;
    let rig = Rig::start().await;
    post(&rig, COMMITS, 1, 10_000).await;
    let (client, memory) = (rig.client(), rig.store.memory());
    // Together they want 40 times what this leaves.
    let limit = memory.limit(Use::Watchers);
    let _others = memory.force(Use::Watchers, limit - (2 << 20));
    let check = async |_| {
        let (mut feed, mut seen) = (client.watch_keys(Cursor::after(0), room(0)), Vec::new());
        while seen.len() < COMMITS as usize {
            seen.extend(feed.next().await.unwrap().0.iter().map(|change| change.seq));
            assert!(memory.held(Use::Watchers) < limit + (256 << 10));
        }
        assert_eq!(seen, Vec::from_iter(1..=COMMITS));
    };
    join_all((0..200).map(check)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_those_of_a_crowd_whose_history_is_gone_are_too_old() {
    let rig = Rig::start().await;
    post(&rig, 20, 1, 1).await;
    rig.store.purge(None).unwrap();
    post(&rig, 20, 1, 1).await;
    let client = rig.client();
    let check =
        async |after| match follow(client.watch_keys(Cursor::after(after), room(0)), 40).await {
            Err(Error::TooOld(_)) => assert!(after < 20),
            seen => assert_eq!(seen.unwrap(), Vec::from_iter(after.max(20) + 1..=40), "{after}"),
        };
    join_all((0..40).map(check)).await;
    assert!(follow(client.watch_keys(Cursor::after(0), room(0)), 40).await.is_err());
}

/// A consumer makes a cursor for one change from that and its batch's line.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_has_the_changes_of_one_line_though_they_were_dealt_together() {
    let mut rig = Rig::start().await;
    for _ in 0..4 {
        post(&rig, 5, 2, 1).await;
        rig.stop().await;
        rig.resume().await;
    }
    post(&rig, 1, 2, 1).await;
    let (prefixes, cursor) = (room(0).prefixes, "0".into());
    let request = pb::WatchRequest { cursor, prefixes, ..Default::default() };
    let mut batches = rig.rpc().watch(request).await.unwrap().into_inner();
    let (mut seen, mut at) = (Vec::new(), 0);
    while at < 21 {
        let batch = batches.message().await.unwrap().unwrap();
        assert_eq!(batch.after_seq, Some(at));
        at = parse_cursor(&batch.cursor).unwrap().seq;
        seen.extend(batch.changes.iter().map(|change| change.seq));
        for seq in batch.changes.iter().map(|change| change.seq).chain([at]) {
            assert_eq!(batch.line, rig.store.line_of(seq), "seq {seq}");
        }
    }
    assert_eq!(seen, Vec::from_iter((2..=20).step_by(2)));
}

#[tokio::test]
async fn feeds_that_need_a_leader_together_search_together() {
    const FEEDS: u64 = 1000;
    let trio = Trio::start(0, &Default::default()).await;
    let client = trio.client(2, Default::default());
    let open =
        async |number| client.watch_keys(Cursor::after(0), room(number)).next().await.unwrap();
    join_all((0..FEEDS).map(open)).await;
    // The follower is only asked who leads, which takes over a hundred bytes.
    assert!(trio.proxy(2).carried() < 20 * FEEDS, "{}", trio.proxy(2).carried());
}
