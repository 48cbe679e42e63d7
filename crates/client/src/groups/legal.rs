//! Legal holds. All of these need the admin role.

mod change;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use shardroot_wire::pb;
use tokio::time::{Instant, sleep};

use self::change::Try;
use super::{GroupReader, rpc};
use crate::route::Node;
use crate::search::Want;
use crate::{Bytes, Client, Error, Positions, Result, Seq};

const PAUSE: Duration = Duration::from_millis(100);

impl GroupReader {
    /// Sets the hold `name`, unless the group has it. From then on no value of the group is lost. A
    /// restore can undo the hold until it [is secured](pb::LegalHold::is_secured).
    ///
    /// It fails if the group has no key and no hold, since a mistyped name would keep nothing.
    pub async fn set_legal_hold(&self, name: &str) -> Result<()> {
        if self.legal_holds().await?.is_empty() && pin!(self.lanes(b"")).try_next().await?.is_none()
        {
            let group = self.group.name.escape_ascii();
            return Err(Error::Invalid(format!(
                "group \"{group}\" has no key, so no hold was set: check its name. To hold it all the \
                 same, use `--even-if-empty`, or `set_legal_hold_even_if_empty`"
            )));
        }
        self.set_legal_hold_even_if_empty(name).await
    }

    /// The same for a group that may have no key yet.
    pub async fn set_legal_hold_even_if_empty(&self, name: &str) -> Result<()> {
        let doubt = &Mutex::new(None);
        let call = |node, header, group| change::set(Change { node, header, group, name }, doubt);
        self.call(false, call).await.map(drop)
    }

    /// Removes the hold `name` that the group has now, if any, and gives it. It never removes one that is
    /// set later. The last one takes the preserved values with it.
    pub async fn remove_legal_hold(&self, name: &str) -> Result<Option<pb::LegalHold>> {
        let meant = &OnceLock::new();
        let call =
            |node, header, group| change::remove(Change { node, header, group, name }, meant);
        Ok(self.call(false, call).await?.0)
    }

    /// The group's holds, by name.
    pub async fn legal_holds(&self) -> Result<Vec<pb::LegalHold>> {
        let call = |node: Node, header, group| async move {
            Ok(holds_at(&node, Some(header), Some(group)).await?.holds)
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
}

/// A [`Try`] at the hold `name`, under the tenure that `group` names.
struct Change<'a> {
    node: Node,
    header: pb::Header,
    group: pb::Group,
    name: &'a str,
}

impl Try for Change<'_> {
    fn tenure(&self) -> Seq {
        self.group.tenure
    }

    async fn find(&self) -> tonic::Result<Option<pb::LegalHold>> {
        let list =
            holds_at(&self.node, Some(self.header.clone()), Some(self.group.clone())).await?;
        Ok(list.holds.into_iter().find(|it| it.name == self.name))
    }

    async fn send(self, remove: bool) -> tonic::Result<()> {
        let (header, group, name) = (Some(self.header), Some(self.group), self.name.into());
        let request = pb::ChangeHoldRequest { header, group, name, remove };
        rpc(&self.node).change_hold(request).await.map(drop)
    }
}

impl Client {
    /// The holds of all groups, by group and name. Every range must be served.
    pub async fn legal_holds(&self) -> Result<Vec<pb::LegalHold>> {
        match self.served_legal_holds().await? {
            (all, rest) if rest.is_empty() => Ok(all),
            (_, rest) => Err(Error::Unavailable(format!("no partition serves {rest}"))),
        }
    }

    /// The same, with the positions that no partition came to serve within the timeout.
    pub async fn served_legal_holds(&self) -> Result<(Vec<pb::LegalHold>, Positions)> {
        let (began, mut rest, mut all) = (Instant::now(), Positions::all(), BTreeMap::new());
        loop {
            for list in self.hold_lists().await? {
                let new =
                    list.holds.into_iter().map(|it| ((it.group.clone(), it.name.clone()), it));
                all.extend(new);
                rest = rest.without(&list.positions.parse().unwrap_or_default());
            }
            if rest.is_empty() || began.elapsed() >= self.route().fleet.config.timeout {
                return Ok((all.into_values().collect(), rest));
            }
            sleep(PAUSE).await;
        }
    }

    async fn hold_lists(&self) -> Result<Vec<pb::HoldList>> {
        let ask = |partition| async move {
            let client = &self.partition(partition);
            let call = |node: Node| async move {
                Ok(holds_at(&node, client.route().header(), None).await?)
            };
            client.retry(Want::LEADER, call).await
        };
        try_join_all(Vec::from_iter(self.map().await?.created().into_iter().map(ask))).await
    }
}

async fn holds_at(
    node: &Node,
    header: Option<pb::Header>,
    group: Option<pb::Group>,
) -> tonic::Result<pb::HoldList> {
    Ok(rpc(node).holds(pb::HoldsRequest { header, group }).await?.into_inner())
}
