//! Retention, as far as trees know it.

pub mod loads;
pub mod pattern;

pub use loads::{KeyAges, Loads};
pub use shardroot_types::retention::*;
