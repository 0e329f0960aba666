//! Shows a process the simulated time.
//!
//! Programs read clocks without a system call, through code that the kernel maps into them: the vDSO.
//! In the process's own copy, `clock_gettime` is replaced with a lookup in a table that the simulator writes.

use std::{ffi::CStr, fs, ops::Range, time::Duration};

use rustix::io::{Errno, Result};

use super::{captive::Captive, layout::timespec};
use crate::machine::Machine;

/// The code and its table take the end of the vDSO, where only its section headers or padding are.
const CODE_FROM_END: usize = LOOK_UP.len() + TABLE_BYTES;
const TABLE_BYTES: usize = 8 * 16;
#[rustfmt::skip]
const LOOK_UP: [u8; 23] = [
    0x83, 0xe7, 0x07,               // and edi, 7
    0xc1, 0xe7, 0x04,               // shl edi, 4
    0x48, 0x8d, 0x05, 10, 0, 0, 0,  // lea rax, [the table, which follows]
    0x0f, 0x10, 0x04, 0x38,         // movups xmm0, [rax + rdi]
    0x0f, 0x11, 0x06,               // movups [rsi], xmm0
    0x31, 0xc0,                     // xor eax, eax
    0xc3,                           // ret
];
const JUMP: u8 = 0xe9;
/// In place of the vDSO's `getrandom`, so that a C library which knows it makes the system call.
#[rustfmt::skip]
const REFUSE: [u8; 4] = [
    0x6a, -libc::ENOSYS as u8,      // push -ENOSYS
    0x58,                           // pop rax
    0xc3,                           // ret
];

/// The address of the table in one image of a program.
#[derive(Clone, Copy)]
pub struct Clocks(usize);

impl Clocks {
    pub fn install(captive: &Captive) -> Result<Self> {
        let vdso = vdso_of(&captive.id().to_string()).ok_or(Errno::NOENT)?;
        let entry = vdso.start + offset_of(c"__vdso_clock_gettime").ok_or(Errno::NOENT)?;
        let code = vdso.end - CODE_FROM_END;
        let distance = (code - (entry + 5)) as u32;
        captive.write(code, &LOOK_UP)?;
        captive.write(entry, &[&[JUMP][..], &distance.to_le_bytes()].concat())?;
        if let Some(offset) = offset_of(c"__vdso_getrandom") {
            captive.write(vdso.start + offset, &REFUSE)?;
        }
        Ok(Self(code + LOOK_UP.len()))
    }

    pub fn set(self, captive: &Captive, machine: &Machine) -> Result<()> {
        let table: [_; 8] = std::array::from_fn(|id| timespec(read_clock(machine, id as i32)));
        captive.write(self.0, table.as_flattened())
    }
}

/// Work takes no simulated time, so the clocks of CPU time stand at zero.
pub fn read_clock(machine: &Machine, id: libc::clockid_t) -> Duration {
    match id {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => machine.wall_clock(),
        libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID => Duration::ZERO,
        _ => machine.monotonic_clock(),
    }
}

fn vdso_of(process: &str) -> Option<Range<usize>> {
    let maps = fs::read_to_string(format!("/proc/{process}/maps")).ok()?;
    let line = maps.lines().find(|line| line.ends_with("[vdso]"))?;
    let mut bounds = line.split(['-', ' ']).map(|hex| usize::from_str_radix(hex, 16).ok());
    Some(bounds.next()??..bounds.next()??)
}

/// Every process has the same vDSO, so this looks in the simulator's own.
#[expect(unsafe_code, reason = "the dynamic linker has only a C interface")]
fn offset_of(symbol: &CStr) -> Option<usize> {
    // SAFETY: both names end in a zero, nothing new is loaded, and the result is only a number.
    let address = unsafe {
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        libc::dlsym(vdso, symbol.as_ptr()) as usize
    };
    address.checked_sub(vdso_of("self")?.start)
}
