//! A cluster's backups: the map that its nodes saved, and a root to restore for each partition.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use rayon::prelude::*;
use shardroot_backup::{Found, Lease, Place, Target};
use shardroot_server::cluster::map;
use shardroot_wire::pb::ClusterMap;

/// What a cluster's nodes keep under their `--backup-to`.
pub struct Archive {
    pub from: String,
    pub map: ClusterMap,
}

impl Archive {
    /// Each partition saves its own copy of the map, which is the latest on its own nodes, and may
    /// be the only one to know of a later partition.
    pub fn open(from: &str) -> Result<Self> {
        let Some(mut map) = saved_map(from, 0)? else {
            bail!(
                "{from} has no cluster's map: give what the nodes had as --backup-to. For a node \
                 that was in no cluster, use `shardroot restore --from {from}/partition-0`"
            );
        };
        let mut read = 1;
        while read < count(&map) {
            let numbers = (read..count(&map)).into_par_iter();
            read = count(&map);
            let copies = numbers.map(|number| Ok((number, saved_map(from, number)?)));
            for (number, copy) in copies.collect::<Result<Vec<_>>>()? {
                let Some(copy) = copy else { continue };
                ensure!(
                    copy.cluster == map.cluster,
                    "partitions 0 and {number} in {from} are of two clusters"
                );
                map::merge(&mut map, copy.placements);
            }
        }
        ensure!(
            map.placements.len() == read as usize,
            "the map in {from} lacks some of its {read} partitions"
        );
        Ok(Self { from: from.into(), map })
    }

    /// The root to restore for each of `partitions`: its newest, or that of a time. One with no
    /// backup is left out.
    pub fn roots(
        &self,
        partitions: &[u32],
        at: Option<SystemTime>,
    ) -> Result<BTreeMap<u32, Found>> {
        let root = |&number: &u32| {
            let found = self.root(number, at).with_context(|| format!("partition {number}"))?;
            Ok(found.map(|found| (number, found)))
        };
        partitions.par_iter().map(root).filter_map(Result::transpose).collect()
    }

    fn root(&self, number: u32, at: Option<SystemTime>) -> Result<Option<Found>> {
        let Some(place) = Place::of_partition(&self.from, number)? else { return Ok(None) };
        let found = match (Target::default().find(&place)?, at) {
            (Some(_), Some(time)) => Target::at(&place, time)?.find(&place)?,
            (newest, _) => newest,
        };
        let Some(found) = found else { return Ok(None) };
        let nonce = self.map.cluster.as_ref().map(|cluster| cluster.nonce);
        match found.label {
            Some(label) if Some(label.cluster) != nonce => {
                bail!("{place} holds the backups of another cluster: put this one's back")
            }
            Some(label) if label.partition != number => bail!(
                "{place} holds the backups of partition {}: put this one's back",
                label.partition
            ),
            Some(_) => Ok(Some(found)),
            None => bail!(
                "backup {} in {place} names no partition: use `restore` and `cluster init`",
                found.backup
            ),
        }
    }
}

fn count(map: &ClusterMap) -> u32 {
    map.placements.last().map_or(0, |last| last.partition + 1)
}

fn saved_map(from: &str, number: u32) -> Result<Option<ClusterMap>> {
    let Some(place) = Place::of_partition(from, number)? else { return Ok(None) };
    let Some(lease) = Lease::read(&place)?.1 else { return Ok(None) };
    let map = ClusterMap::decode(&lease.map[..]).with_context(|| format!("the map in {place}"))?;
    Ok(Some(map).filter(|map| map.cluster.is_some()))
}
