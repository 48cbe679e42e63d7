//! A stream of reads. Its thread [gathers](super::read_batches) its queries with those of other
//! streams, and answers those that are [at hand](super::at_hand). The read threads answer the rest. The
//! rare one that those cannot answer gets a task of its own.

use std::hash::{BuildHasher, Hash};
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{Stream, TryStreamExt};
use shardroot_store::{Bytes, Read, Scan, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tonic::Status;

use super::answer_room::{room_to_decode, with_room};
use super::answerer::{Job, Share};
use super::queries::{Cleared, Queries, Query};
use super::read_batches::Batch;
use super::read_line::Origin;
use super::read_threads::SHARE_QUERIES;
use super::relay::is_damage;
use super::replies::{HELD_BYTES, Outlet, lone_reply};
use super::reply_queue::{Queued, ReplyQueue};
use super::{Service, stopped};
use crate::net::{SMALL, Stay, Who};
use crate::runtimes::{Arrivals, seldom};

/// About what a query's task takes, besides its reads.
const COLD_OVERHEAD: usize = 2 << 10;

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

    /// What reads `messages`, which the caller must run, and their replies.
    pub fn read_stream<S: Stream<Item = Result<Bytes, Status>>>(
        self: &Arc<Self>,
        (messages, stay): (S, Stay),
        origin: Origin,
        who: Who,
    ) -> (impl Future<Output = ()> + use<S>, Queued) {
        let (service, (queue, replies)) = (self.clone(), ReplyQueue::new());
        let outlet = Arc::new(Outlet::new(queue, origin, who));
        let pump = async move {
            let cut_short = async {
                service
                    .stopping
                    .run_until_cancelled(outlet.sender.closed())
                    .await
                    .ok_or_else(stopped)
            };
            let gather_all = async {
                let (mut messages, mut arrivals) = (pin!(messages), Arrivals::default());
                while let Some(message) = messages.try_next().await? {
                    let now = Instant::now();
                    arrivals.note(now);
                    let is_large = message.len() > HELD_BYTES;
                    let has_room = message.len() > SMALL;
                    let taken = async {
                        service.gather(Batch::new(message, now, &outlet).await?);
                        if is_large {
                            // The stream's own room for batches does not cover it.
                            drop(outlet.unanswered.acquire().await);
                        }
                        Ok::<_, Status>(())
                    };
                    if !has_room {
                        taken.await?;
                        continue;
                    }
                    let behind = || {
                        let store = service.replica.store().filter(|_| outlet.unread.is_used());
                        store.map(|it| it.memory().clone())
                    };
                    Box::pin(stay.during(taken, behind)).await??;
                }
                Ok(())
            };
            let end = tokio::select! {
                biased;
                end = seldom(cut_short) => end,
                end = gather_all => end,
            };
            if let Err(status) = end {
                outlet.fail(status);
                outlet.unread.waive();
            }
        };
        (pump, replies)
    }

    /// Gives the read threads what is `left` of one stream's `batches`. Long ones are spread over
    /// them, so that one stream is not held to one core.
    pub(super) fn hand_over(
        self: &Arc<Self>,
        store: &Store,
        batches: Vec<Batch>,
        mut left: Vec<EncodedQueries>,
        passed: Instant,
    ) {
        let cleared = Cleared::new(self, store, batches, passed);
        left.retain(|query| {
            // The stream's room for batches bounds these.
            let answer = |parts| Self::answer_wide(cleared.clone(), query.clone(), parts);
            query.wide().map(answer).map(tokio::spawn).is_none()
        });
        let mut groups = left.into_iter();
        while groups.len() > 0 {
            let (mut share, mut taken) = (Vec::new(), 0);
            while taken < SHARE_QUERIES
                && let Some(group) = groups.next()
            {
                taken += group.count();
                share.push(group);
            }
            let (queries, turns) = (Queries::new(cleared.clone(), share), &cleared.outlet.turns);
            let job = |_turn| Job::Share(Box::new(Share { queries, long: <_>::default(), _turn }));
            if let Ok(turn) = turns.clone().try_acquire_owned() {
                self.read_threads.submit(job(turn));
                continue;
            }
            // The stream's room for batches bounds these.
            let (service, turn) = (self.clone(), turns.clone().acquire_owned());
            tokio::spawn(async move {
                service.read_threads.submit(job(turn.await.expect("it is never closed")));
            });
        }
    }

    /// Sends one reply. A large one needs room, in its stream and in the node.
    async fn answer_alone(&self, Alone { tag, store, reads, outlet }: &Alone, later: Later) {
        let wanted = if let Later::WithRoomFor(len) = later { Some(len) } else { None };
        let mut tries_ring = matches!(later, Later::OnARing);
        let attempt = |most| {
            let tries_ring = std::mem::take(&mut tries_ring);
            async move {
                if outlet.sender.is_closed() {
                    return Err(stopped());
                } else if tries_ring && let Some(answer) = self.read_on_ring(store, reads).await? {
                    return Ok(Some(answer.into()));
                }
                // No node relays on a stream, so its queries may all be passed on.
                self.read_cold(store.clone(), reads.clone(), &pb::Header::default(), most).await
            }
        };
        let encode = |answer, len| lone_reply(store, *tag, Ok(answer), len);
        let answer =
            with_room((store.memory(), Some(&outlet.unread)), (wanted, 0), attempt, encode).await;
        outlet.send_answer((store, *tag), answer).await;
    }

    /// Answers a `query` of so many `parts`. It stays encoded until it has room, and again while its
    /// answer waits for any.
    async fn answer_wide(cleared: Arc<Cleared>, query: EncodedQueries, parts: usize) {
        let Cleared { service, store, outlet, .. } = &*cleared;
        let tag = match query.last_tag() {
            Ok(tag) => tag,
            Err(malformed) => return outlet.fail(malformed),
        };
        let attempt = |most| {
            let (cleared, query) = (cleared.clone(), query.clone());
            async move {
                let room = room_to_decode(store.memory(), query.bytes(), parts).await;
                if outlet.sender.is_closed() {
                    return Err(stopped());
                }
                let decode = move || cleared.decode_wide(query);
                let (store, reads) = service.on_slow_turn(decode).await??;
                let mut built = service.read_placed(store, reads, &<_>::default(), most).await?;
                if let Some(built) = &mut built {
                    built.room.push(room);
                }
                Ok(built)
            }
        };
        let encode = |answer, len| lone_reply(store, tag, Ok(answer), len);
        let answered = async {
            let room = (store.memory(), Some(&outlet.unread));
            let answer = with_room(room, (None, parts), attempt, encode).await;
            outlet.send_answer((store, tag), answer).await;
        };
        // It holds its whole message, which nothing counts once the stream has ended.
        tokio::select! {
            () = answered => {}
            () = outlet.sender.closed() => {}
        }
    }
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
            return outlet.hold_up(async move { service.answer_alone(&alone, later).await });
        }
        outlet.soon(async move {
            let (outlet, memory) = (alone.outlet.clone(), alone.store.memory());
            let _place = outlet.backlog.take_small(memory, COLD_OVERHEAD + bytes).await;
            tokio::spawn(async move {
                // A read that waits for its group's timers must not take another's turn.
                let store =
                    match service.await_timers_briefly(alone.store.clone(), &alone.reads).await {
                        Err(late) if !is_damage(&late) => {
                            let reply = lone_reply(&alone.store, alone.tag, Err(late), 0);
                            return outlet.send_small(alone.store.memory(), reply).await;
                        }
                        free => free.unwrap_or_else(|_| alone.store.clone()),
                    };
                let _held = (_place, outlet.cold_turns.acquire().await);
                service.answer_alone(&Alone { store, ..alone }, later).await;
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
