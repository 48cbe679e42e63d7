//! The kinds of traffic.

/// What commits look like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// 2 to 5 puts in distinct shards drawn Zipf(0.99): one value of 250 bytes, the others of 40
    Standard,
    /// The same, with every shard equally likely
    Even,
    /// Heavy-tailed sizes, counters, edits, deletes and expiry, with five reads a commit
    Customer,
    /// Nine commits in ten write to one shard
    Hot,
    /// Standard commits, at eight times the mean rate for 50 ms of every second
    Bursts,
    /// Commits across 100 to 500 shards, and one in a hundred across all of them
    Wide,
    /// Queues that are deleted as fast as they fill, and scanned from their heads
    Queue,
    /// Standard commits, and an 8 MiB value in one of a thousand
    Big,
    /// Conditions and counters; one commit in ten must conflict
    Conditions,
    /// No commits: gets and scans of standard data that is loaded first
    Reads,
}

/// Which reads go with the commits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mix {
    /// Reads for each commit. Infinity means reads alone.
    pub reads_per_commit: f64,
    /// The share of reads that are scans.
    pub scans: f64,
    /// Entries that a scan asks for.
    pub scan_limit: usize,
    /// The share of reads that are about the last few thousand commits. The others spread evenly
    /// over everything written.
    pub recent: f64,
}

impl Workload {
    /// The reads that this workload has by default.
    pub fn mix(self) -> Mix {
        let sample = Mix { reads_per_commit: 0.01, scans: 0.1, scan_limit: 20, recent: 0.9 };
        match self {
            Self::Customer => Mix { reads_per_commit: 5.0, ..sample },
            Self::Queue => Mix { reads_per_commit: 0.2, scans: 0.9, ..sample },
            Self::Reads => Mix { scan_limit: 50, ..Mix::READS },
            _ => sample,
        }
    }

    /// How many conversations share the traffic by default.
    pub fn conversations(self) -> usize {
        match self {
            // Few enough that each queue leaves a long trail of deletes, and each scan is full.
            Self::Queue | Self::Reads => 4096,
            _ => 65_536,
        }
    }
}

impl Mix {
    /// Reads alone, evenly over everything written.
    pub const READS: Self =
        Self { reads_per_commit: f64::INFINITY, scans: 0.1, scan_limit: 20, recent: 0.0 };
    /// Commits alone.
    pub const COMMITS: Self = Self { reads_per_commit: 0.0, ..Self::READS };

    /// Requests of both kinds that go with `rate` commits, or with `rate` reads if those are all.
    pub(crate) fn requests_per_s(self, rate: f64) -> f64 {
        if self.reads_per_commit.is_finite() { rate * (1.0 + self.reads_per_commit) } else { rate }
    }

    /// The share of requests that are reads.
    pub(crate) fn read_share(self) -> f64 {
        1.0 - 1.0 / (1.0 + self.reads_per_commit)
    }
}
