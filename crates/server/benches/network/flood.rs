//! Offers a node on two cores three times its peak, and times the answers and the refusals.
//!
//! `FLOOD_SECONDS` sets how long each flood lasts.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shardroot_client::{Client, Config};
use shardroot_wire::pb::store_client::StoreClient;
use tokio_util::task::TaskTracker;

use crate::rig::{Node, Tally};
use crate::{closed, message, seed, unary_commit};

const SENDERS: u32 = 4;
/// A caller gives up after this long.
const DEADLINE: Duration = Duration::from_secs(10);

pub async fn streams() {
    let client = |addr: &str| Client::new([addr], Config::default()).unwrap();
    let commit = |client: Client| async move { client.commit(message()).await.is_ok() };
    flood("streams", client, commit, 512).await;
}

pub async fn calls() {
    let rpc = |addr: &str| StoreClient::new(shardroot_wire::dial(addr, None).unwrap());
    flood("calls", rpc, unary_commit, 64).await;
}

async fn flood<C, F>(name: &str, connect: impl Fn(&str) -> C, call: fn(C) -> F, depth: usize)
where
    C: Clone + Send + 'static,
    F: Future<Output = bool> + Send + 'static,
{
    let start = async |connections| {
        let node = Node::start_small();
        seed(&Client::new([&node.addr], Config::default()).unwrap()).await;
        let callers: Vec<C> = (0..connections).map(|_| connect(&node.addr)).collect();
        for some in callers.chunks(500) {
            join_all(some.iter().cloned().map(call)).await;
        }
        (node, callers)
    };
    let (node, callers) = start(16).await;
    let all_out = |tally| closed(callers.into_iter(), depth, tally, call);
    let peak = node.measure(&format!("{name}: peak"), all_out).await;
    drop(node);
    for connections in [16, 10_000] {
        let (node, callers) = start(connections).await;
        let offer = |tally| offer(callers, 3.0 * peak, tally, call);
        node.measure(&format!("3x, {connections} {name}"), offer).await;
    }
}

/// Makes `rate` calls a second, whatever becomes of them. Each wait counts from when it was due.
async fn offer<C, F>(callers: Vec<C>, rate: f64, tally: Tally, call: fn(C) -> F)
where
    C: Clone + Send + 'static,
    F: Future<Output = bool> + Send + 'static,
{
    let seconds: f64 = std::env::var("FLOOD_SECONDS").map_or(60.0, |text| text.parse().unwrap());
    let (tasks, started) = (TaskTracker::new(), Instant::now());
    for first in 0..SENDERS {
        let (callers, tally, calls) = (callers.clone(), tally.clone(), tasks.clone());
        tasks.spawn_blocking(move || {
            for turn in (first..(rate * seconds) as u32).step_by(SENDERS as usize) {
                let due = started + Duration::from_secs_f64(f64::from(turn) / rate);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let answer = call(callers[turn as usize % callers.len()].clone());
                let tally = tally.clone();
                let answer = tokio::time::timeout_at((due + DEADLINE).into(), answer);
                calls.spawn(async move { tally.record(due, answer.await == Ok(true)) });
            }
        });
    }
    tasks.close();
    tasks.wait().await;
}
