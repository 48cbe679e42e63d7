//! A running system's clocks, randomness and limits.

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use super::Clock;

/// Enough for the logs and tables of a store with the default shard count.
const EXPECTED_DESCRIPTORS: usize = 32_768;

pub(super) struct OsClock;

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

impl Clock for OsClock {
    fn monotonic(&self) -> Duration {
        // Unlike CLOCK_MONOTONIC this runs during a suspend, so a replica wakes up stale.
        read(ClockId::Boottime)
    }

    fn boot(&self) -> u64 {
        static BOOT: LazyLock<u64> = LazyLock::new(|| {
            // Where the kernel does not say, no other process is taken for one of this boot.
            let Ok(mut name) = std::fs::read("/proc/sys/kernel/random/boot_id") else {
                return random();
            };
            // A time namespace counts from a start of its own.
            name.extend(std::fs::read("/proc/self/timens_offsets").unwrap_or_default());
            u64::from_le_bytes(*blake3::hash(&name).as_bytes().first_chunk().expect("32 bytes"))
        });
        *BOOT
    }

    fn wall_micros(&self) -> u64 {
        read(ClockId::Realtime).as_micros() as u64
    }

    fn thread_cpu(&self) -> Duration {
        read(ClockId::ThreadCPUTime)
    }
}

pub(super) fn random() -> u64 {
    getrandom::u64().expect("Linux always has random numbers")
}

/// How many cores this process can use at once. The first answer stands, since a thread that asks
/// later may have been confined to a few of them.
pub fn cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

/// This process's resident memory, or 0 if `/proc` does not say.
pub fn resident_bytes() -> u64 {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0u64);
    pages * rustix::param::page_size() as u64
}

/// The most memory that this process can get: the machine's, or less if its control group says so.
pub fn memory_limit() -> u64 {
    let system = rustix::system::sysinfo();
    let machine = system.totalram * u64::from(system.mem_unit);
    let of_version_1 = group_limit("memory", &["memory.limit_in_bytes"]);
    [of_version_1, unified_group_limit()].into_iter().flatten().fold(machine, u64::min)
}

/// The limit on memory under version 2 of control groups.
pub(crate) fn unified_group_limit() -> Option<u64> {
    group_limit("", &["memory.max", "memory.high"])
}

/// The lowest of `settings` in this process's group of `controller`, and in those above it. In a
/// container, only the topmost may be there to see.
fn group_limit(controller: &str, settings: &[&str]) -> Option<u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let start = format!("{controller}:/");
    let own = groups.lines().find_map(|line| line.split_once(':')?.1.strip_prefix(&start))?;
    let top = Path::new("/sys/fs/cgroup").join(controller);
    let groups = Path::new(own).ancestors().map(|group| top.join(group));
    let limits = groups.flat_map(|group| settings.iter().map(move |it| group.join(it)));
    limits.filter_map(|limit| std::fs::read_to_string(limit).ok()?.trim().parse().ok()).min()
}

/// Has the C library give its free pages back to the system.
#[cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "only libc has it"))]
pub fn trim_heap() {
    // SAFETY: it takes no pointer, and locks each arena itself.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Raises the process's soft limit on open files to its hard limit, and gives the limit in force.
pub fn raise_descriptor_limit() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = raised.map_or(current, |()| maximum).map_or(usize::MAX, |limit| limit as usize);
    // Each time the kernel doubles a threaded process's table of descriptors, every `open` stalls
    // for tens of milliseconds. Asking for a high number grows it once, before any commit waits.
    let highest = limit.min(EXPECTED_DESCRIPTORS) as i32 - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest);
    limit
}
