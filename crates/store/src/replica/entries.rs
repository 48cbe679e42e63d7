//! Reads entries back for a follower: old ones from history, and recent ones from memory.

use std::ops::Range;

use bytes::Bytes;

use super::{LogEntry, ReplicaLog};
use crate::format::record::Record;
use crate::log::{Reader, batch_of};
use crate::{Error, Result};

impl ReplicaLog {
    /// The store's memory account, which entries that are kept for peers are charged to.
    pub fn memory(&self) -> &crate::Memory {
        &self.0.shared.governor.memory
    }

    /// The first entries of `range`: at least one, and more until they pass `max_bytes`. Below
    /// [`Bounds::memory_index`](super::Bounds::memory_index) this reads the disk.
    pub fn entries(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<LogEntry>> {
        let mut taken = Taken { entries: Vec::new(), room: max_bytes, next: range.start };
        loop {
            let state = self.0.state.lock();
            let (memory_index, end) =
                (state.recent.memory_index(), range.end.min(state.recent.last_index + 1));
            if taken.next >= memory_index.min(end) || taken.is_full() {
                let skipped = taken.next.saturating_sub(memory_index) as usize;
                for entry in state.recent.entries.iter().skip(skipped) {
                    if taken.is_full() || entry.index >= end {
                        break;
                    }
                    taken.push(entry.clone());
                }
                return Ok(taken.entries);
            }
            drop(state);
            let first = taken.next;
            // History may expire under the read, and that is not damage.
            self.read(&mut taken, memory_index.min(end)).map_err(|error| {
                match first < self.bounds().first_index {
                    true => Error::TooOld {
                        oldest: self.0.shared.published().catalog.position().head.seq,
                    },
                    false => error,
                }
            })?;
        }
    }

    fn read(&self, taken: &mut Taken, end: u64) -> Result<()> {
        let (files, saved) = (&self.0.shared.files, self.bounds().saved_index);
        let mut reader = Reader::new(files.clone(), &self.0.shared.published().manifest.overview);
        let (mut record, mut copies) = self.find(&mut reader, taken.next)?;
        loop {
            let batch = batch_of(files, &record, &copies)?;
            taken.push(LogEntry::of(
                record.header.index,
                record.header.term,
                record.note.clone(),
                &batch,
            ));
            if taken.next == end || taken.is_full() {
                break;
            }
            (record, copies) = reader.next_saved(&record.position())?;
        }
        let mut state = self.0.state.lock();
        state.recent.last_read = Some(record.position()).filter(|_| record.header.index <= saved);
        Ok(())
    }

    fn find(&self, reader: &mut Reader, index: u64) -> Result<(Record, Bytes)> {
        let last_read = self.0.state.lock().recent.last_read;
        // Its segment may have expired.
        let before = last_read.filter(|last| last.index + 1 == index);
        if let Some(Ok(Some(found))) = before.map(|before| reader.next(&before)) {
            return Ok(found);
        }
        let found = reader.find(|header| header.index >= index)?;
        found.filter(|(record, _)| record.header.index == index).ok_or_else(|| Error::Damaged {
            file: crate::format::Dir::Commits.path().into(),
            shard: None,
            detail: format!("record {index} cannot be found").into(),
        })
    }
}

/// The entries gathered for one call.
struct Taken {
    entries: Vec<LogEntry>,
    room: usize,
    next: u64,
}

impl Taken {
    fn is_full(&self) -> bool {
        self.room == 0 && !self.entries.is_empty()
    }

    fn push(&mut self, entry: LogEntry) {
        (self.room, self.next) = (self.room.saturating_sub(entry.size()), entry.index + 1);
        self.entries.push(entry);
    }
}
