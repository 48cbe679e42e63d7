//! Keeps the C library's heap on huge pages, each of which is cleared before it is needed.
//!
//! A large node's logs and cached blocks are gigabytes. On small pages, each 4 KiB of those costs a
//! fault as it fills, most reads of it walk the page tables, and a killed node takes a second to give
//! it back. But whoever first touches a huge page waits for up to 7 ms. So the heap grows in long
//! steps, and a thread of its own touches each step at once: journal/storage/huge-pages.md.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};

const HUGE: usize = 2 << 20;

/// The heap grows by this much, which is resident before the store spends it.
const STEP: usize = 32 << 20;

/// The end of the heap when the thread last looked. Blocks far beyond it are mapped by themselves.
static END: AtomicUsize = AtomicUsize::new(0);
const NEAR: usize = 16 << 30;

static TOUCHER: OnceLock<Thread> = OnceLock::new();

/// Starts that thread, unless the operator has turned huge pages off.
pub fn start() {
    let touch = || thread::Builder::new().name("huge-pages".into()).spawn(follow_growth);
    if TOUCHER.get().is_none()
        && allow()
        && let Ok(toucher) = touch()
    {
        // SAFETY: they only set limits. The first ends the library's own tuning of the other two,
        // which get about the values that they would have reached.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_TOP_PAD, STEP as i32);
            libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 3 * STEP as i32);
        }
        END.store(heap_end(), Relaxed);
        TOUCHER.get_or_init(|| toucher.thread().clone());
    }
}

/// Hears where the C library has put a block. It allocates nothing.
#[inline]
pub fn note(block: *mut u8) {
    if block.addr().wrapping_sub(END.load(Relaxed)) < NEAR {
        TOUCHER.get().inspect(|toucher| toucher.unpark());
    }
}

/// mimalloc has turned huge pages off for the process. This allows only those that are asked for.
fn allow() -> bool {
    let mode = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    let [is_off, unless_asked]: [libc::c_ulong; 2] = match mode {
        Ok(mode) if mode.contains("[madvise]") => [0, 0],
        // From Linux 6.18.
        Ok(mode) if mode.contains("[always]") => [1, 2],
        _ => return false,
    };
    let none: libc::c_ulong = 0;
    // SAFETY: neither takes a pointer.
    cfg!(target_env = "gnu")
        && unsafe {
            libc::sysconf(libc::_SC_PAGESIZE) == 4 << 10
                && libc::prctl(libc::PR_SET_THP_DISABLE, is_off, unless_asked, none, none) == 0
        }
}

fn heap_end() -> usize {
    // SAFETY: with 0 it changes nothing.
    unsafe { libc::sbrk(0) }.addr()
}

fn follow_growth() {
    loop {
        thread::park();
        let end = heap_end();
        // The page in which the heap used to end is in use, and has small pages.
        let start = END.swap(end, Relaxed).next_multiple_of(HUGE);
        if start < end {
            advise(start, end - start, libc::MADV_HUGEPAGE);
            for page in (start..end / HUGE * HUGE).step_by(HUGE) {
                advise(page, HUGE, libc::MADV_POPULATE_WRITE);
            }
        }
    }
}

/// If it fails, as after a trim or before Linux 5.14, the node is only slower.
fn advise(start: usize, len: usize, advice: libc::c_int) {
    // SAFETY: neither advice changes a byte, whatever has become of that part of the heap.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(start), len, advice) };
}
