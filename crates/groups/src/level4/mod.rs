//! What a pool needs only while a node may run release 0.5.0.

use shardroot_types::Level;

const _: () = Level::FOUR.assert_spoken();

#[cfg(feature = "host")]
pub mod doubts;
pub(crate) mod numbers;
pub(crate) mod once;
pub mod recall;
pub mod revivals;
