//! Following the members of the few partitions that a client has found last, and through them the map.
//!
//! Otherwise a client that is idle, or whose leader stays up, would know only retired nodes by the time
//! that it needs another. Any live node leads to every partition, so more would only make an idle
//! client cost as much as the cluster is large.

use std::collections::HashSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::pb;
use tokio::time::{sleep, timeout};

use crate::budget::Why;
use crate::fleet::{self, Fleet};
use crate::route::Route;
use crate::search::serves;

/// How often a leader is asked who the members are.
pub(crate) const POLL: Duration = Duration::from_secs(1);
/// A leader with a crowd of clients can stretch that to this, and so can a large cluster.
const CROWDED_POLL: Duration = Duration::from_secs(20);
/// The least pause between two fetches of a map that has changed, and of one that may have.
const MAP_REFRESH: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(30)];
const PLACES: usize = 4;
/// The pause is a [`POLL`] for each so many nodes in the map. Any one of them that is left will do.
const NODES_FOR_POLL: usize = 8;

#[derive(Default)]
pub(crate) struct Followed(Mutex<Places>);

/// Each has a task, which keeps its pace however often the route changes.
#[derive(Default)]
struct Places {
    routes: Vec<Weak<Route>>,
    /// The next to be taken over.
    oldest: usize,
}

impl Fleet {
    /// Follows `route` if there is room, or if it `is_used` in place of another.
    pub fn follow(self: &Arc<Self>, route: &Weak<Route>, is_used: bool) {
        let Places { routes, oldest } = &mut *self.followed.0.lock();
        if routes.iter().any(|it| it.ptr_eq(route)) {
        } else if let Some(free) = routes.iter_mut().find(|it| it.strong_count() == 0) {
            *free = route.clone();
        } else if routes.len() < PLACES {
            self.runtime.spawn(follow(Arc::downgrade(self), routes.len()));
            routes.push(route.clone());
        } else if is_used {
            routes[*oldest] = route.clone();
            *oldest = (*oldest + 1) % PLACES;
        }
    }

    /// Fetches the map from a node that serves, if that is due. The whole of its partition may be retired,
    /// and then only others can lead on.
    async fn keep_map(&self, addr: &str, info: &pb::NodeInfo) {
        let pause = MAP_REFRESH[usize::from(info.map_digest == 0)];
        if !info.members.is_empty() && self.map_is_older_than(pause) {
            self.catch_up_with(addr, info, || true).await.ok();
        }
    }
}

async fn follow(fleet: Weak<Fleet>, place: usize) {
    let mut pause = POLL;
    loop {
        sleep(pause).await;
        let Some(route) = fleet.upgrade().map(|it| it.followed.0.lock().routes[place].upgrade())
        else {
            return;
        };
        let Some(route) = route else { continue };
        let asked_for = route.refresh_members().await.unwrap_or(pause);
        let nodes: usize =
            route.fleet.known.map().partitions.iter().map(|it| it.members.len()).sum();
        pause = asked_for.max(POLL * (nodes / NODES_FOR_POLL) as u32).clamp(POLL, CROWDED_POLL);
    }
}

impl Route {
    /// Asks the known nodes who the members are, until the leader has answered. A lone node is
    /// asked too, since it may grow. Gives how long a node has asked to be left alone.
    async fn refresh_members(&self) -> Option<Duration> {
        let (fleet, mut asked) = (&self.fleet, HashSet::new());
        let (mut idle, mut any_serves, mut is_led) = (Vec::new(), false, false);
        for addr in self.candidates().iter().filter(|&addr| asked.insert(addr)) {
            if is_led && !self.members().contains(addr) {
                continue;
            }
            let seen = self.seen.seq();
            let Ok(info) = fleet.locate_for(Why::Guess, addr).await else { continue };
            if !serves(&info) {
                idle.extend(self.includes(&info).then(|| addr.clone()));
                continue;
            }
            any_serves = true;
            if self.partition == 0 && fleet.config.partition.is_none() {
                // While the given nodes are still there to ask. A request gets any error.
                fleet.unnamed.check(fleet, addr, &info).await.ok();
            }
            let is_ours = self.seen.origin.get().is_none_or(|(id, _)| *id == info.store_id);
            if !(is_ours && self.includes(&info)) {
                // Any live partition leads back to this one.
                fleet.keep_map(addr, &info).await;
                return None;
            }
            self.learn_members(addr, &info);
            is_led |= info.addr == *addr && !info.leader.is_empty();
            if self.seen.origin.get().is_some_and(|(_, epoch)| *epoch == info.epoch) {
                // It is the `since` of new commits. The store cannot judge one that is far behind.
                self.seen.overheard(info.head.as_ref().map_or(0, |head| head.seq));
            }
            if info.role() == pb::Role::Leader {
                if info.head.as_ref().is_some_and(|head| head.seq < seen)
                    && self.seen.check().is_ok()
                {
                    self.look_for_rollback(addr).await;
                }
                fleet.keep_map(addr, &info).await;
                return Some(Duration::from_millis(info.poll_ms.into()));
            }
        }
        // All may have been replaced since the last poll. Their maps then name the heirs.
        for addr in idle.iter().filter(|_| !any_serves) {
            fleet.fetch_map(addr).await.ok();
        }
        None
    }

    /// A new leader may be behind for a moment. A read tells, before other commits hide a loss.
    async fn look_for_rollback(&self, addr: &str) {
        let Ok(mut rpc) = self.fleet.rpc(addr) else { return };
        let read = rpc.read(pb::ReadRequest { header: self.leaders_header(), reads: Vec::new() });
        if let Ok(Err(status)) = timeout(fleet::ASK_TIMEOUT, read).await {
            self.failure(status);
        }
    }
}
