//! The client's handle: commits and reads.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardroot_wire::{Malformed, Right};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::commits::{Commits, Unsaved};
use crate::fleet::Fleet;
use crate::groups::Routing;
use crate::lane::Lane;
use crate::readers::Readers;
use crate::reads::Query;
use crate::route::{Failure, Node, Route};
use crate::scan;
use crate::search::Want;
use crate::{
    Answer, Bytes, Cause, Commit, CommitError, Config, Error, Group, Identity, Outcome, Page, Read,
    Reads, Result, Scan, ShardId, Versioned,
};

/// Sends requests to one partition. Clones are cheap, and share one ordered stream of commits.
#[derive(Clone)]
pub struct Client {
    session: Arc<Session>,
    sessions: Sessions,
    /// Whether the caller named the partition. If not, it is 0.
    pub(crate) is_named: bool,
    pub(crate) routing: Arc<Routing>,
}

/// By partition.
type Sessions = Arc<Mutex<HashMap<u32, Arc<Session>>>>;

struct Session {
    route: Arc<Route>,
    commits: OnceLock<Lane<Commits>>,
    readers: Arc<Readers>,
}

impl Client {
    /// A client that starts from the `HOST:PORT` of any of a cluster's nodes. It connects when it
    /// is first used. Make it within a Tokio runtime, which then does its work.
    pub fn new(addrs: impl IntoIterator<Item = impl Into<String>>, config: Config) -> Result<Self> {
        let seeds: Vec<String> = addrs.into_iter().map(Into::into).collect();
        if seeds.is_empty() {
            return Err(Error::Invalid("give the address of at least one node".into()));
        }
        let runtime = Handle::try_current().map_err(|error| Error::Invalid(error.to_string()))?;
        let partition = config.partition;
        let fleet = Fleet::new(seeds, config, runtime);
        fleet.seeds.iter().try_for_each(|addr| fleet.rpc(addr).map(drop))?;
        Ok(Self::open(fleet, Arc::default(), partition))
    }

    /// Like [`new`](Self::new), but fails at once unless one of the addresses answers.
    pub async fn connect(
        addrs: impl IntoIterator<Item = impl Into<String>>,
        config: Config,
    ) -> Result<Self> {
        let client = Self::new(addrs, config)?;
        client.route().fleet.any_seed().await?;
        Ok(client)
    }

    /// A client of another partition, with the same connections and map.
    pub fn partition(&self, partition: u32) -> Self {
        let client = Self::open(self.route().fleet.clone(), self.sessions.clone(), Some(partition));
        Self { routing: self.routing.clone(), ..client }
    }

    /// A client of the same partition, with its own connections and its own order of commits.
    /// Both refuse a store that lacks what either has seen.
    pub fn fork(&self) -> Self {
        let named = self.is_named.then_some(self.route().partition);
        Self::open(self.route().fleet.fork(), Arc::default(), named)
    }

    /// A client for a forked child, on the current runtime, which knows what this one knew.
    pub(crate) fn inherit(&self, config: Config) -> Self {
        let partition = config.partition;
        Self::open(self.route().fleet.inherit(config, Handle::current()), Arc::default(), partition)
    }

    /// Makes this client a run of `task`, which may be any bytes. No commit that an earlier run has left
    /// on its way, as when it was killed, then applies behind a commit of this one in the same
    /// partition. Runs that are alive go on. Call it before the first commit: later calls do nothing.
    pub fn take_over(&self, task: &[u8]) {
        self.route().fleet.task.get_or_init(|| crate::Position::of(task).0);
    }

    /// Saves `commit`. It is queued by this call, whether or not the future is awaited, and applies
    /// at most once and after the commits queued before it, through any failover.
    ///
    /// It ends as unknown only when time runs out. To be able to ask again after that, or after
    /// this process has died, give the commit an identity, and see [`attempt`](Self::attempt).
    ///
    /// A commit [of a group](Commit::in_group) goes to whichever partition has that, and follows it
    /// when it moves. It keeps its order only with that group's commits.
    pub fn commit(&self, commit: Commit) -> impl Future<Output = Outcome> + Send + use<> {
        let (done, outcome) = oneshot::channel();
        self.submit(commit, move |outcome| drop(done.send(outcome)));
        async move { outcome.await.unwrap_or_else(|_| lost()) }
    }

    /// Like [`commit`](Self::commit), for one with your own identity. If it ends as unknown, this also
    /// gives the identity to find out under. That has [`born`](Identity::born), so unlike a bare one
    /// it cannot apply behind this client's later commits.
    pub fn attempt(
        &self,
        commit: Commit,
    ) -> impl Future<Output = (Outcome, Option<Identity>)> + Send + use<> {
        let ((done, outcome), is_own) = (oneshot::channel(), commit.id.is_some());
        self.send(commit, None, move |outcome, _| drop(done.send(outcome)));
        async move {
            match outcome.await {
                Ok(Ok(receipt)) => (Ok(receipt), None),
                Ok(Err(Unsaved { error, identity, .. })) => {
                    let is_unknown = matches!(error, CommitError::Unknown(..));
                    (Err(error), identity.filter(|_| is_own && is_unknown))
                }
                Err(_) => (lost(), None),
            }
        }
    }

    /// Like [`commit`](Self::commit), with a callback. It must be quick, and must not block.
    /// If it panics, other requests go on.
    pub fn submit(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        self.submit_located(commit, |outcome, _| done(outcome));
    }

    /// Waits until the queue has room for a commit, of any group. A full queue turns commits away as overloaded.
    ///
    /// Under a lasting overload the queue shrinks, so that waits stay short. A client that has called
    /// this is a bulk loader, and keeps all of [`Config::queue_bytes`] from then on. Its requests run
    /// out of time only when its queue has not moved for all of [`Config::timeout`].
    pub async fn ready(&self) {
        self.routing.note_loader();
        self.commits().ready().await;
        self.ready_for_groups().await;
    }

    /// Answers `reads` at one root, which holds every commit that was saved before this call. They
    /// are queued by the call. Scans that together pass 32 MiB end early, with a cursor.
    pub fn read(&self, reads: Vec<Read>) -> impl Future<Output = Result<Reads>> + Send + use<> {
        let (done, answers) = oneshot::channel();
        self.submit_read(reads, move |answers| drop(done.send(answers)));
        async { answers.await.unwrap_or_else(|_| Err(Error::stopped())) }
    }

    /// Like [`read`](Self::read), with a callback. It must be quick, and must not block.
    pub fn submit_read(&self, reads: Vec<Read>, done: impl FnOnce(Result<Reads>) + Send + 'static) {
        let allowed = if reads.is_empty() { Ok(()) } else { self.check_grant(Right::Read, None) };
        match allowed.and_then(|()| Query::new(reads, None)) {
            Ok(query) => self.readers().submit(query, self.is_named, contained(done)),
            Err(error) => contained(done)(Err(error)),
        }
    }

    /// Reads one key.
    pub async fn get(&self, shard: ShardId, key: impl Into<Bytes>) -> Result<Option<Versioned>> {
        match self.read(vec![Read::Get { shard, key: key.into() }]).await?.answers.pop() {
            Some(Answer::Value(value)) => Ok(value),
            _ => Err(Malformed("a get needs a value").into()),
        }
    }

    /// Reads a range up to the scan's limits, all at one root.
    pub async fn scan(&self, scan: Scan) -> Result<Page> {
        let route = self.route();
        let pin = |scan: Scan| async move {
            let open = |node| scan::pin(node, route.header().unwrap_or_default(), scan.clone());
            route.stream(self.is_named, open).await.inspect(|_| route.fleet.known.glimpses.note())
        };
        scan::at_one_root(scan, route.fleet.config.timeout, |reads| self.read(reads), pin).await
    }

    /// Denies what a limited certificate does not allow. A node would end the stream for that, and so
    /// fail other requests too.
    pub(crate) fn check_grant(&self, right: Right, group: Option<&Group>) -> Result<()> {
        let Some(tls) = &self.route().fleet.config.tls else { return Ok(()) };
        tls.check_grant(right, group.map(|it| &it.name[..])).map_err(Error::Denied)
    }

    pub(crate) fn route(&self) -> &Arc<Route> {
        &self.session.route
    }

    /// See [`Route::retry`].
    pub(crate) async fn retry<T, F>(&self, want: Want, call: impl FnMut(Node) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.route().retry(want, self.is_named, call).await
    }

    pub(crate) fn readers(&self) -> &Arc<Readers> {
        &self.session.readers
    }

    pub(crate) fn commits(&self) -> &Lane<Commits> {
        self.session.commits.get_or_init(|| Lane::start(self.route(), Want::LEADER, Commits::new()))
    }

    pub(crate) fn without_routing(&self) -> Self {
        Self { routing: Arc::default(), ..self.clone() }
    }

    fn open(fleet: Arc<Fleet>, sessions: Sessions, named: Option<u32>) -> Self {
        let partition = named.unwrap_or(0);
        let new = || {
            let route = Route::new(fleet, partition);
            let readers = Readers::new(route.clone());
            Arc::new(Session { route, commits: OnceLock::new(), readers })
        };
        let session = sessions.lock().entry(partition).or_insert_with(new).clone();
        Self { session, sessions, is_named: named.is_some(), routing: Arc::default() }
    }
}

pub(crate) fn lost() -> Outcome {
    Err(CommitError::Unknown(Cause::Closed, Error::stopped().to_string()))
}

/// A callback runs on the task that all of a lane's callers share, so its panic must end there.
pub(crate) fn contained<T>(
    done: impl FnOnce(T) + Send + 'static,
) -> impl FnOnce(T) + Send + 'static {
    |result| drop(catch_unwind(AssertUnwindSafe(|| done(result))))
}
