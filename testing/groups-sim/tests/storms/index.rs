//! The index of outboxes and rules.

use std::cell::Cell;
use std::time::Duration;

use shardroot_groups::keys::Copy;
use shardroot_groups::{
    Courier, Expirer, Filed, Finder, Letters, Outbox, Position, Positions, Translator, Wanted,
};
use shardroot_store::{Commit, Group, Op, Store};

use crate::races::founded;
use crate::storm::Storm;
use crate::tenant::Tenant;

fn letter() -> Commit {
    Commit::new().send(Group::new("b"), Commit::new().add(0, "n", 1).ops)
}

/// What it finds in `copy`, and how many scans that takes.
fn find(store: &Store, copy: Copy, wanted: Wanted) -> (Vec<Outbox>, usize) {
    let (scans, mut found) = (Cell::new(0), Vec::new());
    let letters = Letters::new(copy, |it| {
        scans.update(|it| it + 1);
        store.scan(it)
    });
    let mut finder = Finder::new(wanted, Positions::all());
    while !finder.has_ended() {
        found.extend(finder.next(&letters, 16).unwrap());
    }
    (found, scans.get())
}

fn waiting(storm: &Storm) -> Vec<Outbox> {
    let (store, _, seat) = storm.home_of(b"a");
    find(&store, seat.copy, Wanted::Filed(Filed::Waiting, Positions::all().hull())).0
}

/// Gives the copy of "a" so many more groups, at the lowest positions.
fn crowd(storm: &Storm, count: u64) {
    let (store, _, seat) = storm.home_of(b"a");
    let key = |at| seat.copy.own_key(Position(at), b"user", b"t");
    let put = |commit: Commit, at| commit.put(seat.copy.first_shard, key(at), "");
    store.commit((0..count).fold(Commit::new(), put)).unwrap();
}

/// Bugs 1773 and 1778.
#[test]
fn no_search_looks_at_other_groups_nor_one_for_waiting_letters_at_kept_ones() {
    let (mut storm, outbox) = (founded(), Outbox::new(b"a", b"b"));
    let (store, _, seat) = storm.home_of(b"a");
    crowd(&storm, 1000);
    Tenant::new("a".into()).send(&store, &seat, letter()).unwrap();
    for has_arrived in [false, true] {
        for wanted in [Wanted::All, Wanted::Of("a".into()), Wanted::Of("b".into())] {
            let (found, scans) = find(&store, seat.copy, wanted);
            assert!(found == [outbox.clone()] && scans < 16, "{found:?} took {scans} scans");
        }
        assert_eq!(waiting(&storm).is_empty(), has_arrived);
        storm.run_round();
    }
}

#[test]
fn a_letter_that_comes_during_a_round_keeps_its_outbox_waiting() {
    for skip_unchanged in [false, true] {
        let mut storm = founded();
        let (store, site, seat) = storm.home_of(b"a");
        let own = seat.clone();
        let post = move || {
            let commit = Commit { skip_unchanged, ..letter() };
            Tenant::new("a".into()).send(&store, &own, commit).unwrap();
        };
        post();
        storm.finish(async move |pool| {
            let (courier, outbox) = (Courier::new(pool), Outbox::new(b"a", b"b"));
            let round = courier.begin(site, &seat, &outbox).await.unwrap();
            let letters = round.collect().await.unwrap();
            post();
            assert!(round.deliver(letters).await.unwrap());
        });
        assert_eq!((storm.received(), waiting(&storm).len()), (vec!["1".into()], 1));
        storm.run_round();
        assert_eq!((storm.received(), waiting(&storm).len()), (vec!["2".into()], 0));
    }
}

#[test]
fn a_new_leader_finds_a_rule_at_once_among_many_groups_and_after_a_move() {
    let mut storm = founded();
    let (store, site, seat) = storm.home_of(b"a");
    let rule = Op::SetRetention { pattern: "m/".into(), after: Some(Duration::from_secs(1)) };
    for mut commit in [Commit::new().op(rule), Commit::new().put(0, "m/1", "")] {
        let group = (&Group::new("a"), Position::of(b"a"));
        Translator::default().commit(group, Some(&seat), &mut commit).unwrap();
        store.commit(commit).unwrap();
    }
    storm.finish(async move |pool| {
        let other = u32::from(site.partition == 0);
        pool.start(&Position::of(b"a").into(), other, Default::default()).await.unwrap();
        pool.carry_on(other).await.unwrap();
    });
    crowd(&storm, 20_000);
    storm.world.run_for(Duration::from_secs(60));
    let (store, site, _) = storm.home_of(b"a");
    let survey = storm.partitions[site.partition as usize].survey();
    let found = Expirer::default().find(&store, &survey, |_| false).unwrap();
    assert_eq!(found.into_iter().flat_map(Result::unwrap).count(), 1);
}
