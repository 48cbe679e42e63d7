//! Tables: immutable files of sorted keys, one version of each.
//!
//! ```text
//! table     = partition* directory? top footer
//! partition = data* filter counters? index?
//! ```
//!
//! The top block finds a partition, whose index finds a data block. It holds the first indexes
//! itself, and in most tables all. The directory and the filters rule most absent keys out. All
//! blocks are paged through one cache, so an unread table costs no memory beyond its [`TableMeta`].
//! `docs/reference/format.md` has the bytes.

mod bands;
mod block;
mod cache;
mod ceilings;
mod columns;
mod counters;
mod cursor;
mod directory;
mod doorkeeper;
mod excerpt;
mod fetch;
mod forms;
mod frame;
mod index;
mod outline;
mod parts;
mod pins;
mod probe;
mod ranges;
mod reader;
mod ribbon;
mod routes;
mod shapes;
mod sieve;
mod span;
mod stems;
mod verify;
mod writer;

use serde::{Deserialize, Serialize};

pub use bands::{Backdrop, Bands};
pub use block::shared_prefix;
pub use cache::Cache;
pub use cursor::Cursor;
pub use directory::IsAboveOlder;
pub use excerpt::{Excerpt, ExcerptCursor};
pub use fetch::Access;
pub use forms::{Forms, SAMPLE_KEYS};
pub use frame::Location;
pub use outline::{HighestId, Outline, OwnerScan, Sketch, Sought};
pub use parts::{Record, key_hash};
pub use probe::Listing;
pub use ranges::{Moment, Ranges};
pub use reader::{LastBlock, Reader, Step, Stop};
pub use routes::Routes;
pub use sieve::Sieve;
pub use span::{Direction, Edge, Span};
pub use stems::Stems;
pub use verify::verify_table;
pub use writer::Writer;

use crate::format::Name;
use crate::prefetch::prefetch;
use crate::{Root, Seq, ShardId};

/// What the manifest says of one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMeta {
    /// The number in its file's name. Nothing in the file depends on it.
    pub id: u64,
    /// The file's length.
    pub size: u64,
    /// Plain BLAKE3 of the file.
    pub hash: Root,
    /// The keys that it speaks for. Whatever the file holds outside them is ignored.
    pub span: Span,
    /// Whether a merge has taken over part of the span that it was written with.
    pub clipped: bool,
    /// A range delete of every version below this leaves nothing of it.
    pub horizon: Seq,
    /// No key with a value has a number above both this and its own version, so a higher `seq` has
    /// passed them all. It is `Seq::MAX` if that is not known.
    pub ahead: Seq,
    /// Keys, with or without a value.
    pub records: u64,
    /// Keys that are marked as deleted.
    pub tombstones: u64,
    /// Keys that cost memory: those in none of its `bands`, unless they are in a long stretch.
    pub strays: u64,
    /// The bands of ids that it covers.
    pub bands: Bands,
    /// `None` in a table of format 1 or 2.
    pub outline: Option<Outline>,
    /// Whether it deletes ranges of older tables.
    pub has_ranges: bool,
    /// The size of its largest key and value.
    pub largest: u32,
    /// Mixed into every checksum, so that another table's block does not pass.
    pub salt: u32,
    /// Where the top of its index lies.
    pub top: Location,
    /// No key with a value has a version below this. It is 0 if that is not known, as before format 5.
    pub lowest: Seq,
    /// What readers hold of it in memory.
    #[serde(skip)]
    pub pins: pins::Pins,
}

impl TableMeta {
    /// Its file, given that it belongs to `shard`.
    pub fn name(&self, shard: ShardId) -> Name {
        Name::Table { shard, id: self.id }
    }

    /// Names its contents in memory. The `id` would not do: a restored directory can use one again.
    pub fn identity(&self) -> u64 {
        u64::from_le_bytes(self.hash.0.as_chunks().0[0])
    }

    /// Prefetches what its fields point to.
    pub fn prefetch_parts(&self) {
        let edges = [&self.span.start, &self.span.end].into_iter();
        edges.filter_map(|edge| edge.key()?.first()).for_each(prefetch);
        self.bands.prefetch();
        self.pins.prefetch();
    }

    /// Whether its directory has stretches of counted ids.
    pub fn has_stretches(&self) -> bool {
        self.outline.as_ref().is_some_and(|outline| outline.has_stretches)
    }

    /// Its range deletes hide no version from this one on.
    pub fn deletes_below(&self) -> Seq {
        let unknown = if self.has_ranges { self.horizon } else { 0 };
        self.outline.as_ref().map_or(unknown, |outline| outline.deletes_below)
    }

    /// Whether it hides anything in older tables without replacing it.
    pub fn has_deletes(&self) -> bool {
        self.tombstones > 0 || self.has_ranges
    }
}

/// Those of a run's `tables` that speak for any of `span`.
pub fn overlapping<'t>(tables: &'t [TableMeta], span: &Span) -> &'t [TableMeta] {
    let rest = &tables[tables.partition_point(|table| table.span.end <= span.start)..];
    let count = rest.partition_point(|table| table.span.start < span.end);
    if span.is_empty() { &[] } else { &rest[..count] }
}
