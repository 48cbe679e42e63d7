//! Clusters of real processes on this machine. See `docs/internals/development.md`.
//!
//!     cargo bench -p shardroot --bench cluster -- faults [SECONDS [SCENARIO...]]
//!     cargo bench -p shardroot --bench cluster -- feeds [kill|drain|reconnect] --help
//!     cargo bench -p shardroot --bench cluster -- fleet NODES [tls]
//!     cargo bench -p shardroot --bench cluster -- growth [--fill SECONDS] [--client BINARY]
//!     cargo bench -p shardroot --bench cluster -- upgrade OLD_BINARY

mod faults;
mod feeds;
mod fleet;
mod migrations;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/fleet/rig.rs"]
mod rig;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/support.rs"]
mod support;

use std::fs;
use std::time::Duration;

use clap::Parser;

#[derive(Parser)]
enum Benchmark {
    /// What each kind of fault costs the standard load
    Faults {
        #[arg(default_value = "10")]
        seconds: u64,
        scenarios: Vec<String>,
    },
    /// How soon thousands of feeds are current after a fault
    Feeds(feeds::Args),
    /// Many nodes with little to do
    Fleet {
        #[arg(default_value = "30")]
        nodes: usize,
        #[arg(value_parser = ["tls"])]
        tls: Option<String>,
    },
    /// A lone node grows to three under the standard load
    Growth(migrations::Growth),
    /// Two busy partitions go from the last release to this one, a node at a time
    Upgrade(migrations::Upgrade),
}

fn main() {
    let mut args: Vec<_> = std::env::args().filter(|arg| arg != "--bench").collect();
    if args.len() == 1 {
        args.push("faults".into());
    }
    match Benchmark::parse_from(args) {
        Benchmark::Faults { seconds, scenarios } => faults::run(seconds, &scenarios),
        Benchmark::Feeds(args) => args.run(),
        Benchmark::Fleet { nodes, tls } => fleet::run(nodes, tls.is_some()),
        Benchmark::Growth(args) => args.run(),
        Benchmark::Upgrade(args) => args.run(),
    }
}

/// The number after `name` in one of a process's files under `/proc`.
fn proc_field(pid: u32, file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
    let (_, rest) = text.split_once(name).unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

/// The CPU time of a process, counting threads that have ended.
fn cpu_time(pid: u32) -> Duration {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let ticks = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}
