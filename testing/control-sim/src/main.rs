//! Storms of whole clusters: the real `shardroot`, as nodes and as commands, in a [`shardroot_world`].
//!
//! A storm founds a cluster, and takes it through a few [episodes], each of them a page of the
//! manual. Meanwhile tenants write and read, the weather brings faults, and commands are interrupted.
//! It fails if the [ledger] finds a wrong answer, or if the manual's steps do not bring the cluster back.
//!
//! | File | Job |
//! |---|---|
//! | `runner` | Runs each seed in a world of its own. All the rest runs in that world |
//! | `storm`, `story` | One storm's shape and course, and what it prints |
//! | `fleet`, `weather` | The machines, and the faults that must cost only time |
//! | `commands`, `care` | How the operator runs a command, and brings a cluster back to health |
//! | `tenants`, `ledger` | The clients, and the judge of what they were told |
//! | `audits` | Checks of the promises that no client can see |

#[macro_use]
mod story;

mod audits;
mod care;
mod commands;
mod episodes;
mod fleet;
mod ledger;
mod runner;
mod storm;
mod tenants;
mod weather;

fn main() -> std::process::ExitCode {
    runner::main()
}
