//! The program, for the benchmarks that run it on cores of its own.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// A program, and the line that it printed when it could serve.
pub struct Started(pub Child, pub Value);

impl Started {
    pub fn new(cores: &str, args: &str) -> Result<Self> {
        let mut command = Command::new("taskset");
        command.args(["-c", cores, env!("CARGO_BIN_EXE_shardroot"), "--log", "error"]);
        let mut child = command.args(args.split(' ')).stdout(Stdio::piped()).spawn()?;
        let ready = BufReader::new(child.stdout.take().context("no output")?).lines().next();
        Ok(Self(child, serde_json::from_str(&ready.context("it did not start")??)?))
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).ok();
        self.0.wait().ok();
    }
}
