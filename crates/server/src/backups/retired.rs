//! Prunes the places of retired partitions, which have no nodes. The first partition that stays does it.

use shardroot_backup::{Place, Result, age_backups};

use super::Backups;
use super::saved::Saved;
use crate::cluster::map;

pub(super) fn tend(saved: &Saved, settings: &Backups, prunes: bool) {
    let Saved { service, .. } = saved;
    let map = service.replica.cluster_map();
    let (gone, live): (Vec<_>, Vec<_>) =
        map::partitions(&map).iter().partition(|it| it.retired.is_some());
    if live.first().map(|it| it.partition) != Some(service.standing().partition) {
        return;
    }
    for partition in gone.iter().map(|it| it.partition) {
        let tended = tend_one(saved, partition, settings, prunes).inspect_err(|error| {
            tracing::warn!("cannot prune the backups of retired partition {partition}: {error}");
        });
        if !tended.unwrap_or(false) {
            service.metrics.backups.failures.inc();
        }
    }
}

/// False if its prune failed.
fn tend_one(saved: &Saved, partition: u32, settings: &Backups, prunes: bool) -> Result<bool> {
    let Some(place) = Place::of_partition(&settings.to, partition)? else { return Ok(true) };
    let Some(own) = saved.pin()? else { return Ok(true) };
    let has_any = age_backups(&place, &own.snapshot)?;
    Ok(!(has_any && prunes) || settings.prune(&place))
}
