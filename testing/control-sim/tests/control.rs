//! A few short storms. `docs/internals/development.md` says how to run many.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use std::process::Command;

fn storms(flags: &str) {
    // A world runs one thread at a time, so on a crowded machine it would queue for a core at each call.
    let mut command = Command::new("nice");
    command.args(["-n", "-15", env!("CARGO_BIN_EXE_control-sim")]);
    let ended = command.args(flags.split(' ')).arg("--episodes=1").output().unwrap();
    let [out, errors] = [ended.stdout, ended.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(ended.status.success(), "control-sim {flags} --episodes=1\n{out}{errors}");
}

#[test]
fn a_seed_takes_the_same_course_twice() {
    storms("--seeds=0..1 --twice --kind=pool --copies=1,1 --only=moves");
}

#[test]
fn a_partition_is_recovered() {
    storms("--seeds=1..3 --kind=bare --copies=3 --only=force-recover,replace");
}

#[test]
fn a_pool_comes_back_from_its_backups() {
    storms("--seeds=3..5 --kind=pool --copies=1,1 --only=recreate,restore");
}

#[test]
fn a_pool_is_switched_between_regions() {
    storms("--seeds=7..8 --kind=pool --copies=3 --only=regions");
}

#[test]
fn a_standby_region_takes_over() {
    storms("--seeds=8..10 --kind=pool --copies=3 --only=takeover");
}

#[test]
fn a_group_is_erased() {
    storms("--seeds=5..6 --kind=pool --copies=1,1 --only=erase");
}

#[test]
fn a_pool_is_upgraded_if_the_last_release_is_at_hand() {
    storms("--seeds=6..7 --kind=pool --copies=3,1 --only=upgrade");
}

#[test]
fn a_held_group_loses_no_value() {
    storms("--seeds=7..8 --kind=pool --copies=1,1 --only=legal-hold");
}
