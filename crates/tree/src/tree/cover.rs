//! What the range deletes and floors of a log and several runs say about keys met in order.

use std::sync::Arc;

use super::expiry::Floors;
use super::run::Run;
use crate::table::{Moment, Ranges, Reader, Span, Step, overlapping};

pub(super) struct Cover<'a> {
    reader: Reader<'a>,
    layers: Vec<Layer<'a>>,
    /// The answer for the last key, and where it holds.
    last: Option<Piece>,
    floors: Floors,
    /// The stretch of the last key that had expired.
    expired: Option<Piece>,
}

enum Layer<'a> {
    Log(Arc<Ranges>),
    Run(&'a Run),
}

/// Keys that are all covered alike.
pub(super) struct Piece {
    /// Versions below this are deleted.
    pub below: Moment,
    /// Where `below` is exact.
    pub span: Span,
    /// Where at least that much is deleted. It takes in `span`.
    pub reach: Span,
}

impl<'a> Cover<'a> {
    pub fn new(reader: Reader<'a>, log: Vec<Arc<Ranges>>, runs: &'a [Run]) -> Self {
        let runs = runs.iter().filter(|run| run.has_ranges()).map(Layer::Run);
        Self::of(reader, log.into_iter().map(Layer::Log).chain(runs).collect())
    }

    fn of(reader: Reader<'a>, layers: Vec<Layer<'a>>) -> Self {
        Self { reader, layers, last: None, floors: Floors::default(), expired: None }
    }

    /// The same, with floors that [`hiding`](Self::hiding) tests too.
    pub fn with(self, floors: impl Into<Floors>) -> Self {
        Self { floors: floors.into(), ..self }
    }

    /// As [`new`](Self::new), but right only for keys in `span`. Most layers say nothing of those.
    pub fn within(
        reader: Reader<'a>,
        log: Vec<Arc<Ranges>>,
        runs: &'a [Run],
        span: &Span,
    ) -> Step<Self> {
        let mut layers: Vec<_> = log.into_iter().map(Layer::Log).collect();
        for run in runs.iter().filter(|run| run.may_delete_in(span)) {
            for table in overlapping(&run.tables, span).iter().filter(|it| it.has_ranges) {
                // A scan of many tables may never reach the others, so their blocks stay unread.
                if table.span.end < span.end || reader.deletes_in(table, span)? {
                    layers.push(Layer::Run(run));
                    break;
                }
            }
        }
        Ok(Self::of(reader, layers))
    }

    /// A piece that deletes the version of `key` that was written at `moment`, if any does.
    pub fn hiding(&mut self, key: &[u8], moment: Moment) -> Step<Option<&Piece>> {
        let hides = |piece: &Piece| moment < piece.below && piece.span.contains(key);
        if !self.expired.as_ref().is_some_and(hides) {
            let Some((below, span)) = self.floors.hiding(key, moment.seq) else {
                return Ok(Some(self.at(key)?).filter(|piece| moment < piece.below));
            };
            self.expired = Some(Piece { below: Moment::of(below), reach: span.clone(), span });
        }
        Ok(self.expired.as_ref())
    }

    /// The piece of the range deletes that holds `key`.
    pub fn at(&mut self, key: &[u8]) -> Step<&Piece> {
        if !self
            .last
            .as_ref()
            .is_some_and(|piece| self.layers.is_empty() || piece.span.contains(key))
        {
            self.last = Some(self.find(key)?);
        }
        Ok(self.last.as_ref().expect("it was just set"))
    }

    fn find(&self, key: &[u8]) -> Step<Piece> {
        let mut piece = Piece { below: Moment::default(), span: Span::ALL, reach: Span::ALL };
        for layer in &self.layers {
            let (below, span) = match layer {
                Layer::Log(ranges) => ranges.piece(key),
                Layer::Run(run) => match run.around(key) {
                    Ok(table) => self.reader.range_piece(table, key)?,
                    Err(between) => (Moment::default(), between),
                },
            };
            piece.span = piece.span.within(&span);
            if below > piece.below {
                (piece.below, piece.reach) = (below, span);
            }
        }
        Ok(piece)
    }
}
