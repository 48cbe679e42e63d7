//! What many feeds cost a node, each on a prefix of its own, and how soon a change reaches its feed.
//!
//! A change's wait runs from when its commit is sent, so it includes the commit's own.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use serde_json::{Value, json};
use shardroot_client::{Client, Commit, Config, Op, Selection};
use shardroot_load::Usage;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000)]
    feeds: u64,
    /// Commits a second, each for one feed
    #[arg(long, default_value_t = 25_000)]
    rate: u64,
    /// How long it is idle, and then busy
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The node's cores, as `taskset` takes them
    #[arg(long, default_value = "0-3")]
    cores: String,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let mut node = Command::new("taskset");
    node.args(["-c", &args.cores, env!("CARGO_BIN_EXE_shardroot"), "serve", "--create"]);
    node.args(["--listen", "127.0.0.1:0", "--fsync-delay", "1ms", "--log", "error", "--dir"]);
    let mut node = node.arg(dir.path()).stdout(Stdio::piped()).spawn()?;
    let ready = BufReader::new(node.stdout.take().context("no output")?).lines().next();
    let ready: Value = serde_json::from_str(&ready.context("the node did not start")??)?;
    let report = measure(&args, ready["addr"].as_str().context("no address")?, node.id()).await;
    node.kill().and(node.wait())?;
    println!("{}", report?);
    Ok(())
}

async fn measure(args: &Args, addr: &str, pid: u32) -> Result<Value> {
    let &Args { feeds, rate, seconds, .. } = args;
    let (client, began) = (Client::connect([addr], Config::default()).await?, Instant::now());
    let (waits, shards) = (Arc::new(Mutex::new(Vec::new())), client.shards().await?);
    let from = client.cursor(0).context("no cursor")?;
    let mut tasks = JoinSet::<Result<()>>::new();
    for room in 0..feeds {
        let prefixes = vec![format!("c/{room}/").into()];
        let mut feed = client.watch_keys(from, Selection { shards: Vec::new(), prefixes });
        let waits = waits.clone();
        feed.next().await?;
        tasks.spawn(async move {
            loop {
                for change in feed.next().await?.0 {
                    let [Op::Put { key, value, .. }] = &change.ops[..] else {
                        panic!("{change:?}")
                    };
                    assert!(key.starts_with(format!("c/{room}/").as_bytes()), "{change:?}");
                    let sent = u64::from_le_bytes(*value.first_chunk().context("no time")?);
                    waits.lock().push(began.elapsed() - Duration::from_micros(sent));
                }
            }
        });
    }
    let cpu =
        || Usage::of(pid).map(|usage| usage.cpu.as_secs_f64() / seconds as f64).context("no node");
    let before = cpu()?;
    sleep(Duration::from_secs(seconds)).await;
    let (idle, start, failed) = (cpu()?, Instant::now(), Arc::new(AtomicU64::new(0)));
    for number in 0..rate * seconds {
        let due = start + Duration::from_micros(number * 1_000_000 / rate);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        // A prime step visits every room.
        let (room, mut value) = (number * 7919 % feeds, vec![0; 250]);
        value[..8].copy_from_slice(&((due - began).as_micros() as u64).to_le_bytes());
        let commit = Commit::new().append(room as u32 % shards, format!("c/{room}/m/"), value);
        let commit = commit.add(number as u32 % shards, format!("unread/{room}"), 1);
        let (outcome, failed) = (client.commit(commit), failed.clone());
        tokio::spawn(async move { outcome.await.map_err(|_| failed.fetch_add(1, Relaxed)) });
    }
    let busy = cpu()?;
    sleep(Duration::from_secs(3)).await;
    if let Some(ended) = tasks.try_join_next() {
        ended??;
    }
    let mut waits = waits.lock().clone();
    let (got, failed) = (waits.len() as u64, failed.load(Relaxed));
    ensure!(got == rate * seconds, "{got} changes arrived, and {failed} commits failed");
    waits.sort_unstable();
    let ms = |share: f64| waits[(share * (got - 1) as f64) as usize].as_secs_f64() * 1e3;
    Ok(json!({
        "feeds": feeds, "idle_cores": idle - before, "busy_cores": busy - idle,
        "p50_ms": ms(0.5), "p99_ms": ms(0.99), "max_ms": ms(1.0),
        "resident_mib": Usage::of(pid).map(|usage| usage.resident_bytes >> 20),
    }))
}
