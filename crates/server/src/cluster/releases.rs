//! Which releases may call from another partition. [`hello`](super::hello) says so for a node's own.
//!
//! No member is old once the cluster's level has risen. A node that is left over from before may be,
//! and so may a partition that the last release's command has created since.

use shardroot_store::Level;
use shardroot_wire::pb::PoolCall;
use tonic::Status;

fn check(highest: Level, level: Level) -> Result<(), Status> {
    let why = "the caller runs an earlier release than its cluster: upgrade it";
    if highest < level { Err(Status::failed_precondition(why)) } else { Ok(()) }
}

/// Refuses a call of the pool that a partition at `level` must not answer.
pub fn check_call(call: &PoolCall, level: Level) -> Result<(), Status> {
    if call.caller.is_none() {
        return Err(Status::failed_precondition(
            "the caller runs a release before 0.5.0: upgrade the cluster to each release in turn",
        ));
    }
    check(Level::nearest(call.highest), level)
}

/// Refuses placements from a node that has `named` no level. It may still read the map, which may
/// tell it to stop.
pub fn check_news(named: u32, level: Level) -> Result<(), Status> {
    check(if named == 0 { Level::FOUR } else { Level::HIGHEST }, level)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_heard_until_the_level_rises_and_an_earlier_one_never() {
        let call = |caller: bool, highest| PoolCall {
            caller: caller.then(Default::default),
            highest,
            ..PoolCall::default()
        };
        let calls = [call(false, 0), call(true, 0), call(true, 5)];
        let heard = |level| calls.each_ref().map(|call| check_call(call, level).is_ok());
        assert_eq!(
            [Level::FOUR, Level::FIVE].map(heard),
            [[false, true, true], [false, false, true]]
        );
        let heard = |level| [0, 4, 5].map(|named| check_news(named, level).is_ok());
        assert_eq!([Level::FOUR, Level::FIVE].map(heard), [[true; 3], [false, true, true]]);
    }
}
