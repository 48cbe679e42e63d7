//! Runs of tables in formats 3 and 4, which did not say how old a table's oldest key is.

use serde::{Deserialize, Serialize};

use super::Upgrade;
use crate::table::{self, Bands, Location, Outline, Span};
use crate::{Root, Seq, tree};

/// A run's `seq` and tables.
#[derive(Serialize, Deserialize)]
pub struct Run(Seq, Vec<TableMeta>);

#[derive(Serialize, Deserialize)]
struct TableMeta {
    id: u64,
    size: u64,
    hash: Root,
    span: Span,
    clipped: bool,
    horizon: Seq,
    ahead: Seq,
    records: u64,
    tombstones: u64,
    strays: u64,
    bands: Bands,
    outline: Option<Outline>,
    has_ranges: bool,
    largest: u32,
    salt: u32,
    top: Location,
}

/// Moves the fields that both formats have from a table to a `$kind`, which also gets the `$more`.
macro_rules! convert {
    ($table:expr => $kind:path { $($more:tt)* }) => {{
        let it = $table;
        $kind {
            id: it.id,
            size: it.size,
            hash: it.hash,
            span: it.span,
            clipped: it.clipped,
            horizon: it.horizon,
            ahead: it.ahead,
            records: it.records,
            tombstones: it.tombstones,
            strays: it.strays,
            bands: it.bands,
            outline: it.outline,
            has_ranges: it.has_ranges,
            largest: it.largest,
            salt: it.salt,
            top: it.top,
            $($more)*
        }
    }};
}

impl Upgrade<tree::Run> for Run {
    fn upgrade(self) -> tree::Run {
        let table =
            |it: TableMeta| convert!(it => table::TableMeta { lowest: 0, pins: <_>::default() });
        tree::Run::new(self.0, self.1.into_iter().map(table).collect())
    }
}

/// Format 2 is upgraded through this one.
impl From<&tree::Run> for Run {
    fn from(run: &tree::Run) -> Self {
        Self(run.seq, run.tables.iter().map(|it| convert!(it.clone() => TableMeta {})).collect())
    }
}
