//! Forced recoveries, and the return of the nodes that they went on without.

use std::time::Duration;

use shardroot_world::stage::Machine;

use crate::care::kept_seq;
use crate::commands::Job;
use crate::fleet::{CLIENTS, DESK, addrs};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, now, pick, secs, some_time};
use crate::tenants::Orders;

impl Storm {
    /// A survivor of `partition`, and the other two.
    fn draw_survivor(&mut self, partition: u32) -> (Machine, Vec<Machine>) {
        let mut lost = self.roster[&partition].clone();
        // A leader that is cut off may have written what no other has.
        let leader = self.status().leader(partition).filter(|_| chance(0.6));
        let survivor = leader.filter(|it| lost.contains(it)).unwrap_or(pick(&lost));
        lost.retain(|it| *it != survivor);
        if chance(0.7) {
            self.board.lock().rush_until = now() + secs(18);
            self.pass(secs(2));
            tell!("node {} falls behind", survivor.0);
            self.split(vec![survivor, pick(&CLIENTS)], lost.clone());
            self.pass(pick(&[secs(0), secs(7), secs(7)]));
            self.split(vec![survivor], lost.clone());
            self.pass(secs(fastrand::u64(..10)));
        }
        lost.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        (survivor, lost)
    }

    pub fn split(&mut self, one: Vec<Machine>, other: Vec<Machine>) {
        self.weather.split = [one, other];
        self.weather.recut(&self.fleet);
    }

    /// Forces a recovery, and notes its loss.
    fn recover(&mut self, (partition, survivor): (u32, Machine), off: &[Machine], revives: bool) {
        let off = if off.is_empty() { String::new() } else { format!("--off {}", addrs(off)) };
        let is_one_copy = chance(0.3);
        let flags = format!("{off} {}", if is_one_copy { "--one-copy" } else { "" });
        let told = self.force_recover(partition, &flags, survivor);
        if !told.is_empty() && partition != CATALOGUE {
            // Another history's `seq`s say nothing of this one's.
            let seq = if revives { 0 } else { kept_seq(&told).expect("it has told") };
            self.give_up(partition, seq, Duration::ZERO, revives);
            if !is_one_copy && !revives && chance(0.5) {
                self.stay_on_one_copy(partition, survivor, &off);
            }
        }
    }

    /// A sole survivor takes no commit, until the operator says that it may.
    fn stay_on_one_copy(&mut self, partition: u32, survivor: Machine, off: &str) {
        let since = now();
        self.pass(secs(2) + some_time(10.0));
        self.audit_silence(partition, since);
        self.calm();
        self.until(|storm| {
            storm.confirm_where_asked();
            storm.status().leader(partition).is_none().then(|| "its survivor does not lead".into())
        });
        self.force_recover(partition, &format!("{off} --one-copy --accept-data-loss"), survivor);
        self.until(|storm| {
            storm
                .status()
                .problems()
                .find(|it| it.1.contains("has left one copy"))
                .map(|it| it.1.into())
        });
    }

    /// Gives a partition copies in place of those that are `lost`.
    fn refill(&mut self, partition: u32, lost: &[Machine]) {
        for &machine in lost {
            if chance(0.7) {
                self.replace(partition, machine, true);
            } else {
                self.fleet.wipe(machine);
                self.power(&[machine], true);
            }
            self.pass(some_time(5.0));
        }
    }

    pub fn lose_two(&mut self) {
        // The catalogue comes last, so the lesser of two draws spares it more often.
        let partition = pick(&self.with_copies(3)).min(pick(&self.with_copies(3)));
        let (survivor, lost) = self.draw_survivor(partition);
        self.may_lack_lists |= partition == CATALOGUE;
        let has_lease = self.kind != Kind::Bare && partition != CATALOGUE;
        if has_lease && chance(0.25) {
            tell!("{} are cut off, with half of the clients", addrs(&lost));
            let others = self.members().into_iter().filter(|it| !lost.contains(it));
            self.split(lost.clone(), others.chain([DESK, CLIENTS[0]]).collect());
            self.pass(some_time(10.0));
            self.recover((partition, survivor), &[], false);
            self.pass(some_time(10.0));
            self.power(&lost, false);
            self.split(Vec::new(), Vec::new());
        } else {
            self.power(&lost, false);
            self.split(Vec::new(), Vec::new());
            self.pass(some_time(10.0));
            self.recover((partition, survivor), &lost, false);
        }
        self.refill(partition, &lost);
        if partition == CATALOGUE {
            self.configure();
        }
        if chance(0.7) {
            self.haunt(&lost);
        }
    }

    /// Turns on again machines that the operator has said were off. Until they have heard that their
    /// partition has gone on, they may serve, so no client asks meanwhile.
    pub fn haunt(&mut self, ghosts: &[Machine]) {
        self.settle();
        self.order(Orders::Rest);
        self.power(ghosts, true);
        self.has_ghosts = true;
        self.pass(secs(30));
        let partition = *self.roster.keys().next().expect("it has one");
        self.seat(partition, self.roster[&partition].clone());
        self.order(Orders::Write);
    }

    pub fn two_histories(&mut self) {
        let trios = Vec::from_iter(self.with_copies(3).into_iter().filter(|it| *it != CATALOGUE));
        let (partition, all) = (pick(&trios), self.roster.clone());
        let (first, others) = self.draw_survivor(partition);
        self.power(&others, false);
        self.split(Vec::new(), Vec::new());
        self.recover((partition, first), &others, false);
        if chance(0.4) {
            self.replace(partition, others[0], true);
        }
        self.pass(some_time(25.0));

        let mut ghosts = self.roster[&partition].clone();
        ghosts.retain(|it| !others.contains(it));
        self.power(&ghosts, false);
        self.seat(partition, all[&partition].clone());
        ghosts.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        let second = &others[..fastrand::usize(1..3)];
        self.power(second, true);
        self.pass(secs(3) + some_time(20.0));
        let off = [&ghosts, &others[second.len()..]].concat();
        self.recover((partition, second[0]), &off, true);
        self.give_up(partition, 0, Duration::ZERO, true);
        self.give_up_dealings(partition);
        self.may_fork.push(partition);
        self.moments.clear();
        self.refill(partition, &[&[first], &others[second.len()..]].concat());
        self.reconcile();

        self.haunt(&ghosts);
        if self.status().leader(partition).is_none() {
            self.force_recover(
                partition,
                &format!("--addr {}", addrs(&[second, &ghosts].concat())),
                second[0],
            );
        }
    }

    pub fn lose_catalogue(&mut self) {
        let old = self.roster[&CATALOGUE].clone();
        self.may_lack_lists = true;
        self.power(&old, false);
        self.pass(some_time(20.0));
        let new = self.fleet.add_some(3);
        let (nodes, off) = (self.fleet.placed(&new), addrs(&old));
        let line = format!("cluster add-catalogue {nodes} --recreate --off {off} --addr ANY");
        self.insist(Job { fresh: &new, ..Job::new(line) });
        self.seat(CATALOGUE, new);
        self.configure();
        if chance(0.5) {
            self.haunt(&old);
        }
    }

    /// Starts empty whatever positions have no copy left. Only for a loss that may reach that far.
    pub fn reconcile(&mut self) {
        if self.kind == Kind::Pool {
            self.insist(Job::new("cluster reconcile --addr ANY").losing());
        }
    }
}
