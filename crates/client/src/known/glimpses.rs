//! What a client has seen that no `seq` of the partition that it reads from stands for.
//!
//! A stale read waits for the highest `seq` that its client has had from that partition. But a list of
//! names or a conflict has none, and what a feed gives of a group that has moved is another partition's.
//! All of that was saved before it was seen, so a copy has it if it is current as of that moment.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::time::Instant;

/// Its times are in microseconds after `began`, and 0 means never.
pub(crate) struct Glimpses {
    began: Instant,
    /// Reads must be current as of this.
    last: AtomicU64,
    /// When a feed last gave a group's data.
    fed: AtomicU64,
}

impl Glimpses {
    pub fn inherit(&self) -> Self {
        let [last, fed] = [&self.last, &self.fed].map(|it| it.load(SeqCst).into());
        Self { began: self.began, last, fed }
    }

    /// Call this once the answer has come, and before a caller has it.
    pub fn note(&self) {
        self.last.fetch_max(self.now(), SeqCst);
    }

    /// The same for a feed's answer, once every way that leads to another partition has ended. It holds
    /// up no read on the ways that are left, since their partitions' `seq`s cover it.
    pub fn note_fed(&self) {
        self.fed.fetch_max(self.now(), SeqCst);
    }

    /// A new way may be from a copy that has yet to hear of a move which a feed has shown.
    pub fn note_way(&self) {
        self.last.fetch_max(self.fed.load(SeqCst), SeqCst);
    }

    /// How stale a read may be that is sent now, if its caller allows the `most`.
    pub fn staleness(&self, most: Duration) -> Duration {
        match self.last.load(SeqCst) {
            0 => most,
            last => most.min(self.began.elapsed().saturating_sub(Duration::from_micros(last))),
        }
    }

    fn now(&self) -> u64 {
        self.began.elapsed().as_micros() as u64 + 1
    }
}

impl Default for Glimpses {
    fn default() -> Self {
        Self { began: Instant::now(), last: 0.into(), fed: 0.into() }
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_binds_only_the_reads_that_come_after_a_new_way() {
    let (glimpses, [second, most]) = (Glimpses::default(), [1, 9].map(Duration::from_secs));
    glimpses.note_way();
    glimpses.note_fed();
    tokio::time::sleep(second).await;
    assert_eq!(glimpses.staleness(most), most);
    glimpses.note_way();
    assert!((second / 2..=second).contains(&glimpses.inherit().staleness(most)));
    glimpses.note();
    assert_eq!(glimpses.staleness(most), Duration::ZERO);
    tokio::time::sleep(2 * most).await;
    assert_eq!(glimpses.staleness(most), most);
}
