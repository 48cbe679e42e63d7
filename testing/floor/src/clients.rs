//! The callers of `shardroot bench`, with its threads and its histograms, but with no work of their
//! own. A request is one send from the thread that makes it, and one receive on another.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use shardroot_load::{
    Arrivals, Control, LoadArgs, Next, Reply, Request, Response, Second, Session, Target, Traffic,
};
use shardroot_types::{Ahead, Commit, Read, Receipt, Root};

use crate::sockets::{self, Door};
use crate::wire::{self, COMMIT, Kind};

#[derive(clap::Args)]
pub struct Args {
    /// Where the copies take callers, the leader first
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    addr: Vec<String>,
    /// Commits due each second
    #[arg(long, default_value = "25000", value_parser = LoadArgs::positive)]
    rate: f64,
    /// Reads for each commit, which the followers share
    #[arg(long, default_value = "5")]
    reads: u32,
    /// Each has a connection to each copy
    #[arg(long, default_value = "100")]
    clients: usize,
    #[arg(long, default_value = "10s", value_parser = LoadArgs::duration)]
    duration: Duration,
    /// Seconds since 1970
    #[arg(long, value_parser = LoadArgs::duration)]
    start_at: Option<Duration>,
    /// Print those of so many parts of each second
    #[arg(long, value_name = "N")]
    histograms: Option<NonZeroU32>,
}

/// The requests of one connection that have no answer yet. Answers come in their order.
type Unanswered = Arc<Mutex<VecDeque<Reply>>>;

struct Copies<'a> {
    addrs: &'a [String],
    /// To the thread that receives.
    door: Door<(Kind, Unanswered)>,
}

/// Its connections, the leader's first.
struct Client(Vec<(Arc<TcpStream>, Unanswered)>);

struct Due<'a>(Arrivals, &'a Args);

pub fn run(args: &Args) -> anyhow::Result<()> {
    anyhow::ensure!(args.reads == 0 || args.addr.len() > 1, "reads need a follower");
    let (mut watched, door) = sockets::watch::<(Kind, Unanswered)>()?;
    std::thread::Builder::new().name("network".into()).spawn(move || {
        let receipt =
            Receipt { seq: 0, root: Root::default(), root_seq: 0, ahead: Ahead::default() };
        let answer = |_, (kind, unanswered): &(Kind, Unanswered), _: &[u8]| {
            let reply = unanswered.lock().pop_front().expect("each answer has its request");
            match kind {
                Kind::Commit => reply.commit(Ok(receipt)),
                Kind::Read => reply.reads(Ok::<_, String>(Vec::new())),
            }
        };
        while watched.receive(|_, (kind, _)| kind.answer_bytes(), answer).is_ok() {}
    })?;

    let print = |line: serde_json::Result<String>| println!("{}", line.expect("it is plain data"));
    let control = Control {
        start_at: args.start_at.map(|seconds| UNIX_EPOCH + seconds),
        each_second: Some(&mut |second: &Second| print(serde_json::to_string(second))),
        slices: args.histograms,
        ..Control::default()
    };
    let due = Due(Arrivals::steady(fastrand::u64(..), args.rate * f64::from(1 + args.reads)), args);
    let copies = Copies { addrs: &args.addr, door };
    print(serde_json::to_string(&shardroot_load::run(&copies, vec![due], args.clients, control)));
    Ok(())
}

impl Traffic for Due<'_> {
    type Ticket = ();

    fn next(&mut self, now: Duration, _: usize) -> Next<()> {
        let (due, Args { duration, reads, .. }) = (self.0.due(), self.1);
        if now >= *duration && due >= *duration {
            return Next::Done { unsent: 0 };
        } else if due > now {
            return Next::Wait(due.min(*duration));
        }
        self.0.advance();
        match fastrand::u32(..=reads) {
            0 => Next::Send(due, Request::Commit(Commit::new()), ()),
            _ => Next::Send(due, Request::Reads(Vec::new()), ()),
        }
    }

    fn judge(&mut self, (): (), _: &Response, _: bool) -> Option<String> {
        None
    }
}

impl Target for Copies<'_> {
    fn session(&self) -> Box<dyn Session> {
        let connect = |(place, addr): (usize, &String)| {
            let kind = if place == 0 { Kind::Commit } else { Kind::Read };
            let unanswered = Unanswered::default();
            Ok((self.door.admit(wire::dial(addr)?, (kind, unanswered.clone()))?, unanswered))
        };
        let connections: anyhow::Result<_> = self.addrs.iter().enumerate().map(connect).collect();
        Box::new(Client(connections.expect("the copies listen")))
    }

    fn numbers_commits(&self) -> bool {
        false
    }
}

impl Client {
    fn send(&self, place: usize, kind: Kind, reply: Reply) {
        let (socket, unanswered) = &self.0[place];
        unanswered.lock().push_back(reply);
        sockets::send(socket, &[0; COMMIT][..kind.request_bytes()]).expect("the copy is there");
    }
}

impl Session for Client {
    fn commit(&mut self, _: Commit, reply: Reply) {
        self.send(0, Kind::Commit, reply);
    }

    fn read(&mut self, _: Vec<Read>, reply: Reply) {
        self.send(fastrand::usize(1..self.0.len()), Kind::Read, reply);
    }
}
