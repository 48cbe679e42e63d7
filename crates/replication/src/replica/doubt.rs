//! Elections that rest on one disk alone.
//!
//! A sole voter needs no vote, and a blank vote may come from a machine that was replaced, emptied,
//! and has taken its old seat again. In both cases an untrusted candidate has only its own log's word
//! on who votes, and that log may be old. The real voters would be calling it, so it listens before
//! it wins, and gives up as soon as it hears of a commit that it lacks.
//!
//! If it has won by then, its log may outrank the true one. It is then *disproved*: it counts as the
//! partition's one lost disk, so that the others can elect a leader, and keeps what it has saved.

use std::time::Duration;

use super::Replica;
use crate::log::Position;
use crate::membership::Seat;
use crate::message::Report;
use crate::peers::Peer;
use crate::{Member, NodeId};

/// How long to listen, in election timeouts. A link that was refused rests for two, and a dial may take four.
const LISTEN: u32 = 6;

#[derive(Default)]
pub(super) struct Doubt {
    /// Since when the partition's real voters could have reached this node, and those that vote with it.
    pub listening_since: Option<Duration>,
    /// It has won such an election in this start, and has followed no other leader since.
    pub has_won: bool,
    /// A node whose saved history has parted from the one that this node went on to make.
    pub disproved_by: Option<Member>,
}

/// Why such an election cannot be won now.
pub(super) enum Objection<'a> {
    Listening,
    /// This node has saved commits that the log lacks.
    Rival(&'a Member),
    /// The only other voter is blank, and no learner answers that could know better.
    Unconfirmed,
}

impl Replica {
    /// Whether the log is known not to have the entry at `position`.
    pub(super) fn lacks(&self, position: Position) -> bool {
        position.index > self.last().index
            || self.position(position.index).is_some_and(|held| held != position)
    }

    /// The peers, members or not, whose commits are of this log's store and epoch.
    pub(super) fn peers_in_epoch(&self) -> impl Iterator<Item = &Peer> {
        let ours = (self.store.info().id, self.log_epoch());
        self.peers.iter().filter(
            move |Peer { report: Report { store, .. }, is_disproved, .. }| {
                (store.id, store.epoch) == ours && !is_disproved
            },
        )
    }

    /// It asks whether a commit is held, not which is later: an old disk may have led a higher term.
    pub(super) fn rivals(&self) -> impl Iterator<Item = &Peer> {
        // Within an epoch, voters never fall to one. So beside several, a sole voter is the old disk.
        let has_grown = self.membership.voters().count() > 1;
        let peers = self.peers_in_epoch().filter(move |peer| !(peer.votes_alone && has_grown));
        peers.filter(|peer| !peer.has_followed && self.lacks(peer.report.committed))
    }

    /// Takes note that `id` holds this leader's log up to `index`. Once that covers the win, what
    /// it gets from a successor goes on from this log, and casts no doubt on it.
    pub(super) fn note_follower(&mut self, id: NodeId, index: u64) {
        let covers_win = self.leader.as_ref().is_some_and(|leader| index >= leader.first_index);
        self.peers.get_mut(id).into_iter().for_each(|peer| peer.has_followed |= covers_win);
    }

    /// Whether a longer log at `id` would put this node's own in doubt.
    pub(super) fn would_doubt_for(&self, id: NodeId) -> bool {
        self.doubt.has_won && self.trusted && !self.peers.get(id).is_some_and(|it| it.has_followed)
    }

    pub(super) fn is_disproved(&self) -> bool {
        self.doubt.disproved_by.is_some()
    }

    /// Whether it may have won such an election, in this start or, as its log shows, an earlier one.
    fn may_have_won(&self) -> bool {
        self.doubt.has_won || self.votes_alone()
    }

    /// Whether a win with the votes of all, `blank` ones among them or not, would rest on this disk alone.
    pub(super) fn is_doubtful(&self, blank: bool) -> bool {
        let is_new = self.election.charter.is_some() || self.membership.forming;
        !self.trusted && !is_new && (blank || self.votes_alone())
    }

    /// What stands against such a win, or against any bid after one.
    pub(super) fn objection(&self, blank: bool) -> Option<Objection<'_>> {
        let is_doubtful = self.is_doubtful(blank);
        if self.election.charter.is_some()
            || !(is_doubtful || self.doubt.has_won || self.is_disproved())
        {
            return None;
        }
        let rival =
            self.doubt.disproved_by.as_ref().or(self.rivals().next().map(|peer| &peer.member));
        if let Some(rival) = rival {
            return Some(Objection::Rival(rival));
        } else if !is_doubtful {
            return None;
        }
        let mut learners = self.membership.seats.iter().filter(|seat| !seat.votes());
        let has_listened = self
            .doubt
            .listening_since
            .is_none_or(|since| self.now >= since + LISTEN * self.config.timing.election);
        if self.votes_alone() {
            // A blank learner may be a spare too, and one of another epoch cannot know of this one's commits.
            let knows = |id| self.peers_in_epoch().any(|it| it.member.id == id && it.holds_a_log());
            let has_heard_all = match self.membership.seats.len() {
                // It may have grown since. But not while this process has led it.
                1 => self.config.process.has_led(),
                _ => learners.all(|seat| knows(seat.id())),
            };
            (!has_listened && !has_heard_all).then_some(Objection::Listening)
        } else if !has_listened {
            Some(Objection::Listening)
        } else {
            // A blank learner that has voted is a spare, or a second lost disk.
            let confirms = |seat: &Seat| {
                let is_new = seat.demoted_at == Position::default();
                self.reachable(seat.id()).is_some_and(|peer| is_new || peer.holds_a_log())
            };
            let is_confirmed = self.membership.voters().count() > 2 || learners.any(confirms);
            (!is_confirmed).then_some(Objection::Unconfirmed)
        }
    }

    /// A voter that has just started may be on an old disk too, and its real peers get their time.
    pub(super) fn listen_for(&mut self, voter: NodeId) {
        let holds_a_log = self.peers.get(voter).is_some_and(Peer::holds_a_log);
        if holds_a_log && self.membership.votes(voter) {
            self.doubt.listening_since = Some(self.now);
        }
    }

    /// Acts on the peers' reports, after such a win.
    pub(super) fn heed_rivals(&mut self) {
        let Some(rival) = self.rivals().next().filter(|_| self.may_have_won()) else { return };
        // A commit of a later term may be a true successor's, which this node has yet to get.
        // A sole voter has committed its whole log, whether or not a crash has hidden that.
        let committed = if self.votes_alone() { self.last() } else { self.committed() };
        if rival.report.committed <= committed {
            self.yield_to(rival.member.id);
        } else if self.doubt.has_won {
            self.give_up_trust();
        } else if self.leader.is_some() {
            self.stand_down(self.raft.term);
        }
    }

    /// Such a win made this node trusted on its own disk's word, which a log that it lacks puts in
    /// doubt. Only a new start makes its peers forget that trust too.
    pub(super) fn give_up_trust(&mut self) {
        if !self.is_disproved() {
            self.config.process.set_has_led(false);
            self.fail(
                "a peer has entries that this node lacks, so its disk may be an old one".into(),
            );
        }
    }

    /// After such a win, takes no more part in a history that has parted from `rival`'s.
    pub(super) fn yield_to(&mut self, rival: NodeId) {
        if self.may_have_won() && !self.is_disproved() {
            tracing::error!(rival, "this node has led from an old disk, and stops");
            self.doubt.disproved_by = self.peers.get(rival).map(|peer| peer.member.clone());
            self.stand_down(self.raft.term);
            self.trusted = false;
        }
    }
}
