//! Changes of a partition's machines, which lose nothing.

use shardroot_world::stage::Machine;

use crate::commands::Job;
use crate::fleet::addr;
use crate::storm::{CATALOGUE, Storm};
use crate::story::{chance, pick, some_time};

impl Storm {
    /// Unless `old` is lost, the operator can start it again.
    pub fn replace(&mut self, partition: u32, old: Machine, is_lost: bool) {
        self.replace_in(self.fleet.nodes[&old].zone, partition, old, is_lost);
    }

    /// The same, with a machine in `zone`.
    pub fn replace_in(&mut self, zone: &'static str, partition: u32, old: Machine, is_lost: bool) {
        let new = self.fleet.add(zone);
        self.fleet.node(old).may_exit = true;
        let mut line =
            format!("cluster replace {} {} --timeout 20s --addr ANY", addr(old), addr(new));
        line.extend((zone != self.fleet.nodes[&old].zone).then(|| format!(" --zone {zone}")));
        self.insist(Job {
            fresh: &[new],
            absent: Some(old).filter(|_| !is_lost),
            ..Job::new(line)
        });
        self.swap(partition, old, new);
    }

    fn swap(&mut self, partition: u32, old: Machine, new: Machine) {
        let machines = self.roster[&partition].iter().map(|&it| if it == old { new } else { it });
        self.seat(partition, machines.collect());
    }

    pub fn replace_any(&mut self) {
        let partition = pick(&self.with_copies(3));
        for _ in 0..fastrand::u32(1..4) {
            let old = pick(&self.roster[&partition]);
            if chance(0.6) {
                self.power(&[old], false);
            }
            self.replace(partition, old, false);
            self.pass(some_time(5.0));
            // One that was replaced must do no harm, whatever its disk says.
            if let Some(snapshot) =
                self.fleet.node(old).snapshots.first().cloned().filter(|_| chance(0.3))
            {
                self.fleet.put_back(old, &snapshot);
            }
            self.power(&[old], chance(0.5));
        }
    }

    pub fn spare(&mut self) {
        let partition = pick(&self.with_copies(3));
        let old = pick(&self.roster[&partition]);
        let spare = self.fleet.add(self.fleet.nodes[&old].zone);
        // In bad weather it could take another's place.
        self.calm();
        self.await_health();
        self.insist(Job::new(format!(
            "cluster spare add {} --addr ANY",
            self.fleet.placed(&[spare])
        )));
        self.insist(Job::new("cluster auto --replace-after 20s --addr ANY"));
        self.power(&[old], false);
        self.swap(partition, old, spare);
        self.await_health();
        self.insist(Job::new("cluster auto --replace-after 10m --addr ANY"));
        self.power(&[old], chance(0.5));
    }

    pub fn upgrade(&mut self) {
        self.fleet.is_old = false;
        let mut rest = Vec::from_iter(self.roster.range(..CATALOGUE).flat_map(|it| it.1.clone()));
        fastrand::shuffle(&mut rest);
        for machine in [self.roster.get(&CATALOGUE).cloned().unwrap_or_default(), rest].concat() {
            tell!("node {} is upgraded", machine.0);
            self.fleet.stop(machine);
            self.fleet.node(machine).is_old = false;
            self.fleet.node(machine).snapshots.clear();
            self.fleet.start(machine);
            if chance(0.3) {
                self.aside();
            }
            self.pass(some_time(6.0));
        }
        self.calm();
        self.await_health();
        self.until(|storm| {
            let status = storm.status();
            let mut nodes = storm.roster.keys().flat_map(|it| status.nodes(*it));
            nodes.find(|it| it["level"] != 6).map(|it| format!("the level does not rise: {it}"))
        });
    }
}
