//! Finds the queues of one deed whose timers fall due soon.
//!
//! An [indexed](index) copy's hints give them in order of deadline. In any other, every group must be
//! looked at, and each queue kept however far off it is.

use std::collections::HashSet;

use shardroot_store::timers::index::{self, Hint};
use shardroot_store::timers::{self, QUEUE};
use shardroot_store::{Bytes, Item, Result, Scan, Store};

use super::bound;
use crate::Position;
use crate::keys::{self, Copy};
use crate::records::{Part, Saved};

/// The most seeks, or hints, of one step.
const STEP: usize = 128;

/// A queue, and a deadline that it has.
pub(super) type Found = (Bytes, u64);

pub(super) struct Search {
    pub deed: Saved<Part>,
    pub is_indexed: bool,
    /// On its copy's clock, it has found the queue of every timer before this.
    pub reach: u64,
    /// Where it goes on.
    next: Bytes,
}

impl Search {
    pub fn new(deed: Saved<Part>, is_indexed: bool) -> Self {
        Self { deed, is_indexed, reach: 0, next: Bytes::new() }
    }

    /// Whether a queue whose first timer has that `deadline` must be remembered. If not, it will be found
    /// again by the time that the `horizon` has come to it.
    pub fn leaves_to_memory(&mut self, deadline: u64, horizon: u64) -> bool {
        if !self.is_indexed || deadline <= horizon.min(self.reach) {
            return true;
        }
        if deadline <= self.reach {
            (self.reach, self.next) =
                (deadline, Hint::bound(self.deed.value.copy.number, deadline));
        }
        false
    }

    /// Goes on a little toward the `horizon`. After a failure it is as it was.
    pub fn step(&mut self, store: &Store, horizon: u64) -> Result<Vec<Found>> {
        if self.is_indexed { self.read_hints(store, horizon) } else { self.walk(store) }
    }

    fn read_hints(&mut self, store: &Store, horizon: u64) -> Result<Vec<Found>> {
        let Part { copy, positions, .. } = &self.deed.value;
        let page = store.scan(hints(*copy).resume(self.next.clone()).limit(STEP))?;
        let (mut found, mut seen) = (Vec::new(), HashSet::new());
        let keys = page.entries.iter().map(|it| &it.key).chain(&page.cursor);
        for (nth, key) in keys.enumerate() {
            let hint = Hint::parse(key).ok_or_else(super::unreadable)?;
            if hint.first.deadline > horizon || nth == page.entries.len() {
                (self.reach, self.next) = (hint.first.deadline, Bytes::copy_from_slice(key));
                return Ok(found);
            }
            if positions.contains(Position(hint.position))
                && seen.insert((hint.position, hint.is_named))
            {
                let firsts = firsts_from(store, *copy, hint)?.into_iter();
                found.extend(firsts.filter_map(|it| first_in(&it)).filter(|it| it.1 <= horizon));
            }
        }
        (self.reach, self.next) = (u64::MAX, index::end(copy.number));
        Ok(found)
    }

    /// Looks for each group's first timer, with two seeks a group.
    fn walk(&mut self, store: &Store) -> Result<Vec<Found>> {
        let (Part { copy, positions, .. }, mut start) = (&self.deed.value, self.next.clone());
        let mut found = Vec::new();
        for _ in 0..STEP {
            let mut spans = positions.intervals().map(|it| copy.span(copy.first_shard, it));
            let Some(span) = spans.find(|it| it.end.as_ref() > Some(&start)) else {
                self.reach = u64::MAX;
                break;
            };
            let first = store.scan(span.clone().resume(start).limit(1))?.entries.pop();
            start = first.as_ref().map_or(span.end.expect("a span ends"), |it| next_stop(&it.key));
            found.extend(first.and_then(|it| first_in(&it)));
        }
        self.next = start;
        Ok(found)
    }
}

/// All those of `copy`.
pub(super) fn hints(copy: Copy) -> Scan {
    Scan::range(copy.first_shard, Hint::bound(copy.number, 0), index::end(copy.number))
}

/// The first timer from the time of `hint` on, in each queue that it could be about.
pub(super) fn firsts_from(store: &Store, copy: Copy, hint: Hint) -> Result<Vec<Item>> {
    let start = copy.key(Position(hint.position).to_string().as_bytes());
    let first = |group: &[u8]| {
        let queue = [group, &QUEUE].concat();
        let all = Scan::prefix(copy.first_shard, queue.clone());
        let from = bound(&queue, hint.first.deadline);
        store.scan(all.resume(from).limit(1)).map(|it| it.entries)
    };
    if !hint.is_named {
        return first(&start);
    }
    // A hint has no name, and groups may share a position.
    let (span, mut found) =
        (copy.span(copy.first_shard, hint.position..hint.position + 1), Vec::new());
    let mut next = past(&start);
    while let Some(item) = store.scan(span.clone().resume(next).limit(1))?.entries.pop() {
        let group = &item.key[..keys::group_len(&item.key)];
        found.extend(first(group)?);
        next = past(group);
    }
    Ok(found)
}

/// Where a walk that has come to `key` looks next for a queue.
pub(super) fn next_stop(key: &[u8]) -> Bytes {
    let group = &key[..keys::group_len(key)];
    let queue = [group, &QUEUE].concat();
    if *key < *queue { queue.into() } else { past(group) }
}

/// The bound above the keys of `group`. Both `!` and `/` lie below `0`, and no byte of a name does.
fn past(group: &[u8]) -> Bytes {
    [group, b"0"].concat().into()
}

fn first_in(timer: &Item) -> Option<Found> {
    timers::split(&timer.key).map(|(queue, deadline)| (Bytes::copy_from_slice(queue), deadline))
}
