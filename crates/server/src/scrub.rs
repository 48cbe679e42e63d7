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
use shardroot_store::observer::{ObserverOptions, Snapshot, give_way};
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

/// With no rate given, a pass takes this share of its period, which leaves time for the store to grow.
const PASS_SHARE: f64 = 0.75;
/// But it reads at least this many bytes a second.
const LEAST_RATE: u64 = 16 << 20;

/// How a node searches its store for damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrub {
    /// The most bytes a second that it reads. 0 turns it off. With `None`, a pass ends within its period.
    pub rate: Option<u64>,
    /// The least time from the start of one pass to the next.
    pub period: Duration,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { rate: None, period: Duration::from_hours(24) }
    }
}

impl Scrub {
    pub(crate) async fn run(self, service: Arc<Service>) {
        if self.rate == Some(0) {
            return;
        }
        // Nodes that start together keep out of step.
        let share = (serving(&service).await.random)() as f64 / u64::MAX as f64;
        sleep(self.period.min(FIRST_PASS).mul_f64(share)).await;
        loop {
            let (rest, env) = (sleep(self.period), serving(&service).await);
            // A pass takes hours, and the runtime would wait for one of its own threads at exit.
            let (service, (done, ended)) = (service.clone(), oneshot::channel());
            let pass = move || {
                give_way();
                let passed = self.pass(&service, &env, || done.is_closed());
                done.send(passed)
            };
            thread::Builder::new()
                .name("scrub".into())
                .spawn(pass)
                .expect("the system refuses a thread");
            if let Ok(Err(error)) = ended.await {
                tracing::warn!("the scrub could not finish: {error}");
            }
            rest.await;
        }
    }

    /// The bytes a second at which to read a store of `bytes`.
    fn rate_for(self, bytes: u64) -> u64 {
        let in_time = bytes as f64 / (self.period.as_secs_f64() * PASS_SHARE);
        self.rate.unwrap_or(LEAST_RATE.max(in_time as u64))
    }

    fn pass(self, service: &Service, env: &Env, is_stopped: impl Fn() -> bool) -> Result<()> {
        service.replica.store().inspect(|store| store.scrub_manifest());
        let mut pass = Pass { service, env, pace: Pace::new(LEAST_RATE), pin: None };
        pass.pace = Pace::new(self.rate_for(pass.snapshot()?.bytes()));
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
                let snapshot = snapshot.inspect_err(|error| self.service.report_damage(error))?;
                (snapshot.in_background().unwrap_or(snapshot), Instant::now())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_a_pass_of_any_size_ends_within_its_period() {
        let scrub = Scrub::default();
        for bytes in [1 << 30, 2 << 40, 20 << 40] {
            assert!(bytes / scrub.rate_for(bytes) < scrub.period.as_secs());
        }
        assert_eq!(Scrub { rate: Some(5), ..scrub }.rate_for(2 << 40), 5);
    }
}
