//! A manifest, its overview, and the directory's label.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::Deserialize;

use super::{Forgotten, Position};
use crate::catalog::{self, Points};
use crate::format::{self, manifest};
use crate::legacy::{Absent, Upgrade, Versioned, take, v1, v4_overview};
use crate::{Info, Root, Seq, ShardId};

/// A manifest.
#[derive(Deserialize)]
pub struct Manifest {
    pub(crate) generation: u64,
    pub(crate) closed: bool,
    pub(crate) vouched: u64,
    pub(crate) next_table: u64,
    pub(crate) overview: Overview,
    pub(crate) unsynced: Vec<Cohort>,
    pub(crate) shard_pages: Vec<Option<PageRef>>,
    pub(crate) client_pages: Vec<Option<PageRef>>,
    pub(crate) trace_pages: Vec<Option<PageRef>>,
    pub(crate) directories: Vec<Option<Directory>>,
}

type Cohort = (Position, BTreeMap<(ShardId, Seq), u64>);

impl Versioned for manifest::Manifest {
    type V1 = v1::Manifest;
    type V2 = Manifest;

    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (it, rest) = Self::take_v4(bytes)?;
        Some((Self { overview: it.overview.without_doubtful_ages(), ..it }, rest))
    }

    fn take_v4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v4_overview::Manifest::into)
    }
}

impl Upgrade<manifest::Manifest> for Manifest {
    fn upgrade(self) -> manifest::Manifest {
        let cohort = |(since, logs): Cohort| manifest::Cohort { since: since.upgrade(), logs };
        let cohorts = self.unsynced.into_iter().map(cohort).collect();
        manifest::Manifest {
            version: 2,
            page_version: 2,
            generation: self.generation,
            closed: self.closed,
            vouched: self.vouched,
            next_table: self.next_table,
            overview: self.overview.upgrade(),
            kept: None,
            unsynced: manifest::Unsynced { cohorts },
            shard_pages: self.shard_pages.upgrade(),
            client_pages: self.client_pages.upgrade(),
            trace_pages: self.trace_pages.upgrade(),
            directories: self.directories.upgrade(),
            log_sums: BTreeMap::new(),
        }
    }
}

/// Where a page lies.
#[derive(Deserialize)]
pub struct PageRef {
    generation: u64,
    offset: u64,
    len: u64,
    hash: Root,
}

/// Where a page's long lists of tables lie.
impl Versioned for BTreeMap<ShardId, manifest::PageRef> {
    type V1 = Absent;
    type V2 = BTreeMap<ShardId, PageRef>;
}

impl Upgrade<manifest::PageRef> for PageRef {
    fn upgrade(self) -> manifest::PageRef {
        let Self { generation, offset, len, hash } = self;
        manifest::PageRef { generation, offset, len, hash }
    }
}

/// What a manifest says of one page's long lists.
#[derive(Deserialize)]
pub struct Directory {
    place: PageRef,
    files: BTreeSet<u64>,
    bytes: u64,
}

impl Upgrade<manifest::Directory> for Directory {
    fn upgrade(self) -> manifest::Directory {
        let Self { place, files, bytes } = self;
        manifest::Directory { place: place.upgrade(), files, bytes, places: Default::default() }
    }
}

/// The small part of a catalog, in a manifest or an image.
#[derive(Deserialize)]
pub struct Overview {
    pub(crate) info: Info,
    pub(crate) replicated: bool,
    pub(crate) salt: u64,
    pub(crate) position: Position,
    pub(crate) note: Option<(u64, Bytes)>,
    pub(crate) terms: Vec<(u64, u64)>,
    pub(crate) forgotten: Forgotten,
    pub(crate) timeline: Timeline,
    pub(crate) ages: Ages,
}

impl Versioned for catalog::Overview {
    type V1 = v1::Overview;
    type V2 = Overview;

    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        Self::take_v4(bytes).map(|(it, rest)| (it.without_doubtful_ages(), rest))
    }

    fn take_v4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v4_overview::Overview::into)
    }
}

impl Upgrade<catalog::Overview> for Overview {
    fn upgrade(self) -> catalog::Overview {
        catalog::Overview {
            info: self.info,
            replicated: self.replicated,
            salt: self.salt,
            position: self.position.upgrade(),
            note: self.note,
            terms: self.terms,
            forgotten: self.forgotten.upgrade(),
            timeline: self.timeline.upgrade(),
            stalls: catalog::Stalls::default(),
            rules: catalog::RuleChanges::unknown_through(self.position.head.seq),
            ages: self.ages.through(self.position.head.seq),
            lines: catalog::Lines::default(),
            last_returned: None,
            landmarks: catalog::Landmarks::default(),
            elapsed: 0,
        }
    }
}

/// The dates of `seq`s.
#[derive(Deserialize)]
pub struct Timeline {
    pub(crate) points: Points,
    pub(crate) behind_since: Option<u64>,
}

impl Upgrade<catalog::Timeline> for Timeline {
    fn upgrade(self) -> catalog::Timeline {
        catalog::Timeline { points: self.points, behind_since: self.behind_since }
    }
}

/// A stopwatch, and the ages of `seq`s by it.
#[derive(Deserialize)]
pub struct Ages {
    pub(crate) elapsed: u64,
    pub(crate) monotonic: u64,
    pub(crate) wall: u64,
    pub(crate) points: Points,
}

impl Ages {
    /// A stopwatch starts at 0, unless its first ages were made up from the dates of release 0.1.0.
    /// Then 0.2.0 set it to the last date, and 0.3.0 to 2^62. This is twenty years.
    pub(crate) const FROM_DATES: u64 = 20 * 365 * 86_400_000_000;
    /// What 0.3.0 has counted since lies above this.
    const END_OF_DATES: u64 = 1 << 62;

    /// Those that were counted, for a store at `seq`.
    fn through(self, seq: Seq) -> catalog::Ages {
        let Self { elapsed, monotonic, wall, points } = self;
        match elapsed {
            // Under 0.3.0 it may have adopted made-up ages from a peer, which left no mark.
            ..Self::FROM_DATES => catalog::Ages { uncounted: 0, ..catalog::Ages::starting_at(seq) },
            // Nothing says where the dates end.
            Self::FROM_DATES..Self::END_OF_DATES => catalog::Ages::starting_at(seq),
            Self::END_OF_DATES.. => {
                let mut ages = catalog::Ages::starting_at(points.seq_by(Self::END_OF_DATES));
                for &(time, seq) in &points.all()[points.count_by(Self::END_OF_DATES)..] {
                    ages.points.push(time - Self::END_OF_DATES, seq);
                }
                let elapsed = elapsed - Self::END_OF_DATES;
                let stopwatch =
                    catalog::Stopwatch { elapsed, monotonic, wall, ..Default::default() };
                catalog::Ages { stopwatch, ..ages }
            }
        }
    }
}

/// The partition that last served a store, in its `label` and in backups.
#[derive(Deserialize)]
pub struct Label {
    cluster: u64,
    partition: u32,
    generation: u64,
    origin: u64,
}

impl Versioned for format::Label {
    type V1 = Absent;
    type V2 = Label;
}

impl Upgrade<format::Label> for Label {
    fn upgrade(self) -> format::Label {
        // This origin has too little of its volume to tell a clone.
        let Self { cluster, partition, generation, origin: _origin } = self;
        format::Label { cluster, partition, generation, origin: None }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Commit 1 is dated 180 s before commit 2 and the upgrade, and 3 was made 10 s after those.
    #[test]
    fn no_age_that_a_release_made_up_from_dates_is_kept() {
        let second = 1_000_000;
        let (by_0_2_0, adopted) = (1_800_000_000 * second, 180 * second);
        for (upgrade, expected) in [
            (by_0_2_0, (3, [0, 0, 0])),
            (adopted, (0, [0, 0, 0])),
            (Ages::END_OF_DATES, (2, [3, 2, 0])),
        ] {
            let mut points = Points::default();
            points.push(upgrade - 180 * second, 1);
            points.push(upgrade, 2);
            points.push(upgrade + 10 * second, 3);
            let ages =
                Ages { elapsed: upgrade + 30 * second, monotonic: 0, wall: 0, points }.through(3);
            let older = [20, 30, 31].map(|age| ages.seq_older_than(Duration::from_secs(age)));
            assert_eq!((ages.uncounted(), older), expected);
        }
    }
}
