//! Small file systems of a test's own, to cut the power to or to fill.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::{NamedTempFile, TempDir};

/// From the kernel's `ext4.h`.
const EXT4_IOC_SHUTDOWN: u32 = 0x8004_587d;
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

/// A mounted file system. Dropping it unmounts and removes it.
pub struct Mount {
    home: TempDir,
}

/// Says that a test is skipped, past the test harness's capture of output.
#[expect(clippy::explicit_write, reason = "the harness would swallow eprintln")]
pub fn skip(why: &str) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let must_run =
        rustix::process::geteuid().is_root() && std::env::var("CI").as_deref() == Ok("true");
    assert!(!must_run, "CI must run {test}, but {why}");
    writeln!(std::io::stderr(), "SKIPPED {test}: {why}").unwrap();
}

fn run(command: &mut Command) -> Result<(), String> {
    let output = command.output().map_err(|error| format!("{command:?} cannot run: {error}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    output.status.success().then_some(()).ok_or(format!("{command:?} failed: {}", message.trim()))
}

impl Mount {
    /// ext4 on a loop device, or `None` if the test must be skipped.
    pub fn ext4() -> Option<Self> {
        Self::ext4_with("has_journal")
    }

    /// The same, made with `features`.
    pub fn ext4_with(features: &str) -> Option<Self> {
        Self::image_with(&["mkfs.ext4", "-O", features], "defaults")
    }

    /// What the command `mkfs` makes on a loop device, mounted with `options`.
    pub fn image_with(mkfs: &[&str], options: &str) -> Option<Self> {
        Self::new(|mount| {
            File::create(mount.image()).unwrap().set_len(1 << 30).unwrap();
            run(Command::new(mkfs[0]).arg("-q").args(&mkfs[1..]).arg(mount.image()))?;
            mount.mount_image(options)
        })
    }

    /// An overlay that writes to this file system, mounted with `options`.
    pub fn overlay(&self, options: &str) -> Option<Self> {
        let layers = ["lowerdir", "upperdir", "workdir"].map(|layer| {
            std::fs::create_dir(self.path().join(layer)).unwrap();
            format!("{layer}={}", self.path().join(layer).display())
        });
        let arguments = ["-t", "overlay", "-o", &layers.join(","), "-o", options, "overlay"];
        Self::new(|mount| run(Command::new("mount").args(arguments).arg(mount.path())))
    }

    /// A tmpfs, or `None` if the test must be skipped.
    pub fn tmpfs(size: &str) -> Option<Self> {
        let arguments = ["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"];
        Self::new(|mount| run(Command::new("mount").args(arguments).arg(mount.path())))
    }

    /// A ramfs, which has no `fallocate`, or `None` if the test must be skipped.
    pub fn ramfs() -> Option<Self> {
        Self::new(|mount| {
            run(Command::new("mount").args(["-t", "ramfs", "ramfs"]).arg(mount.path()))
        })
    }

    fn new(prepare: impl FnOnce(&Self) -> Result<(), String>) -> Option<Self> {
        let mount = Self { home: tempfile::tempdir().unwrap() };
        std::fs::create_dir(mount.path()).unwrap();
        let is_root = rustix::process::geteuid().is_root();
        let prepared = if is_root { prepare(&mount) } else { Err("it needs root".into()) };
        prepared.inspect_err(|why| skip(why)).ok().map(|()| mount)
    }

    pub fn path(&self) -> PathBuf {
        self.home.path().join("mount")
    }

    fn image(&self) -> PathBuf {
        self.home.path().join("image")
    }

    fn mount_image(&self, options: &str) -> Result<(), String> {
        let options = ["-o", "loop", "-o", options];
        run(Command::new("mount").args(options).arg(self.image()).arg(self.path()))
    }

    fn is_mounted(&self) -> bool {
        // A file system that was shut down may refuse even this question.
        let device = self.home.path().metadata().unwrap().dev();
        self.path().metadata().map_or(true, |top| top.dev() != device)
    }

    /// Stops all writes to the device at once, and drops whatever was not synced.
    #[expect(unsafe_code, reason = "no library wraps this ioctl")]
    pub fn cut_power(&self) {
        assert!(self.is_mounted(), "this would shut down the machine's own file system");
        let (top, flags) = (File::open(self.path()).unwrap(), EXT4_GOING_FLAGS_NOLOGFLUSH);
        // SAFETY: the descriptor is open, and the request reads one `u32` through the pointer.
        let result =
            unsafe { libc::ioctl(top.as_raw_fd(), EXT4_IOC_SHUTDOWN as _, &raw const flags) };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
    }

    /// Mounts the image afresh, as a boot would.
    pub fn restart(&self) {
        // A child that another test is starting may briefly share a descriptor.
        let unmount = || run(Command::new("umount").arg(self.path())).ok();
        crate::support::eventually("the file system is unmounted", unmount);
        // A mount namespace that another test made may keep the dead file system a little longer.
        crate::support::eventually("its loop device is free", || {
            let devices = Command::new("losetup").arg("--associated").arg(self.image()).output();
            devices.unwrap().stdout.is_empty().then_some(())
        });
        self.mount_image("defaults").unwrap();
    }

    /// Makes every change wait until the guard is dropped.
    pub fn freeze(&self) -> Frozen<'_> {
        assert!(self.is_mounted(), "this would freeze the machine's own file system");
        run(Command::new("fsfreeze").arg("--freeze").arg(self.path())).unwrap();
        Frozen(self)
    }

    /// Takes all free space until the file is dropped.
    pub fn fill(&self) -> NamedTempFile {
        assert!(self.is_mounted(), "this would fill the machine's own file system");
        let mut filler = NamedTempFile::new_in(self.path()).unwrap();
        let error = std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        filler
    }
}

pub struct Frozen<'a>(&'a Mount);

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        run(Command::new("fsfreeze").arg("--unfreeze").arg(self.0.path())).unwrap();
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if self.is_mounted()
            && let Err(why) = run(Command::new("umount").arg("--lazy").arg(self.path()))
        {
            eprintln!("{why}");
        }
    }
}
