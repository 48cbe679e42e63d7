//! Records the load of a group's own dump, and ends the idempotency keys of the commits that it takes back.

use std::sync::Arc;

use shardroot_groups::fleet::Carry;
use shardroot_groups::once::TakeBack;
use shardroot_groups::{Covers, Reload, Reloaded};
use shardroot_store::{Commit, Group, Level};
use shardroot_wire::pb::take_back_request::{self as asked, End};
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
    ) -> Result<pb::TakenBack, Status> {
        let covers = match request.covers() {
            asked::Covers::Keys => Covers::Keys,
            asked::Covers::Lanes => Covers::Lanes,
            asked::Covers::Group => Covers::Group,
        };
        let pb::TakeBackRequest { after_seq: seq, is_empty, overwrites, .. } = request;
        let load = Reload {
            seq,
            covers,
            is_empty,
            seen: request.seen_seq.unwrap_or(u64::MAX),
            overwrites,
        };
        let group = Group::from(request.group.unwrap_or_default());
        let store = self.for_reads(&request.header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (position, (seat, _)) = view.seat(&group).map_err(status_of)?;
        let deed = view.survey.deeds().find(|it| it.value.positions.contains(position));
        let deed = deed.expect("a seat has a deed");
        let save = async |commit: Commit| {
            let commit = commit.under(deed.value.key(), deed.version);
            self.pool()
                .commit(view.survey.site, commit, Carry::Nothing)
                .await
                .map_err(super::rpc::status)
        };
        if let Some(End { began, is_complete, lanes, commits }) = request.end {
            let [lanes, commits] =
                [lanes, commits].map(|it| it.into_iter().take(Reloaded::LISTED).collect());
            let done = Reloaded { is_complete, lanes, commits };
            let seq = save(load.end((seat.copy, &group.name), began, done)).await?;
            return Ok(pb::TakenBack { seq, ..<_>::default() });
        }
        let mut walk = TakeBack::new(seat.copy, position, load, store.head().seq);
        let keys_stand = loop {
            let own = under(&store, deed);
            let step = blocking(move || Ok((walk.next(|it| own.scan(it))?, walk)));
            let (Some(commit), rest) = step.await? else { break false };
            // Release 0.6.0 takes a record that is in doubt, or is back, for a conflict's.
            if store.levels().level < Level::SIX {
                break true;
            }
            save(commit).await?;
            walk = rest;
        };
        Ok(pb::TakenBack {
            seq: save(load.begin(seat.copy, &group.name)).await?,
            keys_stand,
            is_revived: load.seq < seat.revived,
        })
    }
}
