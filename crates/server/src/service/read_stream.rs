//! A stream of reads. The network's thread gathers its queries and waits for their barrier. Unless
//! they are a few gets, the read threads then answer them. Those that need the disk step aside.

use std::sync::Arc;

use futures_util::future::{join, try_join_all};
use futures_util::stream::TryReadyChunksError;
use futures_util::{StreamExt, TryStreamExt};
use shardroot_store::{Bytes, Read, Reads, Scan, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tokio::task::coop::consume_budget;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::Service;
use super::queries::Queries;
use super::read_batches::{BARRIERS, Batch, SHARE_QUERIES};
use super::replies::{Outlet, REPLY_OVERHEAD, Replies, size_of_reply};
use crate::net::Requests;
use crate::net::outflow::SMALL_ANSWER;

/// About what a query that waits for the disk takes, besides its reads.
const COLD_OVERHEAD: usize = 2 << 10;
/// One message of gets up to this size, about four of them, is less work than a change of thread.
const QUICK_BYTES: usize = 256;
/// About what a reply to a get takes.
const USUAL_REPLY: usize = 512;

impl Service {
    pub fn read_stream(
        self: &Arc<Self>,
        batches: Requests<Bytes>,
    ) -> ReceiverStream<Result<Bytes, Status>> {
        self.spawn_stream(async |service, sender| {
            service.answer_all(batches, &Arc::new(Outlet::new(sender))).await
        })
    }

    async fn answer_all(
        self: Arc<Self>,
        messages: Requests<Bytes>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let mut cleared = self.cleared_batches(messages).try_ready_chunks(BARRIERS);
        let mut next = cleared.next().await;
        while let Some(batches) = next {
            match batches {
                Ok(batches) => {
                    let answered;
                    (answered, next) = join(self.answer(batches, outlet), cleared.next()).await;
                    answered?;
                }
                Err(TryReadyChunksError(batches, failure)) => {
                    return self.answer(batches, outlet).await.and(Err(failure));
                }
            }
        }
        Ok(())
    }

    /// Answers together all the `batches` whose barriers have ended.
    async fn answer(
        self: &Arc<Self>,
        mut batches: Vec<(Store, Batch)>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let Some((store, _)) = batches.last() else { return Ok(()) };
        let (store, since) = (store.clone(), batches[0].1.since);
        let groups = batches.iter_mut().flat_map(|(_, batch)| batch.groups.drain(..));
        let groups = Vec::from_iter(groups);
        if matches!(&groups[..], [few] if few.are_gets_within(QUICK_BYTES)) {
            self.answer_share(&store, groups, outlet).await?;
        } else {
            self.answer_in_shares(&store, groups, outlet).await?;
        }
        self.metrics.read_seconds.observe(since.elapsed().as_secs_f64());
        Ok(())
    }

    /// Spreads a long batch over the read threads, so that one stream is not held to one core.
    async fn answer_in_shares(
        self: &Arc<Self>,
        store: &Store,
        groups: Vec<EncodedQueries>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let count: usize = groups.iter().map(EncodedQueries::count).sum();
        let each = SHARE_QUERIES.max(count.div_ceil(self.read_threads.count()));
        let (mut groups, mut shares) = (groups.into_iter().peekable(), Vec::new());
        while groups.peek().is_some() {
            let (mut share, mut taken) = (Vec::new(), 0);
            while let Some(group) = groups.next_if(|_| taken < each) {
                taken += group.count();
                share.push(group);
            }
            let (service, store, outlet) = (self.clone(), store.clone(), outlet.clone());
            let answering = async move { service.answer_share(&store, share, &outlet).await };
            shares.push(self.read_threads.run(answering));
        }
        try_join_all(shares).await.map(drop)
    }

    async fn answer_share(
        self: &Arc<Self>,
        store: &Store,
        groups: Vec<EncodedQueries>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let count: usize = groups.iter().map(EncodedQueries::count).sum();
        self.metrics.reads.inc_by(count as u64);
        let capacity = SMALL_ANSWER.min(count * USUAL_REPLY);
        let (mut replies, mut queries) = (Replies::new(capacity), Queries::new(groups));
        while queries.advance(&self.deeds, store)? {
            store.prefetch(queries.first_reads());
            for (tag, parsed, handle) in queries.iter() {
                let store = handle.unwrap_or(store);
                consume_budget().await;
                let (reads, found) = match parsed {
                    Ok(reads) if replies.repeat(tag, reads) => (reads, None),
                    Ok(reads) => (reads, Some(self.read_cached(store, reads))),
                    Err(malformed) => (&[][..], Some(Err(malformed))),
                };
                match found.map(Result::transpose) {
                    None => {}
                    Some(None) => self.answer_later(store, tag, reads, outlet).await,
                    Some(Some(answer)) => match size_of_reply(&answer) {
                        len @ ..=SMALL_ANSWER => replies.add(tag, reads, answer, len),
                        _ => self.send_alone(store, tag, &reads.into(), answer, outlet).await,
                    },
                }
                if replies.message.len() >= SMALL_ANSWER {
                    outlet.send_small(store, replies).await;
                    replies = Replies::new(capacity);
                }
            }
        }
        outlet.send_small(store, replies).await;
        Ok(())
    }

    /// Leaves a query that needs the disk to a task of its own.
    async fn answer_later(
        self: &Arc<Self>,
        store: &Store,
        tag: u64,
        reads: &[Read],
        outlet: &Arc<Outlet>,
    ) {
        let (reads, bytes) = detach(reads.to_vec());
        let place = outlet.backlog.take_small(store.memory(), COLD_OVERHEAD + bytes).await;
        let (service, store, outlet) = (self.clone(), store.clone(), outlet.clone());
        tokio::spawn(async move {
            let _held = (place, outlet.cold_turns.acquire().await);
            if !outlet.sender.is_closed() {
                let answer = service.answer_cold(&store, &reads).await;
                service.send_alone(&store, tag, &reads, answer, &outlet).await;
            }
        });
    }

    /// No node relays on a stream, so its queries may all be passed on.
    async fn answer_cold(&self, store: &Store, reads: &Arc<[Read]>) -> Result<Reads, Status> {
        self.read_cold(store.clone(), reads.clone(), &pb::Header::default()).await
    }

    /// Sends one reply. A large one needs room, in its stream and in the node. Nothing waits for
    /// that with the answer in hand: it is dropped, and read again once there is room.
    async fn send_alone(
        &self,
        store: &Store,
        tag: u64,
        reads: &Arc<[Read]>,
        mut answer: Result<Reads, Status>,
        outlet: &Outlet,
    ) {
        let (mut room, mut room_for) = (None, SMALL_ANSWER);
        while let len = size_of_reply(&answer)
            && len > room_for
        {
            drop(room);
            (room, room_for) = (outlet.unread.try_take_large(store.memory(), len), len);
            if room.is_none() {
                drop(answer);
                (room, answer) = match outlet.unread.take_large(store.memory(), len).await {
                    Ok(room) => (Some(room), self.answer_cold(store, reads).await),
                    Err(no_room) => (None, Err(no_room)),
                };
            }
        }
        let len = size_of_reply(&answer);
        let mut replies = Replies::new(len + REPLY_OVERHEAD);
        replies.add(tag, &[], answer, len);
        match room {
            Some(room) => outlet.send(replies, room).await,
            None => outlet.send_small(store, replies).await,
        }
    }
}

/// `reads` with keys of their own, which do not keep a whole message in memory; and their size.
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
