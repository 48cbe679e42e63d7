//! A group is erased and purged, and then no disk has its values or its name.

use std::path::{Path, PathBuf};

use shardroot_client::{Commit, Group, Op};

use crate::commands::Job;
use crate::fleet;
use crate::storm::Storm;
use crate::story::{pick, secs, some_time};

/// Text that does not compress, so a search of the files finds it.
fn noise() -> String {
    std::iter::repeat_with(fastrand::alphanumeric).take(24).collect()
}

fn letter(from: &str, to: &str, key: usize, value: &str) -> Commit {
    let put = Op::Put { shard: 0, key: key.to_string().into(), value: value.to_owned().into() };
    Commit::new().send(Group::new(to.to_owned()), vec![put]).in_group(Group::new(from.to_owned()))
}

/// A file under `dir` that has `text`.
fn find(dir: &Path, text: &str) -> Option<PathBuf> {
    std::fs::read_dir(dir).ok()?.flatten().map(|it| it.path()).find_map(|path| match std::fs::read(
        &path,
    ) {
        Ok(bytes) => bytes.windows(text.len()).any(|it| it == text.as_bytes()).then_some(path),
        Err(_) => find(&path, text),
    })
}

impl Storm {
    pub fn erase(&mut self) {
        let (victim, pal, secret) = (noise(), noise(), noise());
        self.settle();
        let own = Commit::new().put(0, "k", secret.clone()).in_group(Group::new(victim.clone()));
        self.commit_all(vec![own, letter(&victim, &pal, 0, ""), letter(&pal, &victim, 0, &secret)]);
        let mut disks = self.members();
        if let Some(home) = self.home_of(&victim).filter(|_| self.partitions().len() > 1) {
            match fastrand::u32(..3) {
                0 if self.has_short_history => self.retire_for_good(home),
                0 | 1 => {
                    let away = self.partitions().into_iter().find(|it| *it != home).expect("two");
                    self.move_now(&victim, away, "--linger 20s");
                }
                _ => {}
            }
        }
        self.stir();
        // Letters go one at a time, so these still wait when the erasure begins.
        let slow = pick(&self.members());
        slow.delay(some_time(0.3));
        let sent = self
            .commit_all((0..pick(&[0, 30])).map(|it| letter(&pal, &victim, it, &secret)).collect());
        self.insist(Job::new(format!("erase --group {victim} --addr ANY")));
        slow.delay(secs(0));
        self.calm();
        if sent.iter().any(|it| it.is_err()) {
            return;
        } else if let Some(left) = self.export(&victim) {
            demand!(left.is_empty(), "dumps of the directories bring back an erased group");
        }

        self.settle();
        self.moments.clear();
        self.until(|storm| {
            let purged = storm.command(&format!("compact --group {victim} --purge --addr ALL"));
            (!purged.is_ok)
                .then(|| format!("no purge succeeds: {} {:?}", purged.errors, purged.lines))
        });
        self.pass(secs(3));
        let left = self.dump(&victim, "--addr ALL --without-letters");
        demand!(left.as_ref().is_ok_and(|it| it.is_empty()), "an erased group has {left:?}");
        disks.retain(|it| !self.fleet.nodes[it].is_off);
        for (machine, text) in disks.iter().flat_map(|it| [(it, &secret), (it, &victim)]) {
            let found = find(fleet::dir(*machine).as_ref(), text);
            demand!(found.is_none(), "after a purge {found:?} has {text}, of the group {victim}");
        }
    }
}
