//! A group whose legal holds come and go, while its keys are edited, deleted, timed and under rules.
//!
//! Requests, timers' commits and expiries are all saved late too, under seats from before a hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::legal::Preserved;
use shardroot_groups::once::Attempt;
use shardroot_groups::records::{Pace, Part, Saved, Site, Stage, State, Survey, decode};
use shardroot_groups::timers::Timekeeper;
use shardroot_groups::{Expirer, Host, Position, Positions, Seat, Translator, keys};
use shardroot_store::{
    Blank, Bytes, Cause, Commit, CommitError, Expect, Fill, Group, Op, Outcome, Scan, Seq, Store,
    limits,
};

use crate::races::founded;
use crate::storm::Storm;

const COUNTER: &str = "n";
const SECOND: Duration = Duration::from_secs(1);

/// A lane, a key, its value and its version.
type Value = (Bytes, Bytes, Bytes, Seq);

pub struct Legal {
    group: Group,
    /// Whether the pool's rules come and go too. Other groups' feeds would show them.
    has_pool_rules: bool,
    /// By partition.
    keepers: Vec<(Timekeeper, Expirer)>,
    /// Commits that were made for a store, and may yet be saved there.
    strays: Vec<(Site, Commit)>,
    last: Look,
    /// One whose holds a backup had, unless any has been removed since.
    secured: Option<Look>,
    /// Every value that it was seen to have.
    ever: BTreeSet<Value>,
    rng: Rng,
}

/// The group at one root.
#[derive(Clone, Default)]
struct Look {
    holds: BTreeMap<String, Seq>,
    live: BTreeSet<Value>,
    preserved: BTreeSet<Value>,
    revived: Seq,
    partition: u32,
}

/// Where the group is served.
struct Owner {
    store: Store,
    survey: Survey,
    deed: Saved<Part>,
    seat: Seat,
}

impl Look {
    fn has_all_of(&self, earlier: &Self) -> bool {
        let mut all = earlier.live.iter().filter(|it| it.1 != COUNTER).chain(&earlier.preserved);
        all.all(|it| self.live.contains(it) || self.preserved.contains(it))
    }
}

impl Legal {
    pub fn new(seed: u64, has_pool_rules: bool) -> Self {
        let lanes = ["c/1", "c/2", "c/3"].map(Bytes::from).into();
        let group = Group { lanes, ..Group::new(format!("held {seed}")) };
        let keepers = (0..3).map(|_| (Timekeeper::new(<_>::default()), <_>::default())).collect();
        let (strays, last, secured, ever) = Default::default();
        let rng = Rng::with_seed(seed ^ 0x1e);
        Self { group, has_pool_rules, keepers, strays, last, secured, ever, rng }
    }

    fn position(&self) -> Position {
        Position::of(&self.group.name)
    }

    fn find(&self, storm: &Storm) -> Option<Owner> {
        storm.partitions.iter().find_map(|partition| {
            let (store, survey) = (partition.store.clone(), partition.survey());
            let deed = survey.deeds().find(|it| it.value.positions.contains(self.position()))?;
            Some(Owner { store, seat: survey.seat(deed), deed: deed.clone(), survey })
        })
    }

    fn placed(&self, owner: &Owner, mut commit: Commit) -> Commit {
        let group = (&self.group, self.position());
        Translator::default().commit(group, Some(&owner.seat), &mut commit).unwrap();
        commit
    }

    /// In the order in which they ended.
    fn preserved(&self, Owner { store, seat, .. }: &Owner) -> Vec<Preserved> {
        let (mut all, mut cursor) = (Vec::new(), Some(Bytes::new()));
        while let Some(from) = cursor {
            let group = (seat.copy, &self.group.name[..]);
            let (page, next) = Preserved::page(|it| store.scan(it), group, &from).unwrap();
            all.extend(page);
            cursor = next;
        }
        all
    }

    fn look(&self, owner: &Owner) -> Look {
        let Owner { store, survey, deed, seat } = owner;
        let items = seat.copy.scans(&self.group).into_iter();
        let live = items.flat_map(|it| store.scan(it).unwrap().entries).map(|it| {
            let key = it.key.slice(keys::prefix_len(&it.key)..);
            (keys::lane_of(&it.key).unwrap().into(), key, it.value, it.version)
        });
        let all = self.preserved(owner);
        assert!(all.is_sorted_by_key(|it| it.ended));
        assert!(all.iter().all(|it| it.item.version < it.ended));
        let count = all.len();
        let value = |Preserved { lane, item, .. }| (lane, item.key, item.value, item.version);
        let preserved = BTreeSet::from_iter(all.into_iter().map(value));
        assert_eq!(preserved.len(), count, "a value is preserved twice");
        let held = survey.legal.of(&deed.value).find(|it| it.name == self.group.name);
        let holds = held.map(|it| it.holds.clone()).unwrap_or_default();
        let partition = survey.site.partition;
        Look { holds, live: live.collect(), preserved, revived: seat.revived, partition }
    }

    /// Compares the group with its last look. Since then only `changed` may have been set or removed.
    fn check(&mut self, storm: &mut Storm, changed: Option<&str>) {
        let Some(owner) = self.find(storm) else { return };
        let (now, last) = (self.look(&owner), std::mem::take(&mut self.last));
        assert!(now.preserved.is_subset(&self.ever), "a value is preserved that never was");
        assert!(now.preserved.is_disjoint(&now.live), "a value is preserved that has not ended");
        assert!(now.preserved.is_empty() || !now.holds.is_empty(), "values outlast their holds");
        if now.revived == last.revived {
            let others = |look: &Look| {
                Vec::from_iter(look.holds.clone().into_iter().filter(|it| Some(&*it.0) != changed))
            };
            assert_eq!(others(&now), others(&last), "a hold has come or gone by itself");
            if !last.holds.is_empty() && !now.holds.is_empty() {
                assert!(now.has_all_of(&last), "a held group has lost a value");
                if now.partition != last.partition && !now.preserved.is_empty() {
                    storm.count("moved with preserved values");
                }
            }
        } else if let Some(secured) = &self.secured {
            assert!(secured.holds.keys().all(|it| now.holds.contains_key(it)), "a hold is lost");
            assert!(now.has_all_of(secured), "a revival has lost a value that a backup had");
            storm.count("revived under a hold");
        }
        let (_, origin, backed_up) = storm.partitions[now.partition as usize].backup;
        if !now.holds.is_empty()
            && (origin, backed_up) == (owner.survey.site.origin, owner.survey.seq)
        {
            self.secured = Some(now.clone());
        }
        self.ever.extend(now.live.iter().cloned());
        self.last = now;
    }

    /// Saves `commit` in `site`, unless that has been restored, and checks the group.
    fn save(&mut self, storm: &mut Storm, site: Site, commit: Commit) -> Option<Outcome> {
        let outcome = save(storm, site, commit);
        self.check(storm, None);
        outcome
    }

    fn change(&mut self, storm: &mut Storm, owner: &Owner, name: &str, sets: bool) -> bool {
        let Owner { survey, deed, .. } = owner;
        let change = if sets { Survey::set_hold } else { Survey::remove_hold };
        let Ok(commit) = change(survey, deed, &self.group.name, name) else { return false };
        self.secured.take_if(|_| !sets);
        let is_saved = matches!(save(storm, survey.site, commit), Some(Ok(_)));
        self.check(storm, Some(name));
        assert!(!is_saved || self.last.holds.contains_key(name) == sets);
        is_saved
    }

    fn invent(&mut self) -> Commit {
        let (lane, key) = (self.rng.u32(1..4), format!("old/{}", self.rng.u8(..4)));
        let value = self.rng.u64(..).to_string();
        let commit = Commit { skip_unchanged: self.rng.u8(..4) == 0, ..Commit::new() };
        match self.rng.u8(..20) {
            0 => Commit { group: None, ..Commit::erasing(self.group.clone()) },
            1 => commit.op(Op::DeleteRange {
                shard: lane,
                start: "".into(),
                end: None,
                before_seq: None,
            }),
            2 => commit.op(Op::Expire { shard: lane, pattern: "old/".into(), before_seq: 1 << 50 }),
            3 => commit.set_retention("old/", SECOND),
            4 => commit.remove_retention("old/"),
            5..8 => commit.delete(lane, key),
            8..11 => commit.append(lane, "m/", value).expire_after(SECOND),
            11 => {
                commit.delete(lane, key.clone()).put(lane, key.clone(), "a").put(lane, key, value)
            }
            _ => commit.put(lane, key, value),
        }
    }

    fn write(&mut self, storm: &mut Storm, owner: &Owner) {
        let asked = self.invent();
        let is_erasure = asked.is_erasure();
        let (commit, is_held) = (self.placed(owner, asked), !self.last.holds.is_empty());
        if self.rng.u8(..5) == 0 {
            return self.strays.push((owner.survey.site, commit));
        }
        match self.save(storm, owner.survey.site, commit) {
            Some(Err(CommitError::Refused(Cause::Held, _))) => {
                assert!(is_held && is_erasure);
                storm.count("refused as held");
            }
            Some(Ok(_)) => assert!(!(is_held && is_erasure)),
            _ => {}
        }
    }

    /// A slice of a partition's timekeeper and of its expirer.
    fn tend(&mut self, storm: &mut Storm, index: usize, is_calm: bool) {
        let (store, survey) =
            (storm.partitions[index].store.clone(), storm.partitions[index].survey());
        let timed = self.keepers[index].0.tend(&store, &survey, true);
        let is_taken = |part: &Saved<Part>| {
            let State::Sealed(by) = &part.value.state else { return true };
            let target = &storm.partitions[by.target.partition as usize].store;
            let stage = target.get(0, Stage::key(by.id)).unwrap();
            stage.is_some_and(|it| matches!(decode(&it.value), Ok(Stage::Taken(_))))
        };
        let ruled = self.keepers[index].1.find(&store, &survey, |it| !is_taken(it)).unwrap();
        let mut send = |this: &mut Self, commit: Commit, what| {
            if !is_calm && this.rng.u8(..4) == 0 {
                this.strays.push((survey.site, commit));
                return false;
            }
            let before = (this.last.live.len(), this.last.preserved.len());
            let is_saved = matches!(this.save(storm, survey.site, commit), Some(Ok(_)));
            if this.last.preserved.len() > before.1 {
                storm.count("a timer preserved");
            } else if this.last.live.len() < before.0 {
                storm.count(what);
            }
            is_saved
        };
        let ended = timed.into_iter().map(Result::unwrap);
        let ended =
            Vec::from_iter(ended.map(|it| (send(self, it.commit.clone(), "timed out"), it)));
        self.keepers[index].0.settle(&survey, ended.into_iter().map(|it| (it.1, it.0)));
        for commit in ruled.into_iter().flat_map(Result::unwrap) {
            if !send(self, commit.clone(), "expired by a rule") {
                self.keepers[index].1.failed(&commit.ops[0]);
            }
        }
    }

    fn act(&mut self, storm: &mut Storm) {
        self.check(storm, None);
        let (index, name) = (self.rng.usize(..3), self.rng.choice(["a", "b"]).unwrap());
        match (self.rng.u16(..400), self.find(storm)) {
            (0..60, Some(owner)) => self.write(storm, &owner),
            (60..62, Some(owner)) => _ = self.change(storm, &owner, name, true),
            (62..64, Some(owner)) => _ = self.change(storm, &owner, name, false),
            (64..70, _) => {
                let (position, to) = (Positions::from(self.position()), index as u32);
                let pace = Pace { linger: Duration::ZERO, ..Pace::default() };
                storm.command(async move |pool| drop(pool.start(&position, to, pace).await));
            }
            (70, _) if self.has_pool_rules => {
                let after = self.rng.choice([None, Some(SECOND), Some(SECOND)]).unwrap();
                storm.command(async move |pool| drop(pool.retain(&"old/".into(), after).await));
            }
            (71..80, _) if !self.strays.is_empty() => {
                let (site, commit) = self.strays.swap_remove(self.rng.usize(..self.strays.len()));
                self.save(storm, site, commit);
            }
            // Other groups see a new tenure when a neighbour's hold changes.
            (80, _) => {
                let (survey, tenant) = (storm.surveys().remove(index), storm.tenants[0].position);
                let deed = survey.deeds().find(|it| it.value.positions.contains(tenant));
                if let Some(Ok(commit)) = deed.map(|it| survey.remove_hold(it, b"nobody", name)) {
                    save(storm, survey.site, commit);
                }
            }
            (100..200, _) => self.tend(storm, index, false),
            _ => {}
        }
    }
}

fn save(storm: &mut Storm, site: Site, commit: Commit) -> Option<Outcome> {
    let partition =
        Some(&mut storm.partitions[site.partition as usize]).filter(|it| it.site() == site)?;
    let outcome = partition.store.commit(commit);
    match &outcome {
        Err(CommitError::Unknown(..)) => partition.crash(),
        Err(CommitError::Invalid(why)) => panic!("{why}"),
        _ => {}
    }
    storm.check();
    Some(outcome)
}

impl Storm {
    pub fn stir_legal(&mut self) {
        let Some(mut legal) = self.legal.take() else { return };
        legal.act(self);
        self.legal = Some(legal);
    }

    /// Requires that the group can leave nothing behind, once its holds are removed.
    pub fn end_legal(&mut self) {
        let Some(mut legal) = self.legal.take() else { return };
        legal.check(self, None);
        for name in ["a", "b"] {
            assert!(legal.change(self, &legal.find(self).unwrap(), name, false));
        }
        legal.must(self, Commit::new().remove_retention("old/"));
        legal.must(self, Commit { group: None, ..Commit::erasing(legal.group.clone()) });
        let holds = self
            .partitions
            .iter()
            .flat_map(|it| it.store.scan(Scan::prefix(0, "s/legal/")).unwrap().entries);
        assert_eq!(Vec::from_iter(holds), [], "a hold was left with a copy that is dropped");
    }
}

impl Legal {
    fn try_to(&mut self, storm: &mut Storm, commit: Commit) -> Outcome {
        let owner = self.find(storm).unwrap();
        self.save(storm, owner.survey.site, self.placed(&owner, commit)).unwrap()
    }

    fn must(&mut self, storm: &mut Storm, commit: Commit) -> Seq {
        self.try_to(storm, commit).unwrap().seq
    }

    fn hold(&mut self, storm: &mut Storm, sets: bool) {
        assert!(self.change(storm, &self.find(storm).unwrap(), "case", sets));
    }

    /// Lets timers and rules do all that they will in some seconds.
    fn wait(&mut self, storm: &mut Storm) {
        for _ in 0..40 {
            storm.world.run_for(SECOND / 4);
            self.tend(storm, self.last.partition as usize, true);
        }
    }

    fn values(set: &BTreeSet<Value>) -> Vec<&str> {
        set.iter().map(|it| str::from_utf8(&it.2).unwrap()).collect()
    }
}

fn held() -> (Storm, Legal) {
    let (mut storm, mut legal) = (founded(), Legal::new(0, true));
    legal.hold(&mut storm, true);
    (storm, legal)
}

fn is_refused(outcome: Outcome, cause: Cause) -> bool {
    matches!(outcome, Err(CommitError::Refused(own, _)) if own == cause)
}

#[test]
fn a_retry_gets_its_receipt_across_a_hold_and_preserves_nothing_more() {
    let (mut storm, mut legal) = (founded(), Legal::new(0, true));
    let all = Op::DeleteRange { shard: 1, start: "".into(), end: None, before_seq: None };
    let before = Commit::new().id("c", 1).op(all).put(1, "k", "first");
    let seq = legal.must(&mut storm, before.clone());
    let late = legal.placed(&legal.find(&storm).unwrap(), Commit::new().delete(1, "k"));
    legal.hold(&mut storm, true);
    let site = legal.find(&storm).unwrap().survey.site;
    assert!(is_refused(legal.save(&mut storm, site, late).unwrap(), Cause::Moved));
    assert_eq!(legal.must(&mut storm, before), seq);

    let edit = Commit::new().id("c", 2).when(1, "k", Expect::Version(seq)).put(1, "k", "second");
    let [first, again] = [(); 2].map(|()| legal.must(&mut storm, edit.clone()));
    assert_eq!((again, Legal::values(&legal.last.preserved)), (first, vec!["first"]));
}

#[test]
fn neither_a_counter_nor_an_unchanged_value_is_preserved() {
    let (mut storm, mut legal) = held();
    for _ in 0..2 {
        let commit = Commit::new().add(1, COUNTER, 1).put(2, "k", "same");
        legal.must(&mut storm, Commit { skip_unchanged: true, ..commit });
    }
    assert_eq!(legal.last.preserved.len(), 0);
    legal.must(&mut storm, Commit::new().add(1, COUNTER, 1).delete(1, COUNTER));
    assert_eq!(Legal::values(&legal.last.preserved), ["2"]);
}

#[test]
fn an_add_preserves_any_value_that_adds_did_not_write_under_the_hold() {
    let (mut storm, mut legal) = (founded(), Legal::new(0, true));
    let add = |by| Commit::new().add(1, COUNTER, by);
    legal.must(&mut storm, add(1));
    legal.hold(&mut storm, true);
    let put_and_add = Commit::new().put(1, COUNTER, "40").add(1, COUNTER, 1);
    for commit in [add(1), add(1), Commit::new().put(1, COUNTER, "20"), add(1), put_and_add, add(1)]
    {
        legal.must(&mut storm, commit);
    }
    assert_eq!(Legal::values(&legal.last.preserved), ["1", "20", "21", "3", "41"]);
    legal.hold(&mut storm, false);
    legal.hold(&mut storm, true);
    legal.must(&mut storm, add(1));
    assert_eq!(Legal::values(&legal.last.preserved), ["42"]);
}

#[test]
fn a_range_delete_and_an_expiry_preserve_just_what_they_end() {
    let (mut storm, mut legal) = held();
    let put_all =
        |keys: &[&'static str]| keys.iter().fold(Commit::new(), |all, it| all.put(1, *it, *it));
    legal.must(&mut storm, put_all(&["a/1", "a/2", "b/1/m/", "b/1/n/", "c/1"]).put(2, "a/1", "x"));
    let before_seq = legal.must(&mut storm, put_all(&["b/2/m/", "c/2"]));
    let old =
        Op::DeleteRange { shard: 1, start: "c".into(), end: None, before_seq: Some(before_seq) };
    let commit = put_all(&["a/3"]).delete(1, "a/1").delete_prefix(1, "a/").delete_prefix(1, "a/2");
    let expiry = Op::Expire { shard: 1, pattern: "b/*/m/".into(), before_seq };
    legal.must(&mut storm, commit.op(old).op(expiry));
    assert_eq!(Legal::values(&legal.last.preserved), ["a/1", "a/2", "b/1/m/", "c/1"]);
    assert_eq!(Legal::values(&legal.last.live), ["b/1/n/", "b/2/m/", "c/2", "x"]);
}

#[test]
fn a_range_delete_preserves_many_pages_from_the_disk_and_what_its_own_batch_has_put() {
    let (mut storm, mut legal) = held();
    let all = (0..3000).fold(Commit::new(), |all, it| all.put(1, it.to_string(), vec![1; 1000]));
    legal.must(&mut storm, all);
    let index = legal.last.partition as usize;
    storm.partitions[index].store.compact(None).unwrap();
    storm.partitions[index].crash();
    let owner = legal.find(&storm).unwrap();
    for commit in [Commit::new().put(1, "last", ""), Commit::new().delete_prefix(1, "")] {
        owner.store.submit(legal.placed(&owner, commit), |it| _ = it.unwrap());
    }
    storm.world.run_for(10 * SECOND);
    let look = legal.look(&owner);
    assert_eq!([look.live.len(), look.preserved.len()], [0, 3001]);
}

#[test]
fn other_commits_pass_one_whose_long_range_is_being_read_and_it_misses_none_of_theirs() {
    // Small values stay in memory, where nothing but its length keeps a range from the order stage.
    for (is_for_all, size) in [(false, 0), (true, 0), (false, 1000), (true, 1000)] {
        let (mut storm, mut legal) = held();
        let put = |all: Commit, it: u32| all.put(1, format!("{it:04}"), vec![b'v'; size]);
        let is_old = |it: &u32| it % 500 < 3 || it % 500 == 20;
        legal.must(&mut storm, (0..3000).filter(is_old).fold(Commit::new(), put));
        let rest = (0..3000).filter(|it| !is_old(it)).fold(Commit::new(), put);
        let before_seq = Some(legal.must(&mut storm, rest)).filter(|_| !is_for_all);
        let sweep = Op::DeleteRange { shard: 1, start: "".into(), end: None, before_seq };
        let (owner, seqs) = (legal.find(&storm).unwrap(), Arc::new(Mutex::new([0; 2])));
        let commits = [Commit::new().op(sweep), Commit::new().put(1, "0000", "").put(1, "z", "")];
        for (at, commit) in commits.into_iter().enumerate() {
            let (mut commit, seqs) = (legal.placed(&owner, commit), seqs.clone());
            // So the second reads nothing, as another group's would not.
            commit.conditions.retain(|it| at == 0 || it.expect != Expect::Preserving);
            owner.store.submit(commit, move |it| seqs.lock().unwrap()[at] = it.unwrap().seq);
        }
        storm.world.run_for(10 * SECOND);
        let ([swept, other], look) = (*seqs.lock().unwrap(), legal.look(&owner));
        assert!(other < swept, "{other} {swept}");
        let counts = if is_for_all { [0, 3001] } else { [2978, 23] };
        assert_eq!([look.live.len(), look.preserved.len()], counts);
    }
}

#[test]
fn a_later_hold_keeps_what_a_counter_was_when_it_was_set() {
    let (mut storm, mut legal) = held();
    legal.must(&mut storm, Commit::new().add(1, COUNTER, 7));
    let owner = legal.find(&storm).unwrap();
    assert!(legal.change(&mut storm, &owner, "later", true));
    (0..2).for_each(|_| _ = legal.must(&mut storm, Commit::new().add(1, COUNTER, 1)));
    assert_eq!(Legal::values(&legal.last.preserved), ["7"]);
}

#[test]
fn a_put_whose_key_has_a_blank_preserves_beside_an_append_or_an_add() {
    for beside in
        [Commit::new().append(1, "m/", ""), Commit::new().add(1, format!("m/{:020}", 9001), 1)]
    {
        let (mut storm, mut legal) = held();
        let imported = Commit::new().put(1, format!("x/{:020}", 9000), "");
        legal.must(&mut storm, imported.put(1, format!("m/{:020}", 9001), "7"));
        let blanks = [Blank::of_key(2, Fill::Number(0))].into();
        let mut commit = Commit::new().append(1, "x/", "");
        commit.ops.push(Op::PutWith { shard: 1, key: "m/".into(), value: "1".into(), blanks });
        commit.ops.extend(beside.ops);
        legal.must(&mut storm, commit);
        assert_eq!(Legal::values(&legal.last.preserved), ["7"]);
    }
}

#[test]
fn small_deletes_of_large_values_share_no_batch() {
    let (mut storm, mut legal) = held();
    let keys = || (0..8).map(|it: u8| it.to_string());
    keys().for_each(|key| _ = legal.must(&mut storm, Commit::new().put(1, key, vec![1; 1 << 20])));
    let (owner, roots) = (legal.find(&storm).unwrap(), Arc::new(Mutex::new(Vec::new())));
    for key in keys() {
        let (commit, roots) = (legal.placed(&owner, Commit::new().delete(1, key)), roots.clone());
        owner.store.submit(commit, move |it| roots.lock().unwrap().push(it.unwrap().root_seq));
    }
    storm.world.run_for(10 * SECOND);
    assert_eq!(BTreeSet::from_iter(roots.lock().unwrap().clone()).len(), 8);
}

#[test]
fn no_hold_preserves_an_idempotency_key() {
    let (mut storm, mut legal) = held();
    let commit = Commit::new().put(1, "k", "v").in_group(legal.group.clone());
    let mut attempt = Attempt::new(commit, "key".into()).unwrap();
    let saved = legal.try_to(&mut storm, Commit { group: None, ..attempt.next() });
    attempt.hear(saved).unwrap().unwrap();
    let Owner { store, seat, .. } = legal.find(&storm).unwrap();
    let own = seat.copy.own_key(legal.position(), b"", b"");
    let count =
        || store.scan(Scan::prefix(seat.copy.first_shard, own.clone())).unwrap().entries.len();
    assert_eq!(count(), 2, "its record, and that one's timer");
    storm.world.run_for(Duration::from_mins(12));
    legal.wait(&mut storm);
    assert_eq!(count(), 0);
}

#[test]
fn a_hold_refuses_a_keyed_commit_for_good() {
    let (mut storm, mut legal) = held();
    legal.must(&mut storm, Commit::new().put(1, "k", "v"));
    let commit = Commit::erasing(legal.group.clone());
    let attempt = || Attempt::new(commit.clone(), "key".into()).unwrap();
    let end = |storm: &mut _, legal: &mut Legal, mut attempt: Attempt| loop {
        let outcome = legal.try_to(storm, Commit { group: None, ..attempt.next() });
        if let Some(outcome) = attempt.hear(outcome) {
            break outcome;
        }
    };
    let delayed = attempt();
    let refused = end(&mut storm, &mut legal, attempt());
    assert!(matches!(refused, Err(CommitError::Refused(Cause::Held, _))), "{refused:?}");
    legal.hold(&mut storm, false);
    let refused = end(&mut storm, &mut legal, delayed);
    assert!(matches!(refused, Err(CommitError::Refused(Cause::Held, _))), "{refused:?}");
}

#[test]
fn rules_pause_for_a_held_group_alone_and_go_on_after_its_hold() {
    let (mut storm, mut legal) = held();
    let deed = legal.find(&storm).unwrap().seat.deed;
    let mut others = (1..).map(|seed| Legal::new(seed, true));
    let mut other = others.find(|it| it.find(&storm).unwrap().seat.deed == deed).unwrap();
    let keys = Commit::new().put(1, "old/1", "own").put(1, "m/1", "pool's");
    legal.must(&mut storm, keys.set_retention("old/", SECOND));
    other.must(&mut storm, Commit::new().put(1, "m/1", ""));
    storm.finish(async |pool| pool.retain(&"m/".into(), Some(SECOND)).await.unwrap());
    legal.wait(&mut storm);
    other.check(&mut storm, None);
    assert_eq!([legal.last.live.len(), other.last.live.len()], [2, 0]);
    legal.hold(&mut storm, false);
    legal.wait(&mut storm);
    assert_eq!(legal.last.live.len(), 0);
}

#[test]
fn a_hold_cancels_a_move_and_a_take_copies_the_holds_of_its_seal() {
    let (mut storm, mut legal) = (founded(), Legal::new(0, true));
    legal.must(&mut storm, Commit::new().put(1, "k", "first"));
    let (position, to) = (Positions::from(legal.position()), (legal.last.partition + 1) % 3);
    for is_cancelled in [true, false] {
        let position = position.clone();
        storm.finish(async move |pool| {
            drop(pool.start(&position, to, Pace::default()).await.unwrap())
        });
        if is_cancelled {
            legal.hold(&mut storm, true);
        }
        legal.must(&mut storm, Commit::new().put(1, "k", "next"));
        storm.finish(async move |pool| pool.carry_on(to).await.unwrap());
        legal.check(&mut storm, None);
        assert_eq!(legal.last.partition != to, is_cancelled);
    }
    assert_eq!((legal.last.holds.len(), legal.last.preserved.len()), (1, 2));
}

#[test]
fn on_a_full_disk_a_hold_can_be_set_and_a_delete_that_preserves_waits() {
    let (mut storm, mut legal) = (founded(), Legal::new(0, true));
    let value = String::from_iter(std::iter::repeat_with(|| legal.rng.alphabetic()).take(30_000));
    legal.must(&mut storm, Commit::new().put(1, "k", value).expire_after(SECOND));
    let index = legal.last.partition as usize;
    storm.partitions[index].fill(true);
    legal.hold(&mut storm, true);
    assert!(is_refused(legal.try_to(&mut storm, Commit::new().delete(1, "k")), Cause::DiskFull));
    legal.wait(&mut storm);
    assert_eq!(legal.last.live.len(), 1);
    storm.partitions[index].fill(false);
    legal.wait(&mut storm);
    assert_eq!([legal.last.live.len(), legal.last.preserved.len()], [0, 1]);
    let bytes = Host::all_preserved_bytes(&storm.partitions[index].store, &storm.surveys()[index]);
    assert!((30_000..30_100).contains(&bytes.unwrap()));
}

#[test]
fn the_largest_values_are_preserved_whole_and_their_timers_take_turns() {
    let (mut storm, mut legal) = held();
    let keys = || (0..5).map(|it: u8| (it.to_string(), vec![it; limits::VALUE_BYTES]));
    keys().for_each(|(key, value)| _ = legal.must(&mut storm, Commit::new().put(1, key, value)));
    let at_once = keys().fold(Commit::new(), |all, it| all.delete(1, it.0));
    for commit in [at_once, Commit::new().delete_prefix(1, "")] {
        let Err(CommitError::Conflict(why)) = legal.try_to(&mut storm, commit) else { panic!() };
        assert!(why.ends_with("split it") && !why.contains("hold"), "{why}");
    }
    legal.must(&mut storm, keys().fold(Commit::new(), |all, it| all.delete_after(1, it.0, SECOND)));
    legal.wait(&mut storm);
    assert_eq!([legal.last.live.len(), legal.last.preserved.len()], [0, 5]);
}

#[test]
fn the_pools_rule_costs_a_held_groups_neighbours_only_what_they_have_due() {
    let (mut storm, mut legal) = held();
    let Owner { store, survey, seat, deed } = legal.find(&storm).unwrap();
    let names = (0..).map(|it: u32| Group::new(it.to_string()));
    let near = names.filter(|it| deed.value.positions.contains(Position::of(&it.name)));
    for group in near.take(2000) {
        let mut commit = Commit::new().put(0, "typing/1", "").put(0, "m/1", "");
        let group = (&group, Position::of(&group.name));
        Translator::default().commit(group, Some(&seat), &mut commit).unwrap();
        store.submit(commit, |it| _ = it.unwrap());
    }
    legal.must(&mut storm, Commit::new().put(1, "typing/1", "held"));
    storm.finish(async |pool| pool.retain(&"typing/".into(), Some(SECOND)).await.unwrap());
    storm.world.run_for(5 * SECOND);
    let mut expirer = Expirer::default();
    for _ in 0..2 {
        let found = expirer.find(&store, &survey, |_| false).unwrap();
        for commit in found.into_iter().flat_map(Result::unwrap) {
            store.submit(commit, |it| _ = it.unwrap());
        }
        storm.world.run_for(SECOND / 5);
    }
    let all = seat.copy.all_shards().flat_map(|it| store.scan(Scan::all(it)).unwrap().entries);
    let keys = Vec::from_iter(all.map(|it| it.key));
    let count = |end: &[u8]| keys.iter().filter(|it| it.ends_with(end)).count();
    assert_eq!([count(b"/typing/1"), count(b"/m/1")], [1, 2000]);
}

#[test]
fn a_movers_progress_outdates_no_view_of_the_holds() {
    let (mut storm, mut legal) = held();
    let store = legal.find(&storm).unwrap().store;
    let (set, progress) = (store.head().seq, Commit::new().put(0, Stage::key(7), ""));
    let saved = store.commit(progress.add(0, "h/7", 1)).unwrap().seq;
    assert_eq!([store.surveyed_changed(), store.deeds_changed()], [set, saved]);
    store.commit(Commit::new().delete(0, Stage::key(7))).unwrap();
    legal.hold(&mut storm, false);
    assert_eq!(store.surveyed_changed(), store.head().seq);
}
