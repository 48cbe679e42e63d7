//! Dumps of some prefixes.

use shardroot_store::observer::Selection;
use shardroot_store::{Bytes, Commit, Scan};

use crate::stage::{SHARDS, Stage, tiny};

#[test]
fn a_selection_gives_its_keys_and_no_scan_for_each_pair_of_shard_and_prefix() {
    let stage = Stage::new(1, tiny(150));
    let mut rng = stage.world.rng();
    let mut word =
        |most| Bytes::from_iter((0..rng.usize(1..=most)).map(|_| b"ab\xff"[rng.usize(..3)]));
    for shard in (0..SHARDS).cycle().take(40) {
        stage.store().commit(Commit::new().put(shard, word(8), "value")).unwrap();
    }
    let snapshot = stage.seat().observer.snapshot().unwrap();
    let keys_of = |scans: &[Scan]| -> Vec<_> {
        let keys = |scan: &Scan| {
            let shard = scan.shard;
            snapshot.items(scan.clone()).map(move |item| (shard, item.unwrap().key))
        };
        scans.iter().flat_map(keys).collect()
    };
    let all = keys_of(&Vec::from_iter((0..SHARDS).map(Scan::all)));
    for count in (1..40).chain([300]) {
        let prefixes: Vec<_> = (0..count).map(|_| [word(3), word(3)].concat().into()).collect();
        let selection = Selection { shards: Vec::new(), prefixes: prefixes.clone() };
        let scans: Vec<_> = snapshot.select(&selection).unwrap().map(Result::unwrap).collect();
        let mut expected = all.clone();
        expected.retain(|(_, key)| prefixes.iter().any(|prefix| key.starts_with(prefix)));
        assert_eq!(keys_of(&scans), expected);
        assert!(scans.len() <= expected.len() + SHARDS as usize, "{} scans", scans.len());
    }
}
