//! Prunes the places of retired partitions, which have no nodes. The first partition that stays does it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardroot_backup::{Place, Result, note_time_since_end};

use super::Backups;
use crate::cluster::map;
use crate::service::Service;

/// By partition, the time that its place had counted when this node first looked, and when that was.
/// Each node counts on from there, so no time counts twice if the lease changes hands.
#[derive(Clone, Default)]
pub(super) struct Retired(Arc<Mutex<HashMap<u32, (Duration, Instant)>>>);

impl Retired {
    pub fn tend(&self, service: &Service, settings: &Backups, prunes: bool) {
        let map = service.replica.cluster_map();
        let (gone, live): (Vec<_>, Vec<_>) =
            map::partitions(&map).iter().partition(|it| it.retired.is_some());
        if live.first().map(|it| it.partition) != Some(service.standing().partition) {
            return;
        }
        for partition in gone.iter().map(|it| it.partition) {
            let tended = self.tend_one(partition, settings, prunes).inspect_err(|error| {
                tracing::warn!(
                    "cannot prune the backups of retired partition {partition}: {error}"
                );
            });
            if !tended.unwrap_or(false) {
                service.metrics.backups.failures.inc();
            }
        }
    }

    /// False if its prune failed.
    fn tend_one(&self, partition: u32, settings: &Backups, prunes: bool) -> Result<bool> {
        let Some(place) = Place::of_partition(&settings.to, partition)? else { return Ok(true) };
        let has_any = note_time_since_end(&place, |noted| {
            let (base, since) = *self.0.lock().entry(partition).or_insert((noted, Instant::now()));
            base + since.elapsed()
        })?;
        Ok(!(has_any && prunes) || settings.prune(&place))
    }
}
