//! TCP as programs see it: ordered bytes that may be late, and connections that end or fall silent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use libc::{
    ECONNREFUSED, ECONNRESET, EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, ETIMEDOUT,
};

use crate::machine::Time;
use crate::stage::Machine;
use crate::world::{Alarm, Wait, World};

/// The most bytes of one direction that are under way, or have not been read.
const WINDOW: usize = 1 << 20;
/// How often a packet that cannot pass is sent again, in nanoseconds.
const RESEND: Time = 200_000_000;
/// When Linux gives up on a silent peer, unless it is told otherwise.
const SILENCE: Duration = Duration::from_mins(15);

/// Names an [`Object`]. None is used twice.
pub type Id = u64;

#[derive(Default)]
pub struct Net {
    pub objects: BTreeMap<Id, Object>,
    last: Id,
    pub listeners: BTreeMap<SocketAddrV4, Id>,
    pub cuts: BTreeSet<[Machine; 2]>,
    pub delays: BTreeMap<Machine, Duration>,
}

/// What a descriptor of the world's stands for.
pub struct Object {
    pub kind: Kind,
    /// How many descriptors it has. A socket with none stays until its last packets have arrived.
    pub users: u32,
    /// Each `epoll` that has it, with the number to report it by.
    pub watchers: Vec<(Id, u64)>,
}

pub enum Kind {
    Socket(Box<Socket>),
    /// An `eventfd` that is only ever written.
    Bell {
        has_rung: bool,
    },
    /// It reports only changes, as all of Tokio's do.
    Epoll {
        changed: BTreeSet<(Id, u64)>,
        poller: Option<u32>,
    },
}

pub struct Socket {
    pub own: SocketAddrV4,
    pub far: SocketAddrV4,
    /// The other end, once it is connected.
    pub peer: Option<Id>,
    /// Connections that wait to be accepted.
    pub backlog: VecDeque<Id>,
    pub unread: VecDeque<u8>,
    pub has_ended: bool,
    pub is_shut: bool,
    pub error: Option<i32>,
    pub silence: Duration,
    /// With the time at which each was sent.
    sent: VecDeque<(Time, Packet)>,
    bytes_sent: usize,
}

pub enum Packet {
    Hello,
    Bytes(Vec<u8>),
    End,
}

impl Socket {
    pub fn between(own: SocketAddrV4, far: SocketAddrV4, peer: Option<Id>) -> Kind {
        let (backlog, unread, has_ended, is_shut, error, sent, bytes_sent) = Default::default();
        let silence = SILENCE;
        Kind::Socket(Box::new(Self {
            own,
            far,
            peer,
            backlog,
            unread,
            has_ended,
            is_shut,
            error,
            silence,
            sent,
            bytes_sent,
        }))
    }

    fn way(&self) -> [Machine; 2] {
        [self.own, self.far].map(|it| Machine(it.ip().octets()[3]))
    }
}

impl Net {
    pub fn add(&mut self, kind: Kind) -> Id {
        self.last += 1;
        self.objects.insert(self.last, Object { kind, users: 1, watchers: Vec::new() });
        self.last
    }

    pub fn socket(&mut self, id: Id) -> Option<&mut Socket> {
        match &mut self.objects.get_mut(&id)?.kind {
            Kind::Socket(socket) => Some(socket),
            _ => None,
        }
    }

    /// How many more bytes a socket may send.
    pub fn room(&mut self, id: Id) -> usize {
        let Some(&mut Socket { peer: Some(peer), bytes_sent, .. }) = self.socket(id) else {
            return 0;
        };
        WINDOW.saturating_sub(bytes_sent + self.socket(peer).map_or(0, |it| it.unread.len()))
    }

    /// What `epoll` says of an object now.
    pub fn events(&mut self, id: Id) -> i32 {
        let (has_room, when) = (self.room(id) > 0, |is_so, events| if is_so { events } else { 0 });
        match self.objects.get(&id).filter(|it| it.users > 0).map(|it| &it.kind) {
            Some(Kind::Socket(it)) => {
                when(!it.unread.is_empty() || !it.backlog.is_empty(), EPOLLIN)
                    | when(has_room, EPOLLOUT)
                    | when(it.has_ended, EPOLLIN | EPOLLRDHUP)
                    | when(it.error.is_some(), EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP)
            }
            Some(Kind::Bell { has_rung }) => when(*has_rung, EPOLLIN),
            _ => 0,
        }
    }

    /// Takes the thread that waits in an `epoll`.
    pub fn take_poller(&mut self, id: Id) -> Option<u32> {
        match &mut self.objects.get_mut(&id)?.kind {
            Kind::Epoll { poller, .. } => poller.take(),
            _ => None,
        }
    }

    pub fn forget_poller(&mut self, id: Id) {
        self.take_poller(id);
    }
}

impl World {
    /// Tells each `epoll` that has an object of a change to it.
    pub fn announce(&mut self, id: Id) {
        let watchers = self.net.objects.get(&id).map(|it| it.watchers.clone());
        for (epoll, token) in watchers.unwrap_or_default() {
            if let Some(Object { kind: Kind::Epoll { changed, .. }, .. }) =
                self.net.objects.get_mut(&epoll)
            {
                changed.insert((id, token));
                self.wake_poller(epoll);
            }
        }
    }

    pub fn wake_poller(&mut self, epoll: Id) {
        if let Some(poller) = self.net.take_poller(epoll) {
            self.wake(poller, Wait::Events(epoll));
        }
    }

    pub fn send(&mut self, id: Id, packet: Packet) {
        let socket = self.net.socket(id).expect("a socket");
        if let Packet::Bytes(bytes) = &packet {
            socket.bytes_sent += bytes.len();
        }
        socket.sent.push_back((self.now, packet));
        if socket.sent.len() == 1 {
            let way = socket.way();
            let due = self.now + self.latency(way);
            self.set_alarm(due, Alarm::Packet(id));
        }
    }

    fn latency(&mut self, way: [Machine; 2]) -> Time {
        let extra: Duration = way.iter().filter_map(|it| self.net.delays.get(it)).sum();
        self.random.u64(50_000..500_000 + extra.as_nanos() as u64)
    }

    /// Hands on all that a socket has sent, if it can pass. Nothing does unless its answer can too.
    pub fn deliver(&mut self, id: Id) {
        let now = self.now;
        let Some(socket) = self.net.socket(id) else { return };
        let Some(&(since, _)) = socket.sent.front() else { return };
        let ([from, to], is_overdue) =
            (socket.way(), now - since > socket.silence.as_nanos() as u64);
        if [[from, to], [to, from]].iter().any(|way| self.net.cuts.contains(way)) {
            match is_overdue {
                true => self.fail(id, ETIMEDOUT),
                false => _ = self.set_alarm(now + RESEND, Alarm::Packet(id)),
            }
        } else {
            while let Some((_, packet)) = self.net.socket(id).and_then(|it| it.sent.pop_front()) {
                self.arrive(id, packet);
            }
        }
        self.sweep(id);
    }

    fn arrive(&mut self, id: Id, packet: Packet) {
        let socket = self.net.socket(id).expect("it sent that");
        let (own, far, peer) = (socket.own, socket.far, socket.peer);
        let Some(peer) = peer else {
            let Some(&listener) = self.net.listeners.get(&far) else {
                return self.fail(id, ECONNREFUSED);
            };
            let accepted = self.net.add(Socket::between(far, own, Some(id)));
            self.net.socket(id).expect("it sent that").peer = Some(accepted);
            self.net.socket(listener).expect("it listens").backlog.push_back(accepted);
            self.announce(listener);
            return self.announce(id);
        };
        let is_open = self.net.objects.get(&peer).is_some_and(|it| it.users > 0);
        match (self.net.socket(peer).filter(|it| is_open && it.error.is_none()), packet) {
            (Some(receiver), Packet::Bytes(bytes)) => {
                receiver.unread.extend(&bytes);
                self.net.socket(id).expect("it sent that").bytes_sent -= bytes.len();
            }
            (Some(receiver), _) => receiver.has_ended = true,
            (None, Packet::Bytes(_)) => return self.fail(id, ECONNRESET),
            (None, _) => return,
        }
        self.announce(peer);
    }

    fn fail(&mut self, id: Id, error: i32) {
        let socket = self.net.socket(id).expect("a socket");
        socket.error = Some(error);
        socket.sent.clear();
        self.announce(id);
    }

    /// Says that a socket will send no more.
    pub fn shut(&mut self, id: Id) {
        let socket = self.net.socket(id).expect("a socket");
        let is_in_use =
            socket.error.is_none() && (socket.peer.is_some() || !socket.sent.is_empty());
        if is_in_use && !std::mem::replace(&mut socket.is_shut, true) {
            self.send(id, Packet::End);
        }
    }

    /// Closes one descriptor of an object.
    pub fn release(&mut self, id: Id) {
        let object = self.net.objects.get_mut(&id).expect("it has a descriptor");
        object.users -= 1;
        if let (0, Kind::Socket(socket)) = (object.users, &mut object.kind) {
            let backlog = std::mem::take(&mut socket.backlog);
            self.net.listeners.retain(|_, it| *it != id);
            backlog.into_iter().for_each(|it| self.release(it));
            self.shut(id);
        }
        self.sweep(id);
    }

    fn sweep(&mut self, id: Id) {
        let is_idle = self.net.socket(id).is_none_or(|it| it.sent.is_empty());
        if is_idle && self.net.objects.get(&id).is_some_and(|it| it.users == 0) {
            self.net.objects.remove(&id);
        }
    }
}
