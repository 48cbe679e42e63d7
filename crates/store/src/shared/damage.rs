//! The damage that an open store knows of, whoever came across it.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::Shared;
use crate::replica::Event;
use crate::{Error, ShardId, Store};

/// The latest finding in each shard, and under `None` the latest in the files that all share. A
/// repair reopens the store, and so starts with none.
pub(crate) type KnownDamage = Mutex<BTreeMap<Option<ShardId>, Error>>;

impl Shared {
    /// Notes `error` if it is damage. Replication hears of it, since a peer can repair it.
    pub fn report(&self, error: &Error) {
        let &Error::Damaged { shard, .. } = error else { return };
        if self.damage.lock().insert(shard, error.clone()).is_none() {
            tracing::error!(%error, "found damage");
        }
        self.emit(Event::Damaged(shard));
    }
}

impl Store {
    /// What has been found damaged since the store was opened: one [`Error::Damaged`] for each such
    /// shard, and at most one for the files that the shards share.
    pub fn damage(&self) -> Vec<Error> {
        let mut found: Vec<Error> = self.core.damage.lock().values().cloned().collect();
        // A shared file may expire before any repair, which a lone store never gets.
        found.retain(|error| match error {
            Error::Damaged { file, shard: None, .. } => self.env().disk.size(file).is_ok(),
            _ => true,
        });
        found
    }

    /// Takes note of an error from another reader of the store's files, if it is damage.
    pub fn report_damage(&self, error: &Error) {
        self.core.report(error);
    }

    /// Takes note that all of `shard` was read, and is whole.
    pub fn report_whole(&self, shard: ShardId) {
        self.core.damage.lock().remove(&Some(shard));
    }
}
