//! One machine's wrong date does not spread to what the others saved.

use shardroot_cluster_sim::ms;
use shardroot_replication::Request;

use crate::{id, loaded};

const DAY: i64 = 86_400_000_000;

#[test]
fn a_leader_with_a_wrong_clock_does_not_redate_what_others_saved() {
    let (mut cluster, [leader, wrong, _]) = loaded(1);
    cluster.run_for(ms(3000));
    cluster.nodes[wrong].machine.jump_wall_clock(-365 * DAY);
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(wrong)))), Ok(()));
    cluster.run_for(ms(200));
    assert_eq!(cluster.request(wrong, Request::HandOver(Some(id(leader)))), Ok(()));
    cluster.run_for(ms(3000));
    let month_ago = cluster.nodes[leader].machine.wall_micros() - 30 * DAY as u64;
    let found = [0, 1, 2].map(|node| cluster.nodes[node].store().unwrap().seq_at(month_ago));
    assert_eq!(found, [0; 3], "the partition is seven seconds old");
}
