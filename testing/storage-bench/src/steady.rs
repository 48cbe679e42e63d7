//! Commits and reads at fixed rates, with each wait counted from when it was due.
//!
//! Reads take the path that a node gives them: one that memory can answer runs where it arrived,
//! and any other on one of many threads, so that none waits for another's disk read.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use flume::{Receiver, Sender, bounded};
use serde_json::json;
use shardroot_store::{Commit, Store};

use crate::Args;
use crate::meter::{Meter, Waits};
use crate::traffic::{Ask, Message, Traffic};
use crate::writes::{REPORTS, expect_seq};

/// With this many commits or cold reads waiting, arrivals wait too, which counts against them.
const MOST_QUEUED: usize = 20_000;
const LANES: usize = 8;
const COLD_THREADS: usize = 64;

/// The share of the live commits that count as recent.
const RECENT: f64 = 0.001;

/// Waking for each arrival would cost more than serving it. The lateness counts against the store.
const SHORTEST_SLEEP: Duration = Duration::from_micros(250);

const MS: Duration = Duration::from_millis(1);

struct Steady<'a> {
    store: &'a Store,
    traffic: &'a Traffic,
    args: &'a Args,
    end: Instant,
}

/// A read that needs the disk, and when it was due.
type Cold = (Message, Ask, Instant);

#[derive(Default)]
struct Recorder(Mutex<Waits>);

impl Recorder {
    fn record(&self, due: Instant) {
        self.0.lock().expect("nothing panics under it").record(due.elapsed());
    }

    fn take(&self) -> Waits {
        std::mem::take(&mut self.0.lock().expect("nothing panics under it"))
    }
}

pub fn run(store: &Store, traffic: &Traffic, args: &Args) -> Result<()> {
    ensure!(store.head().seq > 0, "there is nothing to read: run `write` first");
    let steady = &Steady { store, traffic, args, end: Instant::now() + args.warm_up + args.length };
    let commits = &Arc::new(Recorder::default());
    let reads: [Recorder; LANES] = Default::default();
    thread::scope(|scope| {
        let (send_cold, cold) = bounded(MOST_QUEUED);
        let mut threads = vec![scope.spawn(move || steady.commit(commits))];
        for (waits, cold) in reads.iter().zip(std::iter::repeat_n(send_cold, LANES)) {
            threads.push(scope.spawn(move || steady.read(&cold, waits)));
        }
        for (waits, cold) in reads.iter().cycle().zip(std::iter::repeat_n(cold, COLD_THREADS)) {
            threads.push(scope.spawn(move || steady.read_cold(&cold, waits)));
        }
        steady.report(commits, &reads)?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    Ok(store.commit(Commit::new()).map(drop)?)
}

impl Steady<'_> {
    /// Calls `request` with each Poisson arrival's time, once that has come.
    fn arrivals(
        &self,
        rate: f64,
        mut request: impl FnMut(Instant, &mut Rng) -> Result<()>,
    ) -> Result<()> {
        let (mut rng, mut due) = (Rng::new(), Instant::now());
        while due < self.end {
            if let Some(early) = due.checked_duration_since(Instant::now()) {
                thread::sleep(early.max(SHORTEST_SLEEP));
            }
            request(due, &mut rng)?;
            due += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / rate);
        }
        Ok(())
    }

    fn commit(&self, waits: &Arc<Recorder>) -> Result<()> {
        let mut seq = self.store.head().seq;
        self.arrivals(self.args.rate.into(), |due, _| {
            seq += 1;
            // A refusal would leave a hole in the data.
            while seq - self.store.head().seq > MOST_QUEUED as u64 {
                thread::sleep(MS);
            }
            let waits = waits.clone();
            self.store.submit(self.traffic.commit(seq), move |outcome| {
                expect_seq(outcome, seq);
                waits.record(due);
            });
            Ok(())
        })
    }

    /// One read in ten is a scan of the latest 20.
    fn read(&self, cold: &Sender<Cold>, waits: &Recorder) -> Result<()> {
        let rate = f64::from(self.args.rate) * self.args.reads / LANES as f64;
        self.arrivals(rate, |due, rng| {
            let share = if rng.f64() < self.args.cold { 1.0 } else { RECENT };
            let message = self.traffic.pick(rng, self.store.head().seq, share);
            let ask = if rng.u8(..10) == 0 { Ask::Latest(20) } else { Ask::Get };
            match self.store.read_cached(&[message.request(ask)])? {
                Some(answer) => message.check(ask, &answer).map(|()| waits.record(due)),
                None => Ok(cold.send((message, ask, due))?),
            }
        })
    }

    fn read_cold(&self, cold: &Receiver<Cold>, waits: &Recorder) -> Result<()> {
        cold.iter().try_for_each(|(message, ask, due)| {
            message.read(ask, self.store).map(|()| waits.record(due))
        })
    }

    fn report(&self, commits: &Recorder, reads: &[Recorder]) -> Result<()> {
        let watch = |name, until: Instant| -> Result<[Waits; 2]> {
            let since = Meter::now(self.store)?;
            thread::sleep(until.saturating_duration_since(Instant::now()));
            let mut waits = [commits.take(), Waits::default()];
            reads.iter().for_each(|reads| waits[1].add(&reads.take()));
            self.print(name, &since, &waits).map(|()| waits)
        };
        let length = self.args.length;
        watch("warm_up", self.end - length)?;
        let (start, mut total) = (Meter::now(self.store)?, <[Waits; 2]>::default());
        let reports = REPORTS.max((length.as_secs() / 60) as u32);
        for left in (0..reports).rev() {
            let waits = watch("steady", self.end - length / reports * left)?;
            total.iter_mut().zip(&waits).for_each(|(total, waits)| total.add(waits));
        }
        self.print("steady_total", &start, &total)
    }

    fn print(&self, name: &str, since: &Meter, [commits, reads]: &[Waits; 2]) -> Result<()> {
        let mut line = since.report(self.store, self.traffic, &self.args.dir)?;
        (line["commit_ms"], line["read_ms"]) = (commits.quantiles(MS), reads.quantiles(MS));
        (line["block_reads"], line["disk_reads"]) =
            since.reads_for_each(self.store, reads.len())?;
        println!("{}", json!({ name: line }));
        Ok(())
    }
}
