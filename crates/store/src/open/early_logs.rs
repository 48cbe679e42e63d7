//! After a crash, loads the shards' logs on the cores that the open leaves idle.
//!
//! The commits that have queued up meanwhile read a key in nearly every shard, and so wait for nearly
//! every log. Most of each log was there at the last checkpoint, which is known long before the open
//! has found the logs' ends: journal/storage/restart.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_channel::oneshot;

use crate::disk::Files;
use crate::env::{Env, Pool};
use crate::format::manifest::Manifest;
use crate::maintenance::most_loaders;
use crate::shared::Shared;
use crate::tree::{ColdLog, LogStart, TOGETHER};
use crate::{Result, ShardId};

/// More than this share of the budget would be flushed again.
const MOST_SHARE: u64 = 2;
/// The open waits for the loads that have begun, so a longer log is left for later.
const LONGEST: u64 = 4 << 20;

/// Loads that are under way. They read only what no repair changes. Dropping this stops them.
pub(super) struct EarlyLogs {
    must_stop: Arc<AtomicBool>,
    loaded: Option<oneshot::Receiver<Loaded>>,
}

/// Each shard that had a log, the longest last, with as much as has been loaded.
type Loaded = Vec<(ShardId, Option<LogStart>)>;

impl EarlyLogs {
    pub fn begin(env: &Env, files: &Arc<Files>, manifest: &Manifest, memory: u64) -> Self {
        let (must_stop, loaders) = (Arc::<AtomicBool>::default(), most_loaders(env) - 1);
        let has_long_logs = !manifest.closed && !manifest.log_sums.is_empty();
        // A simulation opens stores inside its jobs, where nothing may wait.
        let may_help = has_long_logs && loaders > 0 && !env.scheduler.is_simulated();
        let loaded = may_help.then(|| {
            let (manifest, is_pooled) = (manifest.clone(), manifest.overview.info.is_pooled());
            let (own, files, must_stop) = (env.clone(), files.clone(), must_stop.clone());
            let (sender, receiver) = oneshot::channel();
            env.spawn(Pool::Wait, move || {
                // The open meets any error itself.
                let logs = logs_to_load(&files, &manifest, memory).unwrap_or_default();
                let groups = logs.len().div_ceil(TOGETHER);
                let load = move |group| {
                    let some = logs.chunks(TOGETHER).nth(group).expect("there are so many");
                    let colds = some.iter().map(|it| &it.1).filter(|_| !must_stop.load(Relaxed));
                    let mut starts =
                        LogStart::read_all(&files, is_pooled, &Vec::from_iter(colds)).into_iter();
                    Vec::from_iter(some.iter().map(|it| (it.0, starts.next().flatten())))
                };
                let send =
                    |all: Vec<Loaded>| drop(sender.send(all.into_iter().flatten().collect()));
                own.fan_out(Pool::Wait, loaders, groups, load, send);
            });
            receiver
        });
        Self { must_stop, loaded }
    }

    /// Gives the trees what has been loaded, and says which shards have more. Nothing may have read a tree.
    pub fn end(mut self, shared: &Shared) -> Vec<ShardId> {
        self.must_stop.store(true, Relaxed);
        let loaded = self.loaded.take().and_then(|it| shared.env.wait(it)).unwrap_or_default();
        let give = |(shard, start): (ShardId, Option<LogStart>)| {
            start.into_iter().for_each(|it| shared.tree(shard).begin_with(&shared.forest, it));
            shard
        };
        loaded.into_iter().map(give).collect()
    }
}

impl Drop for EarlyLogs {
    fn drop(&mut self) {
        self.must_stop.store(true, Relaxed);
    }
}

/// The logs as of `manifest`. Those of one length are neighbours, since such chains keep all the lanes busy.
fn logs_to_load(
    files: &Files,
    manifest: &Manifest,
    memory: u64,
) -> Result<Vec<(ShardId, ColdLog)>> {
    let pages = manifest.shards_without_long_lists(files)?;
    let mut logs = Vec::from_iter(pages.iter().flatten().flat_map(|page| page.iter()).filter_map(
        |(shard, state)| {
            let ends = state.logs.iter().map(|log| (log.extent(shard), log.root)).collect();
            Some((
                shard,
                ColdLog::new(state.flushed_root, ends, Vec::new)?
                    .vouched_by(manifest.voucher(shard, state)),
            ))
        },
    ));
    let bytes: u64 = logs.iter().map(|it| it.1.bytes()).sum();
    logs.retain(|it| bytes <= memory / MOST_SHARE && it.1.bytes() <= LONGEST);
    logs.sort_unstable_by_key(|it| it.1.bytes());
    Ok(logs)
}
