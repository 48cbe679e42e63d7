//! Creating, changing and judging a cluster: what the `cluster` commands and the demo share.

pub mod census;
pub mod create;
pub mod fleet;
pub mod health;
pub mod init;
pub mod seeding;
mod silence;
pub mod topology;
