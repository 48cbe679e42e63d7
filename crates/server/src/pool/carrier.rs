//! Carries the calls of many couriers at once.
//!
//! All of a node's couriers run in one task. The calls that they make to one store in one turn of that
//! task, or while the last is on its way, go as one, and commits keep their order. That only saves work: each delivery is conditional on
//! the one before, so they are as safe in any order.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shardroot_groups::fleet::{Ask, Call, Carry, Reply};
use shardroot_groups::{Fault, Fleet, Result, records};
use shardroot_store::observer::Origin;
use shardroot_store::{Answer as Found, Reads};
use tokio::sync::oneshot;

use super::links::Links;

/// A load takes no more calls once it has this many bytes.
const LOAD_BYTES: usize = 1 << 20;

pub(super) struct Carrier {
    links: Links,
    /// Those that have yet to leave. The call that began each will send it.
    loads: Mutex<HashMap<Route, Vec<Load>>>,
    /// Held while a route's loads are on their way.
    turns: Mutex<HashMap<Route, Arc<tokio::sync::Mutex<()>>>>,
}

/// A partition, its store, and whether the calls are commits. Otherwise they are reads.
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
        Self { links, loads: Mutex::default(), turns: Mutex::default() }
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
        let mut answers = match asks.len() {
            1 => Vec::new(),
            _ => part(&asks, call(join(&asks, is_commit)).await),
        }
        .into_iter();
        let mut alone = Vec::new();
        for (ask, caller) in asks.into_iter().zip(callers) {
            match answers.next().flatten() {
                Some(answer) => _ = caller.send(answer),
                None if is_commit => _ = caller.send(call(ask).await),
                None => alone.push(async move { caller.send(call(ask).await) }),
            }
        }
        join_all(alone).await;
    }
}

fn join(asks: &[Ask], is_commit: bool) -> Ask {
    let (mut commits, mut reads) = (Vec::new(), Vec::new());
    for ask in asks.iter().cloned() {
        match ask {
            Ask::Commit { conditions, ops, .. } => commits.push((conditions, ops)),
            Ask::Read(more) => reads.extend(more),
            _ => unreachable!("no other is added to a load"),
        }
    }
    if is_commit { Ask::Commits(commits) } else { Ask::Read(reads) }
}

/// The answers to the first of `asks`. One with none must be asked alone: one read may have met damage that
/// the others do not need, and scans share a limit of bytes.
fn part(asks: &[Ask], joined: Answer) -> Vec<Option<Answer>> {
    match joined {
        Ok((origin, Reply::Commits(outcomes))) => outcomes
            .into_iter()
            .map(|it| Some(it.map(|seq| (origin, Reply::Commit(seq)))))
            .collect(),
        Ok((origin, Reply::Read(Reads { head, answers }))) => {
            let mut answers = answers.into_iter();
            let is_cut = |it: &Found| matches!(it, Found::Page(page) if page.cursor.is_some());
            let share = |ask: &Ask| {
                let Ask::Read(reads) = ask else { return None };
                let answers = Vec::from_iter(answers.by_ref().take(reads.len()));
                let is_whole = answers.len() == reads.len() && !answers.iter().any(is_cut);
                is_whole.then(|| Ok((origin, Reply::Read(Reads { head, answers }))))
            };
            asks.iter().map(share).collect()
        }
        Err(fault @ (Fault::Unavailable(_) | Fault::Changed(_) | Fault::Refused(_)))
            if asks[0].writes() =>
        {
            vec![Some(Err(fault)); asks.len()]
        }
        _ => Vec::new(),
    }
}

impl Fleet for Carrier {
    async fn call(&self, partition: u32, call: Call) -> Answer {
        let route = match (&call.ask, call.origin) {
            (Ask::Commit { carry: Carry::Nothing, .. }, Some(origin)) => (partition, origin, true),
            (Ask::Read(_), Some(origin)) => (partition, origin, false),
            _ => return self.links.call(partition, call).await,
        };
        let (caller, answer) = oneshot::channel();
        if self.add(route, call.ask, caller) {
            tokio::task::yield_now().await;
            let turn = self.turns.lock().entry(route).or_default().clone();
            let _turn = turn.lock().await;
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

    fn level(&self) -> shardroot_store::Level {
        self.links.level()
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
