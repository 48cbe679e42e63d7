//! Many sockets on one thread, whose frames have fixed sizes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use parking_lot::Mutex;

struct Entry<T> {
    socket: Arc<TcpStream>,
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
    state: T,
}

/// The sockets, by their places, which are in the order that they came.
pub struct Watched<T> {
    poll: Poll,
    events: Events,
    entries: Vec<Entry<T>>,
    admitted: Receiver<Entry<T>>,
    buffer: Vec<u8>,
}

/// Adds sockets from other threads.
pub struct Door<T> {
    registry: Registry,
    admitted: Sender<Entry<T>>,
    count: Mutex<usize>,
}

pub fn watch<T>() -> io::Result<(Watched<T>, Door<T>)> {
    let (poll, (sender, admitted)) = (Poll::new()?, channel());
    let door = Door { registry: poll.registry().try_clone()?, admitted: sender, count: 0.into() };
    let (events, buffer) = (Events::with_capacity(1024), vec![0; 1 << 16]);
    Ok((Watched { poll, events, entries: Vec::new(), admitted, buffer }, door))
}

impl<T> Door<T> {
    pub fn admit(&self, socket: TcpStream, state: T) -> io::Result<Arc<TcpStream>> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let (socket, mut count) = (Arc::new(socket), self.count.lock());
        let entry = Entry { socket: socket.clone(), partial: Vec::new(), state };
        self.admitted.send(entry).map_err(|_| ErrorKind::BrokenPipe)?;
        *count += 1;
        let source = &mut SourceFd(&socket.as_raw_fd());
        self.registry.register(source, Token(*count - 1), Interest::READABLE)?;
        Ok(socket)
    }
}

impl<T> Watched<T> {
    pub fn socket(&self, place: usize) -> &TcpStream {
        &self.entries[place].socket
    }

    /// Waits for bytes, and hands on each whole frame. `size` gives that of a place's frames.
    pub fn receive(
        &mut self,
        size: impl Fn(usize, &T) -> usize,
        mut each: impl FnMut(usize, &T, &[u8]),
    ) -> io::Result<()> {
        match self.poll.poll(&mut self.events, None) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => self.entries.extend(self.admitted.try_iter()),
        }
        for Token(place) in self.events.iter().map(|event| event.token()) {
            let Entry { socket, partial, state } = &mut self.entries[place];
            let size = size(place, state);
            while let Ok(len @ 1..) = (&**socket).read(&mut self.buffer) {
                partial.extend_from_slice(&self.buffer[..len]);
                partial.chunks_exact(size).for_each(|frame| each(place, state, frame));
                partial.drain(..partial.len() - partial.len() % size);
                // A short read has emptied the socket, so more bytes will make a new event.
                if len < self.buffer.len() {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Sends all of `bytes`. Only an overload fills a socket, and then this spins.
pub fn send(mut socket: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match socket.write(bytes) {
            Ok(len) => bytes = &bytes[len..],
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::yield_now(),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
