//! A private temporary folder that does not outlast its process, however that ends.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::runtime;

/// Its input ends with this process, so it removes the folder just after a kill.
const SWEEP: &str = r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$0""#;

/// Holds what was decrypted.
pub struct Scratch {
    dir: TempDir,
    sweeper: Option<Child>,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        remove_on_signals()?;
        let mut private = tempfile::Builder::new();
        private.permissions(PermissionsExt::from_mode(0o700));
        let dir = private.tempdir().context("cannot make a temporary folder: set TMPDIR")?;
        in_use().push(dir.path().into());
        let mut shell = Command::new("sh");
        shell.args(["-c", SWEEP]).arg(dir.path()).process_group(0);
        let sweeper =
            shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        if let Err(error) = &sweeper {
            let dir = dir.path().display();
            tracing::warn!("if this is interrupted, remove {dir}: cannot run `sh`: {error}");
        }
        Ok(Self { dir, sweeper: sweeper.ok() })
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

impl AsRef<Path> for Scratch {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // This closes its input.
        self.sweeper.as_mut().map(Child::wait);
        in_use().retain(|it| it != self.path());
    }
}

fn in_use() -> MutexGuard<'static, Vec<PathBuf>> {
    static FOLDERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
    FOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A container or a service takes the sweepers along as it stops, so the folders must go first.
fn remove_on_signals() -> Result<()> {
    static ONCE: Once = Once::new();
    let stop = runtime::stop_signal()?;
    ONCE.call_once(|| {
        runtime::get().spawn(async {
            stop.await;
            let folders = in_use();
            folders.iter().for_each(|it| drop(std::fs::remove_dir_all(it)));
            std::process::exit(128 + libc::SIGINT)
        });
    });
    Ok(())
}
