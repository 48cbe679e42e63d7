//! The copy that a move leaves behind, which is the last line of defence.

use shardroot_client::{Commit, Group};
use shardroot_world::stage::Step;

use crate::commands::Job;
use crate::fleet::{self, BACKUP_PERIOD, DESK};
use crate::storm::Storm;
use crate::story::{chance, pick, secs, some_time};
use crate::tenants::{self, Orders, group_name};

impl Storm {
    /// Moves a group in a cluster that has nothing else to do.
    pub fn move_now(&mut self, group: &str, to: u32, flags: &str) {
        self.calm();
        let line = format!("cluster move --group {group} --to {to} {flags} --addr ANY");
        let moved = self.command(&line);
        // Other moves may have been asked for, or have left it no free shard yet.
        if !moved.is_ok {
            self.insist(Job::new(line));
        }
    }

    /// A tenant's group, where it is, and another partition among `targets`.
    fn draw_move(&mut self, targets: &[u32]) -> Option<(String, u32, u32)> {
        self.settle();
        let first = fastrand::usize(..tenants::COUNT);
        (0..tenants::COUNT).map(|it| group_name((first + it) % tenants::COUNT)).find_map(|group| {
            let from = self.home_of(&group)?;
            let to = targets
                .iter()
                .find(|it| **it != from && self.roster.range(..u32::MAX).any(|own| own.0 == *it))?;
            Some((group, from, *to))
        })
    }

    /// The two partitions lose touch at some step of a move, and the operator tries to help.
    pub fn cut_a_move(&mut self) {
        let Some((group, from, to)) = self.draw_move(&self.partitions()) else { return };
        self.order(Orders::Rest);
        let leader = self.status().leader(pick(&[from, from, to]));
        let Some(process) = leader.and_then(|it| self.fleet.node(it).process) else { return };
        process.pause_before(Step::Sync, fastrand::u32(..6));
        let line = format!("cluster move --group {group} --to {to} --timeout 5s --addr ALL");
        let running = self.launch_on(DESK, &line);
        self.background.push(running);
        process.wait(secs(2));
        tell!("partitions {from} and {to} lose touch");
        self.split(self.roster[&from].clone(), self.roster[&to].clone());
        process.pause(false);
        self.order(Orders::Write);
        for help in [&format!("{line} --cancel"), "cluster reconcile --timeout 5s --addr ALL"] {
            if chance(0.8) {
                self.command(help);
            }
        }
        self.pass(some_time(10.0));
        self.split(Vec::new(), Vec::new());
    }

    /// It stays for its linger, whatever becomes of the target.
    pub fn linger(&mut self) {
        let Some((group, from, to)) = self.draw_move(&self.partitions()) else { return };
        self.move_now(&group, to, "--linger 1h");
        self.is_over = true;
        if self.has_short_history && chance(0.5) {
            self.calm();
            self.weather.gap = None;
            self.retire_for_good(to);
            self.pass(secs(15));
            let copies = self.copies_of(&group, from);
            demand!(
                self.has_recovered || !copies.contains(&"left".into()),
                "a retirement was taken for a recovery"
            );
        } else {
            self.await_backups();
            self.recreate_one(to, false);
            self.settle();
            self.order(Orders::Rest);
            // A copy with no linger of its own stays for five minutes.
            self.pass(secs(330));
        }
        let copies = self.copies_of(&group, from);
        demand!(
            copies.iter().any(|it| it != "owned") || self.home_of(&group) == Some(from),
            "a copy has not lingered"
        );
    }

    /// It stays while the target has only a damaged one.
    pub fn damage_target(&mut self) {
        let Some((group, from, to)) = self.draw_move(&self.with_copies(1)) else { return };
        let target = self.roster[&to][0];
        self.move_now(&group, to, "--linger 40s");
        self.order(Orders::Rest);
        self.command(&format!("compact --partition {to} --addr ALL"));
        self.pass(BACKUP_PERIOD + secs(3));
        tell!("node {}'s tables of groups are garbled", target.0);
        for table in
            std::fs::read_dir(format!("{}/tables", fleet::dir(target))).expect("a store").flatten()
        {
            if !table.file_name().to_string_lossy().starts_with("00000") {
                let size = table.metadata().expect("a file").len();
                std::fs::write(table.path(), vec![0x5a; size as usize]).expect("a file");
            }
        }
        self.dump(&group, "--addr ALL --without-letters --timeout 3s").ok();
        if self.status().problems().any(|it| it.0 == to && it.1.contains("damaged")) {
            self.pass(secs(50));
            demand!(!self.copies_of(&group, from).is_empty(), "the last sound copy was dropped");
        }
        self.recreate_one(to, false);
    }

    /// A group moves, however large its values are.
    pub fn move_large_values(&mut self) {
        self.settle();
        self.is_over = true;
        for _ in 0..12 {
            let mut group = Group::new("large");
            let lane = group.lane(fastrand::u32(..).to_string());
            let commit = Commit::new().put(lane, "k", vec![0; 6 << 20]).in_group(group);
            self.until(|storm| {
                storm.commit_all(vec![commit.clone()])[0].as_ref().err().map(ToString::to_string)
            });
        }
        let home = self.home_of("large");
        let away = self.partitions().into_iter().find(|it| Some(*it) != home).expect("two");
        self.move_now("large", away, "");
    }
}
