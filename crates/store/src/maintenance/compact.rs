//! Compaction on request: flush each shard, merge all its runs, and remove the old files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;

use super::Maintenance;
use super::planner::Planner;
use crate::shared::Part;
use crate::{Error, Result, Seq, ShardId};

/// How long saved commits get to reach the catalog. They take about a second at most, unless they
/// wait for their answers behind a leader that cannot confirm itself.
const CATALOG_WAIT: Duration = Duration::from_secs(10);
const CATALOG_POLL: Duration = Duration::from_millis(2);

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

impl Maintenance {
    /// Until it has the commits up to `seq`, and the orders to compact that are saved now.
    pub fn wait_for_catalog(&self, seq: Seq) -> Result<()> {
        let index = self.shared.ledger.lock().last_compaction;
        let has_it = || {
            let position = *self.shared.ledger.lock().catalog.position();
            Ok(position.head.seq >= seq && position.index >= index)
        };
        if !self.shared.poll(CATALOG_WAIT, CATALOG_POLL, has_it)? {
            return Err(Error::Unavailable(format!("seq {seq} is not confirmed yet; try again")));
        }
        Ok(())
    }

    /// Lets the catalog take in the roots that have just been returned. A callback that blocks can outlast this.
    pub fn wait_for_answers(&self) -> Result<()> {
        let answering = || self.shared.ledger.lock().answering;
        let Some(batch) = answering() else { return Ok(()) };
        self.shared.poll(CATALOG_WAIT, CATALOG_POLL, || Ok(answering() != Some(batch))).map(drop)
    }

    pub fn start_compaction(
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
