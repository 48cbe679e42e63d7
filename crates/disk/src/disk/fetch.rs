//! Reads a file from inside a [ring](crate::ring).

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use bytes::Bytes;
use quick_cache::sync::GuardResult;

use super::{Files, Handle, Mode};
use crate::names::Name;
use crate::ring::{self, Kit, Ring};

/// For [`Files::run_on_ring`]: the reads that one call has under way, how long it waits for all of
/// those before it resumes some, and how many idle rings are kept. To make and unmap one's stacks
/// costs a quarter as much as its reads, so as many stay as the allowance lets be full at once.
const AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_millis(1);
const IDLE_KITS: RangeInclusive<usize> = 4..=20;

/// How a cached descriptor reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// Through the kernel's cache.
    Buffered,
    /// Past it, if the file system allows that. Only a ring's buffers suit such reads.
    Direct,
}

impl Files {
    /// The bytes `wanted` of a file that never changes. The read is suspended while they come, with
    /// those that they are `among`, which later calls of the same read then find at hand.
    ///
    /// They are a slice of the whole request, so copy what is to be kept for long.
    ///
    /// It gives `None` off a ring, after any failure, and while descriptors are short.
    pub fn fetch(
        &self,
        name: Name,
        wanted: Range<u64>,
        among: Range<u64>,
        way: Way,
    ) -> Option<Bytes> {
        ring::at_hand(name, &wanted).or_else(|| {
            let all = among.start.min(wanted.start)..among.end.max(wanted.end);
            let others = self.fetching.fetch_add(1, Relaxed);
            let file = self.reader_on_ring(name, way, others);
            let read = file.and_then(|file| self.reads.during(|| ring::read(file, all)));
            self.fetching.fetch_sub(1, Relaxed);
            read?;
            ring::at_hand(name, &wanted)
        })
    }

    /// Runs `reads` on a ring until all have ended, and gives `each` their results as they do.
    pub fn run_on_ring<T: 'static>(
        &self,
        reads: impl IntoIterator<Item = impl FnOnce() -> T + 'static>,
        mut each: impl FnMut(T),
    ) {
        let kit = self.kits.lock().pop();
        let mut ring =
            Ring::new(kit.unwrap_or_else(|| Kit::new(self.disk().queue(false), AT_ONCE)));
        let (mut reads, mut done) = (reads.into_iter().peekable(), Vec::new());
        while reads.peek().is_some() || ring.waiting() > 0 {
            match reads.next_if(|_| ring.has_room() || ring.waiting() == 0) {
                Some(read) if ring.has_room() => done.extend(ring.start(read)),
                // There is no memory for a stack.
                Some(read) => done.push(read()),
                None => _ = ring.turn(PATIENCE, &mut done),
            }
            done.drain(..).for_each(&mut each);
        }
        let (full, mut kits) = (self.allowance.reads() as usize / AT_ONCE, self.kits.lock());
        if kits.len() < full.clamp(*IDLE_KITS.start(), *IDLE_KITS.end()) {
            kits.push(ring.into_kit());
        }
    }

    fn reader_on_ring(&self, name: Name, way: Way, others: u64) -> Option<Arc<Handle>> {
        if let Some(handle) = self.readers.get(&(name, way)) {
            return Some(handle);
        } else if !self.allowance.admits(others, |cached| self.readers.set_capacity(cached)) {
            return None;
        }
        let (disk, path, forgotten) = (self.disk(), name.path(), self.forgotten.load(SeqCst));
        let file = disk.open_resident(&path).or_else(|| {
            let disk = disk.clone();
            self.reads.during(|| ring::call(move || disk.open(&path, Mode::Read).ok()))?
        })?;
        if way == Way::Direct {
            file.bypass_cache();
        }
        let handle = Arc::new(self.handle(name, file));
        // A `forget` must not be undone. One that comes after the check takes the place away.
        if let GuardResult::Guard(place) =
            self.readers.get_value_or_guard(&(name, way), Some(Duration::ZERO))
            && self.forgotten.load(SeqCst) == forgotten
        {
            place.insert(handle.clone()).ok();
        }
        Some(handle)
    }
}
