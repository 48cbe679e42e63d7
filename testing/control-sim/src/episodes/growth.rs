//! Founding a cluster, and changing its partitions and where its groups are.

use std::collections::BTreeMap;

use shardroot_world::stage::Machine;

use crate::commands::Job;
use crate::fleet::{self, DESK, ZONES, addr};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, pick, some_time};
use crate::tenants::{self, group_name};

/// What a move may end with while others are asked for, or in bad weather.
const OVERTAKEN: &[&str] = &["cancelled", "is not moving", "one move at a time", "under way"];

impl Storm {
    pub fn found(&mut self) {
        let copies = pick(&[[3, 3], [3, 3], [1, 1], [3, 1], [1, 3]]);
        let count = if chance(0.85) { 2 } else { 1 };
        let mut roster = BTreeMap::from_iter(
            (0..count).map(|it| (it, self.fleet.add_some(copies[it as usize]))),
        );
        roster.extend((self.kind != Kind::Bare).then(|| (CATALOGUE, self.fleet.add_some(3))));
        tell!("== {:?} of {:?}", self.kind, &copies[..count as usize]);
        self.plain = (self.kind != Kind::Pool).then_some(count as usize);
        let groups = if self.kind == Kind::Pool { "--groups" } else { "" };
        let line = format!("cluster init {} {groups}", self.topology(&roster));
        roster.into_iter().for_each(|(partition, machines)| self.seat(partition, machines));
        self.weather.is_calm = self.fleet.is_old;
        self.insist(Job::new(line));
        self.configure();
    }

    /// Writes a topology, and gives its path.
    pub fn topology(&self, roster: &BTreeMap<u32, Vec<Machine>>) -> String {
        let list = |machines: &[Machine]| {
            format!("{:?}", Vec::from_iter(machines.iter().copied().map(addr)))
        };
        let mut text = "cluster = 'sim'\nshards = 8\n".to_owned();
        text.extend(roster.get(&CATALOGUE).map(|it| format!("catalogue = {}\n", list(it))));
        text += "[zones]\n";
        for zone in ZONES {
            let near =
                roster.values().flatten().copied().filter(|it| self.fleet.nodes[it].zone == zone);
            text += &format!("{zone} = {}\n", list(&Vec::from_iter(near)));
        }
        let partitions = roster.range(..CATALOGUE).map(|it| it.1);
        text.extend(partitions.map(|it| format!("[[partition]]\nnodes = {}\n", list(it))));
        let path = fleet::path(format!("topology-{}.toml", self.fleet.nodes.len()));
        std::fs::write(&path, text).expect("a new file");
        path
    }

    fn some_move(&self) -> String {
        let (group, to) = (group_name(fastrand::usize(..tenants::COUNT)), pick(&self.partitions()));
        format!("cluster move --group {group} --to {to} --timeout 20s --addr ANY")
    }

    /// Starts a move that nobody waits for, beside whatever else goes on.
    pub fn aside(&mut self) {
        if self.kind == Kind::Pool && self.board.lock().last_saved.iter().any(|it| !it.is_zero()) {
            let running = self.launch_on(DESK, &self.some_move());
            self.background.push(running);
        }
    }

    pub fn weather_alone(&mut self) {
        for _ in 0..fastrand::u32(2..12) {
            self.weather.strike(pick(&self.members()), &mut self.fleet);
            self.pass(some_time(6.0));
        }
    }

    pub fn moves(&mut self) {
        for _ in 0..fastrand::u32(1..6) {
            let line = self.some_move();
            if chance(0.2) {
                let running = self.launch_on(DESK, &line);
                self.background.push(running);
                self.pass(some_time(0.1));
                self.command(&format!("{line} --cancel"));
            } else {
                self.insist(Job::new(line).ending_on(OVERTAKEN));
            }
            self.pass(some_time(8.0));
        }
    }

    pub fn add_partition(&mut self) {
        let machines = self.fleet.add_some(pick(&[1, 3]));
        let groups = if self.kind == Kind::Pool { "--groups" } else { "" };
        let line =
            format!("cluster add-partition {} {groups} --addr ANY", self.fleet.placed(&machines));
        let done = self.insist(Job { fresh: &machines, ..Job::new(line) });
        let number = done.last.lines[0]["partition"].as_u64().expect("a number") as u32;
        demand!(!self.roster.contains_key(&number), "partition {number} was given out twice");
        self.seat(number, machines);
        if self.kind == Kind::Pool {
            self.moves();
        }
    }

    pub fn retire(&mut self) {
        let partition = pick(&self.partitions());
        let line = format!("cluster retire --partition {partition} --addr ANY");
        self.roster[&partition].clone().iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        self.insist(Job::new(&line));
        self.pass(some_time(10.0));
        let is_kept = !self.fleet.flags.contains("--history 40s") || chance(0.2);
        if is_kept
            && self
                .insist(Job::new(line + " --cancel").ending_on(&["dropped", "retired"]))
                .last
                .is_ok
        {
            return;
        }
        self.seat(partition, Vec::new());
        self.calm();
        self.until(|storm| {
            let status = storm.status();
            storm.mend(&status);
            (!status.nodes(partition).is_empty())
                .then(|| format!("it never retires: {}", status.0["auto"]))
        });
    }

    pub fn grow(&mut self) {
        let partition = pick(&self.with_copies(1));
        let lone = self.roster[&partition][0];
        let zones = ZONES.into_iter().filter(|it| *it != self.fleet.nodes[&lone].zone);
        let new =
            Vec::from_iter(Vec::from_iter(zones).into_iter().map(|zone| self.fleet.add(zone)));
        let line =
            format!("cluster add-replicas {} --addr {}", self.fleet.placed(&new), addr(lone));
        self.insist(Job { fresh: &new, ..Job::new(line) });
        self.seat(partition, [vec![lone], new].concat());
    }
}
