//! A store whose directory is changed under it says saved no more, and touches no other store.

#![expect(clippy::disallowed_methods, reason = "the tests do to real files what an operator might")]

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use shardroot_store::disk::{Files, OsDisk};
use shardroot_store::env::Env;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, CommitError, Error, Options, Outcome, Store};
use tempfile::TempDir;

fn options() -> Options {
    Options { create: true, shards: Some(4), ..Options::default() }
}

fn put(store: &Store, shard: u32) -> Outcome {
    store.commit(Commit::new().put(shard, "key", "value"))
}

/// An open store in `volume/store`, with a table and a log.
fn open() -> (TempDir, PathBuf, Store) {
    open_on(|disk| disk)
}

fn open_at(dir: &Path, disk: fn(OsDisk) -> OsDisk) -> Store {
    let env = Env { disk: Arc::new(disk(OsDisk::new(dir))), ..Env::os(dir) };
    Store::open_in(env, options()).unwrap()
}

fn open_on(disk: fn(OsDisk) -> OsDisk) -> (TempDir, PathBuf, Store) {
    let home = tempfile::tempdir().unwrap();
    let dir = home.path().join("volume/store");
    let store = open_at(&dir, disk);
    put(&store, 0).unwrap();
    store.compact(Some(0)).unwrap();
    put(&store, 1).unwrap();
    store.checkpoint().unwrap();
    (home, dir, store)
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

/// `part` of the store, or for `folder/*` the last numbered file in that folder.
fn find(dir: &Path, part: &str) -> PathBuf {
    let Some(folder) = part.strip_suffix("/*") else { return dir.join(part) };
    let files = fs::read_dir(dir.join(folder)).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some()).max().unwrap()
}

fn assert_stopped(store: &Store, what: &str) {
    for shard in [1, 2] {
        let outcome = put(store, shard);
        assert!(outcome.is_err(), "{what}: {outcome:?}");
    }
    let empty = store.commit(Commit::new());
    assert!(matches!(empty, Err(CommitError::Refused(..))), "{what}: {empty:?}");
    let why = store.check_directory().unwrap_err().to_string();
    assert!(why.contains("removed, moved or replaced"), "{what}: {why}");
}

#[test]
fn nothing_is_saved_after_any_part_is_removed_moved_or_replaced() {
    harm_each_part(|disk| disk);
}

#[test]
fn the_same_holds_without_inotify() {
    harm_each_part(OsDisk::without_inotify);
}

#[test]
fn without_inotify_a_store_knows_its_own_changes_and_notices_a_copy_over_it() {
    let (_home, dir, store) = open_on(OsDisk::without_inotify);
    for shard in (0..4).cycle().take(12) {
        put(&store, shard).unwrap();
        store.compact(None).unwrap();
    }
    fs::remove_file(dir.join("reserve")).unwrap();
    put(&store, 0).unwrap();
    fs::write(dir.join("lock"), "").unwrap();
    assert_stopped(&store, "lock overwritten");
}

fn harm_each_part(disk: fn(OsDisk) -> OsDisk) {
    let folders = ["commits", "logs", "tables", "manifests"];
    let files = ["lock", "watermark", "commits/*", "logs/*", "tables/*", "manifests/*"];
    for part in folders.into_iter().chain(files) {
        for harm in ["removed", "moved", "replaced"] {
            let (home, dir, store) = open_on(disk);
            let (path, aside) = (find(&dir, part), home.path().join("aside"));
            match (harm, path.is_dir()) {
                ("removed", true) => fs::remove_dir_all(&path),
                ("removed", false) => fs::remove_file(&path),
                ("moved", _) => fs::rename(&path, aside),
                (_, true) => fs::rename(&path, aside).and_then(|()| fs::create_dir(&path)),
                (_, false) => fs::copy(&path, &aside).and_then(|_| fs::rename(aside, &path)),
            }
            .unwrap();
            assert_stopped(&store, &format!("{part} {harm}"));
        }
    }
}

const BLOCK: usize = 4096;
const DISKS: [fn(OsDisk) -> OsDisk; 2] = [|disk| disk, OsDisk::without_inotify];

/// The blocks of `copy` that the files no longer have, each with its file and offset.
fn differences(copy: &BTreeMap<PathBuf, Vec<u8>>) -> Vec<(fs::File, u64, &[u8])> {
    let mut found = Vec::new();
    for (path, theirs) in copy {
        let ours = fs::read(path).unwrap();
        let blocks = theirs.chunks(BLOCK).zip(ours.chunks(BLOCK)).zip((0..).step_by(BLOCK));
        let open = || fs::File::options().write(true).open(path).unwrap();
        found.extend(blocks.filter(|((a, b), _)| a != b).map(|((it, _), at)| (open(), at, it)));
    }
    found
}

/// Leaves the files open, as a tool does that has yet to finish.
fn write_in_place(blocks: &[(fs::File, u64, &[u8])]) {
    // An older kernel gives the writes of one tick the same time.
    std::thread::sleep(Duration::from_millis(20));
    blocks.iter().for_each(|(file, at, block)| file.write_all_at(block, *at).unwrap());
}

fn segment_in_use(dir: &Path) -> PathBuf {
    let has_records =
        |path: &PathBuf| fs::read(path).is_ok_and(|it| it.iter().any(|&byte| byte != 0));
    let files = fs::read_dir(dir.join("commits")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(has_records).max().unwrap()
}

fn assert_overwritten(store: &Store, what: &str) {
    put(store, 3).expect_err(what);
    let why = store.check_directory().unwrap_err().to_string();
    assert!(why.contains("was overwritten"), "{what}: {why}");
}

#[test]
fn nothing_is_saved_after_an_older_commit_log_is_written_over_it_in_place() {
    for disk in DISKS {
        for meanwhile in ["nothing", "a restart", "commits", "a new segment"] {
            let (_home, dir, mut store) = open_on(disk);
            let older = contents(&segment_in_use(&dir));
            put(&store, 2).unwrap();
            let blocks = differences(&older);
            match meanwhile {
                "a restart" => {
                    drop(store);
                    store = open_at(&dir, disk);
                }
                "commits" => (0..3).for_each(|shard| _ = put(&store, shard).unwrap()),
                "a new segment" => (0..300).for_each(|_| _ = put(&store, 0).unwrap()),
                _ => {}
            }
            write_in_place(&blocks);
            assert_overwritten(&store, meanwhile);
        }
    }
}

#[test]
fn nor_after_the_records_of_a_copy_that_went_its_own_way() {
    let (home, dir, store) = open();
    drop(store);
    let copy = home.path().join("copy");
    assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
    put(&Store::open(&copy, options()).unwrap(), 1).unwrap();
    let moved = |(path, bytes): (PathBuf, _)| (dir.join(path.strip_prefix(&copy).unwrap()), bytes);
    let theirs = contents(&copy.join("commits")).into_iter().map(moved).collect();
    let store = Store::open(&dir, options()).unwrap();
    put(&store, 2).unwrap();
    let blocks = differences(&theirs);
    put(&store, 2).unwrap();
    write_in_place(&blocks);
    assert_overwritten(&store, "another chain");
}

#[test]
fn nor_after_one_that_is_written_through_a_hard_link() {
    for (disk, restarts) in DISKS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (home, dir, mut store) = open_on(disk);
        let link = home.path().join("link");
        fs::hard_link(segment_in_use(&dir), &link).unwrap();
        let older = contents(&link);
        put(&store, 2).unwrap();
        if restarts {
            // An open would give the store a file of its own.
            drop(store);
            fs::remove_file(&link).unwrap();
            store = open_at(&dir, disk);
            fs::hard_link(segment_in_use(&dir), &link).unwrap();
        }
        write_in_place(&differences(&older));
        assert_overwritten(&store, "through a link");
    }
}

#[test]
fn without_inotify_a_copy_that_leaves_no_new_time_is_noticed() {
    // The store may look between a write and the return of the time.
    for later_commits in [0, 3].repeat(10).into_iter().chain([300]) {
        let (_home, dir, store) = open();
        drop(store);
        let env = Env { disk: Arc::new(OsDisk::new(&dir).without_inotify()), ..Env::os(&dir) };
        // Behind a checkpoint, the hole would cost no commit.
        let idle_checkpoint = Duration::from_secs(3600);
        let store = Store::open_in(env, Options { idle_checkpoint, ..options() }).unwrap();
        let older = contents(&segment_in_use(&dir));
        put(&store, 2).unwrap();
        let blocks = differences(&older);
        (0..later_commits).for_each(|_| _ = put(&store, 0).unwrap());
        let time = blocks[0].0.metadata().and_then(|it| it.modified()).unwrap();
        write_in_place(&blocks);
        blocks[0].0.set_modified(time).unwrap();
        assert_overwritten(&store, "a commit is saved behind the hole");
    }
}

#[test]
fn a_hole_in_history_from_before_the_open_stops_nothing() {
    for (disk, record) in DISKS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (_home, dir, store) = open_on(disk);
        (0..3).for_each(|shard| _ = put(&store, shard).unwrap());
        store.close().unwrap();
        let segment = segment_in_use(&dir);
        let file = fs::File::options().write(true).open(segment).unwrap();
        let hole = [(file, record * BLOCK as u64, &[0; BLOCK][..])];
        write_in_place(&hole);
        let store = open_at(&dir, disk);
        put(&store, 2).unwrap();
        write_in_place(&hole);
        put(&store, 2).unwrap();
    }
}

#[test]
fn a_write_that_leaves_the_records_or_only_damages_one_stops_nothing() {
    for disk in DISKS {
        let (_home, dir, store) = open_on(disk);
        let first = segment_in_use(&dir);
        (0..300).for_each(|_| _ = put(&store, 0).unwrap());
        for path in [first, segment_in_use(&dir)] {
            let (bytes, garbled) = (fs::read(&path).unwrap(), [0xa5; BLOCK]);
            for block in [&bytes[..BLOCK], &garbled, &bytes[..BLOCK]] {
                write_in_place(&[(fs::File::options().write(true).open(&path).unwrap(), 0, block)]);
                put(&store, 1).unwrap();
            }
        }
    }
}

#[test]
fn a_store_that_takes_its_place_is_left_alone() {
    for way in ["moved", "parent moved", "emptied", "overwritten"] {
        let (home, dir, store) = open();
        let (_other_home, other_dir, other) = open();
        other.close().unwrap();
        match way {
            "moved" => fs::rename(&dir, home.path().join("aside")).unwrap(),
            "parent moved" => fs::rename(dir.parent().unwrap(), home.path().join("aside")).unwrap(),
            "emptied" => contents(&dir).keys().try_for_each(fs::remove_file).unwrap(),
            _ => {}
        }
        for (file, bytes) in contents(&other_dir) {
            let copy = dir.join(file.strip_prefix(&other_dir).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::write(copy, bytes).unwrap();
        }
        while store.check_directory().is_ok() {
            std::thread::sleep(Duration::from_millis(10));
        }
        let before = contents(&dir);
        assert_stopped(&store, way);
        drop(store);
        assert!(contents(&dir) == before, "{way}");
    }
}

#[test]
fn a_writer_that_opens_again_does_not_take_the_store_in_its_place() {
    let home = tempfile::tempdir().unwrap();
    let dir = home.path().join("store");
    let env = Env::os(&dir);
    for _ in 0..2 {
        Store::open_in(env.clone(), options()).unwrap().close().unwrap();
    }
    fs::rename(&dir, home.path().join("aside")).unwrap();
    Store::open(&dir, options()).unwrap().close().unwrap();
    assert!(matches!(Store::open_in(env, options()), Err(Error::Invalid(_))));
}

#[test]
fn removing_the_lock_admits_no_second_writer() {
    let (_home, dir, store) = open();
    fs::remove_file(dir.join("lock")).unwrap();
    assert!(matches!(Store::open(&dir, options()), Err(Error::Locked(_))));
    let head = store.head();
    drop(store);
    assert_eq!(Store::open(&dir, options()).unwrap().head(), head);
}

#[test]
fn the_second_lock_keeps_writers_out_though_the_first_works_again() {
    for disk in DISKS {
        let (_home, dir, store) = open();
        drop(store);
        fs::write(dir.join("second-lock"), "").unwrap();
        let lock = || Files::new(Arc::new(OsDisk::new(&dir)), 1).lock_writer();
        let held = lock().unwrap();
        fs::remove_file(dir.join("lock")).unwrap();
        assert!(matches!(lock(), Err(Error::Locked(_))));
        drop(held);
        let store = open_at(&dir, disk);
        put(&store, 0).unwrap();
        fs::remove_file(dir.join("second-lock")).unwrap();
        assert_stopped(&store, "second lock removed");
    }
}

#[test]
fn an_open_waits_for_a_lock_that_outlives_its_writer() {
    let (_home, dir, store) = open();
    drop(store);
    let inherited = Files::new(Arc::new(OsDisk::new(&dir)), 1).lock_writer().unwrap();
    let opening = std::thread::spawn(move || Store::open(&dir, options()).map(drop));
    std::thread::sleep(Duration::from_millis(100));
    drop(inherited);
    opening.join().unwrap().unwrap();
}

#[test]
fn a_store_that_lost_only_its_lock_still_shows_observers_what_it_returned() {
    let (_home, dir, store) = open();
    let seq = put(&store, 2).unwrap().seq;
    fs::remove_file(dir.join("lock")).unwrap();
    // No later record may vouch for that commit, so the idle store must notice by itself.
    while store.check_directory().is_ok() {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_stopped(&store, "lock removed");
    drop(store);
    assert_eq!(Observer::open(&dir).unwrap().snapshot().unwrap().head().seq, seq);
}

#[test]
fn files_that_the_store_does_not_need_may_come_and_go() {
    let (_home, dir, store) = open();
    for name in ["node.log", "logs/notes.txt"] {
        fs::write(dir.join(name), "text").unwrap();
        fs::rename(dir.join(name), dir.join("old")).unwrap();
    }
    fs::remove_file(dir.join("reserve")).unwrap();
    put(&store, 2).unwrap();
    store.close().unwrap();
}

#[test]
fn root_does_not_write_in_the_directory_of_another_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("SKIPPED: it needs root");
    }
    let give_away = |path: &Path| std::os::unix::fs::chown(path, Some(65534), None).unwrap();
    let (_home, dir, store) = open();
    drop(store);
    give_away(&dir);
    // The store is still root's own, as in a container that is given a user's folder.
    Store::open(&dir, options()).unwrap().close().unwrap();

    give_away(&dir.join("lock"));
    let empty = tempfile::tempdir().unwrap();
    give_away(empty.path());
    for dir in [&dir, empty.path()] {
        let before = contents(dir);
        let refused = Store::open(dir, options()).err().unwrap().to_string();
        assert!(refused.contains("belongs to user 65534"), "{refused}");
        assert!(contents(dir) == before);
    }
}

#[test]
fn a_store_that_was_copied_without_its_empty_folders_makes_them_again() {
    let dir = tempfile::tempdir().unwrap();
    Store::open(dir.path(), options()).unwrap().close().unwrap();
    ["logs", "tables"].iter().try_for_each(|it| fs::remove_dir(dir.path().join(it))).unwrap();
    let store = Store::open(dir.path(), options()).unwrap();
    put(&store, 1).unwrap();
    store.compact(None).unwrap();
}

#[test]
fn a_store_and_its_hard_linked_copy_leave_each_other_alone() {
    let (home, dir, store) = open();
    store.close().unwrap();
    let copy = home.path().join("copy");
    assert!(Command::new("cp").arg("-al").args([&dir, &copy]).status().unwrap().success());
    let (before, observer) = (contents(&dir), Observer::open(&copy).unwrap());
    assert!(observer.get(1, b"key").unwrap().value.is_some());

    let writer = Store::open(&copy, options()).unwrap();
    writer.commit(Commit::new().put(1, "large", "x".repeat(2 << 20))).unwrap();
    // A root is released to observers after its reply, and before the next.
    put(&writer, 3).unwrap();
    assert!(observer.get(1, b"large").unwrap().value.is_some());
    assert!(contents(&dir) == before);
    // Nor do they share a lock.
    put(&Store::open(&dir, options()).unwrap(), 2).unwrap();
    put(&writer, 2).unwrap();
}

#[test]
fn a_hard_linked_copy_takes_no_writer_while_the_original_writes_to_its_files() {
    let (home, dir, store) = open();
    let copy = home.path().join("copy");
    // The store may remove a file that `cp` has listed.
    Command::new("cp").arg("-al").args([&dir, &copy]).status().unwrap();
    assert!(matches!(Store::open(&copy, options()), Err(Error::Locked(_))));
    put(&store, 1).unwrap();
}
