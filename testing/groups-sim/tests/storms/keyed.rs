//! Two gateways that race under one idempotency key, on the real rules and a real store.
//!
//! Every order is tried: of their steps, each of which is answered, loses its answer or is refused,
//! and of a third party's two changes to the commit's condition.

use std::time::Duration;

use shardroot_groups::once::{Attempt, TakeBack};
use shardroot_groups::timers::{Agenda, Timekeeper};
use shardroot_groups::{Covers, Position, Reload, Reloaded, Seat, Translator};
use shardroot_store::{
    Bytes, Cause, Commit, CommitError, Expect, Group, Level, Outcome, Scan, Store, limits,
};
use shardroot_types::once::{DIGEST_DIGITS, Fate};

use crate::races::founded;
use crate::rounds::chain_of_appends;
use crate::storm::Storm;

pub const INTO_EMPTY: Reload = Reload { is_empty: true, ..OVERWRITING };
const OVERWRITING: Reload = Reload { overwrites: true, ..PLAIN };
const PLAIN: Reload =
    Reload { seq: 0, covers: Covers::Group, is_empty: false, seen: u64::MAX, overwrites: false };

pub struct Tenant {
    pub group: Group,
    pub store: Store,
    pub seat: Seat,
    index: usize,
}

/// Walks a tree of choices, one path for each run.
#[derive(Default)]
struct Choices {
    /// Each choice so far, and among how many it was.
    path: Vec<(usize, usize)>,
    depth: usize,
}

impl Choices {
    fn among(&mut self, count: usize) -> usize {
        if self.depth == self.path.len() {
            self.path.push((0, count));
        }
        self.depth += 1;
        self.path[self.depth - 1].0
    }

    /// Says whether there is another path.
    fn advance(&mut self) -> bool {
        while self.path.pop_if(|(at, count)| *at + 1 == *count).is_some() {}
        self.depth = 0;
        self.path.last_mut().map(|last| last.0 += 1).is_some()
    }
}

impl Tenant {
    fn new(storm: &Storm) -> Self {
        Self::named(storm, "acme")
    }

    pub fn named(storm: &Storm, name: &'static str) -> Self {
        let (group, surveys) = (Group::new(name), storm.surveys());
        let owner = surveys.iter().enumerate().find_map(|(index, survey)| {
            let deed =
                survey.deeds().find(|it| it.value.positions.contains(Position::of(&group.name)));
            Some((index, survey.seat(deed?)))
        });
        let (index, seat) = owner.unwrap();
        Self { group, store: storm.partitions[index].store.clone(), seat, index }
    }

    pub fn send(&self, mut commit: Commit) -> Outcome {
        let group = (&self.group, Position::of(&self.group.name));
        commit.group = None;
        Translator::default().commit(group, Some(&self.seat), &mut commit).unwrap();
        self.store.commit(commit)
    }

    fn attempt(&self, commit: &Commit, key: &str) -> Attempt {
        Attempt::new(commit.clone().in_group(self.group.clone()), key.to_owned().into()).unwrap()
    }

    /// An attempt that meets no fault.
    pub fn keyed(&self, commit: &Commit, key: &str) -> Outcome {
        let mut attempt = self.attempt(commit, key);
        std::iter::repeat(()).find_map(|()| attempt.hear(self.send(attempt.next()))).unwrap()
    }

    /// Lets time pass, and runs the timers.
    pub fn wait(&self, storm: &Storm, minutes: u64) {
        let mut keeper = Timekeeper::new(std::sync::Arc::<Agenda>::default());
        storm.world.run_for(Duration::from_mins(minutes));
        for _ in 0..10 {
            let survey = storm.partitions[self.index].survey();
            let due = keeper.tend(&self.store, &survey, true).into_iter().map(Result::unwrap);
            let saved = due.inspect(|it| assert!(self.store.commit(it.commit.clone()).is_ok()));
            keeper.settle(&survey, Vec::from_iter(saved.map(|it| (it, true))));
        }
    }

    /// Begins a `load` of its dump of `seq`, and gives the `seq` of that.
    pub fn begin_load(&self, load: Reload) -> u64 {
        let mut walk = TakeBack::new(
            self.seat.copy,
            Position::of(&self.group.name),
            load,
            self.store.head().seq,
        );
        while let Some(step) = walk.next(|it| self.store.scan(it)).unwrap() {
            self.store.commit(step).unwrap();
        }
        self.store.commit(load.begin(self.seat.copy, &self.group.name)).unwrap().seq
    }

    pub fn end_load(&self, load: Reload, began: u64, done: Reloaded) {
        self.store.commit(load.end((self.seat.copy, &self.group.name), began, done)).unwrap();
    }

    /// Records a load of its dump of `seq`, and leaves its keys as they are.
    pub fn take_back(&self, seq: u64, kind: Reload) {
        let (load, done) =
            (Reload { seq, ..kind }, Reloaded { is_complete: true, ..<_>::default() });
        self.end_load(load, self.begin_load(load), done);
    }

    fn versions(&self, prefix: &str) -> Vec<u64> {
        let scan = self.seat.copy.scans(&Group { lanes: vec![Bytes::new()], ..self.group.clone() });
        let prefix = [&scan[0].start, prefix.as_bytes()].concat();
        let found = self.store.scan(Scan::prefix(scan[0].shard, prefix)).unwrap();
        found.entries.iter().map(|it| it.version).collect()
    }

    /// One run, and whether the commit is saved by its end. If it is `hasty`, a gateway tells a conflict with no record.
    fn race(&self, name: &str, choices: &mut Choices, hasty: bool) -> Result<bool, String> {
        let (door, prefix) = (format!("door/{name}"), format!("m/{name}/"));
        let commit =
            Commit::new().when(0, door.clone(), Expect::Absent).append(0, prefix.clone(), "");
        let mut gateways = vec![self.attempt(&commit, name); 2];
        let mut changes =
            vec![Commit::new().delete(0, door.clone()), Commit::new().put(0, door, "")];
        let mut told = Vec::new();
        while !gateways.is_empty() {
            let at = choices.among(gateways.len() + changes.len().min(1));
            let Some(gateway) = gateways.get_mut(at) else {
                self.send(changes.pop().unwrap()).unwrap();
                continue;
            };
            let heard = match choices.among(3) {
                0 => self.send(gateway.next()),
                1 => {
                    self.send(gateway.next()).ok();
                    Err(CommitError::Unknown(Cause::Unreachable, "its answer is lost".into()))
                }
                _ => Err(CommitError::Refused(Cause::Overloaded, "slow down".into())),
            };
            let is_its_own = heard.as_ref().is_err_and(|it| it.conflict().is_some());
            if let Some(end) = if hasty && is_its_own { Some(heard) } else { gateway.hear(heard) } {
                told.push(end);
                gateways.remove(at);
            }
        }
        // The caller may always ask again, and then gets a verdict.
        told.push(Some(self.keyed(&commit, name)).filter(|it| !is_unknown(it)).unwrap());
        let saved = self.versions(&prefix);
        let is_true = |outcome: &Outcome| match outcome {
            Ok(receipt) => saved == [receipt.seq] && receipt.root_seq >= receipt.seq,
            Err(CommitError::Conflict(_)) => saved.is_empty(),
            outcome => is_unknown(outcome),
        };
        told.iter()
            .all(is_true)
            .then_some(!saved.is_empty())
            .ok_or_else(|| format!("{told:?} with {saved:?}"))
    }
}

fn is_unknown(outcome: &Outcome) -> bool {
    matches!(outcome, Err(CommitError::Unknown(..)))
}

/// How many orders end in a conflict and how many are saved, or the first that breaks a promise.
fn explore(hasty: bool) -> Result<[usize; 2], String> {
    let storm = founded();
    let (tenant, mut choices, mut ends) = (Tenant::new(&storm), Choices::default(), [0; 2]);
    loop {
        let is_saved = tenant.race(&format!("{ends:?}"), &mut choices, hasty)?;
        ends[usize::from(is_saved)] += 1;
        if !choices.advance() {
            return Ok(ends);
        }
    }
}

#[test]
fn no_order_of_two_gateways_applies_twice_or_tells_a_wrong_verdict() {
    let [conflicts, saved] = explore(false).unwrap();
    println!("{conflicts} orders end in a conflict, and {saved} are saved");
    assert!(conflicts > 0 && saved > 0 && conflicts + saved >= 416, "the search has shrunk");
}

#[test]
fn a_conflict_with_no_record_would_be_a_wrong_verdict() {
    assert!(explore(true).unwrap_err().contains("Conflict"));
}

#[test]
fn a_record_lasts_ten_minutes_through_an_erasure_and_then_leaves_nothing() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), Commit::new().add(0, "n", 1));
    let wait = |minutes| tenant.wait(&storm, minutes);
    let stored = || tenant.store.scan(Scan::all(tenant.seat.copy.first_shard)).unwrap().entries;
    let (before, first) = (stored(), tenant.keyed(&commit, "k").unwrap());
    tenant.send(Commit::erasing(tenant.group.clone())).unwrap();
    wait(10);
    assert_eq!(
        (tenant.keyed(&commit, "k").unwrap().seq, tenant.versions("n")),
        (first.seq, vec![])
    );
    wait(2);
    assert_eq!(stored(), before);
    assert!(tenant.keyed(&commit, "k").unwrap().seq > first.seq);
}

/// Bugs 1702 and 1883. A node checks it too, for the gateways of 0.6.0, which may have saved it before.
#[test]
fn a_keyed_commit_cannot_skip_what_is_unchanged() {
    let storm = founded();
    let tenant = Tenant::new(&storm);
    let commit = Commit { skip_unchanged: true, ..Commit::new().put(0, "k", "v") };
    let sent = |key| commit.clone().when(0, key, Expect::Once(Bytes::new()));
    assert!(matches!(tenant.keyed(&commit, "new"), Err(CommitError::Invalid(_))));
    assert!(matches!(tenant.send(sent("other")), Err(CommitError::Invalid(_))));
    assert_eq!(tenant.versions("k"), []);

    let mut of_old = sent("old");
    let group = (&tenant.group, Position::of(b"acme"));
    Translator::default().commit(group, Some(&tenant.seat), &mut of_old).unwrap();
    if let Expect::Once(once) = &mut of_old.conditions[0].expect {
        once.truncate(DIGEST_DIGITS);
    }
    let seq = tenant.store.commit(of_old).unwrap().seq;
    assert_eq!(tenant.keyed(&commit, "old").unwrap().seq, seq);
    assert!(matches!(
        Fate::in_verdict(&tenant.send(sent("old")).unwrap_err()),
        Some(Fate::Saved(..))
    ));
}

#[test]
fn a_commit_that_its_groups_keys_made_invalid_shuts_out_an_earlier_try() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), chain_of_appends(4));
    tenant.send(Commit::new().put(0, format!("0/{:020}", 1u64 << 40), "")).unwrap();
    assert!(matches!(tenant.keyed(&commit, "k"), Err(CommitError::Invalid(_))));
    let late = tenant.keyed(&commit, "k").unwrap_err();
    assert!(matches!(&late, CommitError::Invalid(why) if why.contains("earlier try")), "{late}");
}

/// Bug 1725.
#[test]
fn a_repeats_letter_applies_once_after_a_restore_and_again_once_its_key_has_gone() {
    let mut storm = founded();
    let at = storm.keep_apart();
    let commit = Commit::new().send(Group::new("b"), Commit::new().add(0, "n", 1).ops);
    let send = |storm: &mut Storm| {
        Tenant::named(storm, "a").keyed(&commit, "k").unwrap();
        storm.run_round();
        storm.received()
    };
    storm.partitions[at].back_up();
    assert_eq!(send(&mut storm), ["1"]);
    storm.partitions[at].restore();
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    assert_eq!(send(&mut storm), ["1"]);

    storm.partitions[at].crash();
    Tenant::named(&storm, "a").wait(&storm, 12);
    assert_eq!(send(&mut storm), ["2"]);
}

/// Bug 1726.
#[test]
fn a_restore_of_its_group_ends_only_the_keys_of_later_saved_commits() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
    let guarded = commit.clone().when(0, "door", Expect::Present);
    let [kept, undone] = ["kept", "undone"].map(|key| tenant.keyed(&commit, key).unwrap().seq);
    tenant.keyed(&guarded, "failed").unwrap_err();
    tenant.wait(&storm, 9);
    tenant.take_back(kept, INTO_EMPTY);
    tenant.send(Commit::new().put(0, "door", "")).unwrap();
    assert_eq!(tenant.keyed(&commit, "kept").unwrap().seq, kept);
    assert!(matches!(tenant.keyed(&guarded, "failed"), Err(CommitError::Conflict(_))));
    let replayed = tenant.keyed(&commit, "undone").unwrap().seq;
    assert!(replayed > undone);
    tenant.wait(&storm, 9);
    assert_eq!(tenant.keyed(&commit, "undone").unwrap().seq, replayed, "it has a whole new life");
}

/// Bug 1833.
#[test]
fn what_a_node_adds_counts_against_no_limit() {
    let storm = founded();
    let tenant = Tenant::new(&storm);
    let more =
        |all: Commit, n| all.when(0, format!("{n}"), Expect::Absent).delete(0, format!("{n}"));
    let full = (0..limits::COMMIT_OPS).fold(Commit::new(), more);
    tenant.keyed(&full, "k").unwrap();
    for mut over in [full.clone().delete(0, "k"), full.when(0, "k", Expect::Absent)] {
        let group = (&tenant.group, Position::of(b"acme"));
        assert!(Translator::default().commit(group, Some(&tenant.seat), &mut over).is_err());
    }
}

/// Bug 1793.
#[test]
fn records_leave_a_full_disk_its_room_for_deletes() {
    let mut storm = founded();
    let long = |all: Commit, n| all.delete(0, vec![n; 3000]);
    let (tenant, commit) = (Tenant::new(&storm), (0..10).fold(Commit::new(), long));
    storm.partitions[tenant.index].fill(true);
    // Deletes that outrun the freeing of space are refused for a while.
    let is_saved = |n: &u32| {
        let patient = |_| {
            tenant.keyed(&commit, &n.to_string()).is_ok() || {
                storm.world.run_for(Duration::from_secs(2));
                false
            }
        };
        (0..10).any(patient)
    };
    let saved = (0..1000).take_while(is_saved).count();
    assert!((10..1000).contains(&saved), "{saved} deletes could have a key");
    tenant.send(commit.clone()).unwrap();
    tenant.wait(&storm, 12);
    tenant.keyed(&commit, "later").unwrap();
}

/// Bugs 1881 and 1882.
#[test]
fn each_of_several_restores_leaves_the_keys_that_its_moment_had() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
    let seq_of = |key| tenant.keyed(&commit, key).unwrap().seq;
    let [one, two, three] = ["1", "2", "3"].map(seq_of);
    tenant.take_back(one, INTO_EMPTY);
    let replayed = seq_of("2");
    tenant.take_back(two, INTO_EMPTY);
    assert_eq!(["1", "2"].map(seq_of), [one, two]);
    tenant.take_back(replayed, INTO_EMPTY);
    assert_eq!(seq_of("2"), replayed);
    tenant.take_back(three, INTO_EMPTY);
    assert_eq!(["2", "3"].map(seq_of), [two, three]);

    tenant.take_back(one, OVERWRITING);
    assert!(is_unknown(&tenant.keyed(&commit, "3")) && seq_of("1") == one);
    tenant.take_back(two, INTO_EMPTY);
    assert!(seq_of("2") == two && seq_of("3") > replayed);
    tenant.wait(&storm, 12);
    let own = tenant.seat.copy.own_key(Position::of(b"acme"), b"", b"");
    let left = tenant.store.scan(Scan::prefix(tenant.seat.copy.first_shard, own)).unwrap().entries;
    assert_eq!(left.len(), 6, "only the records of its loads stay");
}

/// Bug 1931.
#[test]
fn any_load_that_may_bring_a_commit_back_brings_back_its_key() {
    for (is_in_doubt, undoing) in [(true, INTO_EMPTY), (true, OVERWRITING), (false, PLAIN)] {
        let storm = founded();
        let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
        let seq_of = |key| tenant.keyed(&commit, key).unwrap().seq;
        let [early, _] = ["1", "2"].map(seq_of);
        if is_in_doubt {
            tenant.take_back(early, OVERWRITING);
        }
        let before = tenant.store.head().seq;
        tenant.take_back(early, INTO_EMPTY);
        let later = seq_of("3");
        tenant.take_back(before, undoing);
        assert!(is_unknown(&tenant.keyed(&commit, "2")), "{undoing:?}");
        assert_eq!(seq_of("1"), early);
        let stands = tenant.keyed(&commit, "3").is_ok_and(|it| it.seq == later);
        assert_eq!(stands, undoing == PLAIN);
    }
}

/// Bug 1956.
#[test]
fn no_load_of_part_of_a_group_leaves_a_receipt_that_may_be_wrong() {
    for covers in [Covers::Lanes, Covers::Keys] {
        let storm = founded();
        let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
        let seq_of = |key| tenant.keyed(&commit, key).unwrap().seq;
        let [one, two, three] = ["1", "2", "3"].map(seq_of);
        tenant.take_back(one, INTO_EMPTY);
        tenant.take_back(two, Reload { covers, ..INTO_EMPTY });
        assert!(["1", "2"].iter().all(|it| is_unknown(&tenant.keyed(&commit, it))));
        assert!(seq_of("3") > three);
        tenant.take_back(three, INTO_EMPTY);
        assert_eq!(["1", "2", "3"].map(seq_of), [one, two, three]);
    }
}

/// Bug 1972.
#[test]
fn no_restore_ends_a_key_whose_letters_may_have_left_no_stubs() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
    let (before, mut old) = (tenant.store.head().seq, tenant.attempt(&commit, "old").next());
    let mut translator = Translator::default();
    (translator.level, old.group) = (Some(Level::FIVE), None);
    translator
        .commit((&tenant.group, Position::of(b"acme")), Some(&tenant.seat), &mut old)
        .unwrap();
    tenant.store.commit(old).unwrap();
    for _ in 0..2 {
        tenant.take_back(before, INTO_EMPTY);
        assert!(is_unknown(&tenant.keyed(&commit, "old")));
    }
}

/// Bug 1973.
#[test]
fn a_dump_of_another_history_puts_every_key_in_doubt() {
    for kind in [INTO_EMPTY, OVERWRITING] {
        let storm = founded();
        let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
        let [one, _] = ["1", "2"].map(|key| tenant.keyed(&commit, key).unwrap().seq);
        tenant.take_back(one, INTO_EMPTY);
        tenant.take_back(one + 1000, kind);
        assert!(["1", "2"].iter().all(|it| is_unknown(&tenant.keyed(&commit, it))));
    }
}

/// Bug 2008.
#[test]
fn a_key_that_is_used_again_sends_its_letter_though_a_replay_of_it_was_taken_back() {
    let mut storm = founded();
    let (tenant, letter) = (Tenant::named(&storm, "a"), Commit::new().add(0, "n", 1).ops);
    let commit = Commit::new().send(Group::new("b"), letter);
    let send = |storm: &mut Storm| {
        let seq = tenant.keyed(&commit, "k").unwrap().seq;
        storm.run_round();
        seq
    };
    let first = send(&mut storm);
    tenant.take_back(first - 1, INTO_EMPTY);
    send(&mut storm);
    tenant.take_back(first, INTO_EMPTY);
    tenant.wait(&storm, 12);
    send(&mut storm);
    assert_eq!(storm.received(), ["2"]);
}

/// Bug 2003.
#[test]
fn a_group_that_is_seen_to_have_just_its_dump_ends_the_keys_of_the_commits_until_then() {
    let storm = founded();
    let (tenant, commit) = (Tenant::new(&storm), Commit::new().append(0, "m/", ""));
    let seq_of = |key| tenant.keyed(&commit, key).unwrap().seq;
    let [one, _] = ["1", "2"].map(seq_of);
    tenant.take_back(one, OVERWRITING);
    let (seen, meanwhile) = (tenant.store.head().seq, seq_of("3"));
    tenant.take_back(one, Reload { seen, ..INTO_EMPTY });
    assert!(["1", "3"].map(seq_of) == [one, meanwhile] && seq_of("2") > meanwhile);
}

/// Bug 1886.
#[test]
fn a_late_replay_after_its_groups_restore_sends_no_letter_again() {
    let mut storm = founded();
    let (tenant, letter) = (Tenant::named(&storm, "a"), Commit::new().add(0, "n", 1).ops);
    let commit = Commit::new().send(Group::new("b"), letter);
    let send = |storm: &mut Storm| {
        let seq = tenant.keyed(&commit, "k").unwrap().seq;
        storm.run_round();
        tenant.wait(storm, 12);
        (seq, storm.received())
    };
    tenant.take_back(send(&mut storm).0 - 1, INTO_EMPTY);
    tenant.take_back(tenant.store.head().seq, INTO_EMPTY);
    assert_eq!(send(&mut storm).1, ["1"]);
    let (reused, received) = send(&mut storm);
    assert_eq!(received, ["2"]);
    tenant.take_back(reused, INTO_EMPTY);
    assert_eq!(send(&mut storm).1, ["3"]);
}
