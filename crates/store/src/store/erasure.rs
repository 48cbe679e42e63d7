//! Compaction on request, and purges.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shardroot_tree::retention::RULES_SHARD;

use super::{Store, may_wait};
use crate::format::purge_mark;
use crate::format::{Dir, Name};
use crate::pipeline::{Pipeline, Role};
use crate::shared::Part;
use crate::{Error, Result, ShardId};

/// A compaction takes as long as it takes.
const NO_LIMIT: Duration = Duration::from_secs(1 << 32);
const CLAIM_POLL: Duration = Duration::from_millis(50);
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

/// A compaction on its way into the log.
#[doc(hidden)]
pub struct CompactionOrder {
    pipeline: Arc<Pipeline>,
    /// That of the leader which took it.
    role: Role,
    index: Arc<OnceLock<u64>>,
}

impl CompactionOrder {
    /// After an error it may never be, so order it again.
    pub fn is_saved(&self) -> Result<bool> {
        let state = self.pipeline.state.lock();
        if state.role != self.role {
            return Err(not_leading());
        }
        Ok(self.index.get().is_some_and(|index| *index <= state.saved_index))
    }
}

fn not_leading() -> Error {
    Error::Unavailable("only a leader orders a compaction: ask the one that leads now".into())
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
        self.reporting(shard, |is_chosen| {
            let core = &self.core;
            // Its backups then tell a restore of it, and see when it has ended. A replica's have its
            // log's orders.
            if !self.is_replica() {
                core.ledger.lock().note_compaction(is_chosen);
            }
            core.env.block_on(core.claim(usize::MAX, |it, _, _| is_chosen(it)).compact())?;
            if self.is_replica() { Ok(()) } else { self.checkpoint() }
        })
    }

    /// While leading: has every copy compact `shards`, also one that is down or starts on an old disk.
    /// It gives `None` for a store that has no copies.
    #[doc(hidden)]
    pub fn order_compaction(&self, shards: Range<ShardId>) -> Result<Option<CompactionOrder>> {
        if !self.is_replica() {
            return Ok(None);
        }
        let (pipeline, index) = (self.core.pipeline.clone(), Arc::<OnceLock<_>>::default());
        let mut state = pipeline.state.lock();
        let role = Some(state.role).filter(|it| *it != Role::Following).ok_or_else(not_leading)?;
        state.compactions.push_back((shards, index.clone()));
        pipeline.wake(state);
        Ok(Some(CompactionOrder { pipeline, role, index }))
    }

    /// As [`compact`](Self::compact), but only as far as the orders that are saved here ask for.
    #[doc(hidden)]
    pub fn compact_as_ordered(&self, shard: Option<ShardId>) -> Result<Compacted> {
        let core = &self.core;
        self.reporting(shard, |is_chosen| {
            // A later order may replace one that it waits for. Then it pays that one itself.
            let mut left: Option<BTreeSet<ShardId>> = None;
            let pay = || {
                let mut others = BTreeSet::new();
                let claim = core.claim(usize::MAX, |it, state, is_claimed| {
                    let is_left = left.as_ref().map_or(is_chosen(it), |left| left.contains(&it));
                    let is_owed = is_left && state.compaction.is_owed;
                    others.extend((is_owed && is_claimed).then_some(it));
                    is_owed && !is_claimed
                });
                if !claim.is_empty() {
                    core.env.block_on(claim.compact())?;
                }
                Ok(left.insert(others).is_empty())
            };
            core.poll(NO_LIMIT, CLAIM_POLL, pay).map(drop)
        })
    }

    /// Has this store, which has no copies yet, compact `shards` once it is next opened.
    #[doc(hidden)]
    pub fn owe_compaction(&self, shards: &BTreeSet<ShardId>) -> Result<()> {
        self.core.ledger.lock().note_compaction(|shard| shards.contains(&shard));
        self.checkpoint()
    }

    /// While this is set, it begins no ordered compaction by itself.
    #[doc(hidden)]
    pub fn defer_compactions(&self, defers: bool) {
        self.core.debts.lock().are_deferred = defers;
    }

    /// Whether an order to compact has yet to be carried out here.
    #[doc(hidden)]
    pub fn owes_compaction(&self) -> bool {
        let ledger = self.core.ledger.lock();
        !ledger.has_absorbed_compactions()
            || ledger.catalog.written().any(|it| it.1.compaction.is_owed)
    }

    /// Whether this replica has ever been asked to compact. A replay of its whole log would then write
    /// the deleted values again.
    #[doc(hidden)]
    pub fn was_compacted(&self) -> bool {
        self.core.ledger.lock().last_compaction > 0 || self.core.debts.lock().has_unlogged
    }

    /// Has [`was_compacted`](Self::was_compacted) cover the file `compacted`, which a replica left
    /// while its partition, below level 5, could log no order. It reads the disk.
    #[doc(hidden)]
    pub fn recall_compactions(&self) -> Result<()> {
        let has_mark = self.core.files.list(Dir::Top)?.contains(&Name::Compacted);
        self.core.debts.lock().has_unlogged |= has_mark;
        Ok(())
    }

    /// Runs a `compaction`, which is told what shards `only` means, and says what came of it.
    fn reporting(
        &self,
        only: Option<ShardId>,
        compaction: impl FnOnce(&dyn Fn(ShardId) -> bool) -> Result<()>,
    ) -> Result<Compacted> {
        may_wait()?;
        let (core, is_chosen) = (&self.core, |shard| only.is_none_or(|only| only == shard));
        if let Some(shard) = only {
            crate::commit::check_key(shard, 0, core.info.shards).map_err(Error::Invalid)?;
        }
        core.maintenance.wait_for_catalog(self.head().seq)?;
        core.maintenance.wait_for_answers()?;
        let sizes = || {
            let catalog = core.ledger.lock().catalog.clone();
            let chosen = catalog.written().filter(|it| is_chosen(it.0));
            Vec::from_iter(chosen.map(|it| it.1.bytes()).filter(|bytes| *bytes > 0))
        };
        let before = sizes();
        compaction(&is_chosen)?;
        Ok(Compacted {
            shards: before.len() as u64,
            bytes_before: before.iter().sum(),
            bytes_after: sizes().iter().sum(),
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

    /// What would be in the `held_by` of a [`purge`](Self::purge) that began now, as far as that can be
    /// told without one. It ends no history.
    pub fn check_purge(&self) -> Result<Vec<String>> {
        let core = &self.core;
        let _purging = core.reclaimer.begin_purge();
        let open = || core.reclaimer.enter().ok_or_else(Error::closed);
        open()?.renew_manifest();
        self.checkpoint()?;
        let (generation, mut held_by) = (core.published().manifest.generation, Vec::new());
        core.poll(PIN_WAIT, PIN_POLL, || {
            held_by = open()?.obstacles(generation)?;
            Ok(held_by.is_empty())
        })?;
        Ok(held_by)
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
