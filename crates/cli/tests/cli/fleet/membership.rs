//! Machines are swapped, and a partition that cannot heal is forced on.

use std::io::Write;

use shardroot_store::Commit;

use super::rig::{Rig, reports};
use crate::returned::commit_unanswered;
use crate::support::{Signal, eventually, shardroot, signal};

#[test]
fn every_machine_is_replaced_while_commits_go_on() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    let [leader, dead, follower] = rig.roles();
    rig.destroy(dead);
    for (old, new) in [(dead, 3), (leader, 4), (follower, 5)] {
        rig.start(new);
        let replace = ["cluster", "replace", &rig.addr(old), &rig.addr(new)];
        let placed = rig.call(&replace).run().success().stdout;
        assert!(placed.contains(&rig.addr(new)) && !placed.contains(&rig.addr(old)), "{placed}");
        assert_eq!(rig.call_at(new, &replace).run().success().stdout, placed);
        traffic.flows();
    }
    rig.kill(leader);
    rig.kill(follower);
    rig.check(traffic);
}

#[test]
fn a_replacement_must_be_blank_and_keep_the_zones_apart() {
    let mut rig = Rig::three(&[]);
    let [old, peer, new] = [0, 1, 3].map(|machine| rig.addr(machine));
    rig.start(3);
    rig.call(&["cluster", "replace", &old, &new, "--zone", "z1"]).run().fails_with("both in zone");
    rig.call(&["cluster", "replace", &old, &peer]).run().fails_with("already a node");
    rig.call(&["cluster", "replace", &old, &old]).run().fails_with("rejoins by itself");
    rig.call(&["cluster", "replace", &rig.addr(4), &new]).run().fails_with("has no node");
    assert!(!rig.path(3).exists());
}

#[test]
fn one_survivor_waits_until_an_operator_accepts_the_risk() {
    let mut rig = Rig::three(&[]);
    let [survivor, lost, also_lost] = rig.roles();
    rig.put(survivor, 0, "kept").run().success();
    let force = ["cluster", "force-recover", "--partition", "0"];
    rig.call(&force).run().fails_with("needs no recovery");
    rig.destroy(lost);
    rig.destroy(also_lost);
    rig.status_when("it has no leader", |status| reports(status, "no leader"));
    let consent = rig.call(&force).run().consent();

    rig.call(&force).args([consent]).run().success();
    assert_eq!(rig.get(survivor, 0), "kept");
    let alone = rig.put(survivor, 0, "on one disk").args(["--timeout=1s"]).run();
    assert!(!alone.status.success(), "a commit has one copy");
    rig.start(lost);
    rig.put(survivor, 0, "after").args(["--timeout=90s"]).run().success();
    rig.start(3);
    rig.call(&["cluster", "replace", &rig.addr(also_lost), &rig.addr(3)]).run().success();
    rig.healthy();
    rig.destroy(survivor);
    assert_eq!(rig.get(3, 0), "after");
}

#[test]
fn a_replaced_survivor_whose_recovery_saved_nothing_exits_and_stops_nobody() {
    let mut rig = Rig::three(&[]);
    let [first, second, dead] = rig.roles();
    rig.put(first, 0, "kept").run().success();
    rig.status_when("all have it", |status| {
        status["partitions"][0]["nodes"].as_array().unwrap().iter().all(|it| it["seq"] == 1)
    });
    let force = |rig: &Rig, node, off: usize| {
        let off = format!("--off={},{}", rig.addr(off), rig.addr(dead));
        let words = ["cluster", "force-recover", "--partition=0", "--accept-data-loss", &off];
        eventually("a recovery", || rig.call_at(node, &words).run().status.success().then_some(()));
    };
    [second, dead].into_iter().for_each(|node| rig.kill(node));
    force(&rig, first, second);
    rig.kill(first);
    rig.start_all([second, 3, 4]);
    force(&rig, second, first);
    for (old, new) in [(first, 3), (dead, 4)] {
        let words = ["cluster", "replace", &rig.addr(old), &rig.addr(new)];
        rig.call_at(second, &words).run().success();
    }
    rig.healthy();

    let serve = rig.serve(first).dir(rig.path(first)).args(["--cluster", "test"]);
    assert_eq!(serve.spawn().wait().code(), Some(78), "it is left over");
    assert_eq!(rig.get(second, 0), "kept");
    rig.put(second, 0, "after").run().success();
}

#[test]
fn a_token_does_not_accept_the_loss_of_a_node_that_has_gone_since() {
    let mut rig = Rig::three(&[]);
    let [lost, ahead, behind] = rig.roles();
    rig.kill(behind);
    rig.put(lost, 0, "kept").run().success();
    rig.destroy(lost);
    rig.kill(ahead);
    [ahead, behind].into_iter().for_each(|node| rig.start(node));
    let force = ["cluster", "force-recover", "--partition=0"];
    let consent = eventually("both answer", || {
        let ran = rig.call_at(behind, &force).run();
        // After a crash it may not know that its last commit was saved.
        let has_it = ["at seq 1, LOSES", "up to seq 1,"].iter().any(|it| ran.stderr.contains(it));
        (has_it && ran.stderr.contains(&format!("from {},", rig.addr(ahead))))
            .then(|| ran.consent())
    });
    rig.kill(ahead);
    rig.call(&force).args([&consent]).run().fails_with("not the loss that you accepted");
    rig.start(ahead);
    eventually("it is back", || {
        rig.call(&force).args([&consent]).run().status.success().then_some(())
    });
    assert_eq!(rig.get(ahead, 0), "kept");
}

#[test]
fn a_forced_recovery_refuses_clients_and_cursors_that_saw_what_it_lost() {
    let mut rig = Rig::three(&[]);
    let [lost, also_lost, survivor] = rig.roles();
    rig.put(lost, 0, "kept").run().success();
    eventually("the survivor has it", || {
        let status = shardroot(["status"]).dir(rig.path(survivor)).run().success().last();
        (status["seq"] == 1).then_some(())
    });
    rig.kill(survivor);
    rig.put(lost, 0, "lost").run().success();
    let mut client = rig.call(&["apply"]).spawn();
    let mut stdin = client.stdin();
    let mut get = || {
        writeln!(stdin, r#"{{"get":{{"shard":1,"key":"k"}}}}"#).unwrap();
        client.line()
    };
    assert_eq!(get()["value"], "lost");
    let watcher = rig.call(&["watch", "--from", "1"]).spawn();
    let cursor = watcher.line()["cursor"].as_str().unwrap().to_owned();
    drop(watcher);
    [lost, also_lost].into_iter().for_each(|machine| rig.destroy(machine));

    // The client is held still until the lost seq has been used again.
    signal(client.pid(), Signal::STOP);
    rig.start(survivor);
    let force =
        ["cluster", "force-recover", "--partition", "0", "--accept-data-loss", "--one-copy"];
    rig.call(&force).run().success();
    (0..3).for_each(|_| drop(rig.put(survivor, 0, "new").run().success()));
    signal(client.pid(), Signal::CONT);
    let answer = get();
    assert!(answer["message"].to_string().contains("forced to recover"), "{answer}");
    let watch = ["watch", "--no-follow", "--from", &cursor];
    rig.call(&watch).run().fails_with("another epoch");
    shardroot(watch).dir(rig.path(survivor)).run().fails_with("another epoch");
}

#[test]
fn a_lost_node_s_directory_is_never_read_short_of_its_last_saved_commit() {
    let mut rig = Rig::three(&[]);
    let [lost, also_lost, survivor] = rig.roles();
    let are_at = |rig: &Rig, seq: u64, count| {
        rig.status_when("they have the commit", |it| {
            let nodes = it["partitions"][0]["nodes"].as_array().unwrap().iter();
            nodes.filter(|node| node["seq"] == seq).count() == count
        })
    };
    rig.put(lost, 0, "kept").run().success();
    are_at(&rig, 1, 3);
    rig.kill(survivor);
    // A crash loses the word that a root was returned. Here no such word is ever written.
    for machine in [lost, also_lost] {
        commit_unanswered(&rig.addr(machine), Commit::new().put(1, "k", "last"));
    }
    are_at(&rig, 2, 2);
    [lost, also_lost].into_iter().for_each(|machine| rig.kill(machine));
    rig.start(survivor);
    let force = ["cluster", "force-recover", "--partition=0", "--accept-data-loss", "--one-copy"];
    rig.call(&force).run().success();
    rig.start(lost);
    rig.status_when("it says what to do", |it| reports(it, "--durable --in-flight keep"));

    let dir = rig.path(lost);
    let read = |words: &str| shardroot(words.split(' ')).dir(&dir).run();
    eventually("it has noted the recovery", || {
        read("get --shard=1 k").stderr.contains("add --durable").then_some(())
    });
    assert!(!read("dump --durable").stdout.contains("kept"));
    rig.kill(lost);
    read("dump --allow-stale").fails_with("add --durable");
    for words in ["dump", "get --shard=1 k"] {
        let line = read(&format!("{words} --durable --in-flight=keep")).success().last();
        assert_eq!(line["value"], "last");
    }
}
