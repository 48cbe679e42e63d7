//! What a node requires of an identity that came over the network.

use shardroot_store::{Commit, Identity};

use crate::net::Who;

const UNBORN: &str = "an identity needs `born` if its commit has conditions or `skip_unchanged`, or a \
                      repeat could run after a restart: use the client's `identity`, the `born` of \
                      `shardroot locate`, or the `fence` of `shardroot status`. Upgrade a client that is \
                      older than 0.5.0";
const SHARED: &str = "a certificate that is limited to groups may not use this client name with `born`, or \
                      outside a group: send `group_born`, or use a name of 24 random hex digits";

/// Adds what the store must know of the identity of `commit`.
pub(super) fn mark_identity(commit: &mut Commit, who: &Who) {
    let (needs_born, is_in_group) = (commit.needs_born(), receipt_moves(commit));
    let Some(id) = &mut commit.id else { return };
    id.is_confined = who.is_confined();
    id.flaw = if needs_born && id.born.is_none() {
        Some(UNBORN.into())
    } else {
        // Any other name's numbers count in the whole store, so it must be none that others would choose.
        (id.is_confined && !is_in_group && !Identity::is_drawn(&id.client)).then(|| SHARED.into())
    };
}

pub(super) fn receipt_moves(commit: &Commit) -> bool {
    commit.group.is_some() && commit.id.as_ref().is_some_and(|id| id.follows_group())
}
