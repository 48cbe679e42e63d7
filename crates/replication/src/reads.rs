//! Linearizable reads, and the freshness of observers, on any replica.
//!
//! Both ask the leader for its commit index, and wait until that much is saved here. An answer
//! shows what was true at some moment after the ask was sent, so it serves every read that came
//! before the ask, and dates the observers' view by the time of sending. No clock is compared with
//! another machine's.
//!
//! An ask for a read is a message of its own. One for the observers rides on the heartbeats.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardroot_store::Seq;

use crate::ages::Ages;
use crate::message::Answer;
use crate::node::Node;
use crate::{NodeId, Refusal, Reply};

/// How many asks may be unanswered or unsaved. Older ones are dropped; a later one covers them.
const ASKS_KEPT: usize = 1024;

/// A longer round trip than this is worth a second ask on its way.
const ASK_GAP: Duration = Duration::from_micros(800);

#[derive(Default)]
pub(crate) struct Reads {
    waiting: VecDeque<Read>,
    /// The tickets of the last ask, and of the last that was answered.
    ticket: u64,
    answered: u64,
    /// The first ask that covers the last read for a caller.
    wanted: u64,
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
    pub freshness: Freshness,
}

/// How current the store of one opening of a replica is. Any thread may ask.
#[derive(Clone, Debug, Default)]
pub struct Freshness(Arc<AtomicU64>);

impl Freshness {
    /// A time on the node's monotonic clock. The store shows all that its partition had saved by then.
    pub fn as_of(&self) -> Option<Duration> {
        self.0.load(Ordering::Acquire).checked_sub(1).map(Duration::from_micros)
    }

    fn set(&self, time: Option<Duration>) {
        self.0.store(time.map_or(0, |it| it.as_micros() as u64 + 1), Ordering::Release);
    }
}

/// A request for the leader's commit index.
#[derive(Clone, Copy)]
pub(crate) struct Ask {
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

fn patience(node: &Node) -> Duration {
    2 * node.config.timing.election
}

impl Reads {
    /// Has a read wait for the next ask.
    pub fn add(&mut self, node: &Node, reply: Reply<()>) {
        debug_assert!(node.trusted, "only a node that has caught up serves reads");
        let deadline = node.now + patience(node);
        debug_assert!(
            self.waiting
                .back()
                .is_none_or(|it| it.ticket <= self.ticket + 1 && it.deadline <= deadline),
            "reads are served, and given up, in the order that they came"
        );
        self.waiting.push_back(Read { ticket: self.ticket + 1, deadline, reply });
    }

    /// The last that was added is for a caller.
    pub fn note_caller(&mut self) {
        self.wanted = self.ticket + 1;
    }

    /// Whether none that awaits an answer is for a caller.
    pub fn are_own(&self) -> bool {
        self.wanted <= self.answered
    }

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
        self.freshness.set(None);
        (self.answered, self.urgent) = (0, None);
    }

    pub fn refuse_all(&mut self, refusal: &Refusal) {
        self.waiting.drain(..).for_each(|read| (read.reply)(Err(refusal.clone())));
    }

    /// The node has no role, so nobody expects it to serve reads.
    pub fn excuse(&mut self, now: Duration) {
        self.served_through = now;
    }

    /// Whether every read would have failed for a while. The observers' asks show that, with no reader.
    pub fn are_overdue(&self, node: &Node) -> bool {
        node.now >= self.served_through + 2 * patience(node)
    }

    /// Whether the leader has answered, and this node has yet to save that much.
    pub fn await_saving(&self) -> bool {
        !self.answers.is_empty()
    }

    /// The ticket of an ask that must go to `leader` now, if a read needs one. A standby always does:
    /// two more heartbeats would double the age of its freshness.
    pub fn ask_if_due(&mut self, node: &Node, leader: NodeId) -> Option<u64> {
        let is_due = node.trusted
            && node.members.only_stands_by(node.me())
            && self.urgent.is_none_or(|(_, sent, _)| node.now >= sent + node.heartbeat() / 2);
        let ticket = (is_due || self.should_ask(node, leader)).then(|| self.ask(node.now))?;
        self.urgent = Some((ticket, node.now, leader));
        Some(ticket)
    }

    /// Reads that come while an ask is out share the next, which waits for its answer or for
    /// [`ASK_GAP`]. One that seems lost is sent again.
    fn should_ask(&self, node: &Node, leader: NodeId) -> bool {
        let Some(last) = self.waiting.back().filter(|read| read.ticket > self.answered) else {
            return false;
        };
        let is_out = |&(ticket, _, asked): &_| ticket > self.answered && asked == leader;
        self.urgent.filter(is_out).is_none_or(|(ticket, sent, _)| {
            node.now >= sent + if last.ticket > ticket { ASK_GAP } else { node.heartbeat() }
        })
    }

    /// Serves the reads, and dates the observers' view, as far as what is saved allows.
    pub fn serve(&mut self, node: &Node, ages: &mut Ages) {
        let saved_index = node.log().bounds().saved_index;
        while let Some((answer, sent)) =
            self.answers.pop_front_if(|(answer, _)| answer.commit <= saved_index)
        {
            self.served_through = self.served_through.max(sent);
            self.freshness.set(Some(sent));
            ages.catch_up(sent, node.now);
            if let Some(returned) = answer.returned {
                node.log().release(returned);
                self.fresh.truncate(ASKS_KEPT - 1);
                self.fresh.push_back((returned, sent));
            }
            while let Some(read) = self.waiting.pop_front_if(|read| read.ticket <= answer.ticket) {
                (read.reply)(Ok(()));
            }
        }
        let released = node.log().returned();
        let ready = std::iter::from_fn(|| self.fresh.pop_front_if(|(seq, _)| *seq <= released));
        if let Some((_, sent)) = ready.last() {
            node.log().fresh_as_of(sent);
        }
    }

    /// Gives up the oldest read, if its time is up.
    pub fn pop_late(&mut self, now: Duration) -> Option<Reply<()>> {
        self.waiting.pop_front_if(|read| now >= read.deadline).map(|read| read.reply)
    }
}
