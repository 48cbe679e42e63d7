//! The phases that only commit.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use shardroot_store::{Commit, Outcome, Seq, Store};

use crate::Args;
use crate::meter::{Meter, round};
use crate::traffic::{Ask, Traffic};

/// Commits are made on other threads, and waited for, this many at a time.
const GROUP: u64 = 256;
const GROUPS_IN_FLIGHT: usize = 32;
const MAKERS: u64 = 3;

/// Lines that a phase prints on its way, besides its total.
pub const REPORTS: u32 = 10;

pub fn expect_seq(outcome: Outcome, seq: Seq) {
    assert_eq!(outcome.expect("the store saves every commit").seq, seq);
}

/// Makes about `count` commits, as fast as the store takes them.
pub fn flat_out(store: &Store, traffic: &Traffic, args: &Args, count: u64) -> Result<()> {
    let (first, groups) = (store.head().seq + 1, count.div_ceil(GROUP));
    let (start, mut last) = (Meter::now(store)?, Meter::now(store)?);
    thread::scope(|scope| -> Result<()> {
        let made = Vec::from_iter((0..MAKERS).map(|maker| {
            let (sender, made) = sync_channel(2);
            let seqs = move |group| first + group * GROUP..first + (group + 1) * GROUP;
            let make =
                move |group| Vec::from_iter(seqs(group).map(|seq| (seq, traffic.commit(seq))));
            let mine = (maker..groups).step_by(MAKERS as usize);
            scope.spawn(move || mine.map(make).try_for_each(|group| sender.send(group)));
            made
        }));
        let (take_slot, slots) = sync_channel(GROUPS_IN_FLIGHT);
        let slots = Arc::new(Mutex::new(slots));
        for group in 0..groups {
            take_slot.send(())?;
            let mut slots = Some(slots.clone());
            for (seq, commit) in made[(group % MAKERS) as usize].recv()? {
                let slots = slots.take();
                store.submit(commit, move |outcome| {
                    expect_seq(outcome, seq);
                    slots.map(|slots| slots.lock().expect("nothing panics under it").recv());
                });
            }
            if (group + 1).is_multiple_of(groups.div_ceil(REPORTS.into())) {
                println!("{}", json!({ "write": last.report(store, traffic, &args.dir)? }));
                last = Meter::now(store)?;
            }
        }
        Ok(())
    })?;
    store.commit(Commit::new())?;
    println!("{}", json!({ "write_total": start.report(store, traffic, &args.dir)? }));
    Ok(())
}

/// Does `work` while `rate` commits a second go on beside it.
pub fn under_load(
    store: &Store,
    traffic: &Traffic,
    rate: u32,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (is_done, started, first) = (AtomicBool::new(false), Instant::now(), store.head().seq);
    let load = || {
        let mut seq = first;
        while !is_done.load(Relaxed) {
            let due = first + (started.elapsed().as_secs_f64() * f64::from(rate)) as u64;
            // A refusal would leave a hole in the data.
            while seq < due.min(store.head().seq + GROUP * GROUPS_IN_FLIGHT as u64) {
                seq += 1;
                store.submit(traffic.commit(seq), move |outcome| expect_seq(outcome, seq));
            }
            thread::sleep(Duration::from_millis(2));
        }
    };
    thread::scope(|scope| {
        scope.spawn(load);
        let result = work();
        is_done.store(true, Relaxed);
        result
    })?;
    Ok(store.commit(Commit::new()).map(drop)?)
}

pub fn until_killed(store: &Store, traffic: &Traffic, args: &Args) -> Result<()> {
    match args.life {
        Some(_) => under_load(store, traffic, args.rate, || {
            loop {
                thread::park()
            }
        }),
        None => flat_out(store, traffic, args, u64::MAX / 2),
    }
}

/// Five times: kills a writer, then times the reopen and its first commit.
pub fn restart(traffic: &Traffic, args: &Args) -> Result<()> {
    for _ in 0..5 {
        let mut victim = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg("--victim")
            .stdout(Stdio::null())
            .spawn()?;
        thread::sleep(
            args.life.unwrap_or(Duration::from_secs(5)).mul_f64(0.6 + 0.4 * fastrand::f64()),
        );
        ensure!(victim.try_wait()?.is_none(), "the writer ended by itself");
        victim.kill()?;
        victim.wait()?;

        let started = Instant::now();
        let store = args.open()?;
        let seq = store.head().seq + 1;
        expect_seq(store.commit(traffic.commit(seq)), seq);
        let (seconds, replayed) =
            (round(started.elapsed().as_secs_f64()), store.recovery().replayed_bytes);
        let tables = store.storage_stats().tables;
        let line = json!({ "seconds": seconds, "replayed_mib": replayed >> 20, "tables": tables });
        println!("{}", json!({ "restart": line }));
        traffic.pick(&mut Rng::new(), seq, 1.0).read(Ask::Get, &store)?;
        store.close()?;
    }
    Ok(())
}
