//! Lists the groups of a range, or the lanes of a group.

use std::sync::Arc;

use shardroot_groups::listing;
use shardroot_store::{Deed, Error, Group};
use shardroot_wire::pb;
use tonic::Status;

use super::deeds::PLAIN;
use crate::service::Service;

impl Service {
    pub(super) async fn list(&self, request: pb::ListRequest) -> Result<pb::Names, Status> {
        let pb::ListRequest { header, group, prefix, cursor } = request;
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let list = move || {
            let group = group.map(Group::from);
            let position = match &group {
                Some(group) => view.seat(group)?.0,
                None => listing::position_of(&cursor)?,
            };
            let moved = || Error::Moved(format!("position {position} is not here"));
            let (positions, seat) = view.interval_at(position).ok_or_else(moved)?;
            // Each seek checks the tenure at its own root.
            let store = store.under_deed(Arc::new(Deed::new(seat.deed.clone(), seat.tenure)));
            let (from, scan) = ((&prefix[..], &cursor[..]), |scan| store.scan(scan));
            match group {
                Some(group) => listing::lanes((seat.copy, &group.name), from, scan),
                None => listing::groups((seat.copy, positions), from, scan),
            }
        };
        let (names, cursor) = self.read_history(list).await?;
        Ok(pb::Names { names, cursor })
    }
}
