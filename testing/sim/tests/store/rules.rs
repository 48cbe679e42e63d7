//! Retention under rules that change or are many, and for keys that were moved here.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use shardroot_sim::{Fault, Survival};
use shardroot_store::env::Pool;
use shardroot_store::format::Name;
use shardroot_store::{
    Commit, CommitError, Expect, Info, Op, Options, Read, Scan, ShardId, Store, limits,
};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);

fn keys(node: &Node, shard: ShardId) -> Vec<String> {
    let entries = node.store.scan(Scan::all(shard)).unwrap().entries;
    entries.iter().map(|item| item.key.escape_ascii().to_string()).collect()
}

/// Puts `first` and `last` into shard 1, as keys that are 40 days old.
fn moved(first: &'static str, last: &'static str) -> Commit {
    let old = Op::Backdate { of_shard: 1, first: first.into(), last: last.into(), age: 40 * DAY };
    Commit::new().put(1, first, "old").put(1, last, "old").op(old)
}

#[test]
fn a_backdate_ages_only_the_keys_in_its_own_commits_ranges() {
    let node = Node::new(roomy_options(2, 1 << 20));
    // The new key lies in a range that the commits before and after its own name.
    for commit in [moved("a", "m"), moved("x", "y").put(1, "c", "new"), moved("a", "m")] {
        node.store.commit(commit).unwrap();
    }
    node.store.commit(Commit::new().set_retention("*", 30 * DAY)).unwrap();
    node.world.run_for(MINUTE);
    assert_eq!(keys(&node, 1), ["c"]);
}

#[test]
fn a_delete_that_waits_for_the_disk_does_not_follow_the_removal_of_its_rule() {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    // Each value has a block to itself, and the blocks are too many for the cache.
    let mut rng = node.world.rng();
    let mut value = || Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(200_000));
    let load = (0..40).fold(moved("a", "m"), |load, at| load.put(1, format!("b{at}"), value()));
    node.store.commit(load).unwrap();
    node.store.compact(None).unwrap();
    node.store.close().unwrap();
    node = Node::on(node.machine.disk(), Options { memory: 1 << 20, ..roomy_options(2, 0) }, None);

    node.process.set_job_delay(Pool::Wait, Duration::ZERO);
    node.store.commit(Commit::new().set_retention("*", 30 * DAY)).unwrap();
    let is_parked = || node.store.stats().queued > 0;
    assert!(node.world.run_until(MINUTE, is_parked), "retention made no commit");
    let removal = node.store.commit(Commit::new().remove_retention("*")).unwrap();
    node.world.run_for(MINUTE);
    assert_eq!((node.store.head().seq, keys(&node, 1).len()), (removal.seq, 42));
}

#[test]
fn changes_of_other_rules_do_not_hold_a_rule_up() {
    const SHARDS: u32 = 3000;
    let node = Node::new(roomy_options(SHARDS, 1 << 20));
    let all = (0..SHARDS).fold(Commit::new(), |all, shard| all.put(shard, "c/9/m/1", ""));
    node.store.commit(all.set_retention("c/*/m/", SECOND)).unwrap();
    for _ in 0..100 {
        node.store.commit(Commit::new().set_retention("outbox/", DAY)).unwrap();
        node.world.run_for(SECOND / 20);
    }
    assert!((0..SHARDS).all(|shard| keys(&node, shard).is_empty()));
}

#[test]
fn the_most_rules_there_can_be_are_all_carried_out_on_time() {
    const SHARDS: u32 = 300;
    let node = Node::new(roomy_options(SHARDS, 1 << 20));
    let kind = |at: usize| format!("kind{at}/");
    let rules =
        (0..limits::RULES).fold(Commit::new(), |all, at| all.set_retention(kind(at), MINUTE));
    node.store.commit(rules).unwrap();
    let put = |at: u32| {
        let all = (0..SHARDS).map(|shard| (shard, format!("{}{at}", kind(shard as usize % 7))));
        node.store.commit(all.fold(Commit::new(), |all, (shard, key)| all.put(shard, key, "")))
    };
    put(1).unwrap();
    node.world.run_for(MINUTE / 2);
    put(2).unwrap();
    node.world.run_for(MINUTE / 2 + 10 * SECOND);
    assert!((0..SHARDS).all(|shard| keys(&node, shard) == [format!("kind{}/2", shard % 7)]));
    node.world.run_for(MINUTE / 2);
    assert!((0..SHARDS).all(|shard| keys(&node, shard).is_empty()));
}

#[test]
fn a_rule_past_the_limit_is_invalid_and_the_others_can_still_be_changed() {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    let set = |all: Commit, at: usize| all.set_retention(format!("c/{at}/"), DAY);
    let full = (0..4096).fold(Commit::new(), set).id("operator", 1);
    let receipt = node.store.commit(full.clone()).unwrap();
    for _ in 0..2 {
        let outcome = node.store.commit(set(Commit::new(), 5000));
        assert!(matches!(outcome, Err(CommitError::Invalid(_))), "{outcome:?}");
        node.store.close().unwrap();
        node.reopen();
    }
    assert_eq!(node.store.commit(full), Ok(receipt));
    node.store.commit(set(Commit::new(), 7)).unwrap();
    node.store.commit(set(Commit::new(), 5000).remove_retention("c/7/")).unwrap();
    assert_eq!(node.store.retention().unwrap().len(), 4096);

    let node = Node::new(roomy_options(2, 1 << 20));
    let long = |all: Commit, at| all.set_retention(format!("{at:04096}"), DAY);
    let outcome = node.store.commit((0..257).fold(Commit::new(), long));
    assert!(matches!(outcome, Err(CommitError::Invalid(_))), "{outcome:?}");
}

#[test]
fn expired_space_comes_back_after_a_restart_between_the_flush_and_the_merge() {
    let mut node = Node::new(Options { memory: 1 << 20, ..roomy_options(2, 1 << 20) });
    let mut rng = node.world.rng();
    for at in 0..200 {
        let value = Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(10_000));
        node.store.commit(Commit::new().put(1, format!("c/{at}/m/1"), value)).unwrap();
    }
    node.store.compact(None).unwrap();
    let (flushes, before_seq) = (node.store.storage_stats().flushes, node.store.head().seq + 1);
    let expire = Op::Expire { shard: 1, pattern: "c/*/m/".into(), before_seq };
    node.store.commit(Commit::new().op(expire)).unwrap();
    assert!(node.world.run_until(MINUTE, || node.store.storage_stats().flushes > flushes));
    node.store.close().unwrap();
    node.reopen();
    let bytes = || {
        let snapshot = node.observer().snapshot().unwrap();
        snapshot.catalog().shard(1).tables.bytes()
    };
    assert!(bytes() > 1_000_000, "the merge came before the restart");
    node.world.run_for(2 * MINUTE);
    assert_eq!(bytes(), 0);
}

#[test]
#[should_panic(expected = "the idle time was lost")]
fn the_time_that_a_store_was_idle_counts_after_a_power_loss() {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    node.store.commit(Commit::new().set_retention("m/", 10 * MINUTE).put(1, "m/1", "")).unwrap();
    node.world.run_for(9 * MINUTE);
    node.machine.power_loss(Survival::Nothing);
    node.reopen();
    node.world.run_for(2 * MINUTE);
    assert!(keys(&node, 1).is_empty(), "the idle time was lost");
}

#[test]
fn a_rule_can_be_removed_before_it_runs_however_long_the_open_took() {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    node.store.commit(Commit::new().set_retention("m/", MINUTE).put(1, "m/1", "")).unwrap();
    node.store.close().unwrap();
    node.world.run_for(2 * MINUTE);
    let (process, world) = (node.machine.process(), node.world.timeline());
    let is_slow = AtomicBool::new(true);
    process.set_hook(move |_| {
        is_slow.swap(false, Relaxed).then(|| world.run_for(5 * SECOND));
        Fault::None
    });
    node.store = Store::open_in(process.env(), roomy_options(2, 1 << 20)).unwrap();
    node.process = process;
    node.world.run_for(SECOND / 2);
    node.store.commit(Commit::new().remove_retention("m/")).unwrap();
    assert_eq!(keys(&node, 1), ["m/1"]);
}

#[test]
fn loaded_keys_expire_though_their_values_are_more_than_a_commit_may_read() {
    let node = Node::new(roomy_options(2, 1 << 20));
    static VALUE: [u8; limits::VALUE_BYTES] = [0; _];
    for at in 0..=limits::COMMIT_READ_BYTES / limits::VALUE_BYTES {
        node.store.commit(moved("a", "m").put(1, format!("b{at}"), &VALUE[..])).unwrap();
    }
    node.store.commit(Commit::new().set_retention("*", 30 * DAY)).unwrap();
    assert!(node.world.run_until(10 * SECOND, || node.store.get(1, b"m").unwrap().is_none()));
}

#[test]
fn a_damaged_shard_does_not_keep_the_loaded_keys_of_others() {
    let mut node = Node::new(roomy_options(3, 1 << 20));
    let old = |of_shard| Op::Backdate { of_shard, first: "a".into(), last: "a".into(), age: DAY };
    let load = (0..3).fold(Commit::new(), |load, at| load.put(at, "a", "old").op(old(at)));
    node.store.commit(load).unwrap();
    node.store.purge(None).unwrap();
    node.store.close().unwrap();
    let disk = node.machine.disk();
    let is_hit = |name: &Name| matches!(name, Name::Table { shard: 1, .. });
    let table = disk.names().into_iter().find(is_hit).unwrap().path();
    disk.flip_bit(&table, 2, 0);
    node.reopen();
    node.store.commit(Commit::new().set_retention("a", 10 * MINUTE)).unwrap();
    node.world.run_for(MINUTE);
    assert!(node.store.get(1, b"a").is_err());
    assert!(keys(&node, 0).is_empty() && keys(&node, 2).is_empty());
    disk.flip_bit(&table, 2, 0);
    node.world.run_for(MINUTE);
    assert!(keys(&node, 1).is_empty(), "the shard was not tried again");
}

/// Lets `time` pass while a caller commits to shard 0.
fn run_under_load(node: &Node, time: Duration) {
    for _ in 0..time.as_secs() * 20 {
        node.store.commit(Commit::new().put(0, "traffic", "")).unwrap();
        node.world.run_for(SECOND / 20);
    }
}

fn fill(node: &Node, shard: ShardId, kind: &str, count: u32) {
    let put = |all: Commit, at| all.put(shard, format!("c/{at}/{kind}/1"), "");
    node.store.commit((0..count).fold(Commit::new(), put)).unwrap();
}

#[test]
fn under_load_only_shards_with_a_due_key_are_written_however_many_keys_come_before_it() {
    for is_flushed in [false, true] {
        let node = Node::new(roomy_options(4, 1 << 20));
        (1..3).for_each(|shard| fill(&node, shard, "members", 5000));
        let due = Commit::new().put(2, "c/last/m/1", "");
        node.store.commit(due.set_retention("c/*/m/", 20 * SECOND)).unwrap();
        run_under_load(&node, 15 * SECOND);
        fill(&node, 3, "m", 5000);
        if is_flushed {
            node.store.compact(None).unwrap();
        }
        let roots = || {
            let snapshot = node.observer().snapshot().unwrap();
            [1, 3].map(|shard| snapshot.catalog().shard(shard).root)
        };
        let before = roots();
        run_under_load(&node, 10 * SECOND);
        assert_eq!(node.store.get(2, b"c/last/m/1").unwrap(), None);
        assert_eq!(roots(), before, "a shard with no due key was written");
        run_under_load(&node, 15 * SECOND);
        assert_eq!((keys(&node, 3).len(), roots()[0]), (0, before[0]));
    }
}

#[test]
fn a_small_budget_refuses_loads_before_their_list_outgrows_it() {
    let node = Node::new(roomy_options(2, 1 << 20));
    let load = |tenant: u32| {
        let add = |all: Commit, at| {
            let (first, last) = (format!("{tenant}/{at}").into(), format!("{tenant}/{at}").into());
            all.op(Op::Backdate { of_shard: 1, first, last, age: DAY })
        };
        node.store.commit((0..4000).fold(Commit::new(), add)).err().map(|error| (tenant, error))
    };
    let (taken, error) = (0..20).find_map(load).expect("80,000 ranges take about 100 MiB");
    assert!(taken > 10 && error.to_string().contains("--memory"), "{taken}: {error}");
}

#[test]
fn no_load_is_forgotten_and_one_that_the_list_has_no_room_for_is_invalid() {
    let mut node = Node::new(Options { memory: 1 << 30, ..roomy_options(2, 1 << 20) });
    let key = |tenant: u32, at: u32| format!("{tenant}/{at:0200}");
    let load = |node: &Node, tenant| {
        let add = |all: Commit, at| {
            let (first, last) = (key(tenant, at).into(), format!("{}~", key(tenant, at)).into());
            all.put(1, key(tenant, at), "").op(Op::Backdate {
                of_shard: 1,
                first,
                last,
                age: 40 * DAY,
            })
        };
        node.store.commit((0..4000).fold(Commit::new(), add))
    };
    let refused = (0..12).find(|&tenant| load(&node, tenant).is_err());
    node.store.compact(None).unwrap();
    node.store.close().unwrap();
    node.reopen();
    // New keys of the same ranges must neither go, nor keep those ranges in the list.
    let new = (0..4000).fold(Commit::new(), |all, at| all.put(1, key(0, at) + "new", ""));
    node.store.commit(new.set_retention("0/", 30 * DAY)).unwrap();
    run_under_load(&node, 20 * SECOND);
    let left = node.store.scan(Scan::prefix(1, "0/")).unwrap().entries;
    assert!(left.iter().all(|item| item.key.ends_with(b"new")), "their ages were forgotten");
    assert_eq!((left.len(), refused), (4000, Some(10)));

    assert!(matches!(load(&node, 10), Err(CommitError::Invalid(_))));
    node.store.purge(None).unwrap();
    load(&node, 10).unwrap();
    node.store.commit(Commit::new().set_retention("9/", 30 * DAY)).unwrap();
    run_under_load(&node, 20 * SECOND);
    assert!(node.store.scan(Scan::prefix(1, "9/")).unwrap().entries.is_empty());
}

#[test]
fn rules_hold_and_can_be_changed_though_the_log_that_set_them_is_lost() {
    for is_closed in [false, true] {
        let mut node = Node::new(roomy_options(2, 0));
        let set = |patterns: &[&'static str]| {
            patterns.iter().fold(Commit::new(), |commit, &it| commit.set_retention(it, MINUTE))
        };
        node.store.commit(set(&["flushed", "removed"])).unwrap();
        node.store.compact(None).unwrap();
        node.store.commit(set(&["logged", "later"]).remove_retention("removed")).unwrap();
        if is_closed {
            node.store.close().unwrap();
        }
        node.machine.power_loss(Survival::Nothing);
        let disk = node.machine.disk();
        disk.remove(
            disk.names()
                .iter()
                .find(|it| matches!(it, Name::Log { first_seq: 2, .. }))
                .unwrap()
                .path(),
        );
        node.reopen();

        node.store.commit(set(&["new"]).remove_retention("later")).unwrap();
        let rules = node.store.retention().unwrap().into_iter().map(|rule| rule.pattern);
        assert_eq!(Vec::from_iter(rules), ["flushed", "logged", "new"]);
        for key in ["flushed", "later", "logged", "new", "removed"] {
            node.store.commit(Commit::new().put(1, key, "")).unwrap();
        }
        node.world.run_for(2 * MINUTE);
        assert_eq!(keys(&node, 1), ["later", "removed"]);
        assert_eq!(node.store.damage().len(), 1);
    }
}

#[test]
fn a_groups_rule_changes_on_a_quiet_store_when_only_its_tally_is_cold() {
    let identity = Some(Info { id: 1, epoch: 1, shards: 2 }.pooled());
    let mut node = Node::new(Options { identity, shards: Some(2), ..Options::creating() });
    let (rule, between, tally) = ("0/g!rA", "0/g!s", "0/g!t");
    let keys = Commit::new().put(1, between, vec![0; 1 << 20]).put(1, tally, "1 3");
    node.store.commit(keys).unwrap();
    node.store.compact(Some(1)).unwrap();
    node.store.clone().close().unwrap();
    node.reopen();
    // The order stage now knows the only key that an errand would read.
    node.store.commit(Commit::new().when(1, rule, Expect::Absent)).unwrap();
    let get = [Read::Get { shard: 1, key: tally.into() }];
    assert!(node.store.read_cached(&get).unwrap().is_none(), "the tally is cached");

    let (done, outcome) = std::sync::mpsc::channel();
    node.store.submit(Commit::new().add(1, rule, 4), move |it| drop(done.send(it)));
    node.world.run_for(SECOND);
    outcome.try_recv().expect("it is still parked").unwrap();
    assert_eq!(node.store.get(1, tally).unwrap().unwrap().value, "2 7");
}
