//! Runs unchanged programs from a seed.
//!
//! Each *guest* is a real process. A seccomp filter hands this crate every system call by which it could
//! wait, tell the time, draw a number or use the network, and **only one thread of all guests runs at a
//! time.** So a seed decides the order of threads, the delay of each packet and sync, and every random
//! number. Time passes only when all threads wait, so waiting costs nothing.
//!
//! Files are real, in memory, and their calls go straight to Linux. So there are crashes and old disks,
//! but no power losses or disk errors. The store's own simulation has those.
//!
//! The first guest is the *director*. It starts the others, and brings on faults, through [`stage`].
//!
//! | File | Job |
//! |---|---|
//! | `stage` | What a director can ask for |
//! | `linux`, `filter`, `vdso` | Starting a process so that its calls come here, and answering them |
//! | `world` | Chooses the thread to run, and lets time pass |
//! | `calls`, `threads`, `sockets` | What each call does |
//! | `net`, `machine` | Connections, and the machines between which they run |

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod calls;
mod filter;
mod linux;
mod machine;
mod net;
mod sockets;
pub mod stage;
mod threads;
mod vdso;
mod world;

pub use linux::{ROOT, furnish, isolated};
pub use world::{Outcome, run};
