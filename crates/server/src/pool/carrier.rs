//! Carries the calls of many couriers at once.
//!
//! All of a node's couriers run in one task. The calls that they make to one store in one turn of that
//! task go as one, and commits keep their order. That only saves work: each delivery is conditional on
//! the one before, so they are as safe in any order.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shardroot_groups::fleet::{Ask, Call, Carry, Reply};
use shardroot_groups::{Fault, Fleet, Result, records};
use shardroot_store::observer::Origin;
use shardroot_store::{Read, Reads};
use tokio::sync::oneshot;

use super::links::Links;

/// A load takes no more calls once it has this many bytes.
const LOAD_BYTES: usize = 1 << 20;

pub(super) struct Carrier {
    links: Links,
    /// Those that have yet to leave. The call that began each will send it.
    loads: Mutex<HashMap<Route, Vec<Load>>>,
}

/// A partition, its store, and whether the calls are commits. Otherwise they are gets.
type Route = (u32, Origin, bool);
type Answer = Result<(Origin, Reply)>;

#[derive(Default)]
struct Load {
    asks: Vec<Ask>,
    callers: Vec<oneshot::Sender<Answer>>,
    bytes: usize,
}

impl Carrier {
    pub fn new(links: Links) -> Self {
        Self { links, loads: Mutex::default() }
    }

    /// Adds `ask` to the last load of `route`. It says whether that route had none.
    fn add(&self, route: Route, ask: Ask, caller: oneshot::Sender<Answer>) -> bool {
        let (bytes, mut loads) = (records::encode(&ask).len(), self.loads.lock());
        let loads = loads.entry(route).or_default();
        let is_first = loads.is_empty();
        if loads.last().is_none_or(|it| it.bytes >= LOAD_BYTES) {
            loads.push(Load::default());
        }
        let load = loads.last_mut().expect("one was just added");
        load.asks.push(ask);
        load.callers.push(caller);
        load.bytes += bytes;
        is_first
    }

    async fn send(&self, (partition, origin, is_commit): Route, Load { asks, callers, .. }: Load) {
        let call = |ask| self.links.call(partition, Call { origin: Some(origin), ask });
        let answers = match asks.len() {
            1 => None,
            _ => part(&asks, call(join(&asks, is_commit)).await),
        };
        match answers {
            Some(answers) => callers.into_iter().zip(answers).for_each(|(to, it)| _ = to.send(it)),
            None if is_commit => {
                for (ask, caller) in asks.into_iter().zip(callers) {
                    caller.send(call(ask).await).ok();
                }
            }
            None => {
                let alone = async |(ask, to): (_, oneshot::Sender<_>)| to.send(call(ask).await);
                join_all(asks.into_iter().zip(callers).map(alone)).await;
            }
        }
    }
}

fn join(asks: &[Ask], is_commit: bool) -> Ask {
    let (mut commits, mut reads) = (Vec::new(), Vec::new());
    for ask in asks.iter().cloned() {
        match ask {
            Ask::Commit { conditions, ops, .. } => commits.push((conditions, ops)),
            Ask::Read(gets) => reads.extend(gets),
            _ => unreachable!("no other is added to a load"),
        }
    }
    if is_commit { Ask::Commits(commits) } else { Ask::Read(reads) }
}

/// The answer to each of `asks`, unless each must be asked alone: a node of 0.5.0 takes one commit in a
/// call, and one get may have met damage that the others do not need.
fn part(asks: &[Ask], joined: Answer) -> Option<Vec<Answer>> {
    match joined {
        Ok((origin, Reply::Commits(outcomes))) => {
            Some(outcomes.into_iter().map(|it| Ok((origin, Reply::Commit(it?)))).collect())
        }
        Ok((origin, Reply::Read(Reads { head, answers }))) => {
            let mut answers = answers.into_iter();
            let share = |ask: &Ask| {
                let Ask::Read(gets) = ask else { return None };
                let answers = Vec::from_iter(answers.by_ref().take(gets.len()));
                let is_whole = answers.len() == gets.len();
                is_whole.then(|| Ok((origin, Reply::Read(Reads { head, answers }))))
            };
            asks.iter().map(share).collect()
        }
        Err(fault @ (Fault::Unavailable(_) | Fault::Changed(_)))
            if matches!(asks[0], Ask::Commit { .. }) =>
        {
            Some(vec![Err(fault); asks.len()])
        }
        _ => None,
    }
}

impl Fleet for Carrier {
    async fn call(&self, partition: u32, call: Call) -> Answer {
        // Scans share one limit of bytes, so one could cut another short.
        let route = match (&call.ask, call.origin) {
            (Ask::Commit { carry: Carry::Nothing, .. }, Some(origin)) => (partition, origin, true),
            (Ask::Read(reads), Some(origin))
                if reads.iter().all(|it| matches!(it, Read::Get { .. })) =>
            {
                (partition, origin, false)
            }
            _ => return self.links.call(partition, call).await,
        };
        let (caller, answer) = oneshot::channel();
        if self.add(route, call.ask, caller) {
            tokio::task::yield_now().await;
            let loads = self.loads.lock().remove(&route).expect("only this call takes them");
            for load in loads {
                self.send(route, load).await;
            }
        }
        answer.await.unwrap_or_else(|_| Err(Fault::Unavailable("its call was given up".into())))
    }

    fn partitions(&self) -> Vec<u32> {
        self.links.partitions()
    }

    fn now(&self) -> Duration {
        self.links.now()
    }

    async fn sleep(&self, span: Duration) {
        self.links.sleep(span).await;
    }

    fn random(&self) -> u64 {
        self.links.random()
    }
}
