//! Shares a fixed amount among partitions, so that those which hang on to theirs cannot take it all.
//!
//! A partition gets more only while it holds less than is free.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A partition, or `None` for all that are not known yet.
pub(super) type Holder = Option<u32>;

pub(super) struct Shares {
    total: usize,
    held: Mutex<Held>,
    freed: Notify,
}

#[derive(Default)]
struct Held {
    sum: usize,
    each: HashMap<Holder, usize>,
    /// Only the first in each line looks for room.
    lines: HashMap<Holder, Arc<tokio::sync::Mutex<()>>>,
}

/// Goes back when it is dropped.
pub(super) struct Share<'a> {
    of: &'a Shares,
    holder: Holder,
    size: usize,
}

impl Shares {
    pub fn new(total: usize) -> Self {
        Self { total, held: Mutex::default(), freed: Notify::new() }
    }

    pub fn held(&self) -> usize {
        self.held.lock().sum
    }

    pub fn try_take(&self, holder: Holder, size: usize) -> Option<Share<'_>> {
        let Held { sum, each, .. } = &mut *self.held.lock();
        let own = each.entry(holder).or_default();
        (*own + *sum < self.total).then(|| {
            (*own, *sum) = (*own + size, *sum + size);
            Share { of: self, holder, size }
        })
    }

    pub async fn take(&self, holder: Holder, size: usize) -> Share<'_> {
        let line = self.held.lock().lines.entry(holder).or_default().clone();
        let _first = line.lock().await;
        loop {
            let freed = self.freed.notified();
            match self.try_take(holder, size) {
                Some(share) => return share,
                None => freed.await,
            }
        }
    }
}

impl Share<'_> {
    pub fn shrink_to(&mut self, size: usize) {
        let (less, mut held) = (self.size.saturating_sub(size), self.of.held.lock());
        *held.each.entry(self.holder).or_default() -= less;
        held.sum -= less;
        self.size -= less;
        self.of.freed.notify_waiters();
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[test]
fn partitions_that_give_nothing_back_leave_some_for_the_next() {
    let shares = Shares::new(512);
    let all_of = |it| Vec::from_iter(std::iter::from_fn(|| shares.try_take(Some(it), 1)));
    let taken = [0, 1, 2].map(all_of);
    assert_eq!(taken.map(|it| it.len()), [256, 128, 64]);
    assert_eq!(all_of(2).len(), 256);
}
