//! Partitions and clusters that come back from their backups.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use crate::commands::Job;
use crate::fleet::{self, addrs};
use crate::storm::{CATALOGUE, Storm};
use crate::story::{chance, now, pick, secs, some_time};
use crate::tenants::Orders;

impl Storm {
    /// Lets the backups catch up, unless they can do as they are.
    fn ready_backups(&mut self) {
        let has_all =
            self.partitions().iter().all(|it| std::fs::exists(self.place(*it)).is_ok_and(|it| it));
        if !has_all || self.backed_up.is_zero() || !self.may_fork.is_empty() || chance(0.4) {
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
        let partition = pick(&self.partitions());
        let old = self.roster[&partition].clone();
        self.power(&old, false);
        self.pass(some_time(10.0));
        let new = self.fleet.add_some(pick(&[1, 3]));
        let (founder, place) = (pick(&new), self.place(partition));
        let restored = self
            .command_on(founder, &format!("restore --from {place} --dir {}", fleet::dir(founder)));
        demand!(restored.is_ok, "the backups do not restore: {}", restored.errors);

        let (nodes, off) = (self.fleet.placed(&new), addrs(&old));
        let line =
            format!("cluster add-partition {nodes} --recreate {partition} --off {off} --addr ANY");
        let done = self.insist(Job { fresh: &new, ..Job::new(line).losing() });
        self.seat(partition, new);
        let seq = restored.lines[0]["seq"].as_u64().expect("a seq");
        self.note_losses([(partition, seq)].into(), self.backed_up, &done.accepted);
        if chance(0.5) {
            self.haunt(&old);
        }
    }

    pub fn restore(&mut self) {
        self.ready_backups();
        let at = (!self.weather.has_wild_clocks && chance(0.4)).then(|| (now(), SystemTime::now()));
        if at.is_some() {
            self.pass(secs(3));
            self.await_backups();
            self.stir();
        }
        let old = self.members();
        self.may_lack_lists = true;
        self.power(&old, false);
        let roster =
            BTreeMap::from_iter(self.roster.keys().copied().collect::<Vec<_>>().into_iter().map(
                |it| (it, self.fleet.add_some(if it == CATALOGUE { 3 } else { pick(&[1, 3]) })),
            ));
        let mut line = format!(
            "cluster restore {} --from {} --take-over",
            self.topology(&roster),
            fleet::path("backups")
        );
        line.extend(at.map(|it| {
            format!(" --in-flight keep --at {}", humantime::format_rfc3339_millis(it.1))
        }));
        roster.into_iter().for_each(|(partition, machines)| self.seat(partition, machines));

        let plan = self.insist(Job::new(format!("{line} --dry-run")).losing());
        let seq =
            |it: &serde_json::Value| Some((it["partition"].as_u64()? as u32, it["seq"].as_u64()?));
        let seqs = BTreeMap::from_iter(plan.last.lines.iter().filter_map(seq));
        // Only its operator can tell a rerun of one that has ended from a new restore.
        let done = self.insist(Job::new(line).losing().ending_on(&["or has ended"]));
        // It may be early by a second.
        let since = at.map_or(self.backed_up, |it| it.0.saturating_sub(secs(2)));
        self.note_losses(seqs, since, &done.accepted);
        self.configure();
        // Nothing tells the old cluster of the new one, so it serves. But its backups must end.
        if chance(0.3) {
            self.settle();
            self.order(Orders::Rest);
            self.power(&old, true);
            self.pass(secs(25));
            self.power(&old, false);
        }
    }

    /// Notes that partitions have gone back to those `seq`s, after commands that told of `others` losses.
    fn note_losses(&mut self, seqs: BTreeMap<u32, u64>, since: Duration, others: &[String]) {
        seqs.into_iter()
            .for_each(|(partition, seq)| self.give_up(Some(partition), seq, since, false));
        if !others.is_empty() {
            self.reconcile();
            self.give_up(None, 0, Duration::ZERO, true);
        }
        self.backed_up = self.backed_up.min(since);
    }
}
