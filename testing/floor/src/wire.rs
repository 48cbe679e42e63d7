//! Plain TCP. Commits go one way, and counts of saved bytes come back.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::Context;

/// How long the other end may take to start.
const PATIENCE: Duration = Duration::from_secs(300);

/// The bytes of a standard commit in the store's batch.
pub const COMMIT: usize = 494;

/// What a caller asks of a copy: commits of the leader, and reads of a follower.
#[derive(Clone, Copy)]
pub enum Kind {
    Commit,
    Read,
}

impl Kind {
    pub fn request_bytes(self) -> usize {
        match self {
            Self::Commit => COMMIT,
            Self::Read => 64,
        }
    }

    /// A read's is about the mean of nine gets and a scan.
    pub fn answer_bytes(self) -> usize {
        match self {
            Self::Commit => 64,
            Self::Read => 700,
        }
    }
}

pub fn dial(addr: &str) -> anyhow::Result<TcpStream> {
    let start = Instant::now();
    loop {
        match TcpStream::connect(addr) {
            Ok(socket) => {
                socket.set_nodelay(true)?;
                return Ok(socket);
            }
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(50)),
            Err(error) => return Err(error).with_context(|| format!("dialling {addr}")),
        }
    }
}

pub fn tell(mut socket: &TcpStream, saved: u64) -> io::Result<()> {
    socket.write_all(&saved.to_le_bytes())
}

/// The counts that the other end tells, until it goes.
pub fn counts(socket: &TcpStream) -> impl Iterator<Item = u64> {
    let mut reader = io::BufReader::new(socket);
    std::iter::from_fn(move || {
        let mut count = [0; 8];
        reader.read_exact(&mut count).ok().map(|()| u64::from_le_bytes(count))
    })
}
