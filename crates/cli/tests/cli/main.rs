//! The binary, run as users run it.

pub mod support;

mod apply;
mod backup;
mod bench;
mod certs;
mod erasure;
mod fleet;
mod groups;
mod layers;
mod local_cluster;
mod logs;
mod manual;
mod memory;
mod moving;
mod observe;
mod requests;
mod retention;
mod returned;
mod serve;
mod stale_watches;
mod upgrade;
mod usage;
