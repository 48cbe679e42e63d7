//! Has every node keep track of its groups' timers, a leader carry them out, and reads wait for late ones.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_groups::fleet::Carry;
use shardroot_groups::timers::{Expiry, Timekeeper};
use shardroot_groups::{Fault, Host, keys};
use shardroot_store::{Bar, Commit, Store};
use shardroot_wire::pb;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;

use super::keeper::note;
use crate::service::{Service, blocking};

/// Timers that fall due within this share a commit.
const TICK: Duration = Duration::from_millis(20);
/// How often it asks the store for new timers, none of which is due within a second.
const LONGEST_REST: Duration = Duration::from_millis(250);
/// How long a read waits for late timers, and how often it looks.
const PATIENCE: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(10)];
const STALLED: &str = "timers cannot delete their keys yet";

/// Runs for as long as the node does.
pub(super) async fn keep_time(service: &Arc<Service>) {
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

impl Service {
    /// Waits until the timers that bar the reads of `store` are gone, and gives a handle with no bar.
    pub(crate) async fn await_timers(&self, store: Store) -> Result<Store, Status> {
        let Some((deed, mut bar)) = store.deed().and_then(|it| Some((it, it.bar()?.clone())))
        else {
            return Ok(store);
        };
        let (free, began) = (store.clone().under_deed(deed.with_bar(None).into()), Instant::now());
        loop {
            let is_last = began.elapsed() >= PATIENCE[0];
            let (reader, late) = (free.clone(), bar.late.clone());
            if (is_last || !bar.is_likely)
                && blocking(move || reader.scan(late)).await?.entries.is_empty()
            {
                return Ok(free);
            } else if is_last {
                return Err(Status::unavailable(Bar::MESSAGE));
            }
            sleep(PATIENCE[1]).await;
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
