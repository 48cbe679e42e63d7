//! When a group first got a dump. The dump's timers count from then, so no later load starts them again.
//!
//! The record is the own key `dDUMP` of the group's position, and has a time on its copy's clock. So it
//! moves with the group, outlives an erasure, and shows nowhere.

use std::time::Duration;

use bytes::Bytes;
use shardroot_types::timers::Skew;
use shardroot_types::{Blank, Commit, Expect, Fill, Op, Page, Result, Scan};

use crate::Position;
use crate::keys::{self, Copy};

const KIND: u8 = b'd';
/// A position keeps so many. They count toward no quota.
const MOST: usize = 1024;

/// The record of one dump.
pub struct FirstLoad {
    copy: Copy,
    prefix: Bytes,
    key: Bytes,
}

impl FirstLoad {
    /// That of the `dump` with this digest, for the group at `position`.
    pub fn new(copy: Copy, position: Position, dump: u128) -> Self {
        let prefix = copy.own_key(position, &[], &[KIND]);
        Self { copy, key: [&prefix, format!("{dump:032x}").as_bytes()].concat().into(), prefix }
    }

    /// All of its position's.
    pub fn scan(&self) -> Scan {
        Scan::prefix(self.copy.first_shard, self.prefix.clone()).limit(2 * MOST)
    }

    /// Its time, if it is among `all` of those.
    pub fn time_in(&self, all: &Page) -> Result<Option<u64>> {
        let found = all.entries.iter().find(|it| it.key == self.key);
        found.map(|it| keys::hex(&it.value).ok_or_else(super::unreadable)).transpose()
    }

    /// The commit that saves it with the present time, and ends the oldest if `all` are too many.
    pub fn save(&self, mut all: Page) -> Commit {
        let (shard, key) = (self.copy.first_shard, self.key.clone());
        let now = Blank::of_value(0, Fill::Deadline(Duration::ZERO, Skew::key(self.copy.number)));
        let commit = Commit::new().when(shard, key.clone(), Expect::Absent);
        let put = Op::PutWith { shard, key, value: Bytes::new(), blanks: [now].into() };
        all.entries.sort_by_key(|it| std::cmp::Reverse(it.version));
        let oldest = all.entries.into_iter().skip(MOST - 1);
        oldest.fold(commit.op(put), |commit, it| commit.delete(shard, it.key))
    }
}
