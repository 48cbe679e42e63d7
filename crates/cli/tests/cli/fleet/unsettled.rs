//! A rerun judges no node that is still opening its store, nor a partition that is about to elect.

use tempfile::TempDir;

use super::backups::{backups, put_and_back_up, restore, scheduled};
use super::recreation::seed;
use super::rig::Rig;
use crate::support::{Call, Signal, eventually};

const NEVER_OPENS: &str = "--fsync-delay=1000s";

fn backed_up(value: &str) -> (TempDir, Rig) {
    let all = TempDir::new().unwrap();
    let old = scheduled(1, all.path());
    old.init(1, 1).run().success();
    put_and_back_up(&old, 0, 0, value, all.path());
    (all, old)
}

fn noise() -> String {
    Vec::from_iter((0..200_000).map(|_| rand::random::<u64>().to_string())).concat()
}

fn end_while_peers_copy(rig: &Rig, command: Call) {
    let (mut running, copies) = (command.spawn(), |it| rig.path(it).join("staging").exists());
    eventually("both peers copy", || (1..3).all(copies).then_some(()));
    running.stop(Signal::KILL);
}

fn restart_with(rig: &mut Rig, flag: &str) {
    (0..3).for_each(|machine| rig.kill(machine));
    rig.flags = vec![flag.into()];
    rig.start_all(0..3);
}

#[test]
fn a_restore_is_run_again_while_its_nodes_start() {
    let (all, _) = backed_up("kept");
    let mut new = scheduled(3, all.path());
    restore(&new, 1, 3, all.path()).run().success();
    let is_backed_up =
        || backups(all.path(), 0).last().is_some_and(|it| it["epoch"].as_u64() > Some(1));
    eventually("the new nodes have made a backup", || is_backed_up().then_some(()));
    restart_with(&mut new, NEVER_OPENS);
    let refused = restore(&new, 1, 3, all.path()).args(["--timeout=1s"]).run();
    // They open slowly, and then take as long again to elect.
    restart_with(&mut new, "--fsync-delay=100ms");
    refused.fails_with("has not opened its store");
    restore(&new, 1, 3, all.path()).run().success();
    assert_eq!(new.get(0, 0), "kept");
}

#[test]
fn init_does_not_have_nodes_emptied_that_have_yet_to_say_what_they_hold() {
    let ((_all, old), mut new) = (backed_up(&noise()), Rig::blank(3, &["--fetch-rate=1KiB"]));
    seed(&new, 0, &old.path(0));
    end_while_peers_copy(&new, new.init(1, 3));
    new.destroy(0);
    new.start(0);
    restart_with(&mut new, NEVER_OPENS);
    let refused = new.init(1, 3).args(["--timeout=1s"]).run();
    restart_with(&mut new, "--fsync-delay=0ms");
    refused.fails_with("has not opened its store");
    new.init(1, 3).run().fails_with("empty all");
}

#[test]
fn a_restore_whose_partitions_have_all_gone_on_is_finished_once() {
    let ((all, _), mut new) = (backed_up(&noise()), Rig::blank(3, &["--fetch-rate=1KiB"]));
    end_while_peers_copy(&new, restore(&new, 1, 3, all.path()));
    restart_with(&mut new, "--fsync-delay=0ms");
    new.confirm(0);
    new.put(0, 0, "since").run().success();
    restore(&new, 1, 3, all.path()).run().success();
    assert_eq!(new.get(0, 0), "since");
    // The next one is meant to go back, and must not seem to have.
    restore(&new, 1, 3, all.path()).run().fails_with("holds other data");
}
