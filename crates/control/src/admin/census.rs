//! Surveys a whole cluster.
//!
//! A connection to each of a thousand nodes costs more than a busy machine has to spare. So the
//! partitions go in groups, and one node of each group asks the rest. That only saves work: any node
//! that it does not hear from in time is asked directly, so none is called down on another's word.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};

use shardroot_wire::pb::{Description, Placement, RelayRequest};

use super::fleet::{Fleet, Report};

/// Partitions in a group. It balances this command's connections against each relay's.
const GROUP: usize = 10;
/// How long a group's relay has.
const RELAYING: Duration = Duration::from_millis(400);
/// How long a node has to answer. All are asked at once, so dead ones cost this much in all.
pub const PATIENCE: Duration = Duration::from_secs(1);

/// The reports of each placement's nodes, in the same order.
pub async fn take(fleet: &Fleet, placements: &[Placement]) -> Result<Vec<Vec<Report>>> {
    let is_large = placements.len() > GROUP;
    let groups = placements.chunks(GROUP).map(|group| {
        let (desk, fleet, group) = (fleet, fleet.clone(), group.to_vec());
        desk.apart(Box::pin(async move {
            let heard = if is_large { relay(&fleet, &group).await } else { Vec::new() };
            join_all(group.iter().map(|it| fleet.survey_rest(it, &heard, PATIENCE))).await
        }))
    });
    Ok(try_join_all(groups).await?.into_iter().flatten().collect())
}

/// What one of the group's nodes hears from the others.
async fn relay(fleet: &Fleet, group: &[Placement]) -> Vec<Description> {
    let mut heard = Vec::new();
    let hosts = Vec::from_iter(group.iter().flat_map(|it| &it.hosts));
    if let Some(host) = hosts.get(fleet.random() as usize % hosts.len().max(1)) {
        let request = RelayRequest { partitions: group.iter().map(|it| it.partition).collect() };
        let heard = &mut heard;
        let call = fleet.call(&host.addr, RELAYING, |mut node| async move {
            let mut answers = node.relay(request).await?;
            while let Some(description) = answers.get_mut().message().await? {
                heard.push(description);
            }
            Ok(answers.map(drop))
        });
        call.await.ok();
    }
    heard
}
