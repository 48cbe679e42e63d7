//! Reads every shard now and then, so that damage is found while a peer or a backup can still
//! repair it.
//!
//! The scrub writes nothing, not even its place. Each pass starts at a random shard instead, so
//! that a node that is restarted often still gets to all of them.

mod pace;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use shardroot_store::audit::{Damage, verify_shard};
use shardroot_store::env::Env;
use shardroot_store::observer::{ObserverOptions, Snapshot};
use shardroot_store::{Error, Result};
use shardroot_wire::pb;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::service::Service;
use pace::Pace;

/// The first pass starts within this time.
const FIRST_PASS: Duration = Duration::from_secs(600);
/// How often a pass that is due asks whether the node serves yet.
const POLL: Duration = Duration::from_millis(200);
/// A pin keeps dead files on the disk, so one that is this old is not used for another shard.
const PIN_AGE: Duration = Duration::from_secs(10);

/// How a node searches its store for damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrub {
    /// The most bytes a second that it reads. 0 turns it off.
    pub rate: u64,
    /// The least time from the start of one pass to the next.
    pub period: Duration,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { rate: 16 << 20, period: Duration::from_hours(24) }
    }
}

impl Scrub {
    pub(crate) async fn run(self, service: Arc<Service>) {
        if self.rate == 0 {
            return;
        }
        // Nodes that start together keep out of step.
        let share = (serving(&service).await.random)() as f64 / u64::MAX as f64;
        sleep(self.period.min(FIRST_PASS).mul_f64(share)).await;
        loop {
            let (rest, env) = (sleep(self.period), serving(&service).await);
            // A pass takes hours, and the runtime would wait for one of its own threads at exit.
            let (service, (done, ended)) = (service.clone(), oneshot::channel());
            thread::spawn(move || {
                let passed = self.pass(&service, &env, || done.is_closed());
                done.send(passed)
            });
            if let Ok(Err(error)) = ended.await {
                tracing::warn!("the scrub could not finish: {error}");
            }
            rest.await;
        }
    }

    fn pass(self, service: &Service, env: &Env, is_stopped: impl Fn() -> bool) -> Result<()> {
        let pin = || {
            let options = ObserverOptions { memory: 1 << 20 };
            let snapshot = Snapshot::checkpointed(env.clone(), options);
            snapshot
                .inspect_err(|error| service.report_damage(error))
                .map(|it| (it, Instant::now()))
        };
        let (mut snapshot, mut pinned) = pin()?;
        let mut shards = snapshot.written_shards();
        let first = ((env.random)() as usize).checked_rem(shards.len());
        shards.rotate_left(first.unwrap_or_default());
        let mut pace = Pace::new(self.rate);
        let mut paced = |bytes| thread::sleep(pace.book(bytes));
        for shard in shards.into_iter().take_while(|_| !is_stopped()) {
            if pinned.elapsed() > PIN_AGE {
                (snapshot, pinned) = pin()?;
            }
            // Taken first, so that a store which a repair reopens hears of no damage from before.
            let store = service.replica.store();
            let mut found = verify_shard(&snapshot, shard, &mut paced);
            if !found.as_ref().is_ok_and(Vec::is_empty) {
                // The pin may have been ended, or the shard repaired since.
                (snapshot, pinned) = pin()?;
                found = verify_shard(&snapshot, shard, &mut paced);
            }
            match (store, found?.into_iter().next()) {
                (Some(store), Some(Damage { file, detail, .. })) => {
                    store.report_damage(&Error::Damaged { file, shard: Some(shard), detail });
                }
                (Some(store), None) => store.report_whole(shard),
                (None, _) => {}
            }
        }
        Ok(())
    }
}

/// Waits until the node serves, and gives what its store is open in.
async fn serving(service: &Service) -> Env {
    loop {
        match service.serving(&pb::Header::default()) {
            Ok(store) => return store.env().clone(),
            Err(_) => sleep(POLL).await,
        }
    }
}
