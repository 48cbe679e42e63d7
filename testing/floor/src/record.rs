//! A copy's one file: a ring that is written ahead of its use, so that no sync has to grow it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// The most bytes in one append.
pub const MOST: usize = 1 << 20;
const RING: u64 = 64 << 20;
const PAGE: u64 = 4096;

#[derive(Default)]
struct Progress {
    written: u64,
    /// The bytes that some sync, ended or not, covers.
    claimed: u64,
}

pub struct Record {
    file: File,
    delay: Duration,
    progress: Mutex<Progress>,
    grown: Condvar,
}

impl Record {
    pub fn create(path: &Path, delay: Duration) -> io::Result<Self> {
        let file = File::create_new(path)?;
        // With no name, it goes with the process.
        std::fs::remove_file(path)?;
        // Larger writes would make large folios, of which every sync writes the whole.
        for at in (0..RING + MOST as u64).step_by(PAGE as usize) {
            file.write_all_at(&[0; PAGE as usize], at)?;
        }
        file.sync_all()?;
        Ok(Self { file, delay, progress: Mutex::default(), grown: Condvar::new() })
    }

    /// Writes `bytes` at `place`, and gives the next place. Only one thread may append.
    ///
    /// Each append starts a page, so that none waits for a page that is being synced.
    pub fn append(&self, bytes: &[u8], place: u64) -> io::Result<u64> {
        self.file.write_all_at(bytes, place)?;
        self.progress.lock().written += bytes.len() as u64;
        self.grown.notify_one();
        Ok((place + bytes.len() as u64).next_multiple_of(PAGE) % RING)
    }

    /// Waits for bytes that no sync covers, syncs, and gives the count that is then durable.
    pub fn sync_more(&self) -> io::Result<u64> {
        let covered = {
            let mut progress = self.progress.lock();
            self.grown.wait_while(&mut progress, |it| it.claimed == it.written);
            progress.claimed = progress.written;
            progress.claimed
        };
        std::thread::sleep(self.delay);
        self.file.sync_data()?;
        Ok(covered)
    }
}
