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
use super::answer_room::{Attempt, Built, room_to_work, unreserved};
use super::answerer::{Job, Lone};
use super::relay::{Copy, is_damage};

/// The most reads that may wait for the disk at once, each holding little memory. With what the
/// allocator keeps for a thread that is still about a megabyte, so a small budget has fewer.
const LIGHT_THREADS: RangeInclusive<usize> = 32..=128;
const MEMORY_PER_THREAD: u64 = 4 << 20;
/// So has a small machine, whose cores could not keep more of them busy.
const THREADS_PER_CORE: usize = 8;
/// The same for reads that have large answers, or meet large blocks.
const HEAVY_THREADS: usize = 4;
/// How long a read waits for a thread or a ring before it is turned away.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// More reads than this would keep a read thread from its quick jobs for too long.
const RING_READS: usize = 1024;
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
        most: usize,
    ) -> Attempt {
        let (started, mut header, mut reads) =
            (Instant::now(), header.unwrap_or_default(), Vec::new());
        let group = header.group.take().map(Into::into);
        parse(asked, &mut reads)?;
        let store = self.for_stale_reads(&header).await?;
        let mut aimer = self.deeds.aimer(&store, self.staleness_for(&header));
        let store =
            aimer.aim(group, &mut reads)?.map(|at| aimer.handles.swap_remove(at)).unwrap_or(store);
        let built = self.read_placed(store, reads.into(), &header, most).await?;
        if built.is_some() {
            self.metrics.reads.inc();
            self.metrics.read_seconds.observe(started.elapsed());
        }
        Ok(built)
    }

    /// Tries each way in turn, from the quickest, and holds about `most` bytes at most.
    pub(super) async fn read_placed(
        &self,
        store: Store,
        reads: Arc<[Read]>,
        header: &pb::Header,
        most: usize,
    ) -> Attempt {
        if most > unreserved(store.memory()) {
            // The quicker ways have been tried.
            return self.read_cold(store, reads, header, most).await;
        }
        // One get is less work than a change of thread.
        if let [Read::Get { .. }] = reads[..]
            && let Some(answers) = found(store.read_at_hand(&reads))?
        {
            return Ok(Some(answers.into()));
        } else if reads.len() <= RING_READS
            && let Some(answers) = self.read_on_ring(&store, &reads).await?
        {
            return Ok(Some(answers.into()));
        }
        let own = (store.clone(), reads.clone());
        let cached = move || found(own.0.read_cached_up_to(&own.1, most));
        match self.on_slow_turn(cached).await?? {
            Some(answers) => Ok(Some(answers.into())),
            None => self.read_cold(store, reads, header, most).await,
        }
    }

    pub(super) async fn read_on_ring(&self, store: &Store, reads: &Arc<[Read]>) -> Found {
        let (store, reads, since) = (store.clone(), reads.clone(), Instant::now());
        self.on_read_thread(|reply| Job::Lone(Lone { store, reads, reply, since })).await?
    }

    /// Runs `work`, which may take long but waits for nothing, behind a read thread's quick jobs.
    pub(super) async fn on_slow_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        self.on_read_thread(|reply| Job::Slow(Box::new(move || drop(reply.send(work()))))).await
    }

    async fn on_read_thread<T>(
        &self,
        job: impl FnOnce(oneshot::Sender<T>) -> Job,
    ) -> Result<T, Status> {
        let (reply, done) = oneshot::channel();
        self.read_threads.submit(job(reply));
        done.await.map_err(|error| Status::internal(error.to_string()))
    }

    /// Reads from the disk, or from another copy if this one is damaged.
    pub(super) async fn read_cold(
        &self,
        store: Store,
        reads: Arc<[Read]>,
        header: &pb::Header,
        most: usize,
    ) -> Attempt {
        let read = async {
            let store = self.await_timers(store.clone(), Some(&reads)).await?;
            self.read_disk(store, reads.clone(), most).await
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
                Ok(Some(Reads::try_from(self.relay(&store, damage, ask).await?)?.into()))
            }
            read => read,
        }
    }

    /// Runs a `read` that holds little on one of the threads for those.
    pub(crate) async fn read_lightly<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let thread = timeout(PATIENCE, self.cold_threads.light.clone().acquire_owned()).await;
        let thread = thread.map_err(|_| disk_is_behind())?;
        super::blocking(move || (read(), thread).0).await
    }

    /// How far behind this copy may be, if a read with this `header` need pass no barrier.
    pub(crate) fn staleness_for(&self, header: &pb::Header) -> Option<Duration> {
        let most = Duration::from_micros(header.max_stale_micros?);
        // With more, it has passed one.
        self.replica.staleness().filter(|_| !most.is_zero()).map(|it| it.min(most))
    }

    /// An answer that turns out to be large is dropped before it is built, and read again by one of
    /// a few threads.
    async fn read_disk(&self, store: Store, reads: Arc<[Read]>, most: usize) -> Attempt {
        self.metrics.cold_reads.inc();
        let threads = &self.cold_threads;
        let first = (store.clone(), reads.clone());
        if let Some(answers) = self.read_lightly(move || first.0.read_light(&first.1)).await? {
            return Ok(Some(answers.into()));
        }
        let turn = async {
            (threads.heavy.clone().acquire_owned().await, room_to_work(store.memory()).await)
        };
        let (thread, room) = timeout(PATIENCE, turn).await.map_err(|_| disk_is_behind())?;
        super::blocking(move || {
            let found = (store.read_up_to(&reads, most), thread).0?;
            Ok(found.map(|reads| Built { reads, room: vec![room] }))
        })
        .await
    }
}

/// Appends `asked` to `reads`, says where they are, and shares the largest answer's size among
/// their scans.
pub(super) fn parse(
    asked: impl IntoIterator<Item = pb::Read>,
    reads: &mut Vec<Read>,
) -> Result<Range<usize>, Status> {
    let start = reads.len();
    let asked = asked.into_iter();
    reads.reserve(asked.size_hint().0);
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
