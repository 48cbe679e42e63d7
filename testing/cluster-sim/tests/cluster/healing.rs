//! A copy that is damaged or far behind heals with no operator, and in the room that it has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use rayon::prelude::*;
use shardroot_cluster_sim::{Cluster, SHARDS, ms};
use shardroot_replication::{Input, Request};
use shardroot_sim::{CallKind, Fault, Rng, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::image::{Source, Staging, Steps};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Error, Scan, Store};

use crate::{assert_stopped, await_commit, loaded};

const KEYS: u32 = 600;
const VALUE_BYTES: usize = 10_000;
const DATA: u64 = KEYS as u64 * VALUE_BYTES as u64;

fn manifest(cluster: &Cluster, node: usize) -> Name {
    let names = cluster.nodes[node].machine.disk().names();
    names.into_iter().filter(|name| matches!(name, Name::Manifest(_))).max().unwrap()
}

fn is_dismantled(cluster: &Cluster, node: usize) -> bool {
    cluster.nodes[node].machine.disk().size(Name::Dismantled.path()).is_some()
}

fn fetched(cluster: &Cluster, node: usize) -> u64 {
    cluster.network.image_bytes.get(&node).copied().unwrap_or(0)
}

fn put(cluster: &mut Cluster, key: u32, rng: &mut Rng) {
    let value = Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(VALUE_BYTES));
    if let Some(store) = cluster.leader().and_then(|leader| cluster.nodes[leader].store()) {
        store.submit(Commit::new().put(key % SHARDS, key.to_string(), value), drop);
    }
}

fn overwrite_all(cluster: &mut Cluster) {
    let mut rng = cluster.world.rng();
    for key in 0..KEYS {
        put(cluster, key, &mut rng);
        cluster.run_for(ms(if key % 100 == 0 { 3000 } else { 20 }));
    }
    cluster.run_for(ms(10_000));
}

/// Node 2 is stopped, with a disk of `capacity`, and all of its data has been overwritten since.
fn with_a_laggard(seed: u64, capacity: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (cluster.options.history, cluster.fetching.request_bytes) = (Some(0), 8 << 10);
    cluster.nodes[2].machine.disk().set_capacity(capacity);
    cluster.create();
    overwrite_all(&mut cluster);
    cluster.await_health();
    cluster.stop(2);
    overwrite_all(&mut cluster);
    // A leader keeps recent entries in memory.
    (0..2).for_each(|node| cluster.stop(node));
    (0..2).for_each(|node| cluster.start(node));
    cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
    cluster
}

/// Requires that the partition becomes healthy, with every key alike on all nodes.
fn assert_healed(cluster: &mut Cluster) {
    cluster.await_health();
    cluster.run_for(ms(2000));
    let [first, second, third] = [0, 1, 2].map(|node| {
        assert_eq!(cluster.ask(node, Input::Read), Ok(()));
        let disk = cluster.nodes[node].machine.disk();
        assert!(!disk.files().iter().any(|file| file.starts_with("staging")));
        let store = cluster.nodes[node].store().unwrap();
        let get = |key: u32| store.get(key % SHARDS, key.to_string().as_bytes()).unwrap().unwrap();
        Vec::from_iter((0..KEYS).map(get))
    });
    assert!(first == second && second == third);
}

#[test]
fn a_damaged_manifest_heals_after_a_restart_of_all() {
    for victim in 0..3 {
        let (mut cluster, nodes) = loaded(21);
        nodes.into_iter().for_each(|node| cluster.stop(node));
        let (victim, other) = (nodes[victim], nodes[(victim + 1) % 3]);
        cluster.damage_file(victim, manifest(&cluster, victim));
        [victim, other].into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(ms(3000));
        let (why, others) = (cluster.nodes[victim].waiting(), cluster.nodes[other].waiting());
        assert!(why.contains("manifest is damaged") && !why.contains("force-recover"), "{why}");
        assert!(!others.contains(&cluster.nodes[victim].config.me.to_string()), "{others}");
        assert!(cluster.request(victim, Request::Create(cluster.members())).is_err());

        nodes.into_iter().for_each(|node| cluster.start(node));
        await_commit(&mut cluster);
        cluster.finish();
        assert_eq!(cluster.counts["images installed"], 1);
    }
}

#[test]
fn a_damaged_commit_log_heals_after_a_power_loss_of_all() {
    let (mut cluster, nodes @ [leader, ..]) = loaded(23);
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    let disk = cluster.nodes[leader].machine.disk();
    let segments = disk.names().into_iter().filter(|name| name.segment_number() > 0);
    segments.for_each(|segment| disk.truncate(segment.path(), 100));
    cluster.damage_file(leader, Name::Replica);
    nodes.into_iter().for_each(|node| cluster.start(node));
    assert!(cluster.nodes[leader].waiting().contains("commits is damaged"));
    await_commit(&mut cluster);
    cluster.finish();
}

#[test]
fn damage_before_the_checkpoint_that_hides_the_unsaved_records_heals() {
    let mut cluster = Cluster::created(23);
    let leader = cluster.await_health();
    let (nodes, victim) = ([0, 1, 2], (leader + 1) % 3);
    let commit = |cluster: &mut Cluster| {
        cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "key", "value"), drop);
        cluster.run_for(ms(100));
    };
    commit(&mut cluster);
    cluster.nodes[victim].store().unwrap().checkpoint().unwrap();
    commit(&mut cluster);
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    // Recovery starts after this header, and a search by index starts at it.
    let disk = cluster.nodes[victim].machine.disk();
    let segments = disk.names().into_iter().filter(|name| name.segment_number() > 0);
    segments.for_each(|segment| disk.flip_bit(segment.path(), 20, 0));
    cluster.damage_file(victim, Name::Replica);
    nodes.into_iter().for_each(|node| cluster.start(node));
    let why = cluster.nodes[victim].waiting();
    assert!(why.contains("cannot be found"), "{why}");
    cluster.await_health();
    assert_eq!(cluster.nodes[victim].store().unwrap().head().seq, 2);
}

#[test]
fn two_damaged_copies_are_two_lost_disks_and_are_left_as_they_are() {
    let (mut cluster, nodes @ [whole, damaged @ ..]) = loaded(22);
    nodes.into_iter().for_each(|node| cluster.stop(node));
    damaged.into_iter().for_each(|node| cluster.damage_file(node, manifest(&cluster, node)));
    let names = |cluster: &Cluster| damaged.map(|node| cluster.nodes[node].machine.disk().names());
    let before = names(&cluster);
    nodes.into_iter().for_each(|node| cluster.start(node));
    assert_stopped(&mut cluster);
    assert_eq!(names(&cluster), before);
    let why = cluster.nodes[whole].waiting();
    assert!(why.contains("empty or damaged") && why.contains("force-recover"), "{why}");

    assert_eq!(cluster.request(whole, crate::FORCE), Ok(()));
    // They may have the only copies of saved commits, so only an operator gives them up.
    cluster.run_for(ms(5000));
    assert_eq!(names(&cluster), before);
    for node in damaged {
        assert!(cluster.nodes[node].waiting().contains("may hold saved commits"));
        cluster.empty_disk(node);
        cluster.start(node);
    }
    cluster.await_health();
}

#[test]
fn a_node_that_was_away_catches_up_on_a_disk_that_its_peers_fit_on() {
    let mut cluster = with_a_laggard(5, DATA * 7 / 4);
    cluster.start(2);
    cluster.wait_for("the old copy to go", |cluster| is_dismantled(cluster, 2));
    assert_healed(&mut cluster);
    assert!(fetched(&cluster, 2) < cluster.nodes[0].machine.disk().used());
}

#[test]
fn a_node_with_room_keeps_its_old_copy_until_the_new_one_is_whole() {
    let mut cluster = with_a_laggard(5, DATA * 4);
    cluster.start(2);
    cluster.wait_for("an image", |cluster| {
        assert!(!is_dismantled(cluster, 2));
        cluster.counts.contains_key("images installed")
    });
    assert_healed(&mut cluster);
}

#[test]
fn a_node_that_gave_up_its_old_copy_is_no_lost_disk() {
    let mut cluster = with_a_laggard(6, DATA * 7 / 4);
    cluster.start(2);
    cluster.wait_for("the old copy to go", |cluster| is_dismantled(cluster, 2));
    (0..3).for_each(|node| cluster.power_loss(node, Survival::Nothing));
    let env = cluster.nodes[2].machine.process().env();
    let opened = Store::open_replica(env, cluster.options.clone(), drop);
    assert!(matches!(opened, Err(Error::Unavailable(why)) if why.contains("given up files")));

    cluster.empty_disk(0);
    (0..3).for_each(|node| cluster.start(node));
    assert_healed(&mut cluster);
}

#[test]
fn a_copy_that_may_be_one_of_only_two_is_not_given_up() {
    let mut cluster = with_a_laggard(11, DATA * 7 / 4);
    cluster.start(2);
    assert_healed(&mut cluster);
    cluster.commit_nothing();
    cluster.stop(2);
    cluster.nodes[2].machine.disk().set_free(0);
    let observer = Observer::open_in(cluster.nodes[0].process.read_only_env(), Default::default());
    let image = Source::new(observer.unwrap().snapshot().unwrap()).image().clone();
    let env = cluster.nodes[2].machine.process().env();
    let first_step = |is_replicated| {
        let staging = Staging::begin(&env, image.clone(), &Vec::from_iter(0..SHARDS)).unwrap();
        Steps::new(staging, 8 << 10, is_replicated).unwrap().next_step()
    };
    assert!(
        matches!(first_step(false), Err(Error::Unavailable(why)) if why.contains("copy stays"))
    );
    assert!(!is_dismantled(&cluster, 2));
    assert!(first_step(true).is_ok() && is_dismantled(&cluster, 2));
}

/// Each start gets only a few disk calls further before it is struck.
#[test]
fn a_fetch_with_no_room_for_two_copies_survives_a_fault_at_any_step() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut cluster = with_a_laggard(seed, DATA * 7 / 4);
        cluster.fetching.request_bytes = 256 << 10;
        for _ in 0..20 {
            cluster.start(2);
            let (process, mut rng) = (cluster.nodes[2].process.clone(), cluster.world.rng());
            let fault = [Fault::Kill, Fault::Fail, Fault::FailAfter, Fault::Full][rng.usize(..4)];
            let calls_left = AtomicI64::new(rng.i64(0..60));
            let has_struck = Arc::new(AtomicBool::new(false));
            let struck = has_struck.clone();
            process.set_hook(move |call| {
                let is_due = call.kind.changes_disk() && calls_left.fetch_sub(1, Relaxed) == 0;
                struck.fetch_or(is_due, Relaxed);
                if is_due { fault } else { Fault::None }
            });
            cluster.run_until(ms(3000), |_| has_struck.load(Relaxed));
            cluster.run_for(ms(rng.u64(..3)));
            if rng.bool() { cluster.power_loss(2, Survival::Random) } else { cluster.kill(2) }
        }
        assert!(cluster.counts.contains_key("starts with a dismantled store"), "seed {seed}");
        cluster.start(2);
        assert_healed(&mut cluster);
    });
}

#[test]
fn a_disk_that_cannot_hold_the_new_copy_keeps_the_old_one_and_says_so() {
    let mut cluster = with_a_laggard(7, DATA * 7 / 4);
    let mut rng = cluster.world.rng();
    for key in KEYS..2 * KEYS {
        put(&mut cluster, key, &mut rng);
        cluster.run_for(ms(20));
    }
    cluster.start(2);
    cluster.wait_for("a reason", |cluster| cluster.nodes[2].why_closed.contains("lacks room"));
    cluster.run_for(ms(10_000));
    assert!(!is_dismantled(&cluster, 2));
    cluster.nodes[2].machine.disk().set_capacity(DATA * 4);
    assert_healed(&mut cluster);
}

#[test]
fn a_long_fetch_does_not_keep_its_vote_from_the_others() {
    let mut cluster = with_a_laggard(8, DATA * 4);
    cluster.start(2);
    let leader = cluster.await_health();
    let other = (0..2).find(|&node| node != leader).unwrap();
    let emptied = 3 - leader - other;
    let before = fetched(&cluster, emptied);
    cluster.empty_disk(emptied);
    cluster.fetching.rate = DATA / 30;
    cluster.start(emptied);
    cluster.wait_for("a fetch", |cluster| fetched(cluster, emptied) > before);

    // It is still a voter, so this leaves too few that are trusted.
    cluster.stop(other);
    cluster.start(other);
    cluster.wait_for("the leader to stand down", |cluster| cluster.leader().is_none());
    let took = cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
    assert!(took < ms(3000) && fetched(&cluster, emptied) - before < DATA / 2, "{took:?}");
    assert_healed(&mut cluster);
}

#[test]
fn a_partition_that_waits_for_a_fetch_does_not_suggest_force() {
    let mut cluster = with_a_laggard(9, DATA * 4);
    let leader = cluster.leader().unwrap();
    cluster.empty_disk(1 - leader);
    cluster.fetching.rate = DATA / 30;
    cluster.start(1 - leader);
    cluster.wait_for("half a copy", |cluster| fetched(cluster, 1 - leader) > DATA / 2);
    let why = cluster.nodes[leader].waiting();
    assert!(why.contains("to fetch a copy") && !why.contains("force-recover"), "{why}");

    cluster.kill(1 - leader);
    cluster.wait_for("advice", |cluster| cluster.nodes[leader].waiting().contains("force-recover"));
    (0..3).for_each(|node| cluster.start(node));
    assert_healed(&mut cluster);
}

#[test]
fn a_manifest_that_is_damaged_under_a_running_node_is_replaced_once_it_is_found() {
    let mut cluster = with_a_laggard(10, DATA * 4);
    cluster.start(2);
    let leader = cluster.await_health();
    cluster.run_for(ms(5000));
    let machine = cluster.nodes[leader].machine.clone();
    cluster.damage_file(leader, manifest(&cluster, leader));
    let look = || Snapshot::checkpointed(machine.process().read_only_env(), Default::default());
    cluster.nodes[leader].store().unwrap().report_damage(&look().err().unwrap());
    cluster.wait_for("a repair", |cluster| cluster.counts["images installed"] == 2);
    assert_healed(&mut cluster);
    assert!(look().is_ok());
}

/// A fault comes with each third of the data, so a fetch that started again would never end.
#[test]
fn a_fetch_keeps_its_progress_through_every_kind_of_interruption() {
    (0..8).into_par_iter().for_each(|seed| {
        let is_tight = seed % 2 == 0;
        let mut cluster = with_a_laggard(seed, if is_tight { DATA * 2 } else { DATA * 8 });
        if seed % 4 > 1 {
            cluster.empty_disk(2);
            cluster.nodes[2].machine.disk().set_capacity(DATA * 2);
        }
        cluster.fetching.rate = DATA / 20;
        (cluster.options.history, cluster.fetching.request_bytes) = (Some(256 << 10), 1 << 10);
        cluster.start(2);
        let (mut rng, mut faults) = (cluster.world.rng(), 0);
        let is_back = |it: &Cluster| it.nodes[2].status().is_some_and(|status| status.trusted);
        let end = cluster.world.now() + ms(300_000);
        while !is_back(&cluster) {
            let why = (&cluster.nodes[2].why_closed, cluster.nodes[2].waiting());
            assert!(cluster.world.now() < end, "seed {seed} is stuck: {why:?}");
            put(&mut cluster, rng.u32(..KEYS), &mut rng);
            cluster.run_for(ms(300));
            assert!(fetched(&cluster, 2) < 4 * DATA, "seed {seed} starts again and again");
            if fetched(&cluster, 2) < (faults + 1) * DATA / 3 {
                continue;
            }
            faults += 1;
            let source = cluster.leader().unwrap_or(0);
            match (seed + faults) % 4 {
                0 => cluster.power_loss(2, Survival::Random),
                1 => cluster.stop(source),
                2 => cluster.network.cuts.extend([(2, source)]),
                _ => cluster.pause(source),
            }
            cluster.run_for(ms(2500));
            cluster.network.cuts.clear();
            cluster.resume(source);
            (0..3).for_each(|node| cluster.start(node));
        }
        assert!(faults >= 2, "seed {seed} was not interrupted");
        assert_healed(&mut cluster);
    });
}

/// Bug 504. The leader's image is older than the copy that it repairs, since the leader has lost
/// power and with it the knowledge that its last entry is saved. The install fails after its renames.
#[test]
fn an_observer_names_no_damage_after_a_repair_has_failed_on_a_disk_error() {
    let mut cluster = Cluster::new(1);
    cluster.options.idle_checkpoint = ms(600_000);
    cluster.create();
    let leader = cluster.await_health();
    let (node, other) = ((leader + 1) % 3, (leader + 2) % 3);
    let seq = |it: &Cluster, node: usize| it.nodes[node].store().unwrap().head().seq;
    for key in 0..4 {
        // So small that it stays in the shard's log.
        let commit = Commit::new().put(0, key.to_string(), "v");
        cluster.nodes[leader].store().unwrap().submit(commit, drop);
        cluster.wait_for("a commit", |it| seq(it, node) > key);
    }
    // It must first hear that the last root was returned, or observers would not be shown that.
    cluster.run_for(ms(300));
    cluster.nodes[node].store().unwrap().checkpoint().unwrap();
    let own = seq(&cluster, node);

    assert_eq!(cluster.request(node, Request::Repair(0)), Ok(()));
    cluster.wait_for("it to close for the repair", |it| it.nodes[node].store().is_none());
    cluster.pause(node);
    cluster.kill(other);
    cluster.power_loss(leader, Survival::Nothing);
    cluster.start(leader);
    assert!(seq(&cluster, leader) < own, "the image is no older");

    let (has_renamed, has_failed) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let failed = has_failed.clone();
    cluster.nodes[node].process.set_hook(move |call| {
        let is_log = call.kind == CallKind::Rename && call.path.starts_with(Dir::Logs.path());
        has_renamed.fetch_or(is_log, Relaxed);
        let is_manifest = call.name() == Some(Name::Draft(Dir::Manifests));
        let fails = is_manifest && call.kind.changes_disk() && has_renamed.load(Relaxed);
        failed.fetch_or(fails, Relaxed);
        if fails { Fault::Fail } else { Fault::None }
    });
    cluster.resume(node);
    cluster.wait_for("the install to fail", |_| has_failed.load(Relaxed));

    let env = cluster.nodes[node].machine.process().read_only_env();
    let found = Observer::open_in(env, Default::default()).unwrap().scan(Scan::all(0)).map(drop);
    assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?}");

    cluster.nodes[node].process.clear_hook();
    cluster.start(other);
    cluster.await_health();
    cluster
        .wait_for("every copy to have every commit", |it| (0..3).all(|node| seq(it, node) == own));
}
