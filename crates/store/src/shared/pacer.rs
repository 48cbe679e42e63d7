//! Cuts one job's work into slices, and rests between them for as long as the governor says.

use std::cell::Cell;
use std::time::Duration;

use super::Shared;
use crate::governor::{Backlog, Slice};

/// A slice ends once it has used this much of a core, or written this much. On one core, a commit
/// may wait for a slice at each thread that it crosses.
const SLICE_CPU: Duration = Duration::from_micros(400);
const SLICE_BYTES: u64 = 256 << 10;

/// A shorter rest would cost more than it gives. The debt stays, and lengthens the next.
const SHORTEST_REST: Duration = Duration::from_micros(100);

/// It measures the thread that made it. Hold no lock that commits need across a rest.
pub(crate) struct Pacer<'a> {
    shared: &'a Shared,
    backlog: Backlog,
    /// The job's own lag, if that is more than its backlog's.
    pub lag: Cell<f64>,
    /// When the slice began, by the clock and by the thread's use of the processor.
    began: Cell<(Duration, Duration)>,
    bytes: Cell<u64>,
    rested: Cell<Duration>,
}

impl Shared {
    pub fn pacer(&self, backlog: Backlog) -> Pacer<'_> {
        let began = Cell::new((self.now(), self.env.clock.thread_cpu()));
        let (lag, bytes, rested) = Default::default();
        Pacer { shared: self, backlog, lag, began, bytes, rested }
    }
}

impl Pacer<'_> {
    /// Notes that `bytes` more were written, and rests if that ends a slice. Call it every tenth of
    /// a millisecond or so.
    pub fn step(&self, bytes: u64) {
        self.bytes.set(self.bytes.get() + bytes);
        // The thread's own clock takes a system call, and cannot have gone further than the other.
        let may_be_over = self.shared.now().saturating_sub(self.began.get().0) >= SLICE_CPU;
        if self.bytes.get() >= SLICE_BYTES || (may_be_over && self.cpu() >= SLICE_CPU) {
            self.rest();
        }
    }

    /// Ends the slice, and rests.
    pub fn rest(&self) {
        let (shared, rest) = (self.shared, self.end_slice(0));
        if rest >= SHORTEST_REST && !shared.is_closing() {
            shared.env.scheduler.rest(rest);
            self.rested.set(self.rested.get() + rest);
        }
        self.began.set((shared.now(), shared.env.clock.thread_cpu()));
    }

    /// Ends a slice that also made `requests`, and gives the rest that the caller must take.
    pub fn end_slice(&self, requests: usize) -> Duration {
        let (began, cpu, bytes) = (self.began.get().0, self.cpu(), self.bytes.take());
        let slice = Slice { began, cpu, bytes, requests };
        self.shared.governor.rest(self.backlog, self.lag.get(), slice, self.shared.now())
    }

    /// How long it has rested in all.
    pub fn rested(&self) -> Duration {
        self.rested.get()
    }

    fn cpu(&self) -> Duration {
        self.shared.env.clock.thread_cpu().saturating_sub(self.began.get().1)
    }
}
