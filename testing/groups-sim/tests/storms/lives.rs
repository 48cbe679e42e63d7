//! A timer belongs to one life of its key, and is found by the index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::feed::{Note, Scope};
use shardroot_groups::records::{Pace, Survey};
use shardroot_groups::timers::{Agenda, Indexer, Timekeeper, Timer, has_ended};
use shardroot_groups::{Position, Positions, Seat, Translator, keys};
use shardroot_store::observer::{Cursor, Observer};
use shardroot_store::timers::index::{self, Due, Hint};
use shardroot_store::{
    Answer, Bytes, Commit, CommitError, DEEDS_SHARD, Deed, Error, Expect, Group, Item, Level, Op,
    Outcome, Read, Scan, Store,
};

use crate::races::founded;
use crate::storm::Storm;

/// Time passes in such steps, and every deadline lies halfway between two.
const STEP: Duration = Duration::from_secs(100);

/// One group, and the node that serves it.
struct Scene {
    storm: Storm,
    group: Group,
    agenda: Arc<Agenda>,
    keeper: Timekeeper,
    indexer: Indexer,
}

impl Scene {
    fn new() -> Self {
        let group = Group { lanes: ["c/1", "c/2"].map(Bytes::from).into(), ..Group::new("acme") };
        let agenda = Arc::<Agenda>::default();
        let keeper = Timekeeper::new(agenda.clone());
        Self { storm: founded(), group, agenda, keeper, indexer: Indexer::default() }
    }

    fn place_of(&self, group: &Group) -> (Store, Survey, Seat) {
        let mut all = self.storm.surveys().into_iter().zip(&self.storm.partitions);
        let found = all.find_map(|(survey, partition)| {
            let position = Position::of(&group.name);
            let seat =
                survey.seat(survey.deeds().find(|it| it.value.positions.contains(position))?);
            Some((partition.store.clone(), survey, seat))
        });
        found.unwrap()
    }

    fn place(&self) -> (Store, Survey, Seat) {
        self.place_of(&self.group)
    }

    fn commit(&self, mut commit: Commit) -> Outcome {
        let ((store, _, seat), position) = (self.place(), Position::of(&self.group.name));
        Translator::default().commit((&self.group, position), Some(&seat), &mut commit).unwrap();
        store.commit(commit)
    }

    /// Has the timekeeper and the indexer do all that they would by now.
    fn tend(&mut self) {
        loop {
            let (store, survey, _) = self.place();
            let due = self.keeper.tend(&store, &survey, true).into_iter().map(Result::unwrap);
            let ended = Vec::from_iter(due.map(|it| (store.commit(it.commit.clone()).is_ok(), it)));
            self.keeper.settle(&survey, ended.into_iter().map(|it| (it.1, it.0)));
            if let Some(commit) = self.indexer.tend(&store, &survey).unwrap() {
                self.indexer.settle(store.commit(commit).is_ok());
            } else if !self.keeper.is_behind() && !self.indexer.is_busy() {
                return;
            }
        }
    }

    /// Makes its partition one whose cluster still has nodes of 0.6.0.
    fn go_back_a_level(&self) {
        let (store, survey, _) = self.place();
        let forget = |all: Commit, copy: &u32| all.delete(DEEDS_SHARD, index::indexed(*copy));
        store.commit(survey.indexed.iter().fold(Commit::new(), forget)).unwrap();
        store.set_lone_level(Level::FIVE);
    }

    /// Moves its whole range.
    fn move_on(&mut self) {
        let (_, survey, seat) = self.place();
        let deed = survey.deeds().find(|it| it.value.copy == seat.copy).unwrap();
        let (all, to): (Positions, _) =
            (deed.value.positions.clone(), (survey.site.partition + 1) % 3);
        self.storm.finish(async move |pool| {
            pool.start(&all, to, Pace::default()).await.unwrap();
            pool.carry_on(to).await.unwrap();
        });
    }

    fn read(&self, read: Read, staleness: Option<Duration>) -> Result<Vec<Bytes>, Error> {
        let ((store, survey, seat), mut reads) = (self.place(), [read]);
        let position = Position::of(&self.group.name);
        Translator::default().reads((&self.group, position), seat.copy, &mut reads).unwrap();
        let bar =
            self.agenda.bar((&store, staleness), (&survey, &seat), (position, &self.group.name));
        let deed = Deed::new(seat.deed, seat.tenure).with_bar(bar);
        Ok(match store.under_deed(deed.into()).read(&reads)?.answers.remove(0) {
            Answer::Value(found) => Vec::from_iter(found.map(|it| it.value)),
            Answer::Page(page) => page.entries.into_iter().map(|it| it.value).collect(),
        })
    }

    fn get(&self, key: &'static str) -> Result<Vec<Bytes>, Error> {
        self.read(Read::Get { shard: 1, key: key.into() }, None)
    }

    /// All that its copy has.
    fn stored(&self) -> Vec<Item> {
        let (store, _, seat) = self.place();
        seat.copy.all_shards().flat_map(|it| store.scan(Scan::all(it)).unwrap().entries).collect()
    }

    /// Requires that each timer has its hint and its mark, and each mark its timer.
    fn check_index(&self) {
        let all = self.stored();
        let values = BTreeMap::from_iter(all.iter().map(|it| (&it.key[..], &it.value[..])));
        let timers = Vec::from_iter(all.iter().filter(|it| Due::of(&it.key).is_some()));
        for Item { key, value, .. } in &timers {
            assert!(values.contains_key(&Hint::of(key).unwrap().key()[..]), "a timer has no hint");
            let mark = index::mark(&index::target(key, value)).unwrap();
            assert_eq!(values.get(&mark[..]).and_then(|it| Due::decode(it)), Due::of(key));
        }
        assert_eq!(all.iter().filter(|it| index::is_mark(&it.key)).count(), timers.len());
    }
}

/// Bugs 1703 and 1724.
#[test]
fn keys_and_timers_do_as_a_model_says_however_late_the_timekeeper_is() {
    for seed in 0..12 {
        let (mut scene, mut rng) = (Scene::new(), Rng::with_seed(seed));
        // By lane and key: a version, a counter, and the first step at which it is gone.
        let mut model = BTreeMap::<(u32, String), (u64, i64, u32)>::new();
        let (began, mut moves) = (scene.storm.world.now(), 0);
        for step in 0..60 {
            model.retain(|_, it| it.2 > step);
            for _ in 0..rng.u8(..6) {
                let (mut commit, mut next, mut holds) = (Commit::new(), model.clone(), true);
                let mut waiting = BTreeMap::new();
                for _ in 0..rng.u8(1..6) {
                    let name @ (lane, key) = &(rng.u32(1..3), format!("k{}", rng.u8(..4)));
                    let (lane, key, steps) = (*lane, key.clone(), rng.u32(..4));
                    let mut write = |next: &mut BTreeMap<_, _>, by: Option<i64>| {
                        let it = next.entry(name.clone()).or_insert((0, 0, u32::MAX));
                        let end = waiting.remove(name).map_or(it.2, |end| it.2.min(end));
                        *it = (u64::MAX, by.map_or(7, |by| it.1 + by), end);
                    };
                    commit = match rng.u8(..20) {
                        0..6 => (write(&mut next, None), commit.put(lane, key, "7")).1,
                        6..8 => (write(&mut next, Some(1)), commit.add(lane, key, 1)).1,
                        8..14 => {
                            let end = match next.get_mut(name) {
                                Some(it) => &mut it.2,
                                None => waiting.entry(name.clone()).or_insert(u32::MAX),
                            };
                            *end = (step + steps + 1).min(*end);
                            commit.delete_after(lane, key, STEP * steps + STEP / 2)
                        }
                        14..16 => {
                            (next.remove(name), waiting.remove(name), commit.delete(lane, key)).2
                        }
                        16..18 => {
                            let before =
                                rng.bool().then(|| model.get(name)).flatten().map(|it| it.0);
                            next.retain(|it, had| {
                                it.0 != lane || before.is_some_and(|seq| had.0 >= seq)
                            });
                            let (start, end) = (Bytes::new(), None);
                            commit.op(Op::DeleteRange {
                                shard: lane,
                                start,
                                end,
                                before_seq: before,
                            })
                        }
                        _ => {
                            holds &= model.contains_key(name);
                            commit.when(lane, key, Expect::Present)
                        }
                    };
                }
                match scene.commit(commit.clone()) {
                    Ok(receipt) if holds => {
                        next.values_mut().for_each(|it| it.0 = it.0.min(receipt.seq));
                        model = next;
                    }
                    Err(CommitError::Conflict(_)) if !holds => {}
                    other => panic!("seed {seed}, step {step}: {other:?} for {commit:?}"),
                }
                scene.check_index();
            }
            if rng.u8(..20) == 0 && moves < 2 {
                moves += 1;
                scene.move_on();
                scene.check_index();
            }
            if rng.u8(..3) == 0 {
                scene.tend();
                let lanes = scene.stored().into_iter().filter(|it| keys::prefix_len(&it.key) > 0);
                let found = BTreeSet::from_iter(lanes.map(|it| (it.version, it.value)));
                let wanted = model.values().map(|it| (it.0, Bytes::from(it.1.to_string())));
                assert_eq!(found, wanted.collect(), "seed {seed}, step {step}");
            }
            scene.storm.world.run_for(began + STEP * (step + 1) - scene.storm.world.now());
        }
        scene.commit(Commit { group: None, ..Commit::erasing(scene.group.clone()) }).unwrap();
        scene.storm.world.run_for(STEP * 6);
        scene.tend();
        let copy = scene.place().2.copy.number;
        let flags = index::flag(copy)..Hint::bound(copy, 0);
        assert_eq!(scene.stored().iter().find(|it| !flags.contains(&it.key)), None, "seed {seed}");
    }
}

/// Bug 1724. It also keeps one commit's keys together, and tells feeds which deletes were timers'.
#[test]
fn a_commit_that_meets_a_late_timer_goes_just_after_its_delete() {
    let scene = Scene::new();
    let set = Commit::new().put(1, "code", "4711").expire_after(STEP);
    let set =
        set.put(2, "copy", "4711").expire_after(STEP).put(1, "other", "").expire_after(2 * STEP);
    let (seq, (store, _, seat)) = (scene.commit(set).unwrap().seq, scene.place());
    scene.storm.world.run_for(STEP + Duration::from_secs(1));
    let redeem = Commit::new().when(1, "code", Expect::Value("4711".into())).put(1, "session", "");
    assert!(matches!(scene.commit(redeem), Err(CommitError::Conflict(_))));
    scene.commit(Commit::new().delete(1, "other")).unwrap();

    let (scope, observer) =
        (Scope::Group(scene.group.clone()), Observer::of_saved(&store, <_>::default()));
    let sieve = shardroot_types::Selection {
        shards: Vec::new(),
        prefixes: scope.prefixes(seat.copy.number),
    };
    let mut feed = observer.unwrap().feed(Cursor::at(store.info(), seq), &[]).unwrap();
    let (sieve, changes) = (shardroot_types::Sieve::from(sieve), feed.advance(1 << 20).unwrap());
    let notes = changes.iter().filter_map(|it| sieve.sift(it)).flat_map(|it| scope.notes(it));
    let seen = Vec::from_iter(notes.map(|note| match note {
        Note::Commit { change, expired, .. } => (change.ops.len(), expired),
        other => panic!("{other:?}"),
    }));
    assert_eq!(seen, [(2, true), (1, false)]);
}

/// Bugs 1643, 1738 and 1739.
#[test]
fn a_late_timer_holds_up_only_its_key_and_a_stale_read_leaves_that_out() {
    let scene = Scene::new();
    let put = |all: Commit, key: &str| all.put(1, key.to_owned(), key.to_owned());
    let set = ["a", "c", "d"]
        .into_iter()
        .fold(Commit::new(), |all, key| put(all, key).expire_after(STEP));
    scene.commit(["b", "e", "f"].into_iter().fold(set, put)).unwrap();
    scene.storm.world.run_for(STEP + Duration::from_secs(1));
    assert_eq!(scene.get("b").unwrap(), ["b"]);
    assert!(matches!(scene.get("a"), Err(Error::Unavailable(_))));
    let (page, stale) = (Read::Scan(Scan::all(1).limit(2)), Some(Duration::ZERO));
    assert!(matches!(scene.read(page.clone(), None), Err(Error::Unavailable(_))));
    assert_eq!(scene.read(page, stale).unwrap(), ["b", "e"]);
    assert!(scene.read(Read::Get { shard: 1, key: "a".into() }, stale).unwrap().is_empty());

    let (store, survey, seat) = scene.place();
    let key = scene.stored().into_iter().find(|it| it.value == "a").unwrap().key;
    assert!(scene.agenda.bar_for_key(&store, (&survey, &seat), &key).is_some());
    let lane = seat.copy.scans(&scene.group).remove(0);
    let (late, mut page) =
        (scene.agenda.late_keys(&store, (&survey, &seat)), store.scan(lane.clone()).unwrap());
    late.unwrap()
        .thin((lane.shard, &mut page), |it| Ok(store.read(&[it])?.answers.remove(0)))
        .unwrap();
    assert_eq!(Vec::from_iter(page.entries.into_iter().map(|it| it.value)), ["b", "e", "f"]);
}

/// Bug 1906. The order stage read each key's mark again, and deleted it twice.
#[test]
fn the_store_adds_nothing_to_a_timekeepers_commit_but_the_end_of_its_hint() {
    let mut scene = Scene::new();
    let set = |all: Commit, nth| all.put(1, format!("k{nth}"), "").expire_after(STEP);
    scene.commit((0..20).fold(Commit::new(), set)).unwrap();
    scene.tend();
    let (store, ..) = scene.place();
    let seq = store.head().seq;
    scene.storm.world.run_for(STEP + Duration::from_secs(1));
    scene.tend();
    let observer = Observer::of_saved(&store, <_>::default()).unwrap();
    let mut feed = observer.feed(Cursor::at(store.info(), seq), &[]).unwrap();
    let ops: usize = feed.advance(1 << 20).unwrap().iter().map(|it| it.ops.len()).sum();
    assert_eq!(ops, 3 * 20 + 1);
    scene.check_index();
}

/// However long a slice waits behind callers' commits, the next ends as many timers as those have set.
#[test]
fn a_slice_keeps_pace_with_the_timers_that_were_set_since_the_last() {
    for (groups, each) in [(2000, 1), (1, 2000)] {
        let mut scene = Scene::new();
        let ((store, _, seat), first) = (scene.place(), Position::of(&scene.group.name).0);
        let set = |prefix: &str| {
            let mut all = Commit::new().under(seat.deed.clone(), seat.tenure);
            for nth in 0..groups {
                let put =
                    |all: Commit, n| all.put(0, format!("{prefix}{n}"), "").expire_after(STEP);
                let mut commit = (0..each).fold(Commit::new(), put);
                let group = (&Group::new(format!("u{nth}")), Position(first - 1 - nth));
                Translator::default().commit(group, Some(&seat), &mut commit).unwrap();
                all.ops.extend(commit.ops);
            }
            store.commit(all).unwrap();
        };
        set("old");
        scene.tend();
        scene.storm.world.run_for(STEP + Duration::from_secs(1));
        let (survey, mut deletes) = (scene.place().1, 0);
        for _ in 0..2 {
            let slice = scene.keeper.tend(&store, &survey, true).into_iter().map(Result::unwrap);
            let slice = Vec::from_iter(slice.map(|it| (it, true)));
            for (expiry, _) in &slice {
                deletes += expiry.commit.ops.len();
                store.commit(expiry.commit.clone()).unwrap();
            }
            scene.keeper.settle(&survey, slice);
            set("new");
        }
        assert_eq!(deletes, 3 * 2000, "{groups} groups");
    }
}

/// Bugs 1772 and 1820.
#[test]
fn a_timekeeper_keeps_only_what_is_due_soon_and_finds_that_in_one_slice_after_a_move() {
    let mut scene = Scene::new();
    let (store, _, seat) = scene.place();
    let first = Position::of(&scene.group.name).0;
    let mut others = Commit::new().under(seat.deed.clone(), seat.tenure);
    for nth in 0..3000 {
        let mut commit = Commit::new().put(0, "m", "").expire_after(STEP * 1000 + STEP * nth);
        let group = (&Group::new(format!("u{nth}")), Position(first - 1 - u64::from(nth)));
        Translator::default().commit(group, Some(&seat), &mut commit).unwrap();
        others.ops.extend(commit.ops);
    }
    store.commit(others).unwrap();
    scene.commit(Commit::new().put(1, "k", "").expire_after(STEP)).unwrap();
    scene.tend();
    assert_eq!(scene.keeper.queues(), 0);
    scene.move_on();
    scene.storm.world.run_for(STEP);
    let (store, survey, _) = scene.place();
    assert_eq!((scene.keeper.tend(&store, &survey, true).len(), scene.keeper.queues()), (1, 1));
}

#[test]
fn the_timers_of_the_last_release_keep_their_form_until_the_level_rises_and_are_then_adopted() {
    let mut scene = Scene::new();
    scene.go_back_a_level();
    let many = (0..700)
        .fold(Commit::new(), |all, nth| all.put(2, nth.to_string(), "").expire_after(3 * STEP));
    let twice = many.put(1, "twice", "").expire_after(5 * STEP).delete_after(1, "twice", 3 * STEP);
    let set =
        twice.put(1, "soon", "").expire_after(STEP).put(1, "status", "").expire_after(3 * STEP);
    scene.commit(set.delete_after(1, "absent", 3 * STEP)).unwrap();
    scene.storm.world.run_for(2 * STEP);
    scene.tend();
    assert!(scene.get("soon").unwrap().is_empty());
    assert!(!scene.stored().iter().any(|it| index::is_apart(&it.key) || index::is_mark(&it.key)));

    scene.place().0.set_lone_level(Level::SIX);
    scene.tend();
    scene.check_index();
    let (_, survey, seat) = scene.place();
    assert!(survey.indexed.contains(&seat.copy.number));
    let again =
        Commit::new().delete(1, "status").put(1, "status", "lasts").put(1, "absent", "lasts");
    scene.commit(again).unwrap();
    scene.storm.world.run_for(2 * STEP);
    scene.tend();
    scene.commit(Commit::new().put(1, "twice", "lasts")).unwrap();
    scene.storm.world.run_for(2 * STEP);
    scene.tend();
    let left = scene.stored().into_iter().filter(|it| !index::is_apart(&it.key));
    assert_eq!(Vec::from_iter(left.map(|it| it.value)), ["lasts"; 3]);
}

/// Bug 1902. The indexer or the timekeeper may be the first to meet such a timer, also after a move.
#[test]
fn a_timer_of_the_last_release_spares_a_key_that_is_put_anew_before_it_is_adopted() {
    for (adopts_first, moves) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut scene = Scene::new();
        scene.go_back_a_level();
        let timed = [(1, "deleted"), (1, "edited"), (1, "timed"), (2, "swept")].into_iter();
        let set = timed.fold(Commit::new(), |all, it| all.put(it.0, it.1, "").expire_after(STEP));
        scene.commit(set).unwrap();
        scene.place().0.set_lone_level(Level::SIX);
        let sweep = Op::DeleteRange { shard: 2, start: Bytes::new(), end: None, before_seq: None };
        scene.commit(Commit::new().delete(1, "deleted").op(sweep)).unwrap();
        let again = Commit::new().put(1, "deleted", "lasts").put(2, "swept", "lasts");
        scene.commit(again.put(1, "edited", "goes")).unwrap();
        let again = Commit::new().delete(1, "timed").put(1, "timed", "later");
        scene.commit(again.expire_after(3 * STEP)).unwrap();
        if moves {
            scene.move_on();
        }
        // Bug 1980. A dump lists only the timers that still run.
        let (store, _, seat) = scene.place();
        let runs =
            |it: &Item| !has_ended(seat.copy, it, |shard, key| store.get(shard, key)).unwrap();
        let running =
            scene.stored().into_iter().filter(|it| Due::of(&it.key).is_some()).filter(runs);
        let running = Vec::from_iter(running.map(|it| Timer::of(&it, 0).unwrap().key));
        assert_eq!(running, ["edited", "timed"]);
        if adopts_first {
            scene.tend();
        }
        for wanted in [&["lasts", "lasts", "later"][..], &["lasts", "lasts"]] {
            scene.storm.world.run_for(2 * STEP);
            scene.tend();
            let left = scene.stored().into_iter().filter(|it| keys::prefix_len(&it.key) > 0);
            let mut left = Vec::from_iter(left.map(|it| it.value));
            left.sort();
            assert_eq!(left, wanted, "{adopts_first}, {moves}");
        }
    }
}

/// Bug 1903.
#[test]
fn a_delete_of_an_absent_key_ends_its_commits_timer_with_skip_unchanged_too() {
    let mut scene = Scene::new();
    let commit = Commit::new().delete_after(1, "k", STEP).delete(1, "k").put(1, "k", "lasts");
    scene.commit(Commit { skip_unchanged: true, ..commit }).unwrap();
    scene.storm.world.run_for(2 * STEP);
    scene.tend();
    assert_eq!(scene.get("k").unwrap(), ["lasts"]);
}

/// Bug 1997.
#[test]
#[should_panic(expected = "the outage was lost")]
fn an_outage_counts_though_the_machine_has_booted_since() {
    assert!(!outlives_an_outage(true), "the outage was lost");
}

/// Bug 1737.
#[test]
fn an_outage_counts_unless_the_machine_has_booted_since() {
    assert_eq!([false, true].map(outlives_an_outage), [false, true]);
}

/// Whether a key is there after an outage of twice its timer, in which its machine `boots` or not.
fn outlives_an_outage(boots: bool) -> bool {
    let mut scene = Scene::new();
    scene.commit(Commit::new().put(1, "k", "").expire_after(STEP)).unwrap();
    let partition = scene.place().1.site.partition as usize;
    scene.storm.partitions[partition].process.kill();
    scene.storm.world.run_for(2 * STEP);
    let partition = &mut scene.storm.partitions[partition];
    if boots {
        partition.crash()
    } else {
        partition.open()
    }
    scene.tend();
    !scene.get("k").unwrap().is_empty()
}

#[test]
fn a_timer_that_does_nothing_is_skipped_as_unchanged() {
    let mut scene = Scene::new();
    let first = scene.commit(Commit::new().put(1, "k", "").expire_after(2 * STEP)).unwrap();
    let timer = |key: &'static str, after| {
        let op = Op::DeleteAfter { shard: 1, key: key.into(), after, is_appended: false };
        scene.commit(Commit { skip_unchanged: true, ..Commit::new().op(op) }).unwrap().root_seq
    };
    assert_eq!([timer("absent", STEP), timer("k", 3 * STEP)], [first.seq; 2]);
    assert_eq!(timer("k", STEP), first.seq + 1);
    scene.tend();
    scene.check_index();
}
