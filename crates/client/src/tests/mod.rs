//! What a client spends on finding its nodes, in dials and calls.

mod model;

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{advance, sleep};

use self::model::{Counts, Health, Model};
use crate::route::Node;
use crate::{Client, Commit, Config, Error, Outcome};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn commit(client: &Client, partition: u32) -> impl Future<Output = Outcome> + use<> {
    client.partition(partition).commit(Commit::new().put(0, "k", "v"))
}

/// Partitions of three, and a client that has used the last. Its leader is the result's last.
async fn in_use(partitions: usize) -> (Model, Client, usize) {
    let model = Model::start(partitions, 3).await;
    let client = model.client(&[0, 1, 2]);
    commit(&client, partitions as u32 - 1).await.unwrap();
    (model, client, 3 * (partitions - 1))
}

/// The followers that were dialled or asked since `before`. Leaders are polled anyway.
fn troubled(model: &Model, before: &[Counts]) -> Vec<usize> {
    let now = model.counts();
    (0..now.len()).filter(|&at| at % 3 != 0 && now[at] != before[at]).collect()
}

#[tokio::test]
async fn a_call_that_searches_takes_little_of_its_callers_stack() {
    let client = Client::new(["127.0.0.1:1"], <_>::default()).unwrap();
    let sizes = [size_of_val(&client.ranges(false)), size_of_val(&client.map())];
    assert!(sizes.iter().all(|&size| size < 16 << 10), "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_asks_one_follower_and_only_until_it_is_answered() {
    let (model, client, leader) = in_use(2).await;
    let before = model.counts();
    model.set(leader, |it| it.delay = 170 * MS);
    commit(&client, 1).await.unwrap();
    sleep(100 * MS).await;
    assert_eq!(troubled(&model, &before), [leader + 1]);
    let before = model.counts();
    assert_eq!(before[leader + 1].held, 0);
    for _ in 0..20 {
        commit(&client, 1).await.unwrap();
    }
    assert_eq!(troubled(&model, &before), [0; 0], "it has learned how long they take");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stood_still_suspects_nobody() {
    let (model, client, leader) = in_use(2).await;
    let before = model.counts();
    model.set(leader, |it| it.delay = 40 * MS);
    let outcome = commit(&client, 1);
    sleep(5 * MS).await;
    advance(5 * SECOND).await;
    outcome.await.unwrap();
    sleep(SECOND).await;
    assert_eq!(troubled(&model, &before), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_leaders_successor_is_heard_of_with_no_seed_asked() {
    let (model, client, leader) = in_use(2).await;
    let before = model.counts();
    model.make(leader..=leader, Health::Silent).await;
    let outcome = commit(&client, 1);
    sleep(500 * MS).await;
    assert_eq!(model.counts()[leader + 2].held, 1, "it waits for the election");
    model.0.lock().leaders[1] = (2, 2);
    outcome.await.unwrap();
    assert_eq!(troubled(&model, &before), [leader + 1, leader + 2]);
}

#[tokio::test(start_paused = true)]
async fn through_tunnels_it_is_heard_of_as_soon() {
    let model = Model::start(1, 3).await;
    let tunnels = join_all((0..3).map(|at| model.tunnel(at))).await;
    let client = Client::new(tunnels, Config::default()).unwrap();
    commit(&client, 0).await.unwrap();
    model.make(0..=0, Health::Silent).await;
    model.0.lock().leaders[0] = (2, 2);
    let outcome = commit(&client, 0);
    sleep(500 * MS).await;
    assert_eq!(model.counts()[2].streams, 1);
    outcome.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_client_that_hears_a_follower_well_complains() {
    for (lags, complains) in [(vec![], true), (vec![MS, MS, MS, 250 * MS], false)] {
        let (model, client, leader) = in_use(1).await;
        model.make(leader..=leader, Health::Silent).await;
        [1, 2].into_iter().for_each(|at| model.set(at, |it| it.lags = lags.clone()));
        let _outcome = commit(&client, 0);
        sleep(if complains { 2 } else { 20 } * SECOND).await;
        let complaints = model.counts()[1].complaints;
        assert!(if complains { complaints > 4 } else { complaints == 0 }, "{complaints}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_cut_off_dials_at_a_fixed_rate_and_finds_its_way_back() {
    let (model, used) = (Model::start(60, 1).await, 3..11);
    let client = model.client(&[0, 1, 2]);
    let all = || join_all(used.clone().map(|it| commit(&client, it)));
    assert!(all().await.iter().all(Result::is_ok));
    model.make(0..=59, Health::Dead).await;
    let (before, outcomes) = (model.counts(), all());
    sleep(20 * SECOND).await;
    let dials = model.counts().into_iter().zip(before).map(|(now, then)| now.dials - then.dials);
    let (total, nodes) = (dials.clone().sum::<usize>(), dials.filter(|&it| it > 0).count());
    assert!(total < 550 && nodes <= 3 + 8 + 25, "{total} dials to {nodes} nodes");
    model.make(0..=59, Health::Sound).await;
    assert!(outcomes.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_client_outlives_its_one_node_from_its_first_answer() {
    let model = Model::start(2, 1).await;
    let client = model.client(&[0]);
    commit(&client, 0).await.unwrap();
    model.make(0..=0, Health::Dead).await;
    commit(&client, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_commit_after_a_pause_needs_one_question_and_no_dial_or_stream() {
    let model = Model::start(60, 3).await;
    let client = model.client(&[0]);
    let round = async || {
        for partition in 0..60 {
            commit(&client, partition).await.unwrap();
            sleep(SECOND).await;
        }
        let sum = |of: fn(&Counts) -> usize| model.counts().iter().map(of).sum::<usize>();
        [sum(|it| it.dials + it.streams), sum(|it| it.locates)]
    };
    let (first, second) = (round().await, round().await);
    assert_eq!(second[0], first[0]);
    assert!(second[1] - first[1] <= 60 + 4 * 3, "each of four places is polled in 20 s");
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_was_dropped_while_idle_is_replaced_before_a_ping_could_fail() {
    let model = Model::start(160, 1).await;
    let client = model.client(&[0]);
    for partition in (1..6).chain([5; 30]) {
        commit(&client, partition).await.unwrap();
        sleep(SECOND).await;
    }
    model.set(1, |it| it.dropped = it.counts.dials);
    sleep(10 * MS).await;
    let (before, outcome) = (model.counts()[1], commit(&client, 1));
    sleep(2 * SECOND).await;
    assert_eq!(model.counts()[1].streams, before.streams + 1);
    outcome.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn so_it_is_for_a_call_that_has_no_stream_there() {
    let model = Model::start(160, 1).await;
    let client = model.client(&[0]);
    client.partition(1).shards().await.unwrap();
    for partition in (2..6).chain([5; 40]) {
        commit(&client, partition).await.unwrap();
        sleep(SECOND).await;
    }
    model.set(1, |it| it.dropped = it.counts.dials);
    sleep(10 * MS).await;
    let outcome = commit(&client, 1);
    sleep(1500 * MS).await;
    assert_eq!(model.counts()[1].streams, 1);
    outcome.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stale_reader_waits_only_for_what_it_was_shown() {
    let model = Model::start(1, 3).await;
    let client = model.client_with(&[0], Config { max_stale: Some(SECOND), ..<_>::default() });
    let route = client.route();
    let seqs = || [route.header(), route.leaders_header()].map(|it| it.unwrap().seen_seq);
    client.shards().await.unwrap();
    sleep(5 * SECOND).await;
    assert_eq!(seqs(), [0, 1]);
    commit(&client, 0).await.unwrap();
    assert_eq!(seqs(), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_stale_reader_leaves_the_nearest_copy_once_that_has_refused() {
    let model = Model::start(1, 3).await;
    let client = model.client_with(&[1], Config { max_stale: Some(SECOND), ..<_>::default() });
    [0, 2].into_iter().for_each(|at| model.set(at, |it| it.lags = vec![80 * MS]));
    let (route, near) = (client.route(), &model.addr(1));
    let mut refusals = 0;
    let call = |node: Node| {
        refusals += usize::from(node.addr == *near);
        let refusal = (node.addr == *near).then(|| Error::Unavailable("it is cut off".into()));
        std::future::ready(refusal.map_or(Ok(()), |it| Err(it.into())))
    };
    route.retry(route.reader(0), true, call).await.unwrap();
    assert_eq!(refusals, 1);
    model.make(0..=0, Health::Dead).await;
    model.make(2..=2, Health::Dead).await;
    assert_eq!(route.find(route.reader(0), true).await.unwrap().addr, *near, "it is the last");
}

#[tokio::test(start_paused = true)]
async fn a_commit_after_a_pause_is_not_sent_to_a_partition_that_has_fallen_silent() {
    let (model, client, leader) = in_use(2).await;
    sleep(6 * SECOND).await;
    model.make(leader..=leader + 2, Health::Silent).await;
    assert_eq!(commit(&client, 1).await.unwrap_err().kind(), "refused");
}

#[tokio::test(start_paused = true)]
async fn a_seeds_old_map_does_not_settle_that_a_partition_does_not_exist() {
    let model = Model::start(3, 1).await;
    (0..2).for_each(|at| model.set(at, |it| it.unheard_of = 1));
    let client = model.client(&[0]);
    commit(&client, 1).await.unwrap();
    assert!(matches!(commit(&client, 2).await, Err(crate::CommitError::Invalid(_))));
    model.set(1, |it| it.unheard_of = 0);
    commit(&client, 2).await.unwrap();
}

/// The first silence is long enough to make the client look for a successor.
#[tokio::test(start_paused = true)]
async fn a_slow_leader_does_not_make_its_clients_poll_the_others() {
    let (model, client, leader) = in_use(1).await;
    let asked = || model.counts()[leader + 1..].iter().map(|it| it.locates).sum::<usize>();
    let before = asked();
    for _ in 0..10 {
        model.make(leader..=leader, Health::Silent).await;
        let outcome = commit(&client, 0);
        sleep(300 * MS).await;
        assert!(asked() > before);
        model.make(leader..=leader, Health::Sound).await;
        outcome.await.unwrap();
    }
    assert!(asked() <= before + 4, "{} questions", asked() - before);
}
