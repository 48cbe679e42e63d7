//! A node's life: its replica is open, closed and open again until the node is stopped.
//!
//! The process outlives its store. A disk error closes the store for a moment. Damage or a long
//! absence closes it until a peer's image has been fetched.
//!
//! All decisions are here, and need no particular runtime. Whatever takes a socket, a thread or a
//! timer comes from a [`Host`], so a server and a simulation run the same code.

mod fetch;
mod pace;
mod source;

use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{Either, join, select};
use shardroot_store::env::Env;
use shardroot_store::{Bytes, Error, Result, ShardId, image};

use self::fetch::Fetcher;
pub use self::source::{Opening, Pins, Reader};
use crate::{Member, Output, Role, Status};

/// The time between tries to open a store, or to fetch one.
const RETRY: Duration = Duration::from_secs(1);

/// What a node's life takes from the world.
#[expect(async_fn_in_trait, reason = "a simulation's futures are not `Send`, and a server's are")]
pub trait Host {
    /// A connection to a peer's [`Reader`].
    type Line: Line;

    /// Lets `span` pass.
    async fn sleep(&self, span: Duration);

    /// Runs `work` where it may wait for the disk.
    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T;

    /// Ends when the node is told to stop.
    async fn stopping(&self);

    /// Opens a [`Replica`](crate::Replica), drives it until an output is an [`Exit`] or the node
    /// stops, and closes it. It fails if the open does, or the close of a node that stops.
    async fn drive(&self) -> Result<Exit>;

    /// The replica's status, while one is being driven.
    async fn status(&self) -> Option<Status>;

    /// The partition's other nodes, as far as they are known without the store.
    async fn peers(&self) -> Vec<Member>;

    /// Gives `opening` to the [`Pins`] of `peer`, and brings back their answer.
    async fn connect(&self, peer: &Member, opening: Opening)
    -> Result<(Self::Line, Bytes), String>;

    /// Tells clients and operators why the store is closed.
    fn show(&self, why: String);

    /// Tells them how far a fetch has come. It is called for each piece.
    fn show_progress(&self, detail: String, bytes: u64);

    /// An image has been installed, with these shards fetched whole.
    fn installed(&self, repaired: &[ShardId]);
}

/// One connection to a peer that serves an image.
#[expect(async_fn_in_trait, reason = "as for `Host`")]
pub trait Line {
    /// Brings back what the peer's [`Reader`] makes of `request`, and the peer's
    /// [gear](Status::gear).
    async fn ask(&mut self, request: Bytes) -> Result<(Bytes, u32), String>;
}

/// How a node fetches an image.
#[derive(Clone, Copy, Debug)]
pub struct Fetching {
    /// The most bytes a second by which it gains on its source.
    pub rate: u64,
    /// The size of one request.
    pub request_bytes: u64,
}

/// Why a replica was closed.
#[derive(Debug)]
pub enum Exit {
    /// The node is stopping.
    Stopped,
    /// The disk failed. Open it again after a while.
    Restart {
        /// What failed.
        why: String,
        /// How long to wait.
        after: Duration,
    },
    /// It needs a peer's image.
    Fetch {
        /// What is wrong with its own copy.
        why: String,
        /// The leader that said so.
        from: Member,
        /// Shards to fetch whole.
        damaged: Vec<ShardId>,
        /// The entry that an image must pass, to be of any use.
        past: Option<u64>,
        /// The highest term that the replica had seen.
        term: u64,
    },
}

impl Exit {
    /// The exit that `output` asks for, if it asks for one.
    pub fn of(output: Output) -> Option<Self> {
        match output {
            Output::FetchImage { from, reason, damaged, past, term } => {
                Some(Self::Fetch { why: reason, from, damaged, past, term })
            }
            Output::Restart { reason, after } => Some(Self::Restart { why: reason, after }),
            Output::Send { .. }
            | Output::Redial(_)
            | Output::AskCatalogue(_)
            | Output::Changed(_) => None,
        }
    }
}

/// Runs the node whose directory is in `env` until it is stopped. It fails only with an error that
/// needs an operator, such as another node's directory.
pub async fn live(host: &impl Host, env: &Env, fetching: Fetching) -> Result<()> {
    let fetcher = Fetcher::new(env.clone(), fetching);
    loop {
        let exit = match drive(host, env).await {
            Err(error @ (Error::Io { .. } | Error::Unavailable(_))) if !is_stopping(host) => {
                Exit::Restart { why: error.to_string(), after: RETRY }
            }
            exit => exit?,
        };
        let (Exit::Restart { why, .. } | Exit::Fetch { why, .. }) = &exit else { return Ok(()) };
        tracing::warn!("the store is closed for now: {why}");
        host.show(why.clone());
        if unless(host.stopping(), recover(host, &fetcher, exit)).await.is_none() {
            return Ok(());
        }
    }
}

fn is_stopping(host: &impl Host) -> bool {
    host.stopping().now_or_never().is_some()
}

/// Drives the replica once. If it catches up by the log after all, what a fetch had staged goes.
async fn drive(host: &impl Host, env: &Env) -> Result<Exit> {
    let (end, ended) = oneshot::channel::<()>();
    let driven = host.drive().inspect(|_| drop(end));
    let tidy = async {
        let env = env.clone();
        if unless(ended, caught_up(host)).await.is_some()
            && let Err(error) = host.blocking(move || image::discard_staged(&env)).await
        {
            tracing::warn!(%error, "could not remove the files of an unfinished fetch");
        }
    };
    join(driven, tidy).await.0
}

/// Ends once the replica serves, and has no repair to wait for.
async fn caught_up(host: &impl Host) {
    let serves = |it: Status| matches!(it.role, Role::Leader | Role::Follower) && !it.damaged;
    while !host.status().await.is_some_and(serves) {
        host.sleep(RETRY).await;
    }
}

/// Does what must be done before the store is opened again.
async fn recover(host: &impl Host, fetcher: &Fetcher, exit: Exit) {
    match exit {
        Exit::Stopped => {}
        Exit::Restart { after, .. } => host.sleep(after).await,
        Exit::Fetch { why, from, damaged, past, term } => {
            match fetcher.fetch(host, &from, &damaged, past, term).await {
                Ok(()) => host.installed(&damaged),
                // The store is opened again, since its peers may be waiting for this node's vote.
                Err(failure) => {
                    tracing::warn!("{failure}");
                    host.show(format!("{why}; {failure}"));
                    host.sleep(RETRY).await;
                }
            }
        }
    }
}

/// Runs `work`, unless `end` comes first.
async fn unless<T>(end: impl Future, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(end), pin!(work)).await {
        Either::Left(_) => None,
        Either::Right((done, _)) => Some(done),
    }
}
