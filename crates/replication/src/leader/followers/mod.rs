//! A leader's followers: what it knows of each, whose word counts, and what each is sent.

mod allowance;
mod feed;
mod flow;
mod gear;
mod health;
mod room;
mod turn;

use std::collections::BTreeMap;
use std::time::Duration;

use shardroot_store::{LogEntry, Result};

pub use self::gear::{FIRST_GEAR, TOP_GEAR};

use self::feed::{Feed, Limit};
use self::flow::Flow;
use self::gear::Gearbox;
use self::turn::{Gauge, Turn};
use super::rounds::Rounds;
use crate::NodeId;
use crate::ages::Exchange;
use crate::log::Position;
use crate::membership::Health;
use crate::message::{Answer, Beat, Body, Dating, Echo, Fitness, Verdict};
use crate::node::Node;

/// The commit index at the last regular rounds, the latest first. A follower that has the second
/// is caught up, and one that has the last keeps pace.
type Marks = [u64; 30];

pub(crate) struct Followers {
    /// Every member but this node.
    tracked: BTreeMap<NodeId, Tracked>,
    marks: Marks,
    /// The follower that is about to be repaired, and where the log ended when its feed stopped.
    stopped_feed: Option<(NodeId, u64)>,
    gearbox: Gearbox,
    turn: Turn,
    /// The leader is handing over, and its heir must be fed to the end.
    is_hurried: bool,
}

/// What a leader knows of one start of a follower.
#[derive(Default)]
struct Tracked {
    /// The first round sent after this start was heard.
    met: Option<u64>,
    /// The last round that it answered.
    round: u64,
    /// How much of the log it must hold to be trusted.
    vouch: Option<u64>,
    /// When it last answered as a trusted node that can take entries, or was first tracked.
    useful: Duration,
    /// When it first said that it is damaged.
    damaged_since: Option<Duration>,
    feed: Feed,
    flow: Flow,
    gauge: Gauge,
    ages: Exchange,
    /// An answer that waits for the next heartbeat.
    answer: Option<Answer>,
}

impl Tracked {
    fn new(node: &mut Node, id: NodeId, useful: Duration) -> Self {
        Self { useful, feed: Feed::new(node, id), ..Self::default() }
    }
}

/// Whether `id` may have forgotten a [relief](crate::election::relief), if it has restarted.
fn is_suspect(node: &Node, id: NodeId) -> bool {
    node.members.is_wary() && node.members.seat(id).is_some_and(|seat| seat.voter && seat.was_voter)
}

impl Followers {
    /// The followers of a leader that has just been elected, and made the entry `first_index`.
    pub fn new(node: &mut Node, first_index: u64, vouched: &[NodeId]) -> Self {
        let mut followers = Self {
            tracked: BTreeMap::new(),
            marks: [first_index; _],
            stopped_feed: None,
            gearbox: Gearbox::default(),
            turn: Turn::default(),
            is_hurried: false,
        };
        // Raft would send to everyone at once. No follower gets entries before it counts.
        node.raft.msgs.clear();
        followers.track_members(node);
        for (&id, tracked) in &mut followers.tracked {
            tracked.vouch =
                (vouched.contains(&id) && node.members.votes(id)).then_some(first_index);
        }
        followers
    }

    pub fn check(&self, node: &Node) {
        let others = || node.members.seats.iter().filter(|seat| seat.id() != node.me());
        debug_assert!(
            others().count() == self.tracked.len()
                && others().all(|seat| self.tracked.contains_key(&seat.id())),
            "the other members are tracked, and nobody else"
        );
        self.tracked.values().for_each(|tracked| tracked.feed.check(node));
    }

    /// Catches up with a new membership.
    pub fn track_members(&mut self, node: &mut Node) {
        self.tracked.retain(|&id, _| node.members.seat(id).is_some());
        let ids = node.members.seats.iter().map(|seat| seat.id());
        for id in ids.filter(|&id| id != node.me()).collect::<Vec<_>>() {
            self.tracked.entry(id).or_insert_with(|| Tracked::new(node, id, node.now));
        }
    }

    /// Forgets all that an earlier start of `id` said. Says whether it is a follower.
    pub fn forget(&mut self, node: &mut Node, id: NodeId) -> bool {
        let tracked = self.tracked.get_mut(&id);
        tracked.map(|tracked| *tracked = Tracked::new(node, id, tracked.useful)).is_some()
    }

    /// This node was not running, which says nothing about its followers.
    pub fn forgive_stall(&mut self, now: Duration) {
        self.tracked.values_mut().for_each(|tracked| tracked.flow.forgive_stall(now));
    }

    // Whose word counts.

    /// Whether the word of `id` counts. A node that is vouched for cannot have promised a later
    /// term and forgotten it, though it may not vote until it has caught up.
    pub fn counts(&self, node: &Node, id: NodeId) -> bool {
        self.tracked.get(&id).is_some_and(|tracked| {
            tracked.vouch.is_some() || node.peers.get(id).is_some_and(|peer| peer.trusted)
        })
    }

    /// Whether `id` is a follower whose log is not known to be a part of this one.
    pub fn is_uncompared(&self, id: NodeId) -> bool {
        self.tracked.get(&id).is_some_and(|tracked| !tracked.feed.is_open())
    }

    pub fn has_confirmed(&self, node: &Node, id: NodeId, round: u64) -> bool {
        id == node.me() || (self.counts(node, id) && self.tracked[&id].round >= round)
    }

    /// The last round that each has answered.
    pub fn rounds(&self) -> impl Iterator<Item = u64> {
        self.tracked.values().map(|tracked| tracked.round)
    }

    /// A time at which none had seen a later term: `asked`, once all have answered `round`, which was
    /// sent after that. One that fetches answers none, and its requests give a time. One dispensable
    /// standby is left out.
    pub fn all_in_term_at(&self, node: &Node, round: u64, asked: Duration) -> Option<Duration> {
        let without = |spared: Option<NodeId>| {
            self.tracked
                .iter()
                .filter(|&(&id, it)| it.round < round && Some(id) != spared)
                .try_fold(asked, |time, (&id, _)| Some(time.min(node.peers.get(id)?.closed?)))
        };
        node.members.dispensable().map(Some).chain([None]).filter_map(without).max()
    }

    /// Whether the present start of `id` has answered `round`, and has the membership on its disk.
    pub fn knows_members(&self, node: &Node, id: NodeId, round: u64) -> bool {
        let matched = node.raft.prs().get(id).map_or(0, |it| it.matched);
        self.has_confirmed(node, id, round) && matched >= node.members.index()
    }

    /// Vouches for each starting node once every other voter has confirmed this term. A majority
    /// is not enough: the node itself may have helped to elect a later leader, and forgotten.
    pub fn vouch(&mut self, node: &Node, rounds: &mut Rounds) {
        let confirmed = |(&id, tracked): (&NodeId, &Tracked)| {
            let round = tracked.met.filter(|_| !self.counts(node, id) && !is_suspect(node, id))?;
            let mut others = node.members.voters().filter(|&voter| voter != id);
            others.all(|voter| self.has_confirmed(node, voter, round)).then_some(id)
        };
        let last_index = node.raft.raft_log.last_index();
        for id in self.tracked.iter().filter_map(confirmed).collect::<Vec<_>>() {
            if let Some(tracked) = self.tracked.get_mut(&id) {
                tracked.vouch = Some(last_index);
            }
            rounds.next(true);
        }
    }

    /// Whether a voter has restarted that only an election can vouch for.
    pub fn have_a_suspect(&self, node: &Node) -> bool {
        let has_restarted = |id| self.tracked[&id].met.is_some() && !self.counts(node, id);
        node.members.is_wary()
            && self.tracked.keys().any(|&id| is_suspect(node, id) && has_restarted(id))
    }

    // Heartbeats.

    /// Takes an echo. Says whether it is a follower's.
    pub fn receive_echo(
        &mut self,
        node: &mut Node,
        rounds: &mut Rounds,
        from: NodeId,
        (echo, fitness, dating): (&Echo, Fitness, &Dating),
    ) -> bool {
        let (now, counts) = (node.now, self.counts(node, from));
        let trusted = node.peers.get(from).is_some_and(|peer| peer.trusted);
        let Some(tracked) = self.tracked.get_mut(&from) else { return false };
        tracked.ages.hear(node.log(), tracked.feed.is_open(), dating);
        tracked.flow.time_trip(now, rounds.sent(), echo);
        tracked.flow.watch(node, from, &tracked.feed, echo, fitness);
        tracked.round = tracked.round.max(echo.round);
        tracked.gauge.hear(echo);
        tracked.damaged_since = echo.damaged.then(|| tracked.damaged_since.unwrap_or(now));
        // One that is sent for an image, and cannot close its store, goes on answering.
        if trusted && matches!(tracked.feed.verdict(), Verdict::Pending | Verdict::Follow) {
            tracked.useful = now;
        }
        tracked.met.get_or_insert_with(|| rounds.next(!trusted));
        // A relieved voter cannot lead once it has that entry, so the one in its place must have it first.
        let is_early = node.members.is_wary()
            && !node.members.votes(from)
            && node.committed().term < node.raft.term;
        if counts && !is_early {
            tracked.feed.receive_echo(node, echo);
        }
        true
    }

    /// Has the next heartbeat to `id` carry `answer`.
    pub fn answer_later(&mut self, id: NodeId, answer: Answer) {
        if let Some(tracked) = self.tracked.get_mut(&id) {
            tracked.answer = Some(answer);
        }
    }

    pub fn send_round(&mut self, node: &mut Node, round: u64, is_regular: bool) {
        for id in self.tracked.keys().copied().collect::<Vec<_>>() {
            // A silent node gets only the regular rounds, so that nothing piles up for it.
            let is_heard = || node.peers.heard_within(id, 2 * node.heartbeat(), node.now).is_some();
            if is_regular || (!node.members.only_stands_by(id) && is_heard()) {
                self.send_beat(node, id, round);
            }
        }
        if is_regular {
            if let Some(time) = node.log().tell_time() {
                // One that has yet to give its own may know of time that this node has lost.
                let told = self.tracked.iter().filter(|it| it.1.ages.has_given);
                told.for_each(|(&id, _)| node.send(id, Body::Time { time, leads: true }));
            }
            self.marks.rotate_right(1);
            self.marks[0] = node.raft.raft_log.committed;
            self.gearbox.shift(self.is_feeding_a_backlog(node));
            self.turn.advance(node, &mut self.tracked, self.marks, round);
            self.heed_room(node);
        }
    }

    /// What a follower that is caught up holds at least.
    pub fn recent_mark(&self) -> u64 {
        self.marks[1]
    }

    pub fn send_beat(&mut self, node: &mut Node, to: NodeId, round: u64) {
        let Some(tracked) = self.tracked.get_mut(&to) else { return };
        let beat = Beat {
            round,
            commit: node.committed(),
            returned: node.log().returned(),
            vouch: tracked.vouch,
            verdict: tracked.feed.verdict(),
            trial: node.disk.trial_round(node.raft.term),
            warm_up: node.warmth.round_for(to, node.raft.term),
            answer: tracked.answer.take(),
        };
        let dating = tracked.ages.dating(node.log(), tracked.feed.is_open(), node.now);
        node.send(to, Body::Beat(beat, dating));
    }

    // Entries.

    /// An acknowledgement of `index`, or with a hint, a rejection.
    pub fn receive_ack(
        &mut self,
        node: &mut Node,
        from: NodeId,
        index: u64,
        hint: Option<Position>,
    ) {
        if let Some(tracked) = self.tracked.get_mut(&from)
            && tracked.feed.receive_ack(node, index, hint)
        {
            tracked.flow.advance(node.now);
        }
    }

    /// From now on no feed is rationed, and no repair begins.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    fn feeds(&mut self) -> impl Iterator<Item = (NodeId, &mut Feed, Limit)> {
        self.tracked.iter_mut().map(|(&id, tracked)| {
            let is_stopped = self.stopped_feed.is_some_and(|(stopped, _)| stopped == id);
            let rate = self.turn.rate_for(&tracked.gauge).filter(|_| !self.is_hurried);
            (id, &mut tracked.feed, Limit { is_stopped, rate })
        })
    }

    pub fn feed(&mut self, node: &mut Node) {
        let (gear, is_stalled) = (self.gear(), self.is_quorum_behind(node));
        for (id, feed, limit) in self.feeds() {
            let is_awaited = is_stalled && node.members.votes(id);
            feed.advance(node, limit, (!is_awaited).then_some(gear));
        }
    }

    /// Whether no commit can be saved until a voter has been fed from history. A ration would then
    /// only make the commits wait longer.
    fn is_quorum_behind(&self, node: &Node) -> bool {
        let is_near =
            |id| self.is_following(node, id) && !node.raft.store().is_old(node.matched(id) + 1);
        !node.members.is_quorum(|id| id == node.me() || is_near(id))
    }

    /// Sends on the `entries` that a job has read, from `start` on.
    pub fn send_history(
        &mut self,
        node: &mut Node,
        to: NodeId,
        start: u64,
        entries: Result<Vec<LogEntry>>,
    ) {
        if let Some((_, feed, limit)) = self.feeds().find(|&(id, ..)| id == to) {
            feed.send_history(node, limit, start, entries);
        }
    }

    /// When a follower may have earned more entries.
    pub fn next_feed(&self, now: Duration) -> Option<Duration> {
        self.tracked.values().filter_map(|tracked| tracked.feed.due(now)).min()
    }

    pub fn gear(&self) -> u32 {
        self.gearbox.gear()
    }

    /// Times the batches up to `index`, for the gear.
    pub fn note_proposed(&mut self, index: u64, now: Duration) {
        self.gearbox.proposed(index, now);
    }

    pub fn note_saved(&mut self, index: u64, now: Duration) {
        self.gearbox.saved(index, now);
    }

    fn is_feeding_a_backlog(&self, node: &Node) -> bool {
        self.tracked.iter().any(|(&id, tracked)| match tracked.feed.verdict() {
            Verdict::Behind | Verdict::Repair => true,
            Verdict::Follow => {
                node.reachable(id).is_some() && node.raft.store().is_old(node.matched(id) + 1)
            }
            Verdict::Pending | Verdict::Diverged => false,
        })
    }

    /// A repair drops the end of a log, or all of it. So the follower's feed stops first, and the
    /// repair begins once a quorum holds all of that without it. It then costs no copy of a commit.
    ///
    /// A membership was last proposed at `proposed_at`, and is not in the log yet if `is_proposing`.
    pub fn advance_repairs(&mut self, node: &mut Node, is_proposing: bool, proposed_at: Duration) {
        let is_due = |id: NodeId, tracked: &Tracked| {
            let since = tracked.damaged_since.filter(|_| tracked.feed.is_open())?;
            // In the end, commits that wait for a slow voter are better than a copy that stays damaged.
            let is_overdue = node.now >= since + node.config.timing.demotion;
            let health = |id| match self.health(node, id) {
                Health::Slow if is_overdue => Health::Good,
                health => health,
            };
            // An image lacks the entries after the last commit until a checkpoint has come, and a
            // follower that comes back with less is not trusted.
            let is_settled = node.now >= proposed_at + node.config.timing.demotion;
            let is_in_images = (is_overdue && is_settled) || node.raft.store().ends_in_a_commit();
            (is_in_images && node.members.can_spare(id, &health)).then_some(id)
        };
        let next = self.tracked.iter().find_map(|(&id, tracked)| is_due(id, tracked));
        // An heir must be fed to the end, and a membership on its way may need this follower.
        let next = next.filter(|_| !self.is_hurried && !is_proposing);
        self.stopped_feed.take_if(|(id, _)| Some(*id) != next);
        let Some(id) = next else { return };
        let (_, end) = *self.stopped_feed.get_or_insert((id, node.raft.raft_log.last_index()));
        if node.members.is_quorum(|voter| voter != id && node.matched(voter) >= end)
            && let Some(tracked) = self.tracked.get_mut(&id)
        {
            tracked.feed.send_for_repair(node);
        }
    }
}
