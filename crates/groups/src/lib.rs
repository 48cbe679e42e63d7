//! Groups: where their keys lie, and the rules by which they move between stores. It does no I/O.
//!
//! `docs/operating/pool.md` has the words. These always hold:
//!
//! 1. At most one copy serves a position. A store checks a request's tenure when it orders the commit,
//!    or at the read's own root. Routes are only hints.
//! 2. Each step is one commit, conditional on the epoch and the versions that it read.
//! 3. A move's target saves *taken* or *cancelled*, once, and only in the epoch that was booked.
//! 4. A group's `seq`s and appended keys rise across moves and recoveries.
//! 5. The catalogue lists a store before it gets a copy, and until it has dropped or cancelled it.
//! 6. A copy from an earlier epoch of its store does nothing until it is reconciled.
//! 7. A sole voter shows no other partition more than the catalogue has noted of it. So it can lose what
//!    they have seen only by starting a new epoch.

mod ages;
mod catalogue;
mod chase;
#[cfg(feature = "host")]
pub mod control;
#[cfg(feature = "host")]
mod digest;
#[cfg(feature = "host")]
pub mod doubts;
mod edits;
#[cfg(feature = "host")]
mod expiry;
pub mod feed;
pub mod fleet;
#[cfg(feature = "host")]
mod host;
mod keeper;
pub mod keys;
pub mod legal;
pub mod listing;
pub mod loads;
mod mover;
#[cfg(feature = "host")]
pub mod notes;
mod numbers;
#[cfg(feature = "host")]
mod observed;
pub mod once;
mod opening;
mod positions;
mod post;
pub mod recall;
mod reconcile;
pub mod records;
mod request;
mod retirement;
mod rules;
#[cfg(feature = "host")]
mod scales;
mod spread;
pub mod timers;
mod turn;
mod weights;

pub use ages::Ages;
pub use catalogue::{Catalogue, LEAPS_OF_A_RESTART, Listing};
#[cfg(feature = "host")]
pub use expiry::Expirer;
pub use fleet::{CATALOGUE, Fault, Fleet, Pool, Result};
#[cfg(feature = "host")]
pub use host::Host;
#[cfg(feature = "host")]
pub use observed::{Calendar, Entry, Moment, Observed};
pub use opening::Order;
pub use positions::{Position, Positions};
pub use post::{
    Author, Courier, Covers, Filed, Finder, Gone, Kept, Letters, Outbox, ROUND_BYTES, Release,
    Reload, Reloaded, Round, Standing, Wanted, letters_gone, list, weight_of,
};
pub use reconcile::{Ruling, Verdict};
pub use request::{Seat, Translator};
pub use spread::Spread;
pub use turn::Patience;
pub use weights::{Weight, Weights};
