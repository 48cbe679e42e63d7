//! Finds ways for the requests that wait.
//!
//! Only a partition's own word makes a way. Hints say whom to ask: they come from any node, and from
//! the seals that ranges leave behind. Without one, or if it leads nowhere, every partition is asked.
//! So the catalogue is never needed. In a large pool a node does that for all its callers, and names
//! the [`Suspects`].

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use rangemap::RangeMap;
use shardroot_groups::Positions;
use shardroot_wire::pb::groups_client::GroupsClient;
use shardroot_wire::pb::{self, RangeState};
use tokio::time::{Instant, sleep, timeout};

use super::router::{Request, Router, State};
use super::routes::Way;
use super::suspects::{FEW, Suspects};
use super::waiting::{Ticket, WayId};
use crate::budget::Why;
use crate::fleet::{ASK_TIMEOUT, Fleet, ask};
use crate::known::Known;
use crate::pace::Awake;
use crate::{Cause, Client, Error, Result, Seq};

/// How long a hint has to lead somewhere before all partitions are asked.
const PATIENCE: Duration = Duration::from_millis(250);
/// The same in a large pool while the hinted partition has yet to answer. It may be electing a
/// leader, and a survey is work for every partition.
const ELECTION: Duration = Duration::from_secs(1);
/// A partition's first answer takes up to so many of the client's round trips, which come on top.
const TRIPS: u32 = 4;
/// So many nodes are asked at once whether they could give hints.
const AT_ONCE: usize = 3;
/// The pause before a partition is asked again is a share of the wait, within these.
const POLL: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(500)];
const POLL_SHARE: u32 = 8;
/// How long before those of a large pool are asked on the chance. A slow partition has answered by then.
const LONG_PATIENCE: Duration = Duration::from_secs(2);
/// How often it looks for requests that have begun to wait, and for those that have run out of time.
const TICK: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(50)];

/// What a client has heard, beyond its ways.
#[derive(Default)]
pub(super) struct Knowledge {
    hints: RangeMap<u64, u32>,
    /// Whether some node's hints have been waited for.
    has_asked: bool,
    /// Those of the map, once that has come.
    partitions: Option<Vec<u32>>,
    plain: BTreeSet<u32>,
    /// A position's tenures only rise, so a lower one is from a late answer or an old disk.
    tenures: RangeMap<u64, Seq>,
    /// Those whose `revived` has changed.
    rolled_back: Positions,
    /// When each partition last said what it holds.
    heard: HashMap<u32, Instant>,
    trouble: String,
}

/// Whom a question goes to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Hints,
    Map,
    /// A node, which asks every partition.
    Survey,
    Partition(u32),
    /// A partition that nothing points to. It is not waited for long.
    Chance(u32),
}

enum Heard {
    Hints(Option<pb::RouteList>),
    Map(Result<pb::PartitionMap>),
    Survey(Option<pb::RouteList>),
    Ranges(u32, Result<pb::RangeList>),
    Nothing,
}

/// Answers all that waits if the runtime drops its task.
struct Seeker {
    router: Arc<Router>,
    has_ended: bool,
    /// When each range was first found to have requests and no way.
    since: HashMap<WayId, Duration>,
    clock: Awake,
    /// When each last answered, or `None` while it is being asked.
    answered: HashMap<Source, Option<Instant>>,
    /// Where the requests wait that hints have not helped.
    lost: Vec<Range<u64>>,
    suspects: Suspects,
}

/// Runs until no request waits.
pub(super) fn seek(router: Arc<Router>) -> impl Future<Output = ()> {
    let (since, answered, lost, suspects) = Default::default();
    let clock = Awake::new();
    let mut seeker = Seeker { router, has_ended: false, since, clock, answered, lost, suspects };
    async move {
        let mut questions = FuturesUnordered::new();
        while let Some(wanted) = seeker.wanted() {
            let mut soonest = TICK[1];
            for (source, pause) in wanted {
                let left = match seeker.answered.get(&source) {
                    Some(Some(at)) => pause.saturating_sub(at.elapsed()),
                    Some(None) => continue,
                    None => Duration::ZERO,
                };
                if left.is_zero() {
                    seeker.answered.insert(source, None);
                    let asked = question(seeker.router.client.clone(), source, &seeker.lost);
                    questions.push(asked.map(move |it| (source, it)));
                } else {
                    soonest = soonest.min(left);
                }
            }
            let router = seeker.router.clone();
            let stirred = async {
                sleep(TICK[0]).await;
                router.stir.notified().await;
            };
            tokio::select! {
                Some((source, heard)) = questions.next() => {
                    seeker.answered.insert(source, Some(Instant::now()));
                    if let (Source::Chance(_), Heard::Ranges(_, Ok(list))) = (source, &heard)
                        && list.plain
                    {
                        seeker.suspects.excuse();
                    }
                    seeker.hear(heard);
                }
                () = stirred => {}
                () = sleep(soonest) => {}
            }
        }
    }
}

fn question(client: Client, source: Source, lost: &[Range<u64>]) -> BoxFuture<'static, Heard> {
    match source {
        Source::Hints => async move { Heard::Hints(hints(&client, String::new()).await) }.boxed(),
        Source::Survey => {
            let lost = Positions::from_iter(lost.iter().cloned()).to_string();
            async move { Heard::Survey(hints(&client, lost).await) }.boxed()
        }
        Source::Map => async move { Heard::Map(client.map().await) }.boxed(),
        Source::Partition(it) => {
            async move { Heard::Ranges(it, client.partition(it).list_ranges(false, true).await) }
                .boxed()
        }
        Source::Chance(it) => timeout(ASK_TIMEOUT, question(client, Source::Partition(it), lost))
            .map(|heard| heard.unwrap_or(Heard::Nothing))
            .boxed(),
    }
}

async fn hints(client: &Client, lost: String) -> Option<pb::RouteList> {
    let fleet = &client.route().fleet;
    let addr = guide(fleet).await?;
    let mut node = GroupsClient::new(fleet.line(&addr).ok()?.channel);
    ask(&addr, node.routes(pb::RoutesRequest { lost })).await.ok()
}

/// A seed that answers, or once those are gone one of the map's first nodes. All clients try the same
/// few, and so share surveys.
async fn guide(fleet: &Fleet) -> Option<String> {
    let map = fleet.known.map();
    let members = map.partitions.iter().flat_map(|it| &it.members);
    let stand_ins = Vec::from_iter(members.take(FEW).map(|it| it.addr.clone()));
    let ask = |(place, addr): (usize, String)| async move {
        // The first has a start, so that the others are seldom dialled.
        if place % AT_ONCE > 0 {
            sleep(fleet.pace.widen_after()).await;
        }
        fleet.locate_for(Why::Guess, &addr).await.is_ok().then_some(addr)
    };
    let addrs = fleet.spread_seeds(AT_ONCE).chain(stream::iter(stand_ins)).enumerate();
    addrs.map(ask).buffer_unordered(AT_ONCE).filter_map(std::future::ready).next().await
}

impl Seeker {
    /// Whom to ask, and how often. `None` once no request waits.
    fn wanted(&mut self) -> Option<BTreeMap<Source, Duration>> {
        let (now, timeout) = (Instant::now(), self.router.client.route().fleet.config.timeout);
        let was_asked = |it| self.answered.contains_key(&Source::Partition(it));
        self.fail(|State { routes, knowledge, counts_from, .. }| {
            let is_over = |since: Instant| now.duration_since(since) >= timeout;
            let late = routes.give_up_while(|it| {
                is_over(it.request.submitted) && counts_from.is_none_or(is_over)
            });
            let Some(last) = late.last() else { return Vec::new() };
            let error = Error::Unavailable(format!(
                "no partition served this group in {timeout:?}{}{}: see `shardroot ranges`",
                knowledge.silent_since(last.request.submitted, was_asked),
                knowledge.trouble
            ));
            vec![(late, error)]
        });
        let mut state = self.router.state.lock();
        if state.routes.waiting.is_empty() {
            (state.is_seeking, self.has_ended) = (false, true);
            return None;
        }
        let known = &state.knowledge;
        let wayless = state.routes.wayless(&known.hints);
        self.clock.advance(TICK[1]);
        let (fleet, age) = (&self.router.client.route().fleet, self.clock.age());
        let (lag, has_many) =
            (TRIPS * fleet.pace.round_trip(), fleet.known.map().partitions.len() > FEW + 1);
        let is_asked = |source| self.answered.get(&source).is_some_and(Option::is_none);
        let since = |range| self.since.get(&range).copied().unwrap_or(age);
        self.since = wayless.iter().map(|&(range, ..)| (range, since(range))).collect();
        let (mut wanted, mut lost_for, mut long_lost) = (BTreeMap::new(), None, Vec::new());
        let mut want = |source, pause: Duration| {
            let least = wanted.entry(source).or_insert(pause);
            *least = pause.min(*least);
        };
        self.lost.clear();
        for (range, hint, interval) in wayless {
            let waited = age - self.since[&range];
            match hint {
                Some(it) => {
                    want(Source::Partition(it), (waited / POLL_SHARE).clamp(POLL[0], POLL[1]))
                }
                None => want(Source::Hints, 4 * PATIENCE),
            }
            let is_slow = has_many && is_asked(hint.map_or(Source::Hints, Source::Partition));
            if waited >= lag + if is_slow { ELECTION } else { PATIENCE }
                || (hint.is_none() && known.has_asked)
            {
                lost_for = Some(lost_for.map_or(waited, |least| waited.min(least)));
                long_lost.extend(
                    (waited >= lag + LONG_PATIENCE || hint.is_none()).then_some(interval.start),
                );
                self.lost.push(interval);
            }
        }
        if let Some(pause) = lost_for.map(|waited| (waited / 2).clamp(PATIENCE / 8, 8 * PATIENCE)) {
            let pooled = known.partitions.iter().flatten().filter(|it| !known.plain.contains(it));
            let is_large = pooled.clone().nth(FEW).is_some();
            if !is_large || self.suspects.is_blind() {
                want(Source::Map, 4 * PATIENCE);
            }
            if is_large {
                want(Source::Survey, pause);
                self.suspects.holders().for_each(|it| want(Source::Partition(it), pause));
                let idle = pooled.copied().filter(|&it| {
                    !is_asked(Source::Partition(it)) && !is_asked(Source::Chance(it))
                });
                let drawn = self.suspects.draw(long_lost.into_iter(), idle, now);
                drawn.into_iter().for_each(|it| want(Source::Chance(it), Duration::ZERO));
            } else {
                pooled.for_each(|&it| want(Source::Partition(it), pause));
            }
        }
        Some(wanted)
    }

    fn hear(&mut self, heard: Heard) {
        let shared = &self.router.client.route().fleet.known;
        let mut state = self.router.state.lock();
        let (State { knowledge: known, routes, .. }, mut failure) = (&mut *state, None);
        match heard {
            Heard::Hints(list) => {
                known.has_asked = true;
                let mut hinted = known.hinted(None);
                for (partition, positions) in list.into_iter().flat_map(|it| it.positions) {
                    if known.plain.contains(&partition) {
                        continue;
                    }
                    let unknown =
                        positions.parse::<Positions>().unwrap_or_default().without(&hinted);
                    hinted.add(&unknown);
                    known.hints.extend(unknown.intervals().map(|it| (it, partition)));
                }
            }
            Heard::Survey(list) => {
                self.suspects.note(list, |it| routes.waiting.within(it).next().is_some());
            }
            Heard::Nothing => {}
            Heard::Map(Ok(map)) => {
                known.partitions = Some(map.partitions.iter().map(|it| it.id).collect())
            }
            Heard::Ranges(partition, Ok(list)) => {
                known.trouble.clear();
                let ways = known.learn(shared, partition, list);
                if routes.learn(ways) {
                    shared.glimpses.note_way();
                }
            }
            // Like a plain one, it will never hold a group.
            Heard::Ranges(partition, Err(error)) if error == Error::retired() => {
                known.learn(shared, partition, pb::RangeList { plain: true, ..<_>::default() });
                known.partitions = None;
            }
            Heard::Map(Err(Error::Unavailable(why)))
            | Heard::Ranges(_, Err(Error::Unavailable(why))) => {
                known.trouble = format!(" (last: {why})");
            }
            Heard::Ranges(partition, Err(error)) if !matches!(error, Error::Denied(_)) => {
                known.trouble = format!(" (last: {error})");
                failure = Some((known.hinted(Some(partition)), error));
            }
            Heard::Map(Err(error)) | Heard::Ranges(_, Err(error)) => {
                failure = Some((Positions::all(), error))
            }
        }
        drop(state);
        self.fail(|State { routes, knowledge: known, .. }| {
            // The map is forgotten with that, since a pool may be added later.
            let plain =
                known.partitions.take_if(|all| all.iter().all(|it| known.plain.contains(it)));
            let no_pool = plain.map(|_| (Positions::all(), Error::Invalid(NO_POOL.into())));
            let rolled_back = (known.rolled_back.clone(), Error::Failed(ROLLED_BACK.into()));
            let failures = failure.into_iter().chain(no_pool).chain([rolled_back]);
            failures.map(|(positions, error)| (routes.give_up_at(&positions), error)).collect()
        });
    }

    /// Ends the requests that `give_up` takes, each lot with its error, and sends what is due.
    fn fail(&self, give_up: impl FnOnce(&mut State) -> Vec<(Vec<Ticket<Request>>, Error)>) {
        let mut state = self.router.state.lock();
        let failed = give_up(&mut state);
        self.router.send_due(state);
        for (tickets, error) in failed {
            tickets
                .into_iter()
                .for_each(|it| it.request.job.fail(Cause::Unreachable, error.clone()));
        }
    }
}

const NO_POOL: &str =
    "this cluster holds no groups: name a shard, or make partitions with --groups";
const ROLLED_BACK: &str = "rolled_back: this group's range was recovered, and may have lost commits that \
                           this client has seen; make a new client";

impl Drop for Seeker {
    fn drop(&mut self) {
        if !self.has_ended {
            let mut state = self.router.state.lock();
            let failed = state.routes.give_up_while(|_| true);
            state.is_seeking = false;
            drop(state);
            failed.into_iter().for_each(|it| it.request.job.fail(Cause::Closed, Error::stopped()));
        }
    }
}

impl Knowledge {
    /// A clause that names the first few pooled partitions which were asked, and have not answered since `then`.
    fn silent_since(&self, then: Instant, was_asked: impl Fn(u32) -> bool) -> String {
        let pooled = self.partitions.iter().flatten().filter(|it| !self.plain.contains(it));
        let silent =
            pooled.filter(|it| was_asked(**it) && self.heard.get(it).is_none_or(|at| *at < then));
        silent.take(5).map(|it| format!(", and partition {it} gave no answer")).collect()
    }

    /// The positions whose hint is `partition`, or that have any.
    fn hinted(&self, partition: Option<u32>) -> Positions {
        let hints = self.hints.iter().filter(|(_, to)| partition.is_none_or(|it| it == **to));
        hints.map(|(interval, _)| interval.clone()).collect()
    }

    /// Takes in what `partition` holds, and gives its ways.
    fn learn(&mut self, shared: &Known, partition: u32, mut list: pb::RangeList) -> Vec<Way> {
        self.heard.insert(partition, Instant::now());
        self.plain.extend(list.plain.then_some(partition));
        let (ours, mut ways) = (self.hinted(Some(partition)), Vec::new());
        ours.intervals().for_each(|interval| self.hints.remove(interval));
        let open = Positions::all().without(&self.hinted(None));
        // Of a position's copies here, the latest has the last word.
        list.ranges.sort_by_key(|it| {
            (it.state() == RangeState::Owned, it.state() == RangeState::Incoming, it.tenure)
        });
        for range in list.ranges {
            let Ok(mut positions) = range.positions.parse::<Positions>() else { continue };
            if range.state() == RangeState::Owned && !range.stale {
                let seen = positions.intervals().flat_map(|it| self.tenures.overlapping(it));
                let later = seen.filter(|it| *it.1 > range.tenure).map(|it| it.0.clone()).collect();
                positions = positions.without(&later);
                self.tenures.extend(positions.intervals().map(|interval| (interval, range.tenure)));
            }
            let (hinted, hint) = match (range.state(), range.peer) {
                (RangeState::Owned, _) if !range.stale => (positions.clone(), partition),
                (RangeState::Sealed, Some(target)) => (positions.common(&open), target),
                (RangeState::Left, _) => continue,
                _ => (positions.common(&open), partition),
            };
            self.hints.extend(hinted.intervals().map(|interval| (interval, hint)));
            if range.state() == RangeState::Owned && !range.stale {
                self.rolled_back.add(&shared.note_revival(&positions, range.revived));
                let positions = positions.without(&self.rolled_back);
                ways.extend((!positions.is_empty()).then_some(Way {
                    partition,
                    tenure: range.tenure,
                    positions,
                }));
            }
        }
        ways
    }
}

/// What a client spends on learning a whole pool, with no network. See journal/clients/large-pools.md.
#[test]
#[ignore = "it only gives figures"]
fn learning_a_large_pool() {
    for count in [300, 3000] {
        let (shared, mut known) = (Known::default(), Knowledge::default());
        let addrs =
            |id: u32| (1..=3).map(move |it| format!("10.{it}.{}.{}:7400", id >> 8, id % 256));
        let member = |addr| pb::Member { addr, zone: "east".into() };
        let partition =
            |id| pb::Partition { id, members: addrs(id).map(member).collect(), ..<_>::default() };
        let partitions = (0..count).map(partition).collect();
        shared.merge(pb::PartitionMap { partitions, ..<_>::default() });
        let began = Instant::now();
        for partition in 0..count {
            let (members, head) = (addrs(partition).collect(), Some(<_>::default()));
            let info = pb::NodeInfo { partition, cluster: 1, members, head, ..<_>::default() };
            shared.seen(partition);
            shared.meet(&pb::NodeInfo { role: pb::Role::Leader.into(), ..info });
        }
        let nodes = began.elapsed();
        for (partition, share) in (0..).zip(Positions::all().split(count)) {
            let (positions, state) = (share.to_string(), RangeState::Owned.into());
            let ranges = vec![pb::Range { positions, state, tenure: 1, ..<_>::default() }];
            let ways = known.learn(&shared, partition, pb::RangeList { ranges, ..<_>::default() });
            assert_eq!(ways.len(), 1);
        }
        println!("{count} partitions: {nodes:?} on nodes, {:?} on ranges", began.elapsed() - nodes);
    }
}
