//! The phases that only read.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use shardroot_store::Store;

use crate::Args;
use crate::meter::{Meter, Waits, round};
use crate::traffic::{Ask, Traffic};
use crate::writes::under_load;

const THREADS: usize = 8;
const WARM_UP: Duration = Duration::from_secs(6);
const LENGTH: Duration = Duration::from_secs(3);
pub const US: Duration = Duration::from_micros(1);

const KINDS: [(&str, Ask); 4] = [
    ("get", Ask::Get),
    ("absent", Ask::Absent),
    ("latest_20", Ask::Latest(20)),
    ("earlier_50", Ask::Earlier(50)),
];

/// Reads of one kind in a row.
const TURN: u32 = 500;
const SPACE_SAMPLES: u32 = 20;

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

/// The kinds of read take turns on one thread, beside the commits. An idle store merges its runs, so
/// only this shows what a read costs over a layout's whole cycle.
pub fn in_turns(store: &Store, traffic: &Traffic, args: &Args) -> Result<()> {
    ensure!(store.head().seq > 0, "there is nothing to read: run `write` first");
    under_load(store, traffic, args.rate, || {
        take_turns(store, traffic, args.warm_up)?;
        let (start, mut spaces) = (Meter::now(store)?, Vec::new());
        let mut costs = <[Cost; KINDS.len()]>::default();
        for _ in 0..SPACE_SAMPLES {
            let more = take_turns(store, traffic, args.length / SPACE_SAMPLES)?;
            costs.iter_mut().zip(&more).for_each(|(cost, more)| cost.add(more));
            spaces.extend(start.report(store, traffic, &args.dir)?["space_in_use"].as_f64());
        }
        let mut line = start.report(store, traffic, &args.dir)?;
        spaces.sort_by(f64::total_cmp);
        line["space_in_use"] = json!([spaces.first(), spaces.last()]);
        for ((kind, _), Cost { waits, blocks, requests }) in KINDS.into_iter().zip(costs) {
            let [blocks, disk] = [blocks, requests].map(|it| round(it as f64 / waits.len() as f64));
            line[kind] =
                json!({ "block_reads": blocks, "disk_reads": disk, "us": waits.quantiles(US) });
        }
        println!("{}", json!({ "turns": line }));
        Ok(())
    })
}

/// What some reads of one kind took.
#[derive(Default)]
struct Cost {
    waits: Waits,
    blocks: u64,
    requests: u64,
}

impl Cost {
    fn add(&mut self, other: &Cost) {
        self.waits.add(&other.waits);
        (self.blocks, self.requests) = (self.blocks + other.blocks, self.requests + other.requests);
    }
}

fn take_turns(store: &Store, traffic: &Traffic, length: Duration) -> Result<[Cost; KINDS.len()]> {
    let (end, mut rng) = (Instant::now() + length, Rng::new());
    let mut costs = <[Cost; KINDS.len()]>::default();
    while Instant::now() < end {
        for (cost, (_, ask)) in costs.iter_mut().zip(KINDS) {
            let before = Meter::now(store)?;
            for _ in 0..TURN {
                let message = traffic.pick(&mut rng, store.head().seq, 1.0);
                cost.waits.record(timed(message, |message| message.read(ask, store))?);
            }
            let (blocks, requests) = before.reads_since(store)?;
            cost.add(&Cost { blocks, requests, ..Cost::default() });
        }
    }
    Ok(costs)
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
