//! Calls on their way. One whose caller has given up or died still arrives.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::fleet::{Call, Reply};
use shardroot_groups::{Fault, Fleet, Result};
use shardroot_sim::Timeline;
use shardroot_store::observer::Origin;

const TIMEOUT: Duration = Duration::from_secs(5);

pub type Slot = Rc<Cell<Option<Result<(Origin, Reply)>>>>;

/// By time, and then by a count.
type Queue = BTreeMap<(Duration, u64), Option<(u32, Call, Slot)>>;

#[derive(Clone)]
pub struct Network {
    pub world: Timeline,
    pub partitions: u32,
    /// One call in so many is late, and as many are doubled. With 0, none is.
    pub slow_one_in: Rc<Cell<u32>>,
    /// An entry with no call only wakes a task.
    pub queue: Rc<RefCell<Queue>>,
    pub rng: Rc<RefCell<Rng>>,
}

impl Network {
    fn push(&self, delay: Duration, call: Option<(u32, Call, Slot)>) -> Duration {
        let due = self.world.now() + delay;
        self.queue.borrow_mut().insert((due, self.random()), call);
        due
    }

    fn is_unlucky(&self) -> bool {
        self.slow_one_in.get() > 0 && self.rng.borrow_mut().u32(..self.slow_one_in.get()) == 0
    }

    fn delay(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.borrow_mut().f64().powi(2))
    }
}

/// The storm polls each task at each step, but a large `join_all` polls only those that were woken.
async fn until<T>(mut ready: impl FnMut() -> Option<T>) -> T {
    poll_fn(|context| {
        context.waker().wake_by_ref();
        ready().map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

impl Fleet for Network {
    /// So that copies of these small ranges differ in their shard counts.
    const SHARD_BYTES: u64 = 4000;

    fn level(&self) -> shardroot_store::Level {
        shardroot_store::Level::HIGHEST
    }

    async fn call(&self, partition: u32, call: Call) -> Result<(Origin, Reply)> {
        if self.is_unlucky() {
            self.push(self.delay(2 * TIMEOUT), Some((partition, call.clone(), Slot::default())));
        }
        let delay =
            self.delay(if self.is_unlucky() { 2 * TIMEOUT } else { Duration::from_millis(8) });
        let slot = Slot::default();
        self.push(delay, Some((partition, call, slot.clone())));
        if delay > TIMEOUT {
            self.sleep(TIMEOUT).await;
            return Err(Fault::Unavailable("no answer".into()));
        }
        let answer = until(|| slot.take()).await;
        // The caller is paused, and then acts on what it heard before.
        if self.is_unlucky() {
            self.sleep(self.delay(2 * TIMEOUT)).await;
        }
        answer
    }

    fn partitions(&self) -> Vec<u32> {
        (0..self.partitions).collect()
    }

    fn now(&self) -> Duration {
        self.world.now()
    }

    async fn sleep(&self, span: Duration) {
        let due = self.push(span, None);
        until(|| (self.now() >= due).then_some(())).await;
    }

    fn random(&self) -> u64 {
        self.rng.borrow_mut().u64(..)
    }
}
