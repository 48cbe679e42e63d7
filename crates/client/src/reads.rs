//! Reads, batched on a stream. They change nothing, so they are safe to send again.
//!
//! With follower reads, one that is late is hedged: it goes to a second replica too, and the first
//! answer counts. So a replica that is cut off, paused or catching up costs a read little.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_types::limits;
use shardroot_wire::{EncodedQuery, QueryBatch, pb};
use tokio::time::Instant;
use tonic::{Code, Status};

use crate::lane::{Lane, TICK, Traffic};
use crate::readers::Readers;
use crate::route::{Node, Route};
use crate::spread::WAIT_SLACK;
use crate::window::{Slot, Window};
use crate::{Error, Group, Read, Reads, Result, Seq, ShardId};

/// Roughly what a query and each of its reads hold besides keys.
const OVERHEAD: usize = 100;
/// The least time between two looks for reads to hedge.
const HEDGE_TICK: Duration = Duration::from_millis(3);

type Done = Box<dyn FnOnce(Result<Reads>) + Send>;

pub(crate) struct Queries {
    /// All the lanes, if there are others.
    readers: Option<Weak<Readers>>,
    /// This one's place among them.
    replica: usize,
    /// The index of the first request that has not been considered for a hedge.
    unhedged: u64,
}

/// Reads as their caller's thread leaves them.
pub(crate) struct Query {
    query: EncodedQuery,
    pub cost: usize,
    /// What picks their replica.
    pub shard: ShardId,
    began: Instant,
    is_routed: bool,
}

pub(crate) struct Request {
    query: EncodedQuery,
    done: Done,
    queued: Instant,
    /// Whether its wait counts toward its replica's speed.
    is_timed: bool,
    /// Whether another lane has the same request.
    is_hedge: bool,
    /// Whether a router has chosen its partition.
    is_routed: bool,
}

/// What a read ends with that waits for its own group's timers. Its router sends it again.
pub(crate) fn held_up() -> Error {
    Error::Unavailable("keys of this group have expired, and are still being deleted: retry".into())
}

impl Request {
    /// A second request for the same caller, who gets the first answer. Only this one can fail.
    fn hedge(&mut self) -> Request {
        let done = std::mem::replace(&mut self.done, Box::new(drop));
        let done = Arc::new(Mutex::new(Some(done)));
        let finish = move |result| {
            let Some(done) = done.lock().take() else { return };
            done(result);
        };
        self.done = Box::new(finish.clone());
        let done = Box::new(move |result: Result<Reads>| {
            if result.is_ok() {
                finish(result);
            }
        });
        let (query, queued) = (self.query.clone(), Instant::now());
        Request { query, done, queued, is_timed: self.is_timed, is_hedge: true, is_routed: false }
    }
}

impl Queries {
    pub fn new(readers: Option<Weak<Readers>>, replica: usize) -> Self {
        Self { readers, replica, unhedged: 0 }
    }

    fn readers(&self) -> Option<Arc<Readers>> {
        self.readers.as_ref()?.upgrade()
    }
}

impl Lane<Queries> {
    pub fn query(
        &self,
        Query { query, cost, began, is_routed, .. }: Query,
        is_timed: bool,
        is_named: bool,
        done: impl FnOnce(Result<Reads>) + Send + 'static,
    ) {
        if !self.has_room() {
            let why = "overloaded: the client's queue of reads is full; wait for some answers";
            return done(Err(Error::Overloaded(why.into())));
        }
        let (done, queued) = (Box::new(done), Instant::now());
        self.push(
            Request { query, done, queued, is_timed, is_hedge: false, is_routed },
            cost,
            is_named,
            began,
        );
    }
}

impl Query {
    pub fn new(reads: Vec<Read>, group: Option<Group>) -> Result<Self> {
        let cost = reads.iter().map(Read::bytes).sum::<usize>() + OVERHEAD * (1 + reads.len());
        if cost > limits::COMMIT_BYTES {
            return Err(Error::Invalid(format!(
                "read too large: {cost} bytes, and the limit is {}; split it",
                limits::COMMIT_BYTES
            )));
        }
        if reads.len() > limits::COMMIT_OPS {
            let (count, limit) = (reads.len(), limits::COMMIT_OPS);
            return Err(Error::Invalid(format!(
                "too many reads: {count}, and the limit is {limit}"
            )));
        }
        // Any number will do that is the same for a lane each time.
        let mix = |sum: ShardId, byte: &u8| sum.wrapping_mul(31).wrapping_add((*byte).into());
        let shard = match &group {
            Some(group) => group.lanes.iter().flatten().chain(&group.name).fold(0, mix),
            None => reads.first().map_or(0, Read::shard),
        };
        let query = EncodedQuery::new(reads, group);
        // With the names of its lanes, so that no batch of several passes a limit either.
        let cost = cost.max(query.checked_len()?);
        Ok(Self { query, cost, shard, began: Instant::now(), is_routed: false })
    }

    /// The same, with its group's `tenure`.
    pub fn under(&self, tenure: Seq) -> Self {
        Self { query: self.query.under(tenure), is_routed: true, ..*self }
    }
}

impl Traffic for Queries {
    type Request = Request;
    type Batch = QueryBatch;
    type Answers = pb::AnswerBatch;

    // A busy node takes reads once in a millisecond or two, and the oldest may be waiting for its disk.
    const MESSAGES: u32 = 2;
    const ENOUGH: usize = 512;
    const LONGEST_HOLD: Duration = Duration::from_millis(1);
    // One slow read would hold up all that come after it.
    const DRAINS: bool = false;
    // A late answer is of little use, and a refused read is safe to ask again.
    const HASTE: u32 = 2;

    fn first_tick(&self) -> Duration {
        if self.readers.is_some() { WAIT_SLACK } else { TICK }
    }

    fn hedge(&mut self, window: &mut Window<Request>) -> Duration {
        let Some(readers) = self.readers() else { return TICK };
        let (now, from) = (Instant::now(), self.unhedged);
        // The answered ones behind a read that is stuck are passed only once.
        self.unhedged = window.first_index() + window.len() as u64;
        let mut waiting = window.waiting_from(from).filter(|it| !it.1.request.is_hedge).peekable();
        let oldest = waiting.peek().map(|(_, slot)| (self.replica, slot.request.queued));
        let stand_in = oldest.and_then(|oldest| readers.stand_in(oldest, now));
        let (mut longest, mut next_wait) = (None, Duration::ZERO);
        for (index, Slot { request, cost, is_named, .. }) in waiting {
            let Some((other, _)) = stand_in.filter(|&(_, before)| request.queued < before) else {
                (self.unhedged, next_wait) = (index, now - request.queued);
                break;
            };
            longest.get_or_insert(now - request.queued);
            readers.hedge(other, request.hedge(), *cost, *is_named);
        }
        // A replica that has stopped gives no answer to time.
        longest.inspect(|&wait| readers.spread.note(self.replica, wait));
        // None is late sooner than this. One that no replica can take yet is looked at less and less often.
        WAIT_SLACK.saturating_sub(next_wait).max(next_wait / 4).clamp(HEDGE_TICK, TICK)
    }

    fn new_batch(route: &Route, _: &Node) -> QueryBatch {
        QueryBatch::new(route.header())
    }

    fn add(&mut self, window: &mut Window<Request>, batch: &mut QueryBatch) {
        if let Some((_, tag, request)) = window.advance() {
            batch.push(tag, &request.query);
        }
    }

    fn settle(
        &mut self,
        answers: pb::AnswerBatch,
        window: &mut Window<Request>,
        route: &Route,
        now: Instant,
    ) -> Result<()> {
        let (mut result, readers, mut reached) = (Ok(()), self.readers(), None);
        route.seen.reach(answers.reached);
        if let Some(readers) = readers.as_ref().filter(|_| answers.is_swamped) {
            readers.spread.note_swamped(self.replica, now);
        }
        for pb::Reply { tag, result: reply } in answers.replies {
            let reads = match reply {
                Some(pb::reply::Result::Failure(pb::Failure { is_own: true, .. })) => {
                    window.take(tag).into_iter().for_each(|it| (it.request.done)(Err(held_up())));
                    continue;
                }
                Some(pb::reply::Result::Response(response)) => Ok(Reads::try_from(response)?),
                Some(pb::reply::Result::Failure(failure)) => Err(Status::from(failure)),
                None => Err(Status::internal("a reply has no result")),
            };
            match &reads {
                Ok(reads) => route.seen.saw(reads.head.seq),
                Err(status) if status.code() == Code::Unavailable => {
                    result = Err(Error::Unavailable(status.message().into()));
                    continue;
                }
                Err(_) => {}
            }
            if let Some(slot) = window.take(tag) {
                if let Some(readers) = readers.as_ref().filter(|_| slot.request.is_timed) {
                    readers.spread.note(self.replica, now - slot.request.queued);
                }
                reached = reached.max(Some(slot.request.queued));
                (slot.request.done)(reads.map_err(|status| match status.code() {
                    Code::ResourceExhausted => Error::Overloaded(status.message().into()),
                    _ => status.into(),
                }));
            }
        }
        if let Some((readers, queued)) = readers.zip(reached) {
            readers.spread.reach(self.replica, queued, now);
        }
        result
    }

    fn may_go_back(slot: &Slot<Request>) -> bool {
        slot.request.is_routed
    }

    fn abandon(slot: Slot<Request>, error: &Error) {
        (slot.request.done)(Err(error.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_that_waits_for_its_own_timers_is_no_fault_of_its_stream() {
        let client = crate::Client::new(["127.0.0.1:1"], <_>::default()).unwrap();
        let (mut queries, mut window, now) = (Queries::new(None, 0), Window::new(), Instant::now());
        let (done, ended) = std::sync::mpsc::channel();
        let tags = [(); 2].map(|()| {
            let (query, done) = (EncodedQuery::new(Vec::new(), None), done.clone());
            let done = Box::new(move |it: Result<Reads>| done.send(it.err()).unwrap());
            let request = Request {
                query,
                done,
                queued: now,
                is_timed: false,
                is_hedge: false,
                is_routed: true,
            };
            window.push(Slot { request, cost: 1, deadline: now, sends: 0, is_named: true });
            window.advance().unwrap().1
        });
        let mut late = Status::unavailable("");
        use shardroot_wire::trailers::{CAUSE, LATE_TIMERS};
        late.metadata_mut().insert(CAUSE, LATE_TIMERS.parse().unwrap());
        let mut settle = |tag, status: Status| {
            let result = Some(pb::reply::Result::Failure(status.into()));
            let answers =
                pb::AnswerBatch { replies: vec![pb::Reply { tag, result }], ..<_>::default() };
            queries.settle(answers, &mut window, client.route(), now).is_ok()
        };
        assert!(settle(tags[0], late) && !settle(tags[1], Status::unavailable("")));
        assert_eq!(Vec::from_iter(ended.try_iter()), [Some(held_up())]);
    }
}
