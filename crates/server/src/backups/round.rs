//! One scheduled backup, and the prune after it.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use shardroot_backup::{
    Covered, Error, Keep, Latest, Place, Result, Scope, Work, backup_latest, prune,
};
use shardroot_store::observer::{Snapshot, give_way};

use super::Backups;
use super::saved::{Pinned, Saved};

/// Packs in flight. They take memory beyond the store's budget.
const JOBS: usize = 2;

/// It runs on a thread of its own, so that the lease is renewed meanwhile. Dropping it ends it.
pub(super) struct Round {
    thread: JoinHandle<Result<Covered>>,
    _halt: Halt,
}

struct Halt(Arc<Place>);

impl Round {
    /// Backs up `snapshot`, which has all that was saved before `began`.
    pub fn start(
        settings: &Backups,
        saved: Saved,
        place: Place,
        snapshot: Snapshot,
        began: SystemTime,
        prunes: bool,
    ) -> Self {
        let place = Arc::new(place);
        let halt = Halt(place.clone());
        let work = Work { rate: settings.rate, jobs: JOBS, ..Work::default() };
        let keep = Keep { last: NonZeroU64::MIN, within: Some(settings.keep) };
        let thread = thread::spawn(move || {
            give_way();
            let info = snapshot.info();
            let look = || Ok(saved.pin()?.and_then(Pinned::latest));
            let latest = Latest::saved_by(snapshot, began);
            let made = match backup_latest(latest, &look, &place, Scope::default(), &work) {
                Err(Error::Gap { made, after, why }) => {
                    let seq = made.head.seq;
                    tracing::warn!("no root between seq {after} and {seq} can be restored: {why}");
                    *made
                }
                made => made?,
            };
            if made.bytes_copied > 0 {
                let took = began.elapsed().unwrap_or_default();
                tracing::info!(made.number, made.head.seq, made.bytes_copied, ?took, "backed up");
            }
            if prunes && let Err(error) = prune(&place, keep, false) {
                tracing::warn!("cannot prune old backups: {error}");
            }
            Ok(Covered::new(info, made.head, began))
        });
        Self { thread, _halt: halt }
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn result(self) -> Result<Covered> {
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Halt {
    fn drop(&mut self) {
        self.0.halt();
    }
}
