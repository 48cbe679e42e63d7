//! On every copy, observers get a root only once the leader has written a reply that carries it.

use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use shardroot_cli::runtime;
use shardroot_store::Commit;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tempfile::tempdir;
use tonic::transport::Endpoint;

use crate::support::{Cluster, eventually, shardroot};

/// Sends a commit on a stream whose flow control lets no byte of a reply through.
pub fn commit_unanswered(addr: &str, commit: Commit) {
    let endpoint = Endpoint::from_shared(format!("http://{addr}")).unwrap();
    let request = pb::CommitRequest { commit: Some(commit.into()), ..Default::default() };
    runtime::get().spawn(async move {
        let channel = endpoint.initial_stream_window_size(0).connect_lazy();
        StoreClient::new(channel).commit(request).await
    });
}

#[test]
fn followers_hide_a_saved_root_whose_reply_is_only_queued() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 1, 3, &["--shards=8"]);
    let put = || cluster.call(["put", "--shard=1", "k", "v"]).run().success();
    let nodes = || cluster.call(["status"]).run().success().last()["nodes"].take();
    let observe = |node: &Value| shardroot(["observe"]).dir(node["dir"].as_str().unwrap()).run();
    let shown = |node: &Value| {
        let fresh = || observe(node).lines().pop().filter(|line| line["stale"] == false);
        eventually("the observer is fresh", fresh)["seq"].as_u64().unwrap()
    };
    let all_show = |seq| cluster.nodes.iter().all(|node| shown(node) == seq).then_some(());
    put();
    eventually("the first root is shown", || all_show(1));

    // Followers refuse the commit.
    for node in &cluster.nodes {
        commit_unanswered(node["addr"].as_str().unwrap(), Commit::new().put(1, "k", "unanswered"));
    }
    eventually("every copy has it", || {
        nodes().as_array().unwrap().iter().all(|node| node["seq"] == 2).then_some(())
    });
    // By now each has heard of all that was returned, and must say that the node is ahead of that.
    sleep(Duration::from_millis(1100));
    for line in cluster.nodes.iter().map(|node| observe(node).last()) {
        assert!(line["seq"] == 1 && line["stale"] == true, "{line}");
    }

    put();
    eventually("the next root is shown", || all_show(3));
}

#[test]
fn a_directory_whose_last_returned_root_has_expired_is_read_with_durable() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 1, 3, &["--groups", "--shards=8", "--history=1s"]);
    cluster.call(["put", "--group=acme", "title", "kept"]).run().success();
    cluster.call(["put", "--group=other", "--expire-after=1s", "code", "4711"]).run().success();
    let folder = cluster.nodes[0]["dir"].as_str().unwrap();
    let read = |words: &str| shardroot(words.split(' ')).dir(folder).run();
    eventually("that root is gone", || {
        read("get --group=acme title").stderr.contains("no longer kept").then_some(())
    });
    for words in ["get --group=acme title", "dump --group=acme"] {
        read(words).fails_with("--durable");
        assert_eq!(read(&format!("{words} --durable")).success().last()["value"], "kept");
    }
    assert_eq!(read("get --group=other code --durable").success().last()["value"], Value::Null);
}
