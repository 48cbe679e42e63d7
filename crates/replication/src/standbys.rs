//! Standbys: members in another region, which follow the saved log and never come to vote.
//!
//! 1. One that does not vote is sent only committed entries, so its log is a prefix of the saved one.
//! 2. It counts toward no quorum, room, turn, trial or relief, so no commit waits for it.
//! 3. One that votes is swapped out, as soon as a node of the active region can take its place.
//!
//! So a switch of regions is one entry that turns every member's flag over. The third rule does the rest.
//! A takeover is a forced recovery whose entry also removes the other region's nodes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::membership::{Health, Membership, Seat, VOTERS, are_distinct};
use crate::{Member, NodeId};

/// So many standbys are a quorum of their region.
pub const ENOUGH_STANDBYS: usize = VOTERS - 1;

/// What an operator has last ordered for the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions {
    /// Of two orders, the one with the higher number stands.
    pub serial: u64,
    /// The region that is to take commits.
    pub active: String,
    /// The other one, if there is to be any.
    pub standby: Option<String>,
}

/// A partition's part in that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standbys {
    /// The regions as this log has them, with the serial of the last order that it has acted on. So a
    /// leader that has missed that order does not undo it.
    pub regions: Regions,
    /// The members in the standby region.
    pub nodes: BTreeSet<NodeId>,
    /// Those of them that know that they only stand by, and know of every removal. None can be forced
    /// to recover alone, so a [lease](crate::node::lease) is renewed without any one. They are encoded
    /// after the rest of the membership, where release 0.6.0 does not look.
    #[serde(skip)]
    pub dispensable: BTreeSet<NodeId>,
}

impl Standbys {
    fn new(regions: Regions, nodes: BTreeSet<NodeId>) -> Self {
        Self { regions, nodes, dispensable: BTreeSet::new() }
    }
}

impl Membership {
    /// See [`Standbys::dispensable`].
    pub fn dispensable(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.standbys.iter().flat_map(|it| &it.dispensable).copied()
    }

    pub fn set_dispensable(&mut self, ids: BTreeSet<NodeId>) {
        if let Some(standbys) = &mut self.standbys {
            standbys.dispensable = ids;
        }
    }

    /// Whether `id` is in the standby region.
    pub fn is_standby(&self, id: NodeId) -> bool {
        self.standbys.as_ref().is_some_and(|it| it.nodes.contains(&id))
    }

    /// That, and it has no vote.
    pub fn only_stands_by(&self, id: NodeId) -> bool {
        self.is_standby(id) && !self.votes(id)
    }

    /// The seats of all who vote, or may come to.
    pub fn near_seats(&self) -> impl DoubleEndedIterator<Item = &Seat> + Clone {
        self.seats.iter().filter(|seat| seat.votes() || !self.is_standby(seat.id()))
    }

    pub fn standby_seats(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| self.is_standby(seat.id()))
    }

    /// Whether a takeover no longer counts on the leaving standby `id`. That it is away is not enough:
    /// so are all of them while the link is down.
    pub fn can_drop_standby(&self, id: NodeId, health: &impl Fn(NodeId) -> Health) -> bool {
        let (leaving, staying): (Vec<_>, Vec<_>) = self.standby_seats().partition(|it| it.leaving);
        let fit = Vec::from_iter(staying.iter().map(|seat| health(seat.id()).keeps_pace()));
        // The successors were added last.
        fit.iter().rev().take(leaving.len()).all(|&it| it)
            || (health(id) == Health::Away
                && fit.iter().filter(|&&it| it).count() >= ENOUGH_STANDBYS)
    }

    /// With `new` as its standbys, under `order`.
    pub fn with_standbys(&self, new: &[Member], order: &Regions) -> Result<Self, String> {
        let mut next = self.clone();
        next.seats.extend(new.iter().map(|member| Seat::new(member.clone(), false)));
        let ids = next.seats.iter().map(Seat::id).chain(self.removed.iter().copied());
        let addresses = BTreeSet::from_iter(next.seats.iter().map(|seat| &seat.member.address));
        if self.standby_seats().next().is_some() {
            Err("the partition already has standbys: swap one with `cluster replace`".into())
        } else if self.seats.len() < VOTERS || self.is_growing() {
            Err("a partition needs three copies before it can have standbys".into())
        } else if new.len() != VOTERS || !are_distinct(ids) || addresses.len() < next.seats.len() {
            Err("a partition takes three standbys, none of which has been a member".into())
        } else {
            let nodes = new.iter().map(|member| member.id).collect();
            let standbys = Some(Standbys::new(order.clone(), nodes));
            // An earlier leader may have begun to take long leases, under an entry that was lost.
            Ok(Self { standbys, short_leases: false, ..next })
        }
    }

    /// The next step that `order` calls for, if one can be taken.
    pub fn obeying(&self, order: &Regions, health: impl Fn(NodeId) -> Health) -> Option<Self> {
        let Standbys { regions: own, nodes, .. } = self.standbys.as_ref()?;
        if order.serial < own.serial || self.is_joint() {
            None
        } else if own.standby.as_ref() == Some(&order.active) {
            // Otherwise a voter that was away could not vote again, and nobody could in its place.
            let fit =
                nodes.iter().filter(|&&id| !self.is_leaving(id) && health(id).keeps_pace()).count();
            (fit >= ENOUGH_STANDBYS).then(|| self.turned_over(order.serial))
        } else if own.active == order.active && own.standby != order.standby {
            nodes.iter().all(|&id| !self.votes(id)).then(|| self.without_standbys())
        } else {
            None
        }
    }

    /// The same seats, with those outside the active region of `order` as the standbys.
    pub fn as_ordered(&self, order: &Regions) -> Option<Self> {
        let own = &self.standbys.as_ref()?.regions;
        match own.standby.as_ref() == Some(&order.active) {
            true => Some(self.turned_over(order.serial)),
            false => (own.active == order.active).then(|| self.clone()),
        }
    }

    fn turned_over(&self, serial: u64) -> Self {
        let standbys = self.standbys.clone().map(|Standbys { regions, nodes, .. }| {
            let (active, standby) = (regions.standby.expect("it has standbys"), regions.active);
            let nodes = self.seats.iter().map(Seat::id).filter(|id| !nodes.contains(id)).collect();
            Standbys::new(Regions { serial, active, standby: Some(standby) }, nodes)
        });
        Self { standbys, ..self.clone() }
    }

    pub fn without_standbys(&self) -> Self {
        let mut next = self.clone();
        self.standby_seats().for_each(|seat| next.remove(seat.id()));
        Self { standbys: None, ..next }
    }

    /// The first step of a swap that takes a standby's vote away. The `leader` goes last, so that
    /// leadership crosses to the other region once, and commits do so for as short a time as they can.
    pub fn swap_standby(&self, leader: NodeId, health: impl Fn(NodeId) -> Health) -> Option<Self> {
        let voting = self.voters().filter(|&id| self.is_standby(id));
        self.swapping(voting.min_by_key(|&id| id == leader)?, &health)
    }

    /// Whether `leader` is a standby, and the other voters could commit within the active region.
    pub fn is_led_from_afar(&self, leader: NodeId) -> bool {
        self.is_standby(leader)
            && self.voters().filter(|&id| !self.is_standby(id)).count() >= ENOUGH_STANDBYS
    }
}
