//! Whether callers would fare better under another leader.
//!
//! A leader whose commits or probes wait is *examined*: all three voters time the ways between them.
//! It gives way once it has done far more harm than its followers would have. Only a difference
//! between the nodes counts, so noise and load that all of them share move nobody. See
//! journal/replication/sick-leaders.md.

mod account;
mod callers;
mod grounds;
mod home;
mod lag;
mod starvation;
mod weakness;

use std::time::Duration;

use self::account::Account;
pub use self::callers::Attendance;
use self::callers::Callers;
pub(crate) use self::callers::Complaint;
use self::grounds::Grounds;
use self::home::Home;
use self::lag::Lag;
use self::starvation::{Starvation, is_starved};
use self::weakness::Weakness;
use super::followers::Followers;
use super::patience::Patience;
use crate::NodeId;
use crate::message::Findings;
use crate::node::Node;
use crate::probes::{Excuse, GAP, Pace, Probes, SLOW, other_voters};

/// How long an examination lasts after the last slow wait, and how long after its last use a
/// partition counts as idle.
const SPAN: Duration = Duration::from_secs(3);

/// A busy leader has no excuse if other programs take this much more of its cores than of both
/// followers', in percent. Leading alone makes a difference of 30 on one core, where the network's
/// own work counts as another program's.
const CROWDED: u8 = 40;

/// A smaller difference between two followers' cores is noise.
const ROOMIER: u8 = 10;

/// A node's record as a leader. It outlasts a term.
#[derive(Default)]
pub(crate) struct Examination {
    reign: Reign,
    patience: Patience,
    /// See [`Replica::set_syncs_quick`](crate::Replica::set_syncs_quick).
    pub are_syncs_quick: bool,
    /// See [`Replica::count_callers_by`](crate::Replica::count_callers_by).
    pub attendance: Option<Attendance>,
}

/// What has been seen of one leader beside one pair of followers.
#[derive(Default)]
struct Reign {
    followers: [NodeId; 2],
    /// Both follow. Otherwise there is no way between the two, and only cores can be compared.
    is_whole: bool,
    /// The leader's count of uses, and when that last rose.
    used: Option<(u64, Duration)>,
    examined_until: Duration,
    grounds: Grounds,
    /// A follower is being tried, to bring leadership home.
    has_trial: bool,
    /// The entry that is being timed on its way to being saved, and since when.
    timed: Option<(u64, Duration)>,
    /// The harm on the way to each follower, against that between them.
    ways: [Account; 2],
    /// The same for stalls alone.
    stalls: [Account; 2],
    /// The same for lost packets, which no noise of the cores hides.
    losses: [Account; 2],
    /// Since when both of any pair have been overdrawn.
    suspected: Option<Duration>,
    starvation: Starvation,
    weakness: Weakness,
    own_lag: Lag,
    lags: [Lag; 2],
    /// The harm of this node's disk, against that of each follower's.
    disks: [Account; 2],
    callers: Callers,
    home: Home,
}

/// Why a leader should hand over, and to whom if only one will do.
pub(crate) struct Verdict {
    pub heir: Option<NodeId>,
    pub reason: &'static str,
    pub is_sick: bool,
}

impl Examination {
    /// The node has been elected.
    pub fn reset(&mut self) {
        self.reign = Reign::default();
    }

    /// The node has not been running, which its callers could not tell from a cut.
    pub fn forgive_stall(&mut self) {
        self.reign.callers.forget_complaints();
    }

    pub fn is_under_way(&self, now: Duration) -> bool {
        now < self.reign.examined_until
    }

    /// Whether its cores should be measured. In debt they may be all that tells starvation from noise.
    pub fn watches_cores(&self, now: Duration) -> bool {
        self.is_under_way(now) || (self.reign.grounds.is_in_debt() && self.reign.is_in_use(now))
    }

    /// Whether leadership should come back to this node. After a sickness it stays away for long.
    pub fn is_home(&self, node: &Node) -> bool {
        node.config
            .process
            .home_zone()
            .as_ref()
            .is_some_and(|home| home.zone == node.config.me.zone)
            && !self.is_convalescent(node.now)
    }

    /// Whether it has lately given way for being sick.
    pub fn is_convalescent(&self, now: Duration) -> bool {
        self.patience.is_convalescent(now)
    }

    pub fn hear_complaint(&mut self, complaint: Complaint) {
        self.reign.callers.complain(complaint);
    }

    /// Takes a follower's answer to a probe.
    pub fn receive(
        &mut self,
        node: &Node,
        probes: &mut Probes,
        from: NodeId,
        answer: (Duration, Findings),
    ) {
        let is_under_way = self.is_under_way(node.now);
        let excuse = if !is_under_way && !self.reign.has_trial && self.reign.grounds.is_in_debt() {
            // The followers are not timing their own way, which might have made up for it.
            Excuse::Any
        } else if !is_under_way || !self.reign.is_whole || self.is_overloaded(probes) {
            Excuse::Shared
        } else {
            Excuse::None
        };
        if let Some(since) = probes.receive(node.now, from, answer, excuse) {
            self.reign.note_slow_probe(probes, from, since, node.now);
        }
    }

    /// Whether it waits for cores that would be as full under any leader.
    fn is_overloaded(&self, probes: &Probes) -> bool {
        let followers = self.reign.followers;
        let is_crowded = followers.iter().all(|&id| probes.has_more_room(id, CROWDED));
        probes.cores.is_busy && !is_crowded && !is_starved(probes, followers)
    }

    /// The follower that has more of its cores to itself. A leader needs twice a follower's.
    pub fn roomier(&self, probes: &Probes) -> Option<NodeId> {
        let [first, second] = self.reign.followers.map(|id| Some((probes.crowding_of(id)?, id)));
        let (least, most) = (first?.min(second?), first?.max(second?));
        (most.0 - least.0 >= ROOMIER).then_some(least.1)
    }

    /// Probes and times what is due. `uses` rises with callers' commits and reads.
    pub fn judge(
        &mut self,
        node: &mut Node,
        followers: &Followers,
        probes: &mut Probes,
        uses: u64,
        next_beat: Duration,
    ) -> Option<Verdict> {
        let is_following = |&id: &NodeId| followers.is_following(node, id);
        let Some(ids) = other_voters(node).filter(|ids| ids.iter().any(is_following)) else {
            probes.stop();
            (self.reign.examined_until, self.reign.home) = Default::default();
            return None;
        };
        let present = match ids.each_ref().map(is_following) {
            [true, true] => &ids[..],
            [true, false] => &ids[..1],
            [false, _] => &ids[1..],
        };
        if self.reign.followers != ids {
            self.reign = Reign { followers: ids, ..Reign::default() };
        }
        let is_own_work = self.are_syncs_quick && self.is_overloaded(probes);
        let (reign, now) = (&mut self.reign, node.now);
        let before = reign.used.take_if(|(counted, _)| *counted != uses);
        reign.used.get_or_insert((uses, now));
        let new_uses = before.map_or(0, |(counted, _)| uses - counted);
        reign.grounds.enter(new_uses, reign.examined_until, now);
        if reign.grounds.take_put_off() {
            reign.examine(now);
        }
        let saved = node.log().bounds().saved_index;
        reign.time_commits(node, saved, probes);
        reign.is_whole = present.len() == ids.len();
        let on_trial = if reign.is_whole {
            reign.weigh_disks(node, saved, is_own_work);
            reign.callers.count(node.raft.store().grown, now);
            reign.home.on_trial(node, ids)
        } else {
            reign.home = Home::default();
            None
        };
        reign.has_trial = on_trial.is_some();
        if reign.has_trial || now < reign.examined_until {
            probes.send_if_due(node, present, Pace::Close);
        } else if reign.is_in_use(now) {
            probes.send_if_due(node, present, Pace::WithBeat(next_beat));
        } else {
            probes.stop();
        }
        let weakness = reign.compare_cores(probes, present, now);
        let attendance = self.attendance.as_ref();
        let sickness = reign.is_whole.then(|| reign.diagnose(probes, attendance, now));
        let sickness = sickness.flatten().or(weakness);
        let sickness = sickness.filter(|_| !self.patience.lasts(now));
        sickness.or_else(|| reign.try_home(probes, on_trial?, now))
    }

    /// It has begun to hand over for being sick.
    pub fn give_way(&mut self, now: Duration) {
        self.patience.give_way(now);
    }

    /// No heir took over in time, as may happen on a bad network. It may try again at once.
    pub fn note_failed_handover(&mut self) {
        self.patience.end();
    }
}

impl Reign {
    fn is_in_use(&self, now: Duration) -> bool {
        self.used.is_some_and(|(uses, at)| uses > 0 && now < at + SPAN)
    }

    fn examine(&mut self, now: Duration) {
        if self.is_in_use(now) {
            self.examined_until = now + SPAN;
        }
    }

    /// An examination that is not paid for goes on only while it finds something against the leader.
    fn note_slow_probe(&mut self, probes: &Probes, from: NodeId, since: Duration, now: Duration) {
        self.grounds.note_trouble(now);
        let has_grounds = if !self.grounds.is_in_debt() || is_starved(probes, self.followers) {
            true
        } else if now < self.examined_until {
            let pairs = [&self.ways, &self.stalls, &self.losses];
            pairs.iter().any(|pair| pair.iter().all(Account::is_rising)) || probes.cores.is_full
        } else {
            self.grounds.suffice_with(usize::from(from == self.followers[1]), since, now)
        };
        if has_grounds {
            self.examine(now);
        }
    }

    /// A commit that waits begins an examination sooner than the few probes before one would.
    fn time_commits(&mut self, node: &Node, saved: u64, probes: &Probes) {
        let log = &node.raft.raft_log;
        if let Some((_, since)) = self.timed.take_if(|(index, _)| saved >= *index) {
            let allowances = self.followers.map(|id| probes.way(id).map(|way| way.allowance()));
            let allowance = allowances.into_iter().flatten().min().unwrap_or(SLOW);
            if node.now >= since + allowance {
                self.grounds.note_trouble(node.now);
                if !self.grounds.is_in_debt() {
                    self.examine(node.now);
                }
            }
        }
        if self.timed.is_none() && saved < log.last_index() {
            self.timed = Some((log.last_index(), node.now));
        }
    }

    /// A commit waits for the leader's disk even when both followers have it.
    fn weigh_disks(&mut self, node: &Node, saved: u64, is_own_work: bool) {
        let (log, now) = (&node.raft.raft_log, node.now);
        self.own_lag.watch(log.committed, saved, now, !is_own_work);
        for (at, id) in self.followers.into_iter().enumerate() {
            self.lags[at].watch(log.committed, node.matched(id), now, true);
            self.disks[at].enter(self.own_lag.harm(), self.lags[at].harm(), now);
        }
    }

    fn diagnose(
        &mut self,
        probes: &Probes,
        attendance: Option<&Attendance>,
        now: Duration,
    ) -> Option<Verdict> {
        let sick = |heir, reason| Some(Verdict { heir, reason, is_sick: true });
        if self.starvation.is_proven(probes, self.followers, now) {
            sick(None, "other programs take its cores")
        } else if self.are_ways_at_fault(probes, now) == Some(true) {
            sick(None, "it answers far more slowly than its followers, or loses packets")
        } else if self.disks.iter().any(Account::is_overdrawn) {
            sick(None, "its disk is far slower than its followers'")
        } else {
            sick(Some(self.callers.heir(attendance, now)?), "its callers cannot reach it")
        }
    }

    fn compare_cores(
        &mut self,
        probes: &Probes,
        present: &[NodeId],
        now: Duration,
    ) -> Option<Verdict> {
        let heir = self.weakness.heir(probes, present, now < self.examined_until, now)?;
        let reason = "its cores are full, and a follower's are much quicker";
        Some(Verdict { heir: Some(heir), reason, is_sick: true })
    }

    /// Whether the ways to both followers are bad, and the one between them is not.
    fn are_ways_at_fault(&mut self, probes: &Probes, now: Duration) -> Option<bool> {
        let ways = [probes.way(self.followers[0])?, probes.way(self.followers[1])?];
        let findings = [ways[0].findings?, ways[1].findings?];
        let between = |of: fn(Findings) -> Duration| (of(findings[0]) + of(findings[1])) / 2;
        for (at, way) in ways.into_iter().enumerate() {
            self.ways[at].enter(way.harm.total, between(|it| it.harm), now);
            self.stalls[at].enter(way.stalls.total, between(|it| it.stalls), now);
            self.losses[at].enter(way.loss, between(|it| it.loss), now);
        }
        let pairs = [&self.ways, &self.stalls, &self.losses];
        let is_suspect = pairs.iter().any(|it| it.iter().all(Account::is_overdrawn));
        self.suspected = is_suspect.then(|| self.suspected.unwrap_or(now));
        // A pause of all three shows here before the followers have told of their part.
        let heard_from = self.suspected? + 2 * GAP;
        let are_heard = ways.iter().all(|way| way.answered >= heard_from);
        Some(are_heard && findings.iter().all(|it| it.is_on_time))
    }

    fn try_home(&mut self, probes: &Probes, heir: NodeId, now: Duration) -> Option<Verdict> {
        let at = usize::from(heir == self.followers[1]);
        let (way, other) = (probes.way(heir)?, probes.way(self.followers[1 - at])?);
        let findings = way.findings?;
        // A follower that is only far lags too, by its round trip.
        let lag = if way.allowance() < 2 * SLOW { self.lags[at].harm() } else { Duration::ZERO };
        let is_fit = self.home.has_passed(
            way.harm.total + way.loss + lag,
            other.harm.total + other.loss,
            now,
        );
        (is_fit && findings.is_home && findings.is_on_time).then_some(Verdict {
            heir: Some(heir),
            reason: "the partition's leader belongs in another zone",
            is_sick: false,
        })
    }
}
