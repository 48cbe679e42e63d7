//! Takes batches back: after an error, or because a new leader has replaced them.
//!
//! The records are voided first, durably. Until then a crash could bring a batch back, so its
//! commits cannot be called refused and its shard bytes must stay.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::finish::Verdict;
use super::state::{Failure, Role, Stage, State, Task};
use super::{Flight, Pipeline};
use crate::event::Event;
use crate::format::record::{Position, Record};
use crate::{Cause, CommitError, ShardId};

impl Pipeline {
    pub(super) fn rollback(self: &Arc<Self>) -> Option<Task> {
        let mut state = self.state.lock();
        let (failure, truncate_to) = (state.failure.clone(), state.truncate_to);
        let keep = state.durable_index.min(truncate_to.unwrap_or(u64::MAX));
        let durable = state.waiting(Stage::Finish).iter().take_while(|flight| flight.index <= keep);
        let unsaved: Vec<Record> = durable.filter_map(|flight| flight.record.clone()).collect();
        drop(state);

        match failure.as_ref().map(|failure| failure.cause) {
            Some(Cause::DiskFull) => self.shared.space.give_up_reserve(),
            Some(Cause::DiskError) => {
                self.shared.governor.note_failed_batch(Some(self.shared.now()))
            }
            _ => {}
        }
        let last =
            unsaved.last().map_or_else(|| self.shared.ledger.lock().saved(), Record::position);
        if self.shared.writer.lock().has_passed(&last) {
            self.sequencer.lock().start_line();
        }
        let undisturbed = self.shared.files.look_for_disturbance();
        let unmarked = undisturbed.and_then(|()| self.shared.marks.lock().take_back(last.head.seq));
        let voided = unmarked.and_then(|()| self.shared.writer.lock().void_after(last));
        if voided.is_ok() {
            let dropped = self.state.lock().take_above(keep);
            self.undo(&dropped, &unsaved, last);
        }

        let mut state = self.state.lock();
        // Also if they could not be voided: a replica must not take them for their replacements.
        state.synced_index = keep;
        state.durable_index = keep;
        match &voided {
            Ok(()) => state.ordered_index = keep,
            Err(error) => state.fail(error, true),
        }
        if state.truncate_to == truncate_to {
            state.truncate_to = None;
        }
        let (mut unanswered, mut refused) = (None, None);
        match state.failure.take() {
            Some(failure) if voided.is_ok() && state.role == Role::Alone => {
                refuse(&mut state, keep, &failure)
            }
            // A peer may have the batch, or the disk may.
            Some(failure) => {
                if !failure.stuck {
                    self.shared.emit(Event::Failed(failure.message.clone()));
                }
                if voided.is_ok() && state.has_no_peers {
                    refused = Some(refuse_at_once(&mut state, keep, &failure));
                }
                unanswered = Some(state.give_up_replies(failure.cause, failure.message.clone()));
                state.failure =
                    Some(Failure { stuck: true, retry: false, log_failed: true, ..failure });
            }
            None => {}
        }
        drop(state);
        unanswered.into_iter().for_each(|answer| answer());
        refused.into_iter().for_each(|answer| answer());

        let mut state = self.state.lock();
        state.free(Stage::Rollback);
        self.proceed(state)
    }

    /// Removes `dropped` from the trees, the shard logs and the roots. `unsaved` are the durable
    /// records that stay, and `last` is the last record of all that does.
    fn undo(&self, dropped: &[Flight], unsaved: &[Record], last: Position) {
        let mut shards: BTreeSet<ShardId> = BTreeSet::new();
        for flight in dropped {
            shards.extend(flight.batch.parts.iter().map(|part| part.shard));
            shards.extend(flight.placed.iter().map(|part| part.shard));
        }

        let mut ledger = self.shared.ledger.lock();
        ledger.inherited = ledger.inherited.min(last.head.seq);
        let root_of = |shard| {
            let part = unsaved.iter().rev().find_map(|record| record.part(shard));
            (shard, part.map_or_else(|| ledger.shard_root(shard), |part| part.root))
        };
        let roots: Vec<_> = shards.into_iter().map(root_of).collect();
        drop(ledger);

        let shards = roots.iter().map(|&(shard, _)| shard);
        shards.clone().for_each(|shard| self.unshow(shard, last.head.seq));
        let parts = dropped.iter().flat_map(|flight| &flight.placed);
        self.shared.logs.roll_back(shards, last.head.seq, parts);
        self.hash_tree.write().update(roots);
        self.sequencer.lock().rewind(last);
        let last_commits = unsaved.iter().rfind(|it| it.summary.commits > 0);
        self.shared.clock.rewind(last.head.seq, last_commits.map(|it| it.summary.line));
        self.shared.new_timers.rewind(last.head.seq);
    }
}

/// Turns every verdict that rested on a voided batch into a refusal. A retry is still looked up.
fn refuse(state: &mut State, keep: u64, failure: &Failure) {
    for replies in state.replies.iter_mut().filter(|replies| replies.index > keep) {
        replies.index = keep;
        for (reply, verdict) in &mut replies.verdicts {
            reply.note_refusal();
            let error = match verdict {
                Verdict::Retry | Verdict::Failed(CommitError::Unknown(..)) => continue,
                // It was not judged here, and may have been saved where its range has gone.
                Verdict::Failed(CommitError::Refused(Cause::Moved, _)) if reply.receipt_moves() => {
                    CommitError::Unknown
                }
                _ => CommitError::Refused,
            };
            *verdict = Verdict::Failed(error(failure.cause, failure.message.clone()));
        }
    }
}

/// As [`refuse`], for a store that is about to close. The closure answers, with no lock held.
fn refuse_at_once(state: &mut State, keep: u64, failure: &Failure) -> impl FnOnce() + use<> {
    let first = state.replies.partition_point(|replies| replies.index <= keep);
    let (voided, Failure { cause, message, .. }) =
        (state.replies.split_off(first), failure.clone());
    move || {
        for (reply, verdict) in voided.into_iter().flat_map(|replies| replies.verdicts) {
            match verdict {
                Verdict::Applied(..) if reply.unborn().is_none() => {
                    reply.send(Err(CommitError::Refused(cause, message.clone())))
                }
                _ => reply.turn_away(cause, &message),
            }
        }
    }
}
