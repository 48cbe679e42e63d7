//! Moves whose callers write more than the target can copy, for a moment or for good.

use std::cell::Cell;
use std::time::Duration;

use shardroot_groups::fleet::Ask;
use shardroot_groups::records::{Pace, Stage};
use shardroot_groups::{Fleet, Pool, Position};
use shardroot_store::{Commit, Op};

use crate::interrupted::Interrupted;
use crate::races::founded;
use crate::tenant::Tenant;

const VALUE_BYTES: usize = 100_000;

/// How long a target takes to save so many values.
type Disk = fn(u32) -> Duration;
/// It saves three values a second, however they come.
const NARROW: Disk = |values| Duration::from_millis(100) + Duration::from_secs(1) * values / 3;
/// Only its syncs are slow.
const LATE: Disk = |_| Duration::from_secs(1);

/// When callers write, and how many values.
#[derive(Clone, Copy)]
enum Load {
    EachSecond(u32),
    /// Under rising keys, which lie ahead of the passes. The move has one minute.
    AddEachSecond(u32),
    EachPage(u32),
    InRounds(&'static [u32]),
    BeforeTheSeal(u32),
}

/// Moves a group that has `values`. It gives the outcome, and how long the group was sealed.
fn move_beside(load: Load, disk: Disk, values: u32) -> (Stage, Duration) {
    let (mut storm, tenant) = (founded(), Tenant::new("b".into()));
    let (store, site, seat) = storm.home_of(b"b");
    let (to, (report, reported)) = (u32::from(site.partition == 0), std::sync::mpsc::channel());
    let write = move |keys: &mut dyn Iterator<Item = u32>| {
        for key in keys {
            let commit = Commit::new().put(0, key.to_string(), vec![1; VALUE_BYTES]);
            tenant.send(&store, &seat, commit).ok();
        }
    };
    write(&mut (0..values));
    storm.finish(async move |pool| {
        let booked = pool.start(&Position::of(b"b").into(), to, Pace::default()).await.unwrap();
        let (began, sealed) = (pool.0.now(), Cell::new(None));
        let (rounds, written) = (Cell::new(0), Cell::new(0));
        let callers = async |partition, ask: &Ask| {
            let (passed, mut is_seal) = (pool.0.now() - began, false);
            let is_adding = matches!(load, Load::AddEachSecond(_));
            let limit = Duration::from_secs(if is_adding { 60 } else { 200 });
            assert!(passed < limit, "the move never ends");
            if let Ask::Commit { ops, .. } = ask {
                is_seal = partition != to;
                let bytes: usize = ops.iter().map(Op::bytes).sum();
                pool.0.sleep(disk((bytes / VALUE_BYTES) as u32)).await;
            }
            let count = match (load, ask) {
                (Load::EachSecond(count) | Load::AddEachSecond(count), _) => {
                    ((pool.0.now() - began) * count).as_secs() as u32 - written.get()
                }
                (Load::EachPage(count), Ask::Read(_)) => count,
                (Load::InRounds(counts), Ask::Clients { .. }) => {
                    *counts.get(rounds.replace(rounds.get() + 1)).unwrap_or(&0)
                }
                (Load::BeforeTheSeal(count), _) if is_seal => count,
                _ => 0,
            };
            let first = 900_000 + written.replace(written.get() + count);
            write(&mut (first..first + count).map(|key| if is_adding { key } else { 0 }));
            if is_seal {
                sealed.set(Some(pool.0.now()));
            }
        };
        Pool(Interrupted(pool.0.clone(), callers)).carry_on(to).await.unwrap();
        assert!(!pool.thaw(site.partition).await.unwrap());
        let pause = sealed.get().map_or(Duration::ZERO, |at| pool.0.now() - at);
        let stage = pool.stage(to, booked.unwrap().id).await.unwrap().unwrap().value;
        report.send((stage, pause)).unwrap();
    });
    let (stage, pause) = reported.recv().unwrap();
    assert_eq!(storm.home_of(b"b").1.partition == to, matches!(stage, Stage::Taken(_)));
    (stage, pause)
}

fn is_outrun(stage: &Stage) -> bool {
    matches!(stage, Stage::Cancelled(why) if why.contains("faster than its target can copy"))
}

#[test]
fn slow_syncs_alone_do_not_let_callers_outrun_a_move() {
    let (stage, pause) = move_beside(Load::EachSecond(8), LATE, 30);
    assert!(matches!(stage, Stage::Taken(_)) && pause.as_secs() < 5, "{stage:?} {pause:?}");
}

#[test]
fn slow_syncs_do_not_keep_a_small_group_moving_for_minutes() {
    let (stage, pause) = move_beside(Load::AddEachSecond(20), LATE, 60);
    assert!(matches!(stage, Stage::Taken(_)) && pause.as_secs() < 5, "{stage:?} {pause:?}");
}

#[test]
fn rounds_that_are_longer_and_shorter_in_turn_end_in_a_seal() {
    let disk = |values| Duration::from_millis(if values < 18 { 1200 } else { 600 });
    let (stage, pause) = move_beside(Load::EachSecond(20), disk, 0);
    assert!(matches!(stage, Stage::Taken(_)) && pause.as_secs() < 5, "{stage:?} {pause:?}");
}

#[test]
fn a_copy_that_keeps_falling_behind_is_cancelled() {
    let (stage, pause) = move_beside(Load::EachSecond(4), NARROW, 100);
    assert!(is_outrun(&stage) && pause.is_zero(), "{stage:?} {pause:?}");
}

#[test]
fn a_move_that_stays_too_far_behind_to_seal_is_cancelled() {
    let (stage, pause) = move_beside(Load::InRounds(&[25; 100]), NARROW, 0);
    assert!(is_outrun(&stage) && pause.is_zero(), "{stage:?} {pause:?}");
}

#[test]
fn a_burst_in_any_round_is_copied_before_the_seal() {
    for counts in [&[0, 10, 150][..], &[0, 0, 0, 0, 0, 0, 0, 0, 0, 150]] {
        let (stage, pause) = move_beside(Load::InRounds(counts), NARROW, 0);
        let is_brief = matches!(stage, Stage::Taken(_)) && pause.as_secs() < 5;
        assert!(is_brief, "{counts:?} {stage:?} {pause:?}");
    }
}

#[test]
fn a_burst_that_slips_in_before_the_seal_ends_the_move() {
    let (stage, pause) = move_beside(Load::BeforeTheSeal(200), NARROW, 0);
    assert!(is_outrun(&stage) && pause.as_secs() < 20, "{stage:?} {pause:?}");
}

#[test]
fn a_copy_that_only_just_keeps_up_with_its_feed_is_cancelled() {
    // Its empty commits are quick, so its pages stay small.
    let disk = |values| if values == 0 { Duration::ZERO } else { LATE(values) };
    let (stage, pause) = move_beside(Load::EachPage(50), disk, 300);
    assert!(is_outrun(&stage) && pause.is_zero(), "{stage:?} {pause:?}");
}
