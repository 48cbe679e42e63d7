//! Once an order to compact is saved and history has passed it, no copy has what was deleted before it.

use std::time::Duration;

use shardroot_cluster_sim::{Cluster, SHARDS, ms};
use shardroot_sim::{Rng, SimDisk, Survival};
use shardroot_store::{Commit, ShardId};

const HISTORY: Duration = Duration::from_secs(4);

/// A value that no table can compress.
struct Secret {
    shard: ShardId,
    key: String,
    value: Vec<u8>,
}

struct Story {
    cluster: Cluster,
    rng: Rng,
    live: Vec<Secret>,
    erased: Vec<Secret>,
    /// Each node's disk as it once was.
    copies: Vec<(usize, SimDisk)>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new(seed);
        (cluster.options.history, cluster.options.history_age) = (Some(32 << 20), Some(HISTORY));
        cluster.create();
        cluster.await_health();
        let (live, erased, copies) = Default::default();
        Self { cluster, rng: Rng::with_seed(seed), live, erased, copies }
    }

    fn leader(&mut self) -> usize {
        self.cluster.wait_for("a leader", |it| it.leader().is_some());
        self.cluster.leader().unwrap()
    }

    /// Each of its commits may apply twice.
    fn save(&mut self, commit: Commit) {
        loop {
            let (leader, (done, outcome)) = (self.leader(), std::sync::mpsc::channel());
            let store = self.cluster.nodes[leader].store().unwrap();
            store.submit(commit.clone(), move |it| drop(done.send(it)));
            let mut ended = None;
            self.cluster.wait_for("an outcome", |_| {
                ended = outcome.try_recv().ok();
                ended.is_some()
            });
            if ended.unwrap().is_ok() {
                return;
            }
            self.cluster.run_for(ms(50));
        }
    }

    fn write(&mut self) {
        let (shard, key) = (self.rng.u32(..SHARDS), format!("k{}", self.rng.u64(..)));
        let value = Vec::from_iter((0..24).map(|_| self.rng.u8(..)));
        self.save(Commit::new().put(shard, key.clone(), value.clone()));
        self.live.push(Secret { shard, key, value });
    }

    fn delete(&mut self) -> Secret {
        let secret = self.live.swap_remove(self.rng.usize(..self.live.len()));
        self.save(Commit::new().delete(secret.shard, secret.key.clone()));
        secret
    }

    /// It asks no copy to do the work.
    fn order(&mut self, secret: Secret) {
        let shards = if self.rng.bool() { secret.shard..secret.shard + 1 } else { 0..SHARDS };
        loop {
            let leader = self.leader();
            let store = self.cluster.nodes[leader].store().unwrap();
            if let Ok(order) = store.order_compaction(shards.clone()).map(Option::unwrap) {
                self.cluster.wait_for("the order", |_| !matches!(order.is_saved(), Ok(false)));
                if order.is_saved().is_ok() {
                    return self.erased.push(secret);
                }
            }
            self.cluster.run_for(ms(50));
        }
    }

    /// A node that was away has its vote back. Until that is saved, the partition needs both others.
    fn await_three_voters(&mut self) {
        self.cluster.await_health();
        let is_saved = |it: &Cluster| {
            let mut all = it.nodes.iter().map(|node| node.status());
            all.all(|it| it.is_some_and(|it| !it.changing && it.membership_index <= it.saved_index))
        };
        self.cluster.wait_for("a saved membership", is_saved);
    }

    fn copy_disks(&mut self) {
        let disks = self.cluster.nodes.iter().map(|it| it.machine.disk().copy());
        self.copies.extend(disks.enumerate());
    }

    fn go_back_to(&mut self, copy: usize) {
        self.await_three_voters();
        let (node, disk) = (self.copies[copy].0, self.copies[copy].1.copy());
        self.cluster.swap_disk(node, disk);
        self.cluster.start(node);
        self.cluster.await_health();
    }

    fn holders(&self, secret: &Secret) -> Vec<String> {
        let mut found = Vec::new();
        for (at, node) in self.cluster.nodes.iter().enumerate() {
            for file in node.machine.disk().files() {
                let bytes = node.machine.disk().read(&file).unwrap();
                // A sector's stamp may lie within the value, but not within both halves.
                if secret.value.chunks(12).any(|half| bytes.windows(12).any(|it| it == half)) {
                    found.push(format!("{} of node {at}", file.display()));
                }
            }
        }
        found
    }

    #[track_caller]
    fn check(&mut self, story: &str) {
        self.cluster.await_health();
        // A root must be returned before observers let go of the last.
        self.write();
        self.cluster.run_for(3 * HISTORY);
        for secret in &self.erased {
            assert_eq!(self.holders(secret), [""; 0], "{story}");
        }
        assert!(self.live.iter().all(|it| self.holders(it).len() >= 3), "the search is blind");
        assert!(self.cluster.nodes.iter().all(|it| !it.store().unwrap().owes_compaction()));
    }
}

/// From before the value, from while it is in a log or a table, from between its deletion and the
/// order, and from while that is owed. Each starts while history has the erasure, after that, and
/// after a later one.
#[test]
fn each_earlier_copy_of_a_disk_is_rid_of_an_erased_value() {
    for (stage, lateness) in (0..6).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut story = Story::new(stage as u64);
        story.write();
        story.live.clear();
        story.copy_disks();
        story.write();
        story.copy_disks();
        story.cluster.run_for(ms(100));
        for node in &story.cluster.nodes {
            node.store().unwrap().compact(None).unwrap();
        }
        story.copy_disks();
        let secret = story.delete();
        story.cluster.run_for(ms(100));
        story.copy_disks();
        story.order(secret);
        story.copy_disks();
        story.cluster.run_for(ms(2050));
        story.copy_disks();
        if lateness > 0 {
            story.check("before any disk went back");
        }
        if lateness > 1 {
            // An idle store keeps its last segments, so another erasure makes the old disk need an image.
            let later = story.delete();
            story.order(later);
            story.check("after a later erasure");
        }
        let follower = (story.cluster.await_health() + 1) % 3;
        story.go_back_to(3 * stage + follower);
        story.check(&format!("stage {stage}, lateness {lateness}"));
    }
}

#[test]
fn storms_of_crashes_and_old_disks_leave_no_erased_value() {
    let seeds = std::env::var("ERASURE_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut story, mut down) = (Story::new(seed), None);
        for _ in 0..40 {
            match story.rng.u8(..12) {
                0..3 if !story.live.is_empty() => {
                    let secret = story.delete();
                    story.order(secret);
                }
                3 => story.copy_disks(),
                4 | 5 if down.is_none() => {
                    story.await_three_voters();
                    let node = *down.insert(story.rng.usize(..3));
                    match story.rng.bool() {
                        true => story.cluster.kill(node),
                        false => story.cluster.power_loss(node, Survival::Random),
                    }
                }
                4 | 5 => story.cluster.start(down.take().unwrap()),
                6 if down.is_none() && !story.copies.is_empty() => {
                    let copy = story.rng.usize(..story.copies.len());
                    story.go_back_to(copy);
                }
                7 | 8 => story.cluster.run_for(ms(story.rng.u64(..5000))),
                _ => story.write(),
            }
        }
        down.into_iter().for_each(|node| story.cluster.start(node));
        story.check(&format!("seed {seed}"));
    }
}
