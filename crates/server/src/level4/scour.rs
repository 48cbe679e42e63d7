//! While a partition can log no order to compact, its leader calls each replica about each dropped part.

use std::collections::HashSet;
use std::sync::Arc;

use shardroot_groups::Fault;
use shardroot_groups::keys::Copy;
use shardroot_groups::records::Site;
use shardroot_store::Seq;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tonic::Status;

use crate::peers::NO_LIMIT;
use crate::service::Service;

/// Each replica with the drops, by copy and version, that it has compacted.
pub(crate) type Done = HashSet<(String, u32, Seq)>;

pub(crate) async fn round(
    service: &Arc<Service>,
    site: Site,
    done: &mut Done,
) -> Result<(), Fault> {
    // A peer that fetches this store would have to fetch the new tables too.
    if service.replica.is_source() {
        return Err(Fault::Changed("a peer is fetching this store".into()));
    }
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
    result.inspect(|()| done.clear())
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
