//! What the nodes of a cluster may say to one another, while it is upgraded one node at a time.
//!
//! A node converts its own directory when it opens, but sends only what the last release can read
//! until two saved facts have risen. First each partition raises its *floor*, once all its members
//! run the new release, and from then on refuses the old one. Then the cluster raises its *level*,
//! once every partition has saved that floor. Neither ever falls, so whoever has seen one may rely
//! on it, however late the news.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A generation of the protocols between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(u8);

impl Level {
    /// Release 0.6.0.
    pub const FIVE: Self = Self(5);
    /// Release 0.7.0.
    pub const SIX: Self = Self(6);

    /// This release's own.
    pub const HIGHEST: Self = Self::SIX;
    /// The only other that it speaks.
    pub const LOWEST: Self = Self(Self::HIGHEST.0 - 1);

    /// Whether a node that gives `highest` as the highest that it speaks has none in common with this
    /// release. Those up to 0.5.0 give 0.
    pub fn is_bygone(highest: u32) -> bool {
        highest < Self::LOWEST.number()
    }

    /// What this release can use of a level that is stored, or in a message's field. What a
    /// [bygone](Self::is_bygone) release has stored counts as the lowest, since no such node is heard.
    pub fn nearest(number: u32) -> Self {
        if number < Self::HIGHEST.number() { Self::LOWEST } else { Self::HIGHEST }
    }

    /// As messages and people give it.
    pub fn number(self) -> u32 {
        self.0.into()
    }

    /// Fails the build of a release that no longer speaks this level. Each module that serves only
    /// one level starts with it, so that none outlives its use.
    pub const fn assert_spoken(self) {
        assert!(self.0 >= Self::LOWEST.0, "delete the module that serves this level");
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// How far a partition has come in an upgrade. Its level is never above its floor, so a later pair
/// is also the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Levels {
    /// Every member of the partition speaks this, and a node that does not is refused.
    pub floor: Level,
    /// Every partition of the cluster has this floor.
    pub level: Level,
}

impl Levels {
    /// Those of a partition that has not begun its upgrade, or not ended it.
    pub const LOWEST: Self = Self::at(Level::LOWEST);
    /// Those of a new cluster, and of a store that is in none.
    pub const HIGHEST: Self = Self::at(Level::HIGHEST);

    /// Both at `level`.
    pub const fn at(level: Level) -> Self {
        Self { floor: level, level }
    }

    /// Whether a member of the partition may run the last release.
    pub fn may_have_old_peers(self) -> bool {
        self.floor < Level::HIGHEST
    }
}

impl Default for Levels {
    fn default() -> Self {
        Self::LOWEST
    }
}
