//! Decides when callers have outrun a move. It is then cancelled, since nothing slows them down.
//!
//! A mover follows its source in *rounds*, each of which applies what was written during the last.

use std::time::Duration;

use crate::{Fault, Result};

/// How long callers should wait for a sealed range. A mover whose round takes longer is *behind*.
pub(crate) const BEARABLE: Duration = Duration::from_secs(5);
/// How long a mover that gains nothing may stay behind.
const PATIENCE: Duration = Duration::from_secs(30);
/// A pass reads further for what callers have written since its last page, up to this. Otherwise keys that
/// are added ahead of it could keep it from ever ending.
pub(crate) const MOST_GROWTH: usize = 4 << 20;

const OUTRUN: &str = "callers write to its range faster than its target can copy: slow them, or \
                      choose a faster target";

/// One mover's record. The next starts afresh, so an outage is not held against a move.
#[derive(Default)]
pub(crate) struct Chase {
    /// When the latest round did each.
    began: Duration,
    ended: Option<Duration>,
    /// The share of the time between the last two rounds' starts in which it did not rest by choice.
    busy: f64,
    /// The time of all rounds since the last that left it not behind.
    behind: Duration,
    /// What callers wrote while it worked on the last page.
    growth: usize,
    /// By how much that has passed [`MOST_GROWTH`] a page in all, and since when.
    excess: (usize, Duration),
    /// When too much was first left to seal.
    put_off: Option<Duration>,
    deadline: Option<Duration>,
}

impl Chase {
    /// A round gains if it takes less time than the callers had to write what it applies.
    pub fn begin_round(&mut self, now: Duration) {
        let span = (now - self.began).max(Duration::from_nanos(1));
        self.busy = self.ended.map_or(0.0, |at| (at - self.began).div_duration_f64(span));
        let allowed = span.max(PATIENCE.saturating_sub(self.behind));
        (self.began, self.deadline) = (now, (!self.behind.is_zero()).then_some(now + allowed));
    }

    /// Gives the round's time.
    pub fn end_round(&mut self, now: Duration) -> Duration {
        let took = now - self.began;
        self.behind = if took > BEARABLE { self.behind + took } else { Duration::ZERO };
        self.ended = Some(now);
        took
    }

    /// Ends a round that applied `growth` and took one page. A mover may keep up with its feed, and
    /// have so little time left that its pass never ends.
    pub fn end_page(&mut self, now: Duration, growth: usize) -> Result<()> {
        self.end_round(now);
        let growth = (growth as f64 * self.busy) as usize;
        let (last, (bytes, since)) = (std::mem::replace(&mut self.growth, growth), self.excess);
        let since = if bytes == 0 { now } else { since };
        self.excess = ((bytes + growth).saturating_sub(MOST_GROWTH), since);
        give_up_if(last > MOST_GROWTH && growth >= last && now > since + PATIENCE)
    }

    /// Notes that the seal was due, but too much was left.
    pub fn put_off_seal(&mut self, now: Duration) -> Result<()> {
        give_up_if(now > *self.put_off.get_or_insert(now) + PATIENCE)
    }

    /// Callers may have written any amount between the last look and the seal, and now they wait.
    pub fn begin_last_round(&mut self, now: Duration) {
        self.deadline = Some(now + 2 * BEARABLE);
    }

    /// Ask only when a round has much left. One that is merely slow shows nothing about the callers.
    pub fn check(&self, now: Duration) -> Result<()> {
        give_up_if(self.deadline.is_some_and(|it| now > it))
    }
}

fn give_up_if(is_outrun: bool) -> Result<()> {
    if is_outrun { Err(Fault::Refused(OUTRUN.into())) } else { Ok(()) }
}
