//! What the director of a world can ask for. These calls work only in a guest.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The number of the system call that carries a [`Request`]. Linux has none so high.
pub(crate) const CALL: i64 = 1000;

/// A machine. The director starts on number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Machine(pub u8);

/// A program to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    /// Where it runs.
    pub machine: Machine,
    /// Its path and its arguments.
    pub argv: Vec<String>,
    /// Its environment, beside `TMPDIR`.
    pub env: Vec<(String, String)>,
    /// The files that its output and its errors are added to. With none, they go to the world's own.
    pub output: Option<[PathBuf; 2]>,
}

/// A program that was started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process(pub(crate) u32);

/// How a process stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It runs.
    Running,
    /// None of its threads runs, though its machine still takes packets for it.
    Paused,
    /// It has ended with this status, or with 128 and a signal's number.
    Ended(u8),
}

/// What a process can be made to [pause before](Process::pause_before).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// It opens a connection.
    Connect,
    /// It syncs a file or a directory.
    Sync,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Start(Program),
    Kill(Process),
    Terminate(Process),
    Pause(Process, bool),
    PauseBefore(Process, Step, u32),
    Wait(Process, Duration),
    Cut(Vec<[Machine; 2]>),
    Delay(Machine, Duration),
    Clock { machine: Machine, step_micros: i64, drift_ppm: i64 },
    Enter(Machine),
}

#[expect(unsafe_code, reason = "no library knows this call")]
fn ask(request: &Request) -> i64 {
    let bytes = serde_json::to_vec(request).expect("it is plain data");
    // SAFETY: the world only reads those bytes, and Linux refuses the number.
    let answer = unsafe { libc::syscall(CALL, bytes.as_ptr(), bytes.len()) };
    assert!(answer >= 0, "this process is in no simulated world");
    answer
}

impl Machine {
    /// Its address.
    pub fn ip(self) -> Ipv4Addr {
        Ipv4Addr::new(10, 0, 0, self.0)
    }

    /// Steps its time of day, and from now on has all its clocks gain so many millionths.
    pub fn set_clock(self, step_micros: i64, drift_ppm: i64) {
        ask(&Request::Clock { machine: self, step_micros, drift_ppm });
    }

    /// Holds each packet to or from it for up to `most`, beyond the usual.
    pub fn delay(self, most: Duration) {
        ask(&Request::Delay(self, most));
    }

    /// Has the calling thread, and those that it starts, connect from this machine.
    pub fn enter(self) {
        ask(&Request::Enter(self));
    }
}

/// From now on no packet passes from the first to the second of these `pairs`, and all others do.
pub fn cut(pairs: Vec<[Machine; 2]>) {
    ask(&Request::Cut(pairs));
}

impl Program {
    /// Starts it.
    pub fn start(self) -> Process {
        Process(ask(&Request::Start(self)) as u32)
    }
}

impl Process {
    /// Ends it at once, if it has not ended.
    pub fn kill(self) {
        ask(&Request::Kill(self));
    }

    /// Sends it `SIGTERM`.
    pub fn terminate(self) {
        ask(&Request::Terminate(self));
    }

    /// Pauses it, or lets it go on.
    pub fn pause(self, is_paused: bool) {
        ask(&Request::Pause(self, is_paused));
    }

    /// Lets it take `count` more such steps, and pauses it before the next.
    pub fn pause_before(self, step: Step, count: u32) {
        ask(&Request::PauseBefore(self, step, count));
    }

    /// Waits until it no longer runs, or `limit` has passed.
    pub fn wait(self, limit: Duration) -> State {
        match ask(&Request::Wait(self, limit)) {
            0 => State::Running,
            1 => State::Paused,
            status => State::Ended((status - 2) as u8),
        }
    }
}

impl State {
    pub(crate) fn code(self) -> i64 {
        match self {
            Self::Running => 0,
            Self::Paused => 1,
            Self::Ended(status) => 2 + i64::from(status),
        }
    }
}
