//! Compactions and purges that callers ask for.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::{Host, Positions};
use shardroot_store::{Compacted, Read, Scan, ShardId, Store};
use shardroot_wire::{pb, status_of};
use tokio::time::sleep;
use tonic::Status;

use super::{Service, blocking, blocking_in_turn};

const POLL: Duration = Duration::from_millis(2);
/// Less than a store waits before it carries an order out by itself.
const FETCH_POLL: Duration = Duration::from_secs(1);
const FETCHED: &str = "a peer is fetching this node's store, and would have to start again: compact \
    when it has caught up";

/// Those of `store` that a request for `shard` means.
pub(super) fn shards(store: &Store, shard: Option<ShardId>) -> Result<Range<ShardId>, Status> {
    let Some(shard) = shard else { return Ok(0..store.shards()) };
    Read::Scan(Scan::all(shard)).validate(store.shards()).map_err(status_of)?;
    Ok(shard..shard + 1)
}

/// Has a leader log a compaction of `shards`, and says whether its partition can.
pub(crate) async fn order(store: &Store, shards: Range<ShardId>) -> Result<bool, Status> {
    let Some(order) = store.order_compaction(shards).map_err(status_of)? else { return Ok(false) };
    while !order.is_saved().map_err(status_of)? {
        sleep(POLL).await;
    }
    Ok(true)
}

/// A peer that fetches this store could build on none of the new tables, and its pin keeps the old ones
/// anyway. It runs for as long as the node does.
pub(crate) async fn defer_during_fetches(service: Arc<Service>) {
    loop {
        service.replica.store().inspect(|it| it.defer_compactions(service.replica.is_source()));
        sleep(FETCH_POLL).await;
    }
}

/// The copies in `store` that do not serve, and have any of `positions`.
async fn idle_copies(store: &Store, positions: &str) -> Result<Vec<String>, Status> {
    let positions = match positions {
        "" => Positions::all(),
        text => text.parse().map_err(Status::invalid_argument)?,
    };
    let store = store.clone();
    blocking(move || Host::holders(&store, &positions)).await
}

impl Service {
    /// Answers `Store.CheckPurge`.
    pub(super) async fn check_purge(
        self: &Arc<Self>,
        request: pb::CompactRequest,
    ) -> Result<Vec<String>, Status> {
        let store = self.for_reads(&request.header.unwrap_or_default()).await?;
        if self.replica.is_source() {
            return Err(Status::unavailable(FETCHED));
        }
        let (own, copies) = (store.clone(), idle_copies(&store, &request.positions).await?);
        let check = blocking_in_turn(&self.compactions, move || own.check_purge());
        Ok([self.unless_disk_hangs(&store, check).await?, copies].concat())
    }

    /// Answers `Store.Compact`.
    pub(super) async fn compact(
        self: &Arc<Self>,
        pb::CompactRequest { header, shard, purge, spares_letters, is_ordered, positions }: pb::CompactRequest,
    ) -> Result<pb::CompactResponse, Status> {
        let header = header.unwrap_or_default();
        let (mut store, mut letters) = (self.for_reads(&header).await?, None);
        if purge && !spares_letters && store.info().is_pooled() {
            letters = self.release_all(&store).await?;
            store = self.for_reads(&header).await?;
        }
        if shard.is_none() && self.replica.is_source() {
            return Err(Status::unavailable(FETCHED));
        }
        // For callers that know only this call.
        if !is_ordered && self.standing().role == pb::Role::Leader {
            order(&store, shards(&store, shard)?).await?;
        }
        let compact = match (purge, is_ordered) {
            (true, _) => Store::purge,
            (false, true) => Store::compact_as_ordered,
            (false, false) => Store::compact,
        };
        let (own, mut copies) = (store.clone(), idle_copies(&store, &positions).await?);
        // A group's compaction asks for that group's holds itself.
        if positions.is_empty() {
            let own = store.clone();
            copies.extend(blocking(move || Host::legal_holder(&own)).await?);
        }
        let compaction = blocking_in_turn(&self.compactions, move || compact(&own, shard));
        let Compacted { shards, bytes_before, bytes_after, mut held_by, .. } =
            self.unless_disk_hangs(&store, compaction).await?;
        held_by.extend(copies.into_iter().chain(letters));
        Ok(pb::CompactResponse { shards, bytes_before, bytes_after, held_by })
    }
}
