//! A standby region: it is added, switched to, cut off, taken over by and removed.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;
use shardroot_world::stage::{Machine, Step};

use crate::care::text;
use crate::commands::Job;
use crate::fleet::{self, CLIENTS, DESK, ZONES, addr};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, pick, secs, some_time};

const WEST_ZONES: [&str; 3] = ["wa", "wb", "wc"];
const THIRD_PLACE: &str = "third";

/// The first region's name, or the second's.
fn name(is_west: bool) -> &'static str {
    if is_west { "west" } else { "home" }
}

fn zones(is_west: bool) -> [&'static str; 3] {
    if is_west { WEST_ZONES } else { ZONES }
}

impl Storm {
    /// Leaves the cluster in one region again, which may be the new one.
    pub fn regions(&mut self) {
        self.spread_catalogue();
        let mut is_west = false;
        self.add_region(!is_west);
        for _ in 0..fastrand::u32(1..5) {
            if chance(0.5) {
                self.aside();
            }
            match fastrand::u32(..8) {
                0 => self.cut_region(chance(0.5)),
                1 => self.replace_in_a_region(),
                2 if self.partitions().len() < 2 => self.add_wide_partition(),
                3 if self.kind == Kind::Pool => self.moves(),
                _ => {
                    is_west = !is_west;
                    self.switch(is_west);
                }
            }
            self.pass(some_time(8.0));
        }
        if chance(0.5) {
            self.settle();
            self.audit_standbys(is_west);
            self.stir();
        }
        self.remove_region(!is_west);
        // Other episodes know only the first region's zones.
        self.is_over = true;
    }

    /// Home is lost, and then comes back as the standby region, on new machines.
    pub fn takeover(&mut self) {
        self.spread_catalogue();
        self.add_region(true);
        self.pass(pick(&[secs(5), secs(80), secs(80), secs(80)]));
        if self.kind == Kind::Pool && self.partitions().len() > 1 && chance(0.7) {
            self.aside();
            self.pass(some_time(3.0));
        }
        self.calm();
        self.pass(secs(3));
        if chance(0.4) {
            let running = self.launch_on(DESK, "cluster region switch --to west --addr ANY");
            self.pass(some_time(2.0));
            running.process.kill();
        }
        let home = self.in_region(false);
        let lost =
            Vec::from_iter(home.iter().copied().filter(|it| !self.roster[&CATALOGUE].contains(it)));
        lost.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        let others = self.fleet.nodes.keys().copied().filter(|it| !home.contains(it));
        self.split([&home[..], &[CLIENTS[1]]].concat(), others.chain([DESK, CLIENTS[0]]).collect());
        if chance(0.5) {
            self.power(&home, false);
        }
        tell!("home is lost");
        self.has_recovered = true;
        self.pass(some_time(8.0));

        let line = "cluster region switch --to west --addr ANY";
        let lines = self.insist(Job::new(line).losing()).last.lines;
        demand!(lines.len() == self.partitions().len(), "it printed {lines:?}");
        for line in lines.iter().filter(|line| line["how"] == "forced") {
            let partition = line["partition"].as_u64().expect("a number");
            let kept = line["seq"].as_u64().unwrap_or_else(|| fail!("it tells no seq: {line}"));
            self.give_up(partition as u32, kept, Duration::ZERO, false);
            let mut heirs = self.roster[&(partition as u32)].clone();
            heirs.retain(|it| !home.contains(it));
            self.seat(partition as u32, heirs);
        }
        // Its nodes and its clients are back, and the ledger gives up nothing that they save now.
        self.pass(some_time(10.0));
        self.power(&home, true);
        self.split(Vec::new(), Vec::new());
        self.has_ghosts = true;
        self.pass(secs(10) + some_time(20.0));
        self.power(&lost, false);
        self.remove_region(false);
        if chance(0.5) {
            self.add_region(false);
            self.switch(false);
            self.remove_region(true);
        }
        self.is_over = true;
    }

    fn in_region(&self, is_west: bool) -> Vec<Machine> {
        let nodes = self.fleet.nodes.iter().filter(|it| zones(is_west).contains(&it.1.zone));
        nodes.map(|it| *it.0).collect()
    }

    fn spread_catalogue(&mut self) {
        self.calm();
        for zone in [WEST_ZONES[0], THIRD_PLACE] {
            let is_at_home = |it: &&Machine| ZONES.contains(&self.fleet.nodes[it].zone);
            let old = *self.roster[&CATALOGUE].iter().find(is_at_home).expect("two are");
            self.replace_in(zone, CATALOGUE, old, false);
        }
        self.stir();
    }

    fn add_region(&mut self, is_west: bool) {
        let partitions = self.partitions();
        let (mut file, mut fresh) = ("[zones]\n".to_owned(), Vec::new());
        for zone in zones(is_west) {
            let machines = Vec::from_iter(partitions.iter().map(|_| self.fleet.add(zone)));
            file += &format!("{zone} = {:?}\n", Vec::from_iter(machines.iter().copied().map(addr)));
            fresh.extend(machines);
        }
        let path = fleet::path(format!("region-{}.toml", self.fleet.nodes.len()));
        std::fs::write(&path, file).expect("a new file");
        let line = format!("cluster region add {} {path} --timeout 20s --addr ANY", name(is_west));
        for line in self.insist(Job { fresh: &fresh, ..Job::new(line) }).last.lines {
            let nodes = crate::care::list(&line["nodes"]).iter();
            let machines =
                Vec::from_iter(nodes.filter_map(|it| fleet::machine_at(text(&it["addr"]))));
            demand!(machines.len() == 6, "a partition has no three standbys: {line}");
            self.seat(line["partition"].as_u64().expect("a number") as u32, machines);
        }
    }

    fn remove_region(&mut self, is_west: bool) {
        let mut dropped = self.in_region(is_west);
        dropped.retain(|it| !self.roster[&CATALOGUE].contains(it));
        dropped.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        if chance(0.4) {
            self.power(&dropped, false);
        }
        self.insist(Job::new(format!("cluster region remove {} --addr ANY", name(is_west))));
        for partition in self.partitions() {
            let kept = self.roster[&partition].iter().copied().filter(|it| !dropped.contains(it));
            self.seat(partition, kept.collect());
        }
    }

    /// The first try may have a region cut off at any of its steps, and may be undone half way.
    fn switch(&mut self, is_west: bool) {
        let line = |to| format!("cluster region switch --to {} --timeout 20s --addr ANY", name(to));
        if chance(0.6) {
            let running = self.launch_on(DESK, &line(is_west));
            running.process.pause_before(Step::Connect, fastrand::u32(10..150));
            if self.watch(&running).is_none() {
                running.process.kill();
                self.pass(some_time(1.0));
                self.cut_region(chance(0.5));
                if chance(0.3) {
                    self.try_switch(&line(!is_west));
                }
            }
        }
        let lines = self.try_switch(&line(is_west));
        let are_swapped = lines.iter().all(|line| line["how"] == "swapped");
        demand!(are_swapped && lines.len() == self.partitions().len(), "it printed {lines:?}");
    }

    /// Runs a switch. If that offers a takeover, the operator waits for the faults to pass.
    fn try_switch(&mut self, line: &str) -> Vec<Value> {
        for wait in 1..6 {
            let last = self.insist(Job::new(line).ending_on(&["A takeover LOSES"])).last;
            if last.is_ok {
                return last.lines;
            }
            self.calm();
            self.pass(secs(wait * wait));
            self.confirm_where_asked();
        }
        fail!("`{line}` asks to lose commits");
    }

    /// For a while, with half of the clients.
    fn cut_region(&mut self, is_west: bool) {
        tell!("{} is cut off", name(is_west));
        let mut cut = self.in_region(is_west);
        let others = self.fleet.nodes.keys().copied().filter(|it| !cut.contains(it));
        let others = others.chain([DESK, CLIENTS[0]]).collect();
        cut.push(CLIENTS[1]);
        self.split(cut, others);
        self.pass(some_time(30.0));
        self.split(Vec::new(), Vec::new());
    }

    fn replace_in_a_region(&mut self) {
        let partition = pick(&self.partitions());
        let old = pick(&self.roster[&partition]);
        self.power(&[old], chance(0.5));
        self.replace(partition, old, false);
    }

    fn add_wide_partition(&mut self) {
        let all = [ZONES, WEST_ZONES].concat();
        let machines = Vec::from_iter(all.into_iter().map(|zone| self.fleet.add(zone)));
        self.add_partition_on(machines);
    }

    /// A cluster at rest has its leaders in the active region, and could be taken over.
    fn audit_standbys(&mut self, is_west: bool) {
        self.pass(secs(2));
        let (status, active) = (self.status(), BTreeSet::from_iter(self.in_region(is_west)));
        demand!(status.0["can_take_over"] == true, "it cannot be: {}", status.0["problems"]);
        for node in self.partitions().into_iter().flat_map(|it| status.nodes(it)) {
            let is_active =
                fleet::machine_at(text(&node["addr"])).is_some_and(|it| active.contains(&it));
            let lag = node["lag_ms"].as_u64().map(Duration::from_millis);
            let stands_by = node["role"] == "standby" && lag.is_some_and(|lag| lag < secs(1));
            demand!(stands_by != is_active, "a node is out of place: {node}");
        }
    }
}
