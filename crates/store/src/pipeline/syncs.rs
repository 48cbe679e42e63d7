//! The sync stage: makes records durable, several syncs at a time.
//!
//! A record that waited for the sync before it would wait twice as long when the disk is slow. So
//! syncs overlap, each in a lane with a descriptor of its own, and count in the order that they
//! began. A lane hears of every failed write of the file, in this sync or in its last one, so a
//! record is never believed over an error that some other sync took.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::state::{Stage, State, Task};
use super::{Flight, Pipeline};
use crate::event::Event;
use crate::log::{OpenSegment, SYNC_LANES};

/// The syncs that have begun and do not count yet, oldest first.
#[derive(Default)]
pub(super) struct Syncs(VecDeque<Begun>);

struct Begun {
    lane: usize,
    flights: Vec<Flight>,
    has_ended: bool,
}

/// One sync to make.
pub(super) struct Turn {
    lane: usize,
    files: Vec<Arc<OpenSegment>>,
}

impl Syncs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes all the records that are `waiting` into a sync, if there are any and a lane is free.
    pub fn begin(&mut self, waiting: &mut VecDeque<Flight>) -> Option<Turn> {
        waiting.front()?;
        let lane = (0..SYNC_LANES).find(|&lane| self.0.iter().all(|begun| begun.lane != lane))?;
        let mut files: Vec<_> =
            waiting.iter_mut().filter_map(|flight| flight.unsynced.take()).collect();
        files.dedup_by_key(|file| file.name());
        self.0.push_back(Begun { lane, flights: waiting.drain(..).collect(), has_ended: false });
        Some(Turn { lane, files })
    }

    /// Ends the sync in `lane`. Gives the batches that no longer wait for it or an earlier one.
    fn end(&mut self, lane: usize) -> Vec<Flight> {
        self.0.iter_mut().for_each(|begun| begun.has_ended |= begun.lane == lane);
        let ended = std::iter::from_fn(|| self.0.pop_front_if(|begun| begun.has_ended));
        ended.flat_map(|begun| begun.flights).collect()
    }
}

impl Pipeline {
    pub(super) fn sync(self: &Arc<Self>, Turn { lane, files }: Turn) -> Option<Task> {
        let started = self.shared.now();
        let result = files.iter().try_for_each(|file| file.sync(lane));
        let now = self.shared.now();
        self.shared.counters.synced(now - started);
        self.shared.governor.congestion.synced(now - started, now);
        self.read_back_if_unwatched();
        self.fail_if_disturbed();

        let mut state = self.state.lock();
        if let Err(error) = result {
            state.fail(&error, true);
        }
        let mut flights = state.syncs.end(lane);
        if let Some(last) = flights.last().filter(|_| !state.has_log_failed()) {
            state.synced_index = last.index;
        }
        if state.is_marking() {
            state.waiting(Stage::Mark).extend(flights);
        } else {
            self.count_durable(&mut state, &mut flights);
            state.waiting(Stage::Finish).extend(flights);
        }
        self.proceed(state)
    }

    /// Those of `flights` whose sync failed only pass through, to keep their order.
    pub(super) fn mark(self: &Arc<Self>, mut flights: Vec<Flight>) -> Option<Task> {
        let synced = self.state.lock().synced(&flights);
        let seq = synced.last().map_or(0, |flight| flight.batch.summary.head.seq);
        let shards = synced.iter().flat_map(|flight| &flight.placed).map(|part| part.shard);
        let mut marks = self.shared.marks.lock();
        marks.enter_epoch(self.shared.epoch.load(Ordering::SeqCst));
        let marked = marks.mark(seq, shards);
        drop(marks);

        let mut state = self.state.lock();
        match marked {
            Ok(()) => self.count_durable(&mut state, &mut flights),
            Err(error) => state.fail(&error, false),
        }
        state.leave(Stage::Mark, flights, Stage::Finish);
        self.proceed(state)
    }

    fn count_durable(&self, state: &mut State, flights: &mut [Flight]) {
        let now = self.shared.now();
        flights.iter_mut().for_each(|flight| flight.stamp(|it| it.durable = now));
        if let Some(&Flight { index, term, .. }) = state.synced(flights).last() {
            state.durable_index = index;
            if state.truncate_to.is_none_or(|kept| index <= kept) {
                self.shared.emit(Event::Durable { index, term });
            }
        }
    }
}

impl State {
    fn synced<'a>(&self, flights: &'a [Flight]) -> &'a [Flight] {
        &flights[..flights.partition_point(|flight| flight.index <= self.synced_index)]
    }
}
