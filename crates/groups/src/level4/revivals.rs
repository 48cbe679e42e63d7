//! Release 0.5.0 shifts no numbers in a revival, and drops the markers that do.
//!
//! Any copy may lead later, so a revival waits until all its copies would keep them. Only an upgraded
//! leader can show that it needs none.

use shardroot_types::ShardId;
#[cfg(feature = "host")]
use shardroot_types::{DEEDS_SHARD, Op};

use crate::fleet::{Ask, Reply, reply};
use crate::keys::Copy;
use crate::records::Site;
use crate::{Fault, Fleet, Pool, Result};

const WHY: &str = "release 0.5.0 would give out the keys of lost appends again";

impl<F: Fleet> Pool<F> {
    /// The shards of `copies` that have numbers ahead, if every node of `site` would shift those.
    pub(crate) async fn shards_to_shift(
        &self,
        site: Site,
        copies: Vec<Copy>,
    ) -> Result<Vec<ShardId>> {
        let mut ahead = Vec::new();
        // Only a copy's shards matter to the question, so neighbours share one.
        for run in rangemap::RangeSet::from_iter(copies.iter().map(|it| it.all_shards())) {
            let all = Copy { number: 0, first_shard: run.start, shards: run.len() as u32 };
            match self.ask(site, Ask::Ahead(all)).await {
                Err(Fault::Refused(_)) => {
                    return Err(Fault::Refused(format!(
                        "a revival waits, since {WHY}: upgrade the nodes of partition {}",
                        site.partition
                    )));
                }
                reply => ahead.extend(reply!(reply?, Reply::Ahead(shards) => shards)),
            }
        }
        Ok(ahead)
    }
}

/// Refuses to list the `shards` that need markers, as 0.5.0 does, if a peer would drop those.
#[cfg(feature = "host")]
pub(crate) fn check_peers(store: &shardroot_store::Store, shards: &[ShardId]) -> Result<()> {
    match store.is_replica() && store.levels().may_have_old_peers() && !shards.is_empty() {
        true => Err(Fault::Refused(WHY.into())),
        false => Ok(()),
    }
}

/// Checks what a caller of 0.5.0 asks. It revives nothing until every store has recorded its leap, so
/// any upgraded leader can leave the revival to a node that sends markers.
#[cfg(feature = "host")]
pub fn check_old_caller(ask: &Ask) -> Result<()> {
    let leap = (DEEDS_SHARD, crate::catalogue::REVIVED.as_bytes());
    let is_leap = |op: &Op| crate::keys::of_op(op).is_some_and(|it| (it.0, &it.1[..]) == leap);
    match ask {
        Ask::Commit { ops, .. } if ops.iter().any(is_leap) => Err(Fault::Refused(format!(
            "a revival waits, since {WHY}: upgrade the catalogue, and run `cluster reconcile`"
        ))),
        _ => Ok(()),
    }
}
