//! The controller, over machines and loads that are made up. `storms` has it move real stores' ranges.

mod balance;
mod cluster;
mod spares;
