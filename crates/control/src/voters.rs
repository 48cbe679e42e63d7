//! Which list of a partition's voters the catalogue keeps.

use shardroot_replication::{VoterList, era};
use shardroot_wire::Malformed;
use shardroot_wire::pb::{self, ClusterMap};
use tonic::Status;

use crate::{map, stamps};

/// Refuses the offer of nodes that a recovery or a recreation in `map` has gone on without.
pub fn check_not_over(map: &ClusterMap, partition: u32, offer: &pb::Voters) -> Result<(), Status> {
    let own = (offer.generation, list_in(offer)?.map_or(0, |list| era(list.term())));
    if map::is_over(map, partition, own) {
        let why = format!("partition {partition} has gone on without this node");
        return Err(Status::failed_precondition(why));
    }
    Ok(())
}

/// Refuses the offer of a recovery that its partition may have gone on without.
pub fn check_not_abandoned(
    map: &ClusterMap,
    partition: u32,
    held: &pb::Voters,
    offer: &pb::Voters,
) -> Result<(), Status> {
    if let Some((old, new)) = list_in(held)?.zip(list_in(offer)?)
        && held.generation == offer.generation
        && stamps::may_be_abandoned(map, partition, [&old, &new])
    {
        let why = format!(
            "this node has been replaced, and partition {partition} may have gone on without its recovery"
        );
        return Err(Status::failed_precondition(why));
    }
    Ok(())
}

/// Fences a write by the partition's generation, and within that by its epoch and term.
pub fn later<'a>(
    partition: u32,
    held: &'a pb::Voters,
    offer: &'a pb::Voters,
) -> Result<&'a pb::Voters, Status> {
    if held.generation > offer.generation {
        let why = format!("partition {partition} was created again on other nodes");
        return Err(Status::failed_precondition(why));
    }
    Ok(match (list_in(held)?.filter(|_| held.generation == offer.generation), list_in(offer)?) {
        (Some(old), new) if !new.as_ref().is_some_and(|new| new.outranks(&old)) => held,
        _ => offer,
    })
}

/// The list in a message, if that has one.
pub fn list_in(voters: &pb::Voters) -> Result<Option<VoterList>, Status> {
    let decode = || VoterList::decode(&voters.list).ok_or(Malformed("that is no list of voters"));
    Ok((!voters.list.is_empty()).then(decode).transpose()?)
}

#[cfg(test)]
mod tests {
    use shardroot_replication::Member;

    use super::*;

    #[test]
    fn a_list_counts_only_in_its_own_generation() {
        let of = |generation, id| {
            let list = VoterList::alone(Member { id, address: String::new(), zone: String::new() })
                .encode();
            pb::Voters { generation, list, challenge: 0 }
        };
        let read = |generation| pb::Voters { generation, ..pb::Voters::default() };
        let held = of(5, 1);
        for (offer, latest) in
            [(read(5), of(5, 1)), (of(5, 2), of(5, 1)), (read(6), read(6)), (of(6, 2), of(6, 2))]
        {
            assert_eq!(*later(0, &held, &offer).unwrap(), latest);
        }
        assert!(later(0, &held, &of(4, 2)).unwrap_err().message().contains("created again"));
    }
}
