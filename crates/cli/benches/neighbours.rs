//! What polite tenants wait beside one that floods their partition, from another process or their own client.
//!
//! Each wait counts from when its commit was due. Afterwards the counters must add up to the saved commits.

mod started;

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::future::join_all;
use serde_json::json;
use shardroot_client::{Bytes, Client, Commit, Config, Group};
use started::Started;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

const GROUPS: u64 = 100;
const RATE: u32 = 1000;
/// The flood starts this much earlier.
const LEAD: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    #[arg(value_delimiter = ',', default_value = "none,small,medium,wide,huge")]
    floods: Vec<Flood>,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The three nodes' cores, as `taskset` takes them
    #[arg(long, default_value = "0-5")]
    cores: String,
    /// Be only the flood, to this address
    #[arg(long, hide = true)]
    flood_to: Option<String>,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Flood {
    None,
    /// One value of 250 bytes
    Small,
    /// One of 64 KiB
    Medium,
    /// 50,000 of 16 bytes
    Wide,
    /// Four of 8 MB
    Huge,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let connect = |addr: &str| runtime.block_on(Client::connect([addr], Config::default()));
    let span = LEAD + Duration::from_secs(args.seconds.into());
    if let Some(addr) = &args.flood_to {
        println!("{}", args.floods[0].run(&runtime, &connect(addr)?, span));
        return Ok(());
    }
    for (flood, is_shared) in args.floods.iter().flat_map(|&it| [(it, false), (it, true)]) {
        let dir = tempfile::tempdir()?;
        let up =
            "cluster up --groups --partitions 1 --replicas 3 --fsync-delay 1ms --history 256MiB";
        let cluster = Started::new(&args.cores, &format!("{up} --dir {}", dir.path().display()))?;
        let addr = cluster.1["nodes"][0]["addr"].as_str().context("no address")?;
        let client = connect(addr)?;
        let mut saved = be_polite(&runtime, &client, 2).len();
        let (mut waits, flooded) = std::thread::scope(|scope| {
            let flooding = scope.spawn(|| -> Result<usize> {
                if is_shared {
                    return Ok(flood.run(&runtime, &client, span));
                }
                let mut own = Command::new(std::env::current_exe()?);
                own.args([&format!("{flood:?}").to_lowercase(), "--flood-to", addr]);
                own.arg(format!("--seconds={}", args.seconds)).stderr(Stdio::inherit());
                Ok(String::from_utf8(own.output()?.stdout)?.trim().parse()?)
            });
            saved += be_polite(&runtime, &client, LEAD.as_secs() as u32).len();
            (
                be_polite(&runtime, &client, args.seconds),
                flooding.join().expect("it does not panic"),
            )
        });
        waits.sort_unstable();
        let last = waits.len().checked_sub(1).context("every commit failed")?;
        let ms = |share: f64| waits[(share * last as f64) as usize].as_micros() as f64 / 1e3;
        let report = json!({
            "flood": format!("{flood:?}"), "same_client": is_shared, "p50_ms": ms(0.5), "p99_ms": ms(0.99),
            "failed": (RATE * args.seconds) as usize - waits.len(),
            "flood_per_s": (flooded? as f64 / span.as_secs_f64() * 10.0).round() / 10.0,
        });
        println!("{report}");
        let (saved, counted) = (saved + waits.len(), runtime.block_on(count(&client))?);
        ensure!(counted == saved, "{saved} commits were saved, and the counters have {counted}");
    }
    Ok(())
}

/// Gives the wait of each saved commit.
fn be_polite(runtime: &Runtime, client: &Client, seconds: u32) -> Vec<Duration> {
    let mut due = Instant::now();
    let send = |_| {
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / f64::from(RATE));
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let mut group = Group::new(format!("polite/{}", rand::random_range(0..GROUPS)));
        let chat = group.lane("chat");
        let commit = Commit::new().append(chat, "m/", "x".repeat(250)).add(chat, "count", 1);
        let saved = client.commit(commit.in_group(group));
        runtime.spawn(async move { saved.await.map(|_| due.elapsed()) })
    };
    let sent = Vec::from_iter((0..RATE * seconds).map(send));
    runtime.block_on(join_all(sent)).into_iter().flatten().flatten().collect()
}

async fn count(client: &Client) -> Result<usize> {
    let mut sum = 0;
    for number in 0..GROUPS {
        let mut group = Group::new(format!("polite/{number}"));
        let chat = group.lane("chat");
        if let Some(count) = client.group(group).get(chat, "count").await? {
            sum += str::from_utf8(&count.value)?.parse::<usize>()?;
        }
    }
    Ok(sum)
}

impl Flood {
    /// Keeps many commits under way for `span`, and says how many were saved.
    fn run(self, runtime: &Runtime, client: &Client, span: Duration) -> usize {
        let (keys, bytes, under_way) = match self {
            Self::None => return 0,
            Self::Small => (1, 250, 20_000),
            Self::Medium => (1, 64 << 10, 500),
            Self::Wide => (50_000, 16, 4),
            Self::Huge => (4, 8_000_000, 2),
        };
        let value = Bytes::from_iter(std::iter::repeat_with(rand::random::<u8>).take(bytes));
        let (turns, saved) = (Arc::new(Semaphore::new(under_way)), Arc::new(AtomicUsize::new(0)));
        let (began, mut group) = (Instant::now(), Group::new("flood"));
        let lane = group.lane("all");
        while began.elapsed() < span {
            let turn = runtime.block_on(turns.clone().acquire_owned());
            let first = rand::random_range(0..(16 << 20) / (keys * (bytes + 100)) + 1) * keys;
            let put = |it: Commit, key| it.put(lane, format!("{key:08}"), value.clone());
            let (commit, saved) = ((first..first + keys).fold(Commit::new(), put), saved.clone());
            client.submit(commit.in_group(group.clone()), move |outcome| {
                saved.fetch_add(outcome.is_ok().into(), Relaxed);
                drop(turn);
            });
        }
        let saved = saved.load(Relaxed);
        drop(runtime.block_on(turns.acquire_many(under_way as u32)));
        saved
    }
}
