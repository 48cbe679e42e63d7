//! `cluster grow` makes a pool from a list of nodes, and drains pass over those that hold nothing.

use serde_json::{Value, json};

use super::rig::Rig;
use crate::support::{Call, shardroot};

/// Machines 0 to 2 are the catalogue.
fn zoned(machines: usize) -> Rig {
    let mut rig = Rig::blank(0, &[]);
    for machine in 0..machines {
        rig.flags = vec![format!("--zone=z{}", machine % 3)];
        rig.start(machine);
    }
    rig
}

fn grow(rig: &Rig, machines: usize, partitions: u32) -> Call {
    let catalogue = [0, 1, 2].map(|machine| rig.addr(machine)).join(",");
    shardroot(["cluster", "grow", "--cluster=test", "--shards=8", "--catalogue", &catalogue])
        .args(["--partitions", &partitions.to_string()])
        .args((3..machines).map(|machine| rig.addr(machine)))
}

fn spares(lines: &[Value]) -> Vec<&str> {
    lines.iter().filter_map(|line| line["addr"].as_str()).collect()
}

#[test]
fn an_interrupted_growth_is_finished_on_the_same_nodes_and_spares_make_up_for_new_ones() {
    let rig = zoned(12);
    let drain = |machine| rig.call_at(0, &["cluster", "drain", &rig.addr(machine)]).run();
    assert_eq!(drain(3).success().last()["partition"], Value::Null);
    grow(&rig, 9, 1).run().fails_with("blank");

    let create = || grow(&rig, 9, 1).args(["--create"]);
    rig.fail_to_found(3, create(), 0);
    let first = create().run().success().lines();
    assert_eq!(first[0]["nodes"][1], json!({"addr": rig.addr(4), "zone": "z1"}));
    assert_eq!(spares(&first), [6, 7, 8].map(|machine| rig.addr(machine)));
    assert_eq!(drain(6).success().last()["partition"], Value::Null);

    // Machine 9 is new, and two spares join it. The second zone's node founds partition 1.
    rig.fail_to_found(7, grow(&rig, 10, 2), 1);
    let grown = grow(&rig, 12, 2).args(["--create"]).run().success().lines();
    let placed = grown[1]["nodes"].as_array().unwrap().iter().map(|node| &node["addr"]);
    let mut placed = Vec::from_iter(placed.map(|addr| addr.as_str().unwrap()));
    placed.sort();
    assert_eq!(placed, [7, 8, 9].map(|machine| rig.addr(machine)));
    assert_eq!(spares(&grown), [6, 10, 11].map(|machine| rig.addr(machine)));
    grow(&rig, 12, 4).run().fails_with("partition 3 needs a blank node");
    rig.call(&["put", "--group=g", "k", "v"]).run().success();
}

#[test]
fn a_node_with_no_zone_is_named_before_anything_is_created() {
    let mut rig = zoned(5);
    rig.flags.clear();
    rig.start(5);
    let refusal = format!("{} does not know its zone", rig.addr(5));
    grow(&rig, 6, 1).args(["--create"]).run().fails_with(&refusal);
    grow(&rig, 6, 1).run().fails_with("blank");
}

#[test]
fn the_catalogue_goes_back_to_a_blank_node_of_its_own_and_frees_the_one_that_stood_in() {
    let mut rig = zoned(9);
    grow(&rig, 9, 1).args(["--create"]).run().success();
    rig.call(&["cluster", "spare", "remove", &rig.addr(6)]).run().success();
    rig.destroy(0);
    rig.call(&["cluster", "replace", &rig.addr(0), &rig.addr(6)]).run().success();
    rig.flags = vec!["--zone=z0".into()];
    rig.start(0);

    let back = grow(&rig, 9, 1).run().success();
    let catalogue = back.lines().into_iter().find(|it| it["partition"] == "catalogue").unwrap();
    assert!(catalogue.to_string().contains(&rig.addr(0)), "{catalogue}");
    assert!(back.stderr.contains(&format!("{} holds no copy", rig.addr(6))), "{}", back.stderr);
    rig.destroy(6);
    rig.start(6);
    let mut lines = grow(&rig, 9, 1).run().success().lines();
    lines.sort_by_key(|it| it["zone"].to_string());
    assert_eq!(spares(&lines), [6, 7, 8].map(|machine| rig.addr(machine)));
}

#[test]
fn a_pool_is_found_though_no_node_of_its_first_catalogue_answers() {
    let rig = zoned(6);
    grow(&rig, 6, 1).args(["--create"]).run().success();
    let lost = ["cluster", "grow", "--cluster=test", "--partitions=1", "--catalogue", &rig.addr(9)];
    shardroot(lost).args((3..6).map(|machine| rig.addr(machine))).run().success();
}
