//! The calls on the world's own descriptors. None blocks, but for `epoll_wait`.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use libc::*;

use crate::filter::FIRST_DESCRIPTOR;
use crate::linux::{Answer, Call, span};
use crate::net::{Id, Kind, Object, Packet, Socket};
use crate::stage::Step;
use crate::world::{Wait, World};

/// A call's value, or its error's number.
type Result<T = i64> = std::result::Result<T, i32>;

impl World {
    #[expect(non_upper_case_globals, reason = "they are Linux's names")]
    pub fn socket_call(&mut self, thread: u32, pid: u32, call: &Call) -> Result {
        let [first, second, third, fourth, fifth, _] = call.args;
        let here = SocketAddrV4::new(self.threads[&thread].machine.ip(), self.random.u16(32768..));
        let created = match call.number {
            SYS_socket if first as i32 != AF_INET => return Err(EAFNOSUPPORT),
            SYS_socket => Some(Socket::between(here, here, None)),
            SYS_eventfd2 => Some(Kind::Bell { has_rung: false }),
            SYS_epoll_create1 => Some(Kind::Epoll { changed: BTreeSet::new(), poller: None }),
            SYS_socketpair => {
                let one = self.net.add(Socket::between(here, here, None));
                let other = self.net.add(Socket::between(here, here, Some(one)));
                self.socket(one)?.peer = Some(other);
                let pair = [one, other].map(|it| (self.open(pid, it) as u32).to_le_bytes());
                self.guest(pid).write(fourth, pair.as_flattened());
                return Ok(0);
            }
            _ => None,
        };
        if let Some(kind) = created {
            let id = self.net.add(kind);
            return Ok(self.open(pid, id));
        }
        let id = self.object_at(pid, first)?;
        match (call.number, second as i32) {
            (SYS_read | SYS_recvfrom, _) => return self.receive(pid, id, second, third as usize),
            (SYS_write | SYS_sendto, _) => {
                return self.write(pid, id, &[span(second, third as usize)]);
            }
            (SYS_writev, _) => {
                let list = self.guest(pid).bytes(second, 16 * third as usize);
                let spans = list.as_chunks().0.iter().map(|it| u128::from_le_bytes(*it));
                let spans = Vec::from_iter(spans.map(|it| span(it as u64, (it >> 64) as usize)));
                return self.write(pid, id, &spans);
            }
            (SYS_close, _) => {
                self.process(pid).descriptors.remove(&(first as u32));
                self.release(id);
            }
            (SYS_fcntl, F_DUPFD_CLOEXEC) => {
                self.object(id).users += 1;
                return Ok(self.open(pid, id));
            }
            (SYS_fcntl, F_GETFD | F_SETFD | F_GETFL | F_SETFL) => {}
            (SYS_ioctl, request) if request == FIONBIO as i32 => {}
            (SYS_epoll_ctl, op) => self.watch(pid, id, op, third, fourth)?,
            (SYS_bind, _) => {
                let port = Some(self.address_at(pid, second).port()).filter(|it| *it > 0);
                self.socket(id)?.own = SocketAddrV4::new(*here.ip(), port.unwrap_or(here.port()));
            }
            (SYS_listen, _) => {
                let own = self.socket(id)?.own;
                if *self.net.listeners.entry(own).or_insert(id) != id {
                    return Err(EADDRINUSE);
                }
            }
            (SYS_connect, _) => {
                self.count(pid, Step::Connect);
                self.socket(id)?.far = self.address_at(pid, second);
                self.send(id, Packet::Hello);
                return Err(EINPROGRESS);
            }
            (SYS_accept4, _) => {
                let accepted = self.socket(id)?.backlog.pop_front().ok_or(EAGAIN)?;
                self.give_address(pid, accepted, |it| it.far, [second, third])?;
                return Ok(self.open(pid, accepted));
            }
            (SYS_getsockname, _) => self.give_address(pid, id, |it| it.own, [second, third])?,
            (SYS_getpeername, _) => self.give_address(pid, id, |it| it.far, [second, third])?,
            (SYS_shutdown, _) => self.shut(id),
            (SYS_getsockopt, level) => {
                let is_error = (level, third as i32) == (SOL_SOCKET, SO_ERROR);
                let value = self.socket(id)?.error.filter(|_| is_error).unwrap_or(0);
                self.guest(pid).write(fourth, &value.to_le_bytes());
                self.guest(pid).write(fifth, &4u32.to_le_bytes());
            }
            (SYS_setsockopt, SOL_TCP) if third as i32 == TCP_USER_TIMEOUT => {
                self.socket(id)?.silence =
                    Duration::from_millis(self.guest(pid).word(fourth).into());
            }
            (SYS_setsockopt, _) => {}
            _ => panic!("the world has no {call:?}"),
        }
        Ok(0)
    }

    pub fn poll(&mut self, thread: u32, pid: u32, call: &Call) -> Option<Answer> {
        let (epoll, limit) =
            (self.object_at(pid, call.args[0]).expect("an epoll"), call.args[3] as i32);
        match self.report_events(pid, epoll, call) {
            Answer::Value(0) if limit != 0 => {
                let Kind::Epoll { poller, .. } = &mut self.object(epoll).kind else {
                    unreachable!()
                };
                assert!(poller.replace(thread).is_none(), "two threads wait in one epoll");
                let limit = u64::try_from(limit).ok().map(Duration::from_millis);
                self.block(thread, Wait::Events(epoll), limit)
            }
            answer => Some(answer),
        }
    }

    /// Answers a `call` of `epoll_wait` with what has changed.
    pub fn report_events(&mut self, pid: u32, epoll: Id, call: &Call) -> Answer {
        let (mut report, mut count) = (Vec::new(), 0);
        while count < call.args[2] as i32
            && let Kind::Epoll { changed, .. } = &mut self.object(epoll).kind
            && let Some((id, token)) = changed.pop_first()
        {
            let events = self.net.events(id);
            if events != 0 {
                report.extend(events.to_le_bytes().into_iter().chain(token.to_le_bytes()));
                count += 1;
            }
        }
        if count > 0 {
            self.guest(pid).write(call.args[1], &report);
        }
        Answer::Value(count.into())
    }

    fn watch(&mut self, pid: u32, epoll: Id, op: i32, descriptor: u64, event: u64) -> Result<()> {
        let id = self.object_at(pid, descriptor)?;
        self.object(id).watchers.retain(|it| it.0 != epoll);
        if let Kind::Epoll { changed, .. } = &mut self.object(epoll).kind {
            changed.retain(|it| it.0 != id);
        }
        if op != EPOLL_CTL_DEL {
            let event: [u8; 12] = self.guest(pid).array(event);
            let token = u64::from_le_bytes(*event.last_chunk().expect("12 bytes"));
            self.object(id).watchers.push((epoll, token));
            if self.net.events(id) != 0 {
                self.announce(id);
            }
        }
        Ok(())
    }

    fn receive(&mut self, pid: u32, id: Id, to: u64, most: usize) -> Result {
        let peer = self.socket(id)?.peer.ok_or(ENOTCONN)?;
        let was_full = self.net.room(peer) == 0;
        let socket = self.socket(id)?;
        if socket.unread.is_empty() {
            return if socket.has_ended { Ok(0) } else { Err(socket.error.unwrap_or(EAGAIN)) };
        }
        let bytes = Vec::from_iter(socket.unread.drain(..most.min(socket.unread.len())));
        self.guest(pid).write(to, &bytes);
        if was_full {
            self.announce(peer);
        }
        Ok(bytes.len() as i64)
    }

    fn write(&mut self, pid: u32, id: Id, from: &[iovec]) -> Result {
        let length: usize = from.iter().map(|it| it.iov_len).sum();
        if let Kind::Bell { has_rung } = &mut self.object(id).kind {
            *has_rung = true;
            self.announce(id);
            return Ok(length as i64);
        }
        let socket = self.socket(id)?;
        socket.error.or(socket.is_shut.then_some(EPIPE)).map_or(Ok(()), Err)?;
        let mut bytes =
            vec![0; length.min(Some(self.net.room(id)).filter(|it| *it > 0).ok_or(EAGAIN)?)];
        self.guest(pid).read(from, &mut bytes);
        let count = bytes.len() as i64;
        self.send(id, Packet::Bytes(bytes));
        Ok(count)
    }

    /// Gives a process a descriptor for an object.
    fn open(&mut self, pid: u32, id: Id) -> i64 {
        let descriptors = &mut self.process(pid).descriptors;
        let descriptor = descriptors.last_key_value().map_or(FIRST_DESCRIPTOR, |it| it.0 + 1);
        descriptors.insert(descriptor, id);
        descriptor.into()
    }

    fn object_at(&self, pid: u32, descriptor: u64) -> Result<Id> {
        self.processes[&pid].descriptors.get(&(descriptor as u32)).copied().ok_or(EBADF)
    }

    fn object(&mut self, id: Id) -> &mut Object {
        self.net.objects.get_mut(&id).expect("it has a descriptor")
    }

    fn socket(&mut self, id: Id) -> Result<&mut Socket> {
        self.net.socket(id).ok_or(ENOTSOCK)
    }

    fn address_at(&self, pid: u32, at: u64) -> SocketAddrV4 {
        let [_, _, high, low, a, b, c, d] = self.guest(pid).array(at);
        SocketAddrV4::new(Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low]))
    }

    fn give_address(
        &mut self,
        pid: u32,
        id: Id,
        which: fn(&Socket) -> SocketAddrV4,
        [to, length]: [u64; 2],
    ) -> Result<()> {
        let address = which(self.socket(id)?);
        let ([high, low], [a, b, c, d]) = (address.port().to_be_bytes(), address.ip().octets());
        if to != 0 {
            self.guest(pid)
                .write(to, &[[AF_INET as u8, 0, high, low, a, b, c, d], [0; 8]].concat());
            self.guest(pid).write(length, &16u32.to_le_bytes());
        }
        Ok(())
    }
}
