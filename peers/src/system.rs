//! Runs one trial of one system, in a process and a directory of its own.

use std::fmt;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::SYNC_DELAY;
use crate::peers::Process;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    /// The library, in the generator's process
    Shardroot,
    Rocksdb,
    /// Three copies, over loopback
    ShardrootCluster,
    Postgres,
    Valkey,
    Etcd,
    /// The library in the binary that --baseline names
    Baseline,
}

/// What every trial shares.
#[derive(clap::Args)]
pub struct Rig {
    /// Where data goes. It must be on the disk that is to be measured
    #[arg(long, default_value = "target/peers")]
    pub scratch: PathBuf,
    /// An earlier `shardroot` binary, to run as one more system
    #[arg(long, value_name = "BINARY")]
    pub baseline: Option<PathBuf>,
    /// The built `slow_sync.c`
    #[arg(long, hide = true)]
    slow_sync: PathBuf,
}

impl Rig {
    /// Runs `shardroot bench`, or a peer with the same flags, and gives its last line.
    pub fn bench<T: DeserializeOwned>(&self, system: System, flags: &[String]) -> Result<T> {
        let dir = tempfile::tempdir_in(&self.scratch)?;
        let delay = format!("--fsync-delay={}us", SYNC_DELAY.as_micros());
        let mut cluster = None;
        let mut bench = match system {
            System::Shardroot | System::Baseline => {
                let old = self.baseline.as_deref().filter(|_| system == System::Baseline);
                let mut bench = Command::new(old.unwrap_or(Path::new("shardroot")));
                bench.args(["bench", "--create", &delay, "--dir"]).arg(dir.path());
                bench
            }
            System::ShardrootCluster => {
                let (addr, _) = cluster.insert(cluster_up(dir.path(), &delay)?);
                let mut bench = Command::new("shardroot");
                bench.args(["bench", "--addr", addr]);
                bench
            }
            System::Rocksdb | System::Postgres | System::Valkey | System::Etcd => {
                let mut bench = Command::new(std::env::current_exe()?);
                bench.env("LD_PRELOAD", std::fs::canonicalize(&self.slow_sync)?);
                bench.args(["bench", &system.to_string(), "--dir"]).arg(dir.path());
                bench
            }
        };
        let lines = json_lines(bench.args(flags));
        drop(cluster);
        self.tidy(dir)?;
        lines?.pop().context("no result").and_then(|last| Ok(serde_json::from_value(last)?))
    }

    /// Times a library's reads.
    pub fn reads<T: DeserializeOwned>(&self, system: System, flags: &[String]) -> Result<Vec<T>> {
        let dir = tempfile::tempdir_in(&self.scratch)?;
        let mut reads = Command::new(std::env::current_exe()?);
        if system == System::Shardroot {
            // As in the `shardroot` binary.
            reads.env("MIMALLOC_ALLOW_THP", "0");
        }
        let lines = json_lines(
            reads.args(["reads", &system.to_string(), "--dir"]).arg(dir.path()).args(flags),
        );
        self.tidy(dir)?;
        Ok(serde_json::from_value(lines?.into())?)
    }

    /// Leaves the disk with nothing to do, so that one trial does not slow the next.
    fn tidy(&self, dir: tempfile::TempDir) -> Result<()> {
        dir.close()?;
        Ok(rustix::fs::syncfs(std::fs::File::open(&self.scratch)?)?)
    }
}

fn cluster_up(dir: &Path, delay: &str) -> Result<(String, Process)> {
    let mut up = Command::new("shardroot");
    up.args(["cluster", "up", "--replicas=3", delay, "--dir"]).arg(dir).stdout(Stdio::piped());
    let mut up = Process::start(&mut up, Signal::TERM)?;
    let stdout = BufReader::new(up.child.stdout.take().expect("it is piped"));
    let ready: serde_json::Value =
        serde_json::from_str(&stdout.lines().next().context("the cluster did not start")??)?;
    Ok((ready["nodes"][0]["addr"].as_str().context("no address")?.into(), up))
}

fn json_lines(command: &mut Command) -> Result<Vec<serde_json::Value>> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", output.status);
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    Ok(lines.collect::<Result<_, _>>()?)
}

impl fmt::Display for System {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}
