//! Answers on their way from the client's thread to Python.
//!
//! An answer goes to its own request, and its own caller makes Python's values of it. So whatever
//! holds up one caller, such as a finalizer or a signal's handler, keeps no other from its answer.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::prelude::*;
use shardroot_client::hosted::{self, Fault, Hosted, Places, Reply, Request, Unforked};

use crate::answers;

/// A signal does not wake a parked thread, so its handler runs up to this much later.
const PARK: Duration = Duration::from_millis(20);

/// One request, which is cancelled if an exception ends its `with` block.
///
/// A signal can raise between any two bytecodes. So this exists before its request, and no bytecode
/// runs between making the request and holding it, or in `__exit__`.
#[pyclass(frozen, generic)]
pub struct Pending {
    request: OnceLock<hosted::Pending>,
    slot: Arc<Slot>,
}

struct Slot {
    answer: Mutex<Option<Result<Reply, Fault>>>,
    /// Apart from the lock, which a fork can copy while it is held.
    is_answered: AtomicBool,
    caller: Caller,
}

enum Caller {
    Thread(Thread),
    Tag(Arc<Rung>, u64),
}

/// Wakes callers that share a thread. Its descriptor is readable while it holds any tag.
#[pyclass(frozen)]
pub struct Bell(Arc<Rung>);

/// The pipe holds one byte if there are tags, and otherwise none.
struct Rung {
    tags: Mutex<Vec<u64>>,
    /// A forked child may have closed these descriptors, and opened files under their numbers.
    pipe: Unforked<(PipeReader, PipeWriter)>,
}

#[pymethods]
impl Pending {
    /// Its answer rings `bell` with `tag`. With no bell it wakes this thread.
    #[new]
    #[pyo3(signature = (bell = None, tag = 0))]
    fn new(bell: Option<&Bell>, tag: u64) -> Self {
        let caller = match bell {
            Some(bell) => Caller::Tag(bell.0.clone(), tag),
            None => Caller::Thread(thread::current()),
        };
        let slot = Slot { answer: Mutex::default(), is_answered: AtomicBool::new(false), caller };
        Self { request: OnceLock::new(), slot: Arc::new(slot) }
    }

    fn is_answered(&self) -> bool {
        self.slot.is_answered.load(Ordering::Acquire)
    }

    /// Waits a short while for the answer, and says whether it has come.
    fn park(&self, py: Python) -> bool {
        // A request in a signal's handler may have used up this one's wake-up.
        if !self.is_answered() {
            py.detach(|| thread::park_timeout(PARK));
        }
        self.is_answered()
    }

    /// Returns or raises the answer, once.
    fn outcome<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let answer = self.slot.answer.lock().take().expect("its caller has waited for it");
        answers::build(py, answer.map_err(|fault| answers::error(py, fault))?)
    }

    fn cancel(&self) {
        if let Some(request) = self.request.get() {
            request.cancel();
        }
    }

    fn __enter__(&self) {}

    fn __exit__(&self, kind: &Bound<PyAny>, _error: &Bound<PyAny>, _traceback: &Bound<PyAny>) {
        if !kind.is_none() {
            self.cancel();
        }
    }
}

impl Pending {
    pub fn send(&self, hosted: &Hosted, places: Places, request: Request) {
        let slot = self.slot.clone();
        let request = hosted.send(places, request, move |answer| {
            *slot.answer.lock() = Some(answer);
            slot.is_answered.store(true, Ordering::Release);
            match &slot.caller {
                Caller::Thread(thread) => thread.unpark(),
                Caller::Tag(rung, tag) => rung.ring(*tag),
            }
        });
        assert!(self.request.set(request).is_ok(), "each request has its own `Pending`");
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(Rung { tags: Mutex::default(), pipe: Unforked::new(io::pipe()?) })))
    }

    fn fileno(&self) -> RawFd {
        self.0.pipe.get().0.as_raw_fd()
    }

    fn ring(&self, tag: u64) {
        self.0.ring(tag);
    }

    /// The tags that have rung since the last call.
    fn take(&self) -> io::Result<Vec<u64>> {
        let mut tags = self.0.tags.lock();
        if !tags.is_empty() {
            (&self.0.pipe.get().0).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut *tags))
    }
}

impl Rung {
    fn ring(&self, tag: u64) {
        let mut tags = self.tags.lock();
        tags.push(tag);
        if tags.len() == 1 {
            (&self.pipe.get().1).write_all(&[0]).expect("the pipe is open and empty");
        }
    }
}
