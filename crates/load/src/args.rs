//! A whole benchmark as flags, so that Shardroot and its peers are asked in the same words.

use std::num::{NonZeroU32, NonZeroUsize};
use std::str::FromStr;
use std::time::Duration;

use crate::{Control, Generator, Length, Mix, Pace, Phase, Plan, Report, Target, Workload};

/// Requests a second that one lane makes with room to spare, a target's share of the work included.
const LANE_RATE: f64 = 100_000.0;
const IN_FLIGHT: usize = 8192;
/// Reads that check the store after the timed part.
const READ_BACK: u64 = 2000;

/// The traffic of one benchmark.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadArgs {
    /// The kind of traffic
    #[arg(long, value_name = "NAME", default_value = "standard")]
    pub workload: Workload,
    /// Commits due each second, or reads if there are no commits
    #[arg(long, value_name = "N", default_value = "25000", value_parser = LoadArgs::positive)]
    pub rate: f64,
    /// Closed loop instead: go as fast as the target answers
    #[arg(long, conflicts_with = "rate")]
    pub peak: bool,
    /// Requests in flight at the peak [default: 8192, or one a thread for reads alone]
    #[arg(long, value_name = "N", requires = "peak")]
    pub in_flight: Option<NonZeroUsize>,
    /// How long to measure
    #[arg(long, default_value = "10s", value_parser = LoadArgs::duration)]
    pub duration: Duration,
    /// Commits to save before the run [default: 0, or 500000 for reads alone]
    #[arg(long, value_name = "N")]
    pub preload: Option<u64>,
    /// Reads for each commit [default: 0.01; queue 0.2; medley 3; archive, customer, history, sprawl and uneven 5; other mixes 2]
    #[arg(long, value_name = "X", value_parser = not_negative)]
    pub reads: Option<f64>,
    /// The share of reads that are scans [default: 0.1; queue 0.9; archive, history and uneven 0.13; medley 0.2; crowd, fanout and rush 0.25]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub scans: Option<f64>,
    /// Entries in a scan [default: 20, or 50 for reads alone]
    #[arg(long, value_name = "N")]
    pub scan_limit: Option<NonZeroUsize>,
    /// Give every second message a timer of this length. It needs --groups
    #[arg(long, value_name = "DURATION", value_parser = LoadArgs::duration)]
    pub expire_after: Option<Duration>,
    /// Write only the first N shards
    #[arg(long, value_name = "N")]
    pub use_shards: Option<NonZeroU32>,
    /// Conversations, each with at most one commit in flight [default: 65536; queue and reads 4096; archive, edits, history and uneven 8192]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub conversations: Option<u32>,
    /// Generator threads [default: one for each 100,000 requests a second]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub threads: Option<u16>,
    /// Clients that share the requests, each with its own connections [default: one a thread]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub connections: Option<u16>,
    /// Be the Ith of N generators with one --seed, which share the rate, conversations and clients
    #[arg(long, value_name = "I/N", requires = "seed", conflicts_with = "peak")]
    pub part: Option<Part>,
    /// Decides times, shards, sizes and values; keys are new in every run [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
}

/// One generator's place among those that make a load together.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// From 0.
    index: usize,
    of: usize,
}

impl Part {
    const WHOLE: Self = Self { index: 0, of: 1 };

    /// Its share of `total`, and at least 1.
    fn share(self, total: usize) -> usize {
        (total / self.of + usize::from(self.index < total % self.of)).max(1)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').map(|(place, of)| (place.parse(), of.parse()));
        match numbers {
            Some((Ok(place @ 1..), Ok(of))) if place <= of => Ok(Self { index: place - 1, of }),
            _ => Err("give a part like 1/10, up to 10/10"),
        }
    }
}

impl LoadArgs {
    /// Whether each lane only waits for its own read, and so may as well make it.
    pub fn reads_inline(&self) -> bool {
        self.peak && self.in_flight.is_none() && self.workload == Workload::Reads
    }

    /// Whether the timed part has any reads.
    pub fn has_reads(&self) -> bool {
        self.mix().reads_per_commit > 0.0
    }

    /// Preloads, measures, and reads back. `target` has `shards` shards.
    pub fn run(&self, target: &dyn Target, shards: u32, control: Control) -> Report {
        let (mix, lanes) = (self.mix(), self.lanes());
        let part = self.part.unwrap_or(Part::WHOLE);
        let usual = Plan::new(self.workload, shards, self.seed ^ (part.index as u64) << 32);
        let conversations = self.conversations.map_or(usual.conversations, |count| count as usize);
        let mut generator = Generator::new(&Plan {
            shards: self.use_shards.map_or(shards, |wanted| shards.min(wanted.get())),
            lanes,
            connections: self.clients().unwrap_or(lanes),
            conversations: part.share(conversations),
            namespace: rand::random(),
            room: self.part.map(|_| self.seed),
            expire_after: self.expire_after,
            ..usual
        });
        let usual_preload = if self.workload == Workload::Reads { 500_000 } else { 0 };
        let preload = Phase {
            pace: Pace::InFlight(IN_FLIGHT),
            length: Length::Requests(self.preload.unwrap_or(usual_preload)),
            mix: Mix::COMMITS,
        };
        let untimed = || Control { skips_servers: true, ..Control::default() };
        let stoppable = Control { stop: control.stop.clone(), ..untimed() };
        // All three phases have the same clients, which connect before the target has any load.
        let sessions = &mut generator.connect(target);
        let preloaded = generator.run_on(target, sessions, preload, stoppable);

        let pace = match self.in_flight {
            _ if !self.peak => Pace::Rate(self.own_rate()),
            Some(in_flight) => Pace::InFlight(in_flight.get()),
            None => Pace::InFlight(if self.reads_inline() { lanes } else { IN_FLIGHT }),
        };
        let timed = Phase { pace, length: Length::Time(self.duration), mix };
        // What the servers use is for all parts together.
        let control = Control { skips_servers: control.skips_servers || part.of > 1, ..control };
        let mut report = generator.run_on(target, sessions, timed, control);
        report.include_faults(preloaded);
        let read_back = generator.reading_back(READ_BACK, mix);
        report.include_faults(generator.run_on(target, sessions, read_back, untimed()));
        report
    }

    fn own_rate(&self) -> f64 {
        self.rate / self.part.unwrap_or(Part::WHOLE).of as f64
    }

    fn clients(&self) -> Option<usize> {
        self.connections.map(|all| self.part.unwrap_or(Part::WHOLE).share(all.into()))
    }

    fn mix(&self) -> Mix {
        let usual = self.workload.mix();
        Mix {
            reads_per_commit: self.reads.unwrap_or(usual.reads_per_commit),
            scans: self.scans.unwrap_or(usual.scans),
            scan_limit: self.scan_limit.map_or(usual.scan_limit, NonZeroUsize::get),
            ..usual
        }
    }

    fn lanes(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let highest = self.own_rate() * self.workload.traits().rhythm.peak();
        let needed = match self.peak {
            true => cores / 4,
            false => (self.mix().requests_per_s(highest) / LANE_RATE).ceil() as usize,
        };
        let lanes = self.threads.map_or(needed.clamp(1, cores.div_ceil(2)), usize::from);
        lanes.min(self.clients().unwrap_or(lanes))
    }

    /// Parses a number above zero.
    pub fn positive(text: &str) -> Result<f64, &'static str> {
        not_negative(text).ok().filter(|&number| number > 0.0).ok_or("give a number above 0")
    }

    /// Parses a duration. A bare number is seconds.
    pub fn duration(text: &str) -> Result<Duration, &'static str> {
        let seconds = text.parse().ok().and_then(|number| Duration::try_from_secs_f64(number).ok());
        let duration = seconds.or_else(|| humantime::parse_duration(text).ok());
        duration.filter(|it| it.as_secs() < 1 << 32).ok_or("give a duration like 30s or 5m")
    }
}

fn not_negative(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| (0.0..1e12).contains(number));
    number.ok_or("give a number, 0 or more")
}

fn share(text: &str) -> Result<f64, &'static str> {
    not_negative(text).ok().filter(|&share| share <= 1.0).ok_or("give a number from 0 to 1")
}
