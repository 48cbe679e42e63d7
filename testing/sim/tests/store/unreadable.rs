//! A read error may pass, so nothing is given up for it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};

use shardroot_sim::{CallKind, Fault, Process, Survival, World};
use shardroot_store::disk::{Files, Mode};
use shardroot_store::format::{Dir, Name, purge_mark};
use shardroot_store::image::{Salvage, WORKSHOP};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Error, Op, Options, Scan, audit};

use super::node::{MINUTE, Node};
use super::{Context, on_commit_log, put_in, roomy_options};

fn fail_reads_of(process: &Process, file: Name) {
    process.set_hook(move |call| match call.kind {
        CallKind::Read if call.name() == Some(file) => Fault::Fail,
        _ => Fault::None,
    });
}

fn first_in(node: &Node, dir: Dir) -> Name {
    node.machine.disk().names().into_iter().find(|name| name.dir() == dir).unwrap()
}

fn open_again(node: &mut Node, options: Options, unreadable: Name) {
    node.store.close().unwrap();
    node.process = node.machine.process();
    fail_reads_of(&node.process, unreadable);
    node.store = shardroot_store::Store::open_in(node.process.env(), options).unwrap();
}

#[test]
fn an_open_that_cannot_read_the_oldest_segment_keeps_all_of_history() {
    let options =
        Options { history: Some(1 << 30), segment_bytes: 16 << 10, ..roomy_options(1, 0) };
    let mut node = Node::new(options.clone());
    (0..20).for_each(|_| _ = node.store.commit(put_in([0])).unwrap());
    let oldest = first_in(&node, Dir::Commits);
    open_again(&mut node, options, oldest);
    node.process.clear_hook();
    node.world.run_for(MINUTE);
    assert_eq!(node.observer().history_start().unwrap(), 0);
}

#[test]
fn a_table_that_can_be_read_again_is_no_longer_called_damaged() {
    let mut node = Node::new(roomy_options(1, 0));
    node.store.commit(put_in([0])).unwrap();
    node.store.compact(None).unwrap();
    let table = first_in(&node, Dir::Tables);
    open_again(&mut node, roomy_options(1, 0), table);
    node.store.scan(Scan::all(0)).unwrap_err();
    node.world.run_for(2 * MINUTE);
    assert_eq!(node.store.damage().len(), 1);
    node.process.clear_hook();
    node.world.run_for(2 * MINUTE);
    assert!(node.store.damage().is_empty());
}

#[test]
fn a_pin_outlasts_an_open_that_cannot_read_its_manifest_and_then_ends_as_usual() {
    let mut node = Node::new(roomy_options(1, 0));
    let replace_tables = |node: &Node| {
        node.store.commit(put_in([0])).unwrap();
        node.store.compact(None).unwrap();
        node.world.run_for(MINUTE);
    };
    replace_tables(&node);
    let (pinned, snapshot) = (first_in(&node, Dir::Manifests), node.observer().snapshot().unwrap());
    replace_tables(&node);
    open_again(&mut node, roomy_options(1, 0), pinned);
    replace_tables(&node);
    assert_eq!(snapshot.scan(Scan::all(0)).unwrap().entries[0].version, 1);
    drop(snapshot);
    node.world.run_for(MINUTE);
    assert_eq!(node.machine.disk().size(pinned.path()), None);
}

#[test]
fn a_read_error_that_passes_takes_no_other_damage_off_the_list() {
    let node = Node::new(roomy_options(1, 0));
    let files = Files::new(node.process.env().disk, 1);
    let segments = files.list(Dir::Commits).unwrap();
    let (file, detail) = (segments[0].path(), "a record fails its checks".into());
    node.store.report_damage(&Error::Damaged { file, shard: None, detail });
    for &segment in &segments {
        fail_reads_of(&node.process, segment);
        let error = files.open(segment, Mode::Read).unwrap().read(0, 1).unwrap_err();
        node.store.report_damage(&error);
    }
    node.process.clear_hook();
    node.world.run_for(2 * MINUTE);
    let damage = node.store.damage();
    assert!(matches!(&damage[..], [left] if !left.is_unreadable()), "{damage:?}");
}

#[test]
fn wrong_bytes_are_named_before_a_read_error_and_while_the_disk_fails() {
    let node = Node::new(roomy_options(1, 0));
    let files = Files::new(node.process.env().disk, 1);
    let segments = files.list(Dir::Commits).unwrap();
    node.store.report_damage(&segments[0].damaged("a record fails its checks"));
    node.process.set_hook(|call| match call.kind {
        CallKind::Read => Fault::Fail,
        _ => Fault::None,
    });
    node.store.report_damage(&files.open(segments[1], Mode::Read).unwrap().read(0, 1).unwrap_err());
    for is_all_failing in [false, true] {
        if is_all_failing {
            node.process.set_hook(|_| Fault::Fail);
        }
        let damage = node.store.damage();
        assert!(matches!(&damage[..], [named] if !named.is_unreadable()), "{damage:?}");
    }
}

#[test]
fn damage_is_found_again_once_the_list_of_suspects_can_be_read() {
    let mut node = Node::new(roomy_options(1, 0));
    node.store.commit(put_in([0])).unwrap();
    node.store.compact(None).unwrap();
    let table = first_in(&node, Dir::Tables);
    node.machine.disk().flip_bit(table.path(), 0, 0);
    node.store.report_damage(&table.damaged("a block fails its checks"));
    open_again(&mut node, roomy_options(1, 0), Name::Suspects);
    node.process.clear_hook();
    node.world.run_for(2 * MINUTE);
    assert_eq!(node.store.damage().len(), 1);
}

#[test]
fn the_mark_of_a_purge_needs_no_read() {
    let node = Node::new(roomy_options(1, 0));
    let process = node.machine.process();
    process.set_hook(|call| if call.kind == CallKind::Read { Fault::Fail } else { Fault::None });
    let mut marks = BTreeSet::from([None]);
    for _ in 0..3 {
        node.store.commit(put_in([0])).unwrap();
        node.store.purge(None).unwrap();
        assert!(marks.insert(purge_mark::read(&Files::new(process.env().disk, 0)).unwrap()));
    }
}

#[test]
fn no_store_is_made_beside_a_restore_that_cannot_be_listed() {
    let process = World::new(1).machine().process();
    let disk = process.env().disk;
    ["", WORKSHOP].into_iter().for_each(|dir| disk.create_dir(dir.as_ref()).unwrap());
    process.set_hook(|call| match call.kind {
        CallKind::List if call.path.ends_with(WORKSHOP) => Fault::Fail,
        _ => Fault::None,
    });
    assert!(shardroot_store::Store::open_in(process.env(), roomy_options(1, 0)).is_err());
}

fn fail_inode_of(process: &Process, file: Name) {
    process.set_hook(move |call| if call.name() == Some(file) { Fault::Fail } else { Fault::None });
}

#[test]
fn a_shard_file_with_a_bad_inode_is_damage_and_the_other_shards_go_on() {
    for dir in [Dir::Tables, Dir::Logs] {
        let mut node = Node::new(roomy_options(2, 0));
        node.store.commit(put_in([0, 1])).unwrap();
        if dir == Dir::Tables {
            node.store.compact(None).unwrap();
        }
        node.store.close().unwrap();
        node.process = node.machine.process();
        fail_inode_of(&node.process, first_in(&node, dir));
        node.store =
            shardroot_store::Store::open_in(node.process.env(), roomy_options(2, 0)).unwrap();
        assert!(node.store.scan(Scan::all(0)).unwrap_err().is_unreadable());
        assert_eq!(node.store.damage().len(), 1);
        node.store.commit(put_in([0, 1])).unwrap();
        node.store.checkpoint().unwrap();
        assert_eq!(node.store.scan(Scan::all(1)).unwrap().entries[0].version, 2);
    }
}

#[test]
fn a_log_whose_end_cannot_be_read_after_a_crash_stops_no_other_shard() {
    for unsaved in [&[0; 4096][..], b"part of a torn commit"] {
        let mut node = Node::new(roomy_options(2, 1 << 20));
        node.store.commit(put_in([0, 1])).unwrap();
        node.process.kill();
        node.process = node.machine.process();
        let log = first_in(&node, Dir::Logs);
        let file = Files::new(node.process.env().disk, 1).open(log, Mode::Write).unwrap();
        let end = file.size().unwrap();
        file.write(&unsaved[..unsaved.len().min(4096 - end as usize)], end).unwrap();
        fail_reads_of(&node.process, log);
        node.store =
            shardroot_store::Store::open_in(node.process.env(), roomy_options(2, 1 << 20)).unwrap();
        assert_eq!(node.store.damage().len(), 1);
        node.store.commit(put_in([0, 1])).unwrap();
        node.store.close().unwrap();
        node.reopen();
        for shard in [0, 1] {
            assert_eq!(node.store.scan(Scan::all(shard)).unwrap().entries[0].version, 2);
        }
        node.world.run_for(MINUTE / 60);
        assert!(node.store.damage().is_empty());
    }
}

#[test]
fn damage_in_shard_0_leaves_the_other_shards_their_ages_unless_a_read_error_hides_a_load() {
    for has_load in [false, true] {
        let node = Node::new(roomy_options(2, 0));
        let mut commit = put_in([0, 1]);
        let load =
            Op::Backdate { of_shard: 1, first: "key".into(), last: "key".into(), age: MINUTE };
        commit.ops.extend(has_load.then_some(load));
        node.store.commit(commit).unwrap();
        node.store.close().unwrap();
        let (log, process) = (first_in(&node, Dir::Logs), node.machine.process());
        let ages = || Observer::open_in(process.env(), Default::default())?.snapshot()?.ages();
        fail_reads_of(&process, log);
        assert_eq!(ages().err().map(|error| error.is_unreadable()), has_load.then_some(true));
        process.clear_hook();
        node.machine.disk().flip_bit(log.path(), 20, 0);
        assert!(ages().is_ok());
    }
}

#[test]
fn a_scrub_clears_only_the_damage_of_files_that_it_read_or_that_are_gone() {
    let node = Node::new(roomy_options(1, 0));
    node.store.commit(put_in([0])).unwrap();
    let (log, gone) = (first_in(&node, Dir::Logs), Name::Table { shard: 0, id: 1 });
    [log, gone].iter().for_each(|file| node.store.report_damage(&file.damaged("it is wrong")));
    node.store.report_whole(0, &[]);
    assert!(
        matches!(&node.store.damage()[..], [Error::Damaged { file, .. }] if *file == log.path())
    );
    node.store.report_whole(0, &[log]);
    assert!(node.store.damage().is_empty());
}

fn crash_with_a_bad_inode(node: &mut Node, file: Name, options: Options) {
    node.process.kill();
    node.process = node.machine.process();
    fail_inode_of(&node.process, file);
    let opened = shardroot_store::Store::open_in(node.process.env(), options);
    node.store = opened.expect("the store does not open");
}

fn checkpoint_past_a_bad_log(was_synced: bool) -> Node {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    node.store.commit(put_in([0, 1])).unwrap();
    if was_synced {
        node.store.checkpoint().unwrap();
    }
    node.store.commit(put_in([0, 1])).unwrap();
    let log = first_in(&node, Dir::Logs);
    crash_with_a_bad_inode(&mut node, log, roomy_options(2, 1 << 20));
    node.store.commit(put_in([1])).unwrap();
    node.world.run_for(MINUTE / 20);
    node.store.checkpoint().expect("checkpoints fail");
    node
}

#[test]
fn a_log_with_a_bad_inode_is_flushed_from_its_copies_and_stops_no_checkpoint() {
    checkpoint_past_a_bad_log(false);
}

#[test]
fn a_log_with_a_bad_inode_and_only_some_copies_stops_no_checkpoint() {
    for restarts in [true, false] {
        let mut node = checkpoint_past_a_bad_log(true);
        if restarts {
            node.machine.power_loss(Survival::Nothing);
            node.reopen();
        } else {
            node.process.clear_hook();
            node.store.purge(None).unwrap();
        }
        assert_eq!(node.store.scan(Scan::all(0)).unwrap().entries[0].version, 2);
        assert!(!node.machine.disk().names().iter().any(|name| matches!(name, Name::Aside(..))));
    }
}

#[test]
fn a_store_is_read_though_its_watermark_has_a_bad_inode() {
    let node = Node::new(roomy_options(1, 0));
    node.store.commit(put_in([0])).unwrap();
    node.store.close().unwrap();
    fail_inode_of(&node.process, Name::Watermark);
    let observer = Observer::open_in(node.process.env(), Default::default()).unwrap();
    assert!(observer.get(0, b"key").unwrap().value.is_some());
}

#[test]
fn history_expires_past_a_segment_with_a_bad_inode() {
    let options = Options { segment_bytes: 16 << 10, ..roomy_options(1, 0) };
    let mut node = Node::new(Options { history: Some(1 << 30), ..options.clone() });
    (0..20).for_each(|_| _ = node.store.commit(put_in([0])).unwrap());
    node.store.close().unwrap();
    let oldest = first_in(&node, Dir::Commits);
    crash_with_a_bad_inode(&mut node, oldest, options);
    node.store.commit(put_in([0])).unwrap();
    node.world.run_for(MINUTE);
    assert!(
        node.machine.disk().names().iter().all(|it| it.segment_number() != 2),
        "history does not expire"
    );
}

#[test]
fn a_store_is_salvaged_though_any_segment_has_a_bad_inode() {
    for number in 1..=3 {
        let mut node = Node::new(roomy_options(1, 0));
        node.store.commit(put_in([0])).unwrap();
        node.store.close().unwrap();
        let segment = Name::Segment { number, size: first_in(&node, Dir::Commits).segment_size() };
        fail_inode_of(&node.process, segment);
        Salvage::begin_without_unreadable(&node.process.env()).unwrap().accept_loss().unwrap();
        crash_with_a_bad_inode(&mut node, segment, roomy_options(1, 0));
        assert_eq!(node.store.commit(put_in([0])).unwrap().seq, 2);
        node.world.run_for(MINUTE);
        let old = node
            .machine
            .disk()
            .names()
            .into_iter()
            .filter(|it| (1..=3).contains(&it.segment_number()));
        assert_eq!(Vec::from_iter(old), [segment]);
        assert_eq!(audit::verify(&node.observer().snapshot().unwrap(), drop).unwrap().damage, []);
    }
}

#[test]
fn a_store_opens_and_is_read_though_its_reserve_or_its_list_of_runs_has_a_bad_inode() {
    for file in [Name::Reserve, Name::Runs] {
        let mut node = Node::new(roomy_options(1, 0));
        node.store.commit(put_in([0])).unwrap();
        node.store.checkpoint().unwrap();
        crash_with_a_bad_inode(&mut node, file, roomy_options(1, 0));
        node.store.commit(put_in([0])).unwrap();
        node.store.compact(None).unwrap();
        let own = Observer::of_saved(&node.store, Default::default()).unwrap();
        assert_eq!(own.snapshot().unwrap().scan(Scan::all(0)).unwrap().entries[0].version, 2);
        let (_, calls) = node.process.trace(|| node.store.commit(put_in([0])).unwrap());
        assert!(calls.iter().all(|call| call.name() != Some(file)), "each commit tries {file:?}");
    }
}

#[test]
fn a_store_opens_though_its_watermark_has_a_bad_inode() {
    let mut node = Node::new(roomy_options(1, 0));
    crash_with_a_bad_inode(&mut node, Name::Watermark, roomy_options(1, 0));
    // The error passes, first for observers and then for the writer.
    for (fails, reopens) in [(true, false), (false, false), (false, true)] {
        if reopens {
            node.process.kill();
            node.reopen();
        }
        let returned = node.store.commit(put_in([0])).unwrap().seq;
        drop(node.store.commit_async(put_in([0])));
        node.world.run_for(MINUTE / 120);
        assert_eq!(node.store.head().seq, returned + 1);
        let reader = node.machine.process();
        if fails {
            fail_inode_of(&reader, Name::Watermark);
        }
        let files = shardroot_store::disk::Files::new(reader.read_only_env().disk, 1);
        assert_eq!(shardroot_store::watermark::read(&files).unwrap().unwrap().seq, returned);
        let observer = Observer::open_in(reader.read_only_env(), Default::default()).unwrap();
        assert_eq!(observer.snapshot().unwrap().head().seq, returned);
    }
}

#[test]
fn a_store_opens_though_the_log_of_a_torn_commit_has_a_bad_inode() {
    for passes in [false, true] {
        let options = roomy_options(2, 1 << 20);
        let (mut node, torn) = (Node::new(options.clone()), Node::new(options.clone()));
        torn.store.commit(Commit::new().put(0, "torn", vec![7; 500])).unwrap();
        let log = Name::Log { shard: 0, first_seq: 1 };
        node.machine.disk().write(log.path(), &torn.machine.disk().read(log.path()).unwrap());
        crash_with_a_bad_inode(&mut node, log, options);
        if passes {
            node.process.clear_hook();
        } else {
            node.store.commit(put_in([0])).expect_err("it needs that name");
            node.world.run_for(MINUTE);
            node.store.commit(put_in([1])).unwrap();
        }
        node.store.commit(put_in([0])).unwrap();
        node.machine.power_loss(Survival::Nothing);
        node.reopen();
        node.store.checkpoint().unwrap();
        let entries = node.store.scan(Scan::all(0)).unwrap().entries;
        assert_eq!(Vec::from_iter(entries.into_iter().map(|it| it.key)), ["key"]);
        assert_eq!(audit::verify(&node.observer().snapshot().unwrap(), drop).unwrap().damage, []);
    }
}

#[test]
fn a_store_opens_though_its_lock_has_a_bad_inode() {
    let mut node = Node::new(roomy_options(1, 0));
    crash_with_a_bad_inode(&mut node, Name::Lock, roomy_options(1, 0));
    node.store.commit(put_in([0])).unwrap();
}

#[test]
fn a_log_whose_inode_goes_bad_under_a_running_store_stops_no_other_shard() {
    for (was_synced, passes) in [(true, false), (true, true), (false, false), (false, true)] {
        let _context = Context(format!("synced: {was_synced}, the error passes: {passes}"));
        let options = Options { descriptors: Some(16), ..roomy_options(64, 1 << 20) };
        let mut node = Node::new(Options { checkpoint_bytes: 1 << 20, ..options });
        node.store.commit(put_in([0])).unwrap();
        let log = first_in(&node, Dir::Logs);
        // The other shards take its descriptor, so the log must be opened again.
        (1..64).for_each(|shard| _ = node.store.commit(put_in([shard])).unwrap());
        if was_synced {
            node.store.checkpoint().unwrap();
        }
        fail_inode_of(&node.process, log);
        node.store.commit(Commit::new().put(0, "refused", "")).unwrap_err();
        node.world.run_for(10 * MINUTE);
        for round in 0..=u8::MAX {
            node.store.commit(Commit::new().put(1, "key", vec![round; 64 << 10])).unwrap();
            node.world.run_for(MINUTE / 600);
        }
        node.store.commit(Commit::new().put(0, "later", "")).unwrap();
        if passes {
            node.process.clear_hook();
        }
        node.store.checkpoint().unwrap();
        node.machine.power_loss(Survival::Nothing);
        node.reopen();
        let entries = node.store.scan(Scan::all(0)).unwrap().entries;
        assert_eq!(Vec::from_iter(entries.into_iter().map(|it| it.key)), ["key", "later"]);
    }
}

#[test]
fn a_salvage_drops_nothing_for_read_errors_wherever_they_start() {
    for sound_reads in 0..20 {
        let mut node = Node::new(roomy_options(6, 0));
        (0..5).for_each(|_| _ = node.store.commit(put_in([0])).unwrap());
        node.process.kill();
        node.process = node.machine.process();
        let reads = AtomicU32::new(0);
        node.process.set_hook(move |call| {
            let fails = on_commit_log(call, CallKind::Read)
                && reads.fetch_add(1, Ordering::SeqCst) >= sound_reads;
            if fails { Fault::Fail } else { Fault::None }
        });
        let kept = Salvage::begin(&node.process.env()).map(|salvage| salvage.head().seq);
        assert!(kept.is_err(), "after {sound_reads} sound reads it would keep {kept:?} of 5");
    }
}

fn has_asides(node: &Node) -> bool {
    node.machine.disk().names().iter().any(|name| matches!(name, Name::Aside(..)))
}

/// A power loss took shard 0's second commit from its log, and reads failed over the next checkpoint.
fn set_aside_by_a_passing_error() -> Node {
    let options = roomy_options(2, 1 << 20);
    let mut node = Node::new(options.clone());
    node.store.commit(put_in([0])).unwrap();
    node.store.checkpoint().unwrap();
    node.store.commit(put_in([0])).unwrap();
    let log = first_in(&node, Dir::Logs);
    node.machine.power_loss(Survival::Nothing);
    crash_with_a_bad_inode(&mut node, log, options);
    node.store.commit(put_in([1])).unwrap();
    node.store.checkpoint().unwrap();
    node.process.clear_hook();
    assert!(has_asides(&node));
    node
}

#[test]
fn commits_that_were_set_aside_are_read_as_soon_as_their_log_can_be() {
    let node = set_aside_by_a_passing_error();
    let observer = node.observer();
    assert_eq!(audit::verify(&observer.snapshot().unwrap(), drop).unwrap().damage, []);
    assert_eq!(observer.scan(Scan::all(0)).unwrap().value.entries[0].version, 2);
    assert_eq!(node.store.scan(Scan::all(0)).unwrap().entries[0].version, 2);
    node.world.run_for(MINUTE);
    assert!(node.store.damage().is_empty());
}

#[test]
fn commits_that_were_put_back_outlive_a_power_loss() {
    let mut node = set_aside_by_a_passing_error();
    for _ in 0..2 {
        node.machine.power_loss(Survival::Nothing);
        node.reopen();
        assert!(!has_asides(&node));
    }
    assert_eq!(node.store.scan(Scan::all(0)).unwrap().entries[0].version, 2);
}
