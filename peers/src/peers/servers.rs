//! Server processes on loopback.

use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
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

    /// Its own usage and its children's. Memory that they share counts once for each.
    pub fn usage(&self) -> Option<Usage> {
        let pid = self.child.id();
        let all = procfs::process::all_processes().ok()?.filter_map(|it| it.ok()?.stat().ok());
        let children = all.filter(|it| it.ppid as u32 == pid).map(|it| it.pid as u32);
        Some(children.filter_map(Usage::of).chain([Usage::of(pid)?]).sum())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.child), self.end_with).ok();
        self.child.wait().ok();
    }
}

/// Starts three copies. With `each`, they get so many cores each, and this thread keeps the rest.
pub fn on_cores(
    each: Option<usize>,
    mut start: impl FnMut(usize) -> Result<Process>,
) -> Result<Vec<Process>> {
    let Some(each) = each else { return (0..3).map(start).collect() };
    let allowed = sched_getaffinity(None)?;
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).collect();
    ensure!(allowed.len() > 3 * each, "three copies and the load need {} cores", 3 * each + 1);
    let move_to = |cores: &[usize]| {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)
    };
    let copies = (0..3).map(|copy| {
        move_to(&allowed[copy * each..][..each])?;
        start(copy)
    });
    let copies = copies.collect();
    move_to(&allowed[3 * each..])?;
    copies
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
