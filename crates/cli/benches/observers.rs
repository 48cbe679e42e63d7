//! How far observers lag a node under load, and what they and a backup cost its commits.
//!
//! The store runs in this process, which notes when each root is returned. The observers are other
//! processes. A root's lag ends when a line that covers it arrives here through a pipe.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use serde_json::{Value, json};
use shardroot_load::{Control, Library, LoadArgs, Reply, Session, Target, Usage};
use shardroot_store::disk::OsDisk;
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, POLL_INTERVAL};
use shardroot_store::{Commit, Options, Read, Scan, Seq, Store, Stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BINARY: &str = env!("CARGO_BIN_EXE_shardroot");

/// A new store spends its first seconds making files, which would drown out all else.
const WARMUP: Duration = Duration::from_secs(5);

/// When each `seq` was returned, or shown. Both rise.
type Moments = Vec<(Seq, Instant)>;

#[derive(Parser)]
struct Args {
    /// Processes that run `observe --follow`
    #[arg(long, default_value_t = 0)]
    followers: usize,
    /// Processes that run `watch` on all shards
    #[arg(long, default_value_t = 0)]
    watchers: usize,
    /// Processes that scan the last 20 keys of a random shard, 200 times a second
    #[arg(long, default_value_t = 0)]
    readers: usize,
    /// Run one backup after another, to a folder on the same disk
    #[arg(long)]
    backup: bool,
    /// The backups' `--rate`, in place of their default
    #[arg(long, requires = "backup")]
    backup_rate: Option<String>,
    #[arg(long, default_value_t = Options::default().carry_limit)]
    carry_limit: u64,
    #[command(flatten)]
    load: LoadArgs,
    /// Be one of the readers
    #[arg(long, hide = true)]
    read: Option<PathBuf>,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

/// The store as a target that notes each root as it is returned.
struct Noting(Store, Library, Arc<Mutex<Moments>>);

struct NotingSession(Stream, Box<dyn Session>, Arc<Mutex<Moments>>);

/// Observers of one kind. The first one's lines are timed.
struct Group {
    name: &'static str,
    children: Vec<Child>,
    /// When it showed what, and how many of its lines said stale.
    lines: JoinHandle<(Moments, usize)>,
}

impl Target for Noting {
    fn session(&self) -> Box<dyn Session> {
        Box::new(NotingSession(self.0.stream(), self.1.session(), self.2.clone()))
    }
}

impl Session for NotingSession {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        let returned = self.2.clone();
        self.0.submit(commit, move |outcome| {
            outcome.iter().for_each(|receipt| note(&mut returned.lock(), receipt.root_seq));
            reply.commit(outcome);
        });
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        self.1.read(reads, reply);
    }
}

fn note(moments: &mut Moments, seq: Seq) {
    if moments.last().is_none_or(|&(last, _)| last < seq) {
        moments.push((seq, Instant::now()));
    }
}

impl Group {
    fn start(name: &'static str, count: usize, command: &mut Command) -> Result<Option<Self>> {
        let output = |at| if at == 0 { Stdio::piped() } else { Stdio::null() };
        let children = (0..count).map(|at| command.stdout(output(at)).spawn());
        let mut children: Vec<Child> = children.collect::<Result<_, _>>()?;
        let Some(pipe) = children.first_mut().and_then(|first| first.stdout.take()) else {
            return Ok(None);
        };
        let lines = thread::spawn(move || {
            let (mut shown, mut stale) = (Vec::new(), 0);
            for line in BufReader::with_capacity(1 << 20, pipe).lines().map_while(Result::ok) {
                let seq = line.split([':', ',']).nth(1).and_then(|seq| seq.parse().ok());
                note(&mut shown, seq.unwrap_or(0));
                stale += usize::from(line.contains(r#""stale":true"#));
            }
            (shown, stale)
        });
        Ok(Some(Self { name, children, lines }))
    }

    fn stop(mut self, returned: &Moments, span: Duration) -> Result<Value> {
        let usage = Usage::of(self.children[0].id()).unwrap_or_default();
        for child in &mut self.children {
            ensure!(child.try_wait()?.is_none(), "one of the {} ended early", self.name);
            child.kill()?;
            child.wait()?;
        }
        let (shown, stale) = self.lines.join().expect("it does not panic");
        let lag = |&(seq, at): &(Seq, Instant)| {
            let first = shown.get(shown.partition_point(|&(shown, _)| shown < seq));
            first.map_or(Duration::MAX, |&(_, then)| then.saturating_duration_since(at))
        };
        let mut lags: Vec<Duration> = returned.iter().map(lag).collect();
        lags.sort_unstable();
        let ms = |share: f64| {
            (lags[((lags.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e4).round() / 10.0
        };
        Ok(json!({
            "kind": self.name, "lag_p50_ms": ms(0.5), "lag_p99_ms": ms(0.99), "lag_max_ms": ms(1.0), "stale_lines": stale,
            "cpu_percent": (usage.cpu.div_duration_f64(span) * 1e3).round() / 10.0, "memory_mib": usage.resident_bytes >> 20,
        }))
    }
}

fn read_forever(dir: &Path) -> Result<()> {
    let observer = Observer::open(dir)?;
    loop {
        let shard = rand::random_range(0..observer.info().shards);
        let status = observer.scan(Scan::all(shard).reverse().limit(20))?.status;
        println!("{}", json!({ "seq": status.head.seq, "stale": status.stale.is_some() }));
        thread::sleep(POLL_INTERVAL);
    }
}

/// Says how many backups it finished.
fn back_up_until(stop: &AtomicBool, dir: &Path, rate: Option<&str>) -> Result<usize> {
    let mut command = Command::new(BINARY);
    command.arg("backup").arg("--dir").arg(dir).arg("--to").arg(dir.with_file_name("backups"));
    command.args(rate.map(|rate| format!("--rate={rate}")));
    let mut count = 0;
    while !stop.load(Ordering::Relaxed) {
        ensure!(command.stdout(Stdio::null()).status()?.success(), "a backup failed");
        count += 1;
    }
    Ok(count)
}

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(dir) = &args.read {
        return read_forever(dir);
    }
    let home = tempfile::tempdir()?;
    let dir = home.path().join("store");
    let disk = OsDisk::new(&dir).with_sync_delay(Duration::from_millis(1));
    let options = Options { carry_limit: args.carry_limit, ..Options::creating() };
    let store = Store::open_in(Env::os_with(Arc::new(disk)), options)?;
    let groups = [
        Group::start(
            "followers",
            args.followers,
            Command::new(BINARY).args(["observe", "--follow", "--dir"]).arg(&dir),
        )?,
        Group::start(
            "watchers",
            args.watchers,
            Command::new(BINARY).args(["watch", "--from=0", "--dir"]).arg(&dir),
        )?,
        Group::start(
            "readers",
            args.readers,
            Command::new(std::env::current_exe()?).arg("--read").arg(&dir),
        )?,
    ];
    thread::sleep(Duration::from_millis(500));

    let target = Noting(store.clone(), Library::new(store.clone(), 8), Arc::default());
    let (start, stop) = (Instant::now(), AtomicBool::new(!args.backup));
    let (report, backups) = thread::scope(|scope| {
        let backups = scope.spawn(|| back_up_until(&stop, &dir, args.backup_rate.as_deref()));
        let report = args.load.run(
            &target,
            store.shards(),
            Control { warmup: WARMUP, ..Control::default() },
        );
        stop.store(true, Ordering::Relaxed);
        (report, backups.join().expect("it does not panic"))
    });
    thread::sleep(Duration::from_secs(1));
    let stopped: Vec<_> = groups
        .into_iter()
        .flatten()
        .map(|group| group.stop(&target.2.lock(), start.elapsed()))
        .collect();
    for line in stopped {
        println!("{}", line?);
    }
    let line = json!({
        "commits_per_s": report.commits_per_s, "p50_ms": report.p50_ms, "p99_ms": report.p99_ms, "p999_ms": report.p999_ms,
        "errors": report.errors, "wrong": report.wrong, "backups": backups?,
    });
    println!("{line}");
    Ok(store.close()?)
}
