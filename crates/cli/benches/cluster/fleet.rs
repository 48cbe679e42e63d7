//! Many nodes with little to do: what each costs, and how long the commands take.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::rig::{Rig, faults};
use crate::support::Signal;
use crate::{cpu_time, proc_field};

const IDLE: Duration = Duration::from_secs(20);

pub fn run(nodes: usize) {
    shardroot_store::env::raise_descriptor_limit();
    let partitions = nodes / 3;
    let mut rig = Rig::blank(nodes, &[]);
    timed("init", || rig.init(partitions, 3).run().success());
    timed("a new client writes to each partition, one by one", || {
        (0..partitions as u32).for_each(|at| drop(rig.put(nodes - 1, at, "kept").run().success()));
    });
    idle(&rig, nodes);
    let status = |rig: &Rig| rig.call_at(nodes - 1, &["cluster", "status"]).run().success().last();
    println!("  healthy: {}", timed("status", || status(&rig))["healthy"]);

    // One node in twenty is dead, and another hangs.
    let (dead, hung) = ((0..nodes - 3).step_by(20), (10..nodes - 3).step_by(20));
    dead.clone().for_each(|machine| rig.kill(machine));
    hung.clone().for_each(|machine| rig.signal(machine, Signal::STOP));
    sleep(Duration::from_secs(2));
    let hurt = timed("status, a tenth down", || status(&rig));
    assert_eq!(faults(&hurt).len(), dead.len() + hung.len(), "{}", hurt["problems"]);

    (0..nodes).filter(|at| !dead.clone().any(|it| it == *at)).for_each(|it| rig.kill(it));
    timed("all start at once after a kill, until healthy", || {
        rig.start_all(0..nodes);
        rig.healthy()
    });
    (0..partitions as u32).for_each(|partition| assert_eq!(rig.get(0, partition), "kept"));
    (0..nodes).for_each(|machine| rig.signal(machine, Signal::TERM));
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let done = work();
    println!("{what}: {:.2?}", started.elapsed());
    done
}

fn idle(rig: &Rig, nodes: usize) {
    // Long enough for the last checkpoint, and for idle threads to end.
    sleep(Duration::from_secs(8));
    let pids = || (0..nodes).map(|machine| rig.pid(machine));
    let written = || pids().map(|pid| proc_field(pid, "io", "\nwrite_bytes:")).sum::<u64>();
    let (cpu, before, packets) = (pids().map(cpu_time).collect::<Vec<_>>(), written(), segments());
    sleep(IDLE);
    let percent =
        |(pid, before): (u32, Duration)| (cpu_time(pid) - before).div_duration_f64(IDLE) * 100.0;
    spread("% of a core", pids().zip(cpu).map(percent));
    let each = (segments() - packets) as f64 / nodes as f64 / IDLE.as_secs_f64();
    println!(
        "idle: {each:.1} TCP segments a second per node, {} bytes written",
        written() - before
    );
    spread("MiB resident", pids().map(|pid| proc_field(pid, "status", "VmRSS:") as f64 / 1024.0));
    spread("MiB private", pids().map(|pid| proc_field(pid, "status", "RssAnon:") as f64 / 1024.0));
    spread(
        "descriptors",
        pids().map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as f64),
    );
}

/// TCP segments sent by the whole machine.
fn segments() -> u64 {
    let text = fs::read_to_string("/proc/net/snmp").unwrap();
    let mut rows = text.lines().filter(|line| line.starts_with("Tcp:")).map(|line| line.split(' '));
    let mut fields = rows.next().unwrap().zip(rows.next().unwrap());
    fields.find(|(name, _)| *name == "OutSegs").unwrap().1.parse().unwrap()
}

fn spread(unit: &str, values: impl Iterator<Item = f64>) {
    let values: Vec<_> = values.collect();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    println!("idle: mean {mean:.2}, most {:.2} {unit}", values.into_iter().fold(0.0, f64::max));
}
