//! A group whose every key has one timer, and the nodes' timekeepers.
//!
//! A key's value is the world's time at which it may go. Keys are used again once they have gone, and
//! expiries are saved late and twice, so one that outlives its timer would delete a later key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::fleet::Ask;
use shardroot_groups::records::{Pace, Survey};
use shardroot_groups::timers::{self, Agenda, Timekeeper, Timer};
use shardroot_groups::{Position, Positions, Seat, Translator, keys};
use shardroot_store::{
    Blank, Bytes, Commit, CommitError, Deed, Error, Expect, Fill, Group, Op, Read, Scan, Store,
};

use crate::races::founded;
use crate::storm::Storm;

/// By its partition's clock, no read shows a key this long after its deadline.
const PROMISED: u64 = 100_000;

pub struct Timers {
    group: Group,
    /// By partition.
    keepers: Vec<(Arc<Agenda>, Timekeeper)>,
    /// Expiries that may yet be saved, with their partitions and epochs.
    strays: Vec<(usize, u64, Commit)>,
    /// The partition that it was last written in.
    home: usize,
    rng: Rng,
}

/// Where the group is served.
struct Owner {
    index: usize,
    store: Store,
    survey: Survey,
    seat: Seat,
}

fn keeper() -> (Arc<Agenda>, Timekeeper) {
    let agenda = Arc::<Agenda>::default();
    (agenda.clone(), Timekeeper::new(agenda))
}

impl Timers {
    pub fn new(seed: u64) -> Self {
        let lanes = ["c/1", "c/2", "c/3"].map(Bytes::from).into();
        let group = Group { lanes, ..Group::new(format!("timed {seed}")) };
        let keepers = (0..3).map(|_| keeper()).collect();
        Self { group, keepers, strays: Vec::new(), home: 0, rng: Rng::with_seed(seed ^ 0x71) }
    }

    fn position(&self) -> Position {
        Position::of(&self.group.name)
    }

    fn find(&self, storm: &Storm) -> Option<Owner> {
        storm.surveys().into_iter().enumerate().find_map(|(index, survey)| {
            let seat = survey
                .seat(survey.deeds().find(|it| it.value.positions.contains(self.position()))?);
            Some(Owner { index, store: storm.partitions[index].store.clone(), survey, seat })
        })
    }

    fn send(&self, storm: &mut Storm, owner: &Owner, mut commit: Commit) -> bool {
        let group = (&self.group, self.position());
        Translator::default().commit(group, Some(&owner.seat), &mut commit).unwrap();
        save(storm, owner.index, commit)
    }

    fn write(&mut self, storm: &mut Storm, owner: &Owner) {
        let after = Duration::from_millis(1000 + (self.rng.u64(..20_000) >> self.rng.u8(..8)));
        let value = (storm.world.now() + after).as_micros().to_string();
        let (lane, key) = (self.rng.u32(1..4), format!("k/{}", self.rng.u8(..6)));
        let commit = match self.rng.u8(..60) {
            0 => Commit { group: None, ..Commit::erasing(self.group.clone()) },
            // More than any turn takes.
            1 => (0..300).fold(Commit::new(), |all, nth| {
                all.append(lane, format!("m/{nth}/"), value.clone()).expire_after(after)
            }),
            2..20 => Commit::new().append(lane, "m/", value).expire_after(after),
            // The next append gets a number above its `seq`.
            20 => {
                let key = format!("m/{:020}", storm.world.now().as_micros() << 20);
                Commit::new().put(lane, key, value).expire_after(after)
            }
            _ => {
                let commit = Commit::new().when(lane, key.clone(), Expect::Absent);
                commit.delete_after(lane, key.clone(), after).put(lane, key, value)
            }
        };
        if self.send(storm, owner, commit) {
            self.home = owner.index;
        }
    }

    /// One slice of a timekeeper, which is sometimes a follower's.
    fn tend(&mut self, storm: &mut Storm, index: usize, is_calm: bool) {
        let (store, survey) =
            (storm.partitions[index].store.clone(), storm.partitions[index].survey());
        let (leads, mut ended) = (is_calm || self.rng.u8(..8) > 0, Vec::new());
        for expiry in self.keepers[index].1.tend(&store, &survey, leads) {
            let expiry = expiry.unwrap();
            check_due(storm, &store, &expiry.commit);
            if !is_calm && self.rng.u8(..6) == 0 {
                self.strays.push((index, survey.site.origin.epoch, expiry.commit.clone()));
            }
            let is_saved =
                (is_calm || self.rng.u8(..8) > 0) && save(storm, index, expiry.commit.clone());
            if is_saved {
                storm.count(if index == self.home { "expired" } else { "expired after a move" });
            }
            ended.push((expiry, is_saved));
        }
        self.keepers[index].1.settle(&survey, ended);
    }

    /// Requires that keys and timers come in pairs, and gives the deadlines.
    fn deadlines(&self, Owner { store, seat, .. }: &Owner) -> Vec<u64> {
        let scans = seat.copy.scans(&self.group).into_iter();
        let name =
            |key: &Bytes| (keys::lane_of(key).unwrap().into(), key.slice(keys::prefix_len(key)..));
        let mut keys: Vec<(Bytes, Bytes)> =
            scans.flat_map(|it| store.scan(it).unwrap().entries).map(|it| name(&it.key)).collect();
        let all = store.scan(timers::scan(seat.copy, &self.group.name)).unwrap().entries;
        let all = Vec::from_iter(all.iter().map(|it| Timer::of(it, 0).unwrap()));
        let mut named = Vec::from_iter(all.iter().map(|it| (it.lane.clone(), it.key.clone())));
        keys.sort();
        named.sort();
        assert_eq!(keys, named, "a key has lost its timer, or gone without it");
        all.iter().map(|it| it.left.as_micros() as u64).collect()
    }

    /// A read of all its keys goes through only if nothing is late, and waits only if something is due.
    fn read(&self, storm: &mut Storm, owner: &Owner) {
        let Owner { index, store, survey, seat } = owner;
        let first = self.deadlines(owner).first().copied().unwrap_or(u64::MAX);
        let now = survey.skew(seat.copy).to_copy(store.clock().unwrap_or(0));
        let group = (self.position(), &self.group.name[..]);
        let bar = self.keepers[*index].0.bar((store, None), (survey, seat), group);
        let deed = Deed::new(seat.deed.clone(), seat.tenure).with_bar(bar);
        let all = Vec::from_iter(seat.copy.scans(&self.group).into_iter().map(Read::Scan));
        match store.clone().under_deed(deed.into()).read(&all) {
            Ok(_) => assert!(now.saturating_sub(first) < PROMISED, "a read shows an expired key"),
            Err(Error::Unavailable(_)) if first < now => storm.count("a read waited"),
            Err(error) => panic!("{error}"),
        }
    }

    fn act(&mut self, storm: &mut Storm) {
        let index = self.rng.usize(..3);
        match (self.rng.u8(..100), self.find(storm)) {
            (0..15, Some(owner)) => self.write(storm, &owner),
            (15..40, Some(owner)) => self.read(storm, &owner),
            (40, _) => self.keepers[index] = keeper(),
            (41..43, _) => {
                let (position, to) = (Positions::from(self.position()), index as u32);
                let pace = Pace { linger: Duration::ZERO, ..Pace::default() };
                storm.command(async move |pool| drop(pool.start(&position, to, pace).await));
            }
            (43, _) => storm.partitions[index].jump_wall_clock(self.rng.i64(-1 << 45..1 << 45)),
            (44..48, _) if !self.strays.is_empty() => {
                let (index, epoch, commit) =
                    self.strays.swap_remove(self.rng.usize(..self.strays.len()));
                if storm.partitions[index].site().origin.epoch == epoch
                    && !save(storm, index, commit)
                {
                    storm.count("a late expiry failed");
                }
            }
            _ => self.tend(storm, index, false),
        }
    }
}

fn save(storm: &mut Storm, index: usize, commit: Commit) -> bool {
    let outcome = storm.partitions[index].store.commit(commit);
    match &outcome {
        Err(CommitError::Unknown(..)) => storm.partitions[index].crash(),
        Err(CommitError::Invalid(why)) => panic!("{why}"),
        _ => {}
    }
    outcome.is_ok()
}

fn check_due(storm: &Storm, store: &Store, expiry: &Commit) {
    for op in &expiry.ops {
        let Op::Delete { shard, key } = op else { panic!("an expiry only deletes") };
        // The store has closed if an earlier expiry's outcome was unknown.
        if let (Some(_), Ok(found)) = (keys::lane_of(key), store.get(*shard, key)) {
            let due = str::from_utf8(&found.expect("a timer has its key").value).unwrap().parse();
            assert!(storm.world.now() >= Duration::from_micros(due.unwrap()), "a key goes early");
        }
    }
}

impl Storm {
    pub fn stir_timers(&mut self) {
        let Some(mut timers) = self.timers.take() else { return };
        timers.act(self);
        self.timers = Some(timers);
    }

    /// Requires that every key goes, within the longest timer's time.
    pub fn end_timers(&mut self) {
        let Some(mut timers) = self.timers.take() else { return };
        let owner = timers.find(self).expect("the storm is over");
        self.world.run_for(Duration::from_secs(21));
        (0..200).for_each(|_| timers.tend(self, owner.index, true));
        assert_eq!(timers.deadlines(&owner), [0; 0], "some timers have not run out");
    }
}

/// Gives a founded pool one key, whose timer runs for a minute.
fn waiting(mut storm: Storm) -> (Storm, Timers) {
    let (timers, minute) = (Timers::new(0), Duration::from_secs(60));
    let (owner, value) = (timers.find(&storm).unwrap(), (storm.world.now() + minute).as_micros());
    let commit = Commit::new().put(1, "k", value.to_string()).expire_after(minute);
    assert!(timers.send(&mut storm, &owner, commit));
    (storm, timers)
}

/// Runs until the group has no key, and gives the time.
fn run_out(storm: &mut Storm, timers: &mut Timers) -> Duration {
    let (owner, began) = (timers.find(storm).unwrap(), storm.world.now());
    while !timers.deadlines(&owner).is_empty() {
        assert!(storm.world.now() < began + Duration::from_secs(90), "it never ran out");
        storm.world.run_for(Duration::from_millis(20));
        timers.tend(storm, owner.index, true);
    }
    storm.world.now()
}

#[test]
fn a_move_loses_only_its_pause_whichever_clock_is_ahead() {
    for first in [None, Some(0), Some(1)] {
        let mut storm = founded();
        let from = Timers::new(0).find(&storm).unwrap().index;
        let to = (from + 1) % 3;
        // A clock counts from its first use.
        if let Some(first) = first {
            let (key, blanks) = ("x".into(), [Blank::of_value(0, Fill::Now)].into());
            let start = Op::PutWith { shard: 0, key, value: "".into(), blanks };
            assert!(save(&mut storm, [from, to][first], Commit::new().op(start)));
            storm.world.run_for(Duration::from_secs(100));
        }
        let set = storm.world.now();
        let (mut storm, mut timers) = waiting(storm);
        storm.world.run_for(Duration::from_secs(20));
        let position = Positions::from(timers.position());
        storm.finish(async move |pool| {
            pool.start(&position, to as u32, Pace::default()).await.unwrap();
            pool.carry_on(to as u32).await.unwrap();
        });
        let late = run_out(&mut storm, &mut timers) - set - Duration::from_secs(60);
        assert!(late < Duration::from_millis(100), "{late:?} with {first:?}");
    }
}

/// Otherwise a partition that takes no caller's commit would take it, and no witness would note it.
#[test]
fn a_letter_that_only_sets_a_timer_counts_as_a_delivery() {
    let (storm, timers) = (founded(), Timers::new(0));
    let mut commit = Commit::new().delete_after(1, "k", Duration::from_secs(1));
    let (group, seat) = ((&timers.group, timers.position()), timers.find(&storm).unwrap().seat);
    Translator::default().commit(group, Some(&seat), &mut commit).unwrap();
    assert!(Ask::Commits(vec![(commit.conditions, commit.ops)]).is_delivery());
}

#[test]
fn a_restored_clock_goes_on_from_its_root() {
    let (mut storm, mut timers) = waiting(founded());
    let owner = timers.find(&storm).unwrap();
    storm.world.run_for(Duration::from_secs(40));
    assert!(save(&mut storm, owner.index, Commit::new().put(0, "x", "")));
    storm.partitions[owner.index].back_up();
    run_out(&mut storm, &mut timers);
    storm.partitions[owner.index].restore();
    let restored = storm.world.now();
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    assert_eq!((run_out(&mut storm, &mut timers) - restored).as_secs_f64().round(), 20.0);
}

#[test]
fn nothing_is_written_until_it_is_due_and_then_two_shards_even_on_a_full_disk() {
    let (mut storm, mut timers) = waiting(founded());
    let Owner { index, store, seat, .. } = timers.find(&storm).unwrap();
    storm.partitions[index].fill(true);
    let roots = || {
        BTreeMap::from_iter((0..store.shards()).map(|it| (it, store.scan(Scan::all(it)).unwrap())))
    };
    let (seq, before) = (store.head().seq, roots());
    run_out(&mut storm, &mut timers);
    assert_eq!(store.head().seq, seq + 1);
    let changed =
        Vec::from_iter(roots().into_iter().filter(|it| before[&it.0] != it.1).map(|it| it.0));
    assert!(changed.len() <= 2 && changed[0] == seat.copy.first_shard, "{changed:?}");
}

#[test]
fn a_flood_in_one_group_holds_up_neither_the_timers_nor_the_reads_of_another() {
    let (mut storm, mut flood) = (founded(), Timers::new(0));
    let owner = flood.find(&storm).unwrap();
    let is_beside = |it: &Timers| it.find(&storm).unwrap().seat.deed == owner.seat.deed;
    let mut other = (1..).map(Timers::new).find(is_beside).unwrap();
    let put = |all: Commit, nth: u32| {
        all.put(1, nth.to_string(), "0").expire_after(Duration::from_secs(1))
    };
    assert!(flood.send(&mut storm, &owner, (0..5000).fold(Commit::new(), put)));
    assert!(other.send(&mut storm, &owner, put(Commit::new(), 0)));
    storm.world.run_for(Duration::from_secs(2));
    flood.tend(&mut storm, owner.index, true);
    other.keepers.swap_with_slice(&mut flood.keepers);
    let bar = |it: &Timers| {
        let place = (&owner.survey, &owner.seat);
        other.keepers[owner.index].0.bar(
            (&owner.store, None),
            place,
            (it.position(), &it.group.name),
        )
    };
    assert!(other.deadlines(&owner).is_empty() && bar(&other).is_none());
    assert!(flood.deadlines(&owner).len() > 4000 && bar(&flood).unwrap().is_likely);
}
