//! Lets a job that reads a whole store share the machine with the node.
//!
//! A commit's write and its sync each wait for whatever the device was asked before. So what hurts
//! them is not how much such a job moves, but how much it has queued. Beside a live node it keeps
//! to one small step at a time, and leaves the disk free for as long again while commits are coming.
//! So its speed follows the disk's, with no rate to choose.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::disk::{Disk, File, Files, Lock, Mode, Space};
use crate::format::Name;
use crate::log::history_segments;
use crate::{Result, Seq, watermark};

/// The most bytes that one turn should read or write.
pub const TURN_BYTES: usize = 256 << 10;
/// A file's first read is no more trouble than a get, and needs no turn, if it is this small.
const SMALL_BYTES: usize = 32 << 10;
/// A quicker step than the first of these did not reach the disk. The second bounds a rest.
const RESTS: Range<Duration> = Duration::from_micros(100)..Duration::from_millis(10);
/// Bytes read between two looks at the node.
const LOOK_BYTES: u64 = 16 << 20;
/// A backup reads each record once, and its data again in a table or two. So a job that reads this
/// many times what the node logs is gaining on the node.
const LEAD: u64 = 3;
/// The commit log grows a whole segment at a time, so this much of it is not counted.
const GRACE_BYTES: u64 = 256 << 20;

/// One job's share of the disk.
pub(super) struct Turns {
    /// The store's files, not in turns.
    files: Arc<Files>,
    /// None in a simulation, which may run one job inside another's read.
    turn: Option<Mutex<()>>,
    race: Mutex<Race>,
}

/// How the job stands to the node.
#[derive(Clone, Copy, Default)]
struct Race {
    /// The node's `seq` at the last look, if it was live.
    node_seq: Option<Seq>,
    /// That differed from the look before.
    node_is_busy: bool,
    read: u64,
    /// Bytes of commit log that the node has made since the job began.
    logged: u64,
    last_segment: Option<Name>,
}

/// A disk, or one of its files, that is read in turns.
pub(super) struct InTurns<T> {
    inner: T,
    turns: Arc<Turns>,
    /// What the last turn fetched of the file.
    fetched: Mutex<Option<Range<u64>>>,
}

/// Lowers the CPU priority of this thread and of those that it starts, for good. Eight such threads
/// weigh about as much as one of the node's, so they still get on when every core is busy.
pub fn give_way() {
    // Only a courtesy: nothing depends on it.
    let _ = rustix::process::nice(10);
}

impl Race {
    fn look(&mut self, files: &Files) -> Result<()> {
        let seq = watermark::read(files)?.map(|mark| mark.seq);
        (self.node_seq, self.node_is_busy) = (seq, seq != self.node_seq);
        self.note(&history_segments(files)?);
        Ok(())
    }

    fn note(&mut self, segments: &[Name]) {
        let new = segments.iter().filter(|&&it| self.last_segment.is_some_and(|last| it > last));
        self.logged += new.map(|it| it.segment_size()).sum::<u64>();
        self.last_segment = self.last_segment.max(segments.last().copied());
    }

    /// A job that falls behind would lose its pin or its history, so it stops holding back.
    fn should_wait(&self) -> bool {
        self.node_seq.is_some() && self.read >= LEAD * self.logged.saturating_sub(GRACE_BYTES)
    }
}

impl Turns {
    pub fn new(files: Arc<Files>, is_simulated: bool) -> Result<Arc<Self>> {
        let mut race = Race::default();
        race.look(&files)?;
        let turn = (!is_simulated).then(Mutex::default);
        Ok(Arc::new(Self { files, turn, race: Mutex::new(race) }))
    }

    #[expect(clippy::disallowed_methods, reason = "a simulation takes no turns")]
    pub fn take<T>(&self, step: impl FnOnce() -> T) -> T {
        let race = *self.race.lock();
        let Some(_turn) = self.turn.as_ref().filter(|_| race.should_wait()).map(Mutex::lock) else {
            return step();
        };
        let start = Instant::now();
        let done = step();
        if race.node_is_busy && start.elapsed() > RESTS.start {
            std::thread::sleep(start.elapsed().min(RESTS.end));
        }
        done
    }

    pub fn around<T>(self: &Arc<Self>, inner: T) -> InTurns<T> {
        InTurns { inner, turns: self.clone(), fetched: Mutex::default() }
    }

    fn count(&self, bytes: usize) {
        let mut race = self.race.lock();
        let before = race.read;
        race.read += bytes as u64;
        if race.read / LOOK_BYTES > before / LOOK_BYTES {
            // The job's own reads will say what is wrong with the directory.
            let _ = race.look(&self.files);
        }
    }
}

impl InTurns<Box<dyn File>> {
    /// Each read is of bytes that were asked for first. Otherwise the kernel would read ahead by
    /// itself, megabytes at a time.
    fn read_fetched(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let wanted = buffer.len();
        let mut read = |end: u64| {
            self.inner.read_at(&mut buffer[..wanted.min((end - offset) as usize)], offset)
        };
        let mut fetched = self.fetched.lock();
        if let Some(range) = fetched.as_ref().filter(|range| range.contains(&offset)) {
            return read(range.end);
        }
        let is_small = fetched.is_none() && wanted <= SMALL_BYTES;
        let end = offset.saturating_add(if is_small { wanted } else { TURN_BYTES } as u64);
        *fetched = Some(offset..end);
        let mut step = || {
            self.inner.prefetch(offset..end);
            read(end)
        };
        if is_small { step() } else { self.turns.take(step) }
    }
}

impl File for InTurns<Box<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let should_wait = self.turns.race.lock().should_wait();
        let read = match should_wait {
            true => self.read_fetched(buffer, offset),
            false => self.inner.read_at(buffer, offset),
        };
        read.inspect(|&bytes| self.turns.count(bytes))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.inner.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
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

impl Disk for InTurns<Arc<dyn Disk>> {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.turns.around(self.inner.open(path, mode)?)))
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
        Turns::new(Arc::new(Files::new(Arc::new(OsDisk::new(dir)), 0)), false).unwrap()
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
    fn a_job_that_falls_behind_the_node_stops_waiting_until_it_has_caught_up() {
        let segments = |numbers: Range<u64>| -> Vec<Name> {
            numbers.map(|number| Name::Segment { number, size: GRACE_BYTES }).collect()
        };
        let mut race = Race { node_seq: Some(0), ..Race::default() };
        race.note(&segments(1..10));
        race.note(&segments(1..11));
        assert!(race.should_wait());
        race.note(&segments(5..13));
        race.read = 2 * LEAD * GRACE_BYTES - 1;
        assert!(!race.should_wait());
        race.read += 1;
        assert!(race.should_wait());
    }
}
