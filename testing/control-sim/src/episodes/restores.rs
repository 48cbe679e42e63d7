//! Partitions and clusters that come back from their backups.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde_json::Value;
use shardroot_world::stage::Machine;

use crate::commands::Job;
use crate::fleet::{self, BACKUP_PERIOD, DESK, addr, addrs};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{chance, now, pick, secs, some_time};
use crate::tenants::{self, Orders, group_name};

/// A time to go back to.
#[derive(Clone)]
pub struct Moment {
    at: Duration,
    time: SystemTime,
    partitions: Vec<u32>,
}

impl Moment {
    pub fn flags(&self) -> String {
        format!("--in-flight keep --at {}", humantime::format_rfc3339_millis(self.time))
    }
}

impl Storm {
    /// Notes the present, unless the clocks do not agree on it.
    pub fn note_moment(&mut self) -> Option<Moment> {
        let moment = Moment { at: now(), time: SystemTime::now(), partitions: self.partitions() };
        let moment = Some(moment).filter(|_| !self.weather.has_wild_clocks && !self.fleet.is_old);
        self.moments.extend(moment.clone());
        moment
    }

    /// Lets the backups catch up, unless they can do as they are.
    fn ready_backups(&mut self) {
        let has_all = self.partitions().iter().all(|it| self.backed_up_partitions.contains(it));
        if !has_all || !self.may_fork.is_empty() || chance(0.3) {
            self.await_backups();
            self.stir();
        }
        if chance(0.4) {
            self.aside();
        }
        self.pass(some_time(20.0));
    }

    pub fn recreate(&mut self) {
        self.ready_backups();
        self.recreate_one(pick(&self.partitions()), chance(0.2));
    }

    /// New machines for a partition, one of which has restored its newest backup, or any. With that `seq`.
    fn seed(&mut self, partition: u32, is_any: bool) -> (Vec<Machine>, u64) {
        let (new, place) = (self.fleet.add_some(pick(&[1, 3])), self.place(partition));
        let (founder, mut line) = (pick(&new), format!("restore --from {place}"));
        if is_any {
            let mut all = self.command(&format!("backup list --from {place}")).lines;
            all.retain(|it| it["state"] == "complete");
            line += &format!(" --backup {}", pick(&all)["backup"]);
        }
        let restored = self.command_on(founder, &format!("{line} --dir {}", fleet::dir(founder)));
        demand!(restored.is_ok, "the backups do not restore: {}", restored.errors);
        (new, restored.lines[0]["seq"].as_u64().expect("a seq"))
    }

    /// Gives the explanations of the losses that it has accepted.
    fn create_again(&mut self, partition: u32, new: &[Machine], off: &[Machine]) -> Vec<String> {
        self.has_recovered = true;
        let (nodes, off) = (self.fleet.placed(new), addrs(off));
        let line =
            format!("cluster add-partition {nodes} --recreate {partition} --off {off} --addr ANY");
        let done = self.insist(Job { fresh: new, ..Job::new(line).losing() });
        self.seat(partition, new.to_vec());
        done.accepted
    }

    pub fn recreate_one(&mut self, partition: u32, from_any_backup: bool) {
        let old = self.roster[&partition].clone();
        self.power(&old, false);
        self.pass(some_time(10.0));
        let (new, seq) = self.seed(partition, from_any_backup);
        // The letters that it has lost cannot come again while only the catalogue reaches both sides.
        let is_apart = self.kind == Kind::Pool && chance(0.5);
        if is_apart {
            self.order(Orders::Rest);
            let others = self.roster.range(..CATALOGUE).flat_map(|it| it.1.clone());
            let others = others.filter(|it| !old.contains(it)).collect();
            self.split(others, new.clone());
        }
        let accepted = self.create_again(partition, &new, &old);
        self.note_losses(&[partition], [(partition, seq)].into(), self.backed_up, &accepted);
        if from_any_backup {
            self.give_up(partition, 0, Duration::ZERO, true);
            self.moments.clear();
        }
        if is_apart {
            self.calm();
            self.command("cluster reconcile --timeout 10s --addr ALL");
            self.audit_letters();
            self.split(Vec::new(), Vec::new());
        }
        if chance(0.4) {
            self.haunt(&old);
        }
    }

    /// A partition is recreated twice, by commands that know nothing of each other.
    pub fn recreate_twice(&mut self) {
        self.await_backups();
        let partition = self
            .partitions()
            .into_iter()
            .find(|it| self.roster[&(1 - it)].len() == 3)
            .expect("it fits");
        let (old, others) =
            (self.roster[&partition].clone(), self.roster[&(1 - partition)].clone());
        let (sleeper, informed) = others.split_at(1);
        self.power(&[&old, sleeper].concat(), false);
        let [(first, _), (second, _)] = [(); 2].map(|()| self.seed(partition, false));
        self.create_again(partition, &first, &old);
        self.pass(some_time(10.0));

        let absent = [&first, informed].concat();
        self.power(&absent, false);
        self.power(sleeper, true);
        let skew = pick(&[-3600, -3600, 3600]) * 1_000_000;
        DESK.set_clock(skew, 0);
        self.create_again(partition, &second, &old);
        DESK.set_clock(-skew, 0);
        self.give_up(partition, 0, Duration::ZERO, true);
        self.pass(secs(5) + some_time(10.0));

        self.order(Orders::Rest);
        second.iter().for_each(|it| self.fleet.node(*it).may_exit = true);
        self.power(&absent, true);
        self.pass(secs(40));
        self.order(Orders::Write);
        self.pass(secs(10));
        self.judge();
        let runs =
            |machines: &[Machine]| machines.iter().all(|it| self.fleet.nodes[it].process.is_some());
        let kept = if runs(&first) { first } else { second };
        self.seat(partition, kept.clone());
        self.force_recover(partition, &format!("--keep {}", addr(kept[0])), kept[0]);
        self.give_up(partition, 0, Duration::ZERO, true);
        self.may_fork.push(partition);
        self.moments.clear();
    }

    pub fn restore(&mut self) {
        self.ready_backups();
        self.note_moment();
        let partitions = self.partitions();
        let moment =
            fastrand::choice(self.moments.clone()).filter(|it| it.partitions == partitions);
        self.restore_to(moment.filter(|_| chance(0.5)));
    }

    /// Moves are undone by a restore. Then the restore is repeated, or the undone history comes back in part.
    pub fn undo(&mut self) {
        self.settle();
        let moment = self.note_moment();
        self.pass(secs(3));
        self.moves();
        self.restore_to(moment.clone());
        self.settle();
        if chance(0.5) {
            self.restore_to(moment);
        } else {
            self.await_backups();
            self.recreate_one(pick(&self.partitions()), true);
            self.settle();
            self.restart_all();
        }
    }

    pub fn restore_to(&mut self, moment: Option<Moment>) {
        if moment.is_some() {
            self.pass(secs(3));
            self.await_backups();
            self.stir();
        }
        (self.has_recovered, self.may_lack_lists) = (true, true);
        let mut old = self.members();
        for machines in self.roster.clone().into_values() {
            self.power(&machines, false);
            self.pass(some_time(3.0));
        }
        let mut roster = self.roster.clone();
        for (&partition, machines) in &mut roster {
            if chance(0.35) {
                old.retain(|it| !machines.contains(it));
                machines.iter().for_each(|it| self.fleet.wipe(*it));
                self.power(machines, true);
            } else {
                *machines =
                    self.fleet.add_some(if partition == CATALOGUE { 3 } else { pick(&[1, 3]) });
            }
        }
        let (topology, from) = (self.topology("sim", &roster), fleet::path("backups"));
        let at = moment.as_ref().map(Moment::flags).unwrap_or_default();
        let line = format!("cluster restore {topology} --from {from} --take-over {at}");
        roster.into_iter().for_each(|(partition, machines)| self.seat(partition, machines));

        let plan = self.insist(Job::new(format!("{line} --dry-run")).losing());
        let seq = |it: &Value| Some((it["partition"].as_u64()? as u32, it["seq"].as_u64()?));
        let mut seqs = BTreeMap::from_iter(plan.last.lines.iter().filter_map(seq));
        // Only its operator can tell a rerun of one that has ended from a new restore.
        let done = self.insist(Job::new(line).losing().ending_on(&["or has ended"]));
        // It may be early by a second.
        let since = moment.as_ref().map_or(self.backed_up, |it| it.at.saturating_sub(secs(2)));
        if moment.is_some() && self.ledger.losses.iter().any(|it| it.until > since) {
            // It has gone back to an earlier epoch, whose `seq`s say nothing of later ones.
            std::mem::take(&mut seqs).into_keys().for_each(|it| self.give_up(it, 0, since, true));
        }
        self.note_losses(&self.partitions(), seqs, since, &done.accepted);
        self.configure();
        // Nothing need tell the old machines of the new, so they may serve. But they must change nothing here.
        if chance(0.4) {
            self.settle();
            self.order(Orders::Rest);
            self.power(&old, true);
            self.pass(secs(25));
            self.power(&old, false);
        }
    }

    /// Notes that `partitions` have gone back to those `seq`s, after commands that told of `others` losses.
    fn note_losses(
        &mut self,
        partitions: &[u32],
        seqs: BTreeMap<u32, u64>,
        since: Duration,
        others: &[String],
    ) {
        seqs.into_iter().for_each(|(partition, seq)| self.give_up(partition, seq, since, false));
        if !others.is_empty() {
            self.reconcile();
            partitions.iter().for_each(|it| self.give_up_dealings(*it));
        }
        self.backed_up = self.backed_up.min(since);
    }

    /// A copy of the pool runs beside it, under another name. Its backups never pass for the pool's.
    pub fn drill(&mut self) {
        self.await_backups();
        let (from, own) =
            (fleet::path("backups"), fleet::path(format!("drill-{}", self.fleet.nodes.len())));
        std::fs::create_dir(&own).expect("a new folder");
        let flags =
            self.fleet.flags.replace("--cluster sim", "--cluster drill").replace(&from, &own);
        let usual = std::mem::replace(&mut self.fleet.flags, flags);
        let mut roster = self.roster.clone();
        roster
            .iter_mut()
            .for_each(|(at, it)| *it = self.fleet.add_some(if *at == CATALOGUE { 3 } else { 1 }));
        self.fleet.flags = usual;
        let line = format!("cluster restore {} --from {from}", self.topology("drill", &roster));
        self.insist(Job::new(line).losing().ending_on(&["or has ended"]));
        self.pass(2 * BACKUP_PERIOD);
        self.power(&Vec::from_iter(roster.into_values().flatten()), false);

        self.await_backups();
        self.order(Orders::Rest);
        let from = self.copy_backups();
        let dump_all = |storm: &mut Self| {
            let flags = format!("--from {from} --without-letters");
            Vec::from_iter((0..tenants::COUNT).map(|it| storm.dump(&group_name(it), &flags).ok()))
        };
        let (before, stray) = (dump_all(self), pick(&self.partitions()));
        // A destination with no other place would simply be the copy's.
        let is_swapped = self.partitions().len() > 1 && chance(0.5);
        let to = format!("{from}/partition-{}", if is_swapped { stray } else { 7 });
        fleet::copy(format!("{own}/partition-{stray}").as_ref(), to.as_ref());
        let is_sound =
            dump_all(self).iter().zip(&before).all(|(now, before)| now.is_none() || now == before);
        demand!(is_sound, "a dump gives a group from another cluster's backups");
    }
}
