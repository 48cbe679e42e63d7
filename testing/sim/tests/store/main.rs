//! The store's promises, checked on the simulated disk. By their numbers in
//! `docs/concepts/guarantees.md`:
//!
//! - 1, 2 and 5: `sweeps`, `storms`, `crashes`, `failure_kinds`, `overlapping_syncs`, `lies`,
//!   `flipped_bits`, `windows` and `full_disk`.
//! - 3: `storms`, and `../observer`.
//! - 4: `traffic`.
//! - 7: `identities`.
//! - 8: `appends` and `clocks`.
//! - 9: `shortened`, and `crates/store/tests/directory.rs`.
//! - 10: `damage`, `damaged_pages`, `garbled` and `decoders`.

mod appends;
mod bad_input;
mod clocks;
mod crashes;
mod damage;
mod damaged_pages;
mod dates;
mod decoders;
mod epochs;
mod erasure;
mod failure_kinds;
mod flipped_bits;
mod forwarding;
mod full_disk;
mod garbled;
mod handovers;
mod health;
mod hung_reads;
mod identities;
mod lies;
mod marks;
mod model;
mod moves;
mod node;
mod overlapping_syncs;
mod padding;
mod repeats;
mod replay;
mod retention;
mod rounds;
mod rules;
mod shortened;
mod steady;
mod storms;
mod stress;
mod sweeps;
mod threads;
mod traffic;
mod unchanged;
mod unreadable;
mod unreturned;
mod unsynced;
mod worst_cases;

use std::sync::atomic::{AtomicBool, Ordering};

use shardroot_sim::{Call, CallKind, Fault, Process, tiny_options};
use shardroot_store::format::Name;
use shardroot_store::{Commit, Options, ShardId};

/// Options under which a short test causes no flush and no checkpoint until it goes idle.
fn roomy_options(shards: u32, carry_limit: u64) -> Options {
    Options {
        memory: 64 << 20,
        checkpoint_bytes: 64 << 20,
        segment_bytes: 1 << 20,
        ..tiny_options(shards, carry_limit)
    }
}

/// A put in each of `shards`. The ledger tags values that begin with `<`.
fn put_in(shards: impl IntoIterator<Item = ShardId>) -> Commit {
    shards.into_iter().fold(Commit::new(), |commit, shard| commit.put(shard, "key", "<value>"))
}

fn on_log(call: &Call, kind: CallKind) -> bool {
    call.kind == kind && matches!(call.name(), Some(Name::Log { .. }))
}

fn on_commit_log(call: &Call, kind: CallKind) -> bool {
    call.kind == kind && matches!(call.name(), Some(Name::Segment { .. }))
}

/// Gives `fault` to the first call that `is_target`, and gives a way to ask whether it has.
fn strike_once(
    process: &Process,
    fault: Fault,
    is_target: impl Fn(&Call) -> bool + Send + Sync + 'static,
) -> impl Fn() -> bool + 'static {
    let struck = std::sync::Arc::new(AtomicBool::new(false));
    let seen = struck.clone();
    process.set_hook(move |call| {
        if is_target(call) && !struck.swap(true, Ordering::Relaxed) { fault } else { Fault::None }
    });
    move || seen.load(Ordering::Relaxed)
}

/// Runs each seed below `runs`, or below the number in `variable`, on `lanes` threads.
fn run_seeds(variable: &str, runs: u64, lanes: u64, run: fn(u64)) {
    let runs = std::env::var(variable).map_or(runs, |runs| runs.parse().expect("a number"));
    std::thread::scope(|scope| {
        for lane in 0..lanes {
            scope.spawn(move || (lane..runs).step_by(lanes as usize).for_each(run));
        }
    });
}

/// Says where a sweep was if it panics while this is alive.
struct Context(String);

impl Drop for Context {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("that was {}", self.0);
        }
    }
}
