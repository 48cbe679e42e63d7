//! The commit log as a replicated log. One entry is one batch, and there is no second log.
//!
//! The store decides nothing about leadership. It is told to lead or follow and what is committed,
//! and it reports what it has proposed and what is durable.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;

use crate::catalog::Overview;
use crate::core::Core;
use crate::format::batch::Batch;
use crate::format::record::Record;
use crate::log::{Reader, batch_of};
use crate::pipeline::{Role, State};
use crate::{Cause, Error, Result, Seq, ShardId};

/// Saved entries stay in memory up to this size, for followers that are a little behind.
const RECENT_BYTES: usize = 8 << 20;

/// One entry of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogEntry {
    /// Its index, from 1.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// Replication's own data. The latest note outlives its record, in the manifest.
    pub note: Option<Bytes>,
    /// The encoded batch; empty if the entry has no commits.
    pub batch: Bytes,
}

/// What a replica's store reports. The listener may be called under the store's locks, so it must
/// only queue the event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// While leading: a new entry, not yet durable here. None comes after [`ReplicaLog::follow`].
    Proposed(LogEntry),
    /// The log is durable up to this entry.
    Durable {
        /// Its index.
        index: u64,
        /// Its term.
        term: u64,
    },
    /// Entries up to `index` are saved and readable.
    Saved {
        /// The last of them.
        index: u64,
    },
    /// Answers wait for proof that this replica still leads. Pass it to [`ReplicaLog::confirm`].
    Confirm(u64),
    /// The disk failed, or a leader's entry was wrong. The store takes nothing more until it is
    /// closed and opened again.
    Failed(String),
    /// The disk is too full for commits that add data.
    Full,
    /// A shard's saved bytes are wrong.
    Damaged(ShardId),
}

/// How far the log reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// The first entry that can be read. The term before it is known too.
    pub first_index: u64,
    /// The first entry that can be read without the disk.
    pub memory_index: u64,
    /// The last entry, durable or not.
    pub last_index: u64,
    /// The last durable entry.
    pub durable_index: u64,
    /// The last saved entry.
    pub saved_index: u64,
}

/// Replication's handle on a store. Only [`entries`](Self::entries) touches the disk.
#[derive(Clone)]
pub struct ReplicaLog(pub(crate) Arc<Core>);

/// The log as replication has been told of it, which the pipeline may not have caught up with.
pub(crate) struct Recent {
    last_index: u64,
    /// The last entries.
    entries: VecDeque<LogEntry>,
    bytes: usize,
    /// Each term's first index, and the term.
    terms: Vec<(u64, u64)>,
    /// Terms are known from this index on.
    known_from: u64,
}

impl LogEntry {
    pub(crate) fn of(index: u64, term: u64, note: Option<Bytes>, batch: &Batch) -> Self {
        Self {
            index,
            term,
            note,
            batch: if batch.summary.commits == 0 { Bytes::new() } else { batch.encode() },
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.batch.len()
    }
}

impl Recent {
    pub fn new<'a>(overview: &Overview, later: impl Iterator<Item = &'a Record>) -> Self {
        let terms = overview.terms.clone();
        let known_from = if terms.len() < crate::catalog::TERMS_KEPT { 0 } else { terms[0].0 };
        let mut recent = Self {
            last_index: overview.position.index,
            entries: VecDeque::new(),
            bytes: 0,
            terms,
            known_from,
        };
        later.for_each(|record| recent.extend_terms(record.header.term));
        recent
    }

    pub fn last_term(&self) -> u64 {
        self.terms.last().map_or(0, |&(_, term)| term)
    }

    pub fn push(&mut self, entry: LogEntry) {
        assert_eq!(entry.index, self.last_index + 1, "the log has no gaps");
        self.extend_terms(entry.term);
        self.bytes += entry.size();
        self.entries.push_back(entry);
    }

    /// Lets go of saved entries beyond the budget.
    pub fn trim(&mut self, saved_index: u64) {
        while self.bytes > RECENT_BYTES
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= saved_index)
        {
            self.bytes -= entry.size();
        }
    }

    fn extend_terms(&mut self, term: u64) {
        self.last_index += 1;
        if term != self.last_term() {
            self.terms.push((self.last_index, term));
        }
    }

    fn memory_index(&self) -> u64 {
        self.last_index + 1 - self.entries.len() as u64
    }
}

impl State {
    fn truncate(&mut self, last_index: u64) {
        assert!(last_index >= self.saved_index, "a saved entry is never replaced");
        let recent = &mut self.recent;
        recent.last_index = recent.last_index.min(last_index);
        while let Some(entry) = recent.entries.pop_back_if(|entry| entry.index > last_index) {
            recent.bytes -= entry.size();
        }
        recent.terms.retain(|&(first, _)| first <= last_index);
        self.appends.retain(|entry| entry.index <= last_index);
        self.truncate_to = Some(self.truncate_to.unwrap_or(u64::MAX).min(last_index));
    }
}

impl Core {
    pub(crate) fn follow(self: &Arc<Self>, cause: Cause) {
        let mut state = self.pipeline.state.lock();
        if std::mem::replace(&mut state.role, Role::Following) != Role::Following {
            // Batches that were ordered and never proposed must go.
            let proposed = state.recent.last_index;
            state.truncate(proposed);
        }
        state.notes.clear();
        let answer = state.give_up_replies(cause, "this replica stopped leading".into());
        self.wake(state);
        answer();
    }
}

impl ReplicaLog {
    /// How far the log reaches.
    pub fn bounds(&self) -> Bounds {
        let state = self.0.pipeline.state.lock();
        let memory_index = state.recent.memory_index();
        Bounds {
            first_index: self
                .0
                .first_index
                .load(Ordering::SeqCst)
                .min(memory_index)
                .max(state.recent.known_from + 1),
            memory_index,
            last_index: state.recent.last_index,
            durable_index: state.durable_index.min(state.truncate_to.unwrap_or(u64::MAX)),
            saved_index: state.saved_index,
        }
    }

    /// Whether any commit waits to be proposed.
    pub fn has_work(&self) -> bool {
        let state = self.0.pipeline.state.lock();
        state.queued() > 0 || state.ordered_index > state.recent.last_index
    }

    /// An entry's term. It is 0 at index 0, and `None` past the end or too long ago.
    pub fn term(&self, index: u64) -> Option<u64> {
        let recent = &self.0.pipeline.state.lock().recent;
        let term =
            recent.terms.iter().rfind(|&&(first, _)| first <= index).map_or(0, |&(_, term)| term);
        (recent.known_from..=recent.last_index).contains(&index).then_some(term)
    }

    /// The latest saved note, and its entry's index.
    pub fn note(&self) -> Option<(u64, Bytes)> {
        self.0.ledger.lock().note()
    }

    /// The first entries of `range`: at least one, and more until they pass `max_bytes`. Below
    /// [`Bounds::memory_index`] this reads the disk.
    pub fn entries(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<LogEntry>> {
        let mut taken = Taken { entries: Vec::new(), room: max_bytes, next: range.start };
        loop {
            let state = self.0.pipeline.state.lock();
            let (memory_index, end) =
                (state.recent.memory_index(), range.end.min(state.recent.last_index + 1));
            if taken.next >= memory_index.min(end) || taken.is_full() {
                let skipped = taken.next.saturating_sub(memory_index) as usize;
                for entry in state.recent.entries.iter().skip(skipped) {
                    if taken.is_full() || entry.index >= end {
                        break;
                    }
                    taken.push(entry.clone());
                }
                return Ok(taken.entries);
            }
            drop(state);
            let first = taken.next;
            // History may expire under the read, and that is not damage.
            self.read(&mut taken, memory_index.min(end)).map_err(|error| {
                match first < self.bounds().first_index {
                    true => Error::TooOld {
                        oldest: self.0.checkpointer.published().catalog.position().head.seq,
                    },
                    false => error,
                }
            })?;
        }
    }

    fn read(&self, taken: &mut Taken, end: u64) -> Result<()> {
        let files = &self.0.files;
        let mut reader =
            Reader::new(files.clone(), &self.0.checkpointer.published().manifest.overview);
        let first = taken.next;
        let found = reader
            .find(|header| header.index >= first)?
            .filter(|(record, _)| record.header.index == first);
        let (mut record, mut copies) = found.ok_or_else(|| Error::Damaged {
            file: crate::format::Dir::Commits.path().into(),
            shard: None,
            detail: format!("record {first} cannot be found"),
        })?;
        loop {
            let batch = batch_of(files, &record, &copies)?;
            taken.push(LogEntry::of(
                record.header.index,
                record.header.term,
                record.note.clone(),
                &batch,
            ));
            if taken.next == end || taken.is_full() {
                return Ok(());
            }
            (record, copies) = reader.next_saved(&record.position())?;
        }
    }

    /// Takes a leader's entries, or a new leader's first. If the first is at or below the last
    /// index, the entries from there on are replaced.
    pub fn append(&self, entries: Vec<LogEntry>) {
        self.change(|state| {
            assert!(state.role == Role::Following, "a leader's entries are its own");
            for entry in entries {
                if entry.index <= state.recent.last_index {
                    state.truncate(entry.index - 1);
                }
                state.recent.push(entry.clone());
                state.appends.push_back(entry);
            }
        });
    }

    /// Removes the entries above `last_index`, none of which may be committed.
    pub fn truncate(&self, last_index: u64) {
        self.change(|state| {
            if last_index < state.recent.last_index {
                state.truncate(last_index);
            }
        });
    }

    /// Starts to take commits in `term`, once every entry now in the log is saved. Append the
    /// term's first entry before this, and call it once in a term.
    pub fn lead(&self, term: u64) {
        let mut ledger = self.0.ledger.lock();
        ledger.forget_verdicts();
        ledger.inherited = ledger.saved().head.seq;
        drop(ledger);
        let fence = (self.0.env.random)();
        self.change(|state| {
            if !self.0.is_closing() {
                (state.role, state.fence) =
                    (Role::Leading { term, inherited: state.recent.last_index }, fence);
            }
        });
    }

    /// Stops taking commits. Those that wait are answered *unknown*.
    pub fn follow(&self) {
        self.0.follow(Cause::NotLeader);
    }

    /// While leading: makes an entry of `note`, which comes back as [`Event::Proposed`].
    pub fn propose_note(&self, note: Bytes) {
        self.change(|state| state.notes.extend((state.role != Role::Following).then_some(note)));
    }

    /// Says that the partition has committed this log up to `index`.
    pub fn commit(&self, index: u64) {
        self.change(|state| {
            state.commit_index = state.commit_index.max(index.min(state.recent.last_index))
        });
    }

    /// Says that this replica still led at some time after [`Event::Confirm`] gave `ticket`.
    pub fn confirm(&self, ticket: u64) {
        self.change(|state| state.confirmed = state.confirmed.max(ticket));
    }

    /// The last root that observers of this replica may show.
    pub fn returned(&self) -> Seq {
        self.0.returned.load(Ordering::SeqCst)
    }

    /// On a leader: the last root that any leader has returned, if this one can tell. If not, no
    /// observer in the partition is fresh until a commit returns one.
    pub fn last_returned(&self) -> Option<Seq> {
        let state = self.0.pipeline.state.lock();
        let leading = state.role != Role::Following && !state.is_catching_up();
        drop(state);
        // Held while callers are answered, so no root is returned and not yet counted.
        let _watermark = self.0.watermark.lock();
        (leading && self.0.knows_returned()).then(|| self.returned())
    }

    /// Says that a leader returned the root at `seq`. Observers get it once it is saved here.
    pub fn release(&self, seq: Seq) {
        if seq > self.returned() {
            self.change(|state| state.released = state.released.max(Some(seq)));
        }
    }

    /// Tells observers that all that was returned before `monotonic` has been released here.
    pub fn fresh_as_of(&self, monotonic: Duration) {
        if !self.0.pipeline.state.lock().is_catching_up() {
            self.0.publish_time(monotonic);
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.pipeline.state.lock();
        change(&mut state);
        self.0.wake(state);
    }
}

/// The entries gathered for one call.
struct Taken {
    entries: Vec<LogEntry>,
    room: usize,
    next: u64,
}

impl Taken {
    fn is_full(&self) -> bool {
        self.room == 0 && !self.entries.is_empty()
    }

    fn push(&mut self, entry: LogEntry) {
        (self.room, self.next) = (self.room.saturating_sub(entry.size()), entry.index + 1);
        self.entries.push(entry);
    }
}
