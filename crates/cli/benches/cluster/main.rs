//! Clusters of real processes on this machine. See `docs/operations.md`.
//!
//!     cargo bench -p shardroot --bench cluster -- faults [SECONDS [SCENARIO...]]
//!     cargo bench -p shardroot --bench cluster -- fleet NODES [tls]

mod faults;
mod fleet;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/fleet/rig.rs"]
mod rig;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/support.rs"]
mod support;

use std::fs;
use std::time::Duration;

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let number = |usual| args.get(1).map_or(usual, |text| text.parse().expect("a number"));
    match args.first().map_or("faults", String::as_str) {
        "faults" => faults::run(number(10), args.get(2..).unwrap_or_default()),
        "fleet" => fleet::run(number(30) as usize, args.get(2).is_some_and(|it| it == "tls")),
        other => panic!("no benchmark `{other}`: there are `faults` and `fleet`"),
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
