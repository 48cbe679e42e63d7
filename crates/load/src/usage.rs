//! What a process has used, as the kernel counts it.

use std::iter::Sum;
use std::time::Duration;

use procfs::WithCurrentSystemInfo;
use procfs::process::Process;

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
    /// The usage of a process on this machine, unless it has ended.
    pub fn of(pid: u32) -> Option<Self> {
        let process = Process::new(pid as i32).ok()?;
        let (stat, io) = (process.stat().ok()?, process.io().ok()?);
        let ticks = stat.utime + stat.stime;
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
