//! How the operator runs a command: it is interrupted at any step, and run again until it has succeeded.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use serde_json::Value;
use shardroot_world::ROOT;
use shardroot_world::stage::{Machine, Process, State, Step};

use crate::fleet::{self, DESK};
use crate::storm::{CATALOGUE, Storm};
use crate::story::{now, pick, secs, some_time};

/// No command may take longer.
const LIMIT: Duration = Duration::from_mins(10);
/// A command must succeed within so many runs in calm weather.
const CALM_RUNS: u32 = 4;
const CONSENT: &str = "--accept-data-loss=";

pub struct Running {
    pub process: Process,
    files: [String; 2],
}

/// What a command has printed.
#[derive(Default)]
pub struct Ended {
    pub is_ok: bool,
    pub lines: Vec<Value>,
    pub errors: String,
}

/// A command to see through.
#[derive(Default)]
pub struct Job<'a> {
    /// `ANY` stands for some nodes of the cluster.
    pub line: String,
    /// It may ask to lose saved commits.
    pub may_lose: bool,
    /// An error with any of these words ends the job too.
    pub ends_on: &'a [&'a str],
    /// Its new nodes, which faults should not spare.
    pub fresh: &'a [Machine],
    /// The node whose side to go on from, if it may ask for one.
    pub keep: Option<Machine>,
    /// A node that is off, and that the operator can start again if its partition waits for it.
    pub absent: Option<Machine>,
}

/// How a job has ended.
pub struct Done {
    pub last: Ended,
    /// Each explanation of a loss that was accepted.
    pub accepted: Vec<String>,
}

impl Ended {
    /// The keys of a dump.
    pub fn keys(self) -> Result<BTreeSet<String>, String> {
        let keys = self.lines.iter().filter_map(|it| Some(it["key"].as_str()?.to_owned()));
        if self.is_ok { Ok(keys.collect()) } else { Err(self.errors) }
    }
}

impl<'a> Job<'a> {
    pub fn new(line: impl Into<String>) -> Self {
        Self { line: line.into(), ..Self::default() }
    }

    pub fn losing(self) -> Self {
        Self { may_lose: true, ..self }
    }

    pub fn ending_on(self, ends_on: &'a [&'a str]) -> Self {
        Self { ends_on, ..self }
    }
}

/// A partition, as commands take it.
pub fn name(partition: u32) -> String {
    if partition == CATALOGUE { "catalogue".into() } else { partition.to_string() }
}

/// The word that follows `before` in `text`.
pub fn word_after<'a>(text: &'a str, before: &str) -> Option<&'a str> {
    Some(
        text.rsplit_once(before)?
            .1
            .split_whitespace()
            .next()?
            .trim_end_matches([':', ',', '.', '`']),
    )
}

impl Storm {
    pub fn launch_on(&mut self, machine: Machine, line: &str) -> Running {
        let mut seeds = self.members();
        let [far, near] = &self.weather.split;
        seeds.retain(|it| {
            !(self.fleet.nodes[it].is_off || (far.contains(it) && near.contains(&DESK)))
        });
        fastrand::shuffle(&mut seeds);
        let line = line.replace("ALL", &fleet::addrs(&seeds));
        seeds.truncate(fastrand::usize(1..4));
        let line = line.replace("ANY", &fleet::addrs(&seeds));
        let files = ["out", "errors"].map(|it| format!("{ROOT}/{it}-{}", fastrand::u64(..)));
        let program = self.fleet.program(machine, self.fleet.is_old, &line, files.clone());
        if !line.starts_with("cluster status") {
            tell!("$ {line}");
        }
        Running { process: program.start(), files }
    }

    /// Waits until a command ends, or pauses.
    pub fn watch(&mut self, running: &Running) -> Option<Ended> {
        let began = now();
        let status = loop {
            match running.process.wait(Duration::from_millis(200)) {
                State::Running => self.tick(),
                State::Paused => return None,
                State::Ended(status) => break status,
            }
            demand!(now() - began < LIMIT, "that command does not end");
        };
        let [out, errors] = running.files.clone().map(|it| fs::read_to_string(it).expect("text"));
        // A world's disks are in memory, and its guests start no processes.
        let is_news = |it: &&str| !it.contains("is in memory") && !it.contains("cannot run `sh`");
        let errors = String::from_iter(errors.split_inclusive('\n').filter(is_news));
        demand!(status < 2, "that command ends with {status}: {errors}");
        let lines = out.lines().filter_map(|it| serde_json::from_str(it).ok()).collect();
        errors.lines().for_each(|line| tell!("  {line}"));
        let is_revived = out.contains("\"revived\"");
        demand!(self.has_recovered || !is_revived, "nothing was recovered, yet: {out}{errors}");
        Some(Ended { is_ok: status == 0, lines, errors })
    }

    pub fn await_end(&mut self, running: &Running) -> Ended {
        running.process.pause(false);
        self.watch(running).expect("nothing pauses it")
    }

    /// Runs a command once.
    pub fn command(&mut self, line: &str) -> Ended {
        self.command_on(DESK, line)
    }

    pub fn command_on(&mut self, machine: Machine, line: &str) -> Ended {
        let running = self.launch_on(machine, line);
        self.await_end(&running)
    }

    /// Runs a command until it has succeeded. Its first runs may be killed before any of their calls, or
    /// wait there while a fault comes, or until a later run has ended.
    pub fn insist(&mut self, mut job: Job) -> Done {
        let (mut consent, mut accepted, mut overtaken) = (String::new(), Vec::new(), Vec::new());
        let (mut mishaps, mut failures) = (pick(&[0, 1, 1, 2, 3]), 0);
        let last = loop {
            let line = if failures > 1 { job.line.replace("ANY", "ALL") } else { job.line.clone() };
            let running = self.launch_on(DESK, &format!("{line} {consent}"));
            if mishaps > 0 {
                let most = pick(&[10, 20, 40, 100]);
                running.process.pause_before(Step::Connect, fastrand::u32(1..most));
            }
            let ended = match self.watch(&running) {
                Some(ended) => ended,
                None => {
                    mishaps -= 1;
                    self.meddle(&job);
                    match fastrand::u32(..5) {
                        0 | 1 => self.await_end(&running),
                        2 => {
                            tell!("  it hangs");
                            overtaken.push(running);
                            continue;
                        }
                        _ => {
                            tell!("  it is killed");
                            running.process.kill();
                            self.pass(some_time(12.0));
                            if job.line.contains("add-partition") && !job.may_lose {
                                self.audit_witnesses();
                            }
                            continue;
                        }
                    }
                }
            };
            if ended.is_ok || job.ends_on.iter().any(|it| ended.errors.contains(it)) {
                break ended;
            } else if let Some(token) = word_after(&ended.errors, CONSENT) {
                demand!(job.may_lose, "`{line}` asks to lose commits: {}", ended.errors);
                demand!(accepted.len() < 12, "`{line}` takes no token: {}", ended.errors);
                consent = format!("{CONSENT}{token}");
                accepted.push(ended.errors);
                continue;
            }
            failures += 1;
            demand!(failures <= 1 + CALM_RUNS, "`{line}` never succeeds: {}", ended.errors);
            mishaps = 0;
            self.calm();
            self.follow(&ended.errors, &mut job);
            self.pass(secs(u64::from(failures * failures)));
        };
        for running in overtaken {
            tell!("  a run that hung goes on");
            self.await_end(&running);
        }
        Done { last, accepted }
    }

    /// Does what a command's error says, as far as that is true and safe.
    fn follow(&mut self, errors: &str, job: &mut Job) {
        if let Some(keep) = job.keep.take_if(|_| errors.contains("--keep NODE")) {
            job.line += &format!(" --keep {}", fleet::addr(keep));
        }
        let silent = word_after(errors, "again with --off ").unwrap_or_default();
        let is_off = |it| fleet::machine_at(it).is_some_and(|it| self.fleet.nodes[&it].is_off);
        if silent.split(',').all(is_off) {
            job.line += &format!(" --off {silent}");
        }
        if let Some(absent) = job.absent.take_if(|_| errors.contains("no leader")) {
            self.power(&[absent], true);
        }
        self.confirm_where_asked();
    }

    /// Something else happens between two calls of a command.
    fn meddle(&mut self, job: &Job) {
        let near = [job.fresh, job.fresh, &self.members()].concat();
        match fastrand::u32(..4) {
            0 | 1 if !self.weather.is_calm => self.weather.strike(pick(&near), &mut self.fleet),
            2 => self.aside(),
            _ => {}
        }
        self.pass(some_time(1.5));
    }
}
