//! The phases that only read.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;
use shardroot_store::{Commit, Scan, Store};

use crate::Args;
use crate::meter::{Waits, round};
use crate::traffic::{Message, Traffic};

const THREADS: usize = 8;
const WARM_UP: Duration = Duration::from_secs(6);
const LENGTH: Duration = Duration::from_secs(3);
const US: Duration = Duration::from_micros(1);

/// The messages that the cached reads choose from.
const CACHED: u64 = 100;

type Read = fn(&Message, &Store) -> Result<()>;

/// Times each kind of read, on keys drawn evenly from all the data and then on a few.
pub fn all(store: &Store, traffic: &Traffic) -> Result<()> {
    let head = store.head().seq;
    ensure!(head > 0, "there is nothing to read: run `write` first");
    let kinds: [(&str, Read); 3] = [
        ("get", Message::get),
        ("absent", Message::get_absent),
        ("latest_50", |message, store| message.latest(store, 50)),
    ];
    for (spread, choices, warm_up) in [("cold", u64::MAX, WARM_UP), ("cached", CACHED, LENGTH / 6)]
    {
        for (kind, read) in kinds {
            let pick =
                |rng: &mut Rng| traffic.pick(&mut Rng::with_seed(rng.u64(..choices)), head, 1.0);
            let run =
                |length| repeat(length, |rng| timed(pick(rng), |message| read(&message, store)));
            run(warm_up)?;
            let before = store.storage_stats().block_reads;
            let waits = run(LENGTH)?;
            let disk_reads =
                (store.storage_stats().block_reads - before) as f64 / waits.len() as f64;
            let line = json!({ "disk_reads": round(disk_reads), "us": waits.quantiles(US) });
            println!("{}", json!({ format!("{spread}_{kind}"): line }));
        }
    }
    Ok(())
}

fn timed<T>(input: T, work: impl Fn(T) -> Result<()>) -> Result<Duration> {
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

/// In a store of its own beside the other: fills a queue, deletes a million entries one by one with
/// nobody reading, and then consumes from its head.
pub fn queue(args: &Args) -> Result<()> {
    let args = Args { dir: args.dir.join("queue"), shards: 1, ..args.clone() };
    let store = args.open()?;
    let key = |number: u64| format!("queue/{number:010}");
    let (entries, deleted) = (4_000_000, 1_000_000);
    let each = |count: u64, op: &dyn Fn(Commit, u64) -> Commit| {
        let commits =
            (0..count).step_by(500).map(|first| (first..first + 500).fold(Commit::new(), op));
        commits.map(|commit| store.commit(commit)).try_for_each(|outcome| outcome.map(drop))
    };
    each(entries, &|commit, number| commit.put(0, key(number), number.to_string()))?;
    each(deleted, &|commit, number| commit.delete(0, key(number)))?;

    let head = |number| {
        let page = store.scan(Scan::prefix(0, "queue/").limit(1))?;
        ensure!(page.entries[0].key == key(number), "wrong head of the queue");
        Ok(())
    };
    let first = timed(deleted, head)?;
    let mut waits = Waits::default();
    for number in deleted..deleted + 2000 {
        waits.record(timed(number, head)?);
        store.commit(Commit::new().delete(0, key(number)).put(0, key(entries + number), ""))?;
    }
    let line = json!({ "first_us": first.as_micros() as u64, "us": waits.quantiles(US) });
    println!("{}", json!({ "queue_head": line }));
    store.close()?;
    Ok(std::fs::remove_dir_all(&args.dir)?)
}
