//! A shard's tables, as the manifest lists them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Numbers;
use super::expiry::Expiry;
use super::run::{Run, Totals};
use crate::Seq;
use crate::table::{Forms, Span, TableMeta};

/// A shard's tables. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSet {
    /// Newest first. Of any key, an earlier run holds a later version.
    pub runs: Arc<[Run]>,
    /// Deletes up to this `seq` may have been forgotten, once nothing older was left to hide.
    pub settled: Seq,
    /// The floors that still hide keys in these tables, and in one shard the retention rules.
    pub expiry: Expiry,
    /// What appends must go after, whether or not these tables still have those keys.
    pub numbers: Numbers,
}

impl TableSet {
    /// Every table: those of keys, and then those of numbers.
    pub fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.key_tables().chain(self.numbers.tables())
    }

    /// The tables of its runs.
    pub fn key_tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.runs.iter().flat_map(|run| run.tables.iter())
    }

    /// Bytes in all the tables' files.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(Run::bytes).chain(self.numbers.tables().map(|it| it.size)).sum()
    }

    /// How many tables there are.
    pub fn count(&self) -> u64 {
        self.totals().tables + self.numbers.tables().count() as u64
    }

    /// How many sorted runs a read may have to look in.
    pub fn depth(&self) -> usize {
        self.runs.len()
    }

    /// The same tables, in files with the ids that `id` gives.
    pub fn renumbered(&self, mut id: impl FnMut(&TableMeta) -> u64) -> TableSet {
        let keys = self.map(|_| true, |table| Some(TableMeta { id: id(table), ..table.clone() }));
        TableSet { numbers: self.numbers.renumbered(id), ..keys }
    }

    /// These tables, which are flushed up to `flushed`, under those of a peer's that are newer.
    /// `None` if the peer has forgotten deletes that these tables may still need.
    pub fn overlaid(&self, flushed: Seq, theirs: &TableSet) -> Option<TableSet> {
        let runs = theirs.after(flushed)?.iter().chain(self.runs.iter()).cloned().collect();
        let expiry = theirs.expiry.clone().over(&self.expiry);
        Some(TableSet { runs, settled: self.settled, expiry, numbers: theirs.numbers.clone() })
    }

    /// The runs that bring a copy of the shard as of `seq` up to date, when laid over it. `None` if
    /// they have forgotten deletes that it may need.
    pub fn after(&self, seq: Seq) -> Option<&[Run]> {
        (self.settled <= seq).then(|| &self.runs[..self.runs.partition_point(|run| run.seq > seq)])
    }

    /// Its runs.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// Whether an expiry may still hide keys in these tables.
    pub fn has_floors(&self) -> bool {
        self.expiry.touches(&Span::ALL)
    }

    /// The totals of all its runs.
    pub fn totals(&self) -> Totals {
        Totals::of(self.runs())
    }

    /// The forms of the newest table, which the next one starts from.
    pub(super) fn forms(&self) -> Forms {
        self.key_tables().next().map(|table| table.bands.forms).unwrap_or_default()
    }

    /// Whether its ids count, and few keys are strays. Other forms could then only seem better: a
    /// sample of keys can show that ids rise, but not that they count.
    pub(super) fn counts_well(&self) -> bool {
        self.totals().has_few_strays() && self.runs.iter().any(Run::has_stretches)
    }

    /// Its tables that the `later` set has not. It looks only into the runs that differ.
    pub fn lost_by<'a>(&'a self, later: &TableSet) -> impl Iterator<Item = &'a TableMeta> {
        let kept: BTreeSet<u64> = later.outside(self).map(|table| table.id).collect();
        self.outside(later).filter(move |table| !kept.contains(&table.id))
    }

    /// The tables of its runs that are not `other`'s too, and those of its numbers.
    fn outside<'a>(&'a self, other: &TableSet) -> impl Iterator<Item = &'a TableMeta> {
        let runs = self.runs.iter().filter(|run| !other.runs.contains(run));
        runs.flat_map(|run| run.tables.iter()).chain(self.numbers.tables())
    }

    /// Whether it has a table that the `later` set has not.
    pub fn has_more_than(&self, later: &TableSet) -> bool {
        self.lost_by(later).next().is_some()
    }

    /// The runs that `seqs` names, and whether there are none older.
    pub fn window(&self, seqs: &RangeInclusive<Seq>) -> (&[Run], bool) {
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
            runs.insert(at, Run::new(seq, tables.into()));
        }
        let settled = self.settled.max(if settled { seq } else { 0 });
        TableSet { runs: runs.into(), settled, ..self.clone() }
    }

    /// Without those of its floors that are in `swept`, under which no table has a key left.
    /// With no table it keeps none, since no merge would come to remove their patterns.
    pub(super) fn forgetting(mut self, swept: &Expiry) -> TableSet {
        let swept = if self.runs.is_empty() { &self.expiry.clone() } else { swept };
        self.settled = self.settled.max(self.expiry.forget(swept));
        self
    }

    /// Without what the runs `seqs` say of the keys in `span`. No table may lie across its start.
    pub(super) fn without(&self, seqs: &RangeInclusive<Seq>, span: &Span) -> TableSet {
        self.map(
            |run| seqs.contains(&run.seq),
            |table| {
                if !table.span.overlaps(span) {
                    return Some(table.clone());
                }
                assert!(table.span.start >= span.start, "a merge goes up through the keys");
                let span = Span { start: span.end.clone(), end: table.span.end.clone() };
                (!span.is_empty()).then(|| TableMeta { span, clipped: true, ..table.clone() })
            },
        )
    }

    /// As [`dropping`](Self::dropping), for tables that have expired whole.
    pub fn expiring(&self, ids: &[u64]) -> TableSet {
        self.dropping(ids).forgetting(&Expiry::default())
    }

    /// Without the tables with these ids.
    pub fn dropping(&self, ids: &[u64]) -> TableSet {
        let has_any = |run: &Run| run.tables.iter().any(|table| ids.contains(&table.id));
        self.map(has_any, |table| (!ids.contains(&table.id)).then(|| table.clone()))
    }

    /// Changes each table of the `chosen` runs, and shares the other runs.
    fn map(
        &self,
        chosen: impl Fn(&Run) -> bool,
        mut change: impl FnMut(&TableMeta) -> Option<TableMeta>,
    ) -> TableSet {
        let runs = self.runs.iter().map(|run| match chosen(run) {
            true => Run::new(run.seq, run.tables.iter().filter_map(&mut change).collect()),
            false => run.clone(),
        });
        TableSet { runs: runs.filter(|run| !run.tables.is_empty()).collect(), ..self.clone() }
    }
}
