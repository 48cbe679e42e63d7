//! Answers on their way from the client's thread to Python.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use shardroot_client::hosted::{Fault, Unforked};

use crate::answers::{self, Reply};

/// Its descriptor is readable while it holds anything, so any event loop or thread can wait for it.
#[pyclass(frozen)]
pub struct Mailbox(Arc<Shared>);

/// The pipe holds one byte if there are letters, and otherwise none.
struct Shared {
    letters: Mutex<Vec<(u64, Result<Reply, Fault>)>>,
    /// A forked child may have closed these descriptors, and opened files under their numbers.
    pipe: Unforked<(PipeReader, PipeWriter)>,
}

#[pymethods]
impl Mailbox {
    #[new]
    fn new(py: Python) -> PyResult<Self> {
        answers::classes(py)?;
        Ok(Self(Arc::new(Shared { letters: Mutex::default(), pipe: Unforked::new(io::pipe()?) })))
    }

    fn fileno(&self) -> RawFd {
        self.0.pipe.get().0.as_raw_fd()
    }

    /// Each tag that has been answered, with its result or its exception.
    fn take<'py>(&self, py: Python<'py>) -> io::Result<Vec<(u64, Bound<'py, PyAny>)>> {
        let letters = {
            let mut letters = self.0.letters.lock();
            if !letters.is_empty() {
                (&self.0.pipe.get().0).read_exact(&mut [0])?;
            }
            std::mem::take(&mut *letters)
        };
        let open = |letter: Result<Reply, Fault>| {
            let value = letter.map_err(|it| answers::error(py, it)).and_then(|it| it.build(py));
            value.unwrap_or_else(|error| error.into_value(py).into_bound(py).into_any())
        };
        Ok(letters.into_iter().map(|(tag, letter)| (tag, open(letter))).collect())
    }

    /// Answers `tag` as closed.
    fn post_closed(&self, tag: u64) {
        self.0.post(tag, Err(Fault::Closed));
    }
}

impl Mailbox {
    pub fn share(&self) -> Self {
        Self(self.0.clone())
    }

    /// The callback that answers `tag`.
    pub fn slot<T>(
        &self,
        tag: u64,
        reply: fn(T) -> Reply,
    ) -> impl FnOnce(Result<T, Fault>) + use<T> {
        let shared = self.0.clone();
        move |result| shared.post(tag, result.map(reply))
    }
}

impl Shared {
    fn post(&self, tag: u64, letter: Result<Reply, Fault>) {
        let mut letters = self.letters.lock();
        letters.push((tag, letter));
        if letters.len() == 1 {
            (&self.pipe.get().1).write_all(&[0]).expect("the pipe is open and empty");
        }
    }
}
