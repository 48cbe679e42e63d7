//! A region is lost or cut off at any step, and the other takes over.
//!
//! The usual history has no room for lost commits. So this tries every node with commits and reads of
//! its own, and keeps the answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_replication::{Input, LEASE_WAIT, Request, Role, era};
use shardroot_store::{Commit, Seq};

use crate::{Cluster, ms};

/// A read that was granted, or a commit that was saved.
struct Served {
    era: u64,
    asked: Duration,
    answered: Duration,
    commit: Option<(String, Seq)>,
}

struct Trial {
    cluster: Cluster,
    served: Arc<Mutex<Vec<Served>>>,
}

/// Checks that the old region serves nothing once the new one has, and that a takeover keeps all that
/// its survivor had.
pub fn takeover_storm(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut trial = Trial { cluster: Cluster::created(seed), served: Arc::default() };
    let mut rng = trial.cluster.world.rng();
    trial.cluster.await_health();
    trial.cluster.run_for(ms(rng.u64(..12_000)));
    trial.cluster.add_standbys();
    trial.cluster.run_for([ms(0), LEASE_WAIT / 2, LEASE_WAIT + ms(1000)][rng.usize(..5).min(2)]);
    for _ in 0..rng.u8(..4) {
        let node = rng.usize(..6);
        match rng.u8(..4) {
            0 => trial.restart(node),
            _ => trial.cluster.switch(),
        }
        trial.run_for(ms(rng.u64(..3000) >> rng.u8(..3)));
    }
    let members = trial.cluster.status().into_iter().flat_map(|status| status.members);
    if members.filter(|it| it.standby).any(|it| it.voter) {
        trial.cluster.count("takeovers in the middle of a switch");
    }

    let is_west_lost = trial.cluster.leader().map_or(rng.bool(), |leader| leader >= 3);
    let (lost, heirs) = if is_west_lost { (3..6, 0..3) } else { (0..3, 3..6) };
    let cuts = trial.cluster.cut_region(lost.start);
    match rng.u8(..4) {
        0 => lost.clone().for_each(|node| trial.cluster.kill(node)),
        // It still reaches the catalogue.
        1 => trial.cluster.network.cuts.retain(|cut| cuts.contains(&(cut.1, cut.0))),
        _ => {}
    }
    trial.run_for(ms(rng.u64(..6000) >> rng.u8(..3)));
    trial.cluster.order(!is_west_lost, true);
    let Some(kept) = trial.take_over(Vec::from_iter(heirs.clone())) else {
        trial.cluster.count("switches that ended by themselves");
        return std::mem::take(&mut trial.cluster.counts);
    };
    let forced = trial.cluster.world.now();
    for _ in 0..rng.u8(..3) {
        trial.run_for(ms(rng.u64(..4000)));
        match rng.u8(..3) {
            0 => trial.restart(rng.usize(..6)),
            1 => trial.cluster.network.cuts.retain(|_| rng.bool()),
            _ => lost.clone().for_each(|node| trial.cluster.start(node)),
        }
    }
    while !trial.served.lock().iter().any(|it| it.era > 0) {
        assert!(trial.cluster.world.now() < forced + 2 * LEASE_WAIT, "the new region never serves");
        trial.run_for(ms(100));
    }
    let is_quick = trial.cluster.world.now() < forced + ms(30_000);
    trial.cluster.count(if is_quick { "quick takeovers" } else { "takeovers under long leases" });
    trial.run_for(ms(3000));
    trial.cluster.network.heal();
    (0..6).for_each(|node| trial.cluster.start(node));
    trial.run_for(ms(3000));

    trial.cluster.order(!is_west_lost, false);
    let leader = trial.cluster.await_health();
    assert!(trial.cluster.member_nodes().iter().all(|node| heirs.contains(node)));
    trial.check(leader, kept);
    std::mem::take(&mut trial.cluster.counts)
}

impl Trial {
    fn restart(&mut self, node: usize) {
        self.cluster.kill(node);
        self.cluster.start(node);
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.cluster.world.now() + span;
        while self.cluster.world.now() < end {
            (0..6).for_each(|node| self.probe(node));
            self.cluster.run_for(ms(100));
        }
    }

    fn probe(&mut self, node: usize) {
        let it = &self.cluster.nodes[node];
        let (Some(store), Some(status)) = (it.store().cloned(), it.status()) else { return };
        let (era, asked) = (era(status.term), self.cluster.world.now());
        let note = || {
            let (served, clock) = (self.served.clone(), self.cluster.agenda.timeline.clone());
            move |commit| served.lock().push(Served { era, asked, answered: clock.now(), commit })
        };
        let (saved, read, key) = (note(), note(), format!("{node} at {asked:?}"));
        if status.role == Role::Leader {
            store.submit(Commit::new().put(0, key.clone(), "x"), move |outcome| {
                _ = outcome.map(|receipt| saved(Some((key, receipt.seq))));
            });
            let reply = move |answer: Result<(), _>| _ = answer.map(|()| read(None));
            self.cluster.deliver(node, Input::Read(Box::new(reply)));
        }
    }

    /// Gives the `seq` that the survivor had saved, unless the `heirs` elect a leader.
    fn take_over(&mut self, heirs: Vec<usize>) -> Option<Seq> {
        let mut refusal = None;
        for _ in 0..100 {
            if heirs.iter().any(|&node| self.cluster.leader() == Some(node)) {
                return None;
            }
            let node = *self.cluster.rng.choice(&heirs).expect("there are three");
            let seq = self.cluster.nodes[node].store().map_or(0, |store| store.head().seq);
            match self.cluster.request(node, Request::TakeOver { others_are_off: false }) {
                Ok(()) => return Some(seq),
                Err(why) => refusal = Some(why),
            }
            self.run_for(ms(200));
        }
        panic!("no node takes over: {refusal:?}");
    }

    fn check(&mut self, leader: usize, kept: Seq) {
        let served = std::mem::take(&mut *self.served.lock());
        let (new, old): (Vec<_>, Vec<_>) = served.iter().partition(|it| it.era > 0);
        let first = new.iter().map(|it| it.answered).min().expect("it has served");
        if let Some(late) = old.iter().find(|it| it.asked >= first) {
            panic!("the old region served at {:?}, and the new one at {first:?}", late.asked);
        }
        let store = self.cluster.nodes[leader].store().expect("it leads").clone();
        for Served { era, commit, .. } in &served {
            let Some((key, seq)) = commit else { continue };
            match store.get(0, key).expect("a sound store") {
                Some(found) => assert_eq!(found.version, *seq, "{key} has another seq"),
                None if *era == 0 && *seq > kept => self.cluster.count("commits that were lost"),
                None => panic!("{key}, at seq {seq}, is gone, though the takeover kept {kept}"),
            }
        }
    }
}
