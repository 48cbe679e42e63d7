//! A schedule never stops in silence.

use std::path::Path;

use tempfile::TempDir;

use super::backups;
use crate::fleet::rig::Rig;
use crate::support::eventually;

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
