//! `shardroot._native`: the Rust client's calls, with Python's values. `_native.pyi` has their types.
//!
//! No call waits. Each takes a [`Pending`], to which its answer comes. The client's thread never
//! touches Python, so it needs no GIL and may outlive the interpreter.

/// As PyO3's, which gives up the interpreter while it holds its lock. A fork could copy that lock held.
macro_rules! intern {
    ($py:expr, $text:expr) => {{
        static TEXT: std::sync::OnceLock<Py<pyo3::types::PyString>> = std::sync::OnceLock::new();
        TEXT.get_or_init(|| pyo3::types::PyString::intern($py, $text).unbind()).bind($py)
    }};
}

mod answers;
mod pending;
mod requests;
mod update;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::{SigSet, SigmaskHow};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use shardroot_client::hosted::{self, Hosted, Places, Query, Request};
use shardroot_client::{Bytes, Config, Error, Selection, ShardId, Tls, TlsFiles};

use crate::pending::{Bell, Pending};
use crate::update::Update;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Bell, Core, Feed, Pending, Update};
}

/// A client of one partition, or of one group.
#[pyclass(frozen)]
struct Core {
    hosted: Arc<Hosted>,
    group: Option<Bytes>,
}

/// A change feed. Dropping it ends its stream.
#[pyclass(frozen)]
struct Feed(hosted::Feed);

#[derive(FromPyObject)]
struct Files {
    ca: PathBuf,
    cert: PathBuf,
    key: PathBuf,
    crl: Option<PathBuf>,
}

impl Files {
    /// A file that cannot be opened is an `OSError`, and one that cannot be used a `ValueError`.
    fn load(self) -> PyResult<Tls> {
        let Self { ca, cert, key, crl } = self;
        let readable =
            [&ca, &cert, &key].into_iter().chain(&crl).try_for_each(|it| File::open(it).map(drop));
        Tls::load_with_crl(TlsFiles { ca, cert, key }, crl).map_err(|error| match readable {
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
        max_stale: Option<Duration>,
        parent: Option<&Core>,
    ) -> PyResult<Self> {
        answers::classes(py)?;
        let tls = tls.map(|files| py.detach(|| without_signals(|| files.load()))?);
        let timeout = Duration::try_from_secs_f64(timeout.max(0.0)).unwrap_or(Duration::MAX);
        let config =
            Config { partition, timeout, tls: tls.transpose()?, max_stale, ..Config::default() };
        let start = || match parent {
            Some(parent) => parent.hosted.start_in_child(config),
            None => Hosted::start(addrs, config),
        };
        let hosted = without_signals(start)?.map_err(|error| match error {
            Error::Invalid(why) => PyValueError::new_err(why),
            error => PyOSError::new_err(error.to_string()),
        })?;
        Ok(Self { hosted: hosted.into(), group: None })
    }

    fn partition(&self, partition: u32) -> Self {
        Self { hosted: self.hosted.partition(partition).into(), group: None }
    }

    fn group(&self, name: requests::Data) -> Self {
        Self { hosted: self.hosted.clone(), group: Some(name.0) }
    }

    fn commit(
        &self,
        pending: &Pending,
        commit: &Bound<PyAny>,
        identity: Option<&Bound<PyAny>>,
    ) -> PyResult<()> {
        let mut places = self.places();
        let commit = requests::commit(commit, identity, &mut places)?;
        pending.send(&self.hosted, places, Request::Commit(commit));
        Ok(())
    }

    fn conclude(
        &self,
        pending: &Pending,
        commit: &Bound<PyAny>,
        reads: usize,
        spent: f64,
    ) -> PyResult<()> {
        let mut places = self.places();
        let commit = requests::commit(commit, None, &mut places)?;
        let spent = Duration::try_from_secs_f64(spent).unwrap_or_default();
        let request = Request::Conclude(commit, reads, spent);
        pending.send(&self.hosted, places, request);
        Ok(())
    }

    fn entries(&self, pending: &Pending, range: requests::Range) {
        self.ask(pending, |places| Query::Entries(requests::scan(range, places)));
    }

    fn names(&self, pending: &Pending, prefix: requests::Data, cursor: requests::Data) {
        self.ask(pending, |_| Query::Names(prefix.0, cursor.0));
    }

    fn erase(&self, pending: &Pending) {
        pending.send(&self.hosted, self.places(), Request::Erase);
    }

    fn get(&self, pending: &Pending, place: requests::Where, key: requests::Data) {
        self.ask(pending, |places| Query::Get(places.number(place.0), key.0));
    }

    fn read(&self, pending: &Pending, reads: Vec<requests::Asked>) {
        let reads = reads.into_iter();
        self.ask(pending, |places| {
            Query::Read(reads.map(|it| requests::read(it, places)).collect())
        });
    }

    fn scan(&self, pending: &Pending, range: requests::Range) {
        self.ask(pending, |places| Query::Scan(requests::scan(range, places)));
    }

    fn seq_at(&self, pending: &Pending, micros: u64, now: u64) {
        pending.send(
            &self.hosted,
            self.places(),
            Request::SeqAt(micros, UNIX_EPOCH + Duration::from_micros(now)),
        );
    }

    fn seq_older_than(&self, pending: &Pending, micros: u64) {
        pending.send(
            &self.hosted,
            self.places(),
            Request::SeqOlderThan(Duration::from_micros(micros)),
        );
    }

    fn info(&self, pending: &Pending) {
        pending.send(&self.hosted, self.places(), Request::Leader);
    }

    fn identity(&self, pending: &Pending, client: requests::Data, number: u64) {
        pending.send(&self.hosted, self.places(), Request::Identity(client.0, number));
    }

    fn partitions(&self, pending: &Pending) {
        pending.send(&self.hosted, self.places(), Request::Partitions);
    }

    fn watch(
        &self,
        py: Python,
        after: &str,
        shards: Vec<ShardId>,
        prefixes: Vec<requests::Data>,
    ) -> PyResult<Feed> {
        let prefixes = prefixes.into_iter().map(|it| it.0).collect();
        let feed = self.hosted.watch(after, Selection { shards, prefixes });
        feed.map(Feed).map_err(|fault| answers::error(py, fault))
    }

    fn follow(
        &self,
        py: Python,
        after: Option<&str>,
        lanes: Vec<requests::Data>,
        snapshot: bool,
    ) -> PyResult<Feed> {
        let lanes = lanes.into_iter().map(|it| it.0).collect();
        let feed = self.hosted.follow((self.group.clone(), lanes), after, snapshot);
        feed.map(Feed).map_err(|fault| answers::error(py, fault))
    }

    fn mirror(
        &self,
        py: Python,
        after: Option<&str>,
        lanes: Vec<requests::Data>,
    ) -> PyResult<Feed> {
        let lanes = lanes.into_iter().map(|it| it.0).collect();
        let feed = self.hosted.mirror((self.group.clone(), lanes), after);
        feed.map(Feed).map_err(|fault| answers::error(py, fault))
    }

    fn next(&self, pending: &Pending, feed: &Feed) {
        pending.send(&self.hosted, self.places(), Request::Next(feed.0.clone()));
    }

    fn close(&self, py: Python) {
        py.detach(|| self.hosted.close());
    }
}

impl Core {
    fn places(&self) -> Places {
        Places::new(self.group.clone())
    }

    fn ask(&self, pending: &Pending, query: impl FnOnce(&mut Places) -> Query) {
        let mut places = self.places();
        let query = query(&mut places);
        pending.send(&self.hosted, places, Request::Query(query));
    }
}

/// Threads that `start` makes never take a signal, which is for the program's own to handle or await.
fn without_signals<T>(start: impl FnOnce() -> T) -> io::Result<T> {
    let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let started = start();
    before.thread_set_mask()?;
    Ok(started)
}
