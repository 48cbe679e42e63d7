//! What a copy writes while its partition may have a member of release 0.5.0.

use std::path::Path;

use shardroot_backup::{Holder, Lease, Place, Target, Work, expect_readable_by_peers, restore};
use shardroot_store::env::Env;
use shardroot_store::format::unseal;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

use crate::lines::back_up;
use crate::support::{Subject, assert_holds, assert_invalid};

/// The closed store of `subject`, as a replica that has saved no level.
fn as_replica(subject: &Subject) -> std::path::PathBuf {
    subject.store.compact(None).unwrap();
    subject.store.close().unwrap();
    let dir = subject.path("store");
    let (store, _log) = Store::open_replica(Env::os(&dir), Options::default(), |_| ()).unwrap();
    store.close().unwrap();
    dir
}

fn lease(dir: &Path, place: &Place) {
    let snapshot = Observer::open(dir).unwrap().snapshot().unwrap();
    let holder = Holder::admitted(place, "old", &snapshot).unwrap();
    assert!(Lease { holder, covered: None, map: Vec::new() }.succeed(place, 0).unwrap());
}

fn format_of(object: &Path) -> u32 {
    unseal::<(&str, u32, &[u8])>(&std::fs::read(object).unwrap()).unwrap().1
}

#[test]
fn its_backups_and_leases_are_in_format_4() {
    let mut subject = Subject::new(1, 70);
    for shard in [0, 1, 69] {
        subject.commit(Commit::new().put(shard, "k", "v").append(shard, "m/", "v"));
    }
    let (dir, place) = (as_replica(&subject), subject.folder());
    lease(&dir, &place);
    back_up(&dir, &place, false).unwrap();
    let objects = ["place/backups/0000000001.backup", "place/leases/0000000001.lease"];
    assert_eq!(objects.map(|it| format_of(&subject.path(it))), [4, 4]);
    restore(&place, Target::default(), &subject.path("restored"), &Work::default()).unwrap();
    assert_holds(&subject.path("restored"), &subject.model);
}

#[test]
fn one_with_numbers_that_format_4_cannot_hold_leaves_a_schedule_s_place_alone() {
    let mut subject = Subject::new(1, 1);
    subject.commit(Commit::new().put(0, "m/01000000000000000000", "imported"));
    let (dir, place) = (as_replica(&subject), subject.folder());
    let snapshot = Observer::open(&dir).unwrap().snapshot().unwrap();
    assert_invalid(expect_readable_by_peers(&snapshot), "cluster replace");
    lease(&dir, &place);
    assert_invalid(back_up(&dir, &place, false), "a place of its own");

    let own = Place::create(subject.path("own").to_str().unwrap()).unwrap();
    back_up(&dir, &own, false).unwrap();
    assert_eq!(format_of(&subject.path("own/backups/0000000001.backup")), 5);
}
