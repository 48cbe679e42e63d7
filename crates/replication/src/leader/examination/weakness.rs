//! Whether a leader's own work fills cores that are much weaker than a follower's.
//!
//! Its waits are then for its own load, which no [account](super::account) holds against it. Power is
//! the machine's and not the role's, and a node that has lately given way offers none, so an heir
//! finds no reason to hand back.

use std::time::Duration;

use crate::NodeId;
use crate::probes::Probes;

/// The follower must have this many times its power. Work on a core's other thread, which a leader
/// has more of, makes a difference of up to 1.5.
const STRONGER: f64 = 1.6;

/// And other programs may take only this much more of that follower's cores, in percent.
const MORE_CROWDED: u8 = 10;

/// It must have been so for this much longer than it has not.
const LASTING: Duration = Duration::from_millis(1500);

/// A longer gap between two looks says nothing of the time in it.
const LONGEST_STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Weakness {
    balance: Duration,
    looked: Duration,
}

impl Weakness {
    /// The follower that should lead, once that has lasted. Cores are measured only while it `is_examined`.
    pub fn heir(
        &mut self,
        probes: &Probes,
        followers: &[NodeId],
        is_examined: bool,
        now: Duration,
    ) -> Option<NodeId> {
        let step = (now - std::mem::replace(&mut self.looked, now)).min(LONGEST_STEP);
        let heir = stronger(probes, followers).filter(|_| is_examined && probes.cores.is_full);
        self.balance = match heir {
            Some(_) => (self.balance + step).min(LASTING),
            None => self.balance.saturating_sub(step),
        };
        heir.filter(|_| self.balance == LASTING)
    }
}

fn stronger(probes: &Probes, followers: &[NodeId]) -> Option<NodeId> {
    let own = probes.cores;
    let offers = followers.iter().filter_map(|&id| Some((probes.way(id)?.findings?, id)));
    let better = offers.filter(|(it, _)| {
        own.power > 0
            && f64::from(it.power) >= STRONGER * f64::from(own.power)
            && it.crowding <= own.crowding.saturating_add(MORE_CROWDED)
    });
    better.max_by_key(|(it, _)| it.power).map(|(_, id)| id)
}
