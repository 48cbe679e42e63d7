//! Format 3 differs from format 4 only in a shard's tables, which had no [`Numbers`](crate::tree::Numbers).
//!
//! It may also hold false ages, which release 0.4.0 took over from format 2. They are all of commits
//! that have no line.

use serde::Deserialize;

use super::v4_tables::Run;
use super::{Upgrade, v4_shards};
use crate::retention::RULES_SHARD;
use crate::tree::{self, Expiry};
use crate::{Seq, catalog};

#[derive(Deserialize)]
pub struct TableSet {
    runs: Vec<Run>,
    settled: Seq,
    expiry: Expiry,
}

impl Upgrade<tree::TableSet> for TableSet {
    fn upgrade(self) -> tree::TableSet {
        let Self { runs, settled, expiry } = self;
        v4_shards::TableSet { runs, settled, expiry, numbers: None }.upgrade()
    }
}

impl catalog::Overview {
    /// Without the ages that may have been made from the dates of release 0.1.0.
    pub(super) fn without_doubtful_ages(mut self) -> Self {
        self.ages.forget_through(self.lines.last_unlined());
        self
    }
}

impl catalog::Catalog {
    /// Completes one whose pages were in format `version`. Release 0.4.0 took every load of 0.2.0
    /// to have named a range, if it came between two that had.
    pub fn drop_doubtful_loads(&mut self, version: u32) {
        let (last, expiry) =
            (self.overview.lines.last_unlined(), &self.shard(RULES_SHARD).tables.expiry);
        if version == 3 && expiry.loads().ages.front().is_some_and(|&(first, _)| first <= last) {
            let sure = expiry.loads().with_only_ends_through(last);
            if sure != *expiry.loads() {
                self.shard_mut(RULES_SHARD).tables.expiry = expiry.with_loads(sure);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::catalog::{Catalog, Overview};
    use crate::legacy::Versioned;
    use crate::retention::loads::Loads;
    use crate::{Head, Root, format};

    /// That of a store whose first commit under 0.4.0 followed `upgrade`, if there was any.
    fn upgraded_at(upgrade: Option<Seq>) -> Overview {
        let mut overview = Overview::default();
        overview.info.shards = 1;
        upgrade.inspect(|&seq| overview.lines.advance(Head { seq, root: Root::default() }, 7));
        overview
    }

    #[test]
    fn a_commit_from_before_0_4_0_is_no_older_than_the_first_after_it() {
        for (upgrade, seconds) in [(Some(0), [90, 80, 70]), (Some(2), [70; 3]), (None, [0; 3])] {
            let (mut overview, mut bytes) = (upgraded_at(upgrade), Vec::new());
            (1..=3).for_each(|seq| overview.ages.points.push(seq * 10_000_000, seq));
            overview.ages.stopwatch.elapsed = 100_000_000;
            format::serialize(&overview, &mut bytes);
            let ages = Overview::decode_as(3, &bytes).unwrap().ages;
            assert_eq!([1, 2, 3].map(|seq| ages.of(seq)), seconds.map(Duration::from_secs));
        }
    }

    #[test]
    fn such_a_load_counts_only_for_the_ranges_that_it_is_known_to_have_named() {
        for (upgrade, counted) in [(0, vec![1, 2, 3, 4]), (2, vec![1, 3, 4]), (4, vec![1, 4])] {
            let (mut catalog, mut loads) =
                (Catalog::new(upgraded_at(Some(upgrade))), Loads::default());
            (1..=4).for_each(|seq| loads.add(seq, 0, [b"a", b"c"], 1));
            catalog.shard_mut(RULES_SHARD).tables.expiry = Expiry::default().with_loads(loads);
            catalog.drop_doubtful_loads(3);
            let loads = catalog.shard(RULES_SHARD).tables.expiry.loads();
            assert_eq!(Vec::from_iter((1..=4).filter(|&seq| loads.has(0, b"b", seq))), counted);
        }
    }
}
