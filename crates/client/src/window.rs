//! The requests that are waiting for answers, in the order that they were made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tokio::time::Instant;

use crate::lane::TICK;

/// A request, and what has happened to it.
pub(crate) struct Slot<T> {
    pub request: T,
    /// Roughly the bytes that it holds.
    pub cost: usize,
    pub deadline: Instant,
    /// How many streams it was sent on.
    pub sends: u32,
    /// Whether its caller named the partition.
    pub is_named: bool,
}

/// A request's index is its place among all requests, and its position is its place among those
/// sent on the current stream.
pub(crate) struct Window<T> {
    /// `None` is an answered request behind an unanswered one. The front is never `None`.
    slots: VecDeque<Option<Slot<T>>>,
    first_index: u64,
    /// The first unanswered request that the current stream has not been given, or the end. So no
    /// look at the next request has to pass the gaps that shedding leaves.
    next_index: u64,
    /// The first index that no stream has been given.
    unused_index: u64,
    /// The requests below this index have run out of time. Their callers have been told.
    overdue_below: u64,
    /// The latest deadline so far.
    last_deadline: Option<Instant>,
    /// The deadlines, by index, that come before those of earlier requests. These first waited elsewhere.
    early: BTreeMap<u64, Instant>,
    /// Those of them that are overdue, though not below `overdue_below`.
    overdue_early: BTreeSet<u64>,
    /// The index at each position from `first_position` on.
    sent: VecDeque<u64>,
    first_position: u64,
    /// The cost of the requests that were taken or became overdue since `take_freed`. Overdue ones
    /// must not fill the queue, since it may take a new request to have them sent again.
    freed: usize,
}

impl<T> Window<T> {
    pub fn new() -> Self {
        Self {
            slots: VecDeque::new(),
            first_index: 1,
            next_index: 1,
            unused_index: 1,
            overdue_below: 1,
            last_deadline: None,
            early: BTreeMap::new(),
            overdue_early: BTreeSet::new(),
            sent: VecDeque::new(),
            first_position: 0,
            freed: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// How many requests have come since the oldest unanswered one, with that one.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn oldest(&self) -> Option<&Slot<T>> {
        self.slots.front()?.as_ref()
    }

    /// Every request with a lower index has been answered.
    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    /// How many requests the current stream has been given since its oldest unanswered one.
    pub fn in_flight(&self) -> usize {
        self.sent.len()
    }

    /// The cost of all unanswered requests.
    pub fn cost(&self) -> usize {
        self.slots.iter().flatten().map(|slot| slot.cost).sum()
    }

    /// The same of those that the current stream has been given.
    pub fn cost_in_flight(&self) -> usize {
        let sent = (self.next_index - self.first_index) as usize;
        self.slots.range(..sent).flatten().map(|slot| slot.cost).sum()
    }

    /// The overdue requests that the current stream has been given.
    pub fn overdue_in_flight(&self) -> impl Iterator<Item = &Slot<T>> {
        let count = self.overdue_below.min(self.next_index).saturating_sub(self.first_index);
        self.slots.iter().take(count as usize).flatten()
    }

    pub fn push(&mut self, slot: Slot<T>) {
        if self.last_deadline > Some(slot.deadline + TICK) {
            self.early.insert(self.first_index + self.slots.len() as u64, slot.deadline);
        }
        self.last_deadline = self.last_deadline.max(Some(slot.deadline));
        self.slots.push_back(Some(slot));
    }

    /// The unanswered requests from `index` on, each with its index.
    pub fn waiting_from(&mut self, index: u64) -> impl Iterator<Item = (u64, &mut Slot<T>)> {
        let first = index.max(self.first_index);
        let slots = self.slots.iter_mut().skip((first - self.first_index) as usize);
        (first..).zip(slots).filter_map(|(index, slot)| Some((index, slot.as_mut()?)))
    }

    /// Starts a new stream, on which every unanswered request is to be sent.
    pub fn rewind(&mut self) {
        (self.next_index, self.first_position) = (self.first_index, 0);
        self.sent.clear();
    }

    /// Records that the node ran none of the current stream's unanswered requests.
    pub fn unsend(&mut self) {
        let sent = (self.next_index - self.first_index) as usize;
        self.slots.range_mut(..sent).flatten().for_each(|slot| slot.sends -= 1);
        self.rewind();
    }

    /// The next request to send.
    pub fn peek(&self) -> Option<&Slot<T>> {
        Some(self.slots[self.offset(self.next_index)?].as_ref().expect("it is past all gaps"))
    }

    /// Removes the next request to send, if `test` holds of it.
    pub fn take_next_if(&mut self, test: impl Fn(&Slot<T>) -> bool) -> Option<Slot<T>> {
        self.peek().filter(|slot| test(slot))?;
        self.remove(self.offset(self.next_index)?)
    }

    /// Marks the next request as sent, and gives its index and position.
    pub fn advance(&mut self) -> Option<(u64, u64, &mut T)> {
        self.peek()?;
        let (index, position) = (self.next_index, self.first_position + self.sent.len() as u64);
        self.next_index += 1;
        self.unused_index = self.unused_index.max(self.next_index);
        self.pass_gaps();
        self.sent.push_back(index);
        let slot = self.slots[(index - self.first_index) as usize].as_mut()?;
        slot.sends += 1;
        Some((index, position, &mut slot.request))
    }

    /// Whether no later request than the one at `position` has been sent, on any stream.
    pub fn is_last_sent(&self, position: u64) -> bool {
        self.offset_at(position)
            .is_some_and(|at| self.first_index + at as u64 + 1 == self.unused_index)
    }

    pub fn get(&mut self, position: u64) -> Option<&mut Slot<T>> {
        let offset = self.offset_at(position)?;
        self.slots[offset].as_mut()
    }

    /// Removes the request at `position`, unless it was answered or ran out of time.
    pub fn take(&mut self, position: u64) -> Option<Slot<T>> {
        self.remove(self.offset_at(position)?)
    }

    /// Removes the requests from `index` on that `test` holds of, in order.
    pub fn take_from(&mut self, index: u64, test: impl Fn(&Slot<T>) -> bool) -> Vec<Slot<T>> {
        let chosen = self.waiting_from(index).filter(|(_, slot)| test(slot));
        let indexes: Vec<u64> = chosen.map(|(index, _)| index).collect();
        indexes.into_iter().filter_map(|index| self.remove(self.offset(index)?)).collect()
    }

    /// Removes the requests that no stream has been given. They are the newest.
    pub fn take_never_sent(&mut self) -> Vec<Slot<T>> {
        self.take_from(self.next_index, |slot| slot.sends == 0)
    }

    /// Removes the requests that have run out of time since the last call. One that was sent stays,
    /// as overdue, if `stays` says so.
    pub fn take_late(
        &mut self,
        now: Instant,
        mut stays: impl FnMut(&mut T) -> bool,
    ) -> Vec<Slot<T>> {
        let (mut late, mut index) = (Vec::new(), self.overdue_below.max(self.first_index));
        while let Some(offset) = self.offset(index) {
            match &mut self.slots[offset] {
                Some(slot) if slot.deadline > now => break,
                Some(slot) => match self.overdue_early.remove(&index)
                    || slot.sends > 0 && stays(&mut slot.request)
                {
                    true => (self.overdue_below, self.freed) = (index + 1, self.freed + slot.cost),
                    false => late.extend(self.remove(offset)),
                },
                None => {}
            }
            index = self.first_index.max(index + 1);
        }
        for (index, _) in Vec::from_iter(self.early.extract_if(.., |_, due| *due <= now)) {
            let Some(offset) = self.offset(index).filter(|_| index >= self.overdue_below) else {
                continue;
            };
            let Some(slot) = &mut self.slots[offset] else { continue };
            match slot.sends > 0 && stays(&mut slot.request) {
                true => _ = self.overdue_early.insert(index),
                false => late.extend(self.remove(offset)),
            }
        }
        // Behind an overdue one, the gaps would pile up for as long as an outage lasts.
        if let Some(unused) = self.offset(self.unused_index).filter(|_| self.has_overdue()) {
            let gaps = self.slots.range(unused..).take_while(|slot| slot.is_none()).count();
            self.slots.drain(unused..unused + gaps);
            self.next_index = self.next_index.min(self.unused_index);
            let behind = self.early.split_off(&self.unused_index);
            self.early.extend(behind.into_iter().map(|(index, due)| (index - gaps as u64, due)));
        }
        late
    }

    /// Whether any request has run out of time, and keeps its place.
    pub fn has_overdue(&self) -> bool {
        self.overdue_below > self.first_index || !self.overdue_early.is_empty()
    }

    /// Whether any request's caller still waits.
    pub fn has_waiters(&mut self) -> bool {
        self.waiting_from(self.overdue_below).next().is_some()
    }

    /// Forgets the overdue requests that `test` holds of.
    pub fn drop_overdue(&mut self, test: impl Fn(&T) -> bool) {
        for index in (self.first_index..self.overdue_below).chain(self.overdue_early.clone()) {
            let passes = |&at: &usize| self.slots[at].as_ref().is_some_and(|it| test(&it.request));
            self.offset(index).filter(passes).and_then(|offset| self.remove(offset));
        }
    }

    pub fn take_freed(&mut self) -> usize {
        std::mem::take(&mut self.freed)
    }

    fn pass_gaps(&mut self) {
        while self.offset(self.next_index).is_some_and(|offset| self.slots[offset].is_none()) {
            self.next_index += 1;
        }
    }

    fn offset(&self, index: u64) -> Option<usize> {
        let offset = usize::try_from(index.checked_sub(self.first_index)?).ok()?;
        (offset < self.slots.len()).then_some(offset)
    }

    fn offset_at(&self, position: u64) -> Option<usize> {
        let place = usize::try_from(position.checked_sub(self.first_position)?).ok()?;
        self.offset(*self.sent.get(place)?)
    }

    fn remove(&mut self, offset: usize) -> Option<Slot<T>> {
        let slot = self.slots[offset].take()?;
        let index = self.first_index + offset as u64;
        self.early.remove(&index);
        self.overdue_early.remove(&index);
        if index >= self.overdue_below {
            self.freed += slot.cost;
        }
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_index += 1;
        }
        self.next_index = self.next_index.max(self.first_index);
        self.pass_gaps();
        while self.sent.pop_front_if(|index| *index < self.first_index).is_some() {
            self.first_position += 1;
        }
        if self.slots.is_empty() {
            // Lone requests then use one place, and do not go round all that a burst once needed.
            self.slots.clear();
            self.sent.clear();
        }
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_request_that_first_waited_elsewhere_ends_before_those_ahead_of_it() {
        let (start, mut window) = (Instant::now(), Window::new());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (request, due) in [('a', 9), ('b', 1), ('c', 2), ('d', 3)] {
            window.push(Slot { request, cost: 1, deadline: at(due), sends: 0, is_named: true });
        }
        (0..2).for_each(|_| _ = window.advance());
        let told = |now| {
            let mut told = String::new();
            let late = window.take_late(at(now), |it| (told.push(*it), true).1);
            assert!(window.has_overdue());
            told + &String::from_iter(late.iter().map(|it| it.request))
        };
        assert_eq!([1, 2, 3, 9].map(told), ["b", "c", "d", "a"]);
    }

    /// The next request must be at `next_index` itself, or each look at it would walk the gaps.
    #[test]
    fn no_gap_is_ever_left_before_the_next_request() {
        for seed in 0..300 {
            let (mut rng, start, mut window) =
                (fastrand::Rng::with_seed(seed), Instant::now(), Window::new());
            let at = |step| start + Duration::from_secs(step);
            // What the current stream has yet to be given, and all that is unanswered.
            let (mut unsent, mut waiting) = (BTreeSet::new(), BTreeSet::new());
            for request in 0..300 {
                let mut gone = Vec::new();
                match rng.u8(..20) {
                    ..8 => {
                        let deadline = at(request + 20);
                        window.push(Slot { request, cost: 1, deadline, sends: 0, is_named: true });
                        _ = (unsent.insert(request), waiting.insert(request));
                    }
                    8..12 => assert_eq!(window.advance().map(|it| *it.2), unsent.pop_first()),
                    12..15 => gone.extend(window.take(window.first_position + rng.u64(..4))),
                    15 => gone = window.take_never_sent(),
                    16 => gone = window.take_from(0, |slot| slot.request % 3 == 0),
                    17 | 18 => gone = window.take_late(at(request), |_| true),
                    _ => {
                        window.rewind();
                        unsent.clone_from(&waiting);
                    }
                }
                for slot in gone {
                    _ = (unsent.remove(&slot.request), waiting.remove(&slot.request));
                }
                let next = window.offset(window.next_index).map(|it| window.slots[it].as_ref());
                assert_eq!(next.map(|it| it.map(|it| &it.request)), unsent.first().map(Some));
            }
        }
    }
}
