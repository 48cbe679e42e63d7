//! `verify` and proofs.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Machine, SimDisk, Survival, World};
use shardroot_store::audit::{self, Damage, Proof};
use shardroot_store::format::{Label, Name, seal};
use shardroot_store::observer::{Change, Cursor, Observer, ObserverOptions};
use shardroot_store::{Commit, Error, Options, Result, Root};

use crate::stage::{SHARDS, Seat, Stage, keeping_history, tiny};

/// The files that `verify` names in a copy of `disk`, or that keep it from opening.
fn damaged_files(disk: &SimDisk) -> Vec<PathBuf> {
    let world = World::new(0);
    damaged_files_on(&world.machine_with(disk.copy()))
}

fn damaged_files_on(machine: &Machine) -> Vec<PathBuf> {
    let env = machine.process().read_only_env();
    let verify = || -> Result<_> {
        audit::verify(&Observer::open_in(env, ObserverOptions::default())?.snapshot()?, |_| ())
    };
    let damage = verify()
        .map_or_else(|error| vec![Damage::try_from(error).unwrap()], |report| report.damage);
    damage.into_iter().map(|damage| damage.file).collect()
}

/// A closed store with tables, logs, and several segments of history.
fn closed_store(carry_limit: u64) -> SimDisk {
    let mut stage = Stage::new(1, Options { memory: 1 << 20, ..keeping_history(carry_limit) });
    stage.churn();
    stage.save(30);
    stage.close().unwrap();
    stage.disk()
}

#[test]
fn a_flipped_bit_a_short_file_or_a_missing_one_is_named() {
    for carry_limit in CARRY_LIMITS {
        let disk = closed_store(carry_limit);
        assert_eq!(damaged_files(&disk), [] as [PathBuf; 0]);
        let world = World::new(0);
        let catalog = Seat::open(world.machine_with(disk.copy()).process())
            .observer
            .snapshot()
            .unwrap()
            .catalog()
            .clone();
        let mut kinds = Vec::new();
        for name in disk.names() {
            let (path, bytes) = (name.path(), disk.read(name.path()).unwrap());
            // Padding and unused segments hold nothing, and dead pages are left in their files.
            let offsets: Vec<u64> = match name {
                Name::Segment { .. } => (0..bytes.len())
                    .step_by(4096)
                    .filter(|&at| bytes[at..at + 48] != [0; 48])
                    .flat_map(|at| [at as u64 + 20, at as u64 + 60])
                    .collect(),
                // A log that only history needs is read only where a record has no copy. The next
                // test covers those.
                Name::Log { shard, first_seq }
                    if carry_limit > 0 && catalog.shard(shard).log(first_seq).is_none() =>
                {
                    continue;
                }
                Name::Table { .. } | Name::Log { .. } | Name::Manifest(_) => (0..bytes.len()
                    as u64)
                    .step_by(bytes.len() / 7 + 1)
                    .chain([bytes.len() as u64 - 1])
                    .collect(),
                Name::Pages(_) => vec![0],
                _ => Vec::new(),
            };
            let harmed = |harm: &dyn Fn(&SimDisk)| {
                let copy = disk.copy();
                harm(&copy);
                damaged_files(&copy)
            };
            for &offset in &offsets {
                assert_eq!(
                    harmed(&|disk| disk.flip_bit(&path, offset, 3)),
                    [path.as_path()],
                    "byte {offset}"
                );
            }
            if !offsets.is_empty() {
                assert_eq!(
                    harmed(&|disk| disk.truncate(&path, bytes.len() as u64 / 2)),
                    [path.as_path()]
                );
                kinds.push(std::mem::discriminant(&name));
            }
            if name.shard().is_some() {
                assert_eq!(harmed(&|disk| disk.remove(&path)), [path.as_path()]);
            }
        }
        kinds.dedup();
        assert_eq!(kinds.len(), 5, "segments, manifests, pages, logs and tables");
    }
}

/// All of the change feed of a copy of `disk`.
fn history(disk: &SimDisk) -> Result<Vec<Change>> {
    let world = World::new(0);
    let seat = Seat::open(world.machine_with(disk.copy()).process());
    seat.observer.feed(Cursor::after(0), &[])?.next(usize::MAX)
}

#[test]
fn harm_to_a_log_is_named_unless_no_reader_can_notice_it() {
    let disk = closed_store(150);
    let (sound, mut named) = (history(&disk).unwrap(), 0);
    let world = World::new(0);
    let snapshot =
        Seat::open(world.machine_with(disk.copy()).process()).observer.snapshot().unwrap();
    for name in disk.names() {
        let Name::Log { shard, first_seq } = name else { continue };
        if snapshot.catalog().shard(shard).log(first_seq).is_some() {
            continue;
        }
        let (path, size) = (name.path(), disk.size(name.path()).unwrap());
        // The last harm is the loss of the file.
        for offset in (0..size).step_by(size as usize / 7 + 1).map(Some).chain([None]) {
            let copy = disk.copy();
            offset.map_or_else(|| copy.remove(&path), |at| copy.flip_bit(&path, at, 3));
            let noticed = history(&copy).map(|changes| assert_eq!(changes, sound)).is_err();
            assert_eq!(damaged_files(&copy), Vec::from_iter(noticed.then(|| path.clone())));
            named += usize::from(noticed);
        }
    }
    assert!(named > 0, "no log was kept for history alone");
}

#[test]
fn every_damaged_shard_is_named_at_once() {
    let disk = closed_store(150);
    let mut tables: Vec<PathBuf> = disk
        .names()
        .into_iter()
        .filter(|name| matches!(name, Name::Table { .. }))
        .map(Name::path)
        .collect();
    tables.sort();
    tables.iter().for_each(|path| disk.flip_bit(path, 5, 0));
    assert!(tables.len() > 3);
    assert_eq!(damaged_files(&disk), tables);
}

#[test]
fn a_log_with_good_checksums_and_another_stores_values_is_caught_by_its_root() {
    let [ours, theirs] = ["ours", "them"].map(|value| {
        let mut stage = Stage::new(1, tiny(150));
        stage.commit(Commit::new().put(1, "k", value));
        stage.close().unwrap();
        stage.disk()
    });
    let log = Name::Log { shard: 1, first_seq: 1 }.path();
    ours.write(&log, &theirs.read(&log).unwrap());
    assert_eq!(damaged_files(&ours), [log]);
    let world = World::new(0);
    let seat = Seat::open(world.machine_with(ours).process());
    assert!(matches!(seat.observer.get(1, b"k"), Err(Error::Damaged { shard: Some(1), .. })));
}

#[test]
fn a_torn_tail_is_not_damage() {
    for seed in 0..30 {
        let mut stage = Stage::new(seed, keeping_history(CARRY_LIMITS[seed as usize % 3]));
        stage.burst(60);
        stage.power_loss(Survival::Random);
        assert_eq!(damaged_files(&stage.disk()), [] as [PathBuf; 0], "seed {seed}");
    }
}

#[test]
fn a_node_that_removes_files_meanwhile_is_not_damage() {
    for seed in 0..12 {
        let mut stage = Stage::new(
            seed,
            Options { history: Some(150 << 10), ..tiny(CARRY_LIMITS[seed as usize % 3]) },
        );
        stage.save(60);
        let Seat { observer, process, .. } = stage.seat();
        let (stream, world) = (
            parking_lot::Mutex::new((stage.store().stream(), stage.load.clone())),
            stage.world.timeline(),
        );
        process.set_cores(1);
        process.set_hook(move |call| {
            if call.number % 5 == 0 {
                let commit = stream.lock().1.puts();
                stream.lock().0.submit(commit, drop);
                world.run_for(std::time::Duration::from_millis(2));
            }
            Fault::None
        });
        let start = observer.history_start().unwrap();
        let report = audit::verify(&observer.snapshot().unwrap(), |_| ()).unwrap();
        assert_eq!(report.damage, [], "seed {seed}");
        assert!(observer.history_start().unwrap() > start);
        process.clear_hook();
    }
}

#[test]
fn a_proof_holds_only_as_it_was_made() {
    let stage = Stage::new(2, tiny(150));
    let head = stage.commit(Commit::new().put(1, "k", "v").put(4, "k", "v"));
    stage.audit();
    let snapshot = stage.seat().observer.snapshot().unwrap();
    for shard in 0..SHARDS {
        let proof = snapshot.prove(shard).unwrap();
        assert!(proof.holds());
        assert_eq!(
            (proof.head, proof.shard_root),
            (head, stage.ledger().model().shard_root(shard))
        );
    }
    assert!(snapshot.prove(SHARDS).is_err());
    let forgeries: [fn(&mut Proof); 7] = [
        |proof| proof.shard_root = Root::default(),
        |proof| proof.shard = 0,
        |proof| proof.shard += SHARDS,
        |proof| proof.shards -= 1,
        |proof| proof.head.root.0[0] ^= 1,
        |proof| proof.path[1].0[31] ^= 1,
        |proof| proof.path.truncate(2),
    ];
    for forge in forgeries {
        let mut proof = snapshot.prove(1).unwrap();
        forge(&mut proof);
        assert!(!proof.holds(), "{proof:?}");
    }
}

#[test]
fn damage_to_a_commit_that_a_crash_has_hidden_is_named() {
    for (is_record, restarts) in [(false, false), (false, true), (true, false)] {
        let mut stage = Stage::new(1, keeping_history(0));
        stage.commit(Commit::new().put(1, "first", "value"));
        let (_, calls) =
            stage.process.trace(|| stage.commit(Commit::new().put(2, "last", "value")));
        stage.kill();
        if restarts {
            stage.open().unwrap();
        }
        assert_eq!(damaged_files_on(&stage.machine), [] as [PathBuf; 0]);
        let mut writes = calls.iter().filter(|call| call.kind == CallKind::Write);
        let write = writes.nth(usize::from(is_record)).unwrap();
        stage.disk().flip_bit(&write.path, write.range.start + 10, 0);
        assert_eq!(damaged_files_on(&stage.machine), [&*write.path]);
    }
}

#[test]
fn damage_to_the_spare_segments_of_a_live_node_is_named() {
    for at in 1..3 {
        let mut stage = Stage::new(1, keeping_history(150));
        stage.save(1);
        let spare =
            stage.disk().names().into_iter().filter(|name| name.segment_number() > 0).nth(at);
        let spare = spare.unwrap().path();
        stage.disk().truncate(&spare, 4096);
        assert_eq!(damaged_files_on(&stage.machine), [spare]);
    }
}

#[test]
fn each_segment_that_ends_early_is_named() {
    let disk = closed_store(150);
    let segments = disk.names().into_iter().filter(|name| name.segment_number() > 0);
    let harmed: Vec<_> = segments.step_by(2).take(2).map(Name::path).collect();
    harmed.iter().for_each(|path| disk.flip_bit(path, 4096 + 20, 0));
    assert_eq!(damaged_files(&disk), harmed);
}

#[test]
fn a_segment_that_is_lost_from_the_middle_of_history_is_named() {
    let disk = closed_store(150);
    let second = disk.names().into_iter().find(|name| name.segment_number() == 2).unwrap();
    disk.remove(second.path());
    assert_eq!(damaged_files(&disk), [PathBuf::from("commits/0000000002-*.commits")]);
}

#[test]
fn a_gap_that_a_pin_has_left_is_not_damage_at_any_moment() {
    let mut stage = Stage::new(1, tiny(150));
    stage.save(3);
    let snapshot = stage.seat().observer.snapshot().unwrap();
    (0..3).for_each(|_| _ = stage.churn());
    let numbers: Vec<_> = stage.disk().names().into_iter().map(Name::segment_number).collect();
    assert!(numbers.contains(&1) && !numbers.contains(&2), "{numbers:?}");
    drop(snapshot);
    let (disk, copies) = (stage.disk(), Arc::new(Mutex::new(Vec::new())));
    let film = copies.clone();
    stage.process.set_hook(move |call| {
        film.lock().extend((call.kind == CallKind::Remove).then(|| disk.copy()));
        Fault::None
    });
    stage.churn();
    stage.settle();
    for disk in copies.lock().iter() {
        disk.power_loss(Survival::Random);
        assert_eq!(damaged_files(disk), [] as [PathBuf; 0]);
    }
}

#[test]
fn a_damaged_label_is_named() {
    let disk = closed_store(150);
    let label = Label { cluster: 1, partition: 2, generation: 3, origin: None };
    disk.write(Name::Label.path(), &seal(&label));
    assert_eq!(damaged_files(&disk), [] as [PathBuf; 0]);
    disk.flip_bit(Name::Label.path(), 1, 0);
    assert_eq!(damaged_files(&disk), [Name::Label.path()]);
}

#[test]
fn a_later_pin_does_not_excuse_a_lost_segment() {
    let mut stage = Stage::new(1, keeping_history(150));
    (0..3).for_each(|_| _ = stage.churn());
    let _pin = stage.seat().observer.snapshot().unwrap();
    stage.churn();
    let second = stage.disk().names().into_iter().find(|name| name.segment_number() == 2).unwrap();
    stage.disk().remove(second.path());
    assert_eq!(damaged_files_on(&stage.machine), [PathBuf::from("commits/0000000002-*.commits")]);
}

#[test]
fn an_earlier_pin_does_not_excuse_a_lost_segment() {
    let mut stage = Stage::new(1, keeping_history(150));
    stage.save(3);
    let _pin = stage.seat().observer.snapshot().unwrap();
    (0..4).for_each(|_| _ = stage.churn());
    let second = stage.disk().names().into_iter().find(|name| name.segment_number() == 2).unwrap();
    stage.disk().remove(second.path());
    let lost = [PathBuf::from("commits/0000000002-*.commits")];
    assert_eq!(damaged_files_on(&stage.machine), lost);
    stage.close().unwrap();
    stage.open().unwrap();
    assert_eq!(damaged_files_on(&stage.machine), lost, "after a restart");
}
