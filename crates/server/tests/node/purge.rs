//! Compactions and purges reach every copy that they can, also one that is added or filled meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use shardroot_client::{Commit, Config};
use shardroot_server::Replica;

use crate::support::{assert_says, eventually, loopback, open_store, serve};
use crate::trio::{Puppet, Trio};

#[tokio::test]
async fn a_copy_that_is_down_stops_no_other_s_compaction() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(0, Config::default());
    client.commit(Commit::new().put(1, "k", "v")).await.unwrap();
    trio.proxy(2).kill();

    let leader = &trio.members[0].0;
    let held = leader.behind.write().await;
    let compaction = tokio::spawn(async move { client.compact(Some(1)).await });
    let has_begun = async || leader.barriers.load(SeqCst) > 0 || compaction.is_finished();
    eventually("the leader has been asked", has_begun).await;
    drop(held);
    assert_says(&compaction.await.unwrap().unwrap()[2].1.held_by, "it was not compacted");
    assert!(trio.store.storage_stats().flushed_bytes > 0);
}

#[tokio::test]
async fn a_copy_that_is_added_meanwhile_is_purged_too() {
    let trio = Trio::start(0, &Arc::default()).await;
    let (leader, client) = (&trio.members[0].0, trio.client(0, Config::default()));
    let all = leader.standing().members;
    trio.set(|standing| standing.members = all[..1].into());

    let held = leader.behind.write().await;
    let purge = tokio::spawn(async move { client.purge(None).await });
    eventually("the purge has begun", async || leader.barriers.load(SeqCst) > 0).await;
    trio.set(|standing| standing.members = all.clone());
    drop(held);
    let reports = purge.await.unwrap().unwrap();
    assert!(reports.iter().map(|(addr, _)| addr).eq(all.iter()), "{reports:?}");
    assert!(reports.iter().all(|(_, report)| report.is_ok()), "{reports:?}");
}

#[tokio::test]
async fn a_copy_that_is_filled_again_after_its_part_is_purged_again() {
    let (mut trio, copy) = (Trio::start(0, &Arc::default()).await, tempfile::tempdir().unwrap());
    crate::retries::copy_tree(trio.dir.path(), copy.path());
    let (leader, client) = (trio.members[0].0.clone(), trio.client(0, Config::default()));
    let all = leader.standing().members;
    trio.set(|standing| standing.members = all[..2].into());

    let held = leader.behind.write().await;
    let purge = tokio::spawn(async move { client.purge(None).await });
    let (follower, proxy, node) = trio.members.remove(1);
    eventually("the follower has been asked", async || follower.barriers.load(SeqCst) > 0).await;
    let refilled = Puppet { store: open_store(&copy), barriers: Arc::default(), ..follower };
    let successor = serve(loopback(), refilled.clone()).await;
    proxy.point_at(Some(successor.addr()));
    // It answers the call that it has taken.
    node.shutdown().await;
    drop(held);
    let reports = purge.await.unwrap().unwrap();
    assert!(reports.len() == 2 && reports.iter().all(|(_, it)| it.is_ok()), "{reports:?}");
    assert_eq!(refilled.barriers.load(SeqCst), 1);
}

#[tokio::test]
async fn a_compaction_and_a_purge_wait_for_a_copy_that_lags() {
    let trio = Trio::start(0, &Arc::default()).await;
    let (client, slow) = (trio.client(0, Config::default()), &trio.members[2].0);
    client.commit(Commit::new().put(1, "k", "v")).await.unwrap();
    let lag_once = async || {
        let before = slow.barriers.load(SeqCst);
        slow.lags.store(true, SeqCst);
        eventually("it is asked again", async || slow.barriers.load(SeqCst) > before + 1).await;
        slow.lags.store(false, SeqCst);
    };
    let ((), compacted) = tokio::join!(lag_once(), client.compact(None));
    assert_eq!(compacted.unwrap().len(), 3);
    let ((), purged) = tokio::join!(lag_once(), client.purge(None));
    assert_eq!(purged.unwrap().iter().filter(|(_, report)| report.is_ok()).count(), 3);
}
