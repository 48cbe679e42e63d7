//! What moves between pooled stores ask of history.
//!
//! At its target, a move must not push other groups' commits out. At its source, the mover must be able
//! to read each commit, even if the disk is full or a purge is running. But one that falls behind must
//! not fill that disk, so it loses its history, and its move with it.

use std::collections::BTreeMap;
use std::time::Duration;

use shardroot_types::COPIED;

use super::Reclaimer;
use crate::tree::{Lookup, Reach};
use crate::{DEEDS_SHARD, Item, Scan, Seq};

/// A mover that has not read for so long has no more kept for it.
const PATIENCE: Duration = Duration::from_secs(10);

/// By the number of a copy: the last commit that its mover needs no more, and when it said so.
pub(super) type Movers = BTreeMap<u32, (Seq, Duration)>;

impl Reclaimer {
    pub fn keep_for_mover(&self, copy: u32, after: Seq) {
        self.movers.lock().insert(copy, (after, self.shared.now()));
    }

    /// The last commit that no mover needs.
    pub(super) fn read_by_movers(&self) -> Seq {
        let (now, mut movers) = (self.shared.now(), self.movers.lock());
        movers.retain(|_, (_, at)| now < *at + PATIENCE);
        movers.values().map(|(after, _)| *after).min().unwrap_or(Seq::MAX)
    }

    /// The most history that is kept only because a mover or a follower has yet to read it.
    pub(super) fn most_unread(&self) -> u64 {
        let level = self.shared.space.level();
        if level.is_low() { level.floor().bytes / 2 } else { level.total().bytes / 10 }
    }

    /// For each move to this store, its last commit and the bytes that it has logged. They are keys, so
    /// every replica knows them, after a restart too. One that cannot be read counts for nothing.
    pub(super) fn copied(&self) -> Vec<(Seq, u64)> {
        let (shared, scan) = (&self.shared, Scan::prefix(DEEDS_SHARD, COPIED));
        let count =
            |item: &Item| Some((item.version, str::from_utf8(&item.value).ok()?.parse().ok()?));
        if !shared.info.is_pooled() {
            return Vec::new();
        }
        loop {
            let at = shared.visible.load().seq;
            match shared.tree(DEEDS_SHARD).scan(&shared.forest, &scan, at, Reach::Disk) {
                Ok(Lookup::Found(page)) => return page.entries.iter().filter_map(count).collect(),
                Ok(Lookup::Gone) if shared.visible.load().seq > at => {}
                _ => return Vec::new(),
            }
        }
    }
}
