//! Compares builds on small nodes: each in turn, under the same generator and the same seeds.

use std::path::PathBuf;

use crate::trial::Setting;

/// The search ends when a rate that holds and one that does not are this close.
const CLOSE_ENOUGH: f64 = 1.1;
const LOWEST_RATE: u32 = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// A `shardroot` binary for the nodes. Repeat it to alternate builds
    #[arg(long, value_name = "BINARY", default_value = env!("CARGO_BIN_EXE_shardroot"))]
    server: Vec<PathBuf>,
    /// Mean commits a second
    #[arg(long, default_value = "25000", value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Search from --rate for the highest rate that holds
    #[arg(long)]
    search: bool,
    /// Trials, or searches, for each build
    #[arg(long, default_value = "1")]
    rounds: u32,
    #[command(flatten)]
    setting: Setting,
}

/// What is known of one build's highest rate.
#[derive(Clone, Copy, Default)]
struct Search {
    holds: Option<u32>,
    fails: Option<u32>,
}

pub fn run(Args { server: servers, rate, search, rounds, setting }: Args) {
    for _ in 0..rounds {
        let seed = rand::random();
        let mut open: Vec<_> = servers.iter().map(|it| (it, rate, Search::default())).collect();
        while !open.is_empty() {
            open.retain_mut(|(server, rate, known)| {
                let holds = setting.trial(server, *rate, seed, search);
                *if holds { &mut known.holds } else { &mut known.fails } = Some(*rate);
                let next = known.next_rate();
                if search && next.is_none() {
                    println!("{} holds at most {}/s", server.display(), known.holds.unwrap_or(0));
                }
                next.inspect(|&next| *rate = next).is_some() && search
            });
        }
    }
}

impl Search {
    fn next_rate(self) -> Option<u32> {
        match (self.holds, self.fails) {
            (Some(holds), Some(fails)) => {
                let ratio = f64::from(fails) / f64::from(holds);
                (ratio > CLOSE_ENOUGH)
                    .then(|| (f64::from(holds) * ratio.sqrt()).round() as u32)
                    .filter(|&between| holds < between && between < fails)
            }
            (Some(holds), None) => Some(holds * 2),
            (None, fails) => fails.map(|fails| fails / 2).filter(|&rate| rate >= LOWEST_RATE),
        }
    }
}
