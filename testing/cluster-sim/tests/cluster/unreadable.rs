//! A disk that answers some reads with errors.

use shardroot_cluster_sim::ms;

use crate::{await_commit, loaded};

#[test]
fn two_nodes_that_could_not_read_their_stores_for_a_while_need_no_operator() {
    for has_lasted in [false, true] {
        let (mut cluster, [_, first, second]) = loaded(1);
        (0..3).for_each(|node| cluster.kill(node));
        cluster.start_unreadable(first);
        cluster.start_unreadable(second);
        (0..3).for_each(|node| cluster.start(node));
        cluster.run_for(ms(if has_lasted { 13_000 } else { 3000 }));
        let is_damaged = cluster.nodes[first].status().is_some_and(|it| it.damaged);
        assert_eq!((cluster.leader(), is_damaged), (None, has_lasted));
        cluster.nodes.iter().for_each(|node| node.process.clear_hook());
        await_commit(&mut cluster);
        cluster.finish();
    }
}

#[test]
fn a_copy_is_given_up_only_when_it_stays_unreadable() {
    for (lasts, is_replaced) in [(ms(5000), false), (ms(20_000), true)] {
        let (mut cluster, [_, node, _]) = loaded(2);
        cluster.run_for(ms(2000));
        cluster.start_unreadable(node);
        cluster.run_until(lasts, |it| it.counts.contains_key("images installed"));
        cluster.nodes[node].process.clear_hook();
        cluster.finish();
        assert_eq!(cluster.counts.contains_key("images installed"), is_replaced, "{lasts:?}");
    }
}
