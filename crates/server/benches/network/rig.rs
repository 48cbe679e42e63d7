//! A node in a process of its own, and a meter for the load sent to it.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use procfs::process::{Process, Stat};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use shardroot_server::{Config, Listener, Lone};
use shardroot_store::disk::OsDisk;
use shardroot_store::env::Env;
use shardroot_store::{Options, Store};

/// Runs a node with 1 ms added to each fsync, until standard input closes.
pub fn serve() {
    let dir = tempfile::tempdir().unwrap();
    let disk = OsDisk::new(dir.path()).with_sync_delay(Duration::from_millis(1));
    let options = Options { carry_limit: 64 << 10, ..Options::creating() };
    let store = Store::open_in(Env::os_with(Arc::new(disk)), options).unwrap();
    let runtime = shardroot_server::runtime().unwrap();
    let node = runtime.block_on(async {
        let config = Config { listen: "127.0.0.1:0".into(), ..Config::default() };
        Listener::bind(config).await.unwrap().serve(Arc::new(Lone::new(store.clone())))
    });
    println!("{}", node.addr());
    std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
    runtime.block_on(node.shutdown());
}

pub struct Node {
    pub addr: String,
    child: Child,
}

/// The waits of the requests that succeeded and of those that failed, in microseconds.
#[derive(Clone)]
pub struct Tally(Arc<Mutex<[Histogram<u64>; 2]>>);

impl Node {
    pub fn start() -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("--serve").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let addr = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { addr, child }
    }

    /// A node on two cores, which the rest of the machine can outrun.
    pub fn start_small() -> Self {
        let (all, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
        (0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it)).take(2).for_each(|it| two.set(it));
        sched_setaffinity(None, &two).unwrap();
        let node = Self::start();
        sched_setaffinity(None, &all).unwrap();
        node
    }

    /// Runs `load`, prints its line of the table, and gives how many succeeded a second.
    pub async fn measure(&self, name: &str, load: impl AsyncFnOnce(Tally)) -> f64 {
        let (node, own) =
            (Process::new(self.child.id() as i32).unwrap(), Process::myself().unwrap());
        let cpu = || [network_micros(&node), process_micros(&node), process_micros(&own)];
        let (tally, before, started) = (Tally::new(), cpu(), Instant::now());
        load(tally.clone()).await;
        let (seconds, after) = (started.elapsed().as_secs_f64(), cpu());

        let [waits, failures] = &*tally.0.lock();
        let [network, all, client] =
            [0, 1, 2].map(|kind| (after[kind] - before[kind]) / waits.len().max(1) as f64);
        let [[p50, p99], [failed_p50, failed_p99]] =
            [waits, failures].map(|it| [0.5, 0.99].map(|at| it.value_at_quantile(at) as f64 / 1e3));
        let (rate, memory) = (waits.len() as f64 / seconds, node.status().unwrap().vmhwm.unwrap());
        println!(
            "{name:<18} {rate:>8.0}/s  p50 {p50:>7.2} p99 {p99:>7.2} ms  us each: network \
             {network:>5.1} node {all:>6.1} client {client:>5.1}  peak {:>4} MiB  failed {} \
             (p50 {failed_p50:.2} p99 {failed_p99:.2} ms)",
            memory >> 10,
            failures.len()
        );
        rate
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.child.wait().unwrap();
    }
}

impl Tally {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new([3; 2].map(|digits| Histogram::new(digits).unwrap()))))
    }

    pub fn record(&self, due: Instant, succeeded: bool) {
        let micros = due.elapsed().as_micros() as u64;
        self.0.lock()[usize::from(!succeeded)].record(micros).unwrap();
    }
}

fn network_micros(process: &Process) -> f64 {
    let threads = process.tasks().unwrap().flatten().flat_map(|task| task.stat());
    threads.filter(|stat| stat.comm == "network").map(cpu_micros).sum()
}

fn process_micros(process: &Process) -> f64 {
    cpu_micros(process.stat().unwrap())
}

fn cpu_micros(stat: Stat) -> f64 {
    (stat.utime + stat.stime) as f64 * 1e6 / procfs::ticks_per_second() as f64
}
