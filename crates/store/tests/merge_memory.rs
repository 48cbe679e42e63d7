//! A merge holds a few copies of its largest entry, so those of large values take turns. This is a program of
//! its own, since it counts all of the process's allocations.

use std::time::Duration;

use peak_alloc::PeakAlloc;
use shardroot_store::{Commit, Options, Store};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const SHARDS: u32 = 8;
const RUNS: usize = 6;
const VALUE: usize = 4 << 20;

#[test]
#[expect(clippy::disallowed_methods, reason = "it waits for real threads")]
fn merges_of_large_values_take_turns() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { shards: Some(SHARDS), memory: 16 << 20, ..Options::creating() };
    let store = Store::open(dir.path(), options).unwrap();
    for (run, shard) in (0..RUNS).flat_map(|run| (0..SHARDS).map(move |shard| (run, shard))) {
        // The runs overlap, so none is only moved.
        let commit = Commit::new().put(shard, "a", "").put(shard, "z", "");
        store.commit(commit.put(shard, format!("k{run}"), vec![7; VALUE])).unwrap();
    }
    // Each log is over its limit, and its flush must not count.
    while store.storage_stats().log_memory > VALUE as u64 {
        std::thread::sleep(Duration::from_millis(10));
    }
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    store.compact(None).unwrap();
    let peak = HEAP.peak_usage() - before;
    assert!(peak < 2 * (RUNS + 3) * VALUE, "{} MiB is what two merges take", peak >> 20);
    for run in 0..RUNS {
        assert!(store.get(0, format!("k{run}")).unwrap().unwrap().value == vec![7; VALUE]);
    }
}
