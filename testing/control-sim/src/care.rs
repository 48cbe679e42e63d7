//! Brings a cluster back to health by the manual's steps, and fails if it needs any that it should not.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;
use shardroot_world::ROOT;
use shardroot_world::stage::Machine;

use crate::commands::{Job, name, word_after};
use crate::fleet::{self, BACKUP_PERIOD, machine_at};
use crate::storm::{CATALOGUE, Kind, Storm};
use crate::story::{now, secs};
use crate::tenants::{self, Orders, group_name};

/// How long a cluster may take over anything, once no fault is left.
const PATIENCE: Duration = Duration::from_secs(150);

/// What `cluster status` says.
pub struct Status(pub Value);

pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

/// The `seq` that a recovery said it would go on from, if it told of any loss.
pub fn kept_seq(told: &[String]) -> Option<u64> {
    let seq = |why: &String| {
        let word = word_after(why, ", at seq ").or(word_after(why, "is at seq "));
        word.and_then(|it| it.parse().ok())
            .unwrap_or_else(|| fail!("a loss is told with no seq: {why}"))
    };
    told.iter().map(seq).min()
}

impl Status {
    pub fn problems(&self) -> impl Iterator<Item = (u32, &str)> {
        let partition = |it: &Value| it["partition"].as_u64().map_or(CATALOGUE, |it| it as u32);
        list(&self.0["problems"]).iter().map(move |it| (partition(it), text(&it["message"])))
    }

    pub fn nodes(&self, partition: u32) -> &[Value] {
        let own = list(&self.0["partitions"]).iter().find(|it| it["partition"] == partition);
        list(own.map_or(
            if partition == CATALOGUE { &self.0["catalogue"] } else { &Value::Null },
            |it| &it["nodes"],
        ))
    }

    pub fn machines(&self, partition: u32) -> Vec<Machine> {
        self.nodes(partition).iter().filter_map(|it| machine_at(text(&it["addr"]))).collect()
    }

    pub fn leader(&self, partition: u32) -> Option<Machine> {
        let leader = self.nodes(partition).iter().find(|it| it["role"] == "leader")?;
        machine_at(text(&leader["addr"]))
    }
}

impl Storm {
    pub fn status(&mut self) -> Status {
        Status(self.command("cluster status --addr ALL").lines.pop().unwrap_or_default())
    }

    /// Waits until `lacking` gives no reason, and fails with the last if that takes too long.
    pub fn until(&mut self, mut lacking: impl FnMut(&mut Self) -> Option<String>) {
        let began = now();
        while let Some(why) = lacking(self) {
            demand!(now() - began < PATIENCE, "{why}");
            self.pass(Duration::from_millis(500).max((now() - began) / 4));
        }
    }

    /// Ends the weather, and waits until the cluster is healthy and all tenants are served.
    pub fn settle(&mut self) {
        self.calm();
        self.order(Orders::Write);
        self.await_health();
        for running in std::mem::take(&mut self.background) {
            self.await_end(&running);
        }
        self.await_tenants();
        self.judge();
        self.may_lack_lists = false;
    }

    pub fn await_health(&mut self) {
        self.until(|storm| {
            let status = storm.status();
            let is_wrong = |(partition, machines): &(&u32, &Vec<Machine>)| {
                BTreeSet::from_iter(status.machines(**partition))
                    != machines.iter().copied().collect()
            };
            let is_unlisted = status.problems().any(|it| it.1.contains("can gain a vote"));
            if status.0["healthy"] != true || is_unlisted {
                storm.mend(&status);
                return Some(format!("the cluster stays unhealthy: {}", status.0["problems"]));
            }
            let (partition, _) = storm.roster.iter().find(is_wrong)?;
            Some(format!("partition {} is on {:?}", name(*partition), status.machines(*partition)))
        });
    }

    pub fn await_tenants(&mut self) {
        let since = now();
        self.until(|storm| {
            let board = storm.board.lock();
            let has_saved =
                |it: usize| board.orders != Orders::Write || board.last_saved[it] >= since;
            let late =
                (0..tenants::COUNT).find(|&it| board.last_read[it] < since || !has_saved(it))?;
            Some(format!("tenant {late} is not served: {}", board.last_errors[late]))
        });
    }

    pub fn confirm_where_asked(&mut self) {
        let status = self.status();
        self.confirm(&status);
    }

    /// Only a partition that has no catalogue to ask may need that.
    fn confirm(&mut self, status: &Status) {
        let is_unlisted =
            |partition| partition == CATALOGUE || self.kind == Kind::Bare || self.may_lack_lists;
        let asking = status.problems().filter(|it| is_unlisted(it.0));
        let asking = asking.filter_map(|it| word_after(it.1, "cluster confirm ")).next();
        if let Some(node) = asking {
            self.command(&format!("cluster confirm {node} --timeout 10s --addr ALL"));
        }
        self.vouch_for_the_replaced(status);
    }

    /// The catalogue keeps a replaced node until an earlier one is known never to return with its log.
    fn vouch_for_the_replaced(&mut self, status: &Status) {
        let asking = status.problems().find(|it| it.1.contains("stays a member while"));
        let Some(line) = asking.and_then(|it| it.1.split('`').nth(1)) else { return };
        let off = word_after(line, "--off ").expect("it names them");
        for machine in off.split(',').filter_map(machine_at) {
            demand!(!self.members().contains(&machine), "a member is to stay off: {line}");
            self.fleet.wipe(machine);
        }
        self.command(&format!("{line} --timeout 10s --addr ALL"));
    }

    pub fn mend(&mut self, status: &Status) {
        self.confirm(status);
        for (partition, problem) in status.problems() {
            let node = problem.split(' ').next().and_then(machine_at);
            let has_left_over = problem.contains("saved commits") && problem.contains("empty");
            if let Some(node) = node.filter(|_| has_left_over && status.leader(partition).is_some())
            {
                demand!(self.fleet.node(node).may_exit, "a sound node is to be emptied: {problem}");
                self.fleet.wipe(node);
            }
        }
    }

    /// The backups of one partition.
    pub fn place(&self, partition: u32) -> String {
        fleet::path(format!("backups/partition-{partition}"))
    }

    /// Waits until a restore of each tenant's keys gives all that is saved now.
    pub fn await_backups(&mut self) {
        self.calm();
        self.order(Orders::Read);
        let began = now();
        self.await_tenants();
        self.judge();
        self.pass(BACKUP_PERIOD);
        let mut tenants = Vec::from_iter(0..tenants::COUNT);
        self.until(|storm| {
            storm.settle_forks();
            while let Some(&tenant) = tenants.last() {
                let own = |keys: BTreeSet<String>| {
                    Vec::from_iter(keys.into_iter().filter(|it| it.starts_with("own/")))
                };
                let live = own(storm.ledger.keys(tenant));
                match storm.backed_up_keys(tenant).map(own) {
                    Ok(keys) if keys == live => _ = tenants.pop(),
                    Ok(keys) => {
                        let odd = keys
                            .iter()
                            .chain(&live)
                            .find(|it| !keys.contains(it) || !live.contains(it));
                        return Some(format!("tenant {tenant}'s backup differs in {odd:?}"));
                    }
                    Err(why) => return Some(format!("tenant {tenant} has no backup: {why}")),
                }
            }
            let status = storm.status();
            let trouble = status.problems().find(|it| it.1.contains("backups"));
            trouble.map(|it| it.1.to_owned())
        });
        (self.backed_up, self.backed_up_partitions) = (began, self.partitions());
        self.order(Orders::Write);
    }

    fn settle_forks(&mut self) {
        for partition in self.may_fork.clone() {
            let status = self.status();
            let has_forked =
                status.problems().any(|it| it.0 == partition && it.1.contains("--take-over"));
            if let Some(leader) = status.leader(partition).filter(|_| has_forked) {
                let (dir, place) = (fleet::dir(leader), self.place(partition));
                self.command_on(
                    leader,
                    &format!("backup --dir {dir} --to {place} --durable --take-over"),
                );
            }
        }
    }

    fn backed_up_keys(&mut self, tenant: usize) -> Result<BTreeSet<String>, String> {
        let dumped = match self.plain {
            None => {
                let (from, group) = (fleet::path("backups"), group_name(tenant));
                self.command(&format!("dump --from {from} --group {group} --without-letters"))
            }
            Some(count) => {
                let (place, dir) = (self.place((tenant % count) as u32), format!("{ROOT}/look"));
                std::fs::remove_dir_all(&dir).ok();
                Some(self.command(&format!("restore --from {place} --dir {dir}")))
                    .filter(|restored| !restored.is_ok)
                    .unwrap_or_else(|| self.command(&format!("dump --dir {dir} --shard {tenant}")))
            }
        };
        dumped.keys()
    }

    /// The last checks: all letters arrive, and the backups have everything.
    pub fn finish(&mut self) {
        self.order(Orders::Read);
        self.until(|storm| {
            storm.await_tenants();
            storm.judge();
            let keys = Vec::from_iter((0..tenants::COUNT).map(|it| storm.ledger.keys(it)));
            storm.ledger.letter_missing_from(&keys, &keys)
        });
        self.ledger.check_undone_letters().unwrap_or_else(|why| fail!("{why}"));
        self.await_backups();
        self.order(Orders::Rest);
        self.audit_lost_backups();
    }

    /// Has a partition go on without its nodes that are off. Gives the losses that it told of.
    pub fn force_recover(&mut self, partition: u32, flags: &str, keep: Machine) -> Vec<String> {
        let line = format!(
            "cluster force-recover --partition {} {flags} --timeout 20s --addr ANY",
            name(partition)
        );
        self.has_recovered = true;
        let keep = self.has_ghosts.then_some(keep);
        self.insist(Job { keep, ..Job::new(line).losing().ending_on(&["needs no recovery"]) })
            .accepted
    }

    /// Gives the settings that a new catalogue lacks.
    pub fn configure(&mut self) {
        if self.kind != Kind::Bare {
            self.insist(Job::new(format!(
                "cluster auto --linger {}s --addr ANY",
                fastrand::u32(1..20)
            )));
        }
    }

    pub fn rest_a_little(&mut self) {
        self.order(Orders::Rest);
        self.pass(secs(3));
    }
}
