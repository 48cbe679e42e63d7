//! A log that is emptied in place under a running store, as a log rotation would do it.

use shardroot_sim::{CARRY_LIMITS, Rig};
use shardroot_store::Commit;
use shardroot_store::format::{Dir, Name};

use crate::{Context, put_in, roomy_options};

#[test]
fn nothing_is_saved_into_a_log_that_was_emptied() {
    for (carry_limit, dir) in
        CARRY_LIMITS.into_iter().flat_map(|it| [(it, Dir::Commits), (it, Dir::Logs)])
    {
        for moment in ["after a commit", "after a checkpoint", "after a restart"] {
            let _context = Context(format!("carry limit {carry_limit}, {dir:?}, {moment}"));
            let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
            rig.store().commit(put_in([1])).unwrap();
            match moment {
                "after a checkpoint" => rig.store().checkpoint().unwrap(),
                "after a restart" => rig.close().and_then(|()| rig.open()).unwrap(),
                _ => {}
            }
            for name in rig.disk().names().into_iter().filter(|name| name.dir() == dir) {
                rig.disk().truncate(name.path(), 0);
            }
            for _ in 0..3 {
                rig.store().commit(put_in([1])).unwrap_err();
            }
            let why = rig.store().check_directory().unwrap_err().to_string();
            assert!(why.contains("was shortened"), "{why}");
        }
    }
}

fn first_in(rig: &Rig, dir: Dir) -> Name {
    rig.disk().names().into_iter().find(|name| name.dir() == dir).unwrap()
}

#[test]
fn a_log_that_the_open_found_short_takes_no_commit_and_can_be_put_back() {
    for (carry_limit, is_missing) in
        CARRY_LIMITS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let _context = Context(format!("carry limit {carry_limit}, missing: {is_missing}"));
        let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
        rig.commit(put_in([1])).unwrap().unwrap();
        rig.close().unwrap();
        let log = first_in(&rig, Dir::Logs).path();
        let whole = rig.disk().read(&log).unwrap();
        if is_missing {
            rig.disk().remove(&log)
        } else {
            rig.disk().truncate(&log, 5)
        }

        rig.open().unwrap();
        assert_eq!(rig.store().damage().len(), 1);
        rig.commit(put_in([1, 2])).unwrap().unwrap();
        rig.close().unwrap();
        rig.disk().write(&log, &whole);
        rig.recover();
    }
}

#[test]
fn a_log_is_watched_though_a_table_of_its_shard_is_missing() {
    let mut rig = Rig::opened(1, roomy_options(6, 0));
    rig.store().commit(put_in([1])).unwrap();
    rig.store().compact(None).unwrap();
    rig.store().commit(put_in([1])).unwrap();
    rig.close().unwrap();
    rig.disk().remove(first_in(&rig, Dir::Tables).path());
    rig.open().unwrap();
    let log = rig.disk().names().into_iter().rfind(|name| name.dir() == Dir::Logs).unwrap();
    rig.disk().truncate(log.path(), 0);
    rig.store().commit(put_in([1])).unwrap_err();
}

/// A killed store whose one log has an uncarried part, and then a carried one.
fn killed_with_a_mixed_log() -> Rig {
    let mut rig = Rig::opened(1, roomy_options(6, 200));
    rig.commit(Commit::new().put(1, "large", "x".repeat(1000))).unwrap().unwrap();
    rig.commit(put_in([1])).unwrap().unwrap();
    rig.kill();
    rig
}

#[test]
fn a_log_that_lacks_an_uncarried_part_is_found_short_by_each_open_until_it_is_put_back() {
    // The copy that is put back need not have the carried part.
    for lacks in [0, 5] {
        let mut rig = killed_with_a_mixed_log();
        let log = first_in(&rig, Dir::Logs).path();
        let whole = rig.disk().read(&log).unwrap();
        rig.disk().remove(&log);
        for _ in 0..2 {
            rig.open().unwrap();
            assert_eq!(rig.store().damage().len(), 1);
            rig.commit(put_in([1, 2])).unwrap().unwrap();
            rig.close().unwrap();
        }
        rig.disk().write(&log, &whole[..whole.len() - lacks]);
        rig.recover();
    }
}

#[test]
fn an_uncarried_part_from_before_a_crash_is_missed_at_the_next_append() {
    let mut rig = killed_with_a_mixed_log();
    rig.open().unwrap();
    rig.disk().truncate(first_in(&rig, Dir::Logs).path(), 5);
    rig.store().commit(put_in([1])).unwrap_err();
}

#[test]
fn a_checkpoint_keeps_the_copies_of_a_log_that_was_shortened_after_its_last_append() {
    let mut rig = Rig::opened(1, roomy_options(6, 1 << 20));
    (0..3).for_each(|_| _ = rig.commit(put_in([1])).unwrap().unwrap());
    rig.disk().truncate(first_in(&rig, Dir::Logs).path(), 5);
    let why = rig.store().checkpoint().unwrap_err().to_string();
    assert!(why.contains("was shortened"), "{why}");
    drop(rig.close());
    rig.recover();
}
