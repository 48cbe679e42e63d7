//! A listing that misses a segment, as one can while the node makes several.

use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_sim::{CallKind, Fault};
use shardroot_store::format::Dir;

use crate::stage::{SECOND, Stage, fresh, keeping_history};

#[test]
fn a_segment_that_one_listing_misses_does_not_end_history() {
    let mut stage = Stage::new(1, keeping_history(150));
    stage.save(3);
    let mut seat = stage.seat();
    stage.poll(&mut seat);
    stage.kill();
    stage.open().unwrap();
    let head = stage.save(1);
    stage.world.run_for(SECOND);

    let disk = stage.disk();
    let spare = disk.names().into_iter().filter(|name| name.segment_number() > 0).nth_back(1);
    let (path, calls) = (spare.unwrap().path(), Arc::new(Mutex::new(0)));
    let (bytes, listings) = (disk.read(&path).unwrap(), calls.clone());
    seat.process.set_hook(move |call| {
        let is_listing = call.kind == CallKind::List && *call.path == *Dir::Commits.path();
        *listings.lock() += u32::from(is_listing);
        match (is_listing && *listings.lock() == 1, disk.size(&path)) {
            (true, _) => disk.remove(&path),
            (false, None) => disk.write(&path, &bytes),
            _ => {}
        }
        Fault::None
    });
    assert_eq!(stage.poll(&mut seat), fresh(head));
    assert!(*calls.lock() > 0);
}
