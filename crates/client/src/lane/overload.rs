//! Tells an overload from a burst, an outage and a caller that pipelines. It does no I/O.
//!
//! All four make requests wait. Only under overload does the backlog go on growing while answers
//! come: a burst ends, an outage has no answers, and a pipeline stops at its own depth. Then waiting
//! helps nobody, so the lane keeps just enough in flight for the node to stay busy, and turns the
//! rest away before they are sent. That costs the node nothing, and such a commit can never apply.
//!
//! The limit must not hide that the overload has passed. So a node is judged by the time in which it
//! had something to answer, and a refusal shows an overload only if the node had no time to spare.

use std::time::Duration;

use tokio::time::Instant;

/// The backlog is judged at the first answer after this long. Under overload a lane may hold what
/// it gets answered in this time, so this is also about how long its requests then wait.
const PERIOD: Duration = Duration::from_millis(250);
/// An overload needs this many more periods of growth than of relief, and ends after as many of relief.
const SUSTAINED: u32 = 8;
/// It also needs a full queue, or a request that has waited this long. A shorter delay is often made
/// up unaided.
const LONG_WAIT: Duration = Duration::from_secs(2);
/// A node had time to spare if the lane was empty for this share of a period.
const SPARE: f64 = 0.1;

/// A lane's unanswered requests. A pipeline's depth may bound either measure.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub count: usize,
    pub cost: usize,
}

impl Backlog {
    fn passes(self, other: Self, by_cost: usize) -> bool {
        self.count > other.count && self.cost > other.cost.saturating_add(by_cost)
    }
}

/// One message of answers.
pub(super) struct Answered {
    /// The backlog just before it, and the wait of the oldest request there.
    pub backlog: Backlog,
    pub longest_wait: Duration,
    /// The cost of the requests that it answered.
    pub cost: usize,
    /// Whether any request was turned away since the last message.
    pub turned_away: bool,
}

pub(super) struct Overload {
    /// Growth and waits count for this many times as much.
    haste: u32,
    period: Period,
    /// The backlog that a period must pass to count as growth.
    highest: Backlog,
    /// Periods of growth less periods of relief, up to [`SUSTAINED`].
    growth: u32,
    /// The last period of growth, unless the lane has been empty since.
    crest: Option<Crest>,
    /// The cost that a period has had answered lately, and the share of it in which requests waited.
    answered: f64,
    busy: f64,
    /// When the last message came.
    heard: Instant,
    /// Set during an overload: the limit goes no lower. If the node takes over a period to answer
    /// however little it is sent, a lower limit gets less answered, which would lower it again.
    least_limit: Option<usize>,
    /// The length of the last period, if it was a long wait for answers. One alone is an outage, and
    /// several in a row are the node's pace.
    gap: Option<Duration>,
    /// Since when its waits have been longer than its backlog explains, and the least of them.
    resting: Option<(Instant, Duration)>,
    /// The least wait, once a rest has shown that it is not this lane's doing. A node that is far away
    /// or syncs slowly needs that long's worth in flight, and more for its answers to grow.
    pace: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Crest {
    ended: Instant,
    peak: Backlog,
    growth: u32,
}

struct Period {
    began: Instant,
    peak: Backlog,
    answered: usize,
    /// How long the lane was empty.
    idle: Duration,
    least_wait: Duration,
    turned_away: bool,
}

impl Period {
    fn new(began: Instant) -> Self {
        Self {
            began,
            peak: Backlog::default(),
            answered: 0,
            idle: Duration::ZERO,
            least_wait: Duration::MAX,
            turned_away: false,
        }
    }
}

impl Overload {
    pub fn new(haste: u32, now: Instant) -> Self {
        Self {
            haste,
            period: Period::new(now),
            highest: Backlog::default(),
            growth: 0,
            crest: None,
            answered: 0.0,
            busy: 0.0,
            heard: now,
            least_limit: None,
            gap: None,
            resting: None,
            pace: None,
        }
    }

    /// The cost that the lane may hold, if it is overloaded.
    pub fn limit(&self, now: Instant) -> Option<usize> {
        let least_limit = self.least_limit.filter(|_| !self.has_lapsed(now))?;
        let periods = self.pace.map_or(1.0, |it| (1.5 * it.div_duration_f64(PERIOD)).max(1.0));
        Some(least_limit.max((self.capacity() as f64 * periods) as usize))
    }

    /// The cost that a period would have answered if the lane were never empty.
    fn capacity(&self) -> usize {
        (self.answered / self.busy.max(f64::EPSILON)) as usize
    }

    /// Whether the lane has been idle, or its node away, for so long that the past says nothing.
    fn has_lapsed(&self, now: Instant) -> bool {
        now >= self.period.began + SUSTAINED * PERIOD + 2 * self.gap.unwrap_or_default()
    }

    pub fn note(&mut self, answered: &Answered, now: Instant) {
        if self.has_lapsed(now) {
            let gap = Some(now - self.period.began).filter(|_| answered.longest_wait >= LONG_WAIT);
            *self = Self { gap, ..Self::new(self.haste, now) };
        }
        let period = &mut self.period;
        period.peak.count = period.peak.count.max(answered.backlog.count);
        period.peak.cost = period.peak.cost.max(answered.backlog.cost);
        period.answered += answered.cost;
        period.idle += (now - self.heard).saturating_sub(answered.longest_wait);
        period.least_wait = period.least_wait.min(answered.longest_wait);
        self.heard = now;
        period.turned_away |= answered.turned_away;
        if now >= period.began + PERIOD {
            self.end_period(answered.longest_wait, now);
        }
    }

    fn end_period(&mut self, longest_wait: Duration, now: Instant) {
        let Period { began, peak, answered, idle, least_wait, turned_away } =
            std::mem::replace(&mut self.period, Period::new(now));
        let spare = idle.div_duration_f64(now - began);
        let turned_away = turned_away && spare < SPARE;
        let has_grown = peak.passes(self.highest, 0);
        self.crest.take_if(|crest| !idle.is_zero() || now > crest.ended + LONG_WAIT);
        // The ebb between two bursts was no relief, if the second leaves clearly more behind.
        if let Some(crest) = self.crest.filter(|it| peak.passes(it.peak, self.capacity() / 4)) {
            self.growth = self.growth.max(crest.growth);
        }
        self.gap = Some(now - began).filter(|&gap| gap >= LONG_WAIT && longest_wait >= LONG_WAIT);
        let periods = if self.gap.is_some() { SUSTAINED / 2 } else { 1 };
        self.growth = match has_grown || turned_away {
            true => SUSTAINED.min(self.growth + self.haste * periods),
            false => self.growth.saturating_sub(periods.max(idle.div_duration_f64(PERIOD) as u32)),
        };
        if has_grown {
            self.crest = Some(Crest { ended: now, peak, growth: self.growth });
        }
        if has_grown || self.growth == 0 {
            self.highest = peak;
        }
        // A node that answers in bursts needs a burst's worth in flight.
        let share = if self.gap.is_some() { 1.0 } else { PERIOD.div_duration_f64(now - began) };
        self.answered += (answered as f64 * share - self.answered) / 3.0;
        self.busy += (1.0 - spare - self.busy) / 3.0;
        if self.growth == 0 {
            self.least_limit = None;
        } else if self.growth == SUSTAINED
            && (self.haste * longest_wait >= LONG_WAIT || turned_away)
        {
            self.least_limit = self.least_limit.or(Some(1 + self.capacity() / 2));
        }
        self.learn_pace(peak, least_wait, now);
    }

    fn learn_pace(&mut self, peak: Backlog, wait: Duration, now: Instant) {
        // The lane's own backlog explains a wait of one period, once it is down to its limit.
        let is_unexplained = |limit: usize| {
            let is_drained = peak.cost <= 2 * limit || peak.count <= 2;
            is_drained && (wait > PERIOD.mul_f64(1.1) || Some(limit) == self.least_limit)
        };
        // A node that answers in bursts has a burst's worth in flight already.
        let is_resting = self.gap.is_none() && self.limit(now).is_some_and(is_unexplained);
        let (since, least) = self.resting.unwrap_or((now, wait));
        self.resting = is_resting.then_some((since, least.min(wait)));
        let learned = self.resting.filter(|it| now >= it.0 + LONG_WAIT).map(|it| it.1);
        self.pace = self.pace.or(learned).map(|it| it.min(wait)).filter(|_| self.growth > 0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;

    /// The requests that the node answers in a millisecond, and the most that the lane holds.
    const CAPACITY: usize = 20;
    const QUEUE: usize = 80_000;

    /// What became of the requests that were made in one millisecond.
    #[derive(Clone, Default)]
    struct Fate {
        answered: usize,
        refused: usize,
        longest_wait: usize,
    }

    fn run(
        offered: impl Fn(usize, usize) -> usize,
        capacity: impl Fn(usize) -> usize,
    ) -> impl Fn(Range<usize>) -> Fate {
        run_with(1, offered, capacity)
    }

    /// Runs 30 s. `offered` gets the millisecond and the backlog, and `capacity` the millisecond.
    fn run_with(
        haste: u32,
        offered: impl Fn(usize, usize) -> usize,
        capacity: impl Fn(usize) -> usize,
    ) -> impl Fn(Range<usize>) -> Fate {
        run_far((haste, 0), offered, capacity)
    }

    /// No answer comes sooner than `distance`.
    fn run_far(
        (haste, distance): (u32, usize),
        offered: impl Fn(usize, usize) -> usize,
        capacity: impl Fn(usize) -> usize,
    ) -> impl Fn(Range<usize>) -> Fate {
        let (start, ms) = (Instant::now(), |count: usize| Duration::from_millis(count as u64));
        let (mut overload, mut turned_away) = (Overload::new(haste, start), false);
        let (mut waiting, mut fates) = (VecDeque::new(), vec![Fate::default(); 30_000]);
        for now in 0..fates.len() {
            let limit = overload.limit(start + ms(now)).unwrap_or(QUEUE);
            let offered = offered(now, waiting.len());
            let taken = offered.min(limit.saturating_sub(waiting.len()));
            waiting.extend(std::iter::repeat_n(now, taken));
            fates[now].refused = offered - taken;
            turned_away |= taken < offered;

            let due = waiting.partition_point(|made| made + distance <= now);
            let (count, cost) = (waiting.len(), capacity(now).min(due));
            if cost > 0 {
                let (backlog, longest_wait) =
                    (Backlog { count, cost: count }, ms(now - waiting[0]));
                let turned_away = std::mem::take(&mut turned_away);
                let answered = Answered { backlog, longest_wait, cost, turned_away };
                overload.note(&answered, start + ms(now));
            }
            for made in waiting.drain(..cost) {
                fates[made].answered += 1;
                fates[made].longest_wait = now - made;
            }
        }
        move |span| Fate {
            answered: fates[span.clone()].iter().map(|fate| fate.answered).sum(),
            refused: fates[span.clone()].iter().map(|fate| fate.refused).sum(),
            longest_wait: fates[span].iter().map(|fate| fate.longest_wait).max().unwrap(),
        }
    }

    #[test]
    fn an_overload_is_shed_at_full_goodput_and_waits_recover_with_the_load() {
        for excess in [CAPACITY * 6 / 5, CAPACITY * 3 / 2, CAPACITY * 2, CAPACITY * 4] {
            let fate = run(|now, _| if now < 20_000 { excess } else { CAPACITY / 2 }, |_| CAPACITY);
            let during = fate(15_000..20_000);
            assert_eq!(during.answered, 5_000 * CAPACITY);
            assert!(during.longest_wait <= 260, "{} ms at {excess}", during.longest_wait);
            assert_eq!(fate(20_000..30_000).refused, 0);
            assert_eq!(fate(20_600..30_000).longest_wait, 0);
        }
    }

    #[test]
    fn bursts_are_not_refused_even_after_an_overload() {
        let bursts = |now: usize| if now % 5_000 < 900 { 4 * CAPACITY } else { CAPACITY / 4 };
        let fate = run(|now, _| bursts(now), |_| CAPACITY);
        assert_eq!(fate(0..30_000).refused, 0);
        assert!(fate(0..30_000).longest_wait > 2_000);

        for between in [0, CAPACITY / 4] {
            let offered = |now, _| match now {
                ..10_000 => 2 * CAPACITY,
                10_000..15_000 => between,
                _ => bursts(now),
            };
            let fate = run(offered, |_| CAPACITY);
            assert!(fate(0..10_000).refused > 0);
            assert_eq!(fate(10_000..30_000).refused, 0);
        }
    }

    #[test]
    fn an_overload_ends_once_the_node_is_quick_again_though_bursts_pass_its_limit() {
        // The larger burst takes even the quick node more than a period.
        for (burst, every) in [(1_000, 500), (8_000, 500), (8_000, 1_500)] {
            let offered = |now, _| match now {
                ..8_000 => 2,
                _ => burst * usize::from(now % every == 0),
            };
            let fate = run(offered, |now| if now < 8_000 { 1 } else { CAPACITY });
            assert!(fate(0..8_000).refused > 0);
            assert_eq!(fate(13_000..30_000).refused, 0, "{burst} every {every} ms");
        }
    }

    #[test]
    fn an_overload_that_comes_in_bursts_is_shed_and_bursts_that_only_fill_the_node_are_not() {
        for every in [500, 1_000, 1_500] {
            let bursts = |rate| move |now, _| rate * every * usize::from(now % every == 0);
            assert!(run(bursts(2), |_| 1)(0..10 * every).refused > 0, "every {every} ms");
            assert_eq!(run(bursts(1), |_| 1)(0..30_000).refused, 0);
        }
    }

    #[test]
    fn a_queue_that_stays_full_is_an_overload_though_its_waits_are_not_long() {
        let fate = run(|_, _| 8 * CAPACITY, |_| 4 * CAPACITY);
        assert!(fate(0..30_000).longest_wait < 2_000);
        assert!(fate(5_000..30_000).longest_wait <= 260);
    }

    #[test]
    fn an_overload_is_shed_when_answers_come_three_seconds_apart() {
        // The node answers 1,000 a second, all at once, and is asked for twice that.
        let fate = run(|_, _| 2, |now| if now % 3_000 == 2_999 { 3_000 } else { 0 });
        let Fate { refused, longest_wait, .. } = fate(0..30_000);
        assert!(refused > 0, "none was refused, and waits grew to {longest_wait} ms");
    }

    #[test]
    fn a_node_that_keeps_up_in_bursts_is_not_shed() {
        let fate = run(|_, _| 1, |now| if now % 3_000 == 2_999 { 9_000 } else { 0 });
        assert_eq!(fate(0..30_000).refused, 0);
    }

    #[test]
    fn with_haste_a_flood_is_shed_in_half_the_time_and_an_outage_is_still_waited_out() {
        let early = |haste| run_with(haste, |_, _| 8, |_| 1)(0..1_600).refused;
        assert!(early(1) == 0 && early(2) > 0);
        for outage in [600, 1_500, 4_000] {
            let capacity = |now| if (1_000..1_000 + outage).contains(&now) { 0 } else { CAPACITY };
            assert_eq!(run_with(2, |_, _| CAPACITY * 3 / 4, capacity)(0..30_000).refused, 0);
        }
    }

    #[test]
    fn an_overload_ends_though_every_answer_takes_over_a_period() {
        for distance in [300, 500, 900] {
            let slow = |now| {
                if (1_000..6_000).contains(&now) { usize::from(now % 4 == 0) } else { CAPACITY }
            };
            let fate = run_far((2, distance), |_, _| 4, slow);
            assert!(fate(0..10_000).refused > 0, "{distance} ms");
            assert_eq!(fate(26_000..30_000).refused, 0, "{distance} ms");
        }
    }

    #[test]
    fn a_far_node_that_stays_overloaded_is_kept_busy_and_its_waits_stay_short() {
        let fate = run_far((1, 400), |_, _| 2 * CAPACITY, |_| CAPACITY);
        let Fate { answered, longest_wait, .. } = fate(22_000..27_000);
        assert!(answered >= 4_900 * CAPACITY && longest_wait <= 650, "{answered} {longest_wait}");
    }

    #[test]
    fn an_outage_is_waited_out() {
        let capacity = |now| if (1_000..5_000).contains(&now) { 0 } else { CAPACITY };
        let fate = run(|_, _| CAPACITY * 3 / 4, capacity);
        assert_eq!(fate(0..30_000).refused, 0);
    }

    #[test]
    fn a_pipeline_is_never_refused_however_long_it_waits() {
        let slowing = |now| CAPACITY - now / 2_000;
        let fate = run(|_, backlog| (60_000 - backlog).min(5 * CAPACITY), slowing);
        assert_eq!(fate(0..30_000).refused, 0);
        assert!(fate(0..30_000).longest_wait > 3_000);
    }
}
