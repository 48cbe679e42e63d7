//! One partition under the standard load, at 25,000 commits/s with 1 ms added to each fsync.
//!
//! The load is open-loop, so the longest wait in a run covers an outage and the backlog after it.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::proc_field;
use crate::rig::Rig;
use crate::support::{Running, Signal, signal};

/// The least that an empty node must fetch.
const REBUILT_BYTES: u64 = 3 << 30;

/// The leader and its followers.
type Roles = [usize; 3];
/// Gives the figures of one run. It leaves every node running.
type Scenario = fn(&mut Rig, Roles, u64) -> Value;

const SCENARIOS: [(&str, Scenario); 13] = [
    ("healthy", |rig, _, seconds| Load::standard(seconds).during(rig, |_| {})),
    ("follower-dead", |rig, [_, follower, _], seconds| {
        killed(rig, follower, Load::standard(seconds))
    }),
    ("follower-paused", |rig, [_, follower, _], seconds| {
        paused(rig, follower, Load::standard(seconds))
    }),
    ("follower-slow", |rig, [_, follower, _], seconds| {
        restart_with_delay(rig, follower, "50ms");
        let figures = Load::standard(seconds).during(rig, |_| {});
        restart_with_delay(rig, follower, "1ms");
        figures
    }),
    ("leader-killed", |rig, [leader, ..], _| killed(rig, leader, Load::standard(3))),
    ("leader-paused", |rig, [leader, ..], _| paused(rig, leader, Load::standard(3))),
    ("leader-killed-at-peak", |rig, [leader, ..], _| killed(rig, leader, Load::peak(3))),
    ("leader-paused-at-peak", |rig, [leader, ..], _| paused(rig, leader, Load::peak(3))),
    ("handover", |rig, [leader, ..], _| {
        let figures = Load::standard(2).during(rig, |rig| drain(rig, leader));
        rig.call(&["cluster", "drain", "--cancel", &rig.addr(leader)]).run().success();
        figures
    }),
    ("rolling-restart", |rig, roles, _| {
        until_healthy(rig, |rig| {
            for machine in roles {
                drain(rig, machine);
                assert!(rig.take(machine).stop(Signal::TERM).success());
                rig.start(machine);
            }
        })
    }),
    ("rebuild", |rig, [leader, follower, _], _| {
        rig.destroy(follower);
        let stored = fill(rig, leader);
        let mut figures = until_healthy(rig, |rig| rig.start(follower));
        figures["table_mib"] = json!(stored >> 20);
        figures
    }),
    ("peak", |rig, _, seconds| Load::peak(seconds).during(rig, |_| {})),
    ("idle", |rig, roles, _| idle(rig, roles)),
];

pub fn run(seconds: u64, wanted: &[String]) {
    // Three copies share the disk, and the default would give each 2% of it.
    let mut rig = Rig::three(&["--fsync-delay", "1ms", "--history", "1GiB"]);
    // The first write to each shard makes its file.
    rig.call(&["bench", "--workload", "even", "--duration", "2s"]).run().success();
    for (name, scenario) in SCENARIOS {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            let roles = rig.roles();
            println!("{name} {}", scenario(&mut rig, roles, seconds));
        }
    }
}

/// Flags of `shardroot bench`.
struct Load {
    pace: &'static str,
    seconds: u64,
}

impl Load {
    fn standard(seconds: u64) -> Self {
        Self { pace: "--rate=25000", seconds }
    }

    fn peak(seconds: u64) -> Self {
        Self { pace: "--peak", seconds }
    }

    /// Returns one second into the timed part.
    fn start(self, rig: &Rig) -> Running {
        let duration = format!("--duration={}s", self.seconds);
        let bench = rig.call(&["bench", "--warmup=500ms", self.pace, &duration]).spawn();
        sleep(Duration::from_millis(1500));
        bench
    }

    fn during(self, rig: &mut Rig, fault: impl FnOnce(&mut Rig)) -> Value {
        let bench = self.start(rig);
        fault(rig);
        figures(&bench)
    }
}

/// Runs the standard load from a second before `fault` until the partition is healthy again.
fn until_healthy(rig: &mut Rig, fault: impl FnOnce(&mut Rig)) -> Value {
    let bench = Load::standard(3600).start(rig);
    let started = Instant::now();
    fault(rig);
    // Not `Rig::healthy`, which asks often enough to be a load of its own, and gives up too soon.
    while status(rig)["healthy"] != true {
        assert!(started.elapsed() < Duration::from_secs(1800), "the partition does not recover");
        sleep(Duration::from_millis(500));
    }
    let took = started.elapsed();
    signal(bench.pid(), Signal::TERM);
    let mut figures = figures(&bench);
    figures["healthy_after_ms"] = json!(took.as_millis());
    figures
}

fn status(rig: &Rig) -> Value {
    rig.call(&["cluster", "status"]).run().lines().pop().unwrap_or_default()
}

/// Commits until the leader's tables hold [`REBUILT_BYTES`], and gives what they hold.
fn fill(rig: &mut Rig, leader: usize) -> u64 {
    loop {
        let tables = fs::read_dir(rig.path(leader).join("tables")).unwrap();
        let stored = tables.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
        if stored >= REBUILT_BYTES {
            // The backlog of flushes and merges is no part of the rebuild.
            sleep(Duration::from_secs(10));
            return stored;
        }
        let filled = Load::peak(5).during(rig, |_| {});
        assert_eq!(filled["errors"], 0, "is the disk full? The rebuild needs 20 GB");
    }
}

/// Waits for the end of a load.
fn figures(bench: &Running) -> Value {
    let mut lines = std::iter::repeat_with(|| bench.line());
    let report = lines.find(|line| line["second"].is_null()).unwrap();
    let names = [
        ("rate", "commits_per_s"),
        ("p50", "p50_ms"),
        ("p99", "p99_ms"),
        ("p999", "p999_ms"),
        ("max", "max_ms"),
        ("errors", "errors"),
        ("wrong", "wrong"),
        ("cpu_us", "server_cpu_us_per_commit"),
    ];
    names.into_iter().map(|(short, name)| (short, report[name].clone())).collect()
}

fn killed(rig: &mut Rig, machine: usize, load: Load) -> Value {
    let figures = load.during(rig, |rig| rig.kill(machine));
    rig.start(machine);
    figures
}

fn paused(rig: &mut Rig, machine: usize, load: Load) -> Value {
    let figures = load.during(rig, |rig| rig.signal(machine, Signal::STOP));
    rig.signal(machine, Signal::CONT);
    figures
}

fn drain(rig: &Rig, machine: usize) {
    rig.call(&["cluster", "drain", "--wait", "60s", &rig.addr(machine)]).run().success();
}

fn restart_with_delay(rig: &mut Rig, machine: usize, delay: &str) {
    rig.take(machine).stop(Signal::TERM);
    rig.flags[1] = delay.into();
    rig.start(machine);
    rig.healthy();
}

/// The bytes that the three nodes write to disk while they take only empty commits, once their
/// background work has ended.
fn idle(rig: &Rig, roles: Roles) -> Value {
    let written = || roles.map(|machine| proc_field(rig.pid(machine), "io", "\nwrite_bytes:"));
    let started = Instant::now();
    let mut before = [0; 3];
    while std::mem::replace(&mut before, written()) != before {
        sleep(Duration::from_secs(3));
    }
    let quiet_after = started.elapsed().as_secs() - 3;
    rig.call(&["apply", "--in-flight", "1"]).input("{\"ops\":[]}\n".repeat(1000)).run().success();
    sleep(Duration::from_secs(3));
    let bytes: u64 = written().iter().sum::<u64>() - before.iter().sum::<u64>();
    json!({"quiet_after_s": quiet_after, "bytes_written": bytes})
}
