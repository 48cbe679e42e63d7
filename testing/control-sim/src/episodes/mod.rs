//! What can happen to a cluster, and what the manual says to do about it. Each begins on a healthy one.

mod copies;
mod disks;
mod erasure;
mod growth;
mod legal;
mod members;
mod recoveries;
mod regions;
mod restores;

use serde::{Deserialize, Serialize};

pub use self::restores::Moment;
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, some_time};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Episode {
    /// Only faults
    Weather,
    /// Groups move, and commands vie for them
    Moves,
    /// A move's two partitions lose touch
    CutMoves,
    AddPartition,
    Retire,
    /// An operator's moves overrule those of a retirement
    RetireBesideMoves,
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
    /// A restore undoes moves, and is followed by another, or by a recreation
    Undo,
    /// A partition is recreated twice, by commands that know nothing of each other
    RecreateTwice,
    /// A copy of the pool is restored beside it
    Drill,
    /// A group is erased and purged
    Erase,
    /// A move's target is retired or lost, while its source is to keep its copy
    Linger,
    /// A move's target is damaged
    DamageTarget,
    /// A group with large values moves
    LargeValues,
    /// A group is edited, moved and restored under a legal hold
    LegalHold,
    /// A standby region is added, switched to, cut off and removed
    Regions,
    /// The active region is lost, and the other takes over
    Takeover,
}

impl Episode {
    pub fn fits(self, storm: &Storm) -> bool {
        let (count, is_listed) = (storm.partitions().len(), storm.roster.contains_key(&CATALOGUE));
        let has_trio = storm.with_copies(3).iter().any(|it| *it != CATALOGUE);
        let can_move = storm.kind == Kind::Pool && count > 1;
        storm.fleet.is_old == (self == Self::Upgrade)
            && match self {
                Self::Weather | Self::Upgrade | Self::Restore => true,
                Self::Moves
                | Self::CutMoves
                | Self::Retire
                | Self::RetireBesideMoves
                | Self::Linger => can_move,
                Self::Undo => can_move && !storm.weather.has_wild_clocks,
                Self::DamageTarget => can_move && !storm.with_copies(1).is_empty(),
                Self::LargeValues => can_move && !has_trio && storm.shards > 16,
                Self::Drill | Self::Erase | Self::LegalHold => storm.kind == Kind::Pool,
                Self::RecreateTwice => {
                    storm.kind == Kind::Bare && storm.partitions() == [0, 1] && has_trio
                }
                Self::AddPartition => count < 3,
                Self::Grow => !storm.with_copies(1).is_empty(),
                Self::Replace | Self::LoseDisk | Self::ForceRecover => has_trio || is_listed,
                Self::Regions | Self::Takeover => is_listed && storm.with_copies(1).is_empty(),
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
            Self::CutMoves => (0..3).for_each(|_| storm.cut_a_move()),
            Self::AddPartition => storm.add_partition(),
            Self::Retire => storm.retire(),
            Self::RetireBesideMoves => storm.retire_beside_moves(),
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
            Self::Undo => storm.undo(),
            Self::RecreateTwice => storm.recreate_twice(),
            Self::Drill => storm.drill(),
            Self::Erase => storm.erase(),
            Self::Linger => storm.linger(),
            Self::DamageTarget => storm.damage_target(),
            Self::Regions => storm.regions(),
            Self::Takeover => storm.takeover(),
            Self::LargeValues => storm.move_large_values(),
            Self::LegalHold => storm.legal_hold(),
        }
    }
}
