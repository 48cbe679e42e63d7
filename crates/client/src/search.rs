//! Finding a node to send to.
//!
//! Each address is asked on its own schedule, so one that hangs delays none of the others. The
//! search starts with the likeliest, and widens only while that one does not settle it. A member
//! that has answered is not polled: it holds the next call until it has something else to say.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use shardroot_wire::pb::{self, Role};
use tokio::time::{Instant, sleep};

use crate::fleet::Located;
use crate::route::{Node, Route, replaced};
use crate::{Error, Result};

/// How long one address may keep the search waiting before it asks the next too.
pub(crate) const WIDEN_AFTER: Duration = Duration::from_millis(10);
/// With so many yet to answer, it turns to no more of the cluster. All may only be slow, and each new
/// connection would make them slower.
pub(crate) const MOST_UNHEARD: usize = 12;
/// How long to hold out for the preferred replica when another will do.
const PREFER_FOR: Duration = Duration::from_millis(50);
/// How long to wait for a member to answer at its own address, when one has at another.
const DIRECT_FOR: Duration = Duration::from_millis(100);
/// The pause before an address is asked again doubles from the first of these to the second. After
/// that it is a small share of the search's age, up to the third.
const POLL: [Duration; 3] =
    [Duration::from_millis(2), Duration::from_millis(16), Duration::from_millis(500)];
/// How long a member may hold a call while some node serves. Until one does, it is [`LOST_AFTER`].
pub(crate) const HOLD: Duration = Duration::from_secs(5);
/// How often another partition's node is asked for its map again.
pub(crate) const MAP_POLL: Duration = Duration::from_secs(1);
/// How long a search goes by a map that seems not to have changed.
const MAP_TRUST: Duration = Duration::from_secs(5);
/// How long no node may serve before the search turns to every address that it has heard of.
const LOST_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Want {
    Leader {
        min_term: u64,
    },
    /// Any node that serves reads, and if possible the member whose turn it is.
    Replica {
        turn: usize,
    },
    /// The first to answer, of those that serve reads and lag by no more than this.
    Nearest {
        max_stale: Duration,
    },
    /// Any node of the partition, in any state.
    Member,
}

impl Want {
    pub const LEADER: Self = Self::Leader { min_term: 0 };

    /// What to look for once this has led to a node that refused.
    pub fn next(self) -> Self {
        match self {
            Want::Replica { turn } => Want::Replica { turn: turn + 1 },
            want => want,
        }
    }

    /// Whether a standby must not tie a client, which may be in an `epoch` already, to its own. One with
    /// no leader may have missed a recovery, so that counts only if it is to be read.
    fn passes_over(self, info: &pb::NodeInfo, epoch: Option<u64>) -> bool {
        let is_read = matches!(self, Want::Nearest { .. })
            && self.prefers(info)
            && epoch.is_none_or(|epoch| epoch <= info.epoch);
        info.role() == Role::Standby && info.leader.is_empty() && !is_read
    }

    /// Whether a serving node is the best that this could get.
    pub fn prefers(self, info: &pb::NodeInfo) -> bool {
        match self {
            Want::Leader { min_term } => info.role() == Role::Leader && info.term >= min_term,
            Want::Replica { turn } => {
                let near = info.members.len().saturating_sub(info.standbys as usize);
                near == 0 || info.members[turn % near] == info.addr
            }
            Want::Nearest { max_stale } => {
                info.role() != Role::Standby
                    || info.lag_ms.is_some_and(|lag| Duration::from_millis(lag) <= max_stale)
            }
            Want::Member => true,
        }
    }
}

/// What an address answered, once it has been shown to be a node.
enum Found {
    Member(pb::NodeInfo),
    /// A node of another partition or generation. Its map has been taken in.
    Elsewhere(pb::NodeInfo),
    Stranger(String),
}

pub(crate) struct Search<'a> {
    route: &'a Route,
    want: Want,
    is_named: bool,
    started: Instant,
    waiting: VecDeque<String>,
    /// When to turn to every known address. `None` once a serving node has answered.
    lost_at: Option<Instant>,
    asked: HashSet<String>,
    asking: FuturesUnordered<BoxFuture<'a, (String, Result<Found>)>>,
    /// Those of `asked` that have neither answered nor failed yet.
    unheard: HashSet<String>,
    /// A node that will do, and when to settle for it.
    fallback: Option<(Node, Instant)>,
    /// Why the partition seems to be gone, or never to have been. One node's word is not enough,
    /// so this ends the search only if all have been heard, and none has shown otherwise.
    doubt: Option<Error>,
    is_there: bool,
    /// A member has answered at its own address.
    is_direct: bool,
    /// A member will tell it of any new leader, so an address that fails need not be asked as often.
    is_held: bool,
}

impl<'a> Search<'a> {
    pub fn new(route: &'a Route, want: Want, is_named: bool) -> Self {
        let started = Instant::now();
        Self {
            route,
            want,
            is_named,
            started,
            waiting: route.candidates().into(),
            lost_at: Some(started + LOST_AFTER),
            asked: HashSet::new(),
            asking: FuturesUnordered::new(),
            unheard: HashSet::new(),
            fallback: None,
            doubt: None,
            is_there: false,
            is_direct: false,
            is_held: false,
        }
    }

    pub async fn run(mut self) -> Result<Node> {
        loop {
            if let Some((node, _)) = self.fallback.take_if(|(_, until)| *until <= Instant::now()) {
                return Ok(node);
            }
            if self.route.fleet.known.map().retired.contains_key(&self.route.partition) {
                return Err(Error::retired());
            }
            // The answer may name more machines.
            let names = &self.route.fleet.names;
            let awaits_name =
                self.unheard.iter().chain(self.waiting.front()).any(|it| !names.is_known(it));
            self.widen();
            if let Want::Nearest { .. } = self.want {
                self.ask_all_members();
            }
            if let Some(doubt) = self.doubt.take_if(|_| self.unheard.is_empty() && !self.is_there) {
                return Err(doubt);
            }
            let more_to_do = !self.waiting.is_empty() || self.fallback.is_some() || awaits_name;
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
        if self.waiting.is_empty() {
            self.try_next(self.route.fleet.seeds_aliases());
        }
        while let Some(addr) = self.waiting.pop_front() {
            if self.asked.insert(addr.clone()) {
                self.unheard.insert(addr.clone());
                return self.ask(addr, Duration::ZERO, None);
            }
        }
        if self.is_lost() && self.unheard.len() < MOST_UNHEARD {
            let everyone = self.route.fleet.everyone();
            self.waiting.extend(everyone.into_iter().find(|addr| !self.asked.contains(addr)));
        }
    }

    /// Asks them at the same moment, so that the nearest is the first to answer.
    fn ask_all_members(&mut self) {
        let named = self.route.seen.addrs.lock().clone();
        for addr in named.into_iter().chain(self.route.fleet.known.mapped(self.route.partition)) {
            if self.asked.insert(addr.clone()) {
                self.unheard.insert(addr.clone());
                self.ask(addr, Duration::ZERO, None);
            }
        }
    }

    fn ask(&mut self, addr: String, after: Duration, known: Option<pb::NodeInfo>) {
        let hold = known.as_ref().map(|_| if self.lost_at.is_some() { LOST_AFTER } else { HOLD });
        let hold_ms = hold.unwrap_or_default().as_millis() as u32;
        let request = pb::LocateRequest { known, hold_ms, ..Default::default() };
        let (route, is_named, lost) = (self.route, self.is_named, self.is_lost());
        self.asking.push(Box::pin(async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let found = visit(route, &addr, request, is_named, lost).await;
            (addr, found)
        }));
    }

    /// Takes `addr` if it is what we want, and otherwise plans to ask it again.
    fn weigh(&mut self, addr: String, found: Result<Found>) -> Result<Option<Node>> {
        let age = self.started.elapsed();
        let mut pause = (age / 32).clamp(age.clamp(POLL[0], POLL[1]), POLL[2]);
        let mut known = None;
        self.unheard.remove(&addr);
        match found {
            Err(Error::Unavailable(why)) => {
                self.route.note_trouble(why);
                if self.is_held {
                    pause = age.clamp(POLL[0], POLL[2]);
                }
            }
            Err(error) => return Err(error),
            Ok(Found::Stranger(what)) => {
                self.route.note_trouble(what.clone());
                if self.route.seen.addrs.lock().contains(&addr) {
                    self.doubt = Some(replaced(what));
                }
                pause = MAP_POLL;
            }
            Ok(Found::Elsewhere(info)) => {
                self.follow_map(&addr, info);
                pause = MAP_POLL;
            }
            Ok(Found::Member(info)) => {
                // A blank node says 0 too.
                self.is_there |= info.head.is_some() || !info.members.is_empty();
                let node = Node { line: self.route.fleet.line(&addr)?, addr: addr.clone(), info };
                if self.accepts(&node)? {
                    return Ok(Some(node));
                }
                if self.is_lost() {
                    self.try_next(self.route.fleet.known.mapped(self.route.partition));
                }
                self.is_held |= !node.info.members.is_empty();
                self.is_direct |= node.info.addr == addr || node.info.members.is_empty();
                if self.is_direct || !matches!(self.want, Want::Leader { .. }) {
                    (known, pause) = (Some(node.info.clone()), pause.min(POLL[1]));
                } else if age >= DIRECT_FOR {
                    // It may be a balancer, and the only way in. Its next connection leads elsewhere.
                    self.route.fleet.redial(&addr);
                }
                self.try_next(node.info.members);
                self.try_next(vec![node.info.leader]);
            }
        }
        self.ask(addr, pause, known);
        Ok(None)
    }

    /// Goes on from a node that is not of the partition, by the map.
    fn follow_map(&mut self, addr: &str, info: pb::NodeInfo) {
        let Route { fleet, partition, seen, .. } = self.route;
        let members = fleet.known.mapped(*partition);
        if info.partition == *partition {
            let why = format!("{addr} is left over from before the partition was recreated");
            self.route.note_trouble(why);
        } else if serves(&info) {
            self.lost_at = None;
            if members.is_empty() && seen.origin.get().is_none() {
                let last = fleet.known.map().partitions.last().map_or(info.partition, |it| it.id);
                let why = format!(
                    "there is no partition {partition}: the highest that {addr} knows of is {last}"
                );
                self.route.note_trouble(why.clone());
                self.doubt = Some(Error::Invalid(why));
                // Its map may be out of date.
                self.waiting.extend(info.members);
            }
        }
        self.doubt.take_if(|doubt| matches!(doubt, Error::Invalid(_)) && !members.is_empty());
        self.try_next(members);
    }

    fn accepts(&mut self, node: &Node) -> Result<bool> {
        if !serves(&node.info) {
            let (role, detail) = (node.info.role().name(), &node.info.detail);
            // A machine that was replaced and wiped is not why its partition is slow.
            if !node.info.members.is_empty() || self.may_be_member(&node.addr) {
                self.route
                    .note_trouble(format!("{} is {role} {detail}", node.addr).trim_end().into());
            }
            return Ok(matches!(self.want, Want::Member));
        }
        self.lost_at = None;
        if self.want.passes_over(&node.info, self.route.seen.origin.get().map(|it| it.1)) {
            self.route.note_trouble(format!("{} stands by, and knows of no leader", node.addr));
            return Ok(matches!(self.want, Want::Member));
        }
        self.route.learn(node)?;
        if node.info.role() == Role::Follower && node.info.leader.is_empty() {
            self.route.note_trouble(format!("{} knows of no leader", node.addr));
        }
        let is_preferred = self.want.prefers(&node.info);
        let wait = match self.want {
            Want::Replica { .. } if node.info.role() != Role::Standby => PREFER_FOR,
            // Those that it has only just named get as long as it took.
            Want::Nearest { .. }
                if is_preferred && !node.info.members.iter().all(|it| self.asked.contains(it)) =>
            {
                self.started.elapsed()
            }
            _ => return Ok(is_preferred),
        };
        self.fallback.get_or_insert_with(|| (node.clone(), Instant::now() + wait));
        Ok(is_preferred && matches!(self.want, Want::Replica { .. }))
    }

    fn may_be_member(&self, addr: &String) -> bool {
        let members = self.route.seen.addrs.lock();
        members.is_empty() || members.contains(addr)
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
    info.role().serves() && info.head.is_some()
}

async fn visit(
    route: &Route,
    addr: &str,
    request: pb::LocateRequest,
    is_named: bool,
    lost: bool,
) -> Result<Found> {
    let fleet = &route.fleet;
    let info = match fleet.identify(addr, request).await? {
        Located::Ours(info) => info,
        Located::Stranger(what) => return Ok(Found::Stranger(what)),
    };
    if !is_named {
        fleet.unnamed.check(fleet, addr, &info).await?;
    }
    if route.includes(&info) {
        // A node that was replaced knows only the members of its day, but it still keeps the map.
        if lost && !serves(&info) && fleet.map_is_older_than(MAP_POLL) {
            fleet.fetch_map(addr).await?;
        }
        return Ok(Found::Member(info));
    }
    // Behind a balancer, that map may have come from another node than its digest did.
    let will_do =
        || !fleet.map_is_older_than(MAP_TRUST) && !fleet.known.mapped(route.partition).is_empty();
    fleet.catch_up_with(addr, &info, will_do).await?;
    Ok(Found::Elsewhere(info))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_with_no_leader_ties_only_a_client_that_reads_it() {
        let role = Role::Standby.into();
        let lost = pb::NodeInfo { role, lag_ms: Some(5000), epoch: 3, ..<_>::default() };
        let [strict, lax] = [1, 9].map(|it| Want::Nearest { max_stale: Duration::from_secs(it) });
        for want in [Want::LEADER, Want::Replica { turn: 0 }, Want::Member, strict] {
            assert!(want.passes_over(&lost, None));
        }
        assert_eq!(
            [None, Some(3), Some(4)].map(|it| lax.passes_over(&lost, it)),
            [false, false, true]
        );
        assert!(!Want::LEADER.passes_over(&pb::NodeInfo { leader: "db1".into(), ..lost }, None));
    }
}
