//! A client refuses a store that lacks what it has seen, however it saw that, and for good.

use std::time::Duration;

use futures_util::stream;
use shardroot_client::{Client, Cursor};
use shardroot_wire::pb;
use tempfile::TempDir;

use crate::retries::copy_tree;
use crate::support::{Rig, assert_says, eventually, impatient, numbered};

/// A node at `seq` 1, and a copy of its directory.
async fn with_copy() -> (Rig, TempDir) {
    let (mut rig, old) = (Rig::start().await, tempfile::tempdir().unwrap());
    rig.store.commit(numbered(0)).unwrap();
    rig.stop().await;
    copy_tree(rig.dir.path(), old.path());
    rig.resume().await;
    (rig, old)
}

async fn put_back(rig: &mut Rig, dir: TempDir) {
    rig.stop().await;
    rig.dir = dir;
    rig.resume().await;
}

#[tokio::test]
async fn later_commits_do_not_hide_a_rollback() {
    let (mut rig, old) = with_copy().await;
    let clients = [(); 3].map(|()| rig.client());
    rig.store.commit(numbered(1)).unwrap();
    for client in &clients {
        client.get(1, "count").await.unwrap();
    }
    put_back(&mut rig, old).await;
    assert_says(clients[0].get(1, "count").await, "rolled back");
    assert_says(clients[1].commit(numbered(2)).await, "rolled back");
    assert_says(clients[2].prove(1).await, "rolled back");

    rig.store.commit(numbered(9)).unwrap();
    for client in &clients {
        assert_says(client.get(1, "count").await, "rolled back");
        assert_says(client.commit(numbered(2)).await, "rolled back");
        assert_says(client.fork().prove(1).await, "rolled back");
    }
}

#[tokio::test]
async fn a_seq_from_a_feed_counts_as_seen() {
    let (mut rig, old) = with_copy().await;
    let client = rig.client();
    let mut feed = client.watch(Cursor::after(0), Vec::new());
    feed.next().await.unwrap();
    rig.store.commit(numbered(1)).unwrap();
    while feed.next().await.unwrap().1.seq < 2 {}
    put_back(&mut rig, old).await;
    assert_says(client.get(1, "count").await, "rolled back");
}

#[tokio::test]
async fn forks_and_siblings_refuse_what_their_client_would() {
    // An idle client notices by itself, so each case has a node of its own.
    for (is_old, words) in [(true, "rolled back"), (false, "restored or replaced")] {
        let (mut rig, old) = with_copy().await;
        let timeout = Duration::from_secs(10);
        let client = rig.client_with(shardroot_client::Config { timeout, ..<_>::default() });
        client.commit(numbered(1)).await.unwrap();
        put_back(&mut rig, if is_old { old } else { tempfile::tempdir().unwrap() }).await;
        for kin in [Client::fork(&client), client.partition(0)] {
            assert_says(kin.get(1, "count").await, words);
        }
    }
}

#[tokio::test]
async fn an_idle_client_notices_a_rollback() {
    let (mut rig, old) = with_copy().await;
    let client = rig.client_with(impatient());
    rig.store.commit(numbered(1)).unwrap();
    eventually("it has seen that", async || client.get(1, "count").await.is_ok()).await;
    put_back(&mut rig, old).await;
    // No request of the test's reaches the node.
    let has_noticed = async || {
        rig.proxy.point_at(Some(rig.node().addr()));
        tokio::time::sleep(Duration::from_millis(1500)).await;
        rig.proxy.kill();
        client.get(1, "count").await.unwrap_err().to_string().contains("rolled back")
    };
    eventually("it has noticed", has_noticed).await;
}

#[tokio::test]
async fn each_message_of_a_stream_is_judged_by_its_own_header() {
    let rig = Rig::start().await;
    let batch = |tag, header| pb::ReadBatch {
        header: Some(header),
        queries: vec![pb::Query { tag, ..<_>::default() }],
    };
    let answered = async |headers: [pb::Header; 2]| {
        // They leave together, so the node takes them together.
        let batches = stream::iter((0..).zip(headers).map(move |(tag, it)| batch(tag, it)));
        let mut answers = rig.rpc().read_stream(batches).await.unwrap().into_inner();
        let mut count = 0;
        while let Ok(Some(batch)) = answers.message().await {
            count += batch.replies.len();
        }
        count
    };
    let (none, ahead) = (pb::Header::default(), pb::Header { seen_seq: 9, ..<_>::default() });
    let named = pb::Header { partition: Some(0), ..<_>::default() };
    assert_eq!(answered([ahead, none.clone()]).await, 0);
    assert_eq!(answered([named, none]).await, 2);
}
