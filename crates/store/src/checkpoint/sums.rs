//! Gives a manifest the sums of its longer logs, so that a restart need not hash their chains.

use std::collections::BTreeMap;

use crate::ShardId;
use crate::catalog::{Catalog, ShardState};
use crate::governor::Backlog;
use crate::shared::{Published, Shared};

/// Logs of so many bytes in all take about a tenth of a second to load. Fewer need no help.
const SLOW_LOGS: u64 = 32 << 20;
/// A shorter log takes longer to open than to hash.
const LEAST_BYTES: u64 = 8 << 10;

/// Those of `catalog`, which has grown from `base`. It works at the pace that `lag` allows.
pub(super) fn of(
    shared: &Shared,
    catalog: &Catalog,
    base: &Published,
    lag: impl Fn() -> f64,
) -> BTreeMap<ShardId, u64> {
    let long = || catalog.written().filter(|(_, state)| state.log_bytes() >= LEAST_BYTES);
    // A checkpoint has no room set aside for them.
    if shared.space.level().is_low() || long().map(|it| it.1.log_bytes()).sum::<u64>() < SLOW_LOGS {
        return BTreeMap::new();
    }
    let pacer = shared.pacer(Backlog::Replay);
    let sum = |(shard, state): (ShardId, &ShardState)| {
        let old = base.catalog.shard(shard);
        let is_same = (old.flushed_root, old.root) == (state.flushed_root, state.root);
        let kept = base.manifest.log_sums.get(&shard).copied().filter(|_| is_same);
        pacer.lag.set(lag());
        pacer.step(0);
        let sum =
            kept.or_else(|| shared.tree(shard).sum_log(&shared.forest, state, || pacer.step(0)));
        Some((shard, sum?))
    };
    long().filter_map(sum).collect()
}
