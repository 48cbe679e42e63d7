//! Shares out the process's descriptors: between connections and the store, and within the store.

use crate::Options;
use crate::env::raise_descriptor_limit;
use crate::log::SYNC_LANES;

const MOST_CONNECTIONS: usize = 20_000;
/// For listeners, peers, and the files that are open only for a moment.
const SPARE: usize = 64;

/// The store's share, by use.
pub(super) struct Descriptors {
    pub readers: usize,
    pub writers: usize,
    pub syncs: usize,
}

/// How many connections this process can keep beside a store with the default
/// [`descriptors`](Options::descriptors).
pub fn connection_limit() -> usize {
    connections_of(raise_descriptor_limit())
}

fn connections_of(limit: usize) -> usize {
    (limit / 2).min(MOST_CONNECTIONS)
}

/// Feeds, dumps and backups open files of their own, so some of what connections leave stays free.
fn files_of(limit: usize) -> usize {
    ((limit - connections_of(limit)) / 8 * 7).saturating_sub(SPARE)
}

impl Descriptors {
    pub fn of(options: &Options) -> Self {
        let all = options.descriptors.unwrap_or_else(|| files_of(raise_descriptor_limit()));
        let (readers, syncs) = ((all / 4).max(2), (all / 16).clamp(1, 256));
        // Flushes open as many files as syncs do, and a few more are always open.
        Self {
            readers,
            writers: all.saturating_sub(readers + 2 * syncs + 6 + 2 * SYNC_LANES).max(1),
            syncs,
        }
    }

    /// Gives tables what the logs cannot use: one for each shard, and some that wait for a sync.
    pub fn for_shards(self, shards: u32) -> Self {
        let writers = self.writers.min(2 * shards as usize + SPARE);
        Self { readers: self.readers + self.writers - writers, writers, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_store_and_all_its_connections_fit_in_any_limit() {
        for limit in [256, 1024, 4096, 20_000, 65_536, 1 << 20] {
            let options = Options { descriptors: Some(files_of(limit)), ..Options::default() };
            let Descriptors { readers, writers, syncs } =
                Descriptors::of(&options).for_shards(4096);
            let used = readers + writers + 2 * syncs + connections_of(limit);
            assert!(used + SPARE <= limit, "{used} of {limit}");
        }
    }
}
