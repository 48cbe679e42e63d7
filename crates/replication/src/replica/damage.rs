//! What is wrong with a replica's own copy. Only an image mends it, and that ends this start.

use std::collections::BTreeSet;

use shardroot_store::ShardId;

use super::stand_in::StandIn;

pub(super) struct Damage {
    /// Set if the replica's store only stands in for the directory's.
    pub stand_in: Option<StandIn>,
    /// The shards that wait for a repair. `None` is the manifest or the commit log.
    found: BTreeSet<Option<ShardId>>,
}

impl Damage {
    pub fn new(stand_in: Option<StandIn>) -> Self {
        let found = stand_in.iter().filter(|it| !it.is_dismantled).map(|it| it.shard).collect();
        Self { stand_in, found }
    }

    pub fn add(&mut self, shard: Option<ShardId>) {
        self.found.insert(shard);
    }

    pub fn needs_repair(&self) -> bool {
        !self.found.is_empty()
    }

    /// Whether the directory's store gave its files up to a fetch.
    pub fn is_dismantled(&self) -> bool {
        self.stand_in.as_ref().is_some_and(|it| it.is_dismantled)
    }

    /// The shards to fetch whole.
    pub fn shards(&self) -> Vec<ShardId> {
        self.found.iter().flatten().copied().collect()
    }

    /// What a repair is for.
    pub fn describe(&self) -> String {
        if self.found.contains(&None) {
            "its manifest or its commit log is damaged".into()
        } else {
            format!("shards {:?} are damaged", self.shards())
        }
    }
}
