//! Keeps three copies of a store in step.
//!
//! A [`Replica`] runs Raft with the store's commit log as the Raft log. It has no socket, thread or
//! clock of its own: a driver hands it [`Input`]s and carries out its [`Output`]s, so a server and
//! a simulation run the same code. So it is with the rest of a node's [`life`]: opening its store,
//! fetching what it lacks, and opening it again.
//!
//! Raft assumes that a disk never goes back in time. This crate does not, so every start is
//! untrusted until the node has caught up with a leader that was confirmed after that start.
//! `docs/internals/replication.md` states the rules, and `testing/model` checks them.
//!
//! Each row of modules uses only those below it:
//!
//! | Modules | Job |
//! |---|---|
//! | `replica` | Gives each input to a part, and changes the node's role |
//! | `standing` | Says how the parts stand |
//! | `election`, `leader`, `follower` | One role each, with its state. None uses another |
//! | `reads`, `inquiry`, `requests`, `ages`, `fetchers`, `probes` | What goes on in every role |
//! | `node` | The store, Raft, the members, the peers and the time |

mod ages;
mod catalogue;
mod driver;
mod election;
mod fetchers;
mod follower;
mod inquiry;
mod leader;
mod legacy;
mod level5;
pub mod life;
mod log;
mod membership;
mod message;
mod node;
mod peers;
mod probes;
mod process;
mod promise;
mod reads;
mod replica;
mod requests;
mod sides;
mod standbys;
mod standing;
mod status;

pub use catalogue::{Listing, Question, VoterList};
pub use driver::{Config, Input, Internal, Output, Refusal, Reply, Request, Timing};
pub use fetchers::Fetcher;
pub use leader::{Attendance, FIRST_GEAR, TOP_GEAR};
pub use membership::{Member, NodeId};
pub use message::{Message, Traffic};
pub use node::MESSAGE_BYTES;
pub use node::epoch::era;
pub use node::lease::LEASE_WAIT;
pub use node::milestone::{Milestone, how_to_leave_old_disks};
pub use probes::{Cores, PACKETS_SPELL, Packets};
pub use process::{HomeZone, Process};
pub use promise::{CLUSTER_NAME_BYTES, is_left_behind, promised_era};
pub use reads::Freshness;
pub use replica::Replica;
pub use sides::Sides;
pub use standbys::{ENOUGH_STANDBYS, Regions};
pub use status::{MemberStatus, Role, Status, how_to_confirm};
