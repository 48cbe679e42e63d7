//! Passes on an operator's word that a doubtful election may go on.

use anyhow::{Result, anyhow, bail};
use futures_util::future::join_all;
use shardroot_wire::pb::{ClusterMap, ConfirmRequest, Description, Host, Placement};

use super::fleet::{self, ACTING, ASKING, Fleet, Patience};
use super::sides::{self, Sides};
use crate::map;

pub const RISK: &str = "\
This is your word that no running node of the partition is on an old copy of its disk, or has been \
replaced. Then nothing is lost. If one is, the partition serves old data, and saved commits may be lost.";

pub struct Confirmation {
    pub node: String,
    pub patience: Patience,
}

/// Gives the partition, with its leader and `seq`.
pub async fn confirm(
    fleet: &Fleet,
    mut map: ClusterMap,
    seeds: &[String],
    args: &Confirmation,
) -> Result<(u32, (String, u64))> {
    let partition = fleet::find(&map, &args.node)?.0.partition;
    let everyone = sides::search(fleet, seeds, &mut map, partition).await?;
    let (placement, host) = fleet::find(&map, &args.node)?;
    let reports = fleet.survey(&everyone, ASKING).await;
    let report = reports.iter().find(|report| report.host == *host);
    match (fleet::leader(&reports), report) {
        (None, Some(report)) => {
            let node = report.answer.as_ref().map_err(|_| anyhow!("{report}. Start it first"))?;
            Sides::among(&reports).choose(partition, None)?;
            // It may show the node that its partition has grown, or was created again.
            fleet
                .share(&host.addr, &map)
                .await
                .map_err(|it| anyhow!("{report}: {}", it.message()))?;
            tell(fleet, placement, host, node).await?;
        }
        _ => tracing::warn!("nothing was confirmed, since {} has a leader", map::name(partition)),
    }
    Ok((partition, fleet.await_leader(placement, args.patience).await?))
}

/// Tells `node` and its fellow voters, since only the one with the most complete log can win.
async fn tell(fleet: &Fleet, placement: &Placement, host: &Host, node: &Description) -> Result<()> {
    let voters = node.members.iter().filter(|it| it.voter).flat_map(|it| &it.host);
    let others = voters.filter(|voter| voter.id != host.id);
    let has_left =
        |it: &&Host| !placement.hosts.contains(it) && placement.former.contains(&it.addr);
    if let Some(former) = others.clone().find(has_left) {
        bail!(
            "nothing was confirmed: {} counts on {}, which has been replaced, so its disk is an old \
             one. Start the partition's other nodes",
            host.addr,
            former.addr
        );
    }
    tracing::warn!("{RISK}");
    let calls = [host].into_iter().chain(others).map(|Host { id, addr, .. }| {
        let request = ConfirmRequest { id: *id };
        fleet.call(addr, ACTING, move |mut node| async move { node.confirm(request).await })
    });
    let answers = join_all(calls).await;
    match &answers[0] {
        Err(refusal) if answers.iter().all(Result::is_err) => {
            bail!("{} cannot go on: {}", host.addr, refusal.message())
        }
        _ => Ok(()),
    }
}
