//! Decides which ranges move or split. `journal/groups/balancing.md` has the reasons.
//!
//! A partition has two *shares*, of load and of size, each 1 at the mean. The *score* is the sum of
//! the fourth powers of all shares. A move must lower it, by as much as possible for its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Settings;
use crate::opening::shards_for;
use crate::{Order, Positions, Spread, Weight, Weights};

/// A partition is left alone while its shares are within this of the mean.
const TOLERANCE: f64 = 0.1;
const LEAST_GAIN: f64 = 0.002;
/// A range with a larger share may move in part.
const CUT_ABOVE: f64 = 0.125;
/// So many of the emptiest partitions are tried as targets.
const TARGETS: usize = 8;
/// For so many windows, nothing returns to a partition that it has left.
const NO_RETURN: u32 = 30;
/// So many positions are kept for each partition's load.
const SAMPLES: usize = 2048;
/// At so many commits a second for each partition, load counts half, and size stands in for the rest.
const LIGHT_LOAD: f64 = 20.0;
/// The wait before a move that came to nothing is tried again. It doubles each time.
const RETRY: Duration = Duration::from_secs(5);

// Sizes, in shards' worth, which is a GB.
pub(super) const SPLIT_ABOVE: u64 = 24;
const RESHARD_ABOVE: u64 = 4;
/// What any move costs, beside its bytes.
const OVERHEAD: f64 = 4.0;
/// What each partition's worth of positions counts for when it is empty, since new groups fall there.
const EXPECTED: f64 = 0.25;

/// What is remembered between rounds. A new leader starts without it, and goes by size at first.
#[derive(Default)]
pub struct Balancer {
    /// Commits, which fade so that their mean age is half a window.
    load: Spread,
    watched: Duration,
    /// A partition's first answer covers an unknown time.
    heard: BTreeSet<u32>,
    /// Each with its time, and how often it was given.
    given: Vec<(Order, Duration, u32)>,
}

/// Of load, and of size.
type Shares = [f64; 2];

/// One round's sums.
struct Plan<'a> {
    balancer: &'a Balancer,
    stores: &'a BTreeMap<u32, Weights>,
    unit: u64,
    now: Duration,
    window: Duration,
    /// The bytes that an empty position counts for.
    expected: f64,
    means: Shares,
    /// How far the load is to be believed, up to 1.
    trust: f64,
    /// What each partition will have once all moves have ended.
    totals: BTreeMap<u32, Shares>,
    lumps: BTreeMap<u32, Vec<Shares>>,
}

/// Some or all of a range.
struct Piece<'a> {
    range: &'a Weight,
    positions: Positions,
    bytes: f64,
    shares: Shares,
    /// Whether less of it could move.
    has_parts: bool,
}

impl Balancer {
    /// Takes in the loads that `stores` have had while some time has `passed`.
    pub fn note(
        &mut self,
        stores: &BTreeMap<u32, Weights>,
        passed: Duration,
        window: Duration,
        random: u64,
    ) {
        self.load.scale((-2.0 * passed.div_duration_f64(window)).exp());
        self.watched += passed;
        for (&partition, store) in stores {
            if !self.heard.insert(partition) {
                self.load.join(&store.load);
            }
        }
        self.load.thin(SAMPLES * self.heard.len(), random);
    }

    /// The highest load and the highest size, each over the mean, or 0 if there is none.
    pub fn peaks(&self, stores: &BTreeMap<u32, Weights>) -> [f64; 2] {
        let peak = |of: &dyn Fn(&Weight) -> f64| {
            let sums = Vec::from_iter(stores.values().map(|it| it.ranges.iter().map(of).sum()));
            let mean = sums.iter().sum::<f64>() / staying(stores);
            sums.into_iter().map(|sum| ratio(sum, mean)).fold(0.0, f64::max)
        };
        [peak(&|it| self.load.of(&it.positions)), peak(&|it| it.bytes as f64)]
    }

    /// The moves to start `now`, out of `sources` and into `targets`. Each partition has one move in and
    /// one out at most. A shard is for `unit` bytes.
    pub fn plan(
        &mut self,
        stores: &BTreeMap<u32, Weights>,
        (mut sources, mut targets): (BTreeSet<u32>, BTreeSet<u32>),
        settings: &Settings,
        (now, unit): (Duration, u64),
    ) -> Vec<Order> {
        self.given.retain(|it| now - it.1 < settings.window.saturating_mul(NO_RETURN).max(RETRY));
        let (mut plan, mut orders) = (Plan::new(self, stores, settings.window, now, unit), vec![]);
        for (partition, store) in stores {
            if let Some(booked) = &store.incoming {
                sources.remove(&booked.source.partition);
            }
            if store.incoming.is_some() || store.retirement.is_some() || store.most_shards == 0 {
                targets.remove(partition);
            }
        }
        stores.keys().for_each(|&partition| plan.make_room(partition));
        let leaves = |partition: &u32| stores[partition].retirement.is_some();
        let mut sources =
            Vec::from_iter(sources.into_iter().filter(|it| settings.balances || leaves(it)));
        let urgency = |it: &u32| if leaves(it) { f64::MAX } else { pressure(plan.totals[it]) };
        sources.sort_by(|left, right| urgency(right).total_cmp(&urgency(left)));
        sources.retain(|&from| {
            let Some((piece, to)) = plan.best_move(from, &targets) else { return true };
            plan.shift(piece.shares, from, to);
            targets.remove(&to);
            orders.push(piece.order(from, to));
            false
        });
        orders.extend(
            sources.iter().filter(|it| targets.contains(it)).flat_map(|it| plan.recut(*it)),
        );
        for order in &orders {
            let earlier = self.given.extract_if(.., |it| it.0 == *order).next();
            self.given.push((order.clone(), now, earlier.map_or(0, |it| it.2 + 1)));
        }
        orders
    }

    /// Notes that `order` came to nothing for a passing reason, so that its next wait is the shortest.
    pub(super) fn excuse(&mut self, order: &Order) {
        self.given.iter_mut().filter(|it| it.0 == *order).for_each(|it| it.2 = 0);
    }
}

impl<'a> Plan<'a> {
    fn new(
        balancer: &'a Balancer,
        stores: &'a BTreeMap<u32, Weights>,
        window: Duration,
        now: Duration,
        unit: u64,
    ) -> Self {
        let (count, ranges) = (staying(stores), || stores.values().flat_map(|it| &it.ranges));
        let expected = EXPECTED * unit as f64 * count / Positions::all().count() as f64;
        let load = ranges().map(|it| balancer.load.of(&it.positions)).sum::<f64>() / count;
        let sizes = ranges().map(|it| it.bytes as f64 + expected * it.positions.count() as f64);
        let (means, memory) = ([load, sizes.sum::<f64>() / count], window.as_secs_f64() / 2.0);
        let trust = (balancer.watched.as_secs_f64() / memory).min(1.0)
            * ratio(load, load + LIGHT_LOAD * memory);
        let (totals, lumps) = Default::default();
        let mut plan =
            Self { balancer, stores, unit, now, window, expected, means, trust, totals, lumps };
        for (partition, store) in stores {
            let shares = store.ranges.iter().map(|it| plan.piece(it, it.positions.clone()).shares);
            plan.totals.insert(*partition, sum(shares));
            plan.lumps.insert(*partition, plan.lumps(*partition));
        }
        for (&to, booked) in stores.iter().filter_map(|it| Some((it.0, it.1.incoming.as_ref()?))) {
            let from = booked.source.partition;
            let mut ranges = stores.get(&from).into_iter().flat_map(|store| &store.ranges);
            if let Some(range) = ranges.find(|range| range.positions.covers(&booked.positions)) {
                plan.shift(plan.piece(range, booked.positions.clone()).shares, from, to);
            }
        }
        plan
    }

    fn piece(&self, range: &'a Weight, positions: Positions) -> Piece<'a> {
        let (load, width) = (self.balancer.load.of(&positions), positions.count() as f64);
        let bytes = match &range.spread {
            _ if positions == range.positions => range.bytes as f64,
            Some(spread) => spread.of(&positions),
            None => range.bytes as f64 * ratio(load, self.balancer.load.of(&range.positions)),
        };
        let size = ratio(bytes + self.expected * width, self.means[1]);
        let load = self.trust * ratio(load, self.means[0]) + (1.0 - self.trust) * size;
        Piece { range, positions, bytes, shares: [load, size], has_parts: false }
    }

    /// Adds `positions` of `range` to `pieces`, and while they are a large share, both sides of their best cut.
    fn cut_up(&self, range: &'a Weight, positions: Positions, pieces: &mut Vec<Piece<'a>>) {
        let piece = self.piece(range, positions);
        let (all, [load, size]) = (&piece.positions, piece.shares);
        let side = if pressure(piece.shares) <= CUT_ABOVE {
            None
        } else if load > size && self.trust > 0.5 {
            self.balancer.load.cut(all)
        } else if piece.bytes < self.expected * all.count() as f64 {
            all.split(2).pop().filter(|half| half != all && size > CUT_ABOVE)
        } else {
            range.spread.as_ref().and_then(|spread| spread.cut(all))
        };
        for side in side.iter().flat_map(|side| [all.without(side), side.clone()]) {
            self.cut_up(range, side, pieces);
        }
        pieces.push(Piece { has_parts: side.is_some(), ..piece });
    }

    fn shift(&mut self, shares: Shares, from: u32, to: u32) {
        for (partition, sign) in [(from, -1.0), (to, 1.0)] {
            self.totals.entry(partition).and_modify(|total| *total = plus(*total, sign, shares));
        }
    }

    /// The shares of a partition's large groups, which no cut makes smaller.
    fn lumps(&self, partition: u32) -> Vec<Shares> {
        let mut pieces = Vec::new();
        for range in &self.stores[&partition].ranges {
            self.cut_up(range, range.positions.clone(), &mut pieces);
        }
        let whole = pieces.iter().filter(|piece| !piece.has_parts).map(|piece| piece.shares);
        whole.filter(|shares| pressure(*shares) > CUT_ABOVE).collect()
    }

    /// If `from` is nearly filled by its large groups alone, and the smallest would overfill any other partition, one
    /// is treated as if it had that already. It then gives up small ranges until the move is a gain.
    fn make_room(&mut self, from: u32) {
        let (here, is_over) = (self.totals[&from], |shares| pressure(shares) > 1.0 + TOLERANCE);
        let lumps = Some(from).filter(|_| is_over(here)).map(|it| &self.lumps[&it]);
        let crowded = lumps.filter(|lumps| {
            lumps.len() > 1 && pressure(sum(lumps.iter().copied())) > 1.0 - TOLERANCE
        });
        let smallest =
            crowded.into_iter().flatten().min_by(|a, b| pressure(**a).total_cmp(&pressure(**b)));
        let Some(&lump) = smallest else { return };
        let others = self.stores.iter().filter(|it| *it.0 != from && it.1.retirement.is_none());
        let able =
            others.filter(|it| !is_over(sum(self.lumps[it.0].iter().copied().chain([lump]))));
        let filled = able.map(|(&to, _)| (to, plus(self.totals[&to], 1.0, lump)));
        let best = filled.min_by(|left, right| score(left.1).total_cmp(&score(right.1)));
        let is_early =
            |filled: Shares| is_over(filled) && pressure(filled) > pressure(here) - TOLERANCE;
        self.totals.extend(best.filter(|(_, filled)| is_early(*filled)));
    }

    fn best_move(&self, from: u32, targets: &BTreeSet<u32>) -> Option<(Piece<'a>, u32)> {
        let (store, here) = (&self.stores[&from], self.totals[&from]);
        let leaves = store.retirement.is_some();
        let is_called_for = |there: Shares| {
            let is_short = pressure(there) < 1.0 - TOLERANCE;
            leaves || pressure(here) > if is_short { 1.0 } else { 1.0 + TOLERANCE }
        };
        let others = targets.iter().filter(|&&to| to != from).map(|to| (*to, self.totals[to]));
        let mut targets = Vec::from_iter(others.filter(|it| is_called_for(it.1)));
        targets.retain(|(to, _)| has_room(&self.stores[to], 0.0));
        targets.sort_by(|left, right| score(left.1).total_cmp(&score(right.1)));
        targets.truncate(TARGETS);

        let mut choices = Vec::new();
        let ranges =
            store.ranges.iter().filter(|it| !targets.is_empty() && (it.is_rested || leaves));
        let mut pieces = Vec::new();
        ranges.for_each(|range| self.cut_up(range, range.positions.clone(), &mut pieces));
        for (index, piece) in pieces.iter().enumerate() {
            // Ranges never merge, so a cut has to be worth twice as much.
            let is_cut = piece.positions != piece.range.positions;
            let cost = (piece.bytes + OVERHEAD * self.unit as f64) * if is_cut { 2.0 } else { 1.0 };
            for &(to, there) in &targets {
                let (left, filled) =
                    (plus(here, -1.0, piece.shares), plus(there, 1.0, piece.shares));
                let gain = score(here) - score(left) + score(there) - score(filled);
                // The target could pass none of it on for a whole window.
                let is_too_much = piece.has_parts && pressure(filled) > 1.0 + TOLERANCE;
                let is_worthwhile = gain > LEAST_GAIN && !is_too_much;
                if (leaves && !is_cut) || (!leaves && is_worthwhile) {
                    choices.push((gain / cost, index, to));
                }
            }
        }
        choices.sort_by(|left, right| right.0.total_cmp(&left.0));
        let (_, index, to) = choices.into_iter().find(|&(_, index, to)| {
            let piece = &pieces[index];
            self.may_try(piece, from, to) && (leaves || !self.has_left(piece, to))
        })?;
        Some((pieces.swap_remove(index), to))
    }

    /// A move in place: the smaller side of a large range, or a range whose shard count is far off.
    fn recut(&self, partition: u32) -> Option<Order> {
        let store = &self.stores[&partition];
        let due = |range: &'a Weight| {
            let (all, wanted) = (&range.positions, shards_for(range.bytes, self.unit));
            let spread = range.spread.as_ref().filter(|_| range.bytes > SPLIT_ABOVE * self.unit);
            if let Some(side) = spread.and_then(|spread| spread.cut(all)) {
                let sides = [all.without(&side), side].map(|side| self.piece(range, side));
                return sides.into_iter().min_by(|left, right| left.bytes.total_cmp(&right.bytes));
            }
            let is_crowded = range.bytes > RESHARD_ABOVE * self.unit * u64::from(range.shards)
                && wanted.min(store.most_shards) >= 2 * range.shards;
            let is_wasteful = store.lacks_shards && range.shards >= 2 * wanted;
            (is_crowded || (is_wasteful && range.is_rested)).then(|| self.piece(range, all.clone()))
        };
        let pieces = store.ranges.iter().filter_map(due);
        let allowed = pieces.filter(|piece| self.may_try(piece, partition, partition));
        let piece = allowed.min_by(|left, right| left.bytes.total_cmp(&right.bytes))?;
        Some(piece.order(partition, partition))
    }

    fn may_try(&self, piece: &Piece<'_>, from: u32, to: u32) -> bool {
        let order = piece.order(from, to);
        let waits = |(given, at, tries): &(Order, Duration, u32)| {
            *given == order
                && self.now - *at < (RETRY * (1 << tries.min(&16))).min(self.window.max(RETRY))
        };
        has_room(&self.stores[&to], piece.bytes) && !self.balancer.given.iter().any(waits)
    }

    fn has_left(&self, piece: &Piece<'_>, partition: u32) -> bool {
        let mut orders = self.balancer.given.iter().map(|it| &it.0);
        orders.any(|order| order.from == partition && order.positions.overlaps(&piece.positions))
    }
}

impl Piece<'_> {
    fn order(&self, from: u32, to: u32) -> Order {
        Order { positions: self.positions.clone(), from, tenure: self.range.tenure, to }
    }
}

/// A target needs room for twice the `bytes`, and for its own ranges to grow by an eighth.
fn has_room(store: &Weights, bytes: f64) -> bool {
    let used: u64 = store.ranges.iter().map(|range| range.bytes).sum();
    2 * bytes as u64 + used / 8 < store.free_bytes
}

fn staying(stores: &BTreeMap<u32, Weights>) -> f64 {
    stores.values().filter(|store| store.retirement.is_none()).count().max(1) as f64
}

fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

fn plus(shares: Shares, sign: f64, other: Shares) -> Shares {
    [shares[0] + sign * other[0], shares[1] + sign * other[1]]
}

fn sum(all: impl Iterator<Item = Shares>) -> Shares {
    all.fold([0.0; 2], |sum, shares| plus(sum, 1.0, shares))
}

fn pressure([load, size]: Shares) -> f64 {
    load.max(size)
}

fn score([load, size]: Shares) -> f64 {
    load.powi(4) + size.powi(4)
}
