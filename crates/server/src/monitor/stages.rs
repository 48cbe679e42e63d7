//! Makes a slow request explain itself: a histogram for each stage of a kind of request, and a line in
//! the log for one that took too long.

use std::fmt::Write;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use super::histogram::Histogram;
use crate::net::Who;

/// A request that takes this long is logged, unless the node is told otherwise.
pub(crate) const SLOW: Duration = Duration::from_millis(100);
/// Each kind of request gets at most one line in this time.
const QUIET: Duration = Duration::from_secs(1);

type Label = [(&'static str, &'static str); 1];

/// The timings of one kind of request, which passes `N` stages.
pub(crate) struct Stages<const N: usize> {
    kind: &'static str,
    names: [&'static str; N],
    family: Family<Label, Histogram, fn() -> Histogram>,
    /// Those of `family`, kept at hand.
    histograms: [Histogram; N],
    slow: Duration,
    unlogged: Mutex<Unlogged>,
}

/// The slow requests since the last line.
#[derive(Default)]
struct Unlogged {
    since: Option<Instant>,
    count: u64,
    longest: Duration,
}

/// Whose a slow request is.
pub(crate) struct Culprit<'a> {
    pub caller: &'a Who,
    /// The group of the commit or the read that was answered last, if it has one.
    pub group: Option<&'a [u8]>,
    /// How many came in the same message.
    pub count: usize,
}

impl<const N: usize> Stages<N> {
    pub fn new(kind: &'static str, names: [&'static str; N], slow: Duration) -> Self {
        let histogram: fn() -> _ = || Histogram::new(Duration::from_nanos(62_500), 4, 9);
        let family = Family::new_with_constructor(histogram);
        let histograms = names.map(|name| family.get_or_create_owned(&[("stage", name)]));
        Self { kind, names, family, histograms, slow, unlogged: Mutex::default() }
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        let (name, kind) = (format!("{}_stage_seconds", self.kind), self.kind);
        registry.register(
            name,
            format!("What a message of {kind}s waited for"),
            self.family.clone(),
        );
    }

    /// Counts a request that `took` so long in each stage. `culprit` is asked only for a line.
    pub fn note<'a>(&self, took: [Duration; N], culprit: impl FnOnce() -> Culprit<'a>) {
        self.histograms.iter().zip(took).for_each(|(of, took)| of.observe(took));
        let total = took.iter().sum();
        if total >= self.slow
            && let Some(others) = self.take_turn(total, Instant::now())
        {
            self.log(took, culprit(), others);
        }
    }

    /// If a request may be logged `now`, gives those that were left out before it.
    fn take_turn(&self, took: Duration, now: Instant) -> Option<Unlogged> {
        let mut unlogged = self.unlogged.lock();
        if unlogged.since.is_some_and(|since| now < since + QUIET) {
            (unlogged.count, unlogged.longest) = (unlogged.count + 1, unlogged.longest.max(took));
            return None;
        }
        Some(std::mem::replace(&mut unlogged, Unlogged { since: Some(now), ..Unlogged::default() }))
    }

    #[cold]
    fn log(&self, took: [Duration; N], culprit: Culprit<'_>, others: Unlogged) {
        let millis = |took: Duration| took.as_micros() as f64 / 1e3;
        let mut stages = String::new();
        for (name, took) in self.names.iter().zip(took) {
            write!(stages, "{name}={:.1} ", millis(took)).expect("a string takes any text");
        }
        let has_others = others.count > 0;
        tracing::info!(
            target: "slow",
            ms = millis(took.iter().sum()),
            group = culprit.group.map(|name| String::from_utf8_lossy(name).into_owned()),
            caller = culprit.caller.name(),
            in_message = culprit.count,
            stages = stages.trim_end(),
            unlogged = has_others.then_some(others.count),
            longest_unlogged_ms = has_others.then(|| millis(others.longest)),
            "a slow {}",
            self.kind
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_a_second_tells_of_those_that_were_left_out() {
        let (stages, start) = (Stages::new("commit", ["only"], SLOW), Instant::now());
        let turn =
            |took, at| stages.take_turn(SLOW * took, start + at).map(|it| (it.count, it.longest));
        assert_eq!(turn(1, Duration::ZERO), Some((0, Duration::ZERO)));
        assert_eq!([turn(3, QUIET / 4), turn(2, QUIET / 2)], [None; 2]);
        assert_eq!(turn(1, QUIET), Some((2, SLOW * 3)));
    }
}
