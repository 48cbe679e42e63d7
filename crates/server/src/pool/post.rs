//! Has a leader deliver its groups' letters.
//!
//! It hears of an outbox once a commit that posted to it has its outcome. It searches a copy for the
//! others when it begins to serve that: after an election, a take, a thaw or a reconcile. It
//! searches every copy after any revival in the pool, since a receiver may then lack letters that it had.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::records::{Part, Saved, Site};
use shardroot_groups::{CATALOGUE, Courier, Host, Letters, Outbox, Pool, ROUND_BYTES};
use shardroot_store::{Bytes, Commit};
use shardroot_wire::pb::Role;
use tokio::sync::Notify;
use tokio::time::{Instant, interval, sleep};

use super::carrier::Carrier;
use super::keeper::{led, note};
use super::shares::{Holder, Shares};
use crate::cluster::map;
use crate::service::{Service, blocking};

/// The most outboxes that are delivered at once.
const COURIERS: usize = 512;
/// About the most bytes of letters that they have read. Each is copied a few times on its way.
const CARRIED: usize = 24 << 20;
/// A search slows down while so many outboxes are in line, and finds a sixteenth of that at a time.
const BACKLOG: usize = 4096;
/// Beyond so many outboxes that failed, it forgets them, and searches again.
const MOST_FAILED: usize = 32_768;
/// How often a leader with letters asks the catalogue and its own store about revivals.
const REVIVALS_EVERY: Duration = Duration::from_secs(2);
/// How often it looks for new deeds, and tries the outboxes that failed.
const TICK: Duration = Duration::from_millis(200);
const HINTS_EVERY: Duration = Duration::from_secs(60);
/// A commit whose outcome was unknown may be saved later, and a kept letter may come to be secured.
/// So every copy is searched this often.
const SEARCH_EVERY: Duration = Duration::from_secs(300);
/// How often each copy is searched for outdated stubs, and how often it looks for one that is due.
const SWEEP_EVERY: [Duration; 2] = [Duration::from_secs(24 * 3600), Duration::from_secs(10)];
/// The most positions whose stubs one commit deletes.
const SWEPT: usize = 256;

/// The outboxes that may have new letters.
#[derive(Default)]
pub(crate) struct Due {
    outboxes: Mutex<HashSet<Outbox>>,
    news: Notify,
    /// When it last had any.
    added: Mutex<Option<Instant>>,
    /// How many of them wait for a courier.
    backlog: AtomicUsize,
    /// Every copy is to be searched again.
    is_incomplete: AtomicBool,
}

impl Due {
    pub fn search_again(&self) {
        self.is_incomplete.store(true, Relaxed);
    }

    pub fn add(&self, outboxes: Vec<Outbox>) {
        if !outboxes.is_empty() {
            self.outboxes.lock().extend(outboxes);
            *self.added.lock() = Some(Instant::now());
            self.news.notify_one();
        }
    }
}

/// Runs for as long as the node does.
pub(super) async fn post(service: &Arc<Service>) {
    tokio::join!(
        search(service),
        deliver(service),
        sweep(service),
        watch_revivals(service, || CATALOGUE),
        watch_revivals(service, || service.standing().partition)
    );
}

async fn watch_revivals(service: &Arc<Service>, partition: impl Fn() -> u32) {
    let (due, mut last) = (&service.pooling.due, None);
    loop {
        sleep(REVIVALS_EVERY).await;
        let has_letters = due.added.lock().is_some_and(|at| at.elapsed() < 2 * SEARCH_EVERY);
        if has_letters
            && let Ok(revival) = service.pool().last_revival(partition()).await
            // A partition may be retired before its recall has ended.
            && let now = (revival, map::live(&service.replica.cluster_map()).count())
            && last.replace(now.clone()) != Some(now)
        {
            due.search_again();
        }
    }
}

async fn search(service: &Arc<Service>) {
    let mut searched = HashMap::<_, Instant>::new();
    loop {
        sleep(TICK).await;
        let (Some(view), Ok(store)) = (led(service).await, service.serving(&<_>::default())) else {
            searched.clear();
            continue;
        };
        let is_complete = !service.pooling.due.is_incomplete.swap(false, Relaxed);
        searched.retain(|_, at| is_complete && at.elapsed() < SEARCH_EVERY);
        for deed in view.survey.deeds() {
            let (key, part) = ((store.fence(), deed.value.key(), deed.version), &deed.value);
            if !searched.contains_key(&key) && search_part(service, part).await.is_ok() {
                searched.insert(key, Instant::now());
            }
        }
    }
}

async fn search_part(service: &Service, part: &Part) -> Result<(), tonic::Status> {
    let (due, mut start) = (&service.pooling.due, Bytes::new());
    loop {
        // A new leader may not show all that was saved until it has passed a barrier.
        let (store, part) = (service.for_reads(&<_>::default()).await?, part.clone());
        let page = blocking(move || {
            let letters = Letters::new(part.copy, |scan| store.scan(scan));
            let next = || letters.next_outbox(&part.positions, &mut start).transpose();
            let found =
                std::iter::from_fn(next).take(BACKLOG / 16).collect::<Result<Vec<_>, _>>()?;
            Ok((found, start))
        });
        let found;
        (found, start) = page.await?;
        if found.is_empty() {
            return Ok(());
        }
        due.add(found);
        if due.backlog.load(Relaxed) > BACKLOG {
            sleep(TICK).await;
        }
    }
}

async fn sweep(service: &Arc<Service>) {
    let mut swept = HashMap::<_, Instant>::new();
    loop {
        sleep(SWEEP_EVERY[1]).await;
        swept.retain(|_, at| at.elapsed() < SWEEP_EVERY[0]);
        let Some(view) = led(service).await else { continue };
        for deed in view.survey.deeds() {
            let key = (deed.value.key(), deed.version);
            if !swept.contains_key(&key)
                && sweep_part(service, view.survey.site, deed).await.is_ok()
            {
                swept.insert(key, Instant::now());
            }
        }
    }
}

async fn sweep_part(
    service: &Arc<Service>,
    site: Site,
    deed: &Saved<Part>,
) -> Result<(), tonic::Status> {
    let (store, mut start) = (service.for_reads(&<_>::default()).await?, Bytes::new());
    loop {
        let (store, part) = (store.clone(), deed.value.clone());
        let page = blocking(move || {
            let (letters, ages) =
                (Letters::new(part.copy, |it| store.scan(it)), Host::ages(&store, part.copy)?);
            let next = || letters.next_old_stubs(&part.positions, &ages, &mut start).transpose();
            let ops = std::iter::from_fn(next).take(SWEPT).collect::<Result<Vec<_>, _>>()?;
            Ok((Commit { ops, ..Commit::new() }, start))
        });
        let commit;
        (commit, start) = page.await?;
        if commit.ops.is_empty() {
            return Ok(());
        }
        service.commit_under(site, deed, commit).await?;
    }
}

async fn deliver(service: &Arc<Service>) {
    let (due, courier) = (&service.pooling.due, Courier::new(Pool(Carrier::new(service.pool().0))));
    // Each outbox that is in line, running or failed, and whether it has had news since its round began.
    let mut known = HashMap::<Outbox, bool>::new();
    let (couriers, carried) = (Shares::new(COURIERS), Shares::new(CARRIED));
    let (courier, carried) = (&courier, &carried);
    let mut lines = HashMap::<Holder, VecDeque<Outbox>>::new();
    let (mut queued, mut running, mut failed) = (Vec::new(), FuturesUnordered::new(), Vec::new());
    let (mut ticks, mut hinted) = (interval(TICK), None::<Instant>);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            () = due.news.notified() => {
                let news = std::mem::take(&mut *due.outboxes.lock());
                queued.extend(news.into_iter().filter(|it| known.insert(it.clone(), true).is_none()));
            }
            _ = ticks.tick(), if !failed.is_empty() => queued.append(&mut failed),
            Some((outbox, has_more)) = running.next() => match has_more {
                None if failed.len() < MOST_FAILED => failed.push(outbox),
                None => {
                    known.remove(&outbox);
                    due.search_again();
                }
                Some(false) if !known[&outbox] => drop(known.remove(&outbox)),
                Some(_) => queued.push(outbox),
            },
        }
        if running.is_empty() && hinted.is_none_or(|at| at.elapsed() > HINTS_EVERY) {
            for (partition, positions) in service.hints().await.positions {
                courier.hint(partition, &positions.parse().unwrap_or_default());
            }
            hinted = Some(Instant::now());
        }
        for outbox in queued.drain(..) {
            lines.entry(courier.guess(&outbox.to)).or_default().push_back(outbox);
        }
        lines.retain(|partition, line| {
            while !line.is_empty()
                && let Some(share) = couriers.try_take(*partition, 1)
            {
                let outbox = line.pop_front().expect("it is not empty");
                known.insert(outbox.clone(), false);
                running.push(async move {
                    let (has_more, _share) =
                        (round(service, courier, carried, &outbox).await, share);
                    (outbox, has_more)
                });
            }
            !line.is_empty()
        });
        due.backlog.store(lines.values().map(VecDeque::len).sum(), Relaxed);
    }
}

/// Says whether `outbox` may have more, unless it failed. Whoever serves its sender next will find it.
async fn round(
    service: &Service,
    courier: &Courier<Carrier>,
    carried: &Shares,
    outbox: &Outbox,
) -> Option<bool> {
    let Some(view) = led(service).await else {
        let is_deposed = matches!(service.standing().role, Role::Follower | Role::Standby);
        return is_deposed.then_some(false);
    };
    let Some((seat, _)) = view.seat_at(outbox.position()) else { return Some(false) };
    let delivered = async {
        let round = courier.begin(view.survey.site, seat, outbox).await?;
        let mut share = carried.take(Some(round.partition()), ROUND_BYTES).await;
        let letters = round.collect().await?;
        share.shrink_to(letters.entries.iter().map(|it| it.value.len()).sum());
        round.deliver(letters).await
    };
    note("letters wait", delivered.await)
}
