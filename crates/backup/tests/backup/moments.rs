//! Restores to a time or a `seq` around a store's own restore, and of a store that is idle.

use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use shardroot_backup::{InFlight, Moment, Place, Scope, Target, Work, backup, prune, restore};
use shardroot_sim::{CallKind, Fault, Machine, World};
use shardroot_store::env::Env;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

use crate::lines::{back_up, put, scene};
use crate::support::{Subject, assert_invalid, keep};
use crate::unreadable::Located;
use crate::upkeep::lease;

/// A time that is well after the last commit, and well before the next backup.
pub fn idle_moment() -> SystemTime {
    sleep(Duration::from_millis(50));
    let time = SystemTime::now();
    sleep(Duration::from_millis(1100));
    time
}

fn restore_seq(place: &Place, seq: u64, dir: &Path) {
    restore(place, Target { seq: Some(seq), backup: None }, dir, &Work::default()).unwrap();
}

#[test]
fn a_restored_root_does_not_answer_for_a_time_before_its_restore() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    put(&first, "true at that time");
    let time = idle_moment();
    back_up(&first, &place, false).unwrap();
    restore_seq(&place, 3, &second);
    back_up(&second, &place, true).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(4));
    prune(&place, keep(1), false).unwrap();
    assert_invalid(Target::at(&place, time), "no backup has the commits of that time");
}

#[test]
fn a_backup_that_finds_the_store_unchanged_covers_the_time_since_the_last() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    let time = idle_moment();
    assert_eq!(back_up(&first, &place, false).unwrap().bytes_copied, 0);
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));

    // Also once a restore has gone back too far.
    restore_seq(&place, 1, &second);
    back_up(&second, &place, true).unwrap();
    idle_moment();
    back_up(&second, &place, false).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));
}

#[test]
fn the_roots_between_a_restore_and_its_first_backup_can_be_restored() {
    // From a backup's own root, and from one inside its history.
    for restored_seq in [3, 2] {
        let (subject, place) = scene();
        let [second, by_seq] = ["second", "by seq"].map(|name| subject.path(name));
        restore_seq(&place, restored_seq, &second);
        put(&second, "good");
        let (good, time) = (Observer::open(&second).unwrap().poll().unwrap().head, idle_moment());
        put(&second, "a mistake");
        back_up(&second, &place, true).unwrap();
        restore_seq(&place, good.seq, &by_seq);
        assert_eq!(Observer::open(&by_seq).unwrap().poll().unwrap().head, good);
        assert_eq!(Target::at(&place, time).unwrap().find(&place).unwrap().unwrap().head, good);
    }
}

#[test]
fn a_restore_that_was_interrupted_at_its_very_end_is_finished_by_the_next() {
    let (subject, place) = scene();
    let dir = subject.path("restored");
    let first = restore(&place, Target::default(), &dir, &Work::default()).unwrap();
    std::fs::create_dir(dir.join("restoring")).unwrap();
    let other = Target { seq: Some(2), backup: None };
    assert_invalid(restore(&place, other, &dir, &Work::default()), "new or empty directory");
    let again = restore(&place, Target::default(), &dir, &Work::default()).unwrap();
    assert_eq!((again.head, again.info), (first.head, first.info));
    assert!(!dir.join("restoring").exists());
}

#[test]
fn a_take_over_keeps_the_idle_time_that_only_the_lease_knew_of() {
    let (subject, place) = scene();
    let [first, second] = ["store", "second"].map(|name| subject.path(name));
    let time = idle_moment();
    lease(Observer::open(&first).unwrap().snapshot().unwrap(), &place);
    restore_seq(&place, 1, &second);
    back_up(&second, &place, true).unwrap();
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));
}

#[test]
fn a_time_before_the_first_backup_of_an_empty_store_is_refused() {
    let time = SystemTime::now() - Duration::from_hours(1);
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.backup(&place);
    subject.work(3);
    subject.backup(&place);
    assert_invalid(Target::at(&place, time), "before the store's first commit");
}

/// A simulated machine, and a place for its store's backups.
pub struct Scene {
    pub machine: Machine,
    world: World,
    subject: Subject,
}

impl Scene {
    pub fn new() -> Self {
        let world = World::new(1);
        Self { machine: world.machine(), world, subject: Subject::new(1, 1) }
    }

    pub fn open(env: Env) -> Store {
        Store::open_in(env, Options { shards: Some(1), ..Options::creating() }).unwrap()
    }

    /// Lets time pass, and gives the time then.
    pub fn after(&self, millis: u64) -> SystemTime {
        self.world.run_for(Duration::from_millis(millis));
        UNIX_EPOCH + Duration::from_micros(self.machine.wall_micros())
    }

    pub fn back_up(&self) {
        self.try_backup().unwrap();
    }

    pub fn try_backup(&self) -> shardroot_backup::Result<()> {
        let env = self.machine.process().env();
        let disk = Arc::new(Located(env.disk.clone(), self.subject.temp.path().into()));
        let observer = Observer::open_in(Env { disk, ..env }, Default::default()).unwrap();
        let (snapshot, place) = (observer.snapshot().unwrap(), self.subject.folder());
        backup(snapshot, &place, Scope::default(), &Work::default()).map(drop)
    }

    /// What `time` gives with commits in flight dropped and kept. If those differ, it must be refused
    /// without that choice.
    fn seqs_at(&self, time: SystemTime) -> [u64; 2] {
        let at = |in_flight| Target::at(&self.subject.folder(), Moment { time, in_flight });
        let seqs = [InFlight::Drop, InFlight::Keep].map(|it| at(Some(it)).unwrap().seq.unwrap());
        match seqs[0] == seqs[1] {
            true => assert_eq!(at(None).unwrap().seq, Some(seqs[0])),
            false => assert_invalid(at(None), &format!("--in-flight drop for seq {}", seqs[0])),
        }
        seqs
    }
}

fn any_put() -> Commit {
    Commit::new().put(0, "key", "value")
}

#[test]
fn only_a_time_within_a_stall_is_refused_whatever_tells_the_backup_of_its_end() {
    // The watermark, the manifest, or the next record.
    for (closes, commits) in [(false, false), (true, false), (false, true)] {
        let scene = Scene::new();
        let process = scene.machine.process();
        let store = Scene::open(process.env());
        store.commit(any_put()).unwrap();
        let before = scene.after(1500);
        let machine = scene.machine.clone();
        process.set_hook(move |call| {
            if call.kind == CallKind::Sync {
                machine.jump_wall_clock(8_000_000);
            }
            Fault::None
        });
        store.commit(any_put()).unwrap();
        process.clear_hook();
        let after = scene.after(100);
        scene.after(1200);
        closes.then(|| store.close().unwrap());
        commits.then(|| store.commit(any_put()).unwrap());
        scene.back_up();
        let times = [before - Duration::from_millis(100), before + Duration::from_secs(4), after];
        assert_eq!(times.map(|time| scene.seqs_at(time)), [[1, 1], [1, 2], [2, 2]]);
        process.kill();
    }
}

#[test]
fn a_time_when_the_node_was_down_is_refused_only_if_nothing_had_noted_its_last_commit_saved() {
    for (idle, is_backed_up, expected) in
        [(500, false, [1, 2]), (500, true, [2, 2]), (5000, false, [2, 2])]
    {
        let scene = Scene::new();
        let process = scene.machine.process();
        let store = Scene::open(process.env());
        (0..2).for_each(|_| _ = store.commit(any_put()).unwrap());
        scene.after(idle);
        is_backed_up.then(|| scene.back_up());
        process.kill();
        let (down, _) = (scene.after(30_000), scene.after(30_000));
        let process = scene.machine.process();
        let store = Scene::open(process.env());
        let (up, _) = (scene.after(100), scene.after(5000));
        store.commit(any_put()).unwrap();
        scene.back_up();
        assert_eq!([down, up].map(|time| scene.seqs_at(time)), [expected, [2, 2]]);
        process.kill();
    }
}

/// [`Scene::seqs_at`] a time just after commit 2 was made, and one just after it was saved, under a
/// second later. `then` comes before the backup.
fn seqs_around_a_short_wait(then: impl Fn(&Scene, &Store)) -> [[u64; 2]; 2] {
    let scene = Scene::new();
    let process = scene.machine.process();
    let store = Scene::open(process.env());
    store.commit(any_put()).unwrap();
    let waiting = scene.after(1500) + Duration::from_millis(100);
    let (machine, once) = (scene.machine.clone(), std::sync::Once::new());
    process.set_hook(move |call| {
        if call.kind == CallKind::Sync {
            once.call_once(|| machine.jump_wall_clock(800_000));
        }
        Fault::None
    });
    store.commit(any_put()).unwrap();
    process.clear_hook();
    let (saved, _) = (scene.after(0), scene.after(1500));
    then(&scene, &store);
    scene.back_up();
    process.kill();
    [waiting, saved].map(|time| scene.seqs_at(time))
}

#[test]
fn a_commit_that_was_saved_just_after_a_time_is_not_restored_to_it() {
    let seqs = seqs_around_a_short_wait(|_, store| _ = store.commit(any_put()).unwrap());
    assert_eq!(seqs, [[1, 1], [2, 2]]);
}

#[test]
fn nor_is_one_that_is_the_last_of_its_backup() {
    let seqs = seqs_around_a_short_wait(|scene, store| {
        scene.back_up();
        store.commit(any_put()).unwrap();
    });
    assert_eq!(seqs, [[1, 1], [2, 2]]);
}

#[test]
fn a_time_within_a_short_wait_that_no_record_has_stamped_is_refused() {
    assert_eq!(seqs_around_a_short_wait(|_, _| ()), [[1, 2], [2, 2]]);
}

#[test]
fn the_stamp_of_a_quick_restart_leaves_no_commit_out() {
    let scene = Scene::new();
    let process = scene.machine.process();
    let store = Scene::open(process.env());
    store.commit(any_put()).unwrap();
    scene.after(1500);
    store.commit(any_put()).unwrap();
    let returned = scene.after(50);
    process.kill();
    scene.after(300);
    let process = scene.machine.process();
    let store = Scene::open(process.env());
    scene.after(1500);
    store.commit(any_put()).unwrap();
    scene.back_up();
    process.kill();
    assert_eq!(scene.seqs_at(returned), [1, 2]);
}
