//! Where backups are kept: a folder or an S3 bucket, behind blocking calls.

use std::error::Error as StdError;
use std::future::ready;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use shardroot_store::disk::{Disk, File, Lock, OsDisk};
use shardroot_store::observer::Snapshot;
use tokio::runtime::Runtime;

use crate::bucket::Bucket;
use crate::fault::{self, Fault};
use crate::folder::{Folder, is_full};
use crate::layout::{LEASES, PACKS, RECORDS};
use crate::ring::Ring;
use crate::{Error, Result, mounts};

/// What the name of a partition's place begins with.
const PARTITION: &str = "partition-";

const LOCK_POLL: Duration = Duration::from_millis(50);

/// How far past the last partition with a lease another is looked for.
const PROBED_GAP: u32 = 32;

/// How many objects are tried at once, to see that they can be read.
const PROBES: usize = 8;

/// Bounds on a bucket's listing, far beyond any place's. They keep its memory and its sums in range.
const MOST_OBJECTS: usize = 1 << 22;
const MOST_BYTES: u64 = 1 << 40;

/// A folder or a prefix in a bucket. It holds the backups of one store.
///
/// Its calls block, so in async code make them on a blocking thread.
pub struct Place {
    name: String,
    objects: Arc<dyn ObjectStore>,
    folder: Option<Folder>,
    bucket: Option<Bucket>,
    runtime: Runtime,
    halted: Arc<AtomicBool>,
    /// A pack could not be written for lack of room.
    ran_out: AtomicBool,
    pub(crate) ring: Ring,
}

impl Place {
    /// Opens a folder that exists, or `s3://BUCKET/PREFIX`. The endpoint, region and credentials
    /// come from the usual `AWS_*` variables.
    pub fn open(text: &str) -> Result<Self> {
        Self::check_spelling(text)?;
        text.strip_prefix("s3://").map_or_else(|| Self::folder(text), |it| Self::bucket(text, it))
    }

    /// Checks that `text` could name a place, without looking for it.
    pub fn check_spelling(text: &str) -> Result<()> {
        match text.strip_prefix("s3://") {
            Some(path) if path.starts_with(|first| first != '/') => Ok(()),
            None if !is_url(text) && !text.is_empty() => Ok(()),
            _ => Err(Error::Invalid(format!(
                "cannot keep backups at {text}: give a folder's path or s3://BUCKET/PREFIX"
            ))),
        }
    }

    /// As [`open`](Self::open), but a missing folder is made. See [`doubt`](Self::doubt) first.
    pub fn create(text: &str) -> Result<Self> {
        if !is_url(text) && !text.is_empty() && !Path::new(text).is_file() {
            OsDisk::new(text).create_dir(Path::new("")).map_err(failure(text))?;
        }
        Self::open(text)
    }

    /// Why the backups of the store in `dir` may not be meant to go to `text`, as when its volume is
    /// not mounted. `None` for a bucket, and for a place or a destination that is in use.
    pub fn doubt(text: &str, dir: &Path) -> Option<String> {
        let is_ours =
            |it: &str| [RECORDS, PACKS, LEASES].contains(&it) || it.starts_with(PARTITION);
        let mut entries = fs::read_dir(text).into_iter().flatten().flatten();
        let is_in_use = entries.any(|it| it.file_name().to_str().is_some_and(is_ours));
        (!is_url(text) && !is_in_use).then(|| mounts::doubt(text.as_ref(), dir)).flatten()
    }

    /// A bucket's name shows that. A folder's may lead through a link or a bind mount.
    pub(crate) fn may_be_a_branch(&self) -> bool {
        self.folder.is_some() || self.name.contains("fork-")
    }

    /// Opens a partition's place under `all`, which is its cluster's. `None` if it has no folder.
    pub fn of_partition(all: &str, partition: u32) -> Result<Option<Self>> {
        let text = partition_name(all, partition)?;
        let exists = is_url(&text) || Path::new(&text).try_exists().map_err(failure(&text))?;
        exists.then(|| Self::open(&text)).transpose()
    }

    /// As [`of_partition`](Self::of_partition), but a missing folder is made.
    pub fn create_for_partition(all: &str, partition: u32) -> Result<Self> {
        let made = || Self::create(&partition_name(all, partition)?);
        Self::of_partition(all, partition)?.map_or_else(made, Ok)
    }

    /// Its destination and its number there, if it is named as a partition's place.
    pub(crate) fn as_partition(&self) -> Option<(&str, u32)> {
        let name = self.name.trim_end_matches('/');
        let (all, last) = name.rsplit_once('/').unwrap_or((".", name));
        let number = last.strip_prefix(PARTITION)?.parse().ok()?;
        let can_be_opened = self.folder.is_some() || self.bucket.is_some();
        (can_be_opened && Self::check_spelling(all).is_ok()).then_some((all, number))
    }

    /// The place `inner` inside this one, which is made if it is missing, and halts with it.
    pub(crate) fn inside(&self, inner: &str) -> Result<Self> {
        let name = self.name_of(inner);
        let place = match (&self.folder, &self.bucket) {
            (None, None) => {
                Self::with(name, Arc::new(PrefixStore::new(self.objects.clone(), inner)))
            }
            _ => Self::create(&name),
        };
        Ok(Self { halted: self.halted.clone(), ring: self.ring.another(), ..place? })
    }

    pub(crate) fn name_of(&self, inner: &str) -> String {
        format!("{}/{inner}", self.name.trim_end_matches('/'))
    }

    /// Makes a backup that is running here fail at its next write.
    pub fn halt(&self) {
        self.halted.store(true, Ordering::Relaxed);
    }

    fn check_not_halted(&self) -> Result<()> {
        match self.halted.load(Ordering::Relaxed) {
            true => Err(Error::Invalid(format!("the backup to {self} was halted"))),
            false => Ok(()),
        }
    }

    /// Keeps backups in any object store that has atomic, durable puts and can refuse to overwrite.
    pub fn with(name: impl Into<String>, objects: Arc<dyn ObjectStore>) -> Result<Self> {
        let name = name.into();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().map_err(failure(&name))?;
        Ok(Self {
            name,
            objects,
            folder: None,
            bucket: None,
            runtime,
            halted: Arc::default(),
            ran_out: AtomicBool::new(false),
            ring: Ring::usual(),
        })
    }

    fn folder(path: &str) -> Result<Self> {
        expect_folder(path)?;
        let objects = LocalFileSystem::new_with_prefix(path).map_err(failure(path))?;
        let place = Self::with(path, Arc::new(objects))?;
        Ok(Self { folder: Some(Folder::new(path)), ..place })
    }

    fn bucket(url: &str, path: &str) -> Result<Self> {
        let bucket = Bucket::new(path).map_err(failure(url))?;
        let place = Self::with(url, bucket.objects.clone())?;
        place.runtime.block_on(bucket.greet()).map_err(failure(url))?;
        Ok(Self { bucket: Some(bucket), ..place })
    }

    /// Makes a request that is safe to repeat.
    fn request<T>(
        &self,
        request: impl AsyncFn() -> object_store::Result<T>,
    ) -> object_store::Result<T> {
        fault::outlast(|| self.runtime.block_on(request()))
    }

    fn read<T>(&self, object: &str, read: impl AsyncFn() -> object_store::Result<T>) -> Result<T> {
        fault::confirm(|| self.request(&read)).or_else(|error| {
            let is_listed = || {
                let listed = self.list(object.split_once('/').map_or("", |(dir, _)| dir))?;
                Ok::<_, Error>(listed.iter().any(|(name, _)| name == object))
            };
            Err(match Fault::of(&error) {
                Fault::Passing => self.failure(object)(error),
                Fault::Missing => {
                    let mounted = self.folder.iter().try_for_each(|it| it.expect_mounted(object));
                    mounted.map_err(failure(&self.name))?;
                    Error::damaged(object, "it is missing")
                }
                Fault::NotFound if !is_listed()? => Error::damaged(object, "it is missing"),
                Fault::Short => Error::damaged(object, "it ends early"),
                Fault::Unreadable => Error::damaged(object, "the disk cannot read it"),
                Fault::Refused | Fault::Archived | Fault::NotFound => {
                    Error::Refused { object: object.into(), detail: fault::described(&error) }
                }
            })
        })
    }

    fn upload(&self, object: &str, bytes: &Bytes, mode: PutMode) -> object_store::Result<()> {
        if let Some(bucket) = &self.bucket {
            return bucket.put(&self.runtime, object, bytes, mode);
        }
        self.request(async || {
            let (path, payload) = (object.into(), bytes.clone().into());
            self.objects.put_opts(&path, payload, mode.clone().into()).await.map(drop)
        })
    }

    /// Finds the partitions that have a lease one by one, where a stray key fails their listing.
    /// Numbers are given out in order, so it stops after a run of them with none.
    fn probe_partitions(&self) -> Result<Vec<u32>> {
        let (mut found, mut number) = (Vec::new(), 0);
        while number < found.last().unwrap_or(&0) + PROBED_GAP {
            if !self.list(&format!("{PARTITION}{number}/{}", LEASES))?.is_empty() {
                found.push(number);
            }
            number += 1;
        }
        Ok(found)
    }

    /// The partitions that have a place under `all`, in order.
    pub fn partitions_under(all: &str) -> Result<Vec<u32>> {
        let place = Self::open(all)?;
        let names: Vec<String> = match place.folder {
            // object_store fails at any name that it cannot spell, and other files may lie here.
            Some(_) => {
                let entries = fs::read_dir(all).and_then(Iterator::collect::<io::Result<Vec<_>>>);
                let entries = entries.map_err(failure(all))?.into_iter();
                entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
            }
            None => {
                let listed = place.request(async || place.objects.list_with_delimiter(None).await);
                if let Err(object_store::Error::InvalidPath { .. }) = listed {
                    return place.probe_partitions();
                }
                let folders = listed.map_err(failure(all))?.common_prefixes;
                folders.iter().filter_map(|it| it.filename().map(String::from)).collect()
            }
        };
        let number = |name: &String| name.strip_prefix(PARTITION)?.parse().ok();
        let mut numbers = Vec::from_iter(names.iter().filter_map(number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The names and sizes of the objects in `dir`.
    pub(crate) fn list(&self, dir: &str) -> Result<Vec<(String, u64)>> {
        self.list_some(dir, |_| true)
    }

    /// The same for those that are `wanted`. The others take no memory.
    pub(crate) fn list_some(
        &self,
        dir: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<(String, u64)>> {
        if let Some(folder) = &self.folder {
            return folder.list(dir, wanted).map_err(failure(&self.name));
        }
        let listed = self.request(async || {
            let found = self.objects.list(Some(&dir.into()));
            let found = found.try_filter(|object| ready(wanted(object.location.as_ref())));
            let found = found.map_ok(|object| (object.location.to_string(), object.size));
            found.take(MOST_OBJECTS).try_collect().await
        });
        let listed: Vec<(String, u64)> = listed.map_err(failure(&self.name))?;
        if listed.len() == MOST_OBJECTS || listed.iter().any(|&(_, size)| size > MOST_BYTES) {
            return Err(Error::Place(format!("{self}: its listing of {dir} cannot be true")));
        }
        Ok(listed)
    }

    /// Reads a whole object.
    pub(crate) fn get(&self, object: &str) -> Result<Bytes> {
        self.read(object, async || self.objects.get(&object.into()).await?.bytes().await)
    }

    /// Reads parts of an object. Parts that lie near one another share a request.
    pub(crate) fn get_ranges(&self, object: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.read(object, async || self.objects.get_ranges(&object.into(), ranges).await)
    }

    /// Reads the first byte of each of `objects`.
    pub(crate) fn expect_readable(&self, objects: &[String]) -> Result<()> {
        let read = |object: &String| {
            let first = async || self.objects.get_range(&object.as_str().into(), 0..1).await;
            self.read(object, first).map(drop)
        };
        std::thread::scope(|scope| {
            let shares = objects.chunks(objects.len() / PROBES + 1);
            let readers =
                Vec::from_iter(shares.map(|it| scope.spawn(|| it.iter().try_for_each(read))));
            readers.into_iter().try_for_each(|it| it.join().expect("a read does not panic"))
        })
    }

    /// Writes an object durably and in one step.
    pub(crate) fn put(&self, object: &str, bytes: Bytes) -> Result<()> {
        if let Some(folder) = &self.folder {
            return folder.put(object, &bytes, fs::rename).map_err(self.failure(object));
        }
        self.upload(object, &bytes, PutMode::Overwrite).map_err(self.failure(object))
    }

    /// Replaces an object by fewer `bytes`, even if the place is full. Only its new length is certain.
    pub(crate) fn shrink(&self, object: &str, bytes: &'static [u8]) -> Result<()> {
        let Some(folder) = &self.folder else { return self.put(object, bytes.into()) };
        folder.shrink(object, bytes).map_err(self.failure(object))
    }

    /// Writes a pack of the backup of `snapshot`, in one step. It is durable after
    /// [`sync_packs`](Self::sync_packs).
    pub(crate) fn put_pack(&self, object: &str, bytes: Bytes, snapshot: &Snapshot) -> Result<()> {
        self.check_not_halted()?;
        let Some(folder) = &self.folder else { return self.put(object, bytes) };
        let put = folder.put_pack(object, &bytes, snapshot);
        self.ran_out.fetch_or(put.as_ref().is_err_and(is_full), Ordering::Relaxed);
        put.map_err(self.failure(object))
    }

    /// Shares the full backups' packs until the file is dropped, and waits for one that has them alone.
    /// `None` in a bucket, and where no lock can be had.
    pub(crate) fn share_full_packs(&self) -> Option<Box<dyn File>> {
        loop {
            match self.folder.as_ref()?.try_lock(Lock::Shared).ok()? {
                None => std::thread::sleep(LOCK_POLL),
                held => return held,
            }
        }
    }

    /// Has them alone until the file is dropped, if no full backup runs.
    pub(crate) fn take_full_packs(&self) -> Option<Box<dyn File>> {
        self.folder.as_ref()?.try_lock(Lock::Exclusive).ok()?
    }

    /// Fails if it is known to lack room for `bytes`.
    pub(crate) fn expect_room(&self, bytes: u64) -> Result<()> {
        let room = self.folder.as_ref().and_then(Folder::room).filter(|&room| room < bytes);
        room.map_or(Ok(()), |room| {
            self.ran_out.store(true, Ordering::Relaxed);
            let (need, room) = (bytes.div_ceil(1 << 20), room >> 20);
            Err(Error::Place(format!(
                "{self}: the backup needs at least {need} MiB of space, and there are {room} MiB left"
            )))
        })
    }

    /// Whether a pack has met a full volume since the last call.
    pub(crate) fn ran_out_of_room(&self) -> bool {
        self.ran_out.swap(false, Ordering::Relaxed)
    }

    /// Makes every pack durable, also those of a backup that was killed.
    pub(crate) fn sync_packs(&self) -> Result<()> {
        self.folder.iter().try_for_each(|it| it.sync(PACKS)).map_err(failure(&self.name))
    }

    /// Makes every record durable. One that is listed may be only in the cache, if the command that
    /// wrote it was killed before its sync.
    pub(crate) fn sync_records(&self) -> Result<()> {
        self.folder.iter().try_for_each(|it| it.sync(RECORDS)).map_err(failure(&self.name))
    }

    /// As [`put`](Self::put), but false if the name holds other bytes already.
    pub(crate) fn put_new(&self, object: &str, bytes: Bytes) -> Result<bool> {
        self.check_not_halted()?;
        if let Some(folder) = &self.folder {
            return match folder.put_new(object, &bytes) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    Ok(self.get(object)? == bytes)
                }
                put => put.map(|()| true).map_err(self.failure(object)),
            };
        }
        match self.upload(object, &bytes, PutMode::Create) {
            Ok(()) => Ok(true),
            // A put whose reply was lost is retried, and then meets itself.
            Err(object_store::Error::AlreadyExists { .. }) => Ok(self.get(object)? == bytes),
            Err(error) => Err(self.failure(object)(error)),
        }
    }

    /// Removes objects, if they are there. After a power loss they may be back.
    pub(crate) fn remove(&self, objects: Vec<String>) -> Result<()> {
        if let Some(folder) = &self.folder {
            // One at a time: on a disk that is told of freed blocks, each holds up the node's writes.
            let removed = objects.iter().try_for_each(|object| folder.remove(object));
            return removed.map_err(failure(&self.name));
        }
        let removed = self.request(async || {
            let paths = stream::iter(objects.clone()).map(|object| Ok(object.into())).boxed();
            let removing = self.objects.delete_stream(paths).map(|removed| match removed {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            removing.try_collect().await
        });
        removed.map_err(failure(&self.name))
    }

    /// Removes what killed puts left in a folder, for the objects in `dir` that are `abandoned`.
    pub(crate) fn remove_drafts(&self, dir: &str, abandoned: impl Fn(&str) -> bool) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        folder.remove_drafts(dir, abandoned).map_err(failure(&self.name))
    }

    fn failure<E: StdError + 'static>(&self, object: &str) -> impl FnOnce(E) -> Error {
        move |error| failure(&self.name_of(object))(error)
    }
}

/// The folder `all` must exist, so that a volume that is not mounted never looks like an empty one.
fn partition_name(all: &str, partition: u32) -> Result<String> {
    Place::check_spelling(all)?;
    if !is_url(all) {
        expect_folder(all)?;
    }
    Ok(format!("{}/{PARTITION}{partition}", all.trim_end_matches('/')))
}

fn expect_folder(path: &str) -> Result<()> {
    let why = || format!("no folder at {path}: check the path and that its volume is mounted");
    Path::new(path).is_dir().then_some(()).ok_or_else(|| Error::Invalid(why()))
}

/// Whether `text` is meant as a URL, and not as a folder's path. With a slash too few, a bucket's name
/// must not become a folder on the store's own disk.
pub fn is_url(text: &str) -> bool {
    text.contains("://") || text.to_ascii_lowercase().starts_with("s3:")
}

fn failure<E: StdError + 'static>(what: &str) -> impl FnOnce(E) -> Error {
    move |error| Error::Place(format!("{what}: {}", fault::described(&error)))
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}
