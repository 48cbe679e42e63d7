//! Lets a scan leave out the runs that the last scan of the same range turned out not to need.
//!
//! A conversation's latest messages are in the newest runs, yet a merging scan reads a block of
//! every run just to learn that. So it leaves a [`Sighting`] of where the others' keys lie. The next
//! scan goes without them, and then checks that it stopped short of those keys, or that a range
//! delete hides them. If neither holds, it starts again with every run.

use std::sync::Arc;

use super::cover::Cover;
use super::merged::Source;
use super::set::Run;
use crate::Seq;
use crate::table::{Cursor, Direction, Reader, Sighting, Span, Step, TableMeta, overlapping};

/// One scan's choice of runs.
pub(super) struct Aside<'a> {
    reader: Reader<'a>,
    span: &'a Span,
    direction: Direction,
    limit: usize,
    recalled: Option<Arc<Sighting>>,
    /// Whether the sighting in the cache misled this scan.
    misled: bool,
    /// The tables that it leaves out.
    left_out: Vec<&'a TableMeta>,
    /// Tables that it opened, and where their keys lie.
    opened: Vec<(&'a TableMeta, Span)>,
}

impl<'a> Aside<'a> {
    /// For a scan of up to `limit` keys of `span`.
    pub fn recall(reader: Reader<'a>, span: &'a Span, direction: Direction, limit: usize) -> Self {
        let (recalled, misled) = (reader.cache.sighting(reader.shard, span), false);
        let (left_out, opened) = Default::default();
        Self { reader, span, direction, limit, recalled, misled, left_out, opened }
    }

    /// Adds to `sources` the `runs` that are not left out.
    pub fn open_others(
        &mut self,
        runs: &'a [Run],
        cover: &mut Cover<'_>,
        sources: &mut Vec<Box<dyn Source + 'a>>,
    ) -> Step<()> {
        let sighted = self.recalled.as_ref().map_or(&[][..], |sighting| &sighting.tables);
        for run in runs {
            let tables = overlapping(&run.tables, self.span);
            match tables {
                [] => continue,
                [table] if sighted.contains(&table.identity()) => {
                    self.left_out.push(table);
                    continue;
                }
                _ => {}
            }
            let mut cursor =
                Cursor::new(self.reader, tables, self.span, self.direction, self.limit)?;
            // An older view of the tree may have more of a clipped table than this one sees.
            if let [table @ TableMeta { clipped: false, .. }] = tables {
                self.opened.push((table, self.locate(&mut cursor, table, cover)?));
            }
            if cursor.key().is_some() {
                sources.push(Box::new(cursor));
            }
        }
        Ok(())
    }

    /// Where the keys of a new `cursor` lie. If range deletes hide the first ones, it passes them.
    fn locate(
        &self,
        cursor: &mut Cursor<'_>,
        table: &TableMeta,
        cover: &mut Cover<'_>,
    ) -> Step<Span> {
        let Some(first) = cursor.key() else { return Ok(Span::NONE) };
        let keys = self.direction.rest(self.span, &self.direction.opposite().past(first));
        let Some(wiped) = cover.wiped_around(first, table.horizon)? else { return Ok(keys) };
        cursor.skip_to(self.direction.exit(wiped))?;
        Ok(if cursor.key().is_none() { keys.within(wiped) } else { keys })
    }

    /// Says whether a page that ends at `cursor` is right without the tables left out. If so, it
    /// leaves a sighting for the next scan. If not, none is left out of the next try.
    pub fn confirm(&mut self, cursor: Option<&[u8]>, cover: &mut Cover<'_>) -> Step<bool> {
        let back = self.direction.opposite();
        let walked = match cursor {
            Some(key) => &back.rest(self.span, &self.direction.past(key)),
            None => self.span,
        };
        let recalled = self.recalled.take().filter(|_| !self.left_out.is_empty());
        let mut keys = recalled.map_or(Span::NONE, |sighting| sighting.keys.clone());
        let (mut tables, opened) = (std::mem::take(&mut self.left_out), self.opened.drain(..));
        let mut horizon = tables.iter().map(|table| table.horizon).max().unwrap_or(0);
        if shows(&keys, horizon, walked, cover)? {
            self.misled = true;
            return Ok(false);
        }

        let known = tables.len();
        // Oldest first, since those stay the longest.
        for (table, own) in opened.rev() {
            let wider = (keys.clone().hull(&own), horizon.max(table.horizon));
            if !shows(&wider.0, wider.1, walked, cover)? {
                (keys, horizon) = wider;
                tables.push(table);
            }
        }
        if tables.len() > known || self.misled {
            let tables = tables.into_iter().map(TableMeta::identity).collect();
            let sighting = Sighting::new(self.span, &keys, tables);
            self.reader.cache.keep_sighting(self.reader.shard, sighting);
        }
        Ok(true)
    }
}

/// Whether versions below `horizon` of any of `keys` could show in a walk of `walked`.
fn shows(keys: &Span, horizon: Seq, walked: &Span, cover: &mut Cover<'_>) -> Step<bool> {
    if !keys.overlaps(walked) {
        return Ok(false);
    }
    let met = keys.within(walked);
    let Some(lowest) = met.start.key() else { return Ok(false) };
    Ok(cover.wiped_around(lowest, horizon)?.is_none_or(|wiped| wiped.end < met.end))
}
