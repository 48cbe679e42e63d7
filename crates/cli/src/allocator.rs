//! The binary's allocator: mimalloc for small blocks, and the C library's for the rest.
//!
//! Commits are many small blocks, made on one thread and freed on another, which mimalloc does
//! best. But it keeps pages for each thread, and with a hundred threads filling one cache of large
//! blocks that doubled a node's memory. A few shared arenas keep those within the budget.
//!
//! An arena has a lock, and a thread that loses its core while holding it stops the others. Each
//! block that enters the cache pushes out one of about its size, so a few spare blocks of each size
//! keep most of that traffic away from the arenas.
//!
//! A block goes back to the arena that it came from, and the logs' chunks come from whichever thread
//! is committing. Each arena would grow to hold them all in its turn, so they have many spares.
//!
//! What mimalloc keeps after an overload is about 100 MiB whatever the budget. A large one can give
//! that up. With a small one, mimalloc gets only the tiniest blocks.

#![expect(unsafe_code, reason = "an allocator is unsafe by nature")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

use libmimalloc_sys::mi_any_heap_contains;
use mimalloc::MiMalloc;

const TINY: usize = 128;
const SMALL: usize = 1024;

const SMALL_BUDGET: u64 = 512 << 20;
/// Set for a small budget, and never cleared.
static IS_FRUGAL: AtomicBool = AtomicBool::new(false);

/// Blocks up to this size are rounded up to a multiple of `STEP`, and kept as spares: 4 MiB at most.
const MEDIUM: usize = 17 << 10;
const STEP: usize = 256;
/// What the C library aligns every block to.
const ALIGN: usize = 2 * size_of::<usize>();

/// The size of a chunk of a shard's log in memory.
const CHUNK: usize = 32 << 10;

#[repr(align(64))]
struct Slots<const COUNT: usize>([AtomicPtr<u8>; COUNT]);

static SPARES: [Slots<8>; MEDIUM / STEP + 1] = [const { Slots::new() }; _];
static SPARE_CHUNKS: Slots<512> = Slots::new();
/// How many of those the budget allows.
static CHUNK_SLOTS: AtomicUsize = AtomicUsize::new(0);

/// Free blocks of one size.
#[derive(Clone, Copy)]
struct Spares(&'static [AtomicPtr<u8>]);

/// Where a block comes from.
enum Source {
    Mimalloc,
    /// With the layout that they all have.
    Spares(Spares, Layout),
    System,
}

/// The global allocator.
pub struct BySize;

/// Call this before any other thread starts.
pub fn share_arenas() {
    // SAFETY: it only sets a limit, and no other thread is allocating.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
}

/// From now on, keeps spares to suit the store's `budget`, and trades some speed for memory if that
/// is small.
pub fn fit(budget: u64) {
    CHUNK_SLOTS.store(SPARE_CHUNKS.0.len().min(budget as usize / 12 / CHUNK), Relaxed);
    if budget < SMALL_BUDGET {
        IS_FRUGAL.store(true, Relaxed);
        // SAFETY: it only sets a limit, under the main arena's lock.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10)
        };
    }
}

impl Source {
    /// Where a new block comes from.
    fn of(layout: Layout) -> Self {
        Self::choose(layout, || false)
    }

    /// Where `block` came from, which may have been before [`fit`].
    fn of_block(block: *mut u8, layout: Layout) -> Self {
        // SAFETY: it takes any address.
        Self::choose(layout, || unsafe { mi_any_heap_contains(block.cast()) })
    }

    fn choose(layout: Layout, is_mimallocs: impl Fn() -> bool) -> Self {
        if layout.size() <= SMALL {
            let is_fast = layout.size() <= TINY || !IS_FRUGAL.load(Relaxed) || is_mimallocs();
            return if is_fast { Source::Mimalloc } else { Source::System };
        }
        let class = layout.size().div_ceil(STEP);
        let spares = match SPARES.get(class) {
            Some(slots) => Some(&slots.0[..]),
            None => (class == CHUNK / STEP).then(|| &SPARE_CHUNKS.0[..CHUNK_SLOTS.load(Relaxed)]),
        };
        match (spares, Layout::from_size_align(class * STEP, ALIGN)) {
            (Some(spares), Ok(rounded)) if layout.align() <= ALIGN => {
                Source::Spares(Spares(spares), rounded)
            }
            _ => Source::System,
        }
    }
}

impl<const COUNT: usize> Slots<COUNT> {
    const fn new() -> Self {
        Self([const { AtomicPtr::new(null_mut()) }; COUNT])
    }
}

impl Spares {
    fn take(&self) -> Option<*mut u8> {
        let full = self.0.iter().filter(|slot| !slot.load(Relaxed).is_null());
        full.map(|slot| slot.swap(null_mut(), Acquire)).find(|block| !block.is_null())
    }

    /// Says whether there was room for `block`.
    fn keep(&self, block: *mut u8) -> bool {
        let mut empty = self.0.iter().filter(|slot| slot.load(Relaxed).is_null());
        empty.any(|slot| slot.compare_exchange(null_mut(), block, Release, Relaxed).is_ok())
    }
}

// SAFETY: callers give a block's layout when they free it, which with its address tells its source.
// A spare has its class's rounded layout, and the swap gives it to one caller only.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises pass on.
        unsafe {
            match Source::of(layout) {
                Source::Mimalloc => MiMalloc.alloc(layout),
                Source::Spares(spares, size) => spares.take().unwrap_or_else(|| System.alloc(size)),
                Source::System => System.alloc(layout),
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block goes back to where it came from.
        unsafe {
            match Source::of_block(block, layout) {
                Source::Mimalloc => MiMalloc.dealloc(block, layout),
                Source::Spares(spares, _) if spares.keep(block) => {}
                Source::Spares(_, size) => System.dealloc(block, size),
                Source::System => System.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` makes a valid layout. A block that changes
        // source is copied, as far as both old and new reach, before the old one is freed.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Source::of_block(block, layout), Source::of(wanted)) {
                (Source::Mimalloc, Source::Mimalloc) => MiMalloc.realloc(block, layout, size),
                (Source::System, Source::System) => System.realloc(block, layout, size),
                _ => {
                    let new = self.alloc(wanted);
                    if !new.is_null() {
                        new.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_through_every_source_and_across_a_fit() {
        let sizes = [1, TINY, TINY + 1, SMALL, SMALL + 1, 4100, 4200, MEDIUM, MEDIUM + 1];
        let sizes = [&sizes[..], &[CHUNK - 1, CHUNK, CHUNK + 1, 1 << 20]].concat();
        let mut held = Vec::new();
        for budget in [SMALL_BUDGET, SMALL_BUDGET / 2] {
            fit(budget);
            for (mark, (size, align)) in
                sizes.iter().flat_map(|&it| [(it, 8), (it, 64)]).enumerate()
            {
                let layout = Layout::from_size_align(size, align).unwrap();
                for &new_size in &sizes {
                    // SAFETY: the size is not zero, and the block is as long as what is written.
                    unsafe {
                        let block = BySize.alloc(layout);
                        block.write_bytes(mark as u8, size);
                        held.push((block, layout, new_size, mark as u8));
                    }
                }
            }
        }
        for (block, layout, size, mark) in held {
            // SAFETY: each block is used with the layout that it has, and freed once.
            unsafe {
                let block = BySize.realloc(block, layout, size);
                assert!(block.addr().is_multiple_of(layout.align()));
                let kept = std::slice::from_raw_parts(block, size.min(layout.size()));
                assert!(kept.iter().all(|&byte| byte == mark), "{layout:?} to {size}");
                BySize.dealloc(block, Layout::from_size_align(size, layout.align()).unwrap());
            }
        }
    }
}
