//! A wrong wall clock may delay a deletion, and never hastens one.

use std::time::Duration;

use shardroot_sim::Survival;
use shardroot_store::{Commit, Error, Options, Seq};

use super::node::{MINUTE, Node, YEAR};
use super::roomy_options;

impl Node {
    /// Commits, and lets a minute pass, `count` times.
    fn commit_each_minute(&self, count: u32) {
        for _ in 0..count {
            self.store.commit(Commit::new().append(0, "m/", vec![0; 20_000])).unwrap();
            self.world.run_for(MINUTE);
        }
    }

    /// The last commit that is over so many minutes and a half old. A program that works out a
    /// date from this machine's clock must not be given a later one.
    fn older_than(&self, minutes: u32) -> Seq {
        let age = MINUTE * minutes + MINUTE / 2;
        let by_date = self.store.seq_at(self.machine.wall_micros() - age.as_micros() as u64);
        let by_age = self.store.seq_older_than(age);
        assert!(by_date <= by_age, "{by_date} by date, and {by_age} by age");
        by_age
    }

    fn history_start(&self) -> Seq {
        self.observer().history_start().unwrap()
    }
}

#[test]
fn no_setting_of_the_clock_changes_an_age() {
    // The clock's error during three stretches of commits, and then when the question is asked.
    for mask in 0..81 {
        let errors = [1, 3, 9, 27].map(|place| (mask / place % 3 - 1) * YEAR);
        let node = Node::new(roomy_options(1, 0));
        for (stretch, error) in errors.into_iter().enumerate() {
            node.machine.jump_wall_clock(error);
            match stretch {
                3 => assert_eq!([6, 3, 0].map(|age| node.older_than(age)), [0, 3, 6], "{errors:?}"),
                _ => node.commit_each_minute(2),
            }
            node.machine.jump_wall_clock(-error);
        }
    }
}

#[test]
fn one_commit_with_a_wrong_date_leaves_the_other_dates_alone() {
    for error in [-YEAR, YEAR] {
        let node = Node::new(roomy_options(1, 0));
        let start = node.machine.wall_micros();
        node.commit_each_minute(4);
        node.machine.jump_wall_clock(error);
        node.commit_each_minute(1);
        node.machine.jump_wall_clock(-error);
        node.commit_each_minute(4);
        let at = |seconds: i64| node.store.seq_at(start.saturating_add_signed(seconds * 1_000_000));
        assert_eq!([-30 * 86_400, 90, 450].map(at), [0, 2, 8], "off by {error}");
    }
}

#[test]
fn a_pause_counts_only_if_the_machine_stayed_up() {
    let mut node = Node::new(roomy_options(1, 0));
    node.commit_each_minute(2);
    node.store.close().unwrap();
    node.world.run_for(10 * MINUTE);
    node.reopen();
    assert_eq!([12, 11, 10].map(|age| node.older_than(age)), [0, 1, 2]);

    // It comes back with the wrong year, and its monotonic clock passes the saved reading.
    node.store.commit(Commit::new().put(0, "last", "")).unwrap();
    node.store.close().unwrap();
    node.machine.power_loss(Survival::Nothing);
    node.machine.jump_wall_clock(YEAR);
    node.world.run_for(60 * MINUTE);
    node.reopen();
    assert_eq!([12, 11, 0].map(|age| node.older_than(age)), [0, 1, 2]);
    node.world.run_for(MINUTE);
    assert_eq!([12, 0].map(|age| node.older_than(age)), [1, 3]);
}

#[test]
fn history_lasts_its_hour_whatever_the_clock_says() {
    for (at_commit, later) in [(0, YEAR), (-YEAR, 0), (YEAR, 0)] {
        let options =
            Options { history: None, segment_bytes: 16 << 10, ..roomy_options(1, 1 << 20) };
        let node = Node::new(options);
        node.machine.jump_wall_clock(at_commit);
        node.commit_each_minute(5);
        node.machine.jump_wall_clock(later - at_commit);
        node.commit_each_minute(5);
        assert_eq!(node.history_start(), 0);
        node.world.run_for(55 * MINUTE - MINUTE / 2);
        assert!((3..=5).contains(&node.history_start()), "{}", node.history_start());
    }
}

#[test]
fn a_date_from_a_clock_that_is_ahead_reaches_no_young_commit() {
    let node = Node::new(roomy_options(4, 0));
    node.commit_each_minute(10);
    let age = 5 * MINUTE + MINUTE / 2;
    let date = node.machine.wall_micros() - age.as_micros() as u64;
    let right = node.store.seq_at(date);
    assert!((1..9).contains(&right));
    for ahead in [0, 4 * MINUTE.as_micros() as u64, YEAR as u64] {
        assert_eq!(node.store.seq_at_remote(date + ahead, Some(age)).unwrap(), right);
        let bare = node.store.seq_at_remote(date + ahead, None);
        assert!(matches!(bare, Err(Error::Invalid(_))), "a date with no age gave {bare:?}");
    }
    assert_eq!(node.store.seq_at_remote(date, Some(Duration::ZERO)).unwrap(), right);
}

#[test]
fn a_commit_under_a_clock_that_is_briefly_behind_does_not_count_as_made_earlier() {
    let node = Node::new(roomy_options(1, 0));
    let commit_and_wait = || {
        let seq = node.store.commit(Commit::new().put(0, "key", "value")).unwrap().seq;
        node.world.run_for(MINUTE / 6);
        seq
    };
    let good = commit_and_wait();
    let moment = node.machine.wall_micros() - 6_000_000;
    node.machine.jump_wall_clock(-60_000_000);
    commit_and_wait();
    node.machine.jump_wall_clock(60_000_000);
    (0..2).for_each(|_| _ = commit_and_wait());
    // This is what a restore goes by.
    assert_eq!(node.observer().snapshot().unwrap().catalog().seq_at(moment), good);
}

#[test]
fn history_ends_soon_after_a_short_age_under_any_steady_load() {
    const AGE: u64 = 40;
    // With the large values, segments fill and checkpoints are forced.
    for (each_second, value_bytes) in [(1, 10), (20, 10), (20, 2_000)] {
        let node = Node::new(Options {
            history: Some(1 << 30),
            history_age: Some(Duration::from_secs(AGE)),
            idle_checkpoint: Options::default().idle_checkpoint,
            checkpoint_bytes: if value_bytes > 10 { 128 << 10 } else { 64 << 20 },
            segment_bytes: 256 << 10,
            ..roomy_options(8, 1 << 20)
        });
        let observer = node.observer();
        for second in 1..=4 * AGE {
            for _ in 0..each_second {
                let shard = node.store.head().seq as u32 % 8;
                node.store.commit(Commit::new().put(shard, "key", vec![0; value_bytes])).unwrap();
                node.world.run_for(Duration::from_secs(1) / each_second as u32);
            }
            let kept = (node.store.head().seq - observer.history_start().unwrap()) / each_second;
            // Ages are noted, and history is looked at, once a second: to end a segment, and to drop it.
            let allowed = second.min(AGE * 9 / 10)..=AGE + AGE / 4 + 4;
            assert!(allowed.contains(&kept), "{kept} s at {each_second} of {value_bytes} bytes");
        }
    }
}
