//! The mover, the keeper and the reconcile on real stores, while those crash, fill up and are restored,
//! and calls are lost, late and doubled. `moves.py` is the model that they follow.
//!
//! A partition is one store here, since `cluster-sim` covers replication. `SEEDS=FIRST-LAST` runs others.

mod checks;
mod consumer;
mod expiry;
mod history;
mod importer;
mod index;
mod interrupted;
mod keyed;
mod legal;
mod limits;
mod lives;
mod mail;
mod network;
mod notes;
mod outrun;
mod partition;
mod races;
mod reloads;
mod rounds;
mod steering;
mod storm;
mod tenant;
mod timers;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rayon::prelude::*;

use crate::consumer::Consumer;
use crate::storm::{Storm, Weather};

/// A storm spends a fifth of its time in the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the seeds, and requires that each of `expected` happened in some.
fn blow(weather: Weather, usual_seeds: u64, expected: &[&str]) {
    blow_on(|seed| Storm::new(seed, weather), usual_seeds, expected);
}

fn blow_on(storm: impl Fn(u64) -> Storm + Sync, usual_seeds: u64, expected: &[&str]) {
    expect(seeds(usual_seeds).into_par_iter().map(|seed| storm(seed).run()).collect(), expected);
}

fn seeds(usual: u64) -> RangeInclusive<u64> {
    std::env::var("SEEDS").map_or(0..=usual - 1, |text| {
        let (first, last) = text.split_once('-').unwrap_or((&text, &text));
        first.parse().unwrap()..=last.parse().unwrap()
    })
}

fn expect(all: Vec<BTreeMap<&'static str, u64>>, expected: &[&str]) {
    let mut tally = BTreeMap::new();
    all.into_iter().flatten().for_each(|(what, count)| *tally.entry(what).or_insert(0) += count);
    println!("{tally:?}");
    let missed = Vec::from_iter(expected.iter().filter(|what| !tally.contains_key(*what)));
    assert!(missed.is_empty(), "no storm had {missed:?}");
}

#[test]
fn moves_change_nothing_that_a_caller_relies_on() {
    let weather = Weather { restores: false, loses_catalogue: false };
    blow(
        weather,
        24,
        &["taken", "cancelled", "thawed", "dropped", "retried elsewhere", "disk full", "aged"],
    );
}

#[test]
fn controllers_split_balance_and_retire_with_no_loss() {
    let storm = |seed| {
        let weather = Weather { restores: seed % 2 == 0, loses_catalogue: seed % 4 == 0 };
        let mut storm = Storm::new(seed, weather);
        storm.controllers = 2;
        storm
    };
    // Only one storm in nine ends a retirement.
    blow_on(storm, 72, &["taken", "split", "grew", "retired", "revived"]);
}

#[test]
fn each_letter_applies_once_through_moves_and_restores() {
    blow_on(with_mail, 12, &["delivered", "set aside", "taken", "revived"]);
}

#[test]
fn so_it_does_while_its_sender_is_erased() {
    let storm = |seed| {
        let mut storm = with_mail(seed);
        storm.mail.as_mut().unwrap().has_erasures = true;
        storm
    };
    blow_on(storm, 12, &["delivered", "disowned", "taken", "revived"]);
}

fn with_mail(seed: u64) -> Storm {
    let mut storm =
        Storm::new(seed, Weather { restores: seed % 2 == 1, loses_catalogue: seed % 2 == 1 });
    storm.tenants.iter_mut().for_each(|it| it.first_lane = 1);
    storm.mail = Some(mail::Mail::new(&storm.network, seed));
    storm
}

#[test]
fn no_appended_key_repeats_or_falls_however_many_prefixes_were_imported() {
    let storm = |seed| {
        let mut storm =
            Storm::new(seed, Weather { restores: seed % 2 == 1, loses_catalogue: false });
        storm.importer = Some(importer::Importer::new(seed));
        storm
    };
    blow_on(storm, 12, &["appended after a move", "appended after a revival", "lost an append"]);
}

#[test]
fn no_key_goes_early_or_shows_late_through_moves_crashes_restores_and_jumping_clocks() {
    let storm = |seed| {
        let mut storm =
            Storm::new(seed, Weather { restores: seed % 2 == 1, loses_catalogue: false });
        storm.timers = Some(timers::Timers::new(seed));
        storm
    };
    blow_on(
        storm,
        12,
        &["expired after a move", "a read waited", "a late expiry failed", "revived"],
    );
}

#[test]
fn a_held_group_loses_no_value_to_edits_timers_rules_moves_or_restores() {
    let storm = |seed| {
        let (has_feeds, restores) = (seed % 4 < 2, seed % 2 == 1);
        let mut storm = with_feeds(seed, restores);
        storm.consumers.retain(|it| has_feeds && it.only.is_some());
        storm.legal = Some(legal::Legal::new(seed, !has_feeds));
        storm
    };
    let expected = [
        "moved with preserved values",
        "revived under a hold",
        "refused as held",
        "a timer preserved",
        "expired by a rule",
    ];
    blow_on(storm, 16, &expected);
}

fn with_feeds(seed: u64, restores: bool) -> Storm {
    let mut storm =
        Storm::new(seed, Weather { restores, loses_catalogue: restores && seed % 4 == 1 });
    storm.controllers = usize::from(seed.is_multiple_of(3));
    storm.consumers =
        Consumer::of_each_kind(&storm.tenants, restores, &mut fastrand::Rng::with_seed(!seed));
    storm
}

#[test]
fn a_feed_gives_each_commit_once_and_in_order_through_moves() {
    blow_on(|seed| with_feeds(seed, false), 12, &["fed across a move", "thawed", "dump reset"]);
}

#[test]
fn a_feed_resets_what_a_restore_has_undone() {
    blow_on(|seed| with_feeds(seed, true), 12, &["fed across a move", "rolled back", "feed reset"]);
}

#[test]
fn a_restore_leaves_one_owner_with_the_latest_copy() {
    let weather = Weather { restores: true, loses_catalogue: false };
    blow(weather, 40, &["taken", "revived", "rolled back", "left"]);
}

#[test]
fn a_recovered_catalogue_hears_from_every_store_first() {
    let weather = Weather { restores: true, loses_catalogue: true };
    blow(weather, 24, &["taken", "revived", "catalogue recovered"]);
}

/// Keepers soon list their own stores again, so a restore must come before they have.
#[test]
fn a_catalogue_that_is_restored_with_a_partition_makes_no_second_owner() {
    let storm = |seed| {
        let mut storm = Storm::new(seed, Weather { restores: false, loses_catalogue: true });
        storm.forgets_moves = true;
        storm
    };
    blow_on(storm, 24, &["taken", "revived", "catalogue recovered"]);
}
