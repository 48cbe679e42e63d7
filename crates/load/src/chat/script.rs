//! What each commit of a conversation does.
//!
//! Step `n` puts message `n` in the conversation's home shard, and a small note in each of a few
//! other shards. Some workloads add a counter, a feed, edits and deletes.

use std::ops::Range;

use rand::prelude::*;
use shardroot_store::{Bytes, Commit, Condition, Expect, Op, Seq, ShardId, limits};

use super::author::{self, Author, Choice, Key, NOTE_BYTES, PREFIX_BYTES, noise};
use super::shards::Shards;
use crate::workload::{Kind, Revisions, Sizes, Traits};

/// The shard of the room, and of hot conversations.
pub(super) const HOT_SHARD: ShardId = 0;
const MESSAGE_BYTES: usize = 250;
const QUEUE_DEPTH: u32 = 4;
/// Expiry runs once in this many steps.
const EXPIRE_EVERY: u32 = 8;

/// The rules of one workload.
pub(crate) struct Script {
    pub(super) traits: Traits,
    shards: Shards,
    /// The prefix that members append to.
    pub(super) room: Bytes,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Edited,
    Deleted,
}

impl Script {
    pub fn new(traits: Traits, shards: u32, room: u64) -> Self {
        let shards = if traits.even { Shards::even(shards) } else { Shards::zipf(shards) };
        let room = Bytes::copy_from_slice(&author::key(room, b'r', 0)[..PREFIX_BYTES]);
        Self { traits, shards, room }
    }

    pub(super) fn author(&self, name: u64, seed: u64) -> Author {
        // The seed itself starts the choices of step 0.
        let mut rng = SmallRng::seed_from_u64(!seed);
        let unusual = self.traits.unusual.iter().find(|&&(_, share)| rng.random_bool(share));
        let kind = unusual.map_or(Kind::Plain, |&(kind, _)| kind);
        let hot = kind == Kind::Member || rng.random_bool(self.traits.hot);
        Author { name, seed, kind, home: if hot { HOT_SHARD } else { self.shards.draw(&mut rng) } }
    }

    pub(super) fn commit(&self, author: Author, step: u32) -> Commit {
        let (shard, shards) = (author.home, self.shards_of(author, step));
        let mut ops = Vec::with_capacity(shards.len() + 3);
        match author.kind {
            Kind::Member => {
                let value = self.post(author.seed, step).into();
                ops.push(Op::Append { shard, prefix: self.room.clone(), value });
            }
            Kind::Archive => self.archive(author, step, &mut ops),
            _ => {
                let value = self.text(author.rng(step, Choice::Text)).into();
                ops.push(Op::Put { shard, key: author.message(step), value });
                ops.extend(self.timer(author, step).and_then(|after| ops[0].expiry(after)));
            }
        }

        // All of a step's notes share one key and one buffer.
        let (key, notes) = (author.key(b'n', step), author.notes(step, shards.len() - 1));
        let (key, mut notes) = (Bytes::copy_from_slice(&key), Bytes::from(notes));
        for &shard in &shards[1..] {
            ops.push(Op::Put { shard, key: key.clone(), value: notes.split_to(NOTE_BYTES) });
        }
        if self.traits.counters {
            let (shard, key) = self.counter(author);
            ops.push(Op::Add { shard, key: Bytes::copy_from_slice(&key), by: 1 });
            if self.has_feed(author) {
                let value = author.news(step).into();
                ops.push(Op::Append { shard, prefix: author.prefix(b'f'), value });
            }
        }
        self.revise(author, step, &mut ops);
        Commit { ops, ..Commit::default() }
    }

    /// The length of the timer on the message of `step`, if it has one.
    pub(super) fn timer(&self, author: Author, step: u32) -> Option<std::time::Duration> {
        self.traits.expire_after.filter(|_| (author.seed ^ u64::from(step)).is_multiple_of(2))
    }

    /// What a step does to earlier messages.
    fn revise(&self, author: Author, step: u32, ops: &mut Vec<Op>) {
        let (shard, kept) = (author.home, self.kept(author, step));
        let due = |fate| {
            let (times, plus) = self.delay(fate);
            let old = step.checked_sub(plus)? / times;
            (kept.contains(&old) && self.fate(author, old) == Some((fate, step))).then_some(old)
        };
        if let Some(old) = due(Fate::Edited) {
            let value = self.text(author.rng(old, Choice::Edit)).into();
            ops.push(Op::Put { shard, key: author.message(old), value });
        }
        if let Some(old) = due(Fate::Deleted) {
            ops.push(Op::Delete { shard, key: author.message(old) });
        }
        let expired = kept.start..self.kept(author, step + 1).start;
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

    /// The counter's shard, which is the feed's too, and its key.
    pub(super) fn counter(&self, author: Author) -> (ShardId, Key) {
        (self.shards.draw(&mut author.rng(u32::MAX, Choice::Shards)), author.key(b'c', 0))
    }

    pub(super) fn has_feed(&self, author: Author) -> bool {
        self.traits.feeds && author.seed & 4 == 0
    }

    /// The home shard, then the shards of the step's notes.
    pub(super) fn shards_of(&self, author: Author, step: u32) -> Vec<ShardId> {
        let mut rng = author.rng(step, Choice::Shards);
        let wanted = match rng.random_bool(self.traits.wide) {
            true if rng.random_ratio(1, 100) => self.shards.count(),
            true => rng.random_range(100..=500),
            false if author.kind == Kind::Queue => 1,
            false => rng.random_range(2..=5) - u32::from(self.traits.counters),
        };
        self.shards.distinct(author.home, wanted, &mut rng)
    }

    pub(super) fn text(&self, mut rng: SmallRng) -> Vec<u8> {
        let length = match self.traits.sizes {
            // Pareto: the median is 130 bytes, the mean 270, and one in a thousand passes 10 KiB.
            Sizes::HeavyTailed => (80.0 * rng.random::<f64>().powf(-0.7)).min(262_144.0) as usize,
            Sizes::SomeHuge if rng.random_ratio(1, 1000) => limits::VALUE_BYTES,
            _ => MESSAGE_BYTES,
        };
        noise(rng, length)
    }

    /// A message in the room. It begins with what made it, so that any lane can check it.
    pub(super) fn post(&self, seed: u64, step: u32) -> Vec<u8> {
        let mut text = self.text(Choice::Text.rng(seed, step));
        text[..8].copy_from_slice(&seed.to_le_bytes());
        text[8..12].copy_from_slice(&step.to_le_bytes());
        text
    }

    pub(super) fn is_post(&self, value: &[u8]) -> bool {
        let made = value.split_first_chunk().and_then(|(seed, rest)| {
            Some(self.post(u64::from_le_bytes(*seed), u32::from_le_bytes(*rest.first_chunk()?)))
        });
        made.is_some_and(|made| made == value)
    }

    /// What befalls the message of `step`, if anything, and at which step.
    pub(super) fn fate(&self, author: Author, step: u32) -> Option<(Fate, u32)> {
        let one_in = match self.traits.revisions {
            Revisions::None => return None,
            Revisions::Recent => 20,
            Revisions::Old => 4,
        };
        let fate = match author.rng(step, Choice::Fate).random_range(0..one_in) {
            0 | 1 => Fate::Edited,
            2 => Fate::Deleted,
            _ => return None,
        };
        let (times, plus) = self.delay(fate);
        Some((fate, step * times + plus))
    }

    /// Message `n` meets its fate at step `n` times the first number, plus the second.
    fn delay(&self, fate: Fate) -> (u32, u32) {
        let old = self.traits.revisions == Revisions::Old;
        match fate {
            Fate::Edited => (if old { 2 } else { 1 }, 2),
            Fate::Deleted => (if old { 3 } else { 1 }, 4),
        }
    }

    /// The messages that were put and have not expired, once `steps` commits have applied.
    pub(super) fn kept(&self, author: Author, steps: u32) -> Range<u32> {
        let first = match author.kind {
            Kind::Member | Kind::Archive => return 0..0,
            Kind::Queue => steps.saturating_sub(QUEUE_DEPTH),
            Kind::Plain if self.traits.revisions != Revisions::None => {
                let keep = if author.seed.is_multiple_of(4) { EXPIRE_EVERY } else { 4096 };
                (steps - steps % EXPIRE_EVERY).saturating_sub(keep)
            }
            _ => 0,
        };
        first..steps
    }
}
