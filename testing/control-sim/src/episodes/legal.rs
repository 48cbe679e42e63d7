//! A group under a legal hold loses no value, through faults, a move and a restore.

use std::collections::BTreeSet;
use std::time::Duration;

use shardroot_client::{Commit, Group};

use crate::commands::Job;
use crate::storm::Storm;
use crate::story::{chance, pick, secs, some_time};

impl Storm {
    pub fn legal_hold(&mut self) {
        let group = format!("held{}", fastrand::u32(..));
        let hold = format!("--group {group} --name case --addr ANY");
        self.settle();
        let mut saved = self.edit(&group, 0..1);
        self.stir();
        self.insist(Job::new(format!("legal-hold set --no-wait --even-if-empty {hold}")));
        saved.extend(self.edit(&group, 1..20));
        self.pass(some_time(5.0));
        let home = self.home_of(&group);
        if let Some(away) = self.partitions().into_iter().find(|it| Some(*it) != home) {
            self.move_now(&group, away, pick(&["--linger 0s", "--linger 20s"]));
        }
        self.stir();
        saved.extend(self.edit(&group, 20..40));
        let erased = self.command(&format!("erase --group {group} --timeout 5s --addr ALL"));
        demand!(!erased.is_ok, "a held group was erased");

        self.await_backups();
        self.insist(Job::new(format!("legal-hold set {hold}")));
        if chance(0.4) {
            self.restore_to(None);
        }
        self.settle();
        self.pass(secs(3));
        // A timer that runs out between the two takes its value from the first to the second.
        for flags in ["--without-letters", "--preserved"] {
            let dumped = self.insist(Job::new(format!("dump --group {group} {flags} --addr ANY")));
            saved.retain(|it| dumped.last.lines.iter().all(|line| line["value"] != **it));
        }
        demand!(saved.is_empty(), "the held group {group} has lost {saved:?}");

        self.insist(Job::new(format!("legal-hold remove {hold}")).ending_on(&["has no hold"]));
        self.insist(Job::new(format!("erase --group {group} --addr ANY")));
    }

    /// Gives the values that were saved. Most replace or delete an earlier one, or have a timer.
    fn edit(&mut self, group: &str, values: std::ops::Range<u32>) -> BTreeSet<String> {
        let commit = |value: u32| {
            let key = || fastrand::u8(..4).to_string();
            let put = Commit::new().delete(0, key()).put(0, key(), value.to_string());
            let is_timed = value > 0 && chance(0.3);
            let put = if is_timed { put.expire_after(Duration::from_secs(1)) } else { put };
            put.in_group(Group::new(group.to_owned()))
        };
        let outcomes = self.commit_all(values.clone().map(commit).collect());
        values.zip(outcomes).filter(|it| it.1.is_ok()).map(|it| it.0.to_string()).collect()
    }
}
