//! The finish stage: a saved batch becomes readable, then is returned, and only then is released
//! to observers. A forwarded commit's root is returned later, by its [`Delivery`](crate::Delivery).

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use shardroot_types::Ahead;

use super::Pipeline;
use super::admit::{Reply, Unflushed};
use super::outcome::outcome;
use super::state::{Stage, State, Task};
use crate::event::Event;
use crate::format::record::Record;
use crate::ledger::RETURN_TIME;
use crate::passage::Stamps;
use crate::release::Releasing;
use crate::{Cause, CommitError, Outcome, Seq};

/// What the order stage made of a commit. It holds only if all ordered before it is saved.
pub(super) enum Verdict {
    Applied(Seq, Ahead),
    /// It changes no shard.
    Unchanged,
    /// Its identity was decided before.
    Retry,
    Failed(CommitError),
}

/// The callers of one run of the order stage.
pub(super) struct Replies {
    /// They wait for this record to be saved.
    pub index: u64,
    /// And for this confirmation that the store still leads.
    pub ticket: Option<u64>,
    pub verdicts: Vec<(Reply, Verdict)>,
    /// Those of their own run of the order stage, and then those of that record.
    pub stamps: Stamps,
}

impl Replies {
    pub fn is_due(&self, saved_index: u64, confirmed: u64) -> bool {
        self.index <= saved_index && self.ticket.is_none_or(|ticket| ticket <= confirmed)
    }
}

thread_local! {
    static IN_CALLBACK: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is in a commit's callback, where waiting for the pipeline would never end.
pub(crate) fn in_callback() -> bool {
    IN_CALLBACK.get()
}

pub(super) fn as_callback<T>(callback: impl FnOnce() -> T) -> T {
    let outer = IN_CALLBACK.replace(true);
    let result = callback();
    IN_CALLBACK.set(outer);
    result
}

/// Answers commits whose batch may or may not come to be saved.
pub(super) fn leave_unknown(
    verdicts: impl IntoIterator<Item = (Reply, Verdict)>,
    cause: Cause,
    message: &str,
) {
    for (reply, verdict) in verdicts {
        match verdict {
            Verdict::Applied(..) => reply.send(Err(CommitError::Unknown(cause, message.into()))),
            _ => reply.turn_away(cause, message),
        }
    }
}

impl State {
    /// Takes every waiting caller. The closure answers them, and must run with no lock held.
    pub fn give_up_replies(&mut self, cause: Cause, message: String) -> impl FnOnce() + use<> {
        let replies = std::mem::take(&mut self.replies);
        move || {
            leave_unknown(replies.into_iter().flat_map(|replies| replies.verdicts), cause, &message)
        }
    }
}

impl Pipeline {
    pub(super) fn finish(self: &Arc<Self>) -> Option<Task> {
        let mut state = self.state.lock();
        let (index, confirmed) = (state.savable().max(state.saved_index), state.confirmed);
        let count = (index - state.saved_index) as usize;
        let flights: Vec<_> = state.waiting(Stage::Finish).drain(..count).collect();
        let mut due: Vec<_> =
            std::iter::from_fn(|| state.replies.pop_front_if(|next| next.is_due(index, confirmed)))
                .collect();
        let mut released = state.released.take();
        state.is_release_due = false;
        let inherits = state.is_catching_up();
        drop(state);

        let epoch = flights.iter().flat_map(|it| &it.record).map(Record::epoch).max();
        let is_new_epoch = epoch.is_some_and(|epoch| self.releaser.enter_epoch(epoch));
        let (mut ledger, now) = (self.shared.ledger.lock(), self.shared.now());
        if is_new_epoch {
            released = None;
            ledger.forget_releases();
        }
        let was_silent = !ledger.knows_returned()
            || ledger.waiting_since().is_some_and(|since| since + RETURN_TIME < now);
        for flight in flights {
            if let Some(stamps) = flight.stamps {
                self.shared.counters.passed(&stamps.until(now));
                for Replies { stamps: own, .. } in
                    due.iter_mut().filter(|it| it.index == flight.index)
                {
                    *own = Stamps { began: own.began, ordered: own.ordered, ..stamps };
                }
            }
            let record = flight.record.expect("a durable batch has its record");
            if record.summary.commits > 0 {
                self.shared.lines.write().advance(ledger.saved().head, record.summary.line);
            }
            if let Some(note) = &record.note {
                self.shared.levels.store(crate::format::note::levels(note));
            }
            ledger.save(record, now);
        }
        if count > 0 {
            self.releaser.stamp_saved(&mut ledger, Duration::ZERO);
        }
        self.shared.visible.store(ledger.saved().head);
        if inherits {
            ledger.inherited = ledger.saved().head.seq;
        }
        ledger.answering = Some(index);
        drop(ledger);

        let (releasing, mut unflushed) = (self.releaser.hold(), Unflushed::default());
        for replies in due {
            self.answer(replies, &releasing, &mut unflushed);
        }
        releasing.release(released.unwrap_or(0));
        drop(releasing);
        drop(unflushed);
        if was_silent && !self.shared.is_replica() {
            // The first root after a crash or a long wait makes observers fresh now, and not at the next tick.
            self.releaser.publish_time(self.shared.now());
        }

        let mut state = self.state.lock();
        state.saved_index = index;
        state.recent.trim(index);
        if count > 0 {
            self.shared.emit(Event::Saved { index });
        }
        let unanswered = state.replies.front().map_or(u64::MAX, |replies| replies.index);
        drop(state);
        let mut ledger = self.shared.ledger.lock();
        ledger.absorb(now, unanswered);
        ledger.answering = None;
        drop(ledger);
        if count > 0 {
            self.after_batches();
        }

        let mut state = self.state.lock();
        state.free(Stage::Finish);
        self.proceed(state)
    }

    fn answer(&self, replies: Replies, releasing: &Releasing<'_>, unflushed: &mut Unflushed) {
        let mut ledger = self.shared.ledger.lock();
        let head = ledger.saved_at(replies.index).head;
        let outcome = |(reply, verdict)| (outcome(&mut ledger, head, &reply, verdict), reply);
        let outcomes: Vec<(Outcome, Reply)> = replies.verdicts.into_iter().map(outcome).collect();
        drop(ledger);

        let (mut returned, passage) = (None, replies.stamps.until(self.shared.now()));
        unflushed.begin_batch();
        for (outcome, reply) in outcomes {
            self.shared.counters.answered(&outcome);
            let root_seq = outcome.as_ref().ok().map(|receipt| receipt.root_seq);
            if reply.deliver(outcome, &passage, unflushed) {
                returned = returned.max(root_seq);
            }
        }
        returned.into_iter().for_each(|seq| releasing.release(seq));
    }
}
