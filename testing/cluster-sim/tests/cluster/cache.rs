//! What is only in the page cache, or only in unsaved records, is not taken for durable.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use shardroot_cluster_sim::{SHARDS, ms};
use shardroot_replication::Request;
use shardroot_sim::{Call, CallKind, Fault, Machine, Process, Survival, World};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Cursor, Observer, ObserverOptions, Stale};
use shardroot_store::{Commit, Error, Event, LogEntry, Options, ReplicaLog, Store};

use crate::rollbacks::propose;
use crate::{id, loaded};

fn options() -> Options {
    Options { shards: Some(SHARDS), descriptors: Some(64), ..Options::creating() }
}

fn follower(machine: &Machine, options: Options) -> (Process, Store, ReplicaLog) {
    let process = machine.process();
    let (store, log) = Store::open_replica(process.env(), options, drop).unwrap();
    (process, store, log)
}

fn is_on_segment(call: &Call, kind: CallKind) -> bool {
    call.kind == kind && matches!(call.name(), Some(Name::Segment { .. }))
}

/// Fails the first call that `aimed` accepts. The flag says whether one came.
fn fail_once(
    process: &Process,
    aimed: impl Fn(&Call) -> bool + Send + Sync + 'static,
) -> Arc<AtomicBool> {
    let failed = Arc::new(AtomicBool::new(false));
    let flag = failed.clone();
    process.set_hook(move |call| match aimed(call) && !flag.swap(true, Ordering::SeqCst) {
        true => Fault::Fail,
        false => Fault::None,
    });
    failed
}

/// The entries of a leader that returns each before it makes the next. Entry n changes shard n.
fn returned_entries(world: &World, count: u32) -> Vec<LogEntry> {
    let (sender, events) = mpsc::channel();
    let listen = move |event| drop(sender.send(event));
    let env = world.machine().process().env();
    let (store, log) = Store::open_replica(env, options(), listen).unwrap();
    log.lead(1);
    for shard in 1..=count {
        store.submit(Commit::new().put(shard, "key", "value"), drop);
        world.run_for(ms(50));
        log.commit(shard.into());
        world.run_for(ms(50));
    }
    store.abandon();
    let proposed = |event| if let Event::Proposed(entry) = event { Some(entry) } else { None };
    events.try_iter().filter_map(proposed).collect()
}

/// The last index of the log that `machine` would have after a power loss.
fn last_index_on_medium(machine: &Machine) -> u64 {
    let medium = machine.disk().copy();
    medium.power_loss(Survival::Nothing);
    let (_, store, log) = follower(&machine.world().machine_with(medium), options());
    store.abandon();
    log.bounds().last_index
}

/// Leaves a dead follower with four `entries` that its cache shows whole. The first `lost` of them
/// after record 1 will never reach the medium, though the leader has returned them.
fn strand_records(world: &World, entries: &[LogEntry], options: Options, lost: usize) -> Machine {
    let machine = world.machine();
    let (process, store, log) = follower(&machine, options);
    log.append(entries[..1].to_vec());
    world.run_for(ms(100));

    let (timeline, disk, written) = (world.timeline(), machine.disk(), AtomicUsize::new(0));
    process.set_hook(move |call| {
        if is_on_segment(call, CallKind::Write) && written.fetch_add(1, Ordering::SeqCst) == lost {
            while !disk.fail_write_back().unwrap().starts_with(Dir::Commits.path()) {}
        }
        if is_on_segment(call, CallKind::Sync) {
            // The sync is slow, so every record is written before the process dies in it.
            timeline.run_for(ms(20));
            return Fault::Kill;
        }
        Fault::None
    });
    log.append(entries[1..].to_vec());
    world.run_for(ms(200));
    assert!(!process.is_alive());
    store.abandon();
    machine.disk().forget_errors();
    machine.disk().sync_everything();
    assert_eq!(last_index_on_medium(&machine), 1);
    machine
}

/// A follower's sync fails over records that its leader has already returned, and it is reopened.
#[test]
fn returned_records_that_are_only_cached_are_written_again() {
    let world = World::new(1);
    let machine = strand_records(&world, &returned_entries(&world, 4), options(), 2);

    let (_, store, log) = follower(&machine, options());
    // No record vouches for another. So the open has taken the lost ones for returned, on the word
    // of record 4, and not for unsaved ones, which it has always written again.
    assert_eq!((store.head().seq, log.returned(), log.bounds().durable_index), (3, 3, 4));
    assert_eq!(last_index_on_medium(&machine), 4);
}

#[test]
fn an_observer_goes_stale_when_a_failed_sync_takes_its_root_away() {
    let world = World::new(1);
    // Two records fit in a segment, so the third can be found without the second.
    let (entries, small) =
        (returned_entries(&world, 4), Options { segment_bytes: 8192, ..options() });
    let machine = strand_records(&world, &entries, small, 1);
    let open = || {
        let env = machine.process().read_only_env();
        let observer = Observer::open_in(env, ObserverOptions::default()).unwrap();
        assert_eq!(observer.poll().unwrap().head.seq, 3);
        observer
    };
    let (reader, auditor) = (open(), open());
    let mut feed = auditor.feed(Cursor::after(0), &[]).unwrap();
    let snapshot = open().snapshot().unwrap();
    machine.disk().evict();

    let history = snapshot.feed(Cursor::after(0), &[]).and_then(|mut feed| feed.next(usize::MAX));
    assert!(matches!(history, Err(Error::Unavailable(_))), "{history:?}");
    assert!(matches!(reader.get(2, b"key"), Err(Error::Unavailable(_))));
    assert!(matches!(feed.next(usize::MAX), Err(Error::Unavailable(_))));
    let status = reader.poll().unwrap();
    assert_eq!((status.head.seq, status.stale), (3, Some(Stale::Replaced)));

    let (_, _store, log) = follower(&machine, options());
    log.append(entries[1..].to_vec());
    log.commit(4);
    log.release(4);
    world.run_for(ms(100));
    assert_eq!(reader.get(2, b"key").unwrap().value.unwrap().value, "value");
}

#[test]
fn a_term_that_is_only_cached_is_written_again() {
    let (mut cluster, [leader, heir, third]) = loaded(3);
    cluster.stop_clients();
    let failed = fail_once(&cluster.nodes[third].process, |call| {
        call.kind == CallKind::Sync && call.name() == Some(Name::Replica)
    });
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(heir)))), Ok(()));
    cluster.run_for(ms(3000));
    assert!(failed.load(Ordering::SeqCst));
    cluster.await_health();
    assert!(cluster.nodes[third].status().unwrap().trusted);

    let cached = cluster.nodes[third].machine.disk();
    let medium = cached.copy();
    medium.power_loss(Survival::Nothing);
    assert!(medium.read("replica") == cached.read("replica"), "the term is only in the cache");
}

#[test]
fn a_replica_file_whose_name_is_only_cached_is_made_durable() {
    let mut cluster = shardroot_cluster_sim::Cluster::new(1);
    let (machine, config) = (cluster.nodes[0].machine.clone(), cluster.nodes[0].config.clone());
    let open = |process: &Process| {
        let options = cluster.options.clone();
        shardroot_replication::Replica::open(process.env(), options, config.clone(), drop)
    };
    let (process, disk) = (machine.process(), machine.disk());
    let failed = fail_once(&process, move |call| {
        call.kind == CallKind::SyncDir && disk.size("replica").is_some()
    });
    assert!(open(&process).is_err() && failed.load(Ordering::SeqCst));
    cluster.world.run_for(ms(100));
    process.kill();

    let _replica = open(&machine.process()).unwrap();
    let medium = machine.disk().copy();
    medium.power_loss(Survival::Nothing);
    assert!(medium.size("replica").is_some());
    cluster.kill(0);
}

#[test]
fn records_that_are_blank_only_in_the_cache_do_not_come_back() {
    let world = World::new(1);
    let machine = world.machine();
    let first_of = |index, term| LogEntry { index, term, ..LogEntry::default() };
    let (_, store, log) = follower(&machine, options());
    log.append(vec![first_of(1, 1)]);
    log.commit(1);
    world.run_for(ms(100));
    store.close().unwrap();

    // Two leaders come and go. A third replaces their entries, and the sync of the voiding fails.
    let (process, store, log) = follower(&machine, options());
    log.append(vec![first_of(2, 2), first_of(3, 3)]);
    world.run_for(ms(100));
    fail_once(&process, |call| is_on_segment(call, CallKind::Sync));
    log.append(vec![first_of(2, 4)]);
    world.run_for(ms(100));
    let _ = store.close();
    assert_eq!(last_index_on_medium(&machine), 3);

    let (_, _store, log) = follower(&machine, options());
    assert_eq!((log.bounds().last_index, last_index_on_medium(&machine)), (1, 1));
    log.append(vec![first_of(2, 4)]);
    world.run_for(ms(100));
    assert_eq!(log.bounds().durable_index, 2);
    assert_eq!(last_index_on_medium(&machine), 2);
}

/// A record that is torn is blanked by an open, whose sync fails. The store then looks clean.
#[test]
fn a_tail_that_an_open_blanked_only_in_the_cache_is_blanked_again() {
    let world = World::new(1);
    let machine = world.machine();
    let first_of = |index, term| LogEntry { index, term, ..LogEntry::default() };
    follower(&machine, options()).1.close().unwrap();
    let (_, store, log) = follower(&machine, options());
    log.append(vec![first_of(1, 1), first_of(2, 2)]);
    world.run_for(ms(100));
    machine.power_loss(Survival::Nothing);
    store.abandon();
    let segment = machine.disk().names().into_iter().find(|it| it.segment_number() == 1).unwrap();
    let mut bytes = machine.disk().read(segment.path()).unwrap();
    bytes[..512].fill(0);
    machine.disk().write(segment.path(), &bytes);

    let process = machine.process();
    fail_once(&process, |call| is_on_segment(call, CallKind::Sync));
    assert!(Store::open_replica(process.env(), options(), drop).is_err());
    process.kill();

    let (_, _store, log) = follower(&machine, options());
    log.append(vec![first_of(1, 1)]);
    world.run_for(ms(100));
    assert_eq!(last_index_on_medium(&machine), 1);
}

/// The leader has returned records 1 to 3, and only record 4 may still be dropped.
#[test]
fn damage_to_a_returned_record_is_an_error_though_nothing_vouches_for_it() {
    for damaged in 1..=4 {
        let world = World::new(2);
        let (entries, machine) = (returned_entries(&world, 4), world.machine());
        let options = Options { carry_limit: 0, ..options() };
        let (_, store, log) = follower(&machine, options.clone());
        log.append(entries);
        world.run_for(ms(100));
        machine.power_loss(Survival::Nothing);
        store.abandon();
        let names = machine.disk().names();
        let file = names.iter().find(|name| name.shard() == Some(damaged)).unwrap();
        machine.disk().flip_bit(file.path(), 20, 0);

        for _ in 0..2 {
            let (_, store, log) = follower(&machine, options.clone());
            assert_eq!(log.bounds().last_index, if damaged == 4 { 3 } else { 4 });
            for shard in 1..=store.head().seq as u32 {
                match store.get(shard, b"key") {
                    Ok(found) => assert_eq!(found.unwrap().value, "value"),
                    Err(Error::Damaged { shard: named, .. }) => {
                        assert_eq!((named, shard), (Some(damaged), damaged));
                    }
                    Err(error) => panic!("{error}"),
                }
            }
            machine.power_loss(Survival::Nothing);
            store.abandon();
        }
    }
}

/// Unsaved records may be replaced by ones that start a log under a leftover's name.
#[test]
fn a_leftover_log_whose_name_is_used_again_is_not_removed() {
    let world = World::new(1);
    let machine = world.machine();
    let put = |shard, value: &str| Commit::new().put(shard, "key", value.to_owned());
    let first = propose(&world, &[], 1, put(0, "saved"));
    let after_first = |term, commit| propose(&world, std::slice::from_ref(&first), term, commit);

    let (_, store, log) = follower(&machine, options());
    log.append(vec![first.clone(), after_first(2, put(1, "replaced"))]);
    log.commit(1);
    log.release(1);
    world.run_for(ms(5000));
    machine.disk().sync_everything();
    // The rollback removes the log of shard 1. Earlier releases could lose that to a power loss.
    let leftover = Name::Log { shard: 1, first_seq: 2 };
    let bytes = machine.disk().read(leftover.path()).unwrap();
    let second = after_first(3, put(0, "replaced"));
    let third = propose(&world, &[first.clone(), second.clone()], 3, put(1, "replaced"));
    log.append(vec![second, third]);
    world.run_for(ms(100));
    machine.power_loss(Survival::Nothing);
    store.abandon();
    machine.disk().write(leftover.path(), &bytes);

    // The entry that stays starts that log again. Dead files soon go, and no record has a copy of it.
    let last = after_first(4, put(1, "saved"));
    let bare = Options { history: Some(0), carry_limit: 0, ..options() };
    let (process, store, log) = follower(&machine, bare);
    // A removal that the open left for later comes after the name is used again.
    fail_once(&process, move |call| call.kind == CallKind::Remove && call.name() == Some(leftover));
    log.append(vec![last]);
    log.commit(2);
    log.release(2);
    world.run_for(ms(20_000));
    store.close().unwrap();

    let (_, store, _) = follower(&machine, options());
    assert_eq!(store.get(1, b"key").unwrap().unwrap().value, "saved");
}
