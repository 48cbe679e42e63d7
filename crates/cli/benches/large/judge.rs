//! Says whether an answer could be right, from what was forged and what has been saved since.

use std::ops::RangeInclusive;
use std::time::Instant;

use shardroot_store::{Item, Seq, ShardId, Versioned};

use crate::model::{Expiry, FORGED_SEQ, Ids, Kind, Model};

/// The messages that a scan asks for.
pub const PAGE: usize = 20;

/// What the store held when it was forged.
pub struct Truth {
    pub model: Model,
    /// By shard.
    pub turns: Vec<u64>,
    pub expiry: Option<Expiry>,
    /// No store had begun to age before this.
    pub forged: Instant,
}

/// A conversation. Its messages are in its home, and its new notes and its counter elsewhere.
#[derive(Clone, Copy, Debug)]
pub struct Chat {
    pub home: ShardId,
    pub number: u64,
}

/// One conversation's keys of one kind. No other conversation adds to them.
#[derive(Clone, Copy, Debug)]
pub struct Series {
    pub kind: Kind,
    pub shard: ShardId,
    pub number: u64,
    /// How many were forged.
    pub forged: u64,
}

impl Series {
    /// The value of its key `n`. New ones differ from shard to shard.
    pub fn value(self, n: u64) -> Vec<u8> {
        let salt = if n < self.forged { 0 } else { 1 + u64::from(self.shard) };
        self.kind.value(salt, self.number, n)
    }
}

impl Truth {
    fn shard_past(&self, chat: Chat, gap: u64) -> (ShardId, u64) {
        let shard = (u64::from(chat.home) + gap) as usize % self.turns.len();
        (shard as ShardId, self.model.count(chat.number, self.turns[shard]))
    }

    pub fn series(&self, chat: Chat, kind: Kind) -> Series {
        let gap = if kind == Kind::Message { 0 } else { 7 + 3 * chat.number };
        let (shard, forged) = self.shard_past(chat, gap);
        Series { kind, shard, number: chat.number, forged }
    }

    /// The shard of a conversation's counter, and its forged value.
    pub fn counter(&self, chat: Chat) -> (ShardId, u64) {
        self.shard_past(chat, 1 + chat.number)
    }

    fn may_have_expired(&self, series: Series, n: u64) -> bool {
        let due = self.expiry.map_or(0, |it| it.due(self.forged.elapsed()));
        self.versions(series, n).start() <= &due
    }

    fn versions(&self, series: Series, n: u64) -> RangeInclusive<Seq> {
        let forged = self.model.turn(series.number, n) + 1;
        if n < series.forged { forged..=forged } else { FORGED_SEQ + 1..=Seq::MAX }
    }

    /// Judges a get of key `n`, which has been saved.
    pub fn allows_value(&self, series: Series, n: u64, found: Option<&Versioned>) -> bool {
        match found {
            Some(it) => {
                it.value == series.value(n) && self.versions(series, n).contains(&it.version)
            }
            None => self.may_have_expired(series, n),
        }
    }

    /// Judges a scan of the latest keys, if there were `count` in all.
    pub fn allows_page(&self, series: Series, count: u64, found: &[Item]) -> bool {
        let is_right = |(item, n): (&Item, u64)| {
            let is_appended = self.model.ids == Ids::Rising && n >= series.forged;
            let id = if is_appended { item.version } else { self.model.id(series.number, n) };
            item.value == series.value(n)
                && item.key == series.kind.key(series.number, id)
                && self.versions(series, n).contains(&item.version)
        };
        let is_whole = match count.checked_sub(found.len() as u64) {
            None => false,
            Some(_) if found.len() >= PAGE => found.len() == PAGE,
            Some(left) => left == 0 || self.may_have_expired(series, left - 1),
        };
        is_whole && found.iter().zip((0..count).rev()).all(is_right)
    }
}
