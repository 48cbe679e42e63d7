//! The room that every lane's members post to, and whose tail they all read.
//!
//! The store decides the order of posts, so a page has no one right answer. But each post can be
//! checked by itself, and a lane knows where its own must be.

use std::collections::VecDeque;

use shardroot_store::{Answer, Item, Read, Seq};

use super::questions::{is_appended, last};
use super::script::{HOT_SHARD, Script};

/// How many of its own posts a lane remembers.
const REMEMBERED: usize = 1 << 16;

/// The `seq` of one lane's latest saved posts, in order.
#[derive(Default)]
pub(super) struct Room(VecDeque<Seq>);

/// A read of the room's last posts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tail {
    limit: usize,
    /// The lane's last post that was saved when the read left, or 0.
    newest: Seq,
}

impl Room {
    pub fn posted(&mut self, seq: Seq) {
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        let earlier = self.0.iter().rposition(|&other| other < seq);
        self.0.insert(earlier.map_or(0, |at| at + 1), seq);
    }

    pub fn read(&self, script: &Script, limit: usize) -> (Read, Tail) {
        let tail = Tail { limit, newest: self.0.back().copied().unwrap_or(0) };
        (Read::Scan(last(HOT_SHARD, script.room.clone(), limit)), tail)
    }

    pub fn accepts(&self, script: &Script, tail: Tail, answers: &[Answer], numbered: bool) -> bool {
        let [Answer::Page(page)] = answers else { return false };
        let is_post = |item: &Item| {
            is_appended(&script.room, &item.key, numbered.then_some(item.version))
                && script.is_post(&item.value)
        };
        page.entries.len() <= tail.limit
            && page.entries.is_sorted_by(|a, b| a.key > b.key)
            && page.entries.iter().all(is_post)
            && (!numbered || self.misses_none(tail, &page.entries))
    }

    /// Whether `page` is recent enough, and has each of this lane's posts that falls within it.
    fn misses_none(&self, tail: Tail, page: &[Item]) -> bool {
        let newest = page.first().map_or(0, |item| item.version);
        let oldest = page.get(tail.limit - 1).map_or(0, |item| item.version);
        let own = self.0.range(self.0.partition_point(|&seq| seq < oldest)..);
        let is_shown = |&seq: &Seq| page.iter().any(|item| item.version == seq);
        newest >= tail.newest && own.take_while(|&&seq| seq <= newest).all(is_shown)
    }
}
