//! Passes on an operator's word that a doubtful election may go on.

mod all;

use anyhow::{Result, anyhow, bail};
use futures_util::future::join_all;
use shardroot_wire::pb::{ClusterMap, ConfirmRequest, Description, Host, Placement};

pub use self::all::confirm_all;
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

/// A partition's number, its leader, and the `seq` that this goes on from.
pub type Led = (u32, (String, u64));

pub async fn confirm(
    fleet: &Fleet,
    mut map: ClusterMap,
    seeds: &[String],
    args: &Confirmation,
) -> Result<Led> {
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
            check_voters(placement, host, node)?;
            tracing::warn!("{RISK}");
            let request = |id| ConfirmRequest { id, without_the_missing: false };
            tell(fleet, [host].into_iter().chain(fellow_voters(host, node)), request).await?;
        }
        _ => tracing::warn!("nothing was confirmed, since {} has a leader", map::name(partition)),
    }
    Ok((partition, fleet.await_leader(placement, args.patience).await?))
}

/// Refuses a `node` whose log names a voter that has been replaced.
fn check_voters(placement: &Placement, host: &Host, node: &Description) -> Result<()> {
    let has_left =
        |it: &&Host| !placement.hosts.contains(it) && placement.former.contains(&it.addr);
    if let Some(former) = fellow_voters(host, node).find(has_left) {
        bail!(
            "nothing was confirmed: {} counts on {}, which has been replaced, so its disk is an old \
             one. Start the partition's other nodes",
            host.addr,
            former.addr
        );
    }
    Ok(())
}

fn fellow_voters<'a>(
    host: &'a Host,
    node: &'a Description,
) -> impl Iterator<Item = &'a Host> + Clone {
    let voters = node.members.iter().filter(|it| it.voter).flat_map(|it| &it.host);
    voters.filter(|voter| voter.id != host.id)
}

/// Tells all of `hosts`, since only the one with the most complete log can win.
async fn tell(
    fleet: &Fleet,
    mut hosts: impl Iterator<Item = &Host> + Clone,
    request: impl Fn(u64) -> ConfirmRequest,
) -> Result<()> {
    let calls = hosts.clone().map(|Host { id, addr, .. }| {
        let request = request(*id);
        fleet.call(addr, ACTING, move |mut node| async move { node.confirm(request).await })
    });
    let answers = join_all(calls).await;
    match hosts.next().zip(answers.first()) {
        Some((host, Err(refusal))) if answers.iter().all(Result::is_err) => {
            bail!("{} cannot go on: {}", host.addr, refusal.message())
        }
        _ => Ok(()),
    }
}
