//! Whose work goes to the store next.
//!
//! A caller that stays within an equal part of the window never waits. What goes beyond that is
//! served by self-clocked fair queueing: each who waits gets the same cost, whatever its messages' size.
//!
//! The callers of one origin split what one caller would get, so that more connections gain nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Line {
    /// Those who have anything waiting, or in the store.
    callers: HashMap<Id, Caller>,
    /// How many of them each origin has.
    origins: HashMap<u64, u64>,
    waiters: BTreeMap<PlaceInLine, Waiter>,
    /// The cost that each would have been served by now, had it always been waiting.
    clock: u64,
    tickets: u64,
    waiting: u64,
    in_store: u64,
    /// How many of the messages in the store were beyond their callers' parts when they came.
    beyond: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Id {
    pub origin: u64,
    pub number: u64,
}

/// The clock at which a message is due, and its number.
type PlaceInLine = (u64, u64);

#[derive(Default)]
struct Caller {
    waiting: u64,
    in_store: u64,
    /// Of those that wait.
    places: BTreeSet<PlaceInLine>,
    /// How long the last one waited.
    waited: Duration,
}

struct Waiter {
    ticket: Ticket,
    since: Instant,
    call: oneshot::Sender<()>,
}

#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub cost: u64,
    caller: Id,
    /// `None` if it was within its caller's part.
    place: Option<PlaceInLine>,
}

impl Line {
    pub fn in_store(&self) -> u64 {
        self.in_store
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// How long the messages of `caller` wait, if any do.
    pub fn wait_of(&self, caller: Id) -> Duration {
        let waiting = self.callers.get(&caller).filter(|it| it.waiting > 0);
        waiting.map_or(Duration::ZERO, |it| it.waited)
    }

    /// Whether what waits would not fit in `room`, and more than an equal part of it is this caller's.
    pub fn is_too_long_for(&self, caller: Id, cost: u64, room: u64) -> bool {
        let own = self.callers.get(&caller).map_or(0, |it| it.waiting);
        self.waiting > 0 && self.waiting + cost > room && own + cost > self.part_of(room, caller)
    }

    fn kin_of(&self, caller: Id) -> u64 {
        self.origins.get(&caller.origin).copied().unwrap_or(1)
    }

    fn part_of(&self, whole: u64, caller: Id) -> u64 {
        whole / (self.origins.len() as u64 * self.kin_of(caller)).max(2)
    }

    fn enrol(&mut self, id: Id, cost: u64) -> &mut Caller {
        assert!(cost > 0, "a caller with no cost counts as gone");
        self.callers.entry(id).or_insert_with(|| {
            *self.origins.entry(id.origin).or_default() += 1;
            Caller::default()
        })
    }

    /// What a caller that cannot wait may add: up to its `part`, or what nobody else wants of `size`.
    pub fn room_for(&self, id: Id, part: u64, size: u64) -> u64 {
        let own = self.callers.get(&id).map_or(0, |it| it.in_store);
        part.saturating_sub(own).max(size.saturating_sub(self.in_store + self.waiting))
    }

    /// Gives a ticket that goes at once.
    pub fn enter(&mut self, id: Id, cost: u64) -> Ticket {
        self.enrol(id, cost).in_store += cost;
        self.in_store += cost;
        Ticket { cost, caller: id, place: None }
    }

    /// Gives a ticket, and what to wait for unless it may go at once. The store may hold `size`.
    pub fn join(
        &mut self,
        id: Id,
        cost: u64,
        size: u64,
        now: Instant,
    ) -> (Ticket, Option<oneshot::Receiver<()>>) {
        self.enrol(id, cost);
        let span = cost * self.kin_of(id);
        let (part, is_free) =
            (self.part_of(size, id), self.waiters.is_empty() && self.fits(cost, size));
        let caller = self.callers.get_mut(&id).expect("it was just added");
        let is_within = caller.waiting == 0 && caller.in_store + cost <= part;
        let due = caller.places.last().map_or(self.clock, |&(due, _)| due) + span;
        self.tickets += 1;
        let ticket =
            Ticket { cost, caller: id, place: (!is_within).then_some((due, self.tickets)) };
        if is_within || is_free {
            (caller.in_store, caller.waited) = (caller.in_store + cost, Duration::ZERO);
            self.in_store += cost;
            self.beyond += usize::from(!is_within);
            return (ticket, None);
        }
        caller.waiting += cost;
        caller.places.insert((due, self.tickets));
        self.waiting += cost;
        let (call, called) = oneshot::channel();
        self.waiters.insert((due, self.tickets), Waiter { ticket, since: now, call });
        self.advance(size, now);
        (ticket, Some(called))
    }

    /// Takes back a ticket, whether or not its turn had come.
    pub fn leave(&mut self, ticket: Ticket, size: u64, now: Instant) {
        let Ticket { cost, caller: id, place } = ticket;
        let caller = self.callers.get_mut(&id).expect("it stays while it has a ticket");
        if let Some(place) = place.filter(|place| caller.places.remove(place)) {
            self.waiters.remove(&place);
            caller.waiting -= cost;
            self.waiting -= cost;
        } else {
            caller.in_store -= cost;
            self.in_store -= cost;
            self.beyond -= usize::from(place.is_some());
        }
        if caller.waiting + caller.in_store == 0 {
            self.callers.remove(&id);
            match self.kin_of(id) {
                1 => self.origins.remove(&id.origin),
                kin => self.origins.insert(id.origin, kin - 1),
            };
        }
        self.advance(size, now);
        self.refill(id, size, now);
    }

    /// One message may always go beyond its part, so that none is too large, and none starves.
    fn fits(&self, cost: u64, size: u64) -> bool {
        self.beyond == 0 || self.in_store + cost <= size
    }

    fn advance(&mut self, size: u64, now: Instant) {
        while let Some((&place, first)) = self.waiters.first_key_value()
            && self.fits(first.ticket.cost, size)
        {
            self.clock = self.clock.max(place.0);
            self.call(place, now);
        }
    }

    /// Calls those of its own that a caller's part has room for again.
    fn refill(&mut self, id: Id, size: u64, now: Instant) {
        while let Some(caller) = self.callers.get(&id)
            && let Some(&place) = caller.places.first()
            && caller.in_store + self.waiters[&place].ticket.cost <= self.part_of(size, id)
        {
            self.call(place, now);
        }
    }

    fn call(&mut self, place: PlaceInLine, now: Instant) {
        let Waiter { ticket, since, call } = self.waiters.remove(&place).expect("it waits");
        let caller = self.callers.get_mut(&ticket.caller).expect("it has a ticket");
        caller.places.remove(&place);
        caller.waiting -= ticket.cost;
        caller.in_store += ticket.cost;
        caller.waited = now.saturating_duration_since(since);
        self.waiting -= ticket.cost;
        self.in_store += ticket.cost;
        self.beyond += 1;
        call.send(()).ok();
    }
}
