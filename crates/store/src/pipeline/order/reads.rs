//! Reads keys as every ordered commit leaves them, saved or not.

use super::Sequencer;
use super::key_cache::Known;
use crate::commit::Number;
use crate::pipeline::Pipeline;
use crate::pipeline::resolve::{Earlier, Need, Stop, Stored};
use crate::shared::Shared;
use crate::tree::{Lookup, Reach};
use crate::{CommitError, Page, Result, Scan, Seq, ShardId, Versioned, limits};

/// A commit that misses more keys than this is a bulk load's, and they will not be read again.
const MOST_OFFERS: usize = 1024;

/// The reads of the commit that is being ordered.
pub(super) struct CommitReads<'a> {
    pipeline: &'a Pipeline,
    sequencer: &'a mut Sequencer,
    trees: TreeReader<'a>,
    /// The last answer, from the cache or from a tree.
    cached: Known,
    read: Option<Versioned>,
    misses: usize,
}

/// One commit's reads of the trees, which have only what they were shown.
pub(super) struct TreeReader<'a> {
    shared: &'a Shared,
    reach: Reach,
    bytes: usize,
}

impl<'a> CommitReads<'a> {
    pub fn new(pipeline: &'a Pipeline, sequencer: &'a mut Sequencer, reach: Reach) -> Self {
        let trees = TreeReader::new(&pipeline.shared, reach);
        Self { pipeline, sequencer, trees, cached: Known::Absent, read: None, misses: 0 }
    }
}

impl Earlier for CommitReads<'_> {
    fn get(&mut self, shard: ShardId, key: &[u8], need: Need) -> Result<Option<Stored<'_>>, Stop> {
        if let Some(known) = self.sequencer.keys.get(shard, key, need) {
            self.trees.count(known.value_bytes())?;
            self.cached = known;
            return Ok(self.cached.stored());
        }
        self.sequencer.show(self.pipeline, shard);
        self.read = self.trees.get(shard, key)?;
        let stored = self.read.as_ref().map(Stored::from);
        self.misses += 1;
        if self.misses <= MOST_OFFERS {
            self.sequencer.keys.offer(shard, key, Known::of(stored));
        }
        Ok(stored)
    }

    fn scan(&mut self, scan: &Scan) -> Result<Page, Stop> {
        self.sequencer.show(self.pipeline, scan.shard);
        self.trees.scan(scan)
    }

    fn may_wait(&self) -> bool {
        self.trees.reach != Reach::Disk
    }

    fn last_number(
        &mut self,
        shard: ShardId,
        prefix: &[u8],
        seq: Seq,
    ) -> Result<Option<Number>, Stop> {
        if !self.sequencer.level[shard as usize] {
            self.sequencer.show(self.pipeline, shard);
            if self.trees.may_reach(shard, seq)? {
                return self.trees.last_number(shard, prefix, seq);
            }
            // A commit that skips may yet fail, and leave the next a lower `seq`.
            self.sequencer.level[shard as usize] = seq == self.sequencer.draft.seq() + 1;
        }
        Ok(None)
    }
}

impl<'a> TreeReader<'a> {
    pub fn new(shared: &'a Shared, reach: Reach) -> Self {
        Self { shared, reach, bytes: 0 }
    }

    pub fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Versioned>, Stop> {
        let forest = &self.shared.forest;
        let found = self.found(self.shared.tree(shard).get(forest, key, Seq::MAX, self.reach))?;
        self.count(found.as_ref().map_or(0, |found| found.value.len()))?;
        Ok(found)
    }

    /// Its caller bounds what it reads.
    pub fn scan(&self, scan: &Scan) -> Result<Page, Stop> {
        let tree = self.shared.tree(scan.shard);
        self.found(tree.scan(&self.shared.forest, scan, Seq::MAX, self.reach))
    }

    /// Fails once the commit has read too much. Cached keys count too, so that what is cached
    /// never decides an outcome.
    fn count(&mut self, value_bytes: usize) -> Result<(), Stop> {
        self.bytes += value_bytes;
        let limit = limits::COMMIT_READ_BYTES;
        if self.bytes > limit {
            return Err(Stop::Failed(CommitError::Invalid(format!(
                "commit too large: the values that it reads pass the limit of {limit} bytes; split it"
            ))));
        }
        Ok(())
    }

    /// The highest number under `prefix`, if it is `seq` or more.
    pub fn last_number(
        &self,
        shard: ShardId,
        prefix: &[u8],
        seq: Seq,
    ) -> Result<Option<Number>, Stop> {
        let tree = self.shared.tree(shard);
        self.found(tree.last_number(&self.shared.forest, prefix, seq, self.reach))
    }

    fn may_reach(&self, shard: ShardId, seq: Seq) -> Result<bool, Stop> {
        self.found(self.shared.tree(shard).may_reach(&self.shared.forest, seq, self.reach))
    }

    fn found<T>(&self, lookup: Result<Lookup<T>>) -> Result<T, Stop> {
        match lookup.inspect_err(|error| self.shared.report(error))? {
            Lookup::Found(found) => Ok(found),
            Lookup::NeedsDisk | Lookup::Gone => Err(Stop::Cold),
        }
    }
}
