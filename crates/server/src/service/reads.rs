//! Reads. Nearly all run on a read thread's ring. One that must load a log, that has a large answer
//! on the disk, or that meets an error runs again on a blocking thread.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardroot_groups::Translator;
use shardroot_store::{Error, Group, Read, Reads, Store, limits};
use shardroot_wire::{pb, repeated, status_of};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tonic::Status;

use super::Service;
use super::answerer::{Job, Lone};
use super::relay::{Copy, is_damage};

/// The most reads that may wait for the disk at once, each holding little memory. With what the
/// allocator keeps for a thread that is still about a megabyte, so a small budget has fewer.
const LIGHT_THREADS: RangeInclusive<usize> = 32..=128;
const MEMORY_PER_THREAD: u64 = 4 << 20;
/// So has a small machine, whose cores could not keep more of them busy.
const THREADS_PER_CORE: usize = 8;
/// The same for reads with large answers, which can be 32 MiB each.
const HEAVY_THREADS: usize = 4;
/// How long a read waits for a thread or a ring before it is turned away.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// The most entries in one request's scans. A tiny entry takes a hundred times its size in memory.
const SCAN_ENTRIES: usize = 1 << 20;

/// `None` if the read needs some slower way.
pub(super) type Found = Result<Option<Reads>, Status>;
pub(super) type Reply = oneshot::Sender<Found>;

/// Damage is left to the slowest way, which asks another copy.
pub(super) fn found(result: shardroot_store::Result<Option<Reads>>) -> Found {
    match result {
        Err(Error::Damaged { .. }) => Ok(None),
        found => found.map_err(status_of),
    }
}

pub(super) fn disk_is_behind() -> Status {
    Status::resource_exhausted("overloaded: the disk is behind on reads")
}

/// One permit for each thread that may be reading from disk.
pub(super) struct ColdThreads {
    light: Arc<Semaphore>,
    heavy: Arc<Semaphore>,
}

impl ColdThreads {
    pub fn new(memory: u64) -> Self {
        let cores = shardroot_store::env::cores();
        let light = ((memory / MEMORY_PER_THREAD) as usize).min(cores * THREADS_PER_CORE);
        let light = light.clamp(*LIGHT_THREADS.start(), *LIGHT_THREADS.end());
        let [light, heavy] = [light, HEAVY_THREADS].map(Semaphore::new).map(Arc::new);
        Self { light, heavy }
    }
}

impl Service {
    pub(super) async fn read(
        self: &Arc<Self>,
        header: Option<pb::Header>,
        asked: Vec<pb::Read>,
    ) -> Result<pb::ReadResponse, Status> {
        let (started, mut header, mut reads) =
            (Instant::now(), header.unwrap_or_default(), Vec::new());
        let group = header.group.take().map(Into::into);
        parse(asked, &mut reads)?;
        let store = self.for_stale_reads(&header).await?;
        let mut aimer = self.deeds.aimer(&store, self.staleness_for(&header));
        let store =
            aimer.aim(group, &mut reads)?.map(|at| aimer.handles.swap_remove(at)).unwrap_or(store);
        self.metrics.reads.inc();
        let reads = Arc::<[Read]>::from(reads);
        let answers = match self.read_soon(&store, &reads).await? {
            Some(answers) => answers,
            None => self.read_cold(store, reads, &header).await?,
        };
        self.metrics.read_seconds.observe(started.elapsed());
        Ok(answers.into())
    }

    async fn read_soon(&self, store: &Store, reads: &Arc<[Read]>) -> Found {
        // One get is less work than a change of thread.
        if let [Read::Get { .. }] = reads[..]
            && let Some(answers) = found(store.read_at_hand(reads))?
        {
            return Ok(Some(answers));
        } else if let Some(answers) = self.read_on_ring(store, reads).await? {
            return Ok(Some(answers));
        }
        let (store, reads) = (store.clone(), reads.clone());
        let large = |reply: Reply| move || drop(reply.send(found(store.read_cached(&reads))));
        self.on_read_thread(|reply| Job::Slow(Box::new(large(reply)))).await
    }

    pub(super) async fn read_on_ring(&self, store: &Store, reads: &Arc<[Read]>) -> Found {
        let (store, reads, since) = (store.clone(), reads.clone(), Instant::now());
        self.on_read_thread(|reply| Job::Lone(Lone { store, reads, reply, since })).await
    }

    async fn on_read_thread(&self, job: impl FnOnce(Reply) -> Job) -> Found {
        let (reply, found) = oneshot::channel();
        self.read_threads.submit(job(reply));
        found.await.map_err(|error| Status::internal(error.to_string()))?
    }

    /// Reads from the disk, or from another copy if this one is damaged.
    pub(super) async fn read_cold(
        &self,
        store: Store,
        reads: Arc<[Read]>,
        header: &pb::Header,
    ) -> Result<Reads, Status> {
        let read = async {
            self.read_disk(self.await_timers(store.clone(), Some(&reads)).await?, reads.clone())
                .await
        };
        match read.await {
            Err(damage) if is_damage(&damage) && self.may_relay(header) => {
                // Another copy takes no stored keys.
                let mut reads = reads.to_vec();
                let in_group = |tenure| Some(Group { tenure, ..Translator::unplace(&mut reads)? });
                let group = store.tenure().and_then(in_group).map(pb::Group::from);
                let ask = |mut copy: Copy, header: Option<pb::Header>| {
                    let header = header.map(|it| pb::Header { group: group.clone(), ..it });
                    let request = pb::ReadRequest { header, reads: repeated(reads.clone()) };
                    async move { copy.read(request).await }
                };
                Ok(self.relay(&store, damage, ask).await?.try_into()?)
            }
            read => read,
        }
    }

    /// Runs a `read` that holds little on one of the threads for those.
    pub(crate) async fn read_lightly<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        self.cold_threads.run(&self.cold_threads.light, read).await
    }

    /// How far behind this copy may be, if a read with this `header` need pass no barrier.
    pub(crate) fn staleness_for(&self, header: &pb::Header) -> Option<Duration> {
        let most = Duration::from_micros(header.max_stale_micros?);
        // With more, it has passed one.
        self.replica.staleness().filter(|_| !most.is_zero()).map(|it| it.min(most))
    }

    /// An answer that turns out to be large is dropped before it is built, and read again by one of
    /// a few threads.
    async fn read_disk(&self, store: Store, reads: Arc<[Read]>) -> Result<Reads, Status> {
        self.metrics.cold_reads.inc();
        let threads = &self.cold_threads;
        let first = (store.clone(), reads.clone());
        match threads.run(&threads.light, move || first.0.read_light(&first.1)).await? {
            Some(answers) => Ok(answers),
            None => threads.run(&threads.heavy, move || store.read(&reads)).await,
        }
    }
}

impl ColdThreads {
    async fn run<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        read: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let Ok(thread) = timeout(PATIENCE, permits.clone().acquire_owned()).await else {
            return Err(disk_is_behind());
        };
        super::blocking(move || (read(), thread).0).await
    }
}

/// Appends `asked` to `reads`, says where they are, and shares the largest answer's size among
/// their scans.
pub(super) fn parse(
    asked: impl IntoIterator<Item = pb::Read>,
    reads: &mut Vec<Read>,
) -> Result<Range<usize>, Status> {
    let start = reads.len();
    for read in asked {
        reads.push(read.try_into()?);
    }
    let added = &mut reads[start..];
    let scans = added.iter().filter(|read| matches!(read, Read::Scan(_))).count();
    for read in added {
        if let Read::Scan(scan) = read {
            scan.max_bytes = scan.max_bytes.min(limits::COMMIT_BYTES / scans);
            scan.limit = scan.limit.min(SCAN_ENTRIES / scans);
        }
    }
    Ok(start..reads.len())
}
