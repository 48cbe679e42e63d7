//! Counts and waits: of a lane, of a second, and of a whole run.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hdrhistogram::Histogram;
use serde::{Serialize, Serializer};

use crate::Usage;

/// The wait that stands for a request that failed, so that refusing work cannot improve a
/// percentile. Longer waits count as this too.
const MISS: Duration = Duration::from_secs(600);

/// A histogram of waits, exact to 1%. In JSON it is `[microseconds, count]` pairs whose bounds are
/// the same in every run, so histograms merge by adding counts.
#[derive(Clone, Debug)]
pub struct Waits(Histogram<u64>);

#[derive(Default)]
pub(crate) struct Tally {
    commit_waits: Waits,
    read_waits: Waits,
    lateness: Waits,
    commits: u64,
    reads: u64,
    pub conflicts: u64,
    errors: u64,
    wrong: u64,
    first_error: Option<String>,
    first_wrong: Option<String>,
}

/// What a run used: in this process, in the servers, and in whichever of them keeps the data.
pub(crate) struct Used {
    pub own: Option<Usage>,
    pub servers: Option<Usage>,
    pub store: Option<Usage>,
}

/// The responses of one second.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "these are as in `Report`")]
pub struct Second {
    /// Whole seconds since the warm-up ended.
    pub second: u64,
    pub commits: u64,
    pub reads: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub read_p99_ms: f64,
    pub late_p99_ms: f64,
    pub errors: u64,
    pub wrong: u64,
    /// See [`Control::slices`](crate::Control::slices).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slices: Vec<Slice>,
}

/// The responses of a part of a second, in a form that merges with other generators'.
#[derive(Clone, Debug, Serialize)]
pub struct Slice {
    /// When it ended, in milliseconds since the warm-up did.
    pub until_ms: u64,
    /// The commits' waits.
    pub commit_waits: Waits,
    /// The reads' waits.
    pub read_waits: Waits,
    /// How late the requests that left in it were.
    pub lateness: Waits,
}

/// The figures of a whole run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Saved commits, over the time from the start to the last response.
    pub commits_per_s: f64,
    /// The median wait of a commit.
    pub p50_ms: f64,
    /// The wait that 1% of commits exceeded.
    pub p99_ms: f64,
    /// The wait that 0.1% of commits exceeded.
    pub p999_ms: f64,
    /// The longest wait of a commit.
    pub max_ms: f64,
    /// Answered reads a second.
    pub reads_per_s: f64,
    /// The median wait of a read.
    pub read_p50_ms: f64,
    /// The wait that 1% of reads exceeded.
    pub read_p99_ms: f64,
    /// The longest wait of a read.
    pub read_max_ms: f64,
    /// The time from being due to being sent that 1% of requests exceeded. It is part of their
    /// waits, so above 1 ms the run measured the generator, unless the target was far behind.
    pub late_p99_ms: f64,
    /// Requests that were refused, failed, or could not be sent in time.
    pub errors: u64,
    /// Answers that a correct store could not have given.
    pub wrong: u64,
    /// Saved commits.
    pub commits: u64,
    /// Commits whose conditions failed.
    pub conflicts: u64,
    /// Answered reads.
    pub reads: u64,
    /// Seconds since 1970 at which timing started.
    pub started_at: f64,
    /// Seconds from then to the last response.
    pub seconds: f64,
    /// This process's CPU time for each commit: the generator, and the library or client.
    pub cpu_us_per_commit: Option<f64>,
    /// The same for the servers, all copies together.
    pub server_cpu_us_per_commit: Option<f64>,
    /// Bytes written for each commit, all copies together.
    pub disk_bytes_per_commit: Option<f64>,
    /// Resident memory at the end: the servers', or this process's if there are none.
    pub memory_bytes: Option<u64>,
    /// One of the errors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_error: Option<String>,
    /// One of the wrong answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_wrong: Option<String>,
    /// Every commit's wait.
    pub commit_waits: Waits,
    /// Every read's wait.
    pub read_waits: Waits,
}

impl Waits {
    /// The wait in milliseconds that this share of requests did not exceed; 0 if there were none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.0.value_at_quantile(share) as f64 / 1e3
    }

    /// How many requests it has.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// Adds another histogram's requests to this one.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all have the same bounds");
    }

    fn record(&mut self, wait: Duration, count: u64) {
        self.0.saturating_record_n(wait.min(MISS).as_micros() as u64, count);
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new_with_max(MISS.as_micros() as u64, 2).expect("the bounds are valid"))
    }
}

impl Serialize for Waits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = self.0.iter_recorded();
        serializer.collect_seq(buckets.map(|it| (it.value_iterated_to(), it.count_at_value())))
    }
}

impl Tally {
    pub fn sent(&mut self, late: Duration) {
        self.lateness.record(late, 1);
    }

    pub fn saved(&mut self, wait: Duration) {
        self.commits += 1;
        self.commit_waits.record(wait, 1);
    }

    pub fn read(&mut self, wait: Duration) {
        self.reads += 1;
        self.read_waits.record(wait, 1);
    }

    pub fn miss(&mut self, is_read: bool, count: u64, reason: impl FnOnce() -> String) {
        if count > 0 {
            self.errors += count;
            self.first_error.get_or_insert_with(reason);
            if is_read { &mut self.read_waits } else { &mut self.commit_waits }.record(MISS, count);
        }
    }

    pub fn wrong(&mut self, mut fault: String) {
        self.wrong += 1;
        fault.truncate(fault.floor_char_boundary(1000));
        self.first_wrong.get_or_insert(fault);
    }

    pub fn add(&mut self, other: Tally) {
        self.commit_waits.merge(&other.commit_waits);
        self.read_waits.merge(&other.read_waits);
        self.lateness.merge(&other.lateness);
        self.commits += other.commits;
        self.reads += other.reads;
        self.conflicts += other.conflicts;
        self.errors += other.errors;
        self.wrong += other.wrong;
        self.first_error = self.first_error.take().or(other.first_error);
        self.first_wrong = self.first_wrong.take().or(other.first_wrong);
    }

    pub fn slice(&self, until: Duration) -> Slice {
        Slice {
            until_ms: until.as_millis() as u64,
            commit_waits: self.commit_waits.clone(),
            read_waits: self.read_waits.clone(),
            lateness: self.lateness.clone(),
        }
    }

    pub fn second(&self, second: u64, slices: Vec<Slice>) -> Second {
        Second {
            second,
            commits: self.commits,
            reads: self.reads,
            p50_ms: self.commit_waits.quantile_ms(0.5),
            p99_ms: self.commit_waits.quantile_ms(0.99),
            max_ms: self.commit_waits.quantile_ms(1.0),
            read_p99_ms: self.read_waits.quantile_ms(0.99),
            late_p99_ms: self.lateness.quantile_ms(0.99),
            errors: self.errors,
            wrong: self.wrong,
            slices,
        }
    }

    pub fn report(
        self,
        started: SystemTime,
        elapsed: Duration,
        Used { own, servers, store }: Used,
    ) -> Report {
        let ratio = |amount: f64, of: f64| (of > 0.0).then(|| (amount / of * 10.0).round() / 10.0);
        let per_s = |count: u64| ratio(count as f64, elapsed.as_secs_f64()).unwrap_or(0.0);
        let per_commit = |amount: u64| ratio(amount as f64, self.commits as f64);
        let cpu = |usage: Option<Usage>| per_commit(usage?.cpu.as_micros() as u64);
        Report {
            commits_per_s: per_s(self.commits),
            p50_ms: self.commit_waits.quantile_ms(0.5),
            p99_ms: self.commit_waits.quantile_ms(0.99),
            p999_ms: self.commit_waits.quantile_ms(0.999),
            max_ms: self.commit_waits.quantile_ms(1.0),
            reads_per_s: per_s(self.reads),
            read_max_ms: self.read_waits.quantile_ms(1.0),
            read_p50_ms: self.read_waits.quantile_ms(0.5),
            read_p99_ms: self.read_waits.quantile_ms(0.99),
            late_p99_ms: self.lateness.quantile_ms(0.99),
            errors: self.errors,
            wrong: self.wrong,
            commits: self.commits,
            conflicts: self.conflicts,
            reads: self.reads,
            started_at: started.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
            seconds: elapsed.as_millis() as f64 / 1e3,
            cpu_us_per_commit: cpu(own),
            server_cpu_us_per_commit: cpu(servers),
            disk_bytes_per_commit: store.and_then(|usage| per_commit(usage.written_bytes)),
            memory_bytes: store.map(|usage| usage.resident_bytes),
            first_error: self.first_error,
            first_wrong: self.first_wrong,
            commit_waits: self.commit_waits,
            read_waits: self.read_waits,
        }
    }
}

impl Report {
    /// Counts the errors and wrong answers of an untimed run, such as reading back, as this one's.
    pub fn include_faults(&mut self, other: Report) {
        self.errors += other.errors;
        self.wrong += other.wrong;
        self.first_error = self.first_error.take().or(other.first_error);
        self.first_wrong = self.first_wrong.take().or(other.first_wrong);
    }
}
