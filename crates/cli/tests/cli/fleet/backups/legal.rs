//! Legal holds in pools that have backups or certificates.

use std::fs;
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::Value;
use tempfile::TempDir;

use super::{metric_of, scheduled};
use crate::fleet::auto::{init_a_pool, pool_topology};
use crate::fleet::rig::Rig;
use crate::support::{Signal, eventually, program, shardroot};

fn last(rig: &Rig, words: &str) -> Value {
    rig.call(&Vec::from_iter(words.split(' '))).run().success().last()
}

fn restored(all: &Path) -> (Rig, Vec<Value>) {
    let mut rig = Rig::blank(0, &[]);
    rig.start_all([0, 13, 14, 15]);
    let topology = rig.path("topology.toml");
    fs::write(&topology, pool_topology(&rig, 8)).unwrap();
    let restore = shardroot(["cluster", "restore", "--take-over", "--from"]);
    let lines = restore.args([all, &topology]).run().success().lines();
    (rig, lines)
}

#[test]
fn a_hold_that_set_has_printed_survives_a_restore_which_lists_it() {
    let all = TempDir::new().unwrap();
    let mut rig = scheduled(1, all.path());
    rig.start_all([13, 14, 15]);
    init_a_pool(&rig, 8);
    last(&rig, "put --group=g k first");
    last(&rig, "legal-hold set --group=g --name=early --no-wait");
    last(&rig, "put --group=g k second");
    eventually("the metric counts it", || {
        (metric_of(&rig, 0, "preserved_bytes")? > 0.0).then_some(())
    });
    let set = last(&rig, "legal-hold set --group=g --name=late");
    drop(rig);

    let (rig, lines) = restored(all.path());
    assert_eq!(lines.last(), Some(&set));
    last(&rig, "delete --group=g k");
    let kept = rig.call(&["dump", "--group=g", "--preserved"]).run().success().lines();
    assert_eq!(Vec::from_iter(kept.iter().map(|it| &it["value"])), ["first", "second"]);
}

/// Its next backup is then an hour away.
fn slow_down_backups(rig: &mut Rig, machine: usize) {
    assert!(rig.take(machine).stop(Signal::TERM).success());
    let flags = rig.flags.clone();
    *rig.flags.iter_mut().find(|it| *it == "1s").unwrap() = "1h".into();
    rig.start(machine);
    rig.flags = flags;
}

#[test]
fn a_secured_hold_stays_so_when_its_range_gets_a_new_tenure() {
    let all = TempDir::new().unwrap();
    let mut rig = scheduled(1, all.path());
    rig.start_all([13, 14, 15]);
    init_a_pool(&rig, 8);
    last(&rig, "put --group=g k v");
    last(&rig, "legal-hold set --group=g --name=first");
    // No later backup can be made. The node must never find its place empty, which unsecures all.
    let blocker = all.path().join("blocker");
    fs::write(&blocker, "").unwrap();
    let place = all.path().join("partition-0");
    renameat_with(CWD, &blocker, CWD, &place, RenameFlags::EXCHANGE).unwrap();
    last(&rig, "legal-hold set --group=g --name=second --no-wait");
    let holds = rig.call(&["legal-hold", "list"]).run().success().lines();
    assert_eq!(Vec::from_iter(holds.iter().map(|it| &it["secured"])), [true, false]);
}

#[test]
fn a_restore_prints_no_hold_that_only_a_former_copy_has() {
    let all = TempDir::new().unwrap();
    let mut rig = scheduled(2, all.path());
    rig.start_all([13, 14, 15]);
    init_a_pool(&rig, 8);
    last(&rig, "put --group=g k v");
    last(&rig, "legal-hold set --group=g --name=gone");
    slow_down_backups(&mut rig, 0);
    last(&rig, &format!("cluster add-partition --groups z1={}", rig.addr(1)));
    last(&rig, "cluster move --group=g --to=1 --linger=1h");
    last(&rig, "legal-hold remove --group=g --name=gone");
    let stays = last(&rig, "legal-hold set --group=g --name=stays");
    for machine in [0, 1, 13, 14, 15] {
        rig.destroy(machine);
    }
    rig.start_all([0, 1, 13, 14, 15]);
    let restore = shardroot(["cluster", "restore", "--take-over", "--from"]).args([all.path()]);
    let mut printed = restore.run().success().lines();
    printed.retain(|it| it.get("name").is_some());
    assert_eq!(printed, [stays]);
}

#[test]
fn holds_need_the_admin_role_and_are_in_the_audit_log() {
    let mut rig = Rig::blank(0, &[]);
    let (addr, log) = (rig.addr(0), rig.path("log"));
    let certs = shardroot(["certs", "--hosts", addr.split(':').next().unwrap()]);
    let made = certs.dir(rig.path("certs")).run().success().lines();
    let role = |role| crate::certs::flags(&made, role);
    rig.flags = role("peer").into_iter().chain(["--log=info"]).map(String::from).collect();
    rig.start_all([13, 14, 15]);
    let serve = format!("exec \"$0\" \"$@\" 2> {}", log.display());
    rig.binary =
        Box::new(move |_| program("sh").args(["-c", &serve, env!("CARGO_BIN_EXE_shardroot")]));
    rig.start(0);
    fs::write(rig.path("topology.toml"), pool_topology(&rig, 8)).unwrap();
    let init = shardroot(["cluster", "init", "--groups"]).args([rig.path("topology.toml")]);
    init.args(role("admin")).run().success();

    for (words, entry) in [
        (
            "legal-hold set --name=case --no-wait --even-if-empty",
            "set legal hold 'case' of group 'g'",
        ),
        ("legal-hold list", "list legal holds of group 'g'"),
        ("dump --preserved", "dump preserved values of group 'g'"),
        ("legal-hold remove --name=case", "remove legal hold 'case' of group 'g'"),
    ] {
        let call = || rig.call(&Vec::from_iter(words.split(' '))).args(["--group=g"]);
        call().args(role("write")).run().fails_with("needs the admin role");
        call().args(role("admin")).run().success();
        let is_it = |line: &str| line.contains(entry) && line.contains("OU=admin");
        eventually(entry, || fs::read_to_string(&log).unwrap().lines().any(is_it).then_some(()));
    }
}
