//! Getting entries to one follower, and deciding when only an image will do.
//!
//! A leader keeps nothing for the sake of a slow follower. One that falls out of the entries in
//! memory is fed from the store's history, by jobs, faster than the log grows by a rate that the
//! gear sets. It then catches up under any load that it can take.
//!
//! A follower holds what it was sent until its disk has it, so its window is counted in bytes. Raft
//! counts only messages, and so gets no entry to send but those that are lent to it here.

use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use raft::{Progress, ProgressState};
use shardroot_store::env::Pool;
use shardroot_store::{Error, LogEntry, Result};

use super::allowance::Allowance;
use crate::driver::News;
use crate::log::{self, Position};
use crate::message::{Body, Echo, Verdict};
use crate::node::epoch::is_forced;
use crate::node::{MESSAGES_IN_FLIGHT, Node, hold};
use crate::{MESSAGE_BYTES, NodeId, TOP_GEAR};

/// No message is sent to a follower that has yet to acknowledge this many bytes of entries.
const BYTES_IN_FLIGHT: usize = 8 << 20;

/// How long history may be unreadable before a follower is sent for an image, which ends its own.
const READ_PATIENCE: Duration = Duration::from_secs(10);

/// A standby is sent entries no more often than this. Each message costs its leader about the same,
/// however many it has.
const LUMP_GAP: Duration = Duration::from_millis(20);

/// Roughly what a commit adds to its entry.
const USUAL_COMMIT_BYTES: u64 = 512;

/// The feed of one start of a follower. Raft sends to it, and counts it, only while its verdict is
/// [`Follow`](Verdict::Follow).
#[derive(Default)]
pub(super) struct Feed {
    id: NodeId,
    verdict: Verdict,
    /// Where the follower's log ended when it was compared.
    began: Position,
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
    /// A standby is sent no recent entry before this.
    next_lump: Duration,
}

/// What holds a feed back for another's sake.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    /// It is about to be repaired.
    pub is_stopped: bool,
    /// The most bytes a second.
    pub rate: Option<u64>,
}

/// Whether the entry at `index` is from a lone store. It has term 0, which Raft also takes for
/// the term of an entry that is missing, so it reaches a peer only in an image.
fn was_made_alone(node: &Node, index: u64) -> bool {
    node.position(index).is_some_and(|position| position.term == 0)
}

/// Whether an empty node is better off with an image, which is written once and holds no
/// garbage. It comes without history, so a log that takes a second at best is replayed.
fn is_long_to_replay(node: &Node) -> bool {
    let bytes = node.store.head().seq.saturating_mul(USUAL_COMMIT_BYTES);
    node.raft.store().is_old(1) && bytes > node.config.replay_rate
}

impl Feed {
    /// A feed that is held until the follower's log has been compared.
    pub fn new(node: &mut Node, id: NodeId) -> Self {
        node.raft.mut_prs().get_mut(id).map(hold);
        Self { id, ..Self::default() }
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn is_open(&self) -> bool {
        self.verdict == Verdict::Follow
    }

    /// Whether `echo` shows entries that have come by this feed, and wait for the follower's disk. Those
    /// that it had before say nothing of the link.
    pub fn is_being_written(&self, node: &Node, echo: &Echo) -> bool {
        let last = echo.last;
        last.index > node.matched(self.id) && last != self.began && !node.lacks(last)
    }

    pub fn check(&self, node: &Node) {
        debug_assert!(
            self.is_open() || node.matched(self.id) == 0,
            "a follower that is not fed counts for no entry"
        );
    }

    /// Ends the feed, and has the follower fetch what is damaged.
    pub fn send_for_repair(&mut self, node: &mut Node) {
        self.set_verdict(node, Verdict::Repair);
    }

    fn set_verdict(&mut self, node: &mut Node, verdict: Verdict) {
        self.verdict = verdict;
        if verdict != Verdict::Follow {
            tracing::warn!(follower = self.id, ?verdict, "a follower cannot go on from the log");
            node.raft.mut_prs().get_mut(self.id).map(hold);
        }
    }

    /// Acts on a heartbeat's reply from a follower that counts.
    pub fn receive_echo(&mut self, node: &mut Node, echo: &Echo) {
        if self.verdict == Verdict::Pending {
            self.start(node, echo);
        }
        if self.is_open() {
            // It may know that an earlier leader returned more than this one was told.
            node.log().release(echo.returned);
            self.resend_if_stuck(node);
            let has = Some(node.matched(self.id).max(self.began.index));
            node.log().note_follower(self.id, has.filter(|it| node.raft.store().is_old(it + 1)));
        }
    }

    /// Raft takes a follower's committed entries on faith. After a forced recovery they may not be
    /// the leader's, so they are compared first. A node cannot tell whether its last entries were
    /// saved, so all that are from before a recovery count as committed.
    fn start(&mut self, node: &mut Node, echo: &Echo) {
        let holds = |position: Position| node.position(position.index) == Some(position);
        let is_whole = holds(echo.last) || is_forced(node.raft.term, echo.last);
        let start = if is_whole { echo.last } else { echo.committed };
        let oldest = node.members.seed_index.max(node.raft.raft_log.first_index() - 1);
        let may_be_lost = start.index > 0 && is_forced(node.raft.term, start);
        let forgotten =
            start.index < oldest && node.position(start.index).is_none() && !may_be_lost;
        let is_ours = echo.store.id == node.store.info().id;
        if is_ours && node.has_parted_from(self.id) {
            return self.set_verdict(node, Verdict::Diverged);
        } else if !is_ours || forgotten {
            return self.set_verdict(node, Verdict::Behind);
        } else if !holds(start) || echo.store.epoch > node.log_epoch() {
            return self.set_verdict(node, Verdict::Diverged);
        } else if start.index < oldest
            || was_made_alone(node, start.index + 1)
            || (start.index == 0 && (is_long_to_replay(node) || node.store.was_compacted()))
        {
            return self.set_verdict(node, Verdict::Behind);
        }
        self.set_verdict(node, Verdict::Follow);
        (self.moved, self.began) = (node.now, echo.last);
        if let Some(progress) = node.raft.mut_prs().get_mut(self.id) {
            *progress = Progress::new(start.index + 1, MESSAGES_IN_FLIGHT);
            node.raft.send_append(self.id);
        }
    }

    /// Asks whether it has all that was sent to it, or would come before what is sent next. It
    /// carries no entry, since it is repeated until it is answered, and an entry may be large.
    fn probe(&mut self, node: &mut Node) {
        let Some(sent) = node.raft.prs().get(self.id).map(|it| it.next_idx - 1) else { return };
        let Some(previous) = node.position(sent) else {
            return self.set_verdict(node, Verdict::Behind);
        };
        let commit = node.raft.raft_log.committed;
        node.send(self.id, Body::Append { previous, commit, entries: Vec::new() });
    }

    /// Whether the follower has yet to answer a probe, or to acknowledge what it was sent.
    pub fn awaits_word(&self, node: &Node) -> bool {
        let progress = node.raft.prs().get(self.id);
        progress.is_some_and(|it| it.state == ProgressState::Probe || it.matched < it.next_idx - 1)
    }

    /// A message may have been lost. Asking whether the last one came costs a slow follower nothing,
    /// where sending more, as Raft's own heartbeat would, lets its backlog grow without bound.
    fn resend_if_stuck(&mut self, node: &mut Node) {
        if self.awaits_word(node) {
            if node.now < self.moved + node.heartbeat() * 3 / 2 {
                return;
            }
            self.probe(node);
        }
        self.moved = node.now;
    }

    /// An acknowledgement of `index`, or with a hint, a rejection. Says whether more is acknowledged.
    pub fn receive_ack(&mut self, node: &mut Node, index: u64, hint: Option<Position>) -> bool {
        if !self.is_open() || index > node.raft.raft_log.last_index() {
            return false;
        }
        let is_news = hint.is_none() && index > node.matched(self.id);
        if is_news {
            self.moved = node.now;
        }
        node.tell_raft(RaftMessage {
            index,
            reject: hint.is_some(),
            reject_hint: hint.map_or(0, |hint| hint.index),
            log_term: hint.map_or(0, |hint| hint.term),
            ..node.raft_message(MessageType::MsgAppendResponse, self.id)
        });
        node.send_raft_messages();
        // Raft ignores an answer that brings no news, as that to an empty probe may.
        if let Some(progress) = node.raft.mut_prs().get_mut(self.id)
            && (progress.state, hint) == (ProgressState::Probe, None)
            && index + 1 >= progress.next_idx
        {
            progress.become_replicate();
        }
        is_news
    }

    /// Whether another message may go. Raft's `next` falls back when it gives messages up for lost.
    fn has_room(&mut self, matched: u64, next: u64) -> bool {
        self.in_flight.retain(|&(last, _)| matched < last && last < next);
        self.in_flight.iter().map(|&(_, bytes)| bytes).sum::<usize>() < BYTES_IN_FLIGHT
    }

    /// The last entry that it may have. A standby's region may go on from its log, and an entry that
    /// was never saved, such as the take of a move, could then outrank what was.
    fn end(&self, node: &Node) -> u64 {
        let log = &node.raft.raft_log;
        if node.members.only_stands_by(self.id) { log.committed } else { log.last_index() }
    }

    /// The next entry, if there is one and it may be sent now.
    fn next_to_send(&mut self, node: &Node, Limit { is_stopped, rate }: Limit) -> Option<u64> {
        let progress = node.raft.prs().get(self.id).filter(|progress| !progress.is_paused())?;
        let (matched, next) = (progress.matched, progress.next_idx);
        let is_due = next <= self.end(node) && !is_stopped;
        self.ration.take_if(|_| rate.is_none());
        let is_earned =
            rate.is_none_or(|rate| self.ration.get_or_insert_default().is_left(node.now, 0, rate));
        (is_due && is_earned && self.has_room(matched, next)).then_some(next)
    }

    /// Sends the next `entries`, as one message.
    fn send_entries(&mut self, node: &mut Node, mut entries: Vec<Entry>) {
        debug_assert!(self.is_open(), "no entry goes to a log that has not been compared");
        let end = self.end(node);
        entries.truncate(entries.partition_point(|entry| entry.index <= end));
        let last = entries.last().map_or(0, |entry| entry.index);
        let bytes = entries.iter().map(log::weight).sum();
        self.in_flight.push_back((last, bytes));
        self.ration.iter_mut().for_each(|ration| ration.spend(bytes));
        node.raft.mut_store().lent = entries;
        node.raft.send_append(self.id);
        node.raft.mut_store().lent.clear();
    }

    /// Sends all that may go now, or has a job read it at the pace of any `gear`.
    pub fn advance(&mut self, node: &mut Node, limit: Limit, gear: Option<u32>) {
        if node.now < self.next_lump {
            return;
        }
        while let Some(next) = self.next_to_send(node, limit) {
            if node.raft.store().is_old(next) {
                return self.read_history(node, next, gear);
            } else if node.members.only_stands_by(self.id) {
                self.next_lump = node.now + LUMP_GAP;
            }
            self.send_entries(node, node.raft.store().recent(next, node.config.message_bytes));
        }
    }

    /// When the follower may have earned more entries.
    pub fn due(&self, now: Duration) -> Option<Duration> {
        let allowances = self.ration.iter().chain([&self.allowance]);
        allowances.filter_map(Allowance::due).chain([self.next_lump]).filter(|&due| due > now).min()
    }

    fn read_history(&mut self, node: &mut Node, next: u64, gear: Option<u32>) {
        if next <= node.members.seed_index || node.position(next - 1).is_none() {
            return self.set_verdict(node, Verdict::Behind);
        }
        let (now, grown) = (node.now, node.raft.store().grown);
        let rate =
            node.config.replay_rate / u64::from(TOP_GEAR) * u64::from(gear.unwrap_or(TOP_GEAR));
        if gear.is_none() {
            self.allowance = Allowance::default();
        }
        let is_busy = self.reading || now < self.rest_until;
        if is_busy || !self.allowance.is_left(now, grown, rate) {
            return;
        }
        self.reading = true;
        let (log, inbox, term) = (node.log().clone(), node.inbox.clone(), node.raft.term);
        let range = next..node.raft.raft_log.last_index() + 1;
        let (follower, max_bytes) = (self.id, node.config.message_bytes as usize);
        node.env.spawn(Pool::Wait, move || {
            let entries = log.entries(range.clone(), max_bytes);
            inbox.post(News::History { follower, term, range, entries });
        });
    }

    /// Sends the `entries` that a job has read from `start` on, if they are still wanted.
    pub fn send_history(
        &mut self,
        node: &mut Node,
        limit: Limit,
        start: u64,
        entries: Result<Vec<LogEntry>>,
    ) {
        let wanted = self.next_to_send(node, limit) == Some(start);
        let (now, rest_until) = (node.now, node.now + node.config.timing.election);
        self.reading = false;
        let is_unreadable = entries.as_ref().is_err_and(Error::is_unreadable);
        self.unreadable_since = is_unreadable.then(|| self.unreadable_since.unwrap_or(now));
        let may_pass = self.unreadable_since.is_some_and(|since| now < since + READ_PATIENCE);
        match entries {
            _ if !wanted => {}
            Ok(entries) => {
                // A read ends with the entry that overfills it. Only what is sent is paid for.
                let entries: Vec<_> = entries.into_iter().map(log::to_raft).collect();
                let entries = log::take_up_to(entries.iter(), MESSAGE_BYTES);
                self.allowance.spend(entries.iter().map(log::weight).sum());
                self.send_entries(node, entries);
            }
            Err(Error::TooOld { .. } | Error::Damaged { .. }) if !may_pass => {
                self.set_verdict(node, Verdict::Behind)
            }
            Err(error) => {
                tracing::warn!(follower = self.id, %error, "cannot read history");
                self.rest_until = rest_until;
            }
        }
    }
}
