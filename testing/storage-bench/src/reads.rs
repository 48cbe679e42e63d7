//! The phases that only read.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use shardroot_store::Store;

use crate::meter::{Meter, Waits};
use crate::traffic::{Ask, Traffic};

const THREADS: usize = 8;
const WARM_UP: Duration = Duration::from_secs(6);
const LENGTH: Duration = Duration::from_secs(3);
pub const US: Duration = Duration::from_micros(1);

/// The messages that the cached reads choose from.
const CACHED: u64 = 100;

/// Times each kind of read, on keys drawn evenly from all the data and then on a few.
pub fn all(store: &Store, traffic: &Traffic) -> Result<()> {
    let head = store.head().seq;
    ensure!(head > 0, "there is nothing to read: run `write` first");
    let kinds = [("get", Ask::Get), ("absent", Ask::Absent), ("latest_50", Ask::Latest(50))];
    for (spread, choices, warm_up) in [("cold", u64::MAX, WARM_UP), ("cached", CACHED, LENGTH / 6)]
    {
        for (kind, ask) in kinds {
            let pick =
                |rng: &mut Rng| traffic.pick(&mut Rng::with_seed(rng.u64(..choices)), head, 1.0);
            let run =
                |length| repeat(length, |rng| timed(pick(rng), |message| message.read(ask, store)));
            run(warm_up)?;
            let (before, waits) = (Meter::now(store)?, run(LENGTH)?);
            let (blocks, disk) = before.reads_for_each(store, waits.len())?;
            let line =
                json!({ "block_reads": blocks, "disk_reads": disk, "us": waits.quantiles(US) });
            println!("{}", json!({ format!("{spread}_{kind}"): line }));
        }
    }
    Ok(())
}

pub fn timed<T>(input: T, work: impl Fn(T) -> Result<()>) -> Result<Duration> {
    let started = Instant::now();
    work(input).map(|()| started.elapsed())
}

/// Runs `read`, which times itself, over and over on several threads.
fn repeat(length: Duration, read: impl Fn(&mut Rng) -> Result<Duration> + Sync) -> Result<Waits> {
    let end = Instant::now() + length;
    let run = || -> Result<Waits> {
        let (mut rng, mut waits) = (Rng::new(), Waits::default());
        while Instant::now() < end {
            waits.record(read(&mut rng)?);
        }
        Ok(waits)
    };
    thread::scope(|scope| {
        let mut all = Waits::default();
        for thread in Vec::from_iter((0..THREADS).map(|_| scope.spawn(run))) {
            all.add(&thread.join().expect("no thread panics")?);
        }
        Ok(all)
    })
}
