//! Tells `load` how long ago a group first got its dump.

use std::sync::Arc;

use shardroot_groups::timers::FirstLoad;
use shardroot_store::{Group, Level};
use shardroot_wire::{pb, status_of};
use tonic::Status;

use super::deeds::PLAIN;
use super::drain::under;
use crate::service::{Service, blocking};

impl Service {
    /// Answers `Groups.BeginLoad`.
    pub(super) async fn begin_load(
        self: &Arc<Self>,
        request: pb::BeginLoadRequest,
    ) -> Result<pb::LoadBegun, Status> {
        let dump = request.dump[..].try_into().map(u128::from_be_bytes);
        let dump = dump.map_err(|_| Status::invalid_argument("`dump` has 16 bytes"))?;
        let group = Group::from(request.group.unwrap_or_default());
        let store = self.for_reads(&request.header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (position, (seat, _)) = view.seat(&group).map_err(status_of)?;
        if store.levels().level < Level::SIX {
            return Ok(pb::LoadBegun::default());
        }
        let deed = view.survey.deeds().find(|it| it.value.positions.contains(position));
        let deed = deed.expect("a seat has a deed");
        let record = FirstLoad::new(seat.copy, position, dump);
        let (own, scan) = (under(&store, deed), record.scan());
        let all = blocking(move || own.scan(scan)).await?;
        let Some(then) = record.time_in(&all).map_err(status_of)? else {
            self.commit_under(view.survey.site, deed, record.save(all)).await?;
            return Ok(pb::LoadBegun { micros_ago: Some(0) });
        };
        // The clock may go back, so it is read after the record.
        let now = store.clock().map_or(0, |it| view.survey.skew(seat.copy).to_copy(it));
        Ok(pb::LoadBegun { micros_ago: Some(now.saturating_sub(then)) })
    }
}
