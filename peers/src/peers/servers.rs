//! Server processes on loopback.

use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use shardroot_load::Usage;

/// A child process, which is ended when this is dropped.
pub struct Process {
    pub child: Child,
    end_with: Signal,
}

impl Process {
    pub fn start(command: &mut Command, end_with: Signal) -> Result<Self> {
        let child = command.stdin(Stdio::null()).spawn();
        let name = command.get_program().display();
        let child = child.with_context(|| format!("cannot run {name}; start with peers/run"))?;
        Ok(Self { child, end_with })
    }

    pub fn usage(&self) -> Option<Usage> {
        Usage::of(self.child.id())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.child), self.end_with).ok();
        self.child.wait().ok();
    }
}

pub fn free_addrs(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
    listeners.into_iter().map(|listener| Ok(listener?.local_addr()?)).collect()
}

/// Tries until the servers have started.
pub fn patiently<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < Duration::from_secs(30) => {
                std::thread::sleep(Duration::from_millis(50));
            }
            ended => return ended.context("the servers did not start"),
        }
    }
}
