//! Full disks refuse puts, and keep their leader.

use std::sync::mpsc::channel;

use shardroot_cluster_sim::{Cluster, SHARDS, ms};
use shardroot_replication::Input;
use shardroot_store::disk::Files;
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, Outcome};

/// Sends `commit` to the leader until that decides it.
pub fn decide(cluster: &mut Cluster, commit: &Commit) -> Outcome {
    for _ in 0..20 {
        cluster.wait_for("a leader", |it| it.leader().is_some());
        let (answer, answered) = channel();
        let store = cluster.nodes[cluster.leader().unwrap()].store().unwrap();
        store.submit(commit.clone(), move |it| drop(answer.send(it)));
        let mut outcome = None;
        cluster.wait_for("an answer", |_| {
            outcome = answered.try_recv().ok();
            outcome.is_some()
        });
        match outcome.unwrap() {
            Err(CommitError::Unknown(..) | CommitError::Refused(Cause::NotLeader, _)) => {}
            outcome => return outcome,
        }
    }
    panic!("no leader decides a commit");
}

/// Puts until it has been refused for a while, and gives how many MiB were saved.
fn fill(mebibytes: [u64; 3], cluster: &mut Cluster) -> u64 {
    for (node, size) in cluster.nodes.iter().zip(mebibytes) {
        node.machine.disk().set_capacity(size << 20);
    }
    cluster.create();
    let (mut rng, mut saved, mut refused) = (cluster.world.rng(), 0u32, 0);
    while refused < 30 {
        let mut value = vec![0; 32 << 10];
        rng.fill(&mut value);
        match decide(cluster, &Commit::new().put(saved % SHARDS, saved.to_string(), value)) {
            Ok(_) => saved += 1,
            Err(error) => {
                assert!(matches!(error, CommitError::Refused(Cause::DiskFull, _)), "{error}");
                refused += 1;
                cluster.run_for(ms(1000));
            }
        }
    }
    u64::from(saved) / 32
}

#[test]
fn one_larger_disk_takes_no_more_than_a_quorum_can() {
    for (seed, sizes) in (0..).zip([[48, 16, 16], [16, 16, 48], [16, 16, 16]]) {
        let mut cluster = Cluster::new(seed);
        assert!(fill(sizes, &mut cluster) > 8);
        assert_eq!(cluster.counts.get("restarts after a disk error"), None, "{sizes:?}");
        assert!(cluster.counts["elections"] <= 3, "{sizes:?}: {:?}", cluster.counts);
        (0..3).for_each(|node| assert_eq!(cluster.ask(node, Input::Read), Ok(())));

        let clear = |commit: Commit, shard| commit.delete_range(shard, "", "z");
        decide(&mut cluster, &(0..SHARDS).fold(Commit::new(), clear)).unwrap();
        let takes_puts = (0..60).any(|_| {
            cluster.run_for(ms(1000));
            decide(&mut cluster, &Commit::new().put(0, "k", "v")).is_ok()
        });
        assert!(takes_puts, "{sizes:?}");
    }
}

#[test]
fn one_smaller_disk_does_not_stop_puts() {
    assert!(fill([16, 32, 32], &mut Cluster::new(3)) > 20);
}

/// It has taken the reserves too, and goes on taking whatever is freed.
#[test]
fn a_partition_elects_and_reads_on_disks_that_another_program_keeps_full() {
    let mut cluster = Cluster::created(4);
    decide(&mut cluster, &Commit::new().put(0, "k", "v")).unwrap();
    for _ in 0..5 {
        for node in 0..3 {
            cluster.kill(node);
            let files = Files::new(cluster.nodes[node].machine.process().env().disk, 1);
            files.remove(Name::Reserve).unwrap();
            cluster.nodes[node].machine.disk().set_free(0);
            cluster.start(node);
        }
        let leader = cluster.await_health();
        assert_eq!(cluster.ask(leader, Input::Read), Ok(()));
    }
}

#[test]
fn equal_disks_that_fill_keep_their_leader() {
    let elections = (14..18).map(|seed| {
        let mut cluster = Cluster::new(seed);
        fill([16, 16, 16], &mut cluster);
        cluster.counts["elections"]
    });
    assert_eq!(Vec::from_iter(elections), [1; 4]);
}
