use std::future::pending;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use shardroot_store::disk::{Disk, File, Lock, Mode, OsDisk, Space};
use shardroot_store::env::Env;
use shardroot_store::ring::Queue;
use shardroot_store::{Commit, Options, Read, Scan};
use shardroot_wire::pb::{self, store_client::StoreClient};
use tempfile::TempDir;
use tokio::time::Instant;

use super::*;
use crate::cluster::{Member, Settings};
use crate::service::Service;
use crate::{Lone, Replica};

/// While it is shut, the reads and writes of tables do not return.
#[derive(Default)]
struct Gate {
    is_shut: AtomicBool,
    has_held: AtomicBool,
}

/// Has the store go by the test's paused time.
struct PausedClock(tokio::runtime::Handle, Instant);

impl shardroot_store::env::Clock for PausedClock {
    fn monotonic(&self) -> Duration {
        let _runtime = self.0.enter();
        self.1.elapsed()
    }

    fn wall_micros(&self) -> u64 {
        self.monotonic().as_micros() as u64
    }
}

impl Gate {
    fn pass(&self) {
        while self.is_shut.load(SeqCst) {
            self.has_held.store(true, SeqCst);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

struct Gated<T>(T, Arc<Gate>);

macro_rules! pass_on {
    ($($name:ident($($arg:ident: $kind:ty),*) -> $gives:ty;)*) => {
        $(fn $name(&self, $($arg: $kind),*) -> $gives { self.0.$name($($arg),*) })*
    };
}

impl Disk for Gated<OsDisk> {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let file = self.0.open(path, mode)?;
        Ok(if path.starts_with("tables") { Box::new(Gated(file, self.1.clone())) } else { file })
    }

    fn open_resident(&self, path: &Path) -> Option<Box<dyn File>> {
        self.open(path, Mode::Read).ok()
    }

    pass_on! {
        location() -> &Path;
        queue(is_bound: bool) -> Box<dyn Queue>;
        create_dir(path: &Path) -> io::Result<()>;
        list(path: &Path) -> io::Result<Vec<String>>;
        size(path: &Path) -> io::Result<u64>;
        rename(from: &Path, to: &Path) -> io::Result<()>;
        remove(path: &Path) -> io::Result<()>;
        sync_dir(path: &Path) -> io::Result<()>;
        space() -> io::Result<Space>;
    }
}

impl File for Gated<Box<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.1.pass();
        self.0.read_at(buffer, offset)
    }

    fn prefetch(&self, _: Range<u64>) {
        self.1.pass();
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.1.pass();
        self.0.write_at(bytes, offset)
    }

    pass_on! {
        sync() -> io::Result<()>;
        size() -> io::Result<u64>;
        set_size(size: u64) -> io::Result<()>;
        punch(range: Range<u64>) -> io::Result<()>;
        allocate(size: u64) -> io::Result<()>;
        uncache() -> ();
        try_lock(lock: Lock, range: Range<u64>) -> io::Result<bool>;
        exclusive_lock_start(range: Range<u64>) -> io::Result<Option<u64>>;
    }
}

/// A store with one key, in a table if `is_cold`, behind a gate that is shut.
struct Hanging {
    store: Store,
    gate: Arc<Gate>,
    _dir: TempDir,
}

impl Hanging {
    fn new(is_cold: bool) -> Self {
        let (dir, gate) = (tempfile::tempdir().unwrap(), Arc::<Gate>::default());
        let open = || {
            let env = Env::os_with(Arc::new(Gated(OsDisk::new(dir.path()), gate.clone())));
            let clock = Arc::new(PausedClock(tokio::runtime::Handle::current(), Instant::now()));
            Store::open_in(Env { clock, ..env }, Options { shards: Some(1), ..Options::creating() })
                .unwrap()
        };
        let mut store = open();
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        if is_cold {
            store.compact(None).and(store.close()).unwrap();
            store = open();
        }
        gate.is_shut.store(true, SeqCst);
        Self { store, gate, _dir: dir }
    }

    /// Once a call has hung, moves the paused clock on until `holds`, and says how far that was.
    async fn time_until(&self, mut holds: impl FnMut() -> bool) -> Duration {
        let began = std::time::Instant::now();
        while !self.gate.has_held.load(SeqCst) {
            assert!(began.elapsed().as_secs() < 60, "nothing reached the disk");
            tokio::task::yield_now().await;
        }
        let hung = Instant::now();
        while !holds() {
            assert!(hung.elapsed().as_secs() < 600, "it still waits");
            tokio::time::advance(POLL / 4).await;
        }
        hung.elapsed()
    }
}

impl Drop for Hanging {
    fn drop(&mut self) {
        self.gate.is_shut.store(false, SeqCst);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_replica_has_stalled_while_a_read_hangs() {
    for is_member in [false, true] {
        let hanging = Hanging::new(true);
        let store = hanging.store.clone();
        let replica: Arc<dyn Replica> = if is_member {
            let settings = Settings {
                cluster: None,
                advertise: String::new(),
                fetch_rate: 0,
                ..Settings::default()
            };
            let member =
                Arc::new(Member::alone(store.clone(), Options::default(), settings).unwrap());
            let running = member.clone();
            tokio::spawn(async move { running.run(pending()).await });
            member
        } else {
            Arc::new(Lone::new(store.clone()))
        };
        let read = std::thread::spawn(move || store.get(0, "k"));
        assert!(
            hanging.time_until(|| replica.standing().stall.is_some()).await >= DiskHealth::HUNG
        );
        hanging.gate.is_shut.store(false, SeqCst);
        read.join().unwrap().unwrap();
        hanging.time_until(|| replica.standing().stall.is_none()).await;
    }
}

/// The test and the node's network share one thread.
#[tokio::test]
async fn reads_of_a_table_that_hangs_hold_up_no_others() {
    let hanging = Hanging::new(true);
    let config = crate::Config { listen: "127.0.0.1:0".into(), ..Default::default() };
    let replica = Arc::new(Lone::new(hanging.store.clone()));
    let node = crate::Listener::bind(config).await.unwrap().serve(replica);
    let addr = node.addr().to_string();
    let client = shardroot_client::Client::new([&addr], Default::default()).unwrap();
    client.commit(Commit::new().put(0, "new", "warm")).await.unwrap();

    let cold = Read::Get { shard: 0, key: "k".into() };
    let mut rpc = StoreClient::new(shardroot_wire::dial(&addr, None).unwrap());
    let request = pb::ReadRequest { header: None, reads: vec![cold.clone().into()] };
    let alone = tokio::spawn(async move { rpc.read(request).await });
    while !hanging.gate.has_held.load(SeqCst) {
        tokio::task::yield_now().await;
    }
    // More than one ring has room for.
    let streamed = Vec::from_iter((0..200).map(|_| client.read(vec![cold.clone()])));
    for _ in 0..10 {
        assert_eq!(client.get(0, "new").await.unwrap().unwrap().value, "warm");
        let empty = Scan { end: Some("z".into()), ..Scan::prefix(0, "z") };
        assert!(client.scan(empty).await.unwrap().entries.is_empty());
    }
    assert!(!alone.is_finished());

    hanging.gate.is_shut.store(false, SeqCst);
    alone.await.unwrap().unwrap();
    let right = hanging.store.read(&[cold]).unwrap();
    for read in streamed {
        match read.await {
            Ok(found) => assert_eq!(found, right),
            Err(error) => assert!(error.to_string().contains("the disk is behind"), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_once_a_write_has_hung_though_nothing_else_is_written() {
    let hanging = Hanging::new(false);
    let replica = Arc::new(Lone::new(hanging.store.clone()));
    let mut rpc = StoreClient::new(
        Service::new(replica, None, Options::default().memory, crate::monitor::SLOW).routes(),
    );
    let request = pb::CompactRequest { purge: true, ..Default::default() };
    let purge = tokio::spawn(async move { rpc.compact(request).await });
    assert!(hanging.time_until(|| purge.is_finished()).await > 4 * DiskHealth::HUNG);
    assert_eq!(purge.await.unwrap().unwrap_err().code(), tonic::Code::Unavailable);
}
