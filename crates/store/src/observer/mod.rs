//! Reading a store's directory from another process, while its node runs or after it has gone.
//!
//! An observer writes nothing, needs only read access, and has no connection to the node. It shows
//! only roots that a commit returned, never goes backward, and says with each answer whether it is
//! within a second of the node. It starts no thread: each call does its own looking.
//!
//! ```no_run
//! use shardroot_store::observer::Observer;
//!
//! let observer = Observer::open("/var/lib/shardroot")?;
//! let found = observer.get(17, b"c/9/m/1")?;
//! if let Some(reason) = found.status.stale {
//!     eprintln!("seq {} may be old: {reason}", found.status.head.seq);
//! }
//! # Ok::<(), shardroot_store::Error>(())
//! ```

mod batches;
mod by_date;
mod feed;
mod follower;
mod landmark;
mod pace;
mod pin;
mod selection;
mod snapshot;
mod source;
mod status;
mod trees;
mod turns;
mod view;

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

pub use crate::log::changes_of;
pub use feed::{Change, Feed};
pub(crate) use pin::{look_again, pinned_through};
pub use selection::{Selected, Selection};
pub use shardroot_types::{Cursor, Origin};
pub use shardroot_types::{Sieve, Span};
pub use snapshot::Snapshot;
pub(crate) use source::OpenStore;
pub use status::{Observed, Stale, Status};
pub use turns::{TURN_BYTES, give_way};

use self::follower::{Follower, Sight};
use self::pin::{Pin, moved_on, not_kept};
use self::source::Context;
use self::view::View;
use crate::catalog::Info;
use crate::disk::Files;
use crate::env::Env;
use crate::{Answer, Error, Page, Read, Result, Scan, Seq, ShardId, Versioned, watermark};

/// A good pause between polls. It adds up to this much lag, and costs well under 1% of a core.
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// How often an answer is made again because making it took so long that it was stale. The first
/// try leaves the caches warm.
const TRIES_FOR_FRESH: usize = 3;

/// An observer's settings.
#[derive(Clone, Debug)]
pub struct ObserverOptions {
    /// Bytes for shards' recent logs, cached blocks and the feeds' batches, 256 MiB by default.
    /// Following roots takes none of it.
    pub memory: u64,
}

impl Default for ObserverOptions {
    fn default() -> Self {
        Self { memory: 256 << 20 }
    }
}

/// A store's directory, opened strictly read-only. Clones share their place and their caches.
#[derive(Clone)]
pub struct Observer(Arc<Vantage>);

struct Vantage {
    context: Context,
    info: Info,
    /// Made by the first read. Locked before `follower`.
    view: Mutex<Option<Arc<View>>>,
    follower: Mutex<Follower>,
}

/// Which root to pin, if the store has passed the last one returned.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Returned,
    InForce,
    Saved,
}

impl Observer {
    /// Opens the store in `dir`.
    pub fn open(dir: impl Into<PathBuf>) -> Result<Self> {
        Self::open_in(Env::os(dir), ObserverOptions::default())
    }

    /// Opens the store on `env`'s disk.
    pub fn open_in(env: Env, options: ObserverOptions) -> Result<Self> {
        Self::following(Context::new(env, &options))
    }

    /// Follows all that `store` saves. Its reads count among those of the store's `files`.
    pub(crate) fn within(
        store: Weak<dyn OpenStore>,
        env: Env,
        files: &Files,
        options: &ObserverOptions,
    ) -> Result<Self> {
        Self::following(
            Context { own: Some(store), ..Context::new(env, options) }.watched_by(files),
        )
    }

    fn following(context: Context) -> Result<Self> {
        // The usual failure is a lack of permission, and a bare "watermark" would not say where.
        let (follower, info) = Follower::open(context.clone()).map_err(|error| match error {
            Error::Io { file, source } => {
                Error::Io { file: context.env.disk.location().join(file), source }
            }
            error => error,
        })?;
        Ok(Self(Arc::new(Vantage {
            context,
            info,
            view: Mutex::default(),
            follower: Mutex::new(follower),
        })))
    }

    /// Which store this is. An observer never moves to another store or epoch.
    pub fn info(&self) -> Info {
        self.0.info
    }

    /// The partition that last served this store, if its label says.
    pub fn partition(&self) -> Option<u32> {
        Some(crate::format::Label::read(&self.0.context.files).ok()??.partition)
    }

    /// The last root that was returned, and whether that is fresh.
    pub fn poll(&self) -> Result<Status> {
        Ok(self.fresh_if_possible(|| Ok(((), self.sight()?)))?.status)
    }

    /// One key's value at the latest root.
    pub fn get(&self, shard: ShardId, key: &[u8]) -> Result<Observed<Option<Versioned>>> {
        let Observed { value, status } = self.read(&[get(shard, key)])?;
        Ok(Observed { value: only_value(value), status })
    }

    /// One page of a range at the latest root. For several pages at one root, take a
    /// [`snapshot`](Self::snapshot).
    pub fn scan(&self, scan: Scan) -> Result<Observed<Page>> {
        let Observed { value, status } = self.read(&[Read::Scan(scan)])?;
        Ok(Observed { value: only_page(value), status })
    }

    /// Any reads of any shards, all at the latest root.
    pub fn read(&self, reads: &[Read]) -> Result<Observed<Vec<Answer>>> {
        self.with_snapshot(|snapshot| Ok(snapshot.read(reads)?.answers))
    }

    /// Pins the latest root.
    ///
    /// Like any read, it fails with [`Error::Unavailable`] if the store has saved later commits that
    /// were never returned, and has since given up what they replaced.
    pub fn snapshot(&self) -> Result<Snapshot> {
        let Observed { value: mut snapshot, status } = self.with_snapshot(Ok)?;
        snapshot.status = status;
        Ok(snapshot)
    }

    /// Pins the files that the store relies on, to check them or to copy them to a peer. That is the
    /// latest root, or the last checkpoint's if that is later. So it may never have been returned.
    pub fn files_in_force(&self) -> Result<Snapshot> {
        self.pin_beyond(Reach::InForce)
    }

    /// Pins all that a live node has said it has saved, which may never have been returned. It is to
    /// a live node what [`Snapshot::durable`] is to a crashed one.
    pub fn all_saved(&self) -> Result<Snapshot> {
        self.pin_beyond(Reach::Saved)
    }

    /// The last commit that a live node says it has saved. `None` if no node says.
    pub fn saved_seq(&self) -> Result<Option<Seq>> {
        Ok(watermark::stamp(self.files())?.map(|(seq, _)| seq))
    }

    fn pin_beyond(&self, reach: Reach) -> Result<Snapshot> {
        let pinned = self.fresh_if_possible(|| self.look_again(|| self.pin(reach)))?;
        let Observed { value: mut snapshot, status } = pinned;
        if snapshot.head() == status.head {
            snapshot.status = status;
        }
        Ok(snapshot)
    }

    /// The commits after `from` that changed any of `shards`, or all of them if that is empty.
    pub fn feed(&self, from: Cursor, shards: &[ShardId]) -> Result<Feed> {
        self.sifted_feed(from, Sieve::of_shards(shards))
    }

    /// The same, for the operations that `sieve` keeps.
    pub fn sifted_feed(&self, from: Cursor, sieve: Sieve) -> Result<Feed> {
        Feed::of_observer(self.clone(), from, sieve)
    }

    /// The lowest `seq` that a feed can start after.
    pub fn history_start(&self) -> Result<Seq> {
        self.with_source(|source, head| source.history_start(head))
    }

    /// The last commit that is dated at or before `wall_micros`. For dates before history,
    /// a snapshot's [`Catalog::seq_at`](crate::catalog::Catalog::seq_at) has a close answer.
    ///
    /// A time that dates have gone back over is invalid, and the error names both places that fit it.
    pub fn seq_at(&self, wall_micros: u64) -> Result<Seq> {
        self.with_source(|source, head| source.seq_at(wall_micros, head))
    }

    fn files(&self) -> &Arc<Files> {
        &self.0.context.files
    }

    fn sight(&self) -> Result<Sight> {
        self.0.follower.lock().poll()
    }

    fn judge(&self, sight: &Sight) -> Status {
        sight.status(self.now())
    }

    fn now(&self) -> Duration {
        self.0.context.env.clock.monotonic()
    }

    fn fresh_if_possible<T>(
        &self,
        mut answer: impl FnMut() -> Result<(T, Sight)>,
    ) -> Result<Observed<T>> {
        let mut tries = 0;
        loop {
            let (value, sight) = answer()?;
            let mut status = self.judge(&sight);
            if status.stale == Some(Stale::Behind) {
                // The node may have returned nothing meanwhile.
                let later = self.sight()?;
                status = if later.head == sight.head { self.judge(&later) } else { status };
            }
            tries += 1;
            if status.stale != Some(Stale::Behind) || tries == TRIES_FOR_FRESH {
                return Ok(Observed { value, status });
            }
        }
    }

    fn with_source<T>(&self, read: impl Fn(&source::Source, Seq) -> Result<T>) -> Result<T> {
        self.look_again(|| {
            let sight = self.sight()?;
            read(&sight.source()?.0, sight.head.seq)
        })
    }

    fn with_snapshot<T>(&self, read: impl Fn(Snapshot) -> Result<T>) -> Result<Observed<T>> {
        self.fresh_if_possible(|| {
            self.look_again(|| {
                self.pin(Reach::Returned).and_then(|(it, sight)| Ok((read(it)?, sight)))
            })
        })
    }

    /// As [`look_again`], and damage counts only if the directory is found to hold the shown root
    /// still. A replica may have held it in records that were replaced, or whose sync had failed.
    fn look_again<T>(&self, mut look: impl FnMut() -> Result<T>) -> Result<T> {
        look_again(self.files(), || {
            look().inspect_err(|error| {
                if matches!(error, Error::Damaged { .. }) {
                    self.0.follower.lock().forget_trail();
                }
            })
        })
    }

    /// The pin comes first, so that the root is at or after the last that its manifest calls returned.
    fn pin(&self, reach: Reach) -> Result<(Snapshot, Sight)> {
        let mut kept = self.0.view.lock();
        let mut pin = Pin::newest(self.files())?;
        let sight = self.sight()?;
        let ((source, _), status) = (sight.source()?, self.judge(&sight));
        let saved = if reach == Reach::Saved { self.saved_seq()?.unwrap_or(0) } else { 0 };
        let old =
            kept.take().filter(|view| Arc::ptr_eq(&view.source, source) && saved <= sight.head.seq);
        // Whether a retry has returned a root after the one that is kept. Only history leads there.
        let mut is_late = false;
        let mut view = loop {
            if old.as_ref().is_some_and(|view| view.base.fingerprint == pin.fingerprint) {
                break old.expect("it has just been looked at");
            }
            let manifest = pin.manifest()?;
            let head = manifest.overview.position.head;
            if manifest.overview.returned().seq > sight.head.seq {
                // The manifest is ahead of the node's word, and itself proves a later return.
                self.0.follower.lock().forget_trail();
                return Err(moved_on());
            } else if head.seq.max(saved) <= sight.head.seq {
                break Arc::new(View::new(source.clone(), &pin, manifest, old.as_deref())?);
            } else if reach != Reach::Returned {
                let mut view = View::new(source.clone(), &pin, manifest, None)?;
                view.advance_to(saved)?;
                view.catalog.overview.note_returned(sight.head);
                let (head, view) = (view.head(), Arc::new(view));
                let stale = status.stale.or(Some(Stale::Silent));
                return Ok((Snapshot::new(pin, view, Status { head, stale })?, sight));
            }
            is_late = manifest.overview.returned() != sight.head;
            pin = Pin::kept_by(self.files(), &manifest)?;
        };
        if view.head() != sight.head {
            match Arc::make_mut(&mut view).advance(sight.head) {
                Err(Error::Damaged { .. }) if is_late => return Err(not_kept()),
                advanced => advanced?,
            }
        }
        if view.catalog.overview.last_returned.is_some() && self.0.context.own().is_none() {
            Arc::make_mut(&mut view).catalog.overview.note_returned(sight.head);
        }
        *kept = Some(view.clone());
        Ok((Snapshot::new(pin, view, status)?, sight))
    }
}

fn get(shard: ShardId, key: &[u8]) -> Read {
    Read::Get { shard, key: Bytes::copy_from_slice(key) }
}

fn only_value(mut answers: Vec<Answer>) -> Option<Versioned> {
    let Some(Answer::Value(value)) = answers.pop() else {
        unreachable!("a get is answered by a value")
    };
    value
}

fn only_page(mut answers: Vec<Answer>) -> Page {
    let Some(Answer::Page(page)) = answers.pop() else {
        unreachable!("a scan is answered by a page")
    };
    page
}
