//! What the range deletes of a log and of several runs say, together, about keys met in order.

use std::sync::Arc;

use super::set::Run;
use crate::table::{Moment, Ranges, Reader, Span, Step, overlapping};

pub(super) struct Cover<'a> {
    reader: Reader<'a>,
    layers: Vec<Layer<'a>>,
    /// The answer for the last key, and where it holds.
    last: Option<Piece>,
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
        Self { reader, layers: log.into_iter().map(Layer::Log).chain(runs).collect(), last: None }
    }

    /// As [`new`](Self::new), but right only for keys in `span`. Most layers say nothing of those.
    pub fn within(
        reader: Reader<'a>,
        log: Vec<Arc<Ranges>>,
        runs: &'a [Run],
        span: &Span,
    ) -> Step<Self> {
        let mut layers: Vec<_> = log.into_iter().map(Layer::Log).collect();
        for run in runs {
            for table in overlapping(&run.tables, span).iter().filter(|it| it.has_ranges) {
                // A scan of many tables may never reach the others, so their blocks stay unread.
                if table.span.end < span.end || reader.deletes_in(table, span)? {
                    layers.push(Layer::Run(run));
                    break;
                }
            }
        }
        Ok(Self { reader, layers, last: None })
    }

    /// The piece that holds `key`.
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
