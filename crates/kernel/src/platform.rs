//! All that the kernel may ask of the machine. The shim implements it.
//!
//! Memory, mappings and processor state are those of the calling process. A real failure, such
//! as running out of memory, never comes back: it ends the attempt, so no guest can see it.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::Range;

use linux_raw_sys::general::{SI_KERNEL, SIGSEGV};
pub use tidelock_net::SpareChunks;
use tidelock_protocol::home::Home;
use tidelock_protocol::lower::{Answer, Content, Question};
use tidelock_protocol::shell::{Message, Reply};
use tidelock_protocol::spill::SpilledPage;
use tidelock_protocol::xsave;
use tidelock_protocol::{Envelope, Instant};

use tidelock_protocol::record::Stream;
pub use tidelock_protocol::registers::Registers;

pub trait Platform {
    fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress>;
    /// Whether the `page` can be read, and has a byte that isn't zero.
    fn has_data(&self, page: u64) -> bool;
    /// Returns false only if none of these private, anonymous `pages` has data. It need not be repeatable.
    fn may_have_data(&self, _pages: Range<u64>) -> bool {
        true
    }
    /// The caller has checked that the address is the guest's.
    fn write(&self, address: u64, from: &[u8]) -> Result<(), BadAddress>;

    /// Replaces whatever is mapped at `pages`. Nothing is reserved: untouched pages are free. Here
    /// and in `protect`, the pages get [`Protection::in_effect`].
    fn map(&self, pages: Range<u64>, protection: Protection, backing: Backing);
    fn unmap(&self, pages: Range<u64>);
    fn unmap_all(&self);
    /// The program at `path` is about to be loaded into this empty address space, with this home if any.
    fn will_load(&self, path: &[u8], home: Option<Home>);
    fn protect(&self, pages: Range<u64>, protection: Protection);
    /// Moves `pages`, which are all mapped, with their contents. Whatever was at the destination
    /// is replaced.
    fn move_pages(&self, pages: Range<u64>, to: u64);
    /// Drops private changes, so that the pages read as their backing again. That must not be the inputs,
    /// which the platform may have copied.
    fn discard(&self, pages: Range<u64>);

    /// The first store into each page is to be seen, in this empty address space and its forks.
    fn watch_first_stores(&self);
    /// Ends the attempt unless they have been. The next one is to watch the whole host.
    fn require_first_stores(&self);
    /// Returns false only if less than `bytes` of these private, anonymous `pages` have had a store. It need not be repeatable.
    fn may_have_stores(&self, pages: &[Range<u64>], bytes: u64) -> bool;
    /// Returns the runs of `pages` that have had a store since they were mapped or discarded.
    fn own_pages(&self, pages: Range<u64>) -> Vec<Range<u64>>;
    /// Returns whether the page has had a store since the last fork too.
    fn is_exclusive(&self, address: u64) -> bool;
    /// Counts the writable pages among `pages` as stored into.
    fn note_stores(&self, pages: Range<u64>);

    /// The program in this address space, or the next if it is empty, is to be counted. That lasts until
    /// [`Self::unmap_all`].
    fn start_counting(&self);
    /// Ends the attempt. The next one is to meter the host from this time on.
    fn begin_again_metered(&self, from: Instant) -> !;
    /// Has the host run again alone for the answer, if that is possible.
    fn measure_work(&self, question: tidelock_protocol::counted::WorkQuestion) -> Option<u64>;

    /// Asks about the read-only lower layer of the file system.
    fn ask(&self, question: Question, path: &[u8]) -> Answer;
    fn read_input(&self, offset: u64, into: &mut [u8]);
    /// Returns the answer to an encoded [`Request`](tidelock_protocol::order::Request), which depends on nothing else.
    fn read_order(&self, request: &[u8]) -> Vec<u8>;

    /// Reads the host's sparse memory file, which holds its written files and shared memory. What
    /// was never written reads as zero.
    fn read_memory_file(&self, offset: u64, into: &mut [u8]);
    fn write_memory_file(&self, offset: u64, from: &[u8]);
    /// The memory file reads as zero from `offset` up to the result. How far that is depends on the
    /// machine, so it may only spare work.
    fn skip_memory_file_hole(&self, offset: u64) -> u64;
    fn erase_memory_file(&self, bytes: Range<u64>);
    /// Has the ELF file of so many `bytes` patched, and copied into the inputs. `read` gives them from an
    /// offset. Returns `None` if nothing in it needs changing.
    fn patch_written(&self, bytes: u64, read: &dyn Fn(u64, &mut [u8])) -> Option<Content>;

    /// The host's files take so much more memory.
    fn count_file_bytes(&self, more: i64);
    /// Whether they take too much. That depends on other hosts and the machine, so no guest may learn of it.
    fn wants_spill(&self) -> bool;
    /// Keeps whole pages on a real disk, at most `PART_BYTES` at once. Returns `None` for each that
    /// it doesn't keep: any of zeros, and hardly any other.
    fn spill(&self, pages: &[u8]) -> Vec<Option<SpilledPage>>;
    fn read_spilled(&self, page: SpilledPage, offset: usize, into: &mut [u8]);
    fn release_spilled(&self, pages: &[SpilledPage]);
    /// Returns an offset of the memory file from which so many `bytes`, all zeros, really lie on a disk.
    fn open_window(&self, bytes: u64) -> Option<u64>;
    /// The window has been erased.
    fn close_window(&self, bytes: Range<u64>);

    /// No guest may run after this until a state has been loaded.
    fn save_cpu(&self, into: &mut CpuState);
    /// The caller has checked that the state is one that the processor accepts.
    fn load_cpu(&self, from: &CpuState);

    fn outlook(&self) -> Outlook;
    fn take_arrival(&self, receive: &mut dyn FnMut(Envelope, &[u8]));
    fn send(&self, envelope: Envelope, packet: &[u8]);
    /// Appends whole frames to the host's trace.
    fn record(&self, frames: &[u8]);
    fn wants_payloads(&self) -> bool;
    /// Whether calls and packets are to leave no record.
    fn wants_only_events(&self) -> bool;
    /// Whether to record [`Event::Accessed`](tidelock_protocol::record::Event::Accessed).
    fn wants_accesses(&self) -> bool;

    /// Whether the processor itself runs generated code, and the pages of files that are in doubt, and no stretch
    /// is metered. An instruction such as `rdrand` may then show the real machine, so the run is only a screen.
    fn runs_code_in_place(&self) -> bool {
        false
    }

    /// Returns the spare buffers of all the hosts on this heap, if the host is not alone there.
    fn shared_chunks(&self) -> Option<&'static SpareChunks> {
        None
    }

    /// Lets the user see some output before the trace has it.
    fn echo(&self, at: Instant, process: u32, stream: Stream, text: &[u8]);
    /// Only after [`crate::Kernel::expect_shell`].
    fn tell_shell(&self, message: Message<'_>) -> Reply;
    /// Tells the user of something that is no part of the run.
    fn warn(&self, text: &str);
    /// Ends the attempt with no result.
    fn give_up(&self, reason: &str) -> !;
}

#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// The host may do what is due before this. Sending a packet can bring it nearer.
    pub horizon: Instant,
    /// Never, if no packet arrives before the horizon.
    pub next_arrival: Instant,
}

/// Guest memory that isn't mapped, or not for that access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadAddress;

bitflags::bitflags! {
    /// The bits are those of `PROT_*`.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Protection: u32 {
        const READ = 1;
        const WRITE = 2;
        const EXECUTE = 4;
    }
}

impl Protection {
    /// The accesses that are really allowed. Only some processors can make code executable but not
    /// readable, so the simulated one never does.
    pub fn in_effect(self) -> Self {
        if self.is_empty() { self } else { self | Self::READ }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backing {
    Zero,
    /// A private view of the inputs.
    Input {
        offset: u64,
    },
    MemoryFile {
        offset: u64,
        shared: bool,
    },
}

/// The rest of a thread's processor state, which is only saved when threads switch.
#[derive(Clone, Debug)]
pub struct CpuState {
    /// x87, SSE and AVX state in the standard format of `xsave`, with all three marked present
    /// and nothing in it that depends on the real processor.
    pub xsave: [u8; xsave::AREA_BYTES],
    pub fs_base: u64,
    pub gs_base: u64,
    /// The real processor's registers beyond the model, such as AVX-512's, unless all are zero. Only
    /// the platform knows their layout, and any bytes will do.
    pub extra: Option<Box<[u8; xsave::EXTRA_BYTES]>>,
}

impl Default for CpuState {
    /// The state in which a program starts.
    fn default() -> Self {
        let mut xsave = [0; xsave::AREA_BYTES];
        xsave[..2].copy_from_slice(&0x037f_u16.to_le_bytes());
        xsave[xsave::MXCSR_AT..][..4].copy_from_slice(&0x1f80_u32.to_le_bytes());
        xsave[xsave::MXCSR_MASK_AT..][..4].copy_from_slice(&xsave::MXCSR_MASK.to_le_bytes());
        xsave[xsave::IN_USE_AT] = xsave::COMPONENTS;
        Self { xsave, fs_base: 0, gs_base: 0, extra: None }
    }
}

/// An exception raised by a guest's instruction, as the real kernel described it.
#[derive(Clone, Copy, Debug)]
pub struct Exception {
    pub signal: i32,
    /// `si_code`.
    pub code: i32,
    /// `si_addr`.
    pub address: u64,
    pub trap_number: u64,
    /// Of a page fault's error code, only the bits for "write", "user" and "fetch" are kept.
    pub error_code: u64,
}

impl Exception {
    pub const PROTECTION_FAULT: Self = Self {
        signal: SIGSEGV as i32,
        code: SI_KERNEL as i32,
        address: 0,
        trap_number: Self::GENERAL_PROTECTION,
        error_code: 0,
    };

    // Trap numbers.
    pub const INVALID_OPCODE: u64 = 6;
    pub const GENERAL_PROTECTION: u64 = 13;
    pub const PAGE_FAULT: u64 = 14;
    // The bits of a page fault's error code.
    pub const WRITE: u64 = 1 << 1;
    pub const USER: u64 = 1 << 2;
    pub const FETCH: u64 = 1 << 4;
}
