//! `shardroot bench`

mod trace;

use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use shardroot_client::Client;
use shardroot_load::{Control, Library, LoadArgs, Report, Second, Target};

use self::trace::Trace;
use crate::groups::traffic::{self, Tenants};
use crate::output::Output;
use crate::remote::{Remote, Roots};
use crate::writer::{POOLED, Writer, WriterArgs};
use crate::{progress, runtime};

/// Threads for reads of a store in this process.
const READERS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Replay this file of requests, each at its `at_us`, instead of making up traffic
    #[arg(long, value_name = "FILE", conflicts_with = "LoadArgs")]
    trace: Option<PathBuf>,
    /// Replay this many times as fast
    #[arg(long, value_name = "X", default_value = "1", requires = "trace", value_parser = LoadArgs::positive)]
    speed: f64,
    /// Send for this long before measuring
    #[arg(long, value_name = "DURATION", default_value = "0", value_parser = LoadArgs::duration)]
    warmup: Duration,
    /// Start at this many seconds since 1970, so that the output of many generators lines up
    #[arg(long, value_name = "SECONDS", value_parser = LoadArgs::duration)]
    start_at: Option<Duration>,
    /// Add to each second's line the histograms of its N parts, which merge with other generators'
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100))]
    histograms: Option<u32>,
    /// Also print one in N of the roots that were returned: those whose first two bytes N divides
    #[arg(long, value_name = "N", requires = "addr")]
    print_roots: Option<NonZeroU16>,
    /// Spread the conversations over this many groups of a pool, unevenly. With --partition, they are groups that it holds at the start
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1 << 24), conflicts_with_all = ["dir", "trace"])]
    groups: Option<u32>,
    #[command(flatten)]
    writer: WriterArgs,
    #[command(flatten)]
    load: LoadArgs,
}

#[derive(Serialize)]
struct LastLine<'a> {
    #[serde(flatten)]
    report: &'a Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    seed: Option<u64>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let trace = args.trace.as_deref().map(|file| Trace::open(file, args.speed)).transpose()?;
    let start_at = args.start_at.map(|seconds| UNIX_EPOCH + seconds);
    if start_at.is_some_and(|at| at < SystemTime::now()) {
        bail!("--start-at has passed; give a later time, such as $(($(date +%s) + 5))");
    }
    ensure!(
        args.groups.is_none() || !args.load.workload.has_a_room(),
        "this workload's conversations share keys, so they cannot be in different groups"
    );
    let stop = Arc::new(AtomicBool::new(false));
    let (signal, stopping) = (runtime::stop_signal()?, stop.clone());
    runtime::get().spawn(async move {
        signal.await;
        stopping.store(true, Ordering::Relaxed);
        // The first signal ends the run with a report. A second does not wait for answers.
        if let Ok(second) = runtime::stop_signal() {
            second.await;
            std::process::exit(1);
        }
    });

    let roots = Arc::new(Roots::new(args.print_roots));
    let has_reads = args.load.has_reads();
    let remote =
        |client: &Client| Remote { client: client.clone(), roots: roots.clone(), has_reads };
    let report = args.writer.to_show(
        |_| args.groups.is_some(),
        |writer| {
            let shards = args.groups.map_or(writer.shards(), |_| traffic::LANES);
            let target: Box<dyn Target> = match writer {
                Writer::Client { client, .. } if let Some(groups) = args.groups => {
                    let home = args.writer.target.remote.partition;
                    Box::new(Tenants::new(remote(client), groups, home)?)
                }
                Writer::Store(store, _) => {
                    ensure!(!store.info().is_pooled(), POOLED);
                    let readers = if args.load.reads_inline() { 0 } else { READERS };
                    Box::new(Library::new(store.clone(), readers))
                }
                Writer::Client { client, .. } => Box::new(remote(client)),
            };
            let spinner = progress::spinner("bench");
            let mut each_second = |second: &Second| {
                if spinner.suspend(|| roots.print(out).and_then(|()| out.line(second))).is_err() {
                    stop.store(true, Ordering::Relaxed);
                }
            };
            let (warmup, stop) = (args.warmup, stop.clone());
            let slices = args.histograms.and_then(NonZeroU32::new);
            let control = Control {
                start_at,
                warmup,
                stop,
                each_second: Some(&mut each_second),
                slices,
                ..Control::default()
            };
            match trace {
                Some(trace) => trace.replay(&*target, shards, control),
                None => Ok(args.load.run(&*target, shards, control)),
            }
        },
    )?;

    roots.print(out)?;
    let seed = args.trace.is_none().then_some(args.load.seed);
    out.line_as(&LastLine { report: &report, seed }, || summary(&report))?;
    if let Some(fault) = report.first_wrong {
        bail!("{} answers were wrong. One of them: {fault}", report.wrong);
    }
    if let Some(error) = report.first_error {
        ensure!(report.commits + report.reads > 0, "every request failed. One of them: {error}");
        tracing::warn!("{} requests failed. One of them: {error}", report.errors);
    }
    Ok(())
}

fn summary(report: &Report) -> String {
    let Report { commits_per_s, p50_ms, p99_ms, p999_ms, reads_per_s, read_p99_ms, .. } = report;
    let Report { errors, wrong, conflicts, late_p99_ms, .. } = report;
    let costs = [
        (report.cpu_us_per_commit, "µs of CPU here"),
        (report.server_cpu_us_per_commit, "µs of CPU on the nodes"),
        (report.disk_bytes_per_commit, "bytes written"),
    ];
    let costs = costs.map(|(cost, unit)| cost.map(|cost| format!("\nper commit  {cost} {unit}")));
    format!(
        "\ncommits     {commits_per_s}/s   p50 {p50_ms} ms   p99 {p99_ms} ms   p99.9 {p999_ms} ms\n\
         reads       {reads_per_s}/s   p99 {read_p99_ms} ms\n\
         sent late   p99 {late_p99_ms} ms\n\
         checked     {wrong} wrong   {errors} errors   {conflicts} conflicts{}",
        costs.into_iter().flatten().collect::<String>()
    )
}
