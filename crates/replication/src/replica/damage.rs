//! What is wrong with a replica's own copy. It lasts until this start ends, as it does for an image.

use std::collections::BTreeSet;
use std::path::PathBuf;

use shardroot_store::ShardId;

use super::stand_in::StandIn;

pub(super) struct Damage {
    /// Set if the replica's store only stands in for the directory's.
    pub stand_in: Option<StandIn>,
    /// The shards that wait for a repair. `None` is the manifest or the commit log.
    found: BTreeSet<Option<ShardId>>,
    /// The files that could not be read. `None` once anything else is wrong.
    unreadable: Option<BTreeSet<PathBuf>>,
}

impl Damage {
    pub fn new(stand_in: Option<StandIn>) -> Self {
        let found = stand_in.iter().filter(|it| !it.is_dismantled).map(|it| it.shard).collect();
        Self { unreadable: stand_in.is_none().then(BTreeSet::new), stand_in, found }
    }

    pub fn add(&mut self, shard: Option<ShardId>) {
        self.found.insert(shard);
        self.unreadable = None;
    }

    pub fn add_unreadable(&mut self, shard: Option<ShardId>, file: PathBuf) {
        self.found.insert(shard);
        if let Some(files) = &mut self.unreadable {
            files.insert(file);
        }
    }

    /// The files that could not be read, if that is all that is wrong.
    pub fn only_unreadable(&self) -> Vec<PathBuf> {
        self.unreadable.iter().flatten().cloned().collect()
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
