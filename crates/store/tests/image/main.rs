//! Images on the simulated disk: what they fetch, what they refuse, and crashes at every step.

mod crashes;
mod fetching;
mod support;
