//! Checkpoints that come so often that each leaves most logs to a later one.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Rig, Rng, Survival};
use shardroot_store::disk::{Files, PageCache};
use shardroot_store::format::Name;
use shardroot_store::format::manifest::Manifest;
use shardroot_store::format::sectors::file_offset;
use shardroot_store::image::{self, Salvage, Source};
use shardroot_store::layout::Layout;
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Identity, Options, Scan, Store, audit};

use crate::{Context, on_log, put_in, roomy_options, strike_once};

/// Two more hold the ledger's markers.
const SHARDS: u32 = 24;
/// A record takes one block, so a checkpoint is due after this many.
const RECORDS: u32 = 32;
const CHECKPOINT_BYTES: u64 = RECORDS as u64 * 4096;

/// The least history that lets a log wait for four checkpoints.
fn options() -> Options {
    Options {
        checkpoint_bytes: CHECKPOINT_BYTES,
        defers_log_syncs: true,
        history: Some(4 * CHECKPOINT_BYTES),
        segment_bytes: 16 << 10,
        descriptors: Some(4096),
        ..roomy_options(SHARDS + 2, 1 << 20)
    }
}

/// Writes to the shards in turn, for about this many checkpoints.
fn load(rig: &Rig, checkpoints: u32) {
    for number in 0..checkpoints * RECORDS {
        rig.commit(put_in([number % SHARDS])).unwrap().unwrap();
        rig.world.run_for(Duration::from_millis(10));
    }
}

/// Writes to shard 0 alone, until a manifest covers all that the others have.
fn cover_the_rest(rig: &Rig) {
    let last = rig.store().head().seq;
    while manifest(rig).overview.position.head.seq < last {
        rig.commit(put_in([0])).unwrap().unwrap();
        rig.world.run_for(Duration::from_millis(10));
    }
    assert!(unsynced_records(rig) > 0);
}

fn manifest(rig: &Rig) -> Manifest {
    let files = Files::new(rig.machine.process().read_only_env().disk, 4);
    Layout::open(&Arc::new(files)).unwrap().manifest
}

/// How many records before the manifest's own have copies that are needed.
fn unsynced_records(rig: &Rig) -> u64 {
    let manifest = manifest(rig);
    manifest.overview.position.index - manifest.synced().index
}

#[test]
fn each_syncs_a_share_of_the_logs_and_none_waits_long() {
    let rig = Rig::opened(1, options());
    load(&rig, 4);
    for _ in 0..10 {
        let ((), calls) = rig.process.trace(|| load(&rig, 1));
        let syncs = calls.iter().filter(|call| on_log(call, CallKind::Sync)).count();
        assert!(syncs <= SHARDS as usize / 2, "{syncs}");
        let behind = unsynced_records(&rig);
        assert!((1..=4 * u64::from(RECORDS)).contains(&behind), "{behind}");
        assert!(rig.store().stats().replay_bytes >= behind * 4096);
    }
    rig.settle();
    assert_eq!(unsynced_records(&rig), 0);
}

#[test]
fn no_log_waits_where_history_would_not_keep_its_copies() {
    let rig = Rig::opened(1, Options { history: Some(CHECKPOINT_BYTES), ..options() });
    load(&rig, 4);
    assert!(manifest(&rig).generation > 2);
    assert_eq!(unsynced_records(&rig), 0);
}

/// Keeps shard 0 so busy that it is flushed between checkpoints. Gives how many of its logs were
/// removed, how many calls took one to the disk, and the most that were left just after a checkpoint.
fn hot_logs(dirty: u64) -> [usize; 3] {
    let rig = Rig::opened(1, Options { memory: 16 << 10, ..options() });
    rig.disk().set_page_cache(PageCache { scanned: 0, dirty, most_dirty: 100 << 20 });
    load(&rig, 2);
    let is_hot = |name: &Name| matches!(name, Name::Log { shard: 0, .. });
    let mut most = 0;
    let ((), calls) = rig.process.trace(|| {
        for number in 0..20 * RECORDS {
            let commit = put_in([1 + number % (SHARDS - 1)]).put(0, "hot", vec![b'x'; 500]);
            let generation = manifest(&rig).generation;
            rig.commit(commit).unwrap().unwrap();
            rig.world.run_for(Duration::from_millis(20));
            if manifest(&rig).generation > generation {
                rig.world.run_for(Duration::from_millis(30));
                most = most.max(rig.disk().names().into_iter().filter(is_hot).count());
            }
        }
    });
    let hot = calls.iter().filter(|call| call.name().as_ref().is_some_and(is_hot));
    let count = |kind| hot.clone().filter(|call| call.kind == kind).count();
    [count(CallKind::Remove), count(CallKind::Sync) + count(CallKind::WriteBack), most]
}

#[test]
fn a_log_that_is_flushed_before_its_turn_never_reaches_the_disk_and_soon_goes() {
    let found @ [removed, sent, most] = hot_logs(10 << 20);
    assert!(removed > 100 && sent <= 1 && most <= 3, "{found:?}");
}

#[test]
fn logs_go_to_the_disk_before_the_kernel_would_send_them() {
    let found @ [removed, sent, _] = hot_logs(60 << 20);
    assert!(removed > 100 && sent > removed / 2, "{found:?}");
}

/// Each life ends with logs that a manifest names and that the disk never had.
#[test]
fn power_losses_in_a_row_lose_nothing_for_a_node_or_a_reader() {
    for (seed, survival) in (0..).zip([Survival::Nothing, Survival::Random, Survival::Random]) {
        let mut rig = Rig::opened(seed, options());
        for checkpoints in [2, 1, 2, 7, 3, 1, 5] {
            let _context = Context(format!("seed {seed}, after {checkpoints} checkpoints"));
            load(&rig, checkpoints);
            assert!(unsynced_records(&rig) > 0);
            rig.power_loss(survival);

            let env = rig.machine.process().read_only_env();
            let snapshot = Snapshot::durable(env, <_>::default()).unwrap();
            for (shard, state) in snapshot.catalog().written() {
                state.logs.iter().for_each(|log| drop(snapshot.read_log(shard, log).unwrap()));
            }
            drop(snapshot);
            rig.fork().recover();
            // Nothing is read here, so that the logs are still cold when their copies go.
            rig.open().unwrap();
        }
        load(&rig, 10);
        rig.audit();
    }
}

/// A power loss takes the files. A manifest then names them, and only a later one has them made.
#[test]
fn a_log_that_is_made_again_after_a_manifest_named_it_keeps_its_name() {
    let mut rig = Rig::opened(1, options());
    // The first commit makes a mark, and syncs the logs' directory for it.
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.commit(put_in(0..SHARDS)).unwrap().unwrap();
    rig.power_loss(Survival::Nothing);
    assert!(rig.disk().names().iter().all(|name| name.shard() != Some(1)), "no log was lost");
    rig.open().unwrap();
    cover_the_rest(&rig);
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    rig.recover();
}

/// Backups and peers read a store as an image. One goes to a blank disk, and one to a disk that
/// has the same manifest, and must not take its own lost logs for whole.
#[test]
fn an_image_has_the_bytes_that_only_the_copies_hold() {
    let mut rig = Rig::opened(1, options());
    load(&rig, 6);
    cover_the_rest(&rig);
    rig.power_loss(Survival::Nothing);
    let env = rig.machine.process().read_only_env();
    let source = Source::new(Snapshot::durable(env, <_>::default()).unwrap());
    let blank = Rig::with(2, options(), Rig::new(2, options()).disk(), rig.ledger().clone());
    for mut target in [blank, rig.fork()] {
        image::copy(&source, &target.process.env(), &[]).unwrap();
        target.power_loss(Survival::Nothing);
        target.recover();
    }
}

#[test]
fn a_reader_keeps_the_copies_that_its_manifest_relies_on_when_history_moves_on() {
    let rig = Rig::opened(1, options());
    load(&rig, 6);
    assert!(unsynced_records(&rig) > 0);
    let observer = Observer::open_in(rig.process.read_only_env(), <_>::default()).unwrap();
    let source = Source::new(observer.snapshot().unwrap());
    let mut target = Rig::with(2, options(), Rig::new(2, options()).disk(), rig.ledger().clone());
    load(&rig, 12);
    image::copy(&source, &target.process.env(), &[]).unwrap();
    target.recover();
}

/// The kernel reports a failed write-back once, perhaps to a descriptor that is then closed, and
/// several checkpoints may pass before the log's turn.
fn lose_pages_while_logs_wait(seed: u64) {
    let _context = Context(format!("seed {seed}"));
    let mut rng = Rng::with_seed(seed);
    let options = Options {
        descriptors: Some([16, 4096][rng.usize(..2)]),
        memory: [32 << 10, 64 << 20][rng.usize(..2)],
        carry_limit: CARRY_LIMITS[rng.usize(1..3)],
        ..options()
    };
    let mut rig = Rig::opened(seed, options);
    rig.disk().set_page_cache(PageCache { scanned: 0, dirty: rng.u64(..2), most_dirty: 2 });
    let mut crashes_with_waiting_logs = 0;
    for _ in 0..6 {
        for _ in 0..rng.u32(RECORDS..6 * RECORDS) {
            match rng.u8(..60) {
                0..4 => drop(rig.disk().fail_write_back()),
                4 => rig.disk().evict(),
                5 => drop(strike_once(&rig.process, Fault::Fail, |it| on_log(it, CallKind::Sync))),
                6 => drop(strike_once(&rig.process, Fault::FailAfter, |call| {
                    call.kind == CallKind::Rename
                })),
                7 => drop(strike_once(&rig.process, Fault::Full, |it| on_log(it, CallKind::Write))),
                _ => {}
            }
            let commit = rig.load.puts();
            rig.commit(commit);
            rig.reconnect();
            rig.world.run_for(Duration::from_millis(10));
        }
        if rng.bool() {
            rig.power_loss(Survival::Random)
        } else {
            rig.kill()
        }
        rig.disk().forget_errors();
        crashes_with_waiting_logs += u32::from(unsynced_records(&rig) > 0);
        let env = rig.machine.process().read_only_env();
        let snapshot = Snapshot::durable(env, <_>::default()).unwrap();
        for (shard, state) in snapshot.catalog().written() {
            state.logs.iter().for_each(|log| drop(snapshot.read_log(shard, log).unwrap()));
        }
        drop(snapshot);
        let mut fork = rig.fork();
        fork.recover();
        rig.open().unwrap();
    }
    rig.settle();
    rig.power_loss(Survival::Nothing);
    rig.recover();
    assert!(crashes_with_waiting_logs > 0);
}

#[test]
fn pages_that_are_lost_while_a_log_waits_are_written_again() {
    (0..8).into_par_iter().for_each(lose_pages_while_logs_wait);
}

#[test]
fn a_salvage_takes_each_shard_that_lost_a_copy_back_to_a_state_that_it_had() {
    for checkpoints in [2, 7] {
        let mut rig = Rig::opened(1, options());
        load(&rig, checkpoints);
        let id = Some(Identity::new("app", 1));
        let wide = Commit {
            id,
            ..(1..SHARDS).fold(Commit::new(), |it, shard| it.put(shard, "wide", "v"))
        };
        rig.store().commit(wide.clone()).unwrap();
        cover_the_rest(&rig);
        rig.power_loss(Survival::Nothing);
        let env = rig.machine.process().env();
        let layout = Layout::open(&Arc::new(Files::new(env.disk.clone(), 4))).unwrap();
        let first_copy = |shard| Some((shard, layout.copies.of(shard).next()?));
        let mut with_narrow = (1..SHARDS).filter(|&shard| layout.copies.of(shard).count() > 1);
        let (hit, copy) = with_narrow.find_map(first_copy).unwrap();
        for bit in 0..8 {
            rig.disk().flip_bit(copy.source.file.path(), file_offset(copy.source.offset), bit);
        }

        let salvage = Salvage::begin(&env).unwrap();
        let (head, setbacks) = (salvage.head(), salvage.setbacks().clone());
        salvage.accept_loss().unwrap();
        let store = Store::open_in(env.clone(), options()).unwrap();
        assert_eq!(store.head(), head);
        for shard in 0..SHARDS {
            let found = store.scan(Scan::all(shard)).unwrap().entries;
            let version = found.first().map_or(0, |it| it.version);
            assert_eq!(setbacks.get(&shard), (shard == hit).then_some(&version));
            assert_eq!(version == 0, shard == hit && copy.offset == 0);
        }
        store.commit(wide).expect_err("a part of it is lost");
        store.commit(put_in(0..SHARDS)).unwrap();
        store.close().unwrap();
        let observer = Observer::open_in(env, Default::default()).unwrap();
        assert_eq!(audit::verify(&observer.snapshot().unwrap(), drop).unwrap().damage, []);
    }
}

#[test]
fn a_lone_stores_manifest_relies_on_no_record_that_it_covers() {
    let defers_log_syncs = Options::default().defers_log_syncs;
    let rig = Rig::opened(1, Options { defers_log_syncs, ..options() });
    for _ in 0..6 {
        load(&rig, 1);
        assert_eq!(unsynced_records(&rig), 0);
    }
    assert!(manifest(&rig).generation > 4);
}

#[test]
fn a_salvage_ends_before_a_commit_that_has_lost_a_part_since_the_checkpoint() {
    let mut rig = Rig::opened(1, roomy_options(6, 200));
    let first = rig.store().commit(put_in([1, 2])).unwrap();
    rig.store().commit(put_in([2]).put(1, "uncarried", vec![7; 2000])).unwrap();
    (0..2).for_each(|_| _ = rig.store().commit(put_in([1, 2])).unwrap());
    rig.kill();
    let segment = rig.disk().names().into_iter().find(|it| it.segment_number() == 1).unwrap();
    for bit in 0..8 {
        rig.disk().flip_bit(segment.path(), 3 * 4096, bit);
        rig.disk().flip_bit(Name::Log { shard: 1, first_seq: 1 }.path(), 1000, bit);
    }
    let salvage = Salvage::begin(&rig.machine.process().env()).unwrap();
    assert!(salvage.setbacks().is_empty() && salvage.highest_seen() == 4);
    salvage.accept_loss().unwrap();
    let store = Store::open_in(rig.machine.process().env(), rig.options.clone()).unwrap();
    assert_eq!(store.head().root, first.root);
}
