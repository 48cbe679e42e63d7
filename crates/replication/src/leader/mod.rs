//! Leading one term: taking office, serving, and the order of a leader's work.

mod answers;
mod changes;
mod disk_watch;
mod examination;
mod followers;
mod handover;
mod levels;
mod patience;
mod requests;
mod roll_call;
mod rounds;
pub mod witness;

use std::time::Duration;

use raft::eraftpb::Entry;
use shardroot_store::{LogEntry, Result};

pub(crate) use self::disk_watch::DiskWatch;
pub use self::examination::Attendance;
pub(crate) use self::examination::{Complaint, Examination};
pub use self::followers::{FIRST_GEAR, TOP_GEAR};

use self::changes::{Changes, Next};
use self::followers::Followers;
use self::handover::{Handover, LAST_ANSWERS};
use self::roll_call::RollCall;
use self::rounds::Rounds;
use crate::inquiry::Inquiry;
use crate::membership::{Guards, Membership, Seat, Witness};
use crate::message::Body;
use crate::node::Node;
use crate::node::milestone::Milestone;
use crate::reads::{Ask, Reads};
use crate::{LEASE_WAIT, NodeId};

const OWN_MEMBERS: &str = "a leader can read the membership that it wrote";

/// So many bytes of commits count as one use, since an overloaded leader makes few batches.
const BYTES_OF_A_USE: usize = 1 << 10;

/// All that a node knows as a leader. It is dropped when the node stands down.
pub(crate) struct Leader {
    /// The index of this term's first entry.
    first_index: u64,
    elected: Duration,
    /// Whether the store takes commits.
    serving: bool,
    followers: Followers,
    rounds: Rounds,
    roll_call: RollCall,
    changes: Changes,
    handover: Option<Handover>,
    /// A round that renews the lease once every member has echoed it, and a time before it was sent.
    renewal: (u64, Duration),
    /// By then the leases of any earlier era are over.
    leases_end: Option<Duration>,
    /// By then those from before the partition had standbys are.
    long_leases_end: Option<Duration>,
    /// The serial of the list that the catalogue has, and the first round since it said so.
    listed: Option<(u64, u64)>,
    is_one_copy_enough: bool,
    /// Rises with each batch of commits, and each round of callers' reads.
    uses: u64,
}

impl Leader {
    /// Raft has just won, and has made the term's first entry.
    pub fn take_office(node: &mut Node, vouched: &[NodeId]) -> Self {
        tracing::info!(term = node.raft.term, "elected");
        let first_index = node.raft.raft_log.last_index();
        let first = &mut node.raft.raft_log.unstable.entries[0];
        assert_eq!(first.index, first_index, "the store has every earlier entry");
        node.members.enact_charter(first);
        // Raft waits for its own kind of membership change to be applied, which never happens here.
        // Until then it would send each new commit index in a message of its own.
        node.raft.pending_conf_index = 0;
        node.trusted = true;
        node.config.process.set_sole(node.votes_alone());
        Self {
            first_index,
            elected: node.now,
            serving: false,
            followers: Followers::new(node, first_index, vouched),
            rounds: Rounds::new(node.now, node.config.timing.election),
            roll_call: RollCall::default(),
            changes: Changes::default(),
            handover: None,
            renewal: (1, node.now),
            leases_end: None,
            long_leases_end: None,
            listed: None,
            is_one_copy_enough: false,
            uses: 0,
        }
    }

    /// Asserts what holds between any two polls.
    pub fn check(&self, node: &Node) {
        debug_assert!(node.trusted && node.members.charter().is_none());
        debug_assert_eq!(node.last().term, node.raft.term, "a leader's log ends in its own term");
        debug_assert!(!self.serving || self.is_established(node), "its first entry comes first");
        debug_assert!(self.serving || !self.changes.is_proposing(), "only its store proposes");
        self.followers.check(node);
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn is_serving(&self) -> bool {
        self.serving
    }

    pub fn followers(&self) -> &Followers {
        &self.followers
    }

    pub fn rounds(&self) -> &Rounds {
        &self.rounds
    }

    /// See [`Status::awaited_off`](crate::Status::awaited_off).
    pub fn awaited_off(&self, node: &Node) -> Vec<String> {
        witness::awaited(node, &self.followers)
    }

    pub fn roll_call(&self) -> &RollCall {
        &self.roll_call
    }

    /// Whether the term may go to the disk. A sole voter's waits for that term's first entry, so
    /// that no crash leaves it looking like one that is [sole no more](crate::election::is_sole_no_more).
    pub fn may_promise(&self, node: &Node) -> bool {
        node.raft.raft_log.persisted >= self.first_index || !node.votes_alone()
    }

    /// Takes a message of this term.
    pub fn receive(&mut self, node: &mut Node, reads: &mut Reads, from: NodeId, body: Body) {
        match body {
            Body::Echo(echo, fitness, dating) => {
                self.receive_echo(node, reads, from, (&echo, fitness, &dating))
            }
            Body::Accepted { index } => self.followers.receive_ack(node, from, index, None),
            Body::Rejected { index, hint } => {
                self.followers.receive_ack(node, from, index, Some(hint))
            }
            Body::Ask { ticket, is_own } => {
                self.receive_reads(node, reads, Ask { node: from, ticket, urgent: true }, is_own)
            }
            _ => {}
        }
    }

    /// Forgets all that an earlier start of `id` said.
    pub fn forget_progress(&mut self, node: &mut Node, id: NodeId) {
        if self.followers.forget(node, id) {
            // The new start counts its tickets afresh, and would take an old answer for its own.
            self.rounds.forget_readers_on(id);
            self.next_round();
        }
    }

    /// This node has not run for the `stall` until now, so its followers have until `grace` to be heard.
    pub fn forgive_stall(&mut self, node: &mut Node, stall: Duration, grace: Duration) {
        self.rounds.wait_until(grace);
        self.followers.forgive_stall(node.now);
        self.roll_call.begin_if_due(node, stall);
    }

    pub fn note_saved(&mut self, index: u64, now: Duration) {
        self.followers.note_saved(index, now);
    }

    /// The catalogue answers again. A trial from before that wait says nothing of the voters' disks now.
    pub fn note_catalogue_back(&mut self) {
        self.changes.drop_trial();
    }

    /// Sends on the `entries` that a job has read in this term, from `start` on.
    pub fn send_history(
        &mut self,
        node: &mut Node,
        to: NodeId,
        start: u64,
        entries: Result<Vec<LogEntry>>,
    ) {
        self.followers.send_history(node, to, start, entries);
    }

    /// Takes in entries that the store has numbered and is already writing.
    pub fn take_proposed(&mut self, node: &mut Node, mut entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let next = (node.raft.term, node.raft.raft_log.last_index() + 1);
        assert_eq!((first.term, first.index), next, "the store and Raft number entries alike");
        let bytes: usize = entries.iter().map(|entry| entry.data.len()).sum();
        self.uses += 1 + (bytes / BYTES_OF_A_USE) as u64;
        assert!(node.raft.append_entry(&mut entries), "Raft was given no limit");
        node.settle_entries();
        self.followers.note_proposed(node.raft.raft_log.last_index(), node.now);
        if node.reread_members(&entries).expect(OWN_MEMBERS) {
            node.log().set_votes_alone(node.votes_alone());
            self.changes.end_proposal();
            self.followers.track_members(node);
        }
        self.followers.feed(node);
        node.send_raft_messages();
    }

    /// An operator says that the nodes which may have one are off.
    pub fn end_wait_for_leases(&mut self, node: &Node) {
        self.leases_end = Some(node.now);
        node.renew_lease(node.now);
    }

    /// An operator says that commits need not wait for a second voter.
    pub fn accept_one_copy(&mut self) {
        self.is_one_copy_enough = true;
    }

    pub fn renew_lease(&mut self, node: &mut Node, inquiry: &mut Inquiry) {
        if node.consults_catalogue(self.elected) {
            // One that does not serve asks as it starts to.
            if self.serving {
                inquiry.ask_if_due(node);
            }
            return;
        }
        let (round, asked) = self.renewal;
        let time = self.followers.all_in_term_at(node, round, asked);
        let Some(time) = time.filter(|_| !node.members.guards.awaits_listing) else { return };
        node.renew_lease(time);
        if time == asked {
            self.renewal = (self.rounds.next(false), node.now);
        }
    }

    /// Whether its first entry has long waited for a follower to catch up, or a voter writes nothing.
    pub fn is_held_up(&self, node: &Node) -> bool {
        let is_late = node.now >= self.elected + node.config.timing.demotion / 2;
        (is_late && !self.is_established(node))
            || (node.members.is_wary()
                && node.members.voters().any(|id| self.followers.is_stuck(node, id)))
    }

    /// The saved commit that it lacks, though its store has all that it was elected with.
    pub fn missed(&self, node: &Node) -> Option<Milestone> {
        node.milestone_ahead().filter(|_| node.log().bounds().saved_index >= self.first_index)
    }

    /// Lets the store take commits, once this term's first entry is saved.
    pub fn start_serving(&mut self, node: &mut Node, inquiry: &mut Inquiry) {
        if self.serving
            || self.handover.is_some()
            || node.log().bounds().saved_index < self.first_index
        {
            return;
        }
        if self.missed(node).is_some() {
            // The recovery that ends this needs the list. An offer would shut out the newer disks.
            return inquiry.ask_if_due(node);
        }
        let Membership { forming, catalogued, guards, .. } = *node.members;
        if forming || guards.awaits_leases || !node.has_lease() {
            inquiry.list_voters(node, None, |node, id| self.followers.health(node, id));
        }
        if inquiry.is_listed(node) {
            self.leases_end.get_or_insert(node.now + node.members.lease_wait());
        }
        // Once it has formed, the lack of a list would no longer show that the partition is new.
        if (forming && catalogued && !inquiry.is_listed(node))
            || (guards.awaits_leases && self.leases_end.is_none_or(|end| node.now < end))
            || !node.has_lease()
        {
            return;
        }
        // An empty disk may vote in a partition that is forming, so that must end before any commit.
        if forming || guards.awaits_leases {
            let leased = guards.leased || catalogued;
            let awaits_copy = guards.awaits_copy && !self.is_one_copy_enough;
            let guards = Guards { leased, awaits_leases: false, awaits_copy, ..guards };
            let formed = Membership { forming: false, guards, ..node.members.clone() };
            let entry = Entry { context: formed.encode(), ..Entry::default() };
            assert!(node.raft.append_entry(&mut [entry]), "Raft was given no limit");
            node.write_entries().expect(OWN_MEMBERS);
            node.send_raft_messages();
        }
        node.log().set_votes_alone(node.votes_alone());
        node.log().lead(node.raft.term);
        self.followers.heed_room(node);
        self.serving = true;
    }

    /// Stops the store from taking commits, and collects those that it has numbered.
    pub fn stop_serving(&mut self, node: &mut Node) {
        if self.serving {
            node.log().follow();
            self.take_proposed(node, node.inbox.take_proposed());
        }
        node.log().set_votes_alone(false);
        self.serving = false;
        self.changes.end_proposal();
        self.changes.note_peers(node, false);
    }

    /// Feeds and repairs the followers, changes the members, and hands over if it should.
    pub fn advance(&mut self, node: &mut Node, inquiry: &mut Inquiry, disk_watch: &mut DiskWatch) {
        self.followers.advance_repairs(
            node,
            self.changes.is_proposing(),
            self.changes.proposed_at(),
        );
        self.followers.feed(node);
        self.change_members(node, inquiry);
        let has_no_peers = node.members.seats.len() == 1 && self.can_change_members(node);
        self.changes.note_peers(node, has_no_peers);
        self.consider_handover(node, disk_watch);
    }

    /// Whether the membership is committed, and the next can be proposed.
    fn can_change_members(&self, node: &Node) -> bool {
        self.serving && self.handover.is_none() && self.changes.is_idle(node)
    }

    /// What [`Membership::short_leases`] is due to be.
    fn are_leases_short(&mut self, node: &Node, inquiry: &Inquiry) -> bool {
        let is_listed = inquiry.is_listed(node);
        if node.members.standbys.is_none() {
            self.long_leases_end = None;
            return node.members.short_leases && (!is_listed || inquiry.are_leases_short());
        } else if is_listed {
            // No earlier leader gets another, and this one takes none.
            self.long_leases_end.get_or_insert(node.now + LEASE_WAIT);
        }
        node.members.short_leases || self.long_leases_end.is_some_and(|end| node.now >= end)
    }

    /// The membership with more [dispensable](crate::standbys::Standbys::dispensable) standbys, if any
    /// are due. A start of one has this membership, or reads a list that does not name it.
    fn with_dispensable(&mut self, node: &Node, inquiry: &Inquiry) -> Option<Membership> {
        let members = &*node.members;
        let is_open = members.standbys.is_some()
            && !(members.levels.may_have_old_peers() || members.is_joint())
            && inquiry.are_removals_listed(node);
        let list = inquiry.list().filter(|_| is_open)?;
        self.listed.take_if(|(serial, _)| *serial != list.serial);
        let (_, round) = *self.listed.get_or_insert((list.serial, self.rounds.next(false)));
        let is_due = |&id: &NodeId| {
            members.only_stands_by(id)
                && members.dispensable().all(|it| it != id)
                && !list.names(id)
                && self.followers.knows_members(node, id, round)
        };
        let new = members.standby_seats().map(Seat::id).find(is_due)?;
        let mut next = members.clone();
        next.set_dispensable(members.dispensable().chain([new]).collect());
        Some(next)
    }

    fn change_members(&mut self, node: &mut Node, inquiry: &mut Inquiry) {
        if !self.can_change_members(node) {
            return;
        }
        let Membership { catalogued, guards, .. } = *node.members;
        let leased =
            guards.leased || (node.has_catalogue() && node.now < node.config.process.lease());
        let awaits_listing = guards.awaits_listing && !inquiry.are_removals_listed(node);
        let awaits_copy = guards.awaits_copy && !self.is_one_copy_enough;
        let guards = Guards { leased, awaits_listing, awaits_copy, ..guards };
        let short_leases = self.are_leases_short(node, inquiry);
        let is_news = (node.has_catalogue() && !catalogued)
            || (guards, short_leases) != (node.members.guards, node.members.short_leases);
        if is_news && !node.members.is_joint() {
            let catalogued = node.has_catalogue();
            let news = Membership { catalogued, guards, short_leases, ..node.members.clone() };
            return self.changes.propose(node, &news);
        }
        let levels = levels::due(node, &self.followers);
        if levels != node.members.levels && !node.members.is_joint() {
            return self.changes.propose(node, &node.members.clone().raised(levels));
        }
        if witness::may_begin(node) {
            let witness = Some(Witness::default());
            return self.changes.propose(node, &Membership { witness, ..node.members.clone() });
        }
        let is_up = inquiry.is_catalogue_up();
        let next = match self.changes.prepare(node, &self.followers) {
            Next::Proposal(next) => Some(Membership { relief: next.next_relief(is_up), ..*next }),
            Next::Nothing => {
                let relief = node.members.next_relief(is_up);
                let is_news = relief != node.members.relief && !node.members.is_joint();
                let news = is_news.then(|| Membership { relief, ..node.members.clone() });
                news.or_else(|| self.with_dispensable(node, inquiry))
            }
            Next::Handover => {
                if let Some(heir) = self.followers.heir(node) {
                    let reason = match node.members.is_standby(node.me()) {
                        true => "this node is in the standby region",
                        false => "this node is being replaced",
                    };
                    self.hand_over(node, heir, LAST_ANSWERS, reason);
                }
                None
            }
        };
        // Preparing may have proposed something else, or begun a handover.
        if self.can_change_members(node)
            && inquiry.list_voters(node, next.as_ref(), |node, id| self.followers.health(node, id))
            && let Some(next) = next
        {
            self.changes.drop_trial();
            self.changes.propose(node, &next);
        }
    }
}
