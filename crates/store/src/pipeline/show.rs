//! Puts ordered entries into their shards' trees, each exactly once.
//!
//! That costs a few cache misses for each shard, so it is done while a batch's record is being
//! synced. But a commit that reads a shard must see all that was ordered before it, so the order
//! stage shows that one shard's entries itself. Whichever comes second skips them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use shardroot_types::SURVEYED;

use super::Pipeline;
use super::seal::parts_of;
use super::state::{Stage, Task};
use crate::env::Pool;
use crate::format::batch::{Batch, Part};
use crate::format::entry::{self, LoggedOp};
use crate::prefetch::prefetch;
use crate::{DEEDS_SHARD, Seq, ShardId};

/// The state of this many shards fits in a core's nearest cache.
pub(super) const PREFETCHED: usize = 32;

/// A batch that the trees may lack, as the order stage knows it. Once it is sealed, that takes its place
/// here, so that a large one is not in memory twice.
pub(super) type Unshown = Mutex<Arc<Batch>>;

pub(super) struct Shown {
    /// For each shard, the last `seq` that its tree was given in this run.
    seqs: Box<[Mutex<Seq>]>,
    /// See [`Pipeline::deeds_changed`].
    deeds: AtomicU64,
    /// See [`Pipeline::surveyed_changed`].
    surveyed: AtomicU64,
}

impl Shown {
    /// The trees have the commits up to `last`.
    pub fn new(shards: u32, last: Seq) -> Self {
        let seqs = (0..shards).map(|_| Mutex::new(0)).collect();
        Self { seqs, deeds: last.into(), surveyed: last.into() }
    }
}

impl Pipeline {
    /// No commit after this `seq` that a read can see has changed the deeds' shard.
    pub fn deeds_changed(&self) -> Seq {
        self.shown.deeds.load(Ordering::Acquire)
    }

    /// The same for its [`SURVEYED`] keys, in a pooled store.
    pub fn surveyed_changed(&self) -> Seq {
        self.shown.surveyed.load(Ordering::Acquire)
    }

    /// The show stage.
    pub(super) fn show_batch(self: &Arc<Self>, batch: Arc<Batch>) -> Option<Task> {
        // To the sync, which is what commits wait for.
        self.shared.env.scheduler.give_way();
        let width = self.width_for([&*batch].into_iter());
        if width <= 1 {
            self.show_parts(&batch, &batch.parts);
            return self.end_show();
        }
        let (worker, pipeline) = (self.clone(), self.clone());
        let pieces = batch.parts.len().div_ceil(PREFETCHED).max(width);
        let work = move |at| worker.show_parts(&batch, &batch.parts[parts_of(&batch, at, pieces)]);
        self.shared.env.fan_out(Pool::Commit, width, pieces, work, move |_| {
            pipeline.spawn_task(pipeline.end_show());
        });
        None
    }

    fn end_show(self: &Arc<Self>) -> Option<Task> {
        let mut state = self.state.lock();
        let _freed_unlocked = state.unshown.pop_front();
        state.free(Stage::Show);
        self.proceed(state)
    }

    fn show_parts(&self, batch: &Batch, parts: &[Part]) {
        for parts in parts.chunks(PREFETCHED) {
            self.prefetch_shards(parts.iter().map(|part| (part.shard, part.range.len())));
            parts.iter().for_each(|part| self.show(part.shard, batch.entries(part)));
        }
    }

    /// Prefetches what it takes to show each shard so many bytes.
    pub(super) fn prefetch_shards(&self, shards: impl Iterator<Item = (ShardId, usize)> + Clone) {
        for (shard, _) in shards.clone() {
            prefetch(&self.shown.seqs[shard as usize]);
            prefetch(&self.shared.trees[shard as usize]);
        }
        shards.clone().for_each(|(shard, _)| prefetch(self.shared.tree(shard)));
        shards.clone().for_each(|(shard, _)| self.shared.tree(shard).prefetch_memtable());
        shards.for_each(|(shard, len)| self.shared.tree(shard).prefetch_end(len));
    }

    /// Every earlier entry of the shard must have been shown.
    pub(super) fn show(&self, shard: ShardId, entries: &[u8]) {
        let mut shown = self.shown.seqs[shard as usize].lock();
        let (mut skipped, known) = (0, *shown);
        for entry in entry::entries(entries) {
            skipped += if entry.seq <= known { entry.size() } else { 0 };
            *shown = known.max(entry.seq);
        }
        if skipped < entries.len() {
            if shard == DEEDS_SHARD {
                self.shown.deeds.fetch_max(*shown, Ordering::Release);
                let mut ops = entry::entries(&entries[skipped..]).flat_map(entry::Entry::decoded);
                if self.shared.info.is_pooled() && ops.any(may_change_surveyed) {
                    self.shown.surveyed.fetch_max(*shown, Ordering::Release);
                }
            }
            self.shared.tree(shard).append(&self.shared.forest, &entries[skipped..]);
        }
    }

    /// Takes the entries after `last_seq` out of the shard's tree.
    pub(super) fn unshow(&self, shard: ShardId, last_seq: Seq) {
        // Not `last_seq`: a later rollback may go further back without touching this shard. Every
        // batch that stays has been written, so nothing is left to skip.
        *self.shown.seqs[shard as usize].lock() = 0;
        self.shared.tree(shard).truncate(&self.shared.forest, last_seq);
    }
}

fn may_change_surveyed(op: LoggedOp<'_>) -> bool {
    match op {
        LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => {
            key.starts_with(SURVEYED.as_bytes())
        }
        _ => true,
    }
}
