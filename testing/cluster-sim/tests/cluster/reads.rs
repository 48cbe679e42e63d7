//! How long a follower's reads wait for its leader.

use shardroot_cluster_sim::ms;
use shardroot_replication::Input;

use crate::loaded;

#[test]
fn a_read_does_not_wait_for_the_answer_to_an_earlier_ask() {
    let (mut cluster, [leader, follower, _]) = loaded(1);
    cluster.stop_clients();
    cluster.run_for(ms(50));
    // The first ask is lost, and would not be sent again until a heartbeat has passed.
    cluster.network.cuts.insert((follower, leader));
    cluster.deliver(follower, Input::Read(Box::new(drop)));
    cluster.run_for(ms(1));
    cluster.network.heal();

    let start = cluster.world.now();
    assert_eq!(cluster.ask(follower, Input::Read), Ok(()));
    assert!(cluster.world.now() - start < ms(10), "{:?}", cluster.world.now() - start);
}

#[test]
fn nor_does_one_at_a_leader_whose_followers_are_far() {
    let (mut cluster, [leader, ..]) = loaded(1);
    cluster.network.distance = ms(20);
    for wait in [1, 5, 13, 29] {
        cluster.deliver(leader, Input::Read(Box::new(drop)));
        cluster.run_for(ms(wait));
        let start = cluster.world.now();
        assert_eq!(cluster.ask(leader, Input::Read), Ok(()));
        let took = cluster.world.now() - start;
        assert!((ms(40)..ms(45)).contains(&took), "{took:?}");
    }
}
