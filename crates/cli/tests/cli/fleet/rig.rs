//! Machines that are processes, and a client that checks that none of its commits is lost or doubled.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::{Value, json};
use shardroot_cli::Cores;
use tempfile::TempDir;

use crate::support::{Call, Running, Signal, eventually, shardroot, signal};

/// The shards that [`Traffic`] writes.
const SHARDS: u64 = 8;

/// The machines that [`Rig::add_catalogue`] uses.
pub const CATALOGUE: [usize; 3] = [13, 14, 15];

/// Machine `n` is in zone `n % 3`, and [`init`](Self::init) puts it in partition `n / replicas`.
pub struct Rig {
    // First, so that the processes end before their directories go.
    running: BTreeMap<usize, Running>,
    /// For the nodes that start from now on.
    pub flags: Vec<String>,
    /// Gives the command, short of its arguments, that runs a machine's node.
    pub binary: Box<dyn Fn(usize) -> Call + Send + Sync>,
    base_port: u16,
    home: TempDir,
}

/// Commits in the background, each of which adds 1 to a counter and writes a key of its own.
pub struct Traffic {
    apply: Running,
    stop: Sender<()>,
    feeder: JoinHandle<u64>,
    saved: u64,
}

impl Rig {
    /// Starts blank nodes.
    pub fn blank(machines: usize, flags: &[&str]) -> Self {
        static NEXT_PORT: AtomicU16 = AtomicU16::new(20_000);
        let mut rig = Self {
            running: BTreeMap::new(),
            flags: flags.iter().map(|&flag| flag.to_owned()).collect(),
            binary: Box::new(|_| shardroot([""; 0])),
            base_port: NEXT_PORT.fetch_add(machines.max(16) as u16, Ordering::Relaxed),
            home: TempDir::new().unwrap(),
        };
        rig.start_all(0..machines);
        rig
    }

    /// Starts one partition of three, and waits until each says that it can serve.
    pub fn three(flags: &[&str]) -> Self {
        let rig = Self::blank(3, flags);
        rig.init(1, 3).run().success();
        rig.running.values().for_each(|node| drop(node.line()));
        rig
    }

    /// A loopback address of this process's own, so that a stopped node's port stays free.
    pub fn addr(&self, machine: usize) -> String {
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        format!("127.{}.{middle}.{low}:{}", high + 1, self.base_port + machine as u16)
    }

    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.home.path().join(name.to_string())
    }

    /// The `serve` command of a machine, short of its directory and cluster.
    pub fn serve(&self, machine: usize) -> Call {
        (self.binary)(machine).args(["serve", "--listen", &self.addr(machine)]).args(&self.flags)
    }

    /// Starts machines all at once, and waits until they listen.
    pub fn start_all(&mut self, machines: impl IntoIterator<Item = usize> + Clone) {
        let cores = Cores::share_among(machines.clone().into_iter().count()).unwrap();
        for machine in machines.clone() {
            let serve = self.serve(machine).dir(self.path(machine)).args(["--cluster", "test"]);
            let process = cores.lend(machine, || Ok(serve.spawn())).unwrap();
            assert!(self.running.insert(machine, process).is_none(), "it was running");
        }
        for machine in machines {
            eventually("a node listens", || TcpStream::connect(self.addr(machine)).ok());
        }
    }

    pub fn start(&mut self, machine: usize) {
        self.start_all([machine]);
    }

    /// Starts a machine in no cluster, and waits until it serves.
    pub fn start_alone(&mut self, machine: usize) {
        let process = self.serve(machine).dir(self.path(machine)).args(["--create"]).spawn();
        process.line();
        assert!(self.running.insert(machine, process).is_none(), "it was running");
    }

    /// The same for one that has begun to grow, and so must be confirmed.
    pub fn start_in_doubt(&mut self, machine: usize) {
        let process = self.serve(machine).dir(self.path(machine)).spawn();
        assert!(self.running.insert(machine, process).is_none(), "it was running");
        self.confirm(machine);
    }

    pub fn pid(&self, machine: usize) -> u32 {
        self.running[&machine].pid()
    }

    pub fn take(&mut self, machine: usize) -> Running {
        self.running.remove(&machine).unwrap()
    }

    pub fn kill(&mut self, machine: usize) {
        self.take(machine).stop(Signal::KILL);
    }

    /// Kills a machine, and loses its disk.
    pub fn destroy(&mut self, machine: usize) {
        self.kill(machine);
        fs::remove_dir_all(self.path(machine)).unwrap();
    }

    pub fn signal(&self, machine: usize, with: Signal) {
        signal(self.pid(machine), with);
    }

    /// `cluster init` of the first machines.
    pub fn init(&self, partitions: usize, replicas: usize) -> Call {
        let addrs: Vec<_> = (0..partitions * replicas).map(|machine| self.addr(machine)).collect();
        let mut text = format!("cluster = 'test'\nreplicas = {replicas}\n[zones]\n");
        for zone in 0..3 {
            text +=
                &format!("z{zone} = {:?}\n", Vec::from_iter(addrs.iter().skip(zone).step_by(3)));
        }
        for nodes in addrs.chunks(replicas) {
            text += &format!("[[partition]]\nnodes = {nodes:?}\n");
        }
        fs::write(self.path("topology.toml"), text).unwrap();
        shardroot(["cluster", "init"]).args([self.path("topology.toml")])
    }

    /// Runs `command` while `machine` cannot write a map, which no check before its founding shows.
    pub fn fail_to_found(&self, machine: usize, command: Call, partition: u32) {
        let obstacle = self.path(machine).join("map.draft");
        fs::create_dir_all(&obstacle).unwrap();
        command.run().fails_with(&format!("could not create partition {partition}"));
        fs::remove_dir(obstacle).unwrap();
    }

    /// `cluster add-catalogue`.
    pub fn catalogue_on(&self, machines: [usize; 3]) -> Call {
        let nodes = machines.map(|machine| format!("z{}={}", machine % 3, self.addr(machine)));
        self.call(&["cluster", "add-catalogue"]).args(nodes)
    }

    pub fn add_catalogue(&mut self) {
        self.start_all(CATALOGUE);
        self.catalogue_on(CATALOGUE).run().success();
    }

    /// Confirms a machine, once it asks for that.
    pub fn confirm(&self, machine: usize) {
        let way_out = format!("`cluster confirm {}`", self.addr(machine));
        self.status_when("it is in doubt", |status| reports(status, &way_out));
        self.call_at(machine, &["cluster", "confirm", &self.addr(machine)]).run().success();
    }

    /// A command that knows the addresses of running machines.
    pub fn call(&self, args: &[&str]) -> Call {
        let addrs: Vec<_> =
            self.running.keys().take(16).map(|&machine| self.addr(machine)).collect();
        shardroot(args).args(["--addr", &addrs.join(",")]).args(self.off_for(args))
    }

    /// A command that knows one address.
    pub fn call_at(&self, machine: usize, args: &[&str]) -> Call {
        shardroot(args).args(["--addr", &self.addr(machine)]).args(self.off_for(args))
    }

    /// The word that every silent machine is off, for a command that takes it.
    fn off_for(&self, args: &[&str]) -> Option<String> {
        matches!(args, ["cluster", "force-recover" | "add-partition" | "add-catalogue", ..])
            .then(|| format!("--off={}", Vec::from_iter((0..16).map(|it| self.addr(it))).join(",")))
    }

    /// Waits until `cluster status` says what `wanted` looks for.
    pub fn status_when(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || self.call(&["cluster", "status"]).run().lines().pop().filter(&wanted))
    }

    pub fn healthy(&self) -> Value {
        self.status_when("the cluster is healthy", |status| status["healthy"] == true)
    }

    /// The machines of partition 0 once it is healthy, the leader first.
    pub fn roles(&self) -> [usize; 3] {
        let mut nodes = self.healthy()["partitions"][0]["nodes"].as_array().unwrap().clone();
        nodes.sort_by_key(|node| node["role"] != "leader");
        [0, 1, 2].map(|at| (0..16).find(|&it| nodes[at]["addr"] == self.addr(it)).unwrap())
    }

    /// Writes one key of a partition, through one machine.
    pub fn put(&self, machine: usize, partition: u32, value: &str) -> Call {
        let commit = json!({"ops": [{"op": "put", "shard": 1, "key": "k", "value": value}]});
        self.call_at(machine, &["apply", "--partition", &partition.to_string()])
            .input(commit.to_string())
    }

    /// Reads that key.
    pub fn get(&self, machine: usize, partition: u32) -> Value {
        let apply = self.call_at(machine, &["apply", "--partition", &partition.to_string()]);
        apply.input(r#"{"get":{"shard":1,"key":"k"}}"#).run().success().last()["value"].clone()
    }

    /// Starts committing to partition 0, which must be empty.
    pub fn traffic(&self) -> Traffic {
        let mut apply = self.call(&["apply", "--timeout", "90s"]).spawn();
        let (mut stdin, (stop, stopped)) = (apply.stdin(), channel());
        let feeder = thread::spawn(move || {
            let mut sent = 0;
            while stopped.recv_timeout(Duration::from_millis(4)) == Err(RecvTimeoutError::Timeout) {
                let put = json!({"op": "put", "shard": sent % SHARDS, "key": format!("m/{sent}"), "value": "x".repeat(200)});
                let add = json!({"op": "add", "shard": 0, "key": "count", "by": 1});
                stdin.write_all(format!("{}\n", json!({"ops": [put, add]})).as_bytes()).unwrap();
                sent += 1;
            }
            sent
        });
        let mut traffic = Traffic { apply, stop, feeder, saved: 0 };
        traffic.flows();
        traffic
    }

    /// Stops `traffic`, and checks that every copy has each of its commits exactly once.
    pub fn check(&self, traffic: Traffic) {
        let Traffic { apply, stop, feeder, saved } = traffic;
        drop(stop);
        let sent = feeder.join().unwrap();
        (saved + 1..=sent).for_each(|seq| expect_saved(&apply, seq));
        let dumps = self.roles().map(|machine| dump_at(&self.path(machine), sent));
        assert!(dumps.iter().all(|dump| *dump == dumps[0]), "the copies differ");
        assert_eq!(dumps[0][1], json!({"shard": 0, "key": "count", "value": sent.to_string()}));
        assert_eq!(dumps[0].len() as u64, 2 + sent);
    }
}

impl Traffic {
    /// Waits for more commits to be saved.
    pub fn flows(&mut self) {
        while self
            .apply
            .try_line()
            .inspect(|line| assert_eq!(line["seq"], self.saved + 1, "{line}"))
            .is_some()
        {
            self.saved += 1;
        }
        for _ in 0..50 {
            self.saved += 1;
            expect_saved(&self.apply, self.saved);
        }
    }
}

fn expect_saved(apply: &Running, seq: u64) {
    let line = apply.line();
    assert_eq!(line["seq"], seq, "{line}");
}

/// What a fresh observer of `dir` sees, once that is `seq`.
fn dump_at(dir: &Path, seq: u64) -> Vec<Value> {
    eventually("a copy shows the last commit", || {
        let lines = shardroot(["dump"]).dir(dir).run().lines();
        (lines.first()?["seq"] == seq).then_some(lines)
    })
}

/// The problems in a `cluster status`, short of warnings about how full or slow this machine's disk is.
pub fn faults(status: &Value) -> Vec<&Value> {
    let is_of_disk = |it: &Value| {
        let says = |words| it.to_string().contains(words);
        it["severity"] == "warning" && (says("of disk free") || says("a slow disk"))
    };
    status["problems"].as_array().unwrap().iter().filter(|it| !is_of_disk(it)).collect()
}

/// Whether any problem in a `cluster status` has `words`.
pub fn reports(status: &Value, words: &str) -> bool {
    status["problems"].to_string().contains(words)
}

/// Copies a stopped node's directory.
pub fn copy_dir(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}
