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
    /// The length of its leader's log.
    pub last_index: u64,
    /// By id, the members that answer, and lack their leader's good word.
    pub trails: BTreeMap<u64, Trail>,
}

/// A member that is so far behind its leader, or further, does not keep up.
const MOST_LAG: Duration = Duration::from_secs(10);

/// How a member follows that is always a moment behind, as on a slow disk or far away.
#[derive(Clone, Copy)]
pub(super) struct Trail {
    /// The length of its log at some look, and of its leader's.
    mark: [u64; 2],
    /// The time since then.
    waited: Duration,
    /// Whether it has lately reached such a mark in time.
    keeps_up: bool,
}

impl Trail {
    fn next(last: Option<&Self>, mark @ [own, _]: [u64; 2], passed: Duration) -> Self {
        let begin = |keeps_up| Self { mark, waited: Duration::ZERO, keeps_up };
        match last {
            None => begin(false),
            Some(last) if own > last.mark[0] && own >= last.mark[1] => {
                begin(last.waited < MOST_LAG)
            }
            Some(last) => {
                let waited = last.waited + passed;
                Self { waited, keeps_up: last.keeps_up && waited < MOST_LAG, ..*last }
            }
        }
    }
}

impl Crew {
    pub fn member(&self, id: u64) -> Option<&Member> {
        self.members.iter().find(|member| member.node.id == id)
    }

    /// Why it can give no range away for now. A source needs only a quorum, which its leader shows.
    /// A switch to another region shows as votes in the standby one.
    pub fn bar_to_giving(&self, is_standby: impl Fn(&Node) -> bool) -> Option<String> {
        let mut voters = self.members.iter().filter(|it| it.votes).peekable();
        let is_changing = !self.members.is_empty() && voters.peek().is_none();
        let why = if self.leader.is_none() {
            "it has no leader"
        } else if is_changing || voters.any(|it| is_standby(&it.node)) {
            "its voters are changing"
        } else {
            return None;
        };
        Some(why.into())
    }

    /// Why it can take no range for now. A source keeps its copy until every member here has the new one.
    pub fn bar_to_taking(&self, is_standby: impl Fn(&Node) -> bool) -> Option<String> {
        let bar = |Member { node, votes, is_healthy, .. }: &Member| {
            let keeps_up = *is_healthy || self.trails.get(&node.id).is_some_and(|it| it.keeps_up);
            let why = if self.missing.iter().any(|it| it.0 == *node) {
                "is missing"
            } else if !keeps_up {
                "does not keep up"
            } else if !votes && !is_standby(node) {
                "does not vote yet"
            } else {
                return None;
            };
            Some(format!("{} {why}", node.addr))
        };
        self.bar_to_giving(&is_standby).or_else(|| self.members.iter().find_map(bar))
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
            } else if let Some(Probed { progress: [own, _], .. }) = answers[&node.addr] {
                let trail = Trail::next(self.trails.get(&node.id), [own, crew.last_index], passed);
                crew.trails.insert(node.id, trail);
            }
        }
        crew
    }

    fn led_by(partition: u32, answers: &BTreeMap<String, Option<Probed>>) -> Self {
        let leaders = answers.iter().filter_map(|(addr, answer)| {
            let Probed { seat, disk_bytes, leads, progress: [last_index, _], .. } =
                answer.clone()?;
            // A machine that has left may lead another partition by now.
            seat.filter(|seat| seat.0 == partition)?;
            let ((term, members), leader) = (leads?, Some((addr.clone(), disk_bytes)));
            Some((term, Self { leader, members, last_index, ..Self::default() }))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader and two followers. The last lacks its leader's good word, and has these logs at looks
    /// that are a second apart, while its leader's grows by 100.
    fn with_laggard(logs: impl IntoIterator<Item = u64>) -> Crew {
        let member = |id: u64| {
            let node = Node { id, addr: id.to_string(), zone: String::new() };
            Member { node, votes: true, is_leaving: false, is_healthy: id < 2 }
        };
        let follow = |last: Option<Trail>, (look, own): (u64, u64)| {
            Some(Trail::next(last.as_ref(), [own, 1000 + 100 * look], Duration::from_secs(1)))
        };
        let trails = (0u64..).zip(logs).fold(None, follow).into_iter().map(|it| (2, it)).collect();
        let (leader, members) = (Some(("0".into(), 0)), (0..3).map(member).collect());
        Crew { leader, members, trails, ..Crew::default() }
    }

    #[test]
    fn no_laggard_stops_a_source_and_only_one_that_falls_behind_stops_a_target() {
        let bars = |crew: Crew| [crew.bar_to_giving(|_| false), crew.bar_to_taking(|_| false)];
        let (free, barred) = ([None, None], [None, Some("2 does not keep up".to_owned())]);
        assert_eq!(bars(with_laggard((0..30).map(|look| 800 + 100 * look))), free, "it is slow");
        assert_eq!(bars(with_laggard([900; 30])), barred, "its disk is full");
        assert_eq!(bars(with_laggard((0..30).map(|look| 800 + 100 * look.min(15)))), barred);
        assert_eq!(bars(with_laggard((0..30).map(|look| 10 * look))), barred, "it is far behind");
    }

    #[test]
    fn a_switch_of_regions_stops_both() {
        let crew = with_laggard([]);
        assert!(crew.bar_to_giving(|it| it.id == 0).is_some());
        assert!(crew.bar_to_taking(|it| it.id == 0).is_some_and(|it| it.contains("changing")));
    }
}
