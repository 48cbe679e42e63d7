//! A full disk makes reviews look closely, which must not cost many times the data.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig};
use shardroot_store::format::Name;
use shardroot_store::{Commit, Options};

#[test]
fn a_review_does_not_read_a_large_value_for_each_sample() {
    const DISK: u64 = 64 << 20;
    const VALUE: u64 = 1 << 20;
    let mut rig = Rig::new(1, Options { shards: Some(4), memory: 4 << 20, ..Options::creating() });
    rig.disk().set_capacity(DISK);
    rig.open().unwrap();
    let put = |key| {
        let mut value = vec![0; VALUE as usize];
        rig.world.rng().fill(&mut value);
        rig.store().commit(Commit::new().put(0, key, value)).unwrap();
    };
    ["a", "b", "c", "d", "e", "f", "g"].into_iter().for_each(put);
    rig.store().compact(None).unwrap();
    put("a");
    rig.settle();

    let read = Arc::new(AtomicU64::new(0));
    let counted = read.clone();
    rig.process.set_hook(move |call| {
        if call.kind == CallKind::Read && matches!(call.name(), Some(Name::Table { .. })) {
            counted.fetch_add(call.range.end - call.range.start, Relaxed);
        }
        Fault::None
    });
    rig.disk().write("filler", &vec![1; (DISK - rig.disk().used()) as usize]);
    rig.store().commit(Commit::new().delete(0, "z")).unwrap();
    rig.world.run_for(Duration::from_secs(20));
    let values = read.load(Relaxed) / VALUE;
    assert!((7..150).contains(&values), "{values} values were read, of 8");
}
