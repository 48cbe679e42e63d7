//! Two copies of a store that both pass for the place's owner, and take different courses.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use shardroot_backup::{Place, Target, Work, list, prune, restore};
use shardroot_store::Head;
use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::format::{seal, unseal};
use shardroot_store::layout::Layout;
use shardroot_store::observer::Observer;

use crate::lines::{back_up, copy, end_history, put, roll_back, scene, seat_from};
use crate::moments::idle_moment;
use crate::support::{Subject, assert_invalid, keep};

fn head(dir: &Path) -> Head {
    Observer::open(dir).unwrap().snapshot().unwrap().head()
}

fn restored(place: &Place, backup: Option<u64>) -> shardroot_backup::Result<Head> {
    let (dir, target) = (tempfile::tempdir().unwrap(), Target { backup, ..Target::default() });
    restore(place, target, dir.path(), &Work::default()).map(|it| it.head)
}

fn branch(subject: &Subject) -> Place {
    Place::open(subject.path("place/fork-1").to_str().unwrap()).unwrap()
}

/// A clone has made backup 2, and then the original has tried. The two take turns in `store`, which
/// has the original now. Their states are in `clone` and `original`.
fn forked(later_keys: &[&'static str]) -> (Subject, Place) {
    let (subject, place) = scene();
    let [dir, clone, original] = ["store", "clone", "original"].map(|name| subject.path(name));
    copy(&dir, &original);
    later_keys.iter().for_each(|key| put(&original, key));
    put(&dir, "test");
    back_up(&dir, &place, false).unwrap();
    copy(&dir, &clone);
    roll_back(&dir, &original);
    assert_invalid(back_up(&dir, &place, false), "--take-over");
    (subject, place)
}

#[test]
fn a_restore_never_chooses_between_forks_and_can_give_either() {
    for later_keys in [&[][..], &["real"], &["real", "more"]] {
        let (subject, place) = forked(later_keys);
        assert_invalid(restored(&place, None), "have parted");
        assert_invalid(Target { seq: Some(4), ..Target::default() }.find(&place), "have parted");
        assert_invalid(Target::at(&place, SystemTime::now()), "have parted");
        assert_eq!(restored(&place, Some(2)).unwrap(), head(&subject.path("clone")));
        assert_eq!(restored(&branch(&subject), None).unwrap(), head(&subject.path("original")));
    }
}

#[test]
fn a_fork_stands_while_both_copies_go_on_backing_up() {
    let (subject, place) = forked(&["real"]);
    let dir = subject.path("store");
    put(&dir, "more");
    assert_invalid(back_up(&dir, &place, false), "fork-1");
    assert_eq!(restored(&branch(&subject), None).unwrap(), head(&dir));
    roll_back(&dir, &subject.path("clone"));
    put(&dir, "test 2");
    assert_eq!(back_up(&dir, &place, false).unwrap().number, 3);
    assert_invalid(restored(&place, None), "have parted");
    assert_invalid(prune(&place, keep(1), false), "have parted");
    assert_eq!(list(&place).unwrap().len(), 3);
}

#[test]
fn either_copy_settles_a_fork_and_the_branch_is_pruned_with_the_backups_before() {
    for winner in ["original", "clone"] {
        let (subject, place) = forked(&["real"]);
        let dir = subject.path("store");
        roll_back(&dir, &subject.path(winner));
        put(&dir, "settled");
        back_up(&dir, &place, true).unwrap();
        assert_eq!(restored(&place, None).unwrap(), head(&dir));
        for (kept, left) in [(3, 1), (2, 0)] {
            prune(&place, keep(kept), false).unwrap();
            assert_eq!(list(&branch(&subject)).unwrap().len(), left);
            put(&dir, "later");
            back_up(&dir, &place, false).unwrap();
        }
    }
}

#[test]
fn the_original_of_a_clone_that_founded_a_partition_forks_the_place() {
    let (subject, place) = scene();
    let [original, peer] = ["store", "peer"].map(|name| subject.path(name));
    copy(&original, &peer);
    put(&peer, "test");
    // A perfect clone gives its partition the very origin that its original would.
    seat_from(&peer, 7, &original);
    back_up(&peer, &place, false).unwrap();
    put(&original, "real");
    assert_invalid(back_up(&original, &place, false), "--take-over");
    assert_invalid(restored(&place, None), "have parted");
    assert_eq!(restored(&branch(&subject), None).unwrap(), head(&original));
}

#[test]
fn a_fork_shows_with_neither_history_nor_the_last_backup_s_image() {
    let (subject, place) = scene();
    let [dir, old] = ["store", "old"].map(|name| subject.path(name));
    copy(&dir, &old);
    put(&dir, "test");
    back_up(&dir, &place, false).unwrap();
    std::fs::remove_dir_all(subject.path("place/packs")).unwrap();
    roll_back(&dir, &old);
    ["real", "more"].into_iter().for_each(|key| put(&dir, key));
    end_history(&dir);
    assert_invalid(back_up(&dir, &place, false), "other commits up to seq 4");
}

#[test]
fn a_time_gives_no_root_of_a_copy_that_was_rejected() {
    for (is_found, is_lost) in [(true, false), (false, false), (true, true)] {
        let (subject, place) = scene();
        let [dir, original, revived] = ["store", "original", "revived"].map(|it| subject.path(it));
        let together = idle_moment();
        copy(&dir, &original);
        put(&original, "real");
        let clone_idle = idle_moment();
        put(&dir, "test");
        let both_written = idle_moment();
        back_up(&dir, &place, false).unwrap();
        roll_back(&dir, &original);
        if is_found {
            assert_invalid(back_up(&dir, &place, false), "--take-over");
        }
        if is_lost {
            restore(&branch(&subject), Target::default(), &revived, &Work::default()).unwrap();
        }
        back_up(if is_lost { &revived } else { &dir }, &place, true).unwrap();

        assert_invalid(Target::at(&place, both_written), "--backup 2 --seq 4");
        assert_invalid(Target::at(&place, clone_idle), "took the place over");
        let by_seq = Target { seq: Some(4), backup: None }.find(&place).unwrap().unwrap();
        assert_eq!(by_seq.head, head(&original));
        if !is_lost {
            assert_eq!(Target::at(&place, together).unwrap().seq, Some(3));
        }
    }
}

#[test]
fn a_line_in_between_does_not_hide_that_a_copy_was_rejected() {
    let (subject, place) = scene();
    let [clone, original, between] = ["store", "original", "between"].map(|it| subject.path(it));
    copy(&clone, &original);
    put(&clone, "test");
    let time = idle_moment();
    back_up(&clone, &place, false).unwrap();
    restore(&place, Target::default(), &between, &Work::default()).unwrap();
    back_up(&between, &place, true).unwrap();
    back_up(&original, &place, true).unwrap();
    assert_invalid(Target::at(&place, time), "took the place over with backup 4");
}

/// A sound store that has not the commits since its last backup, and has been opened so many `times` since.
fn reopened(times: usize) -> (Subject, Place) {
    let (subject, place) = scene();
    (0..times).for_each(|_| put(&subject.path("store"), "k"));
    end_history(&subject.path("store"));
    (subject, place)
}

/// Has the store in `dir` forget its first line, as 65,536 more opens would.
fn forget_a_line(dir: &Path) {
    let files = Arc::new(Files::new(Env::os(dir).disk, 8));
    let mut manifest = Layout::open(&files).unwrap().manifest;
    let (origin, lines): (Option<Head>, Vec<(u64, u64)>) =
        unseal(&seal(&manifest.overview.lines)).unwrap();
    manifest.overview.lines = unseal(&seal(&(origin, &lines[1..]))).unwrap();
    manifest.overview.landmarks = unseal(&seal(&(4u64, vec![[0u8; 8]; 1 << 16]))).unwrap();
    manifest.generation += 1;
    manifest.publish_alone(&files).unwrap();
}

#[test]
fn a_store_that_cannot_show_its_descent_is_not_said_to_have_parted() {
    let (subject, place) = reopened(1);
    let dir = subject.path("store");
    forget_a_line(&dir);
    assert_invalid(back_up(&dir, &place, false), "no longer reaches");
    assert_invalid(restored(&place, None), "it is not known whether");
    assert_eq!(restored(&branch(&subject), None).unwrap(), head(&dir));
    back_up(&dir, &place, true).unwrap();
    assert_eq!(restored(&place, None).unwrap(), head(&dir));
}

#[test]
fn a_sound_store_goes_on_in_its_place_after_a_purge_and_a_thousand_restarts() {
    let (subject, place) = reopened(1025);
    // It reports a gap at best.
    back_up(&subject.path("store"), &place, false).unwrap_err();
    assert_eq!(restored(&place, None).unwrap(), head(&subject.path("store")));
}

/// A backup of an earlier release has no line either.
#[test]
#[should_panic(expected = "it is not known whether")]
fn a_sound_store_goes_on_in_its_place_whatever_it_has_forgotten() {
    let (subject, place) = reopened(1);
    forget_a_line(&subject.path("store"));
    // It reports a gap at best.
    back_up(&subject.path("store"), &place, false).unwrap_err();
    assert_eq!(restored(&place, None).unwrap(), head(&subject.path("store")));
}

#[test]
fn a_time_gives_no_rejected_root_though_the_take_over_came_later_in_its_line() {
    let (subject, place) = forked(&["real"]);
    let (revived, forked_at) = (subject.path("revived"), idle_moment());
    roll_back(&subject.path("store"), &subject.path("clone"));
    back_up(&subject.path("store"), &place, false).unwrap();
    restore(&branch(&subject), Target::default(), &revived, &Work::default()).unwrap();
    back_up(&revived, &place, true).unwrap();
    // As if that was killed before it could note so, or was a recreated partition's first.
    std::fs::remove_file(subject.path("place/leases/settled-1-3")).unwrap();
    put(&revived, "later");
    back_up(&revived, &place, true).unwrap();
    assert_invalid(Target::at(&place, forked_at), "took the place over");
}

#[test]
fn a_seq_is_not_taken_from_an_earlier_epoch_while_the_newest_record_is_missing() {
    let (subject, place) = scene();
    let [dir, revived] = ["store", "revived"].map(|it| subject.path(it));
    restore(&place, Target::default(), &revived, &Work::default()).unwrap();
    for (dir, key, takes_over) in [(&dir, "dropped", false), (&revived, "kept", true)] {
        put(dir, key);
        back_up(dir, &place, takes_over).unwrap();
    }
    std::fs::remove_file(subject.path("place/backups/0000000003.backup")).unwrap();
    let found = Target { seq: Some(4), backup: None }.find(&place);
    assert!(matches!(found, Err(shardroot_backup::Error::Damaged { .. })));
}
