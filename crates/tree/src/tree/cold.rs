//! The start of a shard's log, which is on the disk and has not been read.

use std::sync::Arc;

use parking_lot::Mutex;

use super::log::Log;
use super::{Forest, LogStart, Voucher};
use crate::format::{Extent, Name, aside, entry, sectors};
use crate::{Error, Result, Root, Seq, ShardId};

/// After a crash it may lie in thousands of copies, so not even those are listed until it is read.
#[derive(Clone)]
pub struct ColdLog {
    pub(super) bytes: u64,
    /// The shard's root before the first entry.
    pub(super) start: Root,
    /// Each log file, whole, and the shard's root at its end.
    pub(super) logs: Arc<[(Extent, Root)]>,
    locate: Arc<dyn Fn() -> Vec<Extent> + Send + Sync>,
    pub(super) voucher: Option<Voucher>,
    /// What the open has read of it, until a load takes that.
    pub(super) begun: Option<Arc<Mutex<Option<LogStart>>>>,
}

impl ColdLog {
    /// The bytes of `logs`, if there are any. `locate` says where they are, in whole entries.
    pub fn new(
        start: Root,
        logs: Arc<[(Extent, Root)]>,
        locate: impl Fn() -> Vec<Extent> + Send + Sync + 'static,
    ) -> Option<Self> {
        let bytes = logs.iter().map(|(whole, _)| whole.len).sum();
        (bytes > 0).then(|| Self {
            bytes,
            start,
            logs,
            locate: Arc::new(locate),
            voucher: None,
            begun: None,
        })
    }

    /// The same, with what a manifest says of its start.
    pub fn vouched_by(self, voucher: Option<Voucher>) -> Self {
        Self { voucher, ..self }
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn take_start(&self) -> Option<LogStart> {
        self.begun.as_ref()?.lock().take()
    }

    /// The files that begin at or before `seq`, and the others.
    pub(super) fn split(&self, seq: Seq) -> (Option<Self>, Option<Self>) {
        let is_early = |file| matches!(file, Name::Log { first_seq, .. } if first_seq <= seq);
        let (early, late) =
            self.logs.split_at(self.logs.partition_point(|log| is_early(log.0.file)));
        let Some(&(_, middle)) = early.last() else { return (None, Some(self.clone())) };
        let early_bytes: u64 = early.iter().map(|(whole, _)| whole.len).sum();
        let part = |start, logs: &[_], is_early| {
            let locate = self.locate.clone();
            Self::new(start, logs.into(), move || {
                let (mut extents, mut end) = (locate(), 0);
                extents.retain(|extent| {
                    end += extent.len;
                    (end <= early_bytes) == is_early
                });
                extents
            })
        };
        (part(self.start, early, true), part(middle, late, false))
    }

    /// Reads and checks its entries, which are all above `after`. The copies take a read each, and
    /// only a power loss or a failed sync leaves the files without them.
    pub(super) fn read(&self, forest: &Forest, shard: ShardId, after: Seq) -> Result<Log> {
        let files = forest.files();
        let whole = Vec::from_iter(self.logs.iter().map(|&(whole, _)| whole));
        let read = |extents: &[Extent]| self.read_from(extents, forest, shard, after);
        read(&whole).or_else(|error| {
            let extents = (self.locate)();
            let mended = if extents == whole { Err(error) } else { read(&extents) };
            mended.or_else(|error| aside::read_again(files, shard, &extents, error, read))
        })
    }

    /// Another store's file passes the entries' checksums, and a flush would make it ours, so they
    /// must also lead to each log's root.
    fn read_from(
        &self,
        extents: &[Extent],
        forest: &Forest,
        shard: ShardId,
        mut after: Seq,
    ) -> Result<Log> {
        let (mut log, mut root, mut extents) =
            (Log::default(), self.start, extents.iter().copied());
        for (whole, saved_root) in self.logs.iter() {
            let mut left = whole.len;
            while left > 0 {
                let extent = extents.next().expect("the extents cover each log");
                let bytes = sectors::read(forest.files(), extent)?;
                after = entry::check(&bytes, shard, after).map_err(|offset| Error::Damaged {
                    file: extent.file.path(),
                    shard: Some(shard),
                    detail: format!(
                        "bad log entry at byte {}",
                        sectors::file_offset(extent.offset + offset as u64)
                    )
                    .into(),
                })?;
                root = entry::advance(root, &bytes);
                log.append(&bytes, forest.is_pooled);
                left -= extent.len;
            }
            if root != *saved_root {
                return Err(whole.file.damaged("its entries do not lead to the shard's root"));
            }
        }
        Ok(log)
    }
}
