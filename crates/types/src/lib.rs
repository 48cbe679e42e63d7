//! What callers and a store say to each other. It does no I/O.

mod appended;
mod blanks;
pub mod commit;
mod conflict;
mod cursor;
pub mod error;
mod group;
mod history;
mod level;
mod moves;
pub mod numbers;
pub mod once;
mod pieces;
pub mod prefetch;
pub mod preserved;
mod proof;
mod read;
pub mod retention;
pub mod roots;
mod sieve;
pub mod stored;
pub mod timers;

pub use appended::{Ahead, Appends};
pub use blanks::{Blank, Fill};
pub use bytes::Bytes;
pub use commit::{Commit, Condition, Expect, Identity, Op, Outcome, Receipt, appended_key, limits};
pub use conflict::{Conflict, Place};
pub use cursor::{Cursor, Origin};
pub use error::{Cause, CommitError, Error, Flaw, Result};
pub use group::{ALL_LANES, Group, Letter};
pub use history::{Change, Info, Selection};
pub use level::{Level, Levels};
pub use moves::{COPIED, DEEDS_SHARD, SURVEYED, Scope};
pub use pieces::Piece;
pub use proof::Proof;
pub use read::{Answer, Item, Page, Read, Reads, Scan, Versioned, prefix_end};
pub use retention::Retention;
pub use roots::{Head, Root};
pub use sieve::{Sieve, Span};

/// A commit's place in the store's one order. A new store is at 0.
pub type Seq = u64;

/// A shard's number, from 0.
pub type ShardId = u32;
