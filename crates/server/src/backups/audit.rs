//! Reads the newest backup's packs back, beside the rounds, so that none builds on damage for good.
//!
//! Each pack's turn is a time of the clock. So any holder, after any restart, goes on where it should.

use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use shardroot_backup::{Damage, Place, Result, Work, read_back};
use shardroot_store::observer::give_way;

use super::Backups;

/// One copy's reading.
pub(super) struct Audit {
    /// The packs whose turn came before this time have been read.
    until: SystemTime,
    running: Option<JoinHandle<Result<Vec<Damage>>>>,
}

impl Audit {
    pub fn new(settings: &Backups) -> Self {
        let now = SystemTime::now();
        Self { until: now.checked_sub(settings.period).unwrap_or(now), running: None }
    }

    /// Leaves the turns so far to the copy that holds the lease.
    pub fn stand_by(&mut self, settings: &Backups) {
        if self.running.is_none() {
            *self = Self::new(settings);
        }
    }

    /// Starts on one period's share of the packs, once that is due.
    pub fn go_on(
        &mut self,
        settings: &Backups,
        open: impl FnOnce() -> Result<Place>,
    ) -> Result<()> {
        let &Backups { period, keep, rate, .. } = settings;
        // A time that is yet to come is from a clock that was ahead.
        self.until = self.until.min(SystemTime::now());
        let lag = self.until.elapsed().unwrap_or_default();
        if self.running.is_some() || lag < period {
            return Ok(());
        }
        if lag > keep.saturating_add(2 * period) {
            tracing::warn!(
                "reading the backups back takes longer than --backup-keep: raise --backup-rate"
            );
            self.until += keep;
        }
        let (place, turns) = (open()?, self.until..self.until + period);
        self.running = Some(thread::spawn(move || {
            give_way();
            read_back(&place, turns, keep, &Work { rate, jobs: 1, ..Work::default() })
        }));
        Ok(())
    }

    /// The damage in a share that has been read. One that could not be read is tried again.
    pub fn collect(&mut self, settings: &Backups) -> Result<Vec<Damage>> {
        let Some(ended) = self.running.take_if(|it| it.is_finished()) else {
            return Ok(Vec::new());
        };
        let damage = ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.until += settings.period;
        Ok(damage)
    }
}
