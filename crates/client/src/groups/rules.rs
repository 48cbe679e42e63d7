//! Retention rules of a group, and of the whole pool.

use std::time::Duration;

use shardroot_types::retention::{check_age, micros};
use shardroot_wire::{edition_in, parse_all, pb, put_edition};

use super::{GroupReader, rpc};
use crate::route::Node;
use crate::{Bytes, Client, Error, Group, Result, Retention};

impl GroupReader {
    /// The group's own rules, by pattern. [`Commit::set_retention`](crate::Commit::set_retention) makes one.
    pub async fn retention(&self) -> Result<Vec<Retention>> {
        self.rules(true, false).await.map(|[own, _]| own)
    }

    /// The same, and then the pool's rules, which hold for the group too.
    pub async fn all_retention(&self) -> Result<[Vec<Retention>; 2]> {
        self.rules(true, true).await
    }

    async fn rules(&self, are_own: bool, with_pool: bool) -> Result<[Vec<Retention>; 2]> {
        let call = |node: Node, header: pb::Header, group| async move {
            let header = Some(pb::Header { group: are_own.then_some(group), ..header });
            let listed = node
                .rpc()
                .list_retention(pb::ListRetentionRequest { header, with_pool })
                .await?
                .into_inner();
            Ok([parse_all(listed.rules)?, parse_all(listed.pool_rules)?])
        };
        Ok(self.call(false, call).await?.0)
    }
}

impl Client {
    /// The rules that hold for every group, by pattern.
    pub async fn pool_retention(&self) -> Result<Vec<Retention>> {
        self.any_group().rules(false, false).await.map(|[all, _]| all)
    }

    /// Makes or replaces such a rule, or with no `after` removes it. It needs the admin role, and returns
    /// once every pooled partition has the change. After an error some may have it, so call it again.
    pub async fn set_pool_retention(
        &self,
        pattern: impl Into<Bytes>,
        after: Option<Duration>,
    ) -> Result<()> {
        after.map_or(Ok(()), check_age).map_err(Error::Invalid)?;
        let after_micros = after.and(Some(micros(after)));
        let rule = &pb::SetRetention { pattern: pattern.into(), after_micros };
        // A call holds only for one edition of the rules, so none that is given up undoes a later one.
        let call = |node, _, _| async move {
            let mut edition = 0;
            loop {
                let mut request = tonic::Request::new(rule.clone());
                put_edition(request.metadata_mut(), edition);
                match rpc(&node).retain(request).await {
                    Ok(done) => return Ok(done),
                    Err(status) => edition = edition_in(status.metadata()).ok_or(status)?,
                }
            }
        };
        self.any_group().call(false, call).await.map(drop)
    }

    /// A way to some pooled partition.
    fn any_group(&self) -> GroupReader {
        self.group(Group::new("any"))
    }
}
