//! A disk that does the worst that Linux and a drive are allowed to.
//!
//! It promises two things: a 512-byte sector is written whole or not at all, and what a successful
//! sync covered is durable if the file system is alive after it. A file's sync does not cover its name, and a failed sync of a directory
//! leaves the entries waiting for the next one.

mod call;
mod content;
mod locks;
mod view;
mod volume;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use shardroot_store::disk::Mode;
use shardroot_store::disk::PageCache;
use shardroot_store::format::Name;

pub use call::{Call, CallKind, Fault};
use content::Content;
pub(crate) use view::View;
use volume::Volume;

/// One directory's disk. Clones are handles to the same one; see [`copy`](Self::copy).
///
/// These methods are a test's own hands: they pass no hook and leave no trace.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<Volume>>);

/// How much unsynced work survives a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survival {
    /// None of it.
    Nothing,
    /// All of it.
    Everything,
    /// Any subset of sectors, lengths and directory entries, drawn from the seed.
    Random,
}

impl Survival {
    fn percent(self, rng: &mut Rng) -> u8 {
        match self {
            Survival::Nothing => 0,
            Survival::Everything => 100,
            Survival::Random => [0, 20, 50, 80, 95, 100, 100][rng.usize(..7)],
        }
    }
}

impl SimDisk {
    /// An empty directory on 16 GiB.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Volume::new(seed))))
    }

    /// A separate disk in the same state, unsynced work included, with no file open. It is cheap.
    pub fn copy(&self) -> Self {
        let mut volume = self.volume();
        let rng = volume.rng.fork();
        let mut copy = volume.clone();
        copy.rng = rng;
        copy.close_where(|_| true);
        Self(Arc::new(Mutex::new(copy)))
    }

    /// Loses unsynced work, and closes every file.
    pub fn power_loss(&self, survival: Survival) {
        self.volume().power_loss(survival);
    }

    /// Has the file system turn read-only until the next power loss, as it does after a fatal error.
    pub fn abort(&self) {
        self.volume().has_failed = true;
    }

    /// As `sync(1)`. Sectors that a failed sync dropped stay dropped.
    pub fn sync_everything(&self) {
        self.volume().sync_everything();
    }

    /// Empties the page cache, so that reads stop showing what a failed sync dropped.
    pub fn evict(&self) {
        self.volume().evict();
    }

    /// Makes the kernel ignore requests to drop pages, as it does for those that something has mapped.
    pub fn pin_cache(&self) {
        self.volume().is_cache_pinned = true;
    }

    /// Fails the kernel's own write-back of some file with unsynced sectors, and drops them. The
    /// file's next sync reports it, unless the file is closed first. Gives the file.
    pub fn fail_write_back(&self) -> Option<PathBuf> {
        let mut volume = self.volume();
        let mut files = volume.files();
        files.retain(|&(_, node)| !volume.node(node).content.is_synced());
        let (path, node) = volume.rng.choice(files)?;
        volume.fail_write_back(node);
        Some(path)
    }

    /// Makes sure that no later sync reports an earlier failed write-back. The sectors stay lost.
    pub fn forget_errors(&self) {
        self.volume().forget_errors();
    }

    /// Sets the disk's size.
    pub fn set_capacity(&self, bytes: u64) {
        self.volume().capacity = bytes;
    }

    /// Sets the disk's size so that `bytes` are free.
    pub fn set_free(&self, bytes: u64) {
        self.set_capacity(self.used() + bytes);
    }

    /// Sets how many files and directories the disk can hold. At first, and with 0, any number.
    pub fn set_inodes(&self, inodes: u64) {
        self.volume().inodes = inodes;
    }

    /// Sets what the kernel says of its cache. At first it says nothing.
    pub fn set_page_cache(&self, cache: PageCache) {
        self.volume().page_cache = Some(cache);
    }

    /// Inodes in use, by removed files that are still open too.
    pub fn used_inodes(&self) -> u64 {
        self.volume().used_inodes()
    }

    /// Bytes in use, by removed files that are still open too.
    pub fn used(&self) -> u64 {
        self.volume().used
    }

    /// The part of those bytes that only open handles keep.
    pub fn removed_but_open(&self) -> u64 {
        self.volume().removed_but_open()
    }

    /// How many handles all processes have open.
    pub fn open_files(&self) -> usize {
        self.volume().open_files()
    }

    /// Every file, sorted.
    pub fn files(&self) -> Vec<PathBuf> {
        self.volume().files().into_iter().map(|(path, _)| path).collect()
    }

    /// Every file that has one of the store's names, sorted.
    pub fn names(&self) -> Vec<Name> {
        let mut names: Vec<_> =
            self.files().iter().filter_map(|path| call::name_of(path)).collect();
        names.sort_unstable();
        names
    }

    /// A file's length, if it is there.
    pub fn size(&self, path: impl AsRef<Path>) -> Option<u64> {
        self.edit(path.as_ref(), |content| content.size())
    }

    /// A file's bytes, if it is there.
    pub fn read(&self, path: impl AsRef<Path>) -> Option<Vec<u8>> {
        self.edit(path.as_ref(), |content| {
            let mut bytes = vec![0; content.size() as usize];
            content.read(&mut bytes, 0);
            bytes
        })
    }

    /// Makes a file hold `bytes`, durably.
    pub fn write(&self, path: impl AsRef<Path>, bytes: &[u8]) {
        let path = path.as_ref();
        self.volume().find_or_create(path, Mode::Create).expect("a directory with room");
        self.damage(path, |content| {
            content.set_size(0);
            content.write(bytes, 0);
            content.sync();
        });
        self.sync_parent(path);
    }

    /// Flips one bit of a file, durably.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: u64, bit: u8) {
        self.damage(path.as_ref(), |content| content.flip(offset, bit));
    }

    /// Gives a file a new length, durably.
    pub fn truncate(&self, path: impl AsRef<Path>, size: u64) {
        self.damage(path.as_ref(), |content| {
            content.set_size(size);
            content.sync();
        });
    }

    /// Removes a file, durably.
    pub fn remove(&self, path: impl AsRef<Path>) {
        self.volume().remove(path.as_ref()).expect("a file to remove");
        self.sync_parent(path.as_ref());
    }

    fn sync_parent(&self, path: &Path) {
        self.volume().sync_dir(path.parent().expect("a file")).expect("the file's directory");
    }

    fn damage(&self, path: &Path, edit: impl FnOnce(&mut Content)) {
        self.edit(path, edit).unwrap_or_else(|| panic!("there is no {path:?} to change"));
    }

    fn edit<T>(&self, path: &Path, edit: impl FnOnce(&mut Content) -> T) -> Option<T> {
        let mut volume = self.volume();
        let node = volume.find(path).ok()?;
        Some(volume.edit(node, |content, _| edit(content)))
    }

    pub(crate) fn close_all(&self, process: usize) {
        self.volume().close_where(|owner| owner == process);
    }

    fn volume(&self) -> MutexGuard<'_, Volume> {
        self.0.lock()
    }
}
