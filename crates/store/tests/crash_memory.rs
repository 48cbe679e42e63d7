//! A crash brings back the logs that were flushed since the last checkpoint.

use std::time::Duration;

use shardroot_sim::{CallKind, Fault, World};
use shardroot_store::disk::Mode;
use shardroot_store::{Commit, Options, Store};

const SHARDS: u32 = 16;
const MEMORY: u64 = 2 << 20;

#[test]
fn reads_after_a_crash_load_no_more_than_the_budget() {
    read_after_a_crash(1 << 20, Filler::None);
}

#[test]
fn reads_after_a_crash_on_a_full_disk_load_no_more_than_the_budget() {
    for carry_limit in [0, 1 << 20] {
        read_after_a_crash(carry_limit, Filler::Once);
    }
}

#[test]
fn reads_after_a_crash_on_a_disk_that_is_kept_full_load_no_more_than_the_budget() {
    read_after_a_crash(0, Filler::Steady);
}

#[test]
fn nor_does_the_store_s_own_work() {
    let (world, store) = read_after_a_crash(0, Filler::Steady);
    world.run_for(Duration::from_secs(60));
    let logs = store.storage_stats().log_memory;
    assert!(logs <= MEMORY, "{logs} bytes of log after a minute");
}

/// Another program, which fills the disk after the crash.
#[derive(PartialEq)]
enum Filler {
    None,
    Once,
    /// It also takes all that is freed.
    Steady,
}

fn read_after_a_crash(carry_limit: u64, filler: Filler) -> (World, Store) {
    let world = World::new(1);
    let (machine, memory) = (world.machine(), MEMORY);
    let options = Options { shards: Some(SHARDS), memory, carry_limit, ..Options::creating() };
    let process = machine.process();
    let store = Store::open_in(process.env(), options.clone()).unwrap();
    let key = |number: u32| format!("{number:05}");
    // Four times the budget, which is too little to call for a checkpoint.
    for number in 0..512 {
        store.commit(Commit::new().put(number % SHARDS, key(number), vec![7; 16 << 10])).unwrap();
    }
    process.kill();
    let process = machine.process();
    if filler != Filler::None {
        let file = process.env().disk.open("filler".as_ref(), Mode::Create).unwrap();
        file.allocate(3 << 30).unwrap();
        machine.disk().set_free(64 << 10);
    }
    process.set_hook(move |call| match call.kind {
        CallKind::Write if filler == Filler::Steady && call.path.starts_with("tables") => {
            Fault::Full
        }
        _ => Fault::None,
    });

    let store = Store::open_in(process.env(), options).unwrap();
    for number in 0..512 {
        assert!(store.get(number % SHARDS, key(number).as_bytes()).unwrap().is_some());
        let logs = store.storage_stats().log_memory;
        assert!(logs <= memory, "{logs} bytes of log");
    }
    (world, store)
}

#[test]
fn a_log_does_not_grow_with_each_crash() {
    let world = World::new(1);
    let options = Options { shards: Some(SHARDS), memory: MEMORY, ..Options::creating() };
    let (machine, mut keys) = (world.machine(), 0..);
    for life in 0..8 {
        let process = machine.process();
        let store = Store::open_in(process.env(), options.clone()).unwrap();
        let logs = store.storage_stats().log_bytes;
        assert!(logs <= MEMORY, "{logs} bytes of log in life {life}");
        // The first checkpoint comes before any flush.
        process.set_hook(|call| match call.kind {
            CallKind::Write if call.path.starts_with("tables") => Fault::Full,
            _ => Fault::None,
        });
        world.run_for(Duration::from_millis(700));
        process.clear_hook();
        for _ in 0..50 {
            let key = keys.next().unwrap().to_string();
            store.commit(Commit::new().put(0, key, vec![7; 16 << 10])).unwrap();
            world.run_for(Duration::from_millis(100));
        }
        process.kill();
    }
}

#[test]
fn nor_where_the_crashes_leave_background_work_no_time() {
    let world = World::new(1);
    let options = Options { shards: Some(SHARDS), memory: MEMORY, ..Options::creating() };
    let (machine, mut count) = (world.machine(), 0);
    for life in 0..4 {
        let process = machine.process();
        let store = Store::open_in(process.env(), options.clone()).unwrap();
        let logs = store.storage_stats().log_bytes;
        assert!(logs <= MEMORY / 8, "a read would load {logs} bytes in life {life}");
        assert!((0..count).all(|key: u32| store.get(0, key.to_string()).unwrap().is_some()));
        for key in count..count + 200 {
            store.commit(Commit::new().put(0, key.to_string(), vec![7; 16 << 10])).unwrap();
        }
        count += 200;
        process.kill();
    }
}
