//! What `cluster status` tells an operator of nodes that still serve.

use super::rig::{Rig, reports};

#[test]
fn followers_with_slow_disks_are_named() {
    let mut rig = Rig::three(&[]);
    let [leader, followers @ ..] = rig.roles();
    rig.flags.push("--fsync-delay=200ms".into());
    for follower in followers {
        rig.kill(follower);
        rig.start(follower);
        rig.healthy();
    }
    rig.put(leader, 0, "slow").run().success();
    rig.status_when("both disks are named", |status| {
        followers.iter().all(|&it| reports(status, &format!("{} has a slow disk", rig.addr(it))))
    });
}

#[test]
fn a_lone_partition_that_has_lost_its_files_is_not_healthy() {
    let rig = Rig::blank(1, &[]);
    rig.init(1, 1).run().success();
    rig.put(0, 0, "v").run().success();
    rig.healthy();
    std::fs::rename(rig.path(0).join("commits"), rig.path("moved")).unwrap();
    rig.status_when("it is not healthy", |status| status["healthy"] == false);
}
