//! The second word of a lone store, or of a sole voter, on what it has saved.
//!
//! Only later records vouch for a record, so a commit log whose end is lost looks like one that
//! was never written. So once a batch's record is synced, and before any reply, one of its shards
//! gets a *mark* with its `seq`. No mark is ever past the durable records: a rollback takes the
//! mark back before it voids the record.
//!
//! A mark that is not whole says nothing. A commit can then go unnoticed only if its record is lost
//! too. One that cannot be read may be sound, so it keeps a writer out, though no reader.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::catalog::Overview;
use crate::disk::{Files, Mode};
use crate::format::{Dir, Name, checksum};
use crate::{Result, Seq, ShardId};

const SIZE: usize = 12;

/// What a mark's checksum covers beside its `seq`, so that a salvage or a restore voids them all.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct MarkKey([u64; 2]);

/// The mark files, and the `seq` of each that can be read. That is 0 if it is not whole.
pub(crate) type Found = Vec<(Name, Option<Seq>)>;

impl MarkKey {
    pub fn of(overview: &Overview) -> Self {
        Self([overview.salt, overview.info.epoch])
    }

    /// The same after a forced recovery that began `epoch`, if that is later.
    pub fn in_epoch(self, epoch: u64) -> Self {
        Self([self.0[0], self.0[1].max(epoch)])
    }

    pub fn read_all(self, files: &Files) -> Result<Found> {
        let names = files.list(Dir::Logs)?.into_iter().filter(|it| matches!(it, Name::Mark { .. }));
        names.map(|name| Ok((name, self.read(files, name)?))).collect()
    }

    pub fn read(self, files: &Files, name: Name) -> Result<Option<Seq>> {
        let mut bytes = [0; SIZE];
        let file = files.try_open(name, Mode::Read);
        match file.and_then(|it| it.map(|file| file.read_some(&mut bytes, 0)).transpose()) {
            Err(error) if error.is_unreadable() => return Ok(None),
            read => read?,
        };
        let seq = u64::from_le_bytes(bytes.as_chunks().0[0]);
        Ok(Some(if self.encode(seq) == bytes { seq } else { 0 }))
    }

    fn encode(self, seq: Seq) -> Vec<u8> {
        let sum = checksum([self.0[0], self.0[1], seq].map(u64::to_le_bytes).as_flattened());
        [&seq.to_le_bytes()[..], &sum.to_le_bytes()].concat()
    }
}

/// Writes the marks. A shard keeps its file, so most cost one sync.
pub(crate) struct Marks {
    files: Arc<Files>,
    key: MarkKey,
    /// The files that hold a whole mark, and have not failed.
    usable: BTreeMap<ShardId, (Name, Seq)>,
    /// Their names are durable.
    are_named: bool,
    next_id: u64,
    /// Files that failed, and may yet hold the mark of a batch that is to be refused. Each comes
    /// with whether it had an earlier one.
    doubtful: Vec<(Name, bool)>,
}

impl Marks {
    pub fn new(files: Arc<Files>, key: MarkKey, found: &Found) -> Self {
        let (mut usable, mut next_id) = (BTreeMap::new(), 1);
        for &(name, seq) in found {
            let Name::Mark { shard, id } = name else { continue };
            next_id = next_id.max(id.wrapping_add(1));
            usable.extend(seq.filter(|&seq| seq > 0).map(|seq| (shard, (name, seq))));
        }
        Self { files, key, usable, are_named: false, next_id, doubtful: Vec::new() }
    }

    pub fn enter_epoch(&mut self, epoch: u64) {
        self.key = self.key.in_epoch(epoch);
    }

    /// Says durably, in a file of one of `shards`, that the records up to `seq` are synced.
    pub fn mark(&mut self, seq: Seq, shards: impl Iterator<Item = ShardId> + Clone) -> Result<()> {
        let with_file = shards.clone().find(|shard| self.usable.contains_key(shard));
        let Some(shard) = with_file.or_else(|| shards.min()) else { return Ok(()) };
        let old = self.usable.remove(&shard).map(|(name, _)| name);
        let name = old.unwrap_or(Name::Mark { shard, id: self.next_id });
        if old.is_none() {
            (self.next_id, self.are_named) = (self.next_id.wrapping_add(1), false);
        }
        let file = self.files.open(name, if old.is_some() { Mode::Write } else { Mode::Create })?;
        self.doubtful.push((name, old.is_some()));
        file.write(&self.key.encode(seq), 0)?;
        file.sync()?;
        if !self.are_named {
            self.files.sync_dir(Dir::Logs)?;
        }
        self.are_named = true;
        self.doubtful.pop();
        self.usable.insert(shard, (name, seq));
        Ok(())
    }

    /// Makes sure that no mark is past `seq`, whose record stays. After an error, call it again.
    pub fn take_back(&mut self, seq: Seq) -> Result<()> {
        // A later leader may replace what a sole voter had marked.
        let ahead = self.usable.extract_if(.., |_, (_, marked)| *marked > seq);
        self.doubtful.extend(ahead.map(|(_, (name, _))| (name, true)));
        while let Some(&(name, had_one)) = self.doubtful.last() {
            // The earlier mark may have been the only one that reached `seq`.
            if had_one && self.files.write_whole(name, &self.key.encode(seq)).is_ok() {
                self.usable.extend(name.shard().map(|shard| (shard, (name, seq))));
            } else {
                self.files.remove(name)?;
                self.files.sync_dir(Dir::Logs)?;
            }
            self.doubtful.pop();
        }
        Ok(())
    }

    /// Gives up the files that say no more than a manifest at `covered`. No name is used again.
    pub fn take_covered(&mut self, covered: Seq) -> Vec<Name> {
        let taken = self.usable.extract_if(.., |_, (_, seq)| *seq <= covered);
        taken.map(|(_, (name, _))| name).collect()
    }
}
