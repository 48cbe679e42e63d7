//! Which of a client's requests may go where. It does no I/O.
//!
//! A *way* is one range under one tenure. Once a tenure has ended, no commit under it can be saved, so
//! a group's commits keep their order by three rules:
//!
//! - A commit is retried only on its own way, until that has decided it. Its partition's lane does that.
//! - Nothing goes on a way while an older one to any of its positions has a commit undecided.
//! - Commits that wait leave in order, in each group and under each of the caller's own names.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;

use rangemap::RangeMap;
use shardroot_groups::{Position, Positions};
use shardroot_types::{Bytes, Seq};

use super::waiting::{Ticket, Waiting, WayId};

/// The range of the positions that have never had a way.
const UNKNOWN: WayId = 0;

/// A range, as its partition described it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Way {
    pub partition: u32,
    pub tenure: Seq,
    pub positions: Positions,
}

/// What became of a request on its way.
pub(super) enum Fate<T> {
    /// The commit with this [`Ticket::sent`] was saved or failed by what it found, or it may have.
    Ran(u64),
    Refused,
    /// No node answered, and the range may have moved. It has the same of a commit that may have run.
    Unanswered(Option<u64>),
    /// It is not applied there, and never will be.
    Moved(Ticket<T>),
    /// The same, but later commits on its way may have run. Then it is [`Out::Passed`].
    Superseded(Ticket<T>),
}

/// What to do next, in order.
pub(super) enum Out<T> {
    Send(Ticket<T>, WayId, (u32, Seq)),
    Passed(Ticket<T>),
}

pub(super) struct Routes<T> {
    /// The last way of each position. Its requests wait under that, also once the way has ended.
    ranges: RangeMap<u64, WayId>,
    /// The ways that are current, or have a commit undecided.
    ways: HashMap<WayId, Traffic<T>>,
    /// Those of them that take nothing more.
    retired: HashSet<WayId>,
    pub waiting: Waiting<T>,
    pub out: VecDeque<Out<T>>,
    /// See [`Client::serve_strangers`](crate::Client::serve_strangers).
    pub serves_strangers: bool,
    count: u64,
    sends: u64,
}

struct Traffic<T> {
    way: Way,
    /// No retired way to any of its positions has a commit undecided.
    is_clear: bool,
    undecided: usize,
    last_run: u64,
    superseded: Vec<Ticket<T>>,
}

impl<T> Routes<T> {
    pub fn new() -> Self {
        let ranges = RangeMap::from_iter([(Positions::all().hull(), UNKNOWN)]);
        let (ways, retired, out, serves_strangers, count, sends) = Default::default();
        Self { ranges, ways, retired, waiting: Waiting::new(), out, serves_strangers, count, sends }
    }

    /// For a request that is submitted later, and must not run out of time behind younger ones.
    pub fn next_order(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn submit(&mut self, mut ticket: Ticket<T>) {
        if ticket.order == 0 {
            ticket.order = self.next_order();
        }
        let range = self.range_of(ticket.position);
        let is_open = self.waiting.oldest_in(range).is_none() && self.is_open(range);
        if is_open && !self.waits_for_another(&ticket) {
            return self.send(ticket, range);
        }
        let order = ticket.order;
        self.waiting.add(ticket, range);
        if is_open {
            self.waiting.stand_aside(order);
        }
    }

    /// What the requests hold that wait in the range of `position`. Those that stand aside count only
    /// for one that [`follows`](Self::would_follow) another too.
    pub fn bytes_waiting_at(&self, position: Position, follows: bool) -> usize {
        match self.waiting.is_empty() {
            true => 0,
            false => self.waiting.bytes_in(self.range_of(position), follows),
        }
    }

    /// Whether a new commit would have to wait for another, wherever that is going.
    pub fn would_follow(&self, position: Position, name: Option<&Bytes>) -> bool {
        self.rivals_at(position, name, true).next().is_some()
    }

    /// Each range in which requests wait with no way, with each of the `hints` that those have, and
    /// an interval that holds them.
    pub fn wayless(&self, hints: &RangeMap<u64, u32>) -> Vec<(WayId, Option<u32>, Range<u64>)> {
        let (mut found, mut rest) = (Vec::new(), Positions::all().hull());
        while let Some((position, _)) = self.waiting.within(rest.clone()).next() {
            let (interval, &range) = self.ranges.get_key_value(&position).expect("all have one");
            let (hint, until) = match hints.overlapping(position..rest.end).next() {
                Some((next, _)) if next.start > position => (None, next.start),
                Some((own, &hint)) => (Some(hint), own.end),
                None => (None, rest.end),
            };
            rest.start = interval.end.min(until);
            found.extend(self.current(range).is_none().then_some((
                range,
                hint,
                position..rest.start,
            )));
        }
        found
    }

    /// Ends the ways to any of `positions` that lead to another than `partition`.
    pub fn end_ways_that_miss(&mut self, partition: u32, positions: &Positions) {
        let mut changed = Vec::new();
        for id in self.current_in(positions) {
            if self.ways.get(&id).is_some_and(|it| it.way.partition != partition) {
                self.retire(id, &mut changed);
            }
        }
        self.release(changed);
    }

    /// Takes in the ways that a partition has named, and says whether any is new.
    pub fn learn(&mut self, ways: impl IntoIterator<Item = Way>) -> bool {
        let (mut changed, before) = (Vec::new(), self.count);
        for way in ways {
            let known = self.current_in(&way.positions);
            if known.first().is_some_and(|id| self.ways[id].way == way) {
                continue;
            }
            known.into_iter().for_each(|id| self.retire(id, &mut changed));
            self.count += 1;
            let id = self.count;
            self.ranges.extend(way.positions.intervals().map(|interval| (interval, id)));
            for order in self.orders_in(&way.positions) {
                let (ticket, _) = self.waiting.take(order);
                self.waiting.add(ticket, id);
            }
            let is_clear = self.is_clear(&way.positions);
            let (undecided, last_run, superseded) = Default::default();
            self.ways.insert(id, Traffic { way, is_clear, undecided, last_run, superseded });
            changed.push(id);
        }
        self.release(changed);
        self.count > before
    }

    /// Notes how a request ended on `way`. Every commit must be told of, once.
    pub fn settle(&mut self, id: WayId, was_commit: bool, fate: Fate<T>) {
        let retires = !matches!(fate, Fate::Ran(_) | Fate::Refused);
        let (mut changed, mut traffic) = (Vec::new(), self.ways.get_mut(&id));
        traffic.iter_mut().for_each(|it| it.undecided -= usize::from(was_commit));
        match (fate, traffic) {
            (Fate::Ran(sent) | Fate::Unanswered(Some(sent)), Some(it)) => {
                it.last_run = it.last_run.max(sent)
            }
            (Fate::Superseded(ticket), Some(it)) => it.superseded.push(ticket),
            (Fate::Moved(ticket) | Fate::Superseded(ticket), _) => self.hold(ticket, &mut changed),
            _ => {}
        }
        if retires || self.retired.contains(&id) {
            self.retire(id, &mut changed);
        }
        self.release(changed);
    }

    /// Whether a way that has ended has a commit undecided, for which others may have to wait.
    pub fn is_draining(&self) -> bool {
        !self.retired.is_empty()
    }

    /// Removes the oldest requests that wait, for as long as `test` holds of them.
    pub fn give_up_while(&mut self, test: impl Fn(&Ticket<T>) -> bool) -> Vec<Ticket<T>> {
        let (mut gone, mut changed) = (Vec::new(), Vec::new());
        while let Some(order) = self.waiting.oldest().filter(|it| test(it)).map(|it| it.order) {
            gone.push(self.take(order, &mut changed));
        }
        self.release(changed);
        gone
    }

    /// Removes the requests that wait at `positions`.
    pub fn give_up_at(&mut self, positions: &Positions) -> Vec<Ticket<T>> {
        let (orders, mut changed) = (self.orders_in(positions), Vec::new());
        let gone = Vec::from_iter(orders.into_iter().map(|order| self.take(order, &mut changed)));
        self.release(changed);
        gone
    }

    /// Sends nothing more on a way, and forgets it once all its commits are decided.
    fn retire(&mut self, id: WayId, changed: &mut Vec<WayId>) {
        let Some(traffic) = self.ways.get(&id) else { return };
        if traffic.undecided > 0 {
            self.retired.insert(id);
            return;
        }
        self.retired.remove(&id);
        let Traffic { way, superseded, last_run, .. } =
            self.ways.remove(&id).expect("it was found");
        for ticket in superseded {
            match ticket.sent < last_run {
                true => self.out.push_back(Out::Passed(ticket)),
                false => self.hold(ticket, changed),
            }
        }
        for heir in self.current_in(&way.positions) {
            let is_clear = self.is_clear(&self.ways[&heir].way.positions);
            self.ways.get_mut(&heir).expect("it is current").is_clear = is_clear;
            changed.push(heir);
        }
    }

    /// Sends what may now leave the `changed` ranges, and what waited for that.
    fn release(&mut self, mut changed: Vec<WayId>) {
        while let Some(range) = changed.pop() {
            while let Some(next) = self.waiting.oldest_in(range)
                && self.is_open(range)
            {
                if self.waits_for_another(next) {
                    self.waiting.stand_aside(next.order);
                    continue;
                }
                let ticket = self.take(next.order, &mut changed);
                self.send(ticket, range);
            }
        }
    }

    fn is_open(&self, range: WayId) -> bool {
        self.current(range).is_some_and(|it| it.is_clear)
    }

    /// Whether an older commit must leave first, and is not in the queue ahead of `ticket`.
    fn waits_for_another(&self, ticket: &Ticket<T>) -> bool {
        self.rivals_of(ticket).any(|order| order < ticket.order)
    }

    fn rivals_of(&self, ticket: &Ticket<T>) -> impl Iterator<Item = u64> + use<T> {
        self.rivals_at(ticket.position, ticket.name.as_ref(), ticket.is_commit)
    }

    /// The oldest commit that waits under `name`, and the oldest that stands aside at `position`.
    fn rivals_at(
        &self,
        position: Position,
        name: Option<&Bytes>,
        is_commit: bool,
    ) -> impl Iterator<Item = u64> + use<T> {
        let named = name.and_then(|name| self.waiting.oldest_named(name));
        let keeps_order = is_commit && !self.serves_strangers;
        named.into_iter().chain(self.waiting.oldest_aside(position).filter(|_| keeps_order))
    }

    fn send(&mut self, mut ticket: Ticket<T>, id: WayId) {
        self.sends += 1;
        ticket.sent = self.sends;
        let traffic = self.ways.get_mut(&id).expect("a current way is kept");
        traffic.undecided += usize::from(ticket.is_commit);
        self.out.push_back(Out::Send(ticket, id, (traffic.way.partition, traffic.way.tenure)));
    }

    fn hold(&mut self, ticket: Ticket<T>, changed: &mut Vec<WayId>) {
        let range = self.range_of(ticket.position);
        self.waiting.add(ticket, range);
        changed.push(range);
    }

    /// Ends a request's wait, and notes the ranges in which the next may have waited for it.
    fn take(&mut self, order: u64, changed: &mut Vec<WayId>) -> Ticket<T> {
        let (ticket, range) = self.waiting.take(order);
        changed.push(range);
        changed.extend(self.rivals_of(&ticket).map(|next| self.waiting.recall(next)));
        ticket
    }

    pub fn range_of(&self, position: Position) -> WayId {
        *self.ranges.get(&position.0).expect("every position has a range")
    }

    fn current(&self, range: WayId) -> Option<&Traffic<T>> {
        self.ways.get(&range).filter(|_| !self.retired.contains(&range))
    }

    fn current_in(&self, positions: &Positions) -> Vec<WayId> {
        let ranges = positions.intervals().flat_map(|it| self.ranges.overlapping(it));
        ranges.map(|(_, &id)| id).filter(|&id| self.current(id).is_some()).collect()
    }

    fn is_clear(&self, positions: &Positions) -> bool {
        !self.retired.iter().any(|id| self.ways[id].way.positions.overlaps(positions))
    }

    /// The orders of the requests that wait at `positions`, oldest first.
    fn orders_in(&self, positions: &Positions) -> Vec<u64> {
        let waiting = positions.intervals().flat_map(|it| self.waiting.within(it));
        let mut orders = Vec::from_iter(waiting.map(|(_, order)| order));
        orders.sort_unstable();
        orders
    }
}

#[cfg(test)]
mod tests;
