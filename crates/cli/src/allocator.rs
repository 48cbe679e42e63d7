//! The binary's allocator: mimalloc for small blocks, and the C library's for the rest.
//!
//! Commits are many small blocks, made on one thread and freed on another, which mimalloc does
//! best. But it keeps pages for each thread, and with a hundred threads filling one cache of large
//! blocks that would double a node's memory. So those share one arena, where what the logs free on
//! one thread can serve the cache on another.
//!
//! Their sizes are rounded up to a few classes. Otherwise the arena fills with slivers of every
//! size, which serve nothing and must all be searched. A few spare blocks of each class keep most
//! calls away from the arena's lock.
//!
//! What mimalloc keeps after an overload is about 100 MiB whatever the budget. A large one can give
//! that up. With a small one, mimalloc gets nothing: even for the tiniest blocks it kept 80 MiB. Small
//! blocks then have spares of their own, in `small_spares`.

#![expect(unsafe_code, reason = "an allocator is unsafe by nature")]

#[path = "huge_pages.rs"]
mod huge_pages;
#[path = "small_spares.rs"]
mod small_spares;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};

use libmimalloc_sys::mi_any_heap_contains;
use mimalloc::MiMalloc;

use self::small_spares::{Class, SmallSpares, core};

const SMALL: usize = 1024;

const SMALL_BUDGET: u64 = 512 << 20;
/// A smaller one has no slack for the pages that are touched ahead.
const LARGE_BUDGET: u64 = 2 << 30;
/// Set for a small budget, and never cleared.
static IS_FRUGAL: AtomicBool = AtomicBool::new(false);

/// A larger block and the C library's header together take a multiple of this.
const STEP: usize = 512;
const HEADER: usize = size_of::<usize>();
/// What the C library aligns every block to.
const ALIGN: usize = 2 * HEADER;

/// By class, up to a chunk of a shard's log in memory: 8.4 MiB at most.
static SPARES: [Spares; 66] = [const { Spares([const { AtomicPtr::new(null_mut()) }; _]) }; _];

static SMALL_SPARES: SmallSpares = SmallSpares::new();

/// Free blocks of one size.
#[repr(align(64))]
struct Spares([AtomicPtr<u8>; 8]);

/// Where a block comes from.
enum Source {
    Mimalloc,
    /// The C library, through [`SMALL_SPARES`].
    Small(Layout, Class),
    /// With the layout that it is asked for.
    System(Layout, Option<&'static Spares>),
}

/// The global allocator.
pub struct BySize;

/// Call this before any other thread starts.
pub fn share_arena() {
    // SAFETY: it only sets a limit, and no other thread is allocating.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1)
    };
}

/// From now on, trades some speed for memory if the store's `budget` is small, and the other way
/// round if it is large.
pub fn fit(budget: u64) {
    if budget >= LARGE_BUDGET {
        huge_pages::start();
    }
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
        let is_small = layout.size() <= SMALL;
        if is_small && (!IS_FRUGAL.load(Relaxed) || is_mimallocs()) {
            return Source::Mimalloc;
        }
        if is_small && layout.align() <= ALIGN {
            let class = Class::of(layout.size());
            // SAFETY: the size is small, and the alignment is a power of two.
            let rounded = unsafe { Layout::from_size_align_unchecked(class.size(), ALIGN) };
            return Source::Small(rounded, class);
        }
        let class = (layout.size() + HEADER).div_ceil(STEP);
        match Layout::from_size_align(class * STEP - HEADER, ALIGN) {
            Ok(rounded) if layout.align() <= ALIGN => Source::System(rounded, SPARES.get(class)),
            _ => Source::System(layout, None),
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

// SAFETY: callers give a block's layout when they free it, which with its address tells its source.
// A spare has its class's rounded layout, and the swap gives it to one caller only.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises pass on.
        unsafe {
            match Source::of(layout) {
                Source::Mimalloc => MiMalloc.alloc(layout),
                Source::Small(layout, class) => {
                    SMALL_SPARES.take(core(), class).unwrap_or_else(|| System.alloc(layout))
                }
                Source::System(layout, spares) => {
                    spares.and_then(Spares::take).unwrap_or_else(|| {
                        let block = System.alloc(layout);
                        huge_pages::note(block);
                        block
                    })
                }
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block goes back to where it came from.
        unsafe {
            match Source::of_block(block, layout) {
                Source::Mimalloc => MiMalloc.dealloc(block, layout),
                Source::System(_, Some(spares)) if spares.keep(block) => {}
                Source::Small(_, class) if SMALL_SPARES.keep(core(), class, block) => {}
                Source::System(layout, _) | Source::Small(layout, _) => {
                    System.dealloc(block, layout)
                }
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
                (Source::System(old, _), Source::System(new, _))
                | (Source::Small(old, _), Source::Small(new, _))
                    if old == new =>
                {
                    block
                }
                (Source::System(old, None), Source::System(new, None))
                    if old.align() == new.align() =>
                {
                    System.realloc(block, old, new.size())
                }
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
        let sizes = [1, 128, SMALL, SMALL + 1, 4100, 4200, 1 << 20];
        let largest_spare = (SPARES.len() - 1) * STEP - HEADER;
        let sizes = [&sizes[..], &[largest_spare, largest_spare + 1]].concat();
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
