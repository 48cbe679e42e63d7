//! Compaction on request and purges: the order in which the parts take their steps.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_channel::oneshot;
use shardroot_tree::retention::RULES_SHARD;

use super::{Store, may_wait};
use crate::disk::Mode;
use crate::format::{Dir, Name, purge_mark};
use crate::shared::Part;
use crate::{Error, Result, Seq, ShardId};

/// How long the log gets to leave its segment. Under load it fills one, and otherwise it pauses.
const ROLL_WAIT: Duration = Duration::from_secs(30);
/// How long readers get to let go of their pins. One that follows the node does so at once.
const PIN_WAIT: Duration = Duration::from_secs(2);
const ROLL_POLL: Duration = Duration::from_millis(2);
const PIN_POLL: Duration = Duration::from_millis(100);
/// How long the rules' shard gets to pause between its flushes.
const FLUSH_WAIT: Duration = Duration::from_secs(60);
const FLUSH_POLL: Duration = Duration::from_millis(10);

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

impl Store {
    /// Removes what was deleted or overwritten before this call from the tables and logs of one
    /// shard, or of all, and waits for that. Commits and reads go on meanwhile.
    ///
    /// The store gives space back by itself. This is for when a value must be gone by a known time.
    ///
    /// If the last root was not returned, as after a crash or an expiry, observers can no longer
    /// read the one before it.
    pub fn compact(&self, shard: Option<ShardId>) -> Result<Compacted> {
        may_wait()?;
        let (core, maintenance) = (&self.core, &self.core.maintenance);
        if let Some(shard) = shard {
            crate::commit::check_key(shard, 0, core.info.shards).map_err(Error::Invalid)?;
        }
        maintenance.wait_for_catalog(self.head().seq)?;
        let before = maintenance.sizes(shard);
        core.pipeline.state.lock().recent.was_compacted |= self.is_replica() && !before.is_empty();
        let (done, finished) = oneshot::channel();
        maintenance.start_compaction(before.iter().map(|&(shard, seq, _)| (shard, seq)), done)?;
        core.env.wait(finished).unwrap_or_else(|| Err(Error::closed()))?;
        // Once the store has closed, the commit log may be another writer's. Closing waits for
        // these guards, so none is held while this waits for a checkpoint.
        let open = || core.enter().ok_or_else(Error::closed);
        open()?.reclaimer.end_segment()?;
        // Outdated pages have the first and last keys of the tables that have gone.
        if !before.is_empty() {
            core.checkpointer.renew_pages();
        }
        self.checkpoint()?;
        // Only now, since a root may have gone unreturned meanwhile.
        if core.reclaimer.end_own_pin_before(core.published().manifest.generation) {
            self.checkpoint()?;
        }
        // Segments that wait to be reused still have their old records.
        open()?.segments.drop_reusable()?;
        open()?.reclaimer.blank_spares()?;
        // Only now may a full disk have room for it.
        if self.was_compacted() {
            let _open = open()?;
            if !self.has_compaction_mark()? {
                core.files.open(Name::Compacted, Mode::Create)?;
            }
            core.files.sync_dir(Dir::Top)?;
        }

        let total = |sizes: &[(ShardId, Seq, u64)]| sizes.iter().map(|size| size.2).sum();
        Ok(Compacted {
            shards: before.len() as u64,
            bytes_before: total(&before),
            bytes_after: total(&maintenance.sizes(shard)),
            held_by: self.holders(),
        })
    }

    /// Whether this replica has been asked to [`compact`](Self::compact). That is no entry, so a peer
    /// that replayed its log would get back the deleted values, and keep them.
    #[doc(hidden)]
    pub fn was_compacted(&self) -> bool {
        self.core.pipeline.state.lock().recent.was_compacted
    }

    /// Has [`was_compacted`](Self::was_compacted) cover earlier openings too. It reads the disk.
    #[doc(hidden)]
    pub fn recall_compactions(&self) -> Result<()> {
        let has_mark = self.has_compaction_mark()?;
        self.core.pipeline.state.lock().recent.was_compacted |= has_mark;
        Ok(())
    }

    fn has_compaction_mark(&self) -> Result<bool> {
        Ok(self.core.files.list(Dir::Top)?.contains(&Name::Compacted))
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

    /// Whether a [`purge`](Self::purge) is running. A reader that can should let go of its pin meanwhile.
    pub fn is_purging(&self) -> bool {
        self.core.reclaimer.is_purging()
    }

    /// As [`compact`](Self::compact), and then ends all shards' history, so that no file of this
    /// directory has what was deleted before the call. If `held_by` names anything, end that and
    /// purge again.
    ///
    /// Feeds that are behind get `too_old`, and so does the next backup's history. Backups that
    /// were made keep what they have.
    pub fn purge(&self, shard: Option<ShardId>) -> Result<Compacted> {
        let core = &self.core;
        let _purging = core.reclaimer.begin_purge();
        let compacted = self.compact(shard)?;
        self.forget_deleted_loads(shard)?;
        core.checkpointer.renew_pages();
        // No guard is held while this waits, since closing waits for them.
        let open = || core.reclaimer.enter().ok_or_else(Error::closed);
        let first_clean = open()?.blank_ahead()?;
        if !core.poll(ROLL_WAIT, ROLL_POLL, || open()?.reach_segment(first_clean))? {
            let why = "the commit log has neither paused nor filled its segment: purge again";
            return Err(Error::Unavailable(why.into()));
        }
        self.checkpoint()?;
        let generation = core.published().manifest.generation;
        core.reclaimer.end_own_pin_before(generation);
        let mut held_by = Vec::new();
        core.poll(PIN_WAIT, PIN_POLL, || {
            held_by = open()?.remove_before(first_clean, generation)?;
            Ok(held_by.is_empty())
        })?;
        let first_index = open()?.shared().first_index.load(Ordering::SeqCst);
        core.pipeline.state.lock().recent.purge(first_index);
        if held_by.is_empty() {
            let _open = open()?;
            purge_mark::write(&core.files, (core.env.random)())?;
        }
        Ok(Compacted { held_by, ..compacted })
    }

    /// Narrows each loaded range of `only`, or of all shards, to the keys that it still has.
    fn forget_deleted_loads(&self, only: Option<ShardId>) -> Result<()> {
        let (core, maintenance) = (&self.core, &self.core.maintenance);
        let tree = core.tree(RULES_SHARD);
        let is_chosen = |shard| only.is_none_or(|only| only == shard);
        let open = || maintenance.enter().ok_or_else(Error::closed);
        let logged = tree.expiry(&open()?.shared().forest, self.head().seq)?.loads();
        if !logged.shards().any(is_chosen) {
            return Ok(());
        }
        // They are logged in that shard, and can be changed only once they have left its log.
        if !is_chosen(RULES_SHARD) {
            self.compact(Some(RULES_SHARD))?;
        }
        let narrowings =
            tree.tables().0.expiry.loads().narrowings(|scan| self.scan(scan), is_chosen)?;
        let is_done = core.poll(FLUSH_WAIT, FLUSH_POLL, || {
            Ok(open()?.change_loads(|loads| loads.narrow(&narrowings)))
        })?;
        let why = "shard 0 is flushed without a pause; purge again";
        is_done.then_some(()).ok_or_else(|| Error::Unavailable(why.into()))
    }
}
