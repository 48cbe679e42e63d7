//! A fetch does not wait once for each file, or for each part of one.
//!
//! A *wait* is a round trip, a sync, or a read that the page cache cannot answer. Each takes one
//! poll of the node's life, so the polls count the waits that do not overlap.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::pending;
use parking_lot::Mutex;
use shardroot_replication::life::{self, Exit, Fetching, Host, Line, Opening, Pins, Reader};
use shardroot_replication::{Member, Role, Status, TOP_GEAR};
use shardroot_sim::{CallKind, Fault, Machine, Survival, World};
use shardroot_store::disk::{Disk, File, Lock, Mode, PAGE, Space};
use shardroot_store::env::Env;
use shardroot_store::format::Dir;
use shardroot_store::observer::Observer;
use shardroot_store::{Bytes, Commit, Options, Result, ShardId, Store};

const SHARDS: u32 = 1024;
/// The writers make 32 rounds of syncs, and an install has about 25 of its own.
const MOST_WAITS: u32 = SHARDS / 6;

#[test]
fn small_files_are_read_and_synced_together() {
    let world = World::new(1);
    let source = world.machine();
    write(&source, 1).close().unwrap();
    assert_fetches_quickly(&source, &world.machine());
}

/// Its logs are gathered from the commit log, where each has parts in every stretch.
#[test]
fn a_source_that_lost_power_does_not_read_its_commit_log_again_for_each_shard() {
    let world = World::new(2);
    let source = world.machine();
    let _crashed = write(&source, 40);
    source.power_loss(Survival::Nothing);
    let _store = Store::open_in(source.process().env(), Options::default()).unwrap();
    assert_fetches_quickly(&source, &world.machine());
}

/// The first round finds that out, and a second has the logs gathered.
#[test]
fn logs_that_kept_their_length_and_lost_their_bytes_cost_one_more_round() {
    let world = World::new(5);
    let source = world.machine();
    let _running = write(&source, 2);
    for log in source.disk().names().into_iter().filter(|name| name.dir() == Dir::Logs) {
        source.disk().flip_bit(log.path(), 300, 0);
    }
    assert_fetches_quickly(&source, &world.machine());
}

#[test]
fn a_disk_below_its_floor_still_takes_many_shards_in_a_step() {
    let world = World::new(3);
    let (source, ours) = (world.machine(), world.machine());
    write(&source, 1).close().unwrap();
    ours.disk().write("other data", &vec![1; 150 << 20]);
    ours.disk().set_free(9 << 20);
    assert_fetches_quickly(&source, &ours);
}

#[test]
fn logs_that_a_node_has_only_in_its_own_commit_log_are_synced_together() {
    let world = World::new(4);
    let (source, ours) = (world.machine(), world.machine());
    let store = write(&source, 2);
    ours.swap_disk(source.disk().copy());
    store.close().unwrap();
    assert_fetches_quickly(&source, &ours);
}

/// A store whose commits each put a value in every shard. The log proves that they were returned.
fn write(machine: &Machine, commits: u32) -> Store {
    let options = Options { shards: Some(SHARDS), ..Options::creating() };
    let store = Store::open_in(machine.process().env(), options).unwrap();
    for key in 0..commits {
        let put = |commit: Commit, shard| commit.put(shard, key.to_string(), vec![7; 200]);
        store.commit((0..SHARDS).fold(Commit::new(), put)).unwrap();
    }
    store.commit(Commit::new().put(0, "last", "")).unwrap();
    store
}

fn assert_fetches_quickly(source: &Machine, ours: &Machine) {
    let (waits, process) = (Arc::new(Waits::default()), ours.process());
    let syncs = waits.clone();
    process.set_hook(move |call| {
        matches!(call.kind, CallKind::Sync | CallKind::SyncDir).then(|| syncs.add());
        Fault::None
    });
    let env = source.process().read_only_env();
    let cache = Arc::new(Cache { waits: waits.clone(), pages: Mutex::default() });
    let source = Env { disk: Arc::new(Cold(env.disk.clone(), cache.clone())), ..env };
    let host = Counting { source, cache, waits, pins: Pins::default(), is_installed: false.into() };

    let (env, fetching) = (process.env(), Fetching { rate: u64::MAX, request_bytes: 512 << 10 });
    let (mut life, mut polls) = (pin!(life::live(&host, &env, fetching)), 0);
    while life.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        polls += 1;
        host.waits.under_way.lock().clear();
    }
    assert!((SHARDS / 32..MOST_WAITS).contains(&polls), "{polls} waits, one after another");
    let head = |env| Observer::open_in(env, Default::default()).unwrap().snapshot().unwrap().head();
    assert_eq!(head(process.read_only_env()), head(host.source.clone()));
}

#[derive(Default)]
struct Waits {
    /// What the work in hand has waited for.
    owed: AtomicU32,
    /// Each ends before the next poll.
    under_way: Mutex<Vec<oneshot::Sender<()>>>,
}

impl Waits {
    fn add(&self) {
        self.owed.fetch_add(1, Relaxed);
    }

    async fn sit_out(&self) {
        for _ in 0..self.owed.swap(0, Relaxed) {
            let (end, ended) = oneshot::channel();
            self.under_way.lock().push(end);
            let _ = ended.await;
        }
    }
}

/// The world of a node that fetches once, and stops.
struct Counting {
    source: Env,
    cache: Arc<Cache>,
    pins: Pins,
    waits: Arc<Waits>,
    is_installed: Cell<bool>,
}

impl Host for Counting {
    type Line = Connection;

    async fn sleep(&self, span: Duration) {
        if span >= Duration::from_secs(1) {
            pending().await
        }
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let done = work();
        self.waits.sit_out().await;
        done
    }

    async fn stopping(&self) {
        pending().await
    }

    async fn drive(&self) -> Result<Exit> {
        let from = Member { id: 1, address: "source".into(), zone: String::new() };
        Ok(match self.is_installed.get() {
            true => Exit::Stopped,
            false => {
                Exit::Fetch { why: String::new(), from, damaged: Vec::new(), past: None, term: 1 }
            }
        })
    }

    async fn status(&self) -> Option<Status> {
        None
    }

    async fn peers(&self) -> Vec<Member> {
        Vec::new()
    }

    async fn connect(&self, _: &Member, opening: Opening) -> Result<(Connection, Bytes), String> {
        let status = Status {
            stands_by: false,
            region: None,
            saved_head: Default::default(),
            taken_over_at: None,
            awaited_off: Vec::new(),
            levels: Default::default(),
            awaits_copy: false,
            role: Role::Leader,
            term: 1,
            leader: None,
            unlisted: None,
            trusted: true,
            damaged: false,
            waiting: None,
            members: Vec::new(),
            changing: false,
            membership_index: 0,
            last_index: 0,
            last_term: 0,
            kept_in_era: 0,
            is_replaced: false,
            last_head: Default::default(),
            stall: None,
            saved_index: 0,
            gear: TOP_GEAR,
        };
        let (reader, offer) = self.pins.open(&self.source, &status, "ours", opening).unwrap();
        // The node has cached what a pin reads, and its next checkpoint evicts that.
        self.waits.owed.store(0, Relaxed);
        *self.cache.pages.lock() = Default::default();
        Ok((Connection(reader, self.waits.clone()), offer.into()))
    }

    fn show(&self, why: String) {
        assert_eq!(why, "", "the fetch failed");
    }

    fn show_progress(&self, _: String, _: u64) {}

    fn installed(&self, _: &[ShardId]) {
        self.is_installed.set(true);
    }
}

struct Connection(Reader, Arc<Waits>);

impl Line for Connection {
    async fn ask(&mut self, request: Bytes) -> Result<(Bytes, u32), String> {
        let bytes = self.0.read(&request).unwrap();
        self.1.add();
        self.1.sit_out().await;
        Ok((bytes.into(), TOP_GEAR))
    }
}

/// A page cache that starts empty. One wait brings in every page that has been asked for.
struct Cache {
    waits: Arc<Waits>,
    /// Those that are cached, and those that are on their way.
    pages: Mutex<[BTreeSet<(PathBuf, u64)>; 2]>,
}

/// A disk for reading, behind a [`Cache`].
struct Cold(Arc<dyn Disk>, Arc<Cache>);

struct ColdFile(Box<dyn File>, PathBuf, Arc<Cache>);

impl ColdFile {
    fn missing(&self, range: Range<u64>) -> Vec<(PathBuf, u64)> {
        let end = range.end.min(self.0.size().unwrap());
        let pages = (range.start / PAGE..end.div_ceil(PAGE)).map(|page| (self.1.clone(), page));
        pages.filter(|page| !self.2.pages.lock()[0].contains(page)).collect()
    }
}

macro_rules! unused {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $(_: $argument),*) -> io::Result<$result> {
            unreachable!("a source only reads")
        })*
    };
}

impl File for ColdFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let missing = self.missing(offset..offset + buffer.len() as u64);
        if !missing.is_empty() {
            self.2.waits.add();
            let [cached, coming] = &mut *self.2.pages.lock();
            cached.extend(std::mem::take(coming).into_iter().chain(missing));
        }
        self.0.read_at(buffer, offset)
    }

    fn read_resident(&self, buffer: &mut [u8], offset: u64) -> bool {
        self.missing(offset..offset + buffer.len() as u64).is_empty()
            && self.0.read_at(buffer, offset).unwrap() == buffer.len()
    }

    fn prefetch(&self, range: Range<u64>) {
        let missing = self.missing(range);
        self.2.pages.lock()[1].extend(missing);
    }

    fn uncache(&self) {
        self.2.pages.lock()[0].retain(|(path, _)| *path != self.1);
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool> {
        self.0.try_lock(lock, range)
    }

    fn exclusive_lock_start(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        self.0.exclusive_lock_start(range)
    }

    unused! {
        write_at(&[u8], u64) -> usize;
        sync() -> ();
        set_size(u64) -> ();
        punch(Range<u64>) -> ();
        allocate(u64) -> ();
    }
}

impl Disk for Cold {
    fn location(&self) -> &Path {
        self.0.location()
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        Ok(Box::new(ColdFile(self.0.open(path, mode)?, path.into(), self.1.clone())))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list(path)
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.0.size(path)
    }

    unused! {
        create_dir(&Path) -> ();
        rename(&Path, &Path) -> ();
        remove(&Path) -> ();
        sync_dir(&Path) -> ();
        space() -> Space;
    }
}
