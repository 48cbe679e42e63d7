//! Reading a few shards of a backup.

use shardroot_backup::{Target, Work, extract};
use shardroot_store::Scan;

use crate::support::Subject;

#[test]
fn an_extract_has_just_its_shards_keys_and_versions_at_any_root() {
    let mut subject = Subject::new(3, 8);
    let place = subject.folder();
    for _ in 0..3 {
        subject.work(120);
        subject.backup(&place);
        subject.store.compact(Some(2)).unwrap();
    }
    for (&seq, model) in subject.roots.iter().step_by(30) {
        let (target, dir) = (Target { backup: None, seq: Some(seq) }, tempfile::tempdir().unwrap());
        let found = extract(&place, target, 1..4, dir.path(), &Work::default()).unwrap().snapshot;
        for all in (1..4).map(Scan::all) {
            assert!(found.scan(all.clone()).unwrap() == model.scan(&all), "{all:?} at {seq}");
        }
        assert!(found.written_shards().iter().all(|shard| (1..4).contains(shard)));
    }
}
