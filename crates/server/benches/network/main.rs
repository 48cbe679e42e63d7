//! What the network path costs: `cargo bench -p shardroot-server [-- CASE...]`.
//!
//! Each case gets a fresh node in its own process. CPU is per request: on the node's network
//! threads, in the whole node, and in this process. `flood-streams` and `flood-calls` take
//! minutes, and run only by name.

mod flood;
mod rig;

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shardroot_client::{Bytes, Client, Commit, CommitError, Config, Expect, Read, Scan};
use shardroot_store::limits;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tonic::transport::Channel;

use rig::{Node, Tally};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LENGTH: Duration = Duration::from_secs(5);
const CASES: [&str; 9] =
    ["idle", "lone", "paced", "peak", "unary", "reads", "large", "crowd", "overload"];

fn main() {
    let args: Vec<String> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    if args == ["--serve"] {
        return rig::serve();
    }
    shardroot_store::env::raise_descriptor_limit();
    let runtime = shardroot_server::callers_runtime().unwrap();
    for case in
        CASES.into_iter().filter(|&case| args.is_empty() || args.iter().any(|arg| arg == case))
    {
        runtime.block_on(run(case, &Node::start()));
    }
    for arg in args {
        match &*arg {
            "flood-streams" => runtime.block_on(flood::streams()),
            "flood-calls" => runtime.block_on(flood::calls()),
            _ => {}
        }
    }
}

async fn run(case: &str, node: &Node) {
    let clients = |count| (0..count).map(|_| Client::new([&node.addr], Config::default()).unwrap());
    let rpcs = |count| {
        (0..count).map(|_| StoreClient::new(shardroot_wire::dial(&node.addr, None).unwrap()))
    };
    let commit = |client: Client| async move { client.commit(message()).await.is_ok() };
    if case != "idle" {
        seed(&clients(1).next().unwrap()).await;
    }
    match case {
        "idle" => _ = node.measure("idle", async |_| tokio::time::sleep(LENGTH).await).await,
        "lone" => {
            node.measure("lone commit", |tally| closed(clients(1), 1, tally, commit)).await;
            node.measure("lone unary commit", |tally| closed(rpcs(1), 1, tally, unary_commit))
                .await;
            node.measure("lone get", |tally| closed(clients(1), 1, tally, get)).await;
        }
        "paced" => {
            for rate in [25_000, 200_000] {
                let name = format!("commits at {rate}");
                node.measure(&name, |tally| paced(clients(1), rate, tally)).await;
            }
        }
        "peak" => {
            _ = node.measure("commits", |tally| closed(clients(4), 2048, tally, commit)).await
        }
        "unary" => {
            node.measure("unary commits", |tally| closed(rpcs(16), 64, tally, unary_commit)).await;
            node.measure("unary gets", |tally| closed(rpcs(16), 64, tally, unary_get)).await;
        }
        "reads" => {
            node.measure("gets", |tally| closed(clients(4), 512, tally, get)).await;
            node.measure("scans of 50", |tally| closed(clients(4), 64, tally, scan)).await;
        }
        "large" => {
            let large = closed(clients(1), 1, Tally::new(), |client| async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                large_commit(client).await
            });
            let both = async |tally| _ = tokio::join!(paced(clients(1), 25_000, tally), large);
            node.measure("beside 8 MiB", both).await;
            node.measure("8 MiB commits", |tally| closed(clients(2), 2, tally, large_commit)).await;
        }
        "crowd" => {
            let crowd: Vec<_> = clients(10_000).collect();
            join_all(crowd.iter().map(|client| client.commit(message()))).await;
            node.measure("10,000 clients", |tally| paced(crowd.into_iter(), 25_000, tally)).await;
        }
        _ => {
            node.measure("500 x 8 MiB", |tally| closed(clients(500), 1, tally, large_conflict))
                .await;
        }
    }
}

/// Three puts in distinct shards, sized like a chat message.
fn message() -> Commit {
    static VALUE: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
        std::iter::repeat_with(|| fastrand::u8(..)).take(250).collect()
    });
    [250, 40, 40].into_iter().zip(0..).fold(Commit::new(), |commit, (size, part)| {
        // Skewed toward the low shards, much as Zipf(1) is.
        let shard = 1365f64.powf(fastrand::f64()) as u32 * 3 - 3 + part;
        commit.put(shard, format!("k/{:022}", fastrand::u64(..)), &VALUE[..size])
    })
}

/// Gives every shard a file, and the first 64 a hundred keys to read.
async fn seed(client: &Client) {
    let put =
        |commit: Commit, key: u32| commit.put(key % 64, format!("r/{}", key / 64), vec![0; 100]);
    let touch = |commit: Commit, shard| commit.put(shard, "k", "v");
    client.commit((0..4096).fold((0..6400).fold(Commit::new(), put), touch)).await.unwrap();
}

fn any_get() -> Read {
    Read::Get { shard: fastrand::u32(..64), key: format!("r/{}", fastrand::u32(..100)).into() }
}

async fn get(client: Client) -> bool {
    client.read(vec![any_get()]).await.is_ok()
}

async fn scan(client: Client) -> bool {
    let latest = Scan::prefix(fastrand::u32(..64), "r/").reverse().limit(50);
    client.scan(latest).await.is_ok_and(|page| page.entries.len() == 50)
}

fn large() -> Commit {
    static VALUE: [u8; limits::VALUE_BYTES] = [0; limits::VALUE_BYTES];
    Commit::new().put(fastrand::u32(..4096), "large", Bytes::from_static(&VALUE))
}

async fn large_commit(client: Client) -> bool {
    client.commit(large()).await.is_ok()
}

/// The store keeps nothing of a conflict, so the node's memory is then the network path's alone.
async fn large_conflict(client: Client) -> bool {
    let outcome = client.commit(large().when(0, "k", Expect::Absent)).await;
    matches!(outcome, Err(CommitError::Conflict(_)))
}

async fn unary_commit(mut rpc: StoreClient<Channel>) -> bool {
    rpc.commit(pb::CommitRequest { commit: Some(message().into()), ..Default::default() })
        .await
        .is_ok()
}

async fn unary_get(mut rpc: StoreClient<Channel>) -> bool {
    rpc.read(pb::ReadRequest { header: None, reads: vec![any_get().into()] }).await.is_ok()
}

/// Keeps `depth` requests in flight on each of `callers`.
async fn closed<C, F>(
    callers: impl Iterator<Item = C>,
    depth: usize,
    tally: Tally,
    call: fn(C) -> F,
) where
    C: Clone + Send + 'static,
    F: Future<Output = bool> + Send + 'static,
{
    let end = Instant::now() + LENGTH;
    let tasks = callers.flat_map(|caller| vec![caller; depth]).map(|caller| {
        let tally = tally.clone();
        tokio::spawn(async move {
            while Instant::now() < end {
                let sent = Instant::now();
                tally.record(sent, call(caller.clone()).await);
            }
        })
    });
    join_all(tasks).await;
}

/// Sends `rate` commits a second over `clients`. Each wait counts from when its commit was due.
async fn paced(clients: impl Iterator<Item = Client>, rate: u32, tally: Tally) {
    let clients: Vec<_> = clients.collect();
    let (all_answered, mut answers) = tokio::sync::mpsc::channel::<()>(1);
    let started = Instant::now();
    let send = move || {
        for (turn, client) in (0..rate * LENGTH.as_secs() as u32).zip(clients.iter().cycle()) {
            let due = started + Duration::from_secs(turn.into()) / rate;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let (tally, all_answered) = (tally.clone(), all_answered.clone());
            client.submit(message(), move |outcome| {
                tally.record(due, outcome.is_ok());
                drop(all_answered);
            });
        }
    };
    tokio::task::spawn_blocking(send).await.unwrap();
    answers.recv().await;
}
