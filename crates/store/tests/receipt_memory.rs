//! The table of receipts can take much of the budget, so it is held once. This is a program of
//! its own, since it counts all of the process's allocations.

use peak_alloc::PeakAlloc;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const CLIENTS: u64 = 64;
const RECEIPTS: u64 = 8000;
/// The table takes over twice this, in memory and on the disk.
const MOST: usize = 14 << 20;

fn save_for_each_client(store: &Store, numbers: std::ops::Range<u64>) {
    let stream = store.stream();
    for (number, client) in numbers.flat_map(|it| (0..CLIENTS).map(move |client| (it, client))) {
        stream.submit(Commit::new().put(0, "k", "").id(format!("c{client}"), number), drop);
    }
    store.commit(Commit::new().put(0, "k", "")).unwrap();
}

fn assert_small(what: &str, work: impl FnOnce()) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    work();
    let peak = HEAP.peak_usage().saturating_sub(before);
    assert!(peak < MOST, "{what} takes {} MiB", peak >> 20);
}

#[test]
fn nothing_makes_a_second_copy_of_the_receipts() {
    let dir = tempfile::tempdir().unwrap();
    // The least budget that keeps the whole table.
    let options = Options { shards: Some(1), memory: 512 << 20, ..Options::creating() };
    let store = Store::open(dir.path(), options).unwrap();
    (0..RECEIPTS).step_by(100).for_each(|at| save_for_each_client(&store, at..at + 100));
    assert_eq!(store.head().seq, RECEIPTS * CLIENTS + RECEIPTS / 100);
    store.compact(None).unwrap();
    store.checkpoint().unwrap();

    assert_small("an observer", || {
        Observer::of_saved(&store, Default::default()).unwrap().snapshot().unwrap();
    });
    assert_small("a change to each client", || {
        save_for_each_client(&store, RECEIPTS..RECEIPTS + 1);
    });
    assert_small("a checkpoint", || store.checkpoint().unwrap());
    assert_small("a close", || store.close().unwrap());
    let store = Store::open(dir.path(), Options::default()).unwrap();
    let head = store.head();
    save_for_each_client(&store, 0..1);
    assert_eq!(store.head().seq, head.seq + 1, "a retry ran again");
}
