//! The stages that put a batch on disk: write, settle, record and sync.

use std::ops::Range;
use std::sync::Arc;

use super::Flight;
use super::seal::{Sealed, Sealing};
use super::state::{Stage, Task};
use crate::Result;
use crate::core::Core;
use crate::env::Pool;
use crate::format::Dir;
use crate::format::batch::{Batch, Part};
use crate::log::Appended;
use crate::replica::Event;

/// Parts that a core hashes at a time, and parts that it appends.
const HASH_CHUNK: usize = 32;
const APPEND_CHUNK: usize = 8;
/// Another core is worth waking for this many parts.
const PARTS_PER_CORE: usize = 48;
const MOST_CORES: usize = 16;

/// The write stage's work on one batch, cut into pieces that any core may do. The hashing comes
/// first, so that the root is ready before the last append.
struct Writing {
    core: Arc<Core>,
    batch: Arc<Batch>,
    carried: Vec<bool>,
    sealing: Sealing,
}

enum Piece {
    Hashed(Option<Box<Result<Sealed>>>),
    Appended(Vec<Appended>),
}

impl Writing {
    /// A batch with no parts is sealed too.
    fn hash_pieces(&self) -> usize {
        self.batch.parts.len().div_ceil(HASH_CHUNK).max(1)
    }

    fn pieces(&self) -> usize {
        self.hash_pieces() + self.batch.parts.len().div_ceil(APPEND_CHUNK)
    }

    fn work(&self, piece: usize) -> Piece {
        let Self { core, batch, carried, sealing } = self;
        let chunk = |at: usize, size| at * size..batch.parts.len().min((at + 1) * size);
        match piece.checked_sub(self.hash_pieces()) {
            None => Piece::Hashed(
                core.hash_parts(sealing, batch, chunk(piece, HASH_CHUNK)).map(Box::new),
            ),
            Some(at) => Piece::Appended(core.append_parts(batch, carried, chunk(at, APPEND_CHUNK))),
        }
    }
}

impl Core {
    pub(super) fn write(self: &Arc<Self>, flight: Flight) -> Option<Task> {
        let batch = flight.batch.clone();
        let width = batch.parts.len() / PARTS_PER_CORE;
        let width = width.min(self.env.scheduler.cores()).min(MOST_CORES);
        let (carried, sealing) = (self.choose_carried(&batch), self.begin_sealing(&flight));
        let writing = Writing { core: self.clone(), batch, carried, sealing };
        let (pieces, work) = (writing.pieces(), move |piece| writing.work(piece));
        if width <= 1 {
            return self.written(flight, (0..pieces).map(work));
        }
        let core = self.clone();
        self.env.fan_out(Pool::Commit, width, pieces, work, move |pieces| {
            // Left to run here, a busy pipeline would nest one call in the next without end.
            core.spawn_task(core.written(flight, pieces));
        });
        None
    }

    /// For each part, whether the record will carry a copy.
    fn choose_carried(&self, batch: &Batch) -> Vec<bool> {
        let mut room = self.options.carry_cap;
        let choose =
            |len: u64| (len <= self.options.carry_limit.min(room)).then(|| room -= len).is_some();
        batch.parts.iter().map(|part| part.range.len() as u64).map(choose).collect()
    }

    fn append_parts(&self, batch: &Batch, carried: &[bool], range: Range<usize>) -> Vec<Appended> {
        let seqs = batch.summary.base_seq() + 1..batch.summary.head.seq + 1;
        let parts = batch.parts[range.clone()].iter().zip(&carried[range]);
        let append = |(part, &carried): (&Part, &bool)| {
            self.show(part.shard, batch.entries(part));
            self.logs.append(part.shard, batch.entries(part), seqs.clone(), carried)
        };
        parts.map(append).collect()
    }

    fn written(
        self: &Arc<Self>,
        mut flight: Flight,
        pieces: impl IntoIterator<Item = Piece>,
    ) -> Option<Task> {
        let (mut sealed, mut result) = (None, Ok(()));
        flight.placed.reserve(flight.batch.parts.len());
        for piece in pieces {
            match piece {
                Piece::Hashed(last) => sealed = sealed.or(last),
                Piece::Appended(parts) => {
                    for part in parts {
                        flight.placed.push(part.placed);
                        flight.needs_names |= part.needs_name;
                        result = result.and(part.written);
                    }
                }
            }
        }
        let sealed = sealed.expect("one piece seals the batch").map(|Sealed { batch, roots }| {
            flight.batch = Arc::new(batch);
            flight.placed.iter_mut().zip(roots).for_each(|(part, root)| part.root = root);
        });
        let all_carried = flight.placed.iter().all(|part| part.carried);
        let next = if all_carried { Stage::Record } else { Stage::Settle };
        self.pass(Stage::Write, flight, result.and(sealed), next)
    }

    pub(super) fn settle(self: &Arc<Self>, flight: Flight) -> Option<Task> {
        let batch = flight.batch.clone();
        let parts = flight.placed.iter().zip(&batch.parts).filter(|(placed, _)| !placed.carried);
        let parts: Vec<_> = parts.map(|(placed, part)| (*placed, part.clone())).collect();
        let count = parts.len();
        let (worker, core) = (self.clone(), self.clone());
        let work =
            move |at: usize| worker.logs.write_synced(&parts[at].0, batch.entries(&parts[at].1));
        self.env.fan_out(Pool::Wait, self.sync_width, count, work, move |results| {
            let mut result = results.into_iter().collect::<Result<()>>();
            if flight.needs_names {
                result = result.and_then(|()| core.files.sync_dir(Dir::Logs));
            }
            core.spawn_task(core.pass(Stage::Settle, flight, result, Stage::Record));
        });
        None
    }

    pub(super) fn record(self: &Arc<Self>, mut flight: Flight) -> Option<Task> {
        // Only what is saved is vouched for, since a replica may yet void the rest.
        let vouched = self.pipeline.state.lock().savable();
        let mut writer = self.pipeline.writer.lock();
        let end = writer.last().end;
        let appended =
            writer.append(flight.term, vouched, &flight.note, &flight.batch, &flight.placed);
        drop(writer);
        let result = appended.map(|(record, file)| {
            if record.start().segment != end.segment {
                self.prepare_segments(end);
            }
            self.counters.recorded(&record);
            (flight.record, flight.unsynced) = (Some(record), Some(file));
        });
        // A record that failed must not be synced. It waits here for the rollback.
        let next = if result.is_ok() { Stage::Sync } else { Stage::Record };
        self.pass(Stage::Record, flight, result, next)
    }

    pub(super) fn sync(self: &Arc<Self>, mut flights: Vec<Flight>) -> Option<Task> {
        let mut files: Vec<_> =
            flights.iter_mut().filter_map(|flight| flight.unsynced.take()).collect();
        files.dedup_by_key(|file| file.name());
        let started = self.now();
        let result = files.iter().try_for_each(|file| file.sync());
        self.counters.synced(self.now() - started);

        let mut state = self.pipeline.state.lock();
        match (result, flights.last()) {
            (Err(error), _) => state.fail(&error, true),
            (Ok(()), Some(&Flight { index, term, .. })) => {
                state.durable_index = index;
                if state.truncate_to.is_none_or(|kept| index <= kept) {
                    self.emit(Event::Durable { index, term });
                }
            }
            (Ok(()), None) => {}
        }
        state.leave(Stage::Sync, flights, Stage::Finish);
        self.proceed(state)
    }

    fn pass(
        self: &Arc<Self>,
        stage: Stage,
        flight: Flight,
        result: Result<()>,
        next: Stage,
    ) -> Option<Task> {
        let mut state = self.pipeline.state.lock();
        if let Err(error) = result {
            state.fail(&error, false);
        }
        // A batch may skip the settle stage, but not pass one that is in it.
        let next = if stage == Stage::Write && state.is_settling() { Stage::Settle } else { next };
        state.leave(stage, [flight], next);
        self.proceed(state)
    }
}
