//! Commands that are mistyped, interrupted or run twice change nothing by halves.

use shardroot_wire::pb::cluster_client::ClusterClient;
use shardroot_wire::pb::{self, ClusterMap, CreateRequest, DescribeRequest, Expected, Host};
use tonic::transport::Channel;

use super::rig::Rig;
use crate::support::{Node, eventually, shardroot};

pub fn ask<T>(rig: &Rig, machine: usize, call: impl AsyncFnOnce(ClusterClient<Channel>) -> T) -> T {
    shardroot_server::runtime().unwrap().block_on(async {
        call(ClusterClient::new(shardroot_wire::dial(&rig.addr(machine), None).unwrap())).await
    })
}

pub fn map_of(rig: &Rig, machine: usize) -> ClusterMap {
    let request = DescribeRequest { with_map: true, ..<_>::default() };
    ask(rig, machine, async |mut it| it.describe(request).await).unwrap().into_inner().map.unwrap()
}

pub fn share(rig: &Rig, machine: usize, map: ClusterMap) {
    ask(rig, machine, async |mut node| node.share_map(map).await).unwrap();
}

#[test]
fn a_replacement_in_the_wrong_order_fails() {
    let mut rig = Rig::three(&[]);
    let reversed = ["cluster", "replace", &rig.addr(3), &rig.addr(0)];
    rig.call_at(0, &reversed).run().fails_with("nothing was changed");
    rig.start(3);
    rig.call_at(0, &reversed).run().fails_with("nothing was changed");
}

#[test]
fn init_does_not_pass_over_a_store_that_it_cannot_read() {
    let rig = Rig::blank(3, &[]);
    let lone = Node::start(rig.path(1), &["--shards=8"]);
    lone.call(["put", "--shard=1", "k", "kept"]).run().success();
    rig.init(1, 3).args(["--timeout=1s"]).run().fails_with("a store that it cannot read");
    assert!(!rig.path(0).exists());
    drop(lone);
    rig.init(1, 3).run().success();
    assert_eq!(rig.get(0, 0), "kept");
}

#[test]
fn init_finishes_on_the_empty_store_that_an_interrupted_one_left() {
    let rig = Rig::blank(2, &[]);
    shardroot(["apply", "--create", "--shards=8"]).dir(rig.path(0)).input("").run().success();
    let nodes = [rig.addr(0), rig.addr(1)];
    let topology = format!("cluster = 'test'\nreplicas = 1\n[zones]\nz = {nodes:?}");
    std::fs::write(rig.path("topology.toml"), topology).unwrap();
    shardroot(["cluster", "init"]).args([rig.path("topology.toml")]).run().success();
    rig.healthy();
}

#[test]
fn a_node_records_no_seat_for_a_creation_that_it_cannot_carry_out() {
    let rig = Rig::blank(1, &[]);
    let create = |ids: &[u64], seed| {
        let host = |(at, &id)| Host { id, addr: rig.addr(at), zone: format!("z{at}") };
        let hosts = ids.iter().enumerate().map(host).collect();
        let map = ClusterMap {
            cluster: Some(pb::ClusterId { name: "test".into(), nonce: 1 }),
            placements: vec![pb::Placement { hosts, ..Default::default() }],
            ..ClusterMap::default()
        };
        let expected = Some(Expected { seed, ..Expected::default() });
        let request = CreateRequest { map: Some(map), expected, ..Default::default() };
        ask(&rig, 0, async |mut node| node.create(request).await).unwrap_err();
        assert!(!rig.path(0).join("member").exists(), "{ids:?}");
    };
    create(&[1], Some(pb::Seed { seq: 5, ..Default::default() }));
    [&[0][..], &[1, 2], &[1, 2, 2], &[1, 2, 0]].into_iter().for_each(|ids| create(ids, None));
}

#[test]
fn an_init_that_does_not_get_its_first_node_leaves_the_others_blank() {
    // As when another init has got there first. This node takes a while to say so.
    let mut rig = Rig::blank(1, &["--fsync-delay=100ms"]);
    shardroot(["apply", "--create", "--shards=16"]).dir(rig.path(0)).input("").run().success();
    rig.flags.clear();
    rig.start(1);
    rig.fail_to_found(0, rig.init(2, 1), 0);
    assert!(!rig.path(1).exists());
}

#[test]
fn a_replaced_machine_among_the_seeds_does_not_hide_the_members() {
    let mut rig = Rig::three(&["--shards=8"]);
    rig.start_all(3..6);
    for old in 0..3 {
        rig.healthy();
        rig.kill(old);
        rig.call(&["cluster", "replace", &rig.addr(old), &rig.addr(old + 3)]).run().success();
    }
    rig.start(0);
    let seeds = format!("--addr={0},{0},{0},{1}", rig.addr(0), rig.addr(3));
    for _ in 0..5 {
        shardroot(["cluster", "drain", "--cancel", "--wait=60s", &rig.addr(4), &seeds])
            .run()
            .success();
    }
}

#[test]
fn seeds_of_two_clusters_are_refused() {
    let rigs = [(); 2].map(|()| Rig::blank(1, &["--shards=8"]));
    rigs.iter().for_each(|rig| drop(rig.init(1, 1).run().success()));
    let seeds = format!("--addr={},{}", rigs[0].addr(0), rigs[1].addr(0));
    shardroot(["cluster", "drain", &rigs[0].addr(0), &seeds]).run().fails_with("two clusters");
}

#[test]
fn a_lone_store_at_a_lost_member_s_address_is_not_taken_for_the_leader() {
    let mut rig = Rig::blank(6, &["--shards=8"]);
    rig.init(2, 3).run().success();
    (3..5).for_each(|machine| rig.destroy(machine));
    rig.start_alone(3);
    let explains = || rig.call_at(0, &["cluster", "force-recover", "--partition=1"]).run();
    eventually("the survivor waits", || {
        let ran = explains();
        assert!(!ran.stderr.contains(&format!("{} leads it", rig.addr(3))), "{ran:?}");
        ran.stderr.contains("--accept-data-loss").then_some(())
    });
}
