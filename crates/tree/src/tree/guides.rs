//! Brings what leads a read to its block into memory, before any read waits for it.
//!
//! A store that is far larger than its memory has tens of tables in each shard. Without their top
//! blocks, directories and filters, the first read of each makes several requests in turn.

use super::{Forest, Tree};
use crate::table::{Access, TableMeta};

/// Scans of the latest keys need the directories of about this share of a shard.
const NEWEST_SHARE: u64 = 4;

/// One table whose guides are not in memory.
pub struct Guides {
    table: TableMeta,
    is_recent: bool,
}

impl Forest {
    /// Whether the tables are many times what the store and the kernel could cache.
    pub fn is_outgrown(&self) -> bool {
        self.reader(0, Access::Cache).cache.is_outgrown()
    }
}

impl Tree {
    /// The tables whose guides are worth fetching ahead. A small store has none.
    pub fn missing_guides(&self, forest: &Forest) -> Vec<Guides> {
        let cache = forest.reader(self.shard, Access::Cache).cache;
        if !cache.is_outgrown() || !cache.has_room_for_pins() {
            return Vec::new();
        }
        let (tables, mut newer, mut missing) = (self.tables().0, 0, Vec::new());
        for run in tables.runs() {
            let is_recent = newer < tables.bytes() / NEWEST_SHARE;
            let unread = run.tables.iter().filter(|table| table.pins.top().is_none());
            missing.extend(unread.map(|table| Guides { table: table.clone(), is_recent }));
            newer += run.bytes();
        }
        missing
    }

    /// Fetches them, if this runs on a ring. A read that needs them meets any error again.
    pub fn fetch_guides(&self, forest: &Forest, guides: &Guides) {
        let Guides { table, is_recent } = guides;
        let _ = forest.reader(self.shard, Access::Ring).pin_guides(table, *is_recent);
    }
}
