//! Makes the most of a node's cores while it is busy and has them to itself.
//!
//! A commit crosses several threads, and at each may wait for a core that another has. So background
//! work then gets a low priority, and on two cores, the threads that serve sockets get one and those
//! that order and write the other. Either would do harm beside a busy program, under a quota, or on cores that are
//! full. So both are judged anew in each spell. See journal/commits/cores.md.

pub(crate) mod machine;

use std::time::{Duration, Instant};
use std::{fs, thread};

use procfs::CpuTime;
use procfs::process::Process;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use shardroot_store::disk::HELPER_NAME;
use shardroot_store::env::{allow_low_priority, cores};

use crate::runtimes::has_crowd;
use machine::{CoreTimes, Quotas, allowed, core_times};

/// The kernel counts a core's time in hundredths of a second.
const SPELL: Duration = Duration::from_millis(500);
/// A node that uses less of a core than this has no queue for one.
const BUSY: f64 = 0.25;
/// The helper process and the kernel's own threads take up to this share of the cores.
const OTHERS: f64 = 0.25;
/// Cores that have less than this share to spare are full.
const SPARE: f64 = 0.05;
/// Each time that one of two cores fills up, the threads stay together for twice as many spells, up to this.
const LONGEST_WAIT: u32 = 128;

/// Starts a thread that does so for as long as the process lives. Call it from the main thread of a
/// process that is one node.
pub fn place_threads() {
    // It gains nothing, and costs a busy node a millisecond or two of its p99. Turn it on where
    // something else gives each thread its cores: journal/commits/cores.md.
    if std::env::var_os("SHARDROOT_NO_PLACEMENT").is_some_and(|it| it == "1" || it == "true") {
        return;
    }
    // All its work would count as time to spare.
    if Process::myself().and_then(|it| it.stat()).is_ok_and(|it| it.nice > 0) {
        return;
    }
    // It must be counted before any thread is confined.
    cores();
    // Without it, the node is only slower.
    let _ = thread::Builder::new().name("placement".into()).spawn(watch);
}

fn watch() {
    let (mut judge, mut last, mut times) = (Judge::default(), Used::now(), None);
    let (mut was_apart, mut has_confined) = (false, false);
    loop {
        thread::sleep(SPELL);
        let now = Used::now();
        let span = now.at - last.at;
        let own = (now.cpu - std::mem::replace(&mut last, now).cpu).div_duration_f64(span);
        let Some(allowed) = allowed() else { return };
        let before =
            std::mem::replace(&mut times, (own >= BUSY).then(|| core_times(&allowed)).flatten());
        // `cores` knows the quota at the start, wherever the control groups are mounted.
        let spell = (before.as_ref().zip(times.as_ref()))
            .filter(|_| allowed.count() as usize <= cores())
            .filter(|_| Quotas::find().usable(&allowed) >= allowed.count().into())
            .and_then(|(before, after)| Spell::between(before, after, &allowed, own, span));
        let verdict = judge.after(spell.as_ref(), has_crowd());
        allow_low_priority(verdict.lowers);
        has_confined |= verdict.is_apart;
        // New threads inherit their cores, so this goes on after all have been let go.
        if std::mem::replace(&mut was_apart, verdict.is_apart) || (has_confined && own >= BUSY) {
            confine(&allowed, verdict.is_apart);
        }
    }
}

#[derive(Clone, Copy)]
struct Used {
    at: Instant,
    cpu: Duration,
}

impl Used {
    fn now() -> Self {
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { at: Instant::now(), cpu }
    }
}

fn members(set: &CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core))
}

/// How the allowed cores fared in one spell, in cores.
struct Spell {
    /// What other processes took.
    others: f64,
    idle: f64,
    /// For each core, its idle time and that of work at a low priority.
    spare: Vec<f64>,
}

impl Spell {
    fn between(
        before: &CoreTimes,
        after: &CoreTimes,
        allowed: &CpuSet,
        own: f64,
        span: Duration,
    ) -> Option<Self> {
        let ticks = span.as_secs_f64() * procfs::ticks_per_second() as f64;
        let mut spell = Self { others: -own, idle: 0.0, spare: Vec::new() };
        for core in members(allowed) {
            let (before, after) = (before.get(&core)?, after.get(&core)?);
            let share =
                |of: fn(&CpuTime) -> u64| of(after).saturating_sub(of(before)) as f64 / ticks;
            let (idle, low) = (share(|it| it.idle + it.iowait.unwrap_or(0)), share(|it| it.nice));
            spell.others += low + share(|it| it.user + it.system);
            spell.idle += idle;
            spell.spare.push(idle + low);
        }
        Some(spell)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Verdict {
    lowers: bool,
    is_apart: bool,
}

#[derive(Default)]
struct Judge {
    is_apart: bool,
    /// How many more spells the threads stay together, and how many they would the next time.
    wait: u32,
    next_wait: u32,
}

impl Judge {
    /// With no `spell`, the node is not busy, or its cores cannot be judged.
    ///
    /// A crowd's sockets take most of the node's time, so each trial on one core would leave a backlog.
    fn after(&mut self, spell: Option<&Spell>, has_crowd: bool) -> Verdict {
        self.wait = self.wait.saturating_sub(1);
        let was_apart = std::mem::take(&mut self.is_apart);
        let Some(Spell { others, idle, spare }) = spell else { return Verdict::default() };
        let count = spare.len() as f64;
        let is_alone = *others < OTHERS * count;
        if was_apart && spare.iter().any(|&it| it < SPARE) {
            self.next_wait = (2 * self.next_wait).clamp(2, LONGEST_WAIT);
            self.wait = self.next_wait;
        } else if was_apart {
            self.next_wait = self.next_wait.saturating_sub(1);
        }
        // On four cores, no division that was tried gained anything.
        let has_room = matches!(spare[..], [one, other] if one + other >= 2.0 * SPARE);
        self.is_apart = is_alone && has_room && !has_crowd && self.wait == 0;
        Verdict { lowers: is_alone && *idle >= SPARE * count, is_apart: self.is_apart }
    }
}

/// Gives each thread of this process, and the helper process, its one of two `allowed` cores, or all.
fn confine(allowed: &CpuSet, is_apart: bool) {
    let (mut front, mut back) = (*allowed, *allowed);
    if is_apart {
        let others = [&mut back, &mut front].into_iter().zip(members(allowed));
        others.for_each(|(set, core)| set.unset(core));
    }
    // Any of them may end meanwhile.
    let place = |id: &str| {
        let cores = match fs::read_to_string(format!("/proc/{id}/comm")).ok()?.trim_end() {
            "network" | "callers" => &front,
            "sr-commit" | HELPER_NAME => &back,
            _ => allowed,
        };
        let id = Pid::from_raw(id.parse().ok()?)?;
        (sched_getaffinity(Some(id)).ok()? != *cores).then(|| sched_setaffinity(Some(id), cores))
    };
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let children = fs::read_to_string(task.path().join("children")).unwrap_or_default();
        for id in children.split_whitespace().chain(task.file_name().to_str()) {
            place(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH: Verdict = Verdict { lowers: true, is_apart: true };
    const NEITHER: Verdict = Verdict { lowers: false, is_apart: false };

    fn spell(others: f64, idle: &[f64]) -> Spell {
        Spell { others, idle: idle.iter().sum(), spare: idle.to_vec() }
    }

    #[test]
    fn a_neighbour_a_quota_or_full_cores_end_both_measures() {
        for harm in [Some(spell(0.6, &[0.1, 0.1])), Some(spell(0.0, &[0.0, 0.0])), None] {
            let mut judge = Judge::default();
            assert_eq!(judge.after(Some(&spell(0.1, &[0.2, 0.3])), false), BOTH);
            assert_eq!(judge.after(harm.as_ref(), false), NEITHER);
        }
        for (cores, has_crowd) in [(1, false), (4, false), (2, true)] {
            let verdict = Judge::default().after(Some(&spell(0.0, &vec![0.3; cores])), has_crowd);
            assert_eq!(verdict, Verdict { is_apart: false, ..BOTH });
        }
    }

    #[test]
    fn a_load_that_fills_one_core_is_seldom_confined_to_it() {
        let (mut judge, mut is_apart, mut confined) = (Judge::default(), false, 0);
        for _ in 0..1000 {
            let idle = if is_apart { [0.8, 0.0] } else { [0.3, 0.3] };
            is_apart = judge.after(Some(&spell(0.0, &idle)), false).is_apart;
            confined += u32::from(is_apart);
        }
        assert!((5..20).contains(&confined), "{confined}");
    }
}
