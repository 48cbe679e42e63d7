//! Which releases may call from another partition. [`hello`](super::hello) says so for a node's own.
//!
//! No member is old once the cluster's level has risen. A node that is left over from before may be,
//! and so may a partition that the last release's command has created since.

use shardroot_store::Level;
use tonic::Status;

/// Refuses a caller that speaks no more than `highest`, in a cluster at `level`.
pub fn check(highest: u32, level: Level) -> Result<(), Status> {
    let why = if Level::is_bygone(highest) {
        "the caller runs a release before 0.6.0: upgrade the cluster to each release in turn"
    } else if Level::nearest(highest) < level {
        "the caller runs an earlier release than its cluster: upgrade it"
    } else {
        return Ok(());
    };
    Err(Status::failed_precondition(why))
}

/// The same for a node that brings placements. It may still read the map, which may tell it to stop.
///
/// Release 0.6.0 gives no `highest`, but unlike those before it, it has `named` its map's level.
pub fn check_news((named, highest): (u32, u32), level: Level) -> Result<(), Status> {
    check(if highest == 0 && named > 0 { Level::FIVE.number() } else { highest }, level)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_heard_until_the_level_rises_and_an_earlier_one_never() {
        let expected = [[false, true, true], [false, false, true]];
        let heard = |level| [0, 5, 6].map(|highest| check(highest, level).is_ok());
        assert_eq!([Level::FIVE, Level::SIX].map(heard), expected);
        let heard = |level| [(0, 0), (5, 0), (5, 6)].map(|it| check_news(it, level).is_ok());
        assert_eq!([Level::FIVE, Level::SIX].map(heard), expected);
    }
}
