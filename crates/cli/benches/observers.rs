//! How far observers lag a node under load, and what they and a backup cost its commits.
//!
//! The store runs in this process, which notes when each root is returned. The observers are other
//! processes. A root's lag ends when a line that covers it arrives here through a pipe.
//!
//! Each round runs the load alone, and then with the observers and backups beside it.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use serde_json::{Value, json};
use shardroot_load::{Control, Library, LoadArgs, Reply, Report, Second, Session, Target, Usage};
use shardroot_store::disk::OsDisk;
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, POLL_INTERVAL};
use shardroot_store::{Commit, Options, Read, Scan, Seq, Store, Stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BINARY: &str = env!("CARGO_BIN_EXE_shardroot");

/// Lets the observers start, and a new store make its files.
const WARMUP: Duration = Duration::from_secs(5);
const SETTLE: Duration = Duration::from_secs(10);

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
    #[arg(long, value_name = "KIND", num_args = 0..=1, default_missing_value = "full")]
    backup: Option<Backups>,
    /// Keep the backups under this folder instead
    #[arg(long, value_name = "DIR", requires = "backup")]
    backup_in: Option<PathBuf>,
    /// Prune all but the newest after each backup
    #[arg(long, requires = "backup")]
    prune: bool,
    /// How many times to run the load alone, and then with company
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Print each second's waits too
    #[arg(long)]
    timeline: bool,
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

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Backups {
    /// Each copies the whole store. They need room for a round's worth, some 15 GB
    Full,
    /// Each copies what is new since the one before
    Incremental,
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

fn shardroot(args: &[&str], dir: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.args(args).arg(dir);
    command
}

fn start_observers(args: &Args, dir: &Path, seq: Seq) -> Result<Vec<Group>> {
    let mut reader = Command::new(std::env::current_exe()?);
    let from = format!("--from={seq}");
    let groups = [
        ("followers", args.followers, &mut shardroot(&["observe", "--follow", "--dir"], dir)),
        ("watchers", args.watchers, &mut shardroot(&["watch", &from, "--dir"], dir)),
        ("readers", args.readers, reader.arg("--read").arg(dir)),
    ];
    let started = groups.map(|(name, count, command)| Group::start(name, count, command));
    started.into_iter().filter_map(Result::transpose).collect()
}

/// Says how many backups it made, and how fast.
fn back_up_until(stop: &AtomicBool, dir: &Path, kind: Backups, args: &Args) -> Result<Value> {
    let place = tempfile::tempdir_in(args.backup_in.clone().unwrap_or(dir.join("..")))?;
    let mut backup = shardroot(&["backup", "--dir"], dir);
    backup.arg("--to").arg(place.path()).args((kind == Backups::Full).then_some("--full"));
    let mut prune = shardroot(&["backup", "prune", "--keep=1", "--from"], place.path());
    let (start, mut count, mut bytes) = (Instant::now(), 0, 0);
    while !stop.load(Ordering::Relaxed) {
        bytes += result_of(&mut backup)?["bytes_copied"].as_u64().unwrap_or(0);
        count += 1;
        if args.prune {
            result_of(&mut prune)?;
        }
    }
    let mb_per_s = (bytes as f64 / 1e6 / start.elapsed().as_secs_f64()).round();
    Ok(json!({ "kind": "backups", "count": count, "mb_per_s": mb_per_s }))
}

fn result_of(command: &mut Command) -> Result<Value> {
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl Noting {
    fn new(store: &Store) -> Self {
        Self(store.clone(), Library::new(store.clone(), 8), Arc::default())
    }

    fn run(&self, load: &LoadArgs, timeline: bool) -> Report {
        let mut print = |&Second { second, p50_ms, p99_ms, max_ms, .. }: &Second| {
            let at = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
            let line = json!({ "second": second, "at": at, "p50_ms": p50_ms, "p99_ms": p99_ms, "max_ms": max_ms });
            println!("{line}");
        };
        let each_second = timeline.then_some(&mut print as _);
        load.run(
            self,
            self.0.shards(),
            Control { warmup: WARMUP, each_second, ..Control::default() },
        )
    }
}

/// Runs the load with the observers and backups beside it, and prints how they did.
fn run_in_company(args: &Args, store: &Store, dir: &Path) -> Result<Report> {
    let groups = start_observers(args, dir, store.head().seq)?;
    thread::sleep(Duration::from_millis(500));
    let (target, start, stop) = (Noting::new(store), Instant::now(), &AtomicBool::new(false));
    thread::scope(|scope| {
        let backups =
            args.backup.map(|kind| scope.spawn(move || back_up_until(stop, dir, kind, args)));
        let report = target.run(&args.load, args.timeline);
        stop.store(true, Ordering::Relaxed);
        thread::sleep(Duration::from_secs(1));
        let stopped = groups.into_iter().map(|group| group.stop(&target.2.lock(), start.elapsed()));
        let mut lines: Vec<_> = stopped.collect();
        lines.extend(backups.map(|backups| backups.join().expect("it does not panic")));
        lines.into_iter().try_for_each(|line| line.map(|line| println!("{line}")))?;
        Ok(report)
    })
}

fn print_commits(kind: &str, report: &Report) {
    let Report { commits_per_s, p50_ms, p99_ms, p999_ms, errors, wrong, .. } = report;
    let line = json!({
        "kind": kind, "commits_per_s": commits_per_s, "p50_ms": p50_ms, "p99_ms": p99_ms,
        "p999_ms": p999_ms, "errors": errors, "wrong": wrong,
    });
    println!("{line}");
}

fn main() -> Result<()> {
    let mut args = Args::parse();
    if let Some(dir) = &args.read {
        return read_forever(dir);
    }
    shardroot_store::env::raise_descriptor_limit();
    let home = tempfile::tempdir()?;
    let dir = home.path().join("store");
    let disk = OsDisk::new(&dir).with_sync_delay(Duration::from_millis(1));
    let options = Options { carry_limit: args.carry_limit, ..Options::creating() };
    let store = Store::open_in(Env::os_with(Arc::new(disk)), options)?;
    if let Some(preload) = args.load.preload.take() {
        // The untimed run after it lets compaction catch up.
        let first = LoadArgs { preload: Some(preload), duration: SETTLE, ..args.load.clone() };
        Noting::new(&store).run(&first, false);
    }
    for _ in 0..args.rounds {
        args.load.seed += 1;
        let alone = Noting::new(&store).run(&args.load, args.timeline);
        print_commits("alone", &alone);
        let beside = run_in_company(&args, &store, &dir)?;
        print_commits("in company", &beside);
        println!("p99 rose by {:.1}%", (beside.p99_ms / alone.p99_ms - 1.0) * 100.0);
    }
    Ok(store.close()?)
}
