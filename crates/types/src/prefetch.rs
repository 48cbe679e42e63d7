//! Asks the processor for memory that is about to be used.
//!
//! A batch touches hundreds of shards, whose state has mostly left the cache since they were last
//! written. Taken one at a time, each step to a shard's state waits for the one before. So the
//! pipeline takes each step for all of the shards first, and their misses overlap. Plain loads
//! would not do: they cannot overlap across the locks between them.

use std::sync::Arc;

/// The bytes that one prefetch brings in.
pub const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache, and does not wait for it.
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// As [`prefetch`], for the room in `vec` that its next `len` bytes would take.
pub fn prefetch_room(vec: &Vec<u8>, len: usize) {
    prefetch_bytes(vec.as_ptr_range().end, len.min(vec.capacity() - vec.len()));
}

/// As [`prefetch`], for the counts that a clone of `shared` changes. They lie just before its value.
pub fn prefetch_counts<T: ?Sized>(shared: &Arc<T>) {
    prefetch_line(Arc::as_ptr(shared).cast::<u8>().wrapping_sub(2 * size_of::<usize>()));
}

/// As [`prefetch`], for any addresses at all.
pub fn prefetch_bytes(start: *const u8, len: usize) {
    let skew = start.addr() % CACHE_LINE;
    for offset in (0..skew + len).step_by(CACHE_LINE) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the safe form is not stable yet")]
fn prefetch_line(line: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: it is a hint, which takes any address, and every x86-64 has it.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_line: *const u8) {}
