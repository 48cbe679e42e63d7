//! How fast an image is fetched.
//!
//! A source goes on writing tables and logs while it is read, and a long fetch must take those too. Merges
//! make them several times the growth of the data. So, as with a replay, the rate is what a node
//! *gains* by: it also gets all that its source has been writing. Its disk would have had to write
//! as much as a follower's. Each round is then shorter than the last, under any load.
//!
//! That is not enough where the source keeps little history, since a round has fixed costs too. So
//! the source's writes count double each time that an image is out of date once it is installed.

use std::time::Duration;

use shardroot_store::Seq;
use shardroot_store::image::Image;

use crate::{FIRST_GEAR, NodeId, TOP_GEAR};

/// Timers are coarse, so this much unused time may be made up for.
const SLACK: Duration = Duration::from_millis(20);

/// Over a shorter time, one merge would pass for a lasting load.
const SHORTEST_MEASURE: Duration = Duration::from_secs(5);

/// An image came too late if the node is behind again within this.
const SOON: Duration = Duration::from_secs(60);

/// In any gear, a round goes fast enough to end in this time, unless that passes the top gear's rate.
const DEADLINE: Duration = Duration::from_mins(100);

const MOST_DOUBLINGS: u32 = 4;

pub(super) struct Pace {
    /// Bytes a second, in top gear.
    rate: u64,
    /// The bytes that the round began without.
    pub lacking: u64,
    /// The last that a source named.
    pub gear: u32,
    /// The bytes a second of new tables and logs between the last two images of one source.
    churn: u64,
    last_image: Option<Sighting>,
    /// When the last image was installed, and how many in a row came too late.
    pub installed: Option<Duration>,
    too_late: u32,
    free_at: Duration,
}

#[derive(Clone, Copy)]
struct Sighting {
    source: NodeId,
    last_table: u64,
    seq: Seq,
    at: Duration,
}

impl Pace {
    pub fn new(rate: u64) -> Self {
        let (last_image, installed, free_at) = Default::default();
        Self {
            rate,
            lacking: 0,
            gear: FIRST_GEAR,
            churn: 0,
            last_image,
            installed,
            too_late: 0,
            free_at,
        }
    }

    /// Begins a fetch for a store that `is_behind`, or else is damaged.
    pub fn resume(&mut self, is_behind: bool, now: Duration) {
        if let Some(installed) = self.installed.take() {
            self.too_late = if is_behind && now < installed + SOON { self.too_late + 1 } else { 0 };
        }
    }

    /// Begins a round that fetches `image` from `source`.
    pub fn begin(&mut self, source: NodeId, image: &Image, now: Duration) {
        (self.gear, self.free_at) = (FIRST_GEAR, now);
        if let Some(last) = self.last_image.filter(|last| last.source == source) {
            if now < last.at + SHORTEST_MEASURE {
                return;
            }
            let written =
                image.bytes_written_after(last.last_table) + image.bytes_logged_after(last.seq);
            self.churn = (written as f64 / (now - last.at).as_secs_f64()) as u64;
        }
        let (last_table, seq) = (image.last_table(), image.head().seq);
        self.last_image = Some(Sighting { source, last_table, seq, at: now });
    }

    /// Books `bytes`, and says how long to wait before asking for them.
    pub fn book(&mut self, bytes: u64, now: Duration) -> Duration {
        let share = f64::from(self.gear.clamp(FIRST_GEAR, TOP_GEAR)) / f64::from(TOP_GEAR);
        let in_time = (self.lacking / DEADLINE.as_secs()).min(self.rate);
        let rate = (self.rate.max(1) as f64 * share).max(in_time as f64)
            + (self.churn << self.too_late.min(MOST_DOUBLINGS)) as f64;
        let start = self.free_at.max(now.saturating_sub(SLACK));
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / rate);
        start.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_round_ends_by_its_deadline_in_first_gear_but_passes_no_rate_that_was_set() {
        let minutes = |rate, lacking| {
            let mut pace = Pace { lacking, ..Pace::new(rate) };
            pace.book(lacking, Duration::ZERO);
            pace.book(0, Duration::ZERO).as_secs() / 60
        };
        assert_eq!(minutes(512 << 20, 75 << 30), 10);
        assert_eq!(minutes(512 << 20, 2 << 40), 100);
        assert_eq!(minutes(1 << 20, 60 << 30), 1024);
    }
}
