//! The one account of the memory that others can make this process hold.
//!
//! Each [`Use`] has a share of the budget, so that none can starve another. What is charged comes
//! out of the block cache, and is given back when its [`Charge`] is dropped.
//!
//! Room is taken before large bytes are read, decoded or built. No holders can deadlock, since each
//! waits only for a use that is listed after its own, and never twice for one. Work that finds its room
//! too small drops all that it has, and starts again with more.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_channel::oneshot;
use parking_lot::Mutex;

use crate::limits;

/// What memory is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Use {
    /// Large messages of reads whose callers are slow to take the answers. Nobody waits for this.
    Batches,
    /// Reads, and their answers until those are sent.
    Readers,
    /// Changes that wait to be sent to watchers, and the chunks of dumps.
    Watchers,
    /// Queries of thousands of reads, while those are decoded. Its holders wait for no caller.
    Queries,
    /// The same for the widest, which so keep none of those waiting.
    WidestQueries,
    /// What a leader's couriers hold. They limit that themselves, by partition.
    Letters,
    /// Large commits on streams, from before their bytes are read until they are taken.
    Arrivals,
    /// Commits that a server has taken and not yet answered.
    Commits,
    /// Entries on their way to or from peers.
    Peers,
    /// What a thread holds while it reads large values. Its holders wait only for the disk.
    Work,
    /// The keys that conditions and counters have lately read.
    Keys,
}

impl Use {
    const COUNT: usize = Self::Keys as usize + 1;
    const ALL: [Self; Self::COUNT] = [
        Self::Batches,
        Self::Readers,
        Self::Watchers,
        Self::Queries,
        Self::WidestQueries,
        Self::Letters,
        Self::Arrivals,
        Self::Commits,
        Self::Peers,
        Self::Work,
        Self::Keys,
    ];

    /// Its share of `budget`. Even a tiny budget leaves room for ordinary traffic.
    fn share(self, budget: u64) -> u64 {
        match self {
            // With the most, the largest commit fits with as much again beside it.
            Self::Commits | Self::Arrivals => {
                (budget / 8).clamp(8 << 20, 2 * limits::COMMIT_BYTES as u64)
            }
            Self::Keys => (budget / 32).max(256 << 10),
            Self::Peers | Self::Letters => (budget / 8).max(4 << 20),
            Self::Batches
            | Self::Readers
            | Self::Watchers
            | Self::Queries
            | Self::WidestQueries => (budget / 16).max(4 << 20),
            // Four threads can each have the largest value, and a little beside it.
            Self::Work => (budget / 16).max(5 * limits::VALUE_BYTES as u64),
        }
    }
}

/// A store's memory account. Clones share it.
///
/// A use that holds nothing may take any one charge, so that the largest item always gets through.
/// It therefore holds at most its share or one item, plus what [`force`](Self::force) adds.
#[derive(Clone)]
pub struct Memory(Arc<[Arc<Share>; Use::COUNT]>);

struct Share {
    limit: u64,
    /// The most that must be free for one charge.
    deposit: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held: u64,
    /// Served in order, so that small charges cannot starve a large one.
    waiting: VecDeque<(u64, Waiter)>,
}

enum Waiter {
    Task(oneshot::Sender<Charge>),
    Call(Box<dyn FnOnce(Charge) + Send>),
}

impl Waiter {
    fn has_left(&self) -> bool {
        matches!(self, Self::Task(sender) if sender.is_canceled())
    }

    fn give(self, charge: Charge) {
        match self {
            Self::Task(sender) => drop(sender.send(charge)),
            Self::Call(call) => call(charge),
        }
    }
}

/// Bytes that count against a share until this is dropped.
#[must_use = "the bytes are given back when it is dropped"]
pub struct Charge {
    share: Arc<Share>,
    bytes: u64,
}

impl Memory {
    /// An empty account, with shares of `budget` bytes.
    pub fn new(budget: u64) -> Self {
        Self(Arc::new(Use::ALL.map(|it| {
            // An answer cannot ask for the whole share, since some small ones are nearly always on their way.
            let limit = it.share(budget);
            let deposit = if it == Use::Readers { limit / 2 } else { u64::MAX };
            Arc::new(Share { limit, deposit, state: <_>::default() })
        })))
    }

    /// Charges `bytes` if they fit now, and nobody waits.
    pub fn try_charge(&self, what: Use, bytes: u64) -> Option<Charge> {
        let share = &self.0[what as usize];
        let mut state = share.state.lock();
        (state.waiting.is_empty() && share.fits(&state, bytes))
            .then(|| share.take(&mut state, bytes))
    }

    /// Charges `bytes` once they fit. Dropping the future gives up its place.
    pub async fn charge(&self, what: Use, bytes: u64) -> Charge {
        if let Some(charge) = self.try_charge(what, bytes) {
            return charge;
        }
        let (share, (sender, receiver)) = (&self.0[what as usize], oneshot::channel());
        share.change(|state| state.waiting.push_back((bytes, Waiter::Task(sender))));
        receiver.await.expect("a share outlives those that wait for it")
    }

    /// The same for code with no runtime. `call` runs on whichever thread makes the room, so it must
    /// only start the work.
    pub fn charge_then(&self, what: Use, bytes: u64, call: impl FnOnce(Charge) + Send + 'static) {
        let waiter = (bytes, Waiter::Call(Box::new(call)));
        self.0[what as usize].change(|state| state.waiting.push_back(waiter));
    }

    /// Charges `bytes` that are in memory already, whether or not they fit.
    pub fn force(&self, what: Use, bytes: u64) -> Charge {
        let share = &self.0[what as usize];
        share.take(&mut share.state.lock(), bytes)
    }

    /// The bytes that are charged to `what`.
    pub fn held(&self, what: Use) -> u64 {
        self.0[what as usize].state.lock().held
    }

    /// Whether a [`charge`](Self::charge) to `what` is waiting for room.
    pub fn is_wanted(&self, what: Use) -> bool {
        self.0[what as usize].state.lock().waiting.iter().any(|(_, waiter)| !waiter.has_left())
    }

    /// The bytes that `what` may hold.
    pub fn limit(&self, what: Use) -> u64 {
        self.0[what as usize].limit
    }

    /// The bytes that are charged to all uses.
    pub fn total(&self) -> u64 {
        Use::ALL.into_iter().map(|what| self.held(what)).sum()
    }
}

impl Share {
    fn fits(&self, state: &State, bytes: u64) -> bool {
        state.held == 0 || state.held.saturating_add(bytes.min(self.deposit)) <= self.limit
    }

    fn take(self: &Arc<Self>, state: &mut State, bytes: u64) -> Charge {
        state.held += bytes;
        Charge { share: self.clone(), bytes }
    }

    /// Changes the state, and then serves those whose charges now fit.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let (mut state, mut served) = (self.state.lock(), Vec::new());
        change(&mut state);
        while let Some((bytes, waiter)) = state.waiting.front()
            && (waiter.has_left() || self.fits(&state, *bytes))
        {
            let (bytes, waiter) = state.waiting.pop_front().expect("it has a front");
            if !waiter.has_left() {
                served.push((waiter, self.take(&mut state, bytes)));
            }
        }
        // A charge that its waiter no longer wants is dropped here, which takes the lock.
        drop(state);
        served.into_iter().for_each(|(waiter, charge)| waiter.give(charge));
    }
}

impl Charge {
    /// How many bytes it is for.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Corrects an estimate, whether or not the new size fits.
    pub fn resize(&mut self, bytes: u64) {
        let old = std::mem::replace(&mut self.bytes, bytes);
        self.share.change(|state| state.held = state.held - old + bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl std::fmt::Debug for Charge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Charge").field(&self.bytes).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::task::{Context, Poll, Waker};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn poll(future: Pin<&mut impl Future<Output = Charge>>) -> Option<Charge> {
        match future.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(charge) => Some(charge),
            Poll::Pending => None,
        }
    }

    #[test]
    fn a_use_holds_its_share_or_one_item_and_leaves_the_others_theirs() {
        let memory = Memory::new(64 * MIB);
        let large = memory.try_charge(Use::Peers, 32 * MIB).expect("it held nothing");
        assert!(memory.try_charge(Use::Peers, 1).is_none());
        let reading = memory.try_charge(Use::Readers, MIB).expect("that share is its own");
        assert_eq!(memory.total(), 33 * MIB);
        drop((large, reading));
        let held = Vec::from_iter(std::iter::from_fn(|| memory.try_charge(Use::Peers, MIB)));
        assert_eq!(held.len(), 8);
    }

    #[test]
    fn one_large_answer_passes_the_share_beside_small_ones_and_a_second_waits_for_it() {
        let (memory, (tell, told)) = (Memory::new(64 * MIB), std::sync::mpsc::channel());
        let _small = memory.force(Use::Readers, MIB);
        for _ in 0..2 {
            let tell = tell.clone();
            memory.charge_then(Use::Readers, 64 * MIB, move |it| tell.send(it).unwrap());
        }
        assert_eq!(memory.held(Use::Readers), 65 * MIB);
        drop(told.try_recv().unwrap());
        assert_eq!(told.try_recv().unwrap().bytes(), 64 * MIB);
    }

    #[test]
    fn waiters_are_served_in_order_and_one_that_leaves_takes_nothing() {
        let memory = Memory::new(64 * MIB);
        let mut first = memory.force(Use::Peers, 6 * MIB);
        let mut leaving = Box::pin(memory.charge(Use::Peers, 8 * MIB));
        let mut large = pin!(memory.charge(Use::Peers, 4 * MIB));
        assert!(poll(leaving.as_mut()).is_none() && poll(large.as_mut()).is_none());
        assert!(memory.try_charge(Use::Peers, 1).is_none(), "it would pass those that wait");
        drop(leaving);
        first.resize(4 * MIB);
        let large = poll(large).expect("it fits now");
        assert_eq!(memory.held(Use::Peers), first.bytes() + large.bytes());
    }
}
