//! The lease, which stops nodes that are cut off before a forced recovery goes on without them.
//!
//! A lease until some time says that no recovery serves before then, unless an operator has said
//! that this node is off. A recovery first ends both ways to get one: its survivor echoes no earlier
//! term, and the catalogue takes no earlier list. It then waits for longer than a lease lasts.
//!
//! A leader may leave out the echoes of one standby, which it has first made sure cannot be forced to
//! recover alone. Such a recovery needs a second member, and the two leave no way to renew.
//!
//! That is true of the partition and not of one node, so peers pass it on. Each gives it as a time on
//! the receiver's own clock, counted from a reading that it got earlier, so no delay can lengthen it.
//!
//! A machine that is suspended does not run, so an operator may rightly have said that it is off. A
//! node that finds that it was paused therefore gives its lease up, and takes none from before then.
//! If it has slept for so long that a command could find it silent, all of its members may have been called
//! off with it. So before their echoes give it a lease, it gives the catalogue a moment to say so.
//!
//! A partition with standbys takes short leases, so that a takeover is quick. The catalogue's list says
//! whether a recovery may rely on that. It does so only once the long ones are over, and none is long
//! again until the catalogue has a list that says otherwise.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Node;
use super::epoch::era;
use crate::NodeId;
use crate::membership::Membership;
use crate::message::Envelope;

/// A minute more than the time between two lists that a leader gives the catalogue.
const LEASE: Duration = Duration::from_secs(70);

/// How long a forced recovery waits for the leases of the nodes that it goes on without. Clocks may
/// differ in rate by a tenth.
pub const LEASE_WAIT: Duration = Duration::from_secs(77);

/// The same two, with standbys.
const SHORT_LEASE: Duration = Duration::from_secs(10);
const SHORT_WAIT: Duration = Duration::from_secs(11);

/// In election timeouts: a stall that counts as a pause, and how long a leader then waits for a lease.
const PAUSE: u32 = 2;
/// Likewise: a stall that counts as sleep, and how long a leader then waits for the catalogue. A command
/// waits 5 s for a node that is silent.
const SLEEP: u32 = 8;
const CONSULTING: u32 = 4;

/// What a leader's list says of the leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Leases {
    #[default]
    MayBeLong,
    Short,
    /// Its recovery counts on that of the list which it replaces, too.
    TakenForShort,
}

impl Membership {
    /// Whether a lease that is taken now is a short one.
    pub fn takes_short_leases(&self) -> bool {
        self.standbys.is_some() || self.short_leases
    }

    pub fn leases(&self) -> Leases {
        match self.short_leases {
            true if self.guards.awaits_leases => Leases::TakenForShort,
            true if self.standbys.is_some() => Leases::Short,
            _ => Leases::MayBeLong,
        }
    }

    /// How long its recovery waits, once the catalogue has its list.
    pub fn lease_wait(&self) -> Duration {
        if self.short_leases { SHORT_WAIT } else { LEASE_WAIT }
    }

    fn lease(&self) -> Duration {
        if self.takes_short_leases() { SHORT_LEASE } else { LEASE }
    }
}

/// What a node says of the lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tidings {
    clock: Duration,
    /// On the receiver's clock.
    until: Duration,
}

/// The times that this start has found that it had not been running.
#[derive(Default)]
pub(super) struct Pauses {
    last_ended: Duration,
    /// One was a sleep, and it had no lease between that and the last.
    has_slept: bool,
    /// How far the readings in its tidings are ahead of its clock. Each pause adds more than a lease,
    /// so a time that was counted from an earlier reading has passed.
    lead: Duration,
}

impl Node {
    /// It has not run for the `stall` until now.
    pub fn drop_lease_after(&mut self, stall: Duration) {
        if stall > PAUSE * self.config.timing.election {
            let has_slept = stall > SLEEP * self.config.timing.election || self.has_only_slept();
            self.config.process.drop_lease();
            self.pauses =
                Pauses { last_ended: self.now, has_slept, lead: self.pauses.lead + LEASE_WAIT };
        }
    }

    /// Whether it has slept, and has had no lease since.
    pub fn has_only_slept(&self) -> bool {
        self.pauses.has_slept
            && self.config.process.lease() <= self.pauses.last_ended
            && !self.has_lease()
    }

    /// Whether a leader that was `elected` then must wait for the catalogue's word.
    pub fn consults_catalogue(&self, elected: Duration) -> bool {
        let since = elected.max(self.pauses.last_ended);
        self.has_only_slept() && self.now < since + CONSULTING * self.config.timing.election
    }

    /// Whether it has been paused since `time`.
    pub fn was_paused_since(&self, time: Duration) -> bool {
        time < self.pauses.last_ended
    }

    /// Whether it has just been paused. A leader then holds its answers back and waits for a new lease,
    /// so that a stall of all its nodes causes no election.
    pub fn is_waking(&self) -> bool {
        let wait = PAUSE + if self.has_only_slept() { CONSULTING } else { 0 };
        self.was_paused_since(self.now.saturating_sub(wait * self.config.timing.election))
    }

    /// Whether it has a lease, or needs none.
    pub fn has_lease(&self) -> bool {
        !self.members.guards.leased
            || self.members.seats.len() == 1
            || self.now < self.config.process.lease()
    }

    /// Whether it needs its lease, and over half of that has gone.
    pub fn is_lease_ending(&self) -> bool {
        let left = self.config.process.lease().checked_sub(self.now);
        self.members.guards.leased && left.is_some_and(|left| left < self.members.lease() / 2)
    }

    /// No recovery had begun its wait at the time `asked`.
    pub fn renew_lease(&self, asked: Duration) {
        if !self.was_paused_since(asked) {
            self.config.process.extend_lease(asked + self.members.lease());
        }
    }

    pub(super) fn tidings_for(&self, to: NodeId) -> Tidings {
        let left = self.config.process.lease().checked_sub(self.now);
        let until = self.peers.get(to).and_then(|peer| peer.clock?.checked_add(left?));
        Tidings { clock: self.now + self.pauses.lead, until: until.unwrap_or_default() }
    }

    /// Takes any tidings from the present start of a peer.
    pub fn hear_tidings(&mut self, envelope: &Envelope) {
        let Some(Tidings { clock, until }) = envelope.tidings else { return };
        if let Some(peer) = self.peers.get_mut(envelope.from) {
            peer.clock = peer.clock.max(Some(clock));
        }
        if envelope.to_incarnation == self.incarnation && era(envelope.term) == era(self.raft.term)
        {
            let until = until.saturating_sub(self.pauses.lead);
            self.config.process.extend_lease(until.min(self.now + LEASE));
        }
    }
}
