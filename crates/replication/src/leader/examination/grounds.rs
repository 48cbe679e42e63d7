//! Whether slow waits are grounds for an examination.
//!
//! One costs as many packets as several hundred commits a second. Crowded machines have slow waits all
//! the time, and would be examined for ever, which crowds them more. So use pays for examinations, and
//! the more a partition is in debt for them, the worse its waits must be. A busy partition, or one on
//! quiet machines, has no debt. See journal/replication/light-partitions.md.

use std::time::Duration;

use crate::probes::{Harm, STALL};

/// So much of an examination is paid for by one use, in seconds.
const PRICE: f64 = 0.003;

/// A debt of up to this many seconds counts for nothing.
const ALLOWED: f64 = 1.0;

/// Each further second raises the harm that it takes by this many, up to what a mild sickness does.
const BAR: f64 = 0.05;
const HIGHEST_BAR: f64 = 0.25;

/// A debt falls to about a third in the first of these, and the harm of a wait in the second.
const DEBT_FADES: Duration = Duration::from_secs(60);
const HARM_FADES: Duration = Duration::from_secs(1);

/// After so long with no slow wait the noise is over, and a debt fades as quickly as harm does.
const QUIET: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Grounds {
    /// In seconds of examination.
    debt: f64,
    /// For each way: its slow probes between examinations, and their recent harm in seconds.
    ways: [(Harm, f64); 2],
    /// When the last stall ended on each.
    stalled: [Duration; 2],
    /// A slow wait has been let pass since the last examination.
    is_put_off: bool,
    /// When the last slow wait ended.
    troubled: Duration,
    entered: Duration,
}

impl Grounds {
    /// Enters the time since the last call, and the `uses` in it.
    pub fn enter(&mut self, uses: u64, examined_until: Duration, now: Duration) {
        let then = std::mem::replace(&mut self.entered, now);
        let examined = examined_until.min(now).saturating_sub(then);
        let left = |span: Duration, fades| (-span.div_duration_f64(fades)).exp();
        let quiet = now.saturating_sub(then.max(self.troubled + QUIET));
        let debt = self.debt * left(now - then, DEBT_FADES) * left(quiet, HARM_FADES);
        self.debt = (debt + examined.as_secs_f64() - PRICE * uses as f64).max(0.0);
        let kept = left(now - then, HARM_FADES);
        self.ways.iter_mut().for_each(|(_, recent)| *recent *= kept);
    }

    /// A probe or a commit has been slow.
    pub fn note_trouble(&mut self, now: Duration) {
        self.troubled = now;
    }

    /// Until it is, any slow wait will do.
    pub fn is_in_debt(&self) -> bool {
        self.debt > ALLOWED
    }

    /// Takes a slow probe on the way `at`, which waited from `since` until `now`, and says whether
    /// there are grounds. A sick leader slows both ways, so one slow follower runs up no more debt.
    pub fn suffice_with(&mut self, at: usize, since: Duration, now: Duration) -> bool {
        let (waits, recent) = &mut self.ways[at];
        waits.add(since, now, true);
        *recent += std::mem::take(&mut waits.total).as_secs_f64();
        if now >= since + STALL {
            self.stalled[at] = now;
        }
        let bar = (BAR * (self.debt - ALLOWED)).min(HIGHEST_BAR);
        // No run of short waits excuses a stall that both ways share.
        let suffice = self.stalled.iter().all(|&ended| ended > since)
            || self.ways.iter().all(|&(_, recent)| recent >= bar);
        self.is_put_off = !suffice;
        suffice
    }

    /// Whether a wait that was let pass is grounds now, once. It may have been the only one to show:
    /// heartbeats fall into step with regular pauses, and their probes then miss them.
    pub fn take_put_off(&mut self) -> bool {
        !self.is_in_debt() && std::mem::take(&mut self.is_put_off)
    }
}
