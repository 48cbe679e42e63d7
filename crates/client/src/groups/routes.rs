//! Which of a client's requests may go where. It does no I/O.
//!
//! A *way* is one range under one tenure. Once a tenure has ended, no commit under it can be saved, so
//! a group's commits keep their order by three rules:
//!
//! - A commit is retried only on its own way, until that has decided it. Its partition's lane does that.
//! - Nothing goes on a way while an older one to any of its positions has a commit undecided.
//! - Requests that wait leave in order, on each way and under each of the caller's own names.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use rangemap::RangeMap;
use shardroot_groups::{Position, Positions};
use shardroot_types::{Bytes, Seq};

pub(super) type WayId = u64;

/// A range, as its partition described it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Way {
    pub partition: u32,
    pub tenure: Seq,
    pub positions: Positions,
}

/// A request, and what its order depends on.
pub(super) struct Ticket<T> {
    pub request: T,
    pub position: Position,
    /// The caller's own name for a commit, whose numbers must rise.
    pub name: Option<Bytes>,
    pub is_commit: bool,
    /// Its place among all. [`Routes::submit`] gives it.
    pub order: u64,
}

/// What became of a request on its way.
pub(super) enum Fate<T> {
    /// The commit of this order was saved or failed by what it found, or it may have.
    Ran(u64),
    Refused,
    /// No node answered, and the range may have moved. It has the order of a commit that may have run.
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
    /// The ways that have not been retired.
    current: RangeMap<u64, WayId>,
    ways: HashMap<WayId, Traffic<T>>,
    /// By order.
    pub held: BTreeMap<u64, Ticket<T>>,
    held_names: HashSet<Bytes>,
    pub out: VecDeque<Out<T>>,
    count: u64,
}

struct Traffic<T> {
    way: Way,
    is_retired: bool,
    /// No request waits for it, so a new one may go at once.
    is_open: bool,
    undecided: usize,
    last_run: u64,
    superseded: Vec<Ticket<T>>,
}

impl<T> Routes<T> {
    pub fn new() -> Self {
        let (current, ways, held, held_names, out, count) = Default::default();
        Self { current, ways, held, held_names, out, count }
    }

    pub fn submit(&mut self, mut ticket: Ticket<T>) {
        self.count += 1;
        ticket.order = self.count;
        self.dispatch(ticket);
    }

    pub fn has_way(&self, position: Position) -> bool {
        self.current.contains_key(&position.0)
    }

    /// Takes in the ways that a partition has named.
    pub fn learn(&mut self, ways: impl IntoIterator<Item = Way>) {
        for way in ways {
            let known = way.positions.intervals().flat_map(|it| self.current.overlapping(it));
            let known = Vec::from_iter(known.map(|(_, id)| *id));
            if known.first().is_some_and(|id| self.ways[id].way == way) {
                continue;
            }
            known.into_iter().for_each(|id| self.retire(id));
            self.count += 1;
            self.current.extend(way.positions.intervals().map(|interval| (interval, self.count)));
            let (is_retired, is_open, undecided, last_run, superseded) = Default::default();
            let traffic = Traffic { way, is_retired, is_open, undecided, last_run, superseded };
            self.ways.insert(self.count, traffic);
        }
        self.release();
    }

    /// Notes how a request ended on `way`. Every commit must be told of, once.
    pub fn settle(&mut self, id: WayId, was_commit: bool, fate: Fate<T>) {
        let retires = !matches!(fate, Fate::Ran(_) | Fate::Refused);
        let mut traffic = self.ways.get_mut(&id);
        match (fate, &mut traffic) {
            (Fate::Ran(order) | Fate::Unanswered(Some(order)), Some(it)) => {
                it.last_run = it.last_run.max(order)
            }
            (Fate::Superseded(ticket), Some(it)) => it.superseded.push(ticket),
            (Fate::Moved(ticket) | Fate::Superseded(ticket), _) => {
                self.held_names.extend(ticket.name.clone());
                self.held.insert(ticket.order, ticket);
            }
            _ => {}
        }
        let was_retired = traffic.is_none_or(|it| {
            it.undecided -= usize::from(was_commit);
            it.is_retired
        });
        if retires || was_retired {
            self.retire(id);
            // Only the end of the way, or a read that has outlasted it, frees anything.
            if !self.ways.contains_key(&id) && (was_commit || was_retired) {
                self.release();
            }
        }
    }

    /// Removes the waiting requests that `test` holds of.
    pub fn give_up(&mut self, mut test: impl FnMut(&Ticket<T>) -> bool) -> Vec<Ticket<T>> {
        let gone = Vec::from_iter(self.held.extract_if(.., |_, it| test(it)).map(|it| it.1));
        if !gone.is_empty() {
            self.release();
        }
        gone
    }

    /// Sends nothing more on a way, and forgets it once all its commits are decided.
    pub fn retire(&mut self, id: WayId) {
        let Some(traffic) = self.ways.get_mut(&id) else { return };
        if !std::mem::replace(&mut traffic.is_retired, true) {
            traffic.way.positions.intervals().for_each(|interval| self.current.remove(interval));
        }
        if traffic.undecided > 0 {
            return;
        }
        let Traffic { superseded, last_run, .. } = self.ways.remove(&id).expect("it was found");
        for ticket in superseded {
            match ticket.order < last_run {
                true => self.out.push_back(Out::Passed(ticket)),
                false => drop(self.held.insert(ticket.order, ticket)),
            }
        }
    }

    /// Opens each way that nothing older stands before, and offers all that waits again.
    fn release(&mut self) {
        let retired = self.ways.values().filter(|it| it.is_retired);
        let undecided = Positions::from_iter(retired.map(|it| &it.way.positions));
        for traffic in self.ways.values_mut() {
            traffic.is_open = !traffic.way.positions.overlaps(&undecided);
        }
        self.held_names.clear();
        std::mem::take(&mut self.held).into_values().for_each(|ticket| self.dispatch(ticket));
    }

    fn dispatch(&mut self, ticket: Ticket<T>) {
        if let Some(&id) = self.current.get(&ticket.position.0) {
            let traffic = self.ways.get_mut(&id).expect("a current way is kept");
            traffic.is_open &= ticket.name.as_ref().is_none_or(|it| !self.held_names.contains(it));
            if traffic.is_open {
                traffic.undecided += usize::from(ticket.is_commit);
                let route = (traffic.way.partition, traffic.way.tenure);
                return self.out.push_back(Out::Send(ticket, id, route));
            }
        }
        self.held_names.extend(ticket.name.clone());
        self.held.insert(ticket.order, ticket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn way(tenure: Seq, interval: std::ops::Range<u64>) -> Way {
        Way { partition: 0, tenure, positions: Positions::from_iter([interval]) }
    }

    fn commit(routes: &mut Routes<char>, request: char, position: u64, name: Option<&'static str>) {
        let (position, name) = (Position(position), name.map(Bytes::from));
        routes.submit(Ticket { request, position, name, is_commit: true, order: 0 });
    }

    /// What went out, as `a1` for request `a` under tenure 1, and `a!` if it was passed.
    fn sent(routes: &mut Routes<char>, expected: &str) -> VecDeque<(Ticket<char>, WayId)> {
        let (words, tickets): (Vec<_>, _) = (routes.out.drain(..))
            .map(|out| match out {
                Out::Send(it, id, (_, tenure)) => (format!("{}{tenure}", it.request), (it, id)),
                Out::Passed(it) => (format!("{}!", it.request), (it, 0)),
            })
            .unzip();
        assert_eq!(words.join(" "), expected);
        tickets
    }

    #[test]
    fn nothing_takes_a_new_way_until_the_old_has_decided_all_and_then_all_go_in_order() {
        let mut routes = Routes::new();
        routes.learn([way(1, 0..10), way(2, 10..20)]);
        "abc".chars().for_each(|it| commit(&mut routes, it, 5, None));
        let mut old = sent(&mut routes, "a1 b1 c1");
        routes.learn([way(3, 0..10)]);
        commit(&mut routes, 'd', 5, None);
        commit(&mut routes, 'e', 15, None);
        for _ in 0..2 {
            let (ticket, id) = old.pop_back().unwrap();
            routes.settle(id, true, Fate::Moved(ticket));
        }
        sent(&mut routes, "e2");
        routes.settle(old[0].1, true, Fate::Ran(old[0].0.order));
        sent(&mut routes, "b3 c3 d3");
    }

    #[test]
    fn a_callers_own_number_waits_for_its_lower_one_in_another_range() {
        let mut routes = Routes::new();
        routes.learn([way(1, 0..10)]);
        commit(&mut routes, 'a', 15, Some("api"));
        commit(&mut routes, 'b', 5, Some("other"));
        commit(&mut routes, 'c', 5, Some("api"));
        commit(&mut routes, 'd', 5, None);
        sent(&mut routes, "b1");
        routes.learn([way(2, 10..20)]);
        sent(&mut routes, "a2 c1 d1");
    }

    #[test]
    fn a_superseded_commit_goes_again_unless_a_later_one_may_have_run() {
        let fates: [(fn(_) -> _, _); 4] = [
            (Fate::Ran, "a! c2"),
            (|order| Fate::Unanswered(Some(order)), "a! c2"),
            (|_| Fate::Unanswered(None), "a2 c2"),
            (|_| Fate::Refused, "a2 c2"),
        ];
        for (of_b, expected) in fates {
            let mut routes = Routes::new();
            routes.learn([way(1, 0..10)]);
            "abc".chars().for_each(|it| commit(&mut routes, it, 5, None));
            for (it, id) in sent(&mut routes, "a1 b1 c1") {
                let fate = if it.request == 'b' { of_b(it.order) } else { Fate::Superseded(it) };
                routes.settle(id, true, fate);
            }
            routes.learn([way(2, 0..10)]);
            sent(&mut routes, expected);
        }
    }
}
