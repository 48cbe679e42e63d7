//! A leader or a follower. Bytes are saved once they are durable here and, if this copy has
//! followers, on one of them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::spawn;
use std::time::Duration;

use parking_lot::Mutex;

use crate::record::{self, Record};
use crate::wire::Kind;
use crate::{desk, wire};

/// As many syncs overlap as in the store.
const SYNCS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The copies to pass every commit to, if this one leads
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    followers: Vec<String>,
    /// A new file's path, on the disk to measure
    #[arg(long)]
    file: PathBuf,
    /// Added to every sync
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    fsync_delay: Duration,
    /// Where clients call. A leader then feeds itself with their commits
    #[arg(long, value_name = "HOST:PORT", requires = "barriers")]
    callers: Option<String>,
    /// Where the leader answers the barriers of its followers' reads
    #[arg(long, value_name = "HOST:PORT", requires = "callers")]
    barriers: Option<String>,
    /// A follower's threads for callers
    #[arg(long, default_value = "2")]
    threads: usize,
    /// The least time between such a thread's turns. A short one costs wakeups, and a long one waits
    #[arg(long, default_value = "500us", value_parser = humantime::parse_duration)]
    gap: Duration,
}

/// Counts of bytes. Each only rises.
#[derive(Default)]
struct Ledger {
    durable: u64,
    on_a_follower: u64,
    told: u64,
}

impl Ledger {
    /// Gives the count that is saved, if that is news.
    fn advance(&mut self, durable: u64, on_a_follower: u64) -> Option<u64> {
        self.durable = self.durable.max(durable);
        self.on_a_follower = self.on_a_follower.max(on_a_follower);
        let saved = self.durable.min(self.on_a_follower);
        (std::mem::replace(&mut self.told, saved) < saved).then_some(saved)
    }
}

struct Caller {
    socket: TcpStream,
    ledger: Mutex<Ledger>,
}

impl Caller {
    fn note(&self, durable: u64, on_a_follower: u64) {
        // The lock keeps the answers in order. A caller that has gone is noticed by its reader.
        let mut ledger = self.ledger.lock();
        if let Some(saved) = ledger.advance(durable, on_a_follower) {
            wire::tell(&self.socket, saved).ok();
        }
    }
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let record = Arc::new(Record::create(&args.file, args.fsync_delay)?);
    // A copy listens only once its followers do, so a caller that gets through finds all ready.
    let followers: Vec<_> =
        args.followers.iter().map(|addr| wire::dial(addr)).collect::<Result<_, _>>()?;
    let listener = TcpListener::bind(&args.listen)?;
    match args.callers.as_deref().zip(args.barriers.as_deref()) {
        Some(addrs) if followers.is_empty() => {
            desk::start(Kind::Read, addrs, args.threads, args.gap)?
        }
        Some((callers, barriers)) => {
            desk::answer_barriers(barriers)?;
            desk::start(Kind::Commit, (callers, &args.listen), 1, args.gap)?;
        }
        None => {}
    }
    let (socket, _) = listener.accept()?;
    socket.set_nodelay(true)?;
    let on_a_follower = if followers.is_empty() { u64::MAX } else { 0 };
    let ledger = Mutex::new(Ledger { on_a_follower, ..Ledger::default() });
    let caller = Arc::new(Caller { socket, ledger });

    for _ in 0..SYNCS {
        let (record, caller) = (record.clone(), caller.clone());
        spawn(move || {
            loop {
                caller.note(record.sync_more().expect("the disk works"), 0);
            }
        });
    }
    for follower in &followers {
        let (follower, caller) = (follower.try_clone()?, caller.clone());
        spawn(move || wire::counts(&follower).for_each(|count| caller.note(0, count)));
    }

    let (mut buffer, mut place) = (vec![0; record::MOST], 0);
    while let Ok(len @ 1..) = (&caller.socket).read(&mut buffer) {
        for mut follower in &followers {
            follower.write_all(&buffer[..len])?;
        }
        place = record.append(&buffer[..len], place)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_saved_once_they_are_here_and_on_one_follower() {
        let mut ledger = Ledger::default();
        assert_eq!(ledger.advance(0, 30), None);
        assert_eq!(ledger.advance(20, 0), Some(20));
        assert_eq!(ledger.advance(10, 10), None);
        assert_eq!(ledger.advance(50, 0), Some(30));
    }
}
