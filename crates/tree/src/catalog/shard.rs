//! One shard in the catalog: its root, and the files that hold it.

use serde::{Deserialize, Serialize};

use crate::format::record::{Placed, Position};
use crate::format::{Extent, Name};
use crate::tree::TableSet;
use crate::{Root, Seq, ShardId};

/// A shard is its tables, then its log files in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardState {
    /// The shard's root.
    pub root: Root,
    /// The tables hold every commit up to this one.
    pub flushed_seq: Seq,
    /// The shard's root at `flushed_seq`, where the chain over `logs` starts.
    pub flushed_root: Root,
    /// The tables.
    pub tables: TableSet,
    /// The log files that hold later commits, oldest first.
    pub logs: Vec<LogFile>,
    /// The last compaction that the log has ordered of it, or a lone store's caller.
    pub compaction: Compaction,
}

/// An order to compact a shard. It lies beside the shard's files, so it goes wherever those do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// That of its entry, or 0 if there has been none. It is the same on every copy.
    pub index: u64,
    /// These files may still have what was deleted before that entry.
    pub is_owed: bool,
}

/// One file of a shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFile {
    /// The `first_seq` in its name.
    pub first_seq: Seq,
    /// How much of it exists. Bytes past this belong to no saved commit.
    pub len: u64,
    /// The last `seq` of the last batch that added to it.
    pub last_seq: Seq,
    /// The shard's root at `len`.
    pub root: Root,
    /// The end of its last carried part. Past this, every byte was synced before its record.
    pub carried_end: u64,
    /// The last record with an uncarried part here, or 0. History needs the file for as long as it
    /// keeps that record.
    pub uncarried_index: u64,
}

impl LogFile {
    /// The whole file, as a log of `shard`.
    pub fn extent(&self, shard: ShardId) -> Extent {
        Extent { file: Name::Log { shard, first_seq: self.first_seq }, offset: 0, len: self.len }
    }
}

impl ShardState {
    /// The log file that begins at `first_seq`.
    pub fn log(&self, first_seq: Seq) -> Option<&LogFile> {
        self.logs.iter().rfind(|log| log.first_seq == first_seq)
    }

    /// Bytes in its tables and logs.
    pub fn bytes(&self) -> u64 {
        self.tables.bytes() + self.log_bytes()
    }

    /// Bytes in its logs.
    pub fn log_bytes(&self) -> u64 {
        self.logs.iter().map(|log| log.len).sum()
    }

    /// No batch after this `seq` changed the shard.
    pub fn last_seq(&self) -> Seq {
        self.logs.last().map_or(self.flushed_seq, |log| log.last_seq)
    }

    /// Moves the log files up to `flushed_seq` into `tables`, and gives those files.
    pub fn set_tables(&mut self, tables: TableSet, flushed_seq: Seq) -> Vec<LogFile> {
        let count = self.logs.partition_point(|log| log.last_seq <= flushed_seq);
        let absorbed: Vec<LogFile> = self.logs.drain(..count).collect();
        if let Some(last) = absorbed.last() {
            (self.flushed_seq, self.flushed_root) = (last.last_seq, last.root);
        }
        assert_eq!(self.flushed_seq, flushed_seq, "tables take whole log files");
        self.tables = tables;
        absorbed
    }

    pub(super) fn apply(&mut self, part: &Placed, position: &Position) {
        if self.logs.last().is_none_or(|log| log.first_seq != part.log) {
            // Most shards have one file, and there may be 65,536 of them.
            self.logs.reserve_exact(1);
            self.logs.push(LogFile { first_seq: part.log, ..LogFile::default() });
        }
        let log = self.logs.last_mut().expect("there is one now");
        (log.len, log.last_seq, log.root) = (part.end(), position.head.seq, part.root);
        if part.carried {
            log.carried_end = part.end();
        } else {
            log.uncarried_index = position.index;
        }
        self.root = part.root;
    }
}
