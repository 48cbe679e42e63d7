//! Runs the binary: to its end, in the background, as a node or as a cluster.

use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use serde_json::Value;

/// How long a test waits before it calls something hung.
const PATIENCE: Duration = Duration::from_secs(90);

/// A command that has not started.
pub struct Call {
    command: Command,
    input: Vec<u8>,
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    /// How it ended.
    pub status: ExitStatus,
    /// Its results.
    pub stdout: String,
    /// Its logs and its error.
    pub stderr: String,
}

/// A command in the background. Dropping it stops it.
pub struct Running {
    child: Child,
    lines: Receiver<String>,
}

/// A `serve` process on a loopback port of its own.
pub struct Node {
    /// The process.
    pub process: Running,
    /// Where it listens.
    pub addr: String,
    /// The line that it printed when it could serve.
    pub ready: Value,
}

/// A `cluster up` process.
pub struct Cluster {
    /// The process.
    pub process: Running,
    /// Its nodes, as it printed them.
    pub nodes: Vec<Value>,
    /// The same for its catalogue.
    pub catalogue: Vec<Value>,
    /// Every node's address, for `--addr`.
    pub addr: String,
}

/// The binary, with these arguments.
pub fn shardroot(args: impl IntoIterator<Item: AsRef<OsStr>>) -> Call {
    program(env!("CARGO_BIN_EXE_shardroot")).args(args)
}

/// Any program.
pub fn program(name: &str) -> Call {
    let mut command = Command::new(name);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    Call { command, input: Vec::new() }
}

/// Sends `signal` to a process that this test started. A process goes on answering until the one
/// thread that takes `STOP` gets a core, so after that signal this waits for all of its threads.
pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        eventually("a process stops", || {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let mut stats = threads.flat_map(|it| fs::read_to_string(it.path().join("stat")));
            stats.all(|stat| stat.contains(") T ")).then_some(())
        });
    }
}

/// Polls until `check` gives something.
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

impl Call {
    /// Adds arguments.
    pub fn args(mut self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.command.args(args);
        self
    }

    /// Adds `--dir DIR`.
    pub fn dir(self, dir: impl AsRef<Path>) -> Self {
        self.args(["--dir"]).args([dir.as_ref()])
    }

    /// Sets an environment variable.
    pub fn env(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    /// Sets what [`run`](Self::run) gives it on standard input.
    pub fn input(self, input: impl Into<Vec<u8>>) -> Self {
        Self { input: input.into(), ..self }
    }

    /// Runs it to its end.
    pub fn run(mut self) -> Ran {
        let mut child = self.command.stderr(Stdio::piped()).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        // A command that fails early need not read its input.
        thread::spawn(move || stdin.write_all(&self.input));
        let output = child.wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { status: output.status, stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    /// Starts it in the background.
    pub fn spawn(self) -> Running {
        let mut call = self.env("SHARDROOT_LOG", "error");
        let mut child = call.command.spawn().unwrap();
        let stdout = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = channel();
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|l| sender.send(l))
        });
        Running { child, lines }
    }
}

impl Ran {
    /// Checks that it succeeded.
    #[track_caller]
    pub fn success(self) -> Self {
        assert!(self.status.success(), "{self:#?}");
        self
    }

    /// Checks that it failed, without a panic, and that its message has `words`.
    #[track_caller]
    pub fn fails_with(self, words: &str) -> Self {
        assert!(matches!(self.status.code(), Some(1 | 2)), "{self:#?}");
        assert!(self.stderr.contains(words), "no `{words}` in {self:#?}");
        self
    }

    /// The flag with which a command that has only explained says to accept its losses.
    #[track_caller]
    pub fn consent(self) -> String {
        let said = self.fails_with("--accept-data-loss=").stderr;
        let flag = &said[said.find("--accept-data-loss=").unwrap()..];
        flag.split([' ', ':', '\n']).next().unwrap().to_owned()
    }

    /// Requires the failure of a node that no supervisor should start again.
    #[track_caller]
    pub fn left_over_with(self, words: &str) -> Self {
        assert_eq!(self.status.code(), Some(78), "{self:#?}");
        assert!(self.stderr.contains(words), "no `{words}` in {self:#?}");
        self
    }

    /// Its results.
    pub fn lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Its last result.
    #[track_caller]
    pub fn last(&self) -> Value {
        self.lines().pop().expect("a result")
    }
}

impl Running {
    /// Waits for its next result.
    #[track_caller]
    pub fn line(&self) -> Value {
        serde_json::from_str(&self.lines.recv_timeout(PATIENCE).expect("a line")).unwrap()
    }

    /// The whole results that it had printed and that were not yet taken. It must have ended.
    pub fn last_lines(&self) -> Vec<Value> {
        self.lines.iter().map_while(|line| serde_json::from_str(&line).ok()).collect()
    }

    /// Its next result, if that has come.
    pub fn try_line(&self) -> Option<Value> {
        self.lines.try_recv().ok().map(|line| serde_json::from_str(&line).unwrap())
    }

    /// Its standard input. Dropping that closes it.
    pub fn stdin(&mut self) -> ChildStdin {
        self.child.stdin.take().unwrap()
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends it a signal and waits for its end.
    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        signal(self.pid(), with);
        self.wait()
    }

    /// Waits for its end.
    pub fn wait(&mut self) -> ExitStatus {
        eventually("the process ends", || self.child.try_wait().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            signal(self.pid(), Signal::CONT);
            self.stop(Signal::TERM);
        }
    }
}

impl Node {
    /// Serves `dir`, making a store if there is none.
    pub fn start(dir: impl AsRef<Path>, flags: &[&str]) -> Self {
        let serve = shardroot(["serve", "--create", "--listen", "127.0.0.1:0"]);
        Self::from(serve.dir(dir).args(flags))
    }

    /// Runs a command against this node.
    pub fn call(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Call {
        shardroot(args).args(["--addr", &self.addr])
    }
}

impl From<Call> for Node {
    /// Starts a `serve` command, and waits until it can serve.
    fn from(serve: Call) -> Self {
        let process = serve.spawn();
        let ready = process.line();
        Self { process, addr: ready["addr"].as_str().unwrap().to_owned(), ready }
    }
}

impl Cluster {
    /// Starts the nodes, and waits until all can serve.
    pub fn start(dir: impl AsRef<Path>, partitions: u32, replicas: u32, flags: &[&str]) -> Self {
        let size = [format!("--partitions={partitions}"), format!("--replicas={replicas}")];
        let process = shardroot(["cluster", "up"]).dir(dir).args(size).args(flags).spawn();
        let line = process.line();
        let [nodes, catalogue] =
            ["nodes", "catalogue"].map(|it| line[it].as_array().cloned().unwrap_or_default());
        let addrs: Vec<_> = nodes.iter().map(|node| node["addr"].as_str().unwrap()).collect();
        Self { process, addr: addrs.join(","), nodes, catalogue }
    }

    /// Runs a command against this cluster.
    pub fn call(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Call {
        shardroot(args).args(["--addr", &self.addr])
    }

    /// Signals the process that `cluster up` started for node `index`.
    pub fn signal(&self, index: usize, with: Signal) {
        signal(self.nodes[index]["pid"].as_u64().unwrap() as u32, with);
    }

    /// Runs node `index`'s `argv` again. It may not be able to serve yet.
    pub fn restart(&self, index: usize) -> Running {
        restart(&self.nodes[index])
    }
}

/// Runs the `argv` of a node that `cluster up` started.
pub fn restart(node: &Value) -> Running {
    let argv = node["argv"].as_array().unwrap();
    shardroot(argv[1..].iter().map(|arg| arg.as_str().unwrap())).spawn()
}

/// Kills such a node, and waits until it has let go of its port.
pub fn kill(node: &Value) {
    let pid = node["pid"].as_u64().unwrap() as u32;
    signal(pid, Signal::KILL);
    eventually("it ends", || (!Path::new(&format!("/proc/{pid}")).exists()).then_some(()));
}
