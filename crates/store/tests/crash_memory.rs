//! A crash brings back the logs that were flushed since the last checkpoint.

use shardroot_sim::World;
use shardroot_store::{Commit, Options, Store};

const SHARDS: u32 = 16;

#[test]
fn reads_after_a_crash_load_no_more_than_the_budget() {
    let machine = World::new(1).machine();
    let memory = 2 << 20;
    let options = Options { shards: Some(SHARDS), memory, ..Options::creating() };
    let process = machine.process();
    let store = Store::open_in(process.env(), options.clone()).unwrap();
    let key = |number: u32| format!("{number:05}");
    // Four times the budget, which is too little to call for a checkpoint.
    for number in 0..512 {
        store.commit(Commit::new().put(number % SHARDS, key(number), vec![7; 16 << 10])).unwrap();
    }
    process.kill();

    let store = Store::open_in(machine.process().env(), options).unwrap();
    for number in 0..512 {
        assert!(store.get(number % SHARDS, key(number).as_bytes()).unwrap().is_some());
        let logs = store.storage_stats().log_memory;
        assert!(logs <= memory, "{logs} bytes of log");
    }
}
