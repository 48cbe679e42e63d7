//! Runs the phases of load, and prints a line of figures for each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::distr::weighted::WeightedIndex;
use serde_json::{Value, json};
use shardroot_cli::args::{Size, Span};
use shardroot_cli::remote::Remote;
use shardroot_cli::runtime::block_on;
use shardroot_client::{Client, Config};
use shardroot_load::{Control, Report, Second};
use shardroot_store::Commit;

use crate::chores::Chore;
use crate::judge::Truth;
use crate::model::Kind;
use crate::nodes::Nodes;
use crate::support::eventually;
use crate::traffic::{Chats, Phase};
use crate::volume::Volume;

/// A phase *holds* within these, if nothing is refused.
const COMMIT_P99_MS: f64 = 10.0;
const READ_P99_MS: f64 = 15.0;

const CONNECTIONS: usize = 4;

/// The phase that cold reads are measured against.
const ALONE: &str = "commits alone";

#[derive(clap::Args)]
#[command(next_help_heading = "Load")]
pub struct Trial {
    /// Commits a second. Each has a message, a note and an `add`
    #[arg(long, default_value = "25000", value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// A phase for each of these numbers of reads for each commit
    #[arg(long, default_value = "0,1,5", value_delimiter = ',', value_parser = up_to::<1000>)]
    reads: Vec<f64>,
    /// The share of reads that ask for a conversation's latest 20 messages
    #[arg(long, default_value = "0.1", value_parser = up_to::<1>)]
    scans: f64,
    /// The share of reads that are about recent commits. The others are about any key of the store
    #[arg(long, default_value = "0.9", value_parser = up_to::<1>)]
    recent: f64,
    /// The length of a phase
    #[arg(long, default_value = "30s")]
    duration: Span,
    /// A first phase of commits alone. On 8 GiB, most shards are first flushed after some minutes
    #[arg(long, default_value = "30s")]
    warmup: Span,
    /// Then what a recent get, and a get and a scan of any key, cost each at half a read a commit, beyond commits alone
    #[arg(long)]
    cold: bool,
    /// A last phase like the one before, a tenth into which the leader is killed and started again
    #[arg(long)]
    crash: bool,
    /// More such phases, each with a chore that begins a tenth into it
    #[arg(long, value_delimiter = ',', value_name = "CHORES")]
    then: Vec<Chore>,
    /// Then one for each chore that is named on standard input, or those of `--cold` for "cold", so
    /// that one store serves many runs
    #[arg(long)]
    then_ask: bool,
    /// Threads that make and check requests
    #[arg(long, default_value = "2", value_parser = clap::value_parser!(u64).range(1..=8))]
    lanes: u64,
    /// The same seed gives the same arrivals
    #[arg(long, default_value = "1")]
    seed: u64,
    /// Give up once the volume takes this much of the real disk
    #[arg(long, default_value = "40GB")]
    disk: Size,
    /// Print each second's figures too
    #[arg(long)]
    each_second: bool,
}

fn up_to<const MOST: u32>(text: &str) -> Result<f64> {
    let number = text.parse().ok().filter(|it| (0.0..=f64::from(MOST)).contains(it));
    number.with_context(|| format!("give a number from 0 to {MOST}"))
}

impl Trial {
    /// Each with its name.
    fn phases(&self) -> Vec<(String, Chore, Phase)> {
        let steady = |name: &str, phase| (name.to_owned(), Chore::Steady, phase);
        let mut all = vec![steady("warmup", self.phase(self.warmup, 0.0))];
        all.extend(self.reads.iter().map(|&it| steady("steady", self.phase(self.duration, it))));
        all.extend(self.cold.then(|| self.cold_phases()).into_iter().flatten());
        let chores = self.crash.then_some(Chore::Crash).into_iter().chain(self.then.clone());
        all.extend(chores.map(|chore| self.beside(chore)));
        all.retain(|(.., phase)| !phase.length.is_zero());
        all
    }

    fn cold_phases(&self) -> Vec<(String, Chore, Phase)> {
        let cold = |reads, scans| Phase { scans, recent: 0.0, ..self.phase(self.duration, reads) };
        let phases = [
            (ALONE, cold(0.0, 0.0)),
            ("recent gets", Phase { recent: 1.0, ..cold(0.5, 0.0) }),
            ("cold gets", cold(0.5, 0.0)),
            ("cold scans", cold(0.5, 1.0)),
        ];
        phases.map(|(name, phase)| (name.to_owned(), Chore::Steady, phase)).into()
    }

    /// The phases that a `line` of standard input asks for.
    fn asked(&self, line: &str) -> Vec<(String, Chore, Phase)> {
        if line == "cold" {
            return self.cold_phases();
        }
        let chore = Chore::from_str(line, true).inspect_err(|error| eprintln!("{error}"));
        Vec::from_iter(chore.map(|chore| self.beside(chore)))
    }

    fn beside(&self, chore: Chore) -> (String, Chore, Phase) {
        let reads = self.reads.last().copied().unwrap_or_default();
        (format!("{chore:?}").to_lowercase(), chore, self.phase(self.duration, reads))
    }

    /// Whether a phase may start to copy the whole store.
    pub fn may_copy(&self) -> bool {
        self.then_ask || self.then.iter().any(|it| [Chore::Rebuild, Chore::Backup].contains(it))
    }

    fn phase(&self, length: Span, reads: f64) -> Phase {
        let &Self { rate, scans, recent, .. } = self;
        Phase { length: length.0, rate: rate.into(), reads, scans, recent }
    }

    pub fn length(&self) -> Duration {
        self.phases().iter().map(|(.., it)| it.length).sum::<Duration>().max(Duration::from_secs(1))
    }

    /// Fails at a wrong answer. A phase that does not hold is only a figure.
    pub fn run(
        &self,
        truth: &Truth,
        sizes: &[u64],
        nodes: &mut Nodes,
        volume: Option<&Volume>,
    ) -> Result<()> {
        let config = Config { follower_reads: nodes.addrs().len() > 1, ..Config::default() };
        let client = block_on(Client::connect(nodes.addrs(), config))?;
        if let Some(expiry) = truth.expiry {
            let with_rule =
                |commit: Commit, kind: Kind| commit.set_retention(kind.pattern(), expiry.after);
            block_on(client.commit(Kind::ALL.into_iter().fold(Commit::new(), with_rule)))?;
        }
        let (homes, target) = (WeightedIndex::new(sizes)?, Remote::from(client.clone()));
        let lane = |lane| Chats::new(truth, &homes, lane, self.lanes, self.seed << 8);
        let mut lanes = Vec::from_iter((0..self.lanes).map(lane));
        let (disk_reads, mut alone) = (|| volume.map_or(Ok(0.0), Volume::reads), [0.0; 2]);
        let lines = self.then_ask.then(|| io::stdin().lines()).into_iter().flatten();
        let asked = lines.map_while(Result::ok).flat_map(|line| self.asked(&line));
        for (name, chore, phase) in self.phases().into_iter().chain(asked) {
            let (mut is_troubled, mut holds_from) = (false, None);
            let reads_before = disk_reads()?;
            let is_full = Arc::<AtomicBool>::default();
            let mut each_second = |second: &Second| {
                is_full.fetch_or(volume.is_some_and(|it| it.real_bytes() > self.disk.0), Relaxed);
                if !holds(second.p99_ms, second.read_p99_ms, second.errors) || second.commits == 0 {
                    is_troubled |= second.second >= (phase.length / 10).as_secs();
                } else if is_troubled {
                    holds_from.get_or_insert(second.second);
                }
                if self.each_second {
                    println!("{}", json!(second));
                }
            };
            let control = Control {
                stop: is_full.clone(),
                each_second: Some(&mut each_second),
                ..Control::default()
            };
            let traffic = lanes.iter_mut().map(|it| it.paced(phase)).collect();
            let (mut report, of_chore) = thread::scope(|scope| {
                let ((running, end), nodes) = (channel(), &mut *nodes);
                let chore = scope.spawn(move || {
                    thread::sleep(phase.length / 10);
                    chore.run(nodes, sizes.iter().sum(), &end)
                });
                let report = shardroot_load::run(&target, traffic, CONNECTIONS, control);
                drop(running);
                (report, chore.join().expect("the chore failed"))
            });
            ensure!(
                report.wrong == 0,
                "{} wrong answers, such as {:?}",
                report.wrong,
                report.first_wrong
            );
            ensure!(!is_full.load(Relaxed), "the volume has outgrown --disk");
            if ![Chore::Steady, Chore::Backup].contains(&chore) {
                // A node's counters start again with it.
                (report.server_cpu_us_per_commit, report.disk_bytes_per_commit) = (None, None);
            }
            let mut line = figures(&name, phase, &report);
            let (commits, reads) = (report.commits as f64, report.reads as f64);
            let cpu = report.server_cpu_us_per_commit.unwrap_or_default();
            let costs = [cpu, (disk_reads()? - reads_before) / commits];
            line["disk_reads_per_commit"] = json!(costs[1]);
            if name == ALONE {
                alone = costs;
            } else if name.ends_with(" gets") || name.ends_with(" scans") {
                let [us, disk_reads] = [0, 1].map(|at| (costs[at] - alone[at]) * commits / reads);
                line["each_read"] = json!({"cpu_us": us, "disk_reads": disk_reads});
            }
            if chore != Chore::Steady {
                line["chore"] = of_chore;
                // To the start of the first whole second that holds, after one that does not.
                let began = (phase.length / 10).as_secs_f64();
                line["holds_again_s"] = json!(holds_from.map(|second| second as f64 - began));
            }
            line["real_bytes"] = json!(volume.map(Volume::real_bytes));
            line["nodes"] = totals_by_node(&client)?;
            println!("{line}");
        }
        if truth.expiry.is_some() {
            let shards = eventually("retention has deleted a key", || {
                shards_expired(truth, &client).ok().filter(|&count| count > 0)
            });
            println!("{}", json!({"shards_whose_oldest_message_expired": shards}));
        }
        Ok(())
    }
}

fn holds(p99_ms: f64, read_p99_ms: f64, errors: u64) -> bool {
    p99_ms <= COMMIT_P99_MS && read_p99_ms <= READ_P99_MS && errors == 0
}

fn figures(name: &str, phase: Phase, report: &Report) -> Value {
    let holds = holds(report.p99_ms, report.read_p99_ms, report.errors);
    let mut line =
        json!({"store": "forged", "phase": name, "reads_per_commit": phase.reads, "holds": holds});
    for (field, figure) in json!(report).as_object().expect("a report is a struct") {
        if !figure.is_array() {
            line[field] = figure.clone();
        }
    }
    line
}

/// What each node holds, and has done since it started.
fn totals_by_node(client: &Client) -> Result<Value> {
    let stats = block_on(client.status())?.nodes.into_iter().filter_map(|node| node.stats);
    Ok(Value::from_iter(stats.map(|it| {
        json!({
            "table_bytes": it.table_bytes,
            "largest_shard_bytes": it.largest.first().map(|shard| shard.bytes),
            "log_bytes": it.log_bytes,
            "flushed_bytes": it.flushed_bytes,
            "merged_bytes": it.merged_bytes,
            "debt_bytes": it.debt_bytes,
            "block_reads": it.block_reads,
            "cpu_s": it.cpu_micros / 1_000_000,
        })
    })))
}

fn shards_expired(truth: &Truth, client: &Client) -> Result<usize> {
    let first = (0..truth.model.chats).find(|&chat| truth.model.turn(chat, 0) == 0);
    let key =
        first.map(|chat| Kind::Message.key(chat, truth.model.id(chat, 0))).expect("one goes first");
    let is_gone = |shard| Ok(usize::from(block_on(client.get(shard, key.clone()))?.is_none()));
    (0..truth.turns.len() as u32).map(is_gone).sum()
}
