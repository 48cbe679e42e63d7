//! The start of a shard's log, which is on the disk and has not been read.

use std::sync::Arc;

use super::log::Log;
use crate::disk::Files;
use crate::format::{Extent, entry};
use crate::{Error, Result, Seq, ShardId};

/// After a crash it may lie in thousands of copies, so not even those are listed until it is read.
#[derive(Clone)]
pub struct ColdLog {
    pub(super) bytes: u64,
    locate: Arc<dyn Fn() -> Vec<Extent> + Send + Sync>,
}

impl ColdLog {
    /// A log of so many `bytes`, if there are any. `locate` says where they are, in whole entries.
    pub fn new(
        bytes: u64,
        locate: impl Fn() -> Vec<Extent> + Send + Sync + 'static,
    ) -> Option<Self> {
        (bytes > 0).then(|| Self { bytes, locate: Arc::new(locate) })
    }

    /// Reads and checks its entries, which are all above `after`.
    pub(super) fn read(&self, files: &Files, shard: ShardId, mut after: Seq) -> Result<Log> {
        let mut log = Log::default();
        for extent in (self.locate)() {
            let bytes = files.read(extent)?;
            after = entry::check(&bytes, shard, after).map_err(|offset| Error::Damaged {
                file: extent.file.path(),
                shard: Some(shard),
                detail: format!("bad log entry at byte {}", extent.offset + offset as u64),
            })?;
            log.append(&bytes);
        }
        Ok(log)
    }
}
