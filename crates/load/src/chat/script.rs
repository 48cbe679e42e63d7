//! What each commit of a conversation does, and what the conversation then holds.
//!
//! Step `n` puts message `n` in the conversation's home shard, and a small note in each of a few
//! other shards. Some workloads add a counter, edits and deletes. Keys are 24 bytes: the
//! conversation's name, a letter for the kind of key, and the step.

use std::ops::Range;

use rand::prelude::*;
use shardroot_store::{Bytes, Commit, Condition, Expect, Op, Read, Scan, Seq, ShardId, limits};

use super::shards::Shards;
use crate::Workload;

const KEY_BYTES: usize = 24;
const MESSAGE_BYTES: usize = 250;
const NOTE_BYTES: usize = 40;
/// A message is edited, if ever, this many steps after it is sent; and likewise deleted.
const EDIT_AFTER: u32 = 2;
const DELETE_AFTER: u32 = 4;
const QUEUE_DEPTH: u32 = 4;
/// Expiry runs once in this many steps.
const EXPIRE_EVERY: u32 = 8;
/// More commits than one conversation can make while one read is under way.
pub(super) const STEPS_DURING_A_READ: u32 = 1024;

type Key = [u8; KEY_BYTES];

/// The rules of one workload.
pub(crate) struct Script {
    workload: Workload,
    shards: Shards,
}

/// What sets one conversation apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Author {
    pub name: u64,
    seed: u64,
    home: ShardId,
}

/// Something to read of a conversation.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    Message(u32),
    /// A step's note, chosen by any number.
    Note(u32, usize),
    Counter,
    /// The latest messages, or the head of a queue.
    Page(usize),
}

/// An entry that a read must find.
pub(super) struct Expected {
    pub key: Key,
    pub value: Vec<u8>,
    pub written_by: u32,
}

/// The independent random choices of one step.
#[derive(Clone, Copy)]
enum Choice {
    Shards,
    Text,
    Edit,
    Note,
    Fate,
}

#[derive(PartialEq)]
enum Fate {
    Kept,
    Edited,
    Deleted,
}

impl Script {
    pub fn new(workload: Workload, shards: u32) -> Self {
        let even = matches!(workload, Workload::Even | Workload::Wide);
        Self { workload, shards: if even { Shards::even(shards) } else { Shards::zipf(shards) } }
    }

    pub(super) fn author(&self, name: u64, seed: u64) -> Author {
        // The seed itself starts the choices of step 0.
        let mut rng = SmallRng::seed_from_u64(!seed);
        let hot = self.workload == Workload::Hot && rng.random_ratio(9, 10);
        Author { name, seed, home: if hot { 0 } else { self.shards.draw(&mut rng) } }
    }

    pub(super) fn is_conditional(&self) -> bool {
        self.workload == Workload::Conditions
    }

    fn has_counter(&self) -> bool {
        matches!(self.workload, Workload::Customer | Workload::Conditions)
    }

    pub(super) fn commit(&self, author: Author, step: u32) -> Commit {
        let shards = self.shards_of(author, step);
        let mut ops = Vec::with_capacity(shards.len() + 1);
        let text = self.text(author, step, Choice::Text);
        ops.push(Op::Put { shard: author.home, key: author.message(step), value: text.into() });

        // All of a step's notes share one key and one buffer.
        let (key, notes) = (author.key(b'n', step), author.notes(step, shards.len() - 1));
        let (key, mut notes) = (Bytes::copy_from_slice(&key), Bytes::from(notes));
        for &shard in &shards[1..] {
            ops.push(Op::Put { shard, key: key.clone(), value: notes.split_to(NOTE_BYTES) });
        }
        if self.has_counter() {
            let (shard, key) = self.counter(author);
            ops.push(Op::Add { shard, key: Bytes::copy_from_slice(&key), by: 1 });
        }
        self.revise(author, step, &mut ops);
        Commit { ops, ..Commit::default() }
    }

    /// What a step does to earlier messages.
    fn revise(&self, author: Author, step: u32, ops: &mut Vec<Op>) {
        let shard = author.home;
        let due =
            |after, fate| step.checked_sub(after).filter(|&old| self.fate(author, old) == fate);
        if let Some(old) = due(EDIT_AFTER, Fate::Edited) {
            let value = self.text(author, old, Choice::Edit).into();
            ops.push(Op::Put { shard, key: author.message(old), value });
        }
        if let Some(old) = due(DELETE_AFTER, Fate::Deleted) {
            ops.push(Op::Delete { shard, key: author.message(old) });
        }
        let expired = self.kept(author, step).start..self.kept(author, step + 1).start;
        match expired.len() {
            0 => {}
            1 => ops.push(Op::Delete { shard, key: author.message(expired.start) }),
            _ => {
                let (start, end) = (author.message(0), Some(author.message(expired.end)));
                ops.push(Op::DeleteRange { shard, start, end, before_seq: None });
            }
        }
    }

    /// That the step's message is new, and that the one before has `version`, where 0 is absent.
    pub(super) fn conditions(&self, author: Author, step: u32, version: Seq) -> Vec<Condition> {
        let on = |step, expect| Condition { shard: author.home, key: author.message(step), expect };
        let previous = if version == 0 { Expect::Absent } else { Expect::Version(version) };
        vec![on(step, Expect::Absent), on(step.saturating_sub(1), previous)]
    }

    /// A question about one of the keys that `step` wrote.
    pub(super) fn question(&self, step: u32, rng: &mut SmallRng) -> Question {
        match rng.random_range(0..8) {
            0 if self.has_counter() => Question::Counter,
            1 | 2 => Question::Note(step, rng.random::<u16>().into()),
            _ => Question::Message(step),
        }
    }

    pub(super) fn read(&self, author: Author, question: Question) -> Read {
        let (shard, key) = match question {
            Question::Message(step) => (author.home, author.key(b'm', step)),
            Question::Note(step, pick) => {
                let shard = self.note(author, step, pick).map_or(author.home, |(shard, _)| shard);
                (shard, author.key(b'n', step))
            }
            Question::Counter => self.counter(author),
            Question::Page(limit) => {
                let scan = Scan::prefix(author.home, author.message(0).slice(..17)).limit(limit);
                return Read::Scan(Scan { reverse: self.workload != Workload::Queue, ..scan });
            }
        };
        Read::Get { shard, key: Bytes::copy_from_slice(&key) }
    }

    /// The right answer to `question` once `steps` commits have applied.
    pub(super) fn expect(&self, author: Author, question: Question, steps: u32) -> Vec<Expected> {
        let message = |step| self.message(author, step, steps);
        match question {
            Question::Message(step) => message(step).into_iter().collect(),
            Question::Note(step, pick) => {
                let note = self.note(author, step, pick).filter(|_| step < steps);
                let key = author.key(b'n', step);
                note.map(|(_, value)| Expected { key, value, written_by: step })
                    .into_iter()
                    .collect()
            }
            Question::Counter => {
                let (key, value) = (self.counter(author).1, steps.to_string().into_bytes());
                let last = steps.checked_sub(1);
                last.map(|written_by| Expected { key, value, written_by }).into_iter().collect()
            }
            Question::Page(limit) if self.workload == Workload::Queue => {
                self.kept(author, steps).filter_map(message).take(limit).collect()
            }
            Question::Page(limit) => {
                self.kept(author, steps).rev().filter_map(message).take(limit).collect()
            }
        }
    }

    fn message(&self, author: Author, step: u32, steps: u32) -> Option<Expected> {
        if !self.kept(author, steps).contains(&step) {
            return None;
        }
        let (text, written_by) = match self.fate(author, step) {
            Fate::Deleted if step + DELETE_AFTER < steps => return None,
            Fate::Edited if step + EDIT_AFTER < steps => (Choice::Edit, step + EDIT_AFTER),
            _ => (Choice::Text, step),
        };
        let value = self.text(author, step, text);
        Some(Expected { key: author.key(b'm', step), value, written_by })
    }

    fn note(&self, author: Author, step: u32, pick: usize) -> Option<(ShardId, Vec<u8>)> {
        let shards = self.shards_of(author, step);
        let slot = pick.checked_rem(shards.len() - 1)?;
        Some((shards[slot + 1], author.notes(step, slot + 1).split_off(slot * NOTE_BYTES)))
    }

    fn counter(&self, author: Author) -> (ShardId, Key) {
        (self.shards.draw(&mut author.rng(u32::MAX, Choice::Shards)), author.key(b'c', 0))
    }

    /// The home shard, then the shards of the step's notes.
    fn shards_of(&self, author: Author, step: u32) -> Vec<ShardId> {
        let mut rng = author.rng(step, Choice::Shards);
        let wanted = match self.workload {
            Workload::Wide if rng.random_ratio(1, 100) => self.shards.count(),
            Workload::Wide => rng.random_range(100..=500),
            Workload::Queue => 1,
            _ => rng.random_range(2..=5) - u32::from(self.has_counter()),
        };
        self.shards.distinct(author.home, wanted, &mut rng)
    }

    fn text(&self, author: Author, step: u32, choice: Choice) -> Vec<u8> {
        let mut rng = author.rng(step, choice);
        let length = match self.workload {
            // Pareto: the median is 130 bytes, the mean 270, and one in a thousand passes 10 KiB.
            Workload::Customer => (80.0 * rng.random::<f64>().powf(-0.7)).min(262_144.0) as usize,
            Workload::Big if rng.random_ratio(1, 1000) => limits::VALUE_BYTES,
            _ => MESSAGE_BYTES,
        };
        noise(rng, length)
    }

    fn fate(&self, author: Author, step: u32) -> Fate {
        if self.workload != Workload::Customer {
            return Fate::Kept;
        }
        match author.rng(step, Choice::Fate).random_range(0..20) {
            0 | 1 => Fate::Edited,
            2 => Fate::Deleted,
            _ => Fate::Kept,
        }
    }

    /// The messages that were sent and have not expired, once `steps` commits have applied.
    fn kept(&self, author: Author, steps: u32) -> Range<u32> {
        let first = match self.workload {
            Workload::Queue => steps.saturating_sub(QUEUE_DEPTH),
            Workload::Customer => {
                let keep = if author.seed.is_multiple_of(4) { EXPIRE_EVERY } else { 4096 };
                (steps - steps % EXPIRE_EVERY).saturating_sub(keep)
            }
            _ => 0,
        };
        first..steps
    }
}

impl Author {
    fn rng(self, step: u32, choice: Choice) -> SmallRng {
        SmallRng::seed_from_u64(self.seed ^ (u64::from(step) << 8 | choice as u64))
    }

    fn key(self, kind: u8, step: u32) -> Key {
        let mut key = [0; KEY_BYTES];
        let bytes = self.name.to_be_bytes().into_iter().chain(step.to_be_bytes());
        for (digits, byte) in key.as_chunks_mut().0.iter_mut().zip(bytes) {
            *digits = [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]);
        }
        key[16] = kind;
        key
    }

    fn message(self, step: u32) -> Bytes {
        Bytes::copy_from_slice(&self.key(b'm', step))
    }

    /// The values of a step's first `count` notes, end to end.
    fn notes(self, step: u32, count: usize) -> Vec<u8> {
        noise(self.rng(step, Choice::Note), count * NOTE_BYTES)
    }
}

/// Bytes that do not compress.
fn noise(mut rng: SmallRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}
