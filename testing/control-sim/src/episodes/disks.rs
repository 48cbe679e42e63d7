//! Disks that are lost, or go back.

use std::time::Duration;

use crate::care::kept_seq;
use crate::storm::Storm;
use crate::story::{chance, pick, secs, some_time};
use crate::tenants::Orders;

impl Storm {
    pub fn lose_disk(&mut self) {
        let machine = pick(&self.roster[&pick(&self.with_copies(3))]);
        self.pass(some_time(10.0));
        match fastrand::choice(self.fleet.node(machine).snapshots.clone()).filter(|_| chance(0.6)) {
            Some(snapshot) => {
                tell!("node {} goes back to an old disk", machine.0);
                self.fleet.put_back(machine, &snapshot);
                self.fleet.start(machine);
            }
            None => self.fleet.wipe(machine),
        }
        self.pass(some_time(10.0));
    }

    pub fn old_disks(&mut self) {
        let partition = pick(&self.partitions());
        let machines = self.roster[&partition].clone();
        self.pass(secs(3) + some_time(15.0));
        // The catalogue vouches only for what it has had time to note.
        self.settle();
        self.rest_a_little();
        self.has_recovered = true;
        self.moments.clear();
        let newer = Vec::from_iter(machines.iter().map(|it| self.fleet.snapshot(*it)));
        tell!("partition {partition} goes back to old disks");
        for &machine in &machines {
            let old = self.fleet.node(machine).snapshots.last().cloned().expect("it was a member");
            self.fleet.put_back(machine, &old);
        }
        machines.iter().for_each(|it| self.fleet.start(*it));
        self.order(Orders::Write);
        self.pass(secs(3) + some_time(20.0));
        if self.status().leader(partition).is_some() {
            // Nothing was saved in between, or the ledger will say so.
        } else if chance(0.4) {
            tell!("its newer disks come back");
            machines.iter().zip(newer).for_each(|(it, disk)| self.fleet.put_back(*it, &disk));
            machines.iter().for_each(|it| self.fleet.start(*it));
        } else {
            self.judge();
            machines.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
            if let Some(seq) = kept_seq(&self.force_recover(partition, "", machines[0])) {
                self.reconcile();
                self.give_up(partition, seq, Duration::ZERO, false);
                // Other partitions have let go of what those disks lack.
                self.give_up_dealings(partition);
                self.may_fork.push(partition);
            }
        }
    }
}
