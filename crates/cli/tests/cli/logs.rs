//! Whatever becomes of a node's output, the node serves, and stops when it is asked to.

use std::fs::File;
use std::io::{PipeReader, PipeWriter, Write, pipe};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};

use rustix::fs::{OFlags, fcntl_setfl};
use tempfile::tempdir;

use crate::support::{Signal, eventually, shardroot, signal};

struct Serve(Child);

impl Drop for Serve {
    fn drop(&mut self) {
        self.0.kill().ok();
    }
}

/// The node cannot say which port it picked, so it gets a loopback address of this process's own.
fn free_addr() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(19_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    format!("127.{}.{middle}.{low}:{}", high + 1, NEXT_PORT.fetch_add(1, Ordering::Relaxed))
}

/// Runs a lone node, and a partition of one, with all their output going to `destination`.
fn serves_with(destination: impl Into<OwnedFd>, limits: &str) {
    let destination = destination.into();
    for kind in ["--create", "--cluster=test"] {
        let dir = tempdir().unwrap();
        let addr = free_addr();
        let start = || {
            let mut command = Command::new("sh");
            command.args(["-c", &format!("{limits} exec \"$@\""), "sh"]);
            command.args([env!("CARGO_BIN_EXE_shardroot"), "serve", kind, "--log=debug"]);
            command.args(["--listen", &addr, "--dir"]).arg(dir.path().join("store"));
            command.stdout(destination.try_clone().unwrap());
            Serve(command.stderr(destination.try_clone().unwrap()).spawn().unwrap())
        };
        let end = |node: &mut Serve| eventually("it ends", || node.0.try_wait().unwrap()).code();
        let mut node = start();
        eventually("it listens", || {
            assert_eq!(node.0.try_wait().unwrap(), None);
            TcpStream::connect(&addr).ok()
        });
        if kind != "--create" {
            let topology = format!(
                "cluster = 'test'\nreplicas = 1\n[zones]\nz = ['{addr}']\n[[partition]]\nnodes = ['{addr}']"
            );
            let file = dir.path().join("topology.toml");
            std::fs::write(&file, topology).unwrap();
            shardroot(["cluster", "init"]).args([file]).run().success();
        }
        shardroot(["put", "--addr", &addr, "--shard=1", "k", "v"]).run().success();

        // A second one finds the port taken, and ends though it cannot say why.
        assert_eq!(end(&mut start()), Some(1));
        signal(node.0.id(), Signal::TERM);
        assert_eq!(end(&mut node), Some(0));
    }
}

/// A pipe with no room for another byte, whose writes fail rather than wait.
fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"x").is_ok() {}
    (reader, writer)
}

#[test]
fn a_slow_commit_is_logged_with_its_caller_and_what_it_waited_for() {
    let (dir, addr) = (tempdir().unwrap(), free_addr());
    let log = dir.path().join("log");
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardroot"));
    command.args(["serve", "--create", "--log=warn,slow=info", "--log-format=json"]);
    command.args(["--slow-log=20ms", "--fsync-delay=20ms", "--listen", &addr, "--dir"]);
    command.arg(dir.path().join("store")).stdout(Stdio::null());
    let _node = Serve(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    eventually("it listens", || TcpStream::connect(&addr).ok());
    shardroot(["put", "--addr", &addr, "--shard=0", "key", "value"]).run().success();

    let line = eventually("it logs the commit", || {
        let text = std::fs::read_to_string(&log).unwrap();
        let mut lines = text.lines().flat_map(serde_json::from_str::<serde_json::Value>);
        lines.find(|line| line["message"] == "a slow commit")
    });
    assert!(line["caller"].as_str().unwrap().starts_with("127."), "{line}");
    let mut stages = line["stages"].as_str().unwrap().split(' ');
    let sync: f64 = stages.find_map(|it| it.strip_prefix("sync=")).unwrap().parse().unwrap();
    assert!((20.0..line["ms"].as_f64().unwrap()).contains(&sync), "{line}");
}

#[test]
fn a_full_disk() {
    serves_with(File::options().write(true).open("/dev/full").unwrap(), "");
}

#[test]
fn a_file_that_has_reached_the_limit_on_size() {
    let log = tempfile::NamedTempFile::new().unwrap();
    log.as_file().set_len(8 << 30).unwrap();
    serves_with(File::options().append(true).open(&log).unwrap(), "ulimit -f 4000000;");
}

#[test]
fn closed_descriptors() {
    serves_with(tempfile::tempfile().unwrap(), "exec >&- 2>&-;");
}

#[test]
fn a_pipe_whose_reader_has_gone() {
    let (reader, writer) = pipe().unwrap();
    drop(reader);
    serves_with(writer, "");
}

#[test]
fn a_pipe_that_nobody_reads() {
    let (_reader, writer) = full_pipe();
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    serves_with(writer, "");
}

#[test]
fn a_full_pipe_that_does_not_block() {
    let (_reader, writer) = full_pipe();
    serves_with(writer, "");
}
