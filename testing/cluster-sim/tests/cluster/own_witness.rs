//! The catalogue has nobody to ask who votes, and needs nobody.

use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::Survival;

use crate::{await_commit, id, votes};

fn catalogue(seed: u64) -> Cluster {
    let mut cluster = Cluster::with(seed, Arbiter::Itself);
    cluster.create();
    cluster.add_client(ms(100));
    await_commit(&mut cluster);
    cluster
}

fn heals_a_power_loss_that_empties(cluster: &mut Cluster, emptied: usize) {
    let members = cluster.member_nodes();
    members.iter().for_each(|&node| cluster.power_loss(node, Survival::Random));
    cluster.empty_disk(emptied);
    members.iter().for_each(|&node| cluster.start(node));
    await_commit(cluster);
    cluster.await_health();
}

#[test]
fn it_heals_a_restart_of_all_with_one_empty_disk_also_after_replacements() {
    let mut cluster = catalogue(0);
    heals_a_power_loss_that_empties(&mut cluster, 0);
    // Nodes that run hear of their demotion, and the first that is dead needs no word.
    cluster.replace(0);
    cluster.replace(1);
    cluster.kill(2);
    let new = cluster.replace(2);
    heals_a_power_loss_that_empties(&mut cluster, new);
    cluster.finish();
}

#[test]
fn the_next_after_a_dead_one_is_replaced_but_removed_only_once_that_is_called_off() {
    let mut cluster = catalogue(1);
    cluster.kill(1);
    cluster.replace(1);
    cluster.kill(2);
    let new = cluster.add_node();
    cluster.start(new);
    cluster.wait_for("a leader", |it| it.leader().is_some());
    let request = Request::Replace { old: id(2), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(cluster.leader().unwrap(), request), Ok(()));
    cluster.wait_for("its vote", |it| votes(it, new));
    cluster.run_for(ms(3000));
    assert!(cluster.member_nodes().contains(&2));
    let awaited = cluster.status().unwrap().awaited_off;
    assert_eq!(awaited, ["1"]);
    assert_eq!(cluster.request(cluster.leader().unwrap(), Request::CallOff(awaited)), Ok(()));
    cluster.finish();
}
