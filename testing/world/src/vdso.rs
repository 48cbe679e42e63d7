//! Programs read the time with no system call, through code that Linux maps into each. In a guest, that
//! code is changed to read a table, which the world writes before the guest runs.

use std::ffi::CStr;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// `clock_gettime`, which copies one row of the table that follows it.
#[rustfmt::skip]
const READ_TABLE: [u8; 32] = [
    0x83, 0xe7, 0x07,                   // and edi, 7
    0xc1, 0xe7, 0x04,                   // shl edi, 4
    0x48, 0x8d, 0x05, 19, 0, 0, 0,      // lea rax, [table]
    0x0f, 0x10, 0x04, 0x38,             // movups xmm0, [rax + rdi]
    0x0f, 0x11, 0x06,                   // movups [rsi], xmm0
    0x31, 0xc0,                         // xor eax, eax
    0xc3,                               // ret
    0, 0, 0, 0, 0, 0, 0, 0, 0,
];
/// `mov rax, -ENOSYS; ret`, for `getrandom`. Its callers then make the system call.
const REFUSE: [u8; 8] = [0x48, 0xc7, 0xc0, 0xda, 0xff, 0xff, 0xff, 0xc3];

/// What each of the first eight clocks shows, as a `timespec`.
pub type Table = [[u8; 16]; 8];

/// The clocks of one guest.
pub struct Clocks {
    memory: File,
    table: u64,
    shown: Table,
}

impl Clocks {
    /// Changes the code of process `pid`, which has yet to read the time.
    pub fn install(pid: u32) -> Self {
        let maps = fs::read_to_string(format!("/proc/{pid}/maps")).expect("a guest's maps");
        let line = maps.lines().find(|it| it.ends_with("[vdso]")).expect("Linux maps a vDSO");
        let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16).unwrap());
        let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
        let memory = File::options().write(true).open(format!("/proc/{pid}/mem"));
        let memory = memory.expect("a guest's memory");
        let write = |at, bytes: &[u8]| memory.write_all_at(bytes, at).expect("a writable vDSO");

        // Its last bytes are padding, or headers that no loader reads.
        let table = end - size_of::<Table>() as u64;
        let (code, refusal) = (table - 32, table - 40);
        write(code, &READ_TABLE);
        write(refusal, &REFUSE);
        for (name, target) in [(c"__vdso_clock_gettime", code), (c"__vdso_getrandom", refusal)] {
            if let Some(entry) = offset_of(name).map(|it| start + it) {
                write(entry, &[&[0xe9], &((target - entry - 5) as u32).to_le_bytes()[..]].concat());
            }
        }
        Self { memory, table, shown: [[1; 16]; 8] }
    }

    pub fn show(&mut self, table: Table) {
        if std::mem::replace(&mut self.shown, table) != table {
            self.memory.write_all_at(table.as_flattened(), self.table).expect("a writable vDSO");
        }
    }
}

/// The table for these times. Work takes no time, so the clocks of processor time stand still.
pub fn table(wall: Duration, monotonic: Duration) -> Table {
    let row = |time: Duration| {
        (u128::from(time.subsec_nanos()) << 64 | u128::from(time.as_secs())).to_le_bytes()
    };
    let [wall, monotonic, still] = [wall, monotonic, Duration::ZERO].map(row);
    [wall, monotonic, still, still, monotonic, wall, monotonic, monotonic]
}

/// Where a function is in this process's own vDSO, which is the same as a guest's.
#[expect(unsafe_code, reason = "only libc finds symbols")]
fn offset_of(name: &CStr) -> Option<u64> {
    // SAFETY: the names end in zeros, and nothing is loaded or called.
    unsafe {
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        assert!(!vdso.is_null(), "the C library knows of no vDSO");
        (libc::dlsym(vdso, name.as_ptr()) as u64)
            .checked_sub(libc::getauxval(libc::AT_SYSINFO_EHDR))
    }
}
