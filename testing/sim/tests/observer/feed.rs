//! The change feed.

use shardroot_sim::{CARRY_LIMITS, CallKind, Model, Verdict};
use shardroot_store::format::Name;
use shardroot_store::observer::{Change, Cursor, Feed, Origin, Stale};
use shardroot_store::{Commit, Error, Op, Options, appended_key};

use crate::stage::{SECOND, SHARDS, Stage, fresh, keeping_history, tiny};

fn drain(feed: &mut Feed, max_bytes: usize) -> Vec<Change> {
    let next = || Some(feed.next(max_bytes).unwrap()).filter(|changes| !changes.is_empty());
    std::iter::from_fn(next).flatten().collect()
}

/// A store whose history has batches of many commits, and whose logs have since become tables.
fn with_history(carry_limit: u64) -> Stage {
    let mut stage = Stage::new(1, keeping_history(carry_limit));
    for _ in 0..3 {
        stage.burst(40);
        stage.churn();
    }
    stage.burst(20);
    stage.drain();
    stage
}

#[test]
fn replaying_the_feed_gives_the_stores_root() {
    for carry_limit in CARRY_LIMITS {
        let stage = with_history(carry_limit);
        let mut model = Model::new(SHARDS);
        let mut feed = stage.seat().observer.feed(Cursor::after(0), &[]).unwrap();
        for Change { seq, ops, .. } in drain(&mut feed, 1 << 20) {
            assert_eq!(model.apply(&Commit { ops, ..Commit::new() }), Verdict::Changed(seq));
        }
        assert_eq!(model.head(), stage.store().head());
        assert_eq!(feed.status().head, model.head());
    }
}

#[test]
fn operations_come_in_the_commits_own_order_and_as_puts() {
    let stage = Stage::new(2, keeping_history(150));
    let plain = Commit::new().put(5, "a", "1").delete(1, "b").put(5, "c", "2").put(0, "d", "3");
    let mut commit = plain.clone();
    commit.ops.push(Op::Add { shard: 1, key: "n".into(), by: 7 });
    commit.ops.push(Op::Append { shard: 0, prefix: "p/".into(), value: "m".into() });
    stage.store().commit(commit).unwrap();
    let expected = plain.put(1, "n", "7").put(0, appended_key(b"p/", 1), "m");
    let changes = drain(&mut stage.seat().observer.feed(Cursor::after(0), &[]).unwrap(), 0);
    assert_eq!(changes[0].ops, expected.ops);
}

#[test]
fn a_feed_resumes_after_any_seq_and_filters_by_shard() {
    let stage = with_history(150);
    let observer = stage.seat().observer;
    let all = drain(&mut observer.feed(Cursor::after(0), &[]).unwrap(), usize::MAX);
    for seq in 0..=all.len() {
        let mut feed = observer.feed(Cursor::after(seq as u64), &[]).unwrap();
        assert_eq!(feed.next(0).unwrap(), all[seq..all.len().min(seq + 1)]);
        let cursor: Cursor = feed.cursor().to_string().parse().unwrap();
        assert_eq!(cursor, feed.cursor());
    }

    let mut expected = all.clone();
    expected.iter_mut().for_each(|change| change.ops.retain(|op| [2, 5].contains(&op.shard())));
    expected.retain(|change| !change.ops.is_empty());
    let mut feed = observer.feed(Cursor::after(0), &[5, 2]).unwrap();
    assert_eq!(drain(&mut feed, 500), expected);
    assert_eq!(feed.cursor().seq, all.len() as u64);
    assert!(matches!(observer.feed(Cursor::after(0), &[SHARDS]), Err(Error::Invalid(_))));
}

#[test]
fn a_feed_waits_for_a_seq_ahead_and_a_snapshots_ends_at_its_root() {
    let mut stage = Stage::new(3, keeping_history(150));
    stage.save(2);
    let observer = stage.seat().observer;
    let (mut ahead, snapshot) =
        (observer.feed(Cursor::after(4), &[]).unwrap(), observer.snapshot().unwrap());
    assert_eq!(drain(&mut ahead, 0), []);
    stage.save(4);
    let seqs = |feed: &mut Feed| drain(feed, 0).iter().map(|change| change.seq).collect::<Vec<_>>();
    assert_eq!(seqs(&mut ahead), [5, 6]);
    assert_eq!(seqs(&mut snapshot.feed(Cursor::after(0), &[]).unwrap()), [1, 2]);
}

#[test]
fn a_cursor_of_another_store_or_epoch_is_refused() {
    let observer = Stage::new(4, tiny(0)).seat().observer;
    let Origin { id, epoch } = observer.info().into();
    for (origin, words) in [
        (Origin { id: id ^ 1, epoch }, "another store"),
        (Origin { id, epoch: epoch ^ 1 }, "another epoch"),
    ] {
        let error = observer.feed(Cursor::at(origin, 0), &[]).err().unwrap();
        assert!(error.to_string().contains(words), "{error}");
    }
    assert!(["", "-1", "4@", "4@ff", "4@ff.x"].iter().all(|text| text.parse::<Cursor>().is_err()));
}

/// Whatever `history_start` promises can be read, and whatever is older is `too_old`, not damage.
#[test]
fn falling_out_of_history_is_too_old() {
    for carry_limit in CARRY_LIMITS {
        let mut stage = Stage::new(5, Options { history: Some(200 << 10), ..tiny(carry_limit) });
        let observer = stage.seat().observer;
        let mut sleeper = observer.feed(Cursor::after(0), &[]).unwrap();
        for _ in 0..15 {
            stage.save(12);
            stage.world.run_for(3 * SECOND);
            let oldest = observer.history_start().unwrap();
            let kept = drain(&mut observer.feed(Cursor::after(oldest), &[]).unwrap(), 1 << 20);
            assert_eq!(oldest + kept.len() as u64, stage.latest().seq);
        }
        let oldest = observer.history_start().unwrap();
        assert!(0 < oldest && oldest < stage.latest().seq - 12);
        let newcomer = stage.seat().observer.feed(Cursor::after(oldest - 1), &[]);
        assert!(matches!(newcomer, Err(Error::TooOld { oldest: said }) if said == oldest));
        assert!(matches!(sleeper.next(usize::MAX), Err(Error::TooOld { .. })));
        assert!(matches!(observer.seq_at(1), Err(Error::TooOld { .. })));
    }
}

#[test]
fn a_date_maps_to_exactly_its_seq() {
    let stage = with_history(150);
    let observer = stage.seat().observer;
    let all = drain(&mut observer.feed(Cursor::after(0), &[]).unwrap(), usize::MAX);
    for date in all
        .iter()
        .flat_map(|change| [change.wall_micros - 1, change.wall_micros])
        .chain([0, u64::MAX])
    {
        let expected = all.iter().filter(|change| change.wall_micros <= date).count();
        assert_eq!(observer.seq_at(date).unwrap(), expected as u64);
    }
}

#[test]
fn many_feeds_read_each_batch_once() {
    let mut stage = Stage::new(6, keeping_history(0));
    let process = stage.machine.process();
    let observer =
        shardroot_store::observer::Observer::open_in(process.read_only_env(), Default::default())
            .unwrap();
    let mut feeds: Vec<Feed> =
        (0..50).map(|_| observer.feed(Cursor::after(0), &[]).unwrap()).collect();
    stage.save(10);
    assert_eq!(drain(&mut feeds[0], 1 << 20).len(), 10);
    let ((), calls) = process.trace(|| {
        feeds[1..].iter_mut().for_each(|feed| assert_eq!(drain(feed, 1 << 20).len(), 10))
    });
    assert!(
        calls
            .iter()
            .all(|call| call.name() == Some(Name::Watermark) && call.kind != CallKind::Read)
    );
}

#[test]
fn a_cursor_beyond_the_root_is_refused_once_lag_cannot_explain_it() {
    let mut stage = Stage::new(3, keeping_history(150));
    let seq = stage.save(3).seq;
    let observer = stage.seat().observer;
    let [mut early, mut wrong] =
        [1, 99].map(|ahead| observer.feed(Cursor::after(seq + ahead), &[]).unwrap());
    assert_eq!(drain(&mut wrong, 0), []);
    stage.commit(Commit::new().put(0, "k", "1"));
    stage.commit(Commit::new().put(0, "k", "2"));
    stage.world.run_for(2 * SECOND);
    assert_eq!(Vec::from_iter(drain(&mut early, 0).iter().map(|it| it.seq)), [seq + 2]);
    assert!(matches!(wrong.next(0), Err(Error::Invalid(_))));
}

#[test]
fn a_consumer_that_falls_behind_is_stale_though_the_directory_is_fresh() {
    let mut stage = Stage::new(1, keeping_history(150));
    let start = stage.save(1).seq;
    stage.world.run_for(SECOND);
    let mut feed = stage.seat().observer.feed(Cursor::after(start), &[]).unwrap();
    let head = stage.save(3);
    assert_eq!(feed.next(0).unwrap().len(), 1);
    assert_eq!(feed.staleness_at(start + 1), None);

    stage.world.run_for(2 * SECOND);
    assert_eq!(feed.next(0).unwrap().len(), 1);
    assert_eq!(feed.status(), fresh(head));
    assert_eq!(feed.staleness_at(start + 2), Some(Stale::Behind));

    assert_eq!(feed.next(0).unwrap().len(), 1);
    stage.world.run_for(2 * SECOND);
    assert_eq!(feed.staleness_at(head.seq), None);
    stage.kill();
    stage.world.run_for(2 * SECOND);
    assert_eq!(feed.staleness_at(head.seq), Some(Stale::NoNode));
}

#[test]
fn a_feed_of_a_quiet_shard_goes_through_a_long_history_in_steps() {
    let stage = Stage::new(1, Options { memory: 256 << 20, ..keeping_history(1 << 20) });
    for _ in 0..40 {
        stage.store().commit(Commit::new().put(0, "busy", vec![1; 200_000])).unwrap();
    }
    stage.store().commit(Commit::new().put(1, "quiet", "value")).unwrap();
    let observer = stage.seat().observer;
    let mut feed = observer.feed(Cursor::after(0), &[1]).unwrap();
    let mut cursors = vec![0];
    while feed.advance(1 << 20).unwrap().is_empty() {
        assert!(!feed.is_caught_up() && Some(&feed.cursor().seq) > cursors.last());
        cursors.push(feed.cursor().seq);
    }
    assert!(cursors.len() > 2 && feed.is_caught_up(), "{cursors:?}");
    assert_eq!(observer.feed(Cursor::after(0), &[1]).unwrap().next(0).unwrap().len(), 1);
}
