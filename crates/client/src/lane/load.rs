//! How much a lane holds, and whether it takes more.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::overload::{Answered, Backlog, Overload};
use crate::route::Route;

/// The cost of all unanswered requests. It passes a limit by at most one request per caller.
pub(crate) struct Load {
    route: Arc<Route>,
    /// The cost at which it is full.
    most: usize,
    cost: AtomicUsize,
    fell: Notify,
    overload: Mutex<Overload>,
    /// The overload's last limit, so that callers under it need neither its lock nor the time.
    overload_limit: AtomicUsize,
    turned_away: AtomicBool,
    /// Returns of [`ready`](Self::ready) that no request has followed yet. Each is good for one, even
    /// if another task has filled the queue since.
    promised: AtomicUsize,
}

impl Load {
    pub fn new(route: Arc<Route>, haste: u32) -> Self {
        let (cost, fell, turned_away, promised) = Default::default();
        let overload = Mutex::new(Overload::new(haste, Instant::now()));
        Self {
            most: route.fleet.config.queue_bytes.max(1),
            route,
            cost,
            fell,
            overload,
            overload_limit: usize::MAX.into(),
            turned_away,
            promised,
        }
    }

    pub fn cost(&self) -> usize {
        self.cost.load(Relaxed)
    }

    /// Whether a request may be added now. If not, it counts as turned away.
    pub fn has_room(&self) -> bool {
        let is_promised =
            self.promised.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        let has_room = is_promised || (!self.is_full() && !self.is_shedding());
        if !has_room {
            self.turned_away.store(true, Relaxed);
        }
        has_room
    }

    pub async fn ready(&self) {
        self.route.is_loader.store(true, Relaxed);
        while self.is_full() {
            let fell = self.fell.notified();
            if self.is_full() {
                fell.await;
            }
        }
        self.promised.fetch_add(1, Relaxed);
    }

    pub fn add(&self, cost: usize) {
        self.cost.fetch_add(cost, Relaxed);
    }

    pub fn remove(&self, cost: usize) {
        // Only a full queue has anyone waiting.
        if cost > 0 && self.cost.fetch_sub(cost, Relaxed) >= self.most {
            self.fell.notify_waiters();
        }
    }

    /// Removes the `cost` of requests that a node has answered, out of `backlog`. Says whether
    /// the lane has begun to shed.
    pub(super) fn answered(
        &self,
        cost: usize,
        backlog: Backlog,
        longest_wait: Duration,
        now: Instant,
    ) -> bool {
        self.remove(cost);
        let turned_away = self.turned_away.swap(false, Relaxed);
        let mut overload = self.overload.lock();
        overload.note(&Answered { backlog, longest_wait, cost, turned_away }, now);
        let limit = overload.limit(now).filter(|_| !self.route.is_loader.load(Relaxed));
        let before = self.overload_limit.swap(limit.unwrap_or(usize::MAX), Relaxed);
        limit.is_some() && before == usize::MAX
    }

    fn is_full(&self) -> bool {
        self.cost() >= self.most
    }

    fn is_shedding(&self) -> bool {
        self.cost() >= self.overload_limit.load(Relaxed)
            && !self.route.is_loader.load(Relaxed)
            && self.overload.lock().limit(Instant::now()).is_some()
    }
}
