//! Keeps the list of loads within its limit. It never forgets a key's age, so it must refuse instead.

use shardroot_tree::retention::RULES_SHARD;
use shardroot_tree::retention::loads::{MOST_BYTES, range_bytes};

use crate::format::entry::LoggedOp;
use crate::pipeline::encoded::{Asked, Encoded};
use crate::pipeline::resolve::Stop;
use crate::shared::Shared;
use crate::tree::Reach;
use crate::{CommitError, Seq};

/// The list may take half of the budget, and this much of what a process may have beyond that.
const MEMORY_ON_TOP: usize = 40 << 20;

/// What a list of this size takes at its peak. The tables, the last checkpoint, a flush and
/// retention may each hold a copy. See journal/bugs/1187-loaded-ages-pass-the-memory-bound.md.
fn memory_of(bytes: usize, ranges: usize) -> usize {
    6 * bytes + 1024 * ranges
}

/// How much more loads may add before the list is measured again.
#[derive(Default)]
pub(super) struct LoadRoom(usize);

impl LoadRoom {
    pub fn is_used_up(&self) -> bool {
        self.0 == 0
    }

    /// Measures the list in its shard's tree, which must have been shown all that is ordered.
    pub fn renew(&mut self, shared: &Shared, reach: Reach) -> Result<(), Stop> {
        if reach != Reach::Disk {
            return Err(Stop::Cold);
        }
        let expiry = shared.tree(RULES_SHARD).expiry(&shared.forest, Seq::MAX);
        let loads = expiry.inspect_err(|error| shared.report(error))?.loads();
        let bytes = loads.bytes();
        let spare = (shared.options.memory as usize / 2 + MEMORY_ON_TOP)
            .saturating_sub(memory_of(bytes, loads.ranges.len()));
        if bytes >= MOST_BYTES || spare == 0 {
            let room = match bytes >= MOST_BYTES {
                true => format!("{} MiB", MOST_BYTES >> 20),
                false => "share of --memory".into(),
            };
            return Err(Stop::Failed(CommitError::Invalid(format!(
                "the ages of loaded keys take all of their {room}: `compact --purge` frees those of \
                 keys that have gone or were written again. Or load a dump without --ages, whose \
                 keys count as new and so expire late"
            ))));
        }
        // Most ranges are named many times, and so add far less than they count for here.
        let smallest = range_bytes([&[]; 2]);
        self.0 = (spare / memory_of(smallest, 1) * smallest).clamp(64 << 10, MOST_BYTES / 16);
        Ok(())
    }

    pub fn take(&mut self, commit: &Encoded) {
        for (_, op) in commit.ops() {
            if let Asked::Logged(LoggedOp::Backdate { first, last, .. }) = op {
                self.0 = self.0.saturating_sub(range_bytes([first, last]));
            }
        }
    }
}
