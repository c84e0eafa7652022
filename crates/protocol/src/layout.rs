//! Addresses in every guest process. Some are fixed. The shim's state lies at offsets from a *place*,
//! which is drawn for each real run: see `shim/src/place.rs`.

use core::ops::Range;

pub const PAGE_BYTES: u64 = 4096;
pub const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// One past the highest address that Linux gives to programs.
pub const USER_END: u64 = 0x7fff_ffff_f000;

/// The shim, the kernel's heap and everything shared with the engine. Guests can't map here or
/// pass pointers to here. It lies above AddressSanitizer's allocator, and below anything that
/// the real kernel places at random.
pub const SHIM: Range<u64> = 0x6f00_0000_0000..0x6f80_0000_0000;

/// Where patched call sites and the vDSO jump in place of a `syscall` instruction, with the
/// registers as for that instruction, and in `rcx` the address at which to go on. The shim
/// touches neither the guest's stack nor its flags, and leaves the flags in `r11`.
pub const SYSCALL_ENTRY: u64 = SHIM.start;

/// The same for `cpuid`, `rdtsc` and `rdtscp`, with the instruction's own address in `rdx`. The
/// jump may spoil any other register that the instruction only writes.
pub const INSTRUCTION_ENTRY: u64 = SHIM.start + 0x400;

/// The same for an instruction that leaves the general registers alone, such as `fsin`. Its address is in `rax`,
/// and the guest's `rax` is in [`FENCE_SCRATCH`].
pub const COMPUTATION_ENTRY: u64 = SHIM.start + 0x500;

/// What the patcher writes over the `0F` of an instruction that the kernel must emulate. The bytes
/// around it still say what the instruction was. It is `cli`, which no program may run. An invalid
/// opcode would cost three times as much in a virtual machine, whose hypervisor looks at those.
pub const TRAP_OPCODE: u8 = 0xfa;
/// The same for the first byte of a VEX prefix, of two bytes and of three. They are `out`.
pub const TRAP_SHORT_VEX: u8 = 0xee;
pub const TRAP_LONG_VEX: u8 = 0xef;
/// The same for the `D9` of an x87 instruction. It is `sti`.
pub const TRAP_X87: u8 = 0xfb;
/// The same for the `8E` of a move to a segment register, and the `DD` of `fnsave`. Many bytes can follow
/// those, so these are invalid opcodes, and no instructions that a program may try out.
pub const TRAP_SEGMENT: u8 = 0x1f;
pub const TRAP_X87_SAVE: u8 = 0x1e;

/// A part of the run's memory file, which the engine fills and every guest maps.
#[derive(Clone, Copy)]
pub struct Region {
    pub offset: u64,
    pub bytes: u64,
}

impl Region {
    const fn after(self, bytes: u64) -> Self {
        Self { offset: self.offset + self.bytes, bytes }
    }

    /// Where guests map it, from the place. What all of them touch lies close together, to share page tables.
    pub const fn offsets(self) -> Range<u64> {
        PROCESS.end + self.offset..PROCESS.end + self.offset + self.bytes
    }
}

const MIB: u64 = 1 << 20;

/// The shim's code and constants come first, then its stack and data.
pub const CODE_BYTES: u64 = 12 * MIB;
const IMAGE_BYTES: u64 = CODE_BYTES + MIB;
/// Two words of the shim's data, for the trampolines that count fences: the count, and a place to
/// keep a register meanwhile.
pub const FENCE_COUNT: u64 = SHIM.start + IMAGE_BYTES - 16;
pub const FENCE_SCRATCH: u64 = FENCE_COUNT + 8;
/// Where the place may be. It is a multiple of a huge page.
pub const PLACES: Range<u64> = SHIM.start + (1 << 30)..SHIM.end - CODE_CACHE - (2 << 30);

// All that follows is counted from the place.

/// The shim's `Process` is at the start of this.
pub const PROCESS: Range<u64> = 0..MIB;
pub const CONTROL_BLOCK: Region = Region { offset: 0, bytes: MIB / 2 };
pub const CATALOG: Region = CONTROL_BLOCK.after(60 * MIB + MIB / 2);
pub const WORLD: Region = CATALOG.after(1920 * MIB);
/// The file has all the mailboxes from here on. An unpacked host maps its own at this one's address.
pub const MAILBOX: Region = WORLD.after(MIB);

/// The kernel's heap, which is the start of the host's memory file. A pack has one private heap here for
/// all its hosts.
pub const HEAP: Range<u64> = {
    let start = MAILBOX.offsets().end;
    start..start + (1 << 36)
};

/// Where a pack maps its row of mailboxes.
pub const PACK_MAILBOXES: u64 = HEAP.end;
/// The tables of the translator's decoder, in a run that has a counted process.
pub const DECODER_TABLES: Range<u64> = CODE_CACHE - 2 * MIB..CODE_CACHE;
/// Where a counted process has its translator's memory.
pub const CODE_CACHE: u64 = 67 << 30;

/// The descriptors with which the shim starts. The third is a pipe for messages, each of which ends with a NUL:
/// why the shim fails, and [`LEAVING`].
pub const RUN_FD: i32 = 0;
pub const INPUTS_FD: i32 = 1;
pub const MESSAGES_FD: i32 = 2;
/// Linux lists all the mappings of a file in one tree, and each `mmap`, fork and exit takes that tree's lock. So a large
/// run has up to so many *mirrors* of the start of its inputs, and spreads its hosts over them.
pub const MAX_MIRRORS: usize = 7;
pub const MIRRORED_BYTES: u64 = 256 * MIB;
/// Begins the message of a real process that is about to exit. Its id follows, in decimal.
pub const LEAVING: &str = "\x01";

/// The exit status of a shim that can't go on because of what its guests did.
pub const EXIT_GUESTS_FAULT: i32 = 1;
/// The exit status of a shim that this machine has failed.
pub const EXIT_MACHINES_FAULT: i32 = 2;
/// The shim closes all other descriptors, and opens only hosts' memory files, which get the numbers
/// from this one on.
pub const FIRST_MEMORY_FILE_FD: i32 = 3;
