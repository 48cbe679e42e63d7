//! Many nodes with little to do: what each costs, and how long the commands take.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use serde_json::Value;

use crate::rig::{Rig, faults};
use crate::support::{Call, Signal, eventually, shardroot};
use crate::{cpu_time, proc_field};

const IDLE: Duration = Duration::from_secs(20);

struct Fleet {
    rig: Rig,
    nodes: usize,
    /// The operator's TLS flags, if any.
    admin: Vec<String>,
}

pub fn run(nodes: usize, tls: bool) {
    shardroot_store::env::raise_descriptor_limit();
    let mut fleet = Fleet::blank(nodes, tls);
    let partitions = nodes as u32 / 3;
    timed("init", || fleet.rig.init(nodes / 3, 3).args(&fleet.admin).run().success());
    timed("a new client writes to each partition, one by one, from one address", || {
        for partition in 0..partitions {
            fleet.rig.put(nodes - 1, partition, "kept").args(&fleet.admin).run().success();
        }
    });
    idle(&fleet.rig, nodes);
    fleet.time_status("at rest", 0);
    let dead = fleet.hurt_under_load();

    (0..nodes).filter(|it| !dead.contains(it)).for_each(|it| fleet.rig.kill(it));
    timed("all start at once after a kill, until healthy", || {
        fleet.rig.start_all(0..nodes);
        eventually("the cluster is healthy", || fleet.status().filter(|it| it["healthy"] == true))
    });
    for partition in 0..partitions {
        let apply = fleet.call(0, &["apply", "--partition", &partition.to_string()]);
        let read = apply.input(r#"{"get":{"shard":1,"key":"k"}}"#).run().success().last();
        assert_eq!(read["value"], "kept");
    }
    (0..nodes).for_each(|machine| fleet.rig.signal(machine, Signal::TERM));
}

impl Fleet {
    fn blank(nodes: usize, tls: bool) -> Self {
        let (mut rig, mut admin) = (Rig::blank(0, &[]), Vec::new());
        if tls {
            let (addr, dir) = (rig.addr(0), rig.path("certs"));
            let host = addr.split(':').next().unwrap();
            shardroot(["certs", "--hosts", host]).dir(&dir).run().success();
            let flags = |role: &str| {
                let dir = dir.display();
                vec![
                    format!("--tls-ca={dir}/ca.pem"),
                    format!("--tls-cert={dir}/{role}.pem"),
                    format!("--tls-key={dir}/{role}.key"),
                ]
            };
            (rig.flags, admin) = (flags("peer"), flags("admin"));
        }
        rig.start_all(0..nodes);
        Self { rig, nodes, admin }
    }

    fn call(&self, machine: usize, args: &[&str]) -> Call {
        self.rig.call_at(machine, args).args(&self.admin)
    }

    fn status(&self) -> Option<Value> {
        self.call(self.nodes - 1, &["cluster", "status"]).run().lines().pop()
    }

    /// Times `cluster status` on a busy core. It must find exactly `down` nodes down.
    fn time_status(&self, when: &str, down: usize) {
        for _ in 0..3 {
            let what = format!("status on a busy core, {when}");
            let call = self.call(self.nodes - 1, &["cluster", "status"]);
            let status = on_a_busy_core(|| timed(&what, || call.run())).success().last();
            let found = faults(&status).into_iter().filter(|it| it.to_string().contains("is down"));
            assert_eq!(found.count(), down, "{}", status["problems"]);
        }
    }

    /// Kills all of partition 0 and one other node in twenty, and hangs as many, while a client
    /// that knew only a node of partition 0 commits to the last partition. Gives the dead.
    fn hurt_under_load(&mut self) -> Vec<usize> {
        let last = (self.nodes / 3 - 1).to_string();
        let mut load = self.call(0, &["bench", "--partition", &last, "--duration=1h"]).spawn();
        load.line();
        let dead: Vec<_> = (0..3).chain((20..self.nodes - 3).step_by(20)).collect();
        let hung = (10..self.nodes - 3).step_by(20);
        dead.iter().for_each(|&machine| self.rig.kill(machine));
        hung.clone().for_each(|machine| self.rig.signal(machine, Signal::STOP));
        sleep(Duration::from_secs(2));
        self.time_status("a tenth down, under load", dead.len() + hung.len());
        assert_eq!(self.status().unwrap()["problems"][0]["severity"], "critical");
        self.rig.put(3, self.nodes as u32 / 3 - 1, "kept").args(&self.admin).run().success();

        load.stop(Signal::TERM);
        let report = load.last_lines().pop().unwrap();
        assert_eq!((&report["errors"], &report["wrong"]), (&0.into(), &0.into()));
        println!("the load meanwhile: {}/s, p99 {} ms", report["commits_per_s"], report["p99_ms"]);
        dead
    }
}

/// Runs `work`, and the processes that it starts, on one core beside a thread that never rests.
fn on_a_busy_core<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let (mut core, done) = (CpuSet::new(), AtomicBool::new(false));
    core.set(sched_getcpu());
    thread::scope(|scope| {
        scope.spawn(|| {
            sched_setaffinity(None, &core).unwrap();
            while !done.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
        });
        let worker = scope.spawn(|| sched_setaffinity(None, &core).map(|()| work()).unwrap());
        let result = worker.join();
        done.store(true, Ordering::Relaxed);
        result.unwrap()
    })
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
