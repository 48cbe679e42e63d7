//! Doubtful elections, with a catalogue to ask and without one.

use std::fs;

use serde_json::Value;
use shardroot_groups::fleet::{self, Ask};
use shardroot_groups::records;
use shardroot_server::cluster::seat_of;
use shardroot_store::{DEEDS_SHARD, Read};
use shardroot_wire::pb;

use super::backups::{put_and_back_up, scheduled};
use super::growth::add_replicas;
use super::rig::{CATALOGUE, Rig, copy_dir, faults, reports};
use super::slips::ask;
use crate::support::{Call, Cluster, Signal, eventually, shardroot};

/// A restart of all that comes with a lost disk.
fn lose_power_and_a_disk(rig: &mut Rig, machines: [usize; 3]) {
    machines.into_iter().for_each(|machine| rig.kill(machine));
    fs::remove_dir_all(rig.path(machines[2])).unwrap();
    rig.start_all(machines);
}

fn confirm(rig: &Rig, machine: usize) -> Call {
    rig.call(&["cluster", "confirm", &rig.addr(machine)])
}

fn await_doubt(rig: &Rig, why: &str) -> Value {
    rig.status_when(why, |it| reports(it, why) && reports(it, "`cluster confirm 127."))
}

/// `cluster init` of one partition and a catalogue.
fn init(rig: &Rig) -> Call {
    let (init, file) = (rig.init(1, 3), rig.path("topology.toml"));
    let addrs = CATALOGUE.map(|machine| rig.addr(machine));
    let text = format!("catalogue = {addrs:?}\n{}", fs::read_to_string(&file).unwrap());
    fs::write(file, text).map(|()| init).unwrap()
}

/// Puts a copy of a directory in the place of a stopped machine's.
fn put_back(rig: &mut Rig, copy: &str, machine: usize) {
    fs::remove_dir_all(rig.path(machine)).unwrap();
    copy_dir(&rig.path(copy), &rig.path(machine));
}

#[test]
fn with_no_catalogue_a_lost_disk_in_a_restart_of_all_waits_to_be_confirmed() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    lose_power_and_a_disk(&mut rig, [0, 1, 2]);
    await_doubt(&rig, "no catalogue");
    assert_eq!(seat_of(&rig.path(2)), None);
    rig.kill(1);
    confirm(&rig, 1).run().fails_with("Start it first");
    rig.status_when("it is missed", |it| reports(it, "waiting for node"));
    confirm(&rig, 0).run().fails_with("waiting for node");
    rig.start(1);
    await_doubt(&rig, "no catalogue");
    assert!(confirm(&rig, 0).run().success().stderr.contains("may be lost"));
    // A new epoch would end it.
    traffic.flows();
    assert!(confirm(&rig, 0).run().success().stderr.contains("nothing was confirmed"));
    rig.check(traffic);
}

#[test]
fn with_a_catalogue_it_heals_and_only_that_election_waits_for_the_catalogue() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    rig.add_catalogue();
    lose_power_and_a_disk(&mut rig, [0, 1, 2]);
    traffic.flows();
    rig.healthy();

    (0..3).chain(CATALOGUE).for_each(|machine| rig.kill(machine));
    rig.start_all(0..3);
    traffic.flows();
    rig.status_when("promotions wait", |it| reports(it, "no node can gain a vote"));
    lose_power_and_a_disk(&mut rig, [1, 2, 0]);
    await_doubt(&rig, "the catalogue does not answer");
    rig.start_all(CATALOGUE);
    traffic.flows();
    rig.check(traffic);
}

#[test]
fn the_catalogue_is_confirmed_recovered_and_recreated_and_is_filled_again_each_time() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    rig.add_catalogue();

    let mut heals = |rig: &mut Rig| {
        rig.healthy();
        lose_power_and_a_disk(rig, [0, 1, 2]);
        traffic.flows();
        rig.healthy();
    };
    rig.healthy();
    CATALOGUE[1..].iter().for_each(|&machine| rig.destroy(machine));
    let force = ["cluster", "force-recover", "--partition=catalogue", "--accept-data-loss"];
    eventually("a recovery", || rig.call(&force).run().lines().pop());
    rig.start_all([CATALOGUE[1], CATALOGUE[2]]);
    // Each epoch of the catalogue has lists of its own.
    let lists = ["scan", "--partition=catalogue", "--shard=0", "--prefix=voters/"];
    let count = || Some(rig.call(&lists).run().lines().pop()?["entries"].as_array()?.len());
    eventually("it is filled", || count().filter(|&it| it == 2));
    heals(&mut rig);

    // One that has been recovered is not its own witness.
    lose_power_and_a_disk(&mut rig, CATALOGUE);
    let status = await_doubt(&rig, "no catalogue");
    assert!(faults(&status).iter().all(|it| it["severity"] != "critical"), "{status}");
    assert_eq!(confirm(&rig, CATALOGUE[0]).run().success().last()["partition"], "catalogue");
    rig.healthy();

    CATALOGUE.into_iter().for_each(|machine| rig.destroy(machine));
    rig.start_all(CATALOGUE);
    rig.catalogue_on(CATALOGUE).run().fails_with("--recreate");
    rig.catalogue_on(CATALOGUE).args(["--recreate"]).run().success();
    heals(&mut rig);
    rig.check(traffic);
}

#[test]
fn an_old_disk_among_former_members_neither_leads_nor_seats_them() {
    for has_catalogue in [true, false] {
        let mut rig = Rig::three(&[]);
        if has_catalogue {
            rig.add_catalogue();
        }
        (0..3).for_each(|machine| rig.kill(machine));
        copy_dir(&rig.path(0), &rig.path("old"));
        rig.start_all(0..5);
        rig.healthy();
        rig.kill(1);
        for (old, new) in [(1, 3), (2, 4)] {
            rig.call_at(0, &["cluster", "replace", &rig.addr(old), &rig.addr(new)]).run().success();
        }
        rig.destroy(2);
        rig.put(0, 0, "new").run().success();
        rig.status_when("all is listed", |it| faults(it).is_empty());
        [0, 3, 4].into_iter().for_each(|machine| rig.kill(machine));
        put_back(&mut rig, "old", 0);
        rig.start_all(0..3);
        let get = rig.call_at(0, &["get", "--timeout=6s", "--shard=1", "k"]).run();
        assert!(!get.status.success() && get.lines().is_empty(), "an old disk has answered");
        assert_eq!(seat_of(&rig.path(2)), None);
        if has_catalogue {
            confirm(&rig, 0).run().fails_with("has been replaced");
        }
        rig.kill(1);
        rig.start_all(3..5);
        assert_eq!(rig.get(3, 0), "new");
    }
}

#[test]
fn a_lone_node_asks_the_catalogue_whether_it_has_grown() {
    let mut rig = Rig::blank(3, &[]);
    rig.init(1, 1).run().success();
    rig.add_catalogue();
    rig.put(0, 0, "old").run().success();
    [0].into_iter().chain(CATALOGUE).for_each(|machine| rig.kill(machine));
    ["old", "older"].into_iter().for_each(|copy| copy_dir(&rig.path(0), &rig.path(copy)));
    rig.start(0);
    await_doubt(&rig, "the catalogue does not answer");
    confirm(&rig, 0).run().success();
    assert_eq!(rig.get(0, 0), "old");
    rig.kill(0);
    rig.start_all([0].into_iter().chain(CATALOGUE));
    rig.put(0, 0, "new").run().success();

    add_replicas(&rig, 0, [1, 2]).run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    rig.serve(0).dir(rig.path("old")).args(["--cluster", "test"]).run().left_over_with("has grown");

    // A new catalogue cannot know that.
    CATALOGUE.into_iter().for_each(|machine| rig.destroy(machine));
    put_back(&mut rig, "older", 0);
    rig.start_all([0].into_iter().chain(CATALOGUE));
    rig.catalogue_on(CATALOGUE).args(["--recreate"]).run().success();
    await_doubt(&rig, "the catalogue has no list");
}

#[test]
fn a_rerun_of_init_founds_no_partition_that_only_the_catalogue_remembers() {
    let mut rig = Rig::blank(3, &[]);
    rig.start_all(CATALOGUE);
    init(&rig).run().success();
    (0..3).for_each(|machine| rig.destroy(machine));
    rig.start_all(0..3);
    init(&rig).run().fails_with("was created before");
    assert_eq!(seat_of(&rig.path(0)), None);
}

#[test]
fn init_makes_a_catalogue_that_is_no_partition() {
    let mut rig = Rig::blank(7, &[]);
    init(&rig).args(["--timeout=1s"]).run().fails_with("nothing was changed");
    assert_eq!(seat_of(&rig.path(0)), None);
    rig.start_all(CATALOGUE);
    for _ in 0..2 {
        assert_eq!(init(&rig).run().success().last()["partition"], "catalogue");
    }
    rig.catalogue_on([3, 4, 5]).args(["--recreate"]).run().fails_with("already has the catalogue");
    let added = rig.call(&["cluster", "add-partition", &format!("z={}", rig.addr(3))]).run();
    assert_eq!(added.success().last()["partition"], 1);
    rig.put(CATALOGUE[0], 1, "v").run().success();
    assert!(!rig.put(CATALOGUE[0], u32::MAX, "v").args(["--timeout=2s"]).run().status.success());
    rig.call(&["cluster", "replace", &rig.addr(CATALOGUE[0]), &rig.addr(6)]).run().success();
    rig.destroy(CATALOGUE[0]);
    let status = rig.healthy();
    let count = |field: &str| status[field].as_array().unwrap().len();
    assert_eq!((count("partitions"), count("catalogue")), (2, 3));
}

#[test]
fn a_restore_goes_on_with_the_catalogue_or_makes_it_again() {
    let all = tempfile::tempdir().unwrap();
    let mut rig = scheduled(3, all.path());
    rig.init(1, 3).run().success();
    rig.add_catalogue();
    for lost in [vec![0, 1, 2], [[0, 1, 2], CATALOGUE].concat()] {
        put_and_back_up(&rig, 0, 0, "kept", all.path());
        lost.iter().for_each(|&machine| rig.destroy(machine));
        rig.start_all(lost);
        let restore = shardroot(["cluster", "restore", "--take-over", "--from"]).args([all.path()]);
        assert_eq!(restore.run().success().last()["partition"], "catalogue");
        rig.healthy();
        lose_power_and_a_disk(&mut rig, [0, 1, 2]);
        assert_eq!(rig.get(0, 0), "kept");
    }
    assert!(!all.path().join(format!("partition-{}", u32::MAX)).exists());
}

#[test]
fn cluster_up_runs_a_catalogue_apart_and_brings_it_back() {
    for replicas in [1, 3] {
        let dir = tempfile::tempdir().unwrap();
        let mut cluster = Cluster::start(&dir, 1, replicas, &["--catalogue", "--shards=8"]);
        assert_eq!(cluster.nodes.len(), replicas as usize);
        cluster.call(["put", "--shard=1", "k", "v"]).run().success();
        assert!(cluster.process.stop(Signal::TERM).success());
        if replicas == 3 {
            fs::remove_dir_all(cluster.nodes[0]["dir"].as_str().unwrap()).unwrap();
        }
        let again = Cluster::start(&dir, 1, replicas, &[]);
        assert_eq!(again.call(["get", "--shard=1", "k"]).run().success().last()["value"], "v");
        assert!(
            again.call(["cluster", "status"]).run().success().last()["catalogue"][2].is_object()
        );
    }
}

#[test]
fn the_catalogue_answers_no_read_that_names_no_partition() {
    let mut rig = Rig::blank(1, &[]);
    rig.init(1, 1).run().success();
    rig.add_catalogue();
    let header = Some(pb::Header { version: 1, ..pb::Header::default() });
    let read = |machine| {
        shardroot_server::runtime().unwrap().block_on(async {
            let channel = shardroot_wire::dial(&rig.addr(machine), None).unwrap();
            let request = pb::ReadRequest { header: header.clone(), reads: Vec::new() };
            pb::store_client::StoreClient::new(channel).read(request).await
        })
    };
    read(0).unwrap();
    assert!(read(CATALOGUE[0]).unwrap_err().message().contains("no caller's keys"));
}

#[test]
fn the_catalogue_takes_a_first_list_only_from_one_that_has_led_since_it_asked() {
    let mut rig = Rig::three(&[]);
    rig.add_catalogue();
    let cluster = seat_of(&rig.path(0)).unwrap().cluster;
    let exchange = |partition, offer: &pb::Voters, proof| {
        let (cluster, offer, proof) = (cluster.clone(), Some(offer.clone()), Some(proof));
        let highest = shardroot_store::Level::HIGHEST.number();
        let request =
            pb::VotersRequest { cluster, partition, offer, proof, highest, ..<_>::default() };
        let ask = |machine| {
            shardroot_server::runtime().unwrap().block_on(async {
                let channel = shardroot_wire::dial(&rig.addr(machine), None).unwrap();
                pb::peer_client::PeerClient::new(channel)
                    .exchange_voters(request.clone())
                    .await
                    .ok()
            })
        };
        eventually("its leader answers", || CATALOGUE.into_iter().find_map(ask)).into_inner()
    };
    // A number with no list is as every number is after the catalogue's recovery.
    let (none, unlisted) = (pb::Voters::default(), 7);
    let old = exchange(0, &none, 0);
    let challenge = exchange(unlisted, &old, 0).challenge;
    assert_eq!(exchange(unlisted, &none, 0), none);
    assert_eq!(exchange(unlisted, &old, challenge), old);
}

#[test]
fn a_rerun_finishes_a_lone_partition_whose_node_was_killed_before_it_was_listed() {
    let mut rig = Rig::blank(2, &["--shards=8"]);
    rig.init(1, 1).run().success();
    rig.add_catalogue();
    CATALOGUE.into_iter().for_each(|machine| rig.kill(machine));
    let add =
        |rig: &Rig| rig.call_at(0, &["cluster", "add-partition", &format!("z={}", rig.addr(1))]);
    let first = add(&rig).spawn();
    eventually("the new node waits for the catalogue", || {
        let node = super::slips::ask(&rig, 1, async |mut it| {
            it.describe(pb::DescribeRequest::default()).await
        });
        node.ok()?.into_inner().detail.contains("the catalogue does not answer").then_some(())
    });
    drop(first);
    rig.kill(1);
    rig.start_all([1].into_iter().chain(CATALOGUE));
    add(&rig).run().success();
    rig.put(0, 1, "v").run().success();
}

#[test]
fn one_command_starts_all_that_lack_a_machine_after_a_power_cut() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    rig.add_catalogue();
    rig.healthy();
    (0..3).chain(CATALOGUE).for_each(|machine| rig.kill(machine));
    rig.start_all([0, 1, CATALOGUE[0], CATALOGUE[1]]);
    let confirm =
        |flags: &[&str]| rig.call_at(0, &[&["cluster", "confirm", "--all"], flags].concat()).run();
    let flag = eventually("both ask", || {
        let told = confirm(&[]).stderr;
        let lacks = |machine| told.contains(&format!("without {}", rig.addr(machine)));
        let flag = told.split_whitespace().find(|it| it.starts_with("--accept-data-loss="))?;
        (lacks(2) && lacks(CATALOGUE[2])).then(|| flag.to_owned())
    });
    assert_eq!(confirm(&[&flag]).success().lines().len(), 2);
    // A new epoch would end it.
    traffic.flows();
    assert!(confirm(&[]).success().stderr.contains("no partition asks"));
    rig.start_all([2, CATALOGUE[2]]);
    rig.check(traffic);
}

#[test]
fn it_heals_a_restart_of_all_in_which_a_machine_loses_both_its_disks() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    rig.add_catalogue();
    rig.healthy();
    (0..3).chain(CATALOGUE).for_each(|machine| rig.kill(machine));
    [0, CATALOGUE[0]].into_iter().for_each(|it| fs::remove_dir_all(rig.path(it)).unwrap());
    rig.start_all((0..3).chain(CATALOGUE));
    traffic.flows();
    rig.check(traffic);
}

#[test]
fn its_second_dead_node_is_removed_only_once_the_first_is_called_off() {
    let mut rig = Rig::three(&[]);
    rig.add_catalogue();
    rig.start_all([3, 4]);
    let replace = |rig: &Rig, old, new| {
        rig.call_at(0, &["cluster", "replace", &rig.addr(old), &rig.addr(new)])
    };
    rig.kill(CATALOGUE[0]);
    replace(&rig, CATALOGUE[0], 3).run().success();
    rig.kill(CATALOGUE[1]);
    let word = format!("--off {}`", rig.addr(CATALOGUE[0]));
    replace(&rig, CATALOGUE[1], 4).run().fails_with(&word);
    rig.status_when("it asks too", |it| reports(it, &word));
    replace(&rig, CATALOGUE[1], 4).args(["--off", &rig.addr(CATALOGUE[0])]).run().success();
    rig.healthy();
}

#[test]
fn the_check_fails_while_a_recovered_catalogue_lacks_a_partition_s_list() {
    let mut rig = Rig::three(&[]);
    rig.add_catalogue();
    (0..3).for_each(|machine| rig.kill(machine));
    CATALOGUE[1..].iter().for_each(|&machine| rig.destroy(machine));
    let force = ["cluster", "force-recover", "--partition=catalogue", "--accept-data-loss"];
    eventually("the recovery", || rig.call(&force).run().status.success().then_some(()));
    rig.start_all([CATALOGUE[1], CATALOGUE[2]]);
    let status = rig.status_when("it is named", |it| reports(it, "no list of its voters"));
    let is_it = |it: &&Value| it["message"].to_string().contains("no list of its voters");
    assert_eq!(faults(&status).into_iter().find(is_it).unwrap()["severity"], "degraded");
    rig.start_all(0..3);
    rig.healthy();
    lose_power_and_a_disk(&mut rig, [0, 1, 2]);
    rig.healthy();
}

#[test]
fn a_lone_disk_from_before_the_catalogue_hears_of_it_before_it_serves() {
    let mut rig = Rig::blank(2, &["--shards=8"]);
    rig.init(2, 1).run().success();
    rig.kill(1);
    // Only the map goes back, in place, so the directory does not pass for a copy.
    let maps = ["map", "map.spare"].map(|name| rig.path(1).join(name));
    let old = maps.each_ref().map(|file| fs::read(file).unwrap());
    rig.start(1);
    rig.add_catalogue();
    (0..2).for_each(|machine| rig.kill(machine));
    maps.iter().zip(old).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    // The node left can tell it, but has no quorum to give it leave.
    CATALOGUE[1..].iter().for_each(|&machine| rig.kill(machine));
    rig.start(1);
    eventually("it waits for leave", || {
        let node = ask(&rig, 1, async |mut it| it.describe(pb::DescribeRequest::default()).await);
        let node = node.ok()?.into_inner();
        assert_ne!(node.role(), pb::Role::Leader);
        node.detail.contains("the catalogue does not answer").then_some(())
    });
}

#[test]
fn a_follower_of_the_catalogue_passes_on_what_only_its_leader_can_answer() {
    let mut rig = Rig::three(&[]);
    rig.add_catalogue();
    let cluster = seat_of(&rig.path(0)).unwrap().cluster;
    let runtime = shardroot_server::runtime().unwrap();
    let _entered = runtime.enter();
    let highest = shardroot_store::Level::HIGHEST.number();
    let read_note = Ask::Read(vec![Read::Get { shard: DEEDS_SHARD, key: "note/0/".into() }]);
    let note = pb::PoolCall {
        header: Some(pb::Header {
            partition: Some(u32::MAX),
            generation: seat_of(&rig.path(CATALOGUE[0])).unwrap().generation,
            ..<_>::default()
        }),
        cluster: cluster.as_ref().unwrap().nonce,
        call: records::encode(&fleet::Call { origin: None, ask: read_note }),
        caller: Some(pb::PoolCaller { partition: 0, generation: u64::MAX, era: u64::MAX }),
        // Machines that have gone back to snapshots run the last release, and must hear their note.
        highest: shardroot_store::Level::LOWEST.number(),
    };
    let mut passed_on = 0;
    for (unlisted, machine) in (7..).zip(CATALOGUE) {
        let channel = shardroot_wire::dial(&rig.addr(machine), None).unwrap();
        let mut node = pb::peer_client::PeerClient::new(channel);
        let mut exchange = |partition, offer: &pb::Voters| {
            let (cluster, offer) = (cluster.clone(), Some(offer.clone()));
            let usual = pb::VotersRequest { highest, passes_on: true, ..<_>::default() };
            let request = pb::VotersRequest { cluster, partition, offer, ..usual };
            eventually("an answer", || runtime.block_on(node.exchange_voters(request.clone())).ok())
        };
        let list = exchange(0, &pb::Voters::default()).into_inner();
        assert_eq!(exchange(unlisted, &list).into_inner(), list);
        passed_on += usize::from(runtime.block_on(node.pass_on(note.clone())).is_ok());
    }
    assert!(passed_on > 0);
}
