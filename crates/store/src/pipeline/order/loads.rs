//! Keeps the list of loads within its limit. It never forgets a key's age, so it must refuse instead.

use shardroot_tree::retention::RULES_SHARD;
use shardroot_tree::retention::loads::{MOST_BYTES, range_bytes};

use crate::format::entry::LoggedOp;
use crate::pipeline::encoded::{Asked, Encoded};
use crate::pipeline::resolve::Stop;
use crate::shared::Shared;
use crate::tree::Reach;
use crate::{CommitError, Seq};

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
        if expiry.inspect_err(|error| shared.report(error))?.loads().bytes() >= MOST_BYTES {
            return Err(Stop::Failed(CommitError::Invalid(format!(
                "the ages of loaded keys take all of their {} MiB: `compact --purge` frees those of \
                 keys that have gone or were written again. Or load a dump without --ages, whose \
                 keys count as new and so expire late",
                MOST_BYTES >> 20
            ))));
        }
        // Most ranges are named many times, and so add far less than they count for here.
        self.0 = MOST_BYTES / 16;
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
