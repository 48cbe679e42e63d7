//! Legal holds. All of these need the admin role.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use shardroot_wire::pb;
use tokio::time::{Instant, sleep};

use super::{GroupReader, rpc};
use crate::route::Node;
use crate::search::Want;
use crate::{Bytes, Client, Error, Positions, Result};

const PAUSE: Duration = Duration::from_millis(100);

impl GroupReader {
    /// Sets the hold `name`, unless the group has it. From then on no value of the group is lost. A
    /// restore can undo the hold until it [is secured](pb::LegalHold::is_secured).
    pub async fn set_legal_hold(&self, name: &str) -> Result<()> {
        self.change_hold(name, false).await
    }

    /// Removes the hold `name`, if the group has it. The last one takes the preserved values with it.
    pub async fn remove_legal_hold(&self, name: &str) -> Result<()> {
        self.change_hold(name, true).await
    }

    /// The group's holds, by name.
    pub async fn legal_holds(&self) -> Result<Vec<pb::LegalHold>> {
        let call = |node: Node, header, group| async move {
            let request =
                pb::HoldsRequest { header: Some(header), group: Some(group), with_stale: false };
            Ok(holds_at(&node, request).await?.holds)
        };
        Ok(self.call(false, call).await?.0)
    }

    /// A page of the values that have ended under its holds, in that order. The `cursor` is empty, or
    /// that of the page before.
    pub async fn preserved(&self, cursor: Bytes) -> Result<pb::PreservedPage> {
        let call = |node: Node, header, group| {
            let (header, group, cursor) = (Some(header), Some(group), cursor.clone());
            let request = pb::PreservedRequest { header, group, cursor };
            async move { Ok(rpc(&node).preserved(request).await?.into_inner()) }
        };
        Ok(self.call(false, call).await?.0)
    }

    async fn change_hold(&self, name: &str, remove: bool) -> Result<()> {
        let call = |node: Node, header, group| async move {
            let (header, group) = (Some(header), Some(group));
            let request = pb::ChangeHoldRequest { header, group, name: name.into(), remove };
            Ok(rpc(&node).change_hold(request).await?)
        };
        self.call(false, call).await.map(drop)
    }
}

impl Client {
    /// The holds of all groups, by group and name. Every range must be served.
    pub async fn legal_holds(&self) -> Result<Vec<pb::LegalHold>> {
        let (began, mut rest, mut all) = (Instant::now(), Positions::all(), BTreeMap::new());
        loop {
            for list in self.hold_lists(false).await? {
                let new =
                    list.holds.into_iter().map(|it| ((it.group.clone(), it.name.clone()), it));
                all.extend(new);
                rest = rest.without(&list.positions.parse().unwrap_or_default());
            }
            if rest.is_empty() {
                return Ok(all.into_values().collect());
            } else if began.elapsed() >= self.route().fleet.config.timeout {
                return Err(Error::Unavailable(format!("no partition serves {rest}")));
            }
            sleep(PAUSE).await;
        }
    }

    /// The holds that a restore has brought back, though their ranges may not be served yet.
    pub async fn restored_legal_holds(&self) -> Result<Vec<pb::LegalHold>> {
        Ok(self.hold_lists(true).await?.into_iter().flat_map(|it| it.holds).collect())
    }

    async fn hold_lists(&self, with_stale: bool) -> Result<Vec<pb::HoldList>> {
        let ask = |partition| async move {
            let client = self.partition(partition);
            let header = client.route().header();
            let request = &pb::HoldsRequest { header, group: None, with_stale };
            let call = |node: Node| async move { Ok(holds_at(&node, request.clone()).await?) };
            client.retry(Want::LEADER, call).await
        };
        try_join_all(Vec::from_iter(self.map().await?.created().into_iter().map(ask))).await
    }
}

async fn holds_at(node: &Node, request: pb::HoldsRequest) -> tonic::Result<pb::HoldList> {
    match rpc(node).holds(request).await {
        // No hold is set until every node is upgraded.
        Err(status) if status.code() == tonic::Code::Unimplemented => {
            Ok(pb::HoldList { holds: Vec::new(), positions: Positions::all().to_string() })
        }
        reply => reply.map(tonic::Response::into_inner),
    }
}
