//! Creating, changing and judging a cluster: what the `cluster` commands and the demo share.

pub mod archive;
pub mod catalogue;
pub mod census;
pub mod controller;
pub mod create;
pub mod fleet;
pub mod health;
pub mod init;
pub mod judges;
pub mod letters;
pub mod number;
pub mod off;
pub mod pool;
pub mod restore;
pub mod seeding;
pub mod sides;
mod silence;
pub mod succession;
pub mod topology;
pub mod upgrade;
