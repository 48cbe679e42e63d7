//! The balancer alone, over groups whose loads have a heavy tail and drift. Each move takes one step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::control::{Balancer, Settings};
use shardroot_groups::records::Retirement;
use shardroot_groups::{Order, Position, Positions, Spread, Weight, Weights};

const GB: u64 = 1_000_000_000;
const STEP: Duration = Duration::from_mins(30);
const DAY: Duration = Duration::from_hours(24);

#[derive(Default)]
struct Fleet {
    balancer: Balancer,
    stores: BTreeMap<u32, Weights>,
    /// Each with its commits a second, and its bytes.
    groups: Vec<(Position, f64, f64)>,
    moves: Vec<(Order, Duration)>,
    now: Duration,
    rng: Rng,
}

impl Fleet {
    /// Each partition gets about `bytes`, and as many commits a second as that has 100 MB.
    fn new(partitions: u32, ranges: u32, bytes: u64) -> Self {
        let mut fleet = Self { rng: Rng::with_seed(7), ..Self::default() };
        for share in Positions::all().split(partitions) {
            let range = |positions| Weight { positions, shards: 16, ..Weight::default() };
            fleet.add(share.split(ranges).into_iter().map(range).collect());
        }
        for rank in 2..2000 {
            let size = (bytes * u64::from(partitions)) as f64 / 7.2 / f64::from(rank);
            fleet.groups.push((Position(fleet.rng.u64(..1 << 48)), size / 1e8, size));
        }
        fleet
    }

    fn add(&mut self, ranges: Vec<Weight>) {
        let store = Weights { ranges, free_bytes: 4000 * GB, most_shards: 512, ..<_>::default() };
        self.stores.insert(self.stores.len() as u32, store);
    }

    /// Gives the highest load and size over the mean, at the end.
    fn run(&mut self, span: Duration) -> [f64; 2] {
        let (end, [mut load, mut size]) = (self.now + span, <[Spread; 2]>::default());
        for &(position, rate, bytes) in &self.groups {
            load.add(position, rate * STEP.as_secs_f64());
            size.add(position, bytes);
        }
        while self.now < end {
            self.now += STEP;
            self.weigh(&size);
            self.stores.get_mut(&0).unwrap().load = load.clone();
            self.balancer.note(&self.stores, STEP, DAY, self.rng.u64(..));
            let (all, scale) = (BTreeSet::from_iter(self.stores.keys().copied()), (self.now, GB));
            let orders =
                self.balancer.plan(&self.stores, (all.clone(), all), &Settings::default(), scale);
            for ends in [|it: &Order| it.from, |it: &Order| it.to] {
                let distinct = BTreeSet::from_iter(orders.iter().map(ends));
                assert_eq!(distinct.len(), orders.len(), "a partition has two moves in, or out");
            }
            orders.into_iter().for_each(|order| self.obey(order, &size));
        }
        self.weigh(&size);
        [load, size].map(|spread| {
            let sum = |it: &Weights| it.ranges.iter().map(|it| spread.of(&it.positions)).sum();
            let mean = spread.of(&Positions::all()) / self.stores.len() as f64;
            self.stores.values().map(sum).fold(0.0, f64::max) / mean
        })
    }

    /// A tenure is the second of its copy's take here.
    fn weigh(&mut self, size: &Spread) {
        for range in self.stores.values_mut().flat_map(|store| &mut store.ranges) {
            range.bytes = size.of(&range.positions) as u64;
            range.spread = (range.bytes > 24 * GB)
                .then(|| range.spread.take().unwrap_or_else(|| size.clone()));
            range.is_rested =
                range.tenure == 0 || self.now >= Duration::from_secs(range.tenure) + DAY;
        }
    }

    fn obey(&mut self, order: Order, size: &Spread) {
        for (earlier, at) in
            self.moves.iter().filter(|it| it.0.positions.overlaps(&order.positions))
        {
            if order.from != order.to && self.stores[&order.from].retirement.is_none() {
                assert!(self.now >= *at + DAY, "a range moved twice in a day");
                assert!(earlier.from != order.to, "a range went back");
            }
        }
        let ranges = &mut self.stores.get_mut(&order.from).unwrap().ranges;
        ranges.iter_mut().for_each(|it| it.positions = it.positions.without(&order.positions));
        ranges.retain(|range| !range.positions.is_empty());
        let (positions, tenure) = (order.positions.clone(), self.now.as_secs());
        let shards = (size.of(&positions) as u64).div_ceil(GB).clamp(1, 512) as u32;
        let range = Weight { positions, tenure, shards, ..Weight::default() };
        self.stores.get_mut(&order.to).unwrap().ranges.push(range);
        self.moves.push((order, self.now));
    }
}

#[test]
fn uneven_groups_are_evened_out_and_large_ranges_split() {
    let mut fleet = Fleet::new(8, 64, 1000 * GB);
    assert!(fleet.run(Duration::ZERO)[0] > 1.3);
    assert!(fleet.run(3 * DAY).iter().all(|peak| *peak < 1.12));
    for range in fleet.stores.values().flat_map(|store| &store.ranges) {
        assert!(range.bytes <= 24 * GB || range.positions.count() == 1, "{}", range.positions);
        assert!(range.bytes <= 4 * GB * u64::from(range.shards), "{}", range.positions);
    }
    let moves = fleet.moves.len();
    fleet.run(DAY);
    assert_eq!(fleet.moves.len(), moves, "it never comes to rest");

    let mut worst = 0.0f64;
    for _ in 0..4 {
        fleet.groups.iter_mut().for_each(|it| {
            it.1 = (it.2 / 1e8 * 4f64.powf(2.0 * fleet.rng.f64() - 1.0)).min(8000.0)
        });
        worst = worst.max(fleet.run(Duration::ZERO)[0]);
        let peaks = fleet.run(2 * DAY);
        assert!(peaks.iter().all(|peak| *peak < 1.25), "{peaks:?}");
    }
    assert!(worst > 1.3);
}

#[test]
fn two_large_groups_part_though_neither_fits_anywhere_at_first() {
    let mut fleet = Fleet::new(8, 64, 0);
    let small = (0..1700).map(|_| (Position(fleet.rng.u64(1 << 45..1 << 48)), 39.0, 0.0));
    fleet.groups = small.chain([1, 2].map(|it| (Position(it), 7000.0, 0.0))).collect();
    let [before, after] = [Duration::ZERO, 4 * DAY].map(|span| fleet.run(span)[0]);
    assert!(before > 1.35 && after < 1.15, "{before} and {after}");
}

#[test]
fn what_has_just_come_stays_for_a_day() {
    let mut fleet = Fleet::new(1, 32, 0);
    let counts = [DAY / 2, DAY / 4, DAY].map(|span| {
        fleet.add(Vec::new());
        fleet.run(span);
        fleet.stores[&1].ranges.len()
    });
    assert!(counts[0] == counts[1] && counts[1] > counts[2], "{counts:?}");
}

#[test]
fn new_partitions_fill_even_in_an_empty_pool_and_a_retired_one_empties() {
    let mut fleet = Fleet::new(1, 4, 0);
    (0..9).for_each(|_| fleet.add(Vec::new()));
    fleet.run(4 * DAY);
    for store in fleet.stores.values() {
        let width: u64 = store.ranges.iter().map(|range| range.positions.count()).sum();
        let share = 10.0 * width as f64 / Positions::all().count() as f64;
        assert!((0.8..1.2).contains(&share), "{share}");
    }
    fleet.stores.get_mut(&3).unwrap().retirement = Some((Retirement::Begun, 1));
    fleet.stores.get_mut(&4).unwrap().free_bytes = 0;
    let before = fleet.moves.len();
    fleet.run(DAY);
    assert!(fleet.stores[&3].ranges.is_empty());
    assert!(fleet.moves[before..].iter().all(|it| ![3, 4].contains(&it.0.to)));
}
