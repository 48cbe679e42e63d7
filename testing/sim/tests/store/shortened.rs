//! A log that is emptied in place under a running store, as a log rotation would do it.

use shardroot_sim::{CARRY_LIMITS, Rig};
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
