//! What the control needs only while a node may run release 0.5.0.

use shardroot_store::Level;

const _: () = Level::FOUR.assert_spoken();

pub mod recoveries;
pub(crate) mod words;
