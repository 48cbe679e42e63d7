//! Runs each seed in a world of its own. This program starts itself twice for that: as the world, and in
//! that as its director.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use shardroot_world::stage::{Machine, Program};
use shardroot_world::{ROOT, furnish, isolated};

use crate::storm::{Choices, Storm};

/// Runs whole clusters of the real program from seeds.
#[derive(Parser)]
struct Args {
    /// The seeds to run
    #[arg(long, value_name = "FIRST..END", default_value = "0..100", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Run only this seed, and print its story
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// With --replay, copy its logs, directories and backups there
    #[arg(long, value_name = "DIR", requires = "replay")]
    keep: Option<PathBuf>,
    /// Run each seed twice, and fail unless both runs make the same calls at the same times
    #[arg(long)]
    twice: bool,
    /// The program to test [default: the `shardroot` beside this one]
    #[arg(long, env = "SHARDROOT")]
    binary: Option<PathBuf>,
    /// The last release. With it, some storms begin with an upgrade
    #[arg(long, env = "SHARDROOT_PREVIOUS")]
    previous: Option<PathBuf>,
    #[command(flatten)]
    choices: Choices,
    /// Be the world of this seed
    #[arg(long, hide = true)]
    world: Option<u64>,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    range.ok_or("write it like 0..100")
}

pub fn main() -> ExitCode {
    if let Ok(orders) = std::env::var("STORM") {
        let (seed, choices) = serde_json::from_str(&orders).expect("its world wrote that");
        Storm::run(seed, choices);
        return ExitCode::SUCCESS;
    }
    let args = Args::parse();
    let has_passed = match (args.world, args.replay) {
        (Some(seed), _) => be_world(seed, &args),
        (_, Some(seed)) => world(seed).status().expect("it needs `unshare`").success(),
        _ => {
            let failed = args.seeds.clone().par_bridge().filter(|&it| !passes(it, args.twice));
            let failed: Vec<u64> = failed.collect();
            println!("{} of {} seeds failed: {failed:?}", failed.len(), args.seeds.count());
            failed.is_empty()
        }
    };
    ExitCode::from(u8::from(!has_passed))
}

fn world(seed: u64) -> Command {
    let mut command = isolated(std::env::current_exe().expect("it runs"));
    command.args(std::env::args_os().skip(1)).args(["--world", &seed.to_string()]);
    command
}

fn passes(seed: u64, twice: bool) -> bool {
    let (began, run) = (Instant::now(), || world(seed).output().expect("it needs `unshare`"));
    let ended = run();
    let (story, errors) =
        (String::from_utf8_lossy(&ended.stdout), String::from_utf8_lossy(&ended.stderr));
    let parts = Vec::from_iter(story.lines().filter_map(|it| Some(it.split_once(" == ")?.1)));
    let (course, end) = (parts.join(", "), story.lines().last().unwrap_or_default());
    if !ended.status.success() {
        let why = story.split_once("FAILED: ").map_or(&*errors, |it| it.1);
        println!("seed {seed} FAILED: {course}\n  {}", why.trim().replace('\n', "\n  "));
        return false;
    } else if twice && !String::from_utf8_lossy(&run().stdout).trim_end().ends_with(end) {
        println!("seed {seed} FAILED: {course}\n  a second run took another course");
        return false;
    }
    println!("seed {seed} passed in {:.1?}: {course}: {end}", began.elapsed());
    true
}

fn be_world(seed: u64, args: &Args) -> bool {
    let own = std::env::current_exe().expect("it runs");
    let binary = args.binary.clone().unwrap_or_else(|| own.with_file_name("shardroot"));
    let mut programs = vec![("director", &*own), ("shardroot", &*binary)];
    programs.extend(args.previous.as_deref().map(|it| ("previous", it)));
    furnish(&programs).unwrap_or_else(|why| panic!("cannot make a world of {programs:?}: {why}"));

    let orders = serde_json::to_string(&(seed, &args.choices)).expect("it is plain data");
    let (argv, env) = (vec![format!("{ROOT}/director")], vec![("STORM".into(), orders)]);
    let ended =
        shardroot_world::run(seed, &Program { machine: Machine(0), argv, env, output: None });
    println!("{:.0?} simulated, {} calls, digest {:016x}", ended.time, ended.calls, ended.digest);
    if let Some(dir) = &args.keep {
        crate::fleet::copy(&Path::new(ROOT).join("files"), dir);
    }
    ended.status == 0
}
