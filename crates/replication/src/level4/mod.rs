//! What a replica needs only while a peer may run release 0.5.0.

use shardroot_store::Level;

const _: () = Level::FOUR.assert_spoken();

pub(crate) mod membership;
mod process;
mod recoveries;
