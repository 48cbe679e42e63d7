//! Makes carried parts durable in their shards' logs, so that their copies are no longer needed.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use super::aside::{set_aside, write_run};
use crate::catalog::{Catalog, LogFile};
use crate::disk::{Handle, STEP_BYTES};
use crate::error::Flaw;
use crate::format::manifest::LogId;
use crate::format::record::Position;
use crate::format::{entry, sectors};
use crate::layout::Copies;
use crate::log::Reader;
use crate::shared::Shared;
use crate::{Error, Result, Seq, ShardId};

/// Adjacent copies are written together, up to this size.
const WRITE_BYTES: usize = 1 << 20;

/// The log files that one checkpoint syncs.
pub(super) struct Mender {
    shared: Arc<Shared>,
    /// Each with the bytes that hold its unsynced parts.
    files: Vec<(ShardId, LogFile, Range<u64>)>,
    /// The checkpoint's last record.
    last: Position,
    /// Found only if some file needs them, which takes an error, an eviction or a restart.
    copies: OnceLock<Result<Copies>>,
    pub has_set_aside: AtomicBool,
}

/// How much of one of those files has been sent to the disk.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    file: usize,
    sent: u64,
    /// All that it had has been sent, and its next step syncs it.
    pub is_ready: bool,
}

/// Bytes of a log file that are known to be right, though perhaps only in the kernel's cache.
#[derive(Default)]
struct Intact {
    offset: u64,
    bytes: Vec<u8>,
}

impl Intact {
    fn get(&self, offset: u64, len: u64) -> Option<&[u8]> {
        self.bytes.get(offset.checked_sub(self.offset)? as usize..)?.get(..len as usize)
    }
}

impl Mender {
    /// Each log that is `due` comes with its synced length, and must be synced as far as `catalog`.
    pub fn new(shared: Arc<Shared>, catalog: &Catalog, due: Vec<(LogId, u64)>) -> Self {
        let file = |((shard, first_seq), synced): (LogId, u64)| {
            let log = catalog.shard(shard).log(first_seq).expect("a flushed log is never due");
            (shard, *log, synced..log.carried_end)
        };
        let files = due.into_iter().map(file).collect();
        Self {
            shared,
            files,
            last: *catalog.position(),
            copies: OnceLock::new(),
            has_set_aside: false.into(),
        }
    }

    /// Where each file starts.
    pub fn starts(&self) -> Vec<Progress> {
        let start = |(file, (.., range)): (usize, &(_, _, Range<u64>))| Progress {
            file,
            sent: range.start,
            is_ready: false,
        };
        self.files.iter().enumerate().map(start).collect()
    }

    /// About how many calls of [`step`](Self::step) all the files need.
    pub fn steps(&self) -> u64 {
        self.files.iter().map(|(.., range)| 1 + (range.end - range.start) / STEP_BYTES).sum()
    }

    /// Takes a file a step toward being durable, and gives `None` once it is. With `sends_first`,
    /// its last bytes go to the disk in one step, and it is synced in another.
    pub fn step(&self, progress: Progress, sends_first: bool) -> Result<Option<Progress>> {
        let (shard, ref saved, ref range) = self.files[progress.file];
        let log = saved.first_seq;
        let stepped = self.shared.logs.take_turn(shard, log, |file, trusted_from| {
            let size = file.size()?;
            // Up to the present end, since the sync will also write what was appended since.
            if range.start < trusted_from {
                let (intact, write) =
                    (self.intact(shard, saved, file), |run: Vec<u8>, at| write_run(file, &run, at));
                self.rewrite(shard, log, trusted_from, intact.unwrap_or_default(), write)?;
                let steps = range.start / STEP_BYTES..size / STEP_BYTES;
                steps
                    .map(|at| at * STEP_BYTES)
                    .try_for_each(|at| file.write_back(at..at + STEP_BYTES))?;
            } else if progress.sent + STEP_BYTES < size {
                let sent = progress.sent + STEP_BYTES;
                file.write_back(progress.sent..sent)?;
                return Ok(Some(Progress { sent, is_ready: false, ..progress }));
            } else if sends_first && !progress.is_ready && progress.sent < size {
                file.write_back(progress.sent..size)?;
                return Ok(Some(Progress { sent: size, is_ready: true, ..progress }));
            }
            // The copies are about to go, and no later append need come to notice a cut.
            if size < saved.carried_end {
                self.shared.files.check_not_shortened(file, saved.carried_end)?;
            }
            self.shared.logs.trim(shard, saved, self.last.head.seq, file, size)?;
            self.shared.logs.note_sent(shard, log, size);
            file.sync().map(|()| None)
        });
        // An open that may make the file does not tell a bad inode from other errors.
        stepped.or_else(|error| {
            let files = &self.shared.files;
            let size = files.size(saved.extent(shard).file);
            let error = size.err().filter(Error::is_unreadable).unwrap_or(error);
            // If the log can be had in memory, a flush does better: it mends the shard.
            let load = || self.shared.tree(shard).load(&self.shared.forest);
            let is_short = matches!(&error, Error::Damaged { file, detail: Flaw::Corrupt(_), .. }
                if *file == saved.extent(shard).file.path());
            if is_short {
                self.shared.report(&error);
            } else if error.is_disk_full() || !load().is_err_and(|it| it.is_unreadable()) {
                return Err(error);
            }
            let mut runs = Vec::new();
            self.rewrite(shard, log, saved.len, Intact::default(), |run, offset| {
                runs.push((offset, run));
                Ok(())
            })?;
            self.has_set_aside.store(true, Ordering::SeqCst);
            set_aside(files, shard, [log, saved.last_seq], &runs).map(|()| None)
        })
    }

    /// What `file` has gained since the manifest in force, if that leads to the `saved` root. It does
    /// unless power or a sync has failed, and one read then spares one for each copy.
    fn intact(&self, shard: ShardId, saved: &LogFile, file: &Handle) -> Option<Intact> {
        let known = *self.shared.published().catalog.shard(shard).log(saved.first_seq)?;
        let len = saved.len.checked_sub(known.len).filter(|&len| len <= WRITE_BYTES as u64)?;
        let bytes = file.read_resident(known.len, len as usize)?;
        entry::check(&bytes, shard, 0).ok()?;
        let is_right = entry::advance(known.root, &bytes) == saved.root;
        is_right.then_some(Intact { offset: known.len, bytes })
    }

    /// Gives `write` the carried parts below `end`, in runs with their offsets. Those that are not
    /// `intact` come from their copies.
    fn rewrite(
        &self,
        shard: ShardId,
        log: Seq,
        end: u64,
        intact: Intact,
        mut write: impl FnMut(Vec<u8>, u64) -> Result<()>,
    ) -> Result<()> {
        let copies =
            self.copies.get_or_init(|| self.find_copies()).as_ref().map_err(Clone::clone)?;
        let (mut start, mut run) = (0, Vec::new());
        for copy in copies.of(shard).filter(|copy| copy.log == log && copy.offset < end) {
            if copy.offset != start + run.len() as u64 || run.len() > WRITE_BYTES {
                write(run, start)?;
                (start, run) = (copy.offset, Vec::new());
            }
            if let Some(bytes) = intact.get(copy.offset, copy.source.len) {
                run.extend_from_slice(bytes);
                continue;
            }
            let bytes = sectors::read(&self.shared.files, copy.source)?;
            entry::check(&bytes, shard, 0)
                .map_err(|_| copy.source.file.damaged("a carried copy fails its checks"))?;
            run.extend(bytes);
        }
        write(run, start)
    }

    fn find_copies(&self) -> Result<Copies> {
        let manifest = &self.shared.published().manifest;
        let mut reader = Reader::new(self.shared.files.clone(), &manifest.overview);
        Copies::read(&mut reader, manifest, self.last.index)
    }
}
