//! A standby region, and where it meets the other features.

use std::fs;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::{Value, json};
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::pb::{ClusterMap, Header, Regions, WatchRequest};

use super::rig::{CATALOGUE, Rig, reports};
use super::slips::{map_of, share};
use crate::support::{Call, Ran, Running, eventually, shardroot};

/// Partition `p` is on the machines from `3 * p` at home, and from `WEST + 3 * p` in the west.
const WEST: usize = 6;

/// The zone of a machine. The catalogue has one at home, one in the west and one in neither.
fn zone(machine: usize) -> String {
    match CATALOGUE.iter().position(|&it| it == machine) {
        Some(at) => ["z0", "w0", "third"][at].into(),
        None => format!("{}{}", if machine < WEST { "z" } else { "w" }, machine % 3),
    }
}

fn zones(rig: &Rig, machines: impl Iterator<Item = usize> + Clone) -> String {
    let names = std::collections::BTreeSet::from_iter(machines.clone().map(zone));
    let line = |name| {
        let near = machines.clone().filter(|&it| zone(it) == name).map(|it| rig.addr(it));
        format!("{name} = {:?}\n", Vec::from_iter(near))
    };
    names.into_iter().map(line).fold("[zones]\n".into(), |text, line| text + &line)
}

fn placed(rig: &Rig, machines: impl Iterator<Item = usize>) -> String {
    Vec::from_iter(machines.map(|it| format!("{}={}", zone(it), rig.addr(it)))).join(" ")
}

fn call(rig: &Rig, words: &str) -> Call {
    rig.call(&Vec::from_iter(words.split(' ')))
}

fn run(rig: &Rig, words: &str) -> Ran {
    call(rig, words).run()
}

fn apply(rig: &Rig, request: Value) -> Value {
    call(rig, "apply --timeout=90s").input(request.to_string()).run().success().last()
}

/// A cluster at home, with a catalogue in three places.
fn at_home(partitions: usize, is_pool: bool, flags: &[&str]) -> Rig {
    let mut rig = Rig::blank(3 * partitions, flags);
    rig.start_all(CATALOGUE);
    let mut text = format!(
        "cluster = 'test'\nshards = 16\ncatalogue = {:?}\n{}",
        CATALOGUE.map(|it| rig.addr(it)),
        zones(&rig, (0..3 * partitions).chain(CATALOGUE))
    );
    for first in (0..3 * partitions).step_by(3) {
        text += &format!("[[partition]]\nnodes = {:?}\n", [0, 1, 2].map(|it| rig.addr(first + it)));
    }
    fs::write(rig.path("topology.toml"), text).unwrap();
    let init = shardroot(["cluster", "init"]).args(is_pool.then_some("--groups"));
    init.args([rig.path("topology.toml")]).run().success();
    run(&rig, "cluster auto --balance=off").success();
    rig
}

fn add(rig: &Rig, name: &str, machines: Range<usize>) -> Ran {
    fs::write(rig.path("region.toml"), zones(rig, machines)).unwrap();
    call(rig, &format!("cluster region add {name}")).args([rig.path("region.toml")]).run()
}

fn in_two_regions(partitions: usize, is_pool: bool, flags: &[&str]) -> Rig {
    let (mut rig, west) = (at_home(partitions, is_pool, flags), WEST..WEST + 3 * partitions);
    rig.start_all(west.clone());
    add(&rig, "west", west).success();
    rig
}

/// A standby that a crowded machine has held up for a second is a reason to refuse.
fn switch(rig: &Rig, to: &str) -> Vec<Value> {
    eventually("the switch", || {
        let ran = run(rig, &format!("cluster region switch --to {to}"));
        assert!(ran.status.success() || ran.stderr.contains("nothing was changed"), "{ran:?}");
        ran.status.success().then(|| ran.lines())
    })
}

/// The machines of a partition that have `role`.
fn with_role(rig: &Rig, status: &Value, partition: usize, role: &str) -> Vec<usize> {
    let nodes = status["partitions"][partition]["nodes"].as_array().unwrap();
    let has_it = |&it: &usize| nodes.iter().any(|n| n["addr"] == rig.addr(it) && n["role"] == role);
    (0..16).filter(has_it).collect()
}

fn can_take_over(rig: &Rig) -> Value {
    rig.status_when("all is well", |it| it["healthy"] == true && it["can_take_over"] == true)
}

#[test]
fn a_switch_and_the_way_back_fail_no_commit_and_leave_six_equal_copies() {
    let mut rig = at_home(1, false, &[]);
    let mut traffic = rig.traffic();
    assert_eq!(rig.healthy().get("can_take_over"), None);
    rig.start_all(WEST..WEST + 3);
    let added = add(&rig, "west", WEST..WEST + 3).success().lines();
    assert_eq!(added[0]["nodes"].as_array().unwrap().len(), 6);
    assert_eq!(add(&rig, "west", WEST..WEST + 3).success().lines(), added);

    for (to, standbys) in [("west", [0, 1, 2]), ("west", [0, 1, 2]), ("home", [6, 7, 8])] {
        assert_eq!(switch(&rig, to)[0]["how"], "swapped");
        let status = can_take_over(&rig);
        assert_eq!(status["active_region"], to);
        assert_eq!(with_role(&rig, &status, 0, "standby"), standbys);
        traffic.flows();
    }
    rig.check(traffic);
    rig.status_when("the roots are equal", |status| {
        let nodes = status["partitions"][0]["nodes"].as_array().unwrap();
        let lags = nodes.iter().filter(|node| node["lag_ms"].is_u64());
        lags.count() == 3 && nodes.iter().all(|node| node["root"] == nodes[0]["root"])
    });
}

#[test]
fn a_region_that_could_not_take_over_is_refused() {
    let mut rig = Rig::three(&[]);
    rig.start_all(WEST..WEST + 6);
    let west = WEST..WEST + 3;
    run(&rig, "cluster region switch --to west").fails_with("no standby region");
    add(&rig, "west", west.clone()).fails_with("needs a catalogue");
    rig.add_catalogue();
    add(&rig, "west", west.clone()).fails_with("one in a third place");
    drop(rig);

    let mut rig = at_home(1, false, &[]);
    rig.start_all(WEST..WEST + 6);
    add(&rig, "home", west.clone()).fails_with("is the active region");
    add(&rig, "west", 0..3).fails_with("zones of its own");
    add(&rig, "west", WEST..WEST + 2).fails_with("whole partitions");
    add(&rig, "west", WEST..WEST + 6).fails_with("needs 3 new nodes");
    assert_eq!(rig.healthy().get("can_take_over"), None, "something was changed");
    add(&rig, "west", west).success();
    add(&rig, "east", WEST + 3..WEST + 6).fails_with("two regions at most");
    run(&rig, "cluster region switch --to east").fails_with("are home and west");
    run(&rig, "cluster region remove home").fails_with("is the active region");
    let replace = format!("cluster replace {} {}", rig.addr(WEST), rig.addr(WEST + 3));
    run(&rig, &format!("{replace} --zone z0")).fails_with("not in the region");
    run(&rig, &replace).success();
    rig.kill(WEST + 1);
    rig.status_when("it is missed", |it| reports(it, &format!("{} is down", rig.addr(WEST + 1))));
    run(&rig, "cluster region switch --to west").fails_with("does not keep up");
}

#[test]
fn a_standby_with_no_leader_answers_only_reads_that_may_be_as_stale_as_it_is() {
    let mut rig = in_two_regions(1, true, &[]);
    let seq = run(&rig, "put --group=acme k v").success().last()["seq"].clone();
    let get = |rig: &Rig, flags: &[&str]| {
        rig.call_at(WEST, &[&["get", "--group=acme", "k"], flags].concat()).run()
    };
    assert_eq!(get(&rig, &["--max-stale=0"]).success().last()["version"], seq);
    rig.status_when("the standbys have it", |status| {
        let nodes = status["partitions"][0]["nodes"].as_array().unwrap();
        nodes.iter().all(|node| node["seq"].as_u64() >= seq.as_u64())
    });

    (0..3).chain([CATALOGUE[0]]).for_each(|machine| rig.kill(machine));
    rig.status_when("they have lost it", |status| {
        let nodes = status["partitions"][0]["nodes"].as_array().unwrap();
        nodes.iter().filter(|node| node["lag_ms"].as_u64() > Some(2000)).count() == 3
    });
    assert_eq!(get(&rig, &["--max-stale=1h", "--timeout=90s"]).success().last()["value"], "v");
    let scan = rig.call_at(WEST, &["scan", "--group=acme", "--max-stale=1h", "--timeout=90s"]);
    assert_eq!(scan.run().success().last()["entries"][0]["value"], "v");
    for flags in [&["--timeout=1s"][..], &["--timeout=1s", "--max-stale=2s"]] {
        assert!(!get(&rig, flags).status.success(), "it answered with {flags:?}");
    }
}

#[tokio::test]
async fn a_standby_feeds_a_caller_that_may_be_stale() {
    let rig = in_two_regions(1, false, &[]);
    run(&rig, "put --shard=0 k v").success();
    let mut standby = StoreClient::new(shardroot_wire::dial(&rig.addr(WEST), None).unwrap());
    let header = Some(Header { max_stale_micros: Some(1), ..Header::default() });
    let request = WatchRequest { header, cursor: "0".into(), ..WatchRequest::default() };
    for _ in 0..100 {
        // One that a crowded machine has held up refuses for a moment.
        if let Ok(batches) = standby.watch(request.clone()).await
            && let Ok(Some(batch)) = batches.into_inner().message().await
            && !batch.changes.is_empty()
        {
            return;
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    panic!("it never sends the commit");
}

#[test]
fn a_takeover_keeps_what_it_prints_and_is_not_undone() {
    let mut rig = in_two_regions(2, true, &[]);
    let seq = run(&rig, "put --group=acme k v").success().last()["seq"].clone();
    let partition = run(&rig, "locate --group=acme").success().last()["partition"].clone();
    let number = partition.as_u64().unwrap() as usize;
    rig.status_when("the standbys have it", |status| {
        let nodes = status["partitions"][number]["nodes"].as_array().unwrap();
        nodes.iter().all(|node| node["seq"].as_u64() >= seq.as_u64())
    });
    (0..WEST).chain([CATALOGUE[0]]).for_each(|machine| rig.kill(machine));
    let switch = |rig: &Rig, flags: &[&str]| {
        rig.call_at(WEST, &[&["cluster", "region", "switch"], flags].concat()).run()
    };
    switch(&rig, &["--to=west"]).fails_with("A takeover LOSES");

    let lines = eventually("the takeover", || {
        let ran = switch(&rig, &["--to=west", "--accept-data-loss"]);
        (!ran.stderr.contains("nothing was changed")).then(|| ran.success().lines())
    });
    assert!(lines.len() == 2 && lines.iter().all(|it| it["how"] == "forced"), "{lines:?}");
    let line = &lines[number];
    assert!(line["seq"].as_u64() >= seq.as_u64() && line["complete_until"].is_string(), "{line}");
    let get = rig.call_at(WEST, &["get", "--group=acme", "k", "--timeout=90s"]);
    assert_eq!(get.run().success().last()["version"], seq);
    rig.call_at(WEST, &["put", "--group=acme", "k", "w", "--timeout=90s"]).run().success();
    let again = eventually("a rerun", || {
        Some(switch(&rig, &["--to=west"])).filter(|ran| ran.status.success())
    });
    let mut line = line.clone();
    line["complete_until"] = Value::Null;
    assert_eq!(again.lines()[number], line);
    switch(&rig, &["--to=home", "--accept-data-loss"]).fails_with("nothing was changed");
}

#[test]
fn a_takeover_has_each_commit_that_was_returned_before_the_time_that_it_prints() {
    let mut rig = in_two_regions(1, false, &[]);
    let mut receipts = Vec::new();
    let mut put = |rig: &Rig| {
        let put = rig.call_at(0, &["put", "--shard=0", &receipts.len().to_string(), "v"]);
        let seq = put.args(["--timeout=90s"]).run().success().last()["seq"].as_u64().unwrap();
        receipts.push((seq, SystemTime::now()));
    };
    put(&rig);
    let first = SystemTime::now();
    rig.status_when("the standbys know that they have it", |status| {
        let nodes = status["partitions"][0]["nodes"].as_array().unwrap().iter();
        let lags = nodes.filter_map(|it| it["lag_ms"].as_u64()).map(Duration::from_millis);
        lags.filter(|&lag| lag + Duration::from_secs(2) < first.elapsed().unwrap()).count() == 3
    });
    (0..5).for_each(|_| put(&rig));
    // They hear nothing from here on, so the last commits may be lost.
    (WEST..WEST + 3).for_each(|machine| rig.signal(machine, Signal::STOP));
    std::thread::sleep(Duration::from_secs(2));
    (0..5).for_each(|_| put(&rig));
    (0..3).chain([CATALOGUE[0]]).for_each(|machine| rig.kill(machine));
    (WEST..WEST + 3).for_each(|machine| rig.signal(machine, Signal::CONT));

    let line = eventually("the takeover", || {
        let words =
            ["cluster", "region", "switch", "--to=west", "--accept-data-loss", "--off=home"];
        let ran = rig.call_at(WEST, &words).run();
        (!ran.stderr.contains("nothing was changed")).then(|| ran.success().last())
    });
    let until = humantime::parse_rfc3339(line["complete_until"].as_str().unwrap()).unwrap();
    assert!(receipts[0].1 < until, "{line} promises nothing");
    for (key, (seq, returned)) in receipts.into_iter().enumerate() {
        let get = rig.call_at(WEST, &["get", "--shard=0", &key.to_string(), "--timeout=90s"]);
        let is_kept = get.run().last()["version"] == seq;
        assert_eq!(is_kept, Some(seq) <= line["seq"].as_u64(), "seq {seq} and {line}");
        assert!(is_kept || returned >= until, "seq {seq} is lost, against {line}");
    }
}

#[test]
fn receipts_cursors_letters_timers_rules_and_holds_outlast_a_switch() {
    let rig = in_two_regions(1, true, &[]);
    run(&rig, "put --group=acme early v").success();
    let watcher = call(&rig, "watch --group=acme --snapshot --timeout=90s").spawn();
    let next_commit = |feed: &Running| {
        eventually("a commit", || Some(feed.line()).filter(|line| line["ops"].is_array()))
    };
    // A cursor may come before the snapshot is taken, which would then hold the commit's key.
    eventually("the snapshot", || (watcher.line()["key"] == "early").then_some(()));
    let count = json!({"op": "add", "key": "count", "by": 1});
    let commit = |n: u32| {
        let letter = json!({"group": "zeta", "ops": [count]});
        json!({"group": "acme", "id": {"client": "c", "n": n}, "ops": [count], "send": [letter]})
    };
    let first = apply(&rig, commit(1));
    next_commit(&watcher);
    let cursor = eventually("a cursor", || Some(watcher.line()["cursor"].as_str()?.to_owned()));
    let located = run(&rig, "locate --group=acme").success().last();
    run(&rig, "put --group=brief --expire-after=3s k v").success();
    run(&rig, "put --group=aged k v").success();
    run(&rig, "put --group=held k first").success();
    run(&rig, "legal-hold set --group=held --name=case").success();
    run(&rig, "retention set --group=aged --keys=k --after=3s").success();

    switch(&rig, "west");
    assert_eq!(apply(&rig, commit(1))["seq"], first["seq"]);
    assert_eq!(run(&rig, "locate --group=acme").success().last()["tenure"], located["tenure"]);
    run(&rig, "put --group=held k second").success();
    let preserved = run(&rig, "dump --group=held --preserved").success();
    assert!(preserved.stdout.contains("first"), "{preserved:?}");
    let second = apply(&rig, commit(2));
    assert_eq!(next_commit(&watcher)["seq"], second["seq"]);
    for flags in ["", " --max-stale=1s"] {
        let resumed = call(&rig, &format!("watch --group=acme --from={cursor}{flags}")).spawn();
        assert_eq!(next_commit(&resumed)["seq"], second["seq"]);
    }
    for (group, key, value) in
        [("zeta", "count", json!("2")), ("brief", "k", Value::Null), ("aged", "k", Value::Null)]
    {
        let get = json!({"group": group, "get": {"key": key}});
        eventually(group, || (apply(&rig, get.clone())["value"] == value).then_some(()));
    }
}

#[test]
fn a_source_keeps_its_copy_for_the_standbys_until_they_are_removed() {
    let mut rig = in_two_regions(1, true, &[]);
    rig.start_all((3..6).chain(WEST + 3..WEST + 6));
    let add_partition = |nodes| run(&rig, &format!("cluster add-partition --groups {nodes}"));
    add_partition(placed(&rig, 3..6)).fails_with("and three in west");
    for _ in 0..2 {
        let added = add_partition(placed(&rig, (3..6).chain(WEST + 3..WEST + 6))).success().last();
        assert_eq!((&added["partition"], added["nodes"].as_array().unwrap().len()), (&json!(1), 6));
    }
    run(&rig, "put --group=acme k v").success();
    rig.kill(WEST + 3);
    run(&rig, "cluster move --group=acme --to=1 --linger=0").success();
    let has_copy = |rig: &Rig| {
        let ranges = run(rig, "ranges --partition=0").success().lines();
        ranges.iter().any(|range| range["state"] == "sealed")
    };
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(has_copy(&rig), "a standby of the target lacks it");

    let left = run(&rig, "cluster region remove west").success().lines();
    assert!(left.iter().all(|it| it["nodes"].as_array().unwrap().len() == 3), "{left:?}");
    run(&rig, "cluster region remove west").success();
    eventually("the copy goes", || (!has_copy(&rig)).then_some(()));
    assert_eq!(rig.healthy().get("can_take_over"), None);
}

#[test]
fn a_purge_reaches_the_standbys_or_fails() {
    let mut rig = in_two_regions(1, false, &[]);
    let has_secret = |rig: &Rig, machine| {
        let grep = crate::support::program("grep").args(["-rqa", "the secret value"]);
        grep.args([rig.path(machine)]).run().status.success()
    };
    rig.put(0, 0, "the secret value").run().success();
    eventually("a standby has it", || has_secret(&rig, WEST).then_some(()));
    run(&rig, "delete --shard=1 k").success();
    rig.kill(WEST);
    let ran = run(&rig, "compact --purge --timeout=3s");
    assert!(!ran.status.success() && format!("{ran:?}").contains(&rig.addr(WEST)), "{ran:?}");
    rig.start(WEST);
    eventually("a purge", || run(&rig, "compact --purge").status.success().then_some(()));
    assert!((WEST..WEST + 3).all(|machine| !has_secret(&rig, machine)));
}

#[test]
fn a_lost_standby_region_holds_up_no_repair_at_home() {
    let mut rig = in_two_regions(1, false, &[]);
    rig.start(3);
    run(&rig, &format!("cluster spare add {}", placed(&rig, 3..4))).success();
    (WEST..WEST + 3).chain([CATALOGUE[1]]).for_each(|machine| rig.kill(machine));
    let status = rig.status_when("it is missed", |it| reports(it, "west cannot take over"));
    assert_eq!(status["can_take_over"], false);
    rig.destroy(0);
    eventually("the setting", || {
        run(&rig, "cluster auto --replace-after=3s").status.success().then_some(())
    });
    rig.status_when("the spare serves", |it| {
        ["leader", "follower"].iter().any(|role| with_role(&rig, it, 0, role).contains(&3))
    });
}

#[test]
fn a_standby_makes_the_backups_and_a_restore_needs_its_region_added_again() {
    let place = tempfile::tempdir().unwrap();
    let to = place.path().to_str().unwrap();
    let mut rig = at_home(1, false, &[]);
    rig.flags = ["--backup-every=1s", "--backup-to", to].map(Into::into).into();
    rig.start_all(WEST..WEST + 3);
    add(&rig, "west", WEST..WEST + 3).success();
    let seq = rig.put(0, 0, "kept").run().success().last()["seq"].clone();
    let topology = rig.path("topology.toml");
    let restore =
        || shardroot(["cluster", "restore", "--take-over", "--from", to]).args([&topology]);
    eventually("a backup has it", || {
        restore().args(["--dry-run"]).run().lines().into_iter().find(|it| it["seq"] == seq)
    });

    let all = Vec::from_iter((0..3).chain(WEST..WEST + 3).chain(CATALOGUE));
    all.iter().for_each(|&machine| rig.destroy(machine));
    rig.flags.clear();
    rig.start_all(all);
    shardroot(["cluster", "restore", "--take-over", "--from", to]).run().success();
    assert_eq!(rig.healthy().get("can_take_over"), None);
    add(&rig, "west", WEST..WEST + 3).success();
    switch(&rig, "west");
    assert_eq!(rig.get(WEST, 0), "kept");
}

#[test]
fn a_restore_in_the_standby_region_beside_the_old_catalogue_makes_that_the_active_one() {
    let place = tempfile::tempdir().unwrap();
    let to = place.path().to_str().unwrap();
    let mut rig = in_two_regions(1, false, &["--backup-every=1s", "--backup-to", to]);
    let seq = rig.put(0, 0, "kept").run().success().last()["seq"].clone();
    let west = Vec::from_iter((WEST..WEST + 3).map(|it| rig.addr(it)));
    let topology = format!(
        "cluster = 'test'\ncatalogue = {:?}\n{}[[partition]]\nnodes = {west:?}\n",
        CATALOGUE.map(|it| rig.addr(it)),
        zones(&rig, (WEST..WEST + 3).chain(CATALOGUE))
    );
    let file = rig.path("west.toml");
    fs::write(&file, topology).unwrap();
    let restore = || shardroot(["cluster", "restore", "--take-over", "--from", to]).args([&file]);
    eventually("a backup has it", || {
        restore().args(["--dry-run"]).run().lines().into_iter().find(|it| it["seq"] == seq)
    });

    let all = Vec::from_iter((0..3).chain(WEST..WEST + 3));
    all.iter().for_each(|&machine| rig.destroy(machine));
    rig.flags.clear();
    rig.start_all(all);
    restore().run().success();
    fs::write(&file, zones(&rig, 0..3)).unwrap();
    rig.call_at(WEST, &["cluster", "region", "add", "home"]).args([&file]).run().success();
    assert_eq!(can_take_over(&rig)["active_region"], "west");
}

#[test]
fn the_manual_s_drill_runs_as_it_is_written() {
    let page = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operating/regions.md");
    let text = fs::read_to_string(page).unwrap();
    let blocks = text.split_once("## A drill").unwrap().1.split("```");
    let steps = String::from_iter(blocks.filter_map(|block| block.strip_prefix("sh\n")));
    let rig = Rig::blank(0, &[]);
    let steps = steps.replace("127.0.0.1", rig.addr(0).split_once(':').unwrap().0);
    let bin = std::path::Path::new(env!("CARGO_BIN_EXE_shardroot")).parent().unwrap();
    let script = format!(
        "PATH={}:$PATH\ntrap 'kill -9 $(jobs -p) || true; wait' EXIT\n{steps}",
        bin.display()
    );
    let bash = crate::support::program("bash").args(["-ec", &script]);
    let lines = bash.env("TMPDIR", rig.path("")).run().success().lines();
    let hows = Vec::from_iter(lines.iter().filter_map(|line| line["how"].as_str()));
    assert_eq!(hows, ["swapped", "swapped", "forced"]);
    let values = Vec::from_iter(lines.iter().filter_map(|line| line["value"].as_str()));
    assert_eq!(values, ["hello", "hello", "hello"]);
}

#[test]
fn a_partition_that_stays_in_the_old_region_is_not_called_switched() {
    let mut rig = at_home(1, false, &[]);
    rig.put(0, 0, "kept").run().success();
    // As a takeover of the other partitions leaves it.
    let zones = [0, 1, 2].map(zone).into();
    let order = Regions { serial: 1 << 32, active: "west".into(), standby: "home".into(), zones };
    let map = ClusterMap { regions: Some(order), ..map_of(&rig, 0) };
    (0..3).chain(CATALOGUE).for_each(|machine| share(&rig, machine, map.clone()));
    rig.status_when("it is named", |it| it["healthy"] == false && reports(it, "serves in home"));
    run(&rig, "cluster region switch --to west").fails_with("nothing was changed");
    run(&rig, "cluster region remove home").fails_with("still needs the votes of home");
    add(&rig, "home", 3..6).fails_with("serves in home");

    rig.start_all(WEST..WEST + 3);
    for (old, new) in (0..3).zip(WEST..) {
        let (old, zone, new) = (rig.addr(old), zone(new), rig.addr(new));
        run(&rig, &format!("cluster replace {old} {new} --zone {zone}")).success();
    }
    assert_eq!(switch(&rig, "west")[0]["how"], "swapped");
    run(&rig, "cluster region remove home").success();
    (0..3).for_each(|machine| rig.destroy(machine));
    assert_eq!(rig.get(WEST, 0), "kept");
}

#[test]
fn a_takeover_after_the_catalogue_s_recovery_takes_the_word_that_home_is_off() {
    let mut rig = in_two_regions(1, false, &[]);
    let seq = rig.put(0, 0, "kept").run().success().last()["seq"].clone();
    rig.status_when("the standbys have it", |status| {
        status["partitions"][0]["nodes"].as_array().unwrap().iter().all(|node| node["seq"] == seq)
    });
    (0..3).chain([CATALOGUE[0], CATALOGUE[2]]).for_each(|machine| rig.kill(machine));
    let force = "cluster force-recover --partition=catalogue --accept-data-loss --one-copy";
    eventually("the recovery", || run(&rig, force).status.success().then_some(()));
    let switch = "cluster region switch --to=west --accept-data-loss";
    run(&rig, switch).fails_with("with --off home");
    run(&rig, &format!("{switch} --off={}", rig.addr(0))).fails_with(&rig.addr(1));
    let line = run(&rig, &format!("{switch} --off=home")).success().last();
    assert_eq!((&line["how"], &line["seq"]), (&json!("forced"), &seq));
    assert_eq!(rig.get(WEST, 0), "kept");
}
