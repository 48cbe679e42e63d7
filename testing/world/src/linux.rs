//! The real side of a guest: its process, its memory, and the calls that its threads wait in.

#![expect(unsafe_code, reason = "no library has seccomp's notifications")]

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::mount::{MountFlags, mount, mount_bind};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, geteuid, pidfd_getfd, pidfd_open};

use crate::stage::Program;
use crate::{filter, vdso};

/// The folder that has all of a world's files. It is the same in each, since programs hash their paths.
pub const ROOT: &str = "/mnt";

/// Where a guest leaves the descriptor through which its calls come.
const LISTENER: i32 = 900;
/// A thread that makes no call for this long, by the real clock, is waiting behind the world's back.
const STUCK: Duration = Duration::from_secs(120);

/// A command that runs `program` in namespaces of its own, where it can [`furnish`] and run a world.
/// Its guests get the same ids each time, reach no network, and end with it.
pub fn isolated(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("unshare");
    command.args((!geteuid().is_root()).then_some("--map-root-user"));
    command.args(["--pid", "--net", "--mount-proc", "--propagation=private", "--kill-child"]);
    command.arg(program);
    command
}

/// Mounts an empty [`ROOT`], with each of `programs` under its name. Only for a process that is [`isolated`].
pub fn furnish(programs: &[(&str, &Path)]) -> io::Result<()> {
    assert_eq!(std::process::id(), 1, "a world needs namespaces of its own");
    let files =
        programs.iter().map(|(_, path)| File::open(path)).collect::<io::Result<Vec<_>>>()?;
    mount("world", ROOT, "tmpfs", MountFlags::empty(), c"size=8g")?;
    for ((name, _), file) in programs.iter().zip(files) {
        let target = Path::new(ROOT).join(name);
        File::create(&target)?;
        mount_bind(format!("/proc/self/fd/{}", file.as_raw_fd()), target)?;
    }
    fs::create_dir(Path::new(ROOT).join("boots"))?;
    // They tell of the real machine's other work.
    mount_bind("/dev/null", "/proc/vmstat")?;
    mount_bind("/dev/null", "/proc/stat")?;
    interrupt_often();
    Ok(())
}

/// Older kernels let a wait for a guest's call go on after that guest has crashed.
fn interrupt_often() {
    extern "C" fn nothing(_: libc::c_int) {}
    let period = libc::timeval { tv_sec: 0, tv_usec: 200_000 };
    // SAFETY: zeros are a valid `sigaction`, and the handler does nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = nothing as *const () as libc::sighandler_t;
        libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut());
        let timer = libc::itimerval { it_interval: period, it_value: period };
        libc::setitimer(libc::ITIMER_REAL, &timer, std::ptr::null_mut());
    }
}

/// A system call that a thread waits in.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    id: u64,
    pub thread: u32,
    pub number: i64,
    pub args: [u64; 6],
}

/// How a call ends.
#[derive(Clone, Copy, Debug)]
pub enum Answer {
    /// With this value, or with the error that is its negative.
    Value(i64),
    /// As Linux decides.
    Real,
}

impl Answer {
    pub const DONE: Self = Self::Value(0);

    pub fn error(code: i32) -> Self {
        Self::Value(-i64::from(code))
    }
}

/// A guest's process.
pub struct Guest {
    child: Child,
    listener: OwnedFd,
    pub clocks: vdso::Clocks,
}

impl Guest {
    /// Starts `program`, and gives its first call.
    pub fn start(program: &Program) -> io::Result<(Self, Call)> {
        let boot = format!("{ROOT}/boots/{}", program.machine.0);
        fs::write(&boot, &boot)?;
        let (boot, filter) = (std::ffi::CString::new(boot)?, filter::program());
        let mut command = Command::new(&program.argv[0]);
        command.args(&program.argv[1..]).env_clear().env("TMPDIR", ROOT).envs(program.env.clone());
        command.current_dir(ROOT).stdin(Stdio::null());
        if let Some([out, errors]) = &program.output {
            let open = |path| File::options().create(true).append(true).open(path);
            command.stdout(open(out)?).stderr(open(errors)?);
        }
        // SAFETY: this process has one thread, and `confine` only makes system calls.
        unsafe { command.pre_exec(move || confine(&boot, &filter)) };
        let mut child = command.spawn()?;

        let process = pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        let listener = pidfd_getfd(process, LISTENER, PidfdGetfdFlags::empty())?;
        // Where Linux can, the two sides hand one core to and fro. Elsewhere it is only slower.
        // SAFETY: the request takes a number.
        unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, 1u64) };
        let first = receive(&listener, &mut child).ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok((Self { clocks: vdso::Clocks::install(child.id()), child, listener }, first))
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// The next call of any of its threads, or `None` if it has crashed.
    pub fn next_call(&mut self) -> Option<Call> {
        receive(&self.listener, &mut self.child)
    }

    /// Lets the thread that waits in `call` go on.
    pub fn answer(&self, call: &Call, answer: Answer) {
        let (val, error, flags) = match answer {
            Answer::Value(value) if value < 0 => (0, value as i32, 0),
            Answer::Value(value) => (value, 0, 0),
            Answer::Real => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        };
        let response = libc::seccomp_notif_resp { id: call.id, val, error, flags };
        let listener = self.listener.as_raw_fd();
        // SAFETY: the request takes a pointer to one response.
        while unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &response) } != 0 {
            let error = io::Error::last_os_error();
            assert!(error.kind() == io::ErrorKind::Interrupted, "{call:?} is gone: {error}");
        }
    }

    /// Whether it has a handler for `signal`. One that has only just started has none.
    pub fn catches(&self, signal: i32) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid())).expect("it runs");
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).expect("a mask");
        u64::from_str_radix(mask.trim(), 16).expect("a mask") >> (signal - 1) & 1 == 1
    }

    /// Its thread handles the signal once its call has been answered.
    pub fn signal(&self, thread: u32, signal: i32) {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_tgkill, self.pid(), thread, signal) };
    }

    /// Ends it if need be, and gives its status.
    pub fn reap(mut self) -> u8 {
        self.child.kill().expect("it is a child");
        let status = self.child.wait().expect("it is a child");
        status.code().or(status.signal().map(|it| 128 + it)).unwrap_or(255) as u8
    }

    /// Copies its memory at `from` into `bytes`.
    pub fn read(&self, from: &[libc::iovec], bytes: &mut [u8]) {
        let own = span(bytes.as_mut_ptr() as u64, bytes.len());
        // SAFETY: `own` is that slice, and Linux checks the other side.
        let count = unsafe {
            libc::process_vm_readv(self.pid() as i32, &own, 1, from.as_ptr(), from.len() as u64, 0)
        };
        assert_eq!(count, bytes.len() as isize, "{}", io::Error::last_os_error());
    }

    pub fn write(&self, at: u64, bytes: &[u8]) {
        let (own, to) = (span(bytes.as_ptr() as u64, bytes.len()), span(at, bytes.len()));
        // SAFETY: `own` is that slice, which is only read, and Linux checks the other side.
        let count = unsafe { libc::process_vm_writev(self.pid() as i32, &own, 1, &to, 1, 0) };
        assert_eq!(count, bytes.len() as isize, "{}", io::Error::last_os_error());
    }

    pub fn bytes(&self, at: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.read(&[span(at, length)], &mut bytes);
        bytes
    }

    pub fn array<const N: usize>(&self, at: u64) -> [u8; N] {
        let mut bytes = [0; N];
        self.read(&[span(at, N)], &mut bytes);
        bytes
    }

    pub fn word(&self, at: u64) -> u32 {
        u32::from_le_bytes(self.array(at))
    }

    /// The `timespec` there.
    pub fn time(&self, at: u64) -> Duration {
        let both = u128::from_le_bytes(self.array(at));
        Duration::new(both as u64, (both >> 64) as u32)
    }
}

pub fn span(at: u64, length: usize) -> libc::iovec {
    libc::iovec { iov_base: at as *mut _, iov_len: length }
}

/// Runs in a new process, just before its program.
fn confine(boot: &std::ffi::CStr, filter: &[libc::sock_filter]) -> io::Result<()> {
    let check = |result: i64| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    // Only a kill may end the wait in a call that the world has taken.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the one pointer is to `program`, which outlives its call.
    unsafe {
        check(libc::unshare(libc::CLONE_NEWNS).into())?;
        mount_bind(boot, c"/proc/sys/kernel/random/boot_id")?;
        // Some hashes are seeded with addresses.
        check(libc::personality(libc::ADDR_NO_RANDOMIZE as u64).into())?;
        let mode = libc::SECCOMP_SET_MODE_FILTER;
        let listener = check(libc::syscall(libc::SYS_seccomp, mode, flags, &program))?;
        check(libc::dup2(listener as i32, LISTENER).into()).map(drop)
    }
}

fn receive(listener: &OwnedFd, child: &mut Child) -> Option<Call> {
    let mut since = None;
    loop {
        // SAFETY: the request fills in one notification, which must be zeros.
        let (result, heard) = unsafe {
            let mut heard: libc::seccomp_notif = std::mem::zeroed();
            (libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut heard), heard)
        };
        if result == 0 {
            let (number, args) = (heard.data.nr.into(), heard.data.args);
            return Some(Call { id: heard.id, thread: heard.pid, number, args });
        } else if child.try_wait().expect("it is a child").is_some() {
            return None;
        }
        let waited = since.get_or_insert_with(Instant::now).elapsed();
        assert!(
            waited < STUCK,
            "a guest spins, or waits in a real call: {:?}",
            calls_of(child.id())
        );
    }
}

fn calls_of(pid: u32) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let read =
        |it: &fs::DirEntry, file| fs::read_to_string(it.path().join(file)).unwrap_or_default();
    threads.map(|it| read(&it, "comm") + &read(&it, "syscall")).collect()
}
