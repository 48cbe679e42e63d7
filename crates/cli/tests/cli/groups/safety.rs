//! What must wait for every copy, or for a backup.

mod damage;

use std::time::Duration;
use std::{fs, thread};

use super::Pool;
use crate::support::{Running, Signal, eventually, kill, restart, shardroot};

/// Several times what a drop takes once nothing holds it back.
const DROP: Duration = Duration::from_secs(6);

impl Pool {
    pub(super) fn some_group_in(&self, partition: usize) -> String {
        (0..).map(|n| format!("g{n}")).find(|it| self.home_of(it) == partition).unwrap()
    }

    pub(super) fn kill_a_follower(&self, partition: usize) -> usize {
        let status = self.last(&format!("status --partition={partition}"));
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let addr = &nodes.find(|node| node["role"] != "leader").unwrap()["addr"];
        let index = self.cluster.nodes.iter().position(|node| node["addr"] == *addr).unwrap();
        self.kill(index);
        index
    }

    pub(super) fn restart_with(&self, index: usize, flags: &[&str]) -> Running {
        self.kill(index);
        let argv = self.cluster.nodes[index]["argv"].as_array().unwrap();
        shardroot(argv[1..].iter().map(|arg| arg.as_str().unwrap())).args(flags).spawn()
    }

    /// Moves a group to partition 1, and requires that its old copy goes only after `mend`.
    fn keeps_the_old_copy_until<T>(&self, mend: impl FnOnce() -> T) {
        self.last(&format!("cluster move --group={} --to=1 --linger=0", self.some_group_in(0)));
        thread::sleep(DROP);
        assert_eq!(self.states(), ["sealed"]);
        let _mended = mend();
        eventually("the old copy is dropped", || self.states().is_empty().then_some(()));
    }
}

#[test]
fn a_moved_copy_stays_until_a_backup_has_the_new_one() {
    let pool = Pool::start(1);
    let [place, away] = ["place", "away"].map(|it| pool.dir.path().join(it));
    fs::create_dir(&place).unwrap();
    let _node =
        pool.restart_with(1, &["--backup-every=1s", "--backup-to", place.to_str().unwrap()]);
    let list = || shardroot(["backup", "list", "--from"]).args([place.join("partition-1")]).run();
    eventually("there is a backup", || list().stdout.contains("\"seq\"").then_some(()));
    fs::rename(&place, &away).and_then(|()| fs::write(&place, "")).unwrap();
    pool.keeps_the_old_copy_until(|| {
        let link = pool.dir.path().join("link");
        std::os::unix::fs::symlink(&away, &link).and_then(|()| fs::rename(link, &place)).unwrap();
    });
}

#[test]
fn a_moved_copy_stays_until_every_replica_has_the_new_one() {
    let pool = Pool::start(3);
    let follower = pool.kill_a_follower(1);
    pool.keeps_the_old_copy_until(|| pool.cluster.restart(follower));
}

#[test]
fn a_copy_that_misses_an_erasure_compacts_by_itself_when_it_is_back() {
    let (pool, secret) = (Pool::start(3), "q7Xw2Kp9Zr4");
    pool.last(&format!("put --group=a k {secret}"));
    let partition = pool.home_of("a");
    pool.last(&format!("compact --partition={partition}"));
    let tables = || pool.files_with(secret).lines().filter(|it| it.contains("/tables/")).count();
    assert_eq!(tables(), 3);
    let follower = pool.kill_a_follower(partition);
    let erased = pool.call("erase --group=a").run().success();
    assert!(erased.stdout.contains("away: it compacts once it is back"), "{erased:?}");
    let _node = pool.cluster.restart(follower);
    eventually("every copy is compacted", || (tables() == 0).then_some(()));
}

#[test]
fn a_dropped_copy_leaves_the_shards_of_every_replica_even_one_that_was_down() {
    let (pool, secret) = (Pool::start(3), "q7Xw2Kp9Zr4");
    let group = pool.some_group_in(0);
    pool.last(&format!("put --group={group} k {secret}"));
    // Its checkpoint writes every shard's log.
    pool.last("compact --partition=0 --shard=0");
    let holders = || {
        let dirs = pool.cluster.nodes[..3].iter().map(|it| it["dir"].as_str().unwrap());
        let files = pool.files_with(secret);
        dirs.filter(|dir| {
            ["logs", "tables"].iter().any(|it| files.contains(&format!("{dir}/{it}/")))
        })
        .count()
    };
    assert_eq!(holders(), 3);
    let follower = pool.kill_a_follower(0);
    pool.last(&format!("cluster move --group={group} --to=1 --linger=0"));
    eventually("two replicas are rid of it", || (holders() == 1).then_some(()));
    let _node = pool.cluster.restart(follower);
    eventually("the third is", || (holders() == 0).then_some(()));
}

#[test]
fn a_feed_resumes_past_no_rollback() {
    let pool = Pool::start(1);
    let group = format!("--group={}", pool.some_group_in(0));
    let (dir, copy) =
        (pool.cluster.nodes[0]["dir"].as_str().unwrap(), pool.dir.path().join("copy"));
    let save = |count| (0..count).for_each(|_| drop(pool.last(&format!("put {group} k v"))));
    save(1);
    pool.kill(0);
    crate::support::program("cp").args(["-a", dir]).args([&copy]).run().success();
    let cursors = || {
        [&group, "--groups"].map(|scope| {
            let last = pool.last(&format!("watch {scope} --no-follow"));
            format!("watch {scope} --no-follow --from={}", last["cursor"].as_str().unwrap())
        })
    };
    let mut node = pool.cluster.restart(0);
    // The catalogue must have no note of these, or the rollback would start an epoch.
    pool.last(&format!("get {group} k"));
    pool.cluster.catalogue.iter().for_each(kill);
    save(10);
    let resumes = cursors();

    node.stop(Signal::TERM);
    std::fs::remove_dir_all(dir).unwrap();
    std::fs::rename(copy, dir).unwrap();
    let _catalogue = Vec::from_iter(pool.cluster.catalogue.iter().map(restart));
    node = pool.cluster.restart(0);
    for count in [1, 20] {
        save(count);
        resumes.iter().for_each(|it| drop(pool.call(it).run().fails_with("rolled back")));
    }

    let resumes = cursors();
    node.stop(Signal::TERM);
    let _node = pool.cluster.restart(0);
    save(1);
    resumes.iter().for_each(|it| drop(pool.last(it)));
}
