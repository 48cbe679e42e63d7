//! One partition under the standard load, at 25,000 commits/s with 1 ms added to each fsync.
//!
//! The load is open-loop, so the longest wait in a run covers an outage and the backlog after it.

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::proc_field;
use crate::rig::Rig;
use crate::support::Signal;

/// The leader and its followers.
type Roles = [usize; 3];
/// Gives the figures of one run. It leaves every node running.
type Scenario = fn(&mut Rig, Roles, u64) -> Value;

const SCENARIOS: [(&str, Scenario); 11] = [
    ("healthy", |rig, _, seconds| under_load(rig, seconds, |_| {})),
    ("follower-dead", |rig, [_, follower, _], seconds| {
        let figures = under_load(rig, seconds, |rig| rig.kill(follower));
        rig.start(follower);
        figures
    }),
    ("follower-paused", |rig, [_, follower, _], seconds| paused(rig, follower, seconds)),
    ("follower-slow", |rig, [_, follower, _], seconds| {
        restart_with_delay(rig, follower, "50ms");
        let figures = under_load(rig, seconds, |_| {});
        restart_with_delay(rig, follower, "1ms");
        figures
    }),
    ("leader-killed", |rig, [leader, ..], _| {
        let figures = under_load(rig, 3, |rig| rig.kill(leader));
        rig.start(leader);
        figures
    }),
    ("leader-paused", |rig, [leader, ..], _| paused(rig, leader, 3)),
    ("handover", |rig, [leader, ..], _| under_load(rig, 2, |rig| drain(rig, leader))),
    ("rolling-restart", |rig, roles, seconds| {
        timed_under_load(rig, seconds, |rig| {
            for machine in roles {
                drain(rig, machine);
                assert!(rig.take(machine).stop(Signal::TERM).success());
                rig.start(machine);
            }
        })
    }),
    ("rebuild", |rig, [_, follower, _], seconds| {
        rig.destroy(follower);
        timed_under_load(rig, 4 * seconds, |rig| rig.start(follower))
    }),
    ("peak", |rig, _, seconds| {
        let bench = rig.call(&["bench", "--peak", "--duration", &format!("{}s", seconds / 2)]);
        figures(&bench.run().success().last())
    }),
    ("idle", |rig, roles, _| idle(rig, roles)),
];

pub fn run(seconds: u64, wanted: &[String]) {
    let mut rig = Rig::three(&["--fsync-delay", "1ms"]);
    // The first write to each shard makes its file.
    rig.call(&["bench", "--workload", "even", "--duration", "2s"]).run().success();
    for (name, scenario) in SCENARIOS {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            let roles = rig.roles();
            println!("{name} {}", scenario(&mut rig, roles, seconds));
        }
    }
}

/// Runs the load, and `fault` one second into it.
fn under_load(rig: &mut Rig, seconds: u64, fault: impl FnOnce(&mut Rig)) -> Value {
    let duration = format!("{seconds}s");
    let bench = rig.call(&["bench", "--warmup", "500ms", "--duration", &duration]).spawn();
    sleep(Duration::from_millis(1500));
    fault(rig);
    let mut lines = std::iter::repeat_with(|| bench.line());
    figures(&lines.find(|line| line["second"].is_null()).unwrap())
}

/// Also says how long it took until the partition was healthy again, and whether the load lasted.
fn timed_under_load(rig: &mut Rig, seconds: u64, fault: impl FnOnce(&mut Rig)) -> Value {
    let mut took = Duration::ZERO;
    let mut figures = under_load(rig, seconds, |rig| {
        let started = Instant::now();
        fault(rig);
        rig.healthy();
        took = started.elapsed();
    });
    figures["healthy_after_ms"] = json!(took.as_millis());
    figures["all_under_load"] = json!(took.as_secs() + 1 < seconds);
    figures
}

fn figures(report: &Value) -> Value {
    let names = [
        ("rate", "commits_per_s"),
        ("p50", "p50_ms"),
        ("p99", "p99_ms"),
        ("max", "max_ms"),
        ("errors", "errors"),
        ("wrong", "wrong"),
        ("cpu_us", "server_cpu_us_per_commit"),
    ];
    names.into_iter().map(|(short, name)| (short, report[name].clone())).collect()
}

fn paused(rig: &mut Rig, machine: usize, seconds: u64) -> Value {
    let figures = under_load(rig, seconds, |rig| rig.signal(machine, Signal::STOP));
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
