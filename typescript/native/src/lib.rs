//! The Rust client's calls, with JavaScript's values. `src/native.ts` has their types.
//!
//! No call waits. Each has a tag, under which its answer comes to one mailbox. A bell then has the
//! event loop take all that are there, so a busy client crosses threads once for many answers.

mod answers;
mod data;
mod requests;
mod update;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use napi::bindgen_prelude::*;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;
use parking_lot::Mutex;
use shardroot_client::hosted::{self, Fault, Hosted, Pending, Places, Reply, Request};
use shardroot_client::{Config, Selection, Tls, TlsFiles};

use crate::answers::Letter;
use crate::data::Data;

/// It does not keep the process alive.
type Bell = ThreadsafeFunction<(), (), (), Status, false, true>;

struct Mailbox {
    letters: Mutex<Vec<(i64, std::result::Result<Reply, Fault>)>>,
    /// The requests whose letters have not been taken. Only the event loop's thread uses this.
    pending: Mutex<HashMap<i64, Pending>>,
    bell: Bell,
}

#[napi(object, object_to_js = false)]
pub struct Settings {
    pub addrs: Vec<String>,
    pub partition: Option<u32>,
    pub timeout_ms: f64,
    pub follower_reads: bool,
    pub max_stale_ms: Option<f64>,
    pub tls: Option<Files>,
}

#[napi(object, object_to_js = false)]
pub struct Files {
    pub ca: String,
    pub cert: String,
    pub key: String,
    pub crl: Option<String>,
}

/// A client of one partition.
#[napi]
pub struct Core {
    hosted: Hosted,
    mailbox: Arc<Mailbox>,
}

/// A change feed, until it is closed.
#[napi]
pub struct Feed(Option<hosted::Feed>);

#[napi]
impl Core {
    #[napi(constructor)]
    pub fn new(settings: Settings, bell: Bell) -> Result<Self> {
        let Settings { addrs, partition, timeout_ms, follower_reads, max_stale_ms, tls } = settings;
        let tls = tls.map(|Files { ca, cert, key, crl }| {
            let files = TlsFiles { ca: ca.into(), cert: cert.into(), key: key.into() };
            Tls::load_with_crl(files, crl.map(Into::into))
        });
        let span = |ms: f64| Duration::try_from_secs_f64(ms / 1e3).unwrap_or(Duration::MAX);
        let (timeout, max_stale) = (span(timeout_ms), max_stale_ms.map(span));
        let tls = tls.transpose()?;
        let config =
            Config { partition, timeout, follower_reads, max_stale, tls, ..Config::default() };
        let hosted =
            Hosted::start(addrs, config).map_err(|it| Error::from_reason(it.to_string()))?;
        let mailbox = Mailbox { letters: Mutex::default(), pending: Mutex::default(), bell };
        Ok(Self { hosted, mailbox: Arc::new(mailbox) })
    }

    #[napi]
    pub fn partition(&self, partition: u32) -> Self {
        Self { hosted: self.hosted.partition(partition), mailbox: self.mailbox.clone() }
    }

    #[napi]
    pub fn send(&self, tag: i64, group: Option<Data>, request: requests::Asked) {
        let mut places = Places::new(group.map(|it| it.0));
        let request = requests::request(request, &mut places);
        self.start(tag, places, request);
    }

    #[napi]
    pub fn watch(&self, after: String, shards: Vec<u32>, prefixes: Vec<Data>) -> Result<Feed> {
        let prefixes = prefixes.into_iter().map(|it| it.0).collect();
        Feed::new(self.hosted.watch(&after, Selection { shards, prefixes }))
    }

    #[napi]
    pub fn follow(
        &self,
        group: Option<Data>,
        lanes: Vec<Data>,
        after: Option<String>,
        snapshot: bool,
    ) -> Result<Feed> {
        let group = (group.map(|it| it.0), lanes.into_iter().map(|it| it.0).collect());
        Feed::new(self.hosted.follow(group, after.as_deref(), snapshot))
    }

    #[napi]
    pub fn mirror(
        &self,
        group: Option<Data>,
        lanes: Vec<Data>,
        after: Option<String>,
    ) -> Result<Feed> {
        let group = (group.map(|it| it.0), lanes.into_iter().map(|it| it.0).collect());
        Feed::new(self.hosted.mirror(group, after.as_deref()))
    }

    #[napi]
    pub fn next(&self, tag: i64, group: Option<Data>, feed: &Feed) {
        let feed = feed.0.clone().expect("its iterator has not ended");
        self.start(tag, Places::new(group.map(|it| it.0)), Request::Next(feed));
    }

    /// Its caller gets no answer, or must ignore it.
    #[napi]
    pub fn cancel(&self, tag: i64) {
        self.mailbox.pending.lock().remove(&tag).inspect(Pending::cancel);
    }

    /// The answers of this client and its siblings.
    #[napi]
    pub fn take(&self) -> Vec<Letter> {
        let (letters, mut pending) =
            (std::mem::take(&mut *self.mailbox.letters.lock()), self.mailbox.pending.lock());
        let wanted = letters.into_iter().filter(|(tag, _)| pending.remove(tag).is_some());
        wanted.map(|(tag, answer)| Letter::new(tag, answer)).collect()
    }

    #[napi]
    pub fn close(&self) {
        self.hosted.close();
    }

    fn start(&self, tag: i64, places: Places, request: Request) {
        // A commit's handle may hold its callback, and the mailbox holds that handle.
        let mailbox = Arc::downgrade(&self.mailbox);
        let pending = self.hosted.send(places, request, move |answer| {
            let Some(mailbox) = mailbox.upgrade() else { return };
            let mut letters = mailbox.letters.lock();
            letters.push((tag, answer));
            if letters.len() == 1 {
                mailbox.bell.call((), ThreadsafeFunctionCallMode::NonBlocking);
            }
        });
        self.mailbox.pending.lock().insert(tag, pending);
    }
}

#[napi]
impl Feed {
    fn new(feed: std::result::Result<hosted::Feed, Fault>) -> Result<Self> {
        Ok(Self(Some(feed.map_err(|it| Error::from_reason(answers::Failure::from(it).message))?)))
    }

    #[napi]
    pub fn close(&mut self) {
        self.0 = None;
    }
}
