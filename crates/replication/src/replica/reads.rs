//! Linearizable reads, and the freshness of observers, on any replica.
//!
//! Both ask the leader for its commit index, and wait until that much is saved here. An answer
//! shows what was true at some moment after the ask was sent, so it serves every read that came
//! before the ask, and dates the observers' view by the time of sending. No clock is compared with
//! another machine's.

use std::collections::VecDeque;
use std::time::Duration;

use shardroot_store::Seq;

use super::Replica;
use crate::message::{Answer, Body};
use crate::{NodeId, Refusal, Reply};

/// How many asks may be unanswered or unsaved. Older ones are dropped; a later one covers them.
const ASKS_KEPT: usize = 1024;

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<Read>,
    /// The ticket of the last ask, when it was sent, and to whom.
    ticket: u64,
    last_ask: Option<(Duration, NodeId)>,
    /// Each unanswered ask's ticket and time.
    asks: VecDeque<(u64, Duration)>,
    /// Answers that wait for entries to be saved, each with its ask's time.
    answers: VecDeque<(Answer, Duration)>,
    /// Once observers are shown each `seq`, they are current as of its time.
    fresh: VecDeque<(Seq, Duration)>,
}

struct Read {
    /// The first ask that is sent after it came.
    ticket: u64,
    deadline: Duration,
    reply: Reply<()>,
}

impl Reads {
    pub fn answered(&mut self, answer: Answer) {
        let covered = self.asks.partition_point(|&(ticket, _)| ticket <= answer.ticket);
        if let Some((_, sent)) = self.asks.drain(..covered).next_back()
            && self.answers.len() < ASKS_KEPT
        {
            self.answers.push_back((answer, sent));
        }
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
        let deadline = self.now + 2 * self.config.timing.election;
        self.reads.waiting.push_back(Read { ticket: self.reads.ticket + 1, deadline, reply });
    }

    pub(super) fn advance_reads(&mut self) {
        if let Some(leader) = self.known_leader().filter(|&leader| self.should_ask(leader)) {
            let reads = &mut self.reads;
            reads.ticket += 1;
            reads.last_ask = Some((self.now, leader));
            reads.asks.drain(..reads.asks.len().saturating_sub(ASKS_KEPT));
            reads.asks.push_back((reads.ticket, self.now));
            let ticket = reads.ticket;
            if leader == self.me() {
                self.receive_ask(leader, ticket);
            } else {
                self.send(leader, Body::Ask { ticket });
            }
        }
        self.finish_reads();
    }

    /// One ask is out at a time, unless it seems lost. With no read waiting, one still goes out now
    /// and then for the observers.
    fn should_ask(&self, leader: NodeId) -> bool {
        let reads = &self.reads;
        let Some((sent, _)) = reads.last_ask.filter(|&(_, asked)| asked == leader) else {
            return self.trusted;
        };
        let wanted = reads.waiting.back().is_some_and(|read| read.ticket > reads.ticket);
        (wanted && reads.asks.is_empty()) || self.now >= sent + self.heartbeat() * 3 / 2
    }

    pub(super) fn finish_reads(&mut self) {
        let saved_index = self.log().bounds().saved_index;
        while let Some((answer, sent)) =
            self.reads.answers.pop_front_if(|(answer, _)| answer.commit <= saved_index)
        {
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
