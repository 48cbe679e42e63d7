//! Timing the ways between a partition's voters, to tell a sick node from its peers.
//!
//! A probe waits for all that a caller's request would: both nodes' cores, their pauses, and the
//! network between them. A leader probes its followers, and while it is [examined](crate::leader::Examination)
//! they probe each other. The way between those two is the only one that its sickness cannot slow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::NodeId;
use crate::message::{Body, Findings};
use crate::node::Node;

/// A wait that is this much longer than it need be does harm.
pub(crate) const SLOW: Duration = Duration::from_millis(10);

/// A wait that is this much longer than a slow one is a stall. Crowded machines have slow waits all
/// the time, which must not excuse a leader that stalls.
pub(crate) const STALL: Duration = Duration::from_millis(90);

/// The time between probes in an examination.
pub(crate) const GAP: Duration = Duration::from_millis(12);

/// Each separate slow wait counts for this much beside its length: many short ones are as sure a
/// sign as a few long ones.
const EACH_WAIT: Duration = Duration::from_millis(40);

/// No wait counts for more, however long it is. Every machine has a bad moment now and then.
pub(crate) const MOST_HARM: Duration = Duration::from_millis(350);

/// How often a driver counts packets.
pub const PACKETS_SPELL: Duration = Duration::from_millis(100);

/// A spell in which every packet is lost counts as this much harm. Few probes wait for a lost packet,
/// since others soon follow it on a link. A caller's may wait for TCP's timer of 200 ms.
const ALL_LOST: Duration = Duration::from_secs(2);

/// How long followers go on probing after their leader's last call for that.
const LINGER: Duration = Duration::from_secs(1);

/// A way that has become longer is taken for that at this share of the time which passes.
const DRIFT: u32 = 1000;

/// The most probes that wait for an answer. Older ones are the same wait.
const MOST_UNANSWERED: usize = 256;

/// Adds up the harm that slow waits do. Waits that overlap count as one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Harm {
    /// When the last slow wait ended.
    until: Duration,
    pub total: Duration,
}

impl Harm {
    /// Takes note of a slow wait from `since` until `now`.
    pub fn add(&mut self, since: Duration, now: Duration, counts: bool) {
        let separate = if since > self.until { EACH_WAIT } else { Duration::ZERO };
        if counts {
            self.total += MOST_HARM.min(now - since.max(self.until) + separate);
        }
        self.until = now;
    }
}

/// What a node's process has lately had of its cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cores {
    /// It has been at work, or its cores had no time to spare. So its waits were for a core.
    pub is_busy: bool,
    /// How much of their time went to other programs, in percent.
    pub crowding: u8,
    /// They have little time to spare, and much of the rest is its own work.
    pub is_full: bool,
    /// How often they could all do a fixed piece of work in a second, or 0 if that is not known.
    pub power: u32,
}

/// The packets that were sent to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packets {
    /// All of them.
    pub sent: u32,
    /// Those that had to be sent again.
    pub lost: u32,
}

/// How often probes are sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    /// As in an examination.
    Close,
    /// With each heartbeat, of which the next is due then. They and their answers so take no packet.
    WithBeat(Duration),
}

/// Which slow waits do no harm.
#[derive(Clone, Copy)]
pub(crate) enum Excuse {
    None,
    /// Those that both ways share, which are put down to this node's load.
    Shared,
    Any,
}

/// The way to one peer and back.
#[derive(Default)]
pub(crate) struct Way {
    /// When each unanswered probe was due. One that is sent late has waited since then.
    unanswered: VecDeque<Duration>,
    /// When the last that was answered was due.
    pub answered: Duration,
    /// The quickest round trip, and when that was last brought up to date.
    quickest: Option<(Duration, Duration)>,
    pub harm: Harm,
    pub stalls: Harm,
    /// The total harm of lost packets.
    pub loss: Duration,
    /// What the peer said in its last answer.
    pub findings: Option<Findings>,
}

impl Way {
    /// How long a round trip may take and do no harm.
    pub fn allowance(&self) -> Duration {
        SLOW + self.quickest.map_or(Duration::ZERO, |(trip, _)| trip * 3 / 2)
    }

    /// Whether every probe that was due from `since` on has been answered in time, so far.
    fn is_quick_since(&self, since: Duration) -> bool {
        self.answered >= since && self.harm.until <= since
    }
}

/// One node's probes.
#[derive(Default)]
pub(crate) struct Probes {
    ways: BTreeMap<NodeId, Way>,
    /// When the next is due, if any is.
    due: Option<Duration>,
    /// On a follower: when it stops.
    until: Duration,
    pub cores: Cores,
}

/// The other voters, if there are two and no change is under way.
pub(crate) fn other_voters(node: &Node) -> Option<[NodeId; 2]> {
    let members = &node.members;
    if members.is_joint() || !members.votes(node.me()) {
        return None;
    }
    let mut others = members.voters().filter(|&id| id != node.me());
    Some([others.next()?, others.next()?])
}

impl Probes {
    pub fn way(&self, id: NodeId) -> Option<&Way> {
        self.ways.get(&id)
    }

    /// How much of its cores other programs take, as `id` last said.
    pub fn crowding_of(&self, id: NodeId) -> Option<u8> {
        Some(self.way(id)?.findings?.crowding)
    }

    /// Whether that is less than they take of this node's, `by` so many percent.
    pub fn has_more_room(&self, id: NodeId, by: u8) -> bool {
        self.crowding_of(id).is_some_and(|it| self.cores.crowding.saturating_sub(it) >= by)
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    /// Probes `peers`, and awaits no others, if that is due. In an examination they are told so.
    pub fn send_if_due(&mut self, node: &mut Node, peers: &[NodeId], pace: Pace) {
        let (first, next) = match pace {
            Pace::Close => (node.now, node.now + GAP),
            Pace::WithBeat(next) => (next, next),
        };
        let due = self.due.map_or(first, |due| due.min(next));
        self.due = Some(if due <= node.now { next } else { due });
        if due > node.now {
            return;
        }
        self.ways.retain(|&id, _| node.members.votes(id));
        let others = self.ways.iter_mut().filter(|(id, _)| !peers.contains(id));
        others.for_each(|(_, way)| way.unanswered.clear());
        for &id in peers {
            let unanswered = &mut self.ways.entry(id).or_default().unanswered;
            if unanswered.len() == MOST_UNANSWERED {
                unanswered.remove(1);
            }
            unanswered.push_back(due);
            node.send(id, Body::Probe { due, is_examined: node.leads() && pace == Pace::Close });
        }
    }

    pub fn note_packets(&mut self, peer: NodeId, Packets { sent, lost }: Packets) {
        // A link that is stuck sends few, and would seem to lose them all.
        let sent = sent.max(PACKETS_SPELL.div_duration_f64(GAP) as u32).max(lost);
        self.ways.entry(peer).and_modify(|way| way.loss += ALL_LOST * lost / sent);
    }

    /// Sends no more, and awaits none.
    pub fn stop(&mut self) {
        if self.due.take().is_some() {
            self.ways.values_mut().for_each(|way| way.unanswered.clear());
        }
    }

    /// Probes the other follower for as long as `leader` is examined.
    pub fn follow(&mut self, node: &mut Node, leader: Option<NodeId>) {
        match fellow(node, leader).filter(|_| node.now < self.until) {
            Some(fellow) => self.send_if_due(node, &[fellow], Pace::Close),
            None => self.stop(),
        }
    }

    /// Answers a probe.
    pub fn answer(
        &mut self,
        node: &mut Node,
        from: NodeId,
        (due, is_examined): (Duration, bool),
        is_home: bool,
        is_convalescent: bool,
    ) {
        if is_examined {
            self.until = node.now + LINGER;
        }
        let is_on_time = |way: &&Way| {
            self.due.is_some()
                && way.unanswered.front().is_none_or(|&due| node.now < due + way.allowance())
        };
        let way = fellow(node, Some(from)).and_then(|id| self.ways.get(&id));
        let findings = Findings {
            harm: way.map_or(Duration::ZERO, |way| way.harm.total),
            stalls: way.map_or(Duration::ZERO, |way| way.stalls.total),
            loss: way.map_or(Duration::ZERO, |way| way.loss),
            is_on_time: way.filter(is_on_time).is_some(),
            crowding: self.cores.crowding,
            power: if is_convalescent { 0 } else { self.cores.power },
            is_home,
        };
        node.send(from, Body::Probed { due, findings });
    }

    /// Takes the answer to the probe that was `due` then. If that was slow, it says when the wait began.
    pub fn receive(
        &mut self,
        now: Duration,
        from: NodeId,
        (due, findings): (Duration, Findings),
        excuse: Excuse,
    ) -> Option<Duration> {
        let oldest = self.ways.get(&from).and_then(|way| way.unanswered.front());
        let since = *oldest.filter(|&&since| since <= due && due <= now)?;
        let is_apart = self.ways.iter().any(|(&id, way)| id != from && way.is_quick_since(since));
        let way = self.ways.get_mut(&from).expect("it has a probe");
        while way.unanswered.pop_front_if(|it| *it <= due).is_some() {}
        let drifted = way.quickest.map_or(Duration::MAX, |(trip, at)| trip + (now - at) / DRIFT);
        way.quickest = Some((drifted.min(now - due), now));
        (way.answered, way.findings) = (due, Some(findings));
        let is_slow = now >= since + way.allowance();
        let counts = match excuse {
            Excuse::None => true,
            Excuse::Shared => is_apart,
            Excuse::Any => false,
        };
        if is_slow {
            way.harm.add(since, now, counts);
        }
        if now >= since + way.allowance() + STALL {
            way.stalls.add(since, now, counts);
        }
        is_slow.then_some(since)
    }
}

/// The voter that is neither this node nor `leader`.
fn fellow(node: &Node, leader: Option<NodeId>) -> Option<NodeId> {
    let others = other_voters(node)?;
    let at = others.iter().position(|&id| Some(id) == leader)?;
    Some(others[1 - at])
}
