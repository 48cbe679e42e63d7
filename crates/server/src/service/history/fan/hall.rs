//! Where feeds wait for a fan, and when a new one starts. It reads nothing, and has no clock.
//!
//! The *live* fan is at the head. A feed behind that waits for a *pass*: a fan that starts at the oldest
//! cursor, takes up each feed that it comes to, and leaves them all to the live one. Lags are sorted
//! into classes that have passes of their own, so a feed that is seconds behind never waits for one
//! that is hours behind. Each class is eight times the last, so that adds little work.
//!
//! Passes take turns on one thread, and not evenly: ten that each read a tenth as fast may never gain on
//! the head. The oldest gets half of the turns, so it takes up any other that does not end first. All
//! catch up, then, if that thread reads faster than commits come.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use shardroot_store::Seq;
use tokio::time::Instant;

/// The lags of the first class are below this many commits.
const NEAR: u64 = 512;
const CLASS_FACTOR: u64 = 8;
/// How long a pass gathers those who have just missed it, before they get the next. It doubles with each
/// further pass of the class.
const GATHER: Duration = Duration::from_secs(1);
const MOST_IN_A_CLASS: usize = 3;

pub(super) type FanId = u64;

pub(super) struct Hall<S> {
    /// By the `seq` that each has had all up to. A fan that is at it, or before it, can serve it.
    waiting: BTreeMap<(Seq, u64), Weak<S>>,
    /// Where each pass is, and when it began.
    passes: BTreeMap<FanId, (Seq, Instant)>,
    live: Option<(FanId, Seq)>,
    head: Seq,
    last_id: u64,
    turns: usize,
}

/// What becomes of a fan that has reached the head.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    /// It is the live one.
    Stays,
    /// The live one has yet to come to its place, so its feeds can wait there.
    HandsOver,
    /// The live one is further.
    GoesOn,
}

impl<S> Default for Hall<S> {
    fn default() -> Self {
        let (waiting, passes) = Default::default();
        Self { waiting, passes, live: None, head: 0, last_id: 0, turns: 0 }
    }
}

impl<S> Hall<S> {
    pub fn enter(&mut self, seat: Weak<S>, after: Seq) {
        (self.last_id, self.head) = (self.last_id + 1, self.head.max(after));
        self.waiting.insert((after, self.last_id), seat);
    }

    /// Notes that `fan` has read from the start of `read` to its end, and gives it those who wait there.
    pub fn board(&mut self, fan: FanId, read: RangeInclusive<Seq>) -> Vec<Arc<S>> {
        let (from, to) = read.into_inner();
        match &mut self.live {
            Some((live, at)) if *live == fan => *at = to,
            _ => self.passes.get_mut(&fan).expect("a fan is live, or a pass").0 = to,
        }
        let there = self.waiting.extract_if((from, 0)..=(to, u64::MAX), |_, _| true);
        there.filter_map(|(_, seat)| seat.upgrade()).collect()
    }

    /// Takes in that `fan` has reached the head, at `seq`.
    pub fn arrive(&mut self, fan: FanId, seq: Seq) -> Arrival {
        match *self.live.get_or_insert((fan, seq)) {
            (live, _) if live == fan => {
                self.passes.remove(&fan);
                Arrival::Stays
            }
            (_, at) if at <= seq => Arrival::HandsOver,
            _ => Arrival::GoesOn,
        }
    }

    pub fn end(&mut self, fan: FanId) {
        self.passes.remove(&fan);
        self.live.take_if(|(live, _)| *live == fan);
    }

    /// Takes out all who wait.
    pub fn clear(&mut self) -> Vec<Arc<S>> {
        std::mem::take(&mut self.waiting).values().filter_map(Weak::upgrade).collect()
    }

    /// Whether the live fan will come to those who wait `after` a `seq`.
    pub fn is_ahead_of_live(&self, after: Seq) -> bool {
        self.live.is_some_and(|(_, at)| at <= after)
    }

    /// The pass that reads next. Of six turns the oldest has three, and each in turn one. Two are for
    /// the oldest of those that are about as near to the head as the nearest, so that these merge too.
    pub fn next_turn(&mut self) -> Option<FanId> {
        let mut passes = Vec::from_iter(self.passes.iter().map(|(&id, &(at, _))| (at, id)));
        passes.sort_unstable();
        self.turns += 1;
        let pass = match self.turns % 6 {
            0 => passes.get(self.turns / 6 % passes.len().max(1)),
            2 | 4 => {
                let lag = |at: Seq| self.head.saturating_sub(at);
                let most = lag(passes.last()?.0).saturating_mul(CLASS_FACTOR);
                passes.iter().find(|&&(at, _)| lag(at) <= most)
            }
            _ => passes.first(),
        };
        pass.map(|&(_, id)| id)
    }

    /// Ends the other passes that lie in what `fan` has `read`, since it can serve their feeds.
    pub fn overtake(&mut self, fan: FanId, read: RangeInclusive<Seq>) -> Vec<FanId> {
        let others = self.passes.extract_if(.., |&id, (at, _)| id != fan && read.contains(at));
        others.map(|(id, _)| id).collect()
    }

    /// The passes that must start now, each with its place. If no pass runs after this, the live fan
    /// will come to all who wait.
    pub fn launch(&mut self, head: Seq, now: Instant) -> Vec<(FanId, Seq)> {
        self.head = self.head.max(head);
        let (mut launched, mut lag) = (Vec::new(), NEAR);
        let mut newest = self.live.map_or(Some(self.head), |(_, at)| at.checked_sub(1));
        while let Some(last) = newest {
            let first = self.head.saturating_sub(lag - 1);
            if first <= last {
                let class = first..=last;
                if let Some(from) = self.oldest(&class).filter(|&it| self.is_due(it, &class, now)) {
                    self.last_id += 1;
                    self.passes.insert(self.last_id, (from, now));
                    launched.push((self.last_id, from));
                }
                newest = first.checked_sub(1);
            }
            lag = lag.saturating_mul(CLASS_FACTOR);
        }
        launched
    }

    /// The oldest cursor that still waits in `class`.
    fn oldest(&mut self, class: &RangeInclusive<Seq>) -> Option<Seq> {
        loop {
            let keys = (*class.start(), 0)..=(*class.end(), u64::MAX);
            let (&key, seat) = self.waiting.range(keys).next()?;
            if seat.strong_count() > 0 {
                return Some(key.0);
            }
            self.waiting.remove(&key);
        }
    }

    fn is_due(&self, from: Seq, class: &RangeInclusive<Seq>, now: Instant) -> bool {
        let own = Vec::from_iter(self.passes.values().filter(|(at, _)| class.contains(at)));
        let has_missed = |&&(at, began): &&(Seq, Instant)| {
            at > from && now >= began + GATHER * (1 << (own.len() - 1))
        };
        own.len() < MOST_IN_A_CLASS && own.iter().all(has_missed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits a second.
    const RATE: u64 = 25_000;
    /// The commits that a fan reads in a tick, as a rule: 250,000 a second.
    const STEP: u64 = 1000;
    const TICK: Duration = Duration::from_millis(4);

    /// Feeds come at `(tick, lag)`. Gives the time that each took to reach the live fan, and the commits
    /// that passes read. It fails if a fan would give a feed a gap.
    fn run(mut arrivals: Vec<(u64, u64)>, step: u64) -> (Vec<Duration>, u64) {
        let (mut hall, start, mut head) = (Hall::<usize>::default(), Instant::now(), 1 << 40);
        arrivals.sort_unstable();
        let seats = Vec::from_iter((0..arrivals.len()).map(Arc::new));
        let (mut through, mut took) = (Vec::new(), vec![None; arrivals.len()]);
        let mut fans = BTreeMap::<FanId, (Seq, Vec<Arc<usize>>)>::new();
        let (mut read, mut left) = (0, arrivals.len());
        for tick in 0..100_000 {
            head += RATE * TICK.as_millis() as u64 / 1000;
            while let Some((_, lag)) = arrivals.get(through.len()).filter(|it| it.0 <= tick) {
                hall.enter(Arc::downgrade(&seats[through.len()]), head - lag);
                through.push(head - lag);
            }
            let launched = hall.launch(head, start + TICK * tick as u32);
            fans.extend(launched.into_iter().map(|(id, from)| (id, (from, Vec::new()))));
            let next = hall.next_turn();
            for id in hall.live.map(|it| it.0).into_iter().chain(next) {
                let from = fans[&id].0;
                let (to, mut taken) = (head.min(from + step), Vec::new());
                if Some(id) == next {
                    read += to - from;
                    for other in hall.overtake(id, from..=to) {
                        let (at, seats) = fans.remove(&other).unwrap();
                        assert!((from..=to).contains(&at), "a gap");
                        taken.extend(seats);
                    }
                }
                let (at, own) = fans.get_mut(&id).unwrap();
                own.append(&mut taken);
                for seat in hall.board(id, *at..=to) {
                    assert!((*at..=to).contains(&through[*seat]), "a gap");
                    own.push(seat);
                }
                *at = to;
                match (to == head).then(|| hall.arrive(id, to)) {
                    Some(Arrival::Stays) => own.drain(..).for_each(|seat| {
                        let waited = TICK * (tick - arrivals[*seat].0) as u32;
                        assert_eq!(took[*seat].replace(waited), None, "it has two places");
                        left -= 1;
                    }),
                    Some(Arrival::HandsOver) => {
                        for seat in fans.remove(&id).unwrap().1 {
                            through[*seat] = to;
                            hall.enter(Arc::downgrade(&seat), to);
                        }
                        hall.end(id);
                    }
                    _ => {}
                }
            }
            if left == 0 {
                return (took.into_iter().flatten().collect(), read);
            }
        }
        panic!("{left} feeds never caught up");
    }

    /// 10,000 feeds that come within two seconds, each up to ten behind.
    fn crowd(seed: u64) -> Vec<(u64, u64)> {
        let mut random = fastrand::Rng::with_seed(seed);
        let lag = |random: &mut fastrand::Rng, n: u64| match seed % 3 {
            0 => random.u64(..10 * RATE),
            // Each has just missed the pass of the one before.
            1 => n * RATE / 1000,
            _ => (10 * RATE) >> random.u32(..18),
        };
        (0..10_000).map(|n| (1 + n / 20, lag(&mut random, n))).collect()
    }

    #[test]
    fn a_crowd_costs_a_few_readings_of_history_in_whatever_order_it_comes() {
        for seed in 0..12 {
            let (took, read) = run(crowd(seed), STEP);
            assert!(read < 5 * 10 * RATE, "seed {seed} read {read}");
            assert!(took.iter().all(|it| it.as_secs() < 5), "seed {seed}: {:?}", took.iter().max());
        }
    }

    #[test]
    fn a_feed_that_is_far_behind_holds_up_no_crowd_and_catches_up_too() {
        for seed in 0..3 {
            let (took, _) = run([vec![(0, 1000 * RATE)], crowd(seed)].concat(), STEP);
            assert!(took[0].as_secs() < 120);
            assert!(took[1..].iter().all(|it| it.as_secs() < 10), "{:?}", took[1..].iter().max());
        }
    }

    #[test]
    fn a_crowd_catches_up_with_a_thread_that_is_only_a_little_faster_than_commits() {
        (0..6).for_each(|seed| drop(run(crowd(seed), STEP / 8)));
    }

    #[test]
    fn one_that_has_just_missed_a_long_pass_does_not_wait_for_its_end() {
        let (mut hall, now, seat) = (Hall::default(), Instant::now(), Arc::new(()));
        let head = 1 << 20;
        hall.enter(Arc::downgrade(&seat), 0);
        let [(first, 0)] = hall.launch(head, now)[..] else { panic!("no pass began") };
        assert_eq!(hall.board(first, 0..=100).len(), 1);
        hall.enter(Arc::downgrade(&seat), 200);
        assert_eq!(hall.launch(head, now + GATHER), [], "the first will come to it");
        hall.enter(Arc::downgrade(&seat), 50);
        assert_eq!(hall.launch(head, now), []);
        assert!(matches!(hall.launch(head, now + GATHER)[..], [(_, 50)]));
    }
}
