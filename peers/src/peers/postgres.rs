//! A PostgreSQL primary and two standbys, with quorum commit.
//!
//! All keys are in one table. A group of commits is one call of the function in `postgres.sql`,
//! which relies on what the generator ensures: commits in flight together never share a key. Reads
//! go in groups too.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use postgres::{Client, NoTls, Statement};
use rustix::process::{Signal, geteuid};
use shardroot_store::{Answer, Bytes, Commit, Item, Op, Page, Read, Scan, appended_key};

use super::grouped::{Grouped, answer};
use super::servers::{Process, free_addrs, on_cores, patiently};
use super::{Tuning, flat_key, found};

/// PostgreSQL does not run as root.
const NOBODY: u32 = 65_534;
const SEGMENT_BYTES: usize = 16 << 20;
/// About what a commit writes to the log in a minute's trial, for each commit a second.
const LOG_BYTES_PER_RATE: f64 = 60.0 * 1400.0;

const WRITE: &str = "SELECT write($1, $2, $3, $4, $5, $6, $7, $8, $9)";
const GETS: &str = "SELECT k, v FROM kv WHERE k = ANY($1)";
const SCANS: &str = "SELECT n, k, v
    FROM unnest($1::bytea[], $2::bytea[], $3::bigint[]) WITH ORDINALITY AS scan(low, high, most, n),
    LATERAL (SELECT k, v FROM kv WHERE k >= low AND k < high ORDER BY k DESC LIMIT most) AS page";

struct Connection {
    client: Client,
    write: Statement,
    gets: Statement,
    scans: Statement,
}

pub fn start(dir: &Path, tuning: &Tuning, rate: f64) -> Result<Grouped> {
    let (addrs, dir) = (free_addrs(3)?, std::path::absolute(dir)?);
    let copies = [0, 1, 2].map(|copy| dir.join(copy.to_string()));
    let user = geteuid().is_root().then_some(NOBODY);
    let command = |program: &str| {
        let mut command = Command::new(program);
        command.current_dir(&dir).stdout(Stdio::null());
        if let Some(user) = user {
            command.uid(user).gid(user);
        }
        command
    };
    let run = |command: &mut Command| {
        let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
        ensure!(status.success(), "{command:?} failed");
        Ok(())
    };
    std::os::unix::fs::chown(&dir, user, user)?;
    let initdb = "--username=bench --auth=trust --no-locale --no-sync --no-data-checksums";
    run(command("initdb").args(initdb.split(' ')).arg(&copies[0]))?;
    let mut settings = include_str!("postgres.conf").to_owned();
    if tuning.standby_reads {
        settings += "synchronous_commit = remote_apply\nsynchronous_standby_names = 'ANY 2 (*)'\n";
    }
    settings += &format!("primary_conninfo = '{}'\n", address(addrs[0]).replace('\'', "''"));
    settings += &tuning.options.replace(';', "\n");
    fs::write(copies[0].join("postgresql.auto.conf"), settings)?;
    for standby in &copies[1..] {
        run(command("cp").arg("-a").args([&copies[0], standby]))?;
        File::create(standby.join("standby.signal"))?;
    }
    copies.iter().try_for_each(|copy| fill_log(copy, rate, user))?;
    rustix::fs::syncfs(File::open(&dir)?)?;

    let servers = on_cores(tuning.cores, |copy| {
        let mut server = command("postgres");
        server.arg("-D").arg(&copies[copy]).args(["-p", &addrs[copy].port().to_string()]);
        Process::start(&mut server, Signal::QUIT)
    })?;
    let mut first = patiently(|| {
        let mut client = Client::connect(&address(addrs[0]), NoTls)?;
        let streaming = "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum'";
        ensure!(client.query(streaming, &[])?.len() == 2, "the standbys are not streaming");
        Ok(client)
    })?;
    first.batch_execute(include_str!("postgres.sql"))?;

    let (writers, group) = tuning.or(8, 256);
    let mut grouped = Grouped::reading_in_groups(group, servers);
    for _ in 0..writers {
        let mut connection = Connection::open(addrs[0])?;
        grouped.add_writer(move |commits, replies| answer(replies, connection.write(&commits)));
    }
    let readable = if tuning.standby_reads { &addrs[1..] } else { &addrs[..1] };
    for &addr in readable.iter().cycle().take(tuning.readers.unwrap_or(2)) {
        let mut connection = Connection::open(addr)?;
        grouped.add_reader(move |reads| connection.read(reads));
    }
    Ok(grouped)
}

fn address(addr: SocketAddr) -> String {
    format!("host={} port={} user=bench dbname=postgres", addr.ip(), addr.port())
}

/// Makes the log's next segments ahead of time. A server that has run for a while recycles old
/// ones, whereas a new one would stop its commits to fill each with zeros.
fn fill_log(copy: &Path, rate: f64, owner: Option<u32>) -> Result<()> {
    let segments = (rate * LOG_BYTES_PER_RATE / SEGMENT_BYTES as f64).min(254.0) as u32;
    let zeros = vec![0; 8192];
    for number in (2..).take(segments as usize) {
        let mut segment = File::create_new(copy.join(format!("pg_wal/00000001{number:016X}")))?;
        // In pages, as the server writes them, or the kernel would cache larger pieces.
        (0..SEGMENT_BYTES / zeros.len()).try_for_each(|_| segment.write_all(&zeros))?;
        std::os::unix::fs::fchown(&segment, owner, owner)?;
    }
    Ok(())
}

impl Connection {
    fn open(addr: SocketAddr) -> Result<Self> {
        let mut client = Client::connect(&address(addr), NoTls)?;
        let [write, gets, scans] = [WRITE, GETS, SCANS].map(|sql| client.prepare(sql));
        Ok(Self { client, write: write?, gets: gets?, scans: scans? })
    }

    fn write(&mut self, commits: &[Commit]) -> Result<()> {
        // The caller numbers appends, which spares the server a sequence.
        static APPENDS: AtomicU64 = AtomicU64::new(1);
        let [mut new_keys, mut put_keys, mut counters, mut deleted, mut starts, mut ends] =
            <[Vec<Vec<u8>>; 6]>::default();
        let (mut new_values, mut put_values, mut amounts) = (Vec::new(), Vec::new(), Vec::new());
        ensure!(commits.iter().all(|it| it.conditions.is_empty()), "this peer has no conditions");
        for op in commits.iter().flat_map(|commit| &commit.ops) {
            let flat = |key: &[u8]| flat_key(op.shard(), key);
            match op {
                Op::Put { key, value, .. } => {
                    put_keys.push(flat(key));
                    put_values.push(&value[..]);
                }
                Op::Append { prefix, value, .. } => {
                    let number = APPENDS.fetch_add(1, Ordering::Relaxed);
                    new_keys.push(flat(&appended_key(prefix, number)));
                    new_values.push(&value[..]);
                }
                Op::Add { key, by, .. } => {
                    counters.push(flat(key));
                    amounts.push(*by);
                }
                Op::Delete { key, .. } => deleted.push(flat(key)),
                Op::DeleteRange { start, end: Some(end), before_seq: None, .. } => {
                    starts.push(flat(start));
                    ends.push(flat(end));
                }
                other => bail!("this peer cannot run {other:?}"),
            }
        }
        self.client.execute(
            &self.write,
            &[
                &new_keys,
                &new_values,
                &put_keys,
                &put_values,
                &counters,
                &amounts,
                &deleted,
                &starts,
                &ends,
            ],
        )?;
        Ok(())
    }

    fn read(&mut self, reads: &[Read]) -> Result<Vec<Answer>> {
        let (mut keys, mut lows, mut highs, mut limits) = (vec![], vec![], vec![], vec![]);
        for read in reads {
            match read {
                Read::Get { shard, key } => keys.push(flat_key(*shard, key)),
                Read::Scan(Scan { shard, start, end: Some(end), reverse: true, limit, .. }) => {
                    lows.push(flat_key(*shard, start));
                    highs.push(flat_key(*shard, end));
                    limits.push(*limit as i64);
                }
                other => bail!("this peer cannot run {other:?}"),
            }
        }
        let rows =
            if keys.is_empty() { vec![] } else { self.client.query(&self.gets, &[&keys])? };
        let values: HashMap<&[u8], &[u8]> = rows.iter().map(|it| (it.get(0), it.get(1))).collect();
        let mut pages = vec![Vec::new(); limits.len()];
        if !pages.is_empty() {
            for row in self.client.query(&self.scans, &[&lows, &highs, &limits])? {
                let [key, value] = [1, 2].map(|column| Bytes::copy_from_slice(row.get(column)));
                let item = Item { key: key.slice(2..), value, version: 0 };
                pages[row.get::<_, i64>(0) as usize - 1].push(item);
            }
        }
        let mut values = keys.iter().map(|key| found(values.get(&key[..]).map(|it| it.to_vec())));
        let mut pages =
            pages.into_iter().map(|entries| Answer::Page(Page { entries, cursor: None }));
        let answer = |read: &Read| match read {
            Read::Get { .. } => values.next(),
            Read::Scan(_) => pages.next(),
        };
        Ok(reads.iter().filter_map(answer).collect())
    }
}
