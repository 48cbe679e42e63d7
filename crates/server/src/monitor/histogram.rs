//! A histogram of waits in which each of the callers' threads counts apart. The library's has one
//! lock, which all of them would take several times for each request.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};

use crate::runtimes::{DESK_NUMBERS, desk_number};

const MOST_BOUNDS: usize = 15;

#[derive(Clone, Debug)]
pub(crate) struct Histogram {
    /// The first bucket's bound in nanoseconds. Each of the others doubles the last so many times.
    first: u64,
    doublings: u32,
    bounds: usize,
    parts: Arc<[Part; DESK_NUMBERS]>,
}

#[derive(Debug, Default)]
#[repr(align(64))]
struct Part {
    /// In nanoseconds they would run over within weeks.
    micros: AtomicU64,
    counts: [AtomicU64; MOST_BOUNDS + 1],
}

impl Histogram {
    pub fn new(first: Duration, factor: u32, bounds: usize) -> Self {
        assert!(factor.is_power_of_two() && bounds <= MOST_BOUNDS);
        let (first, doublings) = (first.as_nanos() as u64, factor.ilog2());
        Self { first, doublings, bounds, parts: Arc::default() }
    }

    fn bound(&self, at: usize) -> u64 {
        self.first << (self.doublings * at as u32)
    }

    pub fn observe(&self, took: Duration) {
        let (part, nanos) = (&self.parts[desk_number()], took.as_nanos() as u64);
        let at = (0..self.bounds).take_while(|&at| nanos > self.bound(at)).count();
        part.counts[at].fetch_add(1, Relaxed);
        part.micros.fetch_add((nanos + 500) / 1000, Relaxed);
    }
}

impl TypedMetric for Histogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let bucket = |at| {
            let bound = if at < self.bounds { self.bound(at) as f64 / 1e9 } else { f64::INFINITY };
            (bound, self.parts.iter().map(|it| it.counts[at].load(Relaxed)).sum::<u64>())
        };
        let buckets = Vec::from_iter((0..=self.bounds).map(bucket));
        let micros: u64 = self.parts.iter().map(|it| it.micros.load(Relaxed)).sum();
        let count = buckets.iter().map(|it| it.1).sum();
        encoder.encode_histogram::<NoLabelSet>(micros as f64 / 1e6, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[test]
fn it_reads_as_the_librarys_does() {
    use prometheus_client::metrics::histogram;
    use prometheus_client::registry::{Metric, Registry};

    fn text(metric: impl Metric) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register("waits", "", metric);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text
    }
    for (nanos, factor, bounds) in [(62_500, 4, 9), (156_250, 2, 15), (625_000, 2, 15)] {
        let ours = Histogram::new(Duration::from_nanos(nanos), factor, bounds);
        let buckets =
            histogram::exponential_buckets(nanos as f64 / 1e9, factor.into(), bounds as u16);
        let theirs = histogram::Histogram::new(buckets);
        for took in [0, 15_625, 250_000, 2_500_000, 99_000_000].map(Duration::from_micros) {
            ours.observe(took);
            theirs.observe(took.as_secs_f64());
        }
        assert_eq!(text(ours), text(theirs));
    }
}
