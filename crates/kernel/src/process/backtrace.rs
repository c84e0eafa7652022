//! Where the current thread is: a line of `file+address` for each frame, innermost first. The
//! addresses are those that the file was linked for, as `addr2line` wants them.
//!
//! Frames are found by the files' unwinding tables, and by frame pointers in code that has none,
//! such as Go's and generated code. All of it is read from the guest, so nothing is trusted.

use core::fmt::Write;
use core::ops::Range;

use gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, EhFrameOffset, LittleEndian, RegisterRule,
    UnwindContext, UnwindSection, X86_64,
};
use tidelock_protocol::record::FAULTED_HERE;

use crate::memory::Module;
use crate::platform::Registers;
use crate::prelude::*;
use crate::user::UserMemory;
use crate::{memory, signal};

const MAX_FRAMES: usize = 32;
/// It must fit a record, however long the files' paths are.
const ENOUGH_TEXT_BYTES: usize = 32 << 10;
const MAX_TABLE_BYTES: u64 = 16 << 20;

/// The registers by which compilers find a frame.
#[derive(Clone, Copy)]
struct Frame {
    /// In a caller, this is inside its call instruction, which may be the last of its function.
    place: u64,
    stack: u64,
    base: u64,
    /// Whether the frame inside it is that of a signal handler.
    is_interrupted: bool,
}

impl From<Registers> for Frame {
    fn from(registers: Registers) -> Self {
        Self {
            place: registers.rip,
            stack: registers.rsp,
            base: registers.rbp,
            is_interrupted: false,
        }
    }
}

pub fn capture(kernel: &mut Kernel) -> String {
    let mut text = String::new();
    for (frame, module) in frames(kernel) {
        let _never_fails = match &module {
            Some(it) => write!(
                text,
                "{}+{:#x}",
                String::from_utf8_lossy(&it.path),
                frame.place.wrapping_sub(it.bias)
            ),
            None => write!(text, "{:#x}", frame.place),
        };
        let has_faulted = frame.is_interrupted && kernel.thread().signals.last_exception.is_some();
        text.extend(has_faulted.then_some(FAULTED_HERE).into_iter().chain(["\n"]));
        if text.len() >= ENOUGH_TEXT_BYTES {
            break;
        }
    }
    text
}

fn frames(kernel: &mut Kernel) -> Vec<(Frame, Option<Module>)> {
    let (mut next, mut frames) = (Some(Frame::from(kernel.context().registers)), Vec::new());
    while let Some(frame) = next.filter(|_| frames.len() < MAX_FRAMES) {
        let module = memory::module_at(kernel, frame.place);
        let index = module.as_ref().and_then(|it| it.unwinding_index.clone());
        next = match index.and_then(|index| find_entry(&kernel.user, index, frame.place)) {
            Some(entry) => step_by_table(&kernel.user, entry, frame),
            // A call through a bad pointer has pushed nothing but its return address.
            None if (frames.is_empty() || frame.is_interrupted)
                && word(&kernel.user, frame.place).is_none() =>
            {
                caller_at(&kernel.user, frame.stack, frame.base)
            }
            None => word(&kernel.user, frame.base)
                .and_then(|base| caller_at(&kernel.user, frame.base + 8, base)),
        };
        frames.push((frame, module));
    }
    frames
}

fn word(user: &UserMemory, address: u64) -> Option<u64> {
    let mut word = [0; 8];
    user.overhear(address, &mut word).ok().map(|()| u64::from_le_bytes(word))
}

fn bytes(user: &UserMemory, range: Range<u64>) -> Option<Vec<u8>> {
    let length = range.end.checked_sub(range.start).filter(|&length| length <= MAX_TABLE_BYTES)?;
    let mut bytes = vec![0; length as usize];
    user.overhear(range.start, &mut bytes).ok().map(|()| bytes)
}

/// The frame whose return address is stored at `slot`.
fn caller_at(user: &UserMemory, slot: u64, base: u64) -> Option<Frame> {
    Some(Frame {
        place: word(user, slot)?.checked_sub(1)?,
        stack: slot + 8,
        base,
        is_interrupted: false,
    })
}

/// An entry of `.eh_frame`, in a copy of the section from its common entry on.
struct Entry {
    section: Vec<u8>,
    bases: BaseAddresses,
    offset: EhFrameOffset,
}

impl Entry {
    fn read(user: &UserMemory, address: u64) -> Option<Self> {
        let head = word(user, address)?;
        let (start, end) =
            ((address + 4).checked_sub(head >> 32)?, address + 4 + (head & 0xffff_ffff));
        let (bases, offset) =
            (BaseAddresses::default().set_eh_frame(start), address.checked_sub(start)?);
        Some(Self {
            section: bytes(user, start..end)?,
            bases,
            offset: EhFrameOffset(offset as usize),
        })
    }

    fn parse(&self) -> Option<(EhFrame<Slice<'_>>, gimli::FrameDescriptionEntry<Slice<'_>>)> {
        let section = EhFrame::new(&self.section, LittleEndian);
        Some((
            section,
            section.fde_from_offset(&self.bases, self.offset, EhFrame::cie_from_offset).ok()?,
        ))
    }
}

type Slice<'a> = gimli::EndianSlice<'a, LittleEndian>;

fn find_entry(user: &UserMemory, index: Range<u64>, place: u64) -> Option<Entry> {
    let (bases, index) =
        (BaseAddresses::default().set_eh_frame_hdr(index.start), bytes(user, index)?);
    let index = EhFrameHdr::new(&index, LittleEndian).parse(&bases, 8).ok()?;
    let entry = Entry::read(user, index.table()?.lookup(place, &bases).ok()?.direct().ok()?)?;
    entry.parse()?.1.contains(place).then_some(entry)
}

fn step_by_table(user: &UserMemory, entry: Entry, frame: Frame) -> Option<Frame> {
    let (section, function) = entry.parse()?;
    if function.is_signal_trampoline() {
        let registers = signal::interrupted_registers(user, frame.stack)?;
        return Some(Frame { is_interrupted: true, ..registers.into() });
    }
    let mut context = Box::new(UnwindContext::new());
    let row =
        function.unwind_info_for_address(&section, &entry.bases, &mut context, frame.place).ok()?;
    let top = match *row.cfa() {
        CfaRule::RegisterAndOffset { register: X86_64::RSP, offset } => {
            frame.stack.wrapping_add_signed(offset)
        }
        CfaRule::RegisterAndOffset { register: X86_64::RBP, offset } => {
            frame.base.wrapping_add_signed(offset)
        }
        _ => return None,
    };
    let slot = |register| match row.register(register) {
        Some(RegisterRule::Offset(offset)) => Some(top.wrapping_add_signed(offset)),
        _ => None,
    };
    let base = slot(X86_64::RBP).map_or(Some(frame.base), |slot| word(user, slot))?;
    Some(Frame { stack: top, ..caller_at(user, slot(X86_64::RA)?, base)? })
}
