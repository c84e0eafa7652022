//! Carries out the far returns of a counted guest that stay in its own segments. .NET goes on from a hardware
//! exception with `iretq`.

use tidelock_kernel::Platform;
use tidelock_kernel::platform::Registers;
use tidelock_protocol::layout::USER_END;
use zerocopy::IntoBytes;

use crate::platform::RealPlatform;
use crate::stepper::TRAP_FLAG;

/// What such a return weighs, in units of work.
pub const WORK: u64 = 128;

const IRETQ: [u8; 2] = [0x48, 0xcf];
const RETFQ: [u8; 2] = [0x48, 0xcb];
const USER_CS: u16 = 0x33;
const USER_DS: u16 = 0x2b;
/// `CF`, `PF`, `AF`, `ZF`, `SF`, `DF`, `OF`, `AC` and `ID`.
const RESTORED_FLAGS: u64 = 0x24_0cd5;

/// Returns the registers after the instruction at `rip`, if it is such a return.
pub fn emulate(registers: Registers) -> Option<Registers> {
    let mut code = [0; 2];
    RealPlatform.read(registers.rip, &mut code).ok()?;
    let (cs, after) = match code {
        RETFQ => {
            let [rip, cs] = stack_words(&registers)?;
            (cs, Registers { rip, rsp: registers.rsp + 16, ..registers })
        }
        IRETQ => {
            let [rip, cs, flags, rsp, ss] = stack_words(&registers)?;
            if ss as u16 != USER_DS || flags & TRAP_FLAG != 0 {
                return None;
            }
            let flags = registers.flags & !RESTORED_FLAGS | flags & RESTORED_FLAGS;
            (cs, Registers { rip, rsp, flags, ..registers })
        }
        _ => return None,
    };
    (cs as u16 == USER_CS && after.rip < USER_END).then_some(after)
}

fn stack_words<const COUNT: usize>(registers: &Registers) -> Option<[u64; COUNT]> {
    let mut words = [0; COUNT];
    RealPlatform.read(registers.rsp, words.as_mut_bytes()).ok().map(|()| words)
}
