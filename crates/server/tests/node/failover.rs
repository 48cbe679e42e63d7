//! How a client follows leaders.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use shardroot_client::{Client, Commit, Config, Read};
use shardroot_wire::pb::{self, Role, store_client::StoreClient};
use shardroot_wire::trailers;

use crate::proxy::{Flow, Proxy};
use crate::support::{assert_numbered, assert_says, eventually, numbered, request};
use crate::trio::Trio;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_keep_their_order_through_handovers() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(2, Config::default());
    let mut outcomes = Vec::new();
    for term in 0..30 {
        outcomes.extend((0..100).map(|number| client.commit(numbered(term * 100 + number))));
        eventually("commits flow", async || trio.store.head().seq > term * 100).await;
        trio.elect((term as usize + 1) % 3, term + 2, &[0, 1, 2]);
    }
    try_join_all(outcomes).await.unwrap();
    assert_numbered(&trio.store, 3000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_leader_is_left_and_its_late_copies_do_nothing() {
    let trio = Trio::start(0, &Arc::default()).await;
    // It gives up before the connection's own keepalive would, so only the search can save it.
    let timeout = Duration::from_millis(3500);
    let client = trio.client(0, Config { timeout, ..Config::default() });
    client.commit(numbered(0)).await.unwrap();
    client.get(1, "count").await.unwrap();

    trio.proxy(0).set(Flow::Frozen);
    let outcomes: Vec<_> = (1..100).map(|number| client.commit(numbered(number))).collect();
    let read = client.read(Vec::new());
    trio.elect(1, 2, &[1, 2]);
    try_join_all(outcomes).await.unwrap();
    read.await.unwrap();

    // It wakes, still thinks that it leads, and finds the first attempts in its socket.
    trio.proxy(0).set(Flow::Open);
    trio.client(0, Config::default()).commit(numbered(100)).await.unwrap();
    assert_numbered(&trio.store, 101);
}

#[tokio::test]
async fn a_held_locate_ends_with_news_and_not_with_a_commit() {
    let trio = Trio::start(0, &Arc::default()).await;
    let mut rpc = StoreClient::new(shardroot_wire::dial(&trio.proxy(1).addr, None).unwrap());
    let known = Some(rpc.locate(pb::LocateRequest::default()).await.unwrap().into_inner());
    let asked = || trio.members[1].0.asked.load(SeqCst);
    let request = pb::LocateRequest { known, hold_ms: u32::MAX, ..Default::default() };
    let held = tokio::spawn(async move { rpc.locate(request).await });
    for number in 0..2 {
        let before = asked();
        trio.store.commit(numbered(number)).unwrap();
        let has_looked = async || {
            drop(trio.members[1].0.standing.lock());
            asked() > before + 3
        };
        eventually("the node has looked", has_looked).await;
    }
    // While nothing changes, it looks twice a second.
    let (before, began) = (asked(), std::time::Instant::now());
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(asked() - before <= 2 + began.elapsed().as_millis() as usize / 500);
    trio.elect(2, 2, &[1]);
    assert_eq!(held.await.unwrap().unwrap().into_inner().leader, trio.proxy(2).addr);
}

#[tokio::test]
async fn a_follower_names_its_leader_and_never_refuses_a_retry() {
    let trio = Trio::start(0, &Arc::default()).await;
    let mut rpc = StoreClient::new(shardroot_wire::dial(&trio.proxy(1).addr, None).unwrap());
    for (commit, verdict) in [(numbered(0), "refused"), (numbered(0).id("me", 1), "unknown")] {
        let status = rpc.commit(request(commit)).await.unwrap_err();
        let trailer = |name| status.metadata().get(name).unwrap().to_str().unwrap();
        assert_eq!(trailer(trailers::ERROR), verdict);
        assert_eq!(trailer(trailers::CAUSE), "not_leader");
        assert_eq!(trailer(trailers::LEADER), trio.proxy(0).addr);
    }
    assert_eq!(trio.store.head().seq, 0);
}

#[tokio::test]
async fn any_node_leads_to_any_partition() {
    let map = Arc::default();
    let (first, second) = (Trio::start(0, &map).await, Trio::start(1, &map).await);
    second.elect(2, 2, &[1, 2]);
    second.proxy(0).set(Flow::Frozen);
    let client = first.client(1, Config::default());
    client.partition(1).commit(numbered(0)).await.unwrap();
    assert_eq!((first.store.head().seq, second.store.head().seq), (0, 1));
    assert_eq!(client.map().await.unwrap(), *map.lock());
}

#[tokio::test]
async fn partition_0_is_the_default_only_through_one_of_its_own_nodes() {
    let map = Arc::default();
    let (first, second) = (Trio::start(0, &map).await, Trio::start(1, &map).await);
    let given = |proxies: &[&Proxy]| {
        Client::new(proxies.iter().map(|proxy| &proxy.addr), Config::default()).unwrap()
    };
    // The map says where the nodes that do not answer belong.
    first.proxy(2).kill();
    second.proxy(2).kill();
    let stray = given(&[second.proxy(2), second.proxy(0)]);
    assert_eq!(stray.map().await.unwrap(), *map.lock());
    stray.partition(0).commit(numbered(0)).await.unwrap();
    for client in [stray.fork(), stray] {
        assert_says(client.commit(numbered(9)).await, "no partition was named");
        assert_says(client.get(0, "k").await, "serves partition 1");
        assert_says(client.status().await.err(), "serves partition 1");
    }
    given(&[second.proxy(0), first.proxy(2)]).commit(numbered(1)).await.unwrap();
    assert_numbered(&first.store, 2);
    assert_eq!(second.store.head().seq, 0);
}

#[tokio::test]
async fn reads_spread_over_followers_only_on_request() {
    let trio = Trio::start(0, &Arc::default()).await;
    let barriers =
        || trio.members.iter().map(|member| member.0.barriers.swap(0, SeqCst)).collect::<Vec<_>>();
    let client = trio.client(1, Config::default());
    for _ in 0..6 {
        client.get(0, "k").await.unwrap();
    }
    assert_eq!(barriers(), [6, 0, 0]);

    let client = trio.client(1, Config { follower_reads: true, ..Config::default() });
    eventually("each follower takes half", async || {
        for shard in 0..6 {
            client.get(shard, "k").await.unwrap();
        }
        barriers() == [0, 3, 3]
    })
    .await;

    // A shard keeps to one replica, until that one has a backlog.
    let get = || client.read(vec![Read::Get { shard: 4, key: "k".into() }]);
    eventually("no read is late enough to be hedged", async || {
        for _ in 0..6 {
            get().await.unwrap();
        }
        barriers() == [0, 6, 0]
    })
    .await;
    // A follower that is late has its reads hedged, and the burst ends before it has counted any.
    let burst = async || try_join_all(Vec::from_iter((0..1000).map(|_| get()))).await.unwrap();
    trio.proxy(2).set(Flow::Frozen);
    burst().await;
    assert_eq!(barriers()[2], 0);
    trio.proxy(2).set(Flow::Open);
    eventually("both followers take some of one burst", async || {
        barriers();
        burst().await;
        barriers()[1..].iter().all(|&count| count > 0)
    })
    .await;

    trio.proxy(2).set(Flow::Frozen);
    trio.members[1].0.standing.lock().role = Role::Recovering;
    eventually("the last hedges have passed", async || {
        try_join_all((0..6).map(|shard| client.get(shard, "k"))).await.unwrap();
        barriers()[1..] == [0, 0]
    })
    .await;
}

#[tokio::test]
async fn a_read_does_not_wait_for_a_follower_that_is_up_but_behind() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.store.commit(Commit::new().put(1, "k", "v")).unwrap();
    let client = trio.client(0, Config { follower_reads: true, ..Config::default() });
    let follower = &trio.members[2].0;
    let _behind = follower.behind.write().await;
    eventually("the follower has been asked", async || {
        assert_eq!(client.get(1, "k").await.unwrap().unwrap().value, "v");
        follower.barriers.load(SeqCst) > 0
    })
    .await;
    let gets = (0..1000).map(|_| client.get(1, "k"));
    assert!(try_join_all(gets).await.unwrap().iter().all(Option::is_some));
}

#[tokio::test]
async fn a_read_does_not_wait_for_the_barrier_before_its_own() {
    let trio = Trio::start(0, &Arc::default()).await;
    let leader = &trio.members[0].0;
    let mut rpc = StoreClient::new(shardroot_wire::dial(&trio.proxy(0).addr, None).unwrap());
    let (batches, sent) = tokio::sync::mpsc::channel(3);
    let answers = rpc.read_stream(tokio_stream::wrappers::ReceiverStream::new(sent)).await;
    let (mut answers, behind) = (answers.unwrap().into_inner(), leader.behind.write().await);
    for count in 1..=3 {
        let reads = vec![Read::Get { shard: 0, key: "k".into() }.into()];
        let queries = vec![pb::Query { tag: count as u64, reads, group: None }];
        batches.send(pb::ReadBatch { header: None, queries }).await.unwrap();
        eventually("its barrier starts", async || leader.barriers.load(SeqCst) == count).await;
    }
    drop((behind, batches));
    let mut replies = Vec::new();
    while let Some(batch) = answers.message().await.unwrap() {
        replies.extend(batch.replies.into_iter().map(|it| it.result));
    }
    let is_answer = |it| matches!(it, Some(pb::reply::Result::Response(_)));
    assert_eq!(Vec::from_iter(replies.into_iter().map(is_answer)), [true; 3]);
}

#[tokio::test]
async fn a_read_is_turned_away_only_when_every_replicas_queue_is_full() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(0, Config { follower_reads: true, queue_bytes: 1, ..<_>::default() });
    // Nothing is answered until this thread waits.
    let reads = [(); 4].map(|()| client.read(vec![Read::Get { shard: 0, key: "k".into() }]));
    let mut answers = join_all(reads).await;
    assert_says(answers.pop().unwrap().unwrap_err(), "overloaded");
    assert!(answers.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_leave_a_backlog_at_the_leader_do_not_block_its_commits() {
    // With so little memory, two streams fill a connection's window.
    let trio = Trio::with_memory(0, &Arc::default(), 16 << 20).await;
    let (leader, key) = (&trio.members[0].0, "k".repeat(1000));
    let put = |shard| Commit::new().put(shard, key.clone(), vec![0; 16 << 10]);
    let client = trio.client(0, Config { follower_reads: true, ..Config::default() });
    try_join_all([0, 1].map(|shard| client.commit(put(shard)))).await.unwrap();

    // The leader stands in for both followers, and falls behind.
    for follower in [1, 2] {
        trio.members[follower].0.standing.lock().role = Role::Recovering;
    }
    let behind = leader.behind.write().await;
    let before = leader.barriers.load(SeqCst);
    let get = |shard| client.read(vec![Read::Get { shard, key: key.clone().into() }]);
    // One after the other, or both streams might wait for the same barrier.
    let mut reads = Vec::new();
    for shard in 0..2 {
        reads.push(get(shard));
        eventually("its stream waits", async || {
            leader.barriers.load(SeqCst) > before + shard as usize
        })
        .await;
    }
    reads.extend((2..8000).map(|number| get(number % 2)));
    trio.elect(0, 1, &[1, 2]);
    for read in reads {
        read.await.unwrap();
    }

    drop(behind);
    for _ in 0..100 {
        client.commit(put(2)).await.unwrap();
    }
}

#[tokio::test]
async fn status_needs_no_leader() {
    let trio = Trio::start(0, &Arc::default()).await;
    trio.store.commit(Commit::new().put(0, "k", "v")).unwrap();
    trio.proxy(0).kill();
    trio.members[2].0.standing.lock().role = Role::Recovering;
    let status = trio.client(2, Config::default()).status().await.unwrap();
    let roles: Vec<_> = status.nodes.iter().map(|node| node.role).collect();
    assert_eq!(roles, [Role::Down, Role::Follower, Role::Recovering]);
    assert_eq!(status.head, trio.store.head());
}

#[tokio::test]
async fn a_client_outlives_every_node_that_it_first_knew() {
    let map = Arc::default();
    let (trio, other) = (Trio::start(0, &map).await, Trio::start(1, &map).await);
    let set_members = |members: &[usize]| {
        let addrs: Arc<[String]> = members.iter().map(|&it| trio.proxy(it).addr.clone()).collect();
        trio.members.iter().for_each(|it| it.0.standing.lock().members = addrs.clone());
    };
    set_members(&[0, 1]);
    let client = trio.client(0, Config::default());
    client.commit(numbered(0)).await.unwrap();

    // The client is idle while node 2 joins. Only the leader's own word can tell it.
    trio.proxy(1).kill();
    set_members(&[0, 2]);
    let asked = || trio.members[0].0.asked.load(SeqCst);
    let before = asked();
    eventually("the client has asked, and asks again", async || asked() >= before + 2).await;
    trio.proxy(0).kill();
    trio.elect(2, 2, &[2]);

    client.commit(numbered(1)).await.unwrap();
    client.fork().commit(numbered(2)).await.unwrap();
    client.partition(1).commit(numbered(0)).await.unwrap();
    assert_numbered(&trio.store, 3);
    assert_numbered(&other.store, 1);
}

/// Gives partition 1 to new nodes. Its old ones, like all that are cut off, keep the old map.
async fn recreate(map: &Arc<Mutex<pb::PartitionMap>>) -> Trio {
    map.lock().partitions.retain(|it| it.id != 1);
    let new = Trio::start(1, map).await;
    map.lock().partitions.last_mut().unwrap().generation = 1;
    new.members.iter().for_each(|it| it.0.standing.lock().generation = 1);
    new
}

#[tokio::test]
async fn a_client_that_knows_of_a_recreation_is_never_answered_by_the_old_nodes() {
    let map = Arc::default();
    let (other, old) = (Trio::start(0, &map).await, Trio::start(1, &Arc::default()).await);
    // With no nonce, the old nodes would be strangers to a client that has yet to fetch the map.
    let enrol = |trio: &Trio| trio.members.iter().for_each(|it| it.0.standing.lock().cluster = 7);
    [&other, &old].into_iter().for_each(enrol);
    let config = Config { timeout: Duration::from_millis(500), ..Config::default() };
    let connect = || Client::new([&other.proxy(0).addr, &old.proxy(0).addr], config.clone());
    map.lock().partitions.extend(old.members[0].0.map.lock().partitions.clone());
    let (fresh, attached) = (connect().unwrap(), connect().unwrap());
    // Only what must fail may depend on the short timeout.
    old.client(0, Config::default()).partition(1).commit(numbered(0)).await.unwrap();
    let has_stream = async || attached.partition(1).commit(Commit::new()).await.is_ok();
    eventually("it commits at the old nodes", has_stream).await;

    let new = recreate(&map).await;
    enrol(&new);
    (0..3).for_each(|node| new.proxy(node).set(Flow::Frozen));
    for client in [&fresh, &attached] {
        // An old node could otherwise be the first to answer, with the old map.
        let has_heard = |map: pb::PartitionMap| map.partitions.iter().any(|it| it.generation == 1);
        (0..3).for_each(|node| old.proxy(node).set(Flow::Frozen));
        eventually("it knows", async || client.map().await.is_ok_and(has_heard)).await;
        (0..3).for_each(|node| old.proxy(node).set(Flow::Open));
        for client in [client.partition(1), client.fork().partition(1)] {
            client.get(1, "count").await.unwrap_err();
            client.commit(numbered(1)).await.unwrap_err();
        }
    }
    assert_numbered(&old.store, 1);

    (0..3).for_each(|node| new.proxy(node).set(Flow::Open));
    eventually("the new nodes answer", async || fresh.partition(1).get(1, "k").await.is_ok()).await;
    let refusal = async || attached.partition(1).get(1, "k").await.unwrap_err().to_string();
    eventually("it is told why", async || refusal().await.contains("make a new client")).await;
}

#[tokio::test]
async fn a_client_that_was_never_used_follows_the_members() {
    let trio = Trio::start(0, &Arc::default()).await;
    let client = trio.client(0, Config::default());
    let asked = || trio.members[0].0.asked.load(SeqCst);
    // Its first look takes two calls, since it names no partition.
    eventually("the client has looked, and looks again", async || asked() >= 3).await;
    trio.proxy(0).kill();
    trio.elect(2, 2, &[1, 2]);
    client.commit(numbered(0)).await.unwrap();
}

#[tokio::test]
async fn any_live_address_leads_to_a_partition_whose_known_nodes_are_all_gone() {
    for through_a_replaced_node in [false, true] {
        let map = Arc::default();
        let (trio, other) = (Trio::start(0, &map).await, Trio::start(1, &map).await);
        let first_two: Arc<[String]> = [0, 1].map(|it| trio.proxy(it).addr.clone()).into();
        trio.members.iter().for_each(|it| it.0.standing.lock().members = first_two.clone());
        let third = map.lock().partitions[0].members.pop().unwrap();
        let client = trio.client(0, Config::default());
        client.commit(numbered(0)).await.unwrap();
        client.map().await.unwrap();

        trio.proxy(0).kill();
        if through_a_replaced_node {
            trio.members[1].0.standing.lock().role = Role::Down;
            (0..3).for_each(|node| other.proxy(node).kill());
        } else {
            trio.proxy(1).kill();
        }
        map.lock().partitions[0].members = vec![third];
        trio.elect(2, 2, &[2]);
        client.commit(numbered(1)).await.unwrap();
    }
}
