//! Observers in a simulated world, judged against what the node's callers were told.

mod audit;
mod costs;
mod feed;
mod freshness;
mod listings;
mod pins;
mod races;
mod stage;
mod swaps;
