//! Finding a node to send to.
//!
//! Each address is asked on its own schedule, so one that hangs delays none of the others. The
//! search starts with the likeliest, and widens only while that one does not settle it.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use shardroot_wire::pb::{self, Role};
use tokio::time::{Instant, sleep};

use crate::route::{Node, Route};
use crate::{Error, Result};

/// How long one address may keep the search waiting before it asks the next too.
const WIDEN_AFTER: Duration = Duration::from_millis(10);
/// How long to hold out for the preferred replica when another will do.
const PREFER_FOR: Duration = Duration::from_millis(50);
/// The pause before an address is asked again doubles from the first of these to the second. After
/// that it is a small share of the search's age, up to the third.
const POLL: [Duration; 3] =
    [Duration::from_millis(2), Duration::from_millis(16), Duration::from_millis(500)];
/// How often another partition's node is asked for its map again.
pub(crate) const MAP_POLL: Duration = Duration::from_secs(1);
/// How long no node may serve before the search turns to every address that it has heard of.
const LOST_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) enum Want {
    Leader {
        min_term: u64,
    },
    /// Any node that serves reads, and if possible the member whose turn it is.
    Replica {
        turn: usize,
    },
    /// Any node of the partition, in any state.
    Member,
}

impl Want {
    pub const LEADER: Self = Self::Leader { min_term: 0 };

    /// Whether a serving node is the best that this could get.
    pub fn prefers(self, info: &pb::NodeInfo) -> bool {
        match self {
            Want::Leader { min_term } => info.role() == Role::Leader && info.term >= min_term,
            Want::Replica { turn } => {
                info.members.is_empty() || info.members[turn % info.members.len()] == info.addr
            }
            Want::Member => true,
        }
    }
}

/// What an address answered, once it has been shown to be a node.
enum Found {
    Member(pb::NodeInfo),
    /// A node of another partition or generation, and where its map says that ours is.
    Stranger {
        members: Vec<String>,
        serves: bool,
    },
}

pub(crate) struct Search<'a> {
    route: &'a Route,
    want: Want,
    started: Instant,
    waiting: VecDeque<String>,
    /// When to turn to every known address. `None` once a serving node has answered.
    lost_at: Option<Instant>,
    asked: HashSet<String>,
    asking: FuturesUnordered<BoxFuture<'a, (String, Result<Found>)>>,
    /// A node that will do, and when to settle for it.
    fallback: Option<(Node, Instant)>,
}

impl<'a> Search<'a> {
    pub fn new(route: &'a Route, want: Want) -> Self {
        let (started, waiting) = (Instant::now(), route.candidates().into());
        let (asked, asking, fallback) = Default::default();
        let lost_at = Some(started + LOST_AFTER);
        Self { route, want, started, waiting, lost_at, asked, asking, fallback }
    }

    pub async fn run(mut self) -> Result<Node> {
        loop {
            if let Some((node, _)) = self.fallback.take_if(|(_, until)| *until <= Instant::now()) {
                return Ok(node);
            }
            self.widen();
            let more_to_do = !self.waiting.is_empty() || self.fallback.is_some();
            tokio::select! {
                Some((addr, found)) = self.asking.next() => {
                    if let Some(node) = self.weigh(addr, found)? {
                        return Ok(node);
                    }
                }
                () = sleep(WIDEN_AFTER), if more_to_do => {}
            }
        }
    }

    fn is_lost(&self) -> bool {
        self.lost_at.is_some_and(|at| at <= Instant::now())
    }

    fn widen(&mut self) {
        while let Some(addr) = self.waiting.pop_front() {
            if self.asked.insert(addr.clone()) {
                return self.ask(addr, Duration::ZERO);
            }
        }
        if self.is_lost() {
            let everyone = self.route.fleet.everyone();
            self.waiting.extend(everyone.into_iter().find(|addr| !self.asked.contains(addr)));
        }
    }

    fn ask(&mut self, addr: String, after: Duration) {
        let (route, lost) = (self.route, self.is_lost());
        self.asking.push(Box::pin(async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let found = visit(route, &addr, lost).await;
            (addr, found)
        }));
    }

    /// Takes `addr` if it is what we want, and otherwise plans to ask it again.
    fn weigh(&mut self, addr: String, found: Result<Found>) -> Result<Option<Node>> {
        let age = self.started.elapsed();
        let mut pause = (age / 32).clamp(age.clamp(POLL[0], POLL[1]), POLL[2]);
        match found {
            Err(Error::Unavailable(why)) => self.route.note_trouble(why),
            Err(error) => return Err(error),
            Ok(Found::Stranger { members, serves }) => {
                self.lost_at.take_if(|_| serves);
                self.try_next(members);
                pause = MAP_POLL;
            }
            Ok(Found::Member(info)) => {
                let node =
                    Node { channel: self.route.fleet.channel(&addr)?, addr: addr.clone(), info };
                if self.accepts(&node)? {
                    return Ok(Some(node));
                }
                if self.is_lost() {
                    self.try_next(self.route.fleet.members(self.route.partition));
                }
                self.try_next(node.info.members);
                self.try_next(vec![node.info.leader]);
            }
        }
        self.ask(addr, pause);
        Ok(None)
    }

    fn accepts(&mut self, node: &Node) -> Result<bool> {
        if !serves(&node.info) {
            let (role, detail) = (node.info.role().name(), &node.info.detail);
            self.route.note_trouble(format!("{} is {role} {detail}", node.addr).trim_end().into());
            return Ok(matches!(self.want, Want::Member));
        }
        self.lost_at = None;
        self.route.learn(node)?;
        if node.info.role() == Role::Follower && node.info.leader.is_empty() {
            self.route.note_trouble(format!("{} knows of no leader", node.addr));
        }
        if let Want::Replica { .. } = self.want {
            self.fallback.get_or_insert_with(|| (node.clone(), Instant::now() + PREFER_FOR));
        }
        Ok(self.want.prefers(&node.info))
    }

    fn try_next(&mut self, addrs: Vec<String>) {
        for addr in addrs.into_iter().rev() {
            if !addr.is_empty() && !self.asked.contains(&addr) {
                self.waiting.push_front(addr);
            }
        }
    }
}

pub(crate) fn serves(info: &pb::NodeInfo) -> bool {
    matches!(info.role(), Role::Leader | Role::Follower) && info.head.is_some()
}

async fn visit(route: &Route, addr: &str, lost: bool) -> Result<Found> {
    let (fleet, partition) = (&route.fleet, route.partition);
    let info = fleet.locate(addr).await?;
    if let Some(unnamed) = &route.unnamed {
        unnamed.check(fleet, addr, &info).await?;
    }
    if route.includes(&info) {
        // A node that was replaced knows only the members of its day, but it still keeps the map.
        if lost && !serves(&info) && fleet.map_is_older_than(MAP_POLL) {
            fleet.fetch_map(addr).await?;
        }
        return Ok(Found::Member(info));
    }
    let map = fleet.fetch_map(addr).await?;
    let members = fleet.members(partition);
    if info.partition == partition {
        route.note_trouble(format!("{addr} is left over from before the partition was recreated"));
        return Ok(Found::Stranger { members, serves: false });
    } else if members.is_empty() && serves(&info) {
        let last = map.partitions.iter().map(|found| found.id).max().unwrap_or(info.partition);
        return Err(Error::Invalid(format!(
            "there is no partition {partition}: the highest that {addr} knows of is {last}"
        )));
    }
    Ok(Found::Stranger { members, serves: serves(&info) })
}
