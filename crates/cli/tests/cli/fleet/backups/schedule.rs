//! A schedule never stops in silence.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde_json::Value;
use shardroot_backup::{Holder, Lease, Place, Target};
use shardroot_store::env::{Clock, Env};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};
use shardroot_wire::pb::DescribeRequest;
use tempfile::TempDir;

use super::{
    backups, holder, metric, metrics_addr, put_and_back_up, restore, scheduled, two_backed_up,
};
use crate::fleet::growth::add_replicas;
use crate::fleet::recreation::recreate;
use crate::fleet::rig::Rig;
use crate::fleet::slips::ask;
use crate::support::{Signal, eventually, shardroot};

fn schedule(rig: &mut Rig, to: &Path) {
    rig.flags.extend(["--backup-to", to.to_str().unwrap(), "--backup-every", "1s"].map(Into::into));
}

#[test]
fn a_quiet_store_is_backed_up_after_a_crash() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--shards", "8"]));
    rig.start_alone(0);
    let saved = rig.put(0, 0, "the last before the crash").run().success().last();
    rig.kill(0);
    schedule(&mut rig, all.path());
    rig.start_alone(0);
    eventually("a backup has the commit", || {
        backups(all.path(), 0).into_iter().find(|it| it["root"] == saved["root"])
    });
}

#[test]
fn a_quiet_partition_is_backed_up_after_a_crash_of_all_its_nodes() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::three(&["--shards", "8"]));
    let saved = rig.put(0, 0, "the last before the crash").run().success().last();
    (0..3).for_each(|machine| rig.kill(machine));
    schedule(&mut rig, all.path());
    rig.start_all(0..3);
    eventually("a backup has the commit", || {
        backups(all.path(), 0).into_iter().find(|it| it["root"] == saved["root"])
    });
}

/// Starts a machine with its metrics.
fn start_watched(rig: &mut Rig, machine: usize, start: fn(&mut Rig, usize)) {
    rig.flags.extend(["--metrics".into(), metrics_addr(rig, machine)]);
    start(rig, machine);
    rig.flags.truncate(rig.flags.len() - 2);
}

fn fails(rig: &Rig, machine: usize) {
    eventually("a failure is counted", || {
        (metric(rig, machine, "failures_total")? > 0.0).then_some(())
    });
}

#[test]
fn a_restored_cluster_takes_the_lease_from_an_old_node_that_comes_back() {
    let all = TempDir::new().unwrap();
    let mut old = scheduled(1, all.path());
    old.init(1, 1).run().success();
    put_and_back_up(&old, 0, 0, "before", all.path());
    old.take(0).stop(Signal::TERM);

    // The old node is back, and renews its lease, before the new one first looks.
    let mut new = Rig::blank(1, &[]);
    restore(&new, 1, 1, all.path()).run().success();
    start_watched(&mut old, 0, Rig::start);
    holder(&old, &[0]);
    new.take(0).stop(Signal::TERM);
    schedule(&mut new, all.path());
    new.start(0);
    put_and_back_up(&new, 0, 0, "after", all.path());
    fails(&old, 0);
}

#[test]
fn a_damaged_pack_is_found_counted_and_copied_again() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--backup-keep", "2s"]));
    schedule(&mut rig, all.path());
    start_watched(&mut rig, 0, Rig::start_alone);
    let noise = Vec::from_iter((0..5_000).map(|_| rand::random::<u64>().to_string())).concat();
    put_and_back_up(&rig, 0, 0, &noise, all.path());
    // The log and its history are by far the largest chunks.
    let place = all.path().join("partition-0");
    for pack in place.join("packs").read_dir().unwrap().map(|it| it.unwrap().path()) {
        if let Some(mut bytes) = fs::read(&pack).ok().filter(|bytes| bytes.len() > 20_000) {
            bytes[10_000] ^= 1;
            fs::write(&pack, bytes).unwrap();
        }
    }
    fails(&rig, 0);
    eventually("the newest backup restores", || {
        let restore = shardroot(["restore", "--from"]).args([&place]);
        restore.dir(rig.path("restored")).run().lines().pop()
    });
}

#[test]
fn a_gap_in_the_history_is_counted() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--shards", "8"]));
    schedule(&mut rig, all.path());
    rig.start_alone(0);
    put_and_back_up(&rig, 0, 0, "first", all.path());
    rig.take(0).stop(Signal::TERM);
    shardroot(["put", "--shard", "1", "k", "in the gap"]).dir(rig.path(0)).run().success();
    shardroot(["compact", "--purge"]).dir(rig.path(0)).run().success();
    start_watched(&mut rig, 0, Rig::start_alone);
    fails(&rig, 0);
}

#[test]
fn the_age_outlasts_a_restart_while_the_place_is_out_of_reach() {
    let mut rig = Rig::blank(0, &["--shards", "8"]);
    rig.start_alone(0);
    rig.put(0, 0, "in no backup").run().success();
    std::thread::sleep(Duration::from_secs(4));
    rig.take(0).stop(Signal::TERM);
    let (unmounted, restarted) = (rig.path("unmounted"), SystemTime::now());
    schedule(&mut rig, &unmounted);
    start_watched(&mut rig, 0, Rig::start_alone);
    fails(&rig, 0);
    let age = metric(&rig, 0, "age_seconds").unwrap();
    assert!(age > restarted.elapsed().unwrap().as_secs_f64(), "{age}");
}

#[test]
fn a_relative_place_in_a_config_file_starts_from_that_file() {
    let rig = Rig::blank(0, &[]);
    fs::create_dir(rig.path("places")).unwrap();
    fs::write(rig.path("node.toml"), "dir = 'store'\ncreate = true\nbackup_to = 'places'").unwrap();
    let _node = rig.serve(0).args(["--config"]).args([rig.path("node.toml")]).spawn();
    eventually("there is a backup", || backups(&rig.path("places"), 0).pop());
    let slow = shardroot(["backup", "check", "--rate", "50", "--from"]);
    slow.args([rig.path("places/partition-0")]).run().fails_with("only 50 bytes");
}

#[test]
fn backups_do_not_go_under_a_volume_that_is_not_mounted() {
    let mut rig = Rig::blank(0, &["--shards", "8"]);
    let (mount_point, volume) = (rig.path("backups"), rig.path("volume"));
    fs::create_dir(&mount_point).unwrap();
    schedule(&mut rig, &mount_point);
    rig.start_alone(0);
    put_and_back_up(&rig, 0, 0, "first", &mount_point);
    rig.take(0).stop(Signal::TERM);
    fs::rename(&mount_point, &volume).and_then(|()| fs::create_dir(&mount_point)).unwrap();
    start_watched(&mut rig, 0, Rig::start_alone);
    fails(&rig, 0);
    fs::rename(&volume, &mount_point).expect("nothing was made beneath");
    put_and_back_up(&rig, 0, 0, "second", &mount_point);
}

#[test]
fn backups_do_not_wait_for_the_old_packs_to_be_read_back() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &[]));
    let noise = Vec::from_iter((0..60_000).map(|_| rand::random::<u64>().to_string())).concat();
    shardroot(["put", "--create", "--shards=8", "--shard=2", "k"])
        .dir(rig.path(0))
        .input(noise)
        .run()
        .success();
    shardroot(["compact"]).dir(rig.path(0)).run().success();
    let by_hand = shardroot(["backup", "--to"]).args([all.path().join("partition-0")]);
    by_hand.dir(rig.path(0)).run().success();
    // All packs have their turn in each period, and to read them takes several minutes.
    schedule(&mut rig, all.path());
    rig.flags.extend(["--backup-keep=1s", "--backup-rate=2KiB"].map(Into::into));
    rig.start_alone(0);
    ["one", "two"]
        .into_iter()
        .for_each(|value| drop(put_and_back_up(&rig, 0, 0, value, all.path())));
}

#[test]
fn a_prune_that_fails_is_counted() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--shards", "8"]));
    for key in ["one", "two"] {
        shardroot(["put", "--create", "--shards=8", "--shard=1", key, "v"]).dir(rig.path(0)).run();
        let by_hand = shardroot(["backup", "--to"]).args([all.path().join("partition-0")]);
        by_hand.dir(rig.path(0)).run().success();
    }
    // A prune must read every record that it keeps, and a backup only the newest.
    fs::write(all.path().join("partition-0/backups/0000000001.backup"), "is damaged").unwrap();
    schedule(&mut rig, all.path());
    start_watched(&mut rig, 0, Rig::start_alone);
    fails(&rig, 0);
}

#[test]
fn a_partition_that_is_recreated_from_its_place_s_owner_goes_on_in_that_place() {
    recreate_from_the_owner(|_| ());
}

#[test]
fn a_recreation_that_fails_once_still_inherits_its_seed_s_place() {
    recreate_from_the_owner(|rig| rig.fail_to_found(2, recreate(rig, &[2]), 1));
}

fn recreate_from_the_owner(first: impl Fn(&Rig)) {
    let (all, mut rig) = two_backed_up();
    let place = all.path().join("partition-1");
    rig.destroy(1);
    shardroot(["restore", "--from"]).args([&place]).dir(rig.path(2)).run().success();
    shardroot(["backup", "--take-over", "--to"]).args([&place]).dir(rig.path(2)).run().success();
    rig.start(2);
    first(&rig);
    recreate(&rig, &[2]).run().success();
    put_and_back_up(&rig, 0, 1, "later", all.path());
}

/// Machine 0 is forced on, backs up after saving `its_own`, and is emptied. The other two go on, and
/// fill it again. Gives the root of their last commit.
fn refill_a_survivor(its_own: Option<&str>) -> (TempDir, Rig, Value) {
    let all = TempDir::new().unwrap();
    let mut rig = scheduled(3, all.path());
    rig.init(1, 3).run().success();
    let first = put_and_back_up(&rig, 0, 0, "shared", all.path());
    eventually("the survivor has it", || {
        shardroot(["get", "--shard=1", "k"])
            .dir(rig.path(0))
            .run()
            .lines()
            .pop()
            .filter(|it| it["value"] == "shared")
    });
    rig.healthy();
    rig.kill(0);
    rig.put(1, 0, "without the survivor").run().success();
    eventually("the others need it no more", || {
        let node = ask(&rig, 1, async |mut it| it.describe(DescribeRequest::default()).await);
        node.ok()?.into_inner().members.into_iter().find(|it| !it.voter)
    });
    rig.put(1, 0, "after its demotion").run().success();
    (1..3).for_each(|machine| rig.kill(machine));
    rig.start(0);
    let force = ["cluster", "force-recover", "--partition=0", "--accept-data-loss", "--one-copy"];
    eventually("a recovery", || rig.call(&force).run().lines().pop());
    if let Some(value) = its_own {
        put_and_back_up(&rig, 0, 0, value, all.path());
    }
    eventually("the recovery has the place", || {
        backups(all.path(), 0)
            .into_iter()
            .find(|it| it["epoch"] != first["epoch"] && it["root"].is_string())
    });
    rig.destroy(0);
    rig.start_all(1..3);
    let root = rig.put(1, 0, "later").run().success().last()["root"].clone();
    rig.start(0);
    (all, rig, root)
}

#[test]
fn a_partition_that_has_all_the_commits_of_an_emptied_survivor_forks_the_place() {
    expect_a_fork(refill_a_survivor(None));
}

#[test]
fn one_that_lacks_a_commit_of_an_emptied_survivor_forks_the_place() {
    expect_a_fork(refill_a_survivor(Some("only in its backup")));
}

fn expect_a_fork((all, rig, root): (TempDir, Rig, Value)) {
    let place = all.path().join("partition-0");
    eventually("it backs up to a branch", || {
        let listed = shardroot(["backup", "list", "--from"]).args([place.join("fork-1")]).run();
        listed.lines().into_iter().find(|it| it["root"] == root)
    });
    let restore = shardroot(["restore", "--from"]).args([&place]);
    restore.dir(rig.path("look")).run().fails_with("have parted");
}

#[test]
fn a_node_that_went_back_with_its_memory_and_has_lost_its_history_forks_the_place() {
    go_back_and_fork(false);
}

#[test]
fn so_does_one_whose_last_backup_was_by_hand() {
    go_back_and_fork(true);
}

/// The machine's date, which it is put back to.
struct Dated(Arc<dyn Clock>, u64);

impl Clock for Dated {
    fn monotonic(&self) -> Duration {
        self.0.monotonic()
    }

    fn wall_micros(&self) -> u64 {
        self.1
    }
}

/// No test can put a process back. So both courses are given the same random numbers and date.
fn go_back_and_fork(is_last_by_hand: bool) {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--shards", "8"]));
    schedule(&mut rig, all.path());
    let (place, dir) = (all.path().join("partition-0"), rig.path(0));
    rig.start_alone(0);
    put_and_back_up(&rig, 0, 0, "shared", all.path());
    rig.take(0).stop(Signal::TERM);
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    copy(&dir, &rig.path("old"));
    let date = Env::os(&dir).clock.wall_micros();
    let go_on = |values: &[&'static str]| {
        let (env, random) = (Env::os(&dir), Arc::new(|| 7));
        let clock = Arc::new(Dated(env.clock.clone(), date));
        let store = Store::open_in(Env { random, clock, ..env }, Options::default()).unwrap();
        values.iter().for_each(|&it| _ = store.commit(Commit::new().put(0, "k", it)).unwrap());
        store.close().unwrap();
    };
    go_on(&["lost"]);
    if is_last_by_hand {
        shardroot(["backup", "--to"]).args([&place]).dir(&dir).run().success();
    } else {
        rig.start_alone(0);
        let place = Place::open(place.to_str().unwrap()).unwrap();
        let newest = || Target::default().find(&place).ok()?;
        eventually("it is backed up", || newest().filter(|it| it.head.seq == 2));
        rig.take(0).stop(Signal::TERM);
    }
    fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path()).for_each(|it| {
        fs::remove_dir_all(&it).or_else(|_| fs::remove_file(&it)).unwrap();
    });
    copy(&rig.path("old"), &dir);
    go_on(&["other", "later"]);
    shardroot(["compact", "--purge"]).dir(&dir).run().success();
    start_watched(&mut rig, 0, Rig::start_alone);
    fails(&rig, 0);
    let restore = shardroot(["restore", "--from"]).args([&place]);
    restore.dir(rig.path("look")).run().fails_with("have parted");
}

#[test]
fn a_growing_node_does_not_leave_its_backups_to_a_clone() {
    let (all, mut rig) = (TempDir::new().unwrap(), Rig::blank(0, &["--shards", "8"]));
    rig.flags.push("--fsync-delay=1h".into());
    rig.start_all(1..3);
    rig.flags.pop();
    schedule(&mut rig, all.path());
    rig.start(0);
    rig.init(1, 1).run().success();
    put_and_back_up(&rig, 0, 0, "shared", all.path());
    let _command = add_replicas(&rig, 0, [1, 2]).spawn();
    let has_grown = |it: &Value| it.to_string().contains(&rig.addr(2));
    rig.status_when("it has two learners", has_grown);

    let place = Place::open(all.path().join("partition-0").to_str().unwrap()).unwrap();
    let snapshot = Observer::open(rig.path(0)).unwrap().snapshot().unwrap();
    let clone = Holder::admitted(&place, "clone", &snapshot).unwrap();
    let mut has_taken = false;
    eventually("it takes the lease back, though that never lapses", || {
        let (number, Some(lease)) = Lease::read(&place).ok()? else { return None };
        if has_taken && lease.holder != clone {
            return Some(());
        }
        has_taken |= Lease { holder: clone.clone(), ..lease }.succeed(&place, number).unwrap();
        None
    });
}
