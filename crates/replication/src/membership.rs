//! Who belongs to a partition, and who votes.
//!
//! The whole membership travels as a note in the log, and a node obeys the last one that it holds,
//! committed or not. Voters change by one node at a time, through a joint step in which both the
//! old and the new voters must agree. So the log alone says whose word counts: nothing depends on
//! remembering what was committed, which an old disk would not.
//!
//! In a *swap* one node takes another's vote in one joint step, so that any node may be lost meanwhile.
//! The old one could then win with a vote whose giver has since forgotten it, and been vouched for
//! by the new voters alone. So that step is repeated with a *seal*, after which the old one never bids.

use std::collections::BTreeSet;
use std::fmt;

use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};
use shardroot_store::format::note;
use shardroot_store::{Bytes, Head, Level, Levels};

use crate::legacy;
use crate::log::Position;
use crate::sides::Lineage;
use crate::standbys::Standbys;

/// Names a node. It is not 0, and is never given to another node.
pub type NodeId = u64;

/// Voters in a healthy partition. With more, a vote cast before a restart could lose a commit.
pub(crate) const VOTERS: usize = 3;

/// A node of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name.
    pub id: NodeId,
    /// Where its peers reach it.
    pub address: String,
    /// Where it stands.
    pub zone: String,
}

impl fmt::Display for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} ({})", self.id, self.address)
    }
}

/// A member's place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub member: Member,
    /// It votes once any change under way is over.
    pub voter: bool,
    /// It voted before that change.
    pub was_voter: bool,
    /// It is being replaced.
    pub leaving: bool,
    /// The entry that last demoted it. After a swap, the last that was committed before the seal.
    pub demoted_at: Position,
}

/// A partition's members. Empty on a node that holds nothing of the partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub seats: Vec<Seat>,
    /// Former members, which may never return.
    pub removed: BTreeSet<NodeId>,
    /// The last index before the partition began. Earlier entries reach a peer only in an image.
    pub seed_index: u64,
    /// The partition has taken no commit yet, so an empty disk has lost nothing.
    pub forming: bool,
    /// The epoch that the last forced recovery started, or 0. It is encoded where the store reads it.
    #[serde(skip)]
    pub epoch: u64,
    /// They too are encoded where the store reads them.
    #[serde(skip)]
    pub levels: Levels,
    /// The catalogue may have a list of its voters, so every later leader must keep that true, even
    /// one that has not heard of any catalogue.
    pub catalogued: bool,
    pub guards: Guards,
    pub reservation: Option<Reservation>,
    /// That of its last forced recovery, unless that was at level 4.
    pub lineage: Option<Lineage>,
    pub relief: Relief,
    /// Set if the partition is [its own witness](crate::leader::witness).
    pub witness: Option<Witness>,
    pub standbys: Option<Standbys>,
    /// No [lease](crate::node::lease) is longer than a short one, and the catalogue may have been told so.
    pub short_leases: bool,
    /// See [`Status::taken_over_at`](crate::Status::taken_over_at). If there is one, it is encoded
    /// after the rest, where release 0.6.0 does not look.
    #[serde(skip)]
    pub taken_over_at: Option<Head>,
}

/// What such a partition knows of its former voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witness {
    /// One that was removed, and may still have a log in which it votes.
    pub unaccounted: Option<Member>,
    /// Those that are leaving, and that an operator has called off for good.
    pub off: BTreeSet<NodeId>,
}

/// Whether one of two voters may [go on with a learner](crate::election::relief) in the other's place.
///
/// It changes by one step in each entry, so no log is barred while another allows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Relief {
    #[default]
    Barred,
    /// This log allows none, but the other voter's may.
    Watched,
    Allowed,
}

/// What keeps a forced recovery from losing commits that are saved after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Guards {
    /// A leader serves only under a [lease](crate::node::lease).
    pub leased: bool,
    /// Nodes that the last recovery went on without may still have one, so nothing is served yet.
    pub awaits_leases: bool,
    /// That recovery left one voter, and callers' commits wait for a second.
    pub awaits_copy: bool,
    /// The catalogue may not know of the last removal, and would let that node be forced to recover.
    /// So the members' echoes renew no lease.
    pub awaits_listing: bool,
}

/// An operator's sole right to restart a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reservation {
    pub node: NodeId,
    pub token: u64,
    /// The start of the node that is to end, if the leader knew it.
    pub incarnation: Option<u64>,
}

impl Seat {
    pub fn new(member: Member, voter: bool) -> Self {
        Self { member, voter, was_voter: voter, leaving: false, demoted_at: Position::default() }
    }

    pub fn id(&self) -> NodeId {
        self.member.id
    }

    /// Whether it is among the old or the new voters.
    pub fn votes(&self) -> bool {
        self.voter || self.was_voter
    }

    pub fn has_voted(&self) -> bool {
        self.votes() || self.demoted_at != Position::default()
    }
}

impl Membership {
    /// A new partition in a cluster at `level`, on a store whose log ends at `seed_index`.
    pub fn founding(members: Vec<Member>, seed_index: u64, level: Level) -> Self {
        let seats = members.into_iter().map(|member| Seat::new(member, true)).collect();
        Self { seats, seed_index, forming: true, ..Self::default() }.raised(Levels::at(level))
    }

    /// A partition of one, which has taken commits.
    pub fn sole(member: Member, levels: Levels) -> Self {
        Self { seats: vec![Seat::new(member, true)], ..Self::default() }.raised(levels)
    }

    /// The same at `levels`. Whatever must change as a level rises does so here, in the same entry.
    pub fn raised(self, levels: Levels) -> Self {
        assert!(levels.floor >= self.levels.floor && levels.level >= self.levels.level);
        assert!(levels.floor >= levels.level, "a level needs its floor");
        Self { levels, ..self }
    }

    pub fn encode(&self) -> Bytes {
        let bytes = postcard::to_extend(self, note::begin_with(self.levels));
        let tail = Some((self.taken_over_at, BTreeSet::from_iter(self.dispensable())));
        let tail = tail.filter(|it| *it != Default::default());
        let append = |bytes, tail| postcard::to_extend(tail, bytes);
        let bytes = bytes.and_then(|it| tail.iter().try_fold(it, append));
        note::join(self.epoch, bytes.expect("a membership always serializes"))
    }

    pub fn decode(note: &[u8]) -> Option<Self> {
        let (epoch, rest) = note::split(note);
        let membership = match note::split_levels(rest) {
            Some((levels, rest)) => {
                let (most, rest) = postcard::take_from_bytes(rest).ok()?;
                let (taken_over_at, dispensable) = postcard::from_bytes(rest).unwrap_or_default();
                let mut membership = Self { epoch, levels, taken_over_at, ..most };
                membership.set_dispensable(dispensable);
                membership
            }
            None => Self { epoch, ..legacy::decode(rest)? },
        };
        let sound = membership.seats.iter().any(|seat| seat.voter)
            && are_distinct(membership.seats.iter().map(Seat::id));
        sound.then_some(membership)
    }

    pub fn is_empty(&self) -> bool {
        self.seats.is_empty()
    }

    pub fn seat(&self, id: NodeId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.id() == id)
    }

    /// The old and the new voters.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().filter(|seat| seat.votes()).map(Seat::id)
    }

    pub fn votes(&self, id: NodeId) -> bool {
        self.seat(id).is_some_and(Seat::votes)
    }

    /// Whether `id` is being replaced, or has been.
    pub fn is_leaving(&self, id: NodeId) -> bool {
        self.removed.contains(&id) || self.seat(id).is_some_and(|seat| seat.leaving)
    }

    pub fn is_joint(&self) -> bool {
        self.seats.iter().any(|seat| seat.voter != seat.was_voter)
    }

    /// The old node of a swap that is under way.
    pub fn swapped_out(&self) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.voter && !seat.was_voter)?;
        self.seats.iter().find(|seat| seat.was_voter && !seat.voter)
    }

    /// Whether `id` may bid.
    pub fn may_lead(&self, id: NodeId) -> bool {
        let sealed = self.swapped_out().filter(|old| old.demoted_at != Position::default());
        self.votes(id) && sealed.is_none_or(|old| old.id() != id)
    }

    /// Whether those that `agree` are a majority of both the old and the new voters.
    pub fn is_quorum(&self, agree: impl Fn(NodeId) -> bool) -> bool {
        let majority = |votes: fn(&Seat) -> bool| {
            let voters = self.seats.iter().filter(|seat| votes(seat));
            voters.clone().filter(|seat| agree(seat.id())).count() * 2 > voters.count()
        };
        majority(|seat| seat.voter) && majority(|seat| seat.was_voter)
    }

    /// The same in Raft's terms.
    pub fn conf_state(&self) -> ConfState {
        let ids = |keep: &dyn Fn(&Seat) -> bool| {
            self.seats.iter().filter(|seat| keep(seat)).map(Seat::id).collect()
        };
        ConfState {
            voters: ids(&|seat| seat.voter),
            voters_outgoing: ids(&|seat| seat.was_voter && self.is_joint()),
            learners: ids(&|seat| !seat.votes()),
            learners_next: ids(&|seat| seat.was_voter && !seat.voter),
            ..ConfState::default()
        }
    }

    /// A copy in which `edit` has changed every seat.
    fn with(&self, edit: impl FnMut(&mut Seat)) -> Self {
        let mut next = self.clone();
        next.seats.iter_mut().for_each(edit);
        next
    }

    /// With `new` as a learner, and `old` leaving once `new` can take its place.
    pub fn replacing(&self, old: NodeId, new: Member) -> Self {
        let mut next = self.with(|seat| seat.leaving |= seat.id() == old);
        if let Some(standbys) = next.standbys.as_mut().filter(|it| it.nodes.contains(&old)) {
            standbys.nodes.insert(new.id);
        }
        next.seats.push(Seat::new(new, false));
        next
    }

    /// Takes a learner out for good.
    pub fn remove(&mut self, gone: NodeId) {
        debug_assert!(!self.votes(gone), "a voter is demoted first");
        self.seats.retain(|seat| seat.id() != gone);
        self.standbys.iter_mut().for_each(|it| _ = it.nodes.remove(&gone));
        self.removed.insert(gone);
        self.set_dispensable(BTreeSet::new());
        self.guards.awaits_listing = self.guards.leased;
    }

    /// The learners that are fit to vote.
    fn ready_learners(&self, health: &impl Fn(NodeId) -> Health) -> impl Iterator<Item = NodeId> {
        let learners = self.near_seats().filter(|seat| !seat.voter && !seat.leaving);
        learners.map(Seat::id).filter(|&id| health(id).keeps_pace())
    }

    /// Whether only one node has ever voted. Voters fall to one only by force, in a new epoch.
    pub fn is_growing(&self) -> bool {
        self.epoch == 0 && self.voters().count() == 1
    }

    /// A partition of one, with `new` as learners.
    pub fn growing(&self, new: &[Member]) -> Result<Self, String> {
        let mut next = self.clone();
        next.seats.extend(new.iter().map(|member| Seat::new(member.clone(), false)));
        if self.seats.len() > 1 {
            Err("the partition already has other members".into())
        } else if next.seats.len() != VOTERS
            || !are_distinct(next.seats.iter().map(Seat::id).chain(self.removed.iter().copied()))
        {
            Err("a partition grows by two members, with ids that were never used".into())
        } else {
            Ok(next)
        }
    }

    /// With only the voters, none of which is being replaced.
    pub fn without_learners(&self) -> Self {
        let mut next = self.with(|seat| seat.leaving = false);
        let learners = next.seats.extract_if(.., |seat| !seat.votes());
        next.removed.extend(learners.map(|seat| seat.id()));
        next
    }

    /// With only `survivors` voting, from `position` on and with no joint step.
    pub fn forced(&self, survivors: &BTreeSet<NodeId>, position: Position) -> Self {
        let mut next = self.with(|seat| {
            let stays = survivors.contains(&seat.id());
            if seat.votes() && !stays {
                seat.demoted_at = position;
            }
            (seat.voter, seat.was_voter) = (stays, stays);
        });
        next.set_dispensable(BTreeSet::new());
        next
    }

    /// The first step of a swap, if a replacement and all three voters keep pace.
    pub fn swap(&self, health: impl Fn(NodeId) -> Health) -> Option<Self> {
        let old = self.seats.iter().find(|seat| seat.voter && seat.leaving)?.id();
        self.swapping(old, &health).filter(|_| self.are_replacements_ready(&health))
    }

    /// The same for the voter `old`, and any learner.
    pub fn swapping(&self, old: NodeId, health: &impl Fn(NodeId) -> Health) -> Option<Self> {
        let fit = self.voters().filter(|&id| health(id).keeps_pace()).count();
        (fit == VOTERS && !self.is_joint()).then_some(())?;
        let new = self.ready_learners(health).next()?;
        Some(self.with(|seat| {
            seat.voter |= seat.id() == new;
            if seat.id() == old {
                (seat.voter, seat.demoted_at) = (false, Position::default());
            }
        }))
    }

    /// Its second, if that is next. Only an entry that was `committed` in its own term is in every log
    /// that outranks it.
    pub fn seal(&self, committed: Position) -> Option<Self> {
        let old = self.swapped_out().map(Seat::id).filter(|&old| self.may_lead(old))?;
        Some(self.with(|seat| {
            if seat.id() == old {
                seat.demoted_at = committed;
            }
        }))
    }

    /// Any other step toward three healthy voters. This membership must be committed, at `position`.
    pub fn next(&self, position: Position, health: impl Fn(NodeId) -> Health) -> Option<Self> {
        if self.is_joint() {
            return Some(self.with(|seat| {
                if !seat.voter && self.may_lead(seat.id()) {
                    seat.demoted_at = position;
                }
                seat.was_voter = seat.voter;
            }));
        }
        if self.guards.awaits_copy && self.voters().count() > 1 {
            let guards = Guards { awaits_copy: false, ..self.guards };
            return Some(Self { guards, ..self.clone() });
        }
        if let Some(id) = self.to_demote(&health).or_else(|| self.to_promote(&health)) {
            return Some(self.with(|seat| seat.voter ^= seat.id() == id));
        }
        let is_spent = |id| !self.is_standby(id) || self.can_drop_standby(id, &health);
        let gone = self.seats.iter().find(|it| it.leaving && !it.voter && is_spent(it.id()))?.id();
        let mut next = self.clone();
        next.remove(gone);
        Some(next)
    }

    fn are_replacements_ready(&self, health: &impl Fn(NodeId) -> Health) -> bool {
        // Seats are in the order that they were added, so the last to stay are replacements. So is
        // any that has never voted, which a later swap may have overtaken.
        let active = self.seats.iter().filter(|seat| !self.is_standby(seat.id()));
        let leaving = active.clone().filter(|seat| seat.leaving).count();
        let staying = active.filter(|seat| !seat.leaving);
        staying.rev().enumerate().all(|(at, seat)| match health(seat.id()) {
            Health::Away => at >= leaving && seat.has_voted(),
            health => health.keeps_pace(),
        })
    }

    /// A voter that has long been away, or whose replacement is ready, if two healthy ones remain.
    fn to_demote(&self, health: &impl Fn(NodeId) -> Health) -> Option<NodeId> {
        let replaced = self.are_replacements_ready(health);
        // A standby's replacement could not take its vote.
        let is_replaced = |seat: &Seat| seat.leaving && replaced && !self.is_standby(seat.id());
        let due = |seat: &&Seat| health(seat.id()) == Health::Away || is_replaced(seat);
        let voters = self.seats.iter().filter(|seat| seat.voter);
        voters.filter(due).map(Seat::id).find(|&id| self.can_spare(id, health))
    }

    fn to_promote(&self, health: &impl Fn(NodeId) -> Health) -> Option<NodeId> {
        // Two voters stop when either does, so a sole voter waits until it can go on to three.
        let needed = if self.is_growing() { VOTERS - 1 } else { 1 };
        let has_room = self.voters().count() < VOTERS;
        let is_due = has_room && self.ready_learners(health).count() >= needed;
        self.ready_learners(health).next().filter(|_| is_due)
    }

    /// Whether a voter that has restarted may have forgotten a relief.
    pub fn is_wary(&self) -> bool {
        self.relief != Relief::Barred
    }

    /// The next state of reliefs, for an entry with these voters. With the catalogue down none could be
    /// made, and the watch for one would only hold up restarts.
    pub fn next_relief(&self, is_catalogue_up: Option<bool>) -> Relief {
        let count = |votes: fn(&&Seat) -> bool| self.seats.iter().filter(votes).count();
        let is_of_use = count(|seat| seat.voter) == 2 && count(|seat| seat.was_voter) >= 2;
        match (is_catalogue_up.or((!is_of_use).then_some(false)), self.relief) {
            (None, relief) => relief,
            (Some(true), Relief::Barred) if is_of_use => Relief::Watched,
            (Some(true), _) if is_of_use => Relief::Allowed,
            (_, Relief::Allowed) => Relief::Watched,
            _ => Relief::Barred,
        }
    }

    /// Whether commits would go on, on two copies, without `id`.
    pub fn can_spare(&self, id: NodeId, health: &impl Fn(NodeId) -> Health) -> bool {
        let others = self.voters().filter(|&voter| voter != id && health(voter) == Health::Good);
        !self.votes(id) || (!self.is_joint() && others.count() >= VOTERS - 1)
    }
}

/// How a leader judges a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// Trusted, answering and caught up.
    Good,
    /// Trusted and answering, and it keeps pace, a few seconds behind at most.
    Slow,
    /// None of the others.
    Poor,
    /// It has not answered as a trusted node for long, or has acknowledged nothing.
    Away,
}

impl Health {
    /// Whether it is fit to vote. A slow third voter delays no commit.
    pub fn keeps_pace(self) -> bool {
        matches!(self, Self::Good | Self::Slow)
    }
}

/// Whether `ids` can name the nodes of a partition.
pub(crate) fn are_distinct(mut ids: impl Iterator<Item = NodeId>) -> bool {
    let mut seen = BTreeSet::from([0]);
    ids.all(|id| seen.insert(id))
}
