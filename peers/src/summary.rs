//! The trials' figures, and the tables made of them.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::system::System;

/// The longest that the slowest 1% of commits may wait.
pub const TARGET_MS: f64 = 10.0;
/// The rate at which latency and CPU are compared.
const USUAL_RATE: u32 = 25_000;

#[derive(Serialize, Deserialize)]
pub struct Trial {
    pub system: System,
    /// `None` at the peak.
    pub rate: Option<u32>,
    pub seed: u64,
    #[serde(flatten)]
    pub figures: Figures,
}

/// Part of the last line of `shardroot bench`.
#[derive(Serialize, Deserialize)]
pub struct Figures {
    pub commits_per_s: f64,
    p50_ms: f64,
    pub p99_ms: f64,
    p999_ms: f64,
    errors: u64,
    pub wrong: u64,
    cpu_us_per_commit: Option<f64>,
    server_cpu_us_per_commit: Option<f64>,
    disk_bytes_per_commit: Option<f64>,
    memory_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct ReadTrial {
    pub system: System,
    pub kind: String,
    pub reads_per_s: f64,
    pub p99_ms: f64,
}

impl Figures {
    /// The servers', or for a library the whole process's.
    fn cpu_us(&self) -> f64 {
        self.server_cpu_us_per_commit.or(self.cpu_us_per_commit).unwrap_or(f64::NAN)
    }

    fn disk_bytes(&self) -> f64 {
        self.disk_bytes_per_commit.unwrap_or(f64::NAN)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commits_per_s, p50_ms, p99_ms, p999_ms, errors, .. } = self;
        let (cpu, disk) = (self.cpu_us(), self.disk_bytes());
        write!(
            formatter,
            "{commits_per_s:>7.0}/s  p50 {p50_ms:.1}  p99 {p99_ms:.1}  p99.9 {p999_ms:.1} ms  \
             {cpu:.0} µs  {disk:.0} B  {errors} errors"
        )
    }
}

/// A system's rounds at one rate.
pub fn at(trials: &[Trial], system: System, rate: Option<u32>) -> impl Iterator<Item = &Figures> {
    trials.iter().filter(move |it| (it.system, it.rate) == (system, rate)).map(|it| &it.figures)
}

/// A system's rates on the ladder, each with its rounds' p99s from best to worst.
pub fn curve(trials: &[Trial], system: System) -> Vec<(u32, Vec<f64>)> {
    let rates: BTreeSet<_> =
        trials.iter().filter(|it| it.system == system).flat_map(|it| it.rate).collect();
    let p99s = |rate| sorted(at(trials, system, Some(rate)).map(|it| it.p99_ms));
    rates.into_iter().map(|rate| (rate, p99s(rate))).collect()
}

/// Of two middle values, the higher.
pub fn median(sorted: &[f64]) -> f64 {
    sorted[sorted.len() / 2]
}

pub fn markdown(trials: &[Trial], reads: &[ReadTrial]) -> String {
    let mut rows = Vec::new();
    if !trials.is_empty() {
        rows.push(format!(
            "| System | Highest rate with p99 ≤ {TARGET_MS} ms: median round / every round | Peak \
             | p99 ms at {USUAL_RATE}/s | CPU µs a commit: {USUAL_RATE}/s / peak | Disk bytes a commit |"
        ));
        rows.push("|---|---|---|---|---|---|".into());
        let systems: BTreeSet<_> = trials.iter().map(|it| it.system).collect();
        rows.extend(systems.into_iter().map(|system| commit_row(trials, system)));
        rows.push(String::new());
    }
    if !reads.is_empty() {
        rows.extend(["| Reads | System | A second | p99 ms |".into(), "|---|---|---|---|".into()]);
        for (kind, system) in reads.iter().map(|it| (&it.kind, it.system)).collect::<BTreeSet<_>>()
        {
            let rounds = || reads.iter().filter(|it| (&it.kind, it.system) == (kind, system));
            let rate = spread(rounds().map(|it| it.reads_per_s), 0);
            let p99 = spread(rounds().map(|it| it.p99_ms), 3);
            rows.push(format!("| {kind} | {system} | {rate} | {p99} |"));
        }
    }
    rows.join("\n") + "\n"
}

fn commit_row(trials: &[Trial], system: System) -> String {
    let curve = curve(trials, system);
    let highest = |p99: fn(&[f64]) -> f64| {
        let met = curve.iter().rfind(|(_, p99s)| p99(p99s) <= TARGET_MS);
        met.map_or("none".into(), |(rate, _)| rate.to_string())
    };
    let (usual, peak) = (|| at(trials, system, Some(USUAL_RATE)), || at(trials, system, None));
    format!(
        "| {system} | {} / {} | {} | {} | {} / {} | {} |",
        highest(median),
        highest(|p99s| p99s[p99s.len() - 1]),
        spread(peak().map(|it| it.commits_per_s), 0),
        spread(usual().map(|it| it.p99_ms), 1),
        spread(usual().map(Figures::cpu_us), 0),
        spread(peak().map(Figures::cpu_us), 0),
        spread(usual().map(Figures::disk_bytes), 0),
    )
}

/// The median, and the range if there were several rounds.
fn spread(values: impl Iterator<Item = f64>, digits: usize) -> String {
    match &sorted(values)[..] {
        [] => "–".into(),
        [only] => format!("{only:.digits$}"),
        all @ [low, .., high] => {
            format!("{:.digits$} ({low:.digits$}–{high:.digits$})", median(all))
        }
    }
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}
