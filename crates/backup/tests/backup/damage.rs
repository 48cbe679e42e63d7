//! Each object of a place, harmed in each way; and damage in the store that is being backed up.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardroot_backup::{Error, Place, Scope, State, Work, backup, check, list, prune};
use shardroot_sim::Rng;
use shardroot_store::Commit;

use crate::faulty::{plain, with_bad_sector};
use crate::support::{Subject, keep, noise};

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

/// Backups at seq 6, 12 and 18, each with tables, logs and history.
fn scene(seed: u64) -> Subject {
    let mut subject = Subject::new(seed, 3);
    for shard in 0..3 {
        subject.work(3);
        subject.store.compact(Some(shard)).unwrap();
        subject.work(3);
        subject.backup(&subject.folder());
    }
    subject
}

/// Restores each backup's own root, and two that need its history and the backup before. Each must
/// come back right, or be refused by the name of `object`. Gives those that are refused.
fn refused_roots(subject: &Subject, object: &Path) -> Vec<u64> {
    let is_refused = |&seq: &u64| match subject.try_restore(&subject.folder(), Some(seq)) {
        Ok(_) => false,
        Err(Error::Damaged { object: named, .. }) if Path::new(&named) == object => true,
        Err(error) => panic!("{object:?} at seq {seq}: {error}"),
    };
    [3, 5, 6, 9, 11, 12, 15, 17, 18].into_iter().filter(is_refused).collect()
}

#[test]
fn damage_to_any_object_is_named_and_never_restored() {
    let (subject, mut rng) = (scene(1), Rng::with_seed(1));
    let (place, folder) = (subject.folder(), subject.path("place"));
    let records = files_in(&folder.join("backups"));
    for file in [files_in(&folder.join("packs")), records.clone()].concat() {
        let (good, object) = (fs::read(&file).unwrap(), file.strip_prefix(&folder).unwrap());
        let flipped = |at: usize| [&good[..at], &[!good[at]], &good[at + 1..]].concat();
        let harms = [0, rng.usize(..good.len()), good.len() - 9].map(flipped).map(Some);
        let cuts = [0, good.len() / 4].map(|len| Some(good[..len].to_vec()));
        // With its oldest record gone, a place looks pruned; with its newest, interrupted.
        let removal = (file != records[0] && file != records[2]).then_some(None);
        for harm in harms.into_iter().chain(cuts).chain(removal) {
            harm.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            let checked = check(&place, &Work::default()).unwrap();
            let named: Vec<_> = checked.damage.iter().map(|it| Path::new(&it.object)).collect();
            assert_eq!(named, [object]);
            let refused = refused_roots(&subject, object);
            let blamed = &checked.damage[0].backups;
            // A backup that the check blames is refused, at its own root or just before.
            for &number in blamed {
                let roots = [6 * number, 6 * number - 1];
                assert!(roots.iter().any(|seq| refused.contains(seq)), "{object:?} in {number}");
            }
            // No root is refused unless the check blames a backup on the way to it.
            for seq in refused {
                assert!(blamed.range(seq / 6..=3).next().is_some(), "{object:?} at seq {seq}");
                let is_hidden = records.contains(&file);
                let is_whole = seq % 6 == 0 && checked.whole.contains(&(seq / 6));
                assert!(is_hidden || !is_whole, "{object:?} at seq {seq}");
            }
        }
        fs::write(&file, good).unwrap();
    }
}

#[test]
fn the_next_backup_mends_what_is_missing_and_a_full_one_what_is_wrong() {
    let subject = scene(2);
    let (place, packs) = (subject.folder(), subject.path("place/packs"));
    files_in(&packs).iter().take(5).for_each(|pack| fs::remove_file(pack).unwrap());
    assert!(matches!(list(&place).unwrap()[2].state, State::Damaged(_)));
    assert!(matches!(prune(&place, keep(1), false), Err(Error::Damaged { .. })));
    assert_eq!(subject.backup(&place).number, 4);
    subject.try_restore(&place, None).unwrap();

    for pack in files_in(&packs) {
        fs::write(&pack, vec![0; fs::read(&pack).unwrap().len()]).unwrap();
    }
    fs::write(subject.path("place/backups/0000000004.backup"), "pruned\n").unwrap();
    subject.try_restore(&place, None).unwrap_err();
    subject
        .try_backup(&place, Scope { full: true, skip_history: false, take_over: false })
        .unwrap();
    fs::write(packs.join("0000000002-00000000000000ab.pack#1"), "a killed put").unwrap();
    prune(&place, keep(1), false).unwrap();
    assert!(files_in(&packs).iter().all(|pack| pack.to_str().unwrap().contains("0000000005-")));
    assert_eq!(check(&place, &Work::default()).unwrap().whole, [5]);
    assert_eq!(subject.try_restore(&place, None).unwrap(), 18);
}

#[test]
fn damage_in_the_store_does_not_enter_a_backup() {
    let subject = scene(3);
    subject.store.close().unwrap();
    let (place, full) =
        (subject.folder(), Scope { full: true, skip_history: true, take_over: false });
    let blobs = shardroot_store::image::Source::new(subject.snapshot());
    for blob in blobs.image().blobs() {
        let file = subject.path("store").join(blob.file.path());
        let good = fs::read(&file).unwrap();
        fs::write(&file, [&good[..17], &[!good[17]], &good[18..]].concat()).unwrap();
        let error = subject.try_backup(&place, full).unwrap_err().to_string();
        assert!(error.contains(blob.file.path().to_str().unwrap()), "{error}");
        fs::write(&file, good).unwrap();
    }
    assert_eq!(check(&place, &Work::default()).unwrap().whole, [1, 2, 3]);
}

#[test]
fn a_record_that_cannot_be_looked_at_is_not_passed_over() {
    let subject = scene(4);
    // A path so long that the records can be listed and not looked at, as on a failing disk.
    let mut deep = subject.path("deep");
    while deep.as_os_str().len() < libc::PATH_MAX as usize - 24 {
        deep.push("deeper");
    }
    fs::create_dir_all(&deep).unwrap();
    fs::rename(subject.path("place"), &deep).unwrap();
    let error = list(&Place::open(deep.to_str().unwrap()).unwrap()).unwrap_err().to_string();
    assert!(error.contains(".backup: File name too long"), "{error}");
}

#[test]
fn a_bad_sector_is_damage_and_does_not_stop_later_backups() {
    let (mut subject, objects) = (Subject::new(5, 2), Arc::default());
    subject.work(3);
    subject.backup(&plain(&objects));
    let place = with_bad_sector(&objects, "backups/0000000001.backup");
    subject.work(3);
    subject.backup(&place);
    let checked = check(&place, &Work::default()).unwrap();
    assert_eq!((&*checked.damage[0].object, checked.whole), ("backups/0000000001.backup", vec![2]));
    assert_eq!(subject.try_restore(&place, None).unwrap(), 6);
}

#[test]
fn a_full_backup_resumes_with_the_packs_that_are_still_sound() {
    let mut subject = Subject::new(6, 2);
    (0..2).for_each(|at| subject.commit(Commit::new().put(at, "k", noise(at.into(), 3 << 20))));
    subject.store.compact(None).unwrap();
    let (place, full) =
        (subject.folder(), Scope { full: true, skip_history: true, take_over: false });
    subject.try_backup(&place, full).unwrap();
    // As if it had been killed just before its record.
    fs::remove_file(subject.path("place/backups/0000000001.backup")).unwrap();
    let packs = files_in(&subject.path("place/packs"));
    let table = packs.iter().max_by_key(|pack| pack.metadata().unwrap().len()).unwrap();
    let good = fs::read(table).unwrap();
    fs::write(table, [&[!good[0]], &good[1..]].concat()).unwrap();

    let copied = subject.try_backup(&place, full).unwrap().bytes_copied;
    assert!((3 << 20..4 << 20).contains(&copied), "{copied}");
    assert_eq!(subject.try_restore(&place, None).unwrap(), 2);
}

#[test]
fn a_backup_whose_packs_vanish_while_it_runs_does_not_look_complete() {
    let mut subject = scene(7);
    subject.work(1);
    let (place, packs) = (subject.folder(), files_in(&subject.path("place/packs")));
    let progress = Box::new(move |_, _| packs.iter().for_each(|pack| _ = fs::remove_file(pack)));
    let work = Work { progress, ..Work::default() };
    let made = backup(subject.snapshot(), &place, Scope::default(), &work);
    assert!(matches!(made, Err(Error::Damaged { .. })), "{made:?}");
    assert!(matches!(list(&place).unwrap()[3].state, State::Incomplete { .. }));
    assert_eq!(subject.backup(&place).number, 4);
    assert_eq!(subject.try_restore(&place, None).unwrap(), 19);
}

#[test]
fn backups_go_on_though_the_packs_of_the_last_are_refused() {
    let (mut subject, objects) = (Subject::new(1, 2), std::sync::Arc::default());
    subject.work(3);
    subject.backup(&crate::faulty::plain(&objects));
    let place = crate::faulty::refusing(&objects, "packs/0000000001-");
    subject.work(3);
    subject.backup(&place);
    assert_eq!(subject.try_restore(&place, None).unwrap(), 6);
}

#[test]
fn no_root_is_lost_to_a_last_backup_that_could_not_be_read_for_a_while() {
    for is_refused in [true, false] {
        let (mut subject, objects) = (Subject::new(1, 2), Arc::default());
        subject.work(3);
        // So that no backup can have the history from the store's start.
        assert!(subject.store.purge(None).unwrap().held_by.is_empty());
        for _ in 0..2 {
            subject.backup(&plain(&objects));
            subject.work(3);
        }
        subject.backup(&match is_refused {
            true => crate::faulty::refusing(&objects, "packs/"),
            false => with_bad_sector(&objects, "backups/0000000002.backup"),
        });
        for seq in 3..=9 {
            assert_eq!(subject.try_restore(&plain(&objects), Some(seq)).unwrap(), seq);
        }
    }
}

#[test]
fn a_folder_that_goes_away_is_neither_damaged_nor_empty() {
    let subject = scene(8);
    let (place, [from, to]) = (subject.folder(), ["place", "gone"].map(|it| subject.path(it)));
    let progress = Box::new(move |_, _| _ = fs::rename(&from, &to));
    let checked = check(&place, &Work { progress, jobs: 1, ..Work::default() });
    assert!(matches!(checked, Err(Error::Place(_))), "{checked:?}");
    assert!(matches!(list(&place), Err(Error::Place(_))));
}
