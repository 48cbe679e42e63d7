//! Which history of a partition has its backups.

use shardroot_replication::era;
use shardroot_wire::pb;

use crate::{generations, map, stamps};

/// By what right a round adds to the place.
#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    /// It has the lease.
    Owner,
    /// The forced recovery that has the place was abandoned at level 4. The round takes the place over.
    Heir,
    /// Only an operator can tell whether that or this node's history goes on. The place forks.
    Rival,
}

/// Whether a node in `term` must leave the place of its partition alone for now, by its `own` placement.
/// It `is_current` if it knows all that the partition has saved.
pub fn must_wait(own: &pb::Placement, term: u64, is_current: bool) -> bool {
    // Until its map has its recovery, nothing shows whether that has ended the lease's holder.
    let is_unsure = own.era < era(term) && is_current;
    // A rerun of its command may found the partition anew, and would find the place taken.
    is_unsure || own.unwitnessed || own.abandoned.contains(&era(term))
}

/// A node's claim to a place that is leased to another history of its partition, given its own
/// placement and the holder's. The holder's may have the higher epoch, and so be `ahead`.
/// The node `has_waited` once the lease has gone unrenewed for twice its time.
pub fn claim_against(
    both @ [_, theirs]: [&pb::Placement; 2],
    is_ahead: bool,
    (addr, term): (&str, u64),
    has_waited: bool,
) -> Option<Claim> {
    if both[0].generation != theirs.generation {
        return None;
    } else if generations::are_unrelated(both) {
        return Some(Claim::Rival);
    } else if is_ahead && stamps::has_abandoned(both) {
        return Some(Claim::Heir);
    } else if map::sides_of(both).are_disputed() {
        return Some(Claim::Rival);
    }
    // A node that led the recovery, and now serves without it, was emptied and filled again, or is
    // on an old disk. It gives the recovery's other nodes time to show that they run.
    let me = theirs.hosts.iter().find(|host| host.addr == addr)?;
    let survivor = map::sides_of([theirs]).survivor_of(theirs.era);
    let has_left =
        survivor.or(theirs.written.map(|it| it.node)) == Some(me.id) && era(term) < theirs.era;
    (is_ahead && has_left && has_waited).then_some(Claim::Rival)
}

/// An unfinished `cluster restore` may be given up. Its root must not become the newest backup then,
/// nor its half-made map the saved one. So it leaves the place alone until all partitions exist, and
/// the catalogue if it is to have one.
pub fn check_restore_stands(map: &pb::ClusterMap, partition: u32) -> Result<(), String> {
    let Some(own) = map::placement(map, partition) else { return Ok(()) };
    let Some(intent) = own.intent.filter(|it| it.restores) else { return Ok(()) };
    // A later command's plan is no part of the restore.
    let is_awaited =
        |it: &pb::Placement| it.version == 0 && it.intent.is_some_and(|it| it.restores);
    // Once an operator has recreated a partition, no rerun takes the restore up again.
    if map::partitions(map).iter().any(|it| it.generation > own.generation) {
        return Ok(());
    }
    let lacking = if map.placements.iter().any(is_awaited) {
        "some partitions"
    } else if intent.adds_catalogue && map::placement(map, map::CATALOGUE).is_none() {
        "its catalogue, which `cluster add-catalogue` can also make"
    } else {
        return Ok(());
    };
    Err(format!(
        "the cluster's restore has not ended, and lacks {lacking}: if it was interrupted, run it again"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_that_may_be_founded_anew_claims_no_place() {
        let placed = |unwitnessed| pb::Placement { version: 1, unwitnessed, ..<_>::default() };
        assert_eq!([true, false].map(|it| must_wait(&placed(it), 1, true)), [true, false]);
    }
}
