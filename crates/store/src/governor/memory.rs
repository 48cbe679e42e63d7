//! The one account of the memory that others can make this process hold.
//!
//! Each [`Use`] has a share of the budget, so that none can starve another. What is charged comes
//! out of the block cache, and is given back when its [`Charge`] is dropped.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_channel::oneshot;
use parking_lot::Mutex;

use crate::limits;

/// What memory is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Use {
    /// Commits that a server has taken and not yet answered.
    Commits,
    /// Entries on their way to or from peers.
    Peers,
    /// Reads, and their answers until those are sent.
    Readers,
    /// Changes that wait to be sent to watchers, and the chunks of dumps.
    Watchers,
    /// The keys that conditions and counters have lately read.
    Keys,
}

impl Use {
    const ALL: [Self; 5] = [Self::Commits, Self::Peers, Self::Readers, Self::Watchers, Self::Keys];

    /// Its share of `budget`. Even a tiny budget leaves room for ordinary traffic.
    fn share(self, budget: u64) -> u64 {
        match self {
            // With the most, the largest commit fits with as much again beside it.
            Self::Commits => (budget / 8).clamp(8 << 20, 2 * limits::COMMIT_BYTES as u64),
            Self::Keys => (budget / 32).max(256 << 10),
            Self::Peers => (budget / 8).max(4 << 20),
            Self::Readers | Self::Watchers => (budget / 16).max(4 << 20),
        }
    }
}

/// A store's memory account. Clones share it.
///
/// A use that holds nothing may take any one charge, so that the largest item always gets through.
/// It therefore holds at most its share or one item, plus what [`force`](Self::force) adds.
#[derive(Clone)]
pub struct Memory([Arc<Share>; Use::ALL.len()]);

struct Share {
    limit: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held: u64,
    /// Served in order, so that small charges cannot starve a large one.
    waiting: VecDeque<(u64, oneshot::Sender<Charge>)>,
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
        Self(Use::ALL.map(|it| Arc::new(Share { limit: it.share(budget), state: <_>::default() })))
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
        share.change(|state| state.waiting.push_back((bytes, sender)));
        receiver.await.expect("a share outlives those that wait for it")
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
        self.0[what as usize].state.lock().waiting.iter().any(|(_, sender)| !sender.is_canceled())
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
        state.held == 0 || state.held.saturating_add(bytes) <= self.limit
    }

    fn take(self: &Arc<Self>, state: &mut State, bytes: u64) -> Charge {
        state.held += bytes;
        Charge { share: self.clone(), bytes }
    }

    /// Changes the state, and then serves those whose charges now fit.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let (mut state, mut served) = (self.state.lock(), Vec::new());
        change(&mut state);
        while let Some((bytes, sender)) = state.waiting.front()
            && (sender.is_canceled() || self.fits(&state, *bytes))
        {
            let (bytes, sender) = state.waiting.pop_front().expect("it has a front");
            if !sender.is_canceled() {
                served.push((sender, self.take(&mut state, bytes)));
            }
        }
        // A charge that its waiter no longer wants is dropped here, which takes the lock.
        drop(state);
        served.into_iter().for_each(|(sender, charge)| drop(sender.send(charge)));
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
