//! What a node needs only while another may run release 0.5.0.

use shardroot_store::Level;

const _: () = Level::FOUR.assert_spoken();

pub(crate) mod crowd;
pub(crate) mod old_disks;
pub(crate) mod recall;
pub(crate) mod scour;
