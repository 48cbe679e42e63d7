//! Dumps, the change feed and proofs.

use shardroot_client::{Commit, Cursor, Error, Op, Scan};
use shardroot_store::{Use, limits};
use shardroot_wire::pb;

use crate::support::{Rig, SHARDS, assert_says, eventually, numbered};

#[tokio::test]
async fn a_dump_stays_at_its_root_while_commits_go_on() {
    let rig = Rig::start().await;
    let client = rig.client();
    for key in 0..40 {
        let commit = Commit::new().put(u32::from(key % 3) * 5, vec![key], vec![key; 300_000]);
        client.commit(commit).await.unwrap();
    }
    let scan = |shard| {
        rig.store.scan(Scan::all(shard)).unwrap().entries.into_iter().map(move |item| (shard, item))
    };
    let (expected, head): (Vec<_>, _) = ((0..SHARDS).flat_map(scan).collect(), rig.store.head());

    let mut dump = client.dump().await.unwrap();
    client.commit(Commit::new().delete_range(10, "", vec![255]).put(15, "new", "")).await.unwrap();
    let mut found = Vec::new();
    while let Some(entry) = dump.next().await.unwrap() {
        found.push(entry);
    }
    assert_eq!(dump.head, head);
    assert!(found == expected);
}

#[tokio::test]
async fn a_dump_that_is_cut_short_says_so() {
    let mut rig = Rig::start().await;
    for key in 0..6 {
        rig.store.commit(Commit::new().put(0, vec![key], vec![key; 4 << 20])).unwrap();
    }
    let mut dump = rig.client().dump().await.unwrap();
    rig.abort();
    let end = loop {
        match dump.next().await {
            Ok(Some(_)) => {}
            end => break end.map(drop),
        }
    };
    assert!(matches!(end, Err(Error::Unavailable(_))), "{end:?}");
}

#[tokio::test]
async fn the_feed_gives_each_commit_once_across_restarts() {
    let mut rig = Rig::start().await;
    let client = rig.client();
    let mut watch = client.watch(Cursor::after(0), vec![1]);
    for round in 1..=4 {
        client.commit(Commit::new().put(7, "other", "shard")).await.unwrap();
        let seq = client.commit(numbered(round)).await.unwrap().seq;
        let changes = loop {
            let (changes, _) = watch.next().await.unwrap();
            if !changes.is_empty() {
                break changes;
            }
        };
        let count = Op::Put { shard: 1, key: "count".into(), value: round.to_string().into() };
        assert_eq!(
            changes.iter().map(|c| (c.seq, &c.ops[..])).collect::<Vec<_>>(),
            [(seq, &[count][..])]
        );
        if round % 2 == 0 {
            rig.stop().await
        } else {
            rig.abort()
        }
        rig.resume().await;
    }

    let (_, cursor) = watch.next().await.unwrap();
    let other = Rig::start().await;
    assert!(matches!(other.client().watch(cursor, vec![]).next().await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_proof_leads_to_the_root_that_a_commit_returned() {
    let rig = Rig::start().await;
    let client = rig.client();
    let receipt = client.commit(numbered(0)).await.unwrap();
    let (written, empty) = (client.prove(1).await.unwrap(), client.prove(9).await.unwrap());
    assert_eq!((written.head.root, empty.head.root), (receipt.root, receipt.root));
    assert_ne!(written.shard_root, empty.shard_root);
    assert_says(client.prove(SHARDS).await, "Invalid");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_watchers_and_dumps_keep_to_their_share_and_give_way_to_one_that_reads() {
    let rig = Rig::start().await;
    let (memory, large) = (rig.store.memory(), limits::VALUE_BYTES as u64);
    for key in 0..3 {
        rig.store.commit(Commit::new().put(0, vec![key], vec![key; large as usize])).unwrap();
    }
    let most = memory.limit(Use::Watchers) + 5 * large;
    let (mut watches, mut dumps) = (Vec::new(), Vec::new());
    for _ in 0..most / large {
        let rpc = || rig.rpc().max_decoding_message_size(usize::MAX);
        let request = pb::WatchRequest { cursor: "0".into(), ..Default::default() };
        watches.push(rpc().watch(request).await.unwrap().into_inner());
        dumps.push(rpc().dump(pb::DumpRequest::default()).await.unwrap().into_inner());
    }
    eventually("they have filled the share", async || memory.is_wanted(Use::Watchers)).await;

    let (mut watch, mut seen) = (rig.client().watch(Cursor::after(0), vec![]), 0);
    while seen < 3 {
        assert!(memory.held(Use::Watchers) <= most);
        seen += watch.next().await.unwrap().0.len();
    }
    while let Ok(batch) = watches[0].message().await {
        assert!(batch.unwrap().changes.iter().all(|change| change.seq < 3), "it was never cut");
    }

    drop((watches, dumps, watch));
    eventually("all is given back", async || memory.held(Use::Watchers) == 0).await;
}
