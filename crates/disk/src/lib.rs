//! The world that a store runs in: its disk, clock and threads.

pub mod disk;
pub mod env;
pub mod names;
pub mod ring;
pub mod unfinished;
pub mod watermark;

use shardroot_types::*;
