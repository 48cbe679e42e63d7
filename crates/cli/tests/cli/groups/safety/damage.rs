//! Moves beside a lone partition's damage.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use serde_json::json;

use super::Pool;
use crate::support::{Running, Signal, eventually, shardroot};

impl Pool {
    /// Moves a new group to partition 1, and gives its name.
    fn move_a_group(&self) -> String {
        let (group, noise) = (self.some_group_in(0), RandomState::new());
        let value =
            |n: u64| String::from_iter((0..60).map(|at| format!("{:x}", noise.hash_one((n, at)))));
        let put = |n| json!({"op": "put", "key": format!("k{n}"), "value": value(n)});
        let commit = |at| json!({"group": group, "ops": Vec::from_iter((at..at + 500).map(put))});
        self.apply(&Vec::from_iter((0..12_000).step_by(500).map(commit)));
        self.last(&format!("cluster move --group={group} --to=1 --linger=0"));
        group
    }

    /// Garbles `len` bytes at the start of a node's table. That of `rank` 0 is the largest.
    fn garble_table(&self, index: usize, rank: usize, len: usize) {
        let tables = Path::new(self.cluster.nodes[index]["dir"].as_str().unwrap()).join("tables");
        let mut tables = Vec::from_iter(tables.read_dir().unwrap().map(|it| it.unwrap().path()));
        tables.sort_by_cached_key(|it| std::cmp::Reverse(it.metadata().map_or(0, |it| it.len())));
        let table = fs::File::options().write(true).open(&tables[rank]).unwrap();
        table.write_all_at(&vec![0xa5; len], 100).unwrap();
    }

    /// Garbles `len` bytes at the start of the largest table of partition 1, and has a new run of its node find that.
    fn garble(&self, len: usize, stop: impl FnOnce()) -> Running {
        self.last("compact --partition=1");
        stop();
        self.garble_table(1, 0, len);
        let argv = self.cluster.nodes[1]["argv"].as_array().unwrap()[1..].iter();
        let node =
            shardroot(argv.map(|it| it.as_str().unwrap())).args(["--scrub-period=1s"]).spawn();
        let status = || self.call("cluster status").run().stdout;
        eventually("it is found", || status().contains("is damaged").then_some(()));
        node
    }
}

#[test]
fn a_moved_copy_stays_while_the_new_one_is_known_to_be_damaged() {
    let pool = Pool::start(1);
    // Backups that fail hold the drop back, until the source is down.
    let mut held = pool.restart_with(1, &["--backup-every=1h", "--backup-to=/dev/null/none"]);
    pool.move_a_group();
    let _target = pool.garble(16, || {
        pool.kill(0);
        held.stop(Signal::KILL);
    });
    let _source = pool.cluster.restart(0);
    eventually("the source is open", || pool.call("status --partition=0").run().lines().pop());
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(pool.states().len(), 1);
}

#[test]
fn a_move_that_meets_damage_is_cancelled() {
    let pool = Pool::start(1);
    let group = pool.move_a_group();
    // Before the first block that a sample reads, so that the move begins.
    let _node = pool.garble(16, || pool.kill(1));
    let back = pool.call(&format!("cluster move --group={group} --to=0"));
    back.run().fails_with("of partition 1 is damaged");
}

#[test]
fn a_retiring_partition_keeps_only_its_damaged_range() {
    let pool = Pool::start(1);
    pool.move_a_group();
    eventually("the old copy is dropped", || pool.states().is_empty().then_some(()));
    let _node = pool.garble(1 << 20, || pool.kill(1));
    let _retire = pool.call("cluster retire --partition=1").spawn();
    eventually("the sound ranges leave", || {
        let ranges = pool.call("ranges --partition=1").run().lines();
        (ranges.iter().filter(|it| it["state"] == "owned").count() == 1).then_some(())
    });
}

#[test]
fn another_copy_answers_a_groups_read_that_meets_damage() {
    let pool = Pool::start(3);
    pool.last("cluster auto --balance=off");
    let groups = [(); 2].map(|()| pool.move_a_group());
    let reads = groups.map(|group| {
        pool.last(&format!("put --group={group} --lane=a/Z k v"));
        let reads = json!([{"get": {"lane": "a/Z", "key": "k"}}, {"scan": {"limit": 100}},
                           {"scan": {"lane": "a/Z", "prefix": "k"}}]);
        json!({"group": group, "reads": reads})
    });
    pool.last("compact --partition=1");
    // So neither of the others is spared for a repair. Whichever leads, it has lost one group's table.
    let away = pool.kill_a_follower(1);
    for (rank, index) in (3..6).filter(|it| *it != away).enumerate() {
        // Many blocks, since a node may have cached the first.
        pool.garble_table(index, rank, 64 << 10);
    }
    // A leader that meets damage first hands over to a copy that seems sound.
    for read in reads.chunks(1).cycle().take(6) {
        let answer = pool.apply(read).remove(0);
        let [get, scan, other] = [0, 1, 2].map(|at| &answer["results"][at]);
        let found = [&get["value"], &scan["entries"][1]["key"], &other["entries"][0]["key"]];
        assert_eq!(found, ["v", "k1", "k"], "{answer}");
    }
    let status = || pool.call("cluster status").run().stdout;
    eventually("the reads met it", || status().contains("is damaged").then_some(()));
}
