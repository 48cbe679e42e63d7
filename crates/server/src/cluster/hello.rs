//! The opening of a stream between two nodes of a partition, and which releases may open one.

use shardroot_replication::NodeId;
use shardroot_store::Level;
use shardroot_wire::Malformed;
use shardroot_wire::pb::{Hello, Seat};
use tonic::Status;

/// What the node in `seat` says to a peer, which must speak `floor`.
pub fn to(seat: &Seat, id: NodeId, addr: &str, floor: Level) -> Hello {
    let Seat { cluster, partition, generation, birth, store, origin, .. } = seat.clone();
    let addr = addr.into();
    let to =
        Seat { cluster, partition, generation, birth, store, origin, id, addr, ..Seat::default() };
    Hello {
        version: floor.number(),
        highest: Level::HIGHEST.number(),
        from: seat.addr.clone(),
        to: Some(to),
        vouches: false,
    }
}

/// Says what is wrong with the release of the caller, for a node that needs `floor`.
pub fn check_release(
    Hello { version, highest, from, .. }: &Hello,
    floor: Level,
) -> Result<(), String> {
    let (lowest, own) = (Level::LOWEST, Level::HIGHEST);
    if *version > own.number() {
        Err(format!(
            "{from}, whose partition needs level {version}: upgrade this node, which speaks {own}"
        ))
    } else if Level::is_bygone(*highest) {
        Err(format!(
            "{from}, which speaks only level {version}: this release works beside level {lowest}, \
             so upgrade the cluster to each release in turn"
        ))
    } else if Level::nearest(*highest) < floor {
        Err(format!("{from}, which runs an earlier release than its partition: upgrade it"))
    } else {
        Ok(())
    }
}

/// The caller's address and the seat that it expects, if it speaks `floor`.
pub fn parse(hello: Option<Hello>, floor: Level) -> Result<(String, Seat), Status> {
    let hello = hello.ok_or(Malformed("a stream starts with a hello"))?;
    check_release(&hello, floor)
        .map_err(|caller| Status::failed_precondition(format!("it refuses {caller}")))?;
    Ok((hello.from, hello.to.ok_or(Malformed("a hello names a seat"))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_release_that_speaks_the_floor_is_heard() {
        let refusal = |version, highest, floor| {
            let hello = Hello { version, highest, from: "db1:7400".into(), ..Hello::default() };
            check_release(&hello, floor).err().inspect(|why| assert!(why.starts_with("db1:7400")))
        };
        for earlier in 0..5 {
            assert!(refusal(earlier, 0, Level::FIVE).unwrap().contains("each release in turn"));
        }
        // Release 0.6.0 asks for no more than level 4 when it fetches.
        assert_eq!([4, 5].map(|version| refusal(version, 5, Level::FIVE)), [None, None]);
        assert!(refusal(5, 5, Level::SIX).unwrap().ends_with("upgrade it"));
        for floor in [Level::FIVE, Level::SIX] {
            assert_eq!(
                [(5, 6), (6, 6), (6, 7)].map(|it| refusal(it.0, it.1, floor)),
                [None, None, None]
            );
            assert!(refusal(7, 7, floor).unwrap().contains("upgrade this node"));
        }
    }
}
