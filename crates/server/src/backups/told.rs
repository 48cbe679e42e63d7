//! Keeps in the node's directory which backup its lease has told of.
//!
//! A machine that is put back with its memory keeps its line, and so passes for its own later state.
//! But the note is written before each lease. So a lease of its own that is ahead shows the rollback.

use std::path::Path;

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
    #[prost(string, tag = "3")]
    place: String,
}

/// There is only one. A note for each name of a place would fall behind while another name is in use.
const PATH: &str = "place-told";

/// The note for one place, in the directory of `snapshot`.
pub(super) struct Told<'a> {
    snapshot: &'a Snapshot,
    place: String,
    held: Option<Note>,
}

impl<'a> Told<'a> {
    pub fn read(all: &str, partition: u32, snapshot: &'a Snapshot) -> Self {
        let place = opening::mark(all, partition).display().to_string();
        let held: Option<Note> = files::read(&*snapshot.env().disk, Path::new(PATH)).ok().flatten();
        Self { snapshot, held: held.filter(|it| it.place == place), place }
    }

    /// Whether the directory is from before it told of `covered`.
    pub fn is_before(&self, covered: Covered) -> bool {
        let told = self.note_of(Some(covered));
        self.held.as_ref().is_some_and(|held| held.epoch == told.epoch && held.seq < told.seq)
    }

    /// A full disk must not stop backups, nor leave a note that looks like a rollback.
    pub fn set(self, covered: Option<Covered>) {
        let (note, disk) = (self.note_of(covered), &*self.snapshot.env().disk);
        if self.held.as_ref() != Some(&note) && files::write(disk, Path::new(PATH), &note).is_err()
        {
            disk.remove(Path::new(PATH)).ok();
        }
    }

    fn note_of(&self, covered: Option<Covered>) -> Note {
        let info = self.snapshot.info();
        let seq = covered.and_then(|it| it.seq(info)).unwrap_or(0);
        Note { epoch: info.epoch, seq, place: self.place.clone() }
    }
}
