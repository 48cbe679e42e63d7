//! Where each batch is, and which stage runs next. It does no I/O.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;

use super::Recent;
use super::admit::{Load, Pending, Queue};
use super::batching::{self, Batching, UnderWay};
use super::finish::Replies;
use super::line_ends::LineState;
use super::show::Unshown;
use super::syncs::{Syncs, Turn};
use super::{Flight, Peers, joined};
use crate::env::Pool;
use crate::event::LogEntry;
use crate::format::batch::Batch;
use crate::{Cause, Error, ShardId};

/// Finishing this many parts and commits takes about a tenth of a millisecond.
const BRIEF_FINISH: usize = 1024;

/// In the order that a batch passes them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Order,
    Write,
    Settle,
    Record,
    Sync,
    Mark,
    Finish,
    Rollback,
    Show,
}

pub(super) enum Task {
    Order,
    Write(Flight),
    WriteJoined(Vec<Flight>),
    Settle(Vec<Flight>),
    Record(Flight),
    Show(Arc<Batch>),
    Sync(Turn),
    Mark(Vec<Flight>),
    Finish,
    Rollback,
}

impl Task {
    /// Where it must run. Callers should not wait for a thread to wake, so a finish may run anywhere.
    pub fn pool(&self) -> Option<Pool> {
        match self {
            Self::Finish => None,
            Self::Sync(_) | Self::Mark(_) => Some(Pool::Sync),
            _ => Some(Pool::Commit),
        }
    }
}

/// Who makes the batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// This store, and a durable batch is saved.
    Alone,
    /// This store, once the entries up to `inherited` are saved.
    Leading { term: u64, inherited: u64 },
    /// Another replica.
    Following,
}

/// What stopped the stages.
#[derive(Clone)]
pub(super) struct Failure {
    pub cause: Cause,
    pub message: String,
    /// A sync of the commit log failed, so the records that wait for one cannot be trusted to it.
    pub log_failed: bool,
    /// The rollback failed too, or this is a replica, which must be opened again.
    pub stuck: bool,
    pub retry: bool,
}

pub(crate) struct State {
    pub role: Role,
    /// See [`Identity::fence`](crate::Identity::fence).
    pub fence: u64,
    /// The fence as this open or this term drew it.
    pub first_fence: u64,
    pub(super) line: LineState,
    pub(super) queue: Queue,
    pub(super) batching: Batching,
    /// A leader's entries that a follower has yet to take in.
    pub appends: VecDeque<LogEntry>,
    /// Notes that a leader has yet to make entries of.
    pub notes: VecDeque<Bytes>,
    /// Compactions that wait to become entries, each with where to put its index.
    pub compactions: VecDeque<(Range<ShardId>, Arc<OnceLock<u64>>)>,
    /// A cold read has finished, so a parked commit can go on.
    pub(super) warmed: bool,
    /// Commits that wait for cold reads, or behind one that does.
    pub(super) parked: Load,
    /// By index, what the order stage has added to recent batches.
    added: VecDeque<(u64, usize)>,
    pub(super) held: bool,
    /// The next commit is a put whose room is on its way.
    pub awaits_room: bool,
    /// A leader is about to hand over, and orders nothing more.
    pub is_winding_down: bool,
    /// It leads a partition with no other member, so no peer can have a batch that it voids.
    pub has_no_peers: bool,
    /// What is durable here may be committed with no other copy.
    pub votes_alone: bool,
    pub(super) abandoned: bool,

    busy: [bool; 9],
    pub(super) syncs: Syncs,
    /// The batches in front of each stage.
    waiting: [VecDeque<Flight>; 7],
    /// The callers that wait, in order.
    pub(super) replies: VecDeque<Replies>,
    pub(super) failure: Option<Failure>,
    /// Entries above this index are to be removed.
    pub truncate_to: Option<u64>,

    pub ordered_index: u64,
    pub(super) synced_index: u64,
    /// Only what has its mark too, if it needs one.
    pub durable_index: u64,
    /// What the partition has committed. A lone store needs nobody's word.
    pub commit_index: u64,
    pub saved_index: u64,
    /// The recorded batches that the trees may lack, each with its index. None of them is saved.
    pub(super) unshown: VecDeque<(u64, Arc<Unshown>)>,
    tickets: u64,
    pub confirmed: u64,
    /// A leader has said that more was returned.
    pub released: Option<u64>,
    /// The release has waited for a batch for long enough.
    pub(super) is_release_due: bool,
    pub recent: Recent,
    /// While leading: the room that the followers have.
    pub peers: Peers,
}

impl State {
    /// `unsaved` are the durable batches that follow `saved_index`.
    pub fn new(
        role: Role,
        fence: u64,
        saved_index: u64,
        unsaved: Vec<Flight>,
        recent: Recent,
        cores: usize,
    ) -> Self {
        let durable_index = saved_index + unsaved.len() as u64;
        let mut waiting: [VecDeque<Flight>; 7] = Default::default();
        waiting[Stage::Finish as usize] = unsaved.into();
        Self {
            role,
            fence,
            first_fence: fence,
            line: LineState::Ended,
            queue: Queue::default(),
            batching: Batching::new(cores),
            appends: VecDeque::new(),
            notes: VecDeque::new(),
            compactions: VecDeque::new(),
            warmed: false,
            parked: Load::default(),
            added: VecDeque::new(),
            held: false,
            awaits_room: false,
            is_winding_down: false,
            has_no_peers: false,
            votes_alone: false,
            abandoned: false,
            busy: [false; 9],
            syncs: Syncs::default(),
            waiting,
            replies: VecDeque::new(),
            failure: None,
            truncate_to: None,
            ordered_index: durable_index,
            synced_index: durable_index,
            durable_index,
            commit_index: if role == Role::Alone { u64::MAX } else { saved_index },
            saved_index,
            unshown: VecDeque::new(),
            tickets: 0,
            confirmed: 0,
            released: None,
            is_release_due: false,
            recent,
            peers: Peers::default(),
        }
    }

    /// Claims a stage that can run, the latest first.
    pub(super) fn next_task(&mut self, now: Duration) -> Option<Task> {
        if self.abandoned || self.busy[Stage::Rollback as usize] {
            return None;
        }
        let Self { saved_index, durable_index, ordered_index, .. } = *self;
        assert!(saved_index <= durable_index, "only what is durable here is saved here");
        assert!(durable_index <= ordered_index, "only what was ordered is durable");
        if self.can_finish() && self.claim(Stage::Finish) {
            return Some(Task::Finish);
        }
        // Also after a failure, since a rollback expects the trees to have all that it keeps.
        if !self.unshown.is_empty() && self.claim(Stage::Show) {
            return Some(Task::Show(self.unshown[0].1.lock().clone()));
        }
        if !self.waiting(Stage::Mark).is_empty() && self.claim(Stage::Mark) {
            return Some(Task::Mark(self.waiting(Stage::Mark).drain(..).collect()));
        }
        if !self.has_log_failed()
            && let Some(turn) = self.syncs.begin(&mut self.waiting[Stage::Sync as usize])
        {
            return Some(Task::Sync(turn));
        }
        if self.failure.is_none() {
            for stage in [Stage::Record, Stage::Settle, Stage::Write] {
                let is_gathering = stage == Stage::Write && self.is_gathering(now);
                if !self.waiting(stage).is_empty() && !is_gathering && self.claim(stage) {
                    let waiting = self.waiting(stage);
                    return match stage {
                        Stage::Record => waiting.pop_front().map(Task::Record),
                        Stage::Settle => Some(Task::Settle(waiting.drain(..).collect())),
                        _ if joined::is_backlog(waiting.len()) => {
                            Some(Task::WriteJoined(waiting.drain(..).collect()))
                        }
                        _ => waiting.pop_front().map(Task::Write),
                    };
                }
            }
        }
        let wants_rollback =
            self.failure.as_ref().map_or(self.truncate_to.is_some(), |failure| failure.retry);
        if wants_rollback {
            return (!self.is_running() && self.claim(Stage::Rollback)).then_some(Task::Rollback);
        }
        (self.can_order(now) && self.claim(Stage::Order)).then_some(Task::Order)
    }

    /// Claims the finish stage if it can run, and has so little to do that waking a thread for it
    /// would cost about as much.
    pub(super) fn claim_brief_finish(&mut self) -> bool {
        let due = self.savable().saturating_sub(self.saved_index) as usize;
        let batches = self.waiting[Stage::Finish as usize].iter().take(due);
        let work: usize =
            batches.map(|it| it.placed.len() + it.batch.summary.commits as usize).sum();
        let is_stopped = self.abandoned || self.busy[Stage::Rollback as usize];
        !is_stopped && due > 0 && work <= BRIEF_FINISH && self.claim(Stage::Finish)
    }

    /// Frees `stage`, and passes on the batches that it had.
    pub(super) fn leave(
        &mut self,
        stage: Stage,
        flights: impl IntoIterator<Item = Flight>,
        next: Stage,
    ) {
        self.free(stage);
        self.waiting(next).extend(flights);
    }

    pub(super) fn free(&mut self, stage: Stage) {
        self.busy[stage as usize] = false;
    }

    /// Stops the stages. The first error is the one that callers hear of.
    pub(super) fn fail(&mut self, error: &Error, log_failed: bool) {
        tracing::warn!(%error, "a batch failed");
        let (cause, message) = (Cause::of(error), error.to_string());
        let first = Failure { cause, message, log_failed, stuck: false, retry: true };
        self.failure.get_or_insert(first).log_failed |= log_failed;
    }

    pub(super) fn has_log_failed(&self) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.log_failed)
    }

    pub(super) fn retry_rollback(&mut self) {
        if self.role == Role::Alone
            && let Some(failure) = &mut self.failure
        {
            failure.retry = true;
        }
    }

    pub(super) fn waiting(&mut self, stage: Stage) -> &mut VecDeque<Flight> {
        &mut self.waiting[stage as usize]
    }

    /// Whether synced batches need a mark, or must not pass one that does.
    pub(super) fn is_marking(&self) -> bool {
        let is_at_work =
            self.busy[Stage::Mark as usize] || !self.waiting[Stage::Mark as usize].is_empty();
        self.role == Role::Alone || self.votes_alone || is_at_work
    }

    pub(super) fn is_settling(&self) -> bool {
        self.busy[Stage::Settle as usize] || !self.waiting[Stage::Settle as usize].is_empty()
    }

    /// Takes every batch above `index` out of the pipeline, in order. No stage may be running.
    pub(super) fn take_above(&mut self, index: u64) -> Vec<Flight> {
        let mut taken = Vec::new();
        for waiting in &mut self.waiting {
            let (above, kept): (Vec<_>, Vec<_>) =
                waiting.drain(..).partition(|flight| flight.index > index);
            taken.extend(above);
            waiting.extend(kept);
        }
        taken.sort_by_key(|flight| flight.index);
        taken
    }

    /// The last index that may be saved now.
    pub(super) fn savable(&self) -> u64 {
        let due =
            self.durable_index.min(self.commit_index).min(self.truncate_to.unwrap_or(u64::MAX));
        let Some(&(unshown, _)) = self.unshown.front().filter(|(index, _)| *index <= due) else {
            return due;
        };
        // A forced recovery commits what came before it. Saved without its record, those commits
        // would be of the old epoch, which may have given their `seq`s to others.
        let waiting = self.waiting[Stage::Finish as usize].iter().rev();
        let held = waiting.take_while(|it| it.index >= unshown).filter(|it| it.index <= due);
        let has_recovery = held.flat_map(|it| &it.record).any(|record| record.epoch() > 1);
        if has_recovery { self.saved_index } else { unshown - 1 }
    }

    /// Whether nothing runs, and nothing will unless it is asked to.
    pub fn is_quiet(&self) -> bool {
        !self.is_running() && self.queue.is_empty() && self.parked.commits == 0
    }

    /// Whether no batch is unsaved, or being made.
    pub(super) fn has_saved_all_ordered(&self) -> bool {
        self.ordered_index == self.saved_index && !self.busy[Stage::Order as usize]
    }

    /// Whether no caller waits for a commit that was ordered.
    pub fn owes_no_answer(&self) -> bool {
        self.replies.is_empty() && !self.busy[Stage::Order as usize]
    }

    /// Whether the commit log may hold a record that could not be voided.
    pub fn is_stuck(&self) -> bool {
        self.failure.is_some()
    }

    /// Commits that wait to be ordered.
    pub fn queued(&self) -> usize {
        self.queue.len() + self.parked.commits
    }

    /// Stops every stage for good, and gives the commits that were queued.
    pub fn abandon(&mut self) -> Vec<Pending> {
        self.abandoned = true;
        self.replies.clear();
        self.queue.take_all()
    }

    fn is_running(&self) -> bool {
        self.busy.contains(&true) || !self.syncs.is_empty()
    }

    fn claim(&mut self, stage: Stage) -> bool {
        !std::mem::replace(&mut self.busy[stage as usize], true)
    }

    fn can_finish(&self) -> bool {
        // A release is not worth a thread's waking if a batch is about to take it along.
        let is_alone = self.ordered_index == self.saved_index;
        self.savable() > self.saved_index
            || (self.released.is_some() && (is_alone || self.is_release_due))
            || self
                .replies
                .front()
                .is_some_and(|replies| replies.is_due(self.saved_index, self.confirmed))
    }

    /// Whether the order stage would turn commits away rather than order them.
    pub(super) fn turns_away(&self) -> Option<(Cause, String)> {
        match &self.failure {
            Some(failure) if failure.stuck => Some((failure.cause, failure.message.clone())),
            _ if self.role == Role::Following => {
                Some((Cause::NotLeader, "this replica does not lead".into()))
            }
            _ => None,
        }
    }

    /// A new leader waits until what it inherited is saved, so that it knows every earlier attempt.
    pub fn is_catching_up(&self) -> bool {
        matches!(self.role, Role::Leading { inherited, .. } if self.saved_index < inherited)
    }

    /// Takes the commits of the next batch.
    pub(super) fn take_batch(&mut self) -> Vec<Pending> {
        self.queue.take(batching::most((self.ordered_index - self.saved_index) as usize))
    }

    /// Notes that the order stage has added so many `bytes` to the new batch at `index`.
    pub(super) fn note_added(&mut self, index: u64, bytes: usize) {
        let unsaved = self.saved_index + 1..index;
        self.added.retain(|it| unsaved.contains(&it.0));
        self.added.extend((bytes > 0).then_some((index, bytes)));
    }

    fn has_added_much(&self) -> bool {
        let unsaved = self.saved_index + 1..=self.ordered_index;
        let added = self.added.iter().filter(|it| unsaved.contains(&it.0));
        added.map(|it| it.1).sum::<usize>() >= batching::MOST_ADDED
    }

    pub(super) fn new_ticket(&mut self) -> u64 {
        self.tickets += 1;
        self.tickets
    }

    /// Whether a follower is so far behind that its next entry is to join those that wait to be written.
    fn may_join(&self) -> bool {
        let waiting = &self.waiting[Stage::Write as usize];
        !self.appends.is_empty()
            && joined::is_backlog(waiting.len() + self.appends.len())
            && joined::has_room(waiting)
    }

    /// Whether the write stage should wait for an entry that is about to join.
    fn is_gathering(&self, now: Duration) -> bool {
        self.may_join() && self.truncate_to.is_none() && self.can_order(now)
    }

    fn can_order(&self, now: Duration) -> bool {
        let has_commits = !self.queue.is_empty() || self.warmed;
        if has_commits && self.turns_away().is_some() {
            return true;
        }
        let is_next = self.waiting[Stage::Write as usize].is_empty();
        if self.failure.is_some() || !(is_next || self.may_join()) {
            return false;
        }
        // Nothing is read until a new leader's first entry is saved, so that waits for no background
        // work, and nor do the entries before it, which are in memory anyway.
        if !self.appends.is_empty() {
            return !self.held || self.appends.iter().any(|entry| entry.batch.is_empty());
        }
        if self.is_catching_up() || self.is_winding_down {
            return false;
        }
        let under_way = UnderWay {
            unsaved: (self.ordered_index - self.saved_index) as usize,
            unsynced: (self.ordered_index - self.durable_index) as usize,
            unconfirmed: self.durable_index.saturating_sub(self.commit_index) as usize,
        };
        let is_held = self.held || self.awaits_room || self.has_added_much();
        !(self.notes.is_empty() && self.compactions.is_empty())
            || (has_commits && !is_held && self.batching.is_due(self.queue.len(), under_way, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Overview;

    /// Bug 1825.
    #[test]
    fn no_batch_begins_while_unsaved_ones_have_much_that_no_caller_sent() {
        let recent = Recent::new(&Overview::default(), [].into_iter());
        let mut state = State::new(Role::Alone, 1, 0, Vec::new(), recent, 2);
        state.warmed = true;
        let mut order = |index, added| {
            (state.ordered_index, state.durable_index) = (index, index);
            state.note_added(index, added);
            state.can_order(Duration::from_secs(1))
        };
        assert!(order(1, batching::MOST_ADDED - 1) && !order(2, 1));
        assert!(order(2, 0), "a batch that was taken back counts no more");
        assert!(!order(3, 1));
        state.saved_index = 1;
        assert!(state.can_order(Duration::from_secs(1)));
    }
}
