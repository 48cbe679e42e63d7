//! Keeps three copies of a store in step.
//!
//! A [`Replica`] runs Raft with the store's commit log as the Raft log. It has no socket, thread or
//! clock of its own: a driver hands it [`Input`]s and carries out its [`Output`]s, so a server and
//! a simulation run the same code. So it is with the rest of a node's [`life`]: opening its store,
//! fetching what it lacks, and opening it again.
//!
//! Raft assumes that a disk never goes back in time. This crate does not, so every start is
//! untrusted until the node has caught up with a leader that was confirmed after that start.
//! `docs/internals/replication.md` states the rules, and `testing/model` checks them.

mod catalogue;
mod driver;
pub mod life;
mod log;
mod membership;
mod message;
mod peers;
mod process;
mod promise;
mod replica;
mod status;

pub use catalogue::{Listing, Question, VoterList};
pub use driver::{Config, Input, Internal, Output, Refusal, Reply, Request, Timing};
pub use membership::{Member, NodeId};
pub use message::{Message, Traffic};
pub use process::Process;
pub use promise::CLUSTER_NAME_BYTES;
pub use replica::{FIRST_GEAR, MESSAGE_BYTES, Replica, TOP_GEAR};
pub use status::{MemberStatus, Role, Status, how_to_confirm};
