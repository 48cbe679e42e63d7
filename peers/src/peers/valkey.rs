//! A Valkey primary and two replicas, each syncing every write.
//!
//! A group of commits is one `MSET`, pipelined with one `WAITAOF 1 1`, which returns once the
//! primary and one replica have synced it.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use redis::{Commands, Connection};
use rustix::process::Signal;
use shardroot_load::Readers;
use shardroot_store::{Commit, Read};

use super::grouped::{Grouped, answer};
use super::servers::{Process, free_addrs, patiently};
use super::{gets, puts};

const READERS: usize = 64;
/// The log is never rewritten, and replicas are never dropped for being slow: both favour Valkey.
const SETTINGS: &str = "--bind 127.0.0.1 --appendonly yes --appendfsync always \
    --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 --hz 500 \
    --client-output-buffer-limit replica 0 0 0";

pub fn start(dir: &Path, (writers, group): (usize, usize)) -> Result<Grouped> {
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
    patiently(|| {
        synced(redis::pipe().set("ready", 1).ignore(), 2, 200, &mut client.get_connection()?)
    })?;

    let (give_back, idle) = crossbeam_channel::unbounded();
    for _ in 0..READERS {
        give_back.send(client.get_connection()?)?;
    }
    let get = move |key| {
        let mut connection = idle.recv()?;
        let value = connection.get(key);
        give_back.send(connection)?;
        Ok(value?)
    };
    let read = move |reads: &[Read]| gets(reads, &get);

    // A replica reports a sync only when it is next asked, or a second later. A wait that can never
    // end keeps the primary asking. It stops when the servers do.
    let mut asker = client.get_connection()?;
    std::thread::spawn(move || while redis::cmd("WAIT").arg(3).arg(1).exec(&mut asker).is_ok() {});

    let mut grouped = Grouped::new(group, Readers::new(READERS, read), servers);
    for _ in 0..writers {
        let mut connection = client.get_connection()?;
        grouped
            .add_writer(move |commits, replies| answer(replies, write(&commits, &mut connection)));
    }
    Ok(grouped)
}

fn write(commits: &[Commit], connection: &mut Connection) -> Result<()> {
    let mut pipeline = redis::pipe();
    pipeline.cmd("MSET").ignore();
    for (key, value) in commits.iter().flat_map(puts) {
        pipeline.arg(key).arg(&value[..]);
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
