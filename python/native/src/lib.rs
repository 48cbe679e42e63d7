//! `shardroot._native`: the Rust client's calls, with Python's values. `_native.pyi` has their types.
//!
//! No call waits. Each takes a [`Pending`], under whose tag its answer comes to the [`Mailbox`]. The
//! client's thread never touches Python, so it needs no GIL and may outlive the interpreter.

mod answers;
mod mailbox;
mod requests;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use shardroot_client::hosted::{self, Fault, Hosted, Unforked};
use shardroot_client::{Client, Config, Cursor, Error, Read, Scan, ShardId, Tls, TlsFiles, Watch};
use tokio::sync::Mutex;

use crate::answers::Reply;
use crate::mailbox::Mailbox;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Core, Feed, Mailbox, Pending};
}

/// A client of one partition.
#[pyclass(frozen)]
struct Core {
    hosted: Hosted,
    mailbox: Mailbox,
}

/// One request, which is cancelled if an exception ends its `with` block.
///
/// A signal can raise between any two bytecodes. So this exists before its request, and no bytecode
/// runs between making the request and holding it, or in `__exit__`.
#[pyclass(frozen, generic)]
struct Pending {
    #[pyo3(get)]
    tag: u64,
    request: OnceLock<hosted::Pending>,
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
        mailbox: &Mailbox,
        addrs: Vec<String>,
        partition: Option<u32>,
        timeout: f64,
        tls: Option<Files>,
    ) -> PyResult<Self> {
        let tls = tls.map(|files| py.detach(|| files.load()));
        let timeout = Duration::try_from_secs_f64(timeout.max(0.0)).unwrap_or(Duration::MAX);
        let config = Config { partition, timeout, tls: tls.transpose()?, ..Config::default() };
        let hosted = Hosted::start(addrs, config).map_err(|error| match error {
            Error::Invalid(why) => PyValueError::new_err(why),
            error => PyOSError::new_err(error.to_string()),
        })?;
        Ok(Self { hosted, mailbox: mailbox.share() })
    }

    fn partition(&self, partition: u32) -> Self {
        Self { hosted: self.hosted.partition(partition), mailbox: self.mailbox.share() }
    }

    fn commit(
        &self,
        pending: &Pending,
        commit: &Bound<PyAny>,
        identity: Option<&Bound<PyAny>>,
    ) -> PyResult<()> {
        let commit = requests::commit(commit, identity)?;
        pending.hold(self.hosted.commit(commit, self.mailbox.slot(pending.tag, Reply::Receipt)));
        Ok(())
    }

    fn get(&self, pending: &Pending, shard: ShardId, key: requests::Data) {
        let get = move |client: Client| {
            let key = key.0.clone();
            async move { client.get(shard, key).await }
        };
        pending.hold(self.hosted.read(get, self.mailbox.slot(pending.tag, Reply::Value)));
    }

    fn read(&self, pending: &Pending, reads: Vec<requests::Asked>) {
        let reads = Vec::from_iter(reads.into_iter().map(Read::from));
        let read = move |client: Client| {
            let reads = reads.clone();
            async move { client.read(reads).await }
        };
        pending.hold(self.hosted.read(read, self.mailbox.slot(pending.tag, Reply::Reads)));
    }

    fn scan(&self, pending: &Pending, range: requests::Range) {
        let scan = Scan::from(range);
        let scan = move |client: Client| {
            let scan = scan.clone();
            async move { client.scan(scan).await }
        };
        pending.hold(self.hosted.read(scan, self.mailbox.slot(pending.tag, Reply::Page)));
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
        pending.hold(self.hosted.run(request, self.mailbox.slot(pending.tag, reply)));
    }
}

#[pymethods]
impl Pending {
    #[new]
    fn new(tag: u64) -> Self {
        Self { tag, request: OnceLock::new() }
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
    fn hold(&self, request: hosted::Pending) {
        assert!(self.request.set(request).is_ok(), "each request has its own `Pending`");
    }
}
