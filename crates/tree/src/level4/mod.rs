//! What a catalog needs only while a node may run release 0.5.0.

const _: () = shardroot_types::Level::FOUR.assert_spoken();

mod pages;
