//! What a cluster's catalogue holds for one partition, and how a replica asks for it.
//!
//! The list names every node that votes, or could come to without another write to the catalogue.
//! A leader adds a node before it proposes its promotion, and takes it off once its demotion is saved.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardroot_store::Bytes;

use crate::driver::News;
use crate::log::Position;
use crate::membership::Membership;
use crate::node::lease::Leases;
use crate::sides::{Lineage, Side};
use crate::{Input, Internal, Member, NodeId, era};

/// A partition's possible voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterList {
    /// An entry that its leader had saved, in its own term.
    pub(crate) saved: Position,
    /// Counts that leader's lists.
    pub(crate) serial: u64,
    pub(crate) voters: Vec<Member>,
    /// The nodes whose removal is saved.
    pub(crate) removed: BTreeSet<NodeId>,
    /// That of its leader's log. If there is one, it is encoded after the rest.
    #[serde(skip)]
    pub(crate) lineage: Option<Lineage>,
    /// It is encoded with that.
    #[serde(skip)]
    pub(crate) leases: Leases,
}

/// What the catalogue says of a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listing {
    /// Its latest list, as of some moment after the question was asked.
    Listed(VoterList),
    /// It has none.
    Unlisted,
    /// It gave no answer, for this reason. An offer may still reach it.
    Unreachable(String),
}

/// A replica's question to the catalogue. Each must get its [answer](Self::answer) within seconds.
#[derive(Debug)]
pub struct Question {
    /// A list for the catalogue to take first, if that [outranks](VoterList::outranks) its own.
    pub offer: Option<VoterList>,
    /// It has just woken, so its partition may have been created again. Only the cluster's map says that.
    pub has_slept: bool,
    pub(crate) incarnation: u64,
    pub(crate) ticket: u64,
}

impl VoterList {
    /// The list of a lone node. That of any leader outranks it.
    pub fn alone(member: Member) -> Self {
        Self { voters: vec![member], ..Self::default() }
    }

    /// The list of a [relief](crate::election::relief) by the first of `voters`, whose log ends at `last`.
    /// That need not be saved. It ranks above every leader's list of the same term.
    pub(crate) fn of_relief(last: Position, voters: Vec<Member>, members: &Membership) -> Self {
        let (removed, lineage) = (members.removed.clone(), members.lineage.clone());
        Self { saved: last, serial: u64::MAX, voters, removed, lineage, leases: Leases::MayBeLong }
    }

    pub(crate) fn is_relief(&self) -> bool {
        self.serial == u64::MAX
    }

    /// Whether it takes the place of `other`: it is a later one of the same history, or that of a
    /// recovery which has ended the other's.
    pub fn outranks(&self, other: &Self) -> bool {
        let rank = |list: &Self| {
            (list.saved.term, list.serial, list.saved.index * u64::from(list.is_relief()))
        };
        // Either voter may try a relief, and only the first may go on.
        let is_rival =
            self.is_relief() && other.is_relief() && self.voters.first() != other.voters.first();
        let is_too_hasty =
            (self.leases, other.leases) == (Leases::TakenForShort, Leases::MayBeLong);
        rank(self) > rank(other)
            && !is_too_hasty
            && !is_rival
            && (era(self.term()) == era(other.term()) || self.side().ends(&other.side()))
    }

    pub(crate) fn side(&self) -> Side {
        Side { era: era(self.term()), lineage: self.lineage.clone(), removed: self.removed.clone() }
    }

    /// The term of the leader that made it, or 0 for a lone node's.
    pub fn term(&self) -> u64 {
        self.saved.term
    }

    /// Whether its leader's log has a recovery that names the histories which it ends.
    pub fn has_lineage(&self) -> bool {
        self.lineage.is_some()
    }

    /// Whether `id` may vote.
    pub fn names(&self, id: NodeId) -> bool {
        self.voters.iter().any(|voter| voter.id == id)
    }

    /// Whether `id` has left the partition for good.
    pub fn has_removed(&self, id: NodeId) -> bool {
        self.removed.contains(&id)
    }

    /// Whether any voter of `other` has.
    pub fn has_removed_any(&self, other: &Self) -> bool {
        other.voters.iter().any(|voter| self.has_removed(voter.id))
    }

    /// Its bytes, on the network and in the catalogue's store.
    pub fn encode(&self) -> Bytes {
        let rest =
            Some((&self.lineage, self.leases)).filter(|it| *it != (&None, Leases::MayBeLong));
        let append = |bytes, rest| postcard::to_extend(rest, bytes);
        let bytes = postcard::to_stdvec(self).and_then(|it| rest.iter().try_fold(it, append));
        bytes.expect("a list always serializes").into()
    }

    /// The other way.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (list, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (lineage, leases) = postcard::from_bytes(rest).unwrap_or_default();
        Some(Self { lineage, leases, ..list })
    }
}

impl Question {
    /// What to give the replica that asked.
    pub fn answer(self, listing: Listing) -> Input {
        let Self { incarnation, ticket, .. } = self;
        Input::Internal(Internal { incarnation, news: News::Listing { ticket, listing } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_that_counts_on_short_leases_replaces_no_list_that_allows_long_ones() {
        let list = |term, leases| {
            let list = VoterList { saved: Position { term, index: 1 }, leases, ..<_>::default() };
            VoterList::decode(&list.encode()).unwrap()
        };
        let all = [Leases::MayBeLong, Leases::Short, Leases::TakenForShort];
        let replaces = |leases| all.map(|old| list(1 << 40, leases).outranks(&list(1, old)));
        assert_eq!(replaces(Leases::TakenForShort), [false, true, true]);
        assert_eq!(replaces(Leases::MayBeLong), [true; 3]);
    }
}
