//! A sparse XFS on a loop device, in a mount namespace of its own, so that it goes with the run.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

pub struct Volume {
    /// It has no name, unless it is kept.
    image: File,
    device: PathBuf,
    point: TempDir,
}

fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

impl Volume {
    /// Mounts one of `bytes` whose blocks lie in the temporary folder, and makes a temporary folder in it.
    /// If its image is `kept` in a file, later runs find all but that folder.
    ///
    /// # Safety
    ///
    /// The process must have no other thread.
    #[expect(unsafe_code, reason = "namespaces and variables are the whole process's")]
    pub unsafe fn enter(bytes: u64, kept: Option<&Path>) -> Result<Self> {
        // SAFETY: only the mounts are unshared, and not the descriptors.
        unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }
            .context("it takes root to mount the forged store's volume")?;
        run(Command::new("mount").args(["--make-rprivate", "/"]))?;
        let (unnamed, point) = (tempfile::NamedTempFile::new()?, TempDir::new()?);
        let path = kept.unwrap_or(unnamed.path());
        let image = File::options().append(true).create(true).open(path)?;
        image.try_lock().context("another run is using the image")?;
        if image.metadata()?.len() == 0 {
            image.set_len(bytes)?;
            let layout = ["-qK", "-m", "reflink=1,rmapbt=0", "-l", "size=256m"];
            run(Command::new("mkfs.xfs").args(layout).arg(path))?;
        }
        ensure!(image.metadata()?.len() >= bytes, "the image is too small for these chores");
        run(Command::new("mount")
            .args(["-txfs", "-oloop,noatime,discard,nouuid"])
            .args([path, point.path()]))?;
        let device = run(Command::new("findmnt").arg("-noSOURCE").arg(point.path()))?;
        let volume = Self { image, device: device.clone().into(), point };
        let scratch = volume.point.path().join("scratch");
        fs::remove_dir_all(&scratch).ok();
        fs::create_dir(&scratch)?;
        // Otherwise the image's few gigabytes would all be in the page cache.
        run(Command::new("losetup").args(["--direct-io=on", &device]))?;
        // SAFETY: there is no other thread.
        unsafe { std::env::set_var("TMPDIR", scratch) };
        Ok(volume)
    }

    /// Where its forged tables belong.
    pub fn forged(&self) -> PathBuf {
        self.point.path().join("forged")
    }

    /// The reads that its device has served.
    pub fn reads(&self) -> Result<f64> {
        let name = self.device.file_name().context("a device has a name")?;
        let counters = fs::read_to_string(Path::new("/sys/block").join(name).join("stat"))?;
        Ok(counters.split_whitespace().next().unwrap_or_default().parse()?)
    }

    /// What it takes of the real disk.
    pub fn real_bytes(&self) -> u64 {
        self.image.metadata().expect("it is open").blocks() * 512
    }

    /// Leaves none of the tables of `store` in the page cache.
    pub fn chill(&self, store: &Path) -> Result<()> {
        rustix::fs::syncfs(File::open(self.point.path())?)?;
        for table in store.join("tables").read_dir()? {
            rustix::fs::fadvise(File::open(table?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        if let Err(error) = run(Command::new("umount").arg("--lazy").arg(self.point.path())) {
            eprintln!("{error}");
        }
    }
}
