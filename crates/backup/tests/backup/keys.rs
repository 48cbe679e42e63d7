//! Encrypted places.

use std::fs;
use std::path::{Path, PathBuf};

use shardroot_backup::{
    Error, Place, Result, Scope, Target, Work, backup, check, prune, rekey, restore,
};
use shardroot_store::Commit;
use shardroot_store::observer::Observer;

use crate::support::{Subject, assert_holds, assert_invalid, keep, noise};

fn under(subject: &Subject, keys: &[u8]) -> Place {
    let text: String = keys.iter().map(|key| format!("{key:064x}\n")).collect();
    subject.folder().with_keys(text.parse().unwrap())
}

fn save(subject: &mut Subject, seed: u64, place: &Place) -> Result<u64> {
    subject.commit(Commit::new().put(seed as u32, "message", noise(seed, 100_000)));
    let snapshot = Observer::of_saved(&subject.store, Default::default())?.snapshot()?;
    backup(snapshot, place, Scope::default(), &Work::default()).map(|made| made.bytes_copied)
}

fn restores(subject: &Subject, place: &Place) -> Result<()> {
    let dir = tempfile::tempdir().unwrap();
    restore(place, Target::default(), dir.path(), &Work::default())?;
    assert_holds(dir.path(), &subject.model);
    Ok(())
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn shows_a_message(subject: &Subject) -> bool {
    let piece = &noise(1, 100_000)[500..516];
    let has_it = |file| fs::read(file).unwrap().windows(16).any(|it| it == piece);
    files(&subject.path("place")).into_iter().any(has_it)
}

#[test]
fn a_key_hides_messages_and_backups_stay_incremental() {
    let (mut plain, mut subject) = (Subject::new(1, 16), Subject::new(1, 16));
    let places = [plain.folder(), under(&subject, &[1])];
    for seed in 1..6 {
        let open = save(&mut plain, seed, &places[0]).unwrap();
        assert!(save(&mut subject, seed, &places[1]).unwrap() < open + 2000);
    }
    assert!(shows_a_message(&plain) && !shows_a_message(&subject));
    prune(&under(&subject, &[1]), keep(1), false).unwrap();
    restores(&subject, &under(&subject, &[1])).unwrap();

    let needless = under(&plain, &[1]);
    assert_invalid(restores(&plain, &needless), "not encrypted");
    assert_invalid(save(&mut plain, 9, &needless), "not encrypted");
}

#[test]
fn a_wrong_or_missing_key_is_named_and_changes_nothing() {
    let mut subject = Subject::new(1, 16);
    let [right, wrong, none] = [under(&subject, &[1]), under(&subject, &[2]), subject.folder()];
    (1..3).for_each(|seed| _ = save(&mut subject, seed, &right).unwrap());
    let before = files(&subject.path("place"));
    for (place, words) in [(wrong, "no key in --backup-key opens"), (none, "is encrypted")] {
        assert_invalid(restores(&subject, &place), words);
        assert_invalid(save(&mut subject, 3, &place), words);
        assert_invalid(prune(&place, keep(1), false), words);
        assert_invalid(check(&place, &Work::default()), words);
        assert_invalid(shardroot_backup::list(&place), words);
    }
    assert_eq!(files(&subject.path("place")), before);
}

#[test]
fn a_new_key_shuts_out_the_old_and_rewrites_no_pack() {
    let mut subject = Subject::new(1, 16);
    let [old, both, new] = [&[1][..], &[2, 1], &[2]].map(|keys| under(&subject, keys));
    save(&mut subject, 1, &old).unwrap();
    let packs = subject.path("place/packs");
    let packs = || Vec::from_iter(files(&packs).into_iter().map(|it| fs::read(it).unwrap()));
    let before = packs();
    assert!(rekey(&both).unwrap() && packs() == before);
    restores(&subject, &new).unwrap();
    assert_invalid(save(&mut subject, 2, &old), "no key");
}

#[test]
fn either_copy_of_a_places_key_will_do_and_the_next_backup_mends_the_other() {
    let mut subject = Subject::new(1, 16);
    let place = under(&subject, &[1]);
    for (seed, copy) in [(1, "a"), (2, "b"), (3, "a")] {
        save(&mut subject, seed, &place).unwrap();
        fs::write(subject.path("place/keys").join(copy), "bad").unwrap();
        restores(&subject, &under(&subject, &[1])).unwrap();
        let damage = check(&place, &Work::default()).unwrap().damage;
        assert_eq!(
            Vec::from_iter(damage.into_iter().map(|it| it.object)),
            [format!("keys/{copy}")]
        );
    }
    fs::remove_dir_all(subject.path("place/keys")).unwrap();
    assert_invalid(save(&mut subject, 4, &place), "has lost its folder");
}

#[test]
fn a_changed_pack_or_a_record_made_without_the_key_is_damage() {
    let (mut forger, mut subject) = (Subject::new(1, 16), Subject::new(1, 16));
    let places = [forger.folder(), under(&subject, &[1])];
    save(&mut forger, 2, &places[0]).and(save(&mut subject, 1, &places[1])).unwrap();
    for pack in files(&subject.path("place/packs")) {
        let mut bytes = fs::read(&pack).unwrap();
        bytes[30] ^= 1;
        fs::write(pack, bytes).unwrap();
    }
    assert!(matches!(restores(&subject, &places[1]), Err(Error::Damaged { .. })));
    for file in ["place/packs", "place/backups"].iter().flat_map(|dir| files(&forger.path(dir))) {
        fs::copy(&file, subject.temp.path().join(file.strip_prefix(&forger.temp).unwrap()))
            .unwrap();
    }
    assert!(matches!(restores(&subject, &places[1]), Err(Error::Damaged { .. })));
}

#[test]
fn the_old_key_opens_no_later_backup_even_with_the_objects_that_it_opened() {
    let mut subject = Subject::new(1, 16);
    let [old, writer, reader] = [&[1][..], &[2, 1], &[2, 1]].map(|keys| under(&subject, keys));
    save(&mut subject, 1, &old).and(save(&mut subject, 2, &writer)).unwrap();
    restores(&subject, &reader).unwrap();
    let (keys, kept) =
        (subject.path("place/keys"), fs::read(subject.path("place/keys/a")).unwrap());
    (0..2).for_each(|_| assert!(rekey(&under(&subject, &[2, 1])).unwrap()));
    // Both have read the place's keys before the change.
    save(&mut subject, 3, &writer).unwrap();
    restores(&subject, &reader).unwrap();
    restores(&subject, &under(&subject, &[2])).unwrap();

    files(&keys).into_iter().for_each(|it| fs::remove_file(it).unwrap());
    fs::write(keys.join("a"), kept).unwrap();
    assert!(restores(&subject, &under(&subject, &[1])).is_err());
}

#[test]
fn a_new_key_leaves_no_draft_that_the_old_one_opens() {
    let mut subject = Subject::new(1, 16);
    let [old, both] = [&[1][..], &[2, 1]].map(|keys| under(&subject, keys));
    save(&mut subject, 1, &old).unwrap();
    let draft = subject.path("place/keys/b#7");
    fs::rename(subject.path("place/keys/b"), &draft).unwrap();
    assert!(rekey(&both).unwrap() && !draft.exists());
}
