//! Creating, changing and judging a cluster: each step of the `cluster` commands.
//!
//! They reach nodes, clocks and the terminal only through a [`desk::Desk`].

pub mod add_partition;
pub mod add_replicas;
pub mod archive;
pub mod catalogue;
pub mod census;
pub mod confirm;
pub mod consent;
pub mod controller;
pub mod create;
pub mod desk;
pub mod drain;
pub mod fleet;
pub mod force_recover;
pub mod grow;
pub mod health;
pub mod init;
pub mod judges;
pub mod letters;
pub mod moves;
pub mod number;
pub mod off;
pub mod pool;
pub mod regions;
pub mod replace;
pub mod restore;
pub mod retire;
pub mod seeding;
pub mod sides;
pub mod span;
pub mod spares;
pub mod succession;
pub mod topology;
pub mod upgrade;
pub mod zones;
