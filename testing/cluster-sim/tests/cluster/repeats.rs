//! A commit that was answered and changed nothing does not run when it is sent to another leader.

use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use shardroot_cluster_sim::{Arbiter, Cluster, born_storm, ms};
use shardroot_store::{Commit, CommitError, Expect, Outcome};

fn commit(cluster: &mut Cluster, node: usize, commit: Commit) -> Outcome {
    let outcome = Arc::new(OnceLock::new());
    let slot = outcome.clone();
    cluster.nodes[node].store().unwrap().submit(commit, move |it| drop(slot.set(it)));
    cluster.wait_for("an answer", |_| outcome.get().is_some());
    outcome.get().unwrap().clone()
}

#[test]
fn a_repeat_does_not_run_if_the_election_came_before_any_other_commit() {
    let claim = Commit::new().when(1, "title", Expect::Present).put(1, "title", "claimed");
    let (mut claim, mut cluster) = (claim.id("bob", 1), Cluster::created(1));
    let old = cluster.await_health();
    claim.id.as_mut().unwrap().born = Some(cluster.nodes[old].store().unwrap().fence());
    assert!(matches!(commit(&mut cluster, old, claim.clone()), Err(CommitError::Conflict(_))));
    cluster.kill(old);
    cluster.wait_for("a leader", |it| it.leader().is_some());
    cluster.run_for(ms(500));
    let new = cluster.leader().unwrap();
    commit(&mut cluster, new, Commit::new().put(1, "title", "new")).unwrap();
    let outcome = commit(&mut cluster, new, claim);
    assert!(outcome.is_err(), "the repeat ran: {outcome:?}");
}

#[test]
fn every_promise_holds_while_unsaved_commits_are_repeated() {
    let repeats = |seed| {
        let counts = std::panic::catch_unwind(|| born_storm(seed, Arbiter::Catalogue));
        let counts = counts.unwrap_or_else(|_| panic!("seed {seed} failed"));
        counts.get("unsaved commits repeated under a later fence").copied().unwrap_or(0)
    };
    assert!((0..100).into_par_iter().map(repeats).sum::<u64>() > 100);
}
