//! A Valkey primary and two replicas, each syncing every write.
//!
//! A commit is one `MSET`. A group of them is pipelined, and followed by one `WAITAOF 1 1`, which
//! returns once the primary and one replica have synced them all.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use redis::{Commands, Connection};
use rustix::process::Signal;
use shardroot_load::Readers;
use shardroot_store::{Commit, Read};

use super::grouped::{Grouped, answer};
use super::servers::{Process, free_addrs, patiently};
use super::{Tuning, gets, puts};

/// The log is never rewritten, and replicas are never dropped for being slow: both favour Valkey.
const SETTINGS: &str = "--bind 127.0.0.1 --appendonly yes --appendfsync always \
    --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 --hz 500 \
    --client-output-buffer-limit replica 0 0 0";

pub fn start(dir: &Path, tuning: Tuning) -> Result<Grouped> {
    let addrs = free_addrs(3)?;
    let mut servers = Vec::new();
    for (index, addr) in addrs.iter().enumerate() {
        let dir = dir.join(index.to_string());
        std::fs::create_dir_all(&dir)?;
        let mut server = Command::new("valkey-server");
        server.args(SETTINGS.split(' ')).args(["--save", "", "--port", &addr.port().to_string()]);
        if index > 0 {
            server.args(["--replicaof", "127.0.0.1", &addrs[0].port().to_string()]);
        }
        servers.push(Process::start(server.current_dir(dir).stdout(Stdio::null()), Signal::KILL)?);
    }
    let client = redis::Client::open(format!("redis://{}", addrs[0]))?;
    let reader = Mutex::new(patiently(|| {
        let mut connection = client.get_connection()?;
        let mut first = redis::pipe();
        synced(first.set("ready", 1).ignore(), 2, 200, &mut connection).map(|()| connection)
    })?);
    let read = move |reads: &[Read]| gets(reads, |key| Ok(reader.lock().unwrap().get(key)?));

    // A replica reports a sync only when it is next asked, or a second later. A wait that can never
    // end keeps the primary asking. It stops when the servers do.
    let mut asker = client.get_connection()?;
    std::thread::spawn(move || while redis::cmd("WAIT").arg(3).arg(1).exec(&mut asker).is_ok() {});

    let (writers, group) = tuning.or(16, 512);
    let mut grouped = Grouped::new(group, Readers::new(1, read), servers);
    for _ in 0..writers {
        let mut connection = client.get_connection()?;
        grouped
            .add_writer(move |commits, replies| answer(replies, write(&commits, &mut connection)));
    }
    Ok(grouped)
}

fn write(commits: &[Commit], connection: &mut Connection) -> Result<()> {
    let mut pipeline = redis::pipe();
    for commit in commits {
        pipeline.cmd("MSET");
        for (key, value) in puts(commit) {
            pipeline.arg(key).arg(&value[..]);
        }
        pipeline.ignore();
    }
    synced(&mut pipeline, 1, 30_000, connection)
}

/// Sends `writes`, and waits until the primary and this many replicas have synced them.
fn synced(
    writes: &mut redis::Pipeline,
    replicas: u32,
    timeout_ms: u32,
    connection: &mut Connection,
) -> Result<()> {
    let wait = writes.cmd("WAITAOF").arg(1).arg(replicas).arg(timeout_ms);
    let ((local, remote),): ((u32, u32),) = wait.query(connection)?;
    ensure!(local == 1 && remote >= replicas, "only {local} + {remote} copies were synced");
    Ok(())
}
