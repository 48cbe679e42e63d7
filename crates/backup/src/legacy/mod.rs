//! The shapes that released formats gave a backup's record and lease. The rules are those of
//! [`shardroot_store::legacy`]. `Chunk`, `Needs` and `Covered` are the same in all formats.

mod v1;
mod v2;
