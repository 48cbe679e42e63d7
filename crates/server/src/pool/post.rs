//! Has a leader deliver its groups' letters.
//!
//! It hears of an outbox once a commit that posted to it has its outcome. It searches a copy for the
//! others when it begins to serve that: after an election, a take, a thaw or a reconcile.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::{Courier, Host, Outbox};
use shardroot_store::{Commit, Group};
use tokio::sync::Notify;
use tokio::time::{Instant, interval, sleep};

use super::keeper::{led, note};
use super::links::Links;
use crate::service::{Service, blocking};

/// The most outboxes that are delivered at once.
const COURIERS: usize = 256;
/// How often it looks for new deeds, and tries the outboxes that failed.
const TICK: Duration = Duration::from_millis(200);
const HINTS_EVERY: Duration = Duration::from_secs(60);
/// A commit whose outcome was unknown may be saved later, so every copy is searched this often.
const SEARCH_EVERY: Duration = Duration::from_secs(300);

/// The outboxes that may have new letters.
#[derive(Default)]
pub(super) struct Due {
    outboxes: Mutex<HashSet<Outbox>>,
    news: Notify,
}

/// The outboxes of commits that are under way. Drop it once all those have their outcomes.
pub(crate) struct Posted(Arc<Due>, Mutex<Vec<Outbox>>);

impl Due {
    fn add(&self, outboxes: Vec<Outbox>) {
        if !outboxes.is_empty() {
            self.outboxes.lock().extend(outboxes);
            self.news.notify_one();
        }
    }
}

impl Posted {
    pub fn new(service: &Service) -> Self {
        Self(service.pooling.due.clone(), Mutex::default())
    }

    /// Call it before `commit` is placed.
    pub fn note(&self, commit: &Commit) {
        if let Some(group) = commit.group.as_ref().filter(|_| !commit.letters.is_empty()) {
            self.1
                .lock()
                .extend(commit.letters.iter().map(|it| Outbox::new(&group.name, &it.to.name)));
        }
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        self.0.add(std::mem::take(self.1.get_mut()));
    }
}

/// Runs for as long as the node does.
pub(super) async fn post(service: &Arc<Service>) {
    tokio::join!(search(service), deliver(service));
}

async fn search(service: &Arc<Service>) {
    let mut searched = HashMap::<_, Instant>::new();
    loop {
        sleep(TICK).await;
        let (Some(view), Ok(store)) = (led(service).await, service.serving(&<_>::default())) else {
            searched.clear();
            continue;
        };
        searched.retain(|_, at| at.elapsed() < SEARCH_EVERY);
        for deed in view.survey.deeds() {
            let (key, part) = ((store.fence(), deed.value.copy.number, deed.version), &deed.value);
            // A new leader may not show all that was saved until it has passed a barrier.
            if !searched.contains_key(&key)
                && let (Ok(store), part) = (service.for_reads(&<_>::default()).await, part.clone())
                && let Ok(found) = blocking(move || Host::outboxes(&store, &part)).await
            {
                service.pooling.due.add(found);
                searched.insert(key, Instant::now());
            }
        }
    }
}

async fn deliver(service: &Arc<Service>) {
    let (due, courier) = (&service.pooling.due, Courier::new(service.pool()));
    // Each outbox that is in any of the three, and whether it has had news since its round began.
    let mut known = HashMap::<Outbox, bool>::new();
    let (mut queued, mut running, mut failed) =
        (VecDeque::new(), FuturesUnordered::new(), Vec::new());
    let (mut ticks, mut hinted) = (interval(TICK), None::<Instant>);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            () = due.news.notified() => {
                let news = std::mem::take(&mut *due.outboxes.lock());
                queued.extend(news.into_iter().filter(|it| known.insert(it.clone(), true).is_none()));
            }
            _ = ticks.tick(), if !failed.is_empty() => queued.extend(failed.drain(..)),
            Some((outbox, has_more)) = running.next() => match has_more {
                None => failed.push(outbox),
                Some(false) if !known[&outbox] => drop(known.remove(&outbox)),
                Some(_) => queued.push_back(outbox),
            },
        }
        if running.is_empty() && hinted.is_none_or(|at| at.elapsed() > HINTS_EVERY) {
            for (partition, positions) in service.hints().await.positions {
                courier.hint(partition, &positions.parse().unwrap_or_default());
            }
            hinted = Some(Instant::now());
        }
        while let Some(outbox) = queued.pop_front_if(|_| running.len() < COURIERS) {
            known.insert(outbox.clone(), false);
            running.push(round(service, &courier, outbox));
        }
    }
}

/// Says whether `outbox` may have more, unless it failed. Whoever serves its sender next will find it.
async fn round(
    service: &Service,
    courier: &Courier<Links>,
    outbox: Outbox,
) -> (Outbox, Option<bool>) {
    let Some(view) = led(service).await else {
        let is_deposed = service.standing().role == shardroot_wire::pb::Role::Follower;
        return (outbox, is_deposed.then_some(false));
    };
    let Ok((_, (seat, ..))) = view.seat(&Group::new(outbox.from.clone())) else {
        return (outbox, Some(false));
    };
    let delivered = courier.deliver(view.survey.site, seat, &outbox).await;
    (outbox, note("letters wait", delivered))
}
