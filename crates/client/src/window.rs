//! The requests that are waiting for answers, in the order that they were made.

use std::collections::VecDeque;

use tokio::time::Instant;

/// A request, and what has happened to it.
pub(crate) struct Slot<T> {
    pub request: T,
    /// Roughly the bytes that it holds.
    pub cost: usize,
    pub deadline: Instant,
    /// How many streams it was sent on.
    pub sends: u32,
}

/// A request's index is its place among all requests, and its position is its place among those
/// sent on the current stream.
pub(crate) struct Window<T> {
    /// `None` is an answered request behind an unanswered one. The front is never `None`.
    slots: VecDeque<Option<Slot<T>>>,
    first_index: u64,
    /// The first index that the current stream has not been given.
    next_index: u64,
    /// The index at each position from `first_position` on.
    sent: VecDeque<u64>,
    first_position: u64,
    /// The cost of the requests taken since `take_freed`.
    freed: usize,
}

impl<T> Window<T> {
    pub fn new() -> Self {
        let (slots, sent) = Default::default();
        Self { slots, first_index: 1, next_index: 1, sent, first_position: 0, freed: 0 }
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

    pub fn is_waiting(&self, index: u64) -> bool {
        self.offset(index).is_some_and(|offset| self.slots[offset].is_some())
    }

    pub fn push(&mut self, slot: Slot<T>) {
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
        self.slots.range(self.offset(self.next_index)?..).flatten().next()
    }

    /// Marks the next request as sent, and gives its index and position.
    pub fn advance(&mut self) -> Option<(u64, u64, &mut T)> {
        while !self.is_waiting(self.next_index) {
            self.offset(self.next_index)?;
            self.next_index += 1;
        }
        let (index, position) = (self.next_index, self.first_position + self.sent.len() as u64);
        self.next_index += 1;
        self.sent.push_back(index);
        let slot = self.slots[(index - self.first_index) as usize].as_mut()?;
        slot.sends += 1;
        Some((index, position, &mut slot.request))
    }

    /// Removes the request at `position`, unless it was answered or ran out of time.
    pub fn take(&mut self, position: u64) -> Option<Slot<T>> {
        self.remove(self.offset_at(position)?)
    }

    /// Removes the oldest request if `test` holds of it.
    pub fn take_oldest(&mut self, test: impl FnOnce(&Slot<T>) -> bool) -> Option<Slot<T>> {
        test(self.oldest()?).then(|| self.remove(0))?
    }

    /// Removes the requests that no stream has been given. They are the newest.
    pub fn take_never_sent(&mut self) -> Vec<Slot<T>> {
        let unsent = self.waiting_from(self.next_index).filter(|(_, slot)| slot.sends == 0);
        let indexes: Vec<u64> = unsent.map(|(index, _)| index).collect();
        indexes.into_iter().filter_map(|index| self.remove(self.offset(index)?)).collect()
    }

    pub fn take_freed(&mut self) -> usize {
        std::mem::take(&mut self.freed)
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
        self.freed += slot.cost;
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_index += 1;
        }
        self.next_index = self.next_index.max(self.first_index);
        while self.sent.pop_front_if(|index| *index < self.first_index).is_some() {
            self.first_position += 1;
        }
        Some(slot)
    }
}
