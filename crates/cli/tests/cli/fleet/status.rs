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
