//! One run of tables, with its sums at hand, so that nothing on a commit's path visits every table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use crate::Seq;
use crate::table::{Edge, Sieve, Sketch, Sought, Span, TableMeta};

const KEYS_PER_STRAY: u64 = 5;

/// Tables in key order, with disjoint spans. A run's range deletes never hide its own keys.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Run {
    /// The flush that made its newest part. This names the run, and orders it.
    pub seq: Seq,
    /// Its tables.
    pub tables: Arc<[TableMeta]>,
    totals: Totals,
    sketch: Option<Sketch>,
    sieve: Option<Sieve>,
    has_stretches: bool,
    /// The highest of its tables'.
    deletes_below: Seq,
    /// The lowest of its tables'.
    lowest: Seq,
}

type Stored = (Seq, Arc<[TableMeta]>);

/// The sums of some tables' [fields](TableMeta).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// How many there are.
    pub tables: u64,
    /// Their size on disk.
    pub bytes: u64,
    /// Their keys.
    pub records: u64,
    /// Those of the keys that are deletions.
    pub tombstones: u64,
    /// Those of the keys that cost memory.
    pub strays: u64,
    /// The highest of them.
    pub ahead: Seq,
    /// Whether any has a range delete.
    pub has_ranges: bool,
}

impl Totals {
    /// The totals of all tables in `runs`.
    pub fn of<'r>(runs: impl IntoIterator<Item = &'r Run>) -> Self {
        runs.into_iter().fold(Self::default(), |sum, run| sum.and(run.totals))
    }

    /// Whether so few keys are strays that their filters fit in memory.
    pub fn has_few_strays(self) -> bool {
        self.strays.saturating_mul(KEYS_PER_STRAY) < self.records
    }

    pub(crate) fn of_table(table: &TableMeta) -> Self {
        let TableMeta { size, records, tombstones, strays, ahead, has_ranges, .. } = *table;
        Self { tables: 1, bytes: size, records, tombstones, strays, ahead, has_ranges }
    }

    fn and(self, other: Self) -> Self {
        Self {
            tables: self.tables + other.tables,
            bytes: self.bytes.saturating_add(other.bytes),
            records: self.records.saturating_add(other.records),
            tombstones: self.tombstones.saturating_add(other.tombstones),
            strays: self.strays.saturating_add(other.strays),
            ahead: self.ahead.max(other.ahead),
            has_ranges: self.has_ranges || other.has_ranges,
        }
    }
}

impl From<Stored> for Run {
    fn from((seq, tables): Stored) -> Self {
        Self::new(seq, tables)
    }
}

impl From<Run> for Stored {
    fn from(run: Run) -> Self {
        (run.seq, run.tables)
    }
}

/// Clones are equal at a glance.
impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.seq == other.seq
            && (Arc::ptr_eq(&self.tables, &other.tables) || self.tables == other.tables)
    }
}

impl Run {
    /// How many scans have gone to the disk for it besides a newer run. Each would have made one
    /// request fewer, had it been merged with those. Only an outgrown store counts them.
    pub fn detours(&self) -> u64 {
        self.tables.first().map_or(0, |table| table.pins.detours().load(Relaxed))
    }

    /// Adds to its [`detours`](Self::detours).
    pub fn note_detours(&self, count: u64) {
        self.tables.first().map(|table| table.pins.detours().fetch_add(count, Relaxed));
    }

    /// The run of `tables` that is named `seq`.
    pub fn new(seq: Seq, tables: Arc<[TableMeta]>) -> Self {
        let totals = tables.iter().map(Totals::of_table).fold(Totals::default(), Totals::and);
        let deletes_below = tables.iter().map(TableMeta::deletes_below).max().unwrap_or(0);
        let has_stretches = tables.iter().any(TableMeta::has_stretches);
        let sieve = if let [table] = &*tables { table.pins.sieve().cloned() } else { None };
        Self {
            seq,
            totals,
            sketch: Sketch::of(&tables),
            sieve,
            has_stretches,
            deletes_below,
            lowest: tables.iter().map(|table| table.lowest).min().unwrap_or(Seq::MAX),
            tables,
        }
    }

    /// Whether an earlier release wrote it.
    pub fn is_legacy(&self) -> bool {
        self.tables.first().is_some_and(|table| table.outline.is_none())
    }

    /// None of its values has a version below this.
    pub(super) fn lowest(&self) -> Seq {
        self.lowest
    }

    pub(super) fn sketch(&self) -> Option<&Sketch> {
        self.sketch.as_ref()
    }

    /// Prefetches the rest of its sketch.
    pub(super) fn prefetch(&self) {
        self.sketch().inspect(|sketch| sketch.prefetch());
    }

    pub(super) fn sieve(&self) -> Option<&Sieve> {
        self.sieve.as_ref()
    }

    /// False if it does not have the key. It touches no table.
    pub(super) fn may_have(&self, sought: &Sought<'_>) -> bool {
        self.sieve().is_none_or(|sieve| sieve.may_have(sought.hash))
            && self.sketch().is_none_or(|sketch| sketch.may_have(sought))
    }

    /// Likewise for the keys that start with `prefix`.
    pub(super) fn may_have_any(&self, prefix: &[u8]) -> bool {
        self.sieve().is_none_or(|it| it.start(prefix).is_none_or(|hash| it.may_have(hash)))
    }

    /// Prefetches for that, and for [`may_delete_in`](Self::may_delete_in).
    pub(super) fn prefetch_any(&self, prefix: &[u8]) {
        if let Some(sieve) = self.sieve() {
            sieve.start(prefix).inspect(|&hash| sieve.prefetch(hash));
            sieve.prefetch_deletes();
        }
    }

    /// False if its range deletes hide nothing in `span`.
    pub(super) fn may_delete_in(&self, span: &Span) -> bool {
        self.has_ranges() && self.sieve().is_none_or(|sieve| sieve.may_delete_in(span))
    }

    /// Its range deletes hide no version from this one on.
    pub(super) fn deletes_below(&self) -> Seq {
        self.deletes_below
    }

    pub(super) fn has_stretches(&self) -> bool {
        self.has_stretches
    }

    /// False if its range deletes do not hide that `version` of `key`.
    pub(super) fn may_delete(&self, key: &[u8], version: Seq) -> bool {
        version < self.deletes_below && self.sieve().is_none_or(|sieve| sieve.may_delete(key))
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        self.totals.bytes
    }

    pub(super) fn has_ranges(&self) -> bool {
        self.totals.has_ranges
    }

    /// The table that has byte `offset` of them all, and that byte's offset in it.
    pub(super) fn at_byte(&self, mut offset: u64) -> (&TableMeta, u64) {
        let has_it =
            |table: &&TableMeta| offset.checked_sub(table.size).map(|rest| offset = rest).is_none();
        (self.tables.iter().find(has_it).expect("the run is that long"), offset)
    }

    /// The table that speaks for `key`, or else the space between tables that holds it.
    pub(super) fn around(&self, key: &[u8]) -> Result<&TableMeta, Span> {
        self.find(key).ok_or_else(|| {
            let (below, above) = self.tables.split_at(self.below(key));
            Span {
                start: below.last().map_or(Edge::START, |table| table.span.end.clone()),
                end: above.first().map_or(Edge::End, |table| table.span.start.clone()),
            }
        })
    }

    /// The table that speaks for `key`.
    pub(super) fn find(&self, key: &[u8]) -> Option<&TableMeta> {
        self.tables.get(self.below(key)).filter(|table| !table.span.start.is_above(key))
    }

    fn below(&self, key: &[u8]) -> usize {
        self.tables.partition_point(|table| !table.span.end.is_above(key))
    }
}
