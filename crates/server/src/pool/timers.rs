//! Has every node keep track of its groups' timers, a leader carry them out, and reads wait for late ones.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_groups::fleet::Carry;
use shardroot_groups::timers::{Expiry, Indexer, Timekeeper};
use shardroot_groups::{Fault, Host, keys};
use shardroot_store::{Bar, Commit, Read, Store};
use shardroot_wire::pb;
use shardroot_wire::trailers;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::keeper::note;
use crate::service::{Service, blocking};

/// Timers that fall due within this share a commit.
const TICK: Duration = Duration::from_millis(20);
/// How often it asks the store for new timers, none of which is due within a second.
const LONGEST_REST: Duration = Duration::from_millis(250);
/// How long a read waits for late timers, and the least and the most time between its looks.
const PATIENCE: Duration = Duration::from_secs(1);
const POLLS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(160)];
const UNINDEXED: &str = "the index of timers cannot be kept up yet";
const STALLED: &str = "timers cannot delete their keys yet";

/// Runs for as long as the node does.
pub(super) async fn keep_time(service: &Arc<Service>) {
    tokio::join!(carry_out(service), keep_index(service));
}

async fn carry_out(service: &Arc<Service>) {
    let mut keeper = None;
    loop {
        let began = Instant::now();
        let store = service.serving(&pb::Header::default()).ok().filter(|it| it.clock().is_some());
        let rest = match store {
            Some(store) => slice(service, store, &mut keeper).await.unwrap_or(LONGEST_REST),
            None => {
                service.metrics.expiry_lateness.set(0.0);
                LONGEST_REST
            }
        };
        sleep_until(began + rest).await;
    }
}

/// Gives the time from its start until the next.
async fn slice(
    service: &Arc<Service>,
    store: Store,
    slot: &mut Option<Timekeeper>,
) -> Result<Duration, Status> {
    let standing = service.standing();
    let view = service.deeds.refresh(&store, standing.partition).await?;
    let leads = standing.role == pb::Role::Leader && service.await_vouching().await.is_ok();
    let mut keeper = slot.take().unwrap_or_else(|| Timekeeper::new(service.deeds.agenda.clone()));
    let (reader, seen) = (store.clone(), view.clone());
    let tend = move || Ok((keeper.tend(&reader, &seen.survey, leads), keeper));
    let (found, keeper) = blocking(tend).await?;
    let (keeper, mut has_failed) = (slot.insert(keeper), found.iter().any(Result::is_err));
    let save = async |mut expiry: Expiry| {
        let Commit { conditions, ops, .. } = std::mem::take(&mut expiry.commit);
        (Host::commit(&store, (conditions, ops, Carry::Nothing)).await, expiry)
    };
    let found = found.into_iter().filter_map(|it| note(STALLED, it.map_err(Fault::from)));
    let ended = join_all(found.map(save)).await;
    has_failed |= ended.iter().any(|it| it.0.is_err());
    let ended = ended.into_iter().map(|(saved, expiry)| (expiry, note(STALLED, saved).is_some()));
    keeper.settle(&view.survey, ended);
    service.metrics.expiry_lateness.set(keeper.lateness(&store, &view.survey).as_secs_f64());
    Ok(match keeper.rest(&store) {
        Duration::ZERO if leads && !has_failed && keeper.is_behind() => Duration::ZERO,
        rest => rest.clamp(TICK, LONGEST_REST),
    })
}

async fn keep_index(service: &Arc<Service>) {
    let mut indexer = None;
    loop {
        let store = service.serving(&pb::Header::default()).ok().filter(|it| it.clock().is_some());
        let is_busy = match store.filter(|_| service.standing().role == pb::Role::Leader) {
            Some(store) => index_some(service, store, &mut indexer).await.unwrap_or(false),
            None => false,
        };
        sleep(if is_busy { TICK / 4 } else { LONGEST_REST }).await;
    }
}

/// Says whether there is more to do.
async fn index_some(
    service: &Arc<Service>,
    store: Store,
    slot: &mut Option<Indexer>,
) -> Result<bool, Status> {
    let view = service.deeds.refresh(&store, service.standing().partition).await?;
    service.await_vouching().await?;
    let (mut indexer, reader) = (slot.take().unwrap_or_default(), store.clone());
    let (found, indexer) =
        blocking(move || Ok((indexer.tend(&reader, &view.survey), indexer))).await?;
    let indexer = slot.insert(indexer);
    if let Some(Commit { conditions, ops, .. }) =
        note(UNINDEXED, found.map_err(Fault::from)).flatten()
    {
        let saved = Host::commit(&store, (conditions, ops, Carry::Nothing)).await;
        indexer.settle(note(UNINDEXED, saved).is_some());
    }
    Ok(indexer.is_busy())
}

/// Room for the reads that wait for late timers. Any more are turned away at once, since each keeps room
/// in its stream that other groups' reads need.
pub(super) struct Waiting(Semaphore);

impl Default for Waiting {
    fn default() -> Self {
        Self(Semaphore::new(512))
    }
}

impl Service {
    /// Waits until the timers that bar `reads` through `store` are gone, and gives a handle to make them
    /// with. With no `reads` it waits for all of their group's, and that handle has no bar.
    pub(crate) async fn await_timers(
        &self,
        store: Store,
        reads: Option<&Arc<[Read]>>,
    ) -> Result<Store, Status> {
        self.await_timers_for(PATIENCE, store, reads).await
    }

    /// The same for a query that shares its stream. Its client would take a long wait for an overload of
    /// all, so it is soon told to ask again.
    pub(crate) async fn await_timers_briefly(
        &self,
        store: Store,
        reads: &Arc<[Read]>,
    ) -> Result<Store, Status> {
        self.await_timers_for(PATIENCE / 8, store, Some(reads)).await
    }

    async fn await_timers_for(
        &self,
        patience: Duration,
        store: Store,
        reads: Option<&Arc<[Read]>>,
    ) -> Result<Store, Status> {
        let Some((deed, mut bar)) = store.deed().and_then(|it| Some((it, it.bar()?.clone())))
        else {
            return Ok(store);
        };
        let reads = reads.filter(|_| bar.by_key.is_some());
        let (free, began) = (store.clone().under_deed(deed.with_bar(None).into()), Instant::now());
        let (mut place, mut rest) = (None, POLLS[0]);
        loop {
            let is_last = began.elapsed() >= patience;
            if let Some(reads) = reads.cloned() {
                let reader = store.clone();
                if !self.read_lightly(move || reader.is_barred(&reads)).await? {
                    return Ok(store);
                }
            } else if is_last || !bar.is_likely {
                let (reader, late) = (free.clone(), bar.late.clone());
                if blocking(move || reader.scan(late)).await?.entries.is_empty() {
                    return Ok(free);
                }
            }
            self.deeds.agenda.urge(&bar);
            place = place.or_else(|| self.deeds.waiting.0.try_acquire().ok());
            if is_last || place.is_none() {
                let mut late = Status::unavailable(Bar::MESSAGE);
                late.metadata_mut()
                    .insert(trailers::CAUSE, MetadataValue::from_static(trailers::LATE_TIMERS));
                return Err(late);
            }
            sleep(rest).await;
            rest = POLLS[1].min(2 * rest);
            let view = self.deeds.last(&store).expect("a store with deeds is pooled");
            let seat = keys::split(&bar.late.start).and_then(|it| view.seat_at(it.1.position));
            let renewed = match seat.filter(|it| Some(it.0.tenure) == store.tenure()) {
                Some((seat, _)) => self.deeds.agenda.renew(&store, (&view.survey, seat), &bar),
                // The look will say that it has moved.
                None => Some(Bar { is_likely: false, ..bar }),
            };
            let Some(renewed) = renewed else { return Ok(free) };
            bar = renewed;
        }
    }
}
