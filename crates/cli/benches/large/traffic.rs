//! Goes on with a forged store's conversations, and reads their keys, old and new.
//!
//! A shard has traffic in proportion to its size. A conversation has one commit in flight at most, so
//! its messages are saved in the order of their numbers.

use std::collections::VecDeque;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use shardroot_load::{Arrivals, Next, Request, Response, Traffic};
use shardroot_store::{Answer, Commit, CommitError, Read, Scan, ShardId};

use crate::judge::{Chat, PAGE, Series, Truth};
use crate::model::{self, BURST, Ids, Kind};

/// The conversations that are in the middle of a burst, in all lanes together.
const ACTIVE: usize = 32_768;
/// The commits that count as recent, likewise.
const RECENT: usize = 8192;

/// One lane's conversations: those whose number is `lane`, modulo `lanes`.
pub struct Chats<'a> {
    truth: &'a Truth,
    homes: &'a WeightedIndex<u64>,
    lane: u64,
    lanes: u64,
    rng: SmallRng,
    states: Vec<State>,
    /// The active ones with no commit in flight, and how many messages each has yet to post.
    idle: Vec<(Chat, u64)>,
    /// Each with how many the conversation had added before it, and its `seq`.
    recent: VecDeque<(Chat, u64, u64)>,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// Messages that are known to have been saved since the store was forged.
    added: u32,
    is_active: bool,
    /// One more may have been. After an unknown outcome that stays so, and it posts no more.
    is_pending: bool,
}

/// A request, and how many messages its conversation had added when it left.
#[derive(Debug)]
pub struct Ticket(Chat, u64, Asked);

#[derive(Debug)]
enum Asked {
    /// With the messages that were left of the burst.
    Commit(u64),
    Value(Series, u64),
    Counter,
    Page,
}

/// What to send in one phase.
#[derive(Clone, Copy)]
pub struct Phase {
    pub length: Duration,
    /// Commits a second.
    pub rate: f64,
    /// Reads for each commit, and the shares of them that are scans, and that are of recent commits.
    pub reads: f64,
    pub scans: f64,
    pub recent: f64,
}

/// One lane's share of a phase.
pub struct Paced<'a, 'b> {
    chats: &'a mut Chats<'b>,
    phase: Phase,
    arrivals: Arrivals,
}

impl<'a> Chats<'a> {
    pub fn new(
        truth: &'a Truth,
        homes: &'a WeightedIndex<u64>,
        lane: u64,
        lanes: u64,
        seed: u64,
    ) -> Self {
        let count = truth.turns.len() * (truth.model.chats / lanes) as usize;
        let (rng, states) = (SmallRng::seed_from_u64(seed ^ lane), vec![State::default(); count]);
        let (idle, recent) = Default::default();
        let mut chats = Self { truth, homes, lane, lanes, rng, states, idle, recent };
        let active = (ACTIVE / lanes as usize).min(count / 4);
        (1..=BURST).cycle().take(active).for_each(|left| chats.activate(left));
        chats
    }

    pub fn paced(&mut self, phase: Phase) -> Paced<'_, 'a> {
        let rate = phase.rate * (1.0 + phase.reads) / self.lanes as f64;
        Paced { arrivals: Arrivals::steady(self.rng.random(), rate), chats: self, phase }
    }

    fn state(&mut self, chat: Chat) -> &mut State {
        let at =
            u64::from(chat.home) * (self.truth.model.chats / self.lanes) + chat.number / self.lanes;
        &mut self.states[at as usize]
    }

    fn any(&mut self) -> Chat {
        let number = self.rng.random_range(..self.truth.model.chats / self.lanes) * self.lanes;
        Chat { home: self.homes.sample(&mut self.rng) as ShardId, number: number + self.lane }
    }

    /// Starts a burst, unless unknown outcomes have left hardly a conversation free.
    fn activate(&mut self, left: u64) {
        for _ in 0..1000 {
            let chat = self.any();
            if !std::mem::replace(&mut self.state(chat).is_active, true) {
                return self.idle.push((chat, left));
            }
        }
    }

    fn commit(&mut self) -> (Request, Ticket) {
        let (chat, left) = self.idle.swap_remove(self.rng.random_range(..self.idle.len()));
        let (truth, added) = (self.truth, u64::from(self.state(chat).added));
        self.state(chat).is_pending = true;
        let mut commit = Commit::new().add(truth.counter(chat).0, model::counter(chat.number), 1);
        for series @ Series { kind, shard, number, forged } in
            Kind::ALL.map(|it| truth.series(chat, it))
        {
            let (id, value) =
                (truth.model.id(number, forged + added), series.value(forged + added));
            commit = match truth.model.ids {
                Ids::Rising => commit.append(shard, kind.prefix(number), value),
                Ids::Counted => commit.put(shard, kind.key(number, id), value),
            };
        }
        (Request::Commit(commit), Ticket(chat, added, Asked::Commit(left)))
    }

    fn read(&mut self, phase: Phase) -> (Request, Ticket) {
        let is_recent = !self.recent.is_empty() && self.rng.random_bool(phase.recent);
        let recent = is_recent.then(|| self.recent[self.rng.random_range(..self.recent.len())]);
        let (truth, chat) = (self.truth, recent.map_or_else(|| self.any(), |it| it.0));
        let (read, asked) = match self.rng.random_range(0..8) {
            _ if self.rng.random_bool(phase.scans) => {
                let scan = Scan::prefix(chat.home, Kind::Message.prefix(chat.number));
                (Read::Scan(scan.reverse().limit(PAGE)), Asked::Page)
            }
            0 => {
                let key = model::counter(chat.number).into();
                (Read::Get { shard: truth.counter(chat).0, key }, Asked::Counter)
            }
            draw => {
                let series = truth.series(chat, if draw < 3 { Kind::Note } else { Kind::Message });
                let n = recent.map_or_else(
                    || self.rng.random_range(..series.forged),
                    |it| series.forged + it.1,
                );
                let appended = recent.filter(|_| truth.model.ids == Ids::Rising);
                let id = appended.map_or_else(|| truth.model.id(chat.number, n), |it| it.2);
                let key = series.kind.key(chat.number, id).into();
                (Read::Get { shard: series.shard, key }, Asked::Value(series, n))
            }
        };
        (Request::Reads(vec![read]), Ticket(chat, self.state(chat).added.into(), asked))
    }

    fn note_saved(&mut self, chat: Chat, left: u64, seq: u64) {
        let state = self.state(chat);
        let before = state.added;
        *state = State { added: before + 1, is_active: left > 1, is_pending: false };
        self.recent.truncate(RECENT / self.lanes as usize);
        self.recent.push_front((chat, before.into(), seq));
        if left > 1 { self.idle.push((chat, left - 1)) } else { self.activate(BURST) }
    }

    /// Takes in a response, and says whether it could be right.
    fn take(&mut self, &Ticket(chat, then, ref asked): &Ticket, response: &Response) -> bool {
        let (truth, State { added, is_pending, .. }) = (self.truth, *self.state(chat));
        let mut added = then..=u64::from(added) + u64::from(is_pending);
        match (asked, response) {
            (&Asked::Commit(left), Response::Commit(Ok(receipt))) => {
                self.note_saved(chat, left, receipt.seq)
            }
            (&Asked::Commit(left), Response::Commit(Err(CommitError::Refused(..)))) => {
                self.state(chat).is_pending = false;
                self.idle.push((chat, left));
            }
            (
                Asked::Commit(_),
                Response::Commit(Err(CommitError::Unknown(..))) | Response::Failed(_),
            ) => {
                self.activate(BURST);
            }
            (_, Response::Failed(_)) => {}
            (_, Response::Commit(_)) => return false,
            (_, Response::Reads(answers)) => {
                return match (asked, &answers[..]) {
                    (&Asked::Value(series, n), [Answer::Value(found)]) => {
                        truth.allows_value(series, n, found.as_ref())
                    }
                    (Asked::Counter, [Answer::Value(Some(found))]) => added
                        .any(|added| found.value == (truth.counter(chat).1 + added).to_string()),
                    (Asked::Page, [Answer::Page(page)]) => {
                        let series = truth.series(chat, Kind::Message);
                        added.any(|added| {
                            truth.allows_page(series, series.forged + added, &page.entries)
                        })
                    }
                    _ => false,
                };
            }
        }
        true
    }
}

impl Traffic for Paced<'_, '_> {
    type Ticket = Ticket;

    fn next(&mut self, now: Duration, _in_flight: usize) -> Next<Ticket> {
        let (due, Self { chats, phase, arrivals }) = (self.arrivals.due(), self);
        if due >= phase.length {
            return Next::Done { unsent: 0 };
        } else if now > phase.length + Duration::from_secs(1) {
            return Next::Done { unsent: arrivals.left_before(phase.length) };
        } else if due > now || chats.idle.is_empty() {
            return Next::Wait(due);
        }
        arrivals.advance();
        let is_commit = chats.rng.random_bool(1.0 / (1.0 + phase.reads));
        let (request, ticket) = if is_commit { chats.commit() } else { chats.read(*phase) };
        Next::Send(due, request, ticket)
    }

    fn judge(&mut self, ticket: Ticket, response: &Response, _numbered: bool) -> Option<String> {
        (!self.chats.take(&ticket, response)).then(|| format!("{ticket:?} got {response:?}"))
    }
}
