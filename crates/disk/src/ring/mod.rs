//! Reads that suspend while they wait for the disk, so that one thread keeps many under way.
//!
//! Each read runs on a small stack of its own, as plain blocking code. Where it would wait, it
//! leaves a request in its thread's [`Queue`] and is suspended, and the thread goes on with the next.
//! The requests then reach the device together, which costs a fifth of sending each alone.
//!
//! So code that may run on a ring must hold no lock while it reads a file. A ring judges nothing:
//! after any failure the caller reads again in the ordinary way, which tells damage from bad luck.

#[cfg(test)]
mod forbid;
mod helpers;
mod os;
mod queue;
mod waits;

use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};

pub(crate) use os::OsQueue;
pub(crate) use queue::InTurn;
pub use queue::{Queue, Request};
pub(crate) use waits::{at_hand, call, read};

/// Only the pages that a read touches take memory: about a tenth of this.
const STACK_BYTES: usize = 256 << 10;

type Task<T> = Coroutine<Option<Request>, Request, T, DefaultStack>;

/// One thread's reads, each of which ends with a `T`. It must be idle when it is dropped.
pub struct Ring<T> {
    kit: Kit,
    /// By the tags of their requests.
    suspended: Vec<Option<Task<T>>>,
    free_tags: Vec<usize>,
    ended: Vec<(usize, Request)>,
}

/// What an idle ring keeps.
pub struct Kit {
    queue: Box<dyn Queue>,
    stacks: Vec<DefaultStack>,
    most: usize,
}

impl Kit {
    /// For at most so many reads at once.
    pub fn new(queue: Box<dyn Queue>, most: usize) -> Self {
        Self { queue, stacks: Vec::new(), most }
    }
}

impl<T: 'static> Ring<T> {
    /// An idle one.
    pub fn new(kit: Kit) -> Self {
        Self { kit, suspended: Vec::new(), free_tags: Vec::new(), ended: Vec::new() }
    }

    /// Its parts, which another thread may use.
    pub fn into_kit(self) -> Kit {
        assert_eq!(self.waiting(), 0, "the kernel may still write to their buffers");
        self.kit
    }

    /// How many reads are suspended.
    pub fn waiting(&self) -> usize {
        self.suspended.len() - self.free_tags.len()
    }

    /// Whether another read may start.
    pub fn has_room(&mut self) -> bool {
        if self.kit.stacks.is_empty() && self.waiting() < self.kit.most {
            self.kit.stacks.extend(DefaultStack::new(STACK_BYTES));
        }
        !self.kit.stacks.is_empty()
    }

    /// Runs `read` until it ends or must wait. In that case a later [`turn`](Self::turn) gives its
    /// result. It needs [room](Self::has_room).
    pub fn start(&mut self, read: impl FnOnce() -> T + 'static) -> Option<T> {
        let stack = self.kit.stacks.pop().expect("the caller has asked for room");
        self.run(Coroutine::with_stack(stack, |yielder, _| waits::enter(yielder, read)), None)
    }

    /// Sends off the requests that have gathered, and waits up to `patience` for all of them. It
    /// resumes the reads whose requests have ended, adds the results to `done`, and says if any was resumed.
    pub fn turn(&mut self, patience: Duration, done: &mut Vec<T>) -> bool {
        let mut ended = std::mem::take(&mut self.ended);
        self.kit.queue.reap(patience, &mut ended);
        let has_moved = !ended.is_empty();
        for (tag, request) in ended.drain(..) {
            let task = self.suspended[tag].take().expect("a request ends once");
            self.free_tags.push(tag);
            done.extend(self.run(task, Some(request)));
        }
        self.ended = ended;
        has_moved
    }

    fn run(&mut self, mut task: Task<T>, ended: Option<Request>) -> Option<T> {
        match task.resume(ended) {
            CoroutineResult::Return(result) => {
                self.kit.stacks.push(task.into_stack());
                Some(result)
            }
            CoroutineResult::Yield(request) => {
                let tag = self.free_tags.pop().unwrap_or_else(|| {
                    self.suspended.push(None);
                    self.suspended.len() - 1
                });
                self.suspended[tag] = Some(task);
                self.kit.queue.push(tag, request);
                None
            }
        }
    }
}

#[cfg(test)]
mod tests;
