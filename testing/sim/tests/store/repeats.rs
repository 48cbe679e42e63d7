//! The same reads again and again, which the store answers from what earlier ones left in memory.

use std::collections::VecDeque;
use std::time::Duration;

use rayon::prelude::*;
use shardroot_sim::{Call, Fault, Model, Rng, Verdict, Workload, World, tiny_options};
use shardroot_store::format::Name;
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Cause, CommitError, Options, Read, Reads, Scan, Store};

use crate::{Context, strike_once};

const SHARDS: u32 = 2;

/// Reads of every kind, and scans that differ only in how much they may give.
fn favourites(load: &mut Workload, rng: &mut Rng) -> Vec<Read> {
    let mut reads = Vec::from_iter((0..8).map(|_| load.read()));
    for prefix in ["log/0/", "log/", "key/1", "key/"] {
        let scan = Scan { reverse: rng.bool(), ..Scan::prefix(0, prefix).limit(rng.usize(1..12)) };
        reads.extend([Scan { max_bytes: 100, ..scan.clone() }, scan].map(Read::Scan));
    }
    reads
}

fn assert_answers(found: Reads, model: &Model, reads: &[Read]) {
    assert_eq!(found.head, model.head());
    for (answer, read) in found.answers.into_iter().zip(reads) {
        assert_eq!(answer, model.answer(read), "{read:?}");
    }
}

/// Gives the most runs that a shard had.
fn read_while_all_changes(seed: u64) -> u64 {
    let _context = Context(format!("seed {seed}"));
    let world = World::new(seed);
    let (process, mut rng) = (world.machine().process(), world.rng());
    let options = Options { memory: 32 << 10 << rng.u8(..3), ..tiny_options(SHARDS, 1 << 20) };
    let store = Store::open_in(process.env(), options).unwrap();
    let observer = Observer::open_in(process.read_only_env(), <_>::default()).unwrap();
    let (mut load, mut model) = (Workload::new(seed, SHARDS), Model::new(SHARDS));
    load.keys = 20 << rng.u8(..5);
    let reads = favourites(&mut load, &mut rng);
    let (mut snapshots, mut deepest) = (VecDeque::<(Snapshot, Model)>::new(), 0);
    // Wide deletes leave so little that they are rare here, or there would be nothing to find.
    let (mixed, pause) = (2 << rng.u8(..4), 1 << rng.u8(..7));

    for _ in 0..1200 {
        let commit = if rng.u8(..mixed) == 0 { load.commit(model.seq()) } else { load.puts() };
        if rng.u8(..100) == 0 {
            let is_record = |call: &Call| {
                call.kind.changes_disk() && matches!(call.name(), Some(Name::Segment { .. }))
            };
            drop(strike_once(&process, Fault::Fail, is_record));
        }
        match store.commit(commit.clone()) {
            Err(CommitError::Refused(Cause::DiskError, _)) => {}
            Err(CommitError::Conflict(_)) => assert_eq!(model.apply(&commit), Verdict::Conflict),
            saved => {
                assert_ne!(model.apply(&commit), Verdict::Conflict);
                assert_eq!(saved.unwrap().root, model.head().root);
            }
        }
        world.run_for(Duration::from_millis(5));
        deepest = deepest.max(store.storage_stats().deepest);
        if rng.u8(..pause) > 0 {
            continue;
        }
        assert_answers(store.read(&reads).unwrap(), &model, &reads);
        match rng.u8(..40) {
            0..4 => snapshots.push_back((observer.snapshot().unwrap(), model.clone())),
            4..10 => {
                for (snapshot, then) in &snapshots {
                    assert_answers(snapshot.read(&reads).unwrap(), then, &reads);
                }
            }
            _ => {}
        }
        snapshots.drain(..snapshots.len().saturating_sub(3));
    }
    deepest
}

#[test]
fn they_match_the_model_through_flushes_merges_expiry_refusals_and_old_snapshots() {
    let deepest = (0..12).into_par_iter().map(read_while_all_changes).min();
    assert!(deepest > Some(2), "{deepest:?}");
}
