//! A manifest or its pages are damaged under a running store, which has all that they say in memory.

use shardroot_sim::{Rig, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{ObserverOptions, Snapshot};

use crate::{put_in, roomy_options};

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
#[should_panic(expected = "the store does not open")]
fn a_store_that_crashes_opens_though_nothing_had_found_the_damage() {
    let (mut rig, pages) = with_a_cold_page();
    rig.disk().write(pages.path(), &vec![1; rig.disk().size(pages.path()).unwrap() as usize]);
    rig.commit(put_in([0])).unwrap().unwrap();
    rig.store().checkpoint().unwrap();
    rig.kill();
    rig.recover();
}
