//! Requests of groups, which find their own partitions.

mod dump;
mod feed;
mod first_load;
mod keyed;
mod legal;
mod listing;
mod mirror;
mod pacing;
mod restraint;
mod router;
mod routes;
mod rules;
mod seeker;
mod suspects;
mod waiting;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use shardroot_groups::Position;
use shardroot_types::{Identity, Origin};
use shardroot_wire::pb::groups_client::GroupsClient;
use shardroot_wire::{Malformed, Right, pb};
use tokio::sync::oneshot;
use tonic::transport::Channel;

pub use self::dump::{GroupDump, LaneEntries};
pub use self::feed::GroupWatch;
pub use self::mirror::{Mirror, Update, Updates};
use self::router::{Router, unsent};
use crate::client::contained;
use crate::commits::{Caller, Prepared, Unsaved};
use crate::identity::{Home, finding_out};
use crate::lane::TICK;
use crate::route::{Failure, Node};
use crate::scan;
use crate::search::Want;
use crate::{
    Answer, Bytes, Cause, Client, Commit, CommitError, Error, Group, Outcome, Page, Read, Reads,
    Receipt, Result, Scan, Seq, ShardId, Versioned,
};

/// What a client and its siblings share. One that uses no group starts nothing.
#[derive(Default)]
pub(crate) struct Routing {
    router: OnceLock<Arc<Router>>,
    /// See [`Client::ready`].
    is_loader: Arc<AtomicBool>,
    owners: listing::Owners,
}

/// Reads one group, wherever it is. Its shards are the numbers of that group's lanes.
#[derive(Clone)]
pub struct GroupReader {
    router: Arc<Router>,
    group: Group,
}

/// Where a group is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// What its name hashes to.
    pub position: Position,
    /// Its partition.
    pub partition: u32,
    /// Changes when it moves, and when another group leaves its range.
    pub tenure: Seq,
}

/// Commits that one fault can hold up together, and with them no other. See [`Client::queue_of`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Queue {
    /// A range's number in the router, or a plain partition's.
    place: u64,
    is_of_groups: bool,
    /// They wait for earlier commits under their names, which may be in any range.
    follows: bool,
}

impl Routing {
    pub fn note_loader(&self) {
        self.is_loader.store(true, Relaxed);
    }
}

impl Client {
    /// A reader of `group`. To commit to one, see [`Commit::in_group`].
    pub fn group(&self, group: Group) -> GroupReader {
        GroupReader { router: self.router().clone(), group }
    }

    /// As [`submit`](Self::submit), and says which partition answered a commit of a group.
    pub fn submit_located(
        &self,
        commit: Commit,
        done: impl FnOnce(Outcome, Option<u32>) + Send + 'static,
    ) {
        let done = contained(|(outcome, partition)| done(outcome, partition));
        // Those of different names then need not wait for each other's answers.
        let is_independent =
            commit.id.is_some() && self.router().state.lock().routes.serves_strangers;
        let caller = is_independent.then(|| Caller::new(&<_>::default()));
        self.send(commit, caller, |outcome, partition| {
            done((outcome.map_err(|it| it.error), partition))
        });
    }

    /// Says that its callers have no order among them, as a gateway's have not. A commit that waits for
    /// an earlier one under its name then holds up no other of its group.
    pub fn serve_strangers(&self) {
        self.router().state.lock().routes.serves_strangers = true;
    }

    /// Where `commit` would wait now, for a caller that shares its memory among such places.
    pub fn queue_of(&self, commit: &Commit) -> Queue {
        let Some(position) = commit.group.as_ref().map(|it| Position::of(&it.name)) else {
            return Queue {
                place: self.route().partition.into(),
                is_of_groups: false,
                follows: false,
            };
        };
        let (routes, name) =
            (&self.router().state.lock().routes, commit.id.as_ref().map(|it| &it.client));
        let follows = routes.would_follow(position, name);
        Queue { place: routes.range_of(position), is_of_groups: true, follows }
    }

    /// What this client's partition holds of the pool, with sizes if asked.
    pub async fn ranges(&self, sizes: bool) -> Result<pb::RangeList> {
        self.list_ranges(sizes, false).await
    }

    /// A list that only finds a way `may_be_stale`, since each request's partition checks its tenure.
    async fn list_ranges(&self, sizes: bool, may_be_stale: bool) -> Result<pb::RangeList> {
        let route = self.route();
        let call = |node: Node| async move {
            let mut header = route.header().unwrap_or_default();
            header.max_stale_micros.take_if(|_| !may_be_stale);
            let request = pb::RangesRequest { header: Some(header), sizes };
            let list = rpc(&node).ranges(request).await?.into_inner();
            // So no leader that has yet to see these tenures judges a commit under them.
            route.seen.overheard(list.seq);
            // Of a way, reads rely only on the tenures.
            let tenures = list.ranges.iter().map(|it| it.tenure).max().unwrap_or(0);
            route.seen.saw(if may_be_stale { tenures.min(list.seq) } else { list.seq });
            if may_be_stale {
                route.note_lead(node);
            }
            Ok(list)
        };
        self.read_around_damage(call).await
    }

    /// Runs a call that no node passes on to a sound copy, so a damaged leader must not have the last word.
    async fn read_around_damage<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        call: impl Fn(Node) -> F,
    ) -> Result<T> {
        match self.retry(self.route().reader(0), &call).await {
            Err(error) if error.is_damage() && self.route().has_copies() => {
                self.retry(Want::Replica { turn: 0 }, call).await
            }
            answer => answer,
        }
    }

    /// Whether the first of the given addresses that answers with a store is of a pooled partition, or of a
    /// catalogue, which is of use only to find groups.
    pub async fn is_given_a_pool(&self) -> Result<bool> {
        let (mut answers, mut trouble) = (self.route().fleet.ask_seeds(usize::MAX), None);
        let info = loop {
            trouble = match answers.next().await {
                // A blank node says nothing of its cluster.
                Some((addr, Ok(info))) if info.store_id.is_empty() => {
                    Some(Error::Unavailable(info.detail).at(&addr))
                }
                Some((_, Ok(info))) => break info,
                Some((_, Err(error))) => Some(error),
                None => return Err(trouble.expect("a client has a seed")),
            };
        };
        let id = u128::from_str_radix(&info.store_id, 16).unwrap_or(0);
        Ok(shardroot_types::Info { id, ..<_>::default() }.is_pooled()
            || info.partition == shardroot_groups::CATALOGUE)
    }

    /// Queues `commit` for its group's partition, or with none for this client's.
    pub(crate) fn send(
        &self,
        mut commit: Commit,
        caller: Option<Arc<Caller>>,
        done: impl FnOnce(Result<Receipt, Unsaved>, Option<u32>) + Send + 'static,
    ) {
        let Some(id) = &mut commit.id else { return self.dispatch(commit, caller, done) };
        let weigh = self.weigh_aim(id, commit.group.is_some());
        self.dispatch(commit, caller, |outcome, partition| done(outcome.map_err(weigh), partition));
    }

    fn dispatch(
        &self,
        mut commit: Commit,
        caller: Option<Arc<Caller>>,
        done: impl FnOnce(Result<Receipt, Unsaved>, Option<u32>) + Send + 'static,
    ) {
        if commit.group.is_some() {
            return self.router().commit(commit, caller, Box::new(done));
        }
        if commit.parts() > 0
            && let Err(why) = self.check_grant(Right::Write, None)
        {
            return done(Err(unsent(commit.id.map(finding_out), Cause::Closed, why)), None);
        }
        let (home, own) = (Home::named_by(commit.id.as_ref()), self.route().partition);
        // It may have been meant for this partition, so it must not run in another.
        if matches!(home, Ok(Some(home)) if home.partition != own) {
            commit.id = commit.id.map(finding_out);
        }
        let has_born = commit.id.as_ref().is_some_and(|id| !id.is_bare());
        match home.and_then(|home| Ok((Prepared::new(commit)?, home))) {
            Ok(sent @ (_, None)) => {
                // A `born` that has ended may be of any earlier epoch.
                let would_know = move |it: Origin, cause| {
                    !has_born || cause != Cause::Superseded || it.epoch == 1
                };
                self.send_home(sent, caller, would_know, |it| done(it, None))
            }
            Ok(sent @ (_, Some(Home { partition, origin, .. }))) => {
                // The nodes of an earlier epoch may still have it, and a recovery may go on from them.
                let would_know = move |it: Origin, _| it == origin;
                let explain = move |mut unsaved: Unsaved| {
                    if let CommitError::Refused(_, why) = &mut unsaved.error
                        && partition != own
                    {
                        *why = format!(
                            "its identity is of partition {partition}, which has not saved it; to \
                             commit in partition {own}, take an identity from that one's client"
                        );
                    }
                    unsaved
                };
                let done = move |it: Result<_, _>| done(it.map_err(explain), None);
                self.partition(partition).send_home(sent, caller, would_know, done)
            }
            Err(error) => done(Err(error.into()), None),
        }
    }

    pub(crate) async fn ready_for_groups(&self) {
        self.router().loaded.ready().await;
    }

    fn router(&self) -> &Arc<Router> {
        let Routing { router, is_loader, .. } = &*self.routing;
        // Its own client has no router, so that neither keeps the other alive.
        router.get_or_init(|| Router::new(self.without_routing(), is_loader.clone()))
    }
}

impl GroupReader {
    /// As [`Client::read`].
    pub fn read(&self, reads: Vec<Read>) -> impl Future<Output = Result<Reads>> + Send + use<> {
        let (done, answers) = oneshot::channel();
        self.clone().submit_read(reads, move |answers, _| drop(done.send(answers)));
        async { answers.await.unwrap_or_else(|_| Err(Error::stopped())) }
    }

    /// As [`Client::submit_read`], and says which partition answered.
    pub fn submit_read(
        self,
        reads: Vec<Read>,
        done: impl FnOnce(Result<Reads>, Option<u32>) + Send + 'static,
    ) {
        let done = contained(|(answers, partition)| done(answers, partition));
        let done =
            Box::new(|answers, at: Option<Location>| done((answers, at.map(|it| it.partition))));
        self.router.read(self.group, reads, done);
    }

    /// Reads one key.
    pub async fn get(&self, lane: ShardId, key: impl Into<Bytes>) -> Result<Option<Versioned>> {
        match self.read(vec![Read::Get { shard: lane, key: key.into() }]).await?.answers.pop() {
            Some(Answer::Value(value)) => Ok(value),
            _ => Err(Malformed("a get needs a value").into()),
        }
    }

    /// As [`Client::scan`].
    pub async fn scan(&self, scan: Scan) -> Result<Page> {
        let pin = |scan: Scan| async move {
            let open = |node, header, group| {
                scan::pin(node, pb::Header { group: Some(group), ..header }, scan.clone())
            };
            Ok(self.call(true, open).await?.0)
        };
        let timeout = self.router.client.route().fleet.config.timeout;
        scan::at_one_root(scan, timeout, |reads| self.read(reads), pin).await
    }

    /// Where the group is served now.
    pub async fn locate(&self) -> Result<Location> {
        let (began, mut pause) = (tokio::time::Instant::now(), crate::route::Backoff::default());
        loop {
            match self.locate_once().await {
                // Feeds, dumps and identities begin with this, and add nothing to a flood of reads.
                Err(Error::Overloaded(_))
                    if began.elapsed() < self.router.client.route().fleet.config.timeout =>
                {
                    pause.wait().await
                }
                found => return found,
            }
        }
    }

    async fn locate_once(&self) -> Result<Location> {
        let (done, found) = oneshot::channel();
        // A read of nothing shows that the tenure holds.
        let done = |answers: Result<_>, at: Option<_>| {
            drop(done.send(answers.map(|_| at.expect("it was answered"))))
        };
        self.router.read(self.group.clone(), Vec::new(), Box::new(done));
        found.await.unwrap_or_else(|_| Err(Error::stopped()))
    }

    /// Commit `number` of `name`, with the [`born`](Identity::born) that the group has now. Record it
    /// before the first attempt.
    pub async fn identity(&self, name: impl Into<Bytes>, number: u64) -> Result<Identity> {
        let id = Identity::new(name, number);
        let (born, home) = self.birth().await?;
        Ok(Identity { born: Some(born), home: home.map(Home::text), ..id })
    }

    /// The [`born`](Identity::born) for the group's commits. It lasts until its tenure ends, or its
    /// partition has a restart or an election.
    pub async fn born(&self) -> Result<u64> {
        Ok(self.birth().await?.0)
    }

    async fn birth(&self) -> Result<(u64, Option<Home>)> {
        let steps = async {
            let (client, leader, Location { position, tenure, .. }) = loop {
                let at = self.locate().await?;
                let client = self.router.client.partition(at.partition);
                let group = Group { tenure: at.tenure, ..Group::new(self.group.name.clone()) };
                match client.leader_for(Some(group)).await {
                    Err(error) if error.is_moved() => {}
                    leader => break (client, leader?, at),
                }
            };
            let born = leader.fence.wrapping_add(tenure);
            let revived = match leader.lone {
                true => Identity::OF_LONE_NODE,
                false => client.route().fleet.known.revived(position),
            };
            Ok((born, Home::in_pool(client.route(), revived)))
        };
        self.in_time(steps).await
    }

    /// A `seq` up to which all of the group's versions are at least `age` old, wherever they were
    /// written. Expire by this.
    pub async fn seq_older_than(&self, age: Duration) -> Result<Seq> {
        let age_micros = Some(age.as_micros().try_into().unwrap_or(u64::MAX));
        let call = |node: Node, header: pb::Header, group| async move {
            let header = Some(pb::Header { group: Some(group), ..header });
            let request = pb::SeqAtRequest { header, age_micros, ..<_>::default() };
            Ok(node.rpc().seq_at(request).await?.into_inner().seq)
        };
        Ok(self.call(false, call).await?.0)
    }

    /// Makes a call that is safe to repeat, where the group is served. A `stream` gets a connection of
    /// its own.
    async fn call<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        is_stream: bool,
        call: impl Fn(Node, pb::Header, pb::Group) -> F,
    ) -> Result<(T, u32)> {
        let attempts = async {
            loop {
                let Location { partition, tenure, .. } = self.locate().await?;
                let (client, group) = (
                    self.router.client.partition(partition),
                    Group { tenure, ..self.group.clone() },
                );
                let route = client.route();
                let call =
                    |node| call(node, route.header().unwrap_or_default(), group.clone().into());
                let answer = match is_stream {
                    true => route.stream(true, call).await,
                    false => client.read_around_damage(call).await,
                };
                if !answer.as_ref().is_err_and(Error::is_moved) {
                    answer.iter().for_each(|_| route.fleet.known.glimpses.note());
                    return answer.map(|answer| (answer, partition));
                }
            }
        };
        self.in_time(attempts).await
    }

    /// Gives several `steps` one timeout. One that takes all of that still gives its own error.
    async fn in_time<T>(&self, steps: impl Future<Output = Result<T>>) -> Result<T> {
        let limit = self.router.client.route().fleet.config.timeout;
        let late = |_| Err(Error::Unavailable(format!("this group gave no answer in {limit:?}")));
        tokio::time::timeout(limit.saturating_add(2 * TICK), steps).await.unwrap_or_else(late)
    }
}

fn rpc(node: &Node) -> GroupsClient<Channel> {
    GroupsClient::new(node.line.channel.clone()).max_decoding_message_size(usize::MAX)
}
