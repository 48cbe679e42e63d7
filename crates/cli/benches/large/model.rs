//! What a forged shard holds, as pure functions, so that any old key can be checked.
//!
//! A shard's conversations take turns, in a new order each round, and post a burst of messages in
//! each turn. A message comes with a note of 40 bytes, and moves its conversation's counter. A turn
//! is one commit, so turn `t` has version `t + 1`. A shard holds all turns before some point.

use std::time::Duration;

use rand::prelude::*;
use serde::{Deserialize, Serialize};
use shardroot_store::{Commit, Seq};

/// The messages of a turn.
pub const BURST: u64 = 4;

/// The `seq` of a forged store, which is above every id in it.
pub const FORGED_SEQ: Seq = 100_000_000_000;

/// How messages are numbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Ids {
    /// Across conversations, as `append` does it
    Rising,
    /// By a count in each conversation
    Counted,
}

/// The two kinds of key that a message makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Message,
    Note,
}

/// The rules by which all shards were filled.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Model {
    pub ids: Ids,
    /// The conversations in a shard, and so the turns in a round. It is a power of two.
    pub chats: u64,
}

/// Which forged versions retention may delete, and when.
#[derive(Clone, Copy)]
pub struct Expiry {
    /// The age in the rules.
    pub after: Duration,
    /// The versions up to this come of age evenly, from the start until `span` has passed.
    pub last: Seq,
    pub span: Duration,
}

fn mix(seed: u64) -> u64 {
    SmallRng::seed_from_u64(seed).random()
}

impl Model {
    /// For shards of `bytes` on average. A conversation then has some 300 messages.
    pub fn new(ids: Ids, bytes: u64) -> Self {
        Self { ids, chats: 1 << (bytes / 100_000).max(1).ilog2() }
    }

    /// The turn in which a conversation posts its message `n`.
    pub fn turn(self, chat: u64, n: u64) -> u64 {
        let draw = mix(n / BURST);
        n / BURST * self.chats + chat.wrapping_mul(draw >> 32 | 1).wrapping_add(draw) % self.chats
    }

    /// A conversation's messages, in a shard that holds so many `turns`.
    pub fn count(self, chat: u64, turns: u64) -> u64 {
        let whole = turns / self.chats * BURST;
        whole + if self.turn(chat, whole) < turns { BURST } else { 0 }
    }

    /// The id of message `n`. If ids rise, only a forged message has this one.
    pub fn id(self, chat: u64, n: u64) -> u64 {
        match self.ids {
            Ids::Rising => (self.turn(chat, n) * BURST + n % BURST) * 4096,
            Ids::Counted => mix(!chat) % 1_000_000_000 + n,
        }
    }

    /// Every turn's commit to shard 0, in order and without end.
    pub fn commits(self) -> impl Iterator<Item = Commit> {
        (0..).step_by(BURST as usize).flat_map(move |first| {
            let mut chats = Vec::from_iter(0..self.chats);
            chats.sort_by_cached_key(|&chat| self.turn(chat, first));
            chats.into_iter().map(move |chat| {
                let mut commit = Commit::new().put(0, counter(chat), (first + BURST).to_string());
                for (n, kind) in (first..first + BURST).flat_map(|n| Kind::ALL.map(|it| (n, it))) {
                    commit =
                        commit.put(0, kind.key(chat, self.id(chat, n)), kind.value(0, chat, n));
                }
                commit
            })
        })
    }
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Message, Self::Note];

    pub fn prefix(self, chat: u64) -> String {
        match self {
            Self::Message => format!("c/{chat:07}/m/"),
            Self::Note => format!("f/{chat:07}/"),
        }
    }

    /// One rule has a floor, and the other deletes a range.
    pub fn pattern(self) -> &'static str {
        match self {
            Self::Message => "c/*/m/",
            Self::Note => "f/",
        }
    }

    pub fn key(self, chat: u64, id: u64) -> Vec<u8> {
        shardroot_store::appended_key(self.prefix(chat).as_bytes(), id)
    }

    /// Sized as in `bench --workload customer`, and as incompressible. Forged values have a `salt`
    /// of 0, since all shards share their bytes.
    pub fn value(self, salt: u64, chat: u64, n: u64) -> Vec<u8> {
        let mut rng = SmallRng::seed_from_u64(mix(salt << 33 | chat << 1 | self as u64) ^ n);
        let len = match self {
            Self::Message => (80.0 * rng.random::<f64>().powf(-0.7)).min(262_144.0) as usize,
            Self::Note => 40,
        };
        let mut value = vec![0; len];
        rng.fill_bytes(&mut value);
        value
    }
}

pub fn counter(chat: u64) -> String {
    format!("u/{chat:07}/unread")
}

impl Expiry {
    /// A rule has 64 passes in the length of its age, so a real one has a pass an hour. This has eight
    /// in a run of `span`, which together take the four oldest rounds: about 5% of the store.
    pub fn over(span: Duration, model: Model) -> Self {
        Self { after: (8 * span).max(Duration::from_mins(10)), last: 4 * model.chats, span }
    }

    /// The last version that may have been deleted once so much time has `passed`. An eighth of
    /// them are due at the start.
    pub fn due(self, passed: Duration) -> Seq {
        let share = (1.0 + 7.0 * passed.div_duration_f64(self.span).min(1.0)) / 8.0;
        if passed < self.after { (self.last as f64 * share) as Seq } else { Seq::MAX }
    }
}
