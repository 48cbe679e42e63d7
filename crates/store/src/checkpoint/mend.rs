//! Makes carried parts durable in their shards' logs, so that their copies are no longer needed.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::catalog::{Catalog, LogFile};
use crate::disk::{Handle, STEP_BYTES};
use crate::format::entry;
use crate::format::record::Position;
use crate::layout::Copies;
use crate::log::Reader;
use crate::shared::Shared;
use crate::{Result, Seq, ShardId};

/// Adjacent copies are written together, up to this size.
const WRITE_BYTES: usize = 1 << 20;

/// The log files that gained carried parts between two catalogs.
pub(super) struct Mender {
    shared: Arc<Shared>,
    files: Vec<(ShardId, LogFile, Range<u64>)>,
    records: Range<Position>,
    /// Found only if some file needs them, which takes an error, an eviction or a restart.
    copies: OnceLock<Result<Copies>>,
}

/// How much of one of those files has been sent to the disk.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    file: usize,
    sent: u64,
}

impl Mender {
    pub fn new(shared: Arc<Shared>, from: &Catalog, to: &Catalog) -> Self {
        let mut files = Vec::new();
        for (shard, state) in to.changed_since(from) {
            for log in &state.logs {
                let durable = from.shard(shard).log(log.first_seq).map_or(0, |old| old.len);
                files.extend((log.carried_end > durable).then_some((
                    shard,
                    *log,
                    durable..log.carried_end,
                )));
            }
        }
        Self { shared, files, records: *from.position()..*to.position(), copies: OnceLock::new() }
    }

    /// Where each file starts.
    pub fn starts(&self) -> Vec<Progress> {
        let start = |(file, (.., range)): (usize, &(_, _, Range<u64>))| Progress {
            file,
            sent: range.start,
        };
        self.files.iter().enumerate().map(start).collect()
    }

    /// About how many calls of [`step`](Self::step) all the files need.
    pub fn steps(&self) -> u64 {
        self.files.iter().map(|(.., range)| 1 + (range.end - range.start) / STEP_BYTES).sum()
    }

    /// Takes a file a step toward being durable, and gives `None` once it is.
    pub fn step(&self, progress: Progress) -> Result<Option<Progress>> {
        let (shard, ref saved, ref range) = self.files[progress.file];
        let log = saved.first_seq;
        self.shared.logs.take_turn(shard, log, |file, trusted_from| {
            let size = file.size()?;
            // Up to the present end, since the sync will also write what was appended since.
            if range.start < trusted_from {
                self.rewrite(file, shard, log, trusted_from)?;
                let steps = range.start / STEP_BYTES..size / STEP_BYTES;
                steps
                    .map(|at| at * STEP_BYTES)
                    .try_for_each(|at| file.write_back(at..at + STEP_BYTES))?;
            } else if progress.sent + STEP_BYTES < size {
                let sent = progress.sent + STEP_BYTES;
                file.write_back(progress.sent..sent)?;
                return Ok(Some(Progress { sent, ..progress }));
            }
            self.shared.logs.trim(shard, saved, self.records.end.head.seq, file, size)?;
            self.shared.logs.note_sent(shard, log, size);
            file.sync().map(|()| None)
        })
    }

    /// Writes the carried parts below `end` again, from their copies.
    fn rewrite(&self, file: &Handle, shard: ShardId, log: Seq, end: u64) -> Result<()> {
        let copies =
            self.copies.get_or_init(|| self.find_copies()).as_ref().map_err(Clone::clone)?;
        let (mut start, mut run) = (0, Vec::new());
        for copy in copies.of(shard).filter(|copy| copy.log == log && copy.offset < end) {
            if copy.offset != start + run.len() as u64 || run.len() > WRITE_BYTES {
                file.write(&run, start)?;
                (start, run) = (copy.offset, Vec::new());
            }
            let bytes = self.shared.files.read(copy.source)?;
            entry::check(&bytes, shard, 0)
                .map_err(|_| copy.source.file.damaged("a carried copy fails its checks"))?;
            run.extend(bytes);
        }
        file.write(&run, start)
    }

    fn find_copies(&self) -> Result<Copies> {
        let mut reader =
            Reader::new(self.shared.files.clone(), &self.shared.published().manifest.overview);
        let (mut copies, mut position) = (Copies::default(), self.records.start);
        while position.index < self.records.end.index {
            let (record, _) = reader.next_saved(&position)?;
            copies.add(&record);
            position = record.position();
        }
        Ok(copies)
    }
}
