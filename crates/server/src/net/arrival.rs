//! Keeps a stream's large commit with its sender until the node could soon take it.
//!
//! Otherwise each stream that waits for its turn would have a whole message in memory meanwhile.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_store::{Charge, Memory, Use};
use tokio::time::{Instant, timeout_at};

use super::room::ORDINARY;

/// A message keeps its room only while it is on course to come within this and [`TURN`], whatever
/// its size. So no sender's link decides how long others wait.
const START: Duration = Duration::from_millis(50);
const TURN: Duration = Duration::from_millis(200);

/// What one stream's latest message has of [`Use::Arrivals`]. Clones share it.
#[derive(Clone)]
pub(crate) struct Arrival {
    /// `None` if the node had no store, so that the stream takes no commit.
    memory: Option<Memory>,
    /// With when it got that. A slow message gives its room back until it has come, so that it holds up no other.
    room: Arc<Mutex<Option<(Charge, Instant)>>>,
}

impl Arrival {
    pub(super) fn new(memory: Option<Memory>) -> Self {
        Self { memory, room: Arc::default() }
    }

    /// An ordinary batch needs no room here: it must not wait behind those of heavier callers.
    pub(super) async fn begin(&self, length: usize) {
        self.end();
        if let Some(memory) = self.memory.as_ref().filter(|_| length > ORDINARY) {
            let charge = memory.charge(Use::Arrivals, length as u64).await;
            *self.room.lock() = Some((charge, Instant::now()));
        }
    }

    /// Waits for `more` of a message that lacks `remaining` bytes.
    pub(super) async fn during<F: Future>(
        this: Option<&Self>,
        remaining: usize,
        more: F,
    ) -> F::Output {
        let mut more = pin!(more);
        let due = |this: &Self| {
            let room = this.room.lock();
            let (charge, since) = room.as_ref().filter(|it| it.0.bytes() > 0)?;
            let received = charge.bytes().saturating_sub(remaining as u64);
            Some(*since + START + TURN.mul_f64(received as f64 / charge.bytes() as f64))
        };
        if let Some((this, due)) = this.and_then(|this| Some((this, due(this)?))) {
            match timeout_at(due, &mut more).await {
                Ok(more) => return more,
                Err(_) => this.resize(0),
            }
        }
        more.await
    }

    /// Says that so many `bytes` of the message count.
    pub(super) fn resize(&self, bytes: usize) {
        self.room.lock().iter_mut().for_each(|it| it.0.resize(bytes as u64));
    }

    /// The message has room among the commits that the node has taken.
    pub fn end(&self) {
        *self.room.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// How long another message waits behind one of 30 MB, of which 100 kB come in each `step`.
    async fn wait_behind(step: Duration) -> Duration {
        let memory = Memory::new(256 << 20);
        let [first, second] = [(); 2].map(|()| Arrival::new(Some(memory.clone())));
        first.begin(30_000_000).await;
        tokio::spawn(async move {
            for left in (1..=300).rev() {
                Arrival::during(Some(&first), left * 100_000, sleep(step)).await;
            }
        });
        let asked = Instant::now();
        second.begin(30_000_000).await;
        asked.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn no_senders_pace_keeps_another_waiting_for_over_a_turn() {
        for step in [1, 2, 20, 1000].map(Duration::from_millis) {
            assert!(wait_behind(step).await <= START + TURN, "{step:?}");
        }
    }
}
