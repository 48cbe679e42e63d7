//! The machines, each with one node and its disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardroot_world::ROOT;
use shardroot_world::stage::{Machine, Process, Program, State};

use crate::story::secs;

/// Where commands run.
pub const DESK: Machine = Machine(1);
/// Where clients run.
pub const CLIENTS: [Machine; 2] = [Machine(2), Machine(3)];
pub const ZONES: [&str; 3] = ["a", "b", "c"];
pub const BACKUP_PERIOD: Duration = Duration::from_secs(10);
const FIRST_NODE: u8 = 10;
const PORT: u16 = 7400;

pub struct Node {
    pub zone: &'static str,
    /// `None` while it is down, and once it has exited.
    pub process: Option<Process>,
    /// Its machine is off, and silent, until the operator says otherwise.
    pub is_off: bool,
    /// Its partition has gone on without it, or has been retired.
    pub may_exit: bool,
    /// It runs the last release.
    pub is_old: bool,
    pub flags: String,
    /// Copies of its disk, oldest first.
    pub snapshots: Vec<PathBuf>,
}

pub struct Fleet {
    pub nodes: BTreeMap<Machine, Node>,
    /// What each new node gets beside its own flags.
    pub flags: String,
    pub env: Vec<(String, String)>,
    /// New nodes run the last release.
    pub is_old: bool,
}

pub fn addr(machine: Machine) -> String {
    format!("{}:{PORT}", machine.ip())
}

pub fn addrs(machines: &[Machine]) -> String {
    Vec::from_iter(machines.iter().copied().map(addr)).join(",")
}

pub fn machine_at(addr: &str) -> Option<Machine> {
    Some(Machine(addr.parse::<std::net::SocketAddrV4>().ok()?.ip().octets()[3]))
}

/// A file or a folder that `--keep` keeps.
pub fn path(name: impl std::fmt::Display) -> String {
    format!("{ROOT}/files/{name}")
}

pub fn dir(machine: Machine) -> String {
    path(machine.0)
}

impl Fleet {
    /// A program of the tested release, or of the last.
    pub fn program(&self, machine: Machine, is_old: bool, line: &str, to: [String; 2]) -> Program {
        let binary = format!("{ROOT}/{}", if is_old { "previous" } else { "shardroot" });
        let argv = [binary].into_iter().chain(line.split_whitespace().map(Into::into)).collect();
        // A guest can start no process.
        let off = ["SHARDROOT_NO_HELPER", "SHARDROOT_NO_PLACEMENT"];
        let env = self.env.iter().cloned().chain(off.map(|name| (name.into(), "1".into())));
        Program { machine, argv, env: env.collect(), output: Some(to.map(Into::into)) }
    }

    /// Starts a blank node on a new machine.
    pub fn add(&mut self, zone: &'static str) -> Machine {
        let machine = Machine(FIRST_NODE + self.nodes.len() as u8);
        let (process, is_off, may_exit, snapshots) = Default::default();
        self.nodes.insert(
            machine,
            Node {
                zone,
                process,
                is_off,
                may_exit,
                is_old: self.is_old,
                flags: self.flags.clone(),
                snapshots,
            },
        );
        fs::create_dir_all(dir(machine)).expect("a new folder");
        self.start(machine);
        machine
    }

    /// Starts `count` of them, each in another zone.
    pub fn add_some(&mut self, count: usize) -> Vec<Machine> {
        ZONES[..count].iter().map(|zone| self.add(zone)).collect()
    }

    pub fn node(&mut self, machine: Machine) -> &mut Node {
        self.nodes.get_mut(&machine).expect("it is a node's")
    }

    /// As commands take new nodes.
    pub fn placed(&self, machines: &[Machine]) -> String {
        String::from_iter(
            machines.iter().map(|it| format!("{}={} ", self.nodes[it].zone, addr(*it))),
        )
    }

    /// Starts its node, unless that runs or the machine is off.
    pub fn start(&mut self, machine: Machine) {
        let node = &self.nodes[&machine];
        if node.process.is_none() && !node.is_off {
            let line =
                format!("serve --dir {} --listen {} {}", dir(machine), addr(machine), node.flags);
            let log = path(format!("{}.log", machine.0));
            let program = self.program(machine, node.is_old, &line, [log.clone(), log]);
            self.node(machine).process = Some(program.start());
        }
    }

    pub fn kill(&mut self, machine: Machine) {
        self.node(machine).process.take().into_iter().for_each(Process::kill);
    }

    /// Stops its node in order.
    pub fn stop(&mut self, machine: Machine) {
        let Some(process) = self.node(machine).process.take() else { return };
        process.pause(false);
        process.terminate();
        let state = process.wait(secs(60));
        demand!(matches!(state, State::Ended(_)), "node {} does not stop", machine.0);
    }

    /// Starts it again on an empty directory.
    pub fn wipe(&mut self, machine: Machine) {
        tell!("node {} gets an empty disk", machine.0);
        self.kill(machine);
        fs::remove_dir_all(dir(machine))
            .and_then(|()| fs::create_dir(dir(machine)))
            .expect("its own");
        self.node(machine).snapshots.clear();
        self.start(machine);
    }

    /// Starts it again without its volume, or with it again.
    pub fn swap_volume(&mut self, machine: Machine) {
        tell!("node {}'s volume is unmounted, or mounted again", machine.0);
        self.kill(machine);
        let [own, other, aside] = ["", "-other", "-aside"].map(|it| dir(machine) + it);
        fs::create_dir_all(&other).expect("a folder");
        for (from, to) in [(&own, &aside), (&other, &own), (&aside, &other)] {
            fs::rename(from, to).expect("its own");
        }
        self.start(machine);
    }

    /// Copies its disk at one instant, since no other thread runs meanwhile.
    pub fn snapshot(&mut self, machine: Machine) -> PathBuf {
        let to = PathBuf::from(format!("{ROOT}/snapshot-{}-{}", machine.0, fastrand::u64(..)));
        copy(dir(machine).as_ref(), &to);
        to
    }

    /// Kills its node, and rolls its volume back.
    pub fn put_back(&mut self, machine: Machine, snapshot: &Path) {
        self.kill(machine);
        copy(snapshot, dir(machine).as_ref());
    }

    /// Fails if a node has ended for no reason.
    pub fn check_exits(&mut self) {
        for (machine, node) in &mut self.nodes {
            if let Some(State::Ended(status)) = node.process.map(|it| it.wait(Duration::ZERO)) {
                let log =
                    fs::read_to_string(path(format!("{}.log", machine.0))).unwrap_or_default();
                let last = Vec::from_iter(log.lines().rev().take(2)).join("\n");
                demand!(
                    node.may_exit && status < 100,
                    "node {} exits with {status}: {last}",
                    machine.0
                );
                tell!(
                    "node {} exits with {status}: {}",
                    machine.0,
                    last.lines().next().unwrap_or("")
                );
                node.process = None;
            }
        }
    }
}

/// Makes the folder `to` like `from`. A file that both have keeps its inode, as on a volume that is rolled back.
pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).expect("a folder");
    let entries = |dir: &Path| Vec::from_iter(fs::read_dir(dir).expect("a folder").flatten());
    for stray in entries(to).iter().filter(|it| !from.join(it.file_name()).exists()) {
        fs::remove_file(stray.path())
            .or_else(|_| fs::remove_dir_all(stray.path()))
            .expect("its own");
    }
    for entry in entries(from) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            // It is large, and nothing reads it.
            false if entry.file_name() == "reserve" => {}
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).expect("a file"),
        }
    }
}
