//! The binary, run as users run it.

pub mod support;

mod apply;
mod bench;
mod requests;
mod serve;
mod usage;
