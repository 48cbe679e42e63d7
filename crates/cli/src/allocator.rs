//! The binary's allocator: mimalloc for small blocks, and the C library's for the rest.
//!
//! Commits are many small blocks, made on one thread and freed on another, which mimalloc does
//! best. But it keeps pages for each thread, and with a hundred threads filling one cache of large
//! blocks that doubled a node's memory. A few shared arenas keep those within the budget.

#![expect(unsafe_code, reason = "an allocator is unsafe by nature")]

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

const SMALL: usize = 1024;

pub struct BySize;

/// Call this before any other thread starts.
pub fn share_arenas() {
    // SAFETY: it only sets a limit, and no other thread is allocating.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 4)
    };
}

// SAFETY: a block's size picks its allocator, and callers give the same size when they free it.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises pass on.
        unsafe {
            if layout.size() <= SMALL { MiMalloc.alloc(layout) } else { System.alloc(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the same size gave the block from the same allocator.
        unsafe {
            if layout.size() <= SMALL {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` makes a valid layout. A block that changes
        // allocator is copied, as far as both old and new reach, before the old one is freed.
        unsafe {
            match (layout.size() <= SMALL, size <= SMALL) {
                (true, true) => MiMalloc.realloc(block, layout, size),
                (false, false) => System.realloc(block, layout, size),
                _ => {
                    let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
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
