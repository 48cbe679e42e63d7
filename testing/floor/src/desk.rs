//! A thread for callers whose requests come one at a time. Each costs it one receive and one send.
//!
//! What it gathers in one turn goes upstream in one message: commits' bytes to the leader's record,
//! or for reads one byte to the leader, as their barrier. It answers as the count comes back.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crate::sockets::{self, Watched};
use crate::wire::{self, Kind};

const COUNT: usize = size_of::<u64>();

/// Serves those who call `addr`, on so many threads, each of which takes a turn at most once a `gap`.
pub fn start(
    kind: Kind,
    (addr, upstream): (&str, &str),
    threads: usize,
    gap: Duration,
) -> anyhow::Result<()> {
    let start = |_| {
        let (mut watched, door) = sockets::watch()?;
        // It is the first, and so has the place 0.
        let upstream = door.admit(wire::dial(upstream)?, ())?;
        let serve = move || serve(kind, &mut watched, &upstream, gap).expect("the leader is there");
        thread::Builder::new().name("callers".into()).spawn(serve)?;
        Ok(door)
    };
    let doors = (0..threads).map(start).collect::<anyhow::Result<Vec<_>>>()?;
    let listener = TcpListener::bind(addr)?;
    thread::spawn(move || {
        for (socket, door) in listener.incoming().flatten().zip(doors.iter().cycle()) {
            door.admit(socket, ()).ok();
        }
    });
    Ok(())
}

fn serve(
    kind: Kind,
    watched: &mut Watched<()>,
    upstream: &TcpStream,
    gap: Duration,
) -> io::Result<()> {
    let (answer, mut message) = (vec![0; kind.answer_bytes()], Vec::new());
    // Each caller's place, and the count that it waits for.
    let mut waiting = VecDeque::new();
    let (mut sent, mut done) = (0, 0);
    loop {
        let size = |place, (): &()| if place == 0 { COUNT } else { kind.request_bytes() };
        watched.receive(size, |place, (), frame| {
            match (place, kind) {
                (0, _) => return done = u64::from_le_bytes(frame.try_into().expect("a count")),
                (_, Kind::Commit) => message.extend_from_slice(frame),
                (_, Kind::Read) => message.resize(1, 0),
            }
            waiting.push_back((place, sent + message.len() as u64));
        })?;
        let next_turn = Instant::now() + gap;
        sockets::send(upstream, &message)?;
        sent += message.drain(..).len() as u64;
        while let Some((place, _)) = waiting.pop_front_if(|it| it.1 <= done) {
            // A caller that has gone needs no answer.
            sockets::send(watched.socket(place), &answer).ok();
        }
        thread::sleep(next_turn.saturating_duration_since(Instant::now()));
    }
}

/// Answers followers' barriers at `addr`. The one that asks and this leader are a majority.
pub fn answer_barriers(addr: &str) -> io::Result<()> {
    let answer = |mut socket: TcpStream| -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (mut buffer, mut count) = ([0; 256], 0);
        while let len @ 1.. = socket.read(&mut buffer)? {
            count += len as u64;
            wire::tell(&socket, count)?;
        }
        Ok(())
    };
    let listener = TcpListener::bind(addr)?;
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || answer(it))));
    });
    Ok(())
}
