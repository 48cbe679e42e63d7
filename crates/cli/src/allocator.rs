//! The binary's allocator: mimalloc for small blocks, and the C library's for the rest.
//!
//! Commits are many small blocks, made on one thread and freed on another, which mimalloc does
//! best. But it keeps pages for each thread, and with a hundred threads filling one cache of large
//! blocks that doubled a node's memory. A few shared arenas keep those within the budget.
//!
//! An arena has a lock, and a thread that loses its core while holding it stops the others. Each
//! block that enters the cache pushes out one of about its size, so a few spare blocks of each size
//! keep most of that traffic away from the arenas.

#![expect(unsafe_code, reason = "an allocator is unsafe by nature")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use mimalloc::MiMalloc;

const SMALL: usize = 1024;

/// Blocks up to this size are rounded up to a multiple of `STEP`, and kept as spares: 4 MiB at most.
const MEDIUM: usize = 17 << 10;
const STEP: usize = 256;
/// What the C library aligns every block to.
const ALIGN: usize = 2 * size_of::<usize>();

#[repr(align(64))]
struct Spares([AtomicPtr<u8>; 8]);

static SPARES: [Spares; MEDIUM / STEP + 1] =
    [const { Spares([const { AtomicPtr::new(null_mut()) }; 8]) }; _];

/// Where blocks of one layout come from.
enum Source {
    Small,
    Medium(&'static Spares, Layout),
    Large,
}

pub struct BySize;

/// Call this before any other thread starts.
pub fn share_arenas() {
    // SAFETY: it only sets a limit, and no other thread is allocating.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 4)
    };
}

impl Source {
    fn of(layout: Layout) -> Self {
        if layout.size() <= SMALL {
            return Source::Small;
        }
        let class = layout.size().div_ceil(STEP);
        match (SPARES.get(class), Layout::from_size_align(class * STEP, ALIGN)) {
            (Some(spares), Ok(rounded)) if layout.align() <= ALIGN => {
                Source::Medium(spares, rounded)
            }
            _ => Source::Large,
        }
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

// SAFETY: a block's layout picks its source, and callers give the same layout when they free it.
// A spare has its class's rounded layout, and the swap gives it to one caller only.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises pass on.
        unsafe {
            match Source::of(layout) {
                Source::Small => MiMalloc.alloc(layout),
                Source::Medium(spares, size) => spares.take().unwrap_or_else(|| System.alloc(size)),
                Source::Large => System.alloc(layout),
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the same layout gave the block from the same source.
        unsafe {
            match Source::of(layout) {
                Source::Small => MiMalloc.dealloc(block, layout),
                Source::Medium(spares, _) if spares.keep(block) => {}
                Source::Medium(_, size) => System.dealloc(block, size),
                Source::Large => System.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` makes a valid layout. A block that changes
        // source is copied, as far as both old and new reach, before the old one is freed.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Source::of(layout), Source::of(wanted)) {
                (Source::Small, Source::Small) => MiMalloc.realloc(block, layout, size),
                (Source::Large, Source::Large) => System.realloc(block, layout, size),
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
