//! Compactions and purges, of every copy.

use std::collections::HashMap;

use futures_util::future::join_all;
use shardroot_wire::pb::{self, groups_client::GroupsClient};
use tokio::time::Instant;

use crate::fleet::check_name;
use crate::route::{Backoff, Node};
use crate::search::{Want, serves};
use crate::{Client, Error, Group, Positions, Result, ShardId};

/// How many times a purge goes round the copies that have changed, before it reports them.
const PURGE_ROUNDS: usize = 4;

type Report = Result<pb::CompactResponse>;

fn check_serves(addr: &str, info: &pb::NodeInfo) -> Result<()> {
    let why = || format!("{addr} is {} {}", info.role().name(), info.detail);
    serves(info).then_some(()).ok_or_else(|| Error::Unavailable(why()))
}

impl Client {
    /// Removes deleted values from one shard or all, on every replica, and gives each one's address
    /// and report. It takes as long as it takes. A copy that is down or catching up is reported as
    /// `away`, and compacts once it is back. One that fails does not stop the others: its error comes once they are done.
    pub async fn compact(
        &self,
        shard: Option<ShardId>,
    ) -> Result<Vec<(String, pb::CompactResponse)>> {
        self.compact_for(shard, None).await
    }

    /// A [`compact`](Self::compact) that may be for the sake of one group, which with its senders is at
    /// `positions`. It then reports nothing that keeps only other groups' values, and no legal hold.
    pub async fn compact_for(
        &self,
        shard: Option<ShardId>,
        positions: Option<&Positions>,
    ) -> Result<Vec<(String, pb::CompactResponse)>> {
        let positions = &positions.map(Positions::to_string).unwrap_or_default();
        let is_ordered = self.order_compaction(shard).await?;
        let calls = self.members().await?.into_iter().map(|addr| async move {
            let info = self.route().fleet.locate(&addr).await;
            info.iter().try_for_each(|info| check_name(&addr, info))?;
            let report = match info.and_then(|info| check_serves(&addr, &info)) {
                Ok(()) => {
                    self.compact_copy(
                        &addr,
                        pb::CompactRequest {
                            shard,
                            is_ordered,
                            positions: positions.clone(),
                            ..<_>::default()
                        },
                    )
                    .await?
                }
                Err(Error::Unavailable(why)) => {
                    let held_by = vec![match is_ordered {
                        true => format!("away: it compacts once it is back: {why}"),
                        false => format!("copy: it was not compacted: {why}"),
                    }];
                    pb::CompactResponse { held_by, ..Default::default() }
                }
                Err(error) => return Err(error),
            };
            Ok((addr, report))
        });
        join_all(calls).await.into_iter().collect()
    }

    /// As [`compact`](Self::compact), and ends every replica's history too. The values are gone
    /// from the partition once each replica gives a report with nothing in `held_by`. One that
    /// fails does not stop the others. One that is added or reopened meanwhile is purged afterward,
    /// since it may have been filled from one that still had the values.
    pub async fn purge(&self, shard: Option<ShardId>) -> Result<Vec<(String, Report)>> {
        self.purge_copies(shard, None).await
    }

    /// A [`purge`](Self::purge) of all shards for the sake of one group, after a
    /// [`release`](Self::release) of its letters. Other groups keep theirs. It and its senders are at
    /// `positions`.
    pub async fn purge_drained(&self, positions: &Positions) -> Result<Vec<(String, Report)>> {
        self.purge_copies(None, Some(positions)).await
    }

    /// What each replica would report for [`purge_drained`](Self::purge_drained), as far as it can tell
    /// without ending any history.
    pub async fn check_purge(&self, positions: &Positions) -> Result<Vec<(String, Report)>> {
        let route = self.route();
        let check = async |addr: &str| {
            self.fence_of(addr).await?;
            let (header, positions) = (route.header(), positions.to_string());
            let request = pb::CompactRequest { header, positions, ..<_>::default() };
            let report = route.fleet.rpc(addr)?.check_purge(request).await;
            Ok(report.map_err(|it| route.failure(it).at(addr))?.into_inner())
        };
        let members = self.members().await?;
        let reports = join_all(members.iter().map(|addr| check(addr))).await;
        Ok(members.into_iter().zip(reports).collect())
    }

    /// Waits a moment for the letters that this partition has from or to `group`, and says which are
    /// left. `up_to` is from the first reply.
    pub async fn drain(&self, group: &Group, up_to: Option<u64>) -> Result<pb::LettersLeft> {
        let route = self.route();
        let call = |node: Node| async move {
            let request =
                pb::LettersRequest { header: route.header(), group: group.name.clone(), up_to };
            Ok(GroupsClient::new(node.line.channel.clone()).letters(request).await?.into_inner())
        };
        self.retry(Want::LEADER, call).await
    }

    /// Deletes a group's letters that this partition keeps though they have arrived. It has no time
    /// limit, since it may wait for a backup.
    pub async fn release(&self, request: pb::ReleaseRequest) -> Result<pb::Released> {
        let (route, node) = (self.route(), self.retry(Want::LEADER, |it| async { Ok(it) }).await?);
        let request = pb::ReleaseRequest { header: route.header(), ..request };
        let response = GroupsClient::new(node.line.channel.clone()).release(request).await;
        Ok(response.map_err(|status| route.failure(status).at(&node.addr))?.into_inner())
    }

    /// Says whether the partition has logged it. A lone node does not.
    async fn order_compaction(&self, shard: Option<ShardId>) -> Result<bool> {
        let call = |node: Node| async move {
            let request =
                pb::CompactRequest { header: self.route().header(), shard, ..<_>::default() };
            Ok(node.rpc().order_compaction(request).await?.into_inner().is_logged)
        };
        self.retry(Want::LEADER, call).await
    }

    async fn purge_copies(
        &self,
        shard: Option<ShardId>,
        of_group: Option<&Positions>,
    ) -> Result<Vec<(String, Report)>> {
        // A copy may later start on an old disk.
        let is_ordered = self.order_compaction(shard).await?;
        // Each copy's report, and the fence that it had before its purge began.
        let mut purged: HashMap<String, (u64, Report)> = HashMap::new();
        let (mut members, mut rounds) = (self.members().await?, 0);
        loop {
            let fences = join_all(members.iter().map(|addr| self.fence_of(addr))).await;
            let mut due = Vec::new();
            for (addr, fence) in members.iter().zip(fences) {
                match (purged.get(addr), fence) {
                    (Some((_, Err(_))), _) => {}
                    (Some((before, _)), Ok(fence)) if *before == fence => {}
                    (_, Ok(fence)) if rounds < PURGE_ROUNDS => due.push((addr.clone(), fence)),
                    (_, fence) => {
                        let changed = Error::Unavailable(format!("{addr} keeps changing"));
                        purged.insert(addr.clone(), (0, fence.and(Err(changed))));
                    }
                }
            }
            if due.is_empty() {
                // One that has left meanwhile is reported too.
                let mut reports = Vec::from_iter(purged.into_iter().map(|(addr, it)| (addr, it.1)));
                reports.sort_by_key(|(addr, _)| members.iter().position(|member| member == addr));
                return Ok(reports);
            }
            let calls = due.into_iter().map(|(addr, fence)| async move {
                let request = pb::CompactRequest {
                    header: None,
                    shard,
                    purge: true,
                    spares_letters: of_group.is_some(),
                    positions: of_group.map(Positions::to_string).unwrap_or_default(),
                    is_ordered,
                };
                let report = self.compact_copy(&addr, request).await;
                (addr, (fence, report))
            });
            purged.extend(join_all(calls).await);
            (members, rounds) = (self.members_by_leader().await?, rounds + 1);
        }
    }

    /// It changes whenever the copy's store is opened, as it is after it has been filled.
    async fn fence_of(&self, addr: &str) -> Result<u64> {
        let info = self.route().fleet.locate(addr).await?;
        check_name(addr, &info)?;
        check_serves(addr, &info).map(|()| info.fence)
    }

    /// A follower may not have heard of a new member yet.
    async fn members_by_leader(&self) -> Result<Vec<String>> {
        Ok(self.retry(Want::LEADER, |node| async { Ok(node) }).await?.members())
    }

    /// A follower that is too far behind its leader, has the client's timeout to catch up.
    async fn compact_copy(&self, addr: &str, request: pb::CompactRequest) -> Report {
        let route = self.route();
        let request = pb::CompactRequest { header: route.header(), ..request };
        let follows =
            |info: pb::NodeInfo| matches!(info.role(), pb::Role::Follower | pb::Role::Standby);
        let (began, mut pause) = (Instant::now(), Backoff::default());
        loop {
            let response = route.fleet.rpc(addr)?.compact(request.clone()).await;
            match response.map_err(|status| route.failure(status).at(addr)) {
                Err(Error::Unavailable(_))
                    if began.elapsed() < route.fleet.config.timeout
                        && route.fleet.locate(addr).await.is_ok_and(follows) =>
                {
                    pause.wait().await
                }
                report => return Ok(report?.into_inner()),
            }
        }
    }
}
