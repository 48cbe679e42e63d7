//! What the kernel says of this process's cores. All of it can change while the process runs.

use std::collections::BTreeMap;
use std::fs::read_to_string;
use std::path::{Path, PathBuf};

use procfs::process::Process;
use procfs::{CpuTime, FromReadSI, KernelStats, current_system_info};
use rustix::thread::{CpuSet, Pid, sched_getaffinity};

/// By each core's number.
pub(crate) type CoreTimes = BTreeMap<usize, CpuTime>;

/// The cores that the process may use. Its main thread is never confined to a part of them.
pub(crate) fn allowed() -> Option<CpuSet> {
    sched_getaffinity(Pid::from_raw(std::process::id() as i32)).ok()
}

/// Those of the `allowed` cores. One that is offline has none.
pub(crate) fn core_times(allowed: &CpuSet) -> Option<CoreTimes> {
    parse_times(&read_to_string("/proc/stat").ok()?, allowed)
}

/// The library gives the lines in order, and drops their names.
fn parse_times(stat: &str, allowed: &CpuSet) -> Option<CoreTimes> {
    let times = KernelStats::from_read(stat.as_bytes(), current_system_info()).ok()?.cpu_time;
    let number = |line: &str| line.strip_prefix("cpu")?.split_once(' ')?.0.parse().ok();
    let all = stat.lines().filter_map(number).zip(times);
    Some(all.filter(|&(core, _)| core < CpuSet::MAX_CPU && allowed.is_set(core)).collect())
}

/// The control groups that may limit the process's CPU time: its own in each version, and those above.
pub(crate) struct Quotas(Vec<PathBuf>);

impl Quotas {
    pub fn find() -> Self {
        let own = Process::myself().and_then(|it| it.cgroups()).map_or(Vec::new(), |it| it.0);
        let mut groups = Vec::new();
        for group in own {
            let top = match group.hierarchy {
                0 => Path::new("/sys/fs/cgroup"),
                _ if group.controllers.iter().any(|it| it == "cpu") => {
                    Path::new("/sys/fs/cgroup/cpu")
                }
                _ => continue,
            };
            let path = Path::new(group.pathname.trim_start_matches('/'));
            groups.extend(path.ancestors().map(|it| top.join(it)));
        }
        Self(groups)
    }

    /// How many of the `allowed` cores it can keep busy.
    pub fn usable(&self, allowed: &CpuSet) -> f64 {
        let quota = |group: &PathBuf| {
            let read = |name| read_to_string(group.join(name)).ok();
            let of_version_1 =
                || Some(read("cpu.cfs_quota_us")? + " " + &read("cpu.cfs_period_us")?);
            let text = read("cpu.max").or_else(of_version_1)?;
            // With no quota, the first is `max` or -1.
            let mut micros = text.split_whitespace().map(|it| it.parse::<u64>().ok());
            Some(micros.next()?? as f64 / micros.next()?? as f64)
        };
        self.0.iter().filter_map(quota).fold(allowed.count().into(), f64::min)
    }

    /// How often any of them has been used up.
    pub fn times_throttled(&self) -> u64 {
        let times = |group: &PathBuf| {
            let counts = read_to_string(group.join("cpu.stat")).ok()?;
            counts.lines().find_map(|line| line.strip_prefix("nr_throttled ")?.parse::<u64>().ok())
        };
        self.0.iter().filter_map(times).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    }

    #[test]
    fn a_core_is_found_by_its_number_though_others_are_offline() {
        let cores = ["cpu ", "cpu0", "cpu3", "cpu4", "cpu12"].iter().zip([99, 0, 3, 4, 12]);
        let lines = String::from_iter(cores.map(|(name, user)| format!("{name} {user} 0 0 0\n")));
        let times = parse_times(&(lines + "ctxt 1\nbtime 1\nprocesses 1\n"), &set(&[2, 3, 12]));
        let users = times.unwrap().into_iter().map(|(core, it)| (core, it.user));
        assert_eq!(Vec::from_iter(users), [(3, 3), (12, 12)]);
    }

    #[test]
    fn a_quota_counts_from_when_it_is_set_in_any_group_of_either_version() {
        let groups = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let quotas = Quotas(groups.iter().map(|it| it.path().into()).collect());
        let after = |group: usize, name, text: &str| {
            std::fs::write(groups[group].path().join(name), format!("{text}\n")).unwrap();
            (quotas.usable(&set(&[0, 1])), quotas.times_throttled())
        };
        assert_eq!(after(0, "cpu.max", "max 100000"), (2.0, 0));
        assert_eq!(after(1, "cpu.cfs_period_us", "100000"), (2.0, 0));
        assert_eq!(after(1, "cpu.cfs_quota_us", "-1"), (2.0, 0));
        assert_eq!(after(0, "cpu.max", "150000 100000"), (1.5, 0));
        assert_eq!(after(1, "cpu.cfs_quota_us", "50000"), (0.5, 0));
        assert_eq!(after(1, "cpu.stat", "nr_periods 9\nnr_throttled 4"), (0.5, 4));
    }
}
