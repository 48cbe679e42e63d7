//! Keeps in the node's directory which backup its lease has told of.
//!
//! A machine that is put back with its memory keeps its line, and so passes for its own later state.
//! But the note is written before each lease. So a lease of its own that is ahead shows the rollback.

use std::path::PathBuf;

use shardroot_backup::Covered;
use shardroot_store::observer::Snapshot;

use super::opening;
use crate::cluster::files;

#[derive(PartialEq, prost::Message)]
struct Note {
    #[prost(uint64, tag = "1")]
    epoch: u64,
    #[prost(uint64, tag = "2")]
    seq: u64,
}

/// The note for one place, in the directory of `snapshot`.
pub(super) struct Told<'a> {
    snapshot: &'a Snapshot,
    path: PathBuf,
    held: Option<Note>,
}

impl<'a> Told<'a> {
    pub fn read(all: &str, partition: u32, snapshot: &'a Snapshot) -> Self {
        let path = opening::mark(all, partition).with_extension("told");
        let held = files::read(&*snapshot.env().disk, &path).ok().flatten();
        Self { snapshot, path, held }
    }

    /// Whether the directory is from before it told of `covered`.
    pub fn is_before(&self, covered: Covered) -> bool {
        let told = self.note_of(Some(covered));
        self.held.as_ref().is_some_and(|held| held.epoch == told.epoch && held.seq < told.seq)
    }

    /// A full disk must not stop backups, nor leave a note that looks like a rollback.
    pub fn set(self, covered: Option<Covered>) {
        let (note, disk) = (self.note_of(covered), &*self.snapshot.env().disk);
        if self.held.as_ref() != Some(&note) && files::write(disk, &self.path, &note).is_err() {
            disk.remove(&self.path).ok();
        }
    }

    fn note_of(&self, covered: Option<Covered>) -> Note {
        let info = self.snapshot.info();
        Note { epoch: info.epoch, seq: covered.and_then(|it| it.seq(info)).unwrap_or(0) }
    }
}
