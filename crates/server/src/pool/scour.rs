//! Has every replica compact the shards of a dropped part, since no later erasure will look there.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::Fault;
use shardroot_groups::keys::Copy;
use shardroot_groups::records::Site;
use shardroot_store::Seq;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tokio::time::sleep;
use tonic::Status;

use super::keeper::{led, note};
use crate::peers::NO_LIMIT;
use crate::service::Service;

/// How often it looks for new drops, and tries the replicas that it has missed.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

/// Runs for as long as the node does.
pub(super) async fn scour(service: &Arc<Service>) {
    let (mut clean_at, mut done) = (None, HashSet::new());
    loop {
        sleep(PAUSES[0]).await;
        let Some(view) = led(service).await else { continue };
        let (site, seq) = (view.survey.site, view.survey.seq);
        // A peer that fetches this store would have to fetch the new tables too.
        if clean_at == Some((site, seq)) || service.replica.is_source() {
            continue;
        }
        match note("a dropped range is still on disk", round(service, site, &mut done).await) {
            Some(()) => (clean_at, done) = (Some((site, seq)), HashSet::new()),
            None => sleep(PAUSES[1]).await,
        }
    }
}

/// `done` has each replica with the drops, by copy and version, that it has compacted.
async fn round(
    service: &Arc<Service>,
    site: Site,
    done: &mut HashSet<(String, u32, Seq)>,
) -> Result<(), Fault> {
    let mut result = Ok(());
    for dropped @ (_, copy) in &service.pool().dropped(site).await? {
        let task = |addr: &String| (addr.clone(), copy.value.number, copy.version);
        for addr in service.standing().members.iter() {
            if !done.contains(&task(addr)) {
                match compact(service, addr, site, copy.value).await {
                    Ok(()) => _ = done.insert(task(addr)),
                    Err(why) => {
                        result = Err(Fault::Unavailable(format!("{addr}: {}", why.message())))
                    }
                }
            }
        }
        // One may have been added meanwhile, from files that still had the keys.
        if service.standing().members.iter().all(|addr| done.contains(&task(addr))) {
            service.pool().compacted(site, dropped).await?;
        } else {
            result = result.and(Err(Fault::Changed("its members have changed".into())));
        }
    }
    result
}

async fn compact(service: &Service, addr: &str, site: Site, copy: Copy) -> Result<(), Status> {
    for shard in copy.all_shards().map(Some) {
        let header = Some(pb::Header { partition: Some(site.partition), ..<_>::default() });
        let request = pb::CompactRequest { header, shard, ..<_>::default() };
        let call = |channel| async { StoreClient::new(channel).compact(request).await };
        service.peers.call(addr, NO_LIMIT, call).await?;
    }
    Ok(())
}
