//! The first open of a release's store, on a simulated disk, stopped at each of its calls.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Machine, SimDisk, Survival, World};
use shardroot_store::disk::Files;
use shardroot_store::format::manifest::Manifest;
use shardroot_store::format::{Dir, Name, VERSION};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Item, Options, Scan, Store, audit};

use super::{CONVERTED, Released};

fn options() -> Options {
    Options { history: Some(1 << 30), ..Options::default() }
}

fn disk_with(archive: &str, store: &str) -> SimDisk {
    let (released, machine) = (Released::unpack(archive), World::new(1).machine());
    let disk = machine.disk();
    for dir in Dir::ALL {
        machine.process().env().disk.create_dir(dir.path()).unwrap();
        let files = fs::read_dir(released.path(store).join(dir.path())).unwrap().flatten();
        for file in files.filter(|it| it.path().is_file()) {
            disk.write(dir.path().join(file.file_name()), &fs::read(file.path()).unwrap());
        }
    }
    disk.sync_everything();
    disk
}

fn contents(store: &Store) -> Vec<Item> {
    (0..store.shards()).flat_map(|shard| store.scan(Scan::all(shard)).unwrap().entries).collect()
}

fn assert_sound(machine: &Machine, when: &str) {
    let observer = Observer::open_in(machine.process().read_only_env(), Default::default());
    let report = audit::verify(&observer.unwrap().snapshot().unwrap(), |_| ()).unwrap();
    assert!(report.damage.is_empty(), "{when}: {report:?}");
}

/// The disk before each call of `run` that may change it, and at the end.
fn states_during(disk: &SimDisk, run: impl Fn(shardroot_store::env::Env)) -> Vec<SimDisk> {
    let machine = World::new(2).machine_with(disk.copy());
    let (process, states) = (machine.process(), Arc::<Mutex<Vec<SimDisk>>>::default());
    let (disk, seen) = (machine.disk(), states.clone());
    process.set_hook(move |call| {
        use CallKind::{Create, Remove, Rename, Sync, Write};
        if matches!(call.kind, Create | Remove | Rename | Sync | Write) {
            seen.lock().unwrap().push(disk.copy());
        }
        Fault::None
    });
    run(process.env());
    let mut states = std::mem::take(&mut *states.lock().unwrap());
    assert!(states.len() > 5);
    states.push(machine.disk().copy());
    states
}

#[test]
fn a_power_loss_at_any_step_of_the_upgrade_loses_nothing() {
    let lone = CONVERTED.map(|release| (format!("{release}-lone"), "crashed"));
    for (ref release, store) in lone.into_iter().chain([("0.3.0-busy".into(), "store")]) {
        let (world, disk) = (World::new(3), disk_with(release, store));
        let open = |machine: &Machine| Store::open_in(machine.process().env(), options()).unwrap();
        let whole = open(&world.machine_with(disk.copy()));
        let expected = (whole.head(), contents(&whole));
        for state in states_during(&disk, |env| drop(Store::open_in(env, options()).unwrap())) {
            for survival in [Survival::Nothing, Survival::Random, Survival::Everything] {
                let machine = world.machine_with(state.copy());
                machine.disk().power_loss(survival);
                let store = open(&machine);
                assert!((store.head(), contents(&store)) == expected);
                store.close().unwrap();
                assert_sound(&machine, release);
            }
        }
    }
}

#[test]
fn long_lists_of_tables_and_unsynced_logs_are_read() {
    let world = World::new(6);
    let machine = world.machine_with(disk_with("0.3.0-busy", "store"));
    let store = Store::open_in(machine.process().env(), options()).unwrap();
    let root = "db68bdbe301ea573795fe9fed2d85449d5636e704aa41463465822aa13b1e15b";
    assert_eq!(store.head().root.to_string(), root);
    // Each of its 336 commits put a new key, and added 1 to one of 12 counters.
    let (counters, keys): (Vec<_>, Vec<_>) =
        contents(&store).into_iter().partition(|it| it.key == "n");
    assert_eq!(keys.len(), 336);
    assert!(counters.iter().map(|it| &it.value).eq(["28"; 12]));
}

#[test]
fn a_full_disk_is_upgraded_from_its_reserve_and_takes_deletes() {
    for (release, state) in CONVERTED.iter().flat_map(|it| [(it, "crashed"), (it, "closed")]) {
        let (world, disk) = (World::new(4), disk_with(&format!("{release}-lone"), state));
        // The archives leave it out, for their size.
        disk.write("reserve", &vec![1; 2 << 20]);
        disk.set_free(0);
        let machine = world.machine_with(disk);
        let store = Store::open_in(machine.process().env(), options()).unwrap();
        assert!(store.get(0, "unread").unwrap().is_some());
        store.commit(Commit::new().delete(0, "unread")).unwrap();
        world.run_for(Duration::from_secs(10));
        store.close().unwrap();
        assert_sound(&machine, release);
    }
}

#[test]
fn with_no_room_for_pages_the_manifest_goes_first_and_records_can_follow() {
    let lone = CONVERTED.map(|release| (format!("{release}-lone"), "closed"));
    for (ref release, store) in lone.into_iter().chain([("0.3.0-busy".into(), "store")]) {
        let world = World::new(7);
        let machine = world.machine_with(disk_with(release, store));
        let open_cramped = || {
            let process = machine.process();
            process.set_hook(|call| match (call.kind, call.name()) {
                (CallKind::Write, Some(Name::Pages(_))) => Fault::Full,
                _ => Fault::None,
            });
            (Store::open_in(process.env(), options()).unwrap(), process)
        };
        let (store, _) = open_cramped();
        let saved = store.commit(Commit::new().delete(0, "unread")).unwrap();
        let expected = contents(&store);
        world.run_for(Duration::from_secs(60));
        machine.power_loss(Survival::Nothing);
        assert_sound(&machine, release);

        let (store, process) = open_cramped();
        assert_eq!(store.commit(Commit::new()).unwrap().root, saved.root);
        assert!(contents(&store) == expected);
        process.clear_hook();
        world.run_for(Duration::from_secs(120));
        let files = Files::new(process.env().disk, 4);
        let newest = Manifest::generations(&files).unwrap().pop().unwrap();
        assert_eq!(Manifest::read(&files, newest).unwrap().page_version, VERSION);
        assert_sound(&machine, release);
    }
}

#[test]
fn the_rules_of_a_crashed_store_outlive_its_logs_once_it_is_upgraded() {
    let world = World::new(8);
    let machine = world.machine_with(disk_with("0.3.0-lone", "crashed"));
    let open = || Store::open_in(machine.process().env(), options()).unwrap();
    let store = open();
    world.run_for(Duration::from_secs(10));
    store.commit(Commit::new().put(0, "k", "v")).unwrap();
    store.close().unwrap();
    let logs =
        machine.disk().names().into_iter().filter(|it| matches!(it, Name::Log { shard: 0, .. }));
    logs.for_each(|log| machine.disk().flip_bit(log.path(), 20, 0));
    assert_eq!(open().retention().unwrap().len(), 2);
}

#[test]
fn a_gap_that_a_release_left_for_a_pin_is_no_damage_at_any_step_of_the_upgrade() {
    let disk = disk_with("0.2.0-pinned", "store");
    let lone = states_during(&disk, |env| drop(Store::open_in(env, options()).unwrap()));
    let replica =
        states_during(&disk, |env| drop(Store::open_replica(env, options(), drop).unwrap()));
    for (step, state) in lone.into_iter().chain(replica).enumerate() {
        assert_sound(&World::new(5).machine_with(state), &format!("step {step}"));
    }
}

#[test]
fn the_same_gap_is_a_lost_segment_in_a_store_of_a_release_that_marked_its_gaps() {
    let disk = disk_with("0.2.0-pinned", "store");
    disk.write(Name::Runs.path(), b"");
    for state in states_during(&disk, |env| drop(Store::open_in(env, options()).unwrap())) {
        let numbers = Vec::from_iter(state.names().into_iter().map(Name::segment_number));
        let has_gap = numbers.windows(2).any(|pair| pair[0] > 0 && pair[0] + 1 < pair[1]);
        let world = World::new(5);
        let env = world.machine_with(state).process().read_only_env();
        let snapshot = Observer::open_in(env, Default::default()).unwrap().snapshot().unwrap();
        assert_eq!(audit::verify(&snapshot, |_| ()).unwrap().damage.is_empty(), !has_gap);
    }
}
