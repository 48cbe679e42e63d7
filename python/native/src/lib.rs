//! `shardroot._native`: the Rust client's calls, with Python's values. `_native.pyi` has their types.
//!
//! No call waits. Each takes a [`Pending`], to which its answer comes. The client's thread never
//! touches Python, so it needs no GIL and may outlive the interpreter.

mod answers;
mod pending;
mod requests;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::{SigSet, SigmaskHow};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use shardroot_client::hosted::{Fault, Hosted, Unforked};
use shardroot_client::{Client, Config, Cursor, Error, Read, Scan, ShardId, Tls, TlsFiles, Watch};
use tokio::sync::Mutex;

use crate::answers::Reply;
use crate::pending::{Bell, Pending};

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Bell, Core, Feed, Pending};
}

/// A client of one partition.
#[pyclass(frozen)]
struct Core {
    hosted: Hosted,
}

/// A change feed. Dropping it closes its connection.
#[pyclass(frozen)]
struct Feed(Unforked<Arc<Mutex<Watch>>>);

#[derive(FromPyObject)]
struct Files {
    ca: PathBuf,
    cert: PathBuf,
    key: PathBuf,
}

impl Files {
    /// A file that cannot be opened is an `OSError`, and one that cannot be used a `ValueError`.
    fn load(self) -> PyResult<Tls> {
        let Self { ca, cert, key } = self;
        let readable = [&ca, &cert, &key].into_iter().try_for_each(|it| File::open(it).map(drop));
        Tls::load(TlsFiles { ca, cert, key }).map_err(|error| match readable {
            Ok(()) => PyValueError::new_err(error.to_string()),
            Err(cause) => io::Error::new(cause.kind(), error).into(),
        })
    }
}

#[pymethods]
impl Core {
    #[new]
    fn new(
        py: Python,
        addrs: Vec<String>,
        partition: Option<u32>,
        timeout: f64,
        tls: Option<Files>,
    ) -> PyResult<Self> {
        answers::classes(py)?;
        let tls = tls.map(|files| py.detach(|| without_signals(|| files.load()))?);
        let timeout = Duration::try_from_secs_f64(timeout.max(0.0)).unwrap_or(Duration::MAX);
        let config = Config { partition, timeout, tls: tls.transpose()?, ..Config::default() };
        let hosted =
            without_signals(|| Hosted::start(addrs, config))?.map_err(|error| match error {
                Error::Invalid(why) => PyValueError::new_err(why),
                error => PyOSError::new_err(error.to_string()),
            })?;
        Ok(Self { hosted })
    }

    fn partition(&self, partition: u32) -> Self {
        Self { hosted: self.hosted.partition(partition) }
    }

    fn commit(
        &self,
        pending: &Pending,
        commit: &Bound<PyAny>,
        identity: Option<&Bound<PyAny>>,
    ) -> PyResult<()> {
        let commit = requests::commit(commit, identity)?;
        pending.hold(self.hosted.commit(commit, pending.answerer(Reply::Receipt)));
        Ok(())
    }

    fn get(&self, pending: &Pending, shard: ShardId, key: requests::Data) {
        let get = move |client: Client| {
            let key = key.0.clone();
            async move { client.get(shard, key).await }
        };
        pending.hold(self.hosted.read(get, pending.answerer(Reply::Value)));
    }

    fn read(&self, pending: &Pending, reads: Vec<requests::Asked>) {
        let reads = Vec::from_iter(reads.into_iter().map(Read::from));
        let read = move |client: Client| {
            let reads = reads.clone();
            async move { client.read(reads).await }
        };
        pending.hold(self.hosted.read(read, pending.answerer(Reply::Reads)));
    }

    fn scan(&self, pending: &Pending, range: requests::Range) {
        let scan = Scan::from(range);
        let scan = move |client: Client| {
            let scan = scan.clone();
            async move { client.scan(scan).await }
        };
        pending.hold(self.hosted.read(scan, pending.answerer(Reply::Page)));
    }

    /// `now` is by Python's clock, which a program may have replaced.
    fn seq_at(&self, pending: &Pending, micros: u64, now: u64) {
        let system = || UNIX_EPOCH.elapsed().unwrap_or_default();
        let (now, then) = (UNIX_EPOCH + Duration::from_micros(now), system());
        let clock = move || now + system() - then;
        self.run(
            pending,
            Reply::Seq,
            |client| async move { client.seq_at_by(micros, clock).await },
        );
    }

    fn seq_older_than(&self, pending: &Pending, micros: u64) {
        let age = Duration::from_micros(micros);
        self.run(pending, Reply::Seq, |client| async move { client.seq_older_than(age).await });
    }

    fn info(&self, pending: &Pending) {
        self.run(pending, Reply::Leader, |client| async move { client.leader().await });
    }

    fn partitions(&self, pending: &Pending) {
        self.run(pending, Reply::Map, |client| async move { client.map().await });
    }

    fn watch(&self, py: Python, after: &str, shards: Vec<ShardId>) -> PyResult<Feed> {
        let why = || format!("{after:?} is no cursor: give a seq such as 0, or one from a feed");
        let after: Cursor = after.parse().map_err(|_| answers::error(py, Fault::Invalid(why())))?;
        let watch = self.hosted.client().watch(after, shards);
        Ok(Feed(Unforked::new(Arc::new(Mutex::new(watch)))))
    }

    fn next(&self, pending: &Pending, feed: &Feed) {
        let watch = feed.0.get().clone();
        self.run(pending, Reply::Changes, |_| async move { watch.lock().await.next().await });
    }

    fn close(&self, py: Python) {
        py.detach(|| self.hosted.close());
    }
}

impl Core {
    fn run<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        pending: &Pending,
        reply: fn(T) -> Reply,
        request: impl FnOnce(Client) -> F,
    ) {
        let request = request(self.hosted.client().clone());
        pending.hold(self.hosted.run(request, pending.answerer(reply)));
    }
}

/// Threads that `start` makes never take a signal, which is for the program's own to handle or await.
fn without_signals<T>(start: impl FnOnce() -> T) -> io::Result<T> {
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let started = start();
    before.thread_set_mask()?;
    Ok(started)
}
