//! The write stage of a follower that is behind: several batches at once, with one append a log.
//!
//! Where an append costs much whatever its size, a leader's batches grow until it just keeps pace.
//! A follower that wrote them one by one would be no faster, and so would never catch up.
//! The files end up as they would have, and each batch still has its own root and record.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use super::seal::{Sealed, Sealing};
use super::state::Task;
use super::{Flight, Pipeline};
use crate::env::Pool;
use crate::format::batch::Batch;
use crate::format::record::Placed;
use crate::{Result, ShardId};

/// Fewer batches than this are only jitter, and the first should not wait for the others.
const LEAST_BATCHES: usize = 4;
/// With these, one turn of the stage takes some tens of milliseconds at most.
const MOST_BATCHES: usize = 32;
const MOST_BYTES: usize = 2 << 20;

/// Whether one more of a leader's batches may join those that wait for the write stage.
pub(super) fn has_room(waiting: &VecDeque<Flight>) -> bool {
    let bytes: usize = waiting.iter().map(|flight| flight.batch.data.len()).sum();
    waiting.len() < LEAST_BATCHES || (waiting.len() < MOST_BATCHES && bytes < MOST_BYTES)
}

/// Whether so many `batches` of a leader's are a backlog.
pub(super) fn is_backlog(batches: usize) -> bool {
    batches >= LEAST_BATCHES
}

/// One of the batches, and for each of its parts whether the record will carry a copy.
struct Member {
    batch: Arc<Batch>,
    carried: Vec<bool>,
    sealing: Sealing,
}

/// A part of the member at `member`.
struct Share<'a> {
    shard: ShardId,
    member: usize,
    entries: &'a [u8],
    carried: bool,
}

enum Piece {
    Sealed(Vec<Sealed>),
    Appended { placed: Vec<(usize, Placed)>, needs_names: bool, written: Result<()> },
}

impl Pipeline {
    pub(super) fn write_joined(self: &Arc<Self>, flights: Vec<Flight>) -> Option<Task> {
        let members = Vec::from_iter(flights.iter().map(|flight| Member {
            batch: flight.batch.clone(),
            carried: self.choose_carried(&flight.batch),
            sealing: Sealing::of(flight, 1),
        }));
        let width = self.width_for(members.iter().map(|member| &*member.batch)).max(1);
        let (worker, pipeline) = (self.clone(), self.clone());
        let work = move |piece: usize| match piece.checked_sub(1) {
            None => {
                let seal = |member: &Member| worker.seal(&member.sealing, &member.batch, 0);
                Piece::Sealed(members.iter().filter_map(seal).collect())
            }
            Some(share) => worker.append_joined(&members, |shard| shard as usize % width == share),
        };
        self.shared.env.fan_out(Pool::Commit, width, 1 + width, work, move |pieces| {
            pipeline.spawn_task(pipeline.written_joined(flights, pieces));
        });
        None
    }

    /// Appends the parts of the shards that `is_mine` picks.
    fn append_joined(&self, members: &[Member], is_mine: impl Fn(ShardId) -> bool) -> Piece {
        let mut shares = Vec::new();
        for (member, Member { batch, carried, .. }) in members.iter().enumerate() {
            let mine = batch.parts.iter().zip(carried).filter(|(part, _)| is_mine(part.shard));
            shares.extend(mine.map(|(part, &carried)| Share {
                shard: part.shard,
                member,
                entries: batch.entries(part),
                carried,
            }));
        }
        shares.sort_unstable_by_key(|share| (share.shard, share.member));

        // A run is one append. Its log must know the first and the last batch that have a part in it.
        let span = |run: &[Share]| (run[0].member, run[run.len() - 1].member);
        let runs = shares.chunk_by(|a, b| a.shard == b.shard && a.carried && b.carried);
        let mut runs = Vec::from_iter(runs.map(|run| match run {
            [one] => (run, Cow::Borrowed(one.entries)),
            _ => (run, Vec::from_iter(run.iter().map(|share| share.entries)).concat().into()),
        }));
        runs.sort_by_key(|(run, _)| span(run));

        let (logs, mut places) = (&self.shared.logs, Vec::with_capacity(runs.len()));
        let (defers, mut needs_names, mut written) = (logs.should_defer(runs.len()), false, Ok(()));
        for alike in runs.chunk_by(|a, b| span(a.0) == span(b.0)) {
            let (first, last) = span(alike[0].0);
            let (first, last) = (&members[first].batch.summary, &members[last].batch.summary);
            let parts = alike.iter().map(|(run, bytes)| (run[0].shard, &**bytes, run[0].carried));
            let appended = logs.append(first.base_seq() + 1..last.head.seq + 1, defers, parts);
            places.extend(appended.placed.into_iter().zip(appended.deferred));
            needs_names |= appended.needs_names;
            written = written.and(appended.written);
        }
        let deferred = places.iter().zip(&runs).filter_map(|((placed, deferred), (_, bytes))| {
            Some((deferred.as_ref()?, placed, &**bytes))
        });
        let written = written.and_then(|()| logs.write_deferred(deferred));

        let mut placed = Vec::with_capacity(shares.len());
        for ((whole, _), (run, _)) in places.iter().zip(&runs) {
            let mut offset = whole.offset;
            for share in *run {
                let part = Placed { offset, len: share.entries.len() as u32, ..*whole };
                offset = part.end();
                placed.push((share.member, part));
            }
            assert_eq!(offset, whole.end(), "a run is its parts");
        }
        Piece::Appended { placed, needs_names, written }
    }

    fn written_joined(
        self: &Arc<Self>,
        mut flights: Vec<Flight>,
        pieces: Vec<Piece>,
    ) -> Option<Task> {
        let (mut seals, mut result) = (Vec::new(), Ok(()));
        for piece in pieces {
            match piece {
                Piece::Sealed(sealed) => seals = sealed,
                Piece::Appended { placed, needs_names, written } => {
                    placed.into_iter().for_each(|(at, part)| flights[at].placed.push(part));
                    // They all settle together.
                    flights[0].needs_names |= needs_names;
                    result = result.and(written);
                }
            }
        }
        assert_eq!(seals.len(), flights.len(), "each batch is sealed");
        for (flight, sealed) in flights.iter_mut().zip(seals) {
            flight.placed.sort_unstable_by_key(|part| part.shard);
            result = result.and(flight.take_seal(sealed));
        }
        self.pass_written(flights, result)
    }
}
