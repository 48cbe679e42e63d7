//! A log that is emptied in place under a running store, as a log rotation would do it.

use shardroot_sim::{CARRY_LIMITS, Rig};
use shardroot_store::format::Dir;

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
