//! A shard's tables, as the manifest lists them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::expiry::Expiry;
use crate::Seq;
use crate::table::{Edge, Span, TableMeta};

/// A shard's tables. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSet {
    /// Newest first. Of any key, an earlier run holds a later version.
    pub(crate) runs: Arc<[Run]>,
    /// Deletes up to this `seq` may have been forgotten, once nothing older was left to hide.
    pub(crate) settled: Seq,
    /// The floors that still hide keys in these tables, and in one shard the retention rules.
    pub(crate) expiry: Expiry,
}

/// Tables in key order, with disjoint spans. A run's range deletes never hide its own keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The flush that made its newest part. This names the run, and orders it.
    pub seq: Seq,
    pub tables: Arc<[TableMeta]>,
}

impl TableSet {
    /// Every table.
    pub fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.runs.iter().flat_map(|run| run.tables.iter())
    }

    /// Bytes in all the tables' files.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(Run::bytes).sum()
    }

    /// How many sorted runs a read may have to look in.
    pub fn depth(&self) -> usize {
        self.runs.len()
    }

    /// The same tables, in files with the ids that `id` gives.
    pub fn renumbered(&self, mut id: impl FnMut(&TableMeta) -> u64) -> TableSet {
        self.map(|_, table| Some(TableMeta { id: id(table), ..table.clone() }))
    }

    /// These tables, which are flushed up to `flushed`, under those of a peer's that are newer.
    /// `None` if the peer has forgotten deletes that these tables may still need.
    pub fn overlaid(&self, flushed: Seq, theirs: &TableSet) -> Option<TableSet> {
        let newer = theirs.runs.iter().take_while(|run| run.seq > flushed);
        let runs = newer.chain(self.runs.iter()).cloned().collect();
        let expiry = theirs.expiry.clone().over(&self.expiry);
        (theirs.settled <= flushed).then_some(TableSet { runs, settled: self.settled, expiry })
    }

    pub(crate) fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// Whether it has a table that the `later` set has not.
    pub(crate) fn has_more_than(&self, later: &TableSet) -> bool {
        let kept: BTreeSet<u64> = later.tables().map(|table| table.id).collect();
        self.tables().any(|table| !kept.contains(&table.id))
    }

    /// The runs that `seqs` names, and whether there are none older.
    pub(super) fn window(&self, seqs: &RangeInclusive<Seq>) -> (&[Run], bool) {
        let start = self.runs.partition_point(|run| run.seq > *seqs.end());
        let end = self.runs.partition_point(|run| run.seq >= *seqs.start());
        (&self.runs[start..end], end == self.runs.len())
    }

    /// With `tables` added to run `seq`, where they overlap nothing. They are `settled` if they
    /// leave deletes out.
    pub(super) fn with(&self, seq: Seq, mut tables: Vec<TableMeta>, settled: bool) -> TableSet {
        let mut runs = self.runs.to_vec();
        let at = runs.partition_point(|run| run.seq > seq);
        if runs.get(at).is_some_and(|run| run.seq == seq) {
            tables.extend_from_slice(&runs.remove(at).tables);
            tables.sort_by(|left, right| left.span.start.cmp(&right.span.start));
        }
        debug_assert!(tables.is_sorted_by(|left, right| left.span.end <= right.span.start));
        if !tables.is_empty() {
            runs.insert(at, Run { seq, tables: tables.into() });
        }
        let settled = self.settled.max(if settled { seq } else { 0 });
        TableSet { runs: runs.into(), settled, expiry: self.expiry.clone() }
    }

    /// Without those of its floors that are in `swept`, under which no table has a key left.
    pub(super) fn forgetting(mut self, swept: &Expiry) -> TableSet {
        self.settled = self.settled.max(self.expiry.forget(swept));
        self
    }

    /// Without what the runs `seqs` say of the keys in `span`. No table may lie across its start.
    pub(super) fn without(&self, seqs: &RangeInclusive<Seq>, span: &Span) -> TableSet {
        self.map(|run, table| {
            if !seqs.contains(&run.seq) || !table.span.overlaps(span) {
                return Some(table.clone());
            }
            assert!(table.span.start >= span.start, "a merge goes up through the keys");
            let span = Span { start: span.end.clone(), end: table.span.end.clone() };
            (!span.is_empty()).then(|| TableMeta { span, clipped: true, ..table.clone() })
        })
    }

    /// Without the tables with these ids.
    pub(crate) fn dropping(&self, ids: &[u64]) -> TableSet {
        self.map(|_, table| (!ids.contains(&table.id)).then(|| table.clone()))
    }

    fn map(&self, mut change: impl FnMut(&Run, &TableMeta) -> Option<TableMeta>) -> TableSet {
        let runs = self.runs.iter().map(|run| Run {
            seq: run.seq,
            tables: run.tables.iter().filter_map(|table| change(run, table)).collect(),
        });
        TableSet { runs: runs.filter(|run| !run.tables.is_empty()).collect(), ..self.clone() }
    }
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.size).sum()
    }

    pub(super) fn has_ranges(&self) -> bool {
        self.tables.iter().any(|table| table.has_ranges)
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
