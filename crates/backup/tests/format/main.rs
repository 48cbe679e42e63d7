//! A committed store and backup in format version 1, which every later release must read whole.
//! Release 0.1.0 wrote these bytes, and they never change.

mod commits;

use std::path::Path;
use std::time::Duration;

use commits::{BACKUPS, FIXTURE, LAST, SHARDS, commit, copy_dir};
use shardroot_backup::{Place, Target, Work, check, restore};
use shardroot_sim::{CallKind, Fault, Model, World};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Cursor, Observer};
use shardroot_store::{Cause, CommitError, Options, Scan, Seq, Store, audit};

const ROOT: &str = "5310a34084d9b9a6ea3c6c7f3e1ab210c5ad76f5bfa6fb927b146ccf15a61c66";

fn model_at(seq: Seq) -> Model {
    let mut model = Model::new(SHARDS);
    (1..=seq).for_each(|seq| _ = model.apply(&commit(seq)));
    model
}

fn assert_opens_at(dir: &Path, seq: Seq, options: Options) {
    let (store, model) = (Store::open(dir, options).unwrap(), model_at(seq));
    assert_eq!(store.head(), model.head());
    for all in (0..SHARDS).map(Scan::all) {
        assert_eq!(store.scan(all.clone()).unwrap(), model.scan(&all));
    }
    // Format 1 kept nothing that tells a retry from another commit under its identity.
    for again in [commit(3), commit(3).put(0, "other", "commit")] {
        let outcome = store.commit(again);
        let Err(CommitError::Unknown(Cause::Forgotten, why)) = outcome else {
            panic!("{outcome:?}")
        };
        assert!(why.contains("as seq 3 ") && store.head() == model.head(), "{why}");
    }
    assert_eq!(store.commit(commit(seq + 1)).unwrap().root, model_at(seq + 1).head().root);
    store.close().unwrap();

    let report = audit::verify(&Observer::open(dir).unwrap().snapshot().unwrap(), |_| ()).unwrap();
    assert!(report.damage.is_empty() && report.files > 4, "{report:?}");
}

#[test]
fn the_store_opens_with_its_tables_logs_receipts_and_history() {
    assert_eq!(model_at(LAST).head().root.to_string(), ROOT);
    let [expiring, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    // By default history lasts an hour, and these files are older.
    for (dir, history) in [(&expiring, None), (&dir, Some(1 << 30))] {
        copy_dir(&Path::new(FIXTURE).join("store"), dir.path());
        assert_opens_at(dir.path(), LAST, Options { history, ..Options::default() });
    }

    let mut feed = Observer::open(dir.path()).unwrap().feed(Cursor::after(0), &[]).unwrap();
    let mut replayed = Model::new(SHARDS);
    for change in feed.next(usize::MAX).unwrap() {
        replayed.apply(&shardroot_store::Commit { ops: change.ops, ..Default::default() });
    }
    assert_eq!(replayed.head(), model_at(LAST + 1).head());
}

#[test]
fn the_backups_check_and_restore() {
    let place = Place::open(&format!("{FIXTURE}/backups")).unwrap();
    let checked = check(&place, &Work::default()).unwrap();
    assert_eq!((checked.whole, checked.damage), (vec![1, 2], vec![]));
    for seq in [BACKUPS[0] - 1, BACKUPS[0], BACKUPS[1] - 1, BACKUPS[1]] {
        let dir = tempfile::tempdir().unwrap();
        let target = Target { seq: Some(seq), backup: None };
        restore(&place, target, dir.path(), &Work::default()).unwrap();
        assert_opens_at(dir.path(), seq, Options::default());
    }
}

#[test]
fn the_store_opens_on_a_full_disk_and_is_upgraded_once_there_is_room() {
    let world = World::new(1);
    let machine = world.machine();
    let (disk, process) = (machine.disk(), machine.process());
    for dir in Dir::ALL {
        process.env().disk.create_dir(dir.path()).unwrap();
        let folder = Path::new(FIXTURE).join("store").join(dir.path());
        for file in std::fs::read_dir(folder).unwrap().flatten().filter(|it| it.path().is_file()) {
            disk.write(dir.path().join(file.file_name()), &std::fs::read(file.path()).unwrap());
        }
    }
    let manifests = || disk.names().into_iter().filter(|it| matches!(it, Name::Manifest(_))).max();
    let old = manifests();
    // Others have room, so only the format stands in a commit's way.
    process.set_hook(|call| match (call.kind, call.name().map(Name::dir)) {
        (CallKind::Write, Some(Dir::Manifests)) => Fault::Full,
        _ => Fault::None,
    });
    let open = || {
        Store::open_in(process.env(), Options { history: Some(1 << 30), ..Options::default() })
            .unwrap()
    };
    let store = open();
    assert_eq!(store.scan(Scan::all(1)).unwrap(), model_at(LAST).scan(&Scan::all(1)));
    let refused = store.commit(shardroot_store::Commit::new().delete(1, "key"));
    assert!(matches!(refused, Err(CommitError::Refused(Cause::DiskFull, _))), "{refused:?}");
    assert_eq!(manifests(), old);

    process.clear_hook();
    world.run_for(Duration::from_secs(120));
    assert!(manifests() > old);
    assert_eq!(store.commit(commit(LAST + 1)).unwrap().root, model_at(LAST + 1).head().root);
    store.close().unwrap();
    assert_eq!(open().head(), model_at(LAST + 1).head());
}

#[test]
#[should_panic(expected = "kept nothing to compare this commit with")]
fn the_retry_of_a_commit_that_format_1_saved_gets_its_receipt() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&Path::new(FIXTURE).join("store"), dir.path());
    let store = Store::open(dir.path(), Options::default()).unwrap();
    assert_eq!(store.commit(commit(3)).unwrap().root, model_at(3).head().root);
}

#[test]
fn under_load_such_a_retry_is_unknown_and_never_runs() {
    const LOAD: u64 = 20_000;
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&Path::new(FIXTURE).join("store"), dir.path());
    for round in 1..=2 {
        let store = Store::open(dir.path(), Options::default()).unwrap();
        let (stream, (done, outcomes)) = (store.stream(), std::sync::mpsc::channel());
        for number in round * LOAD..(round + 1) * LOAD {
            let (add, done) = (shardroot_store::Commit::new().add(1, "load", 1), done.clone());
            stream.submit(add.id("load", number), drop);
            stream.submit(commit(3), move |outcome| done.send(outcome).unwrap());
        }
        for outcome in outcomes.iter().take(LOAD as usize) {
            let Err(CommitError::Unknown(Cause::Forgotten, why)) = &outcome else {
                panic!("{outcome:?}")
            };
            assert!(why.contains("as seq 3 "), "{why}");
        }
        assert_eq!(store.head().seq, LAST + round * LOAD);
        store.close().unwrap();
    }
}

#[test]
fn a_date_among_its_commits_is_refused_unless_dates_are_trusted() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&Path::new(FIXTURE).join("store"), dir.path());
    let (store, ago) =
        (Store::open(dir.path(), Options::default()).unwrap(), Duration::from_hours(1));
    let why = store.seq_at_remote(u64::MAX, Some(ago)).unwrap_err().to_string();
    // Its manifest ends there, and the later commits are replayed as new ones.
    assert!(why.contains("take seq 12 "), "{why}");
    assert_eq!((store.seq_older_than(ago), store.seq_trusting_dates(u64::MAX, ago)), (0, 12));
    // Before its first commit, and after the upgrade.
    assert_eq!(store.seq_at_remote(0, Some(ago)).unwrap(), 0);
    store.commit(commit(LAST + 1)).unwrap();
    store.checkpoint().unwrap();
    assert_eq!(store.seq_at_remote(u64::MAX, Some(Duration::ZERO)).unwrap(), LAST + 1);
}
