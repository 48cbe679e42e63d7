//! Commits that take longer to send than a ping may.

use std::time::Duration;

use shardroot_client::{Commit, Config};

use crate::proxy::Flow;
use crate::support::{Rig, Way, both_ways, eventually};

fn large(mebibytes: usize) -> Commit {
    (0..mebibytes as u8)
        .fold(Commit::new(), |commit, key| commit.put(0, vec![key], vec![0; 1 << 20]))
}

/// Has `commit` run out of time under `flow`, and waits for a small one to be saved behind it.
async fn outlive(way: Way, commit: Commit, flow: Flow) -> Rig {
    let rig = Rig::by(way).await;
    let client = rig.client_with(Config { timeout: Duration::from_secs(2), ..Config::default() });
    eventually("it is connected", async || client.commit(Commit::new()).await.is_ok()).await;
    rig.proxy.set(flow);
    assert_eq!(client.commit(commit).await.unwrap_err().kind(), "unknown");
    let small = async || client.commit(Commit::new().put(1, "k", "v")).await.is_ok();
    eventually("a small commit is saved", small).await;
    rig
}

async fn an_unknown_commit_of_the_client_s_own_is_shut_out_and_not_sent_on(way: Way) {
    // Pings get through the one, and not the other.
    for flow in [Flow::Slow, Flow::Narrow] {
        let rig = outlive(way, large(31), flow).await;
        assert!(rig.store.get(0, [0]).unwrap().is_none());
    }
}
both_ways!(an_unknown_commit_of_the_client_s_own_is_shut_out_and_not_sent_on);

async fn an_unknown_commit_with_an_identity_arrives_in_the_end(way: Way) {
    let rig = outlive(way, large(2).id("me", 1), Flow::Narrow).await;
    assert_eq!(rig.store.commit(large(2).id("me", 1)).unwrap().seq, 1);
}
both_ways!(an_unknown_commit_with_an_identity_arrives_in_the_end);
