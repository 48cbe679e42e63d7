//! Real replicas and real stores, on simulated machines and a simulated network.
//!
//! A [`Cluster`] runs each node's life as a server does, with clients that retry and an observer on each
//! directory. Its [`History`] checks all that those saw. A [`storm`] throws seeded faults at one.

mod arbiter;
mod clients;
mod cluster;
mod history;
mod life;
mod lines;
mod lone;
mod medium;
mod network;
mod node;
mod observers;
mod regions;
mod releases;
mod sickness;
mod storm;
mod trace;

pub use arbiter::{Arbiter, Catalogue};
pub use cluster::{Cluster, SHARDS, ms};
pub use history::History;
pub use network::Network;
pub use node::Node;
pub use releases::{Release, Upgrade};
pub use sickness::Sickness;
pub use storm::{
    born_storm, double_storm, growth_storm, hang_storm, member_storm, region_storm, sick_storm,
    stop_storm, storm, succession_storm, takeover_storm, timed_storm, traced_storm, upgrade_storm,
};
pub use trace::Trace;
