//! The map of partitions. Every node has a copy, and no copy is special.
//!
//! Each placement has one writer, its partition's leader, so copies merge placement by placement
//! and agree whatever order they meet in. A node reads its copy once, and writes it when it changes.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use shardroot_replication::Sides;
use shardroot_store::Level;
use shardroot_store::disk::{Disk, OsDisk};
use shardroot_wire::pb::{self, ClusterMap, Placement};
use tokio::sync::watch;

use super::{files, generations};
use crate::level4;

const FILE: &str = "map";
/// A second copy, which is written first. Without it, the only node of partition 0 could
/// not tell a lost map from that of a cluster of one, and would let a live number be given out.
const SPARE: &str = "map.spare";

/// The catalogue's number among the placements. Clients never see it.
pub use shardroot_groups::CATALOGUE;

/// What messages call a partition.
pub fn name(partition: u32) -> String {
    if partition == CATALOGUE { "the catalogue".into() } else { format!("partition {partition}") }
}

/// The placements but the catalogue's.
pub fn partitions(map: &ClusterMap) -> &[Placement] {
    &map.placements[..map.placements.partition_point(|it| it.partition < CATALOGUE)]
}

/// The partitions that have not been retired. The first judges new numbers.
pub fn live(map: &ClusterMap) -> impl Iterator<Item = &Placement> {
    partitions(map).iter().filter(|placement| placement.retired.is_none())
}

/// The placements whose nodes can vouch that `partition` has been created: those that a rerun of its
/// command is sure to ask.
pub fn witnesses(map: &ClusterMap, partition: u32) -> impl Iterator<Item = &Placement> {
    let first = live(map).next().map_or(partition, |first| first.partition);
    let others = map.placements.iter().filter(move |it| it.partition != partition);
    others.filter(move |it| partition == first || it.partition == first)
}

/// What stays of a partition that held no group after `last`, so that its number is never used again.
pub fn retired(partition: u32, generation: u64, last: u64) -> Placement {
    Placement { partition, generation, version: 1, retired: Some(last), ..Placement::default() }
}

/// Adds to `map` all that is news in `other`, which is a copy of the same cluster's.
pub fn learn(map: &mut ClusterMap, other: ClusterMap) {
    // The lowest level is left out, as release 0.5.0 does.
    if other.level() > map.level() {
        map.level = other.level().number();
    }
    merge(map, other.placements);
}

/// Adds to `map` each of `others` that is later than what it has.
pub fn merge(map: &mut ClusterMap, others: impl IntoIterator<Item = Placement>) {
    let mut merged = BTreeMap::new();
    for placement in map.placements.drain(..).chain(others) {
        let kept = match merged.remove(&placement.partition) {
            Some(held) => later(held, placement),
            None => placement,
        };
        merged.insert(kept.partition, kept);
    }
    map.placements = merged.into_values().collect();
}

/// The one of two placements that stands, with what both know of the partition's histories.
fn later(held: Placement, placement: Placement) -> Placement {
    let is_later = match held.hosts == placement.hosts {
        true => (rank(&placement), progress(&placement)) > (rank(&held), progress(&held)),
        false => rank(&placement) > rank(&held),
    };
    let (high, low) = if is_later { (placement, held) } else { (held, placement) };
    let (succeeds, rivals) = generations::meet(&high, &low);
    if high.generation != low.generation {
        return Placement { rivals, ..high };
    }
    let sides = sides_of([&high, &low]).encode();
    Placement { sides, succeeds, rivals, ..level4::recoveries::rank_by_clocks(high, low) }
}

/// The histories that none of `placements` knows a recovery to have ended.
pub(crate) fn sides_of<'a>(placements: impl IntoIterator<Item = &'a Placement>) -> Sides {
    let mut sides = Sides::default();
    placements.into_iter().for_each(|placement| sides.merge(Sides::decode(&placement.sides)));
    sides
}

/// Whether nodes that have heard of these encoded sides know, between them, of two that stand.
pub fn are_disputed<'a>(heard: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut sides = Sides::default();
    heard.for_each(|bytes| sides.merge(Sides::decode(bytes)));
    sides.are_disputed()
}

/// The lowest era that may serve. After a dispute only a new recovery reaches it.
fn open_era(placement: &Placement) -> u64 {
    sides_of([placement]).open_era().max(level4::recoveries::open_era(placement))
}

/// The placements of `partition` in two maps, if those are of one cluster.
pub(crate) fn in_both([a, b]: [&ClusterMap; 2], partition: u32) -> Option<[&Placement; 2]> {
    Some([placement(a, partition)?, placement(b, partition)?]).filter(|_| a.cluster == b.cluster)
}

/// Whether `partition` has gone on without the nodes of a generation and era.
pub(crate) fn is_over(map: &ClusterMap, partition: u32, own: (u64, u64)) -> bool {
    placement(map, partition).is_some_and(|it| {
        (it.generation, open_era(it)) > own
            || generations::rivals(it).next().is_some()
            || (it.generation == own.0 && it.abandoned.contains(&own.1))
    })
}

/// Finds a partition's placement.
pub fn placement(map: &ClusterMap, partition: u32) -> Option<&Placement> {
    map.placements.iter().find(|placement| placement.partition == partition)
}

/// The copy in a node's directory, or an empty map if that has none that can be read.
pub fn saved_in(dir: &Path) -> ClusterMap {
    MapFile::open(Arc::new(OsDisk::new(dir))).map(|file| file.load()).unwrap_or_default()
}

/// Finds the node in `seat`.
pub(super) fn host<'a>(map: &'a ClusterMap, seat: &pb::Seat) -> Option<&'a pb::Host> {
    placement(map, seat.partition)?.hosts.iter().find(|host| host.id == seat.id)
}

/// Orders one partition's placements. Plans tie, so a node keeps the first that it hears of: that
/// is how two operators who want one number find out.
fn rank(placement: &Placement) -> (u64, u64, u64, bool, Vec<u64>) {
    let ids = placement.hosts.iter().map(|host| host.id).filter(|_| placement.version > 0);
    let is_settled = !placement.unwitnessed || placement.version == 0;
    (placement.generation, placement.era, placement.version, is_settled, ids.collect())
}

/// Orders the copies of one placement. A later run of its command may have seen a store with more
/// commits, or have ended. Commands hand that on, and gossip need not.
fn progress(placement: &Placement) -> u64 {
    let ended = if placement.version > 0 { u64::MAX } else { 0 };
    placement.intent.map_or(ended, |intent| intent.seq)
}

/// Equal for two maps when neither has anything to learn from the other.
pub(crate) fn digest(map: &ClusterMap) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for placement in &map.placements {
        let (generation, era, version, is_settled, mut rest) = rank(placement);
        rest.extend((era > 0).then_some(era));
        rest.extend((!is_settled).then_some(0));
        rest.extend(placement.abandoned.iter().chain(&placement.succeeds).chain(&placement.rivals));
        rest.extend((!placement.rivals.is_empty()).then_some(placement.rivals.len() as u64));
        rest.extend((placement.rival > 0).then_some(placement.rival));
        for word in [placement.partition.into(), generation, version].into_iter().chain(rest) {
            hasher.update(&word.to_le_bytes());
        }
        hasher.update(&placement.sides);
    }
    if map.level() > Level::FOUR {
        hasher.update(&map.level.to_le_bytes());
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The map as clients see it: the partitions that exist, and their addresses.
pub(super) fn for_clients(mut map: ClusterMap) -> pb::PartitionMap {
    map.placements.truncate(partitions(&map).len());
    let version = map.placements.iter().map(|it| (it.generation << 20) + it.version).sum();
    let partition = |Placement { partition, generation, version, hosts, .. }| pb::Partition {
        id: partition,
        generation,
        version,
        members: hosts
            .into_iter()
            .map(|it| pb::Member {
                zone: it.given_zone().unwrap_or_default().into(),
                addr: it.addr,
            })
            .collect(),
    };
    let retired =
        map.placements.iter().filter_map(|it| Some((it.partition, it.retired?))).collect();
    map.placements.retain(|placement| placement.retired.is_none());
    let partitions = map.placements.into_iter().map(partition).collect();
    pb::PartitionMap { version, partitions, retired }
}

/// A node's copy of the map.
pub(super) struct MapFile {
    disk: Arc<dyn Disk>,
    /// Held while the file is written. It says whether that lacks any of `held`.
    is_behind: Mutex<bool>,
    /// All that this node has heard. It is never locked while the disk works.
    held: Mutex<ClusterMap>,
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
        Ok(Self { disk, is_behind, held: Mutex::new(map), digest, has_rivals, was_lost })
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

    /// The copy. It does not wait for the disk.
    pub fn load(&self) -> ClusterMap {
        self.held.lock().clone()
    }

    /// Merges `other` into the copy, and gives the result. It writes only if there is news. News
    /// that cannot be written still counts, since it may say that this node must not serve.
    pub fn absorb(&self, other: ClusterMap) -> io::Result<ClusterMap> {
        let (mut is_behind, other) = (self.is_behind.lock(), without_runaways(other));
        let mut map = self.load();
        if map.cluster != other.cluster {
            map = ClusterMap { cluster: other.cluster.clone(), ..ClusterMap::default() };
        }
        learn(&mut map, other);
        if map != *self.held.lock() {
            *is_behind = true;
            self.held.lock().clone_from(&map);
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
                .try_for_each(|it| files::write(&*self.disk, Path::new(it), &map))?;
            *is_behind = false;
        }
        Ok(())
    }
}

fn has_rivals(map: &ClusterMap) -> bool {
    map.placements.iter().any(|placement| !placement.rivals.is_empty())
}

/// Drops the placements whose versions no partition can have reached, and no leader could pass.
fn without_runaways(mut map: ClusterMap) -> ClusterMap {
    map.placements.retain(|placement| placement.version <= u32::MAX.into());
    map
}

#[cfg(test)]
mod tests {
    use std::fs;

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

    #[test]
    fn copies_agree_whatever_order_they_meet_in() {
        let mut all = [
            placed(1, 0, 9, 1),
            placed(0, 0, 0, 2),
            placed(1, 1, 0, 3),
            placed(0, 0, 2, 4),
            placed(0, 0, 2, 5),
        ];
        for _ in 0..all.len() {
            all.rotate_left(1);
            assert_eq!(merged(all.clone()).placements, [placed(0, 0, 2, 5), placed(1, 1, 0, 3)]);
        }
    }

    #[test]
    fn the_first_plan_for_a_number_stands_and_causes_no_gossip() {
        let (first, second) = (placed(4, 0, 0, 1), placed(4, 0, 0, 2));
        assert_eq!(merged([first.clone(), second.clone()]), merged([first.clone()]));
        assert_eq!(digest(&merged([first])), digest(&merged([second])));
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
        assert_eq!(open(dir.path()).unwrap().load(), map);
        assert_eq!(path.metadata().unwrap().accessed().unwrap(), std::time::UNIX_EPOCH);
    }

    #[test]
    fn a_damaged_copy_is_filled_again() {
        let dir = tempfile::tempdir().unwrap();
        let map = merged([placed(0, 0, 1, 7)]);
        fs::write(dir.path().join(FILE), [0; 40]).unwrap();
        let file = open(dir.path()).unwrap();
        assert_eq!(file.load(), ClusterMap::default());
        assert!(file.is_lost(), "it has no spare, and may have said that this node must not serve");
        assert_ne!(*file.digest.borrow(), digest(&map));
        file.absorb(map.clone()).unwrap();
        assert_eq!(open(dir.path()).unwrap().load(), map);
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
        assert_eq!(open(dir.path()).unwrap().load(), map);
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
        assert_eq!((file.load(), *file.digest.borrow()), (news.clone(), digest(&news)));
        fs::remove_dir(&draft).unwrap();
        file.catch_up().unwrap();
        assert_eq!(open(dir.path()).unwrap().load(), news);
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
        assert_eq!(file.load(), news);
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
