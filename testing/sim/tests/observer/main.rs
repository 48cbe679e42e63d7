//! Observers in a simulated world, judged against what the node's callers were told.

mod audit;
mod costs;
mod feed;
mod freshness;
mod history;
mod listings;
mod pins;
mod races;
mod selections;
mod stage;
mod swaps;
