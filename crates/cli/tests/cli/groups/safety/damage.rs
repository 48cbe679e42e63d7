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

    /// Garbles `len` bytes at the start of the largest table of partition 1, and has a new run of its node find that.
    fn garble(&self, len: usize, stop: impl FnOnce()) -> Running {
        self.last("compact --partition=1");
        stop();
        let tables = Path::new(self.cluster.nodes[1]["dir"].as_str().unwrap()).join("tables");
        let tables = tables.read_dir().unwrap().map(|it| it.unwrap().path());
        let (_, table) = tables.map(|it| (it.metadata().unwrap().len(), it)).max().unwrap();
        let table = fs::File::options().write(true).open(table).unwrap();
        table.write_all_at(&vec![0xa5; len], 100).unwrap();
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
    pool.last("status --partition=0");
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
