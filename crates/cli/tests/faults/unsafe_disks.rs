//! Nothing is written where a power loss can take what was synced, unless that is accepted.

use std::path::Path;

use crate::mounts::{Mount, skip};
use crate::support::{Call, Node, program, shardroot};

const PUT: [&str; 8] = ["put", "--create", "--shards", "2", "--shard", "1", "k", "v"];

fn put(dir: impl AsRef<Path>) -> Call {
    shardroot(PUT).dir(dir)
}

fn assert_needs_consent(mount: &Mount, cause: &str) {
    let dir = mount.path().join("store");
    put(&dir).run().fails_with(cause);
    assert!(!dir.exists(), "a refusal leaves nothing");
    assert_eq!(put(&dir).args(["--accept-power-loss"]).run().success().last()["seq"], 1);
    put(&dir).env("SHARDROOT_ACCEPT_POWER_LOSS", "0").run().fails_with("--accept-power-loss");
    assert_eq!(put(&dir).env("SHARDROOT_ACCEPT_POWER_LOSS", "1").run().success().last()["seq"], 2);
    let get = shardroot(["get", "--shard", "1", "k"]).dir(&dir);
    assert_eq!(get.run().success().last()["value"], "v");
}

#[test]
fn memory_takes_commits_only_with_consent_or_in_the_temporary_folder() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let put = |tmp: &Path| put(dir.path().join("store")).env("TMPDIR", tmp.to_str().unwrap());
    put("/tmp".as_ref()).run().fails_with("is in memory");
    put("/tmp".as_ref()).args(["--accept-power-loss"]).run().success();
    assert_eq!(put(dir.path()).run().success().last()["seq"], 2);
}

#[test]
fn each_takes_commits_only_with_consent_and_can_always_be_read() {
    for (mkfs, options, cause) in [
        (&["mkfs.ext4", "-O", "^has_journal"][..], "defaults", "no journal"),
        (&["mkfs.ext2"], "defaults", "no journal"),
        (&["mkfs.ext4"], "noload", "no journal"),
        (&["mkfs.ext4", "-O", "fast_commit"], "defaults", "fast_commit"),
        (&["mkfs.ext4"], "barrier=0", "nobarrier"),
        (&["mkfs.btrfs"], "nobarrier", "nobarrier"),
    ] {
        let Some(mount) = Mount::image_with(mkfs, options) else { return };
        assert_needs_consent(&mount, cause);
    }
}

#[test]
fn an_overlay_is_no_safer_than_its_options_or_what_it_writes_to() {
    for (features, options, cause) in
        [("has_journal", "volatile", "volatile"), ("^has_journal", "defaults", "no journal")]
    {
        let Some(beneath) = Mount::ext4_with(features) else { return };
        let Some(overlay) = beneath.overlay(options) else { return };
        assert_needs_consent(&overlay, cause);
    }
}

#[test]
fn a_link_from_the_temporary_folder_changes_nothing() {
    let Some(mount) = Mount::ext4_with("^has_journal") else { return };
    let (home, logs) = (tempfile::tempdir().unwrap(), mount.path().join("logs"));
    std::os::unix::fs::symlink(mount.path(), home.path().join("link")).unwrap();
    put(home.path().join("link/store")).run().fails_with("no journal");
    std::fs::create_dir(&logs).unwrap();
    std::os::unix::fs::symlink(logs, home.path().join("logs")).unwrap();
    put(home.path()).run().fails_with("no journal");
    put(mount.path().join("store")).env("TMPDIR", mount.path()).run().success();
}

#[test]
fn backups_and_restores_need_the_same_consent() {
    let Some(mount) = Mount::ext4_with("^has_journal") else { return };
    let store = tempfile::tempdir().unwrap();
    let [place, restored] = ["place", "restored"].map(|name| mount.path().join(name));
    let backup = || shardroot(["backup", "--to"]).args([&place]).dir(store.path());
    // The second time, the place is there.
    for _ in 0..2 {
        put(store.path()).run().success();
        backup().run().fails_with("no journal");
        backup().args(["--accept-power-loss"]).run().success();
    }
    shardroot(["backup", "check", "--from"]).args([&place]).run().success();
    let restore = |dir: &Path| shardroot(["restore", "--from"]).args([&place]).dir(dir);
    restore(&store.path().join("elsewhere")).run().success();
    restore(&restored).run().fails_with("no journal");
    assert_eq!(restore(&restored).args(["--accept-power-loss"]).run().success().last()["seq"], 2);
}

#[test]
fn nodes_are_refused_as_they_start_and_an_earlier_consent_still_counts() {
    let Some(mount) = Mount::ext4_with("fast_commit") else { return };
    let [dir, config] = ["store", "node.toml"].map(|name| mount.path().join(name));
    shardroot(["cluster", "up"]).dir(&dir).run().fails_with("fast_commit");
    let blank =
        ["serve", "--cluster", "c", "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1"];
    shardroot(blank).dir(&dir).run().fails_with("fast_commit");
    put(&dir).args(["--allow-fast-commit"]).run().success();
    std::fs::write(&config, "allow_fast_commit = true").unwrap();
    assert_eq!(Node::start(&dir, &["--config", config.to_str().unwrap()]).ready["seq"], 1);
}

#[test]
fn fast_commit_is_found_on_a_fresh_mount_even_if_the_kernel_does_not_tell_its_features() {
    let Some(mount) = Mount::ext4_with("fast_commit") else { return };
    if std::process::Command::new("strace").arg("-V").output().is_err() {
        return skip("strace is not installed");
    }
    let as_before_6_18 = |dir: &Path| {
        let no_ioctl = ["-fqq", "-o/dev/null", "-etrace=ioctl", "-einject=ioctl:error=ENOTTY"];
        program("strace").args(no_ioctl).args([env!("CARGO_BIN_EXE_shardroot")]).args(PUT).dir(dir)
    };
    let dir = mount.path().join("store");
    put(&dir).args(["--accept-power-loss"]).run().success();
    for call in [put(&dir), as_before_6_18(&dir)] {
        mount.restart();
        call.run().fails_with("fast_commit");
    }
    assert_eq!(put(&dir).args(["--accept-power-loss"]).run().success().last()["seq"], 2);
    let sound = Mount::ext4().unwrap();
    as_before_6_18(&sound.path()).run().success();
}

#[test]
fn a_remount_under_a_running_node_stops_its_commits() {
    let Some(mount) = Mount::ext4_with("has_journal") else { return };
    let node = Node::start(mount.path().join("store"), &[]);
    let put = || node.call(["put", "--shard", "1", "k", "v", "--timeout", "2s"]).run();
    crate::support::eventually("it saves", || put().status.success().then_some(()));
    let mut remount = std::process::Command::new("mount");
    assert!(
        remount.args(["-o", "remount,barrier=0"]).arg(mount.path()).status().unwrap().success()
    );
    let refused = || put().stderr.contains("nobarrier").then_some(());
    crate::support::eventually("it refuses", refused);
}
