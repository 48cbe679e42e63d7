//! No command puts a node in another zone than its own, or takes two spellings for two zones.

use tempfile::TempDir;

use super::backups::put_and_back_up;
use super::rig::{Rig, reports};
use crate::support::shardroot;

/// Starts a machine from `first` on for each of `zones`.
fn start_in(rig: &mut Rig, first: usize, zones: &[&str]) {
    for (machine, zone) in (first..).zip(zones) {
        rig.flags.push(format!("--zone={zone}"));
        rig.start(machine);
        rig.flags.pop();
    }
}

#[test]
fn a_node_is_placed_only_in_its_own_zone_and_one_that_has_moved_is_named() {
    let mut rig = Rig::blank(0, &["--shards=8"]);
    start_in(&mut rig, 0, &["z0", "z1", "z1", "z1", "Z1"]);
    rig.init(1, 3).run().fails_with("started with --zone z1");
    rig.kill(2);
    start_in(&mut rig, 2, &["z2"]);
    rig.init(1, 3).run().success();
    let replace = |new| rig.call_at(0, &["cluster", "replace", &rig.addr(2), &rig.addr(new)]);
    replace(3).run().fails_with("started with --zone z1");
    replace(4).args(["--zone=Z1"]).run().fails_with("both in zone");
    let lone = format!("Z1={}", rig.addr(4));
    rig.call_at(0, &["cluster", "add-partition", &lone]).run().fails_with("name one zone");

    rig.healthy();
    rig.destroy(2);
    start_in(&mut rig, 2, &["z1"]);
    let status = rig.status_when("it is named", |it| reports(it, "would be lost together"));
    assert_eq!(status["healthy"], false);
}

#[test]
fn a_growth_takes_two_spellings_for_one_zone() {
    let mut rig = Rig::blank(0, &[]);
    start_in(&mut rig, 0, &["east", "north", "west", "east", "East", "north", "west"]);
    let catalogue = [0, 1, 2].map(|machine| rig.addr(machine)).join(",");
    let grow = shardroot(["cluster", "grow", "--cluster=test", "--partitions=1", "--create"]);
    let grow = grow.args(["--catalogue", &catalogue]).args((3..7).map(|it| rig.addr(it)));
    grow.run().fails_with("name one zone");
}

#[test]
fn a_restore_at_the_old_addresses_goes_by_the_zones_that_they_are_in_now() {
    let all = TempDir::new().unwrap();
    let to = all.path().to_str().unwrap();
    let mut rig = Rig::blank(6, &["--shards=8", "--backup-every=1s", "--backup-to", to]);
    rig.init(2, 3).run().success();
    put_and_back_up(&rig, 0, 0, "zero", all.path());
    put_and_back_up(&rig, 3, 1, "one", all.path());
    (0..6).for_each(|machine| rig.destroy(machine));
    let restore = || shardroot(["cluster", "restore", "--take-over", "--from", to]).run();

    start_in(&mut rig, 0, &["z0", "z0", "z0", "z1", "z1", "z1"]);
    restore().fails_with("now in other zones");
    (0..6).for_each(|machine| rig.kill(machine));
    let zones = ["z0", "z0", "z1", "z1", "z2", "z2"];
    start_in(&mut rig, 0, &zones);
    for line in restore().success().lines() {
        let nodes = line["nodes"].as_array().unwrap().iter();
        let mut placed = Vec::from_iter(nodes.map(|node| {
            let machine = (0..6).find(|&it| node["addr"] == rig.addr(it)).unwrap();
            assert_eq!(node["zone"], zones[machine]);
            zones[machine]
        }));
        placed.sort();
        assert_eq!(placed, ["z0", "z1", "z2"]);
    }
    rig.healthy();
    assert_eq!([0, 1].map(|partition| rig.get(0, partition)), ["zero", "one"]);
}
