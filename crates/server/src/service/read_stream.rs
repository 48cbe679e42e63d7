//! A stream of reads. The network's thread gathers its queries and waits for their barrier. If they
//! are few, it answers those that are at hand, which then wait behind no scan and no disk. The read
//! threads answer the rest. The rare one that those cannot answer gets a task of its own.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use futures_util::future::join;
use futures_util::stream::TryReadyChunksError;
use futures_util::{StreamExt, TryStreamExt};
use shardroot_store::{Bytes, Read, Reads, Scan, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tokio::sync::Semaphore;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::Service;
use super::answerer::{Job, Share};
use super::queries::{Cleared, Queries, Query};
use super::read_batches::{BARRIERS, Batch};
use super::read_line::Origin;
use super::read_threads::SHARE_QUERIES;
use super::reads::found;
use super::relay::is_damage;
use super::replies::{Outgoing, Outlet, lone_reply, size_of_reply};
use crate::net::outflow::SMALL_ANSWER;
use crate::net::{Requests, Who};
use crate::runtimes::is_desk;

/// About what a query's task takes, besides its reads.
const COLD_OVERHEAD: usize = 2 << 10;
/// Up to so many queries are tried where they arrive. That is less work than a change of thread,
/// and delays the thread's other callers by about a tenth of a millisecond.
const QUICK: usize = 64;
/// The same on a thread that drives replication too.
const QUICK_BESIDE_REPLICATION: usize = 4;
/// Larger ones count for more.
const USUAL_QUERY: usize = 96;
/// The shares of a stream that may be with the read threads. With only one for each, a stream could
/// go no faster than this task gets a core to hand over the next.
const SHARES: usize = 24;
/// The messages that may wait for the connection. The stream's allowance limits their bytes.
const UNSENT_MESSAGES: usize = 64;

/// How a query's own task begins.
#[derive(Clone, Copy)]
pub(super) enum Later {
    /// The ring was full.
    OnARing,
    /// It was too much for the ring, or the ring failed.
    OnAThread,
    /// Its answer had so many bytes, and found no room.
    WithRoomFor(usize),
}

impl Service {
    /// The streams of one `caller` together get as much of the read threads as any other's.
    pub fn reader(&self, caller: impl Hash) -> Origin {
        self.read_threads.origins.hash_one(caller)
    }

    pub fn read_stream(
        self: &Arc<Self>,
        batches: Requests<Bytes>,
        origin: Origin,
        who: Who,
    ) -> ReceiverStream<Result<Bytes, Status>> {
        self.spawn_stream_of(UNSENT_MESSAGES, async move |service, sender| {
            service.answer_all(batches, &Arc::new(Outlet::new(sender, origin, who))).await
        })
    }

    async fn answer_all(
        self: Arc<Self>,
        messages: Requests<Bytes>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let turns = Arc::new(Semaphore::new(SHARES));
        let mut cleared = self.cleared_batches(messages).try_ready_chunks(BARRIERS);
        let mut next = cleared.next().await;
        while let Some(batches) = next {
            match batches {
                Ok(batches) => {
                    ((), next) = join(self.answer(batches, outlet, &turns), cleared.next()).await
                }
                Err(TryReadyChunksError(batches, failure)) => {
                    self.answer(batches, outlet, &turns).await;
                    return Err(failure);
                }
            }
        }
        Ok(())
    }

    /// Starts on all the `batches` whose barriers have ended, each at the store that it was cleared for.
    async fn answer(
        self: &Arc<Self>,
        batches: Vec<(Store, Batch)>,
        outlet: &Arc<Outlet>,
        turns: &Arc<Semaphore>,
    ) {
        let mut batches = batches.into_iter().peekable();
        while let Some((store, first)) = batches.next() {
            let mut alike = vec![first];
            while let Some((_, next)) = batches.next_if(|it| it.0.is_same_as(&store)) {
                alike.push(next);
            }
            self.answer_at(store, alike, outlet, turns).await;
        }
    }

    /// Long batches are spread over the read threads, so that one stream is not held to one core.
    async fn answer_at(
        self: &Arc<Self>,
        store: Store,
        batches: Vec<Batch>,
        outlet: &Arc<Outlet>,
        turns: &Arc<Semaphore>,
    ) {
        let (cleared, groups) = Cleared::new((self, outlet), store, batches);
        let submit = async |queries| {
            let _turn = turns.clone().acquire_owned().await.expect("it is never closed");
            let long = Default::default();
            self.read_threads.submit(Job::Share(Box::new(Share { queries, long, _turn })));
        };
        let most = if is_desk() { QUICK } else { QUICK_BESIDE_REPLICATION };
        let bytes: usize = groups.iter().map(EncodedQueries::bytes).sum();
        if cleared.count() <= most && bytes <= most * USUAL_QUERY && !outlet.is_held_up() {
            let mut queries = Queries::new(cleared, groups);
            match answer_at_hand(&mut queries) {
                Ok(missed) if missed.is_empty() => {}
                Ok(missed) => {
                    queries.put_back(missed);
                    submit(queries).await;
                }
                Err(malformed) => outlet.fail(malformed),
            }
            return;
        }
        let mut groups = groups.into_iter().peekable();
        while groups.peek().is_some() {
            let (mut share, mut taken) = (Vec::new(), 0);
            while let Some(group) = groups.next_if(|_| taken < SHARE_QUERIES) {
                taken += group.count();
                share.push(group);
            }
            submit(Queries::new(cleared.clone(), share)).await;
        }
    }

    /// Sends one reply. A large one needs room, in its stream and in the node. Nothing waits for
    /// that with the answer in hand: it is dropped, and read again once there is room.
    async fn answer_alone(&self, alone: Alone, later: Later) {
        let (Alone { tag, store, outlet, .. }, memory) = (&alone, alone.store.memory());
        let (mut later, mut room, mut room_for) = (later, None, SMALL_ANSWER);
        while !outlet.sender.is_closed() {
            if let Later::WithRoomFor(len) = later {
                match outlet.unread.take_large(memory, len).await {
                    Ok(taken) => (room, room_for) = (Some(taken), len),
                    Err(no_room) => {
                        return outlet
                            .send_small(memory, lone_reply(store, *tag, Err(no_room), 0))
                            .await;
                    }
                }
            }
            let answer = self.read_later(store, &alone.reads, later).await;
            let len = size_of_reply(&answer);
            if len > room_for {
                drop(room);
                room = outlet.unread.try_take_large(memory, len);
            }
            match room {
                Some(room) => return outlet.send(lone_reply(store, *tag, answer, len), room).await,
                None if len > SMALL_ANSWER => later = Later::WithRoomFor(len),
                None => {
                    return outlet.send_small(memory, lone_reply(store, *tag, answer, len)).await;
                }
            }
        }
    }

    /// No node relays on a stream, so its queries may all be passed on.
    async fn read_later(
        &self,
        store: &Store,
        reads: &Arc<[Read]>,
        later: Later,
    ) -> Result<Reads, Status> {
        if let Later::OnARing = later
            && let Some(answer) = self.read_on_ring(store, reads).await?
        {
            return Ok(answer);
        }
        self.read_cold(store.clone(), reads.clone(), &pb::Header::default()).await
    }
}

/// Answers those of `queries` that take a few microseconds and no file, and gives the others.
fn answer_at_hand(queries: &mut Queries) -> Result<Vec<Query>, Status> {
    let (mut missed, mut outgoing) = (Vec::new(), Outgoing::default());
    outgoing.begin(&queries.cleared, queries.left());
    while let Some(query) = queries.next()? {
        let (reads, outlet) = (query.reads(), &query.cleared().outlet);
        // Where few blocks are cached, the way to one would nearly always be gone twice.
        let is_small = reads.iter().all(|read| matches!(read, Read::Get { .. }))
            && !query.store().is_outgrown();
        if outlet.is_held_up() {
            missed.push(query.clone());
        } else if !outgoing.copy(query) {
            let read = || is_small.then(|| found(query.store().read_at_hand(reads)).transpose())?;
            match query.malformed().map(Err).or_else(read) {
                Some(answer) => outgoing.add(query, answer, false),
                None => missed.push(query.clone()),
            }
        }
    }
    outgoing.send_all();
    Ok(missed)
}

/// A query with keys of its own, which do not keep a whole message in memory.
struct Alone {
    tag: u64,
    store: Store,
    reads: Arc<[Read]>,
    outlet: Arc<Outlet>,
}

impl Query {
    /// Leaves it to a task of its own.
    pub fn answer_later(&self, later: Later) {
        let (Cleared { service, outlet, .. }, (reads, bytes)) =
            (&**self.cleared(), detach(self.reads().to_vec()));
        let (service, store) = (service.clone(), self.store().clone());
        let alone = Alone { tag: self.tag(), store, reads, outlet: outlet.clone() };
        if let Later::WithRoomFor(_) = later {
            return outlet.hold_up(async move { service.answer_alone(alone, later).await });
        }
        outlet.soon(async move {
            let (outlet, memory) = (alone.outlet.clone(), alone.store.memory());
            let _place = outlet.backlog.take_small(memory, COLD_OVERHEAD + bytes).await;
            tokio::spawn(async move {
                // A read that waits for its group's timers must not take another's turn.
                let store =
                    match service.await_timers(alone.store.clone(), Some(&alone.reads)).await {
                        Err(late) if !is_damage(&late) => {
                            let reply = lone_reply(&alone.store, alone.tag, Err(late), 0);
                            return outlet.send_small(alone.store.memory(), reply).await;
                        }
                        free => free.unwrap_or_else(|_| alone.store.clone()),
                    };
                let _held = (_place, outlet.cold_turns.acquire().await);
                service.answer_alone(Alone { store, ..alone }, later).await;
            });
        });
    }
}

/// `reads` with keys of their own, and their size.
fn detach(mut reads: Vec<Read>) -> (Arc<[Read]>, usize) {
    let mut bytes = size_of_val(&reads[..]);
    for read in &mut reads {
        let keys = match read {
            Read::Get { key, .. } => [Some(key), None],
            Read::Scan(Scan { start, end, .. }) => [Some(start), end.as_mut()],
        };
        for key in keys.into_iter().flatten() {
            *key = Bytes::copy_from_slice(key);
            bytes += key.len();
        }
    }
    (reads.into(), bytes)
}
