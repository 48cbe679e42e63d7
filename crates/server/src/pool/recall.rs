//! Has senders deliver again what a lone node may lack: in each new epoch, after a revival, and when it starts on a disk that
//! 0.5.0 has served from. That release takes no notes, so the disk may be an old copy.
//!
//! The node serves meanwhile, as letters may always be late. Only dumps and erasures of its groups wait.
//! If its partition grows meanwhile, a record has each later leader do the same, until one has ended.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::doubts::was_lone;
use shardroot_groups::fleet::Carry;
use shardroot_groups::recall::setbacks;
use shardroot_groups::records::{Site, Survey};
use shardroot_groups::{Fleet, Letters, Position, Positions, Wanted};
use shardroot_store::{Seq, Store};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::drain::{Outboxes, scanning};
use crate::pool::{deadline, led, under};
use crate::service::{Service, blocking};

/// The least and the most time between two calls to one partition.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(3)];
/// How often it looks whether it has come to lead.
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Recalls {
    /// The [`setbacks`] of this node's, and the receivers for which it has not ended, once it has begun.
    left: Mutex<Option<(u64, Positions)>>,
    /// For the run of each other's, the `seq` at which this store doubted its arrivals.
    heard: Mutex<HashMap<u64, (Site, Seq)>>,
}

/// Runs for as long as the node does.
pub(crate) async fn recall(service: &Arc<Service>) {
    tokio::join!(recall_own(service), recall_owed(service));
}

/// Never begins on a node that is not lone.
async fn recall_own(service: &Arc<Service>) {
    service.pooling.vouched.wait().await;
    // A node that gives up a newer disk starts an epoch while it runs.
    while service.has_led_alone() {
        let Some(view) = led(service).await else {
            sleep(PAUSES[0]).await;
            continue;
        };
        let recalled = async {
            recall_in(service, &view.survey).await;
            std::future::pending().await
        };
        let superseded = async {
            while led(service).await.is_none_or(|it| setbacks(&it.survey) == setbacks(&view.survey))
            {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            () = recalled => {}
            () = superseded => {}
        }
    }
}

async fn recall_in(service: &Arc<Service>, survey: &Survey) {
    let pool = service.pool();
    let show = |left| *service.pooling.recalls.left.lock() = Some((setbacks(survey), left));
    let end = loop {
        match pool.last_recall(survey).await {
            Ok(end) => break end,
            Err(_) => sleep(PAUSES[0]).await,
        }
    };
    let store = service.replica.store();
    let Some(end) = end.filter(|_| store.is_none_or(|it| may_lack(&it, survey))) else {
        return show(Positions::default());
    };
    let bequeath = async {
        loop {
            sleep(PAUSES[0]).await;
            if service.standing().members.len() > 1 && pool.owe_recall(survey.site).await.is_ok() {
                std::future::pending::<()>().await;
            }
        }
    };
    tokio::select! {
        () = ask_senders(service, survey, show) => {}
        () = bequeath => {}
    }
    // If this fails, the next start only asks again.
    pool.commit(survey.site, end, Carry::Nothing).await.ok();
}

/// Looks for the record once in each term that this node leads. No dump waits for this recall, since
/// that of a sender asks the receivers itself.
async fn recall_owed(service: &Arc<Service>) {
    let (pool, mut done) = (service.pool(), None);
    loop {
        sleep(LOOK_EVERY).await;
        let term = Some(service.standing().term);
        if term != done
            && let Some(view) = led(service).await
            && let Ok(owed) = pool.owed_recall(view.survey.site.partition).await
        {
            if let Some(end) = owed {
                ask_senders(service, &view.survey, drop).await;
                if pool.commit(view.survey.site, end, Carry::Nothing).await.is_err() {
                    continue;
                }
            }
            done = term;
        }
    }
}

/// Ends once every sender has answered. Meanwhile it can `show` the receivers that still wait.
async fn ask_senders(service: &Arc<Service>, survey: &Survey, show: impl Fn(Positions)) {
    let pool = &service.pool();
    let complete = survey.parts.iter().filter(|it| it.tenure().is_some());
    let receivers: Positions = complete.map(|it| &it.value.positions).collect();
    // Its own senders are of the same moment as their receivers.
    let mut rest =
        Positions::all().without(&survey.deeds().map(|it| &it.value.positions).collect());
    let mut left = vec![[rest.clone(), receivers.clone()]];
    let (run, began) = (pool.0.random(), Instant::now());
    let (mut asked, mut calls) = (HashSet::new(), FuturesUnordered::new());
    let mut pauses = HashMap::new();
    loop {
        show(left.iter().map(|it| &it[1]).collect());
        // One whose copies have all left may have passed their lack on.
        if rest.is_empty() || (receivers.is_empty() && survey.copies.is_none()) {
            break;
        }
        // Each is asked apart from the others, so that a silent one holds up none.
        for partition in pool.0.partitions().into_iter().filter(|it| asked.insert(*it)) {
            let (between, pause) = ([rest.clone(), receivers.clone()], pauses.remove(&partition));
            calls.push(async move {
                sleep(pause.unwrap_or_default()).await;
                (
                    partition,
                    pool.recall(partition, (survey.site.partition, run), between)
                        .await
                        .unwrap_or_default(),
                )
            });
        }
        let Some((partition, news)) = calls.next().await else {
            sleep(PAUSES[0]).await;
            continue;
        };
        for [senders, waiting] in news {
            left.iter_mut().for_each(|it| it[0] = it[0].without(&senders));
            left.extend((!waiting.is_empty()).then(|| [senders.common(&rest), waiting]));
        }
        left.retain(|it| !it[0].is_empty());
        asked.remove(&partition);
        if std::mem::replace(&mut rest, left.iter().map(|it| &it[0]).collect()) == rest {
            pauses.insert(partition, (began.elapsed() / 8).clamp(PAUSES[0], PAUSES[1]));
        }
    }
    show(Positions::default());
}

/// Whether `store` may ever have lost commits that took letters.
fn may_lack(store: &Store, survey: &Survey) -> bool {
    setbacks(survey) > 1 || was_lone(store)
}

impl Service {
    /// Whether the group `name` may lack letters that their senders count as arrived. The deeds must have
    /// been refreshed.
    pub(crate) fn awaits_letters(&self, name: &[u8]) -> bool {
        let is_left = |store: Store| {
            let Some(view) = self.deeds.last(&store) else { return false };
            let left = self.pooling.recalls.left.lock().clone();
            // Once it has grown and follows, it begins no other.
            let left =
                left.filter(|it| it.0 == setbacks(&view.survey) || !self.standing().is_lone());
            left.is_none_or(|it| it.1.contains(Position::of(name)))
                && may_lack(&store, &view.survey)
        };
        self.has_led_alone() && self.replica.store().is_none_or(is_left)
    }

    /// Answers `Ask::Recall`. It writes only if it has letters for those `receivers`.
    pub(crate) async fn deliver_again(
        self: &Arc<Self>,
        store: &Store,
        (of, run): (u32, u64),
        [senders, receivers]: [Positions; 2],
    ) -> Result<Vec<[Positions; 2]>, Status> {
        self.await_vouching().await?;
        let view = self.deeds.refresh(store, self.standing().partition).await?;
        let (deadline, mut left) = (deadline(), Vec::<[Positions; 2]>::new());
        for deed in view.survey.deeds().filter(|it| it.value.positions.overlaps(&senders)) {
            if left.iter().any(|it| it[1].is_empty()) && Instant::now() >= deadline {
                break;
            }
            let (own, copy, mut waiting) =
                (under(store, deed), deed.value.copy, Positions::default());
            let mut outboxes = Outboxes::new(scanning(&own), &deed.value, Wanted::All);
            while let Some(page) = outboxes.next().await? {
                let (letters, receivers) = (Letters::new(copy, scanning(&own)), receivers.clone());
                let find = blocking(move || {
                    let mut found = Vec::new();
                    for outbox in page {
                        if receivers.contains(Position::of(&outbox.to))
                            || letters.kept(&outbox)?.is_some_and(|it| it.site.partition == of)
                        {
                            found.push(outbox);
                        }
                    }
                    Ok(found)
                });
                let found = find.await?;
                if !found.is_empty() {
                    // Letters that came with a move are older than its deed.
                    let last =
                        self.doubt_once(store, view.survey.site, run).await?.max(deed.version);
                    for (outbox, _) in self.await_letters(&own, copy, found, last, deadline).await?
                    {
                        waiting.add(&Position::of(&outbox.to).into());
                    }
                }
            }
            left.push([deed.value.positions.clone(), waiting]);
        }
        Ok(left)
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
        // That doubts its letters to all other receivers too.
        self.pooling.due.search_again();
        heard.lock().insert(run, (site, seq));
        Ok(seq)
    }
}
