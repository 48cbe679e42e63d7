//! A clock that was wrong for a while costs no backup, and no commit of a restore.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use shardroot_backup::{
    Error, Keep, Latest, Place, Scope, Skew, Target, Work, backup, backup_latest, prune, restore,
};
use shardroot_store::env::{Clock, Env};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Identity, Options, Store};

use crate::lines::{self, copy, end_history, roll_back};
use crate::support::{Subject, assert_invalid, keep};

const DAY: u64 = 86_400_000_000;

/// The machine's clock with another date, and with time that a test has let pass.
struct Shifted {
    real: Arc<dyn Clock>,
    days_off: i64,
    passed: Arc<AtomicU64>,
}

impl Clock for Shifted {
    fn monotonic(&self) -> Duration {
        self.real.monotonic() + Duration::from_micros(self.passed.load(Ordering::SeqCst))
    }

    fn wall_micros(&self) -> u64 {
        let now = self.real.wall_micros() + self.passed.load(Ordering::SeqCst);
        now.strict_add_signed(self.days_off * DAY as i64)
    }
}

fn shifted(env: Env, days_off: i64, passed: &Arc<AtomicU64>) -> Env {
    let clock = Shifted { real: env.clock.clone(), days_off, passed: passed.clone() };
    Env { clock: Arc::new(clock), ..env }
}

fn back_up(env: Env, place: &Place) {
    let snapshot = Observer::open_in(env, Default::default()).unwrap().snapshot().unwrap();
    backup(snapshot, place, Scope::default(), &Work::default()).unwrap();
}

/// Commits, and backs that up on a clock that is off.
fn back_up_off_by(subject: &mut Subject, place: &Place, days: i64) {
    subject.work(3);
    subject.snapshot();
    back_up(shifted(Env::os(subject.path("store")), days, &Arc::default()), place);
}

fn within(days: u64) -> Keep {
    Keep { within: Some(Duration::from_micros(days * DAY)), ..keep(1) }
}

#[test]
fn backups_that_only_look_old_are_kept() {
    // The last is also what a prune sees when its own clock is ahead.
    for errors in [[0, 0, -365, 0], [0, 0, 0, -365], [-365; 4]] {
        let mut subject = Subject::new(1, 2);
        let place = subject.folder();
        errors.into_iter().for_each(|days| back_up_off_by(&mut subject, &place, days));
        assert_eq!(prune(&place, within(7), false).unwrap().kept, [1, 2, 3, 4]);
    }
}

#[test]
fn backups_grow_old_though_the_store_takes_no_more_commits() {
    let temp = tempfile::tempdir().unwrap();
    let place = Place::create(temp.path().join("place").to_str().unwrap()).unwrap();
    let env = shifted(Env::os(temp.path().join("store")), -8, &Arc::default());
    let store = Store::open_in(env.clone(), Options::creating()).unwrap();
    for _ in 0..3 {
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        store.commit(Commit::new()).unwrap();
        back_up(env.clone(), &place);
    }
    store.close().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    back_up(env, &place);
    assert_eq!(prune(&place, within(7), false).unwrap().kept, [1, 2, 3]);
    let keep = Keep { within: Some(Duration::from_secs(2)), ..keep(1) };
    assert_eq!(prune(&place, keep, false).unwrap().kept, [3]);
}

#[test]
fn backups_that_are_old_go() {
    let (temp, passed) = (tempfile::tempdir().unwrap(), Arc::default());
    let place = Place::create(temp.path().join("place").to_str().unwrap()).unwrap();
    let env = shifted(Env::os(temp.path().join("store")), -8, &passed);
    // One a day for eight days, the last of them yesterday. A pause between two runs would count
    // only for as long as it really lasted.
    for day in 0..8 {
        let store = Store::open_in(env.clone(), Options::creating()).unwrap();
        passed.store(day * DAY, Ordering::SeqCst);
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        store.close().unwrap();
        back_up(env.clone(), &place);
    }
    let keep = Keep { within: Some(Duration::from_micros(5 * DAY / 2)), ..keep(1) };
    assert_eq!(prune(&place, keep, false).unwrap().kept, [5, 6, 7, 8]);
}

#[test]
fn a_backup_that_is_dated_ahead_does_not_answer_for_later_times() {
    let mut subject = Subject::new(2, 2);
    let place = subject.folder();
    back_up_off_by(&mut subject, &place, 365);
    subject.work(3);
    let time = SystemTime::now();
    assert_invalid(Target::at(&place, time), "make a new backup first");
    std::thread::sleep(Duration::from_millis(1100));
    back_up_off_by(&mut subject, &place, 0);
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(6));
}

#[test]
fn a_restore_to_an_old_root_does_not_make_the_backups_before_it_old() {
    let (temp, passed) = (tempfile::tempdir().unwrap(), Arc::default());
    let place = Place::create(temp.path().join("place").to_str().unwrap()).unwrap();
    // Every date is a year early, which is what a prune sees when its clock is ahead.
    let [first, second] =
        ["first", "second"].map(|name| shifted(Env::os(temp.path().join(name)), -365, &passed));
    let commit = |env: &Env| {
        let store = Store::open_in(env.clone(), Options::creating()).unwrap();
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        store.close().unwrap();
    };
    for _ in 0..2 {
        commit(&first);
        back_up(first.clone(), &place);
    }
    let old = Target { backup: Some(1), seq: None };
    restore(&place, old, &temp.path().join("second"), &Work::default()).unwrap();
    let store = Store::open_in(second.clone(), Options::default()).unwrap();
    passed.fetch_add(30 * DAY, Ordering::SeqCst);
    let snapshot = Observer::open_in(second.clone(), Default::default()).unwrap().snapshot();
    let take_over = Scope { take_over: true, ..Scope::default() };
    backup(snapshot.unwrap(), &place, take_over, &Work::default()).unwrap();
    store.commit(Commit::new().put(0, "k", "v")).unwrap();
    store.close().unwrap();
    back_up(second, &place);
    assert_eq!(prune(&place, within(7), false).unwrap().kept, [1, 2, 3, 4]);
}

#[test]
fn the_packs_of_a_full_backup_that_was_killed_go_after_a_day() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    back_up_off_by(&mut subject, &place, 0);
    subject.try_backup(&place, Scope { full: true, ..Scope::default() }).unwrap();
    std::fs::remove_file(subject.path("place/backups/0000000002.backup")).unwrap();
    for (days, entries) in [(0, 2), (0, 2), (2, 1)] {
        back_up_off_by(&mut subject, &place, days);
        prune(&place, keep(1), false).unwrap();
        assert_eq!(shardroot_backup::list(&place).unwrap().len(), entries);
    }
    subject.try_restore(&place, None).unwrap();
}

#[test]
fn an_empty_first_backup_that_is_dated_ahead_hides_no_later_time() {
    let mut subject = Subject::new(1, 2);
    let place = subject.folder();
    subject.snapshot();
    back_up(shifted(Env::os(subject.path("store")), 1, &Arc::default()), &place);
    subject.work(3);
    let time = SystemTime::now();
    // An observer may lag by a second, so only a backup after that covers the time.
    std::thread::sleep(Duration::from_millis(1100));
    back_up_off_by(&mut subject, &place, 0);
    assert_eq!(Target::at(&place, time).unwrap().seq, Some(3));
}

/// A directory is rolled back by a few seconds, and goes on for so long that its dates lose them.
/// An early try has its `seq`, and what its refusal must say.
fn expect_refusal_long_after_a_rollback(early_try: Option<(u64, &str)>, has_identities: bool) {
    let ((subject, place), passed) = (lines::scene(), Arc::<AtomicU64>::default());
    let [real, old] = ["store", "old"].map(|name| subject.path(name));
    let go_on = |commits| {
        let store = Store::open_in(shifted(Env::os(&real), 0, &passed), Options::default());
        let store = store.unwrap();
        let (name, since) = (format!("{passed:?}"), Some(store.head().seq));
        for number in 0..commits {
            let now = passed.fetch_add(2_000_000, Ordering::SeqCst);
            let id =
                Identity { since, settled_below: number, ..Identity::new(name.clone(), number) };
            let commit = Commit { id: has_identities.then_some(id), ..Commit::new() };
            store.commit(commit.put(0, "k", now.to_string())).unwrap();
        }
        store.close().unwrap();
    };
    go_on(2);
    copy(&real, &old);
    go_on(1);
    lines::back_up(&real, &place, false).unwrap();
    roll_back(&real, &old);
    if let Some((seq, refusal)) = early_try {
        go_on(seq - 5);
        assert_invalid(lines::back_up(&real, &place, false), refusal);
    }
    go_on(4100);
    end_history(&real);
    assert_invalid(lines::back_up(&real, &place, false), "other commits up to seq 6");
    lines::back_up(&real, &place, true).unwrap();
    go_on(1);
    lines::back_up(&real, &place, false).unwrap();
    go_on(2);
    end_history(&real);
    assert!(matches!(lines::back_up(&real, &place, false), Err(Error::Gap { .. })));
}

#[test]
fn a_rollback_that_was_refused_once_stays_refused_when_its_dates_are_thinned() {
    expect_refusal_long_after_a_rollback(Some((8, "other commits up to seq 6")), false);
}

#[test]
fn a_rollback_that_was_refused_as_behind_stays_refused_too() {
    expect_refusal_long_after_a_rollback(
        Some((5, "at seq 6, and this directory is only at 5")),
        false,
    );
}

#[test]
fn a_rollback_is_refused_by_a_first_try_that_comes_after_its_dates_are_thinned() {
    expect_refusal_long_after_a_rollback(None, false);
}

#[test]
fn a_rollback_of_a_client_s_commit_is_refused_whenever_the_first_try_comes() {
    expect_refusal_long_after_a_rollback(None, true);
}

#[test]
fn the_uptime_of_a_clone_does_not_age_a_store_that_is_copied_or_restored_to_it() {
    let (subject, place) = lines::scene();
    let [store, copied, restored] = ["store", "copied", "restored"].map(|name| subject.path(name));
    // Both machines have one boot, and the clone has run for ten days longer.
    let [here, clone] = [0, 10 * DAY].map(|passed| Arc::new(AtomicU64::new(passed)));
    let original = Store::open_in(shifted(Env::os(&store), 0, &here), Options::default()).unwrap();
    original.commit(Commit::new().put(0, "k", "v")).unwrap();
    original.close().unwrap();
    back_up(shifted(Env::os(&store), 0, &here), &place);
    copy(&store, &copied);
    restore(&place, Target::default(), &restored, &Work::default()).unwrap();
    for dir in [copied, restored] {
        let (env, day) = (shifted(Env::os(dir), 0, &clone), Duration::from_micros(DAY));
        let observer = Observer::open_in(env.clone(), Default::default()).unwrap();
        assert!(observer.snapshot().unwrap().ages().unwrap().of(1) < day);
        assert_eq!(Store::open_in(env, Options::default()).unwrap().seq_older_than(day), 0);
    }
}

/// The copy's files have lain there since before the pause, as those of a volume that has moved.
#[test]
fn no_pause_counts_on_a_machine_that_did_not_write_the_manifest() {
    let (subject, _) = lines::scene();
    let [store, moved] = ["store", "moved"].map(|name| subject.path(name));
    let original = Store::open(&store, Options::default()).unwrap();
    let seq = original.commit(Commit::new().put(0, "k", "v")).unwrap().seq;
    original.close().unwrap();
    copy(&store, &moved);
    let age = |dir| {
        let observer = Observer::open_in(Env::os(dir), Default::default()).unwrap();
        observer.snapshot().unwrap().ages().unwrap().of(seq)
    };
    let (before, pause) = ([&store, &moved].map(age), Duration::from_millis(200));
    std::thread::sleep(2 * pause);
    assert!(age(&store) >= before[0] + pause);
    assert_eq!(age(&moved), before[1]);
}

/// Backs up on a clock that is `ahead` of the commits' by so many microseconds, and `knows` that or not.
fn back_up_as_follower(subject: &Subject, place: &Place, ahead: i64, knows: bool) {
    subject.snapshot();
    let days = ahead.div_euclid(DAY as i64);
    let rest = Arc::new(AtomicU64::new(ahead.rem_euclid(DAY as i64) as u64));
    let env = shifted(Env::os(subject.path("store")), days, &rest);
    let now = SystemTime::UNIX_EPOCH + Duration::from_micros(env.clock.wall_micros());
    let snapshot = Observer::open_in(env, Default::default()).unwrap().snapshot().unwrap();
    let latest = Latest::saved_by(snapshot, now).skewed(Skew(if knows { -ahead } else { 0 }));
    backup_latest(latest, &|| Ok(None), place, &[], Scope::default(), &Work::default()).unwrap();
}

/// Commits once, and gives a time that is over a second from that commit and from the next.
fn time_after_a_commit(subject: &mut Subject) -> SystemTime {
    subject.work(1);
    std::thread::sleep(Duration::from_millis(1100));
    let time = SystemTime::now();
    std::thread::sleep(Duration::from_millis(1100));
    time
}

#[test]
fn the_dates_of_commits_count_for_more_than_those_of_their_backups() {
    for ahead in [2_000_000, -(DAY as i64)] {
        let mut subject = Subject::new(1, 2);
        let place = subject.folder();
        subject.work(1);
        back_up_as_follower(&subject, &place, ahead, false);
        let time = time_after_a_commit(&mut subject);
        for _ in 0..3 {
            subject.work(1);
            back_up_as_follower(&subject, &place, ahead, false);
        }
        assert_eq!(Target::at(&place, time).unwrap().seq, Some(2), "{ahead}");
    }
}

#[test]
fn a_followers_last_backup_covers_the_times_before_it_by_the_leaders_clock() {
    for ahead in [2_000_000, -(DAY as i64)] {
        let mut subject = Subject::new(1, 2);
        let place = subject.folder();
        let before = time_after_a_commit(&mut subject);
        back_up_as_follower(&subject, &place, ahead, true);
        let after = time_after_a_commit(&mut subject);
        assert_eq!(Target::at(&place, before).unwrap().seq, Some(1), "{ahead}");
        assert_invalid(Target::at(&place, after), "make a new backup first");
    }
}
