//! What looking costs, counted in calls and bytes.

use shardroot_sim::{Call, CallKind, tiny_options};
use shardroot_store::format::Name;
use shardroot_store::{Commit, Options};

use crate::stage::{Stage, fresh};

fn bytes_read(calls: &[Call]) -> u64 {
    calls
        .iter()
        .filter(|call| call.kind == CallKind::Read)
        .map(|call| call.range.end - call.range.start)
        .sum()
}

fn roomy(shards: u32) -> Options {
    Options {
        memory: 256 << 20,
        checkpoint_bytes: 64 << 20,
        segment_bytes: 1 << 20,
        ..tiny_options(shards, 1 << 20)
    }
}

#[test]
fn a_poll_costs_the_same_at_any_shard_count_and_touches_no_shard() {
    let costs = [16, 4096, 65_536].map(|shards| {
        let stage = Stage::new(1, roomy(shards));
        stage.commit(
            (0..(shards - 2).min(500))
                .fold(Commit::new(), |commit, shard| commit.put(shard, "k", "v")),
        );
        stage.store().checkpoint().unwrap();
        let mut seat = stage.seat();
        stage.commit(Commit::new().put(0, "k", "v"));
        stage.poll(&mut seat);
        let process = seat.process.clone();
        let (_, idle) = process.trace(|| stage.poll(&mut seat));
        assert!(idle.iter().all(|call| call.name() == Some(Name::Watermark)));
        let head = stage.commit(Commit::new().put(1, "k", "v").put(2, "k", "v"));
        let (status, busy) = process.trace(|| stage.poll(&mut seat));
        assert_eq!(status, fresh(head));
        assert!(
            busy.iter()
                .all(|call| matches!(call.name(), Some(Name::Watermark | Name::Segment { .. })))
        );
        assert!(bytes_read(&busy) < 1024);
        (idle.len(), busy.len())
    });
    assert!(costs.iter().all(|&cost| cost == costs[0]) && costs[0].0 <= 5, "{costs:?}");
}

#[test]
fn following_roots_skips_the_bodies_of_all_but_the_last_record() {
    let stage = Stage::new(2, roomy(16));
    let mut seat = stage.seat();
    for _ in 0..20 {
        stage.commit(Commit::new().put(1, "k", vec![7; 20_000]));
    }
    let (_, calls) = seat.process.clone().trace(|| stage.poll(&mut seat));
    assert!(bytes_read(&calls) < 25_000, "{}", bytes_read(&calls));
}

#[test]
fn a_read_loads_only_its_own_shard_and_then_only_what_was_added() {
    let stage = Stage::new(3, roomy(16));
    stage.commit((0..8).fold(Commit::new(), |commit, shard| commit.put(shard, "k", vec![7; 2000])));
    let seat = stage.seat();
    let shard_bytes = || {
        let (_, mut calls) = seat.process.trace(|| seat.observer.get(3, b"k").unwrap());
        calls.retain(|call| {
            call.name().and_then(Name::shard).inspect(|&shard| assert_eq!(shard, 3)).is_some()
        });
        bytes_read(&calls)
    };
    assert!((2000..2100).contains(&shard_bytes()));
    stage.commit(Commit::new().put(3, "k", "short").put(4, "k", "other"));
    assert!((1..100).contains(&shard_bytes()));
    assert_eq!(shard_bytes(), 0);
}
