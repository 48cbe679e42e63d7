//! What a fleet goes through once, under an open-loop load that checks its answers: growing a lone
//! node to three, and upgrading from an earlier release. Each fails if it misses its target.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::rig::Rig;
use crate::support::{Call, Running, Signal, program, shardroot, signal};

const THIS: &str = env!("CARGO_BIN_EXE_shardroot");
const FLAGS: [&str; 2] = ["--fsync-delay=1ms", "--history=256MiB"];

#[derive(clap::Args)]
pub struct Growth {
    /// How long the lone node takes the load first
    #[arg(long, default_value = "20", value_name = "SECONDS")]
    fill: u64,
    /// Commits a second
    #[arg(long, default_value = "25000")]
    rate: u32,
    /// The `shardroot` binary that makes the load, such as an earlier release's
    #[arg(long, value_name = "BINARY", default_value = THIS)]
    client: PathBuf,
}

#[derive(clap::Args)]
pub struct Upgrade {
    /// The earlier release's `shardroot`. It makes the cluster, and all of the load
    old: PathBuf,
    /// How long each state of the cluster takes the load
    #[arg(long, default_value = "10", value_name = "SECONDS")]
    fill: u64,
    /// Commits a second, on each partition
    #[arg(long, default_value = "25000")]
    rate: u32,
}

impl Growth {
    pub fn run(self) {
        let mut rig = Rig::blank(0, &FLAGS);
        rig.start_alone(0);
        let load = start_load(&self.client, &rig.addr(0), 0, self.rate);
        rig.start_all(1..3);
        sleep(Duration::from_secs(self.fill));
        let started = Instant::now();
        let new = [1, 2].map(|machine| format!("z{machine}={}", rig.addr(machine)));
        rig.call_at(0, &["cluster", "add-replicas"]).args(new).run().success();
        let took = started.elapsed();
        sleep(Duration::from_secs(2));
        // The client was given only this address, so it must have learned the others.
        assert!(rig.take(0).stop(Signal::TERM).success());
        sleep(Duration::from_secs(2));
        rig.start_alone(0);
        let figures = finish(&load);
        println!("{}", json!({"grown_after_ms": took.as_millis(), "load": figures}));
        check(&figures, 1000.0);
    }
}

impl Upgrade {
    pub fn run(self) {
        let mut rig = Rig::blank(0, &FLAGS);
        let old = self.old.clone();
        rig.binary = Box::new(move |_| binary(&old));
        rig.start_all(0..6);
        // This writes the file, which the earlier release then applies.
        drop(rig.init(2, 3));
        binary(&self.old)
            .args(["cluster", "init"])
            .args([rig.path("topology.toml")])
            .run()
            .success();
        rig.binary = Box::new(|_| shardroot([""; 0]));
        let seeds = Vec::from_iter((0..6).map(|machine| rig.addr(machine))).join(",");
        let loads = [0, 1].map(|partition| start_load(&self.old, &seeds, partition, self.rate));

        for partition in 0..2 {
            sleep(Duration::from_secs(self.fill));
            let machines = 3 * partition..3 * partition + 3;
            for machine in machines {
                let drain = ["cluster", "drain", &rig.addr(machine), "--wait=2m"];
                rig.call_at(machine, &drain).run().success();
                assert!(rig.take(machine).stop(Signal::TERM).success());
                rig.start(machine);
            }
            let status = rig.healthy();
            let release = |at: usize| &status["partitions"][at]["nodes"][0]["release"];
            println!("{}", json!({"upgraded": partition, "releases": [release(0), release(1)]}));
            assert_eq!(release(partition), env!("CARGO_PKG_VERSION"));
            assert_eq!(release(0) == release(1), partition == 1);
            binary(&self.old).args(["cluster", "status", "--addr", &seeds]).run().success();
        }
        sleep(Duration::from_secs(3));
        let figures = loads.each_ref().map(finish);
        figures.iter().for_each(|figures| println!("{figures}"));

        rig.kill(0);
        let serve = ["serve", "--cluster=test", "--listen", &rig.addr(0)];
        binary(&self.old).args(serve).dir(rig.path(0)).run().fails_with("version 5");
        rig.start(0);
        rig.healthy();
        figures.iter().for_each(|figures| check(figures, 200.0));
    }
}

fn binary(path: &Path) -> Call {
    program(path.to_str().expect("a path in UTF-8"))
}

fn start_load(client: &Path, addrs: &str, partition: u32, rate: u32) -> Running {
    let flags = format!("bench --addr={addrs} --partition={partition} --rate={rate} --duration=1h");
    binary(client).args(flags.split(' ')).spawn()
}

/// Stops a load, and gives its figures. The longest wait covers an outage and the backlog after it.
fn finish(load: &Running) -> Value {
    signal(load.pid(), Signal::TERM);
    let mut lines = std::iter::repeat_with(|| load.line());
    let report = lines.find(|line| line["second"].is_null()).unwrap();
    let names = [
        "commits",
        "commits_per_s",
        "p50_ms",
        "p99_ms",
        "max_ms",
        "read_max_ms",
        "errors",
        "wrong",
    ];
    names.into_iter().map(|name| (name, report[name].clone())).collect()
}

fn check(figures: &Value, longest_ms: f64) {
    assert_eq!([&figures["errors"], &figures["wrong"]], [0, 0], "requests failed");
    assert!(figures["max_ms"].as_f64().unwrap() <= longest_ms, "a wait passed {longest_ms} ms");
}
