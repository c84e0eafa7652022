//! What a debugger may ask of a host that is paused or halted. Nothing here can change what the
//! host does: there is no way to write to memory or registers, or to choose which thread runs.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// How many pages of a process can be guarded at once.
pub const MAX_GUARDS: usize = 16;
/// So much of a file fits in one answer.
pub const FILE_PIECE_BYTES: usize = crate::mailbox::PART_BYTES / 2;

/// Each is answered with an `Option` of the type that it names, or else of `()`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// `u64`, of a host that has paused at the question's time. The engine asks this, and no debugger.
    Work(crate::counted::WorkQuestion),
    /// [`Process`].
    Describe {
        process: u32,
    },
    /// [`Processor`].
    Registers {
        thread: u32,
    },
    /// `Vec<u8>`, up to the first byte that can't be read. Breakpoints don't show.
    Read {
        process: u32,
        address: u64,
        bytes: u32,
    },
    /// `Vec<u8>`: the text of `/proc/PID/maps`.
    Mappings {
        process: u32,
    },
    /// [`MappedFile`].
    DescribeFile {
        process: u32,
        file: FileOf,
    },
    /// `Vec<u8>`: up to [`FILE_PIECE_BYTES`] of that file, without patches.
    ReadFile {
        process: u32,
        file: FileOf,
        offset: u64,
    },
    /// Sets a breakpoint. All must be in one address space.
    InsertBreakpoint {
        process: u32,
        address: u64,
    },
    RemoveBreakpoint {
        address: u64,
    },
    /// `Vec<u64>`: the breakpoints that have gone with their code, and are now forgotten. Until this is
    /// asked, such a one halts the process whenever it leaves the kernel.
    TakeLostBreakpoints {
        process: u32,
    },
    /// Write-protects a page, so that the next instruction to write there halts the host first. All
    /// guards are lifted by that, by a write of the kernel's, and by any change to the mappings.
    Guard {
        process: u32,
        page: u64,
    },
    Unguard {
        process: u32,
    },
    /// Sets which threads halt the host from now on. With `steps`, the halted thread runs only one
    /// instruction.
    Direct {
        watched: Watched,
        steps: bool,
    },
}

/// Names one of the files that a process has mapped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FileOf {
    Program,
    Address(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MappedFile {
    /// As `/proc/PID/maps` has it.
    pub path: Vec<u8>,
    pub bytes: u64,
    /// Its path in the lower layer, unless it was written or made up during the run.
    pub input: Option<Vec<u8>>,
}

/// The threads that halt the host whenever they are about to leave the kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watched {
    #[default]
    Nobody,
    Thread(u32),
    Everyone,
}

/// A host halts in the middle of a thread's turn, and goes on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    pub cause: Cause,
    pub at: Instant,
    pub process: u32,
    pub thread: u32,
    /// Of the thread's next instruction.
    pub address: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Breakpoint,
    Stepped,
    Watched,
    /// The same, but it is only back at an instruction that had to wait for its stack to grow.
    Retried,
    /// The instruction is about to write to a page that was guarded.
    Store {
        page: u64,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Process {
    /// `None` until its program is loaded.
    pub executable: Option<Vec<u8>>,
    pub auxiliary_vector: Vec<[u64; 2]>,
    pub threads: Vec<Thread>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Thread {
    pub id: u32,
    pub name: String,
    /// The syscall that it is in, and since when.
    pub call: Option<(u16, Instant)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Processor {
    /// `rax`, `rbx`, `rcx`, `rdx`, `rsi`, `rdi`, `rbp`, `rsp`, `r8` to `r15`, and `rip`.
    pub general: [u64; 17],
    pub flags: u64,
    pub fs_base: u64,
    pub gs_base: u64,
    /// See [`crate::xsave`].
    pub xsave: Vec<u8>,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(message).expect("a message is plain data")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
