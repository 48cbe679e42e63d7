//! What a suspended read waits for, and the way there.

use std::sync::Arc;
use std::time::Duration;

use crate::disk::{Handle, PAGE};
use crate::env::Job;

/// One thread's way to the device, for many requests at once.
pub trait Queue: Send {
    /// Takes a request, which need not start before the next [`reap`](Self::reap).
    fn push(&mut self, tag: usize, request: Request);
    /// Starts all that were pushed, waits up to `patience` for them, and gives back those that have
    /// ended. An `unpark` of the thread may cut the wait short.
    fn reap(&mut self, patience: Duration, ended: &mut Vec<(usize, Request)>);
}

/// What a suspended read waits for.
pub struct Request(pub(super) Kind);

pub(super) enum Kind {
    Read(Arc<Handle>, Window),
    /// Any other call that may wait for the device, until it has been made.
    Call(Option<Job>),
}

/// Whole pages of a file, at an address that suits a direct read.
pub(super) struct Window {
    pub offset: u64,
    /// How much has been read: less than was asked at the file's end, and nothing after an error.
    pub filled: usize,
    len: usize,
    pub memory: Vec<u8>,
}

impl Window {
    pub fn new(wanted: std::ops::Range<u64>, mut memory: Vec<u8>) -> Self {
        let offset = wanted.start / PAGE * PAGE;
        let len = (wanted.end.next_multiple_of(PAGE) - offset) as usize;
        memory.resize(memory.len().max(len + PAGE as usize), 0);
        Self { offset, filled: 0, len, memory }
    }

    fn start(&self) -> usize {
        self.memory.as_ptr().addr().wrapping_neg() % PAGE as usize
    }

    pub fn buffer(&mut self) -> &mut [u8] {
        let start = self.start();
        &mut self.memory[start..][..self.len]
    }

    /// What has been read.
    pub fn bytes(&self) -> &[u8] {
        &self.memory[self.start()..][..self.filled]
    }
}

impl Request {
    /// Carries it out on this thread, which waits for the device.
    pub fn perform(&mut self) {
        match &mut self.0 {
            Kind::Read(file, window) => {
                let offset = window.offset;
                window.filled = file.file().read_at(window.buffer(), offset).unwrap_or(0);
            }
            Kind::Call(job) => job.take().expect("it is performed once")(),
        }
    }
}

/// A queue with no threads, for a disk that is not the system's. It performs one request a turn,
/// from the middle, so that reads overtake one another.
#[derive(Default)]
pub(crate) struct InTurn(Vec<(usize, Request)>);

impl Queue for InTurn {
    fn push(&mut self, tag: usize, request: Request) {
        self.0.push((tag, request));
    }

    fn reap(&mut self, _patience: Duration, ended: &mut Vec<(usize, Request)>) {
        if !self.0.is_empty() {
            ended.push_mut(self.0.remove(self.0.len() / 2)).1.perform();
        }
    }
}
