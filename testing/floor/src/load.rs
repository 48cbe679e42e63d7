//! An open loop. A wait counts from when its commit was due.

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use anyhow::ensure;
use hdrhistogram::Histogram;
use humantime::parse_duration;

use crate::wire::{self, COMMIT};

#[derive(clap::Args)]
pub struct Args {
    /// The leader
    #[arg(long, value_name = "HOST:PORT")]
    addr: String,
    /// Commits due each second
    #[arg(long, default_value = "25000")]
    rate: std::num::NonZeroU32,
    /// Send for this long before measuring
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    warmup: Duration,
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// The time between messages. A short one costs packets, and a long one waits
    #[arg(long, default_value = "500us", value_parser = parse_duration)]
    gap: Duration,
}

/// In microseconds, exact to 1%.
fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("the precision is valid")
}

fn note(histogram: &mut Histogram<u64>, wait: Duration) {
    histogram.record(wait.as_micros() as u64).expect("it grows as needed");
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let leader = wire::dial(&args.addr)?;
    let (unsaved, dues) = channel();
    let mut due = Instant::now();
    let measured = due + args.warmup..due + args.warmup + args.duration;
    let answers = leader.try_clone()?;
    let timer = std::thread::spawn(move || time(&answers, &dues, measured.start));

    let (mut lateness, mut message) = (histogram(), Vec::new());
    let commit: [u8; COMMIT] = std::array::from_fn(|_| fastrand::u8(..));
    while due < measured.end {
        std::thread::sleep(args.gap);
        let now = Instant::now();
        message.clear();
        while due < now.min(measured.end) {
            unsaved.send(due)?;
            message.extend_from_slice(&commit);
            if due >= measured.start {
                note(&mut lateness, now - due);
            }
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / args.rate.get() as f64);
        }
        (&leader).write_all(&message)?;
    }
    drop(unsaved);
    let waits = timer.join().expect("it does not panic")?;

    let millis = |of: &Histogram<u64>, share| of.value_at_quantile(share) as f64 / 1e3;
    let buckets = waits.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
    let report = serde_json::json!({
        "commits": waits.len(),
        "p50_ms": millis(&waits, 0.5),
        "p99_ms": millis(&waits, 0.99),
        "p999_ms": millis(&waits, 0.999),
        "late_p99_ms": millis(&lateness, 0.99),
        "commit_waits": Vec::from_iter(buckets),
    });
    println!("{report}");
    Ok(())
}

/// Gives the waits of the commits that were due from `start` on, once all are saved.
fn time(
    leader: &TcpStream,
    dues: &Receiver<Instant>,
    start: Instant,
) -> anyhow::Result<Histogram<u64>> {
    let (mut waits, mut counts) = (histogram(), wire::counts(leader));
    let (mut saved, mut heard_at) = (0, start);
    for (due, end) in dues.iter().zip((COMMIT as u64..).step_by(COMMIT)) {
        if saved < end {
            saved = counts.find(|&count| count >= end).unwrap_or(0);
            ensure!(saved > 0, "the leader has gone");
            heard_at = Instant::now();
        }
        if due >= start {
            note(&mut waits, heard_at - due);
        }
    }
    Ok(waits)
}
