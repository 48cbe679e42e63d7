//! The membership that a node obeys, and the one that it bids to put in its place.

use std::ops::Deref;

use raft::eraftpb::Entry;
use shardroot_store::{Error, Result};

use crate::NodeId;
use crate::log::{Log, Position};
use crate::membership::Membership;

/// Derefs to the last membership in the log. Only the log can change that.
#[derive(Default)]
pub(crate) struct Roster {
    membership: Membership,
    /// Its entry.
    index: u64,
    charter: Option<Charter>,
}

/// A membership to be the first entry if this node wins.
pub(crate) struct Charter {
    pub membership: Membership,
    /// The term that it is adopted in.
    pub term: u64,
    /// The voter that it [relieves](crate::election::relief), unless an operator asked for it.
    pub relieved: Option<NodeId>,
}

impl Deref for Roster {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.membership
    }
}

impl Roster {
    pub(super) fn read(log: &Log) -> Result<Self> {
        let Some((index, note)) = log.note() else { return Ok(Self::default()) };
        let unknown =
            "the log names its members in a form that this release cannot read: upgrade it";
        let membership = Membership::decode(&note).ok_or_else(|| Error::Invalid(unknown.into()))?;
        Ok(Self { membership, index, charter: None })
    }

    /// Reads `log` again if its new `entries` bring a membership or replace this one, and says so.
    pub(super) fn reread(&mut self, log: &Log, entries: &[Entry]) -> Result<bool> {
        let replaced = entries[0].index <= self.index;
        if !replaced && entries.iter().all(|entry| entry.context.is_empty()) {
            return Ok(false);
        }
        let Self { membership, index, .. } = Self::read(log)?;
        (self.membership, self.index) = (membership, index);
        Ok(true)
    }

    /// The index of the membership's entry.
    pub fn index(&self) -> u64 {
        self.index
    }

    pub fn charter(&self) -> Option<&Charter> {
        self.charter.as_ref()
    }

    /// Whether its bid is an operator's, which goes on without what other nodes may hold.
    pub fn has_an_operators_charter(&self) -> bool {
        self.charter.as_ref().is_some_and(|charter| charter.relieved.is_none())
    }

    pub(super) fn set_charter(&mut self, charter: Option<Charter>) {
        self.charter = charter;
    }

    /// The membership that a bid is judged by.
    pub fn electorate(&self) -> &Membership {
        self.charter.as_ref().map_or(&self.membership, |charter| &charter.membership)
    }

    /// Writes the charter, if there is one, into a new leader's `first` entry, and obeys it.
    pub fn enact_charter(&mut self, first: &mut Entry) {
        if let Some(Charter { mut membership, term, relieved }) = self.charter.take() {
            for seat in membership.seats.iter_mut().filter(|seat| Some(seat.id()) == relieved) {
                seat.demoted_at = Position { term: first.term, index: first.index };
            }
            debug_assert!(first.term > term, "a charter is adopted before the bid that wins");
            first.context = membership.encode();
            (self.index, self.membership) = (first.index, membership);
        }
    }
}
