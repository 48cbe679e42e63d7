//! Damage to a manifest or its pages, which every shard depends on.

use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{ObserverOptions, Snapshot};
use shardroot_store::{Scan, audit};

use crate::damage::Harm;
use crate::{Context, put_in, roomy_options};

/// Gives the file with the page of shard 100, which later commits to shard 0 leave alone.
fn with_a_cold_page() -> (Rig, Name) {
    let rig = Rig::opened(1, roomy_options(256, 150));
    rig.commit(put_in([100])).unwrap().unwrap();
    rig.settle();
    let pages = rig.disk().names().into_iter().rfind(|it| matches!(it, Name::Pages(_))).unwrap();
    (rig, pages)
}

#[test]
fn a_checkpoint_names_no_file_of_pages_that_was_emptied() {
    let (mut rig, _) = with_a_cold_page();
    for pages in rig.disk().names().into_iter().filter(|it| matches!(it, Name::Pages(_))) {
        rig.disk().truncate(pages.path(), 0);
    }
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    rig.recover();
}

#[test]
fn pages_that_a_reader_finds_damaged_are_written_again() {
    let (mut rig, pages) = with_a_cold_page();
    rig.disk().flip_bit(pages.path(), 9, 0);
    rig.disk().flip_bit(pages.twins()[1].path(), 9, 0);
    let scrub = Snapshot::checkpointed(rig.process.env(), ObserverOptions::default());
    rig.store().report_damage(&scrub.err().unwrap());
    rig.settle();
    assert!(rig.store().damage().is_empty());
    rig.power_loss(Survival::Nothing);
    rig.recover();
}

#[test]
fn a_store_that_is_closed_opens_though_nothing_had_found_the_damage() {
    for hits_pages in [false, true] {
        let (mut rig, pages) = with_a_cold_page();
        rig.close().and_then(|()| rig.open()).unwrap();
        let is_manifest = |name: &Name| name.dir() == Dir::Manifests && *name != pages;
        let manifest = rig.disk().names().into_iter().find(is_manifest).unwrap();
        rig.disk().flip_bit(if hits_pages { pages } else { manifest }.path(), 9, 0);
        rig.close().unwrap();
        rig.recover();
    }
}

#[test]
fn a_store_that_crashes_opens_though_nothing_had_found_the_damage() {
    let (mut rig, pages) = with_a_cold_page();
    rig.disk().write(pages.path(), &vec![1; rig.disk().size(pages.path()).unwrap() as usize]);
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.store().checkpoint().unwrap();
    rig.kill();
    rig.recover();
}

#[test]
fn a_scrub_replaces_either_twin_and_otherwise_writes_nothing() {
    for twin in [0, 1] {
        let (rig, pages) = with_a_cold_page();
        let names_after_a_scrub = || {
            rig.store().scrub_manifest();
            rig.settle();
            rig.disk().names()
        };
        assert_eq!(rig.disk().names(), names_after_a_scrub());
        rig.disk().flip_bit(pages.twins()[twin].path(), 9, 0);
        assert!(!names_after_a_scrub().contains(&pages.twins()[twin]));
    }
}

/// Readers and the writer have all of the store, `verify` names no file but `harmed`, and after
/// one run of the writer it names none. Says whether it named that one.
fn assert_bears(mut rig: Rig, harmed: Name, fault: impl Fn(&Rig)) -> bool {
    let verify = |rig: &Rig| {
        fault(rig);
        let snapshot = Snapshot::durable(rig.process.env(), ObserverOptions::default()).unwrap();
        for all in [0, 100].map(Scan::all) {
            assert_eq!(snapshot.scan(all.clone()).unwrap(), rig.ledger().model().scan(&all));
        }
        audit::verify(&snapshot, drop).unwrap().damage
    };
    let damage = verify(&rig);
    // A draft goes by the name that a crash kept from it.
    let is_draft = Name::Draft(Dir::Manifests).twins().contains(&harmed);
    assert!(
        damage.len() <= 1 && damage.iter().all(|it| is_draft || it.file == harmed.path()),
        "{damage:?}"
    );
    rig.open().unwrap();
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.audit();
    rig.close().unwrap();
    assert_eq!(verify(&rig), []);
    !damage.is_empty()
}

/// Tries one in `step` of the harms on each file that is neither a shard's nor the commit log's.
fn harm_all_metadata(rig: &Rig, step: usize) {
    let is_metadata = |name: &Name| matches!(name.dir(), Dir::Top | Dir::Manifests);
    for name in rig.disk().names().into_iter().filter(is_metadata) {
        let bytes =
            if name == Name::Reserve { Vec::new() } else { rig.disk().read(name.path()).unwrap() };
        let harms = Harm::many(&bytes, bytes.len(), &mut rig.world.rng()).into_iter().step_by(step);
        Vec::from_iter(harms.map(|harm| (harm, rig.fork()))).into_par_iter().for_each(
            |(harm, rig)| {
                let _context = Context(format!("{harm:?} in {name:?}"));
                harm.inflict(&rig.disk(), name);
                assert_bears(rig, name, |_| ());
            },
        );
        for is_inode in
            [false, true].into_iter().filter(|_| name.dir() == Dir::Manifests && step == 1)
        {
            let _context = Context(format!("{name:?} is unreadable; its inode too: {is_inode}"));
            assert_bears(rig.fork(), name, |rig| {
                rig.process.set_hook(move |call| {
                    let fails =
                        call.name() == Some(name) && (is_inode || call.kind == CallKind::Read);
                    if fails { Fault::Fail } else { Fault::None }
                })
            });
        }
    }
}

/// Its pages lie in two files, and a commit follows its last checkpoint.
fn with_work_to_do() -> (Rig, Snapshot) {
    let (rig, _) = with_a_cold_page();
    let pin = Snapshot::checkpointed(rig.process.env(), ObserverOptions::default()).unwrap();
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.store().compact(Some(0)).unwrap();
    rig.settle();
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.audit();
    (rig, pin)
}

#[test]
fn no_damage_to_one_file_of_metadata_closes_a_store_that_was_closed_or_has_crashed() {
    for (is_closed, is_pinned) in [(true, false), (true, true), (false, true)] {
        let (mut rig, pin) = with_work_to_do();
        let _pin = is_pinned.then_some(pin);
        if is_closed {
            rig.close().unwrap()
        } else {
            rig.power_loss(Survival::Nothing)
        }
        harm_all_metadata(&rig, 1);
    }
}

#[test]
fn nor_one_that_crashed_at_any_step_of_a_checkpoint() {
    let (rig, _) = with_work_to_do();
    let (camera, scenes) = (rig.camera(), Arc::new(Mutex::new(Vec::new())));
    let film = scenes.clone();
    rig.process.set_hook(move |call| {
        film.lock().extend(call.kind.changes_disk().then(|| camera(call)));
        Fault::None
    });
    rig.settle();
    for (seed, scene) in (0..).zip(scenes.lock().drain(..)) {
        for survival in [Survival::Nothing, Survival::Random, Survival::Everything] {
            let _context = Context(format!("{survival:?} before {:?}", scene.before));
            let mut rig =
                Rig::with(seed, rig.options.clone(), scene.disk.copy(), scene.ledger.clone());
            rig.power_loss(survival);
            harm_all_metadata(&rig, 20);
        }
    }
}

#[test]
fn verify_names_each_twin_that_is_damaged() {
    let (mut rig, _) = with_a_cold_page();
    rig.audit();
    rig.close().unwrap();
    for name in rig.disk().names().into_iter().filter(|name| name.dir() == Dir::Manifests) {
        for harm in [Harm::Remove, Harm::Flip(9, 0)] {
            let rig = rig.fork();
            harm.inflict(&rig.disk(), name);
            assert!(assert_bears(rig, name, |_| ()), "{harm:?} in {name:?}");
        }
    }
}
