//! Each object of a place, harmed in each way; and damage in the store that is being backed up.

use std::fs;
use std::path::{Path, PathBuf};

use shardroot_backup::{Error, Scope, State, Work, check, list, prune};
use shardroot_sim::Rng;

use crate::support::{Subject, keep};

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
            // A backup that the check blames is refused by name, at its own root or just before.
            for &number in &checked.damage[0].backups {
                let refusal = [6 * number, 6 * number - 1]
                    .into_iter()
                    .find_map(|seq| subject.try_restore(&place, Some(seq)).err());
                let Some(Error::Damaged { object: named, .. }) = refusal else {
                    panic!("{object:?} in backup {number}: {refusal:?}");
                };
                assert_eq!(Path::new(&named), object);
            }
            // One that it does not blame is right, unless a newer record hides it.
            if let Some(number) = checked.whole.last().filter(|_| !records.contains(&file)) {
                subject.try_restore(&place, Some(6 * number)).unwrap();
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
    subject.try_backup(&place, Scope { full: true, skip_history: false }).unwrap();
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
    let (place, full) = (subject.folder(), Scope { full: true, skip_history: true });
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
