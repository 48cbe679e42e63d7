//! Orders a compaction of the shards of each dropped part, since no later erasure will look there.

use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::Fault;
use shardroot_groups::records::Site;
use shardroot_store::Store;
use tokio::time::sleep;

use super::keeper::{led, note};
use crate::service::{Service, blocking, compact};

/// How often it looks for new drops, and tries again after a failure.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

/// Runs for as long as the node does.
pub(super) async fn scour(service: &Arc<Service>) {
    let mut clean_at = None;
    loop {
        sleep(PAUSES[0]).await;
        let (Some(view), Some(store)) = (led(service).await, service.replica.store()) else {
            continue;
        };
        let (site, seq) = (view.survey.site, store.head().seq.min(store.deeds_changed()));
        if clean_at == Some((site, seq)) {
            continue;
        }
        let scoured = round(service, &store, site).await;
        match note("a dropped range is still on disk", scoured) {
            Some(()) => clean_at = Some((site, seq)),
            None => sleep(PAUSES[1]).await,
        }
    }
}

async fn round(service: &Arc<Service>, store: &Store, site: Site) -> Result<(), Fault> {
    for dropped @ (_, copy) in &service.pool().dropped(site).await? {
        let (own, mut shards) = (store.clone(), copy.value.all_shards());
        let work = async {
            if compact::order(store, shards.clone()).await? {
                return Ok(());
            }
            // A lone store has no log that it shares.
            blocking(move || shards.try_for_each(|it| own.compact(Some(it)).map(drop))).await
        };
        work.await.map_err(|why| Fault::Unavailable(why.message().into()))?;
        service.pool().compacted(site, dropped).await?;
    }
    Ok(())
}
