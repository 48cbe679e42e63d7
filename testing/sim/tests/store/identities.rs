//! Once: a retried commit applies once, and an identity is decided once.

use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::image::{self, Source};
use shardroot_store::observer::{Observer, ObserverOptions};
use shardroot_store::{
    Cause, Commit, CommitError, Expect, Identity, Options, Outcome, Store, Stream,
};

use crate::{on_commit_log, put_in, roomy_options, strike_once};

fn count_up(number: u64) -> Commit {
    Commit::new().add(0, "count", 1).id("client", number)
}

fn born(rig: &Rig, mut commit: Commit) -> Commit {
    commit.id.as_mut().unwrap().born = Some(rig.store().fence());
    commit
}

fn count(store: &Store) -> String {
    let found = store.get(0, b"count").unwrap();
    found.map_or("none".into(), |found| String::from_utf8_lossy(&found.value).into())
}

/// These tests commit behind the ledger's back, and check for themselves.
fn rig() -> Rig {
    Rig::opened(1, roomy_options(4, 0))
}

const RESTARTS: [fn(&mut Rig); 4] = [
    Rig::kill,
    |rig| rig.power_loss(Survival::Nothing),
    |rig| rig.close().unwrap(),
    |rig| {
        (0..200).for_each(|_| _ = rig.store().commit(put_in(1..4)).unwrap());
        rig.store().compact(None).unwrap();
        rig.power_loss(Survival::Random);
    },
];

#[test]
fn a_retry_returns_the_original_receipt_through_every_kind_of_restart() {
    let mut rig = rig();
    let receipts: Vec<_> = (1..=5).map(|number| rig.store().commit(count_up(number))).collect();
    for restart in RESTARTS {
        restart(&mut rig);
        rig.open().unwrap();
        let again: Vec<_> = (1..=5).map(|number| rig.store().commit(count_up(number))).collect();
        assert_eq!((&again, count(rig.store())), (&receipts, "5".into()));
    }
}

#[test]
fn a_retry_that_meets_its_original_in_flight_shares_its_receipt() {
    for seed in 0..20 {
        let rig = Rig::opened(seed, roomy_options(4, 0));
        let (sender, answers) = std::sync::mpsc::channel();
        for _ in 0..6 {
            let sender = sender.clone();
            rig.store().submit(count_up(1), move |outcome| sender.send(outcome).unwrap());
            rig.world.step();
        }
        let receipt = rig.store().commit(count_up(1)).unwrap();
        rig.settle();
        assert_eq!(Vec::from_iter(answers.try_iter()), vec![Ok(receipt); 6]);
        assert_eq!(count(rig.store()), "1");
    }
}

#[test]
fn a_commit_whose_reply_was_lost_applies_once() {
    for (survival, was_saved) in [(Survival::Nothing, false), (Survival::Everything, true)] {
        let mut rig = rig();
        let _ = strike_once(&rig.process, Fault::Kill, |call| on_commit_log(call, CallKind::Sync));
        rig.store().submit(count_up(1), drop);
        assert!(rig.world.run_until(std::time::Duration::from_secs(1), || !rig.is_up()));
        rig.power_loss(survival);
        rig.open().unwrap();
        assert_eq!(rig.store().head().seq, u64::from(was_saved));
        assert_eq!(rig.store().commit(count_up(1)).unwrap().seq, 1);
        assert_eq!(count(rig.store()), "1");
    }
}

#[test]
fn a_delayed_attempt_does_not_apply_after_its_retry_was_a_conflict() {
    let mut rig = rig();
    let mut delayed = born(&rig, count_up(1).when(1, "key", Expect::Present));
    delayed.id.as_mut().unwrap().fence = Some(rig.store().fence());
    assert_eq!(rig.store().commit(delayed.clone()).unwrap_err().kind(), "conflict");
    rig.store().commit(put_in([1])).unwrap();
    assert_eq!(rig.store().commit(delayed.clone()).unwrap_err().kind(), "conflict");

    // A conflict writes nothing, so after a restart only the fence remembers it.
    rig.kill();
    rig.open().unwrap();
    let outcome = rig.store().commit(delayed);
    assert!(matches!(outcome, Err(CommitError::Unknown(Cause::Fenced, _))), "{outcome:?}");
    assert_eq!(count(rig.store()), "none");
}

#[test]
fn a_delayed_attempt_does_not_apply_after_its_retry_was_refused() {
    let mut rig = rig();
    let _ = strike_once(&rig.process, Fault::Fail, |call| on_commit_log(call, CallKind::Write));
    let commit = born(&rig, count_up(1));
    assert_eq!(rig.store().commit(commit.clone()).unwrap_err().kind(), "refused");
    rig.await_health();
    assert_eq!(rig.store().commit(commit).unwrap_err().kind(), "refused");
    assert_eq!(count(rig.store()), "none");
}

fn fill_disk(rig: &Rig) {
    // The first commits only make the store give up its reserve.
    rig.disk().set_free(0);
    while rig.store().commit(put_in([1])).is_ok() {
        rig.disk().set_free(0);
    }
    rig.disk().set_free(0);
}

fn fail_a_write(rig: &Rig) {
    _ = strike_once(&rig.process, Fault::Fail, |it| on_commit_log(it, CallKind::Write));
}

/// A store in which `fault` has made commit 1 fail, and has passed.
fn after_failure(fault: fn(&Rig)) -> Rig {
    let rig = rig();
    fault(&rig);
    let outcome = rig.store().commit(count_up(1));
    assert!(matches!(outcome, Err(CommitError::Unknown(Cause::Forgotten, _))), "{outcome:?}");
    rig.disk().set_free(1 << 30);
    rig.world.run_for(std::time::Duration::from_secs(2));
    rig
}

#[test]
fn with_no_born_a_failure_is_unknown_until_a_record_makes_it_last() {
    let spoil_counter = |rig: &Rig| _ = rig.store().commit(Commit::new().put(0, "count", "x"));
    let pass_with_born = |rig: &Rig| {
        let conflict = born(rig, count_up(2).when(1, "key", Expect::Present));
        assert_eq!(rig.store().commit(conflict).unwrap_err().kind(), "conflict");
    };
    for fault in [fill_disk, fail_a_write, spoil_counter, pass_with_born] {
        let mut rig = after_failure(fault);
        rig.store().commit(Commit::new().put(0, "count", "7")).unwrap();
        for restart in RESTARTS {
            let kind = rig.store().commit(count_up(1)).unwrap_err().kind();
            assert!(["refused", "conflict"].contains(&kind), "{kind}");
            restart(&mut rig);
            rig.open().unwrap();
        }
        assert_eq!(count(rig.store()), "7");
    }
}

#[test]
fn with_no_born_the_only_writers_retries_are_saved_once_when_the_disk_works_again() {
    for fault in [fill_disk, fail_a_write] {
        let rig = after_failure(fault);
        assert_reused(rig.store().commit(count_up(1).add(0, "count", 1)));
        let receipt = rig.store().commit(count_up(1)).unwrap();
        assert_eq!(
            (rig.store().commit(count_up(1)), count(rig.store())),
            (Ok(receipt), "1".into())
        );

        let id = Some(Identity { settled_below: 2, ..Identity::new("client", 2) });
        rig.store().commit(Commit { id, ..count_up(2) }).unwrap();
        assert_eq!(rig.store().commit(count_up(1)).unwrap_err().kind(), "unknown");
    }
}

#[test]
fn an_attempt_with_no_born_does_not_run_once_a_look_up_was_told_of_its_refusal() {
    let rig = after_failure(fail_a_write);
    assert_eq!(rig.store().commit(born(&rig, count_up(1))).unwrap_err().kind(), "refused");
    assert!(rig.store().commit(count_up(1)).is_err());
    assert_eq!(count(rig.store()), "none");
}

#[test]
fn a_number_below_the_highest_saved_one_never_runs() {
    let mut rig = rig();
    rig.store().commit(count_up(9)).unwrap();
    for _ in 0..2 {
        let outcome = rig.store().commit(count_up(4));
        assert!(matches!(outcome, Err(CommitError::Refused(Cause::Superseded, _))), "{outcome:?}");
        rig.close().unwrap();
        rig.open().unwrap();
    }
    assert_eq!(count(rig.store()), "1");
}

#[test]
fn a_settled_number_is_never_called_refused_and_never_runs_again() {
    let rig = rig();
    let first = rig.store().commit(count_up(1));
    let id = Some(Identity { settled_below: 2, ..Identity::new("client", 2) });
    rig.store().commit(Commit { id, ..count_up(2) }).unwrap();
    let again = rig.store().commit(count_up(1));
    assert!(again == first || matches!(again, Err(CommitError::Unknown(Cause::Forgotten, _))));
    assert_eq!(count(rig.store()), "2");
}

#[test]
fn no_other_client_passes_a_refusal_that_a_restart_could_forget() {
    for fault in [fill_disk, fail_a_write] {
        let rig = rig();
        let send = |stream: &Stream, client, number| {
            let mut commit = born(&rig, count_up(number).id(client, number));
            commit.id.as_mut().unwrap().fence = Some(rig.store().fence());
            let (sender, answer) = std::sync::mpsc::channel();
            stream.submit(commit, move |outcome| sender.send(outcome).unwrap());
            rig.world.run_for(std::time::Duration::from_secs(1));
            answer.try_recv().unwrap().map_or_else(|error| error.kind(), |_| "saved")
        };
        fault(&rig);
        // The second stream gets the same refusal as a retry, and that answer can be lost too.
        for stream in [rig.store().stream(), rig.store().stream()] {
            assert_eq!(send(&stream, "first", 1), "refused");
            rig.disk().set_free(1 << 30);
            assert_eq!(send(&stream, "second", 1), "unknown");
        }
        assert_eq!(count(rig.store()), "none");

        // Its own client's next commit is saved, and stops it for good.
        let stream = rig.store().stream();
        assert_eq!([1, 2].map(|number| send(&stream, "first", number)), ["refused", "saved"]);
        assert_eq!(send(&rig.store().stream(), "second", 1), "saved");
    }
}

fn assert_reused(outcome: Outcome) {
    let Err(CommitError::Invalid(why)) = &outcome else { panic!("{outcome:?}") };
    assert!(why.contains("for a different commit"), "{why}");
}

#[test]
fn another_commit_under_a_saved_identity_is_invalid_through_every_kind_of_restart() {
    let mut rig = rig();
    let receipt = rig.store().commit(count_up(1)).unwrap();
    assert_reused(rig.store().commit(count_up(1).add(0, "count", 1)));
    for restart in RESTARTS {
        restart(&mut rig);
        rig.open().unwrap();
        assert_reused(rig.store().commit(count_up(1).add(0, "count", 1)));
        assert_reused(rig.store().commit(Commit::new().id("client", 1)));
        assert_eq!(rig.store().commit(count_up(1)), Ok(receipt));
        assert_eq!(count(rig.store()), "1");
    }
}

#[test]
fn another_commit_that_meets_the_first_in_flight_is_invalid() {
    for steps in 0..12 {
        let rig = rig();
        let (sender, answer) = std::sync::mpsc::channel();
        rig.store().submit(count_up(1), move |outcome| sender.send(outcome).unwrap());
        (0..steps).for_each(|_| _ = rig.world.step());
        assert_reused(rig.store().commit(count_up(1).add(0, "count", 1)));
        assert_eq!(answer.try_recv().unwrap().unwrap().seq, 1);
        assert_eq!(count(rig.store()), "1");
    }
}

#[test]
fn another_commit_does_not_get_the_answer_of_one_that_saved_nothing() {
    for first in [Commit::new().id("client", 1), count_up(1).when(1, "key", Expect::Present)] {
        let rig = rig();
        let mut outcome = rig.store().commit(first.clone());
        assert_reused(rig.store().commit(count_up(1)));
        if !first.ops.is_empty() {
            assert_eq!(outcome.unwrap_err().kind(), "unknown");
            outcome = rig.store().commit(born(&rig, first.clone()));
            assert!(matches!(outcome, Err(CommitError::Conflict(_))), "{outcome:?}");
        }
        assert_eq!(rig.store().commit(first), outcome);
        assert_eq!(count(rig.store()), "none");
    }
}

#[test]
fn names_stop_at_their_share_of_memory_and_go_on_with_a_larger_budget() {
    let first = |name: u64| put_in([0]).id(format!("user-{name}"), 1);
    let options = |memory| Options { memory, ..roomy_options(4, 0) };
    let mut rig = Rig::opened(1, options(16 << 20));
    for name in 0..600_000 {
        rig.store().submit(first(name), drop);
        if name % 4000 == 3999 {
            rig.store().commit(Commit::new()).unwrap();
        }
    }
    let (store, new) = (rig.store(), first(600_000));
    let saved = store.head().seq;
    assert!((1 << 19..600_000).contains(&saved), "{saved} names were taken");
    assert!(store.commit(new.clone()).unwrap_err().to_string().contains("`--memory`"));
    assert_eq!(store.commit(first(saved - 40_000)).unwrap_err().kind(), "unknown");
    store.commit(first(0).id("user-0", 2)).unwrap();
    let id = Some(Identity { since: Some(saved), ..Identity::new("dated", 1) });
    store.commit(Commit { id, ..first(0) }).unwrap();

    rig.close().unwrap();
    let store = Store::open_in(rig.process.env(), options(64 << 20)).unwrap();
    assert_eq!(store.commit(first(1)).unwrap_err().kind(), "unknown");
    assert_eq!(store.commit(new).unwrap().seq, saved + 3);
}

#[test]
fn new_names_commit_once_however_many_came_before() {
    const NAMES: u64 = 140_000;
    let first = |name: u64| count_up(1).id(format!("user-{name}"), 1);
    let mut rig = rig();
    for name in 0..NAMES {
        rig.store().submit(first(name), |outcome| _ = outcome.unwrap());
        if name % 4000 == 0 {
            rig.store().commit(Commit::new()).unwrap();
        }
    }
    rig.store().commit(Commit::new()).unwrap();
    let mut saved = NAMES;
    for (round, restart) in (0..).zip(RESTARTS) {
        restart(&mut rig);
        rig.open().unwrap();
        let again = rig.store().commit(first(1000 + round));
        assert!(matches!(again, Err(CommitError::Unknown(Cause::Forgotten, _))), "{again:?}");
        rig.store().commit(first(NAMES + round)).unwrap();
        rig.store().commit(first(round).id(format!("user-{round}"), 2)).unwrap();
        saved += 2;
        assert_eq!(count(rig.store()), saved.to_string());
    }

    let observer = Observer::open_in(rig.process.env(), ObserverOptions::default()).unwrap();
    let source = Source::new(observer.snapshot().unwrap());
    let copy = rig.world.machine().process().env();
    image::copy(&source, &copy, &[]).unwrap();
    image::start_epoch(&copy).unwrap();
    let copy = Store::open_in(copy, roomy_options(4, 0)).unwrap();
    assert_eq!(copy.commit(first(1000)).unwrap_err().kind(), "unknown");
    copy.commit(first(2 * NAMES)).unwrap();
}
