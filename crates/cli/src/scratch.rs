//! A private temporary folder that does not outlast its process, however that ends.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use tempfile::TempDir;

/// Its input ends with this process. A handler of signals would miss a kill.
const SWEEP: &str = r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$0""#;

/// Holds what was decrypted.
pub struct Scratch {
    dir: TempDir,
    sweeper: Option<Child>,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let mut private = tempfile::Builder::new();
        private.permissions(PermissionsExt::from_mode(0o700));
        let dir = private.tempdir().context("cannot make a temporary folder: set TMPDIR")?;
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

impl Drop for Scratch {
    fn drop(&mut self) {
        // This closes its input.
        self.sweeper.as_mut().map(Child::wait);
    }
}
