//! Made-up chat traffic whose right answers are known without storing them.
//!
//! Traffic is spread over conversations. Everything that a conversation holds after its first `n`
//! commits is a pure function of its seed and `n` (see [`Script`]), and it has at most one commit in
//! flight. So a few words per conversation are enough to judge any read of any key ever written,
//! however long the run: the answer must be the script's for some `n` between what was saved when
//! the read left and what was sent when it came back.

mod archive;
mod author;
mod questions;
mod room;
mod script;
mod shards;

use std::sync::Arc;
use std::time::Instant;

use rand::prelude::*;
use shardroot_store::{Answer, CommitError, Seq};

use self::author::Author;
use self::questions::{Expected, Question};
use self::room::{Room, Tail};
pub(crate) use self::script::Script;
use crate::workload::Kind;
use crate::{Mix, Request, Response};

/// How many of a lane's latest commits count as recent.
const RECENT: usize = 4096;
/// Entries in a page from deep in a conversation.
const DEEP_PAGE: usize = 50;
/// More commits than one conversation can make while one read is under way.
const STEPS_DURING_A_READ: u32 = 1024;

/// One lane's conversations.
pub(crate) struct Chat {
    script: Arc<Script>,
    rng: SmallRng,
    conversations: Vec<Conversation>,
    /// Conversations with no commit in flight.
    idle: Vec<u32>,
    /// The conversations of the latest saved commits, as a ring.
    recent: Vec<u32>,
    saved: usize,
    room: Room,
}

#[derive(Clone, Copy)]
struct Conversation {
    author: Author,
    /// Commits known to be saved.
    steps: u32,
    /// The `seq` of the last of them.
    last_seq: Seq,
    in_flight: bool,
    /// With timers: a recent step, and a time before which neither its timer nor a later one is due.
    fresh: Option<(u32, Instant)>,
}

/// What is needed to judge a response.
pub(crate) enum Ticket {
    Commit { index: u32, must_conflict: bool },
    Read { index: u32, question: Question, then: Then },
    Tail(Tail),
}

/// A conversation as it was when a read left.
pub(crate) struct Then(Conversation);

impl Chat {
    /// Starts `count` conversations. Their keys begin with names drawn from `namespace`.
    pub fn new(script: Arc<Script>, seed: u64, namespace: u64, count: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut names = SmallRng::seed_from_u64(namespace);
        let start = |_| Conversation::new(script.author(names.random(), rng.random()));
        let conversations = (0..count).map(start).collect();
        let idle = (0..count as u32).collect();
        Self {
            script,
            rng,
            conversations,
            idle,
            recent: Vec::new(),
            saved: 0,
            room: Room::default(),
        }
    }

    /// The next request, or `None` if every conversation waits for a commit.
    pub fn request(&mut self, mix: &Mix) -> Option<(Request, Ticket)> {
        if self.idle.is_empty() {
            return None;
        }
        Some(if self.rng.random_bool(mix.read_share()) { self.read(mix) } else { self.commit() })
    }

    fn commit(&mut self) -> (Request, Ticket) {
        let index = self.idle.swap_remove(self.rng.random_range(..self.idle.len()));
        let conversation = &mut self.conversations[index as usize];
        conversation.in_flight = true;
        if let Some(after) = self.script.traits.expire_after {
            let now = Instant::now();
            conversation.fresh.take_if(|it| it.1 <= now);
            conversation.fresh.get_or_insert((conversation.steps, now + after));
        }
        let Conversation { author, steps, last_seq, .. } = *conversation;
        let mut commit = self.script.commit(author, steps);
        let must_conflict = self.script.traits.conditions && self.rng.random_ratio(1, 10);
        if self.script.traits.conditions {
            let version = last_seq + u64::from(must_conflict);
            commit.conditions = self.script.conditions(author, steps, version);
        }
        (Request::Commit(commit), Ticket::Commit { index, must_conflict })
    }

    fn read(&mut self, mix: &Mix) -> (Request, Ticket) {
        let recent = self.recent.choose(&mut self.rng).filter(|_| self.rng.random_bool(mix.recent));
        let anyone = self.rng.random_range(..self.conversations.len() as u32);
        let index = recent.copied().unwrap_or(anyone);
        let then = self.conversations[index as usize];
        let (author, last) = (then.author, then.steps.saturating_sub(1));
        let is_scan = self.rng.random_bool(mix.scans);
        if is_scan && author.kind == Kind::Member {
            let (read, tail) = self.room.read(&self.script, mix.scan_limit);
            return (Request::Reads(vec![read]), Ticket::Tail(tail));
        }
        let question = if is_scan && self.rng.random_bool(mix.deep) {
            let limit = if author.kind == Kind::Archive { archive::EXPORT_PAGE } else { DEEP_PAGE };
            Question::Page { limit, below: Some(self.rng.random_range(..=last)) }
        } else if is_scan {
            Question::Page { limit: mix.scan_limit, below: None }
        } else if recent.is_some() {
            self.script.question(author, last, &mut self.rng)
        } else {
            // Now and then, ask about the commit that has not been saved.
            let unsaved = then.steps == 0 || self.rng.random_ratio(1, 32);
            let step = if unsaved { then.steps } else { self.rng.random_range(..then.steps) };
            self.script.question(author, step, &mut self.rng)
        };
        let question = match question {
            // Of a member's messages, only the last has a key that is known.
            Question::Message(_) if author.kind == Kind::Member && then.last_seq > 0 => {
                Question::Post(last, then.last_seq)
            }
            Question::Message(step) if author.kind == Kind::Archive => {
                Question::Message(archive::sample(step))
            }
            Question::Page { limit, below } if author.kind == Kind::Archive => {
                Question::Page { limit, below: below.map(archive::sample) }
            }
            question => question,
        };
        let read = self.script.read(author, question);
        (Request::Reads(vec![read]), Ticket::Read { index, question, then: Then(then) })
    }

    /// Says what is wrong with a response, if anything is.
    pub fn judge(&mut self, ticket: Ticket, response: &Response, numbered: bool) -> Option<String> {
        match (ticket, response) {
            (Ticket::Commit { index, must_conflict }, response) => {
                self.settle(index, must_conflict, response)
            }
            (Ticket::Read { index, question, then: Then(then) }, Response::Reads(answers)) => {
                let now = &self.conversations[index as usize];
                // A conversation that was given up took at most its last commit with it.
                let most = match now.author == then.author {
                    true => now.steps + u32::from(now.in_flight),
                    false => then.steps + STEPS_DURING_A_READ,
                };
                let has_gone = |step| {
                    self.script.timer(then.author, step).is_some()
                        && then.fresh.is_none_or(|it| step < it.0 || it.1 <= Instant::now())
                        && answers
                            .iter()
                            .all(|answer| lacks(answer, &then.author.message_key(step)))
                };
                let fits = |steps| {
                    let expected = self.script.expect(then.author, question, steps, has_gone);
                    matches!(&answers[..], [answer] if then.accepts(&expected, answer, numbered))
                };
                (!(then.steps..=most).any(fits)).then(|| {
                    let read = self.script.read(then.author, question);
                    format!("after {} commits, {read:?} gave {answers:?}", then.steps)
                })
            }
            (Ticket::Tail(tail), Response::Reads(answers)) => {
                let is_right = self.room.accepts(&self.script, tail, answers, numbered);
                (!is_right).then(|| format!("the room's {tail:?} gave {answers:?}"))
            }
            (Ticket::Read { .. } | Ticket::Tail(_), _) => None,
        }
    }

    fn settle(&mut self, index: u32, must_conflict: bool, response: &Response) -> Option<String> {
        self.idle.push(index);
        let conversation = &mut self.conversations[index as usize];
        conversation.in_flight = false;
        match response {
            Response::Commit(Ok(receipt)) => {
                conversation.steps += 1;
                conversation.last_seq = receipt.seq;
                if conversation.author.kind == Kind::Member && receipt.seq > 0 {
                    self.room.posted(receipt.seq);
                }
                match self.recent.get_mut(self.saved % RECENT) {
                    Some(oldest) => *oldest = index,
                    None => self.recent.push(index),
                }
                self.saved += 1;
                must_conflict.then(|| format!("seq {} was saved on a false condition", receipt.seq))
            }
            Response::Commit(Err(CommitError::Conflict(reason))) => {
                (!must_conflict).then(|| format!("a commit that had to pass conflicted: {reason}"))
            }
            Response::Commit(Err(CommitError::Refused(..) | CommitError::Invalid(_))) => None,
            // Its state can no longer be known, so another takes its place.
            _ => {
                let name = SmallRng::seed_from_u64(conversation.author.name).random();
                *conversation = Conversation::new(self.script.author(name, self.rng.random()));
                None
            }
        }
    }
}

/// Whether the `answer` to a read of the message `key`, or of a page that reaches it, leaves it out.
fn lacks(answer: &Answer, key: &[u8]) -> bool {
    match answer {
        Answer::Value(found) => found.is_none(),
        Answer::Page(page) => page.entries.iter().all(|it| it.key != key),
    }
}

impl Conversation {
    fn new(author: Author) -> Self {
        Self { author, steps: 0, last_seq: 0, in_flight: false, fresh: None }
    }

    fn accepts(&self, expected: &[Expected], answer: &Answer, numbered: bool) -> bool {
        let fits = |expected: &Expected, value: &[u8], version: Seq| {
            let order = (expected.written_by + 1).cmp(&self.steps);
            expected.value == value && (!numbered || version.cmp(&self.last_seq) == order)
        };
        match (answer, expected) {
            (Answer::Value(None), []) => true,
            (Answer::Value(Some(found)), [expected]) => fits(expected, &found.value, found.version),
            (Answer::Value(_), _) => false,
            (Answer::Page(page), _) => {
                page.entries.len() == expected.len()
                    && page.entries.iter().zip(expected).all(|(found, expected)| {
                        expected.has_key(&found.key, numbered.then_some(found.version))
                            && fits(expected, &found.value, found.version)
                    })
            }
        }
    }
}
