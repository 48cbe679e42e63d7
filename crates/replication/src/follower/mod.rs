//! Following a leader, and becoming trusted.

mod silence;
mod vitals;

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use shardroot_store::Bytes;

use self::silence::Silence;
use self::vitals::Vitals;
use crate::ages::Ages;
use crate::log::Position;
use crate::message::{Beat, Body, Echo, EntryHead, Verdict};
use crate::node::Node;
use crate::node::epoch::era;
use crate::reads::Reads;
use crate::{NodeId, Output};

/// How often to repeat that an image is needed.
const IMAGE_REMINDER: Duration = Duration::from_secs(2);

/// A caller that has lost its leader says so at least once in this time.
const COMPLAINT_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Follower {
    term: Term,
    silence: Silence,
    vitals: Vitals,
}

/// What a follower knows of the present term's leader.
#[derive(Default)]
struct Term {
    /// When the leader was last heard.
    heard: Duration,
    /// The latest heartbeat.
    beat: Option<Beat>,
    /// The log is known to match the leader's up to here.
    matched: u64,
    acknowledged: u64,
    /// The leader has asked again for what was already acknowledged.
    repeat: bool,
    leader_commit: u64,
    /// When it last asked on its observers' behalf.
    asked: Duration,
    /// When it last passed a caller's complaint on, and when each caller last made one.
    complained: Option<Duration>,
    complainants: BTreeMap<u64, Duration>,
    /// What the leader had committed when it first sent this node for an image.
    dismissed_at: Option<Position>,
    image_asked: Option<Duration>,
    /// What the leader had committed when it first vouched for this node.
    vouched_at: Option<Position>,
    /// The latest entries that came before the node [could take any](Follower::may_take_entries).
    early: Option<Append>,
}

/// Entries that follow `previous`, from a leader that has committed up to `commit`.
pub(crate) struct Append {
    pub previous: Position,
    pub commit: u64,
    pub heads: Vec<EntryHead>,
    pub batches: Vec<Bytes>,
}

impl Append {
    /// The same as a message for Raft.
    pub fn into_raft(self, node: &Node, from: NodeId) -> RaftMessage {
        let Self { mut previous, heads, batches, .. } = self;
        let entries = heads.into_iter().zip(batches).zip(previous.index + 1..);
        let entries = entries.map(|((EntryHead { term, note }, data), index)| Entry {
            index,
            term,
            data,
            context: note,
            ..Entry::default()
        });
        // Raft ignores a whole message that begins among committed entries, and the leader would
        // notice only a heartbeat or two later.
        let mut entries = entries.peekable();
        while let Some(known) = entries.next_if(|it| it.index <= node.raft.raft_log.committed) {
            previous = Position { term: known.term, index: known.index };
        }
        RaftMessage {
            index: previous.index,
            log_term: previous.term,
            entries: entries.collect(),
            ..node.raft_message(MessageType::MsgAppend, from)
        }
    }
}

impl Follower {
    pub fn set_received(&mut self, bytes: u64) {
        self.vitals.set_received(bytes);
    }

    /// Forgets the last term's leader.
    pub fn enter_term(&mut self) {
        self.term = Term::default();
    }

    /// The latest heartbeat of this term.
    pub fn beat(&self) -> Option<Beat> {
        self.term.beat
    }

    /// The leader of the present term, unless it has fallen silent.
    pub fn known_leader(&self, node: &Node) -> Option<NodeId> {
        let heard = node.now < self.term.heard + 2 * node.config.timing.election;
        let id = node.raft.leader_id;
        (id != raft::INVALID_ID && (heard || node.leads())).then_some(id)
    }

    /// How long its leader may be silent.
    pub fn patience(&self, node: &Node) -> Duration {
        self.silence.patience(&node.config.timing)
    }

    /// Whether it still hears a leader, and so does not help to depose it.
    pub fn is_loyal(&self, node: &Node) -> bool {
        node.leads()
            || (self.known_leader(node).is_some()
                && node.now < self.term.heard + self.patience(node))
    }

    /// Whether it has only just had a leader, so that commits are waiting for the next.
    pub fn is_bereft(&self, node: &Node) -> bool {
        let lately = node.now < self.term.heard + 2 * node.config.timing.election;
        self.term.beat.is_some() && lately
    }

    /// This node was not running until `now`.
    pub fn forgive_stall(&mut self, now: Duration) {
        self.silence.note_stall(now);
    }

    pub fn hear_leader(&mut self, now: Duration) {
        if self.term.beat.is_some() {
            self.silence.note_gap(self.term.heard, now);
        }
        self.term.heard = now;
    }

    pub fn receive_beat(&mut self, node: &mut Node, beat: &Beat) {
        if self.term.beat.is_none_or(|last| last.round <= beat.round) {
            self.term.beat = Some(*beat);
        }
        if !node.trusted && beat.vouch.is_some() && self.term.vouched_at.is_none() {
            self.term.vouched_at = Some(beat.commit);
            if node.last() < beat.commit {
                node.promise.witness(beat.commit);
            }
        }
        self.learn_commit(node, beat.commit.index);
    }

    pub fn echo(&mut self, node: &Node, reads: &mut Reads, ages: &mut Ages, round: u64) -> Body {
        let (committed, last) = (node.committed(), node.last());
        let due = node.trusted && node.now >= self.term.asked + node.heartbeat() / 2;
        let ask = due.then(|| {
            self.term.asked = node.now;
            reads.ask(node.now)
        });
        let (returned, damaged) = (node.log().returned(), node.damage.needs_repair());
        let echo =
            Echo { round, store: node.store.info(), committed, last, returned, damaged, ask };
        Body::Echo(echo, self.vitals.fitness(node), ages.dating(node.log()))
    }

    /// A log that is being filled passes through old memberships, and obeys each. So the disk must
    /// first know how far the leader had committed: no election then rests on a shorter log.
    fn may_take_entries(&self, node: &Node) -> bool {
        let known = node.last().max(node.promise.durable().witnessed);
        node.trusted || self.term.vouched_at.is_some_and(|committed| committed <= known)
    }

    /// Gives `append` back if the log may take it now, and else keeps it.
    pub fn admit(&mut self, node: &Node, append: Append) -> Option<Append> {
        if self.may_take_entries(node) {
            return Some(append);
        }
        self.term.early = Some(append);
        None
    }

    /// What was kept, once the log may take it.
    pub fn admit_early(&mut self, node: &Node) -> Option<Append> {
        if self.may_take_entries(node) { self.term.early.take() } else { None }
    }

    /// Takes note of the entries that Raft has just accepted, by the replies that it would send.
    pub fn note_accepted(&mut self, node: &Node) {
        let replies =
            node.raft.msgs.iter().filter(|it| it.msg_type == MessageType::MsgAppendResponse);
        for reply in replies.filter(|reply| !reply.reject) {
            self.term.repeat |= reply.index <= self.term.acknowledged;
            self.term.matched = self.term.matched.max(reply.index);
        }
    }

    pub fn learn_commit(&mut self, node: &mut Node, commit: u64) {
        let term = &mut self.term;
        term.leader_commit = term.leader_commit.max(commit);
        let committed = term.leader_commit.min(term.matched);
        node.raft.raft_log.commit_to(committed);
    }

    /// How much of the leader's log is on this node's disk.
    fn durable(&self, node: &Node) -> u64 {
        self.term.matched.min(node.raft.raft_log.persisted)
    }

    /// Acts on the latest heartbeat. An error says why this start must end.
    pub fn follow(&mut self, node: &mut Node, leader: NodeId) -> Result<(), &'static str> {
        debug_assert!(!node.leads(), "a leader follows nobody");
        let Some(beat) = self.term.beat else { return Ok(()) };
        let durable = self.durable(node);
        if !node.trusted && beat.vouch.is_some_and(|target| durable >= target) {
            tracing::info!(index = durable, "caught up, and trusted");
            node.trusted = true;
            // An earlier start may have voted in this term.
            node.raft.vote = leader;
        }
        if node.damage.is_stand_in() && node.may_hold_lost_commits() {
            // The leader has compared only the stand-in's log.
            return Ok(());
        } else if matches!(beat.verdict, Verdict::Follow | Verdict::Behind) {
            node.promise.enter_era(era(node.raft.term));
        }
        match beat.verdict {
            Verdict::Pending | Verdict::Diverged => {}
            Verdict::Follow => node.log().release(beat.returned),
            Verdict::Behind => {
                let reason = match &node.damage.stand_in {
                    Some(stand_in) => stand_in.why.clone(),
                    None => "the leader no longer has the entries that this node lacks".into(),
                };
                self.fetch_image(node, leader, beat.commit, reason);
            }
            Verdict::Repair if node.damage.needs_repair() => {
                self.fetch_image(node, leader, beat.commit, node.damage.describe());
            }
            // Only a new start is fed again.
            Verdict::Repair => return Err("its files can be read again, so it needs no repair"),
        }
        Ok(())
    }

    /// Tells the leader how much is durable here, if that is news or it has asked again.
    pub fn acknowledge(&mut self, node: &mut Node, leader: NodeId) {
        let durable = self.durable(node);
        // While it writes, an old answer would have the leader send those entries again.
        let repeats = std::mem::take(&mut self.term.repeat) && durable == self.term.matched;
        if durable > self.term.acknowledged || repeats {
            self.term.acknowledged = durable;
            node.send(leader, Body::Accepted { index: durable });
        }
        debug_assert!(self.term.acknowledged <= self.term.matched, "only compared entries count");
    }

    /// Tells the leader how many callers cannot reach it, once a heartbeat at most.
    pub fn complain(&mut self, node: &mut Node, leader: NodeId, caller: u64) {
        let Term { complained, complainants, .. } = &mut self.term;
        complainants.insert(caller, node.now);
        if complained.is_none_or(|at| node.now >= at + node.heartbeat()) {
            *complained = Some(node.now);
            complainants.retain(|_, at| node.now < *at + COMPLAINT_LASTS);
            node.send(leader, Body::Complaint { callers: Some(complainants.len() as u32) });
        }
    }

    /// Whether it has been sent for an image.
    pub fn is_dismissed(&self) -> bool {
        self.term.dismissed_at.is_some()
    }

    /// The same, though its own copy is sound.
    fn is_only_behind(&self, node: &Node) -> bool {
        self.is_dismissed() && !node.damage.is_stand_in() && !node.damage.needs_repair()
    }

    fn fetch_image(&mut self, node: &mut Node, leader: NodeId, commit: Position, reason: String) {
        // The log is about to lose its end, so the disk must first know how far the leader's went.
        let committed = *self.term.dismissed_at.get_or_insert(commit);
        if node.promise.durable().witnessed < committed {
            return node.promise.witness(committed);
        }
        let due = self.term.image_asked.is_none_or(|asked| node.now >= asked + IMAGE_REMINDER);
        if let Some(peer) = node.peers.get(leader).filter(|_| due) {
            self.term.image_asked = Some(node.now);
            let damaged = node.damage.shards();
            let (from, past) =
                (peer.member.clone(), self.is_only_behind(node).then(|| node.committed().index));
            let term = node.raft.term;
            node.outbox.push(Output::FetchImage { from, reason, damaged, past, term });
        }
    }
}
