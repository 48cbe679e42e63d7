//! Has a leader deliver its groups' letters.
//!
//! It hears of an outbox once a commit that posted to it has its outcome. It [searches](search) for the
//! others when it begins to serve a copy: after an election, a take, a thaw or a reconcile. It
//! does so after any revival in the pool too, since a receiver may then lack letters that it had.

mod lines;
mod search;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shardroot_groups::records::{Part, Saved, Site};
use shardroot_groups::{
    CATALOGUE, Courier, Fault, Filed, Host, Letters, Outbox, Pool, Positions, ROUND_BYTES, Round,
    weight_of,
};
use shardroot_store::{Bytes, Commit, Page, Use};
use shardroot_wire::pb::Role;
use tokio::sync::Notify;
use tokio::time::{Instant, interval, sleep};

use self::lines::{Atlas, Class, Lines};
use super::carrier::Carrier;
use super::keeper::led;
use super::shares::{Holder, Shares};
use crate::cluster::map;
use crate::service::{Service, blocking};

/// The most outboxes that are delivered at once.
const COURIERS: usize = 512;
/// About the most memory that their letters take.
const CARRIED: usize = 24 << 20;
/// A round reads so much before it knows whether it has room.
const FEW_BYTES: usize = 32 << 10;
/// A commit with more letters than this does not have them pass a backlog.
const FEW_LETTERS: usize = 16;
/// Beyond so many outboxes that it has yet to put in line, they are left to a search.
const MOST_NEWS: usize = 65_536;
/// How often a leader with letters asks the catalogue and its own store about revivals.
const REVIVALS_EVERY: Duration = Duration::from_secs(2);
/// How often it looks for new deeds, and tries outboxes that failed.
const TICK: Duration = Duration::from_millis(200);
/// How often it looks whether the receivers of those have moved.
const SORT_EVERY: Duration = Duration::from_secs(1);
const WAIT: &str = "letters wait";
/// The log tells of that once it has lasted so long.
const LONG: Duration = Duration::from_secs(5);
const HINTS_EVERY: Duration = Duration::from_secs(60);
/// A commit whose outcome was unknown may be saved later, and a kept letter may come to be secured.
/// So all are searched for this often.
const SEARCH_EVERY: Duration = Duration::from_secs(300);
/// How often each copy is searched for outdated stubs, and how often it looks for one that is due.
const SWEEP_EVERY: [Duration; 2] = [Duration::from_secs(24 * 3600), Duration::from_secs(10)];
/// The most positions whose stubs one commit deletes, and the most seeks that it takes to find them.
const SWEPT: (usize, usize) = (256, 4096);

/// The outboxes that may have new letters.
#[derive(Default)]
pub(crate) struct Due {
    /// With whether any were left out.
    outboxes: Mutex<(HashMap<Outbox, Class>, bool)>,
    news: Notify,
    /// When it last had any.
    added: Mutex<Option<Instant>>,
    /// Some receivers may have gone back.
    is_revived: AtomicBool,
    /// Each commit that may be placed below the level of the index has a clone, until its outcome.
    early: Arc<()>,
    is_late: AtomicBool,
}

/// What the tasks of this module share.
struct Office<'a> {
    service: &'a Arc<Service>,
    courier: Courier<Carrier>,
    lines: Mutex<Lines>,
    /// Told when a search may be able to go on.
    room: Notify,
    /// Told when the copies with no index are to be walked.
    walk: Notify,
    hinted: Mutex<Option<Instant>>,
    /// The review of kept letters follows a revival, so it does not rest.
    is_urgent: AtomicBool,
    /// A search was given up.
    is_lost: AtomicBool,
}

/// Keeps work that nobody waits for to a small share of a core, once it has proved long.
#[derive(Default)]
pub(super) struct Leisure {
    /// Until when it has used up that share.
    spent: Option<Instant>,
}

impl Leisure {
    const SHARE: u32 = 64;
    /// What it may take at once.
    const BURST: Duration = Duration::from_millis(250);
    /// A step that took longer has waited for something.
    const STEP: Duration = Duration::from_millis(20);

    /// Call it after each step, which `began` then.
    async fn rest_after(&mut self, began: Instant) {
        let cost = began.elapsed().min(Self::STEP) * Self::SHARE;
        let spent = *self.spent.insert(self.spent.unwrap_or(began).max(began) + cost);
        sleep(spent.duration_since(Instant::now() + Self::BURST * Self::SHARE)).await;
    }
}

impl Due {
    /// Says that some receivers may have gone back.
    pub fn search_again(&self) {
        self.is_revived.store(true, Relaxed);
    }

    /// Adds some that were asked for together.
    pub fn add(&self, outboxes: Vec<Outbox>) {
        let count = outboxes.len();
        self.add_each(outboxes.into_iter().map(|it| (it, count)));
    }

    /// The same for some that each came among so many.
    pub fn add_each(&self, outboxes: impl ExactSizeIterator<Item = (Outbox, usize)>) {
        if outboxes.len() == 0 {
            return;
        }
        let (news, has_gap) = &mut *self.outboxes.lock();
        for (outbox, count) in outboxes {
            let class = if count > FEW_LETTERS { Class::Wide } else { Class::Prompt };
            if news.len() < MOST_NEWS {
                news.entry(outbox).and_modify(|it| *it = class.min(*it)).or_insert(class);
            } else {
                *has_gap = true;
            }
        }
        self.wake(true);
    }

    fn wake(&self, has_news: bool) {
        if has_news {
            self.note_letters();
            self.news.notify_one();
        }
    }

    fn note_letters(&self) {
        *self.added.lock() = Some(Instant::now());
    }

    /// Take it before a commit with letters or rules learns the level, and keep it until its outcome.
    pub fn while_early(&self) -> Option<Arc<()>> {
        (!self.is_late.load(SeqCst)).then(|| self.early.clone())
    }

    /// Ask only at the level of the index. It says whether every such commit now has its entries.
    fn has_no_early_commit(&self) -> bool {
        self.is_late.store(true, SeqCst);
        Arc::strong_count(&self.early) == 1
    }
}

impl Atlas for Courier<Carrier> {
    fn guess_from(&self, position: u64) -> (Holder, Range<u64>) {
        self.guess_from(position)
    }

    fn is_silent(&self, holder: Holder) -> bool {
        holder.is_some_and(|it| self.is_silent(it))
    }
}

/// Runs for as long as the node does.
pub(super) async fn post(service: &Arc<Service>) {
    let courier = Courier::new(Pool(Carrier::new(service.pool().0)));
    let (lines, room, walk, hinted, is_urgent, is_lost) = Default::default();
    let office = Office { service, courier, lines, room, walk, hinted, is_urgent, is_lost };
    tokio::join!(
        office.deliver(),
        office.watch_deeds(),
        office.search(Filed::Waiting),
        office.search(Filed::Kept),
        office.walk_unlisted(),
        office.clear_strays(),
        sweep(service),
        office.watch_revivals(|| CATALOGUE),
        office.watch_revivals(|| service.standing().partition)
    );
}

impl Office<'_> {
    async fn watch_revivals(&self, partition: impl Fn() -> u32) {
        let (service, due, mut last) = (self.service, &self.service.pooling.due, None);
        loop {
            sleep(REVIVALS_EVERY).await;
            let has_letters = due.added.lock().is_some_and(|at| at.elapsed() < 2 * SEARCH_EVERY);
            if has_letters
                && let Ok(revival) = service.pool().last_revival(partition()).await
                // A partition may be retired before its recall has ended.
                && let now = (revival, map::live(&service.replica.cluster_map()).count())
            {
                match last.replace(now.clone()) {
                    Some(last) if last != now => due.search_again(),
                    Some(_) => {}
                    // One may have come since the last review began.
                    None => self.is_lost.store(true, Relaxed),
                }
            }
        }
    }

    async fn take_hints(&self) {
        if self.hinted.lock().is_none_or(|at| at.elapsed() > HINTS_EVERY) {
            for (partition, positions) in self.service.hints().await.positions {
                self.courier.hint(partition, &positions.parse().unwrap_or_default());
            }
            *self.hinted.lock() = Some(Instant::now());
        }
    }

    async fn deliver(&self) {
        let (due, atlas) = (&self.service.pooling.due, &self.courier);
        let (couriers, carried) = (Shares::new(COURIERS), &Shares::new(CARRIED));
        let (mut running, mut ticks) = (FuturesUnordered::new(), interval(TICK));
        let (mut sorted, mut has_reported) = (Instant::now(), false);
        let mut charge = (0, None);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let is_idle = self.lines.lock().is_idle();
            tokio::select! {
                () = due.news.notified() => {
                    if running.is_empty() {
                        self.take_hints().await;
                    }
                    let (news, has_gap) = std::mem::take(&mut *due.outboxes.lock());
                    let mut lines = self.lines.lock();
                    news.into_iter().for_each(|(outbox, class)| lines.add(atlas, outbox, class));
                    if has_gap {
                        *lines.unsearched(Filed::Waiting) = Positions::all();
                    }
                }
                now = ticks.tick(), if !is_idle => {
                    let mut lines = self.lines.lock();
                    if now >= sorted + SORT_EVERY {
                        lines.sort(atlas);
                        sorted = now;
                    }
                    lines.tick(Instant::now());
                    due.note_letters();
                    self.service.replica.note_wait(WAIT, report(&lines, Duration::ZERO));
                    let report = report(&lines, LONG);
                    match (&report, std::mem::replace(&mut has_reported, report.is_some())) {
                        (Some(report), false) => tracing::warn!("{WAIT}: {report}"),
                        (None, true) => tracing::info!("no letter waits any more"),
                        _ => {}
                    }
                }
                Some(first) = running.next() => {
                    let mut ended = vec![first];
                    while let Some(Some(next)) = running.next().now_or_never() {
                        ended.push(next);
                    }
                    let mut lines = self.lines.lock();
                    ended.into_iter().for_each(|(turn, has_more)| lines.end(atlas, turn, has_more));
                }
            }
            let held = (self.lines.lock().bytes() + carried.held()).next_multiple_of(1 << 20);
            if held != charge.0 {
                let store = self.service.replica.store();
                charge = (held, store.map(|it| it.memory().force(Use::Letters, held as u64)));
            }
            let turns = self.lines.lock().begin(atlas, |holder| couriers.try_take(holder, 1));
            if !turns.is_empty() {
                self.room.notify_waiters();
            }
            running.extend(turns.into_iter().map(|(turn, share)| async move {
                let (has_more, _share) = (self.round(carried, &turn.ticket.outbox).await, share);
                (turn, has_more)
            }));
        }
    }

    /// Says whether `outbox` may have more, or why it failed. Whoever serves its sender next will find it.
    async fn round(&self, carried: &Shares, outbox: &Outbox) -> Result<bool, String> {
        let Some(view) = led(self.service).await else {
            let is_deposed = matches!(self.service.standing().role, Role::Follower | Role::Standby);
            return if is_deposed {
                Ok(false)
            } else {
                Err("their own partition does not serve".into())
            };
        };
        let Some((seat, _)) = view.seat_at(outbox.position()) else { return Ok(false) };
        let delivered = async {
            let round = self.courier.begin(view.survey.site, seat, outbox).await?;
            let holder = Some(round.partition());
            // Most rounds have little, and few at a time can have room for the most.
            if let Some(letters) = self.at_hand(view.survey.site, &round)
                && let Some(_share) =
                    carried.try_take(holder, letters.entries.iter().map(weight_of).sum())
            {
                return round.deliver(letters).await;
            }
            let mut share = carried.take(holder, ROUND_BYTES).await;
            let mut letters = round.collect().await?;
            // Many small letters take more than their bytes. It may not wait for room while it holds some.
            let weight: usize = letters.entries.iter().map(weight_of).sum();
            let more = weight.checked_sub(ROUND_BYTES).map(|it| carried.try_take(holder, it));
            if let Some(None) = more {
                let mut sum = 0;
                let is_beyond = |it| {
                    sum += weight_of(it);
                    sum - weight_of(it) >= ROUND_BYTES
                };
                if let Some(at) = letters.entries.iter().position(is_beyond) {
                    letters.cursor = letters.entries.drain(at..).next().map(|it| it.key);
                }
            }
            share.shrink_to(weight);
            round.deliver(letters).await
        };
        delivered.await.map_err(|fault: Fault| {
            tracing::debug!("{WAIT}: {fault}");
            fault.to_string()
        })
    }

    /// The letters of `round`, if they are few and need no disk. Its beginning has passed a barrier.
    fn at_hand(&self, site: Site, round: &Round<'_, Carrier>) -> Option<Page> {
        let store = self.service.serving(&<_>::default()).ok();
        let store = store.filter(|it| site.origin == it.info().into())?;
        Round::<Carrier>::collected(store.read_cached_up_to(&round.scans(), FEW_BYTES).ok()??).ok()
    }
}

/// Which letters have waited so `long`, and why.
fn report(lines: &Lines, long: Duration) -> Option<String> {
    let mut troubles = lines.troubles(long);
    let (holder, why) = troubles.next()?;
    let to = holder.map_or("groups that it cannot find".into(), map::name);
    Some(match troubles.count() {
        0 => format!("those to {to}: {why}"),
        more => format!("those to {to} and {more} more: {why}"),
    })
}

async fn sweep(service: &Arc<Service>) {
    let (mut swept, mut leisure) = (HashMap::<_, Instant>::new(), Leisure::default());
    loop {
        sleep(SWEEP_EVERY[1]).await;
        swept.retain(|_, at| at.elapsed() < SWEEP_EVERY[0]);
        let Some(view) = led(service).await else { continue };
        for deed in view.survey.deeds() {
            let key = (deed.value.key(), deed.version);
            if !swept.contains_key(&key)
                && sweep_part(service, view.survey.site, deed, &mut leisure).await.is_ok()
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
    leisure: &mut Leisure,
) -> Result<(), tonic::Status> {
    let (store, mut start) = (service.for_reads(&<_>::default()).await?, Bytes::new());
    loop {
        let (store, part, began) = (store.clone(), deed.value.clone(), Instant::now());
        let page = blocking(move || {
            let (letters, ages) =
                (Letters::new(part.copy, |it| store.scan(it)), Host::ages(&store, part.copy)?);
            let mut seeks = SWEPT.1;
            let next = || {
                letters.next_old_stubs(&part.positions, &ages, (&mut start, &mut seeks)).transpose()
            };
            let ops = std::iter::from_fn(next).take(SWEPT.0).collect::<Result<Vec<_>, _>>()?;
            Ok((Commit { ops, ..Commit::new() }, start, seeks))
        });
        let (commit, seeks);
        (commit, start, seeks) = page.await?;
        leisure.rest_after(began).await;
        if !commit.ops.is_empty() {
            service.commit_under(site, deed, commit).await?;
        } else if seeks > 0 {
            return Ok(());
        }
    }
}
