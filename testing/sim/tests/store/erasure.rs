//! After a purge, no file has a key that was deleted before it.

use std::time::Duration;

use shardroot_sim::{CallKind, Fault};
use shardroot_store::format::Name;
use shardroot_store::{Commit, Op, Options, Scan};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

const KEY: &str = "user/ann@example.org";
const DAY: Duration = Duration::from_secs(86_400);

fn purge_key(node: &Node, shard: u32) -> Vec<Name> {
    node.store.commit(Commit::new().delete(shard, KEY)).unwrap();
    assert_eq!(node.store.purge(Some(shard)).unwrap().held_by, [""; 0]);
    files_with_key(node)
}

fn files_with_key(node: &Node) -> Vec<Name> {
    let disk = node.machine.disk();
    let has_key = |name: &Name| {
        disk.read(name.path()).unwrap().windows(KEY.len()).any(|it| it == KEY.as_bytes())
    };
    disk.names().into_iter().filter(has_key).collect()
}

#[test]
fn an_outdated_page_does_not_keep_the_last_key_of_a_table() {
    let node = Node::new(roomy_options(4096, 1 << 20));
    let others =
        [3, 1000, 2000].into_iter().fold(Commit::new(), |all, at| all.put(at, "other", ""));
    node.store.commit(others.put(3, KEY, "")).unwrap();
    node.store.compact(None).unwrap();
    assert_eq!(purge_key(&node, 3), []);
}

#[test]
fn the_list_of_loads_does_not_keep_the_end_of_a_range_and_the_rest_keep_their_age() {
    for others in [&[][..], &["a", "b"]] {
        let node = Node::new(roomy_options(4, 1 << 20));
        let first = others.first().copied().unwrap_or(KEY).into();
        let old = Op::Backdate { of_shard: 2, first, last: KEY.into(), age: 40 * DAY };
        let load = others.iter().chain(&[KEY]).fold(Commit::new(), |all, &key| all.put(2, key, ""));
        node.store.commit(load.op(old)).unwrap();
        assert_eq!(purge_key(&node, 2), []);

        node.store.commit(Commit::new().set_retention("*", 30 * DAY)).unwrap();
        node.world.run_for(MINUTE);
        assert_eq!(node.store.scan(Scan::all(2)).unwrap().entries, []);
    }
}

#[test]
fn a_table_that_a_failed_flush_could_not_remove_fails_a_purge_until_it_is_gone() {
    let node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(Commit::new().put(1, KEY, "")).unwrap();
    let fail = |kinds: &'static [CallKind]| {
        node.process.set_hook(move |call| match call.name() {
            Some(Name::Table { .. }) if kinds.contains(&call.kind) => Fault::Fail,
            _ => Fault::None,
        });
    };
    fail(&[CallKind::Sync, CallKind::Remove]);
    node.store.compact(None).unwrap_err();
    node.store.commit(Commit::new().delete(1, KEY)).unwrap();
    fail(&[CallKind::Remove]);
    node.store.purge(Some(1)).unwrap_err();
    node.process.clear_hook();
    assert_eq!(purge_key(&node, 1), []);
}

#[test]
fn a_purge_goes_on_though_the_mark_of_the_last_has_a_bad_inode() {
    use shardroot_sim::Fault;
    use shardroot_store::format::{Name, purge_mark};

    let node = Node::new(crate::roomy_options(1, 0));
    node.store.commit(crate::put_in([0])).unwrap();
    node.store.purge(None).unwrap();
    let files = shardroot_store::disk::Files::new(node.process.env().disk, 1);
    let mark = || purge_mark::read(&files).unwrap().map(Name::Purged);
    let bad = mark();
    node.process.set_hook(move |call| if call.name() == bad { Fault::Fail } else { Fault::None });
    node.store.purge(None).unwrap();
    assert_ne!(mark(), bad);
}

#[test]
fn compactions_use_up_no_history_that_they_have_not_written() {
    let node = Node::new(Options { history: Some(4 << 20), ..roomy_options(4, 1 << 20) });
    node.store.commit(Commit::new().put(1, KEY, "")).unwrap();
    let segments = || {
        let names = node.machine.disk().names().into_iter();
        Vec::from_iter(names.filter(|it| matches!(it, Name::Segment { .. })))
    };
    let first = segments().into_iter().min().unwrap();
    for _ in 0..20 {
        node.store.commit(Commit::new().put(2, "other", "")).unwrap();
        node.store.compact(Some(2)).unwrap();
    }
    node.world.run_for(MINUTE);
    assert!(segments().len() > 20 && segments().contains(&first), "{:?}", segments());
    assert!(node.store.stats().history_bytes < 1 << 20);
}

#[test]
fn a_compaction_leaves_a_deleted_key_in_no_page_once_history_has_passed() {
    let node = Node::new(roomy_options(4096, 1 << 20));
    let others = (3..4096).step_by(128).fold(Commit::new(), |all, at| all.put(at, "other", ""));
    node.store.commit(others.put(3, KEY, "")).unwrap();
    node.store.compact(None).unwrap();
    node.store.commit(Commit::new().delete(3, KEY)).unwrap();
    node.store.compact(Some(3)).unwrap();
    node.world.run_for(180 * MINUTE);
    assert_eq!(files_with_key(&node), []);
}
