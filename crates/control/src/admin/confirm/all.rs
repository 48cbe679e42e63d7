//! The same word for every partition that waits for it, as after a power cut.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use shardroot_wire::pb::{ClusterMap, ConfirmRequest, Placement};

use super::Led;
use crate::admin::census;
use crate::admin::consent::Consent;
use crate::admin::fleet::{self, Fleet, Patience, Report};
use crate::admin::sides::Sides;
use crate::map::{self, CATALOGUE};

/// How many partitions are confirmed at a time.
const AT_ONCE: usize = 64;

/// How long the partitions that only waited for the catalogue get to find it back.
const CATALOGUE_BACK: Duration = Duration::from_secs(2);

/// A partition with no leader, and its nodes.
struct Waiting {
    placement: Placement,
    reports: Vec<Report>,
}

/// Gives each partition that has gone on, or why it has not.
pub async fn confirm_all(
    fleet: &Fleet,
    mut map: ClusterMap,
    consent: &Consent,
    patience: Patience,
) -> Result<Vec<Result<Led>>> {
    // One node's map may be from before a replacement.
    let hosts = map.placements.iter().flat_map(|it| it.hosts.first()).take(AT_ONCE);
    let others = Vec::from_iter(hosts.map(|host| host.addr.clone()));
    fleet.learn_from(others.iter().map(String::as_str), &mut map).await;
    let live = map.placements.iter().filter(|it| it.retired.is_none() && !it.hosts.is_empty());
    let mut waiting = find(fleet, live.cloned().collect()).await?;
    let risks = Vec::from_iter(waiting.iter().map(Waiting::risk));
    if let Some(flag) = consent.lacking(&risks).filter(|_| !risks.is_empty()) {
        bail!(
            "nothing was changed. These wait for your word that NO RUNNING NODE IS ON AN OLD COPY OF ITS \
             DISK, such as a snapshot, or has been replaced:{}\nIf that is so, they go on in their \
             epochs, and nothing is lost. If not, one may serve old data, and lose saved commits. \
             Starting the missing nodes needs no word. To give it, run this again with {flag}",
            fleet::list(&risks)
        );
    }
    let mut results = Vec::new();
    if let Some(catalogue) = waiting.pop_if(|it| it.placement.partition == CATALOGUE) {
        results.push(catalogue.confirm(fleet, &map, patience).await);
        // It can show that a disk is old, which an operator may not know.
        fleet.sleep(CATALOGUE_BACK).await;
    }
    let rest = stream::iter(&waiting).map(|it| it.confirm(fleet, &map, patience));
    results.extend(rest.buffered(AT_ONCE).collect::<Vec<_>>().await);
    Ok(results)
}

/// Those of `placements` that the word would help, with the catalogue last.
async fn find(fleet: &Fleet, mut placements: Vec<Placement>) -> Result<Vec<Waiting>> {
    placements.sort_by_key(|it| it.partition);
    let reports = census::take(fleet, &placements).await?;
    let all = placements.into_iter().zip(reports);
    let all = all.map(|(placement, reports)| Waiting { placement, reports });
    let asks = |report: &Report| report.detail().contains("`cluster confirm ");
    let (asking, others): (Vec<_>, Vec<_>) = all
        .filter(|it| fleet::leader(&it.reports).is_none())
        .partition(|it| it.reports.iter().any(asks));
    for Waiting { placement, .. } in others {
        let name = map::name(placement.partition);
        tracing::warn!("{name} has no leader, and does not ask for this: see `cluster status`");
    }
    Ok(asking)
}

impl Waiting {
    /// What the word is about. It names no `seq`, so its token outlasts a restart.
    fn risk(&self) -> String {
        let named = |runs| {
            let reports = self.reports.iter().filter(|it| it.answer.is_ok() == runs);
            Vec::from_iter(reports.map(|it| it.host.addr.as_str())).join(" and ")
        };
        let (name, missing) = (map::name(self.placement.partition), named(false));
        let without = if missing.is_empty() { missing } else { format!(", without {missing}") };
        format!("{name}, on {}{without}", named(true))
    }

    async fn confirm(&self, fleet: &Fleet, map: &ClusterMap, patience: Patience) -> Result<Led> {
        let Self { placement, reports } = self;
        Sides::among(reports).choose(placement.partition, None)?;
        let running = reports.iter().filter(|it| it.answer.is_ok());
        // It may show a node that its partition has grown, or was created again.
        let own = ClusterMap { placements: vec![placement.clone()], ..map.clone() };
        for Report { host, answer } in running.clone() {
            answer.iter().try_for_each(|node| super::check_voters(placement, host, node))?;
            fleet.share(&host.addr, &own).await.ok();
        }
        let without_the_missing = reports.iter().any(|it| it.answer.is_err());
        let request = |id| ConfirmRequest { id, without_the_missing };
        super::tell(fleet, running.map(|it| &it.host), request).await?;
        Ok((placement.partition, fleet.await_leader(placement, patience).await?))
    }
}
