//! A dynamic binary translator from x86-64 to x86-64, whose translations count the work they do.
//!
//! The guest keeps its own addresses, stack and registers; only its instruction pointer is in the
//! code cache. Its caller runs a loop: [`Translator::enter`] says where to jump, the code there
//! leaves by the caller's gate, and [`Translator::leave`] makes the registers the guest's again. So
//! no thread is ever inside the cache while the cache changes.
//!
//! **The count is a function of the guest's instructions alone,** never of what the cache holds.
//! Backward branches, calls, returns, indirect branches and running into the next page each charge
//! the weight of the block that they lead to. Every loop has one of those. A native guest's
//! translations have weights of their own, in `least`, or are `lean` and count nothing.

#![no_std]
#![allow(unsafe_code)]

extern crate alloc;

mod branches;
mod cache;
mod decode;
mod emit;
mod exits;
mod heads;
mod lean;
mod least;
mod marks;
mod pages;
mod probe;
mod region;
pub mod revealing;
mod rewrite;
mod run;
mod targets;
mod undefined;

use tidelock_protocol::counted::{CodePage, Cycle, Update};

pub use decode::{build_decoder_tables, may_fault, repeated_store};
pub use lean::Interruption;
pub use region::REGION_BYTES;
pub use run::Translator;

/// The real process in which the guest and the translator run.
///
/// # Safety
/// A page for which `code_page` answers must be readable, and must stay as it was described until
/// [`Translator::invalidate`] is called for it.
pub unsafe trait Process {
    /// `None` if the guest may not execute the page that starts at this address.
    fn code_page(&mut self, page: u64) -> Option<CodePage>;
    /// If the aliased `page` can for now change only by this process's stores, to the page itself and to at most one other, returns
    /// that other, or else the page as an alias that isn't writable. Before there is any further way, [`Translator::invalidate_shared`] must be called.
    fn sole_alias(&mut self, _page: u64) -> Option<Alias> {
        None
    }
    /// Takes the right to write a writable code page away, or gives it back.
    fn set_writable(&mut self, page: u64, is_writable: bool);
    /// Whether to make a lean translation of a block that could run natively. If not, the guest stops with [`Stop::Declined`].
    fn wants_block(&mut self, _address: u64) -> bool {
        true
    }
    /// A block is about to be translated.
    fn count_block(&mut self) {}
    /// Whether to translate no instruction beyond a branch until the guest gets there, and to call [`Self::cover`].
    fn notes_coverage(&mut self) -> bool {
        false
    }
    /// The guest is about to run the instructions at these addresses, perhaps for the first time.
    fn cover(&mut self, _addresses: core::ops::Range<u64>) {}
    /// Returns false if the memory can't be read.
    fn read(&mut self, address: u64, into: &mut [u8]) -> bool;
    /// The bases of `fs` and `gs`.
    fn segment_bases(&mut self) -> [u64; 2];
    /// A hash of the running thread's x87 and vector registers.
    fn hash_of_vectors(&mut self) -> u64;
    /// Whether a debugger wants to stop before the instruction at `address`. After a new breakpoint is
    /// set, the caller must [flush](Translator::flush).
    fn has_breakpoint(&mut self, address: u64) -> bool;
}

/// A second mapping of a page of code. It too stays as it was described until [`Translator::invalidate`] is called for it.
#[derive(Clone, Copy)]
pub struct Alias {
    pub page: u64,
    pub is_writable: bool,
}

/// Why the guest can't go on without its kernel. Its `rip` is at an instruction that has not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The instruction is `syscall`, and the one after it is at `next`.
    Syscall {
        next: u64,
    },
    /// The instruction would show the real processor.
    Emulated,
    /// The instruction is a far branch, which would leave the cache.
    FarBranch,
    /// The instruction is a `popf` that would set the trap flag.
    TrapFlag,
    /// The instruction is `shld` or `shrd` of 16 bits by more than 16, whose result each vendor defines.
    OverlongShift,
    /// The instruction is invalid, and has so many prefixes that a processor may find it too long first.
    LongInvalid,
    /// The instruction also runs outside the cache, where the processor may do something else than a translation.
    Doubtful,
    /// The instruction branches to an address that isn't canonical.
    BadTarget,
    /// The instruction can't be fetched from this address.
    NotExecutable {
        address: u64,
    },
    /// The cache has no block here, and the process [wants](Process::wants_block) none.
    Declined,
    /// The slice is over. The instruction may be an unlocked update.
    SliceOver {
        update: Option<Update>,
    },
    /// The thread goes round in a cycle that changes nothing.
    Cycle(Cycle),
    /// These two are for a debugger. They don't end the slice, and they change nothing of the count.
    Breakpoint,
    Stepped,
}
