//! A sole voter has no peer to count on, and so does as a lone store would.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::{CallKind, Fault};
use shardroot_store::format::Name;
use shardroot_store::{Commit, CommitError, Error, Outcome};

/// A lone node whose new peers never come.
fn growing(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.options.carry_limit = 0;
    cluster.create_alone();
    assert!(cluster.enrol());
    cluster.wait_for("a leader", |it| it.leader().is_some());
    cluster
}

fn commit(cluster: &mut Cluster, commit: Commit) -> Outcome {
    let (answer, answered) = channel();
    cluster.nodes[0].store().unwrap().submit(commit, move |it| answer.send(it).unwrap());
    cluster.run_for(ms(50));
    answered.try_recv().unwrap()
}

#[test]
fn damage_to_its_last_commit_is_an_error_and_no_step_back() {
    let mut cluster = growing(1);
    commit(&mut cluster, Commit::new().put(1, "k", "old")).unwrap();
    let saved = commit(&mut cluster, Commit::new().put(1, "k", [7; 999].to_vec()).put(2, "k", "v"));
    cluster.kill(0);
    let disk = cluster.nodes[0].machine.disk();
    let log = disk.names().into_iter().find(|it| matches!(it, Name::Log { shard: 1, .. })).unwrap();
    disk.flip_bit(log.path(), 500, 0);
    cluster.expect_damage(0, 1);
    cluster.start(0);
    cluster.wait_for("a leader", |it| it.leader().is_some());
    let store = cluster.nodes[0].store().unwrap();
    assert_eq!(store.head().root, saved.unwrap().root);
    assert!(matches!(store.get(1, "k"), Err(Error::Damaged { .. })));
    assert_eq!(store.get(2, "k").unwrap().unwrap().value, "v");
}

#[test]
fn a_failed_write_is_refused_once_no_learner_could_have_it() {
    let mut cluster = growing(2);
    let fail = |cluster: &mut Cluster| {
        cluster.run_for(ms(2000));
        let has_failed = AtomicBool::new(false);
        cluster.nodes[0].process.set_hook(move |call| {
            let fails = call.kind == CallKind::Sync && !has_failed.swap(true, Ordering::Relaxed);
            if fails { Fault::Fail } else { Fault::None }
        });
        let error = commit(cluster, Commit::new().put(1, "k", "v")).unwrap_err();
        cluster.wait_for("a leader", |it| it.leader().is_some());
        error
    };
    assert!(matches!(fail(&mut cluster), CommitError::Unknown(..)));
    assert_eq!(cluster.request(0, Request::AbandonGrowth), Ok(()));
    assert!(matches!(fail(&mut cluster), CommitError::Refused(..)));
    assert_eq!(cluster.nodes[0].store().unwrap().get(1, "k").unwrap(), None);
}

/// The only survivor of a forced recovery.
fn survivor(seed: u64) -> Cluster {
    let mut cluster = Cluster::created(seed);
    (1..3).for_each(|node| cluster.kill(node));
    cluster.run_for(ms(3000));
    assert_eq!(cluster.request(0, crate::FORCE), Ok(()));
    cluster
}

#[test]
fn the_loss_of_its_last_record_is_an_error_and_no_step_back() {
    // With no pause, no checkpoint has the recovery's epoch yet.
    for (mut cluster, pause) in [(growing(3), 5000), (survivor(4), 0), (survivor(5), 5000)] {
        commit(&mut cluster, Commit::new().put(1, "k", "old")).unwrap();
        cluster.run_for(ms(pause));
        let before = cluster.nodes[0].machine.disk().copy();
        commit(&mut cluster, Commit::new().put(1, "k", "new")).unwrap();
        cluster.kill(0);
        for log in before.files().into_iter().filter(|it| it.starts_with("commits")) {
            cluster.nodes[0].machine.disk().write(&log, &before.read(&log).unwrap());
        }
        cluster.expect_damage(0, 1);
        cluster.start(0);
        assert!(!cluster.run_until(ms(5000), |it| it.leader().is_some()), "it has stepped back");
        assert!(cluster.nodes[0].waiting().contains("was saved"), "{}", cluster.nodes[0].waiting());
    }
}
