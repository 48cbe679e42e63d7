//! How fast an image is fetched.
//!
//! A source goes on writing tables while it is read, and a long fetch must take those too. Merges
//! make them several times the growth of the data. So, as with a replay, the rate is what a node
//! *gains* by: it also gets all that its source has been writing. Its disk would have had to write
//! as much as a follower's. Each round is then shorter than the last, under any load.

use std::time::Duration;

use shardroot_store::image::Image;

use crate::{FIRST_GEAR, NodeId, TOP_GEAR};

/// Timers are coarse, so this much unused time may be made up for.
const SLACK: Duration = Duration::from_millis(20);

/// Over a shorter time, one merge would pass for a lasting load.
const SHORTEST_MEASURE: Duration = Duration::from_secs(5);

pub(super) struct Pace {
    /// Bytes a second, in top gear.
    rate: u64,
    /// The last that a source named.
    pub gear: u32,
    /// The bytes a second of new tables between the last two images of one source.
    churn: u64,
    last_image: Option<Sighting>,
    free_at: Duration,
}

#[derive(Clone, Copy)]
struct Sighting {
    source: NodeId,
    last_table: u64,
    at: Duration,
}

impl Pace {
    pub fn new(rate: u64) -> Self {
        Self { rate, gear: FIRST_GEAR, churn: 0, last_image: None, free_at: Duration::ZERO }
    }

    /// Begins a round that fetches `image` from `source`.
    pub fn begin(&mut self, source: NodeId, image: &Image, now: Duration) {
        (self.gear, self.free_at) = (FIRST_GEAR, now);
        if let Some(last) = self.last_image.filter(|last| last.source == source) {
            if now < last.at + SHORTEST_MEASURE {
                return;
            }
            let written = image.bytes_written_after(last.last_table);
            self.churn = (written as f64 / (now - last.at).as_secs_f64()) as u64;
        }
        self.last_image = Some(Sighting { source, last_table: image.last_table(), at: now });
    }

    /// Books `bytes`, and says how long to wait before asking for them.
    pub fn book(&mut self, bytes: u64, now: Duration) -> Duration {
        let share = f64::from(self.gear.clamp(FIRST_GEAR, TOP_GEAR)) / f64::from(TOP_GEAR);
        let rate = self.rate.max(1) as f64 * share + self.churn as f64;
        let start = self.free_at.max(now.saturating_sub(SLACK));
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / rate);
        start.saturating_sub(now)
    }
}
