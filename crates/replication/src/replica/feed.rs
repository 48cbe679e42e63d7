//! Getting entries to each follower, and deciding when only an image will do.
//!
//! A leader keeps nothing for the sake of a slow follower. One that falls out of the entries in
//! memory is fed from the store's history, by jobs, faster than the log grows by a rate that the
//! gear sets. It then catches up under any load that it can take.
//!
//! A follower holds what it was sent until its disk has it, so its window is counted in bytes. Raft
//! counts only messages, and so gets no entry to send but those that are lent to it here.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use raft::{Progress, ProgressState};
use shardroot_store::env::Pool;
use shardroot_store::{Error, LogEntry, Result};

use super::allowance::Allowance;
use super::leader::Tracked;
use super::{Replica, TOP_GEAR};
use crate::NodeId;
use crate::driver::News;
use crate::log::{self, Position};
use crate::membership::Health;
use crate::message::{Body, Echo, Verdict};

/// The most bytes of entries in one message, unless a single entry is larger.
pub const MESSAGE_BYTES: u64 = 1 << 20;

/// The most messages that a follower has not acknowledged.
pub(super) const MESSAGES_IN_FLIGHT: usize = 64;

/// No message is sent to a follower that has yet to acknowledge this many bytes of entries.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// How long history may be unreadable before a follower is sent for an image, which ends its own.
const READ_PATIENCE: Duration = Duration::from_secs(10);

/// Roughly what a commit adds to its entry.
const USUAL_COMMIT_BYTES: u64 = 512;

#[derive(Default)]
pub(super) struct Feed {
    /// When the follower last acknowledged more, had nothing to acknowledge, or was asked again.
    moved: Duration,
    /// A job is reading history for it.
    reading: bool,
    /// No history is read before then, after a read has failed.
    rest_until: Duration,
    /// Since when the disk has failed those reads.
    unreadable_since: Option<Duration>,
    allowance: Allowance,
    /// What it may be sent during another's [turn](super::turn).
    ration: Option<Allowance>,
    /// The last index and the size of each message that is in flight.
    in_flight: VecDeque<(u64, usize)>,
}

impl Feed {
    /// Whether another message may go. Raft's `next` falls back when it gives messages up for lost.
    fn has_room(&mut self, matched: u64, next: u64) -> bool {
        self.in_flight.retain(|&(last, _)| matched < last && last < next);
        self.in_flight.iter().map(|&(_, bytes)| bytes).sum::<usize>() < BYTES_IN_FLIGHT
    }
}

/// Stops Raft from sending to a follower, and from counting what it has acknowledged.
pub(super) fn hold(progress: &mut Progress) {
    *progress = Progress::new(1, MESSAGES_IN_FLIGHT);
    progress.become_snapshot(u64::MAX);
}

impl Replica {
    pub(super) fn hold_feed(&mut self, id: NodeId) {
        self.raft.mut_prs().get_mut(id).map(hold);
    }

    /// How much of the log `id` is known to hold.
    pub(super) fn matched(&self, id: NodeId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    fn set_verdict(&mut self, id: NodeId, verdict: Verdict) {
        if let Some(tracked) = self.tracked(id) {
            tracked.verdict = verdict;
        }
        if verdict != Verdict::Follow {
            tracing::warn!(follower = id, ?verdict, "a follower cannot go on from the log");
            self.hold_feed(id);
        }
    }

    /// Acts on a heartbeat's reply from a follower that counts.
    pub(super) fn check_feed(&mut self, id: NodeId, echo: &Echo) {
        if self.tracked(id).is_some_and(|tracked| tracked.verdict == Verdict::Pending) {
            self.start_feed(id, echo);
        }
        if self.tracked(id).is_some_and(|tracked| tracked.verdict == Verdict::Follow) {
            // It may know that an earlier leader returned more than this one was told.
            self.log().release(echo.returned);
            self.resend_if_stuck(id);
        }
    }

    /// A repair drops the end of a log, or all of it. So the follower's feed stops first, and the
    /// repair begins once a quorum holds all of that without it. It then costs no copy of a commit.
    pub(super) fn advance_repairs(&mut self) {
        let Some(leader) = &self.leader else { return };
        let is_due = |id: NodeId, tracked: &Tracked| {
            let since = tracked.damaged_since.filter(|_| tracked.verdict == Verdict::Follow)?;
            // In the end, commits that wait for a slow voter are better than a copy that stays damaged.
            let is_overdue = self.now >= since + self.config.timing.demotion;
            let health = |id| match self.health(id) {
                Health::Slow if is_overdue => Health::Good,
                health => health,
            };
            // An image lacks the entries after the last commit until a checkpoint has come, and a
            // follower that comes back with less is not trusted.
            let is_settled = self.now >= leader.proposed_at + self.config.timing.demotion;
            let is_in_images = (is_overdue && is_settled) || self.raft.store().ends_in_a_commit();
            (is_in_images && self.membership.can_spare(id, &health)).then_some(id)
        };
        let next = leader.followers.iter().find_map(|(&id, tracked)| is_due(id, tracked));
        // An heir must be fed to the end, and a membership on its way may need this follower.
        let next = next.filter(|_| leader.handover.is_none() && !leader.proposing);
        let Some(leader) = &mut self.leader else { return };
        leader.stopped_feed.take_if(|(id, _)| Some(*id) != next);
        let Some(id) = next else { return };
        let (_, end) = *leader.stopped_feed.get_or_insert((id, self.raft.raft_log.last_index()));
        if self.membership.is_quorum(|voter| voter != id && self.matched(voter) >= end) {
            self.set_verdict(id, Verdict::Repair);
        }
    }

    pub(super) fn can_spare(&self, id: NodeId) -> bool {
        self.membership.can_spare(id, &|id| self.health(id))
    }

    /// Raft takes a follower's committed entries on faith. After a forced recovery they may not be
    /// the leader's, so they are compared first.
    fn start_feed(&mut self, id: NodeId, echo: &Echo) {
        let holds = |position: Position| self.position(position.index) == Some(position);
        let start = if holds(echo.last) { echo.last } else { echo.committed };
        let oldest = self.membership.seed_index.max(self.raft.raft_log.first_index() - 1);
        let forgotten = start.index < oldest && self.position(start.index).is_none();
        if echo.store.id != self.store.info().id || forgotten {
            return self.set_verdict(id, Verdict::Behind);
        } else if !holds(start) || echo.store.epoch > self.log_epoch() {
            return self.set_verdict(id, Verdict::Diverged);
        } else if start.index < oldest
            || self.was_made_alone(start.index + 1)
            || (start.index == 0 && self.is_long_to_replay())
        {
            return self.set_verdict(id, Verdict::Behind);
        }
        self.set_verdict(id, Verdict::Follow);
        self.touch_feed(id);
        if let Some(progress) = self.raft.mut_prs().get_mut(id) {
            *progress = Progress::new(start.index + 1, MESSAGES_IN_FLIGHT);
            self.raft.send_append(id);
        }
    }

    /// Asks whether `id` has all that was sent to it, or would come before what is sent next. It
    /// carries no entry, since it is repeated until it is answered, and an entry may be large.
    fn probe(&mut self, id: NodeId) {
        let Some(sent) = self.raft.prs().get(id).map(|it| it.next_idx - 1) else { return };
        let Some(previous) = self.position(sent) else {
            return self.set_verdict(id, Verdict::Behind);
        };
        let commit = self.raft.raft_log.committed;
        self.send(id, Body::Append { previous, commit, entries: Vec::new() });
    }

    /// Whether `id` has yet to answer a probe, or to acknowledge what it was sent.
    pub(super) fn awaits_word_from(&self, id: NodeId) -> bool {
        let progress = self.raft.prs().get(id);
        progress.is_some_and(|it| it.state == ProgressState::Probe || it.matched < it.next_idx - 1)
    }

    /// Whether the entry at `index` is from a lone store. It has term 0, which Raft also takes for
    /// the term of an entry that is missing, so it reaches a peer only in an image.
    fn was_made_alone(&self, index: u64) -> bool {
        self.position(index).is_some_and(|position| position.term == 0)
    }

    /// Whether an empty node is better off with an image, which is written once and holds no
    /// garbage. It comes without history, so a log that takes a second at best is replayed.
    fn is_long_to_replay(&self) -> bool {
        let bytes = self.store.head().seq.saturating_mul(USUAL_COMMIT_BYTES);
        self.raft.store().is_old(1) && bytes > self.config.replay_rate
    }

    fn touch_feed(&mut self, id: NodeId) {
        let now = self.now;
        if let Some(tracked) = self.tracked(id) {
            tracked.feed.moved = now;
        }
    }

    /// A message may have been lost. Asking whether the last one came costs a slow follower nothing,
    /// where sending more, as Raft's own heartbeat would, lets its backlog grow without bound.
    fn resend_if_stuck(&mut self, id: NodeId) {
        let (now, patience) = (self.now, self.heartbeat() * 3 / 2);
        let Some(moved) = self.tracked(id).map(|tracked| tracked.feed.moved) else { return };
        if self.awaits_word_from(id) {
            if now < moved + patience {
                return;
            }
            self.probe(id);
        }
        self.touch_feed(id);
    }

    /// An acknowledgement of `index`, or with a hint, a rejection.
    pub(super) fn receive_ack(&mut self, from: NodeId, index: u64, hint: Option<Position>) {
        let following =
            self.tracked(from).is_some_and(|tracked| tracked.verdict == Verdict::Follow);
        if !following || index > self.raft.raft_log.last_index() {
            return;
        }
        if hint.is_none() && index > self.matched(from) {
            let now = self.now;
            self.touch_feed(from);
            self.tracked(from).into_iter().for_each(|tracked| tracked.flow.advance(now));
        }
        self.step(RaftMessage {
            index,
            reject: hint.is_some(),
            reject_hint: hint.map_or(0, |hint| hint.index),
            log_term: hint.map_or(0, |hint| hint.term),
            ..self.raft_message(MessageType::MsgAppendResponse, from)
        });
        // Raft ignores an answer that brings no news, as that to an empty probe may.
        if let Some(progress) = self.raft.mut_prs().get_mut(from)
            && (progress.state, hint) == (ProgressState::Probe, None)
            && index + 1 >= progress.next_idx
        {
            progress.become_replicate();
        }
    }

    /// The next entry for `id`, if there is one and it may be sent now.
    fn next_to_send(&mut self, id: NodeId) -> Option<u64> {
        let progress = self.raft.prs().get(id).filter(|progress| !progress.is_paused())?;
        let (matched, next) = (progress.matched, progress.next_idx);
        let is_stopped =
            self.leader.as_ref()?.stopped_feed.is_some_and(|(stopped, _)| stopped == id);
        let is_due = next <= self.raft.raft_log.last_index() && !is_stopped;
        let (leader, now) = (self.leader.as_ref()?, self.now);
        let rate = leader.rate_for(&leader.followers.get(&id)?.gauge);
        let feed = &mut self.tracked(id)?.feed;
        feed.ration.take_if(|_| rate.is_none());
        let is_earned =
            rate.is_none_or(|rate| feed.ration.get_or_insert_default().is_left(now, 0, rate));
        (is_due && is_earned && feed.has_room(matched, next)).then_some(next)
    }

    /// Sends `id` its next `entries`, as one message.
    fn send_entries(&mut self, id: NodeId, entries: Vec<Entry>) {
        let last = entries.last().map_or(0, |entry| entry.index);
        if let Some(tracked) = self.tracked(id) {
            let bytes = entries.iter().map(log::weight).sum();
            tracked.feed.in_flight.push_back((last, bytes));
            tracked.feed.ration.iter_mut().for_each(|ration| ration.spend(bytes));
        }
        self.raft.mut_store().lent = entries;
        self.raft.send_append(id);
        self.raft.mut_store().lent.clear();
    }

    pub(super) fn feed_followers(&mut self) {
        let Some(leader) = &self.leader else { return };
        for id in leader.followers.keys().copied().collect::<Vec<_>>() {
            while let Some(next) = self.next_to_send(id) {
                if self.raft.store().is_old(next) {
                    self.read_history(id, next);
                    break;
                }
                self.send_entries(id, self.raft.store().recent(next, self.config.message_bytes));
            }
        }
    }

    /// When a follower may have earned more entries.
    pub(super) fn next_feed(&self) -> Option<Duration> {
        let followers = self.leader.as_ref()?.followers.values();
        let allowances = followers.flat_map(|it| it.feed.ration.iter().chain([&it.feed.allowance]));
        allowances.filter_map(Allowance::due).filter(|&due| due > self.now).min()
    }

    fn read_history(&mut self, follower: NodeId, next: u64) {
        if next <= self.membership.seed_index || self.position(next - 1).is_none() {
            return self.set_verdict(follower, Verdict::Behind);
        }
        let (now, grown) = (self.now, self.raft.store().grown);
        let rate = self.config.replay_rate / u64::from(TOP_GEAR) * u64::from(self.gear());
        let Some(feed) = self.tracked(follower).map(|tracked| &mut tracked.feed) else { return };
        let is_busy = feed.reading || now < feed.rest_until;
        if is_busy || !feed.allowance.is_left(now, grown, rate) {
            return;
        }
        feed.reading = true;
        let (log, inbox, term) = (self.log().clone(), self.inbox.clone(), self.raft.term);
        let range = next..self.raft.raft_log.last_index() + 1;
        let max_bytes = self.config.message_bytes as usize;
        self.env.spawn(Pool::Wait, move || {
            let entries = log.entries(range.clone(), max_bytes);
            inbox.post(News::History { follower, term, range, entries });
        });
    }

    pub(super) fn send_history(
        &mut self,
        id: NodeId,
        term: u64,
        range: Range<u64>,
        entries: Result<Vec<LogEntry>>,
    ) {
        // A leader's log only grows, so what was read in this term still stands.
        if term != self.raft.term {
            return;
        }
        let wanted = self.next_to_send(id) == Some(range.start);
        let (now, rest_until) = (self.now, self.now + self.config.timing.election);
        let Some(feed) = self.tracked(id).map(|tracked| &mut tracked.feed) else { return };
        feed.reading = false;
        let is_unreadable = entries.as_ref().is_err_and(Error::is_unreadable);
        feed.unreadable_since = is_unreadable.then(|| feed.unreadable_since.unwrap_or(now));
        let may_pass = feed.unreadable_since.is_some_and(|since| now < since + READ_PATIENCE);
        match entries {
            _ if !wanted => {}
            Ok(entries) => {
                // A read ends with the entry that overfills it. Only what is sent is paid for.
                let entries: Vec<_> = entries.into_iter().map(log::to_raft).collect();
                let entries = log::take_up_to(entries.iter(), MESSAGE_BYTES);
                feed.allowance.spend(entries.iter().map(log::weight).sum());
                self.send_entries(id, entries);
            }
            Err(Error::TooOld { .. } | Error::Damaged { .. }) if !may_pass => {
                self.set_verdict(id, Verdict::Behind)
            }
            Err(error) => {
                tracing::warn!(follower = id, %error, "cannot read history");
                feed.rest_until = rest_until;
            }
        }
    }
}
