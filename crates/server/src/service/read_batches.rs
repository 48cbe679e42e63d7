//! Gathers the reads of all of a thread's streams into rounds, each of which has one barrier.
//!
//! A barrier covers what was saved before it was asked for, so a round takes no reads after that. It
//! is a wait for other nodes, so a round does not wait for the one before to start its own.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardroot_store::{Bytes, Seq, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::{EncodedQueries, split_read_batch};
use tokio::time::sleep;
use tonic::Status;

use super::Service;
use super::admit::{STALE_POLL, Scene};
use super::replies::{HELD_BYTES, Outlet};
use crate::runtimes::{DESK_NUMBERS, desk_number};

/// The most queries in a group.
const GROUP_QUERIES: usize = 64;
/// A thread that waits for this many barriers of its own asks for no more than one in each tick.
const BARRIERS: usize = 8;

/// From this many reads a second, a node that is also committing counts as busy.
const BUSY_READS_PER_S: f64 = 16_000.0;
/// A message of this size is worth a barrier of its own.
const LARGE: usize = 16 << 10;
/// The timer's step.
const TICK: Duration = Duration::from_millis(1);

/// The queries of one message.
pub(super) struct Batch {
    pub outlet: Arc<Outlet>,
    header: pb::Header,
    pub groups: Vec<EncodedQueries>,
    /// When it came, and when its round asked for a barrier.
    pub since: Instant,
    pub asked: Instant,
    /// See [`Service::staleness_for`].
    pub staleness: Option<Duration>,
    /// What it has of [`Outlet::unanswered`].
    room: usize,
}

/// One for each thread.
#[derive(Default)]
pub(super) struct Gatherers([Padded; DESK_NUMBERS]);

#[derive(Default)]
#[repr(align(128))]
struct Padded(Mutex<Gatherer>);

#[derive(Default)]
struct Gatherer {
    /// Those of the next round, whose task has been spawned if there are any.
    batches: Vec<Batch>,
    /// The same for those whose barriers have passed.
    passed: Vec<Batch>,
    /// The rounds that wait for barriers of their own.
    waiting: usize,
    progress: Option<Progress>,
    /// Whether a round has ever waited less than a [`TICK`].
    is_near: bool,
    /// Whether the last round found a barrier coming.
    has_joined: bool,
}

/// How far the node had come when a thread last looked.
#[derive(Clone, Copy)]
struct Progress {
    at: Instant,
    reads: u64,
    seq: Seq,
    /// Whether it was busy from the look before until then.
    is_busy: bool,
}

impl Batch {
    /// Waits until the stream has room for it.
    pub async fn new(message: Bytes, since: Instant, outlet: &Arc<Outlet>) -> Result<Self, Status> {
        let mut groups = Vec::with_capacity(1);
        let header = split_read_batch(&message, GROUP_QUERIES, &mut groups)?;
        let room = (message.len() + size_of::<Self>()).min(HELD_BYTES);
        outlet.unanswered.acquire_many(room as u32).await.expect("it is never closed").forget();
        Ok(Self {
            outlet: outlet.clone(),
            header,
            groups,
            since,
            asked: since,
            staleness: None,
            room,
        })
    }

    pub fn count(&self) -> usize {
        self.groups.iter().map(EncodedQueries::count).sum()
    }

    pub fn bytes(&self) -> usize {
        self.groups.iter().map(EncodedQueries::bytes).sum()
    }

    fn may_be_stale(&self) -> bool {
        self.header.max_stale_micros.is_some()
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.outlet.unanswered.add_permits(self.room);
    }
}

impl Service {
    /// Has `batch` answered from a store that shows all that was saved before it came.
    ///
    /// A barrier, a change of thread and a reply cost the same for one query as for many, and all
    /// run on threads that commits need. A long round trip spaces them out by itself. On a busy
    /// node with none, a round joins a barrier that is coming anyway. Failing that, it first waits for
    /// the timer's next tick.
    pub(super) fn gather(self: &Arc<Self>, batch: Batch) {
        let desk = desk_number();
        let mut gatherer = self.gatherers.0[desk].0.lock();
        if gatherer.batches.is_empty() {
            let progress = self.progress(gatherer.progress, batch.since);
            gatherer.progress = Some(progress);
            let may_wait = gatherer.is_near && progress.is_busy && batch.bytes() < LARGE;
            let waits = (may_wait && !gatherer.has_joined) || gatherer.waiting >= BARRIERS;
            // It runs behind the thread's other tasks that are ready, and so has their reads too.
            tokio::spawn(self.clone().round(desk, may_wait, waits));
        }
        gatherer.batches.push(batch);
    }

    async fn round(self: Arc<Self>, desk: usize, may_join: bool, waits: bool) {
        if waits {
            sleep(Duration::from_micros(1)).await;
        }
        let gatherer = &self.gatherers.0[desk].0;
        let (mut batches, asked) = (take(&mut gatherer.lock().batches), Instant::now());
        batches.iter_mut().for_each(|batch| batch.asked = asked);
        let mut scene = self.scene();
        keep(&mut batches, |header| scene.admit_streamed_reads(header));
        let may_join = may_join && !batches.iter().all(Batch::may_be_stale);
        let joined = may_join.then(|| self.replica.coming_barrier()).flatten();
        let own_barriers = usize::from(joined.is_none());
        {
            let mut gatherer = gatherer.lock();
            gatherer.waiting += own_barriers;
            gatherer.has_joined = joined.is_some();
        }
        let barrier = async {
            match joined {
                Some(barrier) => barrier.await,
                None => self.replica.read_barrier().await,
            }
        };
        let mut barrier = pin!(barrier);
        let passed = loop {
            let has_stale = batches.iter().any(Batch::may_be_stale);
            if has_stale {
                self.answer_current(&scene, &mut batches);
            }
            if batches.is_empty() {
                break Ok(());
            }
            let look_again =
                async { if has_stale { sleep(STALE_POLL).await } else { pending().await } };
            tokio::select! {
                biased;
                passed = &mut barrier => break passed,
                () = look_again => scene = self.scene(),
            }
        };
        if let Err(why) = passed {
            let failure = self.redirect(Status::unavailable(why));
            keep(&mut batches, |_| Err(failure.clone()));
        }
        let mut gatherer = gatherer.lock();
        gatherer.waiting -= own_barriers;
        gatherer.is_near = gatherer.is_near || asked.elapsed() < TICK;
        if gatherer.passed.is_empty() && !batches.is_empty() {
            // Several rounds mostly end together. A stream's reads in those get one reply.
            tokio::spawn(self.clone().answer_passed(desk));
        }
        gatherer.passed.append(&mut batches);
    }

    async fn answer_passed(self: Arc<Self>, desk: usize) {
        let mut batches = take(&mut self.gatherers.0[desk].0.lock().passed);
        // The store may have been replaced meanwhile.
        let scene = self.scene();
        keep(&mut batches, |header| scene.after_barrier(header).map(drop));
        if let Some(store) = scene.store().filter(|_| !batches.is_empty()) {
            self.answer_cleared(store.clone(), scene.partition(), batches).await;
        }
    }

    /// Takes out those of `batches` for which the store of `scene` is current enough with no barrier.
    fn answer_current(self: &Arc<Self>, scene: &Scene, batches: &mut Vec<Batch>) {
        let staleness = self.replica.staleness();
        let is_current =
            |batch: &mut Batch| matches!(scene.current(&batch.header, staleness), Ok(Some(_)));
        let current = Vec::from_iter(batches.extract_if(.., is_current));
        if let Some(store) = scene.store().filter(|_| !current.is_empty()) {
            tokio::spawn(self.clone().answer_cleared(store.clone(), scene.partition(), current));
        }
    }

    async fn answer_cleared(
        self: Arc<Self>,
        store: Store,
        partition: u32,
        mut batches: Vec<Batch>,
    ) {
        let store = match self.with_deeds(store, partition).await {
            Ok(store) => store,
            Err(status) => return keep(&mut batches, |_| Err(status.clone())),
        };
        for batch in &mut batches {
            batch.staleness = self.staleness_for(&batch.header);
        }
        self.answer_all(store, batches).await;
    }

    fn progress(&self, last: Option<Progress>, at: Instant) -> Progress {
        // Too short a time to tell.
        if let Some(last) = last.filter(|last| at - last.at < 20 * TICK) {
            return last;
        }
        let seq = self.replica.store().map_or(0, |store| store.head().seq);
        let reads = self.metrics.reads.get();
        let is_busy = last.is_some_and(|last| {
            let rate = (reads - last.reads) as f64 / (at - last.at).as_secs_f64();
            rate >= BUSY_READS_PER_S && seq > last.seq
        });
        Progress { at, reads, seq, is_busy }
    }
}

/// Leaves room for about as many.
fn take(batches: &mut Vec<Batch>) -> Vec<Batch> {
    std::mem::replace(batches, Vec::with_capacity(batches.len().min(GROUP_QUERIES)))
}

/// Keeps the `batches` that pass `check`, and ends the streams of the others.
fn keep(batches: &mut Vec<Batch>, check: impl Fn(&pb::Header) -> Result<(), Status>) {
    batches.retain(|batch| check(&batch.header).map_err(|why| batch.outlet.fail(why)).is_ok());
}

#[cfg(test)]
mod tests;
