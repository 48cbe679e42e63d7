//! Ranges with more stretches, over all their shards, than a commit has operations.

use std::time::Duration;

use shardroot_groups::records::{Part, State, encode};
use shardroot_groups::{Position, Positions, keys};
use shardroot_store::Commit;

use crate::races::founded;

/// So many single positions of `whole`.
fn scattered(whole: &Positions, count: u64) -> Positions {
    (0..count).map(|it| whole.hull().start + 2 * it).map(|it| it..it + 1).collect()
}

#[test]
fn the_move_of_a_scattered_range_is_cancelled() {
    let mut storm = founded();
    let positions = scattered(&storm.surveys()[0].parts[0].value.positions, 100_001);
    storm.finish(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.cancel(&positions, 1, "it is not wanted").await.unwrap();
    });
    assert!(storm.surveys()[1].incoming().is_none());
}

#[test]
fn a_copy_of_a_scattered_range_is_dropped() {
    let mut storm = founded();
    let (store, before) = (storm.partitions[0].store.clone(), storm.surveys()[0].parts.clone());
    let part = Part {
        copy: keys::Copy { number: 999, first_shard: store.shards() - 8, shards: 8 },
        positions: scattered(&storm.surveys()[1].parts[0].value.positions, 13_000),
        state: State::Left(0),
        ..before[0].value.clone()
    };
    let (shard, last) = (part.copy.first_shard, Position(part.positions.hull().end - 1));
    let last = part.copy.own_key(last, b"g", b"r");
    store
        .commit(Commit::new().put(0, part.key(), encode(&part)).put(shard, last.clone(), ""))
        .unwrap();
    storm.world.run_for(Duration::from_secs(400));
    storm.finish(async |pool| {
        for _ in 0..20 {
            pool.tidy(0, &mut Default::default()).await.unwrap();
        }
    });
    assert!(storm.surveys()[0].parts == before && store.get(shard, last).unwrap().is_none());
}
