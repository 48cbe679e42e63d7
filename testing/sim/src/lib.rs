//! A seeded world that the real store runs in, and a model to judge it by.
//!
//! A [`World`] has one timeline. On it are [`Machine`]s, each with a [`SimDisk`] and a clock, and
//! on those are [`Process`]es. [`Process::env`] is what a store or an observer opens in. Jobs run
//! one at a time, in an order drawn from the seed, so a run replays exactly.
//!
//! A [`Rig`] is one store in such a world, with a [`Ledger`] that checks all its answers against a
//! [`Model`]. A [`storm`] drives a rig through crashes and disk faults.

mod disk;
pub mod fuzz;
mod ledger;
mod model;
mod rig;
mod storm;
mod workload;
mod world;

pub use disk::{Call, CallKind, Fault, SimDisk, Survival};
pub use fastrand::Rng;
pub use ledger::{Ledger, Ticket};
pub use model::{Model, Verdict};
pub use rig::{CARRY_LIMITS, Listener, Rig, Scene, tiny_options};
pub use storm::{Tally, born_storm, ring_storm, storm, storm_command};
pub use workload::Workload;
pub use world::{Machine, Process, Timeline, World};
