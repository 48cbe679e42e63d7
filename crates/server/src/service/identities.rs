//! What a node requires of an identity that came over the network.

use shardroot_store::{Commit, Identity, Seq, Store};

use crate::net::Who;

const UNBORN: &str = "an identity needs `born` if its commit has conditions or `skip_unchanged`, or a \
                      repeat could run after a restart: use the client's `identity`, the `born` of \
                      `shardroot locate`, or the `fence` of `shardroot status`. Upgrade a client that is \
                      older than 0.5.0";
const SHARED: &str = "a certificate that is limited to groups may not use this client name with `born`, or \
                      outside a group: send `group_born`, or use a name of 24 random hex digits";
const LASTING: &str = "a certificate that is limited to groups must send `since` with this identity: the \
                       head's `seq` before the first attempt. Or send `group_born`";

/// What a store has reached before it judges a commit.
#[derive(Clone, Copy)]
pub(super) struct Reached {
    seq: Seq,
    fence: u64,
}

impl Reached {
    pub fn by(store: &Store) -> Self {
        Self { seq: store.head().seq, fence: store.fence() }
    }
}

/// Adds what the store must know of the identity of `commit`.
pub(super) fn mark_identity(commit: &mut Commit, who: &Who, reached: Reached) {
    let (needs_born, is_in_group) = (commit.needs_born(), receipt_moves(commit));
    let Some(id) = &mut commit.id else { return };
    id.is_confined = who.is_confined();
    id.flaw = if needs_born && id.born.is_none() {
        Some(UNBORN.into())
    } else if !id.is_confined || is_in_group {
        None
    } else if !Identity::is_drawn(&id.client) {
        // This name's numbers count in the whole store, so it must be none that others would choose.
        Some(SHARED.into())
    } else {
        // Nor can it count toward a tenant's share of the traces, so it must leave none.
        leaves_trace(id, reached).then(|| LASTING.into())
    };
}

/// Whether the store might have to remember the name for good. It saves none that it only looks up.
fn leaves_trace(id: &Identity, Reached { seq, fence }: Reached) -> bool {
    (id.follows_group() || id.born == Some(fence)) && id.since.is_none_or(|since| since > seq)
}

pub(super) fn receipt_moves(commit: &Commit) -> bool {
    commit.group.is_some() && commit.id.as_ref().is_some_and(|id| id.follows_group())
}
