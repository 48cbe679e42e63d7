//! The client as the core of another language's. A binding only converts values, and wakes its callers.
//!
//! Such a program has no Tokio runtime, may fork, and calls from many threads or tasks that know
//! nothing of each other. So a [`Hosted`] has a thread of its own, and answers each request by a
//! callback, exactly once. A commit that was cancelled or has ended never applies behind a later one.

mod places;
mod requests;

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

pub use self::places::Places;
pub use self::requests::{Feed, Query, Reply, Request};
pub use crate::Place;
use crate::client::contained;
use crate::commits::{Caller, Departures, Unsaved};
use crate::route::Backoff;
use crate::{
    Cause, Client, Commit, CommitError, Config, Conflict, Error, Group, Identity, Receipt, Result,
};

/// A client of one partition, and the thread that it shares with its siblings.
pub struct Hosted(Unforked<(Client, Arc<Host>)>);

/// Why a request failed, sorted by what its caller should do next.
#[derive(Debug)]
pub enum Fault {
    /// It breaks a limit, or the store is not the one that this client was using.
    Invalid(String),
    /// The certificate lacks the role.
    Denied(String),
    /// The history asked for is gone.
    TooOld(String),
    /// No node answered a read in time.
    Unavailable(String),
    /// A read was turned away for all of that time.
    Overloaded(String),
    /// What it reads is damaged.
    Failed(String),
    /// A condition failed, on this key if that is known.
    Conflict(String, Option<Box<Conflict>>),
    /// The commit is not applied, and never will be.
    Refused(Cause, String),
    /// Send the commit again under this identity to find out.
    Unknown(Box<Identity>, String),
    /// The client was closed before a read had its answer.
    Closed,
}

/// A request that is under way. Dropping this does not cancel it.
pub struct Pending(Unforked<Cancel>);

enum Cancel {
    Commit(Arc<Caller>),
    Task(AbortHandle),
    /// A task that commits.
    Both(Arc<Caller>, AbortHandle),
}

/// A value that only the process that made it may use or drop. A forked child shares its parent's
/// sockets and `epoll` set, and lacks its threads.
pub struct Unforked<T> {
    value: Option<T>,
    process: u32,
}

struct Host {
    /// Dropping the sender ends the thread.
    running: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    departures: Departures,
}

/// Answers as closed, unless it has answered before it is dropped.
struct Answering<T>(Option<Done<T>>);

type Done<T> = Box<dyn FnOnce(Result<T, Fault>) + Send>;

impl Hosted {
    /// See [`Client::new`]. Its queue has no bound but that of overload, since each caller waits.
    pub fn start(addrs: Vec<String>, config: Config) -> Result<Self> {
        Self::host(config, |config| Client::new(addrs, config))
    }

    /// Starts anew in a forked child. It refuses whatever store its parent would have.
    pub fn start_in_child(&self, config: Config) -> Result<Self> {
        Self::host(config, |config| Ok(self.client().inherit(config)))
    }

    fn host(config: Config, client: impl FnOnce(Config) -> Result<Client>) -> Result<Self> {
        let failed = |error| Error::Failed(format!("the client cannot start: {error}"));
        let runtime = Builder::new_current_thread().enable_all().build().map_err(failed)?;
        let client = {
            let _entered = runtime.enter();
            client(Config { queue_bytes: usize::MAX, ..config })?
        };
        let (stop, stopped) = oneshot::channel();
        let work = move || {
            let _ = runtime.block_on(stopped);
            // A name's lookup cannot be interrupted.
            runtime.shutdown_background();
        };
        let thread = thread::Builder::new().name("shardroot".into()).spawn(work).map_err(failed)?;
        let host = Host { running: Mutex::new(Some((stop, thread))), departures: <_>::default() };
        Ok(Self(Unforked::new((client, Arc::new(host)))))
    }

    /// See [`Client::partition`].
    pub fn partition(&self, partition: u32) -> Self {
        let (client, host) = self.0.get();
        Self(Unforked::new((client.partition(partition), host.clone())))
    }

    fn client(&self) -> &Client {
        &self.0.get().0
    }

    fn commit(
        &self,
        commit: Commit,
        done: impl FnOnce(Result<Receipt, Unsaved>) + Send + 'static,
    ) -> Pending {
        let (client, host) = self.0.get();
        let caller = Caller::new(&host.departures);
        let done = contained(done);
        client.send(commit, Some(caller.clone()), |outcome, _| done(outcome));
        Pending(Unforked::new(Cancel::Commit(caller)))
    }

    /// As [`Client::erase`]. Once it is cancelled, it deletes no later commit's keys.
    fn erase(
        &self,
        group: Group,
        done: impl FnOnce(Result<Receipt, Fault>) + Send + 'static,
    ) -> Pending {
        let (client, host) = self.0.get();
        let (caller, mut answering) =
            (Caller::new(&host.departures), Answering(Some(Box::new(done))));
        let (client, own) = (client.clone(), caller.clone());
        let work = async move {
            let (erasure, (saved, outcome)) =
                (client.begin_erasure(&group).await?, oneshot::channel());
            client.send(Commit::erasing(group), Some(own), |it, _| _ = saved.send(it));
            let receipt = outcome.await.map_err(|_| Fault::Closed)??;
            erasure.finish().await?;
            Ok(receipt)
        };
        let task =
            self.client().route().fleet.runtime.spawn(async move { answering.answer(work.await) });
        Pending(Unforked::new(Cancel::Both(caller, task.abort_handle())))
    }

    /// Runs a request that is no commit, of `group` or else of the client's partition.
    fn run<T: Send + 'static>(
        &self,
        group: Option<Group>,
        request: impl Future<Output = Result<T>> + Send + 'static,
        done: impl FnOnce(Result<T, Fault>) + Send + 'static,
    ) -> Pending {
        let (client, mut answering) = (self.client().clone(), Answering(Some(Box::new(done))));
        // A block holds what it captures and again what it awaits.
        let request = Box::pin(request);
        let task = self.client().route().fleet.runtime.spawn(async move {
            let (began, result) = (Instant::now(), request.await);
            let left = client.route().fleet.config.timeout.saturating_sub(began.elapsed());
            let result = match result {
                // A read of nothing meets no damage, so it fails only if the whole store is wrong.
                Err(Error::Failed(why)) => {
                    let nothing = match group {
                        Some(group) => client.group(group).read(Vec::new()).left_future(),
                        None => client.read(Vec::new()).right_future(),
                    };
                    Err(match Box::pin(timeout(left, nothing)).await {
                        Ok(Err(error @ Error::Failed(_)))
                            if !error.is_moved() || why == error.to_string() =>
                        {
                            Fault::Invalid(why)
                        }
                        _ => Fault::Failed(why),
                    })
                }
                result => result.map_err(Fault::from),
            };
            answering.answer(result);
        });
        Pending(Unforked::new(Cancel::Task(task.abort_handle())))
    }

    /// The same for a read. One that an overload turns away is sent again, until its time is up.
    fn read<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        group: Option<Group>,
        read: impl Fn(Client) -> F + Send + 'static,
        done: impl FnOnce(Result<T, Fault>) + Send + 'static,
    ) -> Pending {
        let (client, began) = (self.client().clone(), Instant::now());
        let attempts = async move {
            let (mut result, mut pause) = (read(client.clone()).await, Backoff::default());
            while let Err(Error::Unavailable(_) | Error::Overloaded(_)) = result
                && let Some(left) = client.route().fleet.config.timeout.checked_sub(began.elapsed())
            {
                let (pause, again) = (pause.wait(), read(client.clone()));
                match Box::pin(timeout(left, pause.then(|()| again))).await {
                    Ok(again) => result = again,
                    Err(_) => break,
                }
            }
            result
        };
        self.run(group, attempts, done)
    }

    /// Closes the connections, also for its siblings. Every request has its answer by the return.
    pub fn close(&self) {
        let mut running = self.0.get().1.running.lock();
        if let Some((stop, thread)) = running.take() {
            drop(stop);
            thread.join().expect("a task's panic ends in the runtime");
        }
    }
}

impl Pending {
    /// Says that nobody wants the answer. A commit that has been sent may still be saved.
    pub fn cancel(&self) {
        match self.0.get() {
            _ if self.0.is_inherited() => {}
            Cancel::Commit(caller) => caller.leave(),
            Cancel::Task(task) => task.abort(),
            Cancel::Both(caller, task) => {
                caller.leave();
                task.abort();
            }
        }
    }
}

impl<T> Unforked<T> {
    /// Ties `value` to this process.
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process: std::process::id() }
    }

    /// The value. A binding starts anew in a child, and there only copies from this.
    pub fn get(&self) -> &T {
        self.value.as_ref().expect("only the drop takes it")
    }

    fn is_inherited(&self) -> bool {
        self.process != std::process::id()
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}

impl<T> Answering<T> {
    fn answer(&mut self, result: Result<T, Fault>) {
        if let Some(done) = self.0.take() {
            done(result);
        }
    }
}

impl<T> Drop for Answering<T> {
    fn drop(&mut self) {
        self.answer(Err(Fault::Closed));
    }
}

impl Fault {
    /// For a binding that has no value for an operation of the feed.
    pub fn unknown_operation() -> Self {
        Self::Failed("the feed has an operation that this client lacks".into())
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        match error {
            _ if error == Error::stopped() => Self::Closed,
            Error::Invalid(why) => Self::Invalid(why),
            Error::Denied(why) => Self::Denied(why),
            Error::TooOld(why) => Self::TooOld(why),
            Error::Unavailable(why) => Self::Unavailable(why),
            Error::Overloaded(why) => Self::Overloaded(why),
            Error::Failed(why) => Self::Failed(why),
        }
    }
}

impl From<Unsaved> for Fault {
    fn from(Unsaved { error, identity, stopped_by, .. }: Unsaved) -> Self {
        let is_damage = stopped_by.as_ref().is_some_and(Error::is_damage);
        match (error, identity, stopped_by.map(Self::from)) {
            (CommitError::Unknown(_, why), Some(identity), _) => {
                Self::Unknown(identity.into(), why)
            }
            (.., Some(Self::Denied(why))) => Self::Denied(why),
            (.., Some(Self::Failed(why))) if is_damage => Self::Refused(Cause::Damaged, why),
            (.., Some(Self::Failed(why))) | (CommitError::Invalid(why), ..) => Self::Invalid(why),
            (.., Some(Self::Closed)) => Self::Refused(Cause::Closed, "the client is closed".into()),
            (error @ CommitError::Conflict(_), ..) => {
                Self::Conflict(error.to_string(), error.conflict().map(Box::new))
            }
            (CommitError::Refused(cause, why) | CommitError::Unknown(cause, why), ..) => {
                Self::Refused(cause, why)
            }
        }
    }
}
