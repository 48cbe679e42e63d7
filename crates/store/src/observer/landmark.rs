//! Has a store leave a [landmark](crate::catalog::Landmarks), by which it can show for good that it
//! passed through a root.

use std::time::Duration;

use super::{Observer, ObserverOptions, Snapshot};
use crate::catalog::{Landmark, Lineage};
use crate::env::{Env, Pool};
use crate::{Error, Result, watermark};

/// How long a node has to answer, which it does at its next tick.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
const OPTIONS: ObserverOptions = ObserverOptions { memory: 8 << 20 };

impl Snapshot {
    /// A landmark at this root or after it, and whether the store is sure to keep that. It is not if
    /// its node is paused, or has crashed and may yet lose the end of its log. Nothing is written.
    ///
    /// Only a lone store or a sole voter answers.
    pub fn ask_for_landmark(&self) -> (Landmark, bool) {
        self.await_landmark().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read what the store has saved since");
            (self.head().into(), false)
        })
    }

    fn await_landmark(&self) -> Result<(Landmark, bool)> {
        let (env, own) = (self.env(), self.head());
        let deadline = env.clock.monotonic() + PATIENCE;
        let (mut request, mut observer) = (None, None);
        loop {
            let ended = watermark::line_end(self.files())?;
            let later = match (ended, &mut observer) {
                (Some(seq), _) if seq == own.seq => return Ok((own.into(), true)),
                (Some(_), Some(observer)) => Observer::all_saved(observer),
                (Some(_), none) => {
                    none.insert(Observer::open_in(env.clone(), OPTIONS)?).all_saved()
                }
                (None, _) => Snapshot::durable(env.clone(), OPTIONS),
            };
            let is_late = env.clock.monotonic() >= deadline;
            match later {
                Ok(later) if self.leads_to(&later) => {
                    let (head, last) = (later.head(), later.catalog().overview.landmarks.last());
                    match (last.filter(|it| it.seq >= own.seq), ended) {
                        (Some(landmark), Some(_)) => return Ok((landmark, true)),
                        // The next open starts a line.
                        (_, None) => return Ok((head.into(), later.status().stale.is_none())),
                        _ if ended == Some(head.seq) => return Ok((head.into(), true)),
                        _ if is_late => return Ok((head.into(), false)),
                        _ => {}
                    }
                }
                // A node has just started, or has not yet said all that it has saved.
                Ok(_) | Err(Error::Locked(_) | Error::Unavailable(_)) if !is_late => {}
                other => return other.map(|_| (own.into(), false)),
            }
            if request.is_none() {
                request = watermark::ask_line_end(self.files(), own.seq)?;
            }
            pause(env);
        }
    }

    /// Its directory may have been replaced meanwhile.
    fn leads_to(&self, later: &Snapshot) -> bool {
        let (own, lines) = (self.head(), &later.catalog().overview.lines);
        let line = self.catalog().overview.lines.of(own.seq);
        let is_later = own.seq < later.head().seq && lines.lineage(own, line) == Lineage::Follows;
        self.info() == later.info() && (own == later.head() || is_later)
    }
}

/// A simulation's time passes only while its jobs run.
fn pause(env: &Env) {
    if env.scheduler.is_simulated() {
        let end = env.clock.monotonic() + POLL;
        env.spawn_after(POLL, Pool::Background, || {});
        while env.clock.monotonic() < end && env.scheduler.run_one() {}
    }
    env.scheduler.rest(POLL);
}
