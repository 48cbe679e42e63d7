//! The operator's settings and spares. They are one record of the catalogue, `auto`, so that of two
//! controllers only one can give out a spare, and neither can pass the limit on replacements.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardroot_types::Commit;

use super::Node;
use crate::edits::Edits;
use crate::fleet::Carry;
use crate::records::{Pace, Saved, Site};
use crate::{CATALOGUE, Fleet, Pool, Result};

const KEY: &str = "auto";

/// What `cluster auto` sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether spares replace missing nodes.
    pub replaces: bool,
    /// Whether ranges move and split by themselves. A retirement goes on without it.
    pub balances: bool,
    /// How long a node must be missing.
    pub replace_after: Duration,
    /// The time over which load is judged, and for which a range stays after a move.
    pub window: Duration,
    /// For each move that is given none.
    pub pace: Pace,
}

/// A blank machine that the controller may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spare {
    /// It only replaces nodes of this zone.
    pub zone: String,
    /// It is saved before any partition hears of it.
    pub duty: Option<Duty>,
}

/// A replacement that has been decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    /// Where.
    pub partition: u32,
    /// The node that goes.
    pub old: Node,
    /// The spare's id there.
    pub id: u64,
}

/// All that the controller is told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// See [`Settings`].
    pub settings: Settings,
    /// By address.
    pub spares: BTreeMap<String, Spare>,
}

/// The roster as it was read.
pub(super) struct Read(Site, Option<Saved<Roster>>);

impl Default for Settings {
    fn default() -> Self {
        let (replace_after, window) = (Duration::from_mins(10), Duration::from_hours(24));
        Self { replaces: true, balances: true, replace_after, window, pace: Pace::default() }
    }
}

impl Read {
    pub fn roster(&self) -> Roster {
        self.1.as_ref().map(|saved| saved.value.clone()).unwrap_or_default()
    }
}

impl<F: Fleet> Pool<F> {
    /// Changes the roster, and gives the result. It writes only if that differs.
    pub async fn amend(&self, change: impl FnOnce(&mut Roster)) -> Result<Roster> {
        let read = self.read_roster().await?;
        let mut roster = read.roster();
        change(&mut roster);
        self.save_roster(&read, &roster).await.map(|()| roster)
    }

    /// The operator's settings.
    pub async fn settings(&self) -> Result<Settings> {
        Ok(self.read_roster().await?.roster().settings)
    }

    pub(super) async fn read_roster(&self) -> Result<Read> {
        self.record(CATALOGUE, KEY.into()).await.map(|(site, saved)| Read(site, saved))
    }

    pub(super) async fn save_roster(&self, read: &Read, roster: &Roster) -> Result<()> {
        if read.roster() == *roster {
            return Ok(());
        }
        let commit = Commit::new().unchanged(KEY, read.1.as_ref()).record(KEY, roster);
        self.commit(read.0, commit, Carry::Nothing).await.map(drop)
    }
}
