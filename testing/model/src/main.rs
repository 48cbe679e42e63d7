//! Explores the model within bounds given on the command line.

use std::process::ExitCode;

use clap::Parser;
use shardroot_model::{Bounds, Partition, Weakening};

/// Checks replication's trust and membership rules over every order of events.
#[derive(Parser)]
struct Arguments {
    /// Nodes in all. Those that do not vote at first are learners.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=5))]
    nodes: u8,
    /// Nodes that vote at first.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    voters: u8,
    /// Start with two voters, a replaced machine that has its old log, and an emptied one.
    #[arg(long, conflicts_with_all = ["nodes", "voters"])]
    succeeded: bool,
    #[command(flatten)]
    bounds: Bounds,
    /// A rule to drop.
    #[arg(long)]
    weaken: Option<Weakening>,
    /// Threads to search on.
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let healthy = match arguments.succeeded {
        true => Partition::succeeded(arguments.bounds),
        false => Partition::new(arguments.nodes.into(), arguments.voters.into(), arguments.bounds),
    };
    let report = Partition { weakening: arguments.weaken, ..healthy }.explore(arguments.threads);
    let Some((property, steps)) = report.failure else {
        println!("{} states, no failure", report.states);
        return ExitCode::SUCCESS;
    };
    println!("{} states. Broken: {property}", report.states);
    steps.iter().for_each(|step| println!("  {step:?}"));
    ExitCode::FAILURE
}
