//! Lets a job that reads a whole store share the machine with the node.
//!
//! A commit's write and its sync each wait for whatever the device was asked before. So what hurts
//! them is less how much such a job moves than how much it has queued. Beside a live node it keeps
//! to one small step at a time, and rests between them as its [`Pace`] says. A step that is due by the
//! job's deadline waits for neither, so a large store has as many in flight as it needs.
//!
//! It also leaves the page cache about as large as it found it. A cache that grows must evict the
//! node's pages, or on a virtual machine wait for the host to supply new ones, and the disk waits
//! with it. Only what is small, or what the job itself has prefetched, stays.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::time::Instant;

use parking_lot::Mutex;

use super::pace::Pace;
use crate::disk::{Disk, File, Files, Lock, Mode, Space};
use crate::log::history_segments;
use crate::{Result, watermark};

/// The most bytes that one turn should read or write.
pub const TURN_BYTES: usize = 256 << 10;
/// A file's first read is no more trouble than a get, and needs no turn, if it is this small.
const SMALL_BYTES: usize = 32 << 10;
/// Bytes read between two looks at the node.
const LOOK_BYTES: u64 = 16 << 20;

/// One job's share of the disk.
pub(super) struct Turns {
    /// The store's files, not in turns.
    files: Arc<Files>,
    /// None in a simulation, which may run one job inside another's read.
    turn: Option<Mutex<()>>,
    pace: Mutex<Pace>,
    /// The zero of the pace's clock.
    began: Instant,
}

/// A disk whose files are read in turns.
pub(super) struct DiskInTurns {
    inner: Arc<dyn Disk>,
    turns: Arc<Turns>,
}

struct FileInTurns {
    inner: Box<dyn File>,
    turns: Arc<Turns>,
    /// What the last turn fetched.
    fetched: Mutex<Option<Range<u64>>>,
    /// Some turn's bytes had to come from the device, and so are cached for this job's sake alone.
    was_cold: AtomicBool,
    /// The job has prefetched more than it reads now, and will come back for the rest.
    is_wanted: AtomicBool,
}

/// Lowers the CPU priority of this thread and of those that it starts, for good. Eight such threads
/// weigh about as much as one of the node's, so they still get on when every core is busy.
pub fn give_way() {
    // Only a courtesy: nothing depends on it.
    let _ = rustix::process::nice(10);
}

impl Turns {
    #[expect(clippy::disallowed_methods, reason = "a simulation takes no turns")]
    pub fn new(files: Arc<Files>, mut pace: Pace, is_simulated: bool) -> Result<Arc<Self>> {
        look(&files, &mut pace)?;
        let turn = (!is_simulated).then(Mutex::default);
        Ok(Arc::new(Self { files, turn, pace: Mutex::new(pace), began: Instant::now() }))
    }

    #[expect(clippy::disallowed_methods, reason = "a simulation takes no turns")]
    pub fn take<T>(&self, step: impl FnOnce() -> T) -> T {
        let Some(turn) = self.turn.as_ref().filter(|_| self.are_taken()) else { return step() };
        let slack = || self.pace.lock().slack(self.began.elapsed());
        let turn = loop {
            match slack().map_or_else(|| Some(turn.lock()), |slack| turn.try_lock_for(slack)) {
                // Another step has been taken meanwhile.
                None if slack() != Some(Duration::ZERO) => {}
                turn => break turn,
            }
        };
        let start = self.began.elapsed();
        let done = step();
        let rest = self.pace.lock().rest_after(self.began.elapsed() - start);
        if turn.is_some() {
            std::thread::sleep(slack().map_or(rest, |slack| slack.min(rest)));
        }
        done
    }

    pub fn around(self: &Arc<Self>, inner: Arc<dyn Disk>) -> DiskInTurns {
        DiskInTurns { inner, turns: self.clone() }
    }

    fn are_taken(&self) -> bool {
        self.pace.lock().takes_turns()
    }

    fn count(&self, bytes: usize) {
        let mut pace = self.pace.lock();
        let before = pace.read;
        pace.count(bytes as u64, self.began.elapsed());
        if pace.read / LOOK_BYTES > before / LOOK_BYTES {
            // The job's own reads will say what is wrong with the directory.
            let _ = look(&self.files, &mut pace);
        }
    }
}

fn look(files: &Files, pace: &mut Pace) -> Result<()> {
    pace.saw(watermark::read(files)?.map(|mark| mark.seq), &history_segments(files)?);
    Ok(())
}

impl FileInTurns {
    /// Each read is of bytes that were asked for first. Otherwise the kernel would read ahead by
    /// itself, megabytes at a time.
    fn read_fetched(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (wanted, mut fetched) = (buffer.len(), self.fetched.lock());
        let is_small = fetched.is_none() && wanted <= SMALL_BYTES;
        let mut read = |end: u64| {
            let buffer = &mut buffer[..wanted.min((end - offset) as usize)];
            if self.inner.read_resident(buffer, offset) {
                return Ok(buffer.len());
            }
            let len = self.inner.read_at(buffer, offset)?;
            self.was_cold.fetch_or(!is_small && len == buffer.len(), Ordering::Relaxed);
            Ok(len)
        };
        if let Some(range) = fetched.as_ref().filter(|range| range.contains(&offset)) {
            return read(range.end);
        }
        let end = offset.saturating_add(if is_small { wanted } else { TURN_BYTES } as u64);
        *fetched = Some(offset..end);
        let mut step = || {
            self.inner.prefetch(offset..end);
            read(end)
        };
        if is_small { step() } else { self.turns.take(step) }
    }
}

impl Drop for FileInTurns {
    fn drop(&mut self) {
        if *self.was_cold.get_mut() && !*self.is_wanted.get_mut() {
            self.inner.uncache();
        }
    }
}

impl File for FileInTurns {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let read = match self.turns.are_taken() {
            true => self.read_fetched(buffer, offset),
            false => self.inner.read_at(buffer, offset),
        };
        read.inspect(|&bytes| self.turns.count(bytes))
    }

    fn read_resident(&self, buffer: &mut [u8], offset: u64) -> bool {
        let is_read = self.inner.read_resident(buffer, offset);
        self.turns.count(if is_read { buffer.len() } else { 0 });
        is_read
    }

    fn prefetch(&self, range: Range<u64>) {
        self.is_wanted.store(true, Ordering::Relaxed);
        self.inner.prefetch(range);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.inner.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn check_alive(&self) -> io::Result<()> {
        self.inner.check_alive()
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.inner.set_size(size)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.punch(range)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.inner.allocate(size)
    }

    fn uncache(&self) {
        self.inner.uncache();
    }

    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool> {
        self.inner.try_lock(lock, range)
    }

    fn exclusive_lock_start(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        self.inner.exclusive_lock_start(range)
    }
}

impl Disk for DiskInTurns {
    /// A read-only file system is alive enough for an observer.
    fn check_alive(&self, _: &Path) -> io::Result<()> {
        if self.inner.has_shut_down() {
            Err(io::Error::from_raw_os_error(libc::EIO))
        } else {
            Ok(())
        }
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let (inner, turns) = (self.inner.open(path, mode)?, self.turns.clone());
        let (fetched, was_cold, is_wanted) = Default::default();
        Ok(Box::new(FileInTurns { inner, turns, fetched, was_cold, is_wanted }))
    }

    fn location(&self) -> &Path {
        self.inner.location()
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.inner.create_dir(path)
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list(path)
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.inner.size(path)
    }

    fn unchanged_for(&self, path: &Path) -> Duration {
        self.inner.unchanged_for(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.inner.sync_dir(path)
    }

    fn space(&self) -> io::Result<Space> {
        self.inner.space()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::OsDisk;
    use crate::{Options, Store};

    fn turns_in(dir: &Path) -> Arc<Turns> {
        let files = Files::new(Arc::new(OsDisk::new(dir)), 0);
        Turns::new(Arc::new(files), Pace::new(true, 0), false).unwrap()
    }

    fn waits(turns: &Turns) -> bool {
        turns.take(|| turns.turn.as_ref().unwrap().is_locked())
    }

    #[test]
    fn reads_are_cut_into_turns_only_beside_a_node() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        let bytes: Vec<u8> = (0..1_000_000u32).map(|at| (at % 251) as u8).collect();
        std::fs::write(dir.path().join("file"), &bytes).unwrap();
        let lengths_read = |turns: &Arc<Turns>, reads: &[(usize, usize)]| -> Vec<usize> {
            let disk = turns.around(turns.files.disk().clone());
            let file = disk.open("file".as_ref(), Mode::Read).unwrap();
            let read = |&(offset, len): &(usize, usize)| {
                let mut buffer = vec![0; len];
                let len = file.read_at(&mut buffer, offset as u64).unwrap();
                assert!(buffer[..len] == bytes[offset..offset + len]);
                len
            };
            reads.iter().map(read).collect()
        };
        let reads =
            [(0, 48), (48, 900_000), (TURN_BYTES, 100), (7, 9), (999_999, 5), (1_000_000, 5)];

        let turns = turns_in(dir.path());
        assert!(waits(&turns));
        assert_eq!(lengths_read(&turns, &reads), [48, TURN_BYTES, 48, 9, 1, 0]);

        store.close().unwrap();
        let turns = turns_in(dir.path());
        assert!(!waits(&turns));
        assert_eq!(lengths_read(&turns, &reads), [48, 900_000, 100, 9, 1, 0]);
    }

    #[test]
    fn a_file_leaves_the_page_cache_only_if_the_job_brought_it_in() {
        let dir = tempfile::tempdir().unwrap();
        let _node = Store::open(dir.path(), Options::creating()).unwrap();
        let (turns, path) = (turns_in(dir.path()), Path::new("file"));
        let file = turns.files.disk().open(path, Mode::Create).unwrap();
        let bytes = vec![7; 32 * TURN_BYTES];
        assert_eq!(file.write_at(&bytes, 0).unwrap(), bytes.len());
        file.sync().unwrap();
        let is_cached = || file.read_resident(&mut bytes.clone(), 0);
        if !is_cached() {
            return eprintln!("SKIPPED: this file system cannot say what is cached");
        }
        let read_in_turns = || {
            let file = turns.around(turns.files.disk().clone()).open(path, Mode::Read).unwrap();
            for offset in (0..bytes.len() as u64).step_by(TURN_BYTES) {
                assert_eq!(file.read_at(&mut [0; TURN_BYTES], offset).unwrap(), TURN_BYTES);
            }
        };
        read_in_turns();
        assert!(is_cached());
        file.uncache();
        read_in_turns();
        assert!(!is_cached());
    }
}
