//! Compaction on request: flush each shard, merge all its runs, and remove the old files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;

use super::Maintenance;
use super::planner::Planner;
use crate::catalog::ShardState;
use crate::env::Pool;
use crate::shared::{Part, Shared};
use crate::{Error, Result, Seq, ShardId, Store};

/// How long saved commits get to reach the catalog. They take about a second at most, unless they
/// wait for their answers behind a leader that cannot confirm itself.
const CATALOG_WAIT: Duration = Duration::from_secs(10);
const CATALOG_POLL: Duration = Duration::from_millis(2);

/// What [`Store::compact`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Compacted {
    /// How many shards with data it covered.
    pub shards: u64,
    /// Bytes in their tables and logs before.
    pub bytes_before: u64,
    /// The same after.
    pub bytes_after: u64,
    /// Whatever in the store's directory may still hold deleted values, a sentence for each.
    pub held_by: Vec<String>,
}

/// A request that is not yet met.
pub(super) struct Compaction {
    /// The shards to go, and the `seq` of each one's last change.
    shards: BTreeMap<ShardId, (Seq, Stage)>,
    done: oneshot::Sender<Result<()>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Flushing,
    Merging,
}

/// What has happened to a shard.
pub(super) enum Progress {
    Flushed,
    Merged,
    Failed(Error),
}

impl Store {
    /// Removes what was deleted or overwritten before this call from the tables and logs of one
    /// shard, or of all, and waits for that. Commits and reads go on meanwhile.
    ///
    /// The store gives space back by itself. This is for when a value must be gone by a known time.
    ///
    /// If the last root was not returned, as after a crash or an expiry, observers can no longer
    /// read the one before it.
    pub fn compact(&self, shard: Option<ShardId>) -> Result<Compacted> {
        crate::store::may_wait()?;
        let (core, maintenance) = (&self.core, &self.core.maintenance);
        if let Some(shard) = shard {
            crate::commit::check_key(shard, 0, core.info.shards).map_err(Error::Invalid)?;
        }
        maintenance.wait_for_catalog(self.head().seq)?;
        let before = maintenance.sizes(shard);
        let (done, finished) = oneshot::channel();
        maintenance.start_compaction(before.iter().map(|&(shard, seq, _)| (shard, seq)), done)?;
        core.env.wait(finished).unwrap_or_else(|| Err(Error::closed()))?;
        // Once the store has closed, the commit log may be another writer's. Closing waits for
        // these guards, so none is held while this waits for a checkpoint.
        let open = || core.enter().ok_or_else(Error::closed);
        open()?.reclaimer.end_segment()?;
        self.checkpoint()?;
        // Only now, since a root may have gone unreturned meanwhile.
        if core.reclaimer.end_own_pin_before(core.published().manifest.generation) {
            self.checkpoint()?;
        }
        // Segments that wait to be reused still have their old records.
        open()?.segments.drop_reusable()?;
        open()?.reclaimer.blank_spares()?;

        let total = |sizes: &[(ShardId, Seq, u64)]| sizes.iter().map(|size| size.2).sum();
        Ok(Compacted {
            shards: before.len() as u64,
            bytes_before: total(&before),
            bytes_after: total(&maintenance.sizes(shard)),
            held_by: self.holders(),
        })
    }

    fn holders(&self) -> Vec<String> {
        let stats = self.stats();
        let history = (stats.history_bytes > 0).then(|| {
            let bytes = stats.history_bytes;
            format!("history: {bytes} bytes of past commits, until they pass its limit (--history) or a purge")
        });
        let pins = (stats.pins > 0).then(|| {
            let (pins, bytes) = (stats.pins, stats.pinned_bytes);
            format!(
                "readers: {bytes} bytes for {pins} pinned snapshots, until those readers finish"
            )
        });
        history.into_iter().chain(pins).collect()
    }
}

impl Shared {
    /// Asks `is_done` after each `gap` until it says yes, or until `patience` has passed.
    pub fn poll(
        &self,
        patience: Duration,
        gap: Duration,
        mut is_done: impl FnMut() -> Result<bool>,
    ) -> Result<bool> {
        let deadline = self.now() + patience;
        while !is_done()? {
            if self.is_closing() {
                return Err(Error::closed());
            } else if self.now() >= deadline {
                return Ok(false);
            }
            let (wake, woken) = oneshot::channel();
            self.env.spawn_after(gap, Pool::Wait, move || _ = wake.send(()));
            self.env.wait(woken).ok_or_else(Error::closed)?;
        }
        Ok(true)
    }
}

impl Maintenance {
    fn wait_for_catalog(&self, seq: Seq) -> Result<()> {
        let has_it = || Ok(self.shared.ledger.lock().catalog.position().head.seq >= seq);
        if !self.shared.poll(CATALOG_WAIT, CATALOG_POLL, has_it)? {
            return Err(Error::Unavailable(format!("seq {seq} is not confirmed yet; try again")));
        }
        Ok(())
    }

    /// Each written shard that `only` allows, with the `seq` of its last change and its size.
    fn sizes(&self, only: Option<ShardId>) -> Vec<(ShardId, Seq, u64)> {
        let catalog = self.shared.ledger.lock().catalog.clone();
        let size = |(shard, state): (ShardId, &ShardState)| {
            let last = state.logs.last().map_or(state.flushed_seq, |log| log.last_seq);
            (shard, last, state.tables.bytes() + state.logs.iter().map(|log| log.len).sum::<u64>())
        };
        let chosen = catalog.written().filter(|&(shard, _)| only.is_none_or(|only| only == shard));
        chosen.map(size).filter(|size| size.2 > 0).collect()
    }

    fn start_compaction(
        self: &Arc<Self>,
        shards: impl Iterator<Item = (ShardId, Seq)>,
        done: oneshot::Sender<Result<()>>,
    ) -> Result<()> {
        let (mut planner, now) = (self.planner.lock(), self.shared.now());
        let _open = self.enter().ok_or_else(Error::closed)?;
        self.adopt_shards(&mut planner, now);
        let shards: BTreeMap<_, _> =
            shards.map(|(shard, seq)| (shard, (seq, Stage::Flushing))).collect();
        let ids: Vec<ShardId> = shards.keys().copied().collect();
        planner.compactions.push(Compaction { shards, done });
        ids.into_iter()
            .for_each(|shard| planner.advance_compactions(shard, Progress::Flushed, now));
        planner.finish_compactions();
        self.plan(planner);
        Ok(())
    }

    /// Answers every waiting compaction: the store is closing.
    pub(crate) fn abandon_compactions(&self) {
        self.planner.lock().compactions.clear();
    }
}

impl Planner {
    /// Takes each compaction that waits for `shard` on to its next step.
    pub fn advance_compactions(&mut self, shard: ShardId, progress: Progress, now: Duration) {
        if let Progress::Failed(error) = progress {
            let waiting = self.compactions.extract_if(.., |it| it.shards.contains_key(&shard));
            return waiting.for_each(|compaction| drop(compaction.done.send(Err(error.clone()))));
        }
        for compaction in &mut self.compactions {
            let Some((seq, stage)) = compaction.shards.get_mut(&shard) else { continue };
            if *stage == Stage::Flushing && self.merges.flushed(shard) >= *seq {
                *stage = Stage::Merging;
                self.merges.forgive(shard, now);
                self.merges.request(shard, *seq, now);
            }
            match (*stage, &progress) {
                (Stage::Flushing, Progress::Flushed) => self.flushes.request(shard),
                (Stage::Merging, _) if !self.merges.owes(shard, *seq) => {
                    compaction.shards.remove(&shard);
                }
                _ => {}
            }
        }
        self.finish_compactions();
    }

    fn finish_compactions(&mut self) {
        let finished = self.compactions.extract_if(.., |compaction| compaction.shards.is_empty());
        finished.for_each(|compaction| drop(compaction.done.send(Ok(()))));
    }
}
