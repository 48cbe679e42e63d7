//! How far the store's partition has come in an upgrade.

use crate::{Level, Levels, Store};

impl Store {
    /// The levels that its partition has saved. It takes no lock. A store that is in no cluster is
    /// at the highest.
    pub fn levels(&self) -> Levels {
        self.core.levels.load()
    }

    /// Gives a lone store the level of its cluster, which its node saves. Call it before the store
    /// is used, and again when that rises.
    pub fn set_lone_level(&self, level: Level) {
        assert!(!self.core.is_replica(), "a replica's levels are in its log");
        self.core.levels.store(Levels { level, ..Levels::HIGHEST });
    }
}
