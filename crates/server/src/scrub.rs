//! Reads every shard now and then, so that damage is found while a peer or a backup can still
//! repair it.
//!
//! The scrub writes nothing, not even its place. Each pass starts at a random shard instead, so
//! that a node that is restarted often still gets to all of them.

mod pace;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use shardroot_store::audit::{Damage, files_of, verify_file};
use shardroot_store::env::Env;
use shardroot_store::observer::{ObserverOptions, Snapshot};
use shardroot_store::{Result, ShardId};
use shardroot_wire::pb;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::service::Service;
use pace::Pace;

/// The first pass starts within this time.
const FIRST_PASS: Duration = Duration::from_secs(600);
/// How often a pass that is due asks whether the node serves yet, and one that rests whether it purges.
const POLL: Duration = Duration::from_millis(200);
/// A pin keeps dead files on the disk, so one that is this old is let go.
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
        service.replica.store().inspect(|store| store.scrub_manifest());
        let mut pass = Pass { service, env, pace: Pace::new(self.rate), pin: None };
        let mut shards = pass.snapshot()?.written_shards();
        let first = ((env.random)() as usize).checked_rem(shards.len());
        shards.rotate_left(first.unwrap_or_default());
        shards.into_iter().take_while(|_| !is_stopped()).try_for_each(|shard| pass.check(shard))
    }
}

/// One reading of all shards.
struct Pass<'a> {
    service: &'a Service,
    env: &'a Env,
    pace: Pace,
    /// With the time when it was taken.
    pin: Option<(Snapshot, Instant)>,
}

impl Pass<'_> {
    fn check(&mut self, shard: ShardId) -> Result<()> {
        // Taken first, so that a store which a repair reopens hears of no damage from before.
        let store = self.service.replica.store();
        // Files that take the place of these meanwhile have just been written.
        let mut whole = Vec::new();
        for (file, size) in files_of(self.snapshot()?, shard) {
            let mut found = verify_file(self.snapshot()?, file);
            if !matches!(found, Ok(None)) {
                // The pin may have been ended, or the shard repaired since.
                self.pin = None;
                found = verify_file(self.snapshot()?, file);
            }
            let found = found?.map(|damage| Damage { shard: Some(shard), ..damage });
            if let (Some(store), Some(damage)) = (&store, &found) {
                store.report_damage(&damage.clone().into());
            }
            self.rest(size);
            if found.is_some() {
                return Ok(());
            }
            whole.push(file);
        }
        store.inspect(|store| store.report_whole(shard, &whole));
        Ok(())
    }

    fn snapshot(&mut self) -> Result<&Snapshot> {
        let pin = match self.pin.take() {
            Some(pin) => pin,
            None => {
                let options = ObserverOptions { memory: 1 << 20 };
                let snapshot = Snapshot::checkpointed(self.env.clone(), options);
                (snapshot.inspect_err(|error| self.service.report_damage(error))?, Instant::now())
            }
        };
        Ok(&self.pin.insert(pin).0)
    }

    /// Waits until `bytes` are paid for, and until no purge runs: a pin would make that fail.
    fn rest(&mut self, bytes: u64) {
        let end = Instant::now() + self.pace.book(bytes);
        loop {
            let is_purging = self.service.replica.store().is_some_and(|store| store.is_purging());
            self.pin.take_if(|(_, taken)| is_purging || taken.elapsed() > PIN_AGE);
            match end.saturating_duration_since(Instant::now()) {
                _ if is_purging => thread::sleep(POLL),
                Duration::ZERO => return,
                left => thread::sleep(left.min(POLL)),
            }
        }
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
