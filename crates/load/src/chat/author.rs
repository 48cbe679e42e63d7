//! One conversation's keys and random choices.
//!
//! Keys are 24 bytes: the conversation's name, a letter for the kind of key, and an id.

use std::ops::Range;

use rand::prelude::*;
use shardroot_store::{Bytes, ShardId};

use crate::workload::Kind;

const KEY_BYTES: usize = 24;
/// The name and the letter.
pub(super) const PREFIX_BYTES: usize = 17;
pub(super) const NOTE_BYTES: usize = 40;

pub(super) type Key = [u8; KEY_BYTES];

/// What sets one conversation apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Author {
    pub name: u64,
    pub seed: u64,
    pub home: ShardId,
    pub kind: Kind,
}

/// The independent random choices of one step.
#[derive(Clone, Copy)]
pub(super) enum Choice {
    Shards,
    Text,
    Edit,
    Note,
    Fate,
    Feed,
}

impl Choice {
    pub fn rng(self, seed: u64, step: u32) -> SmallRng {
        SmallRng::seed_from_u64(seed ^ (u64::from(step) << 8 | self as u64))
    }
}

impl Author {
    pub fn rng(self, step: u32, choice: Choice) -> SmallRng {
        choice.rng(self.seed, step)
    }

    pub fn key(self, letter: u8, id: u32) -> Key {
        key(self.name, letter, id)
    }

    pub fn prefix(self, letter: u8) -> Bytes {
        Bytes::copy_from_slice(&self.key(letter, 0)[..PREFIX_BYTES])
    }

    pub fn message_key(self, step: u32) -> Key {
        let id = match self.kind {
            Kind::Import => !step,
            // A key has no room for the id's top four bits.
            Kind::Scattered => step.reverse_bits() >> 4,
            _ => step,
        };
        self.key(b'm', id)
    }

    pub fn message(self, step: u32) -> Bytes {
        Bytes::copy_from_slice(&self.message_key(step))
    }

    /// The steps in `kept` in the order that a page gives them: a queue's from its head, and any
    /// other's by falling id, from just below that of step `below`.
    pub fn paged(self, kept: Range<u32>, below: Option<u32>) -> Box<dyn Iterator<Item = u32>> {
        match self.kind {
            Kind::Queue => Box::new(kept),
            Kind::Import => Box::new(below.map_or(0, |step| step + 1)..kept.end),
            Kind::Scattered => {
                // Among numbers of so many bits, a step's rank by id is the step backward.
                let unused = (kept.end | below.unwrap_or(0) | 1).leading_zeros();
                let flip = move |number: u32| number.reverse_bits() >> unused;
                let ranks = 0..below.map_or(1 << (u32::BITS - unused), flip);
                Box::new(ranks.rev().map(flip).filter(move |step| kept.contains(step)))
            }
            _ => Box::new((kept.start..kept.end.min(below.unwrap_or(u32::MAX))).rev()),
        }
    }

    /// The values of a step's first `count` notes, end to end.
    pub fn notes(self, step: u32, count: usize) -> Vec<u8> {
        noise(self.rng(step, Choice::Note), count * NOTE_BYTES)
    }

    /// What a step appends to the feed.
    pub fn news(self, step: u32) -> Vec<u8> {
        noise(self.rng(step, Choice::Feed), NOTE_BYTES)
    }
}

pub(super) fn key(name: u64, letter: u8, id: u32) -> Key {
    let mut key = [0; KEY_BYTES];
    let bytes = name.to_be_bytes().into_iter().chain(id.to_be_bytes());
    for (digits, byte) in key.as_chunks_mut().0.iter_mut().zip(bytes) {
        *digits = [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]);
    }
    key[PREFIX_BYTES - 1] = letter;
    key
}

/// Bytes that do not compress.
pub(super) fn noise(mut rng: SmallRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}
