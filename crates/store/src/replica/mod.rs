//! The commit log as a replicated log. One entry is one batch, and there is no second log.
//!
//! The store decides nothing about leadership. It is told to lead or follow and what is committed,
//! and it reports what it has proposed and what is durable.

mod entries;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;

use crate::catalog::Lines;
use crate::clock::Time;
use crate::pipeline::{Peers, Pipeline, Role, State};
use crate::{Cause, Headroom, LogEntry, Seq, ShardId};

/// How far the log reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// The first entry that can be read. The term before it is known too.
    pub first_index: u64,
    /// The first entry that can be read without the disk.
    pub memory_index: u64,
    /// The entries before this one may have erased values, and have left history. None may go to a peer.
    pub purged_below: u64,
    /// The last entry, durable or not.
    pub last_index: u64,
    /// The last durable entry.
    pub durable_index: u64,
    /// The last saved entry.
    pub saved_index: u64,
}

/// Replication's handle on a store. Only [`entries`](Self::entries) touches the disk.
#[derive(Clone)]
pub struct ReplicaLog(pub(crate) Arc<Pipeline>);

impl ReplicaLog {
    /// How far the log reaches.
    pub fn bounds(&self) -> Bounds {
        let shared = &self.0.shared;
        let on_disk = shared.first_index.load(Ordering::SeqCst);
        let mut state = self.0.state.lock();
        // What a compaction has removed leaves memory when it leaves history.
        state.recent.purge(on_disk.min(shared.last_compaction.load(Ordering::SeqCst)));
        let memory_index = state.recent.memory_index();
        Bounds {
            first_index: on_disk.min(memory_index).max(state.recent.known_from + 1),
            memory_index,
            purged_below: state.recent.purged_below,
            last_index: state.recent.last_index,
            durable_index: state.durable_index.min(state.truncate_to.unwrap_or(u64::MAX)),
            saved_index: state.saved_index,
        }
    }

    /// Whether any commit waits to be proposed, and not just for room.
    pub fn has_work(&self) -> bool {
        let state = self.0.state.lock();
        (state.queued() > 0 && !state.awaits_room) || state.ordered_index > state.recent.last_index
    }

    /// An entry's term. It is 0 at index 0, and `None` past the end or too long ago.
    pub fn term(&self, index: u64) -> Option<u64> {
        let recent = &self.0.state.lock().recent;
        let term =
            recent.terms.iter().rfind(|&&(first, _)| first <= index).map_or(0, |&(_, term)| term);
        (recent.known_from..=recent.last_index).contains(&index).then_some(term)
    }

    /// The latest saved note, and its entry's index.
    pub fn note(&self) -> Option<(u64, Bytes)> {
        self.0.shared.ledger.lock().note()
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
        let mut ledger = self.0.shared.ledger.lock();
        ledger.forget_verdicts();
        ledger.inherited = ledger.saved().head.seq;
        drop(ledger);
        let random = (self.0.shared.env.random)();
        self.change(|state| {
            if !self.0.shared.is_closing() {
                let fence = Lines::draw(random);
                (state.role, state.fence) =
                    (Role::Leading { term, inherited: state.recent.last_index }, fence);
                (state.first_fence, state.peers) = (fence, Peers::default());
            }
        });
    }

    /// The room that this disk has left for commits. It asks the file system, and does not wait
    /// for the disk.
    pub fn headroom(&self) -> Headroom {
        let written = self.0.state.lock().durable_index;
        self.0.shared.space.headroom(written)
    }

    /// While leading: refuses each commit that fewer than `needed` of the followers' `reports`
    /// have room for, after all that was ordered since they were made.
    pub fn heed_room(&self, reports: Vec<Headroom>, needed: usize) {
        let peers = &mut self.0.state.lock().peers;
        (peers.reports, peers.needed) = (reports, needed);
    }

    /// While leading: refuses commits to `shards`, which are [`overfull`](Self::overfull) on a follower.
    pub fn heed_overfull(&self, shards: BTreeSet<ShardId>) {
        self.0.state.lock().peers.overfull = shards;
    }

    /// The shards whose damaged logs have used up their memory. A follower cannot refuse entries, so
    /// its leader must know.
    pub fn overfull(&self) -> BTreeSet<ShardId> {
        self.0.overfull()
    }

    /// How old the saved commits are, for [`adopt_ages`](Self::adopt_ages). It is a few kilobytes.
    pub fn ages(&self) -> Bytes {
        self.0.shared.ages().export(&*self.0.shared.env.clock)
    }

    /// Makes the commits that are saved here at least as old as they were in `ages`, which must be
    /// of the same history. Otherwise a commit that was replayed counts as new.
    pub fn adopt_ages(&self, ages: &[u8]) {
        let mut ledger = self.0.shared.ledger.lock();
        ledger.adopt_ages(&*self.0.shared.env.clock, ages);
        // An age counts from when some copy saw the commit saved.
        let ago = ledger.catalog.overview.ages.of(ledger.saved().head.seq);
        self.0.releaser.stamp_saved(&mut ledger, ago);
    }

    /// What its partition's clock says, for a copy with the same log. It tells nothing before the
    /// first timer.
    pub fn tell_time(&self) -> Option<Time> {
        self.0.shared.clock.tell(self.last_saved_commit())
    }

    /// Takes in what its leader has told, or else any other copy.
    pub fn hear_time(&self, time: Time, is_leaders: bool) {
        self.0.shared.clock.hear(time, is_leaders, self.last_saved_commit());
    }

    fn last_saved_commit(&self) -> (Seq, u64) {
        let seq = self.0.shared.visible.load().seq;
        (seq, self.0.shared.lines.read().of(seq))
    }

    /// Orders nothing more until [`follow`](Self::follow). Says whether every commit that was
    /// ordered has its answer, or is being given it.
    pub fn wind_down(&self) -> bool {
        let mut state = self.0.state.lock();
        state.is_winding_down = state.role != Role::Following;
        state.owes_no_answer()
    }

    /// Says whether no entry that is not yet durable has gone, or can go, to a peer. A commit that a
    /// disk error then takes back is *refused*.
    pub fn set_has_no_peers(&self, has_no_peers: bool) {
        self.0.state.lock().has_no_peers = has_no_peers;
    }

    /// Says whether this copy is the only voter. It then marks what it syncs, as a lone store does.
    pub fn set_votes_alone(&self, votes_alone: bool) {
        self.0.state.lock().votes_alone = votes_alone;
    }

    /// Stops taking commits. Those that wait are answered *unknown*.
    pub fn follow(&self) {
        self.0.follow(Cause::NotLeader);
    }

    /// While leading: makes an entry of `note`, which comes back as
    /// [`Proposed`](crate::Event::Proposed).
    pub fn propose_note(&self, note: Bytes) {
        self.change(|state| state.notes.extend((state.role != Role::Following).then_some(note)));
    }

    /// Says that the partition has committed this log up to `index`. The commits that this saves
    /// may have their callbacks run within the call.
    pub fn commit(&self, index: u64) {
        let mut state = self.0.state.lock();
        state.commit_index = state.commit_index.max(index.min(state.recent.last_index));
        self.0.wake_and_finish(state);
    }

    /// Says that this replica still led at some time after
    /// [`Confirm`](crate::Event::Confirm) gave `ticket`.
    pub fn confirm(&self, ticket: u64) {
        self.change(|state| state.confirmed = state.confirmed.max(ticket));
    }

    /// The last root that observers of this replica may show.
    pub fn returned(&self) -> Seq {
        self.0.shared.returned.load(Ordering::SeqCst)
    }

    /// On a leader: the last root that any leader has returned, if this one can tell. If not, no
    /// observer in the partition is fresh until a commit returns one.
    pub fn last_returned(&self) -> Option<Seq> {
        let state = self.0.state.lock();
        let leading = state.role != Role::Following && !state.is_catching_up();
        drop(state);
        self.0.releaser.last_returned().filter(|_| leading)
    }

    /// Keeps the entries from `index` on for the follower `id`, which is fetching the image that ends
    /// there. That lasts for a minute, takes a tenth of the disk at most, and gives way to a purge.
    pub fn keep_for_follower(&self, id: u64, index: u64) {
        self.0.background.reclaimer.keep_for_follower(id, index);
    }

    /// Renews that from `index` on, if it still stands. With none, the follower has caught up.
    pub fn note_follower(&self, id: u64, index: Option<u64>) {
        self.0.background.reclaimer.note_follower(id, index);
    }

    /// Says that a leader returned the root at `seq`. Observers get it once it is saved here.
    pub fn release(&self, seq: Seq) {
        if seq > self.returned() {
            self.change(|state| state.released = state.released.max(Some(seq)));
        }
    }

    /// Tells observers that all that was returned before `monotonic` has been released here.
    pub fn fresh_as_of(&self, monotonic: Duration) {
        if !self.0.state.lock().is_catching_up() {
            self.0.releaser.publish_time(monotonic);
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        change(&mut state);
        self.0.wake(state);
    }
}
