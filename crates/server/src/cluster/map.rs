//! A node's copy of the [map](shardroot_control::map). It is read once, and written when it changes.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use shardroot_control::generations;
pub use shardroot_control::map::*;
use shardroot_store::disk::{Disk, OsDisk};
use shardroot_wire::pb::ClusterMap;
use tokio::sync::watch;

use super::files;

const FILE: &str = "map";
/// A second copy, which is written first. Without it, the only node of partition 0 could
/// not tell a lost map from that of a cluster of one, and would let a live number be given out.
const SPARE: &str = "map.spare";

/// The copy in a node's directory, or an empty map if that has none that can be read.
pub fn saved_in(dir: &Path) -> ClusterMap {
    MapFile::open(Arc::new(OsDisk::new(dir)))
        .map(|file| Arc::unwrap_or_clone(file.load()))
        .unwrap_or_default()
}

/// A node's copy of the map.
pub(super) struct MapFile {
    disk: Arc<dyn Disk>,
    /// Held while the file is written. It says whether that lacks any of `held`.
    is_behind: Mutex<bool>,
    /// All that this node has heard. It is never locked while the disk works.
    held: Mutex<Arc<ClusterMap>>,
    /// The digest of that.
    pub digest: watch::Sender<u64>,
    /// Whether any of its placements has rivals. It spares each request a look at the map.
    has_rivals: AtomicBool,
    /// At the start a copy was damaged, and none was whole. They may have said anything.
    pub was_lost: bool,
}

impl MapFile {
    /// A damaged copy counts as empty, and gossip fills it again. One that cannot be read may be
    /// whole, and may say that this node must not serve, so that is an error unless the other is whole.
    pub fn open(disk: Arc<dyn Disk>) -> shardroot_store::Result<Self> {
        let failed = |name, error: io::Error| shardroot_store::Error::Io {
            file: disk.location().join(name),
            source: error.into(),
        };
        let mut is_damaged = false;
        let mut read = |name: &str| match files::read::<ClusterMap>(&*disk, Path::new(name)) {
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData && !files::is_unreadable(&error) =>
            {
                let file = disk.location().join(name);
                tracing::warn!("{} is damaged, so it is written or fetched again", file.display());
                is_damaged = true;
                Ok(None)
            }
            read => read,
        };
        let (map, is_whole) = match (read(FILE), read(SPARE)) {
            // The spare has the news if only the second write failed.
            (Ok(Some(map)), Ok(Some(spare))) if map.cluster == spare.cluster => {
                let (is_whole, mut map) = (map == spare, without_runaways(map));
                learn(&mut map, without_runaways(spare));
                (map, is_whole)
            }
            (Ok(Some(map)), _) => (map, false),
            (Ok(None), Ok(spare)) => (spare.unwrap_or_default(), false),
            (Err(error), Ok(Some(spare))) if files::is_unreadable(&error) => (spare, false),
            (Err(error), _) => return Err(failed(FILE, error)),
            (_, Err(error)) => return Err(failed(SPARE, error)),
        };
        let was_lost = is_damaged && map.placements.is_empty();
        let map = without_runaways(map);
        let is_behind = Mutex::new(!is_whole && !map.placements.is_empty());
        let digest = watch::Sender::new(digest(&map));
        let has_rivals = has_rivals(&map).into();
        Ok(Self { disk, is_behind, held: Mutex::new(map.into()), digest, has_rivals, was_lost })
    }

    /// Why `partition` may not serve, if it has been recreated twice.
    pub fn dispute(&self, partition: u32) -> Option<&'static str> {
        let find = || generations::dispute(placement(&self.held.lock(), partition)?);
        self.has_rivals.load(Ordering::Relaxed).then(find)?
    }

    /// Whether it [was lost](Self::was_lost), and no node has given it another yet.
    pub fn is_lost(&self) -> bool {
        self.was_lost && self.held.lock().placements.is_empty()
    }

    /// The copy. It does not wait for the disk, and costs the same in a cluster of any size.
    pub fn load(&self) -> Arc<ClusterMap> {
        self.held.lock().clone()
    }

    /// Merges `other` into the copy, and gives the result. It writes only if there is news. News
    /// that cannot be written still counts, since it may say that this node must not serve.
    pub fn absorb(&self, other: ClusterMap) -> io::Result<ClusterMap> {
        let (mut is_behind, other) = (self.is_behind.lock(), without_runaways(other));
        let mut map = ClusterMap::clone(&self.load());
        if map.cluster != other.cluster {
            map = ClusterMap { cluster: other.cluster.clone(), ..ClusterMap::default() };
        }
        learn(&mut map, other);
        if map != *self.load() {
            *is_behind = true;
            *self.held.lock() = Arc::new(map.clone());
            self.has_rivals.store(has_rivals(&map), Ordering::Relaxed);
        }
        let written = self.write_if(&mut is_behind);
        // After the write, so that a node which stops for this news still has it when it starts.
        let digest = digest(&map);
        self.digest.send_if_modified(|known| std::mem::replace(known, digest) != digest);
        written.map(|()| map)
    }

    /// Writes any news that the disk has refused.
    pub fn catch_up(&self) -> io::Result<()> {
        self.write_if(&mut self.is_behind.lock())
    }

    fn write_if(&self, is_behind: &mut bool) -> io::Result<()> {
        if *is_behind {
            let map = self.load();
            [SPARE, FILE]
                .iter()
                .try_for_each(|it| files::write(&*self.disk, Path::new(it), &*map))?;
            *is_behind = false;
        }
        Ok(())
    }
}

fn has_rivals(map: &ClusterMap) -> bool {
    map.placements.iter().any(|placement| !placement.rivals.is_empty())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use shardroot_wire::pb::{self, Placement};

    use super::*;

    fn placed(partition: u32, generation: u64, version: u64, id: u64) -> Placement {
        let hosts = vec![pb::Host { id, ..<_>::default() }];
        Placement { partition, generation, version, hosts, ..Placement::default() }
    }

    fn merged(placements: impl IntoIterator<Item = Placement>) -> ClusterMap {
        let mut map = ClusterMap::default();
        merge(&mut map, placements);
        map
    }

    fn open(dir: &Path) -> shardroot_store::Result<MapFile> {
        MapFile::open(Arc::new(OsDisk::new(dir)))
    }

    #[test]
    fn loading_a_large_copy_leaves_its_access_time_alone() {
        let dir = tempfile::tempdir().unwrap();
        let (file, path) = (open(dir.path()).unwrap(), dir.path().join(FILE));
        let map = file.absorb(merged((0..2000).map(|at| placed(at, 0, 1, 7)))).unwrap();
        let long_ago = fs::FileTimes::new().set_accessed(std::time::UNIX_EPOCH);
        fs::File::open(&path).unwrap().set_times(long_ago).unwrap();
        assert_eq!(*open(dir.path()).unwrap().load(), map);
        assert_eq!(path.metadata().unwrap().accessed().unwrap(), std::time::UNIX_EPOCH);
    }

    #[test]
    fn a_damaged_copy_is_filled_again() {
        let dir = tempfile::tempdir().unwrap();
        let map = merged([placed(0, 0, 1, 7)]);
        fs::write(dir.path().join(FILE), [0; 40]).unwrap();
        let file = open(dir.path()).unwrap();
        assert_eq!(*file.load(), ClusterMap::default());
        assert!(file.is_lost(), "it has no spare, and may have said that this node must not serve");
        assert_ne!(*file.digest.borrow(), digest(&map));
        file.absorb(map.clone()).unwrap();
        assert_eq!(*open(dir.path()).unwrap().load(), map);
    }

    #[test]
    fn a_copy_that_cannot_be_read_is_not_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        let (file, path) = (open(dir.path()).unwrap(), dir.path().join(FILE));
        file.absorb(merged([placed(0, 1, 1, 7)])).unwrap();
        // A link to itself cannot be opened, even by root.
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(FILE, &path)).unwrap();
        assert!(open(dir.path()).is_err());
        file.absorb(merged([placed(1, 0, 1, 8)])).unwrap();
        let kept = open(dir.path()).unwrap().load();
        assert_eq!(kept.placements, [placed(0, 1, 1, 7), placed(1, 0, 1, 8)]);
    }

    #[test]
    fn a_copy_whose_reads_fail_needs_its_spare() {
        let dir = tempfile::tempdir().unwrap();
        let map = open(dir.path()).unwrap().absorb(merged([placed(0, 1, 1, 7)])).unwrap();
        // Its first page gives EIO.
        let spoil = |name| {
            let path = dir.path().join(name);
            fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", path))
        };
        spoil(FILE).unwrap();
        assert_eq!(*open(dir.path()).unwrap().load(), map);
        spoil(SPARE).unwrap();
        assert!(open(dir.path()).is_err());
        fs::remove_file(dir.path().join(FILE)).unwrap();
        assert!(open(dir.path()).is_err(), "only the spare can say what the map was");
    }

    #[test]
    fn news_that_cannot_be_written_is_kept_and_written_later() {
        let dir = tempfile::tempdir().unwrap();
        let (file, draft) = (open(dir.path()).unwrap(), dir.path().join("map.draft"));
        let news = merged([placed(0, 1, 1, 7)]);
        fs::create_dir(&draft).unwrap();
        file.absorb(news.clone()).unwrap_err();
        assert_eq!((&*file.load(), *file.digest.borrow()), (&news, digest(&news)));
        fs::remove_dir(&draft).unwrap();
        file.catch_up().unwrap();
        assert_eq!(*open(dir.path()).unwrap().load(), news);
    }

    #[test]
    fn news_that_reached_only_the_spare_outlives_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let (file, path) = (open(dir.path()).unwrap(), dir.path().join(FILE));
        file.absorb(merged([placed(0, 0, 1, 7)])).unwrap();
        let old = fs::read(&path).unwrap();
        let news = file.absorb(merged([placed(0, 1, 1, 8)])).unwrap();
        let new = fs::read(&path).unwrap();
        fs::write(&path, old).unwrap();
        let file = open(dir.path()).unwrap();
        assert_eq!(*file.load(), news);
        file.catch_up().unwrap();
        assert_eq!(fs::read(&path).unwrap(), new);
    }

    #[test]
    fn a_version_that_could_never_be_corrected_is_not_kept() {
        let dir = tempfile::tempdir().unwrap();
        let (sound, runaway) = (merged([placed(0, 0, 2, 7)]), merged([placed(0, 0, u64::MAX, 8)]));
        files::write(&OsDisk::new(dir.path()), Path::new(FILE), &runaway).unwrap();
        let file = open(dir.path()).unwrap();
        assert_eq!(file.absorb(sound.clone()).unwrap(), sound);
        assert_eq!(file.absorb(runaway).unwrap(), sound);
    }

    #[test]
    fn news_is_not_written_into_a_directory_that_took_the_place_of_its_own() {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("store");
        fs::create_dir(&dir).unwrap();
        let file = open(&dir).unwrap();
        file.absorb(merged([placed(0, 0, 1, 7)])).unwrap();
        fs::rename(&dir, home.path().join("aside")).and_then(|()| fs::create_dir(&dir)).unwrap();
        file.absorb(merged([placed(1, 0, 1, 8)])).unwrap_err();
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}
