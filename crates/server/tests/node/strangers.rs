//! Whom a client believes, when addresses pass to other nodes and maps are out of date.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_client::{Client, Config, Error};
use shardroot_wire::pb::{self, Role};
use tonic::{Code, Status};

use crate::support::{assert_numbered, assert_says, eventually, numbered};
use crate::trio::Trio;

/// Two partitions. A `nonce` of 0 is what the nodes of older releases give.
async fn cluster(nonce: u64) -> [Trio; 2] {
    let map = Arc::default();
    let trios = [Trio::start(0, &map).await, Trio::start(1, &map).await];
    trios.iter().for_each(|trio| trio.set(|standing| standing.cluster = nonce));
    trios
}

/// The address of `ours`'s member `at` now leads to the first node of `theirs`.
fn hand_over(ours: &Trio, at: usize, theirs: &Trio) {
    ours.proxy(at).point_at(Some(theirs.members[0].2.addr()));
    ours.proxy(at).cut();
}

fn set_members(trio: &Trio, members: &[usize]) {
    let addrs: Arc<[String]> = members.iter().map(|&it| trio.proxy(it).addr.clone()).collect();
    trio.set(|standing| standing.members = addrs.clone());
}

fn brief() -> Config {
    Config { timeout: Duration::from_secs(10), ..Config::default() }
}

#[tokio::test]
async fn another_cluster_at_a_retired_address_gets_nothing_and_changes_nothing() {
    for nonces in [[1, 2], [0, 0], [1, 0], [0, 2]] {
        let (ours, theirs) = (cluster(nonces[0]).await, cluster(nonces[1]).await);
        theirs[0].set(|standing| standing.generation = 7);
        let client = ours[0].client(2, brief());
        client.commit(numbered(0)).await.unwrap();
        set_members(&ours[0], &[0, 1]);
        client.status().await.unwrap();
        hand_over(&ours[0], 2, &theirs[0]);

        // With its own nodes silent, the stranger is the only one to answer.
        let dead = [0, 1].map(|at| (ours[0].proxy(at), ours[0].members[at].2.addr()));
        dead.iter().for_each(|(proxy, _)| proxy.kill());
        let asked = || theirs[0].members[0].0.asked.load(SeqCst);
        let commits = [client.partition(1).commit(numbered(0)), client.fork().commit(numbered(1))];
        eventually("the stranger has been asked", async || asked() >= 2).await;
        dead.iter().for_each(|(proxy, addr)| proxy.point_at(Some(*addr)));
        for commit in commits {
            commit.await.unwrap();
        }
        client.commit(numbered(2)).await.unwrap();
        assert_numbered(&ours[0].store, 3);
        assert_numbered(&ours[1].store, 1);
        assert!(theirs.iter().all(|trio| trio.store.head().seq == 0));
    }
}

#[tokio::test]
async fn strangers_at_every_members_address_are_an_error_at_once() {
    let (ours, theirs) = (cluster(1).await, cluster(2).await);
    let client = ours[0].client(0, Config { timeout: Duration::MAX, ..Config::default() });
    client.commit(numbered(0)).await.unwrap();
    (0..3).for_each(|at| hand_over(&ours[0], at, &theirs[0]));
    assert_says(client.get(0, "k").await, "make a new client");
}

#[tokio::test]
async fn a_name_that_leads_to_the_wrong_member_is_dialled_again() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.elect(2, 2, &[0, 1, 2]);
    trio.proxy(0).point_at(Some(trio.members[1].2.addr()));
    let client = Client::new([0, 2].map(|at| &trio.proxy(at).addr), brief()).unwrap();
    client.commit(numbered(0)).await.unwrap();

    // The connection that was made meanwhile stays open.
    trio.proxy(0).point_at(Some(trio.members[0].2.addr()));
    trio.elect(0, 3, &[0, 1, 2]);
    client.commit(numbered(1)).await.unwrap();
}

#[tokio::test]
async fn one_old_map_denies_no_partition_and_replaces_no_newer_one() {
    let [first, second] = cluster(1).await;
    let mut old = first.members[0].0.map.lock().clone();
    old.partitions.pop();
    let stale = Trio::start(0, &Arc::default()).await;
    *stale.members[0].0.map.lock() = old;
    let members = first.members[0].0.standing.lock().members.clone();
    stale.set(|it| (it.cluster, it.role, it.members) = (1, Role::Follower, members.clone()));

    let client = stale.client(0, brief());
    client.partition(1).commit(numbered(0)).await.unwrap();
    assert_numbered(&second.store, 1);
    assert_says(client.partition(2).get(0, "k").await, "there is no partition 2");
    let ids = |map: pb::PartitionMap| Vec::from_iter(map.partitions.iter().map(|it| it.id));
    assert_eq!(ids(client.map().await.unwrap()), [0, 1]);
}

#[tokio::test]
async fn an_idle_client_of_one_node_learns_that_it_has_grown() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.members[0].0.map.lock().partitions.clear();
    set_members(&trio, &[0]);
    let client = trio.client(0, brief());
    client.commit(numbered(0)).await.unwrap();

    set_members(&trio, &[0, 1, 2]);
    let asked = || trio.members[0].0.asked.load(SeqCst);
    let before = asked();
    eventually("the client has asked, and asks again", async || asked() >= before + 2).await;
    trio.proxy(0).kill();
    trio.elect(1, 2, &[1, 2]);
    client.commit(numbered(1)).await.unwrap();
}

#[tokio::test]
async fn a_retry_that_cannot_be_routed_is_unknown() {
    let [first, _second] = cluster(1).await;
    let nowhere = first.client(0, brief()).partition(2);
    assert_eq!(nowhere.commit(numbered(0)).await.unwrap_err().kind(), "invalid");
    assert_eq!(nowhere.commit(numbered(0).id("me", 1)).await.unwrap_err().kind(), "unknown");
}

#[tokio::test]
async fn status_has_no_root_to_give_while_no_store_is_open() {
    let node = crate::support::serve(crate::support::loopback(), crate::monitor::Blank).await;
    let client = Client::new([node.addr().to_string()], brief()).unwrap();
    let error = client.status().await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(why) if why.contains("its peers")), "{error:?}");
}

#[tokio::test]
async fn the_map_comes_from_no_blank_node() {
    let [first, _second] = cluster(1).await;
    let blank = crate::support::serve(crate::support::loopback(), crate::monitor::Blank).await;
    let client = Client::new([&blank.addr().to_string(), &first.proxy(0).addr], brief()).unwrap();
    assert_eq!(client.map().await.unwrap().partitions.len(), 2);
}

#[tokio::test]
async fn a_balancer_that_gives_a_feed_to_another_partition_is_passed_over() {
    let ([first, second], balancer) = (cluster(1).await, crate::proxy::Proxy::start().await);
    balancer.point_at(Some(first.members[0].2.addr()));
    let client = Client::new([&balancer.addr], brief()).unwrap();
    client.commit(numbered(0)).await.unwrap();
    balancer.point_at(Some(second.members[0].2.addr()));
    client.watch(shardroot_client::Cursor::after(0), Vec::new()).next().await.unwrap();
}

#[tokio::test]
async fn an_unused_client_of_a_lone_node_takes_the_cluster_that_it_founds() {
    let trio = Trio::start(0, &Arc::default()).await;
    set_members(&trio, &[]);
    let client = Client::connect([&trio.proxy(0).addr], brief()).await.unwrap();
    set_members(&trio, &[0, 1, 2]);
    trio.set(|standing| standing.cluster = 1);
    client.commit(numbered(0)).await.unwrap();
}

/// The address of a gRPC service that fails every call with `code`.
async fn other_service(code: Code) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let socket = hyper_util::rt::TokioIo::new(listener.accept().await.unwrap().0);
        let refusal = move || Ok::<_, Status>(Status::new(code, "").into_http::<String>());
        let answer = move |_| std::future::ready(refusal());
        let server = hyper::server::conn::http2::Builder::new(hyper_util::rt::TokioExecutor::new());
        server.serve_connection(socket, hyper::service::service_fn(answer)).await
    });
    addr
}

#[tokio::test]
async fn another_service_among_the_addresses_is_passed_over() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.proxy(0).set(crate::proxy::Flow::Slow);
    let codes = [Code::Unimplemented, Code::Unauthenticated, Code::PermissionDenied];
    for (number, code) in (0..).zip(codes) {
        let addrs = [other_service(code).await, trio.proxy(0).addr.clone()];
        Client::new(addrs, brief()).unwrap().commit(numbered(number)).await.unwrap();
    }
}

#[tokio::test]
async fn a_denial_at_every_address_is_an_error_at_once() {
    let addrs = join_all([Code::PermissionDenied; 2].map(other_service)).await;
    let client = Client::new(addrs, Config { timeout: Duration::MAX, ..brief() }).unwrap();
    assert!(matches!(client.get(0, "k").await, Err(Error::Denied(_))));
}

#[tokio::test]
async fn a_tunnel_may_have_the_name_of_another_member() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.proxy(1).point_at(Some(trio.members[0].2.addr()));
    trio.proxy(0).kill();
    let client = Client::connect([&trio.proxy(1).addr], brief()).await.unwrap();
    client.commit(numbered(0)).await.unwrap();
    // It does not pass for that member.
    assert_says(&client.status().await.unwrap().nodes[1].detail, "leads to the node");
    let purged = client.purge(None).await.unwrap();
    assert_says(&purged[1].1, "leads to the node");
}

#[tokio::test]
async fn a_compaction_fails_if_a_member_s_name_leads_to_another() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.proxy(1).point_at(Some(trio.members[2].2.addr()));
    assert_says(trio.client(0, brief()).compact(None).await, "leads to the node");
}

#[tokio::test]
async fn the_only_node_of_an_older_release_is_no_stranger() {
    let trio = Trio::start(0, &Arc::default()).await;
    set_members(&trio, &[0]);
    trio.members[0].0.map.lock().partitions[0].members.truncate(1);
    let client = Client::connect([&trio.proxy(0).addr], brief()).await.unwrap();
    client.commit(numbered(0)).await.unwrap();
}
