//! The simulated world must be as cruel as it says, and agree with Linux where no fault is involved.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CallKind, Fault, Process, Rng, Survival, World};
use shardroot_store::disk::{Disk, File, Lock, Mode, OsDisk};
use shardroot_store::env::Pool;

fn durable_file(process: &Process, name: &str) -> Box<dyn File> {
    let disk = process.env().disk;
    let file = disk.open(Path::new(name), Mode::Create).unwrap();
    disk.sync_dir(Path::new("")).unwrap();
    file
}

/// One random call, and everything that it answered.
fn random_call(disk: &dyn Disk, files: &mut Vec<Box<dyn File>>, mut rng: Rng) -> String {
    let mut path = || Path::new(["a", "b", "d/a", "d/b"][rng.usize(..4)]);
    let (path, other) = (path(), path());
    let (start, len) = (rng.u64(..9000), rng.u64(1..5000));
    let (range, lock) = (start..start + len, [Lock::None, Lock::Shared, Lock::Exclusive]);
    if files.len() < 2 {
        return format!("{:?}", disk.open(path, Mode::Create).map(|file| files.push(file)));
    }
    let file = &files[rng.usize(..2)];
    match rng.u8(..16) {
        0 => format!("{:?}", files.swap_remove(0).size()),
        1 => format!("{:?}", disk.rename(path, other)),
        2 => format!("{:?}", disk.remove(path)),
        3 => format!("{:?}", disk.size(path)),
        4 => format!("{:?}", file.set_size(start)),
        5 => format!("{:?}", file.punch(range)),
        6 => format!("{:?}", file.allocate(len)),
        7 => format!("{:?}", disk.sync_dir(path.parent().unwrap())),
        8 => format!("{:?}", file.try_lock(lock[rng.usize(..3)], range)),
        9 => format!("{:?}", file.exclusive_lock_start(range)),
        10..13 => format!("{:?}", file.write_at(&vec![rng.u8(..3); len as usize], start)),
        _ => {
            let mut buffer = vec![9; len as usize];
            format!("{:?} {}", file.read_at(&mut buffer, start), blake3::hash(&buffer))
        }
    }
}

#[test]
fn without_faults_the_disk_answers_as_linux_does() {
    let (world, dir) = (World::new(1), tempfile::tempdir().unwrap());
    let disks = [world.machine().process().env().disk, Arc::new(OsDisk::new(dir.path()))];
    let mut files = [Vec::new(), Vec::new()];
    disks.iter().for_each(|disk| disk.create_dir(Path::new("d")).unwrap());
    for seed in 0..3000 {
        let [simulated, real] =
            [0, 1].map(|at| random_call(&*disks[at], &mut files[at], Rng::with_seed(seed)));
        assert_eq!(simulated, real, "call {seed}");
    }
}

#[test]
fn any_subset_of_unsynced_sectors_survives() {
    let world = World::new(1);
    let machine = world.machine();
    let file = durable_file(&machine.process(), "f");
    file.write_at(&[1; 1536], 0).unwrap();
    file.sync().unwrap();
    file.write_at(&[2; 1536], 0).unwrap();
    let outcomes: BTreeSet<_> = (0..500)
        .map(|_| {
            let copy = machine.disk().copy();
            copy.power_loss(Survival::Random);
            copy.read("f").unwrap()
        })
        .collect();
    assert_eq!(outcomes.len(), 8);
    let whole = |sector: &[u8]| sector == [1; 512] || sector == [2; 512];
    assert!(outcomes.iter().all(|bytes| bytes.len() == 1536 && bytes.chunks(512).all(whole)));
}

#[test]
fn a_rename_is_atomic_but_not_durable_until_its_directory_is_synced() {
    let world = World::new(1);
    let machine = world.machine();
    machine.disk().write("name", b"old");
    let disk = machine.process().env().disk;
    let draft = disk.open(Path::new("draft"), Mode::Create).unwrap();
    draft.write_at(b"new", 0).unwrap();
    draft.sync().unwrap();
    disk.rename(Path::new("draft"), Path::new("name")).unwrap();
    let outcomes = || -> BTreeSet<_> {
        let crashed = (0..200).map(|_| machine.disk().copy());
        let crashed = crashed.inspect(|copy| copy.power_loss(Survival::Random));
        crashed.map(|copy| (copy.read("name").unwrap(), copy.size("draft"))).collect()
    };
    let (old, new) = (b"old".to_vec(), b"new".to_vec());
    assert_eq!(outcomes(), [(old.clone(), None), (old, Some(3)), (new.clone(), None)].into());
    disk.sync_dir(Path::new("")).unwrap();
    assert_eq!(outcomes(), [(new, None)].into());
}

#[test]
fn a_replaced_file_does_not_take_its_name_back_when_its_directory_is_synced() {
    let machine = World::new(1).machine();
    let disk = machine.process().env().disk;
    let [dir, name, draft] = ["d", "d/name", "draft"].map(Path::new);
    disk.create_dir(dir).unwrap();
    disk.open(name, Mode::Create).unwrap();
    let file = disk.open(draft, Mode::Create).unwrap();
    file.write_at(b"new", 0).unwrap();
    file.sync().unwrap();
    disk.rename(draft, name).unwrap();
    [Path::new(""), dir].into_iter().for_each(|dir| disk.sync_dir(dir).unwrap());
    machine.disk().power_loss(Survival::Nothing);
    assert_eq!(machine.disk().read(name).unwrap(), b"new");
}

#[test]
fn a_second_sync_succeeds_over_the_hole_that_the_first_left() {
    let world = World::new(1);
    let machine = world.machine();
    let process = machine.process();
    let file = durable_file(&process, "f");
    file.write_at(b"lost", 0).unwrap();
    process.set_hook(|call| if call.kind == CallKind::Sync { Fault::Fail } else { Fault::None });
    file.sync().unwrap_err();
    process.clear_hook();
    file.sync().unwrap();
    assert_eq!(machine.disk().read("f").unwrap(), b"lost");
    machine.power_loss(Survival::Everything);
    assert_eq!(machine.disk().read("f").unwrap(), [0; 4]);
}

#[test]
fn a_full_disk_shortens_a_write_and_an_open_file_keeps_its_space() {
    let world = World::new(1);
    let machine = world.machine();
    let file = durable_file(&machine.process(), "f");
    machine.disk().set_free(8192);
    assert_eq!(file.write_at(&[1; 10_000], 0).unwrap(), 8192);
    assert_eq!(file.write_at(&[1], 8192).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    machine.disk().remove("f");
    assert_eq!(machine.disk().used(), 8192);
    drop(file);
    assert_eq!(machine.disk().used(), 0);
}

#[test]
fn a_killed_process_loses_its_locks_its_jobs_and_its_disk() {
    let world = World::new(1);
    let machine = world.machine();
    let process = machine.process();
    let (held, other) = (durable_file(&process, "f"), durable_file(&machine.process(), "f"));
    assert!(held.try_lock(Lock::Exclusive, 5..9).unwrap());
    process.env().spawn(Pool::Commit, || panic!("a dead process ran"));
    process.pause();
    world.run_for(Duration::from_secs(1));
    assert_eq!(other.exclusive_lock_start(0..99).unwrap(), Some(5));
    process.kill();
    process.resume();
    world.run_for(Duration::from_secs(1));
    assert_eq!(other.exclusive_lock_start(0..99).unwrap(), None);
    held.write_at(b"late", 0).unwrap_err();
    assert_eq!(machine.disk().size("f"), Some(0));
}

#[test]
fn the_seed_alone_decides_the_order_of_jobs() {
    let order = |seed| {
        let (world, order) = (World::new(seed), Arc::new(Mutex::new(Vec::new())));
        let env = world.machine().process().env();
        for job in 0..20 {
            let order = order.clone();
            env.spawn(Pool::Commit, move || order.lock().push(job));
        }
        while world.step() {}
        order.lock().clone()
    };
    assert_eq!(order(1), order(1));
    assert_ne!(order(1), order(2));
}
