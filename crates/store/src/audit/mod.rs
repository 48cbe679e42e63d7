//! Checking a store against its roots, and showing others that a shard is part of one.

mod history;
mod tail;
mod verify;

pub use shardroot_types::Proof;
pub(crate) use verify::verify_segment;
pub use verify::{
    Damage, Report, bytes_to_verify, files_of, verify, verify_file, verify_kept, verify_shard,
};
