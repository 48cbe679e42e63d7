//! A stream's queries, decoded a few at a time, so that the store can prefetch for them together.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::vec::IntoIter;

use shardroot_store::limits::GROUP_BYTES;
use shardroot_store::{Read, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tonic::Status;

use super::Service;
use super::read_batches::Batch;
use super::reads::parse;
use super::replies::Outlet;
use crate::monitor::Culprit;
use crate::pool::Aimer;

/// What a batch waits for: other queries and room, the leader's word, a read thread, and its answers.
pub(crate) const STAGES: [&str; 4] = ["gather", "barrier", "queue", "answer"];

/// Queries that wait so long for a read thread say that the node has too many.
const SWAMPED: Duration = Duration::from_millis(10);
/// About how many reads are decoded at a time.
pub(super) const TOGETHER: usize = 32;

/// Batches of one stream whose barriers have ended. They keep their room in the stream for as long
/// as any of their queries is in use.
pub(super) struct Cleared {
    pub service: Arc<Service>,
    pub store: Store,
    pub outlet: Arc<Outlet>,
    batches: Vec<Batch>,
    /// When their barriers had passed.
    passed: Instant,
    /// When they were handed over, and when a read thread first took any of the queries.
    at: Instant,
    pub taken: OnceLock<Instant>,
}

/// Some of their queries.
pub(super) struct Queries {
    pub cleared: Arc<Cleared>,
    /// How many have not been taken.
    left: usize,
    groups: IntoIter<EncodedQueries>,
    /// Kept for its allocation.
    query: pb::Query,
    last: Option<Query>,
}

/// Queries that were decoded together.
struct Decoded {
    cleared: Arc<Cleared>,
    reads: Vec<Read>,
    tags: Vec<Parsed>,
    /// For the reads of groups.
    handles: Vec<Store>,
}

/// A query's tag, its part of `reads` unless it is malformed, and which of `handles` it needs.
pub(super) type Parsed = (u64, Result<Range<usize>, Status>, Option<usize>);

#[derive(Clone)]
pub(super) struct Query {
    among: Arc<Decoded>,
    at: usize,
}

impl Cleared {
    /// There must be some `batches`.
    pub fn new(
        service: &Arc<Service>,
        store: &Store,
        batches: Vec<Batch>,
        passed: Instant,
    ) -> Arc<Self> {
        let (service, store, outlet) = (service.clone(), store.clone(), batches[0].outlet.clone());
        let (at, taken) = (Instant::now(), OnceLock::new());
        Arc::new(Self { service, store, outlet, batches, passed, at, taken })
    }

    /// How far behind the store may be. If any batch has passed a barrier, all may be read as it is.
    fn staleness(&self) -> Option<Duration> {
        self.batches.iter().map(|it| it.staleness).min().flatten()
    }

    /// The placed reads of one wide `query`, and the handle to make them with.
    pub fn decode_wide(&self, mut query: EncodedQueries) -> Result<(Store, Arc<[Read]>), Status> {
        self.taken.get_or_init(Instant::now);
        let (mut aimer, mut reads) =
            (self.service.deeds.aimer(&self.store, self.staleness()), Vec::new());
        let decoded = decode_next(&mut query, &mut pb::Query::default(), &mut aimer, &mut reads);
        let decoded = decoded.inspect_err(|malformed| self.outlet.fail(malformed.clone()))?;
        let (_, parsed, handle) = decoded.expect("it has one query");
        parsed?;
        Ok((handle.map_or(&self.store, |at| &aimer.handles[at]).clone(), reads.into()))
    }

    /// Whether its queries waited long for a read thread.
    pub fn was_swamped(&self) -> bool {
        self.taken.get().is_some_and(|&taken| taken > self.at + SWAMPED)
    }
}

impl Drop for Cleared {
    fn drop(&mut self) {
        let (taken, now) = (*self.taken.get().unwrap_or(&self.at), Instant::now());
        for batch in &self.batches {
            self.service.note_answered(batch, self.passed, taken, now);
        }
    }
}

impl Service {
    /// Counts a `batch` on whose answers work `began` then.
    pub(super) fn note_answered(
        &self,
        batch: &Batch,
        passed: Instant,
        began: Instant,
        now: Instant,
    ) {
        let (asked, mut first) = (batch.asked, pb::Query::default());
        self.metrics.read_seconds.observe(now - batch.since);
        let (took, first) =
            ([asked - batch.since, passed - asked, began - passed, now - began], &mut first);
        self.metrics.read_stages.note(took, || {
            batch.groups.first().map(|it| it.clone().next_into(first));
            let group = first.group.as_ref().map(|it| &it.name[..it.name.len().min(GROUP_BYTES)]);
            Culprit { caller: &batch.outlet.who, group, count: batch.count() }
        });
    }
}

/// Decodes the next query of `group` over `query`, and appends its placed reads to `reads`.
pub(super) fn decode_next(
    group: &mut EncodedQueries,
    query: &mut pb::Query,
    aimer: &mut Aimer<'_>,
    reads: &mut Vec<Read>,
) -> Result<Option<Parsed>, Status> {
    if !group.next_into(query)? {
        return Ok(None);
    }
    let parsed = parse(query.reads.drain(..), reads);
    let (group, mut handle) = (query.group.take().map(Into::into), None);
    let parsed = parsed.and_then(|at| {
        handle = aimer.aim(group, &mut reads[at.clone()])?;
        Ok(at)
    });
    Ok(Some((query.tag, parsed, handle)))
}

impl Queries {
    pub fn new(cleared: Arc<Cleared>, groups: Vec<EncodedQueries>) -> Self {
        let left = groups.iter().map(EncodedQueries::count).sum();
        let (query, last) = Default::default();
        Self { cleared, left, groups: groups.into_iter(), query, last }
    }

    pub fn left(&self) -> usize {
        self.left
    }

    /// After an error the stream must end.
    pub fn next(&mut self) -> Result<Option<&Query>, Status> {
        if self.left == 0 {
            return Ok(None);
        }
        match &mut self.last {
            Some(last) if last.at + 1 < last.among.tags.len() => last.at += 1,
            _ => self.last = Some(Query { among: Arc::new(self.decode()?), at: 0 }),
        }
        self.left -= 1;
        Ok(self.last.as_ref())
    }

    fn decode(&mut self) -> Result<Decoded, Status> {
        let Cleared { service, store, .. } = &*self.cleared;
        let count = self.left.min(TOGETHER);
        let (mut reads, mut tags) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut aimer = service.deeds.aimer(store, self.cleared.staleness());
        while reads.len().max(tags.len()) < TOGETHER
            && let Some(group) = self.groups.as_mut_slice().first_mut()
        {
            match decode_next(group, &mut self.query, &mut aimer, &mut reads)? {
                Some(query) => tags.push(query),
                None => drop(self.groups.next()),
            }
        }
        store.prefetch(&reads[..reads.len().min(2 * TOGETHER)]);
        Ok(Decoded { cleared: self.cleared.clone(), reads, tags, handles: aimer.handles })
    }
}

impl Query {
    pub fn cleared(&self) -> &Arc<Cleared> {
        &self.among.cleared
    }

    pub fn tag(&self) -> u64 {
        self.among.tags[self.at].0
    }

    /// The handle to read them through.
    pub fn store(&self) -> &Store {
        let Decoded { cleared, tags, handles, .. } = &*self.among;
        tags[self.at].2.map_or(&cleared.store, |at| &handles[at])
    }

    /// A malformed query has none.
    pub fn reads(&self) -> &[Read] {
        self.among.tags[self.at].1.as_ref().map_or(&[], |at| &self.among.reads[at.clone()])
    }

    /// Whether one answer serves both.
    pub fn asks_as(&self, other: &Query) -> bool {
        std::ptr::eq(self.store(), other.store()) && self.reads() == other.reads()
    }

    pub fn malformed(&self) -> Option<Status> {
        self.among.tags[self.at].1.as_ref().err().cloned()
    }
}
