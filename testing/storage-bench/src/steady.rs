//! Commits and reads at fixed rates, with each wait counted from when it was due.
//!
//! Reads take the path that a node gives them: a few threads each keep a ring of them under way, and
//! the rare one that a ring cannot answer runs again on a thread of its own.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use flume::{Receiver, Sender, bounded};
use serde_json::json;
use shardroot_store::ring::{Kit, Ring};
use shardroot_store::{Commit, Reads, Store};

use crate::Args;
use crate::meter::{Meter, Waits};
use crate::traffic::{Ask, Message, Traffic};
use crate::writes::{REPORTS, expect_seq};

/// With this many commits or cold reads waiting, arrivals wait too, which counts against them.
const MOST_QUEUED: usize = 20_000;
/// As many as a node of four cores and 8 GiB has, and the reads that each keeps under way.
const LANES: usize = 3;
const SUSPENDED: usize = 128;
const COLD_THREADS: usize = 8;
/// A lane that is behind sends its requests to the disk after so many reads.
const TOGETHER: usize = 64;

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

/// A read, and when it was due.
type Asked = (Message, Ask, Instant);
/// The same, and what its ring made of it.
type Done = (Asked, shardroot_store::Result<Option<Reads>>);

/// Poisson arrivals.
struct Arrivals {
    rng: Rng,
    rate: f64,
    due: Instant,
}

impl Arrivals {
    fn new(rate: f64) -> Self {
        Self { rng: Rng::new(), rate, due: Instant::now() }
    }

    /// Gives the time of the next, and moves on.
    fn take(&mut self) -> Instant {
        let gap = Duration::from_secs_f64(-(1.0 - self.rng.f64()).ln() / self.rate);
        let next = self.due + gap;
        std::mem::replace(&mut self.due, next)
    }

    fn sleep(&self) {
        if let Some(early) = self.due.checked_duration_since(Instant::now()) {
            thread::sleep(early.max(SHORTEST_SLEEP));
        }
    }
}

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
            let lane = thread::Builder::new().name("read".into());
            threads.push(lane.spawn_scoped(scope, move || steady.read(&cold, waits))?);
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
    fn commit(&self, waits: &Arc<Recorder>) -> Result<()> {
        let (mut seq, mut arrivals) = (self.store.head().seq, Arrivals::new(self.args.rate.into()));
        while arrivals.due < self.end {
            arrivals.sleep();
            seq += 1;
            // A refusal would leave a hole in the data.
            while seq - self.store.head().seq > MOST_QUEUED as u64 {
                thread::sleep(MS);
            }
            let (waits, due) = (waits.clone(), arrivals.take());
            self.store.submit(self.traffic.commit(seq), move |outcome| {
                expect_seq(outcome, seq);
                waits.record(due);
            });
        }
        Ok(())
    }

    fn read(&self, cold: &Sender<Asked>, waits: &Recorder) -> Result<()> {
        let rate = f64::from(self.args.rate) * self.args.reads / LANES as f64;
        let mut ring = Ring::new(Kit::new(self.store.env().disk.queue(true), SUSPENDED));
        let (mut arrivals, mut done) = (Arrivals::new(rate), Vec::new());
        while arrivals.due < self.end || ring.waiting() > 0 {
            if ring.waiting() == 0 {
                arrivals.sleep();
            }
            let now = Instant::now().min(self.end);
            for _ in 0..TOGETHER {
                if arrivals.due >= now || !ring.has_room() {
                    break;
                }
                let (asked, store) = (self.ask(&mut arrivals), self.store.clone());
                done.extend(ring.start(move || -> Done {
                    let found = store.read_on_ring(&[asked.0.request(asked.1)]);
                    (asked, found)
                }));
            }
            let is_behind = arrivals.due < now && ring.has_room();
            ring.turn(if is_behind { Duration::ZERO } else { SHORTEST_SLEEP }, &mut done);
            for ((message, ask, due), found) in done.drain(..) {
                match found? {
                    Some(answer) => message.check(ask, &answer).map(|()| waits.record(due))?,
                    None => cold.send((message, ask, due))?,
                }
            }
        }
        Ok(())
    }

    /// One read in ten is a scan of the latest 20.
    fn ask(&self, arrivals: &mut Arrivals) -> Asked {
        let (due, rng) = (arrivals.take(), &mut arrivals.rng);
        let share = if rng.f64() < self.args.cold { 1.0 } else { RECENT };
        let message = self.traffic.pick(rng, self.store.head().seq, share);
        (message, if rng.u8(..10) == 0 { Ask::Latest(20) } else { Ask::Get }, due)
    }

    fn read_cold(&self, cold: &Receiver<Asked>, waits: &Recorder) -> Result<()> {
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
