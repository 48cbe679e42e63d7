//! `cluster restore` brings back all that the places have, and nothing else.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::{covers, put_and_back_up, restore, scheduled, two_backed_up};
use crate::fleet::rig::{CATALOGUE, Rig};
use crate::support::{Call, Ran, Signal, eventually, shardroot};

fn plan(all: &Path) -> Call {
    shardroot(["cluster", "restore", "--dry-run", "--from"]).args([all])
}

fn leases(all: &Path, partition: u32) -> Vec<PathBuf> {
    let files = all.join(format!("partition-{partition}/leases")).read_dir().unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "lease")).collect()
}

#[test]
fn damaged_leases_of_one_partition_do_not_block_a_restore() {
    let (all, rig) = two_backed_up();
    drop(rig);
    leases(all.path(), 0).iter().for_each(|lease| fs::write(lease, "damaged").unwrap());
    assert_eq!(plan(all.path()).run().success().lines().len(), 2);
}

#[test]
fn a_partition_that_no_other_s_lease_names_is_restored_too() {
    let all = tempfile::TempDir::new().unwrap();
    let mut rig = scheduled(2, all.path());
    rig.init(1, 1).run().success();
    put_and_back_up(&rig, 0, 0, "zero", all.path());
    // Its last lease is from before the next partition.
    rig.kill(0);
    rig.flags.truncate(2);
    rig.start(0);
    let node = format!("z={}", rig.addr(1));
    rig.call_at(0, &["cluster", "add-partition", &node]).run().success();
    let backup = put_and_back_up(&rig, 1, 1, "one", all.path());
    assert_eq!(plan(all.path()).run().success().last()["root"], backup["root"]);
}

#[test]
fn a_node_that_loses_what_it_has_restored_restores_it_again() {
    let (all, old) = two_backed_up();
    let noise = Vec::from_iter((0..1_000).map(|_| rand::random::<u64>().to_string())).concat();
    put_and_back_up(&old, 1, 1, &noise, all.path());
    drop(old);
    let mut new = Rig::blank(2, &[]);
    let flags = ["--accept-data-loss", "--rate=4KiB"];
    let mut command = restore(&new, 2, 1, all.path()).args(flags).spawn();
    eventually("the slow one has begun", || new.path(1).join("restoring").exists().then_some(()));
    new.signal(1, Signal::STOP);
    let is_restored =
        || new.path(0).join("manifests").exists() && !new.path(0).join("restoring").exists();
    eventually("the quick one is restored", || is_restored().then_some(()));
    // The command is told of that within a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    new.destroy(0);
    new.start(0);
    new.signal(1, Signal::CONT);
    assert!(command.wait().success());
    assert_eq!(new.get(0, 0), "zero");
}

#[test]
fn an_old_node_at_the_newest_backup_s_root_does_not_pass_for_a_restored_one() {
    let all = tempfile::TempDir::new().unwrap();
    let mut rig = scheduled(3, all.path());
    rig.init(1, 3).run().success();
    put_and_back_up(&rig, 0, 0, "kept", all.path());
    let [survivor, lost, also_lost] = rig.roles();
    rig.signal(survivor, Signal::STOP);
    [lost, also_lost].into_iter().for_each(|machine| rig.destroy(machine));
    rig.start_all([lost, also_lost]);
    rig.signal(survivor, Signal::CONT);
    // Once it has missed its peers, it seats them only while an operator vouches for it.
    let confirm = || rig.call_at(survivor, &["cluster", "confirm", &rig.addr(survivor)]).run();
    let is_seated = || rig.path(lost).join("member").exists();
    eventually("it has seated a peer", || {
        if !is_seated() {
            confirm();
        }
        is_seated().then_some(())
    });
    restore(&rig, 1, 3, all.path()).run().fails_with("still run");
}

/// Gives `check` a drill and its command. One node was restored with `flags`, before a later backup.
fn resume_a_drill(flags: &[&str], check: impl Fn(&Rig, &dyn Fn() -> Ran)) {
    let (all, original) = two_backed_up();
    let drill = Rig::blank(0, &[]);
    let by_hand = shardroot(["restore", "--from"]).args([all.path().join("partition-0")]);
    by_hand.args(flags).dir(drill.path(0)).run().success();
    put_and_back_up(&original, 0, 0, "later", all.path());
    let serve = |it| drill.serve(it).dir(drill.path(it)).args(["--cluster", "drill"]).spawn();
    let _nodes = [0, 1].map(serve);
    drop(drill.init(2, 1));
    let file = drill.path("topology.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("'test'", "'drill'")).unwrap();
    let restore = || shardroot(["cluster", "restore", "--from"]).args([all.path(), &file]).run();
    check(&drill, &restore);
}

#[test]
fn a_drill_for_the_newest_backups_keeps_no_root_that_was_chosen() {
    resume_a_drill(&["--seq=1"], |_, restore| drop(restore().fails_with("another --at")));
}

#[test]
fn a_drill_that_is_run_again_keeps_the_root_that_it_had_restored() {
    resume_a_drill(&[], |drill, restore| {
        assert_eq!(restore().success().lines()[0]["seq"], 1);
        assert_eq!([drill.get(0, 0), drill.get(0, 1)], ["zero", "one"]);
        // Once it has ended, the next drill is another.
        restore().fails_with("holds other data");
    });
}

#[test]
fn a_stray_file_beside_the_places_is_passed_over() {
    let (all, _rig) = two_backed_up();
    fs::write(all.path().join(OsStr::from_bytes(b"caf\xe9\r")), "").unwrap();
    assert_eq!(plan(all.path()).run().success().lines().len(), 2);
}

#[test]
fn a_node_that_was_killed_as_it_moved_its_store_up_restores_again() {
    let (all, old) = two_backed_up();
    drop(old);
    let new = Rig::blank(2, &[]);
    let by_hand = shardroot(["restore", "--from"]).args([all.path().join("partition-0")]);
    by_hand.dir(new.path(0)).run().success();
    fs::create_dir(new.path(0).join("restoring")).unwrap();
    fs::rename(new.path(0).join("manifests"), new.path(0).join("restoring/manifests")).unwrap();
    restore(&new, 2, 1, all.path()).run().success();
    assert_eq!(new.get(0, 0), "zero");
}

#[test]
fn a_partition_that_no_whole_lease_names_is_restored_too() {
    let all = tempfile::TempDir::new().unwrap();
    let mut rig = scheduled(2, all.path());
    rig.init(1, 1).run().success();
    put_and_back_up(&rig, 0, 0, "zero", all.path());
    rig.kill(0);
    rig.flags.truncate(2);
    rig.start(0);
    let node = format!("z={}", rig.addr(1));
    rig.call_at(0, &["cluster", "add-partition", &node]).run().success();
    put_and_back_up(&rig, 1, 1, "one", all.path());
    drop(rig);
    leases(all.path(), 1).iter().for_each(|lease| fs::write(lease, "damaged").unwrap());
    plan(all.path()).run().fails_with("give a topology");
    let new = Rig::blank(2, &[]);
    restore(&new, 1, 1, all.path()).run().fails_with("of 2 partitions");
    restore(&new, 2, 1, all.path()).run().success();
    assert_eq!([new.get(0, 0), new.get(0, 1)], ["zero", "one"]);
}

#[test]
fn a_restore_outlives_the_disk_that_its_other_nodes_were_copying() {
    let all = tempfile::TempDir::new().unwrap();
    let old = scheduled(1, all.path());
    old.init(1, 1).run().success();
    let noise = Vec::from_iter((0..200_000).map(|_| rand::random::<u64>().to_string())).concat();
    put_and_back_up(&old, 0, 0, &noise, all.path());
    drop(old);
    let mut new = Rig::blank(3, &["--fetch-rate=1KiB"]);
    let mut first = restore(&new, 1, 3, all.path()).spawn();
    let copies = |it| new.path(it).join("staging").exists();
    eventually("both peers copy", || (1..3).all(copies).then_some(()));
    first.stop(Signal::KILL);
    new.destroy(0);
    (1..3).for_each(|machine| new.kill(machine));
    new.flags.clear();
    new.start_all(0..3);
    restore(&new, 1, 3, all.path()).run().success();
    new.healthy();
    assert_eq!(new.get(0, 0), noise);
}

#[test]
fn the_refusal_names_every_loss_that_the_override_would_accept() {
    let (all, old) = two_backed_up();
    let made = [0, 1].map(|it| put_and_back_up(&old, it, it as u32, "lost", all.path()));
    // Only a lease that was written since knows of them.
    for _ in 0..2 {
        (0..2).for_each(|machine| covers(&old, machine, SystemTime::now()));
    }
    let lose_newest = |partition: u32| {
        let place = all.path().join(format!("partition-{partition}"));
        let number = made[partition as usize]["backup"].as_u64().unwrap();
        fs::remove_file(place.join(format!("backups/{number:010}.backup"))).unwrap();
    };
    drop(old);
    lose_newest(0);
    let consent = plan(all.path()).run().consent();
    lose_newest(1);
    let refused =
        plan(all.path()).args([consent]).run().fails_with("not the loss that you accepted");
    let consent = refused.fails_with("partition 0").fails_with("partition 1").consent();
    let roots = plan(all.path()).args([consent]).run().success().lines();
    assert!(roots.len() == 2 && roots.iter().all(|it| it["seq"] == 1), "{roots:?}");
}

#[test]
fn a_restore_beside_the_old_catalogue_changes_nothing() {
    let (all, mut old) = two_backed_up();
    old.add_catalogue();
    eventually("the saved map has the catalogue", || {
        (plan(all.path()).run().lines().len() == 3).then_some(())
    });
    (0..2).for_each(|machine| old.destroy(machine));
    CATALOGUE[1..].iter().for_each(|&machine| old.destroy(machine));
    old.kill(CATALOGUE[0]);
    old.start_all((0..2).chain(CATALOGUE));
    let in_place = shardroot(["cluster", "restore", "--take-over", "--from"]).args([all.path()]);
    in_place.run().fails_with("the catalogue needs blank nodes");
    let new = Rig::blank(2, &[]);
    restore(&new, 2, 1, all.path()).run().fails_with("still run");
    assert!(!old.path(0).exists() && !new.path(0).exists());
}
