//! How far back history reaches, what it takes on the disk, and what a restart does to it.

use shardroot_sim::CallKind;
use shardroot_store::format::Name;
use shardroot_store::observer::Cursor;
use shardroot_store::{Commit, Options};

use crate::stage::{SECOND, Stage, everything, tiny};

const CAP: u64 = 4 << 20;
const VALUE: u64 = 100_000;

/// Logs grow far longer than history is, and are flushed only by `compact`.
fn options(carry_limit: u64) -> Options {
    let roomy = Options { memory: 1 << 30, checkpoint_bytes: 1 << 30, ..tiny(carry_limit) };
    Options { history: Some(CAP), segment_bytes: 512 << 10, ..roomy }
}

/// Puts `bytes` under one key in each of four shards.
fn write(stage: &Stage, bytes: u64, value: u64) {
    for number in 0..bytes / value {
        stage
            .store()
            .commit(Commit::new().put(number as u32 % 4, "key", vec![7; value as usize]))
            .unwrap();
    }
}

fn flush(stage: &Stage) {
    stage.store().compact(None).unwrap();
    stage.settle();
}

/// How many commits a feed can read.
fn reach(stage: &Stage) -> u64 {
    let observer = stage.seat().observer;
    let start = observer.history_start().unwrap();
    let read = observer.feed(Cursor::after(start), &[]).unwrap().next(usize::MAX).unwrap();
    assert_eq!(start + read.len() as u64, stage.store().head().seq);
    read.len() as u64
}

fn restart(stage: &mut Stage) {
    stage.close().unwrap();
    stage.open().unwrap();
    stage.settle();
}

#[test]
fn history_fills_its_cap_and_no_more_though_its_values_lie_in_long_logs() {
    for (carry_limit, value) in [(0, VALUE), (1 << 20, 9 * VALUE)] {
        let mut stage = Stage::new(1, options(carry_limit));
        let empty = stage.disk().used();
        for restarts in [false, true] {
            write(&stage, 6 * CAP, value);
            if restarts {
                restart(&mut stage);
            }
            flush(&stage);
            // With no copies in them, the segments themselves take as much as the values do.
            let (kept, least) =
                (reach(&stage) * value, if carry_limit == 0 { CAP * 3 / 8 } else { CAP * 3 / 4 });
            assert!((least..=CAP).contains(&kept), "{kept} bytes, carry limit {carry_limit}");
            let used = stage.disk().used() - empty;
            assert!(used < CAP * 3 / 2, "{used} bytes on the disk");
        }
    }
}

#[test]
fn a_restart_beside_a_large_pin_keeps_history() {
    let mut stage = Stage::new(1, options(1 << 20));
    write(&stage, 3 * CAP, VALUE);
    stage.store().checkpoint().unwrap();
    let snapshot = stage.seat().observer.snapshot().unwrap();
    flush(&stage);
    let before = reach(&stage);
    assert!(before * VALUE > CAP / 2);
    restart(&mut stage);
    assert_eq!(reach(&stage), before);
    snapshot.read(&everything()).unwrap();
}

#[test]
fn a_restart_does_not_count_history_against_a_small_pin() {
    let mut stage = Stage::new(1, Options { pin_cap: Some(CAP / 4), ..options(0) });
    write(&stage, CAP / 2, VALUE);
    flush(&stage);
    let snapshot = stage.seat().observer.snapshot().unwrap();
    write(&stage, 1, 1);
    restart(&mut stage);
    snapshot.read(&everything()).unwrap();
    // Nor does it hold those logs once history has passed them.
    write(&stage, 2 * CAP, VALUE);
    flush(&stage);
    assert!(
        stage.disk().names().iter().all(|name| !matches!(name, Name::Log { first_seq: 1..5, .. }))
    );
}

#[test]
fn logs_whose_pin_ended_while_the_store_was_closed_are_trimmed_once() {
    let mut stage = Stage::new(1, options(0));
    let empty = stage.disk().used();
    write(&stage, 6 * CAP, VALUE);
    stage.store().checkpoint().unwrap();
    let snapshot = stage.seat().observer.snapshot().unwrap();
    flush(&stage);
    stage.close().unwrap();
    drop(snapshot);
    stage.open().unwrap();
    stage.settle();
    let (reach, used) = (reach(&stage), stage.disk().used() - empty);
    assert!(reach > 0 && used < CAP * 3 / 2, "{reach} commits in {used} bytes");

    stage.close().unwrap();
    let ((), calls) = stage.process.clone().trace(|| {
        stage.open().unwrap();
        stage.world.run_for(60 * SECOND);
    });
    assert!(calls.iter().all(|call| call.kind != CallKind::Punch));
}
