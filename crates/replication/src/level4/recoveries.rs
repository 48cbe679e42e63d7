//! Forced recoveries as release 0.5.0 ranks them: by the numbers of their eras, which come from clocks.

use std::ops::Range;

use crate::node::Node;
use crate::{NodeId, era};

/// The seconds since 1970 that have eras of their own: from 2025 to 2056.
const DATED: Range<u64> = 1_735_689_600..2_735_689_600;

/// Each has so many for each of so many seats.
const PER_SEAT: u64 = 8;
const SEATS: u64 = 8;

impl Node {
    /// Of two recoveries with no lineage, only a clock can give the later the higher era.
    pub fn era_by_the_clock(&self, random: u64) -> Option<u64> {
        let second = self.env.clock.wall_micros() / 1_000_000;
        let seat = self.members.seats.iter().take_while(|it| it.id() != self.me()).count() as u64;
        let own = seat % SEATS * PER_SEAT + random % PER_SEAT;
        DATED.contains(&second).then(|| (second - DATED.start) * SEATS * PER_SEAT + own)
    }

    /// A node that this history has removed may have had a recovery that nobody went on from. If that
    /// has no lineage, only the map can tell. Otherwise its hello has said so.
    pub fn may_be_abandoned(&self, from: NodeId, term: u64) -> bool {
        era(term) > era(self.raft.term) && self.members.removed.contains(&from)
    }
}
