//! Reads every shard now and then, so that damage is found while a peer can still repair it.
//!
//! The scrub writes nothing, not even its place. Each pass starts at a random shard instead, so
//! that a node that is restarted often still gets to all of them.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use shardroot_store::audit::{Damage, verify_shard};
use shardroot_store::observer::{ObserverOptions, Snapshot};
use shardroot_store::{Result, ShardId};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Shared;
use super::pace::Pace;

/// The first pass starts within this time.
const FIRST_PASS: Duration = Duration::from_secs(600);
/// A pin keeps dead files on the disk, so one that is this old is not used for another shard.
const PIN_AGE: Duration = Duration::from_secs(10);

pub async fn run(shared: &Arc<Shared>) -> ! {
    let period = shared.settings.scrub_period;
    sleep(shared.draw(period.min(FIRST_PASS))).await;
    loop {
        let rest = sleep(period);
        let _ = shared.view.subscribe().wait_for(|view| view.serving().is_some()).await;
        if shared.settings.scrub_rate > 0 {
            // A pass takes hours, and the runtime would wait for one of its own threads at exit.
            let (shared, (done, ended)) = (shared.clone(), oneshot::channel());
            thread::spawn(move || done.send(pass(&shared)));
            if let Ok(Err(error)) = ended.await {
                tracing::warn!("the scrub could not finish: {error}");
            }
        }
        rest.await;
    }
}

fn pass(shared: &Shared) -> Result<()> {
    let pin = || {
        let options = ObserverOptions { memory: 1 << 20 };
        Snapshot::checkpointed(shared.env.clone(), options).map(|it| (it, Instant::now()))
    };
    let (mut snapshot, mut pinned) = pin()?;
    let mut shards = snapshot.written_shards();
    let first = ((shared.env.random)() as usize).checked_rem(shards.len());
    shards.rotate_left(first.unwrap_or_default());
    let mut pace = Pace::new(shared.settings.scrub_rate);
    let mut paced = |bytes| thread::sleep(pace.book(bytes));
    for shard in shards.into_iter().take_while(|_| !shared.stopping.initialized()) {
        if pinned.elapsed() > PIN_AGE {
            (snapshot, pinned) = pin()?;
        }
        let mut found = verify_shard(&snapshot, shard, &mut paced);
        if !found.as_ref().is_ok_and(Vec::is_empty) {
            // The pin may have been ended, or the shard repaired since.
            (snapshot, pinned) = pin()?;
            found = verify_shard(&snapshot, shard, &mut paced);
        }
        record(shared, shard, found?.first().map(describe));
    }
    Ok(())
}

fn describe(Damage { file, detail, .. }: &Damage) -> String {
    format!("{} is damaged: {detail}", file.display())
}

fn record(shared: &Shared, shard: ShardId, damage: Option<String>) {
    let Some(damage) = damage else { return drop(shared.damage.lock().remove(&shard)) };
    tracing::error!("the scrub found that {damage}");
    shared.damage.lock().insert(shard, damage);
    if let Ok(inbox) = shared.inbox() {
        inbox.repair(shard);
    }
}
