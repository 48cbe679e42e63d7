//! An open-loop load generator that checks every answer.
//!
//! Requests are due at times that do not depend on the answers, and each wait counts from when its
//! request was due, so a stall cannot hide behind the requests that it held up. A [`Generator`]
//! makes up traffic, [`replay`] sends a recorded trace, and both drive any [`Target`].

mod ahead;
mod args;
mod arrivals;
mod chat;
mod generator;
mod lane;
mod library;
mod readers;
mod receipts;
mod report;
mod run;
mod sessions;
mod target;
mod trace;
mod usage;
mod workload;

pub use args::{LoadArgs, Part};
pub use arrivals::Arrivals;
pub use generator::{Generator, Length, Pace, Phase, Plan};
pub use lane::{Next, Traffic};
pub use library::Library;
pub use readers::Readers;
pub use report::{Report, Second, Slice, Waits};
pub use run::{Control, run};
pub use target::{Reply, Request, Response, Session, Target};
pub use trace::replay;
pub use usage::Usage;
pub use workload::{Mix, Workload};
