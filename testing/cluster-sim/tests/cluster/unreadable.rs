//! A disk that answers some reads with errors.

use shardroot_cluster_sim::ms;

use crate::{await_commit, loaded};

#[test]
fn two_nodes_that_could_not_read_their_stores_for_a_while_need_no_operator() {
    let (mut cluster, [_, first, second]) = loaded(1);
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_unreadable(first);
    cluster.start_unreadable(second);
    (0..3).for_each(|node| cluster.start(node));
    cluster.run_for(ms(3000));
    assert!(cluster.leader().is_none() && cluster.nodes[first].status().unwrap().damaged);
    cluster.nodes.iter().for_each(|node| node.process.clear_hook());
    await_commit(&mut cluster);
    cluster.finish();
}
