//! The binary, run as users run it.

pub mod support;

mod usage;
