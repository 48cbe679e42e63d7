//! One node of a local cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use serde::Serialize;
use shardroot_control::admin::number::Number;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

/// Names the process that a node must not outlive.
const PARENT: &str = "SHARDROOT_PARENT";
/// How long a node may take to close before it is killed.
const CLOSING: Duration = Duration::from_secs(60);

#[derive(Serialize)]
pub struct Node {
    pub partition: Number,
    pub addr: String,
    pub dir: PathBuf,
    pub pid: u32,
    argv: Vec<String>,
    /// Beside `dir`, so that emptying that loses only data.
    pub log: PathBuf,
    #[serde(skip)]
    child: Child,
}

impl Node {
    /// Starts a node. Call it on the main thread: the node ends when its starter does.
    pub fn start(partition: Number, addr: &str, dir: PathBuf, flags: Vec<String>) -> Result<Self> {
        let program = std::env::current_exe()?;
        let text = |path: &Path| path.to_str().map(String::from).context("paths must be UTF-8");
        let serve = [&text(&program)?, "serve", "--dir", &text(&dir)?, "--listen", addr];
        let argv: Vec<_> = serve.map(String::from).into_iter().chain(flags).collect();
        let log = dir.with_extension("log");
        let (pid, child) = spawn(&argv, &log)?;
        Ok(Self { partition, addr: addr.into(), dir, pid, argv, log, child })
    }

    /// Waits until it can serve.
    pub async fn ready(&mut self) -> Result<()> {
        let stdout = self.child.stdout.as_mut().context("the node has ended")?;
        if BufReader::new(stdout).read_line(&mut String::new()).await? == 0 {
            let status = self.child.wait().await?;
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            let why = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
            bail!("node {} did not start ({status}): {why}. See {}", self.addr, self.log.display());
        }
        Ok(())
    }

    /// Waits for its end.
    pub async fn ended(&mut self) -> Result<ExitStatus> {
        Ok(self.child.wait().await?)
    }

    /// Ends it as a crash would.
    pub async fn kill(&mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }

    /// Runs its command again.
    pub fn restart(&mut self) -> Result<()> {
        (self.pid, self.child) = spawn(&self.argv, &self.log)?;
        Ok(())
    }

    /// Asks it to close, and waits.
    pub async fn stop(&mut self) {
        // A child has an id only until it is reaped, so this cannot reach another process.
        let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) else { return };
        let asked = [Signal::TERM, Signal::CONT].iter().try_for_each(|&it| kill_process(pid, it));
        if asked.is_err() || timeout(CLOSING, self.child.wait()).await.is_err() {
            tracing::warn!(self.addr, "killing a node that did not close");
            self.child.kill().await.ok();
        }
    }
}

fn spawn(argv: &[String], log: &Path) -> Result<(u32, Child)> {
    let log = File::options().create(true).append(true).open(log)?;
    let child = Command::new(&argv[0])
        .args(&argv[1..])
        .env(PARENT, std::process::id().to_string())
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()
        .context("cannot start a node; check the limits on processes and open files")?;
    Ok((child.id().expect("nothing has reaped it"), child))
}

/// In a node of a local cluster, arranges a clean stop if the cluster's own process is killed.
pub fn end_with_parent() -> Result<()> {
    let Ok(parent) = std::env::var(PARENT) else { return Ok(()) };
    set_parent_process_death_signal(Some(Signal::TERM))?;
    ensure!(Pid::as_raw(getppid()).to_string() == parent, "process {parent} ({PARENT}) has ended");
    Ok(())
}
