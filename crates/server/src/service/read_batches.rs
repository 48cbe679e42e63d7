//! Gathers a stream's queries into batches, and waits for each one's barrier.
//!
//! A barrier is a wait for other nodes, so a batch does not wait for the one before to start its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::{BoxStream, try_unfold};
use futures_util::{FutureExt, TryStreamExt};
use shardroot_store::{Bytes, Seq, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::{EncodedQueries, split_read_batch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tonic::Status;

use super::Service;
use crate::net::Requests;
use crate::replica::Barrier;

/// The size at which a stream stops gathering queries for one barrier.
const BATCH_BYTES: usize = 64 << 10;
/// The most barriers that a stream waits for at once.
pub(super) const BARRIERS: usize = 8;
/// The most that its unanswered batches may take, unless there is only one.
const HELD_BYTES: usize = 4 * BATCH_BYTES;
/// The most queries in a group.
const GROUP_QUERIES: usize = 64;

/// From this many reads a second, a node that is also committing counts as busy.
const BUSY_READS_PER_S: f64 = 16_000.0;
/// The timer's step.
const TICK: Duration = Duration::from_millis(1);

/// Queries that share a barrier.
pub(super) struct Batch {
    pub groups: Vec<EncodedQueries>,
    /// When its first query came, and when it asked for its barrier.
    pub since: Instant,
    pub asked: Instant,
    /// See [`Service::staleness_for`].
    pub staleness: Option<Duration>,
    /// That barrier, if it is one that was coming anyway.
    joined: Option<Barrier>,
    _room: OwnedSemaphorePermit,
}

/// Where a stream's batches come from.
struct Inlet {
    messages: Requests<Bytes>,
    /// A message that could not join the last batch.
    ahead: Option<Bytes>,
    room: Arc<Semaphore>,
    progress: Option<Progress>,
    /// Whether a barrier has ever taken less than a [`TICK`].
    is_near: Arc<AtomicBool>,
    /// Whether the last batch found a barrier coming.
    has_joined: bool,
}

/// How far the node had come when a stream last looked.
#[derive(Clone, Copy)]
struct Progress {
    at: Instant,
    reads: u64,
    seq: Seq,
    /// Whether it was busy from the look before until then.
    is_busy: bool,
}

impl Service {
    /// The batches of `messages`, each with a store that shows all that was saved before it came.
    pub(super) fn cleared_batches(
        &self,
        messages: Requests<Bytes>,
    ) -> BoxStream<'_, Result<(Store, Batch), Status>> {
        let room = Arc::new(Semaphore::new(HELD_BYTES));
        let (ahead, progress, is_near, has_joined) = Default::default();
        let inlet = Inlet { messages, ahead, room, progress, is_near, has_joined };
        let barriers = try_unfold(inlet, move |mut inlet| async move {
            let Some((header, mut batch)) = self.next_batch(&mut inlet).await? else {
                return Ok(None);
            };
            let (began, is_near) = (batch.asked, inlet.is_near.clone());
            let barrier = async move {
                if header.max_stale_micros.is_none() && self.replica.standing().standbys > 0 {
                    self.streaming(&header)?;
                }
                let store = match batch.joined.take() {
                    None => self.for_stale_reads(&header).await?,
                    joined => self.after_barrier(&header, joined).await?,
                };
                batch.staleness = self.staleness_for(&header);
                is_near.fetch_or(began.elapsed() < TICK, Relaxed);
                Ok((store, batch))
            };
            Ok(Some((barrier, inlet)))
        });
        Box::pin(barriers.try_buffered(BARRIERS))
    }

    /// Takes whatever has come, and waits until there is room for it.
    ///
    /// A barrier, a change of thread and a reply cost the same for one query as for many, and all
    /// run on the thread that commits need. A long round trip spaces them out by itself. On a busy
    /// node with none, it joins a barrier that is coming anyway. Failing that, it first waits for the
    /// timer's next tick, when all streams wake together.
    async fn next_batch(&self, inlet: &mut Inlet) -> Result<Option<(pb::Header, Batch)>, Status> {
        let first = match inlet.ahead.take() {
            None => inlet.messages.try_next().await?,
            ahead => ahead,
        };
        let Some(first) = first else { return Ok(None) };
        let (since, mut bytes, mut groups) = (Instant::now(), first.len(), Vec::new());
        let mut header = split_read_batch(&first, GROUP_QUERIES, &mut groups)?;
        let progress = *inlet.progress.insert(self.progress(inlet.progress, since));
        let may_wait = inlet.is_near.load(Relaxed) && progress.is_busy && bytes < BATCH_BYTES / 4;
        if may_wait && !inlet.has_joined {
            sleep(Duration::from_micros(1)).await;
        }
        while bytes < BATCH_BYTES
            && let Some(Some(more)) = inlet.messages.try_next().now_or_never().transpose()?
        {
            let before = groups.len();
            let Some(both) = join(&header, split_read_batch(&more, GROUP_QUERIES, &mut groups)?)
            else {
                groups.truncate(before);
                inlet.ahead = Some(more);
                break;
            };
            (header, bytes) = (both, bytes + more.len());
        }
        let room = inlet.room.clone().acquire_many_owned(bytes.min(HELD_BYTES) as u32).await;
        let _room = room.expect("it is never closed");
        let may_join = may_wait && header.max_stale_micros.is_none();
        let joined = may_join.then(|| self.replica.coming_barrier()).flatten();
        inlet.has_joined = joined.is_some();
        Ok(Some((
            header,
            Batch { groups, since, asked: Instant::now(), staleness: None, joined, _room },
        )))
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

/// A header that asks for all that either does, if there is one.
fn join(first: &pb::Header, second: pb::Header) -> Option<pb::Header> {
    // It has no `..`, so that no new field can go unjudged.
    let pb::Header {
        version,
        partition,
        store_id,
        epoch,
        seen_seq,
        generation,
        relayed,
        group,
        seen,
        max_stale_micros,
    } = first;
    let is_alike = (*version, *partition, *epoch, *generation, *relayed)
        == (second.version, second.partition, second.epoch, second.generation, second.relayed)
        && (store_id, group) == (&second.store_id, &second.group)
        // Only on one line does a later waypoint stand for an earlier one.
        && seen.zip(second.seen).is_none_or(|(first, second)| first.line == second.line);
    is_alike.then(|| pb::Header {
        seen_seq: second.seen_seq.max(*seen_seq),
        seen: seen.iter().copied().chain(second.seen).max_by_key(|it| it.seq),
        // `None` allows no staleness, and is the least.
        max_stale_micros: second.max_stale_micros.min(*max_stale_micros),
        ..second
    })
}

#[test]
fn joined_headers_ask_for_all_that_either_does() {
    let header = |seen_seq, line, max_stale_micros| {
        let seen = Some(pb::Waypoint { seq: seen_seq, line });
        pb::Header { seen_seq, seen, max_stale_micros, ..<_>::default() }
    };
    for (first, second, both) in [
        (header(9, 1, None), header(3, 1, Some(5)), Some(header(9, 1, None))),
        (header(3, 1, Some(2)), header(9, 1, Some(5)), Some(header(9, 1, Some(2)))),
        (header(3, 1, None), pb::Header::default(), Some(header(3, 1, None))),
        (header(3, 1, None), header(9, 2, None), None),
        (pb::Header { epoch: 2, ..<_>::default() }, pb::Header::default(), None),
    ] {
        assert_eq!([join(&first, second.clone()), join(&second, first)], [both.clone(), both]);
    }
}
