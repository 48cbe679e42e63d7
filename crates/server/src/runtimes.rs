//! The threads that serve the network.
//!
//! A node's own runtime drives replication, and serves its peers. Each caller's connection belongs
//! to one of a few other threads, which does all its work from the socket on. So callers cannot hold
//! up replication, and a node can take more of their requests than one core can decode. These
//! threads share no runtime: tokio wakes an idle worker for each task that a busy one makes ready,
//! which adds a third to their CPU. See journal/reads/callers-threads.md. Background work has
//! threads of its own too, in [`chores`].

pub(crate) mod chores;
mod pace;
mod wakes;

use std::cell::Cell;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use shardroot_store::env::{Urgency, cores};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) use pace::{Arrivals, has_crowd};
use wakes::Bell;
pub(crate) use wakes::{Sleeper, seldom};

/// The most threads for callers. Each has three descriptors, so a low limit on those allows fewer.
const MOST_DESKS: usize = 8;
const CONNECTIONS_PER_DESK: usize = 64;
/// Desks for half of the cores take connections until each has this many. A few callers gather their
/// own requests, so more threads would only wake more often, and take cores from commits.
const FEW_CONNECTIONS: usize = 32;
const DESK: &str = "callers";

/// One more than any [`desk_number`].
pub(crate) const DESK_NUMBERS: usize = MOST_DESKS + 1;

thread_local!(static NUMBER: Cell<usize> = const { Cell::new(0) });

/// A runtime sized for a node, whose store and whose callers have threads of their own.
pub fn runtime() -> io::Result<Runtime> {
    build("network", (cores() / 8).clamp(1, 4))
}

/// A runtime for a process that only calls nodes. It takes half of the cores.
pub fn callers_runtime() -> io::Result<Runtime> {
    build("network", (cores() / 2).clamp(1, 16))
}

fn build(name: &'static str, workers: usize) -> io::Result<Runtime> {
    // The workers start first. The threads for blocking calls are not placed with them.
    let started = AtomicUsize::new(0);
    let suffix = move || if started.fetch_add(1, Relaxed) < workers { "" } else { "-wait" };
    thread_local!(static PROMPT: () = Urgency::Prompt.apply());
    Builder::new_multi_thread()
        .worker_threads(workers)
        .thread_name_fn(move || format!("{name}{}", suffix()))
        // Only workers park. The threads for blocking calls must not inherit from them.
        .on_thread_start(|| Urgency::Usual.apply())
        .on_thread_unpark(|| PROMPT.with(|()| ()))
        .enable_all()
        .build()
}

/// Its tasks run in the order that they were woken. A runtime with workers runs the last one first,
/// and so writes each single call's answer to the socket by itself.
fn start_desk(number: usize) -> io::Result<Desk> {
    let runtime = Builder::new_current_thread()
        .thread_name("callers-wait")
        .on_thread_start(|| Urgency::Usual.apply())
        .on_thread_park(pace::end_turn)
        .on_thread_unpark(pace::begin_turn)
        .enable_all()
        .build()?;
    let (handle, bell) = (runtime.handle().clone(), Arc::<Bell>::default());
    let own = bell.clone();
    thread::Builder::new().name(DESK.into()).spawn(move || {
        Urgency::Prompt.apply();
        NUMBER.set(number);
        runtime.block_on(own.answer());
    })?;
    Ok(Desk { runtime: handle, connections: 0.into(), bell })
}

static DESKS: OnceLock<Vec<Desk>> = OnceLock::new();

/// A thread for callers' connections.
struct Desk {
    runtime: Handle,
    connections: AtomicUsize,
    bell: Arc<Bell>,
}

/// One for each core, if there are several. A node asks as it starts, since the system may refuse threads later.
/// Without any, its own runtime serves callers too.
pub(crate) struct Desks(&'static [Desk]);

/// A connection's place at a desk.
pub(crate) struct Place(&'static Desk);

impl Desks {
    pub fn start() -> Self {
        Self(DESKS.get_or_init(|| {
            let most =
                (shardroot_store::connection_limit() / CONNECTIONS_PER_DESK).clamp(1, MOST_DESKS);
            let count = if cores() > 1 { most.min(cores()) } else { 0 };
            (1..=count).map_while(|number| start_desk(number).ok()).collect()
        }))
    }

    pub fn take_place(&self) -> Option<Place> {
        let connections = Vec::from_iter(self.0.iter().map(|it| it.connections.load(Relaxed)));
        let desk = &self.0[choose(&connections, cores() / 2)?];
        desk.connections.fetch_add(1, Relaxed);
        Some(Place(desk))
    }
}

impl Place {
    pub fn runtime(&self) -> &Handle {
        &self.0.runtime
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

/// The desk with the fewest `connections`, among the `first` unless those have more than a few.
fn choose(connections: &[usize], first: usize) -> Option<usize> {
    let emptiest = |among| (0..connections.len()).take(among).min_by_key(|&at| connections[at]);
    emptiest(first).filter(|&at| connections[at] < FEW_CONNECTIONS).or(emptiest(usize::MAX))
}

/// This thread's among the desks, from 1, or 0 if it is none. It finds a thread's own part of what
/// all would otherwise write to.
pub(crate) fn desk_number() -> usize {
    NUMBER.get()
}

/// Whether this thread is a desk, and so does nothing for replication.
pub(crate) fn is_desk() -> bool {
    desk_number() > 0
}

/// Has `runtime` watch `socket`. Otherwise each of its events would first wake the thread that did
/// before. That still works, so a lack of descriptors is no failure.
pub(crate) fn rehome(socket: &mut TcpStream, runtime: &Handle) {
    let (_entered, twin) = (runtime.enter(), socket.as_fd().try_clone_to_owned());
    if let Ok(twin) = twin.and_then(|twin| TcpStream::from_std(twin.into())) {
        *socket = twin;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn a_few_callers_get_half_of_the_desks_and_a_crowd_gets_all() {
        let seated = |callers| {
            let mut connections = [0; 4];
            for _ in 0..callers {
                connections[choose(&connections, 2).unwrap()] += 1;
            }
            connections
        };
        assert_eq!([seated(9), seated(1000)], [[5, 4, 0, 0], [250; 4]]);
        assert_eq!(choose(&[], 0), None);
    }

    #[test]
    fn a_socket_that_has_moved_needs_nothing_of_its_first_runtime() {
        let [first, second] = ["first", "second"].map(|name| build(name, 1).unwrap());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket =
            first.block_on(TcpStream::connect(listener.local_addr().unwrap())).unwrap();
        let (mut other, _) = listener.accept().unwrap();
        io::Write::write_all(&mut other, b"ab").unwrap();
        assert_eq!(first.block_on(socket.read_u8()).unwrap(), b'a');
        rehome(&mut socket, second.handle());
        drop(first);
        assert_eq!(second.block_on(socket.read_u8()).unwrap(), b'b');
        second.block_on(socket.shutdown()).unwrap();
    }
}
