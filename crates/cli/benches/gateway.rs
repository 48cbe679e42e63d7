//! What a gateway on one core costs: the same open-loop chat commits, sent straight and through it.
//!
//! Each wait counts from when its commit was due. Afterwards the counters must add up to the saved commits.

mod started;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde_json::json;
use shardroot_client::{Client, Commit, Config, Group};
use shardroot_load::Usage;
use started::Started;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

const GROUPS: u64 = 1000;
/// As an HTTP library's pool. A commit that finds them all busy waits, and that counts.
const CONNECTIONS: usize = 1024;

#[derive(Parser)]
struct Args {
    /// The ways to measure, in turn
    #[arg(value_delimiter = ',', default_value = "straight,gateway")]
    ways: Vec<Way>,
    /// Commits a second
    #[arg(long, value_delimiter = ',', default_value = "20000")]
    rate: Vec<u64>,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// The three nodes' cores, as `taskset` takes them
    #[arg(long, default_value = "0-11")]
    cores: String,
    /// The gateway's
    #[arg(long, default_value = "12")]
    gateway_core: String,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    Straight,
    Gateway,
    /// With an `Idempotency-Key`
    Keyed,
}

struct Target {
    client: Client,
    gateway: String,
    idle: Mutex<Vec<TcpStream>>,
    turns: Semaphore,
}

fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let up = "cluster up --groups --partitions 1 --replicas 3 --fsync-delay 1ms --dir";
    let cluster = Started::new(&args.cores, &format!("{up} {}", dir.path().display()))?;
    let addr = cluster.1["nodes"][0]["addr"].as_str().context("no address")?;
    let gateway = format!("gateway --listen 127.0.0.1:0 --addr {addr}");
    let gateway = Started::new(&args.gateway_core, &gateway)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let target = Arc::new(Target {
        client: runtime.block_on(Client::connect([addr], Config::default()))?,
        gateway: gateway.1["addr"].as_str().context("no address")?.into(),
        idle: Mutex::default(),
        turns: Semaphore::new(CONNECTIONS),
    });
    let usage = || Usage::of(gateway.0.id()).context("no gateway");
    // A new store's first seconds would count against whichever way came first.
    let mut saved = load(&runtime, &target, Way::Gateway, (args.rate[0], 5)).0.len();
    for (&rate, &way) in
        args.rate.iter().flat_map(|rate| args.ways.iter().map(move |it| (rate, it)))
    {
        let before = usage()?.cpu;
        let (mut waits, failed) = load(&runtime, &target, way, (rate, args.seconds));
        saved += waits.len();
        waits.sort_unstable();
        let last = waits.len().checked_sub(1).context("every commit failed")?;
        let ms = |share: f64| waits[(share * last as f64) as usize].as_micros() as f64 / 1e3;
        let report = json!({
            "way": format!("{way:?}"), "rate": rate, "failed": failed, "p50_ms": ms(0.5), "p99_ms": ms(0.99),
            "gateway_cpu_us": (usage()?.cpu - before).as_micros() as usize / waits.len(),
            "gateway_mib": usage()?.resident_bytes >> 20,
        });
        println!("{report}");
    }
    let counted = runtime.block_on(target.count())?;
    ensure!(counted == saved, "{saved} commits were saved, and the counters have {counted}");
    Ok(())
}

/// Gives the wait of each saved commit, and how many failed.
fn load(
    runtime: &Runtime,
    target: &Arc<Target>,
    way: Way,
    (rate, seconds): (u64, u64),
) -> (Vec<Duration>, usize) {
    let mut due = Instant::now();
    let send = |_| {
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate as f64);
        while Instant::now() < due {
            std::hint::spin_loop();
        }
        let target = target.clone();
        runtime.spawn(async move { target.post(way).await.map(|()| due.elapsed()) })
    };
    let sent = Vec::from_iter((0..rate * seconds).map(send));
    let waits = Vec::from_iter(runtime.block_on(join_all(sent)).into_iter().flatten().flatten());
    let failed = (rate * seconds) as usize - waits.len();
    (waits, failed)
}

impl Target {
    async fn post(&self, way: Way) -> Result<()> {
        let name = format!("w/{}", rand::random_range(0..GROUPS));
        let (chat, text) = (format!("c/{}", rand::random_range(0..20)), "x".repeat(250));
        if way == Way::Straight {
            let mut group = Group::new(name);
            let (chat, bob) = (group.lane(chat), group.lane("bob"));
            let commit = Commit::new().append(chat, "m/", text).put(chat, "last", "ann");
            return Ok(self
                .client
                .commit(commit.add(bob, "unread", 1).in_group(group))
                .await
                .map(drop)?);
        }
        let body = json!({"group": name, "ops": [
            {"op": "append", "lane": chat, "prefix": "m/", "value": text},
            {"op": "put", "lane": chat, "key": "last", "value": "ann"},
            {"op": "add", "lane": "bob", "key": "unread", "by": 1},
        ]});
        let key = format!("idempotency-key: {:x}\r\n", rand::random::<u128>());
        let (body, key) = (body.to_string(), if way == Way::Keyed { &key } else { "" });
        let request = format!(
            "POST /v1/apply HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n{key}\
             content-length: {}\r\n\r\n{body}",
            body.len()
        );
        let (_turn, idle) = (self.turns.acquire().await?, self.idle.lock().pop());
        let mut socket = match idle {
            Some(socket) => socket,
            None => TcpStream::connect(&self.gateway).await?,
        };
        socket.write_all(request.as_bytes()).await?;
        let mut answer = Vec::with_capacity(512);
        while !answer.ends_with(b"}\n") {
            ensure!(socket.read_buf(&mut answer).await? > 0, "the gateway hung up");
        }
        self.idle.lock().push(socket);
        ensure!(answer.starts_with(b"HTTP/1.1 200"), "{}", answer.escape_ascii());
        Ok(())
    }

    async fn count(&self) -> Result<usize> {
        let mut sum = 0;
        for number in 0..GROUPS {
            let mut group = Group::new(format!("w/{number}"));
            let bob = group.lane("bob");
            if let Some(unread) = self.client.group(group).get(bob, "unread").await? {
                sum += str::from_utf8(&unread.value)?.parse::<usize>()?;
            }
        }
        Ok(sum)
    }
}
