//! The decisions that hold a cluster together. None has a socket, a clock or a runtime of its own.
//!
//! | Module | Decides |
//! |---|---|
//! | [`map`], [`generations`] | Which of two placements stands |
//! | [`placing`] | What a node adds to the map, and when the map says that it must not serve |
//! | [`voters`] | Which list of a partition's voters the catalogue keeps |
//! | [`regions`] | Which order about regions stands, and whether the standby one could take over |
//! | [`claims`] | Which command may recreate a partition |
//! | [`backups`] | Which history of a partition has its backups |
//! | [`copies`] | Whether a node's copy counts, so that a move's source may drop its own |
//! | `admin` | Each step of an operator's command |
//!
//! `testing/control-sim` runs them all from a seed, inside the real nodes and commands.

#[cfg(feature = "admin")]
#[expect(
    missing_docs,
    reason = "its one user is the command line, whose help describes each field"
)]
pub mod admin;
pub mod backups;
pub mod claims;
pub mod copies;
pub mod generations;
pub mod map;
pub mod placing;
pub mod regions;
pub mod stamps;
pub mod voters;
