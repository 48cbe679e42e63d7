//! The operator's side of the `Cluster` service: calls to one node, one partition or all of them.

use std::collections::HashSet;
use std::io;
use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::{Either, join_all, select};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use shardroot_store::Level;
use shardroot_wire::CONNECT_TIMEOUT;
use shardroot_wire::pb::cluster_client::ClusterClient;
use shardroot_wire::pb::{ClusterMap, DescribeRequest, Description, Host, Placement, Role};
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

use super::desk::Desk;
use super::span::Span;
use crate::map;

/// How long a healthy node may take over a call that changes something.
pub const ACTING: Duration = Duration::from_secs(45);
/// How long it may take to describe itself.
pub const ASKING: Duration = Duration::from_secs(5);

/// How long a command waits for a node to open its store. One that is damaged never does.
pub const STARTING: Duration = Duration::from_secs(20);

/// How long a command waits.
#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// Give up after this long without progress. Running the command again is always safe
    #[arg(long, value_name = "DURATION", default_value_t = Self::default().timeout)]
    pub timeout: Span,
}

/// Calls nodes. It keeps no connections, so it can visit a thousand.
#[derive(Clone)]
pub struct Fleet(Arc<dyn Desk>);

/// Tells how long ago it was started.
pub struct Stopwatch<'a>(&'a dyn Desk, Duration);

impl Stopwatch<'_> {
    pub fn elapsed(&self) -> Duration {
        self.0.monotonic() - self.1
    }
}

impl Deref for Fleet {
    type Target = dyn Desk;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

/// What one node of a partition said, or why it said nothing.
pub struct Report {
    pub host: Host,
    pub answer: Result<Description, String>,
}

/// The states that a partition's nodes have been in during one wait.
#[derive(Default)]
struct Seen(HashSet<(u64, Role, [u64; 3])>);

impl Seen {
    /// Whether any node is in a state that it was not in before. One that fails and tries again comes
    /// back to states that it has had. One that replays has a `seq` that rises. Its log would not do,
    /// since each election adds to that.
    fn add(&mut self, reports: &[Report]) -> bool {
        let before = self.0.len();
        self.0.extend(reports.iter().map(|report| {
            let figures = |node: &Description| {
                let seq = node.head.as_ref().filter(|_| !report.serves()).map(|head| head.seq);
                let voters = node.members.iter().filter(|member| member.voter).count();
                [node.fetched_bytes, seq.unwrap_or(0), voters as u64]
            };
            (report.host.id, report.role(), report.answer.as_ref().map_or([0; 3], figures))
        }));
        self.0.len() > before
    }
}

impl Default for Patience {
    fn default() -> Self {
        Self { timeout: Span(Duration::from_secs(60)) }
    }
}

impl Fleet {
    pub fn new(desk: Arc<dyn Desk>) -> Self {
        Self(desk)
    }

    pub fn stopwatch(&self) -> Stopwatch<'_> {
        Stopwatch(&*self.0, self.monotonic())
    }

    /// An id. Replication gives 0 and the highest number meanings of their own.
    pub fn draw(&self) -> u64 {
        self.random().clamp(1, u64::MAX - 1)
    }

    /// Gets the map from all `seeds` that answer. Any one may have been replaced long ago, and not know
    /// who has a partition now. Once one has answered, the others have only `grace`.
    pub async fn map_from(&self, seeds: &[String], grace: Duration) -> Result<ClusterMap> {
        let ask = async |addr: String| match self.map_of(&addr).await {
            Ok(map) => Ok((addr, map)),
            Err(why) => Err(format!("{addr}: {why}")),
        };
        let spread: FuturesUnordered<_> = seeds.iter().map(|it| self.nodes_named(it)).collect();
        let mut answers = spread.flat_map(stream::iter).map(ask).buffer_unordered(usize::MAX);
        let mut failures = Vec::new();
        let (first, mut map) = loop {
            match answers.next().await {
                Some(Ok(answer)) => break answer,
                Some(Err(why)) => failures.push(why),
                None => bail!(
                    "no node gave the cluster's map: see why below, or name more nodes{}",
                    list(&failures)
                ),
            }
        };
        let others: Vec<_> = answers.take_until(self.silence(grace)).collect().await;
        for (addr, copy) in others.into_iter().flatten() {
            ensure!(
                copy.cluster == map.cluster,
                "{first} and {addr} are in two clusters: give --addr the nodes of one"
            );
            map::learn(&mut map, copy);
        }
        Ok(map)
    }

    /// Makes one call, on a connection of its own. `within` does not cover the lookup.
    pub async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        addr: &str,
        within: Duration,
        call: impl FnOnce(ClusterClient<Channel>) -> F,
    ) -> Result<T, Status> {
        // On a short call, the channel's own limits could only fire when this process is slow.
        let channel = self.channel(addr, within > CONNECT_TIMEOUT);
        let channel = channel.map_err(|it| Status::invalid_argument(it.to_string()))?;
        self.look_up(addr).await;
        match before(self.silence(within), call(ClusterClient::new(channel))).await {
            Some(answer) => answer.map(Response::into_inner).map_err(plain),
            None => Err(Status::unavailable(format!("no answer in {}", Span(within)))),
        }
    }

    pub async fn describe(&self, addr: &str, within: Duration) -> Result<Description, Status> {
        let request = DescribeRequest::default();
        self.call(addr, within, |mut node| async move { node.describe(request).await }).await
    }

    pub async fn describe_with_map(&self, addr: &str) -> Result<Description, Status> {
        let request = DescribeRequest { with_map: true, ..<_>::default() };
        self.call(addr, ASKING, |mut node| async move { node.describe(request).await }).await
    }

    /// One node's copy of the map.
    pub async fn map_of(&self, addr: &str) -> Result<ClusterMap, String> {
        let answer = self.describe_with_map(addr).await;
        let description = answer.map_err(|status| status.message().to_owned())?;
        match description.map {
            Some(map) if map.placements.is_empty() => Err("it has not fetched the map yet".into()),
            map => map.ok_or(description.detail),
        }
    }

    /// Adds to `map` what the nodes of `partition` know, and one node each of a few others. A node
    /// that was away has an old map, and one that has joined since is not in it.
    pub async fn update(&self, map: &mut ClusterMap, partition: u32) {
        let (own, others): (Vec<_>, Vec<_>) =
            map.placements.iter().partition(|it| it.partition == partition);
        let witnesses = others.iter().filter_map(|it| it.hosts.first()).take(3);
        let hosts = own.iter().flat_map(|it| &it.hosts).chain(witnesses);
        let addrs = Vec::from_iter(hosts.map(|host| host.addr.clone()));
        self.learn_from(addrs.iter().map(String::as_str), map).await;
    }

    /// Adds to `map` the maps of those of `addrs` that answer, and are of its cluster.
    pub async fn learn_from(&self, addrs: impl Iterator<Item = &str>, map: &mut ClusterMap) {
        let mut copies = join_all(addrs.map(|addr| self.map_of(addr))).await;
        copies.retain(|copy| copy.as_ref().is_ok_and(|copy| copy.cluster == map.cluster));
        copies.into_iter().flatten().for_each(|copy| map::learn(map, copy));
    }

    /// Asks a partition's nodes how they are. If it has a leader, that one says who they are.
    pub async fn survey(&self, placement: &Placement, within: Duration) -> Vec<Report> {
        self.survey_rest(placement, &[], within).await
    }

    /// As [`survey`](Self::survey), for a partition that may have no leader. It asks every node that
    /// any of them takes for a member, and gives those that are opening their stores a while.
    pub async fn survey_survivors(&self, placement: &Placement) -> Vec<Report> {
        let (began, mut known) = (self.stopwatch(), placement.clone());
        loop {
            let reports = self.survey(&known, ASKING).await;
            let count = known.hosts.len();
            add_members(&mut known, &reports);
            let is_opening = reports.iter().any(Report::is_closed) && began.elapsed() < STARTING;
            if leader(&reports).is_some() || (known.hosts.len() == count && !is_opening) {
                return reports;
            } else if is_opening {
                self.sleep(Duration::from_millis(500)).await;
            }
        }
    }

    /// As [`survey`](Self::survey), without asking again the nodes that have been `heard`.
    pub async fn survey_rest(
        &self,
        placement: &Placement,
        heard: &[Description],
        within: Duration,
    ) -> Vec<Report> {
        let ask = |host: &Host, within| {
            let host = host.clone();
            async move {
                let answer = match heard.iter().find(|it| it.addr == host.addr) {
                    Some(description) => Ok(description.clone()),
                    None => self.describe(&host.addr, within).await,
                };
                let answer = answer.map_err(|status| status.message().to_owned());
                Report { answer: answer.and_then(|it| if_expected(it, &host)), host }
            }
        };
        let mut reports = join_all(placement.hosts.iter().map(|host| ask(host, within))).await;
        let members = leader(&reports)
            .iter()
            .flat_map(|(_, it)| &it.members)
            .flat_map(|it| it.host.clone())
            .collect::<Vec<_>>();
        if !members.is_empty() {
            reports.retain(|report| members.contains(&report.host));
            let new = members.iter().filter(|host| reports.iter().all(|it| it.host != **host));
            reports
                .extend(join_all(new.map(|host| ask(host, within / 2)).collect::<Vec<_>>()).await);
        }
        reports
    }

    /// Surveys a partition until `check` has its result. It gives up when no node has made
    /// progress for as long as `patience` allows.
    pub async fn until<T>(
        &self,
        placement: &Placement,
        patience: Patience,
        mut check: impl AsyncFnMut(&[Report]) -> Result<Result<T, String>>,
    ) -> Result<T> {
        let (mut seen, mut since) = (Seen::default(), self.stopwatch());
        let (mut known, mut pause) = (placement.clone(), Duration::from_millis(20));
        loop {
            let reports = self.survey(&known, Duration::from_secs(2)).await;
            // A node that has joined meanwhile may be the next to lead.
            if leader(&reports).is_none() {
                add_members(&mut known, &reports);
            }
            let why = match check(&reports).await? {
                Ok(done) => return Ok(done),
                Err(why) => why,
            };
            if seen.add(&reports) {
                since = self.stopwatch();
            } else if since.elapsed() > patience.timeout.0 {
                let state = Vec::from_iter(reports.iter().map(Report::to_string));
                bail!("{}: {why}{}", map::name(placement.partition), list(&state));
            }
            self.sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(500));
        }
    }

    /// Waits for a partition's leader, and gives its address and `seq`.
    pub async fn await_leader(
        &self,
        placement: &Placement,
        patience: Patience,
    ) -> Result<(String, u64)> {
        let check = async |reports: &[Report]| {
            let found =
                leader(reports).and_then(|(_, it)| Some((it.addr.clone(), it.head.as_ref()?.seq)));
            Ok(found.ok_or_else(|| "it has no leader".to_owned()))
        };
        self.until(placement, patience, check).await
    }

    /// Hands `map` to every node in it that answers. The others hear of it by gossip.
    pub async fn spread(&self, map: &ClusterMap) {
        let hosts = map.placements.iter().flat_map(|placement| &placement.hosts);
        let calls = futures_util::stream::iter(hosts).map(|host| self.share(&host.addr, map));
        calls.buffer_unordered(128).count().await;
    }

    pub async fn share(&self, addr: &str, map: &ClusterMap) -> Result<(), Status> {
        let shared =
            self.call(addr, ASKING, |mut node| async move { node.share_map(map.clone()).await });
        shared.await.map(drop)
    }
}

/// The result of `work`, unless the `end` comes first.
pub async fn before<T>(end: impl Future<Output = ()>, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), pin!(end)).await {
        Either::Left((done, _)) => Some(done),
        Either::Right(_) => None,
    }
}

/// Adds to `known` the nodes that any of `reports` takes for members.
fn add_members(known: &mut Placement, reports: &[Report]) {
    let members = reports.iter().flat_map(|it| &it.answer).flat_map(|it| &it.members);
    for host in members.flat_map(|member| &member.host) {
        if known.hosts.iter().all(|it| it.id != host.id) {
            known.hosts.push(host.clone());
        }
    }
}

/// A description, unless it comes from another node than the one that should be at that address, or
/// from too old a release.
fn if_expected(description: Description, host: &Host) -> Result<Description, String> {
    match &description.seat {
        _ if Level::is_bygone(description.highest_level) => Err(format!(
            "it runs release {}, which this one does not work with: upgrade it to 0.6.0 first",
            description.release
        )),
        Some(seat) if seat.id != host.id => Err(format!(
            "another node answers there, of cluster \"{}\", partition {}",
            description.cluster, seat.partition
        )),
        None if description.role() == Role::Leader => {
            Err("a store that is in no cluster answers there".into())
        }
        _ => Ok(description),
    }
}

/// Says what went wrong on the way to a node, in place of the layers that passed it on.
fn plain(status: Status) -> Status {
    if status.code() == Code::Unimplemented {
        return Status::failed_precondition(
            "it is in no cluster, or its release is too old for this: upgrade it, or start it with --cluster NAME",
        );
    }
    let causes = std::iter::successors(std::error::Error::source(&status), |it| it.source());
    let Some(cause) = causes.last() else { return status };
    // A node that wants TLS answers a plain caller with an alert, which is no HTTP/2, and hangs up.
    let is_cut = match cause.downcast_ref::<io::Error>() {
        Some(it) => matches!(it.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset),
        None => matches!(status.code(), Code::Internal | Code::Unknown | Code::Cancelled),
    };
    let hint = if is_cut { ". If the node uses TLS, check the --tls flags" } else { "" };
    Status::unavailable(format!("{cause}{hint}"))
}

/// The node that leads, and what it said.
pub fn leader(reports: &[Report]) -> Option<(&Host, &Description)> {
    let answers = reports.iter().filter_map(|it| Some((&it.host, it.answer.as_ref().ok()?)));
    answers.filter(|(_, it)| it.role() == Role::Leader).max_by_key(|(_, it)| it.term)
}

/// Sorts a call's failure for [`Fleet::until`]: worth another try, or final.
pub fn retry_if_unavailable<T>(answer: Result<T, Status>) -> Result<Result<T, String>> {
    match answer {
        Err(status) if status.code() != Code::Unavailable => bail!("{}", status.message()),
        answer => Ok(answer.map_err(|status| status.message().to_owned())),
    }
}

/// The partition that has a node at `addr`.
pub fn find<'a>(map: &'a ClusterMap, addr: &str) -> Result<(&'a Placement, &'a Host)> {
    let mut all = map.placements.iter().flat_map(|it| it.hosts.iter().map(move |host| (it, host)));
    all.find(|(_, host)| host.addr == addr).ok_or_else(|| {
        anyhow!("the cluster has no node {addr}: spell it as `shardroot cluster status --all` does")
    })
}

/// The first of `items`, each on a line of its own.
pub fn list(items: &[String]) -> String {
    const MOST: usize = 20;
    let more = (items.len() > MOST).then(|| format!("and {} more", items.len() - MOST));
    items.iter().take(MOST).chain(&more).flat_map(|item| ["\n  ", item]).collect()
}

impl Report {
    pub fn role(&self) -> Role {
        self.answer.as_ref().map_or(Role::Down, Description::role)
    }

    /// Whether it leads, follows or stands by.
    pub fn serves(&self) -> bool {
        self.role().serves()
    }

    /// Whether it runs, and cannot say how much its store holds.
    pub fn is_closed(&self) -> bool {
        let is_closed = |it: &Description| it.seat.is_some() || !it.unreadable.is_empty();
        self.answer.as_ref().is_ok_and(|it| it.head.is_none() && is_closed(it))
    }

    /// Why it does not serve.
    pub fn detail(&self) -> &str {
        self.answer.as_ref().map_or_else(|why| why, |description| &description.detail)
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let colon = if self.detail().is_empty() { "" } else { ": " };
        write!(formatter, "{} is {}{colon}{}", self.host.addr, self.role().name(), self.detail())
    }
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::Head;

    use super::*;

    #[test]
    fn a_fetch_shows_its_progress_in_no_words() {
        let mut seen = Seen::default();
        let is_progress =
            [(1, "a"), (2, "a"), (2, "7 of 9"), (1, "a")].map(|(fetched_bytes, detail)| {
                let answer =
                    Ok(Description { fetched_bytes, detail: detail.into(), ..<_>::default() });
                seen.add(&[Report { host: Host::default(), answer }])
            });
        assert_eq!(is_progress, [true, true, false, false]);
    }

    #[test]
    fn an_election_s_entry_is_no_progress() {
        let mut seen = Seen::default();
        let is_progress = [1, 2].map(|last_index| {
            let answer = Ok(Description { last_index, ..Description::default() });
            seen.add(&[Report { host: Host::default(), answer }])
        });
        assert_eq!(is_progress, [true, false]);
    }

    #[test]
    fn only_a_state_that_is_new_is_progress() {
        let mut seen = Seen::default();
        let mut is_progress = |role: Role, fetched_bytes, seq| {
            let (head, role) = (Some(Head { seq, ..Head::default() }), role.into());
            let answer = Ok(Description { role, fetched_bytes, head, ..Description::default() });
            seen.add(&[Report { host: Host::default(), answer }])
        };
        for is_first in [true, false] {
            assert_eq!(is_progress(Role::Recovering, 1, 0), is_first);
            assert_eq!(is_progress(Role::Recovering, 0, 0), is_first);
        }
        assert!(is_progress(Role::Recovering, 2, 0));
        assert!((1..4).all(|seq| is_progress(Role::Recovering, 0, seq)));
        assert!(is_progress(Role::Leader, 0, 4) && !is_progress(Role::Leader, 0, 5));
    }
}
