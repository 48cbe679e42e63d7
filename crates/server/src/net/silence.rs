//! Finds a caller that has gone without a word, and a node that has stood still.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use h2::{Ping, PingPong};
use shardroot_wire::direct::Connection;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::paced::Heard;

/// A caller that is silent for one such period is pinged.
const PING_PERIOD: Duration = Duration::from_secs(10);
/// So many of them may pass for a client at rest, which holds only its connection. A thousand of those
/// would otherwise cost 300 packets a second. It is less than the four minutes of the briefest NATs.
const RESTING_PERIODS: u32 = 20;
const PING_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection is looked at in each of those, so after longer the node has stood still. It then drops
/// what waits unread, as it would a silent caller: a keyed commit there may have outlived its record.
const LONGEST_NAP: Duration = Duration::from_secs(35);

/// Whether a connection goes unpinged, and what it may then carry.
///
/// A try under an idempotency key must not [arrive late](shardroot_groups::once::TRY_LASTS), and only
/// pings show that its caller has not stood still with one. So a connection either rests or carries
/// those, whichever it does first.
#[derive(Default)]
pub(crate) struct Rest {
    has_had_keys: AtomicBool,
    /// It stays, since a caller that wakes may send anything ahead of an old try.
    has_begun: AtomicBool,
    dismissal: Notify,
}

impl Rest {
    pub(super) fn note_key(&self) {
        self.has_had_keys.store(true, Relaxed);
    }

    /// Whether commits that have just come may run. If not, the connection is closed, and a caller
    /// that still wants them sends them on a new one.
    pub fn admits(&self, have_key: impl FnOnce() -> bool) -> bool {
        let is_doubted = self.has_begun.load(Relaxed) && have_key();
        if is_doubted {
            self.dismissal.notify_one();
        }
        !is_doubted
    }

    pub(super) async fn dismissed(&self) {
        self.dismissal.notified().await;
    }
}

/// When a task that reads a connection was last polled.
pub(super) struct Awake(Instant);

impl Awake {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub fn check(&mut self) -> Result<(), &'static str> {
        let last = std::mem::replace(&mut self.0, Instant::now());
        if self.0 - last > LONGEST_NAP { Err("this node has stood still") } else { Ok(()) }
    }

    /// Runs `reading`, which has no timer of its own, unless the node stands still.
    pub async fn during(reading: impl Future<Output = ()>) -> Result<(), &'static str> {
        let (mut awake, mut reading, mut nap) =
            (Self::new(), pin!(reading), pin!(sleep(PING_PERIOD)));
        poll_fn(|context| {
            awake.check()?;
            while nap.as_mut().poll(context).is_ready() {
                nap.set(sleep(PING_PERIOD));
            }
            reading.as_mut().poll(context).map(Ok)
        })
        .await
    }
}

/// Completes if the caller falls silent.
pub(super) async fn silence(
    mut pings: PingPong,
    heard: &Heard,
    direct: Option<(&Connection, &Rest)>,
) {
    let is_silent = || match direct {
        Some((connection, _)) => !connection.has_heard(),
        None => !heard.anything.swap(false, Relaxed),
    };
    let mut periods = 0;
    loop {
        sleep(PING_PERIOD).await;
        periods = if is_silent() { periods + 1 } else { 0 };
        let may_rest = direct.is_some_and(|(connection, rest)| {
            // It was not pinged after the first period, or its answer would have been heard.
            rest.has_begun.fetch_or(periods > 1, Relaxed);
            periods < RESTING_PERIODS && !rest.has_had_keys.load(Relaxed) && connection.is_at_rest()
        });
        if periods > 0 && !may_rest {
            let mut pong = pin!(pings.ping(Ping::opaque()));
            while timeout(PING_TIMEOUT, &mut pong).await.is_err() {
                if is_silent() {
                    return;
                }
            }
        }
    }
}
