//! Following a leader, and becoming trusted.

use std::time::Duration;

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use shardroot_store::Bytes;

use super::Replica;
use crate::log::Position;
use crate::message::{Beat, Body, Echo, EntryHead, Verdict};
use crate::{NodeId, Output};

/// How often to repeat that an image is needed.
const IMAGE_REMINDER: Duration = Duration::from_secs(2);

/// What a follower knows of the present term's leader.
#[derive(Default)]
pub(super) struct Follower {
    /// When the leader was last heard.
    pub heard: Duration,
    /// The latest heartbeat.
    pub beat: Option<Beat>,
    /// The log is known to match the leader's up to here.
    pub matched: u64,
    acknowledged: u64,
    /// The leader has asked again for what was already acknowledged.
    repeat: bool,
    leader_commit: u64,
    /// When it last asked on its observers' behalf.
    asked: Duration,
    /// What the leader had committed when it first sent this node for an image.
    dismissed_at: Option<Position>,
    image_asked: Option<Duration>,
    /// What the leader had committed when it first vouched for this node.
    vouched_at: Option<Position>,
    /// The latest entries that came before the node [could take any](Replica::may_take_entries).
    early: Option<Append>,
}

/// Entries that follow `previous`, from a leader that has committed up to `commit`.
pub(super) struct Append {
    pub previous: Position,
    pub commit: u64,
    pub heads: Vec<EntryHead>,
    pub batches: Vec<Bytes>,
}

impl Follower {
    pub fn accept(&mut self, index: u64) {
        self.repeat |= index <= self.acknowledged;
        self.matched = self.matched.max(index);
    }
}

impl Replica {
    /// The leader of the present term, unless it has fallen silent.
    pub(super) fn known_leader(&self) -> Option<NodeId> {
        let heard = self.now < self.follower.heard + 2 * self.config.timing.election;
        let id = self.raft.leader_id;
        (id != raft::INVALID_ID && (heard || self.leader.is_some())).then_some(id)
    }

    fn hear_leader(&mut self, from: NodeId) {
        if self.raft.leader_id != from {
            self.raft.become_follower(self.raft.term, from);
            self.drop_charter();
        }
        if self.follower.beat.is_some() {
            self.silence.note_gap(self.follower.heard, self.now);
        }
        self.follower.heard = self.now;
        self.leader_heard();
    }

    pub(super) fn receive_beat(&mut self, from: NodeId, beat: &Beat) {
        self.hear_leader(from);
        if self.follower.beat.is_none_or(|last| last.round <= beat.round) {
            self.follower.beat = Some(*beat);
        }
        if !self.trusted && beat.vouch.is_some() && self.follower.vouched_at.is_none() {
            self.follower.vouched_at = Some(beat.commit);
            if self.last() < beat.commit {
                self.promise.witness(beat.commit);
            }
        }
        self.learn_commit(beat.commit.index);
        beat.answer.into_iter().for_each(|answer| self.reads.answered(answer));
        self.send_echo(from, beat.round);
    }

    pub(super) fn send_echo(&mut self, to: NodeId, round: u64) {
        let (committed, last) = (self.committed(), self.last());
        let due = self.trusted && self.now >= self.follower.asked + self.heartbeat() / 2;
        let ask = due.then(|| {
            self.follower.asked = self.now;
            self.reads.ask(self.now)
        });
        let (returned, damaged) = (self.log().returned(), self.damage.needs_repair());
        let echo =
            Echo { round, store: self.store.info(), committed, last, returned, damaged, ask };
        let body = Body::Echo(echo, self.fitness(), self.dating_for_leader());
        self.send(to, body);
    }

    /// A log that is being filled passes through old memberships, and obeys each. So the disk must
    /// first know how far the leader had committed: no election then rests on a shorter log.
    fn may_take_entries(&self) -> bool {
        let known = self.last().max(self.promise.durable().witnessed);
        self.trusted || self.follower.vouched_at.is_some_and(|committed| committed <= known)
    }

    pub(super) fn receive_append(&mut self, from: NodeId, append: Append) {
        if append.heads.len() != append.batches.len() {
            return tracing::warn!(from, "dropped entries that came without their batches");
        }
        self.hear_leader(from);
        if self.may_take_entries() {
            self.take_entries(from, append);
        } else {
            self.follower.early = Some(append);
        }
    }

    fn take_entries(&mut self, from: NodeId, append: Append) {
        let Append { mut previous, commit, heads, batches } = append;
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
        while let Some(known) = entries.next_if(|it| it.index <= self.raft.raft_log.committed) {
            previous = Position { term: known.term, index: known.index };
        }
        self.step(RaftMessage {
            index: previous.index,
            log_term: previous.term,
            entries: entries.collect(),
            ..self.raft_message(MessageType::MsgAppend, from)
        });
        self.learn_commit(commit);
    }

    pub(super) fn learn_commit(&mut self, commit: u64) {
        let follower = &mut self.follower;
        follower.leader_commit = follower.leader_commit.max(commit);
        let committed = follower.leader_commit.min(follower.matched);
        self.raft.raft_log.commit_to(committed);
    }

    pub(super) fn follow(&mut self) {
        let Some(leader) = self.known_leader() else { return };
        if self.may_take_entries()
            && let Some(append) = self.follower.early.take()
        {
            self.take_entries(leader, append);
        }
        let durable = self.follower.matched.min(self.raft.raft_log.persisted);
        if let Some(beat) = self.follower.beat {
            if !self.trusted && beat.vouch.is_some_and(|target| durable >= target) {
                tracing::info!(index = durable, "caught up, and trusted");
                self.trusted = true;
                // An earlier start may have voted in this term.
                self.raft.vote = leader;
            }
            self.obey(leader, &beat);
        }
        // While it writes, an old answer would have the leader send those entries again.
        let repeats = std::mem::take(&mut self.follower.repeat) && durable == self.follower.matched;
        if durable > self.follower.acknowledged || repeats {
            self.follower.acknowledged = durable;
            self.send(leader, Body::Accepted { index: durable });
        }
    }

    /// Whether it has been sent for an image.
    pub(super) fn is_dismissed(&self) -> bool {
        self.follower.dismissed_at.is_some()
    }

    /// The same, though its own copy is sound.
    fn is_only_behind(&self) -> bool {
        self.is_dismissed() && !self.is_stand_in() && !self.damage.needs_repair()
    }

    fn obey(&mut self, leader: NodeId, &Beat { verdict, returned, commit, .. }: &Beat) {
        let reason = match verdict {
            Verdict::Pending | Verdict::Diverged => return,
            Verdict::Follow => return self.log().release(returned),
            Verdict::Behind => match &self.damage.stand_in {
                Some(stand_in) => stand_in.why.clone(),
                None => "the leader no longer has the entries that this node lacks".into(),
            },
            Verdict::Repair if self.damage.needs_repair() => self.damage.describe(),
            // Only a new start is fed again.
            Verdict::Repair => {
                return self.fail("its files can be read again, so it needs no repair".into());
            }
        };
        // The log is about to lose its end, so the disk must first know how far the leader's went.
        let committed = *self.follower.dismissed_at.get_or_insert(commit);
        if self.promise.durable().witnessed < committed {
            return self.promise.witness(committed);
        }
        let due = self.follower.image_asked.is_none_or(|asked| self.now >= asked + IMAGE_REMINDER);
        if let Some(peer) = self.peers.get(leader).filter(|_| due) {
            self.follower.image_asked = Some(self.now);
            let damaged = self.damage.shards();
            let (from, past) =
                (peer.member.clone(), self.is_only_behind().then(|| self.committed().index));
            self.outbox.push(Output::FetchImage { from, reason, damaged, past });
        }
    }
}
