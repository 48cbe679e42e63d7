//! Commits apply once and in order when replies are lost and nodes restart.

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use shardroot_client::{Cause, Commit, CommitError, Error};
use shardroot_wire::pb::{self, store_client::StoreClient};
use tonic::transport::Endpoint;

use crate::proxy::Flow;
use crate::support::{
    Rig, Way, assert_numbered, assert_says, both_ways, eventually, impatient, numbered, request,
};

async fn lost_replies_give_the_original_receipts(way: Way) {
    for restart in [false, true] {
        let mut rig = Rig::by(way).await;
        let client = rig.client();
        client.commit(numbered(0)).await.unwrap();

        rig.proxy.set(Flow::Deaf);
        let outcomes: Vec<_> = (1..200).map(|number| client.commit(numbered(number))).collect();
        eventually("all are saved", async || rig.store.head().seq == 200).await;
        let head = rig.store.head();
        rig.proxy.cut();
        if restart {
            rig.abort();
            rig.resume().await;
        }
        rig.proxy.set(Flow::Open);

        let receipts = try_join_all(outcomes).await.unwrap();
        assert!(receipts.iter().map(|receipt| receipt.seq).eq(2..=200));
        assert_eq!(receipts[198].root, head.root);
        assert_numbered(&rig.store, 200);
    }
}
both_ways!(lost_replies_give_the_original_receipts);

async fn order_holds_through_cuts_and_restarts_with_any_identities(way: Way) {
    let mut random = fastrand::Rng::with_seed(7);
    let mut rig = Rig::by(way).await;
    let client = rig.client();
    let mut outcomes = Vec::new();
    for number in 0..4000 {
        outcomes.push(client.commit(match number / 100 % 3 {
            0 => numbered(number),
            1 => numbered(number).id("one", number),
            _ if number % 25 == 0 => numbered(number).id(format!("many-{number}"), 1),
            _ => numbered(number),
        }));
        if number % 100 == 99 {
            // Faults come once the client has a stream again, with some commits still in flight.
            eventually("commits flow", async || rig.store.head().seq + 90 > number).await;
            match random.u8(..4) {
                0 => rig.stop().await,
                1 => rig.abort(),
                _ => {
                    rig.proxy.cut();
                    continue;
                }
            }
            rig.resume().await;
        }
    }
    let receipts = try_join_all(outcomes).await.unwrap();
    assert!(receipts.iter().map(|receipt| receipt.seq).eq(1..=4000));
    assert_numbered(&rig.store, 4000);
}
both_ways!(order_holds_through_cuts_and_restarts_with_any_identities);

/// A conflict leaves no trace. If the next commit made its condition true and the node then
/// restarted, resending it would apply it out of order.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_conflict_does_not_apply_behind_a_later_commit() {
    for clients in [["a", "a"], ["a", "b"]] {
        let mut rig = Rig::start().await;
        let client = rig.client();
        client.commit(Commit::new().put(0, "door", "no number")).await.unwrap();

        rig.proxy.set(Flow::Deaf);
        let first = Commit::new().add(0, "door", 1).put(0, "late", "!");
        let second = Commit::new().put(0, "door", "0");
        let outcomes =
            [first.id(clients[0], 1), second.id(clients[1], 2)].map(|c| client.commit(c));
        tokio::time::sleep(Duration::from_millis(100)).await;
        rig.proxy.cut();
        rig.abort();
        rig.resume().await;
        rig.proxy.set(Flow::Open);

        let outcomes = join_all(outcomes).await;
        assert!(outcomes[0].is_err() && outcomes[1].is_ok(), "{outcomes:?}");
        assert_eq!(rig.store.get(0, b"late").unwrap(), None);
    }
}

#[tokio::test]
async fn only_a_commit_that_no_one_sent_is_refused_when_time_runs_out() {
    let mut rig = Rig::start().await;
    let client = rig.client_with(impatient());
    eventually("it is connected", async || client.commit(Commit::new()).await.is_ok()).await;

    rig.proxy.set(Flow::Deaf);
    let sent = client.commit(numbered(0)).await;
    assert!(matches!(sent, Err(CommitError::Unknown(Cause::Unreachable, _))), "{sent:?}");
    eventually("it is saved all the same", async || rig.store.head().seq == 1).await;
    assert_numbered(&rig.store, 1);
    rig.stop().await;

    let client = client.fork();
    let unsent = client.commit(numbered(1)).await;
    assert!(matches!(unsent, Err(CommitError::Refused(Cause::Unreachable, _))), "{unsent:?}");
    let callers = client.commit(numbered(1).id("maybe-sent-before", 1)).await;
    assert!(matches!(callers, Err(CommitError::Unknown(Cause::Unreachable, _))), "{callers:?}");
    assert!(matches!(client.get(0, "k").await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn an_attempt_from_before_a_restart_does_not_run() {
    let mut rig = Rig::start().await;
    let fence =
        Some(rig.rpc().locate(pb::LocateRequest::default()).await.unwrap().into_inner().fence);
    rig.stop().await;
    rig.resume().await;
    let delayed = pb::CommitRequest { fence, ..request(numbered(0).id("slow", 1)) };
    assert_says(rig.rpc().commit(delayed).await, "fenced");
    assert_eq!(rig.store.head().seq, 0);
}

#[tokio::test]
async fn a_wrong_fence_is_named_and_not_retried_as_it_is() {
    let rig = Rig::start().await;
    let fenced = |fence| pb::CommitRequest { fence, ..request(numbered(0).id("plain", 1)) };
    let status = rig.rpc().commit(fenced(Some(7))).await.unwrap_err();
    let right = rig.store.fence();
    assert_says(status.message(), &format!("fence 7 is not this leader's, which is {right}"));
    assert_eq!(status.metadata().get("grpc-retry-pushback-ms").unwrap(), "-1");
    assert_eq!(rig.rpc().commit(fenced(Some(right))).await.unwrap().into_inner().seq, 1);
}

pub fn copy_tree(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_tree(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

#[tokio::test]
async fn a_rolled_back_or_replaced_store_is_noticed() {
    let mut rig = Rig::start().await;
    let (old, empty) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    rig.stop().await;
    copy_tree(rig.dir.path(), old.path());
    rig.resume().await;
    let client = rig.client();
    client.commit(numbered(0)).await.unwrap();

    // Each client keeps its first error.
    let other = rig.client();
    other.get(1, "count").await.unwrap();
    for (dir, client, words) in
        [(old, client, "rolled back"), (empty, other, "restored or replaced")]
    {
        rig.stop().await;
        rig.dir = dir;
        rig.resume().await;
        assert_says(client.get(1, "count").await, words);
        assert_says(client.commit(numbered(1)).await, words);
        assert_eq!(rig.store.head().seq, 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_verdict_after_a_timeout_also_stops_the_bare_identity() {
    let mut rig = Rig::start().await;
    rig.client().commit(Commit::new().put(0, "n", "no number")).await.unwrap();
    let failing = Commit::new().add(0, "n", 1).id("api", 1);
    let sound = Commit::new().add(0, "m", 1).id("other", 1);
    for (commit, told) in [(sound, Ok(2)), (failing.clone(), Err("conflict"))] {
        // So that the next close has nothing to write.
        rig.stop().await;
        rig.resume().await;
        let hasty = rig.client_with(impatient());
        eventually("it has a stream", async || hasty.commit(Commit::new()).await.is_ok()).await;
        rig.proxy.set(Flow::Frozen);
        let id = hasty.attempt(commit.clone()).await.1;
        drop(hasty);
        rig.proxy.cut();
        rig.proxy.set(Flow::Open);
        let (mut outcome, id) = rig.client().attempt(Commit { id, ..commit.clone() }).await;
        if id.is_some() {
            outcome = rig.client().commit(Commit { id, ..commit }).await;
        }
        assert_eq!(outcome.map(|it| it.seq).map_err(|it| it.kind()), told);
    }
    rig.abort();
    rig.resume().await;
    rig.client().commit(Commit::new().put(0, "n", "0")).await.unwrap();
    assert_eq!(rig.client().commit(failing).await.unwrap_err().kind(), "refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_that_reached_no_node_is_refused_only_where_it_was_aimed() {
    let (mut rig, other) = (Rig::start().await, Rig::start().await);
    let mut commit = Commit::new().add(0, "n", 1).id("api", 1);
    rig.stop().await;
    for _ in 0..2 {
        commit.id = rig.client_with(impatient()).attempt(commit.clone()).await.1;
        assert!(commit.id.as_ref().unwrap().born == Some(shardroot_client::Identity::FINDS_OUT));
    }
    rig.resume().await;
    for _ in 0..2 {
        let (outcome, id) = other.client().attempt(commit.clone()).await;
        assert_says(outcome, "meant for");
        commit.id = id;
    }
    assert_eq!(rig.client().commit(commit).await.unwrap_err().kind(), "refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conditions_need_born_whatever_the_caller_calls_itself() {
    let rig = Rig::start().await;
    let claim = Commit::new().when(0, "k", shardroot_client::Expect::Absent).put(0, "k", "v");
    let quiet = Commit { skip_unchanged: true, ..Commit::new().delete(0, "k") };
    let failing = Commit::new().put(0, "n", "no number").add(0, "n", 1);
    let records = rig.store.stats().records;
    for agent in ["shardroot (pid 1) group-born", "shardroot (pid 1)", "a proxy"] {
        let node = Endpoint::from_shared(format!("http://{}", rig.node().addr())).unwrap();
        let mut node = StoreClient::new(node.user_agent(agent).unwrap().connect_lazy());
        let cases = [(&claim, "needs `born`"), (&quiet, "needs `born`"), (&failing, "no record")];
        for (commit, told) in cases {
            let [single, streamed] =
                ["single", "streamed"].map(|way| commit.clone().id(format!("{way} {agent}"), 1));
            assert_says(node.commit(request(single)).await, told);
            let batch = pb::CommitBatch { commits: vec![streamed.into()], ..Default::default() };
            let mut answers = node.commit_stream(tokio_stream::iter([batch])).await.unwrap();
            assert_says(answers.get_mut().message().await, told);
        }
    }
    assert_eq!(rig.store.stats().records, records, "a first attempt that changed nothing wrote");
}
