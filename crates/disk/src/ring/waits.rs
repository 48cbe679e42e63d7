//! What a read calls from inside a ring. Off a ring, each of these gives `None`.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, ThreadId};

use bytes::Bytes;
use corosensei::Yielder;
use futures_channel::oneshot;

use super::queue::{Kind, Request, Window};
use crate::disk::Handle;
use crate::names::Name;

/// A read keeps its last few windows, since a scan takes from several runs in turn.
const WINDOWS: usize = 4;
/// A thread keeps so many buffers of up to this size for later reads.
const SPARE_BUFFERS: usize = 64;
const SPARE_BYTES: usize = 72 << 10;

/// The state of one read, on its own stack.
struct Inside<'a> {
    yielder: &'a Yielder<Option<Request>, Request>,
    /// Each with its file, and its offset there.
    windows: RefCell<Vec<(Name, u64, Bytes)>>,
}

/// A window that this thread has read. Its buffer is spare there once no slice of it is left.
struct Filled(Window, ThreadId);

thread_local! {
    /// The `Inside` of the read that is running, or null.
    static RUNNING: Cell<*const ()> = const { Cell::new(std::ptr::null()) };
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Runs `read`, on the stack that `yielder` belongs to.
pub(super) fn enter<T>(yielder: &Yielder<Option<Request>, Request>, read: impl FnOnce() -> T) -> T {
    let inside = Inside { yielder, windows: RefCell::default() };
    let outer = RUNNING.replace((&raw const inside).cast());
    assert!(outer.is_null(), "rings do not nest");
    read()
}

#[expect(
    unsafe_code,
    reason = "the way back to the ring would otherwise pass through every lookup"
)]
fn with_inside<T>(work: impl FnOnce(&Inside<'_>) -> Option<T>) -> Option<T> {
    // SAFETY: it is set only while its read runs: `suspend` and `drop` clear it. So the caller is
    // on that read's stack, above the `Inside`.
    work(unsafe { RUNNING.get().cast::<Inside<'_>>().as_ref() }?)
}

impl Inside<'_> {
    fn suspend(&self, request: Kind) -> Kind {
        let this = RUNNING.replace(std::ptr::null());
        let ended = self.yielder.suspend(Request(request));
        RUNNING.set(this);
        ended.expect("it is resumed with its request").0
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        RUNNING.set(std::ptr::null());
    }
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes()
    }
}

impl Drop for Filled {
    fn drop(&mut self) {
        let memory = std::mem::take(&mut self.0.memory);
        if memory.capacity() <= SPARE_BYTES && self.1 == thread::current().id() {
            let keep =
                |spare: &mut Vec<_>| spare.extend((spare.len() < SPARE_BUFFERS).then_some(memory));
            // The thread may be ending.
            let _ = SPARE.try_with(|spare| keep(&mut spare.borrow_mut()));
        }
    }
}

/// The bytes `wanted` of file `name`, if they came with others that this read asked for.
pub(crate) fn at_hand(name: Name, wanted: &Range<u64>) -> Option<Bytes> {
    with_inside(|inside| {
        inside.windows.borrow().iter().filter(|it| it.0 == name).find_map(|(_, offset, bytes)| {
            let (start, end) = (wanted.start.checked_sub(*offset)?, wanted.end - offset);
            (end <= bytes.len() as u64).then(|| bytes.slice(start as usize..end as usize))
        })
    })
}

/// Waits for `range` of `file`. As much as could be read is then [`at_hand`].
pub(crate) fn read(file: Arc<Handle>, range: Range<u64>) -> Option<()> {
    with_inside(|inside| {
        let memory = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
        let Kind::Read(file, window) = inside.suspend(Kind::Read(file, Window::new(range, memory)))
        else {
            unreachable!("a request comes back as what it was");
        };
        let mut windows = inside.windows.borrow_mut();
        if windows.len() == WINDOWS {
            windows.remove(0);
        }
        let (offset, filled) = (window.offset, Filled(window, thread::current().id()));
        windows.push((file.name(), offset, Bytes::from_owner(filled)));
        Some(())
    })
}

/// Waits for `work`, which runs on some other thread if the disk is a real one.
pub(crate) fn call<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    with_inside(|inside| {
        let (sender, mut receiver) = oneshot::channel();
        inside.suspend(Kind::Call(Some(Box::new(move || drop(sender.send(work()))))));
        receiver.try_recv().ok()?
    })
}
