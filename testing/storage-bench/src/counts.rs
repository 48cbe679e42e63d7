//! Times what depends on how many shards and tables a store has, and not on how large they are.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::{Value, json};
use shardroot_backup::{Place, Scope, Work, backup};
use shardroot_store::Store;
use shardroot_store::env::{Env, resident_bytes};
use shardroot_store::format::{Dir, Name};
use shardroot_store::image::{Image, Source, Staging};
use shardroot_store::observer::Observer;

use crate::Args;
use crate::meter::round;
use crate::traffic::{Ask, Traffic};
use crate::writes::under_load;

const ROUNDS: u32 = 3;

/// The load that runs before each round's checkpoint.
const BETWEEN: Duration = Duration::from_secs(3);

const REQUEST_BYTES: u64 = 4 << 20;

struct Counts<'a> {
    store: &'a Store,
    traffic: &'a Traffic,
    dir: &'a Path,
    /// For the backups and the new copy.
    scratch: &'a Path,
}

/// Gives `work`'s result, and the seconds that it took.
fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let started = Instant::now();
    Ok((work()?, started.elapsed().as_millis() as f64 / 1000.0))
}

fn mib(bytes: u64) -> f64 {
    round(bytes as f64 / f64::from(1 << 20))
}

/// Opens the store, and then times each step under load. Memory is right only in a new process.
pub fn all(traffic: &Traffic, args: &Args) -> Result<()> {
    let before = resident_bytes();
    let (store, seconds) = timed(|| args.open())?;
    ensure!(store.head().seq > 0, "there is nothing to time: run `write` first");
    let (memory, tables) = (mib(resident_bytes() - before), store.storage_stats().tables);
    println!("{}", json!({ "open": { "seconds": seconds, "mib": memory, "tables": tables } }));

    let scratch = tempfile::tempdir_in(args.dir.join(".."))?;
    let counts = Counts { store: &store, traffic, dir: &args.dir, scratch: scratch.path() };
    println!("{}", json!({ "full_backup": counts.backup()? }));
    under_load(&store, traffic, args.rate, || counts.rounds())?;
    Ok(store.close()?)
}

impl Counts<'_> {
    fn rounds(&self) -> Result<()> {
        let watching = Observer::open(self.dir)?;
        self.read(&watching)?;
        for round in 0..ROUNDS {
            thread::sleep(BETWEEN);
            println!("{}", json!({ "checkpoint": self.checkpoint()? }));
            let ((), again) = timed(|| self.read(&watching))?;
            let (observer, open) = timed(|| Ok(Observer::open(self.dir)?))?;
            let ((), first) = timed(|| self.read(&observer))?;
            let line = json!({ "open": open, "first_read": first, "read_after_checkpoint": again });
            println!("{}", json!({ "observer": line }));
            println!("{}", json!({ "rebuild": self.start_rebuild(&observer, round)? }));
            println!("{}", json!({ "incremental_backup": self.backup()? }));
        }
        Ok(())
    }

    fn checkpoint(&self) -> Result<Value> {
        let ((), seconds) = timed(|| Ok(self.store.checkpoint()?))?;
        let files = shardroot_store::disk::Files::new(self.store.env().disk.clone(), 1);
        let is_pages = |name: &Name| matches!(name, Name::Pages(_));
        let newest = files.list(Dir::Manifests)?.into_iter().filter(is_pages).max();
        let bytes = newest.map(|name| files.size(name)).transpose()?.flatten();
        Ok(json!({ "seconds": seconds, "pages_mib": bytes.map(mib) }))
    }

    fn read(&self, observer: &Observer) -> Result<()> {
        let snapshot = observer.snapshot()?;
        let message = self.traffic.pick(&mut Rng::new(), snapshot.head().seq, 0.9);
        message.check(Ask::Get, &snapshot.read(&[message.request(Ask::Get)])?)
    }

    /// Up to the first bytes of a table being in an empty copy's directory.
    fn start_rebuild(&self, observer: &Observer, round: u32) -> Result<Value> {
        let copy = self.scratch.join(format!("copy-{round}"));
        let (bytes, seconds) = timed(|| {
            let source = Source::new(observer.snapshot()?);
            let description = source.image().encode();
            let staging = Staging::begin(&Env::os(copy), Image::decode(&description)?, &[])?;
            let first = staging.lacking().next().into_iter();
            let request = shardroot_store::image::Request(first.collect());
            ensure!(!staging.requests(REQUEST_BYTES).is_empty(), "an empty copy lacks everything");
            staging.put(&request, &source.read(&request)?)?;
            Ok(description.len() as u64)
        })?;
        Ok(json!({ "seconds": seconds, "description_mib": mib(bytes) }))
    }

    fn backup(&self) -> Result<Value> {
        let place = Place::create(&self.scratch.join("backups").to_string_lossy())?;
        let scope = Scope { skip_history: true, ..Scope::default() };
        let (made, seconds) = timed(|| {
            Ok(backup(Observer::open(self.dir)?.snapshot()?, &place, scope, &Work::default())?)
        })?;
        Ok(json!({ "seconds": seconds, "copied_mib": mib(made.bytes_copied) }))
    }
}
