//! Leading: taking office, serving, judging followers, and changing members.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::Entry;

use super::Replica;
use super::feed::{self, Feed};
use super::gear::Gearbox;
use super::handover::{Handover, LAST_ANSWERS};
use super::progress::Flow;
use super::rounds::Rounds;
use super::turn::{Gauge, Turn};
use crate::NodeId;
use crate::membership::{Health, Membership, Reservation, VOTERS};
use crate::message::{Answer, Verdict};

pub(super) struct Leader {
    /// The index of this term's first entry.
    pub first_index: u64,
    /// Whether the store takes commits.
    pub serving: bool,
    /// A membership was proposed, and has not yet come back as an entry.
    pub proposing: bool,
    /// When one last was.
    pub proposed_at: Duration,
    /// The store has been told that the partition has no other member.
    pub has_no_peers: bool,
    pub followers: BTreeMap<NodeId, Tracked>,
    pub rounds: Rounds,
    /// The commit index at the last regular rounds, the latest first. A follower that has the second
    /// is caught up, and one that has the last keeps pace.
    pub marks: [u64; 30],
    /// The follower that is about to be repaired, and where the log ended when its feed stopped.
    pub stopped_feed: Option<(NodeId, u64)>,
    /// What was committed when a step to two voters first fell due, unless it is for one that is away.
    pub trial: Option<u64>,
    pub handover: Option<Handover>,
    pub gearbox: Gearbox,
    pub turn: Turn,
    /// The membership's reservation, and when this leader first saw it.
    pub reserved: Option<(Reservation, Duration)>,
}

/// What a leader knows of one start of a follower.
#[derive(Default)]
pub(super) struct Tracked {
    /// The first round sent after this start was heard.
    pub met: Option<u64>,
    /// The last round that it answered.
    pub round: u64,
    /// How much of the log it must hold to be trusted.
    pub vouch: Option<u64>,
    /// When it last answered as a trusted node that can take entries, or was first tracked.
    pub useful: Duration,
    /// When it first said that it is damaged.
    pub damaged_since: Option<Duration>,
    pub verdict: Verdict,
    pub feed: Feed,
    pub flow: Flow,
    pub gauge: Gauge,
    /// It is sent no ages before this.
    pub ages_due: Duration,
    /// It has given its own.
    pub gave_ages: bool,
    /// An answer that waits for the next heartbeat.
    pub answer: Option<Answer>,
}

impl Replica {
    /// Raft has just won, and has made the term's first entry.
    pub(super) fn take_office(&mut self) {
        tracing::info!(term = self.raft.term, "elected");
        let (unanimous, first_index) = (self.is_unanimous(), self.raft.raft_log.last_index());
        if let Some(charter) = self.election.charter.take() {
            self.raft.raft_log.unstable.entries[0].context = charter.encode();
            (self.membership_index, self.membership) = (first_index, charter);
        }
        // Raft waits for its own kind of membership change to be applied, which never happens here.
        // Until then it would send each new commit index in a message of its own.
        self.raft.pending_conf_index = 0;
        self.trusted = true;
        self.config.process.set_sole(self.votes_alone());
        self.election.founders = self.processes_forming().collect();
        self.inquiry.end();
        self.disk_watch.reset();
        self.leader = Some(Leader {
            first_index,
            serving: false,
            proposing: false,
            proposed_at: Duration::ZERO,
            has_no_peers: false,
            followers: BTreeMap::new(),
            rounds: Rounds::new(self.now, self.config.timing.election),
            marks: [first_index; _],
            stopped_feed: None,
            trial: None,
            handover: None,
            gearbox: Gearbox::default(),
            turn: Turn::default(),
            reserved: None,
        });
        // Raft would send to everyone at once. No follower gets entries before it counts.
        self.raft.msgs.clear();
        let me = self.me();
        let others = self.raft.mut_prs().iter_mut().filter(|(id, _)| **id != me);
        others.for_each(|(_, progress)| feed::hold(progress));
        self.track_members();
        // Every voter has promised this term since it started, which is all that vouching asks.
        for voter in self.membership.voters().filter(|_| unanimous).collect::<Vec<_>>() {
            if let Some(tracked) = self.tracked(voter) {
                tracked.vouch = Some(first_index);
            }
        }
    }

    pub(super) fn tracked(&mut self, id: NodeId) -> Option<&mut Tracked> {
        self.leader.as_mut()?.followers.get_mut(&id)
    }

    pub(super) fn track_members(&mut self) {
        let (me, useful) = (self.me(), self.now);
        let Some(leader) = &mut self.leader else { return };
        leader.followers.retain(|&id, _| self.membership.seat(id).is_some());
        for seat in self.membership.seats.iter().filter(|seat| seat.id() != me) {
            leader.followers.entry(seat.id()).or_insert(Tracked { useful, ..Tracked::default() });
        }
    }

    /// Forgets all that an earlier start of `id` said.
    pub(super) fn forget_progress(&mut self, id: NodeId) {
        let Some(tracked) = self.tracked(id) else { return };
        *tracked = Tracked { useful: tracked.useful, ..Tracked::default() };
        // The new start counts its tickets afresh, and would take an old answer for its own.
        if let Some(leader) = &mut self.leader {
            leader.rounds.forget_readers_on(id);
        }
        self.hold_feed(id);
        self.next_round();
    }

    /// Whether `id` is a follower that is trusted, is sent entries, and has just answered.
    pub(super) fn is_following(&self, id: NodeId) -> bool {
        let tracked = self.leader.as_ref().and_then(|leader| leader.followers.get(&id));
        self.peers.get(id).is_some_and(|peer| peer.trusted)
            && tracked.is_some_and(|it| {
                it.verdict == Verdict::Follow && self.now < it.useful + self.config.timing.election
            })
    }

    pub(super) fn health(&self, id: NodeId) -> Health {
        let Some(leader) = &self.leader else { return Health::Poor };
        let Some(tracked) = leader.followers.get(&id) else { return Health::Good };
        let timing = &self.config.timing;
        let is_following = self.is_following(id);
        let [_, recent, .., old] = leader.marks;
        // One that only lacks the memory for entries still votes, confirms reads and vouches. To
        // demote it would gain nothing, unless another node waits for its place.
        let is_of_use = tracked.flow.fitness.as_ref().is_some_and(|it| it.lacks_only_memory)
            && self.membership.seats.len() <= VOTERS;
        if self.now >= tracked.useful + timing.demotion || (self.is_stuck(id) && !is_of_use) {
            Health::Away
        } else if is_following && self.matched(id) >= recent {
            Health::Good
        } else if is_following && self.matched(id) >= old {
            Health::Slow
        } else {
            Health::Poor
        }
    }

    /// Takes in entries that the store has numbered and is already writing.
    pub(super) fn take_proposed(&mut self, mut entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let next = (self.raft.term, self.raft.raft_log.last_index() + 1);
        assert_eq!((first.term, first.index), next, "the store and Raft number entries alike");
        assert!(
            self.leader.is_some() && self.raft.append_entry(&mut entries),
            "only a leader proposes"
        );
        self.settle_entries();
        if let Some(leader) = &mut self.leader {
            leader.proposing &= entries.iter().all(|entry| entry.context.is_empty());
            leader.gearbox.proposed(self.raft.raft_log.last_index(), self.now);
        }
        self.reread_membership(&entries);
        self.feed_followers();
        self.send_raft_messages();
    }

    pub(super) fn lead(&mut self) {
        self.start_serving();
        self.vouch();
        self.count_rounds();
        self.beat_if_due();
        // With one voter, a round is confirmed by sending it.
        self.count_rounds();
        self.finish_reads();
        self.advance_repairs();
        self.feed_followers();
        self.change_members();
        self.note_peers();
        self.consider_handover();
        self.give_way_if_unheard();
        if self.leader.as_ref().is_some_and(|leader| leader.rounds.is_overdue(self.now)) {
            tracing::warn!(term = self.raft.term, "no quorum answers; standing down");
            self.stand_down(self.raft.term);
        }
    }

    fn start_serving(&mut self) {
        let idle = |leader: &Leader| !leader.serving && leader.handover.is_none();
        let Some(first_index) = self.leader.as_ref().filter(|it| idle(it)).map(|it| it.first_index)
        else {
            return;
        };
        if self.log().bounds().saved_index < first_index {
            return;
        }
        // An empty disk may vote in a partition that is forming, so that must end before any commit.
        if self.membership.forming {
            // From then on, the lack of a list would no longer show that the partition is new.
            self.list_voters(None);
            if self.membership.catalogued && !self.is_listed() {
                return;
            }
            let formed = Membership { forming: false, ..self.membership.clone() };
            let entry = Entry { context: formed.encode(), ..Entry::default() };
            assert!(self.raft.append_entry(&mut [entry]), "Raft was given no limit");
            self.after_raft();
        }
        self.log().lead(self.raft.term);
        self.heed_room();
        if let Some(leader) = &mut self.leader {
            leader.serving = true;
        }
    }

    /// Stops the store from taking commits, and collects those that it has numbered.
    pub(super) fn stop_serving(&mut self) {
        if self.leader.as_ref().is_some_and(|leader| leader.serving) {
            self.log().follow();
            self.act_on(self.inbox.take_proposed());
        }
        if let Some(leader) = &mut self.leader {
            (leader.serving, leader.proposing) = (false, false);
        }
        self.note_peers();
    }

    /// Whether the membership is committed, and the next can be proposed.
    pub(super) fn can_change_members(&self) -> bool {
        self.leader.as_ref().is_some_and(|it| it.serving && !it.proposing && it.handover.is_none())
            && self.membership_index <= self.raft.raft_log.committed
    }

    pub(super) fn propose_members(&mut self, membership: &Membership) {
        tracing::info!(?membership, "changing members");
        self.config.process.set_sole(membership.voters().eq([self.me()]));
        if let Some(leader) = &mut self.leader {
            (leader.proposing, leader.proposed_at) = (true, self.now);
        }
        self.note_peers();
        self.log().propose_note(membership.encode());
    }

    /// Tells the store whether an entry can reach anyone else.
    pub(super) fn note_peers(&mut self) {
        let has_no_peers = self.membership.seats.len() == 1 && self.can_change_members();
        if let Some(leader) = self.leader.as_mut().filter(|it| it.has_no_peers != has_no_peers) {
            leader.has_no_peers = has_no_peers;
            self.log().set_has_no_peers(has_no_peers);
        }
    }

    /// If `next` is a step to two voters, from three or from one: an index that each, this node too,
    /// must first have written past. One that has had nothing to write looks caught up even if its
    /// disk has hung.
    fn mark_to_pass(&mut self, next: &Membership) -> Option<u64> {
        let demoted = next.seats.iter().find(|seat| seat.was_voter && !seat.voter);
        if demoted.is_none() && !(self.votes_alone() && next.is_joint()) {
            return None;
        }
        let is_away = demoted.is_some_and(|seat| self.health(seat.id()) == Health::Away);
        let (leader, committed) = (self.leader.as_mut()?, self.raft.raft_log.committed);
        // Commits do not wait for a slow voter while the demoted one answers, so a mark that moved
        // might never be passed.
        Some(if is_away { leader.marks[1] } else { *leader.trial.get_or_insert(committed) })
    }

    /// A trial that ended while something else held its step up says nothing of later. It has
    /// not ended while a learner is still writing its entry, since the next would go the same way.
    fn drop_trial_if_passed(&mut self) {
        let is_at_work = |id| self.is_following(id) && !self.is_stuck(id);
        let staying = self.membership.seats.iter().filter(|seat| !seat.leaving);
        let tried = staying.filter(|seat| seat.voter || is_at_work(seat.id()));
        let least = tried.map(|seat| self.matched(seat.id())).min();
        if let Some(leader) = &mut self.leader {
            leader.trial.take_if(|mark| least > Some(*mark));
        }
    }

    fn change_members(&mut self) {
        if !self.can_change_members() {
            return;
        } else if self.has_catalogue() && !self.membership.catalogued && !self.membership.is_joint()
        {
            return self
                .propose_members(&Membership { catalogued: true, ..self.membership.clone() });
        }
        let next = self.prepare_next_members();
        // Preparing may have proposed something else, or begun a handover.
        if self.can_change_members()
            && self.list_voters(next.as_ref())
            && let Some(next) = next
        {
            self.leader.iter_mut().for_each(|leader| leader.trial = None);
            self.propose_members(&next);
        }
    }

    /// Works toward the next change of members, and gives it once its voters are ready for it.
    fn prepare_next_members(&mut self) -> Option<Membership> {
        let position = self.position(self.membership_index).unwrap_or(self.last());
        let Some(next) = self.membership.next(position, |id| self.health(id)) else {
            self.drop_trial_if_passed();
            self.end_reservation_if_due();
            return None;
        };
        if !next.seat(self.me()).is_some_and(|seat| seat.voter) {
            self.hand_over(self.heir()?, LAST_ANSWERS, "this node is being replaced");
        } else if let Some(mark) = self.mark_to_pass(&next)
            && next.seats.iter().any(|seat| seat.voter && self.matched(seat.id()) <= mark)
        {
            if self.raft.raft_log.committed <= mark {
                // The same members again, so that there is something to write.
                self.propose_members(&self.membership.clone());
            }
        } else {
            return Some(next);
        }
        None
    }
}
