//! Damage that no peer can repair yet is worked round, and shown.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use super::faults::damage;
use super::rig::{Rig, reports};
use crate::support::{Node, Signal, eventually, shardroot};

/// Long enough for the flipped byte to lie in its block.
const VALUE: &str = "the quick brown fox jumps over a lazy dog";

#[test]
fn with_one_node_down_and_another_damaged_the_third_answers() {
    let mut rig = Rig::three(&[]);
    let [leader, down, _] = rig.roles();
    rig.put(leader, 0, VALUE).run().success();
    rig.call(&["compact"]).run().success();
    rig.kill(down);
    damage(&rig, leader, "tables", "00001-");

    assert_eq!(rig.get(leader, 0), VALUE);
    rig.status_when("the damage is named", |status| reports(status, "tables/00001-"));
    for _ in 0..6 {
        let get = rig.call(&["get", "--follower-reads", "--shard", "1", "k"]);
        assert_eq!(get.run().success().last()["value"], VALUE);
    }
}

#[test]
fn a_lone_node_scrubs_and_shows_what_it_finds() {
    let rig = Rig::blank(0, &[]);
    let mut node = Node::start(rig.path(0), &[]);
    node.call(["put", "--shard", "3", "k", "hello"]).run().success();
    node.process.stop(Signal::TERM);
    damage(&rig, 0, "logs", "00003-");

    let metrics = rig.addr(0);
    let node = Node::start(rig.path(0), &["--scrub-period", "200ms", "--metrics", &metrics]);
    eventually("status names the file", || {
        let status = node.call(["status"]).run().success().last();
        status["nodes"][0]["damage"].to_string().contains("logs/00003-").then_some(())
    });
    let (mut socket, mut text) = (TcpStream::connect(metrics).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n").unwrap();
    socket.read_to_string(&mut text).unwrap();
    assert!(text.contains("shardroot_damaged_shards{partition=\"0\"} 1"), "{text}");
}

#[test]
fn a_purge_does_not_wait_for_the_scrub() {
    let rig = Rig::blank(0, &[]);
    let mut node = Node::start(rig.path(0), &[]);
    node.call(["put", "--shard", "3", "k", "hello"]).run().success();
    node.call(["put", "--shard", "4", "k", "hello"]).run().success();
    node.process.stop(Signal::TERM);
    damage(&rig, 0, "logs", "00003-");
    damage(&rig, 0, "logs", "00004-");

    // Once it has found one of them, it rests for as many seconds as that file has bytes.
    let node = Node::start(rig.path(0), &["--scrub-period", "200ms", "--scrub-rate", "1B"]);
    node.call(["put", "--shard", "5", "k", "hello"]).run().success();
    eventually("the scrub is under way", || {
        let status = node.call(["status"]).run().success().last();
        status["nodes"][0]["damage"].to_string().contains("logs/").then_some(())
    });
    node.call(["compact", "--purge", "--shard", "5"]).run().success();
}

#[test]
fn a_running_node_mends_its_label() {
    let rig = Rig::three(&[]);
    let path = rig.path(0).join("label");
    let label = fs::read(&path).unwrap();
    fs::write(&path, &label[1..]).unwrap();
    eventually("the label is whole", || (fs::read(&path).unwrap() == label).then_some(()));
    shardroot(["backup", "--to"]).args([rig.path("place")]).dir(rig.path(0)).run().success();
}

#[test]
fn a_lone_store_with_a_damaged_label_is_backed_up_and_told_what_helps() {
    let dir = tempfile::tempdir().unwrap();
    let (store, place) = (dir.path().join("store"), dir.path().join("place"));
    shardroot(["put", "--create", "--shard", "1", "k", "v"]).dir(&store).run().success();
    let back_up = || shardroot(["backup", "--to"]).args([&place]).dir(&store).run();
    fs::write(store.join("label"), "garbled").unwrap();
    back_up().success();
    let verify = || shardroot(["verify"]).dir(&store).run();
    assert!(verify().lines().iter().any(|it| it.to_string().contains("stop the node and remove")));
    fs::remove_file(store.join("label")).unwrap();
    verify().success();
}
