//! The logs: the one commit log, and each shard's own.
//!
//! The commit log is a run of numbered segments, each made at its full length before it is used.
//! The last one is always unused. So a shortened or missing segment is never mistaken for the end
//! of the log.

mod changes;
mod flipped_bit;
mod gaps;
mod marks;
mod reader;
mod segments;
mod shard;
mod writer;

pub use changes::changes_of;
pub(crate) use gaps::{adopt_gap, check_gap, mark_gap};
pub(crate) use marks::{Found, MarkKey, Marks};
pub use reader::{Reader, Remains, batch_of};
pub(crate) use reader::{history_segments, list_segments};
pub(crate) use segments::Segments;
pub use segments::create_segments;
pub(crate) use shard::{Appended, ShardLogs, ShardTail, Unsent};
pub(crate) use shardroot_disk::unfinished::Unfinished;
pub(crate) use writer::{OpenSegment, SYNC_LANES, Writer, write_again};
