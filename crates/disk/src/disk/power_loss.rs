//! Keeps writers off the file systems on which a power loss can take bytes that were synced.
//!
//! No order of writes and syncs is safe there, so the only safe answer is a refusal. There are two
//! ways past it: the process accepts the risk, or the directory is in the system's temporary folder,
//! where nothing is promised to outlive a reboot.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::{env, fmt, io};

use rustix::fs::{Mode, OFlags, fsync, open, openat};

use super::claim::refusal;
use super::file_system::FileSystem;

// It gains no speed. Off, because saved commits and finished backups can then be lost. Turn it on
// for data that can be made again: journal/bugs/046-unsafe-ext4.md.
static IS_ACCEPTED: LazyLock<AtomicBool> = LazyLock::new(|| {
    env::var_os("SHARDROOT_ACCEPT_POWER_LOSS").is_some_and(|it| it == "1" || it == "true").into()
});

/// Lets this process write where a power loss can take saved commits and finished backups.
/// `SHARDROOT_ACCEPT_POWER_LOSS=1` in its environment does the same.
pub fn accept_power_loss() {
    IS_ACCEPTED.store(true, Relaxed);
}

/// Whether this process has [accepted](accept_power_loss) that risk.
pub fn is_power_loss_accepted() -> bool {
    IS_ACCEPTED.load(Relaxed)
}

/// A way in which a file system loses synced bytes at a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hazard {
    NoJournal,
    FastCommit,
    NoBarrier,
    Volatile,
    InMemory,
}

impl Hazard {
    fn remedy(self) -> &'static str {
        match self {
            Self::NoJournal => "run `tune2fs -O has_journal` and mount it again, without noload",
            Self::FastCommit => "unmount it and run `tune2fs -O ^fast_commit`",
            Self::NoBarrier | Self::Volatile => "mount it without that option",
            Self::InMemory => "mount a disk there",
        }
    }

    fn refuse(hazards: &[Self]) -> io::Result<()> {
        hazards.first().map_or(Ok(()), |hazard| {
            Err(refusal(format!(
                "{hazard}. Use another volume, or {}. To try things out, use a folder in /tmp. If \
                 saved data may be lost, give --accept-power-loss or set \
                 SHARDROOT_ACCEPT_POWER_LOSS=1",
                hazard.remedy()
            )))
        })
    }
}

impl fmt::Display for Hazard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NoJournal => "ext4 has no journal here, so a power loss can take whole files",
            Self::FastCommit => "ext4 has fast_commit here, so a power loss can take synced appends",
            Self::NoBarrier => {
                "the file system is mounted with nobarrier, so a sync does not flush the drive's cache"
            }
            Self::Volatile => "the overlay is mounted with volatile, so a sync does nothing",
            Self::InMemory => "the file system is in memory, so nothing survives a reboot",
        })
    }
}

/// Fails if a power loss could take what is synced in `dir`, which need not exist yet. It is for a
/// caller that is about to write there.
pub fn check_outlives_power_loss(dir: &Path) -> io::Result<()> {
    vet(dir)?.map_or(Ok(()), |doubt| doubt.settle())
}

/// The same, but it writes nothing. A doubt that only a write can settle is left to the caller.
pub(super) fn vet(dir: &Path) -> io::Result<Option<Doubt>> {
    let dir = std::path::absolute(dir)?;
    let nearest = dir.ancestors().find(|it| it.is_dir()).unwrap_or(&dir);
    if is_power_loss_accepted() {
        return Ok(None);
    }
    let dir = open(nearest, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let file_system = FileSystem::of(dir.as_fd())?;
    if is_temporary(nearest, &file_system) {
        return Ok(None);
    }
    Hazard::refuse(&file_system.hazards)?;
    Ok(file_system.may_hide_fast_commit.then(|| Doubt { dir, found: OnceLock::new() }))
}

/// A disk that is mounted under the temporary folder is not temporary, though memory is.
fn is_temporary(dir: &Path, file_system: &FileSystem) -> bool {
    let locate = |path: &Path| Some((path.canonicalize().ok()?, path.metadata().ok()?.dev()));
    let Some((dir, device)) = locate(dir) else { return false };
    let mut folders = [env::temp_dir(), "/tmp".into()].into_iter().filter_map(|it| locate(&it));
    let is_memory = file_system.hazards.contains(&Hazard::InMemory);
    folders.any(|(folder, own)| {
        folder.parent().is_some() && dir.starts_with(folder) && (is_memory || device == own)
    })
}

/// Before Linux 6.18, ext4 shows `fast_commit` only once the mount has synced a changed file. An
/// open that changes nothing must not write, so the question waits for the first write.
pub(super) struct Doubt {
    dir: OwnedFd,
    found: OnceLock<Vec<Hazard>>,
}

impl Doubt {
    /// Fails if the file system is unsafe. Only the first call that gets an answer does any work.
    pub fn settle(&self) -> io::Result<()> {
        if let Some(found) = self.found.get() {
            return Hazard::refuse(found);
        }
        // A disk that fails this is asked again at the next write, which gives its own error.
        let has_synced = sync_a_new_file(self.dir.as_fd()).is_ok();
        let found = FileSystem::of(self.dir.as_fd())?.hazards;
        Hazard::refuse(if has_synced { self.found.get_or_init(|| found) } else { &found })
    }
}

/// The file has no name, so nothing is left of it whatever happens.
fn sync_a_new_file(dir: BorrowedFd<'_>) -> io::Result<()> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    Ok(fsync(openat(dir, ".", flags, Mode::RUSR)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_really_lies_in_the_temporary_folder_is_temporary() {
        let dir = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/etc", dir.path().join("link")).unwrap();
        let is_temporary = |dir: &Path| is_temporary(dir, &FileSystem::default());
        assert!(is_temporary(dir.path()));
        assert!(!is_temporary(&dir.path().join("link")));
        assert!(!is_temporary("/tmp/../etc".as_ref()));
    }
}
