//! A node's part in a pool of partitions that hold groups. `shardroot-groups` has the rules.
//!
//! | File | Job |
//! |---|---|
//! | `deeds` | Places a group's commits and reads |
//! | `queries`, `listing` | Routes, ranges, a group's dump and ages, and the names of groups and lanes |
//! | `feed` | Feeds of groups, and their snapshots |
//! | `links`, `calls` | Carries the rules' calls to other partitions, and answers theirs |
//! | `keeper` | Has a leader carry on moves, drop old copies and reconcile |
//! | `scour` | Has every replica compact what was dropped |
//! | `expiry` | Has a leader carry out retention rules |
//! | `timers` | Has a leader carry out timers, and reads wait for late ones |
//! | `legal` | Sets, lists and removes legal holds, and reads what they have preserved |
//! | `controller`, `meter` | Has the catalogue's leader replace and balance, and tells it the load |
//! | `post`, `shares` | Has a leader find and deliver its groups' letters, and shares its couriers out |
//! | `posted` | Tells those tasks of new letters and rules |
//! | `recall` | Has senders deliver again what a lone node may have lost |
//! | `drain`, `release` | Waits for letters before a dump or an erasure, and deletes those that are kept |
//! | `take_back` | Ends the idempotency keys that the restore of a group takes back |
//! | `first_load` | Says when a group first got a dump, which its timers count from |
//! | `rpc`, `steering` | The operator's requests |

mod calls;
mod carrier;
mod controller;
mod deeds;
mod drain;
mod expiry;
mod feed;
mod first_load;
mod keeper;
mod legal;
mod links;
mod listing;
mod meter;
mod post;
mod posted;
mod queries;
mod recall;
mod release;
mod rpc;
mod scour;
mod shares;
mod steering;
mod take_back;
mod timers;

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use shardroot_groups::Host;
use tokio::sync::{SetOnce, watch};

pub(crate) use controller::control;
pub(crate) use deeds::{Aimer, Deeds, check_plain};
pub(crate) use drain::{deadline, under};
pub(crate) use feed::Form;
pub(crate) use keeper::{keep, led};
pub(crate) use posted::Posted;
pub(crate) use rpc::add_services;

/// What a node's calls and tasks share.
#[derive(Default)]
pub(crate) struct Pooling {
    host: Host,
    desk: controller::Desk,
    pub due: std::sync::Arc<post::Due>,
    expiry: std::sync::Arc<expiry::News>,
    leaders: links::Leaders,
    hints: queries::Hints,
    /// Whether it has a schedule of backups.
    is_backed_up: OnceLock<bool>,
    /// Told when this node has changed a copy's state.
    news: watch::Sender<()>,
    /// Whether a replica failed the last question of how far it has come.
    is_unsecured: AtomicBool,
    has_led_alone: OnceLock<()>,
    /// Set once this node has no deed that its disk's age could have brought back.
    pub vouched: SetOnce<()>,
    pub recalls: recall::Recalls,
}
