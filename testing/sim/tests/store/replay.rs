//! A copy that takes its leader's entries long after they were made.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::{Commit, Event, LogEntry, Options, ReplicaLog, Store};

use crate::node::{MINUTE, Node};
use crate::{on_commit_log, on_log, put_in, roomy_options};

const SECOND: Duration = Duration::from_secs(1);

fn replica(options: Options) -> (Store, ReplicaLog, Arc<Mutex<Vec<LogEntry>>>, Rig) {
    let (rig, proposed) = (Rig::new(1, options), Arc::new(Mutex::new(Vec::new())));
    let kept = proposed.clone();
    let keep = move |event| {
        if let Event::Proposed(entry) = event {
            kept.lock().push(entry);
        }
    };
    let (store, log) = Store::open_replica(rig.process.env(), rig.options.clone(), keep).unwrap();
    (store, log, proposed, rig)
}

/// A leader's entries for `commits`, which it saves a `gap` apart, and their ages a `gap` after that.
fn lead(commits: impl Iterator<Item = Commit>, gap: Duration) -> (Vec<LogEntry>, Vec<u8>) {
    let (store, log, proposed, rig) = replica(roomy_options(4, 0));
    log.lead(1);
    for commit in commits {
        store.submit(commit, drop);
        rig.world.run_for(SECOND / 10);
        log.commit(u64::MAX);
        rig.world.run_for(gap);
    }
    (proposed.lock().clone(), log.ages().to_vec())
}

#[test]
fn batches_that_wait_together_share_the_syncs_of_their_logs() {
    let (entries, _) = lead((0..100).map(|_| put_in([1])), Duration::ZERO);
    let (_store, log, _, rig) = replica(roomy_options(4, 0));
    // Other jobs run while a sync takes its time.
    let time = rig.world.timeline();
    rig.process.set_hook(move |call| {
        if on_log(call, CallKind::Sync) {
            time.run_for(SECOND / 100);
        }
        Fault::None
    });
    log.append(entries);
    let is_durable = || log.bounds().durable_index == 100;
    let (is_durable, calls) = rig.process.trace(|| rig.world.run_until(MINUTE, is_durable));
    let syncs = calls.iter().filter(|call| on_log(call, CallKind::Sync)).count();
    assert!(is_durable && (1..25).contains(&syncs), "{syncs} syncs");
}

#[test]
fn a_follower_that_is_behind_writes_each_log_once_for_many_batches() {
    let commit =
        |at: u32| Commit::new().put(1, format!("{at}"), "a").put(2 + at / 50, "k", format!("{at}"));
    let (entries, _) = lead((0..100).map(commit), Duration::ZERO);
    let (store, log, _, rig) = replica(roomy_options(4, 1 << 20));
    log.append(entries.clone());
    let is_durable = || log.bounds().durable_index == 100;
    let (was_durable, calls) = rig.process.trace(|| rig.world.run_until(MINUTE, is_durable));
    let writes = calls.iter().filter(|call| on_log(call, CallKind::Write)).count();
    assert!(was_durable && (1..20).contains(&writes), "{writes} writes");

    // A new leader can still take back some of the batches that were written together.
    log.truncate(40);
    rig.world.run_for(SECOND);
    log.append(entries[40..70].to_vec());
    log.commit(70);
    rig.world.run_for(SECOND);
    let value = |shard, key: &str| store.get(shard, key).unwrap().map(|it| it.value);
    assert_eq!([value(1, "69"), value(1, "70")], [Some("a".into()), None]);
    assert_eq!([value(2, "k"), value(3, "k")], [Some("49".into()), Some("69".into())]);
}

#[test]
fn a_new_leaders_first_entry_does_not_wait_for_background_work() {
    let large = |at| Commit::new().put(1, format!("{at}"), vec![7; 1 << 20]);
    let (entries, _) = lead((0..30).map(large), Duration::ZERO);
    // The logs are over this budget, and none can be flushed before a root is returned.
    let (_store, log, _, rig) = replica(Options { memory: 1 << 20, ..roomy_options(4, 0) });
    let save = |entries: &[LogEntry]| {
        log.append(entries.to_vec());
        log.commit(u64::MAX);
        rig.world.run_for(SECOND / 4);
        log.bounds().saved_index
    };
    assert_eq!(save(&entries[..1]), 1);
    assert_eq!(save(&entries[1..]), 1, "entries are held back");
    assert_eq!(save(&[LogEntry { index: 31, term: 2, ..LogEntry::default() }]), 31);
}

#[test]
fn replayed_commits_take_their_leaders_ages_and_later_ones_are_new() {
    let (entries, ages) = lead((0..10).map(|_| put_in([1])), MINUTE);
    let (store, log, _, rig) = replica(roomy_options(4, 0));
    let save = |entries: &[LogEntry]| {
        log.append(entries.to_vec());
        log.commit(u64::MAX);
        rig.world.run_for(SECOND);
    };
    save(&entries[..8]);
    log.adopt_ages(&ages);
    save(&entries[8..]);
    let older_than = |minutes: u32| store.seq_older_than(minutes * MINUTE - 10 * SECOND);
    assert_eq!([11, 10, 5, 3, 1].map(older_than), [0, 1, 6, 8, 8]);
}

#[test]
fn the_checkpoint_after_a_kill_reads_few_copies_and_yet_makes_their_parts_durable() {
    let mut node = Node::new(roomy_options(32, 1 << 20));
    node.store.commit(put_in(0..32)).unwrap();
    node.store.checkpoint().unwrap();
    let last = (0..20).map(|_| node.store.commit(put_in(0..32)).unwrap().seq).max();
    node.process.kill();
    node.reopen();
    let ((), calls) = node.process.trace(|| node.store.checkpoint().unwrap());
    let reads = calls.iter().filter(|call| on_commit_log(call, CallKind::Read)).count();
    assert!((1..20 * 32 / 3 * 2).contains(&reads), "{reads} reads");

    node.machine.power_loss(Survival::Nothing);
    node.reopen();
    for shard in 0..32 {
        assert_eq!(node.store.get(shard, "key").unwrap().map(|it| it.version), last);
    }
}

#[test]
fn keys_age_on_a_node_that_keeps_crashing() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(Commit::new().set_retention("m/", 10 * SECOND).put(1, "m/1", "")).unwrap();
    for _ in 0..12 {
        node.store.commit(put_in([2])).unwrap();
        node.world.run_for(SECOND * 3 / 2);
        node.process.kill();
        node.reopen();
    }
    assert_eq!(node.store.get(1, "m/1").unwrap(), None);
}
