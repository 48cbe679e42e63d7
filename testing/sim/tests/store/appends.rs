//! An append goes after every key of its own form under its prefix.

use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::{Blank, Commit, CommitError, Fill, Op, Scan, Store};

use crate::{on_commit_log, put_in, roomy_options, strike_once};

fn key(number: u128) -> String {
    format!("m/{number:020}")
}

fn rig() -> Rig {
    Rig::opened(1, roomy_options(4, 0))
}

/// Saves `commit` with an append under `m/` at its end, and gives the key that the append wrote.
fn append_after(store: &Store, commit: Commit) -> String {
    let seq = store.commit(commit.append(0, "m/", "appended")).unwrap().seq;
    let entries = store.scan(Scan::all(0)).unwrap().entries;
    let own = entries.iter().find(|item| item.version == seq && item.value == "appended");
    String::from_utf8(own.unwrap().key.to_vec()).unwrap()
}

fn append(store: &Store) -> String {
    append_after(store, Commit::new())
}

fn import(number: u128) -> Commit {
    Commit::new().put(0, key(number), "imported")
}

const MOVES: [fn(&mut Rig); 5] = [
    |_| {},
    |rig| _ = rig.store().compact(None).unwrap(),
    |rig| {
        rig.power_loss(Survival::Nothing);
        rig.open().unwrap();
    },
    |rig| {
        rig.close().unwrap();
        rig.open().unwrap();
    },
    |rig| {
        rig.store().compact(None).unwrap();
        rig.close().unwrap();
        rig.open().unwrap();
    },
];

#[test]
fn appends_follow_imported_keys_wherever_those_lie() {
    for number in [3, 500, u128::from(u64::MAX) + 7] {
        for move_on in MOVES {
            let mut rig = rig();
            assert_eq!(append(rig.store()), key(1));
            rig.store().commit(import(number)).unwrap();
            for next in number + 1..number + 4 {
                move_on(&mut rig);
                assert_eq!(append(rig.store()), key(next));
            }
            assert_eq!(rig.store().get(0, key(number).as_bytes()).unwrap().unwrap().version, 2);
        }
    }
}

#[test]
fn an_append_follows_a_put_that_is_still_in_flight_or_in_its_own_commit() {
    for steps in 0..12 {
        let rig = rig();
        append(rig.store());
        rig.store().submit(import(50), drop);
        (0..steps).for_each(|_| _ = rig.world.step());
        assert_eq!(append(rig.store()), key(51));
    }
    assert_eq!(append_after(rig().store(), import(1)), key(2));
    assert_eq!(append_after(rig().store(), Commit::new().add(0, key(9), 1)), key(10));
}

#[test]
fn keys_of_other_forms_and_prefixes_do_not_move_an_append() {
    let others =
        ["m/9", "m/9/x", "m/5:", "m/0000000000000000009", "m/000000000000000000900", "m/name"];
    let others = others.into_iter().map(String::from).chain([format!("m/7/{:020}", 90)]);
    let others = others.fold(Commit::new(), |commit, key| commit.put(0, key, ""));
    let rig = rig();
    rig.store().commit(others.put(1, key(90), "")).unwrap();
    assert_eq!(append(rig.store()), key(2));
    // It is the start of a longer key.
    rig.store().commit(import(90)).unwrap();
    assert_eq!(append(rig.store()), key(91));
}

#[test]
fn appends_take_their_seq_again_once_it_is_the_higher() {
    let rig = rig();
    rig.store().commit(import(4)).unwrap();
    assert_eq!(append(rig.store()), key(5));
    (3..=6).for_each(|_| _ = rig.store().commit(put_in([1])).unwrap());
    assert_eq!(append(rig.store()), key(7));
}

#[test]
fn no_number_is_used_again_however_its_key_went() {
    let expire = Op::Expire { shard: 0, pattern: "m/".into(), before_seq: u64::MAX };
    let deletes = [
        Commit::new().delete(0, key(501)).delete(0, key(500)),
        Commit::new().delete_range(0, "m/", "m0"),
        Commit { ops: vec![expire], ..Commit::new() },
    ];
    for delete in deletes {
        for move_on in MOVES {
            let mut rig = rig();
            assert_eq!(append_after(rig.store(), import(500)), key(501));
            move_on(&mut rig);
            rig.store().commit(delete.clone()).unwrap();
            move_on(&mut rig);
            assert_eq!(append(rig.store()), key(502));
        }
    }
}

#[test]
fn nor_in_a_shard_with_very_many_prefixes_ahead_where_the_others_keep_their_seq() {
    for move_on in MOVES {
        let mut rig = rig();
        assert_eq!(append_after(rig.store(), import(500)), key(501));
        let numbers = [100, u64::MAX.into(), 10u128.pow(20) - 1].into_iter().cycle();
        let other = |all: Commit, (at, number)| all.put(0, format!("{at}/{}", key(number)), "");
        rig.store().commit((0..1000).zip(numbers).fold(Commit::new(), other)).unwrap();
        rig.store().commit(Commit::new().delete(0, key(501)).delete_range(0, "0", ":")).unwrap();
        move_on(&mut rig);
        assert_eq!(append(rig.store()), key(502));
        rig.store().commit(Commit::new().append(0, "new/m/", "")).unwrap();
        assert!(rig.store().get(0, format!("new/{}", key(5))).unwrap().is_some());
    }
}

#[test]
fn a_refused_put_uses_no_number() {
    let rig = rig();
    rig.store().commit(import(50)).unwrap();
    let _ = strike_once(&rig.process, Fault::Fail, |call| on_commit_log(call, CallKind::Sync));
    assert_eq!(rig.store().commit(import(900)).unwrap_err().kind(), "refused");
    assert_eq!(append(rig.store()), key(51));
}

#[test]
fn a_rollback_puts_a_key_ahead_again() {
    let rig = rig();
    rig.store().commit(import(3)).unwrap();
    let _ = strike_once(&rig.process, Fault::Fail, |call| on_commit_log(call, CallKind::Write));
    (2..=4).for_each(|_| rig.store().submit(put_in([1]), drop));
    let refused = rig.store().commit(Commit::new().append(0, "m/", "refused"));
    assert_eq!(refused.unwrap_err().kind(), "refused");
    rig.settle();
    assert_eq!(rig.store().head().seq, 1);
    assert_eq!(append(rig.store()), key(4));
}

#[test]
fn after_the_highest_number_an_append_is_a_conflict() {
    let rig = rig();
    let last = 10u128.pow(20) - 1;
    rig.store().commit(import(last - 1)).unwrap();
    assert_eq!(append(rig.store()), key(last));
    let outcome = rig.store().commit(Commit::new().append(0, "m/", "lost"));
    let Err(CommitError::Conflict(why)) = outcome else { panic!("{outcome:?}") };
    assert!(why.contains(&key(last)), "{why}");
}

/// Imports `number` under `m/`, and under more other prefixes than a manifest lists.
fn import_many(number: u128) -> Commit {
    (0..1000).fold(import(number), |all, at| all.put(0, format!("{at}/{}", key(number)), ""))
}

#[test]
fn an_append_reads_no_table_unless_very_many_prefixes_are_ahead() {
    for (commit, reads) in [
        (import(1), false),
        (import(500), false),
        (import_many(9), false),
        (import_many(500), true),
    ] {
        let mut rig = rig();
        rig.store().commit(commit).unwrap();
        (0..20).for_each(|_| _ = append(rig.store()));
        rig.store().compact(None).unwrap();
        rig.close().unwrap();
        rig.open().unwrap();
        let append = || rig.store().commit(Commit::new().append(0, "m/", "")).unwrap();
        let (_, calls) = rig.process.trace(append);
        assert_eq!(calls.iter().any(|call| call.kind == CallKind::Read), reads);
    }
}

#[test]
fn two_appends_to_one_prefix_are_invalid_as_in_every_release() {
    let two = Commit::new().append(0, "m/", "photo").append(0, "m/", "caption");
    assert!(matches!(rig().store().commit(two), Err(CommitError::Invalid(_))));
}

#[test]
fn an_append_walks_no_keys_and_lets_others_pass_while_it_reads_a_long_log() {
    let other_form = |all: Commit, at| all.put(0, format!("m/18000000{at:05}-ann"), "");
    let moved = |all: Commit, at: u128| all.put(0, key(1_000_000 + at), "");
    let drain = Commit::new().delete_range(0, "m/", "m0");
    let drained = (0..3000).fold(Commit::new(), |all, at| all.delete(0, key(1_000_000 + at)));
    let rig = rig();
    let unrelated = Commit::new().put(0, format!("id/{}", u64::MAX), "");
    for (number, waits, commits) in [
        (2, false, vec![(0..100).fold(unrelated, other_form)]),
        (1_003_000, true, vec![drain, (0..3000).fold(Commit::new(), moved), drained]),
    ] {
        commits.into_iter().for_each(|commit| _ = rig.store().commit(commit).unwrap());
        let last = rig.store().head().seq;
        for (number, waits) in [(number, waits), (number.max(u128::from(last) + 2) + 1, false)] {
            let last = rig.store().head().seq;
            rig.store().submit(Commit::new().append(0, "m/", "new"), drop);
            let passer = rig.store().commit(put_in([1])).unwrap();
            rig.world.run_for(std::time::Duration::from_secs(1));
            assert_eq!(passer.seq, last + 2 - u64::from(waits));
            assert_eq!(rig.store().get(0, key(number).as_bytes()).unwrap().unwrap().value, "new");
        }
    }
}

#[test]
fn an_append_that_must_read_lets_others_pass_and_misses_no_key_that_they_put() {
    let mut rig = rig();
    rig.store().commit(import_many(500)).unwrap();
    rig.store().compact(None).unwrap();
    rig.close().unwrap();
    rig.open().unwrap();
    rig.store().submit(Commit::new().append(0, "m/", "waited"), drop);
    // The read is done before this put is ordered, or after it, as the jobs fall.
    let passer = rig.store().commit(import(5000)).unwrap();
    rig.world.run_for(std::time::Duration::from_secs(1));
    assert_eq!(passer.seq, 2);
    assert_eq!(rig.store().get(0, key(5001)).unwrap().unwrap().value, "waited");

    // The next has no read to wait for.
    rig.store().submit(Commit::new().append(0, "m/", "at once"), drop);
    assert_eq!(rig.store().commit(import(7000)).unwrap().seq, 5);
    assert_eq!(append(rig.store()), key(7001));
}

#[test]
fn every_one_of_very_many_prefixes_goes_on_from_its_own_number_after_a_crash_at_any_step_of_a_flush()
 {
    let number = |at: u128| 1_000_000 + 7 * at;
    let import = |all: Commit, at| all.put(0, format!("{at}/{}", key(number(at))), "");
    for steps in (0..240).step_by(3) {
        let mut rig = Rig::opened(steps, shardroot_sim::tiny_options(4, 0));
        for some in [0..200, 200..400, 400..600] {
            rig.store().commit(some.fold(Commit::new(), import).delete_range(0, "0", ":")).unwrap();
        }
        rig.store().submit(Commit::new().put(0, "large", vec![0; 100_000]), drop);
        (0..steps).for_each(|_| _ = rig.world.step());
        rig.power_loss(Survival::Random);
        rig.open().unwrap();
        let append = |all: Commit, at| all.append(0, format!("{at}/m/"), "");
        rig.store().commit((0..600).fold(Commit::new(), append)).unwrap();
        let found = rig.store().scan(Scan::range(0, "0", ":")).unwrap().entries;
        let mut expected =
            Vec::from_iter((0..600).map(|at| format!("{at}/{}", key(number(at) + 1))));
        expected.sort();
        assert!(found.iter().map(|it| &it.key).eq(&expected), "after {steps} steps");
    }
}

/// A put in `shard` of `before-NUMBER`, whose value is `NUMBER.`, for the append at `place`.
fn pointer(shard: u32, place: u32) -> Op {
    let blanks = [Blank::of_key(7, Fill::Number(place)), Blank::of_value(0, Fill::Number(place))];
    Op::PutWith { shard, key: "before-".into(), value: ".".into(), blanks: blanks.into() }
}

#[test]
fn a_blank_gets_the_number_of_its_append_in_any_shard_and_order() {
    for imported in [None, Some(500), Some(1 << 64)] {
        let rig = rig();
        let store = rig.store();
        let first = imported.map_or(Commit::new(), |it| import(it).put(2, key(2 * it), ""));
        let seq = store.commit(first.put(3, "x", "")).unwrap().seq + 1;
        let commit = Commit::new().op(pointer(1, 2)).append(0, "m/", "").append(2, "m/", "");
        store.commit(commit.op(pointer(3, 1))).unwrap();
        for (shard, times) in [(1, 2), (3, 1)] {
            let number = format!("{:020}", imported.map_or(seq.into(), |it| times * it + 1));
            let found = store.get(shard, format!("before-{number}")).unwrap();
            assert_eq!(found.unwrap().value, number + ".");
        }
    }
}

#[test]
fn a_blank_that_names_no_append_or_would_push_its_own_on_is_invalid() {
    let rig = rig();
    let blanks = [Blank::of_key(2, Fill::Number(1))].into();
    let same = Op::PutWith { shard: 0, key: "m/".into(), value: "".into(), blanks };
    for commit in [Commit::new().op(pointer(0, 0)), Commit::new().op(same).append(0, "m/", "")] {
        assert!(matches!(rig.store().commit(commit), Err(CommitError::Invalid(_))));
    }
}
