//! Founding a cluster, and changing its partitions and where its groups are.

use std::collections::BTreeMap;

use shardroot_world::stage::{Machine, State, Step};

use crate::commands::Job;
use crate::fleet::{self, DESK, ZONES, addr};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, now, pick, secs, some_time};
use crate::tenants::{self, Orders, group_name};

/// What a move may end with while others are asked for, or in bad weather.
const OVERTAKEN: &[&str] = &["cancelled", "is not moving", "one move at a time", "under way"];

impl Storm {
    /// With no `copies`, it draws the partitions.
    pub fn found(&mut self, copies: &[usize]) {
        let drawn: &[usize] = pick(&[&[3, 3][..], &[1, 1], &[1, 1], &[3, 1], &[1, 3], &[3], &[1]]);
        let copies = if copies.is_empty() { drawn } else { copies };
        let count = copies.len() as u32;
        let mut roster = BTreeMap::from_iter(
            (0..count).map(|it| (it, self.fleet.add_some(copies[it as usize]))),
        );
        roster.extend((self.kind != Kind::Bare).then(|| (CATALOGUE, self.fleet.add_some(3))));
        tell!("== {:?} of {:?}", self.kind, copies);
        self.plain = (self.kind != Kind::Pool).then_some(count as usize);
        let groups = if self.kind == Kind::Pool { "--groups" } else { "" };
        let line = format!("cluster init {} {groups}", self.topology("sim", &roster));
        roster.into_iter().for_each(|(partition, machines)| self.seat(partition, machines));
        tenants::start(&self.board, self.plain);
        self.order(Orders::Write);
        if !self.fleet.is_old && self.roster.len() > 1 && chance(0.3) {
            self.found_beside_a_lost_volume(&line);
        }
        self.weather.is_calm = self.fleet.is_old;
        self.insist(Job::new(line));
        self.configure();
    }

    /// The command dies half way, and is run again while the volumes of partition 0 are not mounted.
    fn found_beside_a_lost_volume(&mut self, line: &str) {
        let (running, nodes) = (self.launch_on(DESK, line), self.members().len() as u32);
        running.process.pause_before(Step::Connect, nodes + fastrand::u32(..3 * nodes));
        if self.watch(&running).is_some() {
            return;
        }
        running.process.kill();
        self.audit_witnesses();
        let machines = self.roster[&0].clone();

        self.order(Orders::Rest);
        machines.iter().for_each(|it| self.fleet.swap_volume(*it));
        if !self.command(&format!("{line} --timeout 10s")).is_ok {
            machines.iter().for_each(|it| self.fleet.swap_volume(*it));
        }
        self.order(Orders::Write);
    }

    /// Writes a topology, and gives its path.
    pub fn topology(&self, name: &str, roster: &BTreeMap<u32, Vec<Machine>>) -> String {
        let list = |machines: &[Machine]| {
            format!("{:?}", Vec::from_iter(machines.iter().copied().map(addr)))
        };
        let mut text = format!("cluster = '{name}'\nshards = {}\n", self.shards);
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
        if chance(0.3) {
            self.restart_all();
        }
    }

    pub fn restart_all(&mut self) {
        tell!("all nodes restart");
        self.calm();
        self.members().into_iter().for_each(|it| self.fleet.kill(it));
        self.members().into_iter().for_each(|it| self.fleet.start(it));
    }

    pub fn moves(&mut self) {
        for _ in 0..fastrand::u32(1..6) {
            let line = self.some_move();
            if chance(0.5) {
                // A slow network holds each step open for other commands.
                let (slow, lag) = (self.roster[&pick(&self.partitions())].clone(), some_time(0.3));
                slow.iter().for_each(|it| it.delay(lag));
                let running = self.launch_on(DESK, &line);
                let other = pick(&[
                    &format!("{line} --cancel"),
                    "cluster reconcile --timeout 5s --addr ANY",
                    "cluster reconcile --timeout 5s --addr ANY",
                ])
                .to_owned();
                while running.process.wait(lag.mul_f64(10.0 * fastrand::f64())) == State::Running
                    && chance(0.95)
                {
                    self.command(&other);
                }
                self.background.push(running);
                slow.iter().for_each(|it| it.delay(secs(0)));
            } else {
                self.insist(Job::new(line).ending_on(OVERTAKEN));
            }
            self.pass(some_time(8.0));
        }
        if chance(0.3) {
            self.audit_letters();
        }
    }

    pub fn add_partition(&mut self) {
        let machines = self.fleet.add_some(pick(&[1, 3]));
        self.add_partition_on(machines);
    }

    pub fn add_partition_on(&mut self, machines: Vec<Machine>) {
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

    fn empty(&mut self, partition: u32) -> String {
        let line = format!("cluster retire --partition {partition} --addr ANY");
        self.roster[&partition].clone().iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        self.insist(Job::new(&line));
        line
    }

    pub fn retire(&mut self) {
        let partition = pick(&self.partitions());
        if !self.has_short_history || chance(0.2) {
            let line = self.empty(partition) + " --cancel";
            self.pass(some_time(10.0));
            if self.insist(Job::new(line).ending_on(&["dropped", "removed"])).last.is_ok {
                return;
            }
        }
        self.retire_for_good(partition);
    }

    /// An operator's moves come first, and the retirement goes on as soon as they have ended.
    pub fn retire_beside_moves(&mut self) {
        self.settle();
        let group = group_name(0);
        let Some(from) = self.home_of(&group) else { return };
        let to = self.partitions().into_iter().find(|it| *it != from).expect("two");
        self.order(Orders::Rest);
        // No move then ends by itself.
        self.insist(Job::new("cluster auto --move-rate 1B --addr ANY"));
        let retire = format!("cluster retire --partition {from} --addr ALL");

        let running = self.launch_on(DESK, &retire);
        let await_move = |storm: &mut Self| {
            let since = now();
            while storm
                .command(&format!("ranges --partition {to} --addr ALL"))
                .lines
                .iter()
                .all(|it| it["state"] != "incoming")
            {
                demand!(
                    now() - since < secs(30),
                    "the retirement rests, though nothing is in its way"
                );
                storm.pass(secs(2));
            }
        };
        for _ in 0..fastrand::u32(2..7) {
            await_move(self);
            let line = format!("cluster move --group {group} --to {to} --timeout 1s --addr ALL");
            let own = self.launch_on(DESK, &line);
            self.pass(secs(1));
            own.process.kill();
            self.command(&format!("{line} --cancel"));
        }
        running.process.kill();
        await_move(self);
        self.insist(Job::new(format!("{retire} --cancel")));
        self.is_over = true;
    }

    pub fn retire_for_good(&mut self, partition: u32) {
        self.note_moment();
        self.empty(partition);
        let machines = self.roster[&partition].clone();
        self.calm();
        if machines.len() > 1 && chance(0.5) {
            self.pass(some_time(40.0));
            let absent = [pick(&machines)];
            self.power(&absent, false);
            self.pass(secs(50));
            self.power(&absent, true);
        }
        self.seat(partition, Vec::new());
        self.until(|storm| {
            let status = storm.status();
            storm.mend(&status);
            let runs = machines.iter().any(|it| storm.fleet.nodes[it].process.is_some());
            runs.then(|| format!("it never retires: {}", status.0["auto"]))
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
