//! Takes the bytes of batches that will not be saved off the shards' logs.
//!
//! A rollback does not wait for its cuts to be durable, so a power loss can bring the bytes back. That
//! does no harm while they lie past a log's end, where recovery looks for them. So a cut is made
//! durable before anything is written in its place, in this run or the next, and before a manifest
//! can stop naming the log.
//!
//! Only a file with a bad inode holds up no manifest. Its cut stays owed: this run appends no more
//! to it, the next cuts it first, and a log that no manifest names is removed whole.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::ShardLogs;
use crate::disk::Mode;
use crate::format::manifest::LogId;
use crate::format::record::Placed;
use crate::format::{Dir, Name};
use crate::log::Unfinished;
use crate::{Result, Seq, ShardId};

#[derive(Default)]
pub(super) struct Cuts {
    /// Held while any cut is made or synced. It is locked before anything else here.
    turn: Mutex<()>,
    /// Those that are not durable.
    pending: Mutex<BTreeMap<LogId, Cut>>,
}

#[derive(Clone, Copy)]
struct Cut {
    /// The file's new length. With 0 it is removed.
    len: u64,
    is_made: bool,
}

impl Cuts {
    /// Whether `log` still has bytes that a rollback must take off.
    pub fn is_owed(&self, log: LogId) -> bool {
        self.pending.lock().get(&log).is_some_and(|cut| !cut.is_made)
    }
}

impl ShardLogs {
    /// Takes `shards` back to the batch that ends at `seq`, and removes the bytes of `parts`, and of all
    /// after them in their files. Where that fails, [`sync_cuts`](Self::sync_cuts) tries again.
    pub fn roll_back<'a>(
        &self,
        shards: impl Iterator<Item = ShardId>,
        seq: Seq,
        parts: impl Iterator<Item = &'a Placed>,
    ) {
        let _turn = self.cuts.turn.lock();
        // They are owed first: a checkpoint takes whatever else lies past a log's end for padding.
        let (mut pending, mut lens) = (self.cuts.pending.lock(), BTreeMap::new());
        for part in parts {
            let log = (part.shard, part.log);
            let len = pending.get(&log).map_or(part.offset, |earlier| earlier.len.min(part.offset));
            pending.insert(log, Cut { len, is_made: false });
            lens.insert(log, len);
        }
        drop(pending);
        // With no tail, the next part starts a new file, whatever becomes of the old one.
        shards.for_each(|shard| self.reset(shard, None, seq, seq));
        for (log, len) in lens {
            // No record names these bytes, so they do no harm until the next open removes them.
            self.make_cut(log, len)
                .unwrap_or_else(|error| tracing::warn!(%error, "could not cut a shard's log back"));
        }
    }

    fn make_cut(&self, log @ (shard, first_seq): LogId, len: u64) -> Result<()> {
        let (name, _turn) = (Name::Log { shard, first_seq }, self.slot(shard).syncing.lock());
        self.narrow_unsent(shard, first_seq, 0..len);
        self.files.note(Unfinished::Cuts, true)?;
        if len == 0 {
            self.release(shard, first_seq);
            match self.files.remove(name) {
                // It stays, as at an open, or no other shard could take a commit.
                Err(_) if self.files.size(name).is_err_and(|it| it.is_unreadable()) => {}
                removed => removed?,
            }
        } else if let Some(file) = self.files.try_open(name, Mode::Write)? {
            file.set_size(len)?;
        }
        self.cuts.pending.lock().insert(log, Cut { len, is_made: true });
        Ok(())
    }

    /// Makes the cuts so far durable. Recovery cuts a log again only while a manifest names it.
    pub fn sync_cuts(&self) -> Result<()> {
        self.settle(|_, _| true)
    }

    /// Makes the removals durable of files whose names the batch that starts at `first_seq` may use.
    pub(super) fn free_names(&self, first_seq: Seq) -> Result<()> {
        self.settle(|(_, first), cut| first == first_seq && cut.len == 0)
    }

    fn settle(&self, is_due: impl Fn(LogId, Cut) -> bool) -> Result<()> {
        let due = || -> Vec<(LogId, Cut)> {
            let pending = self.cuts.pending.lock();
            pending
                .iter()
                .map(|(&log, &cut)| (log, cut))
                .filter(|&(log, cut)| is_due(log, cut))
                .collect()
        };
        if due().is_empty() {
            return Ok(());
        }
        let _turn = self.cuts.turn.lock();
        let mut done = Vec::new();
        for (log, cut) in due() {
            match self.sync_cut(log, cut) {
                Err(error) if error.is_unreadable() && cut.len > 0 => {}
                synced => done.push(synced.map(|()| log)?),
            }
        }
        self.files.sync_dir(Dir::Logs)?;
        if self.cuts.pending.lock().len() == done.len() {
            self.files.note(Unfinished::Cuts, false)?;
        }
        let mut pending = self.cuts.pending.lock();
        done.iter().for_each(|log| _ = pending.remove(log));
        Ok(())
    }

    fn sync_cut(&self, log @ (shard, first_seq): LogId, Cut { len, is_made }: Cut) -> Result<()> {
        if !is_made {
            self.make_cut(log, len)?;
        }
        if len > 0 && self.files.size(Name::Log { shard, first_seq })?.is_some() {
            self.take_turn(shard, first_seq, |file, _| file.sync())?;
        }
        Ok(())
    }
}
