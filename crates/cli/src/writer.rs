//! Commits and reads, to a directory or to a cluster alike.

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::{BoxFuture, ready};
use futures_util::{FutureExt, TryFutureExt};
use parking_lot::{Condvar, Mutex};
use shardroot_client::{Client, Error, GroupReader};
use shardroot_store::{
    Answer, Cause, Commit, CommitError, Group, Outcome, Read, Reads, Store, Stream,
};
use tokio::sync::oneshot;

use crate::args::{Create, Place, Remote, StoreArgs, Target};
use crate::json::Failure;
use crate::runtime;

pub const POOLED: &str =
    "this store holds groups, and takes writes only as a node: give --addr and --group";

/// The arguments of a command that writes.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("local").multiple(true).conflicts_with("addr")
    .args(["create", "shards", "memory", "history", "carry_limit", "pin_cap", "fsync_delay"])))]
#[command(mut_arg("dir", |dir| dir.conflicts_with("addr").help("A store's directory")))]
pub struct WriterArgs {
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    create: Create,
    #[command(flatten)]
    pub store: StoreArgs,
}

/// A store that this process writes, or a client. Commits apply in the order of the calls.
#[derive(Clone)]
pub enum Writer {
    Store(Store, Arc<Streams>),
    Client { client: Client, shards: u32, group: Option<InGroup> },
}

/// The group that a writer's reads are of, and the partition that answered the last.
#[derive(Clone)]
pub struct InGroup(GroupReader, Arc<Mutex<Option<u32>>>);

/// A store's streams, one after another.
///
/// An unknown outcome ends a stream, and nothing here will retry that commit. The next stream starts
/// once the last has answered all of its commits, since one that waits for the disk could be passed.
pub struct Streams {
    current: Mutex<Current>,
    drained: Condvar,
}

struct Current {
    stream: Stream,
    unanswered: usize,
    has_ended: bool,
}

impl Streams {
    fn commit(self: &Arc<Self>, store: &Store, commit: Commit) -> BoxFuture<'static, Outcome> {
        let mut current = self.current.lock();
        self.drained.wait_while(&mut current, |it| it.has_ended && it.unanswered > 0);
        if std::mem::take(&mut current.has_ended) {
            current.stream = store.stream();
        }
        current.unanswered += 1;
        let (stream, this) = (current.stream.clone(), self.clone());
        drop(current);

        let (done, outcome) = oneshot::channel();
        stream.submit(commit, move |outcome| {
            let mut current = this.current.lock();
            current.has_ended |=
                matches!(outcome, Err(CommitError::Unknown(cause, _)) if cause != Cause::Forgotten);
            current.unanswered -= 1;
            if current.unanswered == 0 {
                this.drained.notify_all();
            }
            done.send(outcome).ok();
        });
        outcome.map(|outcome| outcome.expect("a store answers every commit")).boxed()
    }
}

impl WriterArgs {
    /// Runs `work` with the store open or the cluster reached. The store closes cleanly either way.
    pub fn with<T>(&self, work: impl FnOnce(&Writer) -> Result<T>) -> Result<T> {
        self.with_groups(|_| false, work)
    }

    /// The same for work that `is_for_groups`, and so needs no one partition.
    pub fn with_groups<T>(
        &self,
        is_for_groups: impl FnOnce(&Client) -> bool,
        work: impl FnOnce(&Writer) -> Result<T>,
    ) -> Result<T> {
        self.reaching(Remote::connect, is_for_groups, work)
    }

    /// The same for work that only hands on what it reads, which may then be stale.
    pub fn to_show<T>(
        &self,
        is_for_groups: impl FnOnce(&Client) -> bool,
        work: impl FnOnce(&Writer) -> Result<T>,
    ) -> Result<T> {
        self.reaching(Remote::connect_to_show, is_for_groups, work)
    }

    fn reaching<T>(
        &self,
        connect: impl AsyncFnOnce(&Remote) -> Result<Client>,
        is_for_groups: impl FnOnce(&Client) -> bool,
        work: impl FnOnce(&Writer) -> Result<T>,
    ) -> Result<T> {
        match self.target.place() {
            Place::Dir(dir) => {
                let store = self.store.open(dir, self.create)?;
                let done = work(&Writer::of_store(store.clone()));
                let closed = store.close();
                done.and_then(|value| Ok(closed.map(|()| value)?))
            }
            Place::Remote(remote) => {
                let client = runtime::block_on(connect(remote))?;
                let shards = match is_for_groups(&client) {
                    true => u32::MAX,
                    false => runtime::block_on(client.shards())?,
                };
                // A command would rather wait for a slow partition than be refused.
                runtime::block_on(client.ready());
                let _entered = runtime::get().enter();
                work(&Writer::Client { client, shards, group: None })
            }
        }
    }
}

impl Writer {
    pub fn of_store(store: Store) -> Self {
        let current = Current { stream: store.stream(), unanswered: 0, has_ended: false };
        Self::Store(store, Arc::new(Streams { current: current.into(), drained: Condvar::new() }))
    }

    /// One that leaves the check of shards to the nodes, and whose reads are of `group` if it is given.
    pub fn of_client(client: Client, group: Option<Group>) -> Self {
        let group = group.map(|group| InGroup(client.group(group), Arc::default()));
        Self::Client { client, shards: u32::MAX, group }
    }

    pub fn shards(&self) -> u32 {
        match self {
            Self::Store(store, _) => store.shards(),
            Self::Client { shards, .. } => *shards,
        }
    }

    pub fn commit(&self, commit: Commit) -> BoxFuture<'static, Outcome> {
        match self {
            Self::Store(store, _) if store.info().is_pooled() && !commit.ops.is_empty() => {
                ready(Err(CommitError::Invalid(POOLED.into()))).boxed()
            }
            Self::Store(store, streams) => streams.commit(store, commit),
            Self::Client { client, .. } => client.commit(commit).boxed(),
        }
    }

    /// As [`commit`](Self::commit), with the partition that answered if it is a group's.
    pub fn commit_located(&self, commit: Commit) -> BoxFuture<'static, (Outcome, Option<u32>)> {
        let (Self::Client { client, .. }, Some(_)) = (self, &commit.group) else {
            return self.commit(commit).map(|outcome| (outcome, None)).boxed();
        };
        let (done, outcome) = oneshot::channel();
        client.submit_located(commit, |outcome, partition| drop(done.send((outcome, partition))));
        outcome.map(|outcome| outcome.expect("a client answers every commit")).boxed()
    }

    /// One whose reads are of `group`. A directory has none.
    pub fn reading(&self, group: Group) -> Option<Self> {
        let Self::Client { client, .. } = self else { return None };
        Some(Self::of_client(client.clone(), Some(group)))
    }

    /// The partition that has answered its group's last [`submit_read`](Self::submit_read).
    pub fn partition(&self) -> Option<u32> {
        let Self::Client { group: Some(InGroup(_, partition)), .. } = self else { return None };
        *partition.lock()
    }

    /// Reads at one root.
    pub fn read(&self, reads: Vec<Read>) -> BoxFuture<'static, Result<Reads, Failure>> {
        match self {
            Self::Store(store, _) => ready(store.read(&reads).map_err(failure)).boxed(),
            Self::Client { group: Some(group), .. } => group.0.read(reads).map_err(failure).boxed(),
            Self::Client { client, .. } => client.read(reads).map_err(failure).boxed(),
        }
    }

    /// Like [`read`](Self::read), with a callback that gets the answers as soon as they come.
    pub fn submit_read(
        &self,
        reads: Vec<Read>,
        done: impl FnOnce(Result<Reads, Failure>) + Send + 'static,
    ) {
        match self {
            Self::Store(store, _) => done(store.read(&reads).map_err(failure)),
            Self::Client { group: Some(group), .. } => {
                let InGroup(reader, answered) = group.clone();
                reader.submit_read(reads, move |found, partition| {
                    *answered.lock() = partition;
                    done(found.map_err(failure));
                });
            }
            Self::Client { client, .. } => {
                client.submit_read(reads, |it| done(it.map_err(failure)))
            }
        }
    }

    /// One read. A scan runs to its limit, even if that is more than fits in one reply.
    pub fn answer(&self, read: Read) -> BoxFuture<'static, Result<Answer, Failure>> {
        match (self.clone(), read) {
            (Self::Client { client, group, .. }, Read::Scan(scan)) => {
                let page = runtime::get().spawn(async move {
                    match group {
                        Some(InGroup(reader, _)) => reader.scan(scan).await,
                        None => client.scan(scan).await,
                    }
                });
                page.map(|page| {
                    page.expect("scans do not panic").map(Answer::Page).map_err(failure)
                })
                .boxed()
            }
            (_, read) => self.read(vec![read]).map_ok(|mut reads| reads.answers.remove(0)).boxed(),
        }
    }
}

fn failure(error: impl Into<Error>) -> Failure {
    error.into().into()
}
