//! A follower's store, fed by hand, after any run of appends and rollbacks.

use std::sync::mpsc;

use shardroot_cluster_sim::{SHARDS, ms};
use shardroot_sim::{Model, Workload, World};
use shardroot_store::{Commit, Event, LogEntry, Options, Read, ReplicaLog, Scan, Store};

fn open(world: &World, events: impl Fn(Event) + Send + Sync + 'static) -> (Store, ReplicaLog) {
    let options = Options { shards: Some(SHARDS), descriptors: Some(64), ..Options::creating() };
    Store::open_replica(world.machine().process().env(), options, events).unwrap()
}

/// The entry that a leader of `term` with `log` makes of `commit`.
pub fn propose(world: &World, log: &[LogEntry], term: u64, commit: Commit) -> LogEntry {
    let (sender, events) = mpsc::channel();
    let (store, leader) = open(world, move |event| drop(sender.send(event)));
    leader.append(log.to_vec());
    leader.commit(log.len() as u64);
    leader.lead(term);
    store.submit(commit, drop);
    world.run_for(ms(100));
    store.abandon();
    let proposed = |event| if let Event::Proposed(entry) = event { Some(entry) } else { None };
    events.try_iter().find_map(proposed).unwrap()
}

#[test]
fn a_follower_holds_exactly_the_entries_that_stayed() {
    for seed in 0..40 {
        let world = World::new(seed);
        let (mut rng, mut load) = (world.rng(), Workload::new(seed, SHARDS));
        let (store, follower) = open(&world, drop);
        let (mut log, mut commits) = (Vec::new(), Vec::new());
        for term in 1..=6 {
            for _ in 0..rng.usize(..=log.len()) {
                (_, _) = (log.pop(), commits.pop());
                follower.truncate(log.len() as u64);
                world.run_for(ms(rng.u64(..3)));
            }
            for _ in 0..rng.u8(1..4) {
                commits.push(load.puts());
                log.push(propose(&world, &log, term, commits[log.len()].clone()));
                follower.append(log[log.len() - 1..].to_vec());
            }
            world.run_for(ms(rng.u64(..3)));
        }
        follower.commit(log.len() as u64);
        world.run_for(ms(100));

        let mut model = Model::new(SHARDS);
        commits.iter().for_each(|commit| _ = model.apply(commit));
        let reads: Vec<_> = (0..SHARDS).map(|shard| Read::Scan(Scan::all(shard))).collect();
        let found = store.read(&reads).unwrap();
        assert_eq!(found.head, model.head(), "seed {seed}");
        assert!(reads.iter().map(|read| model.answer(read)).eq(found.answers), "seed {seed}");
    }
}
