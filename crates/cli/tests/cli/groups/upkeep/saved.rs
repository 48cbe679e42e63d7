//! What a backup, a dump of one or a load must prove before it succeeds.

use std::fs;

use serde_json::{Value, json};
use shardroot_backup::{Place, Target, Work, extract};
use shardroot_groups::Observed;
use tempfile::tempdir;

use super::{Pool, listed};
use crate::support::{Call, eventually, shardroot};

fn words(text: String) -> Call {
    shardroot(text.split(' '))
}

fn text_of(lines: impl IntoIterator<Item = Value>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

impl Pool {
    fn destination(&self) -> String {
        self.dir.path().join("backups").display().to_string()
    }

    /// Backs up all that `node` has saved. Only a backup that is fresh covers the time up to itself.
    fn save(&self, node: usize) {
        let words = format!("backup --to={}/partition-{node}", self.destination());
        let seq = self.last(&format!("status --partition={node}"))["seq"].as_u64();
        let made = || {
            self.return_root(node);
            self.observe(node, &words).run().lines().pop()?["seq"].as_u64()
        };
        eventually("a backup has that", || (made() >= seq).then_some(()));
    }

    /// A time after all commits so far, which the backups of `node` cover.
    fn covered_time(&self, node: usize) -> String {
        let time = std::time::SystemTime::now() + std::time::Duration::from_secs(2);
        let at = format!("--at={}", humantime::format_rfc3339_micros(time));
        let restore = format!("restore --from={}/partition-{node} {at}", self.destination());
        eventually("a backup covers that time", || {
            self.save(node);
            let dir = tempdir().unwrap();
            words(restore.clone()).dir(dir.path()).run().status.success().then_some(())
        });
        at
    }

    fn saved(&self, group: &str) -> Call {
        words(format!("dump --from={} --group={group}", self.destination()))
    }
}

#[test]
fn a_dump_refuses_the_backups_of_two_clusters() {
    let (pool, other) = (Pool::start(1), Pool::start(1));
    [&pool, &other].into_iter().for_each(|it| it.fill("a"));
    pool.save(0);
    other.save(1);
    let [from, to] = [&other, &pool].map(|it| format!("{}/partition-1", it.destination()));
    fs::rename(from, to).unwrap();
    pool.saved("a").run().fails_with("another cluster");
}

#[test]
fn a_dump_does_not_give_the_copy_that_a_move_left_for_a_partition_with_no_backup() {
    let pool = Pool::start(1);
    pool.fill("a");
    let to = pool.move_away("a");
    pool.last("put --group=a later v");
    let (at, why) = (pool.covered_time(1 - to), format!("partition {to} may have had a later"));
    pool.saved("a").args([at]).run().fails_with(&why);
    pool.saved("a").run().fails_with(&why);
    let left = words(format!("dump --from={}/partition-{} --group=a", pool.destination(), 1 - to));
    assert_eq!(listed(left).len(), 4);
}

#[test]
fn a_dump_to_a_time_needs_only_the_partition_that_served_then() {
    let pool = Pool::start(1);
    let home = pool.home_of("a");
    pool.save(1 - home);
    pool.fill("a");
    let at = pool.covered_time(home);
    assert_eq!(listed(pool.saved("a").args([&at])), pool.keys("a"));
    let other = (0..).map(|n| format!("g{n}")).find(|it| pool.home_of(it) != home).unwrap();
    pool.saved(&other).args([&at]).run().fails_with(&format!("partition {}", 1 - home));
}

#[test]
fn a_load_refuses_a_dump_that_ends_early() {
    let pool = Pool::start(1);
    let load = |lines: &[Value]| pool.call("load --group=a").input(text_of(lines.to_vec())).run();
    let store = Plain::new();
    (0..2).for_each(|shard| store.put(shard, "unread", "3"));
    let mut plain = store.call("dump").run().success().lines();
    plain[1..].iter_mut().for_each(|line| line["lane"] = line["shard"].to_string().into());
    pool.fill("a");
    let pooled = eventually("the observer is there", || {
        let dump = pool.observe(pool.home_of("a"), "dump --groups --allow-stale");
        Some(dump.run().success().lines()).filter(|lines| lines.len() == 5)
    });
    for dump in [plain, pooled] {
        (1..dump.len()).for_each(|cut| drop(load(&dump[..cut]).fails_with("lacks its last line")));
        load(&dump).success();
    }
}

#[test]
fn a_load_never_overwrites_a_key_of_its_own() {
    let pool = Pool::start(1);
    let line = |n: u32| json!({"key": (n % 1024).to_string(), "value": n.to_string()});
    let load = pool.call("load --group=a --overwrite").input(text_of((0..=1024).map(line)));
    load.run().fails_with("given before");
}

#[test]
fn a_load_replaces_values_that_no_one_answer_can_hold() {
    let pool = Pool::start(1);
    let load = |value: &str| {
        let lines = (0..70).map(|n| json!({"key": n.to_string(), "value": value}));
        pool.call("load --group=a --overwrite").input(text_of(lines)).run().success().last()
    };
    load(&"x".repeat(1_000_000));
    assert_eq!(load("small")["loaded"], 70);
}

#[test]
fn a_dump_of_a_backup_fails_if_it_would_restore_nothing() {
    let pool = Pool::start(1);
    pool.fill("a");
    (0..2).for_each(|node| pool.save(node));
    pool.fill("later");
    for nothing in ["later", "a --lane=z", "a --prefix=z"] {
        pool.saved(nothing).run().fails_with("nothing to restore");
    }
    assert_eq!(listed(pool.saved("a --prefix=t")), ["x:t/1=a"]);
}

#[test]
fn a_dump_that_fails_before_its_first_line_stops_the_load_behind_it() {
    let (source, target, empty) = (Plain::new(), Plain::new(), tempdir().unwrap());
    source.put(0, "k", "v");
    target.put(1, "k", "v");
    let whole = source.call("dump").run().success().stdout;
    for dump in ["dump", "dump --group=a", "dump --groups"] {
        let failed = words(dump.into()).dir(empty.path()).run().stdout;
        target.call("load").input(format!("{whole}{failed}")).run().fails_with("dump failed here");
    }
}

#[test]
fn a_store_does_not_list_its_groups_between_a_seal_and_its_take() {
    let pool = Pool::start(1);
    pool.fill("a");
    (0..2).for_each(|node| pool.save(node));
    let to = pool.move_away("a");
    pool.save(to);
    let all = pool.observe(to, "dump --groups --sealed --allow-stale").run().success().lines();
    let place = Place::of_partition(&pool.destination(), to as u32).unwrap().unwrap();
    let keys_at = |seq| {
        let (target, dir) = (Target { backup: None, seq: Some(seq) }, tempdir().unwrap());
        let shards = 0..target.find(&place).unwrap().unwrap().info.shards;
        let snapshot =
            extract(&place, target, shards, dir.path(), &Work::default()).unwrap().snapshot;
        Observed::new(snapshot, false).unwrap().entries(None, false).map(Iterator::count).ok()
    };
    let take = all[1]["tenure"].as_u64().unwrap();
    assert_eq!([take - 1, take].map(keys_at), [None, Some(4)]);
    assert!(all[0]["positions"][0].is_array());
}

/// A lone store that no node serves.
struct Plain(tempfile::TempDir);

impl Plain {
    fn new() -> Self {
        Self(tempdir().unwrap())
    }

    /// `@` stands for its folder.
    fn beside(&self, text: &str) -> Call {
        words(text.replace('@', &self.0.path().display().to_string()))
    }

    fn call(&self, text: &str) -> Call {
        self.beside(text).dir(self.0.path().join("store"))
    }

    fn put(&self, shard: u32, key: &str, value: &str) {
        let commit = json!({"ops": [{"op": "put", "shard": shard, "key": key, "value": value}]});
        self.call("apply --create --shards=2").input(commit.to_string()).run().success();
    }
}

#[test]
fn a_backup_by_hand_copies_again_what_is_damaged() {
    let store = Plain::new();
    let noise = (0..2000u32).map(|n| blake3::hash(&n.to_le_bytes()).to_string());
    store.put(0, "k", &String::from_iter(noise));
    store.call("compact").run().success();
    store.call("backup --to=@/place --skip-history").run().success();
    let packs = fs::read_dir(store.0.path().join("place/packs")).unwrap().map(Result::unwrap);
    let table = packs.max_by_key(|pack| pack.metadata().unwrap().len()).unwrap().path();
    let mut bytes = fs::read(&table).unwrap();
    bytes[1000] ^= 1;
    fs::write(table, bytes).unwrap();
    store.put(1, "k", "v");
    store.call("backup --to=@/place").run().success();
    store.beside("restore --from=@/place --dir=@/restored").run().success();
}

#[test]
fn the_loss_of_the_newest_backup_by_hand_shows_until_another_is_made() {
    let store = Plain::new();
    for value in ["oldest", "older", "newest"] {
        store.put(0, "k", value);
        store.call("backup --to=@/place").run().success();
    }
    for number in [3, 2] {
        fs::remove_file(store.0.path().join(format!("place/backups/{number:010}.backup"))).unwrap();
        store.beside("restore --from=@/place --dir=@/restored").run().fails_with("is missing");
        store.beside("backup check --from=@/place").run().fails_with("damage");
    }
    store.call("backup --to=@/place").run().success();
    store.beside("restore --from=@/place --dir=@/restored").run().success();
}

#[test]
fn all_partitions_of_a_destination_have_one_key_or_none() {
    let store = Plain::new();
    store.put(0, "k", "v");
    for key in ["aa", "bb"] {
        fs::write(store.0.path().join(key), key.repeat(32)).unwrap();
    }
    let backup = |to: &str| store.call(&format!("backup --to=@/{to}")).run();
    backup("secret/partition-1 --backup-key=@/aa").success();
    backup("secret/partition-0").fails_with("is encrypted");
    backup("secret/partition-0 --backup-key=@/bb").fails_with("no key in --backup-key opens");
    backup("secret/partition-0 --backup-key=@/aa").success();
    backup("open/partition-2").success();
    backup("open/partition-0 --backup-key=@/aa").fails_with("not encrypted");

    // As if these had begun at the same moment as the others.
    backup("other/partition-3 --backup-key=@/bb").success();
    for (from, name) in [("open", "partition-2"), ("other", "partition-3")] {
        let [from, to] = [from, "secret"].map(|it| store.0.path().join(it).join(name));
        fs::rename(from, to).unwrap();
    }
    backup("secret/partition-2").fails_with("is encrypted");
    backup("secret/partition-3 --backup-key=@/bb").fails_with("no key in --backup-key opens");
    backup("secret/partition-1 --backup-key=@/aa").success();
}
