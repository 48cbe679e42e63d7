//! Backups on a schedule, and the restore of a whole cluster from them.

mod legal;
mod restoring;
mod schedule;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tempfile::TempDir;

use super::rig::{Rig, copy_dir};
use crate::backup::Seaweed;
use crate::support::{Call, Signal, eventually, program, shardroot};

/// Blank nodes that back up each second, and have metrics.
pub fn scheduled(machines: usize, to: &Path) -> Rig {
    let to = to.to_str().unwrap();
    let mut rig = Rig::blank(0, &["--shards", "8", "--backup-to", to, "--backup-every", "1s"]);
    let metrics = Vec::from_iter((0..machines).map(|machine| metrics_addr(&rig, machine)));
    rig.flags.push("--metrics".into());
    for (machine, addr) in metrics.into_iter().enumerate() {
        rig.flags.push(addr);
        rig.start(machine);
        rig.flags.pop();
    }
    rig.flags.pop();
    rig
}

pub fn metrics_addr(rig: &Rig, machine: usize) -> String {
    rig.addr(machine + 8)
}

pub fn scrape(rig: &Rig, machine: usize) -> Option<String> {
    let (mut socket, mut text) =
        (TcpStream::connect(metrics_addr(rig, machine)).ok()?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n").ok()?;
    socket.read_to_string(&mut text).ok()?;
    Some(text)
}

pub fn metric(rig: &Rig, machine: usize, name: &str) -> Option<f64> {
    metric_of(rig, machine, &format!("backup_{name}"))
}

fn metric_of(rig: &Rig, machine: usize, name: &str) -> Option<f64> {
    let text = scrape(rig, machine)?;
    let line = text.lines().find(|it| it.starts_with(&format!("shardroot_{name}{{")))?;
    line.rsplit(' ').next()?.parse().ok()
}

pub fn holder(rig: &Rig, among: &[usize]) -> usize {
    eventually("one node holds the lease", || {
        let holders = among.iter().filter(|&&it| metric(rig, it, "lease") == Some(1.0));
        <[_; 1]>::try_from(Vec::from_iter(holders)).ok().map(|[one]| *one)
    })
}

pub fn backups(all: &Path, partition: u32) -> Vec<Value> {
    let place = all.join(format!("partition-{partition}"));
    shardroot(["backup", "list", "--from"]).args([place]).run().lines()
}

/// Writes a partition's key, and waits for a backup that has it.
pub fn put_and_back_up(
    rig: &Rig,
    machine: usize,
    partition: u32,
    value: &str,
    all: &Path,
) -> Value {
    let receipt = rig.put(machine, partition, value).run().success().last();
    eventually("a backup has the commit", || {
        backups(all, partition).into_iter().find(|it| it["root"] == receipt["root"])
    })
}

/// Waits until a node knows that its backups have all that was saved by `time`.
pub fn covers(rig: &Rig, machine: usize, time: SystemTime) {
    eventually("the backup's age falls", || {
        let since = time.elapsed().ok()?.as_secs_f64();
        (metric(rig, machine, "age_seconds")? < since).then_some(())
    });
}

/// `cluster restore` onto the first machines.
pub fn restore(rig: &Rig, partitions: usize, replicas: usize, from: &Path) -> Call {
    drop(rig.init(partitions, replicas));
    shardroot(["cluster", "restore", "--take-over", "--from"])
        .args([from, &rig.path("topology.toml")])
}

/// The backups of two lone partitions, which hold "zero" and "one", and their cluster.
pub fn two_backed_up() -> (TempDir, Rig) {
    let all = TempDir::new().unwrap();
    let rig = scheduled(2, all.path());
    rig.init(2, 1).run().success();
    put_and_back_up(&rig, 0, 0, "zero", all.path());
    put_and_back_up(&rig, 1, 1, "one", all.path());
    (all, rig)
}

#[test]
fn one_copy_backs_up_through_a_failover_and_another_after_its_death() {
    let all = TempDir::new().unwrap();
    let mut rig = scheduled(3, all.path());
    rig.init(1, 3).run().success();
    put_and_back_up(&rig, 0, 0, "first", all.path());

    let (first, [leader, ..]) = (holder(&rig, &[0, 1, 2]), rig.roles());
    rig.call(&["cluster", "drain", &rig.addr(leader), "--wait", "30s"]).run().success();
    put_and_back_up(&rig, 0, 0, "after a failover", all.path());

    // One that wakes to find its lease taken leaves it there.
    let paused = holder(&rig, &[0, 1, 2]);
    assert_eq!(paused, first, "the lease does not follow leadership");
    let others = [(paused + 1) % 3, (paused + 2) % 3];
    rig.signal(paused, Signal::STOP);
    put_and_back_up(&rig, others[0], 0, "after a pause", all.path());
    let successor = holder(&rig, &others);
    rig.signal(paused, Signal::CONT);
    covers(&rig, paused, SystemTime::now());
    assert_eq!(holder(&rig, &[0, 1, 2]), successor);

    rig.healthy();
    rig.kill(successor);
    put_and_back_up(&rig, paused, 0, "after a death", all.path());
    assert_eq!(metric(&rig, paused, "failures_total"), Some(0.0));
    shardroot(["backup", "check", "--from"]).args([all.path().join("partition-0")]).run().success();
}

#[test]
fn a_holder_whose_backups_fail_lets_another_try() {
    let all = TempDir::new().unwrap();
    let rig = scheduled(3, all.path());
    rig.init(1, 3).run().success();
    put_and_back_up(&rig, 0, 0, "first", all.path());
    let (failing, packs) = (holder(&rig, &[0, 1, 2]), all.path().join("partition-0/packs"));
    fs::remove_dir_all(&packs).and_then(|()| fs::write(&packs, "no folder")).unwrap();
    holder(&rig, &[(failing + 1) % 3, (failing + 2) % 3]);
    fs::remove_file(&packs).unwrap();
    put_and_back_up(&rig, 0, 0, "second", all.path());
}

#[test]
fn a_copy_under_another_name_runs_beside_the_original_and_leaves_its_places_alone() {
    let (all, original) = two_backed_up();
    let (copy, from) = (Rig::blank(0, &[]), all.path().to_str().unwrap());
    let _nodes = [0, 1].map(|it| {
        let serve = copy.serve(it).dir(copy.path(it)).args(["--cluster", "drill"]);
        serve.args(["--backup-to", from, "--metrics", &metrics_addr(&copy, it)]).spawn()
    });
    drop(copy.init(2, 1));
    let file = copy.path("topology.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("'test'", "'drill'")).unwrap();
    shardroot(["cluster", "restore", "--from"]).args([all.path(), &file]).run().success();
    assert_eq!([copy.get(1, 0), copy.get(0, 1)], ["zero", "one"]);
    eventually("it is refused", || metric(&copy, 0, "failures_total").filter(|&it| it > 0.0));
    put_and_back_up(&original, 0, 0, "later", all.path());
}

#[test]
fn a_drill_under_the_same_name_that_reaches_no_old_node_changes_nothing() {
    let (all, original) = two_backed_up();
    let drill = scheduled(2, all.path());
    drop(drill.init(2, 1));
    (0..2).for_each(|machine| original.signal(machine, Signal::STOP));
    let restore = shardroot(["cluster", "restore", "--from"]);
    restore.args([all.path(), &drill.path("topology.toml")]).run().fails_with("--take-over");
    assert!(!drill.path(0).exists());
    (0..2).for_each(|machine| original.signal(machine, Signal::CONT));
    put_and_back_up(&original, 0, 0, "later", all.path());
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn s3_takes_a_cluster_s_backups_and_gives_it_back() {
    let (home, all) = (TempDir::new().unwrap(), "s3://bucket/prod");
    let seaweed = Arc::new(Seaweed::start(&home.path().join("seaweed")));
    let mut rig = Rig::blank(0, &["--shards", "8", "--backup-to", all, "--backup-every", "1s"]);
    let for_nodes = seaweed.clone();
    rig.binary = Box::new(move |_| for_nodes.call(&[], "secret"));
    rig.start_all(0..3);
    rig.init(1, 3).run().success();
    let saved = rig.put(0, 0, "kept").run().success().last();
    let restore = || seaweed.call(&["cluster", "restore", "--take-over", "--from", all], "secret");
    let is_saved = |line: &Value| line["root"] == saved["root"];
    eventually("it is backed up", || {
        restore().args(["--dry-run"]).run().lines().pop().filter(is_saved)
    });
    (0..3).for_each(|machine| rig.destroy(machine));
    rig.start_all(0..3);
    restore().run().success();
    assert_eq!(rig.get(2, 0), "kept");
}

#[test]
fn an_idle_node_is_not_overdue_and_writes_nothing_until_its_place_is_gone() {
    let home = TempDir::new().unwrap();
    let (all, mut rig) = (home.path().join("all"), Rig::blank(0, &[]));
    fs::create_dir(&all).unwrap();
    shardroot(["apply", "--create", "--shards", "8"])
        .dir(rig.path(0))
        .input(r#"{"ops":[{"op":"put","shard":1,"key":"k","value":"v"}]}"#)
        .run()
        .success();
    copy_dir(&rig.path(0), &rig.path(1));
    rig.flags =
        ["--backup-every", "1s", "--backup-to", all.to_str().unwrap()].map(Into::into).into();
    let serve = |it| rig.serve(it).dir(rig.path(it)).args(["--metrics", &metrics_addr(&rig, it)]);
    let node = serve(0).spawn();
    node.line();
    covers(&rig, 0, SystemTime::now() + Duration::from_secs(1));

    let files =
        || program("find").args([rig.path(0)]).args(["-printf", "%p %s %T@\n"]).run().stdout;
    let (before, idle_at) = (files(), SystemTime::now());
    covers(&rig, 0, idle_at + Duration::from_secs(2));
    assert_eq!((files(), backups(&all, 0).len()), (before, 1));
    // No backup is dated after that time, and yet the last one is known to be of it.
    let at = humantime::format_rfc3339_micros(idle_at).to_string();
    let restore = shardroot(["restore", "--at", &at, "--from"]).args([all.join("partition-0")]);
    assert_eq!(restore.dir(rig.path(2)).run().success().last()["seq"], 1);

    // A copy of the store neither takes the lease nor passes the original's backups off as its own.
    let _copy = serve(1).spawn();
    eventually("the copy is overdue", || (metric(&rig, 1, "age_seconds")? > 4.0).then_some(()));
    assert_eq!([0, 1].map(|it| metric(&rig, it, "lease")), [Some(1.0), Some(0.0)]);

    fs::rename(&all, home.path().join("unmounted")).unwrap();
    eventually("it is overdue", || (metric(&rig, 0, "age_seconds")? > 3.0).then_some(()));
    assert!(metric(&rig, 0, "failures_total").unwrap() > 0.0 && !all.exists());
    fs::rename(home.path().join("unmounted"), &all).unwrap();
    covers(&rig, 0, SystemTime::now());
}

#[test]
fn a_cluster_is_restored_to_a_time_and_goes_on_in_its_places() {
    let (all, old) = two_backed_up();
    let time = SystemTime::now() + Duration::from_secs(1);
    covers(&old, 0, time + Duration::from_secs(1));
    covers(&old, 1, time + Duration::from_secs(1));
    put_and_back_up(&old, 1, 1, "a mistake", all.path());
    drop(old);

    let new = scheduled(6, all.path());
    let at = humantime::format_rfc3339_micros(time).to_string();
    let lines = restore(&new, 2, 3, all.path()).args(["--at", &at]).run().success().lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["seq"])), [1, 1]);
    new.healthy();
    assert_eq!([new.get(5, 0), new.get(0, 1)], ["zero", "one"]);
    put_and_back_up(&new, 0, 0, "later", all.path());
    put_and_back_up(&new, 0, 1, "later", all.path());
}

#[test]
fn a_restore_that_would_mix_up_or_overwrite_data_changes_nothing() {
    let (all, mut old) = two_backed_up();
    let (all, mut new) = (all.path(), Rig::blank(3, &[]));
    restore(&new, 2, 1, all).run().fails_with("still run");
    restore(&new, 3, 1, all).run().fails_with("of 2 partitions");
    restore(&new, 2, 1, &all.join("partition-0")).run().fails_with("no cluster's map");
    old.kill(0);
    old.kill(1);

    let swap = || {
        for (from, to) in
            [("partition-0", "aside"), ("partition-1", "partition-0"), ("aside", "partition-1")]
        {
            fs::rename(all.join(from), all.join(to)).unwrap();
        }
    };
    swap();
    restore(&new, 2, 1, all).run().fails_with("holds the backups of partition");
    swap();
    fs::rename(all.join("partition-1/backups"), all.join("aside")).unwrap();
    restore(&new, 2, 1, all).run().fails_with("partition 1 has no backup");
    fs::rename(all.join("aside"), all.join("partition-1/backups")).unwrap();

    let by_hand = shardroot(["restore", "--from"]).args([all.join("partition-0")]);
    by_hand.dir(new.path(1)).run().success();
    restore(&new, 2, 1, all).run().fails_with("holds other data");
    assert!(!new.path(0).exists());

    new.destroy(1);
    new.start(1);
    let first = restore(&new, 2, 1, all).run().success().lines();
    assert_eq!(restore(&new, 2, 1, all).run().success().lines(), first);
    new.put(0, 0, "newer").run().success();
    restore(&new, 2, 1, all).run().fails_with("holds other data");
    assert_eq!([new.get(0, 0), new.get(0, 1)], ["newer", "one"]);
}

#[test]
fn an_interrupted_restore_onto_the_saved_map_is_finished_by_the_same_command() {
    let (all, mut rig) = two_backed_up();
    let noise = Vec::from_iter((0..20_000).map(|_| rand::random::<u64>().to_string())).concat();
    let saved = put_and_back_up(&rig, 1, 1, &noise, all.path());
    (0..2).for_each(|machine| rig.destroy(machine));
    rig.start_all(0..2);

    let restore = || shardroot(["cluster", "restore", "--take-over", "--from"]).args([all.path()]);
    let mut slow = restore().args(["--rate", "2KiB"]).spawn();
    let is_half_done =
        || rig.path(0).join("manifests").exists() && rig.path(1).join("restoring").exists();
    eventually("one is restored, and the other begun", || is_half_done().then_some(()));
    slow.stop(Signal::KILL);
    rig.kill(1);
    rig.start(1);

    assert_eq!(restore().run().success().last()["root"], saved["root"]);
    assert_eq!([rig.get(1, 0), rig.get(0, 1)], [json!("zero"), json!(noise)]);
}

#[test]
fn a_schedule_that_cannot_work_is_refused_at_the_start() {
    let home = TempDir::new().unwrap();
    for (flags, words) in [
        (&["--backup-every", "1m"][..], "--backup-to"),
        (&["--backup-to", "s3:/bucket"], "s3://BUCKET/PREFIX"),
        (&["--backup-to", "place", "--backup-every", "0"], "at least 1s"),
        (&["--backup-to", "place", "--backup-keep", "1m"], "--backup-keep"),
    ] {
        let serve = shardroot(["serve", "--create", "--listen", "127.0.0.1:0"]).args(flags);
        serve.dir(home.path().join("store")).run().fails_with(words);
    }
    assert!(!home.path().join("store").exists());
}
