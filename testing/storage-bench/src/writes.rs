//! The phases that commit.

use std::process::{Command, Stdio};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use shardroot_store::{Commit, Outcome, Seq, Store};

use crate::Args;
use crate::meter::{Meter, Waits, round};
use crate::traffic::Traffic;

/// Commits are made on other threads, and waited for, this many at a time.
const GROUP: u64 = 256;
const GROUPS_IN_FLIGHT: usize = 32;
const MAKERS: u64 = 3;

const MOST_QUEUED: u64 = 20_000;
const READERS: u32 = 48;

/// Lines that a phase prints on its way, besides its total.
const REPORTS: u32 = 10;

const MS: Duration = Duration::from_millis(1);

fn expect_seq(outcome: Outcome, seq: Seq) {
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

/// Calls `request` with each Poisson arrival's time, once that has come, until `end`.
fn arrivals(
    rate: f64,
    end: Instant,
    mut request: impl FnMut(Instant, &mut Rng) -> Result<()>,
) -> Result<()> {
    let (mut rng, mut due) = (Rng::new(), Instant::now());
    while due < end {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        request(due, &mut rng)?;
        due += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / rate);
    }
    Ok(())
}

/// Commits at a fixed rate. One read in ten is a scan of the latest 20.
pub fn steady(store: &Store, traffic: &Traffic, args: &Args) -> Result<()> {
    ensure!(store.head().seq > 0, "there is nothing to read: run `write` first");
    let end = Instant::now() + args.length;
    let commits = Arc::new(Mutex::new(Waits::default()));
    let reads = Vec::from_iter((0..READERS).map(|_| Mutex::new(Waits::default())));
    let record =
        |waits: &Mutex<Waits>, due: Instant| waits.lock().expect("intact").record(due.elapsed());
    let take = |waits: &Mutex<Waits>| std::mem::take(&mut *waits.lock().expect("intact"));

    thread::scope(|scope| {
        let mut seq = store.head().seq;
        let commits = &commits;
        let commit = move |due, _: &mut Rng| {
            seq += 1;
            // A refusal would leave a hole in the data. This wait counts against the commit.
            while seq - store.head().seq > MOST_QUEUED {
                thread::sleep(MS);
            }
            let commits = commits.clone();
            store.submit(traffic.commit(seq), move |outcome| {
                expect_seq(outcome, seq);
                record(&commits, due);
            });
            Ok(())
        };
        let mut threads = vec![scope.spawn(move || arrivals(args.rate.into(), end, commit))];
        for waits in &reads {
            let read = move |due, rng: &mut Rng| {
                let share = if rng.f64() < args.cold { 1.0 } else { 0.001 };
                let message = traffic.pick(rng, store.head().seq, share);
                if rng.u8(..10) == 0 { message.latest(store, 20) } else { message.get(store) }?;
                record(waits, due);
                Ok(())
            };
            let rate = f64::from(args.rate) * args.reads / f64::from(READERS);
            threads.push(scope.spawn(move || arrivals(rate, end, read)));
        }

        let print = |name: &str, since: &Meter, [commits, reads]: &[Waits; 2]| -> Result<()> {
            let mut line = since.report(store, traffic, &args.dir)?;
            (line["commit_ms"], line["read_ms"]) = (commits.quantiles(MS), reads.quantiles(MS));
            let block_reads = since.block_reads_since(store) as f64;
            line["disk_reads"] = round(block_reads / reads.len() as f64).into();
            println!("{}", json!({ name: line }));
            Ok(())
        };
        let (start, mut total) = (Meter::now(store)?, <[Waits; 2]>::default());
        for _ in 0..REPORTS {
            let last = Meter::now(store)?;
            thread::sleep(
                (args.length / REPORTS).min(end.saturating_duration_since(Instant::now())),
            );
            let mut waits = [take(commits), Waits::default()];
            reads.iter().for_each(|reads| waits[1].add(&take(reads)));
            total.iter_mut().zip(&waits).for_each(|(total, waits)| total.add(waits));
            print("steady", &last, &waits)?;
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))?;
        print("steady_total", &start, &total)
    })?;
    Ok(store.commit(Commit::new()).map(drop)?)
}

/// Five times: kills a writer at full load, then times the reopen and its first commit.
pub fn restart(traffic: &Traffic, args: &Args) -> Result<()> {
    for _ in 0..5 {
        let mut victim = Command::new(std::env::current_exe()?)
            .arg("--dir")
            .arg(&args.dir)
            .arg(format!("--memory={}", args.memory.0))
            .arg(format!("--live={}", args.live.0))
            .arg(format!("--shards={}", args.shards))
            .arg(format!("--fsync-delay={}", humantime::format_duration(args.fsync_delay)))
            .args(args.overwrite.then_some("--overwrite"))
            .arg("victim")
            .stdout(Stdio::null())
            .spawn()?;
        thread::sleep(Duration::from_millis(fastrand::u64(3000..5000)));
        ensure!(victim.try_wait()?.is_none(), "the writer ended by itself");
        victim.kill()?;
        victim.wait()?;

        let started = Instant::now();
        let store = args.open()?;
        let seq = store.head().seq + 1;
        expect_seq(store.commit(traffic.commit(seq)), seq);
        let (seconds, replayed) =
            (round(started.elapsed().as_secs_f64()), store.recovery().replayed_bytes);
        println!(
            "{}",
            json!({ "restart": { "seconds": seconds, "replayed_mib": replayed >> 20 } })
        );
        traffic.pick(&mut Rng::new(), seq, 1.0).get(&store)?;
        store.close()?;
    }
    Ok(())
}
