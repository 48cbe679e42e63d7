//! A node's part in a pool of partitions that hold groups. `shardroot-groups` has the rules.

mod deeds;

pub(crate) use deeds::{Deeds, check_plain};
