//! A commit as its caller's thread leaves it.

use shardroot_types::{Scope, limits};
use shardroot_wire::EncodedCommit;
use tokio::time::Instant;

use crate::identity::{bare_under, finding_out};
use crate::{Commit, CommitError, Identity, Op, Seq};

/// Roughly what a commit and each of its parts hold besides keys and values.
const OVERHEAD: usize = 100;

/// A commit that is encoded. See [`Request`](super::Request) for the rest.
#[derive(Clone)]
pub(crate) struct Prepared {
    pub(super) commit: EncodedCommit,
    pub cost: usize,
    pub began: Instant,
    pub is_routed: bool,
    /// A loader's router has given it room, so no queue turns it away.
    pub has_room: bool,
    pub(super) is_empty: bool,
    pub(super) may_be_void: bool,
    pub(super) has_letters: bool,
    pub(super) bare_under: Option<u64>,
}

impl Prepared {
    pub fn new(commit: Commit) -> Result<Self, CommitError> {
        let name = commit.id.as_ref().map_or(0, |id| id.client.len());
        let parts = 1 + commit.parts();
        let cost = commit.bytes() + name + OVERHEAD * parts;
        // The node checks every commit, but this names the limit of one that may not fit in a message.
        if cost > limits::VALUE_BYTES {
            commit.validate(u32::MAX)?;
        }
        let is_add = |op: &Op| matches!(op, Op::Add { .. });
        let may_be_void = !commit.conditions.is_empty()
            || commit.ops.iter().any(|op| commit.skip_unchanged || is_add(op));
        let bare_under = commit.id.as_ref().and_then(bare_under);
        let has_letters = !commit.letters.is_empty();
        let commit = EncodedCommit::from(commit);
        let length =
            commit.checked_len().map_err(|it| CommitError::Invalid(it.message().into()))?;
        Ok(Self {
            bare_under,
            commit,
            // With the names of its lanes, so that no batch of several passes a limit either.
            cost: cost.max(length),
            began: Instant::now(),
            is_routed: false,
            has_room: false,
            is_empty: parts == 1,
            may_be_void,
            has_letters,
        })
    }

    /// The same, with its group's `tenure`.
    pub fn under(&self, tenure: Seq) -> Self {
        let bare_under = self.bare_under.map(|sum| sum.wrapping_sub(tenure));
        Self { commit: self.commit.under(tenure), bare_under, ..*self }
    }

    /// The same, as a store knows it that has inherited its receipt.
    pub fn inherited(mut self) -> Self {
        self.commit.id.iter_mut().for_each(|id| id.client = Scope::inherited_name(&id.client));
        self
    }

    /// The one that its caller gave, for finding out. With no place in the order, it must never run.
    pub fn identity(self) -> Option<Identity> {
        self.commit.id.map(|id| finding_out(id.into()))
    }
}
