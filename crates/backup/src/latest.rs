//! The roots that a backup copies, and how it comes by a later one.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use shardroot_store::Seq;
use shardroot_store::observer::{Observer, Snapshot};

use crate::Result;
use crate::encoding::micros;

/// How long a backup that has lost its pin waits for a node that is restarting or cut off.
const STALE_WAIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);
/// How far an observer that is not stale may be behind, in microseconds.
pub(crate) const OBSERVER_LAG: u64 = 1_000_000;

/// A pinned root, and what is known of its being the store's latest.
#[derive(Clone)]
pub struct Latest {
    pub(crate) snapshot: Snapshot,
    /// The store had saved no later root until this time. 0 if that is not known.
    pub(crate) current_at: u64,
    /// It is of a replica that is known to be its partition's only voter.
    pub(crate) votes_alone: bool,
    skew: Skew,
}

/// How many microseconds the leader's clock is ahead of this machine's. Commits are dated by that
/// clock, so every date that is compared with theirs must be too.
#[derive(Clone, Copy, Debug, Default)]
pub struct Skew(pub i64);

impl Skew {
    /// What the leader's clock shows at this machine's `time`.
    pub fn to_leaders(self, time: SystemTime) -> SystemTime {
        UNIX_EPOCH + Duration::from_micros(micros(time).saturating_add_signed(self.0))
    }

    /// The reverse.
    pub fn to_own(self, time: SystemTime) -> SystemTime {
        Self(self.0.saturating_neg()).to_leaders(time)
    }
}

/// Pins the store's latest root. `None` while it cannot be known to be the latest.
pub type Look<'a> = &'a dyn Fn() -> Result<Option<Latest>>;

impl Latest {
    /// `snapshot` has every commit that was saved before `time`, as after a read barrier.
    pub fn saved_by(snapshot: Snapshot, time: SystemTime) -> Self {
        Self { snapshot, current_at: micros(time), votes_alone: false, skew: Skew(0) }
    }

    /// Has its backup dated by the leader's clock, where it was by this machine's.
    #[must_use]
    pub fn skewed(self, skew: Skew) -> Self {
        Self { current_at: self.current_at.saturating_add_signed(skew.0), skew, ..self }
    }

    /// The leader's clock, as far as that is known.
    pub(crate) fn now(&self) -> u64 {
        self.snapshot.env().clock.wall_micros().saturating_add_signed(self.skew.0)
    }

    /// Says whether its node is its partition's only voter.
    #[must_use]
    pub fn voting_alone(self, votes_alone: bool) -> Self {
        Self { votes_alone, ..self }
    }

    /// An observer's snapshot, which may have been taken long ago.
    pub(crate) fn observed(snapshot: Snapshot) -> Result<Self> {
        let now = snapshot.env().clock.wall_micros();
        let status = Observer::open_in(snapshot.env().clone(), Default::default())?.poll()?;
        let is_current = status.stale.is_none() && status.head == snapshot.head();
        let current_at = if is_current { now.saturating_sub(OBSERVER_LAG) } else { 0 };
        Ok(Self { snapshot, current_at, votes_alone: false, skew: Skew(0) })
    }

    /// A new root of the same store, unless another has taken its directory.
    pub(crate) fn successor(&self, look: Look) -> Result<Option<Self>> {
        let deadline = Instant::now() + STALE_WAIT;
        while Instant::now() < deadline {
            if let Some(next) = look()? {
                return Ok(self.is_followed_by(&next).then_some(next));
            }
            std::thread::sleep(POLL);
        }
        Ok(None)
    }

    /// The root after a wait for `seq`, which a store that has saved it soon shows, unless it is stale.
    pub(crate) fn reaching(&self, seq: Seq, look: Look) -> Result<Option<Self>> {
        let deadline = Instant::now() + 2 * Duration::from_micros(OBSERVER_LAG);
        loop {
            let next = look()?.filter(|next| self.is_followed_by(next));
            let has_it = next.as_ref().is_some_and(|next| next.snapshot.head().seq >= seq);
            if has_it || Instant::now() >= deadline {
                return Ok(next);
            }
            std::thread::sleep(POLL);
        }
    }

    fn is_followed_by(&self, Self { snapshot: next, .. }: &Self) -> bool {
        next.info() == self.snapshot.info() && next.head().seq >= self.snapshot.head().seq
    }
}
