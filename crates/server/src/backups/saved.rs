//! Pins all that the partition has saved.
//!
//! An observer will not do. It stops at the last root that was returned to a caller, and after a
//! crash, a failover or an expiry, a quiet store has saved more than that for as long as it is quiet.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::SystemTime;

use shardroot_backup::{Latest, Result, Skew};
use shardroot_store::observer::{Observer, ObserverOptions, Snapshot};
use shardroot_wire::pb;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::service::Service;

/// The node's store, for threads outside its runtime.
#[derive(Clone)]
pub(super) struct Saved {
    pub service: Arc<Service>,
    pub runtime: Handle,
    /// The last [`Skew`] that a leader has shown.
    pub skew: Arc<AtomicI64>,
}

/// This copy's root.
pub(super) struct Pinned {
    pub snapshot: Snapshot,
    /// It has every commit that was saved before this time. Otherwise, why that is not known.
    pub complete_at: Result<SystemTime, String>,
}

impl Saved {
    /// `None` if the node does not serve. The store is let go, so no wait for a place holds on to it.
    pub fn pin(&self) -> Result<Option<Pinned>> {
        let (began, barrier) = (SystemTime::now(), self.read_barrier());
        let Ok(store) = self.service.serving(&pb::Header::default()) else { return Ok(None) };
        let saved = store.head().seq;
        let observer = Observer::of_saved(&store, ObserverOptions { memory: 8 << 20 })?;
        let snapshot = observer.snapshot()?;
        // A store that is closing shows no more than it has returned.
        let is_whole = snapshot.head().seq >= saved;
        Ok(is_whole.then(|| Pinned { snapshot, complete_at: barrier.map(|()| began) }))
    }

    /// The root to back up, if it is known to be the partition's latest.
    pub fn latest(&self) -> Result<Option<Latest>> {
        let Some(Pinned { snapshot, complete_at: Ok(time) }) = self.pin()? else { return Ok(None) };
        Ok(Some(self.as_latest(snapshot, time)))
    }

    /// `snapshot` has every commit that was saved before `time`.
    pub fn as_latest(&self, snapshot: Snapshot, time: SystemTime) -> Latest {
        let is_lone = self.service.standing().is_lone();
        Latest::saved_by(snapshot, time).skewed(self.skew()).voting_alone(is_lone)
    }

    pub fn skew(&self) -> Skew {
        Skew(self.skew.load(Relaxed))
    }

    fn read_barrier(&self) -> Result<(), String> {
        let (replica, (sender, passed)) = (self.service.replica.clone(), oneshot::channel());
        let skew = self.skew.clone();
        self.runtime.spawn(async move {
            let passed = replica.own_barrier().await;
            if passed.is_ok()
                && let Some(lead) = replica.leaders_clock_lead().await
            {
                skew.store(lead, Relaxed);
            }
            sender.send(passed)
        });
        passed.blocking_recv().unwrap_or_else(|_| Err("the node is stopping".into()))
    }
}
