//! For tests, here and of a whole node.

/// Has the kernel fail system call `number` on this thread and those that it starts, as a container's
/// filter does. If there is a `command`, only calls with that second argument fail.
#[expect(unsafe_code, reason = "only libc has it")]
pub fn forbid(number: libc::c_long, command: Option<i32>, error: i32) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, number as u32, 3),
        step(BPF_LD | BPF_W | BPF_ABS, 24, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, command.unwrap_or(0) as u32, command.is_some().into()),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | error as u32, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the program outlives the calls, which only read it.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program), 0);
    }
}
