//! What a process has used, as the kernel counts it.

use std::iter::Sum;
use std::time::Duration;

use procfs::WithCurrentSystemInfo;
use procfs::process::Process;
use shardroot_store::disk::HELPER_NAME;

/// Resources that one or more processes have used since they started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Time on a CPU, in user and kernel mode.
    pub cpu: Duration,
    /// Bytes written to files, less those that were removed before they reached the disk.
    pub written_bytes: u64,
    /// Memory in use now.
    pub resident_bytes: u64,
}

impl Usage {
    /// The usage of a process on this machine, unless it has ended. Its stores' helpers count, but
    /// not their memory, which is the page cache's.
    pub fn of(pid: u32) -> Option<Self> {
        let process = Process::new(pid as i32).ok()?;
        let children = process.tasks().ok()?.flatten().flat_map(|task| task.children()).flatten();
        let helpers = children.flat_map(|child| Process::new(child as i32));
        let helpers = helpers.filter(|it| it.stat().is_ok_and(|stat| stat.comm == HELPER_NAME));
        let helpers =
            helpers.filter_map(|it| Some(Self { resident_bytes: 0, ..Self::alone(&it)? }));
        Some(helpers.chain([Self::alone(&process)?]).sum())
    }

    /// The kernel adds to this what the children that have ended used.
    fn alone(process: &Process) -> Option<Self> {
        let (stat, io) = (process.stat().ok()?, process.io().ok()?);
        let ticks = stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
        Some(Self {
            cpu: Duration::from_secs(ticks) / procfs::ticks_per_second() as u32,
            written_bytes: io.write_bytes.saturating_sub(io.cancelled_write_bytes),
            resident_bytes: stat.rss_bytes().get(),
        })
    }

    /// What was used after `earlier`. `None` if the time went back, as after a restart.
    pub fn since(self, earlier: Self) -> Option<Self> {
        Some(Self {
            cpu: self.cpu.checked_sub(earlier.cpu)?,
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
            ..self
        })
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |total, usage| Self {
            cpu: total.cpu + usage.cpu,
            written_bytes: total.written_bytes + usage.written_bytes,
            resident_bytes: total.resident_bytes + usage.resident_bytes,
        })
    }
}
