//! One run on a new partition whose three copies are each held to their own cores from their start.
//!
//! The copies take the first of the cores that this process may use, and the load takes the rest.

use std::fs::File;
use std::path::{Path, PathBuf};

use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::Value;
use shardroot_load::Usage;

use crate::proc_field;
use crate::rig::Rig;
use crate::support::{Call, Signal, program, signal};

/// A rate holds if no request fails and the slowest 1% wait at most this long.
const COMMIT_P99_MS: f64 = 10.0;
const READ_P99_MS: f64 = 15.0;

#[derive(clap::Args)]
pub struct Setting {
    /// Cores for each copy
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The length of a trial
    #[arg(long, default_value = "60", value_parser = clap::value_parser!(u64).range(3..))]
    seconds: u64,
    /// What goes wrong a third of the way through
    #[arg(long)]
    fault: Option<Fault>,
    /// The `shardroot` binary that makes the load
    #[arg(long, value_name = "BINARY", default_value = env!("CARGO_BIN_EXE_shardroot"))]
    generator: PathBuf,
    /// One more flag for the nodes, as in --serve=--memory=1GiB
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    serve: Vec<String>,
    /// Also print the figures of each second
    #[arg(long)]
    each_second: bool,
    /// Flags for `shardroot bench`, such as --workload customer --follower-reads
    #[arg(last = true)]
    load: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    /// A follower stops for a third of the trial, then catches up
    FollowerPaused,
    /// A follower is dead for a third of the trial, then starts and catches up
    FollowerRestarted,
    /// The leader dies
    LeaderKilled,
}

impl Setting {
    /// Prints one line, and says whether `rate` held. If `hasty`, it stops once the rate cannot.
    pub fn trial(&self, server: &Path, rate: u32, seed: u32, hasty: bool) -> bool {
        let allowed = sched_getaffinity(None).unwrap();
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
        let each = usize::from(self.cores);
        assert!(allowed.len() > 3 * each, "three copies and the load need {} cores", 3 * each + 1);
        let (copies, rest) = allowed.split_at(3 * each);

        let mut rig = Rig::blank(0, &["--fsync-delay=1ms"]);
        rig.flags.extend(self.serve.clone());
        let (copies, binary) = (copies.to_vec(), server.to_owned());
        rig.binary = Box::new(move |machine| on(&copies[machine * each..][..each], &binary));
        // What earlier trials left for the disk to do is not this one's to wait for.
        rustix::fs::syncfs(File::open(rig.path("")).unwrap()).unwrap();
        rig.start_all(0..3);
        rig.init(1, 3).run().success();
        let roles = rig.roles();
        let before = roles.map(|machine| (rig.pid(machine), Usage::of(rig.pid(machine)).unwrap()));

        let addrs = roles.map(|machine| rig.addr(machine)).join(",");
        let load = format!("bench --addr={addrs} --rate={rate} --duration={}", self.seconds);
        let bench = on(rest, &self.generator).args(load.split(' ')).args(&self.load);
        let bench = bench.args([format!("--seed={seed}")]).spawn();
        let (mut slow_seconds, mut worst_read_p99) = (0, 0f64);
        let report = loop {
            let line = bench.line();
            let Some(second) = line["second"].as_u64() else { break line };
            if self.each_second {
                println!("{line}");
            }
            worst_read_p99 = worst_read_p99.max(number(&line, "read_p99_ms"));
            if let Some(fault) = self.fault {
                fault.strike(&mut rig, roles, second + 1, self.seconds / 3);
            }
            // Half the commits of a twentieth of the seconds are well over 1% of all.
            if number(&line, "p50_ms") > COMMIT_P99_MS {
                slow_seconds += 1;
                if hasty && slow_seconds == self.seconds / 20 + 1 {
                    signal(bench.pid(), Signal::TERM);
                }
            }
        };
        assert_eq!(report["wrong"], 0, "seed {seed}: {}", report["first_wrong"]);

        let figure = |name: &str| number(&report, name);
        let holds = figure("p99_ms") <= COMMIT_P99_MS
            && figure("read_p99_ms") <= READ_P99_MS
            && report["errors"] == 0
            && figure("seconds") > self.seconds as f64 - 1.0;
        let waits = |names: &[&str]| {
            Vec::from_iter(names.iter().map(|it| format!("{:.1}", figure(it)))).join("/")
        };
        println!(
            "{} {rate}/s {} in {:.0} s: p50/p99/p99.9/max {} ms, read p99/max {} (worst second \
             {worst_read_p99:.1}), late {:.2}, {} errors; load {:.0} µs; leader first: {}",
            server.display(),
            if holds { "holds" } else { "FAILS" },
            figure("seconds"),
            waits(&["p50_ms", "p99_ms", "p999_ms", "max_ms"]),
            waits(&["read_p99_ms", "read_max_ms"]),
            figure("late_p99_ms"),
            report["errors"],
            figure("cpu_us_per_commit"),
            before.map(|(pid, before)| cost(pid, before, figure("commits"))).join(", "),
        );
        holds
    }
}

impl Fault {
    /// Does what is due once `elapsed` seconds have passed.
    fn strike(self, rig: &mut Rig, [leader, follower, _]: [usize; 3], elapsed: u64, third: u64) {
        match (self, elapsed.is_multiple_of(third).then_some(elapsed / third)) {
            (Self::FollowerPaused, Some(1)) => rig.signal(follower, Signal::STOP),
            (Self::FollowerPaused, Some(2)) => rig.signal(follower, Signal::CONT),
            (Self::FollowerRestarted, Some(1)) => rig.kill(follower),
            (Self::FollowerRestarted, Some(2)) => rig.start(follower),
            (Self::LeaderKilled, Some(1)) => rig.kill(leader),
            _ => {}
        }
    }
}

fn on(cores: &[usize], binary: &Path) -> Call {
    let list = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    program("taskset").args(["--cpu-list", &list]).args([binary])
}

fn number(line: &Value, name: &str) -> f64 {
    line[name].as_f64().unwrap_or(f64::NAN)
}

/// A node's CPU and disk bytes for each commit, and the most memory that it held.
fn cost(pid: u32, before: Usage, commits: f64) -> String {
    let Some(used) = Usage::of(pid).and_then(|now| now.since(before)) else {
        return "killed".into();
    };
    let (cpu, bytes) = (used.cpu.as_micros() as f64 / commits, used.written_bytes as f64 / commits);
    format!("{cpu:.1} µs {bytes:.0} B {} MiB", proc_field(pid, "status", "VmHWM:") >> 10)
}
