//! Free small blocks of the C library's, kept by core, for a budget too small for mimalloc.
//!
//! The library caches seven blocks of a size for each thread, and takes its arena's one lock for any
//! more. A commit's blocks are made on one thread and freed on another, so nearly all of them met that
//! lock, and more cores only lengthened its queue: journal/storage/allocator.md.
//!
//! Here blocks pass from core to core in chains, through a depot. Unlike a cache for each thread, this
//! does not grow with their number: it holds at most 8 MiB on [`CORES`] cores, and as much in the depots.
//! Nothing waits. A caller that finds a lock taken goes to the library.

use std::ptr::null_mut;
use std::sync::Mutex;

use super::{ALIGN, HEADER, SMALL};

const CLASSES: usize = (SMALL + HEADER).div_ceil(ALIGN) + 1;
/// Further cores share.
const CORES: usize = 32;
const CHAIN_BYTES: usize = 2 << 10;
const DEPOT_BYTES: usize = 128 << 10;

/// What a free block holds.
struct Free {
    next: *mut Free,
    /// In a depot, the first block of a chain has the next chain.
    next_chain: *mut Free,
}

/// A stack of free blocks, or of whole chains of them.
#[derive(Clone, Copy)]
struct Chain {
    first: *mut Free,
    len: usize,
}

// SAFETY: a chain owns its blocks, which any thread may use.
unsafe impl Send for Chain {}

const EMPTY: Chain = Chain { first: null_mut(), len: 0 };

#[repr(align(64))]
struct Apart<T>(Mutex<T>);

pub struct SmallSpares {
    /// By class: the chain in use, and one that is whole or empty. With only the first, a thread that
    /// takes and frees a few blocks in turn could go to the depot each time.
    cores: [Apart<[[Chain; 2]; CLASSES]>; CORES],
    depots: [Apart<Chain>; CLASSES],
}

/// Blocks that take the same room in the C library's heap.
#[derive(Clone, Copy)]
pub struct Class(usize);

impl Class {
    pub fn of(size: usize) -> Self {
        Self((size.max(size_of::<Free>()) + HEADER).div_ceil(ALIGN))
    }

    /// What each block of it is allocated with.
    pub fn size(self) -> usize {
        self.0 * ALIGN - HEADER
    }

    fn chain_len(self) -> usize {
        (CHAIN_BYTES / ALIGN / self.0).max(2)
    }
}

/// The core that runs this thread, or lately did.
pub fn core() -> usize {
    // SAFETY: it takes no argument.
    unsafe { libc::sched_getcpu() as usize }
}

impl SmallSpares {
    pub const fn new() -> Self {
        Self {
            cores: [const { Apart(Mutex::new([[EMPTY; 2]; CLASSES])) }; CORES],
            depots: [const { Apart(Mutex::new(EMPTY)) }; CLASSES],
        }
    }

    pub fn take(&self, core: usize, class: Class) -> Option<*mut u8> {
        let mut own = self.cores[core % CORES].0.try_lock().ok()?;
        let [used, other] = &mut own[class.0];
        if used.len == 0 {
            *used = match other.len {
                0 => self.take_chain(class)?,
                _ => std::mem::replace(other, EMPTY),
            };
        }
        let block = used.first;
        // SAFETY: the chain is not empty, and `keep` wrote this block's link.
        *used = Chain { first: unsafe { (*block).next }, len: used.len - 1 };
        Some(block.cast())
    }

    /// Says whether there was room for `block`.
    ///
    /// # Safety
    /// `block` is of `class`, and the caller gives it up if so.
    pub unsafe fn keep(&self, core: usize, class: Class, block: *mut u8) -> bool {
        let Ok(mut own) = self.cores[core % CORES].0.try_lock() else { return false };
        let [used, other] = &mut own[class.0];
        if used.len == class.chain_len() {
            if other.len > 0 && !self.keep_chain(class, *other) {
                return false;
            }
            *other = std::mem::replace(used, EMPTY);
        }
        // SAFETY: every class has the room and the alignment for it.
        unsafe { block.cast::<Free>().write(Free { next: used.first, next_chain: null_mut() }) };
        *used = Chain { first: block.cast(), len: used.len + 1 };
        true
    }

    fn take_chain(&self, class: Class) -> Option<Chain> {
        let mut depot = self.depots[class.0].0.try_lock().ok().filter(|depot| depot.len > 0)?;
        let first = depot.first;
        // SAFETY: the depot is not empty, and `keep_chain` wrote this chain's link.
        *depot = Chain { first: unsafe { (*first).next_chain }, len: depot.len - 1 };
        Some(Chain { first, len: class.chain_len() })
    }

    fn keep_chain(&self, class: Class, whole: Chain) -> bool {
        let has_room = |depot: &Chain| depot.len < DEPOT_BYTES / CHAIN_BYTES;
        let depot = self.depots[class.0].0.try_lock().ok();
        let Some(mut depot) = depot.filter(|depot| has_room(depot)) else { return false };
        // SAFETY: a whole chain has a first block, which it owns.
        unsafe { (*whole.first).next_chain = depot.first };
        *depot = Chain { first: whole.first, len: depot.len + 1 };
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn what_one_core_frees_serves_another_once_and_only_so_much_is_kept() {
        for size in [1, 40, 250, SMALL] {
            let (spares, class) = (SmallSpares::new(), Class::of(size));
            assert!(class.size() >= size);
            let mut heap = vec![0u128; 2 * DEPOT_BYTES / size_of::<u128>()];
            let blocks = heap.chunks_exact_mut(class.0).map(|it| it.as_mut_ptr().cast::<u8>());
            // SAFETY: the blocks are apart, large enough, and used for nothing else.
            let kept =
                BTreeSet::from_iter(blocks.filter(|&it| unsafe { spares.keep(0, class, it) }));
            assert_eq!(kept.len(), (DEPOT_BYTES / CHAIN_BYTES + 2) * class.chain_len());

            let drain = |core| Vec::from_iter(std::iter::from_fn(|| spares.take(core, class)));
            let (passed, left) = (drain(1), drain(0));
            assert_eq!(left.len(), 2 * class.chain_len());
            assert_eq!(passed.len() + left.len(), kept.len());
            assert_eq!(BTreeSet::from_iter(passed.into_iter().chain(left)), kept);
        }
    }
}
