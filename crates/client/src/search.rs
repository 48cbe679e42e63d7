//! Finding a node to send to.
//!
//! Each address is asked on its own schedule, so one that hangs delays none of the others. The
//! search starts with the likeliest member, and widens only while that one does not settle it. A
//! member that has answered is not polled: it holds the next call until it has something else to say.
//!
//! Only while no member names a leader does it go on to the [entrances](Entrances).

mod entrances;

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use shardroot_wire::pb::{self, Role};
use tokio::time::sleep;

use self::entrances::Entrances;
use crate::budget::Why;
use crate::fleet::{Fleet, Located};
use crate::pace::{Awake, SUSPECT_AFTER, within};
use crate::route::{Node, Route, replaced};
use crate::{Error, Result};

/// The longest that it goes without a look at what others have learned.
const TICK: Duration = Duration::from_millis(100);
/// How long a member that waits for a leader is the only one asked. The others have been dialled by
/// the time that one is elected.
const ONE_MEMBER_FOR: Duration = Duration::from_millis(100);
/// How long to hold out for the preferred replica when another will do.
const PREFER_FOR: Duration = Duration::from_millis(50);
/// The same for a copy that follows, when a nearer one may not. It may be in another region.
const LAGGARD_AFTER: Duration = Duration::from_millis(500);
/// How long to wait for a member to answer at its own address, when one has at another.
const DIRECT_FOR: Duration = Duration::from_millis(100);
/// The pause before an address is asked again doubles from the first of these to the second. After
/// that it is a small share of the search's age, up to the third.
const POLL: [Duration; 3] =
    [Duration::from_millis(2), Duration::from_millis(16), Duration::from_millis(500)];
/// How long a connection that has long been idle may take over its first answer.
const DORMANT_FOR: Duration = Duration::from_millis(700);
/// How long a member may hold a call while some node serves. Until one does, it is [`LOST_AFTER`].
pub(crate) const HOLD: Duration = Duration::from_secs(5);
/// How often another partition's node is asked for its map again.
pub(crate) const MAP_POLL: Duration = Duration::from_secs(1);
/// How long a search goes by a map that seems not to have changed.
const MAP_TRUST: Duration = Duration::from_secs(5);
/// How long an election may take. It is also how long no node may serve before the search turns to
/// every address that the client has heard of.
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

    /// The member to ask next, by what another has said.
    fn likeliest(self, info: &pb::NodeInfo) -> Option<&String> {
        match self {
            Want::Leader { min_term } if info.term < min_term => None,
            Want::Replica { turn } => {
                let near = info.members.len().saturating_sub(info.standbys as usize);
                info.members.get(turn.checked_rem(near)?)
            }
            _ => Some(&info.leader).filter(|addr| !addr.is_empty()),
        }
    }

    /// Whether a serving node is the best that this could get.
    pub fn prefers(self, info: &pb::NodeInfo) -> bool {
        match self {
            Want::Leader { min_term } => info.role() == Role::Leader && info.term >= min_term,
            Want::Replica { .. } => self.likeliest(info).is_none_or(|addr| *addr == info.addr),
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

/// Its times count from its start, and leave out any in which the process stood still.
pub(crate) struct Search<'a> {
    route: &'a Route,
    want: Want,
    is_named: bool,
    /// The leader whose successor it looks for. That may only be overloaded, so it is asked last.
    silent: Option<String>,
    clock: Awake,
    /// Members that have yet to be asked.
    waiting: VecDeque<String>,
    entrances: Entrances,
    /// Each has one question in `asking`, or rests among the entrances.
    asked: HashSet<String>,
    asking: FuturesUnordered<BoxFuture<'a, (String, Result<Found>)>>,
    /// Those of `asked` that have neither answered nor failed yet.
    unheard: HashSet<String>,
    /// When the last of those was asked, unless it was known to fail.
    widened: Option<Duration>,
    /// When the last member was.
    member_asked: Duration,
    /// The nodes that served by their last word.
    serving: HashSet<String>,
    /// The members among them that answered at their own addresses, and knew a leader.
    led: HashSet<String>,
    /// When the last node left `serving`, and when a member last gave reason to wait for an election.
    served: Duration,
    followed: Option<Duration>,
    /// A node that will do, and when to settle for it.
    fallback: Option<(Node, Duration)>,
    /// The same for the nearest of the [laggards](crate::laggards).
    laggard: Option<(Node, Duration)>,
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
        Self {
            route,
            want,
            is_named,
            silent: None,
            clock: Awake::new(),
            waiting: route.members().into(),
            entrances: Entrances::default(),
            asked: HashSet::new(),
            asking: FuturesUnordered::new(),
            unheard: HashSet::new(),
            widened: None,
            member_asked: Duration::ZERO,
            serving: HashSet::new(),
            led: HashSet::new(),
            served: Duration::ZERO,
            followed: None,
            fallback: None,
            laggard: None,
            doubt: None,
            is_there: false,
            is_direct: false,
            is_held: false,
        }
    }

    /// One for whoever leads after the leader that has gone `silent`.
    pub fn for_successor(route: &'a Route, silent: Node) -> Self {
        let Node { addr: silent, info, .. } = silent;
        let mut search = Self::new(route, Want::Leader { min_term: info.term + 1 }, true);
        search.waiting.retain(|addr| *addr != silent);
        search.waiting.push_back(silent.clone());
        // If that was reached through a tunnel, the members' own addresses may lead nowhere.
        let followed = (info.addr == silent).then_some(Duration::ZERO);
        Self { silent: Some(silent), followed, ..search }
    }

    pub async fn run(mut self) -> Result<Node> {
        loop {
            let age = self.clock.age();
            let is_due = |(_, until): &mut (Node, Duration)| *until <= age;
            let due = self.fallback.take_if(is_due);
            if let Some((node, _)) = due.or_else(|| self.laggard.take_if(is_due)) {
                return Ok(node);
            }
            if self.route.fleet.known.map().retired.contains_key(&self.route.partition) {
                return Err(Error::retired());
            }
            let due = self.widen();
            if let Want::Nearest { .. } = self.want {
                // They are asked at the same moment, so that the nearest is the first to answer.
                self.route.members().into_iter().for_each(|addr| self.ask_once(addr, Why::Needed));
            }
            let has_heard_all = self.unheard.is_empty() && due.is_none();
            if let Some(doubt) = self.doubt.take_if(|_| has_heard_all && !self.is_there) {
                return Err(doubt);
            }
            self.look_further();
            let settling = self.fallback.iter().chain(&self.laggard).map(|it| it.1);
            let due = due.into_iter().chain(settling).min();
            let heard = tokio::select! {
                biased;
                Some(heard) = self.asking.next() => Some(heard),
                () = sleep(due.map_or(TICK, |due| TICK.min(due.saturating_sub(age)))) => None,
            };
            self.clock.advance(TICK);
            if let Some((addr, found)) = heard
                && let Some(node) = self.weigh(addr, found)?
            {
                return Ok(node);
            }
        }
    }

    fn is_lost(&self) -> bool {
        self.serving.is_empty() && self.clock.age() >= self.served + LOST_AFTER
    }

    /// Asks the members and the entrances whose turn has come. Says when the next one's will.
    fn widen(&mut self) -> Option<Duration> {
        loop {
            self.waiting.retain(|addr| !self.asked.contains(addr));
            let (addr, due, why) = match self.waiting.front() {
                Some(member) => self.plan_member(member),
                None => self.plan_entrance()?,
            };
            if due > self.clock.age() {
                return Some(due);
            }
            if self.waiting.pop_front().is_none() {
                self.entrances.enter(&addr);
            }
            self.ask_once(addr, why);
        }
    }

    fn after_last(&self, wait: Duration) -> Duration {
        self.widened.map_or(Duration::ZERO, |at| at + wait)
    }

    fn plan_member(&self, addr: &str) -> (String, Duration, Why) {
        let wait = self.route.fleet.pace.widen_after();
        let (due, why) = match self.want {
            Want::Leader { .. } if !self.led.is_empty() => {
                (self.after_last(wait.max(ONE_MEMBER_FOR)), Why::Guess)
            }
            _ if self.awaits_member() => (self.after_last(wait), Why::Guess),
            _ if self.silent.is_some() => (Duration::ZERO, Why::Guess),
            _ => (Duration::ZERO, Why::Needed),
        };
        (addr.into(), due, why)
    }

    fn awaits_member(&self) -> bool {
        self.unheard.iter().any(|addr| !self.entrances.has(addr))
    }

    /// When the members will have had their time.
    fn members_until(&self) -> Duration {
        let elected = self.followed.map(|at| at + LOST_AFTER).filter(|_| self.doubt.is_none());
        let heard =
            self.awaits_member().then(|| self.member_asked + self.route.fleet.pace.suspect_after());
        elected.unwrap_or_default().max(heard.unwrap_or_default())
    }

    fn plan_entrance(&self) -> Option<(String, Duration, Why)> {
        let (fleet, until) = (&self.route.fleet, self.members_until());
        if self.clock.age() < until {
            return Some((String::new(), until, Why::Guess));
        }
        let is_new = |addr: &String| !self.asked.contains(addr);
        let mut addrs = match self.serving.is_empty() {
            true => fleet.entrances().into_iter().filter(is_new),
            false => fleet.given().into_iter().filter(is_new),
        };
        let addr = match self.led.is_empty() {
            true => addrs.next()?,
            false if self.silent.is_some() => return None,
            // The leader is known and out of reach. This may be a tunnel to it.
            false => addrs.find(|addr| !fleet.known.is_member(addr))?,
        };
        // Once one has given the map, the others can only have a later one.
        let has_map = self.doubt.is_none() && self.serving.iter().any(|it| self.entrances.has(it));
        Some(match has_map {
            true => (addr, self.after_last(SUSPECT_AFTER), Why::Poll),
            false if self.unheard.is_empty() => (addr, Duration::ZERO, Why::Guess),
            false => (addr, self.after_last(fleet.pace.widen_after()), Why::Guess),
        })
    }

    /// While the members lead nowhere, it watches for a later map, or for any way into the cluster.
    fn look_further(&mut self) {
        let (fleet, age) = (&self.route.fleet, self.clock.age());
        if !self.led.is_empty() || age < self.members_until() {
            return;
        }
        if let Some(addr) = self.entrances.next_poll(age) {
            self.ask(addr, (Why::Poll, Duration::ZERO), None);
        }
        if self.is_lost() {
            self.try_next(fleet.known.mapped(self.route.partition));
            let is_new = |addr: &String| !self.asked.contains(addr);
            if let Some(addr) = fleet.budget.detour(|| fleet.everyone(), is_new) {
                self.entrances.enter_once(&addr);
                self.ask_once(addr, Why::Needed);
            }
        }
    }

    /// Asks `addr`, unless it is being asked already.
    fn ask_once(&mut self, addr: String, why: Why) {
        if !addr.is_empty() && self.asked.insert(addr.clone()) {
            self.widened = (!self.route.fleet.budget.fails(&addr)).then(|| self.clock.age());
            if !self.entrances.has(&addr) {
                self.member_asked = self.clock.age();
            }
            self.unheard.insert(addr.clone());
            self.ask(addr, (why, Duration::ZERO), None);
        }
    }

    fn ask(&mut self, addr: String, (why, after): (Why, Duration), known: Option<pb::NodeInfo>) {
        let hold = known.as_ref().map(|_| if self.serving.is_empty() { LOST_AFTER } else { HOLD });
        let hold_ms = hold.unwrap_or_default().as_millis() as u32;
        let request = pb::LocateRequest { known, hold_ms, ..Default::default() };
        let (route, is_named, lost) = (self.route, self.is_named, self.is_lost());
        self.asking.push(Box::pin(async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            let visit = visit(route, &addr, request, is_named, lost);
            let found = route.fleet.budget.ask(&addr, why, visit).await;
            (addr, found)
        }));
    }

    /// Takes `addr` if it is what we want, and otherwise plans to ask it again.
    fn weigh(&mut self, addr: String, found: Result<Found>) -> Result<Option<Node>> {
        let age = self.clock.age();
        let mut pause = (age / 32).clamp(age.clamp(POLL[0], POLL[1]), POLL[2]);
        self.unheard.remove(&addr);
        if self.serving.remove(&addr) {
            self.served = age;
        }
        if self.led.remove(&addr) && matches!(found, Ok(Found::Member(_))) {
            self.followed = Some(age);
        }
        let next = match found {
            Err(Error::Unavailable(why)) => {
                self.route.note_trouble(why);
                if self.entrances.forget_detour(&addr) {
                    self.asked.remove(&addr);
                    return Ok(None);
                }
                if self.is_held {
                    pause = age.clamp(POLL[0], POLL[2]);
                }
                (Why::Again, pause)
            }
            Err(error) => return Err(error),
            Ok(Found::Stranger(what)) => {
                self.route.note_trouble(what.clone());
                if self.route.seen.addrs.lock().contains(&addr) {
                    self.doubt = Some(replaced(what));
                }
                (Why::Poll, MAP_POLL)
            }
            Ok(Found::Elsewhere(info)) => {
                self.follow_map(&addr, info);
                (Why::Poll, MAP_POLL)
            }
            Ok(Found::Member(info)) => return self.weigh_member(addr, info, pause),
        };
        if self.entrances.has(&addr) && (next.0 == Why::Poll || !self.serving.is_empty()) {
            self.entrances.rest(addr, age);
        } else {
            self.ask(addr, next, None);
        }
        Ok(None)
    }

    fn weigh_member(
        &mut self,
        addr: String,
        info: pb::NodeInfo,
        mut pause: Duration,
    ) -> Result<Option<Node>> {
        let (fleet, age) = (&self.route.fleet, self.clock.age());
        // A blank node says 0 too.
        self.is_there |= info.head.is_some() || !info.members.is_empty();
        let node = Node { line: fleet.line(&addr)?, addr: addr.clone(), info };
        if self.accepts(&node)? {
            return Ok(Some(node));
        }
        let info = node.info;
        self.take_for_member(&addr);
        self.is_held |= !info.members.is_empty();
        self.is_direct |= info.addr == addr || info.members.is_empty();
        if serves(&info) && info.addr == addr {
            if !info.leader.is_empty() {
                self.led.insert(addr.clone());
            }
            if !info.leader.is_empty() || info.role() == Role::Follower {
                self.followed.get_or_insert(age);
            }
        }
        let others = info.members.iter().filter(|it| Some(*it) != self.silent.as_ref());
        self.try_next(others.cloned().collect());
        let likeliest = self.want.likeliest(&info).filter(|it| !self.asked.contains(*it)).cloned();
        let (mut why, mut known) = (Why::Again, None);
        if self.is_direct || !matches!(self.want, Want::Leader { .. }) {
            (known, pause) = (Some(info), pause.min(POLL[1]));
        } else if age >= DIRECT_FOR {
            // It may be a balancer, and the only way in. Its next connection leads elsewhere.
            fleet.redial(&addr);
            why = Why::Guess;
        }
        if let Some(likeliest) = likeliest {
            // That one will probably end the search.
            pause = pause.max(fleet.pace.widen_after());
            self.ask_once(likeliest, Why::Needed);
        }
        self.ask(addr, (why, pause), known);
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
            self.serving.insert(addr.into());
            if members.is_empty() && seen.origin.get().is_none() {
                let last = fleet.known.map().partitions.last().map_or(info.partition, |it| it.id);
                let why = format!(
                    "there is no partition {partition}: the highest that {addr} knows of is {last}"
                );
                self.route.note_trouble(why.clone());
                // Its map may be out of date, and so may those of its whole partition.
                self.waiting.extend(info.members);
                if self.doubt.replace(Error::Invalid(why)).is_none() {
                    self.waiting.extend(fleet.known.second_opinions(info.partition));
                }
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
        self.serving.insert(node.addr.clone());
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
            Want::Nearest { .. }
                if is_preferred
                    && self.route.laggards.include(&node.info, self.route.seen.shown()) =>
            {
                self.laggard
                    .get_or_insert_with(|| (node.clone(), self.clock.age() + LAGGARD_AFTER));
                return Ok(false);
            }
            // Those that it has only just named get as long as it took.
            Want::Nearest { .. }
                if is_preferred && !node.info.members.iter().all(|it| self.asked.contains(it)) =>
            {
                self.clock.age()
            }
            _ => return Ok(is_preferred),
        };
        self.fallback.get_or_insert_with(|| (node.clone(), self.clock.age() + wait));
        Ok(is_preferred && matches!(self.want, Want::Replica { .. }))
    }

    fn may_be_member(&self, addr: &String) -> bool {
        let members = self.route.seen.addrs.lock();
        members.is_empty() || members.contains(addr)
    }

    fn take_for_member(&mut self, addr: &str) {
        if self.entrances.forget(addr) {
            self.asked.remove(addr);
        }
    }

    fn try_next(&mut self, addrs: Vec<String>) {
        for addr in addrs.into_iter().rev() {
            self.take_for_member(&addr);
            if !addr.is_empty() && !self.asked.contains(&addr) {
                self.waiting.retain(|it| *it != addr);
                self.waiting.push_front(addr);
            }
        }
    }
}

pub(crate) fn serves(info: &pb::NodeInfo) -> bool {
    info.role().serves() && info.head.is_some()
}

/// As [`Fleet::identify`], but it dials again if a long idle connection seems to have been dropped.
async fn identify(fleet: &Fleet, addr: &str, request: pb::LocateRequest) -> Result<Located> {
    if fleet.connections.is_dormant(addr) {
        let limit = DORMANT_FOR + fleet.pace.round_trip();
        if let Some(answer) = within(limit, fleet.identify(addr, request.clone())).await {
            return answer;
        } else if fleet.connections.is_dormant(addr) {
            fleet.connections.give_up(addr);
        }
    }
    fleet.identify(addr, request).await
}

async fn visit(
    route: &Route,
    addr: &str,
    request: pb::LocateRequest,
    is_named: bool,
    lost: bool,
) -> Result<Found> {
    let fleet = &route.fleet;
    let info = match identify(fleet, addr, request).await? {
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
        } else if serves(&info) && !info.members.is_empty() {
            fleet.fetch_first_map(addr).await;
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
