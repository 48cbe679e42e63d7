//! The kinds of traffic.

use crate::arrivals::Rhythm;

/// What commits look like. The first ten try one trait at a time; the others mix them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// 2 to 5 puts in distinct shards drawn Zipf(0.99): one value of 250 bytes, the others of 40
    Standard,
    /// The same, with every shard equally likely
    Even,
    /// Heavy-tailed sizes, counters, appends, edits, deletes and expiry, with five reads a commit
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
    /// Customer traffic at a rate that swings twofold, with pages from deep in long conversations
    History,
    /// Customer traffic in bursts; four in five post to one room, and read its tail
    Crowd,
    /// Customer traffic, half of it queues; one commit in 500 is wide
    Fanout,
    /// Customer traffic that imports, edits and deletes old messages
    Edits,
    /// The same, with message ids that do not rise with time
    EditsScattered,
    /// Customer traffic with more counters than a node caches; half the reads are of any key
    Sprawl,
    /// `history`, with three conversations in five on one shard, a quarter queues, and wide commits
    Uneven,
    /// `fanout` in bursts, with pages from deep in long conversations
    Rush,
    /// `history` and `edits`; one commit in 100 imports or deletes a hundred messages or more
    Archive,
    /// All at once: `archive`, with bursts, a room that half post to, queues and wide commits
    Medley,
}

/// What a workload is made of. The default is the standard load.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traits {
    pub rhythm: Rhythm,
    /// Every shard is equally likely.
    pub even: bool,
    pub sizes: Sizes,
    /// Each commit adds to its conversation's counter.
    pub counters: bool,
    /// Each commit of half the conversations also appends to a feed.
    pub feeds: bool,
    pub conditions: bool,
    pub revisions: Revisions,
    /// See [`Plan::expire_after`](crate::Plan::expire_after).
    pub expire_after: Option<std::time::Duration>,
    /// The share of commits that are wide.
    pub wide: f64,
    /// The share of conversations whose home is shard 0.
    pub hot: f64,
    /// The kinds of conversations that are not plain, each with its share of those that are left.
    pub unusual: &'static [(Kind, f64)],
}

/// How long messages are.
#[derive(Clone, Copy, Default)]
pub(crate) enum Sizes {
    #[default]
    Fixed,
    HeavyTailed,
    SomeHuge,
}

/// Which messages are edited and deleted. With any revisions, plain conversations also expire.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Revisions {
    #[default]
    None,
    Recent,
    Old,
}

/// How a conversation keeps its messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Under ids that rise with time.
    Plain,
    /// Only the last few.
    Queue,
    /// Under ids that fall, as when history is filled in backward.
    Import,
    /// Under ids that land evenly among the earlier ones.
    Scattered,
    /// Appended to the one room that all members share.
    Member,
    /// In blocks, which are imported and deleted whole.
    Archive,
}

/// Which reads go with the commits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mix {
    /// Reads for each commit. Infinity means reads alone.
    pub reads_per_commit: f64,
    /// The share of reads that are scans.
    pub scans: f64,
    /// Entries that a scan of the latest messages asks for.
    pub scan_limit: usize,
    /// The share of scans that ask instead for 50 messages from anywhere in a conversation.
    pub deep: f64,
    /// The share of reads that are about the last few thousand commits. The others spread evenly
    /// over everything written.
    pub recent: f64,
}

impl Workload {
    /// The reads that this workload has by default.
    pub fn mix(self) -> Mix {
        let sample = Mix { reads_per_commit: 0.01, recent: 0.9, ..Mix::READS };
        match self {
            Self::Customer => Mix { reads_per_commit: 5.0, ..sample },
            Self::Sprawl => Mix { reads_per_commit: 5.0, recent: 0.5, ..sample },
            Self::Queue => Mix { reads_per_commit: 0.2, scans: 0.9, ..sample },
            Self::Reads => Mix { scan_limit: 50, ..Mix::READS },
            Self::History | Self::Uneven => {
                Mix { reads_per_commit: 5.0, scans: 0.13, deep: 0.25, ..sample }
            }
            Self::Crowd | Self::Fanout => Mix { reads_per_commit: 2.0, scans: 0.25, ..sample },
            Self::Rush => Mix { reads_per_commit: 2.0, scans: 0.25, deep: 0.25, ..sample },
            Self::Edits | Self::EditsScattered => {
                Mix { reads_per_commit: 2.0, deep: 0.5, recent: 0.5, ..sample }
            }
            Self::Archive => {
                Mix { reads_per_commit: 5.0, scans: 0.13, deep: 0.5, recent: 0.75, ..sample }
            }
            Self::Medley => Mix { reads_per_commit: 3.0, scans: 0.2, deep: 0.25, ..sample },
            _ => sample,
        }
    }

    /// How many conversations share the traffic by default.
    pub fn conversations(self) -> usize {
        match self {
            // Few enough that each queue leaves a long trail of deletes, and each scan is full.
            Self::Queue | Self::Reads => 4096,
            Self::History | Self::Uneven | Self::Edits | Self::EditsScattered => 8192,
            Self::Archive => 8192,
            // Three times the counters that a node on 8 GiB keeps.
            Self::Sprawl => 1 << 22,
            _ => 65_536,
        }
    }

    pub(crate) fn traits(self) -> Traits {
        let standard = Traits::default();
        let customer = Traits {
            sizes: Sizes::HeavyTailed,
            counters: true,
            feeds: true,
            revisions: Revisions::Recent,
            ..standard
        };
        let edits = Traits { revisions: Revisions::Old, ..customer };
        let fanout = Traits { wide: 0.002, unusual: &[(Kind::Queue, 0.5)], ..customer };
        match self {
            Self::Standard | Self::Reads => standard,
            Self::Even => Traits { even: true, ..standard },
            Self::Customer | Self::Sprawl => customer,
            Self::Hot => Traits { hot: 0.9, ..standard },
            Self::Bursts => Traits { rhythm: Rhythm::Bursts, ..standard },
            Self::Wide => Traits { even: true, wide: 1.0, ..standard },
            Self::Queue => Traits { unusual: &[(Kind::Queue, 1.0)], ..standard },
            Self::Big => Traits { sizes: Sizes::SomeHuge, ..standard },
            Self::Conditions => Traits { counters: true, conditions: true, ..standard },
            Self::History => Traits { rhythm: Rhythm::Swing, ..customer },
            Self::Crowd => {
                Traits { rhythm: Rhythm::Bursts, unusual: &[(Kind::Member, 0.8)], ..customer }
            }
            Self::Fanout => fanout,
            Self::Rush => Traits { rhythm: Rhythm::Bursts, ..fanout },
            Self::Uneven => Traits {
                rhythm: Rhythm::Swing,
                hot: 0.6,
                unusual: &[(Kind::Queue, 0.25)],
                ..fanout
            },
            Self::Edits => Traits { unusual: &[(Kind::Import, 0.25)], ..edits },
            Self::EditsScattered => Traits { unusual: &[(Kind::Scattered, 1.0)], ..edits },
            Self::Archive => Traits {
                rhythm: Rhythm::Swing,
                unusual: &[(Kind::Archive, 0.01), (Kind::Import, 0.25)],
                ..edits
            },
            Self::Medley => Traits {
                rhythm: Rhythm::Both,
                wide: 0.002,
                unusual: &[
                    (Kind::Archive, 0.01),
                    (Kind::Member, 0.5),
                    (Kind::Queue, 0.3),
                    (Kind::Import, 0.25),
                ],
                ..edits
            },
        }
    }

    /// Whether some of its conversations write under one prefix.
    pub fn has_a_room(self) -> bool {
        self.traits().unusual.iter().any(|&(kind, _)| kind == Kind::Member)
    }
}

impl Mix {
    /// Reads alone, evenly over everything written.
    pub const READS: Self = Self {
        reads_per_commit: f64::INFINITY,
        scans: 0.1,
        scan_limit: 20,
        deep: 0.0,
        recent: 0.0,
    };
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
