//! A directory that exists only in memory, for a [stand-in](super::stand_in)'s blank store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_store::disk::{Disk, File, Lock, Mode, Space};

/// The size that it claims, from which the store takes the sizes of its reserve and segments.
const BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct MemoryDisk(Mutex<BTreeMap<PathBuf, MemoryFile>>);

/// Only one store ever sees it, so every lock is free.
#[derive(Clone, Default)]
struct MemoryFile(Arc<Mutex<Vec<u8>>>);

fn found<T>(value: Option<T>) -> io::Result<T> {
    value.ok_or_else(|| io::ErrorKind::NotFound.into())
}

impl Disk for MemoryDisk {
    fn location(&self) -> &Path {
        Path::new("memory")
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let mut files = self.0.lock();
        Ok(Box::new(match mode {
            Mode::Read | Mode::Write => found(files.get(path))?.clone(),
            _ => files.entry(path.into()).or_default().clone(),
        }))
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let files = self.0.lock();
        let names = files.keys().filter(|file| file.parent() == Some(path));
        let names = Vec::from_iter(names.filter_map(|it| Some(it.file_name()?.to_str()?.into())));
        // Directories are not kept, so one without files is missing.
        found(Some(names).filter(|names| !names.is_empty()))
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        found(self.0.lock().get(path))?.size()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut files = self.0.lock();
        let file = found(files.remove(from))?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        found(self.0.lock().remove(path)).map(drop)
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        Ok(Space { total: BYTES, free: BYTES, ..Space::default() })
    }
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(&mut self.0.lock().get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let mut contents = self.0.lock();
        let mut cursor = io::Cursor::new(&mut *contents);
        cursor.set_position(offset);
        io::Write::write(&mut cursor, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.lock().resize(size as usize, 0);
        Ok(())
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let mut contents = self.0.lock();
        let hole = contents.iter_mut().take(range.end as usize).skip(range.start as usize);
        hole.for_each(|byte| *byte = 0);
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.set_size(size.max(self.size()?))
    }

    fn uncache(&self) {}

    fn try_lock(&self, _: Lock, _: Range<u64>) -> io::Result<bool> {
        Ok(true)
    }

    fn exclusive_lock_start(&self, _: Range<u64>) -> io::Result<Option<u64>> {
        Ok(None)
    }
}
