//! What `cluster status` tells an operator of nodes that still serve.

use super::rig::{Rig, reports};
use crate::support::{eventually, shardroot};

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

#[test]
fn a_node_of_another_authority_blames_the_certificates_and_advises_no_recovery() {
    let mut rig = Rig::blank(0, &[]);
    let host = rig.addr(0).split(':').next().unwrap().to_owned();
    let [ours, theirs] = ["ours", "theirs"].map(|it| rig.path(it));
    let flags = |dir: &std::path::Path, role| {
        let flag = |name, file: &str| format!("--tls-{name}={}", dir.join(file).display());
        vec![
            flag("ca", "ca.pem"),
            flag("cert", &format!("{role}.pem")),
            flag("key", &format!("{role}.key")),
        ]
    };
    for dir in [&ours, &theirs] {
        shardroot(["certs", "--hosts", &host]).dir(dir).run().success();
    }
    rig.flags = flags(&ours, "peer");
    rig.start_all(0..3);
    rig.init(1, 3).args(["--timeout=1s"]).run().fails_with("check the --tls flags");
    rig.init(1, 3).args(flags(&ours, "admin")).run().success();
    rig.kill(2);
    rig.flags = flags(&theirs, "peer");
    rig.start(2);
    let status = eventually("it names the cause", || {
        let asked = rig.call_at(2, &["cluster", "status"]).args(flags(&theirs, "admin")).run();
        Some(asked.lines().pop()?.to_string()).filter(|it| it.contains("Mend the TLS files"))
    });
    assert!(status.contains("does not accept the certificate of"), "{status}");
    assert!(!status.contains("force-recover"), "{status}");
}
