//! The stages that put a batch on disk: write, seal, settle, record and sync.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::Flight;
use super::state::{Role, Stage, Task};
use crate::core::Core;
use crate::env::Pool;
use crate::format::Dir;
use crate::format::batch::{Batch, Part};
use crate::log::Appended;
use crate::replica::{Event, LogEntry};
use crate::{Error, Result};

/// Parts that a core takes at a time.
const CHUNK: usize = 8;
/// Another core is worth waking for this many parts.
const PARTS_PER_CORE: usize = 48;
const MOST_CORES: usize = 16;

impl Core {
    pub(super) fn write(self: &Arc<Self>, flight: Flight) -> Option<Task> {
        let batch = flight.batch.clone();
        let carried = self.choose_carried(&batch);
        let count = batch.parts.len();
        let width = (count / PARTS_PER_CORE).min(self.env.scheduler.cores()).min(MOST_CORES);
        if width <= 1 {
            return self.written(flight, self.append_parts(&batch, &carried, 0..count));
        }
        let (worker, core) = (self.clone(), self.clone());
        let work = move |chunk| {
            worker.append_parts(&batch, &carried, chunk * CHUNK..count.min((chunk + 1) * CHUNK))
        };
        self.env.fan_out(Pool::Commit, width, count.div_ceil(CHUNK), work, move |chunks| {
            let next = core.written(flight, chunks.into_iter().flatten());
            // Left to run here, a busy pipeline would nest one call in the next without end.
            core.spawn_task(next);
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
        parts: impl IntoIterator<Item = Appended>,
    ) -> Option<Task> {
        let mut result = Ok(());
        flight.placed.reserve(flight.batch.parts.len());
        for part in parts {
            flight.placed.push(part.placed);
            flight.needs_names |= part.needs_name;
            result = result.and(part.written);
        }
        self.pass(Stage::Write, flight, result, Stage::Seal)
    }

    pub(super) fn seal(self: &Arc<Self>, mut flight: Flight) -> Option<Task> {
        let root = {
            let mut tree = self.pipeline.hash_tree.lock();
            tree.update(flight.placed.iter().map(|part| (part.shard, part.root)));
            tree.root()
        };
        let summary = &mut Arc::make_mut(&mut flight.batch).summary;
        let mut result = Ok(());
        if !flight.own && summary.commits > 0 && summary.head.root != root {
            let (seq, theirs) = (summary.head.seq, summary.head.root);
            result = Err(Error::Invalid(format!(
                "at seq {seq} the leader's root is {theirs}, and this one is {root}"
            )));
        }
        summary.head.root = root;
        if flight.own && summary.commits > 0 {
            summary.returned_seq = self.returned.load(Ordering::SeqCst);
        }
        if flight.own && self.events.is_some() {
            self.propose(&flight);
        }
        let next = if flight.placed.iter().all(|part| part.carried) {
            Stage::Record
        } else {
            Stage::Settle
        };
        self.pass(Stage::Seal, flight, result, next)
    }

    /// Hands a leader's batch to replication, so that the followers write while this store does.
    fn propose(&self, flight: &Flight) {
        let entry = LogEntry::of(flight.index, flight.term, flight.note.clone(), &flight.batch);
        let mut state = self.pipeline.state.lock();
        if matches!(state.role, Role::Leading { term, .. } if term == flight.term)
            && state.failure.is_none()
        {
            state.recent.push(entry.clone());
            self.emit(Event::Proposed(entry));
        }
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
        let segment = writer.last().end.segment;
        let appended =
            writer.append(flight.term, vouched, &flight.note, &flight.batch, &flight.placed);
        drop(writer);
        let result = appended.map(|(record, file)| {
            if record.start().segment != segment {
                self.prepare_segments(record.start().segment);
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
        let next = if stage == Stage::Seal && state.is_settling() { Stage::Settle } else { next };
        state.leave(stage, [flight], next);
        self.proceed(state)
    }
}
