//! A node can tell that a call to its disk has not returned.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use shardroot_sim::{CallKind, Fault, Rig};
use shardroot_store::Store;
use shardroot_store::observer::{Cursor, Observer};

use crate::node::{MINUTE, Node};
use crate::{put_in, roomy_options};

#[test]
fn the_reads_of_a_nodes_own_observer_are_watched() {
    let rig = Rig::new(1, roomy_options(4, 0));
    let (store, log) = Store::open_replica(rig.process.env(), rig.options.clone(), drop).unwrap();
    log.lead(1);
    store.submit(put_in([1]), drop);
    rig.world.run_for(MINUTE);
    log.commit(u64::MAX);
    rig.world.run_for(MINUTE);
    let observer = Observer::of_saved(&store, Default::default()).unwrap();

    let was_noticed = Arc::new(AtomicBool::new(false));
    let (noticed, watch) = (was_noticed.clone(), store.clone());
    rig.process.set_hook(move |call| {
        if call.kind == CallKind::Read {
            noticed.fetch_or((0..2).any(|_| !watch.files().reads.have_returned()), Relaxed);
        }
        Fault::None
    });
    assert_eq!(observer.feed(Cursor::after(0), &[]).unwrap().next(1).unwrap().len(), 1);
    rig.process.clear_hook();
    assert!(was_noticed.load(Relaxed));
    assert!((0..2).all(|_| store.files().reads.have_returned()));
}

#[test]
fn every_call_of_a_purge_that_changes_the_disk_is_watched() {
    use CallKind::{List, Lock, Open, QueryLock, Read, Size, Space};
    let node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(put_in([1, 2])).unwrap();
    let (store, changes) = (node.store.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = changes.clone();
    node.process.set_hook(move |call| {
        if !matches!(call.kind, Open | List | Size | Space | Read | Lock | QueryLock) {
            assert!((0..2).any(|_| !store.files().writes.have_returned()), "{:?}", call.kind);
            counted.fetch_add(1, Relaxed);
        }
        Fault::None
    });
    node.store.purge(None).unwrap();
    node.process.clear_hook();
    assert!(changes.load(Relaxed) > 0 && (0..2).all(|_| node.store.files().writes.have_returned()));
}
