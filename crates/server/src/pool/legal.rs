//! Answers an operator's calls about legal holds. [`shardroot_groups::legal`] has the rules.
//!
//! A call about one group names its tenure, and each change ends that. So a call that was given up never
//! applies behind a later one.

use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::fleet::Carry;
use shardroot_groups::legal::Preserved;
use shardroot_groups::records::{Part, Saved};
use shardroot_groups::{Fault, Host, Positions};
use shardroot_store::{Error, Group, Store};
use shardroot_wire::{pb, status_of};
use tonic::Status;

use super::deeds::{PLAIN, View};
use super::drain::under;
use super::keeper::led;
use super::rpc::status;
use crate::service::{Service, blocking};

impl Service {
    /// Answers `Groups.ChangeHold`.
    pub(super) async fn change_hold(
        self: &Arc<Self>,
        pb::ChangeHoldRequest { header, group, name, remove }: pb::ChangeHoldRequest,
    ) -> Result<(), Status> {
        let (_, view, group) = self.aim_at(header, group).await?;
        let (survey, deed) = (&view.survey, deed_of(&view, &group)?);
        let commit = match remove {
            true => survey.remove_hold(deed, &group.name, &name),
            false => survey.set_hold(deed, &group.name, &name),
        };
        let (pool, commit) = (self.pool(), commit.map_err(status)?);
        pool.commit(survey.site, commit, Carry::Nothing).await.map(drop).map_err(
            |fault| match fault {
                // So its caller knows that this try has changed nothing.
                Fault::Changed(_) => {
                    status_of(Error::Moved("the group's tenure has just ended".into()))
                }
                fault => status(fault),
            },
        )
    }

    /// Answers `Groups.Holds`.
    pub(super) async fn holds(
        self: &Arc<Self>,
        pb::HoldsRequest { header, group }: pb::HoldsRequest,
    ) -> Result<pb::HoldList, Status> {
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let Some(view) = self.deeds.last(&store) else { return Ok(<_>::default()) };
        let (survey, group) = (&view.survey, group.map(Group::from));
        let parts = match &group {
            Some(group) => vec![deed_of(&view, group)?],
            None => survey.deeds().collect(),
        };
        let (mut holds, mut secured) = (Vec::new(), None);
        for part in &parts {
            let held = survey.legal.of(&part.value);
            for held in held.filter(|it| group.as_ref().is_none_or(|own| own.name == it.name)) {
                if secured.is_none() {
                    let asked = self.pool().secured(survey.site, Duration::ZERO).await;
                    secured = Some(asked.map_err(status)?);
                }
                let (reader, copy, own) = (store.clone(), part.value.copy, held.clone());
                let (bytes, taken) = blocking(move || {
                    Ok((Host::preserved_bytes(&reader, copy, &own)?, Host::taken(&reader, copy)?))
                })
                .await?;
                holds.extend(held.holds.iter().map(|(name, &seq)| pb::LegalHold {
                    group: held.name.clone(),
                    name: name.clone(),
                    seq,
                    // One that came with a move has its `seq` from another partition.
                    is_secured: Some(seq.max(taken)) <= secured,
                    preserved_bytes: bytes,
                }));
            }
        }
        let positions = Positions::from_iter(parts.iter().map(|it| &it.value.positions));
        Ok(pb::HoldList { holds, positions: positions.to_string() })
    }

    /// Answers `Groups.Preserved`.
    pub(super) async fn preserved(
        self: &Arc<Self>,
        pb::PreservedRequest { header, group, cursor }: pb::PreservedRequest,
    ) -> Result<pb::PreservedPage, Status> {
        let (store, view, group) = self.aim_at(header, group).await?;
        let deed = deed_of(&view, &group)?;
        // Otherwise a dump that the last hold's removal has cut short would pass for a whole one.
        if !view.survey.legal.of(&deed.value).any(|it| it.name == group.name) {
            return Err(Status::invalid_argument(format!(
                "group \"{}\" has no legal hold, and so no preserved values",
                group.name.escape_ascii()
            )));
        }
        let (own, copy) = (under(&store, deed), deed.value.copy);
        let read = move || Preserved::page(|it| own.scan(it), (copy, &group.name), &cursor);
        let (found, cursor) = blocking(read).await?;
        let values = found.into_iter().map(|Preserved { lane, item, ended }| pb::PreservedValue {
            lane,
            key: item.key,
            value: item.value,
            version: item.version,
            ended,
        });
        Ok(pb::PreservedPage { values: values.collect(), cursor })
    }

    /// Brings `shardroot_preserved_bytes` up to date. Only a leader counts.
    pub(super) async fn count_preserved(&self) {
        let (Some(view), Some(store)) = (led(self).await, self.replica.store()) else {
            self.metrics.preserved_bytes.set(0);
            return;
        };
        if let Ok(bytes) = blocking(move || Host::all_preserved_bytes(&store, &view.survey)).await {
            self.metrics.preserved_bytes.set(bytes as i64);
        }
    }

    async fn aim_at(
        &self,
        header: Option<pb::Header>,
        group: Option<pb::Group>,
    ) -> Result<(Store, Arc<View>, Group), Status> {
        let group = group.ok_or_else(|| Status::invalid_argument("it names no group"))?;
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        Ok((store, view, group.into()))
    }
}

fn deed_of<'a>(view: &'a View, group: &Group) -> Result<&'a Saved<Part>, Status> {
    let (position, _) = view.seat(group).map_err(status_of)?;
    Ok(view.survey.deeds().find(|it| it.value.positions.contains(position)).expect("it has a seat"))
}
