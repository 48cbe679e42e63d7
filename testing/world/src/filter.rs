//! The seccomp filter: which of a guest's calls the world answers, which fail, and which go to Linux.

use libc::*;

use crate::stage;

/// The world's own descriptors begin here, so that calls on real files never leave Linux.
pub const FIRST_DESCRIPTOR: u32 = 1 << 24;

#[rustfmt::skip]
const ANSWERED: &[c_long] = &[
    SYS_futex, SYS_epoll_wait, SYS_recvfrom, SYS_sendto, SYS_sched_yield, SYS_getrandom,
    SYS_fsync, SYS_fdatasync, SYS_syncfs, SYS_nanosleep, SYS_clock_nanosleep, SYS_clock_gettime,
    SYS_clone, SYS_set_robust_list, SYS_exit, SYS_exit_group, SYS_sched_getaffinity,
    SYS_socket, SYS_socketpair, SYS_bind, SYS_listen, SYS_connect, SYS_accept4, SYS_shutdown,
    SYS_getsockname, SYS_getpeername, SYS_getsockopt, SYS_setsockopt, SYS_sendmsg, SYS_recvmsg,
    SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_eventfd2, stage::CALL,
];
/// These are answered if their descriptor is the world's.
const BY_DESCRIPTOR: &[c_long] =
    &[SYS_read, SYS_write, SYS_writev, SYS_readv, SYS_close, SYS_fcntl, SYS_ioctl];
/// Programs do without these. `clone3` would hide its flags, and a ring works behind the world's back.
const MISSING: &[c_long] = &[SYS_clone3, SYS_io_uring_setup, SYS_fork, SYS_vfork, SYS_rseq];
/// The one thread that runs must not wait for a core.
const IGNORED: &[c_long] =
    &[SYS_sched_setattr, SYS_sched_setscheduler, SYS_sched_setaffinity, SYS_setpriority];

/// What Rust's library asks of `statx`. Without it, files have no time of birth, which would be a real one.
const WITH_BIRTH: u32 = STATX_BASIC_STATS | STATX_BTIME;

pub fn program() -> Vec<sock_filter> {
    let op = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| op(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    let argument = |index: u32| load(16 + 8 * index);
    let unless = |test, value, skip| op(BPF_JMP | test | BPF_K, value, 0, skip);
    let end = |verdict| op(BPF_RET | BPF_K, verdict, 0, 0);
    let (answer, allow) = (end(SECCOMP_RET_USER_NOTIF), end(SECCOMP_RET_ALLOW));
    let missing = end(SECCOMP_RET_ERRNO | ENOSYS as u32);

    let mut program = vec![load(0)];
    let mut on = |calls: &[c_long], steps: &[sock_filter]| {
        for &call in calls {
            program.push(unless(BPF_JEQ, call as u32, steps.len() as u8));
            program.extend(steps);
        }
    };
    on(BY_DESCRIPTOR, &[argument(0), unless(BPF_JSET, FIRST_DESCRIPTOR, 1), answer, allow]);
    on(ANSWERED, &[answer]);
    on(&[SYS_statx], &[argument(3), unless(BPF_JEQ, WITH_BIRTH, 1), missing, allow]);
    on(MISSING, &[missing]);
    on(IGNORED, &[end(SECCOMP_RET_ERRNO)]);
    program.push(allow);
    program
}
