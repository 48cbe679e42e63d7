//! Answers a round's reads on the thread that gathered them, if a stream has few and they are at hand.
//! Those then wait behind no scan and no disk. The read threads answer the rest.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardroot_store::{Read, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tokio::task::yield_now;
use tonic::Status;

use super::Service;
use super::queries::{Parsed, TOGETHER, decode_next};
use super::read_batches::Batch;
use super::reads::found;
use super::replies::{USUAL_REPLY, put_copy, put_reply, size_of_reply};
use crate::net::Framed;
use crate::net::outflow::SMALL_ANSWER;
use crate::pool::Aimer;
use crate::runtimes::is_desk;

/// Up to so many queries of a stream are tried where they arrive. That is less work than a change of
/// thread, and delays the thread's other callers by about a tenth of a millisecond.
const QUICK: usize = 64;
/// The same on a follower, whose callers' threads serve no commits. Its read threads could not carry
/// all of a busy stream, so it tries that many even of more: journal/reads/busy-streams.md.
const QUICK_ON_A_FOLLOWER: usize = 1024;
/// The same on a thread that drives replication too.
const QUICK_BESIDE_REPLICATION: usize = 4;
/// Larger ones count for more.
const USUAL_QUERY: usize = 96;
/// The most reads that the store prefetches for at a time.
const PREFETCHED: usize = 3 * TOGETHER;
/// After so long the thread's other work runs. With short turns, a full thread would take in new reads
/// faster than it answered those that it has.
const TURN: Duration = Duration::from_millis(2);

/// How many of a stream's groups of queries are tried, and where those queries are in a [`Handful`].
type Decoded = Result<(usize, Range<usize>), Status>;

/// Queries of several streams, which the store prefetches for together.
struct Handful<'a> {
    store: &'a Store,
    aimer: Aimer<'a>,
    reads: Vec<Read>,
    queries: Vec<Parsed>,
    /// For each stream, with how many batches it has.
    streams: Vec<(usize, Decoded)>,
}

impl Service {
    /// Answers `batches`, which have been cleared for `store`.
    pub(super) async fn answer_all(self: &Arc<Self>, store: Store, mut batches: Vec<Batch>) {
        batches.sort_by_key(|it| Arc::as_ptr(&it.outlet));
        self.metrics.reads.inc_by(batches.iter().map(Batch::count).sum::<usize>() as u64);
        let (mut batches, passed) = (VecDeque::from(batches), Instant::now());
        let mut turn_began = passed;
        while !batches.is_empty() {
            if turn_began.elapsed() >= TURN {
                yield_now().await;
                turn_began = Instant::now();
            }
            self.answer_handful(&store, &mut batches, passed, Instant::now());
        }
    }

    /// Takes the batches of the first few streams.
    fn answer_handful(
        self: &Arc<Self>,
        store: &Store,
        batches: &mut VecDeque<Batch>,
        passed: Instant,
        began: Instant,
    ) {
        let mut handful = Handful::new(store, self.deeds.aimer(store, None));
        let mut query = pb::Query::default();
        for own in batches.make_contiguous().chunk_by(|a, b| Arc::ptr_eq(&a.outlet, &b.outlet)) {
            let decoded = handful.decode(own, self.groups_to_try(own), &mut query);
            handful.streams.push((own.len(), decoded));
            if handful.reads.len().max(handful.queries.len()).max(handful.streams.len()) >= TOGETHER
            {
                break;
            }
        }
        store.prefetch(&handful.reads[..handful.reads.len().min(PREFETCHED)]);
        let mut answered = Vec::with_capacity(handful.streams.len());
        for (count, decoded) in std::mem::take(&mut handful.streams) {
            let own = &batches.make_contiguous()[..count];
            let groups = own.iter().flat_map(|it| &it.groups);
            let left = match decoded {
                Ok((0, _)) => groups.cloned().collect(),
                Ok((tried, queries)) => {
                    let mut left = pick(groups.clone(), &handful.answer(queries, &own[0]));
                    left.extend(groups.skip(tried).cloned());
                    left
                }
                Err(malformed) => {
                    own[0].outlet.fail(malformed);
                    Vec::new()
                }
            };
            match left.is_empty() {
                true => answered.extend(batches.drain(..count)),
                false => self.hand_over(store, batches.drain(..count).collect(), left, passed),
            }
        }
        let now = Instant::now();
        answered.iter().for_each(|batch| self.note_answered(batch, passed, began, now));
    }

    /// How many of the first groups in one stream's `batches` are tried here.
    fn groups_to_try(&self, batches: &[Batch]) -> usize {
        let groups = batches.iter().flat_map(|it| &it.groups);
        let within = |most: usize| {
            let (mut count, mut bytes) = (0, 0);
            let fits = |group: &&EncodedQueries| {
                (count, bytes) = (count + group.count(), bytes + group.bytes());
                group.wide().is_none() && count <= most && bytes <= most * USUAL_QUERY
            };
            groups.clone().take_while(fits).count()
        };
        let (most, on_a_follower) = match is_desk() {
            _ if batches[0].outlet.is_held_up() => return 0,
            true => (QUICK, QUICK_ON_A_FOLLOWER),
            false => (QUICK_BESIDE_REPLICATION, QUICK_BESIDE_REPLICATION),
        };
        match groups.clone().count() {
            all if within(most) == all => all,
            _ if self.replica.standing().role == pb::Role::Follower => within(on_a_follower),
            _ => 0,
        }
    }
}

impl<'a> Handful<'a> {
    fn new(store: &'a Store, aimer: Aimer<'a>) -> Self {
        let (reads, queries) = (Vec::with_capacity(TOGETHER), Vec::with_capacity(TOGETHER));
        Self { store, aimer, reads, queries, streams: Vec::with_capacity(TOGETHER) }
    }

    /// Adds the queries of the first so many `groups` in one stream's `batches`.
    fn decode(&mut self, batches: &[Batch], groups: usize, query: &mut pb::Query) -> Decoded {
        let first = self.queries.len();
        let all = batches.iter().flat_map(|batch| batch.groups.iter().map(move |it| (batch, it)));
        for (batch, group) in all.take(groups) {
            self.aimer.staleness = batch.staleness;
            let mut group = group.clone();
            while let Some(next) = decode_next(&mut group, query, &mut self.aimer, &mut self.reads)?
            {
                self.queries.push(next);
            }
        }
        Ok((groups, first..self.queries.len()))
    }

    /// Answers those of a stream's `queries` that take a few microseconds and no file. Gives the
    /// places among them of the others.
    fn answer(&self, queries: Range<usize>, Batch { outlet, .. }: &Batch) -> Vec<usize> {
        let empty = || Framed::with_capacity(SMALL_ANSWER.min(queries.len() * USUAL_REPLY));
        let (mut replies, mut missed) = (empty(), Vec::new());
        for (at, query) in self.queries[queries.clone()].iter().enumerate() {
            if let (_, Ok(reads), _) = query
                && reads.start > 0
                && reads.start.is_multiple_of(PREFETCHED)
            {
                let rest = &self.reads[reads.start..];
                self.store.prefetch(&rest[..rest.len().min(PREFETCHED)]);
            }
            if outlet.is_held_up() || !self.put(query, replies.buffer()) {
                missed.push(at);
            } else if replies.len() >= SMALL_ANSWER {
                outlet.post(self.store, std::mem::replace(&mut replies, empty()));
            }
        }
        outlet.post(self.store, replies);
        missed
    }

    fn put(&self, (tag, reads, handle): &Parsed, out: &mut Vec<u8>) -> bool {
        let store = handle.map_or(self.store, |at| &self.aimer.handles[at]);
        let answer = match reads.as_ref().map(|at| &self.reads[at.clone()]) {
            Err(malformed) => Err(malformed.clone()),
            Ok([read]) if put_copy(out, *tag, store, read) => return true,
            // Where few blocks are cached, the way to one would nearly always be gone twice.
            Ok(reads)
                if reads.iter().all(|it| matches!(it, Read::Get { .. }))
                    && !store.is_outgrown() =>
            {
                let Some(answer) = found(store.read_at_hand(reads)).transpose() else {
                    return false;
                };
                answer
            }
            Ok(_) => return false,
        };
        let len = size_of_reply(&answer);
        (len <= SMALL_ANSWER).then(|| put_reply(out, *tag, answer, len)).is_some()
    }
}

/// The queries at rising `places` among those of `groups`.
fn pick<'a>(
    groups: impl Iterator<Item = &'a EncodedQueries>,
    places: &[usize],
) -> Vec<EncodedQueries> {
    let all = groups.flat_map(EncodedQueries::singly).enumerate();
    all.filter(|(at, _)| places.binary_search(at).is_ok())
        .map(|(_, query)| query)
        .take(places.len())
        .collect()
}
