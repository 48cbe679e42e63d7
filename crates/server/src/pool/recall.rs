//! Has senders deliver again what a lone node lacks when it starts, since its disk may be an old copy.
//!
//! The node serves meanwhile, as letters may always be late. Only dumps and erasures of its groups wait.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::records::Site;
use shardroot_groups::{Fleet, Host, Position, Positions};
use shardroot_store::{Seq, Store};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::drain::{deadline, under};
use super::keeper::led;
use crate::service::{Service, blocking};

/// The least and the most time between two calls to one partition.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(3)];

#[derive(Default)]
pub(super) struct Recalls {
    /// Every sender has answered this node's.
    has_ended: AtomicBool,
    /// For the run of each other's, the `seq` at which this store doubted its arrivals.
    heard: Mutex<HashMap<u64, (Site, Seq)>>,
}

/// Ends once every sender has answered, and never on a node that is not lone.
pub(super) async fn recall(service: &Arc<Service>) {
    service.pooling.vouched.wait().await;
    let view = loop {
        match led(service).await {
            Some(view) => break view,
            None => sleep(PAUSES[0]).await,
        }
    };
    let (survey, pool) = (&view.survey, &service.pool());
    let complete = survey.parts.iter().filter(|it| it.tenure().is_some());
    let receivers: Positions = complete.map(|it| &it.value.positions).collect();
    // Its own senders are of the same moment as their receivers.
    let mut rest =
        Positions::all().without(&survey.deeds().map(|it| &it.value.positions).collect());
    let (run, began) = (pool.0.random(), Instant::now());
    let (mut asked, mut calls) = (HashSet::new(), FuturesUnordered::new());
    while !rest.is_empty() && !receivers.is_empty() {
        // Each is asked apart from the others, so that a silent one holds up none.
        for partition in pool.0.partitions().into_iter().filter(|it| asked.insert(*it)) {
            let between = [rest.clone(), receivers.clone()];
            calls.push(async move {
                let done = pool.recall(partition, run, between).await.unwrap_or_default();
                if done.is_empty() {
                    sleep((began.elapsed() / 8).clamp(PAUSES[0], PAUSES[1])).await;
                }
                (partition, done)
            });
        }
        match calls.next().await {
            Some((partition, done)) => (_, rest) = (asked.remove(&partition), rest.without(&done)),
            None => sleep(PAUSES[0]).await,
        }
    }
    service.pooling.recalls.has_ended.store(true, SeqCst);
}

impl Service {
    /// Whether it may lack letters that their senders count as arrived.
    pub(super) fn awaits_letters(&self) -> bool {
        self.has_led_alone() && !self.pooling.recalls.has_ended.load(SeqCst)
    }

    /// Answers `Ask::Recall`. It writes only if it has letters for those `receivers`.
    pub(super) async fn deliver_again(
        self: &Arc<Self>,
        store: &Store,
        run: u64,
        [senders, receivers]: [Positions; 2],
    ) -> Result<Positions, Status> {
        self.await_vouching().await?;
        let view = self.deeds.refresh(store, self.standing().partition).await?;
        let (deadline, mut done) = (deadline(), Positions::default());
        for deed in view.survey.deeds().filter(|it| it.value.positions.overlaps(&senders)) {
            if !done.is_empty() && Instant::now() >= deadline {
                break;
            }
            let own = under(store, deed);
            let (reader, part) = (own.clone(), deed.value.clone());
            let mut found = blocking(move || Host::outboxes(&reader, &part, None)).await?;
            found.retain(|it| receivers.contains(Position::of(&it.to)));
            if !found.is_empty() {
                // Letters that came with a move are older than its deed.
                let last = self.doubt_once(store, view.survey.site, run).await?.max(deed.version);
                let waiting = self.await_letters(&own, deed.value.copy, found, last, deadline);
                if !waiting.await?.is_empty() {
                    continue;
                }
            }
            done.add(&deed.value.positions);
        }
        Ok(done)
    }

    async fn doubt_once(
        self: &Arc<Self>,
        store: &Store,
        site: Site,
        run: u64,
    ) -> Result<Seq, Status> {
        let heard = &self.pooling.recalls.heard;
        if let Some((_, seq)) = heard.lock().get(&run).filter(|it| it.0 == site) {
            return Ok(*seq);
        }
        let saved = store.commit_own(self.pool().doubt_arrivals()).await;
        let seq = saved.map_err(|error| Status::unavailable(error.to_string()))?.seq;
        heard.lock().insert(run, (site, seq));
        Ok(seq)
    }
}
