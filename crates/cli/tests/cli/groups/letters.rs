//! Letters through restores, erasures and outages.

use std::path::Path;

use serde_json::{Value, json};

use super::Pool;
use crate::support::{Call, Cluster, Ran, Running, Signal, eventually, program, shardroot};

impl Pool {
    /// A commit of `from` that adds 1 to the `key` of `to`.
    fn letter(from: &str, to: &str, key: &str) -> Value {
        let ops = [json!({"op": "add", "key": key, "by": 1})];
        json!({"group": from, "ops": [], "send": [{"group": to, "ops": ops}]})
    }

    fn send(&self, commit: &Value) {
        let result = self.apply(std::slice::from_ref(commit)).remove(0);
        assert!(result["seq"].is_u64(), "{result}");
    }

    fn counts(&self, group: &str, key: &str, count: &str) {
        let get = || self.call(&format!("get --group={group} {key}")).run().lines().pop();
        eventually("the letters arrive", || get().filter(|it| it["value"] == count));
    }

    pub(super) fn files_with(&self, text: &str) -> String {
        program("grep").args(["-rla", text]).args([self.dir.path()]).run().stdout
    }

    /// Backs a partition up, and gives what returns it to that backup.
    fn save_point(&self, at: usize) -> impl FnOnce() -> Running {
        let restore = self.blank_backup(at);
        move || {
            let running = restore();
            self.recreate(at).args(["--accept-data-loss"]).run().success();
            running
        }
    }

    fn recreate(&self, at: usize) -> Call {
        let addr = self.cluster.nodes[at]["addr"].as_str().unwrap();
        self.call(&format!("cluster add-partition --recreate={at} z={addr}"))
    }

    /// Gives what starts its node, blank, on that backup.
    fn blank_backup(&self, at: usize) -> impl FnOnce() -> Running {
        let (node, place) =
            (&self.cluster.nodes[at], self.dir.path().join(format!("b/partition-{at}")));
        let dir = Path::new(node["dir"].as_str().unwrap());
        let seq = self.last(&format!("status --partition={at}"))["seq"].as_u64();
        std::fs::create_dir_all(self.dir.path().join("b")).unwrap();
        let backup = || {
            shardroot(["backup", "--durable", "--to"]).args([&place]).dir(dir).run().lines().pop()
        };
        eventually("a backup has that", || backup().filter(|it| it["seq"].as_u64() >= seq));
        move || {
            self.kill(at);
            self.restore(at)
        }
    }

    /// Does that for a node that has ended.
    fn restore(&self, at: usize) -> Running {
        let dir = self.cluster.nodes[at]["dir"].as_str().unwrap();
        let place = self.dir.path().join(format!("b/partition-{at}"));
        eventually("its directory goes", || std::fs::remove_dir_all(dir).ok());
        shardroot(["restore", "--from"]).args([&place]).dir(dir).run().success();
        self.cluster.restart(at)
    }

    /// Copies a lone node's directory as it runs, and gives what starts it on that copy.
    fn disk_copy(&self, at: usize) -> impl FnOnce() -> Running {
        let (dir, copy) =
            (self.cluster.nodes[at]["dir"].as_str().unwrap(), self.dir.path().join("copy"));
        self.cluster.signal(at, Signal::STOP);
        program("cp").args(["-a", dir]).args([&copy]).run().success();
        self.cluster.signal(at, Signal::CONT);
        move || {
            self.kill(at);
            eventually("its directory goes", || std::fs::remove_dir_all(dir).ok());
            std::fs::rename(copy, dir).unwrap();
            let node = self.cluster.restart(at);
            self.accept_old_disk(at);
            node
        }
    }

    /// Runs `call` while observers of partition 0 are shown all that it saves.
    fn with_roots(&self, call: Call) -> Ran {
        let call = std::thread::spawn(|| call.run());
        while !call.is_finished() {
            self.return_root(0);
        }
        call.join().unwrap()
    }

    /// Sends a letter, and waits until its sender knows that it came.
    fn deliver(&self, from: &str, to: &str) {
        self.send(&Self::letter(from, to, "n"));
        let dump = || self.call(&format!("dump --group={from}")).run().status.success();
        eventually("it arrives", || dump().then_some(()));
    }
}

fn two_groups() -> (Pool, String, String) {
    let pool = Pool::start(1);
    let [from, to] = [0, 1].map(|it| pool.some_group_in(it));
    (pool, from, to)
}

#[test]
fn a_receiver_that_goes_back_gets_its_letters_again() {
    let (pool, from, to) = two_groups();
    let letter = Pool::letter(&from, &to, "n");
    pool.send(&letter);
    pool.counts(&to, "n", "1");
    let go_back = pool.save_point(1);
    pool.apply(&vec![letter; 100]);
    pool.counts(&to, "n", "101");

    let dump = || pool.call(&format!("dump --group={from}")).run().status.success();
    eventually("the sender knows that they came", || dump().then_some(()));
    drop(pool.save_point(0));
    let dump = shardroot(["dump", "--group", &from, "--from"]).args([pool.dir.path().join("b")]);
    let dumped = dump.run();

    let _node = go_back();
    pool.counts(&to, "n", "101");
    dumped.fails_with("--without-letters");
}

#[test]
fn a_letter_is_set_aside_though_no_number_is_left() {
    let (pool, from, to) = two_groups();
    pool.last(&format!("put --group={to} text x"));
    pool.last(&format!("put --group={to} undelivered/{} x", "9".repeat(20)));
    ["text", "n"].iter().for_each(|key| pool.send(&Pool::letter(&from, &to, key)));
    pool.counts(&to, "n", "1");
    let kept = pool.last(&format!("scan --group={to} --prefix=undelivered/from"));
    assert!(
        kept["entries"][0]["value"].as_str().unwrap().contains("add \"\" \"text\" 1"),
        "{kept}"
    );
}

#[test]
fn a_backlog_keeps_its_order_around_letters_that_cannot_apply() {
    let (pool, from, to) = two_groups();
    pool.last(&format!("put --group={to} text x"));
    pool.kill(1);
    let is_sound = |n: &u32| n % 97 != 5 && !(300..320).contains(n);
    let letter = |n| {
        let ops = [
            json!({"op": "append", "prefix": "m/", "value": format!("{n}")}),
            json!({"op": "add", "key": if is_sound(&n) { "n" } else { "text" }, "by": 1}),
        ];
        json!({"group": from, "ops": [], "send": [{"group": to, "ops": ops}]})
    };
    pool.apply(&Vec::from_iter((0..700).map(letter)));
    let _receiver = pool.cluster.restart(1);
    let sound = Vec::from_iter((0..700).filter(is_sound).map(|n| json!(n.to_string())));
    pool.counts(&to, "n", &sound.len().to_string());
    let values = |prefix: &str| {
        let page = pool.last(&format!("scan --group={to} --prefix={prefix} --limit=1000"));
        Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| it["value"].clone()))
    };
    assert_eq!(values("m/"), sound);
    assert_eq!(values("undelivered/").len(), 700 - sound.len());
}

#[test]
fn an_erasure_and_a_purge_fail_while_letters_wait() {
    let (pool, from, to) = two_groups();
    pool.kill(1);
    pool.apply(&vec![Pool::letter(&from, &to, "n"); 300]);
    pool.kill(0);
    let _receiver = pool.cluster.restart(1);
    pool.last(&format!("put --group={to} k v"));
    for command in ["erase", "compact --purge"] {
        pool.call(&format!("{command} --group={to} --timeout=5s")).run().fails_with("letters");
    }
    let _sender = pool.cluster.restart(0);
    pool.last(&format!("erase --group={to}"));
    pool.send(&Pool::letter(&from, &to, "later"));
    pool.counts(&to, "later", "1");
    assert_eq!(pool.last(&format!("scan --group={to}"))["entries"].as_array().unwrap().len(), 1);
}

#[test]
fn a_purge_takes_a_deleted_value_from_the_letter_that_brought_it() {
    let (pool, from, to) = two_groups();
    let [group, sender, receiver] = [&format!("--group={to}"), "--partition=0", "--partition=1"];
    for (secret, targets) in [("q7Xw2Kp9Zr4", vec![group]), ("h3Vb8Nd1Ty6", vec![sender, receiver])]
    {
        let ops = [json!({"op": "put", "key": "k", "value": secret})];
        pool.send(&json!({"group": from, "ops": [], "send": [{"group": to, "ops": ops}]}));
        let dump = || pool.call(&format!("dump --group={from}")).run().status.success();
        eventually("it arrives", || dump().then_some(()));
        pool.last(&format!("delete {group} k"));
        targets.iter().for_each(|target| drop(pool.last(&format!("compact --purge {target}"))));
        assert_eq!(pool.files_with(secret), "");
    }
}

#[test]
fn a_retry_after_its_sender_went_back_sends_no_second_letter() {
    let (pool, from, to) = two_groups();
    pool.last(&format!("put --group={from} k v"));
    let (go_back, mut letter) = (pool.save_point(0), Pool::letter(&from, &to, "n"));
    letter["id"] = json!({"client": "api", "n": 1});
    pool.send(&letter);
    pool.counts(&to, "n", "1");
    let _node = go_back();
    pool.counts(&from, "k", "v");
    pool.send(&letter);
    pool.send(&Pool::letter(&from, &to, "later"));
    pool.counts(&to, "later", "1");
    assert_eq!(pool.last(&format!("get --group={to} n"))["value"], "1");
}

#[test]
fn a_purge_leaves_the_name_of_no_erased_sender_or_receiver() {
    let pool = Pool::start(1);
    let [sender, between, receiver] = ["q7Xw2Kp9r4", "other", "h3Vb8Nd1Ty6"];
    for (from, to) in [(sender, between), (between, receiver)] {
        pool.send(&Pool::letter(from, to, "n"));
        pool.counts(to, "n", "1");
    }
    for name in [sender, receiver] {
        assert_ne!(pool.files_with(name), "");
        pool.last(&format!("erase --group={name}"));
        pool.last(&format!("compact --purge --group={name}"));
        assert_eq!(pool.files_with(name), "");
    }
}

/// It keeps more letters than one commit disowns.
#[test]
fn an_erased_senders_name_leaves_its_tables_though_its_letters_can_come_again() {
    let (pool, _, to) = two_groups();
    let names = (0..).map(|it| format!("q7Xw2Kp9r4n{it}"));
    let from = names.into_iter().find(|it| pool.home_of(it) == 0).unwrap();
    pool.last(&format!("put --group={to} k v"));
    let go_back = pool.save_point(1);
    pool.apply(&vec![Pool::letter(&from, &to, "n"); 1100]);
    pool.last(&format!("erase --group={from}"));
    let is_gone = || !["/tables/", "/logs/"].iter().any(|it| pool.files_with(&from).contains(it));
    eventually("only history has the name", || is_gone().then_some(()));
    let _node = go_back();
    pool.counts(&to, "n", "1100");
}

#[test]
fn a_purge_takes_no_letter_that_a_copy_of_its_receiver_lacks() {
    let pool = Pool::start(3);
    let [from, to] = [0, 1].map(|it| pool.some_group_in(it));
    let follower = pool.kill_a_follower(1);
    pool.send(&Pool::letter(&from, &to, "n"));
    let dump = || pool.call(&format!("dump --group={from}")).run().status.success();
    eventually("it arrives", || dump().then_some(()));
    let purge = || pool.call("compact --purge --partition=0").run();
    let held = purge();
    assert!(!held.status.success() && held.stdout.contains("letters: "), "{}", held.stdout);
    let _node = pool.cluster.restart(follower);
    eventually("the purge ends", || purge().status.success().then_some(()));
}

#[test]
fn a_receiver_that_goes_back_behind_its_erasure_has_its_letters_before_their_sender_is_dumped() {
    let (pool, from, to) = two_groups();
    pool.last(&format!("put --group={to} k v"));
    let go_back = pool.save_point(1);
    pool.apply(&vec![Pool::letter(&from, &to, "n"); 200]);
    pool.last(&format!("erase --group={to}"));
    let node = go_back();
    let dump = || pool.call(&format!("dump --group={from}")).run().status.success();
    eventually("they have come again", || dump().then_some(()));
    assert_eq!(pool.last(&format!("get --group={to} n"))["value"], "200");

    drop(node);
    assert!(!dump(), "it may be recreated again");
}

#[test]
fn a_dump_of_a_directory_has_the_letters_between_its_groups() {
    let pool = Pool::start(1);
    let group = pool.some_group_in(0);
    pool.apply(&vec![Pool::letter(&group, &group, "n"); 500]);
    let dir = pool.cluster.nodes[0]["dir"].as_str().unwrap();
    let dump = || Some(pool.with_roots(shardroot(["dump", "--groups", "--dir", dir])));
    let ran = eventually("it is dumped", || dump().filter(|it| it.status.success()));
    assert_eq!(ran.last()["value"], "500");
}

#[test]
fn a_lone_receiver_on_an_old_disk_is_dumped_only_once_its_letters_have_come_again() {
    let (pool, from, to) = two_groups();
    let go_back = pool.disk_copy(1);
    pool.deliver(&from, &to);
    pool.cluster.signal(0, Signal::STOP);
    let _node = go_back();
    let refused = pool.call(&format!("dump --group={to} --timeout=3s")).run();
    pool.cluster.signal(0, Signal::CONT);
    assert!(!refused.status.success(), "it was dumped without its letter: {refused:?}");
    assert_eq!(pool.last(&format!("dump --group={to}"))["key"], "n");
}

#[test]
fn a_lone_sender_on_an_old_disk_refuses_no_commit_whose_letter_may_have_come() {
    let (pool, from, to) = two_groups();
    let with_id = |n: u64| {
        let (mut letter, found) =
            (Pool::letter(&from, &to, "n"), pool.last(&format!("locate --group={from}")));
        letter["id"] = json!({"client": "api", "n": n, "born": found["born"]});
        letter
    };
    let (first, go_back) = (with_id(1), pool.disk_copy(0));
    pool.send(&first);
    pool.counts(&to, "n", "1");
    let _node = go_back();
    pool.last(&format!("put --group={from} text x"));
    let mut later = with_id(2);
    later["ops"] = json!([{"op": "add", "key": "text", "by": 1}]);
    assert_eq!(
        [first, later].map(|it| pool.apply(&[it])[0]["error"].clone()),
        ["unknown", "conflict"]
    );
}

#[test]
fn a_recreation_is_refused_only_behind_letters_that_their_sender_has_let_go_of() {
    let (pool, from, to) = two_groups();
    let too_early = pool.blank_backup(1);
    pool.deliver(&from, &to);
    pool.deliver(&to, &from);
    pool.last(&format!("compact --group={from}"));
    let _sender = pool.blank_backup(0)();
    pool.recreate(0).run().success();
    let _receiver = too_early();
    pool.recreate(1).run().fails_with("partition 0 no longer keeps the letters");
    pool.recreate(1).args(["--accept-data-loss"]).run().success();
}

#[test]
fn a_recreation_is_refused_behind_letters_whose_sender_let_go_and_then_moved() {
    let (pool, from, to) = two_groups();
    pool.last(&format!("cluster move --group={from} --to=1 --linger=0"));
    let too_early = pool.blank_backup(1);
    pool.deliver(&from, &to);
    pool.last(&format!("compact --group={from}"));
    pool.last(&format!("cluster move --group={from} --to=0"));
    let _receiver = too_early();
    pool.recreate(1).run().fails_with("partition 0 no longer keeps the letters");
}

#[test]
fn a_lone_receivers_restart_leaves_no_other_letter_of_its_sender_in_doubt() {
    let (pool, from, to) = two_groups();
    [&from, &to].iter().for_each(|it| pool.deliver(&from, it));
    // By then the searches that follow its first letters are over.
    std::thread::sleep(std::time::Duration::from_secs(3));
    pool.kill(1);
    let _node = pool.cluster.restart(1);
    pool.last(&format!("dump --group={to}"));
    let dir = pool.cluster.nodes[0]["dir"].as_str().unwrap();
    eventually("the sender's directory is dumped", || {
        pool.return_root(0);
        shardroot(["dump", "--groups", "--within=0s", "--dir", dir])
            .run()
            .status
            .success()
            .then_some(())
    });
}

#[test]
fn a_recreation_is_refused_behind_letters_that_came_with_their_receiver() {
    let (pool, from, to) = two_groups();
    pool.last("cluster auto --balance=off --linger=0s");
    let too_early = pool.blank_backup(1);
    pool.last(&format!("cluster move --group={to} --to=0"));
    pool.deliver(&from, &to);
    pool.last(&format!("compact --group={from}"));
    pool.last(&format!("cluster move --group={to} --to=1"));
    eventually("its old copies go", || pool.states().is_empty().then_some(()));
    let _receiver = too_early();
    pool.recreate(1).run().fails_with("partition 0 no longer keeps the letters");
}

#[test]
fn a_recreation_is_not_refused_from_after_its_last_take() {
    let (pool, from, to) = two_groups();
    pool.deliver(&to, &from);
    pool.last(&format!("compact --group={to}"));
    pool.last("cluster auto --balance=off --linger=0s");
    pool.last(&format!("cluster move --group={from} --to=1"));
    let late_enough = pool.blank_backup(1);
    eventually("its old copy goes", || pool.states().is_empty().then_some(()));
    let _target = late_enough();
    pool.recreate(1).run().success();
}

#[test]
fn a_recreations_refusal_names_lost_letters_beside_its_other_losses() {
    let (pool, from, to) = two_groups();
    let node = pool.blank_backup(1)();
    pool.recreate(1).run().success();
    pool.deliver(&from, &to);
    pool.last(&format!("compact --group={from}"));
    drop(node);
    let _node = pool.restore(1);
    pool.recreate(1).run().fails_with("was last recreated").fails_with("keeps the letters");
}

#[test]
fn a_groups_dump_has_its_letters_to_itself() {
    let pool = Pool::start(1);
    let (group, dir) = (pool.some_group_in(0), pool.cluster.nodes[0]["dir"].as_str().unwrap());
    for (count, is_local) in [("200", false), ("400", true)] {
        pool.apply(&vec![Pool::letter(&group, &group, "n"); 200]);
        let dump = || match is_local {
            true => pool.with_roots(shardroot(["dump", "--group", &group, "--dir", dir])),
            false => pool.call(&format!("dump --group={group}")).run(),
        };
        let ran = eventually("it is dumped", || Some(dump()).filter(|it| it.status.success()));
        assert_eq!(ran.last()["value"], count);
    }
}

#[test]
fn a_replaced_copy_whose_letter_waits_counts_as_having_left() {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool { cluster: Cluster::start(&dir, 3, 1, &["--groups", "--shards=32"]), dir };
    let [from, to] = [0, 2].map(|it| pool.some_group_in(it));
    pool.last(&format!("put --group={from} debit 1"));
    pool.kill(2);
    pool.send(&Pool::letter(&from, &to, "n"));
    pool.last(&format!("cluster move --group={from} --to=1"));
    let dump = |within| {
        let dir = pool.cluster.nodes[0]["dir"].as_str().unwrap();
        pool.with_roots(shardroot(["dump", "--groups", "--sealed", within, "--dir", dir]))
    };
    let is_done = |it: &Ran| it.status.success();
    let ran = eventually("it is dumped", || Some(dump("--within=1s")).filter(is_done));
    assert!(!ran.stdout.contains("debit"), "{}", ran.stdout);
    dump("--within=1h").fails_with("groups left this directory");
}
