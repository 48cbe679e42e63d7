//! What is wrong with a replica's own copy. Wrong bytes last until this start ends, as it does for an image.

use std::collections::{BTreeMap, BTreeSet};

use shardroot_store::ShardId;

use super::stand_in::StandIn;

pub(crate) struct Damage {
    /// Set if the replica's store only stands in for the directory's.
    pub stand_in: Option<StandIn>,
    /// The shards that have wrong bytes. `None` is the manifest or the commit log.
    found: BTreeSet<Option<ShardId>>,
    /// See [`Event::Unreadable`](shardroot_store::Event::Unreadable).
    pub unreadable: BTreeMap<Option<ShardId>, bool>,
}

impl Damage {
    pub fn new(stand_in: Option<StandIn>) -> Self {
        let found = stand_in.iter().filter(|it| !it.is_dismantled).map(|it| it.shard).collect();
        Self { unreadable: BTreeMap::new(), stand_in, found }
    }

    pub fn is_stand_in(&self) -> bool {
        self.stand_in.is_some()
    }

    pub fn add(&mut self, shard: Option<ShardId>) {
        self.found.insert(shard);
    }

    /// What waits for a repair.
    fn lasting(&self) -> impl Iterator<Item = Option<ShardId>> {
        let unreadable = self.unreadable.iter().filter(|(_, has_lasted)| **has_lasted);
        self.found.iter().chain(unreadable.map(|(shard, _)| shard)).copied()
    }

    pub fn needs_repair(&self) -> bool {
        self.lasting().next().is_some()
    }

    /// Whether some reads fail here, if only for now.
    pub fn fails_reads(&self) -> bool {
        !self.found.is_empty() || !self.unreadable.is_empty()
    }

    /// Whether the directory's store gave its files up to a fetch.
    pub fn is_dismantled(&self) -> bool {
        self.stand_in.as_ref().is_some_and(|it| it.is_dismantled)
    }

    /// The shards to fetch whole.
    pub fn shards(&self) -> Vec<ShardId> {
        BTreeSet::from_iter(self.lasting().flatten()).into_iter().collect()
    }

    /// What a repair is for.
    pub fn describe(&self) -> String {
        if self.lasting().any(|shard| shard.is_none()) {
            "its manifest or its commit log is damaged".into()
        } else {
            format!("shards {:?} are damaged", self.shards())
        }
    }
}
