//! The writer's hold on one helper process, from its start to its end.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags,
    SocketType, recv, sendmsg, socketpair,
};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::helper::{self, HELPER_NAME, MARK};
use super::orders::MOST_FILES;
use crate::disk::forks;

/// A helper that is silent for this long is given up. If it is the disk that hangs, so does its end.
const PATIENCE: Duration = Duration::from_millis(250);
/// Its program may have to come from a disk.
const PATIENCE_AT_START: Duration = Duration::from_secs(5);

/// Dropping it ends the helper, and waits until that can no longer write.
pub(super) struct Process {
    socket: OwnedFd,
    /// Unlike its number, this stays the helper's if something else in the program reaps it.
    handle: OwnedFd,
    child: Child,
}

/// Whether starting this program again would give a helper. It would not if this code is in a shared
/// library, or if a loader or an emulator is running it.
fn is_in_program() -> Option<bool> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    // The 26th and 27th fields bound the program's code. The second is a name, which may have spaces.
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').skip(23).map(str::parse::<usize>);
    Some((fields.next()?.ok()?..fields.next()?.ok()?).contains(&helper::entry()?))
}

impl Process {
    /// Starts a helper for the store in `dir`. The kernel kills it when the calling thread ends.
    pub fn start(dir: BorrowedFd<'_>) -> io::Result<Self> {
        if is_in_program() != Some(true) {
            return Err(io::Error::other("the store is not linked into the program itself"));
        }
        let (socket, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let mut child = Command::new("/proc/self/exe")
            .arg0(HELPER_NAME)
            .env(OsStr::from_bytes(MARK.to_bytes()), "1")
            .stdin(theirs)
            .stdout(dir.try_clone_to_owned()?)
            .stderr(Stdio::null())
            .spawn()?;
        let handle = pidfd_open(Pid::from_child(&child), PidfdFlags::empty())
            .inspect_err(|_| _ = child.kill().and_then(|()| child.wait()))?;
        forks::withhold(socket.as_raw_fd());
        let process = Self { socket, handle, child };
        set_socket_timeout(&process.socket, Timeout::Recv, Some(PATIENCE_AT_START))?;
        process.await_answer()?;
        for way in [Timeout::Recv, Timeout::Send] {
            set_socket_timeout(&process.socket, way, Some(PATIENCE))?;
        }
        Ok(process)
    }

    pub fn send(&self, message: &[u8], files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut attached = SendAncillaryBuffer::new(&mut room);
        assert!(files.is_empty() || attached.push(SendAncillaryMessage::ScmRights(files)));
        let message = [IoSlice::new(message)];
        retry_on_intr(|| sendmsg(&self.socket, &message, &mut attached, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    pub fn await_answer(&self) -> io::Result<()> {
        match retry_on_intr(|| recv(&self.socket, &mut [0], RecvFlags::empty()))? {
            (0, _) => Err(io::Error::other("it has exited")),
            _ => Ok(()),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        forks::forget(self.socket.as_raw_fd());
        // The writer may have changed its user since. Then the helper exits as it sees the hang-up.
        if pidfd_send_signal(&self.handle, Signal::KILL).is_err() {
            _ = rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Both);
        }
        while poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], None) != Ok(1) {}
        _ = self.child.try_wait();
    }
}
