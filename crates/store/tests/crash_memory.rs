//! A crash brings back the logs that were flushed since the last checkpoint.

use shardroot_sim::{CallKind, Fault, World};
use shardroot_store::disk::Mode;
use shardroot_store::{Commit, Options, Store};

const SHARDS: u32 = 16;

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

/// Another program, which fills the disk after the crash.
#[derive(PartialEq)]
enum Filler {
    None,
    Once,
    /// It also takes all that is freed.
    Steady,
}

fn read_after_a_crash(carry_limit: u64, filler: Filler) {
    let machine = World::new(1).machine();
    let memory = 2 << 20;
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
}
