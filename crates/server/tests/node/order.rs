//! A client's commits keep their order, whatever becomes of the earlier ones.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use shardroot_client::{Client, Commit, CommitError, Config, Expect, Identity};

use crate::proxy::Flow;
use crate::support::{Rig, assert_numbered, eventually, impatient, numbered};
use crate::trio::Trio;

/// Makes a commit that ends as unknown, and that the proxy of the node still holds.
async fn time_out(client: &Client, proxy: &crate::proxy::Proxy, commit: Commit) {
    eventually("it is connected", async || client.commit(Commit::new()).await.is_ok()).await;
    proxy.set(Flow::Frozen);
    let outcome = client.commit(commit).await;
    assert!(matches!(outcome, Err(CommitError::Unknown(..))), "{outcome:?}");
}

#[tokio::test]
async fn a_commit_that_timed_out_does_not_land_behind_a_later_one() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(0, impatient());
    time_out(&client, trio.proxy(0), Commit::new().put(0, "k", "earlier").id("a", 1)).await;

    // The same store, under the same fence, over another connection.
    trio.elect(1, 2, &[1, 2]);
    let later = async || client.commit(Commit::new().put(0, "k", "later").id("b", 1)).await.is_ok();
    eventually("the later one is saved", later).await;
    trio.store.commit(Commit::new().put(0, "k", "earlier").id("a", 1)).unwrap();
    assert_eq!(trio.store.get(0, b"k").unwrap().unwrap().value, "later");
}

#[tokio::test]
async fn a_lasting_error_lets_no_later_commit_pass_one_that_timed_out() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(0, Config { queue_bytes: 1, ..impatient() });
    let earlier = Commit::new().put(0, "k", "earlier").id("a", 1);
    time_out(&client, trio.proxy(0), earlier.clone()).await;

    // For a while, every address that answers leads to another cluster.
    let theirs = Trio::start(0, &Arc::default()).await;
    let lead_to = |nodes: &Trio| {
        for (at, (_, _, node)) in nodes.members.iter().enumerate() {
            trio.proxy(at).point_at(Some(node.addr()));
            trio.proxy(at).cut();
            trio.proxy(at).set(Flow::Open);
        }
    };
    lead_to(&theirs);
    let is_told = async || {
        let error = client.commit(Commit::new()).await.unwrap_err();
        error.to_string().contains("make a new client")
    };
    eventually("the client says so", is_told).await;
    lead_to(&trio);

    let later = async || client.commit(Commit::new().put(0, "k", "later").id("b", 1)).await.is_ok();
    eventually("the later one is saved", later).await;
    trio.store.commit(earlier).unwrap();
    assert_eq!(trio.store.get(0, b"k").unwrap().unwrap().value, "later");
}

#[tokio::test]
async fn a_commit_that_timed_out_is_not_sent_again_once_it_is_fenced_off() {
    let mut rig = Rig::start().await;
    let client = rig.client_with(impatient());
    time_out(&client, &rig.proxy, numbered(9)).await;
    // Those that are never sent leave no gaps behind it.
    rig.proxy.kill();
    rig.abort();
    for _ in 0..2 {
        client.commit(numbered(9)).await.unwrap_err();
    }
    rig.resume().await;
    rig.proxy.set(Flow::Open);
    eventually("it is saved", async || client.commit(numbered(0).id("me", 1)).await.is_ok()).await;
    assert_numbered(&rig.store, 1);
}

#[tokio::test]
async fn finding_out_about_a_bare_identity_passes_no_later_commit() {
    let mut rig = Rig::start().await;
    let client = rig.client_with(impatient());
    eventually("it is connected", async || client.commit(Commit::new()).await.is_ok()).await;
    rig.proxy.set(Flow::Frozen);
    let (outcome, id) = client.attempt(numbered(9).id("earlier", 1)).await;
    assert_eq!(outcome.unwrap_err().kind(), "unknown");
    rig.proxy.kill();
    rig.abort();
    rig.resume().await;
    rig.proxy.set(Flow::Open);
    eventually("it is saved", async || client.commit(numbered(0).id("me", 1)).await.is_ok()).await;
    let outcome = rig.client().commit(Commit { id, ..numbered(9) }).await;
    assert_eq!(outcome.unwrap_err().kind(), "refused");
    assert_numbered(&rig.store, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_of_conditions_alone_is_not_judged_against_a_later_one() {
    let mut rig = Rig::start().await;
    let client = rig.client();
    client.commit(Commit::new()).await.unwrap();
    rig.proxy.set(Flow::Deaf);
    let check = client.commit(Commit::new().when(0, "door", Expect::Present));
    let create = client.commit(Commit::new().put(0, "door", "open").id("other", 1));
    eventually("the check has failed", async || rig.store.stats().conflicts == 1).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    rig.proxy.cut();
    rig.abort();
    rig.resume().await;
    rig.proxy.set(Flow::Open);
    assert_eq!(check.await.unwrap_err().kind(), "conflict");
    create.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_and_its_partition_0_share_one_order() {
    let rig = Rig::start().await;
    let client = rig.client();
    let handles = [client.partition(0), client];
    let outcomes = (0..100).map(|at| handles[at % 2].commit(numbered(at as u64)));
    try_join_all(Vec::from_iter(outcomes)).await.unwrap();
    assert_numbered(&rig.store, 100);
}

#[tokio::test]
async fn only_the_commits_that_name_no_partition_fail_for_that() {
    let map = Arc::default();
    let (first, second) = (Trio::start(0, &map).await, Trio::start(1, &map).await);
    let stray = second.client(0, Config::default());
    let commit = |number| (stray.partition(0).commit(numbered(number)), stray.commit(numbered(9)));
    for (named, unnamed) in Vec::from_iter((0..3).map(commit)) {
        named.await.unwrap();
        assert_eq!(unnamed.await.unwrap_err().kind(), "invalid");
    }
    assert_numbered(&first.store, 3);
}

#[tokio::test]
async fn a_callback_that_panics_fails_no_other_request() {
    let rig = Rig::start().await;
    let client = rig.client();
    client.submit(numbered(0), |_| panic!("in a commit's callback"));
    client.submit_read(Vec::new(), |_| panic!("in a read's callback"));
    for number in 1..3 {
        client.commit(numbered(number)).await.unwrap();
        client.get(1, "count").await.unwrap();
    }
    assert_numbered(&rig.store, 3);
}

#[tokio::test]
async fn a_loader_waits_for_as_long_as_its_queue_moves() {
    let rig = Rig::start().await;
    let client = rig.client_with(Config { timeout: Duration::from_secs(5), ..Config::default() });
    client.ready().await;
    // Each waits for the answer to the one before, which takes 40 ms or more.
    rig.proxy.set(Flow::Slow);
    let commit = |number| client.commit(numbered(number).id(format!("user-{number}"), 1));
    try_join_all(Vec::from_iter((0..160).map(commit))).await.unwrap();
    assert_numbered(&rig.store, 160);
}

/// Has the store forget `client`. It blocks the test's one thread, so the client learns no `seq`.
async fn outrun(rig: &Rig, client: &Client) {
    client.commit(numbered(0)).await.unwrap();
    for thousand in 0..140 {
        let since = Some(rig.store.head().seq);
        let commit = |at| {
            let id = Some(Identity { since, ..Identity::new(format!("{thousand}-{at}"), 1) });
            Commit { id, ..Commit::new().put(2, "k", "v") }
        };
        (1..1000).for_each(|at| rig.store.submit(commit(at), drop));
        rig.store.commit(commit(0)).unwrap();
    }
}

#[tokio::test]
async fn a_client_that_the_store_has_forgotten_goes_on_committing() {
    let rig = Rig::start().await;
    let client = rig.client();
    outrun(&rig, &client).await;
    client.commit(numbered(1)).await.unwrap();
    assert_numbered(&rig.store, 2);
}

#[tokio::test]
async fn a_commit_of_a_forgotten_client_does_not_land_behind_a_later_one() {
    let rig = Rig::start().await;
    let client = rig.client();
    outrun(&rig, &client).await;
    let id = Some(Identity { since: Some(rig.store.head().seq), ..Identity::new("other", 1) });
    let old = client.commit(Commit::new().put(3, "k", "old"));
    client.commit(Commit { id, ..Commit::new().put(3, "k", "new") }).await.unwrap();
    assert!(!matches!(old.await, Err(CommitError::Unknown(..))));
    assert_eq!(rig.store.get(3, b"k").unwrap().unwrap().value, "new");
}

#[tokio::test]
async fn each_task_that_has_awaited_ready_may_commit() {
    let rig = Rig::start().await;
    let client = rig.client_with(Config { queue_bytes: 1, ..Config::default() });
    tokio::join!(client.ready(), client.ready());
    let [first, second, third] = [0, 1, 2].map(|number| client.commit(numbered(number)));
    try_join_all([first, second]).await.unwrap();
    assert_eq!(third.await.unwrap_err().kind(), "refused");
}

#[tokio::test]
async fn strangers_commits_under_names_of_their_own_do_not_wait_for_each_others_answers() {
    let rig = Rig::start().await;
    let client = rig.client();
    client.serve_strangers();
    client.commit(Commit::new().put(1, "k", "v")).await.unwrap();
    rig.proxy.set(Flow::Deaf);
    for name in ["a", "b", "c"] {
        let id = Some(Identity::new(name, 1));
        client.submit_located(Commit { id, ..Commit::new().add(1, "n", 1) }, |_, _| ());
    }
    eventually("all are saved", async || rig.store.head().seq == 4).await;
}
