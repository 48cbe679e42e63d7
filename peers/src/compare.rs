//! The comparison: each system climbs the same ladder of rates, in turn with the others.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use shardroot_load::LoadArgs;

use crate::summary::{self, Figures, ReadTrial, Trial};
use crate::system::{Rig, System};
use crate::{reads, report};

const LADDER: &str = "1000,2500,5000,10000,25000,50000,75000,100000,150000,200000,250000,300000,\
    400000,500000,650000,800000,1000000";
const SHORT_LADDER: &str = "5000,25000,50000,75000,100000,150000,200000,300000,400000,600000";
/// A system leaves the ladder when no round keeps up, or after two rates in a row at which every
/// round's p99 is above this. Stopping at the target would let one noisy trial end a curve.
const HOPELESS_MS: f64 = 3.0 * summary::TARGET_MS;

#[derive(clap::Args)]
pub struct Args {
    /// One round of 4 s trials on fewer rates: minutes instead of hours, but little compaction
    #[arg(long)]
    short: bool,
    /// The systems to run [default: all]
    #[arg(long, value_delimiter = ',')]
    systems: Vec<System>,
    /// The parts to run
    #[arg(long, value_delimiter = ',', default_value = "ladder,peak,reads")]
    parts: Vec<Part>,
    /// The ladder's rates, in commits a second
    #[arg(long, value_delimiter = ',', default_value = LADDER, default_value_if("short", "true", SHORT_LADDER))]
    rates: Vec<u32>,
    /// How long each trial measures, after a second of warm-up
    #[arg(long, default_value = "60s", default_value_if("short", "true", "4s"), value_parser = LoadArgs::duration)]
    duration: Duration,
    /// Trials of each system at each rate
    #[arg(long, default_value = "3", default_value_if("short", "true", "1"))]
    rounds: u32,
    /// `standard`, `even`, `hot`, `bursts`, `wide` or `big`
    #[arg(long, default_value = "standard")]
    workload: String,
    /// Commits to load before timing reads
    #[arg(long, default_value = "5000000", default_value_if("short", "true", "1000000"))]
    read_commits: u64,
    /// Where `trials.jsonl`, `summary.md` and `latency.svg` go
    #[arg(long, default_value = "target/peers")]
    out: PathBuf,
    #[command(flatten)]
    rig: Rig,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    Ladder,
    Peak,
    Reads,
}

struct Comparison {
    args: Args,
    log: File,
    seed: u64,
    trials: Vec<Trial>,
}

pub fn run(mut args: Args) -> Result<()> {
    let runnable = |system: &System| *system != System::Baseline || args.rig.baseline.is_some();
    ensure!(args.systems.iter().all(runnable), "the baseline needs --baseline BINARY");
    if args.systems.is_empty() {
        args.systems = System::value_variants().iter().copied().filter(runnable).collect();
    }
    std::fs::create_dir_all(&args.out)?;
    std::fs::create_dir_all(&args.rig.scratch)?;
    let log = File::create(args.out.join("trials.jsonl"))?;
    let seed = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
    let mut comparison = Comparison { args, log, seed, trials: Vec::new() };

    // Whatever was measured before a failure is still reported.
    let ended = comparison.args.parts.clone().into_iter().try_for_each(|part| match part {
        Part::Ladder => comparison.ladder(),
        Part::Peak => comparison.rounds(&comparison.args.systems.clone(), None),
        Part::Reads => comparison.reads(),
    });
    report::write(&comparison.args.out)?;
    ended
}

impl Comparison {
    fn ladder(&mut self) -> Result<()> {
        let mut climbing = self.args.systems.clone();
        let rates = self.args.rates.clone();
        for (rung, &rate) in rates.iter().enumerate() {
            self.rounds(&climbing, Some(rate))?;
            climbing.retain(|&system| {
                let at = |rate| summary::at(&self.trials, system, Some(rate));
                let hopeful = |rate| at(rate).any(|it| it.p99_ms <= HOPELESS_MS);
                let keeps_up = at(rate).any(|it| it.commits_per_s > 0.8 * f64::from(rate));
                keeps_up && (rung == 0 || hopeful(rate) || hopeful(rates[rung - 1]))
            });
        }
        Ok(())
    }

    /// Runs `systems` in turn at `rate`, or at their peaks. Those of one round get the same seed.
    fn rounds(&mut self, systems: &[System], rate: Option<u32>) -> Result<()> {
        for _ in 0..self.args.rounds {
            self.seed += 1;
            let flags = [
                rate.map_or("--peak".into(), |rate| format!("--rate={rate}")),
                format!("--workload={}", self.args.workload),
                format!("--duration={}", self.args.duration.as_secs_f64()),
                format!("--seed={}", self.seed),
                "--warmup=1s".into(),
                // Valkey has no ordered keys, so the reads that check every system are gets.
                "--scans=0".into(),
            ];
            for &system in systems {
                let figures: Figures = self.args.rig.bench(system, &flags)?;
                eprintln!("{system:<17} {:<14} {figures}", flags[0]);
                ensure!(figures.wrong == 0, "{system} gave wrong answers with {flags:?}");
                let trial = Trial { system, rate, seed: self.seed, figures };
                self.record(&trial)?;
                self.trials.push(trial);
            }
        }
        Ok(())
    }

    fn reads(&mut self) -> Result<()> {
        for _ in 0..self.args.rounds {
            self.seed += 1;
            let flags =
                [format!("--commits={}", self.args.read_commits), format!("--seed={}", self.seed)];
            for system in reads::SYSTEMS.into_iter().filter(|it| self.args.systems.contains(it)) {
                for trial in self.args.rig.reads::<ReadTrial>(system, &flags)? {
                    eprintln!("{system:<17} {:<22} {:.0}/s", trial.kind, trial.reads_per_s);
                    self.record(&trial)?;
                }
            }
        }
        Ok(())
    }

    fn record(&self, trial: &impl Serialize) -> Result<()> {
        Ok(writeln!(&self.log, "{}", serde_json::to_string(trial)?)?)
    }
}
