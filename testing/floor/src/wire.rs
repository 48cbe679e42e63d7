//! Plain TCP. Commits go one way, and counts of saved bytes come back.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::Context;

/// How long the other end may take to start.
const PATIENCE: Duration = Duration::from_secs(300);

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
