//! The nodes of a cluster, and which of them are missing.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use shardroot_types::Seq;

use crate::{Fleet, Result};

/// What the controller needs of the world, beyond calls to partitions.
#[expect(async_fn_in_trait, reason = "each user knows its own futures")]
pub trait Machines: Fleet {
    /// The nodes of each partition and of the catalogue, by a map that may be out of date.
    fn placements(&self) -> BTreeMap<u32, Vec<Node>>;

    /// The zones of the standby region, by the same map.
    fn standby_zones(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether an upgrade has yet to reach every node.
    fn is_mixed(&self) -> bool;

    /// What is at `addr`. `None` if it does not soon answer, or is of no use to this cluster.
    async fn probe(&self, addr: &str) -> Option<Probed>;

    /// Asks the `leader` of a partition to swap the node `old` for `new`. It is safe to repeat.
    async fn replace(&self, leader: &str, old: u64, new: Node) -> Result<()>;

    /// Takes an empty `partition` out of the map for good. It sealed nothing after `last`.
    async fn remove(&self, partition: u32, last: Seq) -> Result<()>;
}

/// A node of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// No other node ever has it.
    pub id: u64,
    /// `HOST:PORT`.
    pub addr: String,
    /// Where it stands.
    pub zone: String,
}

/// A node as its leader sees it.
#[derive(Clone, Debug)]
pub struct Member {
    /// Who it is.
    pub node: Node,
    /// Whether it counts toward quorums.
    pub votes: bool,
    /// Whether it is being replaced.
    pub is_leaving: bool,
    /// Whether it answers and keeps up.
    pub is_healthy: bool,
}

/// What a machine says of itself.
#[derive(Clone, Debug, Default)]
pub struct Probed {
    /// Its partition and its id. `None` if it is blank.
    pub seat: Option<(u32, u64)>,
    /// It runs an earlier release.
    pub is_old: bool,
    /// Its disk hangs or fails.
    pub has_a_bad_disk: bool,
    /// The size of its disk.
    pub disk_bytes: u64,
    /// The length of its log, and the bytes in use on its disk. One of them rises while it gets a copy.
    pub progress: [u64; 2],
    /// If it leads, its term and its members. A lone node has none.
    pub leads: Option<(u64, Vec<Member>)>,
}

/// A partition's nodes at one look.
#[derive(Default)]
pub(super) struct Crew {
    /// Its address, and the size of its disk.
    pub leader: Option<(String, u64)>,
    pub members: Vec<Member>,
    /// Those that neither answer on a sound disk nor have their leader's good word, and for how long.
    pub missing: Vec<(Node, Duration)>,
}

impl Crew {
    pub fn member(&self, id: u64) -> Option<&Member> {
        self.members.iter().find(|member| member.node.id == id)
    }

    /// Whether it has a leader, and no node that has to catch up. One may be missing.
    /// Nor is it being switched to another region, which would show as votes in the standby one.
    pub fn is_steady(&self, is_standby: impl Fn(&Node) -> bool) -> bool {
        let is_in_place = |it: &&Member| it.votes != is_standby(&it.node) && it.is_healthy;
        let sound = self.members.iter().filter(is_in_place).count();
        self.leader.is_some() && sound + self.missing.len() == self.members.len()
    }

    /// Looks again, `passed` after this look. A leader whose members are all well saves asking them.
    pub async fn next(
        &self,
        fleet: &impl Machines,
        (partition, mut nodes): (u32, Vec<Node>),
        passed: Duration,
    ) -> Self {
        let mut answers = BTreeMap::new();
        if let Some((addr, _)) = &self.leader {
            answers.insert(addr.clone(), fleet.probe(addr).await);
        }
        let mut crew = Self::led_by(partition, &answers);
        if crew.leader.is_none() || crew.members.iter().any(|member| !member.is_healthy) {
            let known = self.members.iter().chain(&crew.members).map(|member| &member.node);
            probe_all(fleet, Vec::from_iter(known.chain(&nodes)), &mut answers).await;
            crew = Self::led_by(partition, &answers);
        }
        if crew.leader.is_some() {
            let doubtful = crew.members.iter().filter(|member| !member.is_healthy);
            nodes = doubtful.map(|member| member.node.clone()).collect();
            probe_all(fleet, Vec::from_iter(&nodes), &mut answers).await;
        }
        for node in nodes {
            // A blank one takes its seat again by itself.
            if answers[&node.addr]
                .as_ref()
                .is_none_or(|it| it.seat.is_some_and(|(_, id)| id != node.id || it.has_a_bad_disk))
            {
                let before = self.missing.iter().find(|(earlier, _)| *earlier == node);
                crew.missing.push((node, before.map_or(Duration::ZERO, |it| it.1 + passed)));
            }
        }
        crew
    }

    fn led_by(partition: u32, answers: &BTreeMap<String, Option<Probed>>) -> Self {
        let leaders = answers.iter().filter_map(|(addr, answer)| {
            let Probed { seat, disk_bytes, leads, .. } = answer.clone()?;
            // A machine that has left may lead another partition by now.
            seat.filter(|seat| seat.0 == partition)?;
            let ((term, members), leader) = (leads?, Some((addr.clone(), disk_bytes)));
            Some((term, Self { leader, members, missing: Vec::new() }))
        });
        leaders.max_by_key(|(term, _)| *term).map(|(_, crew)| crew).unwrap_or_default()
    }
}

async fn probe_all(
    fleet: &impl Machines,
    mut nodes: Vec<&Node>,
    answers: &mut BTreeMap<String, Option<Probed>>,
) {
    nodes.retain(|node| !answers.contains_key(&node.addr));
    nodes.sort_by_key(|node| &node.addr);
    nodes.dedup_by_key(|node| &node.addr);
    let found = join_all(nodes.iter().map(|node| fleet.probe(&node.addr))).await;
    answers.extend(nodes.iter().map(|node| node.addr.clone()).zip(found));
}
