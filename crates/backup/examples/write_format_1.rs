//! Writes the store and backups that `tests/format` reads.

#[path = "../tests/format/commits.rs"]
mod commits;

use std::fs;
use std::path::Path;
use std::time::Duration;

use commits::{BACKUPS, FIXTURE, LAST, SHARDS, commit, copy_dir};
use shardroot_backup::{Place, Scope, Work, backup};
use shardroot_store::observer::Observer;
use shardroot_store::{Options, Store};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (fixture, dir) = (Path::new(FIXTURE), tempfile::tempdir()?);
    fs::create_dir_all(fixture).and_then(|()| fs::remove_dir_all(fixture))?;
    let place = Place::create(&format!("{FIXTURE}/backups"))?;
    let options = Options {
        shards: Some(SHARDS),
        // Some parts are carried and some are not.
        carry_limit: 100,
        segment_bytes: 16 << 10,
        idle_checkpoint: Duration::from_secs(3600),
        ..Options::creating()
    };
    let store = Store::open(dir.path(), options)?;
    let observer = Observer::open(dir.path())?;
    for seq in 1..=LAST {
        store.commit(commit(seq))?;
        if seq % 6 == 0 {
            store.compact((seq > 6).then_some(1))?;
        }
        if BACKUPS.contains(&seq) {
            while observer.poll()?.head.seq < seq {}
            backup(observer.snapshot()?, &place, Scope::default(), &Work::default())?;
        }
    }
    // While it is open, as a crash would leave it, so that opening it replays records.
    std::thread::sleep(Duration::from_secs(1));
    copy_dir(dir.path(), &fixture.join("store"));
    ["lock", "reserve"]
        .iter()
        .try_for_each(|it| fs::remove_file(fixture.join("store").join(it)))?;
    println!("root {}", store.head().root);
    Ok(())
}
