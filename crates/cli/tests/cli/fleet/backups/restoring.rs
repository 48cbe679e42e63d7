//! `cluster restore` brings back all that the places have, and nothing else.

use std::fs;
use std::path::{Path, PathBuf};

use super::two_backed_up;
use crate::support::{Call, shardroot};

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
    let mut rig = super::scheduled(2, all.path());
    rig.init(1, 1).run().success();
    super::put_and_back_up(&rig, 0, 0, "zero", all.path());
    // Its last lease is from before the next partition.
    rig.kill(0);
    rig.flags.truncate(2);
    rig.start(0);
    let node = format!("z={}", rig.addr(1));
    rig.call_at(0, &["cluster", "add-partition", &node]).run().success();
    let backup = super::put_and_back_up(&rig, 1, 1, "one", all.path());
    assert_eq!(plan(all.path()).run().success().last()["root"], backup["root"]);
}
