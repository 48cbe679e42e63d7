//! The feed's dates, and the search by them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use shardroot_sim::{CallKind, Fault};
use shardroot_store::format::Name;
use shardroot_store::observer::{Cursor, Observer};
use shardroot_store::{Commit, Error, Options, Seq, Store};

use super::node::{MINUTE, Node, YEAR};
use super::roomy_options;

const SECOND: i64 = 1_000_000;

fn with_history() -> Node {
    Node::new(Options { history: Some(1 << 30), ..roomy_options(1, 0) })
}

/// The answer, or the two starts that its refusal offers, each of which must open a feed.
fn search(observer: &Observer, date: u64) -> Result<Seq, [Seq; 2]> {
    observer.seq_at(date).map_err(|error| {
        let Error::Invalid(why) = error else { panic!("{error}") };
        let mut starts = why.split("--from ").skip(1).filter_map(|rest| rest.split(' ').next());
        std::array::from_fn(|_| {
            let cursor: Cursor = starts.next().unwrap().parse().unwrap();
            observer.feed(cursor, &[]).unwrap().cursor().seq
        })
    })
}

impl Node {
    /// Sets the clock by `jump`, and then commits every three seconds.
    fn commit_after_jump(&self, jump: i64, commits: u32) {
        self.machine.jump_wall_clock(jump);
        for _ in 0..commits {
            self.store.commit(Commit::new().put(0, "key", "value")).unwrap();
            self.world.run_for(MINUTE / 20);
        }
    }

    fn dates(&self) -> Vec<u64> {
        let changes = self.observer().feed(Cursor::after(0), &[]).unwrap().next(usize::MAX);
        changes.unwrap().iter().map(|change| change.wall_micros).collect()
    }

    fn check_last_date_is_the_clocks(&self) {
        let age = self.machine.wall_micros() as i64 - self.dates().pop().unwrap() as i64;
        assert!((3 * SECOND..4 * SECOND).contains(&age), "it is dated {age} µs ago");
    }

    /// A search gives the last commit dated up to then, and that skips no commit dated later.
    fn check_searches(&self) {
        let (dates, observer) = (self.dates(), self.observer());
        assert!(dates.is_sorted(), "dates go back: {dates:?}");
        for date in dates.iter().flat_map(|&date| [date - 1, date]) {
            let stated = dates.partition_point(|&it| it <= date) as Seq;
            assert_eq!(observer.seq_at(date).unwrap(), stated);
        }
    }
}

#[test]
fn dates_wait_for_a_clock_that_went_back_a_little_also_through_a_restart() {
    for restarts in [false, true] {
        let mut node = with_history();
        for (jump, commits) in [(0, 3), (60, 3), (-60, 9), (0, 2), (60, 10), (-60, 3), (-7, 30)] {
            node.commit_after_jump(jump * SECOND, commits);
            if restarts {
                node.store.close().unwrap();
                node.reopen();
            }
        }
        node.check_searches();
        node.check_last_date_is_the_clocks();
    }
}

#[test]
fn a_kept_date_outlasts_the_history_that_had_it() {
    let mut node = with_history();
    for (jump, commits) in [(0, 2), (100, 1), (-100, 5)] {
        node.commit_after_jump(jump * SECOND, commits);
    }
    let kept = node.dates().pop().unwrap();
    node.store.purge(None).unwrap();
    node.store.close().unwrap();
    node.reopen();
    node.commit_after_jump(0, 1);
    let observer = node.observer();
    let changes = observer.feed(Cursor::after(8), &[]).unwrap().next(usize::MAX).unwrap();
    assert_eq!(changes[0].wall_micros, kept);
    let purged = observer.seq_at(kept - 1);
    assert!(matches!(purged, Err(Error::TooOld { oldest: 8 })), "{purged:?}");
    assert_eq!(observer.seq_at(kept).unwrap(), 9);
}

#[test]
fn a_kept_date_outlasts_an_open_that_can_read_its_record_only_once() {
    let options = Options { history: Some(1 << 30), ..roomy_options(1, 0) };
    let mut node = Node::new(options.clone());
    node.commit_after_jump(0, 2);
    for jump in [100, -100] {
        node.machine.jump_wall_clock(jump * SECOND);
        node.store.commit(Commit::new().put(0, "key", "value")).unwrap();
    }
    node.process.kill();
    node.process = node.machine.process();
    // Recovery has read the log by the time that the watermark is locked.
    let has_recovered = AtomicBool::new(false);
    node.process.set_hook(move |call| match (call.kind, call.name()) {
        (CallKind::Lock, Some(Name::Watermark)) => {
            has_recovered.store(true, Ordering::Relaxed);
            Fault::None
        }
        (CallKind::Read, Some(Name::Segment { .. })) if has_recovered.load(Ordering::Relaxed) => {
            Fault::Fail
        }
        _ => Fault::None,
    });
    node.store = Store::open_in(node.process.env(), options).unwrap();
    node.process.clear_hook();
    node.commit_after_jump(0, 1);
    node.check_searches();
}

#[test]
fn dates_wait_for_a_clock_that_is_far_behind() {
    for error in [3600 * SECOND, YEAR] {
        let node = with_history();
        for (jump, commits) in [(0, 30), (-error, 20), (error, 3)] {
            node.commit_after_jump(jump, commits);
        }
        node.check_searches();
    }
}

#[test]
fn a_search_by_date_skips_no_commit_after_the_clock_went_back_an_hour() {
    let node = with_history();
    for (jump, commits) in [(0, 2), (3600, 2), (-3600, 20)] {
        node.machine.jump_wall_clock(jump * SECOND);
        for _ in 0..commits {
            node.store.commit(Commit::new().put(0, "key", "value")).unwrap();
        }
    }
    node.world.run_for(5 * MINUTE);
    assert_eq!(search(&node.observer(), node.machine.wall_micros()), Err([2, 24]));
}

#[test]
fn dates_that_were_far_ahead_are_given_up_and_only_times_that_they_overlap_are_refused() {
    for restarts in [false, true] {
        let mut node = with_history();
        let older = node.observer();
        let hour = 3600 * SECOND;
        for (jump, commits) in
            [(0, 5), (hour, 3), (-hour, 12), (2 * hour, 4), (YEAR, 3), (-YEAR, 20)]
        {
            node.commit_after_jump(jump, commits);
            if restarts {
                node.store.close().unwrap();
                node.reopen();
            }
        }
        node.check_last_date_is_the_clocks();
        let (dates, mut refused) = (node.dates(), 0);
        for date in dates.iter().flat_map(|&date| [date - 1, date]) {
            let first = dates.iter().take_while(|&&it| it <= date).count() as Seq;
            let last = dates.iter().rposition(|&it| it <= date).map_or(0, |at| at as Seq + 1);
            let expected = if first == last { Ok(last) } else { Err([first, last]) };
            assert_eq!([&older, &node.observer()].map(|it| search(it, date)), [expected; 2]);
            refused += usize::from(expected.is_err());
        }
        assert!((20..2 * dates.len() - 15).contains(&refused), "{refused} were refused");
    }
}

#[test]
fn a_search_is_answered_again_once_the_wrong_dates_have_left_history() {
    let node = with_history();
    for (jump, commits) in [(0, 12), (YEAR, 3), (-YEAR, 12)] {
        node.commit_after_jump(jump, commits);
    }
    assert_eq!(search(&node.observer(), node.machine.wall_micros()), Err([12, 27]));
    node.store.purge(None).unwrap();
    node.commit_after_jump(0, 2);
    assert_eq!(search(&node.observer(), node.machine.wall_micros()), Ok(29));
}

#[test]
fn a_search_for_now_works_whenever_history_expires_under_it() {
    for purge_at in 0.. {
        let node = Arc::new(with_history());
        node.commit_after_jump(0, 20);
        let process = node.machine.process();
        let observer = Observer::open_in(process.env(), Default::default()).unwrap();
        let (weak, at) = (Arc::downgrade(&node), process.calls() + purge_at);
        process.set_hook(move |call| {
            if call.number == at {
                weak.upgrade().unwrap().store.purge(None).unwrap();
            }
            Fault::None
        });
        assert_eq!(observer.seq_at(node.machine.wall_micros()).unwrap(), 20, "call {purge_at}");
        if process.calls() <= at {
            break;
        }
    }
}

#[test]
fn a_search_finds_the_start_of_history_after_a_purge_and_a_checkpoint() {
    let node = with_history();
    node.commit_after_jump(0, 3);
    let between = node.machine.wall_micros();
    node.store.purge(None).unwrap();
    node.world.run_for(MINUTE);
    node.commit_after_jump(0, 2);
    assert_eq!(node.observer().history_start().unwrap(), 3);
    assert_eq!(node.observer().seq_at(between).unwrap(), 3);
    assert!(node.observer().seq_at(between - 4 * SECOND as u64).is_err());
}
