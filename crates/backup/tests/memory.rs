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
    let peak = |last: u32| {
        HEAP.reset_peak_usage();
        let (before, last) = (HEAP.current_usage(), u64::from(last).try_into().unwrap());
        prune(&place, Keep { last, within: None }, true).unwrap();
        HEAP.peak_usage() - before
    };
    let (of_two, of_all) = (peak(2), peak(BACKUPS));
    assert!(of_all < 2 * of_two, "{of_all} bytes, and {of_two} for two");
}
