//! What a pooled partition's leader does by itself. A new leader goes on from what was saved.
//!
//! Each task waits for different partitions, so none may hold up another.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::records::{Part, Saved, Site, State};
use shardroot_groups::{Fault, Patience};
use shardroot_store::Seq;
use shardroot_wire::pb;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::deeds::View;
use super::expiry::{expire, inherit};
use crate::service::Service;

/// How often it looks whether it leads, and has anything to do.
const TICK: Duration = Duration::from_millis(200);
/// Requests wait for a sealed range, so its target is asked this often.
const SEALED_POLL: Duration = Duration::from_millis(25);
/// How often it lists its store, and how often at first while any copy there is not serving.
const LIST_EVERY: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(1)];

const MOVE_WAITS: &str = "a move waits";

/// By target, the store and the `seq` up to which no seal of that store can thaw.
#[derive(Default)]
pub(super) struct Decided(Mutex<HashMap<u32, (Site, Seq)>>);

impl Decided {
    /// The target whose word `part` of `site` waits for, if it is a seal that may thaw.
    pub fn awaited(&self, site: Site, part: &Saved<Part>) -> Option<u32> {
        let State::Sealed(by) = &part.value.state else { return None };
        let known = self.0.lock().get(&by.target.partition).copied();
        known.is_none_or(|it| it.0 != site || it.1 < part.version).then_some(by.target.partition)
    }
}

/// Runs for as long as the node does.
pub(crate) async fn keep(service: Arc<Service>, is_backed_up: bool) {
    service.pooling.is_backed_up.get_or_init(|| is_backed_up);
    while service.replica.store().is_none_or(|store| !store.info().is_pooled()) {
        sleep(TICK).await;
    }
    tokio::join!(
        vouch(&service),
        super::recall::recall(&service),
        carry_on(&service),
        thaw(&service),
        tidy(&service),
        super::scour::scour(&service),
        super::post::post(&service),
        super::timers::keep_time(&service),
        expire(&service),
        inherit(&service)
    );
}

impl Service {
    /// Whether it is lone, or has led so since it started. Peers that have copied it prove nothing.
    pub(crate) fn has_led_alone(&self) -> bool {
        let (standing, known) = (self.replica.standing(), &self.pooling.has_led_alone);
        if standing.is_lone() && standing.role == pb::Role::Leader {
            known.get_or_init(|| ());
        }
        standing.is_lone() || known.get().is_some()
    }

    /// As [`note`], and `cluster status` names a fault that lasts.
    pub(super) fn tell<T>(&self, what: &'static str, result: Result<T, Fault>) -> Option<T> {
        self.replica.note_wait(what, result.as_ref().err().map(ToString::to_string));
        note(what, result)
    }

    pub(crate) fn awaits_vouching(&self) -> bool {
        !self.pooling.vouched.initialized() && self.has_led_alone()
    }

    /// Holds a request back while this is a lone node whose deeds may be from an old disk. To answer
    /// `moved` would not do, since the same tenure may yet hold for the next commit.
    pub(crate) async fn await_vouching(&self) -> Result<(), Status> {
        let vouched = &self.pooling.vouched;
        if !self.awaits_vouching() {
            return Ok(());
        }
        let why = "this lone node has started, and has yet to hear that none of its groups has moved away";
        timeout(5 * TICK, vouched.wait()).await.map(drop).map_err(|_| Status::unavailable(why))
    }
}

async fn vouch(service: &Arc<Service>) {
    loop {
        let standing = service.standing();
        if standing.role == pb::Role::Leader && service.has_led_alone() {
            let asked = service.pool().vouch(standing.partition).await;
            if note("this lone node cannot serve its groups yet", asked).is_some() {
                service.replica.note_vouched();
                return service.pooling.vouched.set(()).unwrap_or(());
            }
        }
        sleep(TICK).await;
    }
}

async fn carry_on(service: &Arc<Service>) {
    let (pool, mut news) = (service.pool(), service.pooling.news.subscribe());
    loop {
        if let Some(current @ (partition, _)) = incoming(service).await {
            // A slow mover sleeps for long, and would hold up the move after one that was cancelled.
            let ended = async {
                while incoming(service).await == Some(current) {
                    sleep(TICK).await;
                }
                sleep(TICK).await;
            };
            tokio::select! {
                result = pool.carry_on(partition) => service.tell(MOVE_WAITS, result).unwrap_or(()),
                () = ended => service.replica.note_wait(MOVE_WAITS, None),
            }
        }
        timeout(TICK, news.changed()).await.ok();
    }
}

/// Each target is asked apart from the others, so that a silent one holds up only its own seals.
async fn thaw(service: &Arc<Service>) {
    let (pool, mut news) = (&service.pool(), service.pooling.news.subscribe());
    let (decided, mut asked) = (&service.pooling.expiry.decided, HashSet::new());
    let mut asks = FuturesUnordered::new();
    loop {
        if let Some(View { survey, .. }) = led(service).await.as_deref() {
            let mut parts = Vec::from_iter(&survey.parts);
            parts.sort_by_key(|it| std::cmp::Reverse(it.version));
            for part in parts {
                if let Some(target) = decided.awaited(survey.site, part)
                    && asked.insert(target)
                {
                    let (site, seq) = (survey.site, part.version);
                    asks.push(async move {
                        let is_decided = pool.decide_seals(site, target, seq).await;
                        match service.tell("a range cannot serve again yet", is_decided) {
                            Some(true) => decided.0.lock().extend([(target, (site, seq))]),
                            Some(false) => sleep(SEALED_POLL).await,
                            None => sleep(TICK).await,
                        }
                        target
                    });
                }
            }
        }
        tokio::select! {
            Some(target) = asks.next() => asked.retain(|it| *it != target),
            _ = timeout(TICK, news.changed()) => {}
        }
    }
}

async fn tidy(service: &Arc<Service>) {
    let (pool, mut news) = (service.pool(), service.pooling.news.subscribe());
    let (mut patience, mut due, mut rested) = (Patience::default(), Instant::now(), Instant::now());
    let mut stirred = due;
    loop {
        match led(service).await.as_deref() {
            Some(View { survey, .. }) if Instant::now() >= due => {
                let tidied = pool.tidy(survey.site.partition, &mut patience).await;
                let is_calm = survey.deeds().count() == survey.parts.len() && survey.hold.is_none();
                let has_failed = note("the pool cannot be tidied yet", tidied).is_none();
                // A drop may wait for a backup, and every store asks the one catalogue.
                let waiting = (stirred.elapsed() / 8).clamp(LIST_EVERY[1], LIST_EVERY[0]);
                let pause = if has_failed || is_calm {
                    LIST_EVERY[usize::from(has_failed)]
                } else {
                    waiting
                };
                due = Instant::now() + pause;
            }
            Some(_) => {}
            None => due = Instant::now(),
        }
        if rested.elapsed() > LIST_EVERY[0] {
            service.pooling.host.rest();
            service.count_preserved().await;
            rested = Instant::now();
        }
        if timeout(TICK, news.changed()).await.is_ok() {
            stirred = Instant::now();
            // A seal's take comes first.
            due = due.min(Instant::now() + TICK / 2);
        }
    }
}

/// This node's partition and the move to it, if it leads.
async fn incoming(service: &Service) -> Option<(u32, u64)> {
    let view = led(service).await?;
    view.survey.incoming().map(|(_, booked)| (view.survey.site.partition, booked.id))
}

/// Its store's deeds, if this node leads.
pub(crate) async fn led(service: &Service) -> Option<Arc<View>> {
    let standing = Some(service.standing()).filter(|it| it.role == pb::Role::Leader)?;
    let store = service.serving(&pb::Header::default()).ok()?;
    service.deeds.refresh(&store, standing.partition).await.ok()
}

pub(super) fn note<T>(what: &str, result: Result<T, Fault>) -> Option<T> {
    match &result {
        Err(Fault::Changed(why)) => tracing::debug!("{what}: {why}"),
        Err(fault) => tracing::warn!("{what}: {fault}"),
        Ok(_) => {}
    }
    result.ok()
}
