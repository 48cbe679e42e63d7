//! Linearizable reads, and the freshness of observers, on any replica.
//!
//! Both ask the leader for its commit index, and wait until that much is saved here. An answer
//! shows what was true at some moment after the ask was sent, so it serves every read that came
//! before the ask, and dates the observers' view by the time of sending. No clock is compared with
//! another machine's.
//!
//! An ask for a read is a message of its own. One for the observers rides on the heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use shardroot_store::Seq;

use super::Replica;
use crate::message::{Answer, Body};
use crate::{NodeId, Refusal, Reply};

/// How many asks may be unanswered or unsaved. Older ones are dropped; a later one covers them.
const ASKS_KEPT: usize = 1024;

/// A longer round trip than this is worth a second ask on its way.
const ASK_GAP: Duration = Duration::from_micros(800);

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<Read>,
    /// The tickets of the last ask, and of the last that was answered.
    ticket: u64,
    answered: u64,
    /// The last ask that was sent for a read: its ticket, when, and to whom.
    urgent: Option<(u64, Duration, NodeId)>,
    /// Each unanswered ask's ticket and time.
    asks: VecDeque<(u64, Duration)>,
    /// Answers that wait for entries to be saved, each with its ask's time.
    answers: VecDeque<(Answer, Duration)>,
    /// Once observers are shown each `seq`, they are current as of its time.
    fresh: VecDeque<(Seq, Duration)>,
    /// A read that came before this time could be served by now, or the node had no role then.
    served_through: Duration,
}

/// A request for the leader's commit index.
#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub node: NodeId,
    pub ticket: u64,
    /// A read waits for it. Otherwise the next heartbeats will do.
    pub urgent: bool,
}

struct Read {
    /// The first ask that is sent after it came.
    ticket: u64,
    deadline: Duration,
    reply: Reply<()>,
}

impl Reads {
    /// The ticket for an ask that is sent at `now`, or later.
    pub fn ask(&mut self, now: Duration) -> u64 {
        self.ticket += 1;
        self.asks.drain(..self.asks.len().saturating_sub(ASKS_KEPT));
        self.asks.push_back((self.ticket, now));
        self.ticket
    }

    pub fn answered(&mut self, answer: Answer) {
        let covered = self.asks.partition_point(|&(ticket, _)| ticket <= answer.ticket);
        if let Some((_, sent)) = self.asks.drain(..covered).next_back()
            && self.answers.len() < ASKS_KEPT
        {
            self.answered = answer.ticket;
            self.answers.push_back((answer, sent));
        }
    }

    /// The reads that wait then need a new answer.
    pub fn forget_answers(&mut self) {
        self.answers.clear();
        self.fresh.clear();
        self.asks.clear();
        (self.answered, self.urgent) = (0, None);
    }

    pub fn refuse_all(&mut self, refusal: &Refusal) {
        self.waiting.drain(..).for_each(|read| (read.reply)(Err(refusal.clone())));
    }
}

impl Replica {
    pub(super) fn read(&mut self, reply: Reply<()>) {
        if !self.trusted || self.removed || self.failure.is_some() {
            return reply(Err(self.unavailable()));
        }
        let deadline = self.now + self.read_patience();
        self.reads.waiting.push_back(Read { ticket: self.reads.ticket + 1, deadline, reply });
    }

    fn read_patience(&self) -> Duration {
        2 * self.config.timing.election
    }

    /// Whether every read would have failed for a while. The observers' asks show that, with no reader.
    pub(super) fn are_reads_overdue(&self) -> bool {
        self.now >= self.reads.served_through + 2 * self.read_patience()
    }

    pub(super) fn advance_reads(&mut self) {
        if !self.has_a_role() {
            self.reads.served_through = self.now;
        }
        if let Some(leader) = self.known_leader().filter(|&leader| self.should_ask(leader)) {
            let ticket = self.reads.ask(self.now);
            self.reads.urgent = Some((ticket, self.now, leader));
            if leader == self.me() {
                self.receive_ask(Ask { node: leader, ticket, urgent: true });
            } else {
                self.send(leader, Body::Ask { ticket });
            }
        }
        self.finish_reads();
    }

    /// Reads that come while an ask is out share the next, which waits for its answer or for
    /// [`ASK_GAP`]. One that seems lost is sent again.
    fn should_ask(&self, leader: NodeId) -> bool {
        let reads = &self.reads;
        let Some(last) = reads.waiting.back().filter(|read| read.ticket > reads.answered) else {
            return false;
        };
        let is_out = |&(ticket, _, asked): &_| ticket > reads.answered && asked == leader;
        reads.urgent.filter(is_out).is_none_or(|(ticket, sent, _)| {
            self.now >= sent + if last.ticket > ticket { ASK_GAP } else { self.heartbeat() }
        })
    }

    pub(super) fn finish_reads(&mut self) {
        let saved_index = self.log().bounds().saved_index;
        while let Some((answer, sent)) =
            self.reads.answers.pop_front_if(|(answer, _)| answer.commit <= saved_index)
        {
            self.reads.served_through = self.reads.served_through.max(sent);
            self.ages.catch_up(sent, self.now);
            if let Some(returned) = answer.returned {
                self.log().release(returned);
                self.reads.fresh.truncate(ASKS_KEPT - 1);
                self.reads.fresh.push_back((returned, sent));
            }
            while let Some(read) =
                self.reads.waiting.pop_front_if(|read| read.ticket <= answer.ticket)
            {
                (read.reply)(Ok(()));
            }
        }
        let released = self.log().returned();
        let ready =
            std::iter::from_fn(|| self.reads.fresh.pop_front_if(|(seq, _)| *seq <= released));
        if let Some((_, sent)) = ready.last() {
            self.log().fresh_as_of(sent);
        }
        while let Some(read) = self.reads.waiting.pop_front_if(|read| self.now >= read.deadline) {
            (read.reply)(Err(self.unavailable()));
        }
    }
}
