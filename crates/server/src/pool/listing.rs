//! Lists the groups of a range, or the lanes of a group.

use std::sync::Arc;

use shardroot_groups::listing;
use shardroot_store::{Bar, Deed, Error, Group, Scan};
use shardroot_wire::pb;
use tonic::Status;

use super::deeds::PLAIN;
use crate::service::Service;

impl Service {
    pub(super) async fn list(&self, request: pb::ListRequest) -> Result<pb::Names, Status> {
        let pb::ListRequest { header, group, prefix, cursor } = request;
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let agenda = self.deeds.agenda.clone();
        let list = move || {
            let group = group.map(Group::from);
            let position = match &group {
                Some(group) => view.seat(group)?.0,
                None => listing::position_of(&cursor)?,
            };
            let moved = || Error::Moved(format!("position {position} is not here"));
            let (positions, seat) = view.interval_at(position).ok_or_else(moved)?;
            // Each seek checks the tenure at its own root.
            let deed = Arc::new(Deed::new(seat.deed.clone(), seat.tenure));
            let (from, store) = ((&prefix[..], &cursor[..]), store.under_deed(deed.clone()));
            // The key that a seek finds is the reason to list its name, so it must be one that reads show.
            let scan = |scan: Scan| {
                let page = store.scan(scan.clone())?;
                let bar = |key| agenda.bar_for_key(&store, (&view.survey, seat), key);
                let Some(bar) = page.entries.first().and_then(|it| bar(&it.key)) else {
                    return Ok(page);
                };
                let barred = store.clone().under_deed(deed.with_bar(Some(bar.clone())).into());
                let found = barred
                    .get(scan.shard, &page.entries[0].key)
                    .inspect_err(|_| agenda.urge(&bar))?;
                // Its delete has come meanwhile.
                if found.is_some() { Ok(page) } else { Err(Bar::error()) }
            };
            match group {
                Some(group) => listing::lanes((seat.copy, &group.name), from, scan),
                None => listing::groups((seat.copy, positions), from, scan),
            }
        };
        let (names, cursor) = self.read_history(list).await?;
        Ok(pb::Names { names, cursor })
    }
}
