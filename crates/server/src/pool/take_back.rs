//! Ends the idempotency keys of the commits that the restore of one group takes back.

use std::sync::Arc;

use shardroot_groups::once::{Later, TakeBack};
use shardroot_store::Group;
use shardroot_wire::{pb, status_of};
use tonic::Status;

use super::deeds::PLAIN;
use super::drain::under;
use crate::service::{Service, blocking};

impl Service {
    /// Answers `Groups.TakeBack`.
    pub(super) async fn take_back(
        self: &Arc<Self>,
        request: pb::TakeBackRequest,
    ) -> Result<(), Status> {
        let group = Group::from(request.group.unwrap_or_default());
        let store = self.for_reads(&request.header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (position, (seat, _)) = view.seat(&group).map_err(status_of)?;
        let deed = view.survey.deeds().find(|it| it.value.positions.contains(position));
        let deed = deed.expect("a seat has a deed");
        let later = match (request.is_whole, request.only_adds) {
            (true, _) => Later::Go,
            (false, false) => Later::MayStay,
            (false, true) if request.has_ended => Later::Stayed,
            (false, true) => Later::Stay,
        };
        let mut walk = TakeBack::new(seat.copy, position, request.after_seq, later);
        loop {
            let own = under(&store, deed);
            let step = blocking(move || Ok((walk.next(|it| own.scan(it))?, walk)));
            let (Some(commit), rest) = step.await? else { return Ok(()) };
            self.commit_under(view.survey.site, deed, commit).await?;
            walk = rest;
        }
    }
}
