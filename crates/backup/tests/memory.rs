//! A prune runs inside a node, so its memory must not grow with the backups that it keeps. This is a
//! program of its own, since it counts all of the process's allocations.

use peak_alloc::PeakAlloc;
use shardroot_backup::{Keep, Place, Scope, Work, backup, prune};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[test]
fn a_prune_holds_one_record_at_a_time() {
    const BACKUPS: u32 = 120;
    let temp = tempfile::tempdir().unwrap();
    let place =
        Place::with("memory", std::sync::Arc::new(object_store::memory::InMemory::new())).unwrap();
    let options = Options { shards: Some(BACKUPS), ..Options::creating() };
    let store = Store::open(temp.path(), options).unwrap();
    let observer = Observer::open(temp.path()).unwrap();
    // Each backup adds a pack that all later ones need.
    for shard in 0..BACKUPS {
        let seq = store.commit(Commit::new().put(shard, "k", shard.to_string())).unwrap().seq;
        while observer.poll().unwrap().head.seq < seq {
            std::thread::yield_now();
        }
        let scope = Scope { skip_history: true, ..Scope::default() };
        backup(observer.snapshot().unwrap(), &place, scope, &Work::default()).unwrap();
    }
    store.close().unwrap();
    // Another thread may free an earlier call's buffers during this one, which would hide as much of
    // its peak. So all peaks count from the lowest start, and each kind has several.
    let mut start = usize::MAX;
    let peaks = [2, BACKUPS].map(|last| {
        let keep = Keep { last: u64::from(last).try_into().unwrap(), within: None };
        let peak = |_| {
            HEAP.reset_peak_usage();
            start = start.min(HEAP.current_usage());
            prune(&place, keep, true).unwrap();
            HEAP.peak_usage()
        };
        (0..8).map(peak).max().unwrap()
    });
    let [of_two, of_all] = peaks.map(|peak| peak - start);
    assert!(of_all < 2 * of_two, "{of_all} bytes, and {of_two} for two");
}
