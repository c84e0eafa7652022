//! What stands for a guest's code. No instruction is run: `rip` only says at which of these lines
//! a thread is.
//!
//! ```text
//! IDLE:      choose a call and load its registers, or spin if there is none
//! SYSCALL:   syscall
//! RETURNED:  hand over the result, and go to IDLE
//! HANDLER:   note the signal, and return to RESTORER
//! RESTORER:  rt_sigreturn()
//! ```

use std::ops::Range;

use syscalls::{Errno, Sysno};
use tidelock_kernel::platform::Registers;
use tidelock_kernel::{Tid, Trap};
use tidelock_protocol::counted::{Changes, Cycle};

use super::Machine;

pub const PROGRAM_PATH: &str = "/program";

const IDLE: u64 = 0x40_0000;
const SYSCALL: u64 = IDLE + 0x10;
const RETURNED: u64 = SYSCALL + 2;
pub const HANDLER: u64 = IDLE + 0x20;
pub const RESTORER: u64 = IDLE + 0x30;
/// Zeros that the program may write.
pub const DATA: Range<u64> = 0x100_0000..0x200_0000;

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub number: u64,
    pub arguments: [u64; 6],
}

impl Call {
    pub fn new(number: Sysno, given: &[u64]) -> Self {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        Self { number: number as u64, arguments }
    }
}

/// Decides what all the threads of one host do.
pub trait Program {
    /// With `None` the thread spins. It is asked again when another has run, or it is woken.
    fn next_call(&mut self, thread: Tid, machine: &Machine) -> Option<Call>;
    /// A new thread begins by returning from its parent's call.
    fn returned(&mut self, thread: Tid, result: Result<u64, Errno>);
    fn handled(&mut self, _thread: Tid, _signal: u32) {}
}

/// Runs a thread up to its next trap.
pub fn run(
    program: &mut impl Program,
    thread: Tid,
    machine: &Machine,
    registers: &mut Registers,
) -> Trap {
    match registers.rip {
        // The kernel has restarted the call.
        SYSCALL => registers.rip = RETURNED,
        HANDLER => {
            program.handled(thread, registers.rdi as u32);
            registers.rsp = registers.rsp.wrapping_add(8);
            (registers.rax, registers.rip) = (Sysno::rt_sigreturn as u64, RESTORER + 2);
        }
        rip => {
            if rip == RETURNED {
                let result = Errno::from_ret(registers.rax as usize);
                program.returned(thread, result.map(|value| value as u64));
            }
            let Some(call) = program.next_call(thread, machine) else {
                registers.rip = IDLE;
                return Trap::Cycle(Cycle { period: 0, changes: Changes::None, trail: None });
            };
            let Registers { rdi, rsi, rdx, r10, r8, r9, .. } = registers;
            [*rdi, *rsi, *rdx, *r10, *r8, *r9] = call.arguments;
            (registers.rax, registers.rip) = (call.number, RETURNED);
        }
    }
    Trap::Syscall
}

/// A static ELF file that has one segment for the lines above, and one for [`DATA`].
pub fn program_file() -> [u64; 22] {
    const FILE_BYTES: u64 = 64 + 2 * 56;
    [
        u64::from_le_bytes(*b"\x7fELF\x02\x01\x01\0"),
        0,
        2 | 62 << 16 | 1 << 32, // ET_EXEC, EM_X86_64, EV_CURRENT
        IDLE,                   // e_entry
        64,                     // e_phoff
        0,
        64 << 32 | 56 << 48, // e_ehsize, e_phentsize
        2,                   // e_phnum
        1 | 5 << 32,         // PT_LOAD, PF_R | PF_X
        0,
        IDLE,
        0,
        FILE_BYTES,
        FILE_BYTES,
        4096,
        1 | 6 << 32, // PT_LOAD, PF_R | PF_W
        0,
        DATA.start,
        0,
        0,
        DATA.end - DATA.start,
        4096,
    ]
}
