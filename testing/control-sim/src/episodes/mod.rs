//! What can happen to a cluster, and what the manual says to do about it. Each begins on a healthy one.

mod disks;
mod growth;
mod members;
mod recoveries;
mod restores;

use serde::{Deserialize, Serialize};

use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, some_time};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Episode {
    /// Only faults
    Weather,
    /// Groups move, and commands vie for them
    Moves,
    AddPartition,
    Retire,
    /// A lone node gets two copies, or gives that up
    Grow,
    Replace,
    /// A spare takes a dead node's place
    Spare,
    /// All nodes are restarted on the new release
    Upgrade,
    /// One copy's disk is emptied, or rolled back
    LoseDisk,
    /// All of a partition's disks are rolled back
    OldDisks,
    /// Two of three machines are gone, or cut off
    ForceRecover,
    /// A recovery is given up for another, and its survivor returns
    TwoHistories,
    /// A partition is lost, and made again from its backups
    Recreate,
    LoseCatalogue,
    /// The whole cluster is lost, and restored
    Restore,
}

impl Episode {
    pub fn fits(self, storm: &Storm) -> bool {
        let (count, is_listed) = (storm.partitions().len(), storm.roster.contains_key(&CATALOGUE));
        let has_trio = storm.with_copies(3).iter().any(|it| *it != CATALOGUE);
        storm.fleet.is_old == (self == Self::Upgrade)
            && match self {
                Self::Weather | Self::Upgrade | Self::Restore => true,
                Self::Moves | Self::Retire => storm.kind == Kind::Pool && count > 1,
                Self::AddPartition => count < 3,
                Self::Grow => !storm.with_copies(1).is_empty(),
                Self::Replace | Self::LoseDisk | Self::ForceRecover => has_trio || is_listed,
                Self::Spare => has_trio && is_listed,
                Self::OldDisks | Self::LoseCatalogue => is_listed,
                Self::TwoHistories => has_trio,
                Self::Recreate => storm.roster.len() > 1,
            }
    }

    pub fn play(self, storm: &mut Storm) {
        if chance(0.4) {
            storm.aside();
            storm.pass(some_time(3.0));
        }
        match self {
            Self::Weather => storm.weather_alone(),
            Self::Moves => storm.moves(),
            Self::AddPartition => storm.add_partition(),
            Self::Retire => storm.retire(),
            Self::Grow => storm.grow(),
            Self::Replace => storm.replace_any(),
            Self::Spare => storm.spare(),
            Self::Upgrade => storm.upgrade(),
            Self::LoseDisk => storm.lose_disk(),
            Self::OldDisks => storm.old_disks(),
            Self::ForceRecover => storm.lose_two(),
            Self::TwoHistories => storm.two_histories(),
            Self::Recreate => storm.recreate(),
            Self::LoseCatalogue => storm.lose_catalogue(),
            Self::Restore => storm.restore(),
        }
    }
}
