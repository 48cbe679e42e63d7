//! One node or three, each on cores of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde_json::{Value, json};

use crate::rig::Rig;
use crate::support::{Running, Signal, program};

#[derive(clap::Args)]
#[command(next_help_heading = "Nodes")]
pub struct NodeArgs {
    /// A lone node, or a partition whose followers take the reads
    #[arg(long, default_value = "1")]
    #[arg(value_parser = PossibleValuesParser::new(["1", "3"]).try_map(|it| it.parse::<usize>()))]
    pub copies: usize,
    /// Cores for each node. The load gets the rest. With 0, all share them all
    #[arg(long, default_value = "4")]
    cores: usize,
    /// Each node's --memory
    #[arg(long, default_value = "8GiB")]
    memory: String,
    /// Have an observer follow each node's directory, on that node's cores
    // It gains no speed, but completes the customer's load. It is off because observers take the
    // cores whose cost is being measured. Turn it on to time the whole load:
    // journal/testing/forged-store.md.
    #[arg(long)]
    observers: bool,
    /// Each node's other flags
    #[arg(long, allow_hyphen_values = true, value_name = "FLAGS")]
    #[arg(default_value = "--fsync-delay=1ms --history=1GiB --scrub-rate=0")]
    serve: String,
    /// The command that runs a node, such as another build, or one under a cap on its page cache:
    /// 'systemd-run --scope -p MemoryMax=16G shardroot'
    #[arg(long, value_name = "COMMAND", default_value = env!("CARGO_BIN_EXE_shardroot"))]
    server: String,
}

pub struct Nodes {
    rig: Rig,
    copies: usize,
    load_cores: CpuSet,
    destroyed: Option<usize>,
    /// `None` if none is wanted.
    observers: Option<Vec<Running>>,
}

fn list(cores: &[usize]) -> String {
    Vec::from_iter(cores.iter().map(usize::to_string)).join(",")
}

impl Nodes {
    /// Has them make their empty stores, and stops them.
    pub fn found(args: &NodeArgs, shards: u32) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)));
        let (&NodeArgs { copies, cores, .. }, server) = (args, args.server.clone());
        ensure!(all.len() > copies * cores, "no core is left for the load: lower --cores");
        let mut rig = Rig::blank(0, &["--memory", &args.memory, "--shards", &shards.to_string()]);
        rig.flags.extend(args.serve.split_whitespace().map(String::from));
        let mut load_cores = CpuSet::new();
        all[copies * cores..].iter().for_each(|&core| load_cores.set(core));
        rig.binary = Box::new(move |node| {
            let own = if cores == 0 { &all } else { &all[node * cores..][..cores] };
            program("taskset").args(["--cpu-list", &list(own)]).args(server.split_whitespace())
        });
        let observers = args.observers.then(Vec::new);
        let mut nodes = Self { rig, copies, load_cores, destroyed: None, observers };
        (0..copies).for_each(|node| nodes.launch(node));
        if copies > 1 {
            nodes.rig.init(1, copies).run().success();
        }
        // The leader last, so that no election leaves their logs at different lengths.
        for node in nodes.leader_first().into_iter().rev() {
            ensure!(nodes.rig.take(node).stop(Signal::TERM).success(), "a node did not close");
        }
        Ok(nodes)
    }

    pub fn dirs(&self) -> Vec<PathBuf> {
        (0..self.copies).map(|node| self.rig.path(node)).collect()
    }

    pub fn addrs(&self) -> Vec<String> {
        (0..self.copies).map(|node| self.rig.addr(node)).collect()
    }

    /// Leaves their cores to them, starts them, and says how long it took until all could serve.
    pub fn start(&mut self) -> Duration {
        for thread in fs::read_dir("/proc/self/task").unwrap() {
            let id = thread.unwrap().file_name().to_string_lossy().parse().unwrap();
            // It may have ended meanwhile.
            let set = sched_setaffinity(Pid::from_raw(id), &self.load_cores);
            assert!(matches!(set, Ok(()) | Err(Errno::SRCH)), "{set:?}");
        }
        let started = Instant::now();
        (0..self.copies).for_each(|node| self.launch(node));
        self.leader_first();
        let took = started.elapsed();
        let observe = |node| {
            (self.rig.binary)(node).args(["observe", "--follow"]).dir(self.rig.path(node)).spawn()
        };
        self.observers.iter_mut().for_each(|all| all.extend((0..self.copies).map(observe)));
        took
    }

    /// Stops the leader, starts it again, and says how long each took.
    pub fn restart(&mut self, with: Signal) -> Value {
        let (leader, started) = (self.leader_first()[0], Instant::now());
        self.rig.take(leader).stop(with);
        let exit = started.elapsed();
        self.launch(leader);
        json!({"exit_s": exit.as_secs_f64(), "start_s": (started.elapsed() - exit).as_secs_f64()})
    }

    /// Has a follower start with an empty directory, which `watch` is given, and then destroys it.
    pub fn while_rebuilding(&mut self, watch: impl FnOnce(&Path) -> Value) -> Value {
        let follower = self.destroyed.unwrap_or_else(|| {
            let follower = *self.leader_first().get(1).expect("a rebuild needs --copies 3");
            self.rig.kill(follower);
            // To remove its files would keep the shared volume busy for minutes.
            fs::rename(self.rig.path(follower), self.rig.path("lost")).unwrap();
            follower
        });
        self.launch(follower);
        let figures = watch(&self.rig.path(follower));
        self.rig.destroy(follower);
        self.destroyed = Some(follower);
        self.settle();
        figures
    }

    /// Runs a backup on the last node's cores, to a new folder which `watch` is given.
    pub fn while_backing_up(&mut self, watch: impl FnOnce(&Path) -> Value) -> Value {
        let node = (0..self.copies).rfind(|&it| Some(it) != self.destroyed).expect("one is left");
        let (place, backup) = (self.rig.path("place"), (self.rig.binary)(node).args(["backup"]));
        let mut backup = backup.dir(self.rig.path(node)).args(["--to"]).args([&place]).spawn();
        let figures = watch(&place);
        backup.stop(Signal::KILL);
        fs::remove_dir_all(place).unwrap();
        self.settle();
        figures
    }

    /// Waits until the volume has freed what was removed, which would stall the next phase.
    fn settle(&self) {
        std::thread::sleep(Duration::from_secs(2));
        rustix::fs::syncfs(fs::File::open(self.rig.path("")).unwrap()).unwrap();
    }

    pub fn kill(&mut self) {
        self.observers = None;
        let running = (0..self.copies).filter(|&it| Some(it) != self.destroyed);
        running.for_each(|node| self.rig.kill(node));
    }

    fn launch(&mut self, node: usize) {
        if self.copies == 1 { self.rig.start_alone(node) } else { self.rig.start(node) }
    }

    /// It waits until all serve.
    fn leader_first(&self) -> Vec<usize> {
        if self.copies == 1 { vec![0] } else { self.rig.roles().into() }
    }
}
