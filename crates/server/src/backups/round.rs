//! One scheduled backup, and the prune after it.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use shardroot_backup::{
    Covered, Damage, Error, Keep, Place, Result, Scope, Work, backup_latest, backup_rival, prune,
};
use shardroot_control::backups::Claim;
use shardroot_groups::Observed;
use shardroot_store::observer::{Snapshot, give_way};

use super::saved::Saved;
use super::{Backups, retired};

/// Packs in flight. They take memory beyond the store's budget.
const JOBS: usize = 2;

/// What a round is to do.
pub(super) struct Plan {
    pub settings: Backups,
    pub saved: Saved,
    pub snapshot: Snapshot,
    /// `snapshot` has all that was saved before this time.
    pub began: SystemTime,
    /// Packs that it must not rely on.
    pub damaged: Vec<Damage>,
    pub prunes: bool,
    pub claim: Claim,
}

/// A backup that was made.
pub(super) struct Done {
    pub covered: Covered,
    /// Some roots before it cannot be restored.
    pub has_gap: bool,
    /// It relies on none of these.
    pub avoided: Vec<Damage>,
}

/// It runs on a thread of its own, so that the lease is renewed meanwhile. Dropping it ends it.
pub(super) struct Round {
    thread: JoinHandle<Result<Done>>,
    _halt: Halt,
}

struct Halt(Arc<Place>);

impl Round {
    pub fn start(plan: Plan, place: Place) -> Self {
        let place = Arc::new(place);
        let halt = Halt(place.clone());
        let thread = thread::spawn(move || {
            give_way();
            let (settings, prunes) = (plan.settings.clone(), plan.prunes);
            let saved = plan.saved.clone();
            let done = plan.back_up(&place);
            // The place may have been full.
            if (prunes || matches!(done, Err(Error::Place(_))))
                && !settings.prune(&place)
                && done.is_ok()
            {
                saved.service.metrics.backups.failures.inc();
            }
            if done.is_ok() {
                retired::tend(&saved, &settings, prunes);
            }
            done
        });
        Self { thread, _halt: halt }
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn result(self) -> Result<Done> {
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Plan {
    fn back_up(self, place: &Place) -> Result<Done> {
        let Self { settings, saved, snapshot, began, damaged, claim, .. } = self;
        // A retired partition's last backup stays for good, so it must share no pack with its groups' values.
        let full = Observed::new(snapshot.clone(), false).is_ok_and(|it| it.is_retired());
        let scope = Scope { full, take_over: claim == Claim::Heir, ..Scope::default() };
        let work = Work { rate: settings.rate, jobs: JOBS, ..Work::default() };
        let failures = &saved.service.metrics.backups.failures;

        let (info, look) = (snapshot.info(), || saved.latest());
        let (latest, until) = (saved.as_latest(snapshot, began), saved.skew().to_leaders(began));
        let result = match claim {
            Claim::Rival => backup_rival(latest, &look, place, &work),
            _ => backup_latest(latest, &look, place, &damaged, scope, &work),
        };
        let (made, has_gap) = match result {
            Err(Error::Gap { made, after, why }) => {
                let seq = made.head.seq;
                failures.inc();
                tracing::warn!("no root between seq {after} and {seq} can be restored: {why}");
                (*made, true)
            }
            made => (made?, false),
        };
        if made.bytes_copied > 0 {
            let took = began.elapsed().unwrap_or_default();
            tracing::info!(made.number, made.head.seq, made.bytes_copied, ?took, "backed up");
        }
        Ok(Done { covered: Covered::new(info, made.head, until), has_gap, avoided: damaged })
    }
}

impl Backups {
    /// Removes the backups that are too old. False if that failed, which stops no backup.
    pub(super) fn prune(&self, place: &Place) -> bool {
        let keep = Keep { last: NonZeroU64::MIN, within: Some(self.keep) };
        let pruned = prune(place, keep, false);
        pruned.inspect_err(|error| tracing::warn!("cannot prune old backups: {error}")).is_ok()
    }
}

impl Drop for Halt {
    fn drop(&mut self) {
        self.0.halt();
    }
}
