//! Checks that an operator can make from outside, beside those of the ledger.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use serde_json::Value;
use shardroot_client::{Client, Commit, Config, Group, Outcome, Position, Positions};
use shardroot_world::ROOT;

use crate::care::{list, text};
use crate::fleet::{self, addr};
use crate::storm::{Kind, Storm};
use crate::story::{chance, secs};
use crate::tenants::{self, Orders, group_name};

pub fn position(group: &str) -> Position {
    Position::of(group.as_bytes())
}

impl Storm {
    /// Sends commits of the operator's own, all at once.
    pub fn commit_all(&mut self, commits: Vec<Commit>) -> Vec<Outcome> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("a runtime").block_on(async {
            let client = Client::new(self.members().into_iter().map(addr), Config::default());
            let client = client.expect("they are addresses");
            let mut outcomes = Vec::new();
            for sent in Vec::from_iter(commits.into_iter().map(|it| client.commit(it))) {
                outcomes.push(sent.await);
            }
            outcomes
        })
    }

    pub fn home_of(&mut self, group: &str) -> Option<u32> {
        let found = self.command(&format!("locate --group {group} --timeout 5s --addr ALL"));
        Some(found.lines.first()?["partition"].as_u64()? as u32)
    }

    /// The state of each copy of `group` that a partition has.
    pub fn copies_of(&mut self, group: &str, partition: u32) -> Vec<String> {
        let ranges = self.command(&format!("ranges --partition {partition} --addr ALL"));
        demand!(ranges.is_ok, "partition {partition} lists no ranges: {}", ranges.errors);
        let has_it = |it: &&Value| {
            text(&it["positions"]).parse().is_ok_and(|it: Positions| it.contains(position(group)))
        };
        ranges.lines.iter().filter(has_it).map(|it| text(&it["state"]).to_owned()).collect()
    }

    /// Only a recovery makes a copy stale, or has one revived.
    pub fn audit_ranges(&mut self) {
        if self.kind == Kind::Pool && !self.has_recovered && !self.fleet.is_old {
            let is_odd = |it: &Value| it["stale"] == true || it["tenure"].as_u64() > Some(1 << 35);
            let odd = self.command("ranges --addr ALL").lines.into_iter().find(is_odd);
            demand!(odd.is_none(), "nothing was recovered, yet a range was reconciled: {odd:?}");
        }
    }

    /// Dumps each leader's directory, and gives the keys of the copy of `group` that has the highest tenure.
    pub fn export(&mut self, group: &str) -> Option<Vec<String>> {
        let (status, mut copies) = (self.status(), Vec::new());
        let own = format!("{:012x}", position(group).0);
        let has_it = |span: &Value| (text(&span[0])..=text(&span[1])).contains(&&*own);
        for partition in self.partitions() {
            let leader = status.leader(partition)?;
            let line = format!("dump --dir {} --groups --sealed --within 5s", fleet::dir(leader));
            let lines = Some(self.command_on(leader, &line)).filter(|it| it.is_ok)?.lines;
            let covering = list(&lines[0]["tenures"]).iter();
            let covering = covering.filter(|it| list(&it["positions"]).iter().any(has_it));
            let keys = || lines.iter().filter(|it| it["group"] == group);
            let tenure = covering.chain(keys()).filter_map(|it| it["tenure"].as_u64()).max();
            let keys = keys().filter(|it| it["tenure"].as_u64() == tenure);
            copies.push((tenure, Vec::from_iter(keys.map(|it| text(&it["key"]).to_owned()))));
        }
        Some(copies.into_iter().max()?.1)
    }

    /// If the dump of a sender succeeds, later ones of its receivers have all its letters.
    pub fn audit_letters(&mut self) {
        let groups = Vec::from_iter((0..tenants::COUNT).map(group_name));
        self.order(Orders::Rest);
        self.judge();
        // A directory is stale until a caller has had its last root.
        self.commit_all(
            groups.iter().map(|it| Commit::new().in_group(Group::new(it.clone()))).collect(),
        );
        let status = self.status();
        let mut dump_sender =
            |group: &String| match self.home_of(group).and_then(|it| status.leader(it)) {
                Some(leader) if chance(0.7) => self
                    .command_on(
                        leader,
                        &format!("dump --group {group} --allow-stale --dir {}", fleet::dir(leader)),
                    )
                    .keys(),
                _ => self.dump(group, "--addr ALL --timeout 5s"),
            };
        let senders = Vec::from_iter(groups.iter().map(|it| dump_sender(it).unwrap_or_default()));
        let dump_receiver =
            |it: &String| self.dump(it, "--addr ALL --timeout 5s --without-letters").ok();
        if let Some(receivers) = groups.iter().map(dump_receiver).collect::<Option<Vec<_>>>() {
            let missing = self.ledger.letter_missing_from(&senders, &receivers);
            demand!(missing.is_none(), "dumps have succeeded, yet {}", missing.unwrap());
        }
        self.order(Orders::Write);
    }

    pub fn dump(&mut self, group: &str, flags: &str) -> Result<BTreeSet<String>, String> {
        self.command(&format!("dump --group {group} {flags}")).keys()
    }

    /// A copy of the backups, to tamper with.
    pub fn copy_backups(&self) -> String {
        let copy = format!("{ROOT}/tampered");
        fleet::copy(fleet::path("backups").as_ref(), copy.as_ref());
        copy
    }

    /// Backups that have lost their last records give the same roots as before, or none.
    pub fn audit_lost_backups(&mut self) {
        let Some(moment) = fastrand::choice(self.moments.clone()) else { return };
        let from = self.copy_backups();
        let count =
            (0..).take_while(|it| Path::new(&format!("{from}/partition-{it}")).exists()).count();
        let nodes = Vec::from_iter((0..count).map(|it| format!("10.0.1.{it}:1")));
        let topology = format!("{ROOT}/any.toml");
        let text = format!(
            "cluster = 'sim'\nreplicas = 1\ncatalogue = ['a:1', 'b:1', 'c:1']\n[zones]\na = {nodes:?}"
        );
        std::fs::write(&topology, text).expect("a new file");
        let line = format!("cluster restore {topology} --from {from} --dry-run {}", moment.flags());
        let roots = |storm: &mut Self| {
            let plan = Some(storm.command(&line)).filter(|it| it.is_ok)?;
            Some(Vec::from_iter(plan.lines.iter().map(|it| it["root"].clone())))
        };
        let Some(whole) = roots(self) else { return };
        for partition in 0..count {
            let records =
                std::fs::read_dir(format!("{}/partition-{partition}/backups", self.copy_backups()));
            let mut records =
                Vec::from_iter(records.into_iter().flatten().flatten().map(|it| it.path()));
            records.sort();
            for lost in records.iter().rev().take(15) {
                std::fs::remove_file(lost).expect("a copy");
                demand!(
                    roots(self).is_none_or(|it| it == whole),
                    "a restore falls back past {lost:?}"
                );
            }
        }
    }

    /// A partition whose command has died is witnessed all the same, if its witness runs.
    pub fn audit_witnesses(&mut self) {
        self.calm();
        self.pass(secs(20));
        let status = self.status();
        let has_witness = |partition| partition > 0 && status.leader(0).is_some();
        let waiting = status.problems().find(|it| has_witness(it.0) && it.1.contains("is new"));
        demand!(waiting.is_none(), "a partition is never witnessed: {waiting:?}");
    }

    /// Fails if `partition` has saved a tenant's commit that was sent after `time`.
    pub fn audit_silence(&self, partition: u32, time: Duration) {
        let last = self.board.lock().saved_in.get(&partition).copied();
        demand!(
            last < Some(time),
            "partition {partition} has saved a commit with one copy, at {last:?}"
        );
    }
}
