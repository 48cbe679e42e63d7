//! The map of partitions. Every node has a copy, and no copy is special.
//!
//! Each placement has one writer, its partition's leader, so copies merge placement by placement
//! and agree whatever order they meet in. A node keeps its copy on disk and only a digest in
//! memory, so its memory does not depend on the size of the fleet.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use prost::Message;
use shardroot_wire::pb::{self, ClusterMap, Placement};
use tokio::sync::watch;

use super::files;

/// Adds to `map` each of `others` that is later than what it has.
pub fn merge(map: &mut ClusterMap, others: impl IntoIterator<Item = Placement>) {
    let mut merged = BTreeMap::new();
    for placement in map.placements.drain(..).chain(others) {
        if merged.get(&placement.partition).is_none_or(|held| rank(&placement) > rank(held)) {
            merged.insert(placement.partition, placement);
        }
    }
    map.placements = merged.into_values().collect();
}

/// Finds a partition's placement.
pub fn placement(map: &ClusterMap, partition: u32) -> Option<&Placement> {
    map.placements.iter().find(|placement| placement.partition == partition)
}

/// Orders one partition's placements. Plans tie, so a node keeps the first that it hears of: that
/// is how two operators who want one number find out.
fn rank(placement: &Placement) -> (u64, u64, Vec<u64>) {
    let ids = placement.hosts.iter().map(|host| host.id).filter(|_| placement.version > 0);
    (placement.generation, placement.version, ids.collect())
}

/// Equal for two maps when neither has anything to learn from the other.
pub(super) fn digest(map: &ClusterMap) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for placement in &map.placements {
        let (generation, version, ids) = rank(placement);
        for word in [placement.partition.into(), generation, version].into_iter().chain(ids) {
            hasher.update(&word.to_le_bytes());
        }
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The map as clients see it: the partitions that exist, and their addresses.
pub(super) fn for_clients(map: ClusterMap) -> pb::PartitionMap {
    let version = map.placements.iter().map(|it| (it.generation << 20) + it.version).sum();
    let partition = |Placement { partition, generation, hosts, .. }| pb::Partition {
        id: partition,
        generation,
        members: hosts.into_iter().map(|it| pb::Member { addr: it.addr, zone: it.zone }).collect(),
    };
    pb::PartitionMap { version, partitions: map.placements.into_iter().map(partition).collect() }
}

/// A node's copy of the map.
pub(super) struct MapFile {
    path: PathBuf,
    writing: Mutex<()>,
    /// The digest of what the file holds.
    pub digest: watch::Sender<u64>,
}

impl MapFile {
    pub fn open(dir: &Path) -> Self {
        let digest = watch::Sender::default();
        let file = Self { path: dir.join("map"), writing: Mutex::default(), digest };
        file.load();
        file
    }

    /// The copy. One that cannot be read counts as empty, and gossip then fills it again.
    pub fn load(&self) -> ClusterMap {
        let read = files::read(&self.path).inspect_err(|error| {
            tracing::warn!("cannot read {}, so fetching it again: {error}", self.path.display());
        });
        let map = read.ok().flatten().unwrap_or_default();
        let now = digest(&map);
        self.digest.send_if_modified(|digest| std::mem::replace(digest, now) != now);
        map
    }

    /// Merges `other` into the copy, and gives the result. It writes only if there is news.
    pub fn absorb(&self, other: ClusterMap) -> io::Result<ClusterMap> {
        let _writing = self.writing.lock();
        let mut map = self.load();
        let before = map.encode_to_vec();
        if map.cluster != other.cluster {
            map = ClusterMap { cluster: other.cluster, placements: Vec::new() };
        }
        merge(&mut map, other.placements);
        if map.encode_to_vec() != before {
            files::write(&self.path, &map)?;
            self.digest.send_replace(digest(&map));
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(partition: u32, generation: u64, version: u64, id: u64) -> Placement {
        Placement { partition, generation, version, hosts: vec![pb::Host { id, ..<_>::default() }] }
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

    #[test]
    fn loading_a_large_copy_leaves_its_access_time_alone() {
        let dir = tempfile::tempdir().unwrap();
        let (file, path) = (MapFile::open(dir.path()), dir.path().join("map"));
        let map = file.absorb(merged((0..2000).map(|at| placed(at, 0, 1, 7)))).unwrap();
        let long_ago = std::fs::FileTimes::new().set_accessed(std::time::UNIX_EPOCH);
        std::fs::File::open(&path).unwrap().set_times(long_ago).unwrap();
        assert_eq!(file.load(), map);
        assert_eq!(path.metadata().unwrap().accessed().unwrap(), std::time::UNIX_EPOCH);
    }

    #[test]
    fn a_damaged_copy_is_filled_again() {
        let dir = tempfile::tempdir().unwrap();
        let map = merged([placed(0, 0, 1, 7)]);
        let file = MapFile::open(dir.path());
        file.absorb(map.clone()).unwrap();
        std::fs::write(dir.path().join("map"), [0; 40]).unwrap();
        assert_eq!(file.load(), ClusterMap::default());
        assert_ne!(*file.digest.borrow(), digest(&map));
        file.absorb(map.clone()).unwrap();
        assert_eq!(MapFile::open(dir.path()).load(), map);
    }
}
