//! What the kernel knows of the packets that a connection has lost.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Weak;

use shardroot_replication::Packets;

/// Counts one connection's packets, for as long as it is open.
#[derive(Default)]
pub struct Meter {
    socket: Weak<OwnedFd>,
    /// The packets that had been sent, had been sent again, and had come twice, when last counted.
    totals: [u32; 3],
}

impl Meter {
    pub(super) fn of(socket: Weak<OwnedFd>) -> Self {
        Self { socket, totals: [0; 3] }
    }

    /// Those since the last call.
    pub fn take(&mut self) -> Packets {
        let Some(info) = self.socket.upgrade().and_then(|it| tcp_info(&it)) else {
            return Packets::default();
        };
        let totals = [info.tcpi_data_segs_out, info.tcpi_total_retrans, info.tcpi_dsack_dups];
        let before = std::mem::replace(&mut self.totals, totals);
        let [sent, repeated, doubled] = [0, 1, 2].map(|at| totals[at].wrapping_sub(before[at]));
        Packets { sent, lost: repeated.saturating_sub(doubled) }
    }
}

#[expect(unsafe_code, reason = "only libc has it")]
fn tcp_info(socket: &OwnedFd) -> Option<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the kernel writes at most `size` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        let code = libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            place,
            &mut size,
        );
        (code == 0).then_some(info)
    }
}
