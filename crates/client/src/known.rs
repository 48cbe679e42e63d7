//! What a client has learned of its cluster. Its forks and siblings share it.
//!
//! An address may pass to another cluster, so a node is believed only once it is shown to be of the
//! cluster that first served this client. A stranger's answer changes nothing here.

mod glimpses;
mod heritable;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeMap;
use shardroot_groups::{Position, Positions};
use shardroot_wire::pb;

use self::glimpses::Glimpses;
use self::heritable::Heritable;
use crate::search::serves;
use crate::{Error, Result, Seq};

#[derive(Default)]
pub(crate) struct Known {
    cluster: Heritable<Cluster>,
    /// The `revived` that each position's range first had.
    revivals: Heritable<RangeMap<u64, Seq>>,
    pub glimpses: Glimpses,
}

#[derive(Clone, Default)]
struct Cluster {
    /// 0 while no node has given one, as lone nodes do not.
    nonce: u64,
    /// Until a node has served, `nonce` only says whose `map` and `generations` these are.
    is_pinned: bool,
    map: Arc<pb::PartitionMap>,
    /// The nonce and digest of a node's map that `map` is at least as late as.
    merged: (u64, u64),
    /// The highest that was seen of each partition.
    generations: HashMap<u32, u64>,
    /// Each partition's members, as a node that serves it last named them.
    members: HashMap<u32, Vec<String>>,
    /// The id and epoch of each partition's store, by the same word.
    stores: HashMap<u32, (String, u64)>,
    /// The partition that was last heard from. Its members outlive the seeds.
    recent: u32,
    seen: HashMap<u32, Arc<Seen>>,
}

/// What has been seen of one partition's store.
#[derive(Default)]
pub(crate) struct Seen {
    /// The id and epoch of the store that first answered. Any other is an error.
    pub origin: OnceLock<(String, u64)>,
    /// The highest `seq` in any answer.
    seq: AtomicU64,
    /// The highest in one that a caller got. A stale read waits for no more: the standbys may never
    /// get the rest.
    shown: AtomicU64,
    /// The highest from a store that was first asked whether it had passed the one before.
    pub waypoint: Mutex<Option<pb::Waypoint>>,
    /// Set once the store was found without that `seq`. Later commits may hide that, and cannot undo it.
    rollback: OnceLock<Error>,
    /// Addresses worth asking, the likeliest leader first.
    pub addrs: Mutex<Vec<String>>,
}

/// Whose a node is.
#[derive(PartialEq)]
pub(crate) enum Kin {
    Ours,
    Stranger,
    /// One side has no nonce, so its map must tell: see [`Known::recognizes`].
    Unsure,
}

impl Known {
    /// A copy for a forked child, which must wait for none of its parent's locks.
    pub fn inherit(&self) -> Self {
        let mut cluster = self.cluster.inherit();
        for seen in cluster.seen.values_mut() {
            let (origin, rollback) = (seen.origin.clone(), seen.rollback.clone());
            // They only hasten a search. An unlock might have to wake a thread that is gone.
            let addrs = seen.addrs.try_lock().map(|it| MutexGuard::leak(it).clone());
            let addrs = addrs.unwrap_or_default().into();
            let waypoint = seen.waypoint.try_lock().and_then(|it| *MutexGuard::leak(it)).into();
            let [shown, seq] = [seen.shown(), seen.seq()].map(AtomicU64::new);
            *seen = Arc::new(Seen { origin, seq, shown, waypoint, rollback, addrs });
        }
        let (revivals, glimpses) =
            (Heritable::new(self.revivals.inherit()), self.glimpses.inherit());
        Self { cluster: Heritable::new(cluster), revivals, glimpses }
    }

    pub fn seen(&self, partition: u32) -> Arc<Seen> {
        let mut cluster = self.cluster.lock();
        if let Entry::Vacant(entry) = cluster.seen.entry(partition) {
            entry.insert(Arc::default());
            self.cluster.publish(&cluster);
        }
        cluster.seen[&partition].clone()
    }

    /// Notes that the range which serves `positions` was last `revived` then. Gives those that were
    /// first seen otherwise, and so may have lost commits.
    pub fn note_revival(&self, positions: &Positions, revived: Seq) -> Positions {
        let mut revivals = self.revivals.lock();
        let seen = || positions.intervals().flat_map(|it| revivals.overlapping(it));
        let lost: Positions = seen().filter(|it| *it.1 != revived).map(|it| it.0.clone()).collect();
        let new = positions.without(&seen().map(|it| it.0.clone()).collect());
        if !new.is_empty() {
            revivals.extend(new.intervals().map(|interval| (interval, revived)));
            self.revivals.publish(&revivals);
        }
        lost.common(positions)
    }

    /// The only `revived` under which this client uses `position`.
    pub fn revived(&self, position: Position) -> Seq {
        self.revivals.lock().get(&position.0).copied().unwrap_or(0)
    }

    /// Judges a node by what it says of itself, and learns from it if it is ours.
    pub fn meet(&self, info: &pb::NodeInfo) -> Kin {
        let mut cluster = self.cluster.lock();
        let kin = cluster.judge(info);
        if kin == Kin::Ours {
            self.learn(&mut cluster, info);
        }
        kin
    }

    /// Whether `map` has one of our nodes, other than its own, where we know it to be. If so, this
    /// learns from its node.
    pub fn recognizes(&self, info: &pb::NodeInfo, map: &pb::PartitionMap) -> bool {
        // It came by a call of its own, and the address may have led to another cluster by then.
        let mut listed = map.partitions.iter().flat_map(|it| &it.members);
        if !listed.any(|it| it.addr == info.addr || info.members.contains(&it.addr)) {
            return false;
        }
        let mut cluster = self.cluster.lock();
        let is_ours = map.partitions.iter().any(|partition| {
            let heard = cluster.members.get(&partition.id).cloned();
            let ours = heard.unwrap_or_else(|| mapped(&cluster.map, partition.id));
            partition.members.iter().any(|it| it.addr != info.addr && ours.contains(&it.addr))
        });
        if is_ours {
            self.learn(&mut cluster, info);
        }
        is_ours
    }

    fn learn(&self, cluster: &mut MutexGuard<'_, Cluster>, info: &pb::NodeInfo) {
        // Most answers are no news, and a copy has every partition.
        let facts = |it: &Cluster, of| {
            let partition = (it.members.get(of).cloned(), it.stores.get(of).cloned());
            (it.nonce, it.generations.get(of).copied(), partition)
        };
        let before = facts(cluster, &info.partition);
        cluster.learn(info);
        if facts(cluster, &info.partition) != before {
            self.cluster.publish(cluster);
        }
    }

    /// Keeps the later of each partition's placements, and gives the result.
    pub fn merge(&self, other: pb::PartitionMap) -> Arc<pb::PartitionMap> {
        let mut cluster = self.cluster.lock();
        other.partitions.iter().for_each(|it| cluster.note_generation(it.id, it.generation));
        let map = Arc::make_mut(&mut cluster.map);
        map.version = map.version.max(other.version);
        for new in other.partitions {
            match map.partitions.binary_search_by_key(&new.id, |held| held.id) {
                Ok(at) => {
                    let held = &mut map.partitions[at];
                    // A partition that is still being founded has no version, and its plan may change.
                    let version = if new.version == 0 { u64::MAX } else { new.version };
                    if (held.generation, held.version) <= (new.generation, version) {
                        *held = new;
                    }
                }
                Err(at) => map.partitions.insert(at, new),
            }
        }
        map.retired.extend(other.retired);
        map.partitions.retain(|partition| !map.retired.contains_key(&partition.id));
        self.cluster.publish(&cluster);
        cluster.map.clone()
    }

    /// Whether the map of the node that gave `info` has been merged.
    pub fn has_merged(&self, info: &pb::NodeInfo) -> bool {
        self.cluster.lock().merged == (info.cluster, info.map_digest)
    }

    pub fn note_merged(&self, info: &pb::NodeInfo) {
        self.cluster.lock().merged = (info.cluster, info.map_digest);
    }

    /// What tells the cluster from others, or 0 if no node has said.
    pub fn nonce(&self) -> u64 {
        self.cluster.lock().nonce
    }

    /// Whether any node has answered, so that the client's addresses are right.
    pub fn has_met_a_node(&self) -> bool {
        let cluster = self.cluster.lock();
        !(cluster.members.is_empty() && cluster.map.partitions.is_empty())
    }

    pub fn map(&self) -> Arc<pb::PartitionMap> {
        self.cluster.lock().map.clone()
    }

    /// The addresses that the map gives for `partition`.
    pub fn mapped(&self, partition: u32) -> Vec<String> {
        mapped(&self.map(), partition)
    }

    /// Nodes of an earlier generation than this must not answer for `partition`.
    pub fn generation(&self, partition: u32) -> u64 {
        self.cluster.lock().generations.get(&partition).copied().unwrap_or_default()
    }

    /// The members of the partition that was last heard from.
    pub fn recent(&self) -> Vec<String> {
        let cluster = self.cluster.lock();
        let members = cluster.members.get(&cluster.recent).into_iter().flatten();
        members.filter(|addr| !addr.is_empty()).cloned().collect()
    }

    /// A member of each of a few partitions that have been heard from, other than `but`.
    pub fn second_opinions(&self, but: u32) -> Vec<String> {
        let cluster = self.cluster.lock();
        let others = cluster.members.iter().filter(|it| *it.0 != but);
        others.filter_map(|it| it.1.iter().find(|addr| !addr.is_empty())).take(3).cloned().collect()
    }

    /// Whether `addr` is a node's own name, as a proxy's address is not.
    pub fn is_member(&self, addr: &String) -> bool {
        let cluster = self.cluster.lock();
        let mut mapped = cluster.map.partitions.iter().flat_map(|it| &it.members);
        cluster.members.values().any(|it| it.contains(addr)) || mapped.any(|it| it.addr == *addr)
    }
}

impl Cluster {
    fn judge(&self, info: &pb::NodeInfo) -> Kin {
        let is_blank = info.cluster == 0 && info.head.is_none() && info.members.is_empty();
        let store = self.stores.get(&info.partition);
        if !self.is_pinned || is_blank {
            Kin::Ours
        } else if self.nonce != 0 && info.cluster != 0 {
            if self.nonce == info.cluster { Kin::Ours } else { Kin::Stranger }
        } else if self.nonce != 0 && info.members.is_empty() {
            Kin::Stranger
        } else if store.is_some_and(|(id, epoch)| (id, *epoch) == (&info.store_id, info.epoch)) {
            Kin::Ours
        } else if self.members.is_empty() && self.seen.values().all(|it| it.origin.get().is_none())
        {
            // Only a lone node has answered, and it has yet to be used.
            Kin::Ours
        } else {
            Kin::Unsure
        }
    }

    fn learn(&mut self, info: &pb::NodeInfo) {
        if info.cluster != 0 {
            if self.nonce != 0 && self.nonce != info.cluster {
                debug_assert!(!self.is_pinned, "only a stranger has another nonce");
                (self.map, self.merged, self.generations, self.members) = Default::default();
            }
            self.nonce = info.cluster;
        }
        self.note_generation(info.partition, info.generation);
        // One that does not serve may be left over from a cluster that was restored elsewhere.
        if serves(info) && info.generation == self.generations[&info.partition] {
            self.is_pinned = true;
            self.stores.insert(info.partition, (info.store_id.clone(), info.epoch));
            if !info.members.is_empty() {
                self.recent = info.partition;
                self.members.insert(info.partition, info.members.clone());
            }
        }
    }

    fn note_generation(&mut self, partition: u32, generation: u64) {
        let known = self.generations.entry(partition).or_default();
        *known = generation.max(*known);
    }
}

fn mapped(map: &pb::PartitionMap, partition: u32) -> Vec<String> {
    let found = map.partitions.binary_search_by_key(&partition, |it| it.id).into_iter();
    found.flat_map(|at| &map.partitions[at].members).map(|member| member.addr.clone()).collect()
}

impl Seen {
    pub fn seq(&self) -> Seq {
        self.seq.load(Relaxed)
    }

    pub fn shown(&self) -> Seq {
        self.shown.load(Relaxed)
    }

    /// Notes the `seq` of an answer that a caller gets, or that reads rely on.
    pub fn saw(&self, seq: Seq) {
        self.overheard(seq);
        self.shown.fetch_max(seq, Relaxed);
    }

    /// The same for one that the client has asked for by itself.
    pub fn overheard(&self, seq: Seq) {
        self.seq.fetch_max(seq, Relaxed);
    }

    pub fn reach(&self, reached: Option<pb::Waypoint>) {
        let mut held = self.waypoint.lock();
        if reached.map(|it| it.seq) > held.map(|it| it.seq) {
            *held = reached;
        }
    }

    pub fn note_rollback(&self, error: Error) {
        self.rollback.get_or_init(|| error);
    }

    /// Fails for good once the store has been found rolled back.
    pub fn check(&self) -> Result<()> {
        self.rollback.get().cloned().map_or(Ok(()), Err)
    }
}

#[test]
fn a_stranger_is_not_recognized_by_the_map_of_one_of_ours() {
    let node = |store: &str, members: [&str; 2]| pb::NodeInfo {
        addr: members[0].into(),
        members: members.map(Into::into).into(),
        store_id: store.into(),
        role: pb::Role::Leader.into(),
        head: Some(<_>::default()),
        ..<_>::default()
    };
    let map = |members: [&str; 2]| {
        let members = members.map(|addr| pb::Member { addr: addr.into(), ..<_>::default() }).into();
        let partitions = vec![pb::Partition { members, ..<_>::default() }];
        pb::PartitionMap { partitions, ..<_>::default() }
    };
    let (known, ours) = (Known::default(), ["a", "b"]);
    assert!(known.meet(&node("ours", ours)) == Kin::Ours);
    let stranger = node("theirs", ["x", "y"]);
    assert!(known.meet(&stranger) == Kin::Unsure);
    assert!(!known.recognizes(&stranger, &map(ours)));
    assert_eq!(known.recent(), ours);
    assert!(known.recognizes(&node("restored", ["c", "b"]), &map(["c", "b"])));
}
