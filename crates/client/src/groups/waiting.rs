//! The requests that wait for a [way](super::routes), in one queue for each range.
//!
//! A dead partition can leave a hundred thousand waiting, and all requests share the router's lock.
//! So nothing here looks at a request that it does not take or move.
//!
//! A commit that waits only for another request *stands aside*, so that its queue goes on without it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use shardroot_groups::Position;
use shardroot_types::Bytes;

/// Names a way, and after its end the range that it had.
pub(super) type WayId = u64;

/// A request, and what its order depends on.
pub(super) struct Ticket<T> {
    pub request: T,
    pub position: Position,
    /// The caller's own name for a commit, whose numbers must rise.
    pub name: Option<Bytes>,
    pub is_commit: bool,
    /// What it holds while it waits.
    pub bytes: usize,
    /// Its place among all. [`Routes::submit`](super::routes::Routes::submit) gives it.
    pub order: u64,
    /// Its place among those on its way. Other groups' commits may have left while it was held.
    pub sent: u64,
}

/// Each request is in every index, but for those with no name. No queue or name is kept empty.
pub(super) struct Waiting<T> {
    by_order: BTreeMap<u64, (Ticket<T>, WayId)>,
    by_position: BTreeSet<(u64, u64)>,
    by_name: HashMap<Bytes, BTreeSet<u64>>,
    queues: HashMap<WayId, Queue>,
    /// The positions and orders of those that stand aside.
    aside: BTreeSet<(u64, u64)>,
    /// How many times a request has joined a queue.
    #[cfg(test)]
    pub joins: usize,
}

#[derive(Default)]
struct Queue {
    /// Without those that stand aside.
    orders: BTreeSet<u64>,
    /// With them.
    count: usize,
    bytes: usize,
    /// Their share of that.
    bytes_aside: usize,
}

impl<T> Waiting<T> {
    pub fn new() -> Self {
        let (by_order, by_position, by_name, queues, aside) = Default::default();
        Self {
            by_order,
            by_position,
            by_name,
            queues,
            aside,
            #[cfg(test)]
            joins: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_order.is_empty()
    }

    /// What the requests of `range` hold, `with` those that stand aside or without.
    pub fn bytes_in(&self, range: WayId, with: bool) -> usize {
        self.queues.get(&range).map_or(0, |it| it.bytes - if with { 0 } else { it.bytes_aside })
    }

    pub fn oldest(&self) -> Option<&Ticket<T>> {
        self.by_order.values().next().map(|it| &it.0)
    }

    pub fn oldest_in(&self, range: WayId) -> Option<&Ticket<T>> {
        Some(&self.by_order[self.queues.get(&range)?.orders.first()?].0)
    }

    /// The order of the oldest request under `name`.
    pub fn oldest_named(&self, name: &Bytes) -> Option<u64> {
        self.by_name.get(name)?.first().copied()
    }

    /// That of the oldest that stands aside at `position`.
    pub fn oldest_aside(&self, Position(at): Position) -> Option<u64> {
        self.aside.range((at, 0)..=(at, u64::MAX)).next().map(|it| it.1)
    }

    pub fn stand_aside(&mut self, order: u64) {
        let (ticket, range) = &self.by_order[&order];
        self.aside.insert((ticket.position.0, order));
        let queue = self.queues.get_mut(range).expect("it is in a queue");
        queue.orders.remove(&order);
        queue.bytes_aside += ticket.bytes;
    }

    /// Gives it its place in its queue again, and says whose that is.
    pub fn recall(&mut self, order: u64) -> WayId {
        let (ticket, range) = &self.by_order[&order];
        if self.aside.remove(&(ticket.position.0, order)) {
            let queue = self.queues.get_mut(range).expect("it is in a queue");
            queue.orders.insert(order);
            queue.bytes_aside -= ticket.bytes;
        }
        *range
    }

    /// The positions and orders of those that wait in `interval`, by position.
    pub fn within(&self, interval: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        self.by_position.range((interval.start, 0)..(interval.end, 0)).copied()
    }

    pub fn add(&mut self, ticket: Ticket<T>, range: WayId) {
        let (order, queue) = (ticket.order, self.queues.entry(range).or_default());
        queue.orders.insert(order);
        (queue.count, queue.bytes) = (queue.count + 1, queue.bytes + ticket.bytes);
        self.by_position.insert((ticket.position.0, order));
        if let Some(name) = &ticket.name {
            self.by_name.entry(name.clone()).or_default().insert(order);
        }
        assert!(self.by_order.insert(order, (ticket, range)).is_none(), "a request waits once");
        #[cfg(test)]
        (self.joins += 1);
    }

    /// Gives the request of that `order`, and the range in which it waited.
    pub fn take(&mut self, order: u64) -> (Ticket<T>, WayId) {
        let (ticket, range) = self.by_order.remove(&order).expect("it waits");
        self.by_position.remove(&(ticket.position.0, order));
        let queue = self.queues.get_mut(&range).expect("it is in a queue");
        queue.orders.remove(&order);
        if self.aside.remove(&(ticket.position.0, order)) {
            queue.bytes_aside -= ticket.bytes;
        }
        (queue.count, queue.bytes) = (queue.count - 1, queue.bytes - ticket.bytes);
        if queue.count == 0 {
            self.queues.remove(&range);
        }
        if let Some(name) = &ticket.name {
            let orders = self.by_name.get_mut(name).expect("its name is kept");
            orders.remove(&order);
            if orders.is_empty() {
                self.by_name.remove(name);
            }
        }
        (ticket, range)
    }
}
