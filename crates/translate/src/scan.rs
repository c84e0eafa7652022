//! Judges whether the processor itself may run a page of generated code. Once it does, control may enter the page
//! anywhere unseen. So it may not if any bytes could begin an instruction of the [table](crate::revealing), or one that
//! the decoder doesn't know, however much they look like data.
//!
//! The one exception is for bytes inside an instruction to which direct branches lead from a place where control
//! has been. It doesn't hold for those of a [rare](is_rare) instruction.

use core::ops::Range;

use iced_x86::{Code, Decoder, DecoderError, DecoderOptions, FlowControl, Instruction};
use tidelock_protocol::layout::PAGE_BYTES;

use crate::decode::{MAX_INSTRUCTION_BYTES, is_too_long};
use crate::revealing::{
    could_be_odd_branch, is_emulated, is_rare, prefix_count, reads_system_tables, trap_for,
};

/// An instruction with a byte in a page has no more than this many in a neighbour.
pub const MARGIN_BYTES: usize = MAX_INSTRUCTION_BYTES as usize;
const WINDOW_BYTES: usize = PAGE_BYTES as usize + 2 * MARGIN_BYTES;
/// A routine that hides in an operand has at most this many.
const HIDDEN_INSTRUCTIONS: usize = 5;
/// The first bytes of the opcodes of the table, and of odd branches.
const MAY_BEGIN: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0);
    while byte < 256 {
        table[byte] = matches!(byte, 0x0f | 0x66 | 0x8e | 0xc4..=0xc7 | 0xd9 | 0xdd | 0xf2 | 0xf3);
        byte += 1;
    }
    table
};

/// A page, with [`MARGIN_BYTES`] of each neighbour that holds code.
pub struct Window<'a> {
    pub bytes: &'a [u8],
    pub page: Range<usize>,
    /// Whether the processor faults at `cpuid`, as every one does at `rdtsc`.
    pub traps_cpuid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Clean,
    /// Some bytes may be an instruction. More entries may show that they are inside another.
    Unexplained,
    /// The page stays in the translator until it changes.
    Revealing,
}

/// What control is known to do with a byte.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Unknown,
    Operand,
    /// Or a prefix.
    Opcode,
    Start,
}

struct Scanner<'a> {
    bytes: &'a [u8],
    decoder: Decoder<'a>,
    instruction: Instruction,
}

impl Window<'_> {
    /// `entries` are places in the window to which control has come.
    pub fn judge(&self, mut entries: impl Iterator<Item = usize>) -> Verdict {
        let decoder = Decoder::new(64, self.bytes, DecoderOptions::NONE);
        let mut scanner = Scanner { bytes: self.bytes, decoder, instruction: Instruction::new() };
        let mut uses = [Use::Unknown; WINDOW_BYTES];
        if !entries.all(|entry| scanner.follow(entry, &self.page, &mut uses)) {
            return Verdict::Revealing;
        }
        for at in self.candidates() {
            match uses[at] {
                _ if scanner.is_never_explained(at) => return Verdict::Revealing,
                Use::Start | Use::Opcode => return Verdict::Revealing,
                Use::Operand => {}
                Use::Unknown => return Verdict::Unexplained,
            }
        }
        match (0..self.page.end).any(|at| uses[at] == Use::Unknown && scanner.may_differ(at)) {
            true => Verdict::Unexplained,
            false => Verdict::Clean,
        }
    }

    /// The places at which an instruction of the table could have its opcode, and a byte in the page.
    fn candidates(&self) -> impl Iterator<Item = usize> {
        let end = self.page.end + prefix_count(&self.bytes[self.page.end - 1..]);
        let places = 0..end.min(self.bytes.len());
        places.filter(|&at| MAY_BEGIN[usize::from(self.bytes[at])] && self.is_candidate(at))
    }

    fn is_candidate(&self, at: usize) -> bool {
        let (before, rest) = self.bytes.split_at(at);
        match rest {
            [0x0f, 0x31, ..] | [0x0f, 0x01, 0xf9, ..] => false,
            [0x0f, 0xa2, ..] => !self.traps_cpuid,
            // Without a prefix it is `mfence`.
            [0x0f, 0xae, 0xf0, ..] => (before.iter().rev())
                .take_while(|&&byte| prefix_count(&[byte]) == 1)
                .any(|byte| matches!(byte, 0x66 | 0xf2 | 0xf3)),
            [0x66 | 0xf2 | 0xf3, ..] => could_be_odd_branch(rest),
            _ => trap_for(rest).is_some(),
        }
    }
}

impl Scanner<'_> {
    /// Decodes into [`Self::instruction`]. Returns false if the window ends too soon.
    fn decode(&mut self, at: usize) -> bool {
        self.decoder.set_position(at).expect("the place is in the window");
        self.decoder.set_ip(at as u64);
        self.decoder.decode_out(&mut self.instruction);
        self.decoder.last_error() != DecoderError::NoMoreBytes
    }

    /// Where control may go after the last instruction, as far as that says. A call may never return.
    fn successors(&self) -> [Option<usize>; 2] {
        let next = Some(self.instruction.next_ip() as usize);
        let target = || Some(self.instruction.near_branch_target() as usize);
        match self.instruction.flow_control() {
            FlowControl::Next if !self.instruction.is_privileged() => [next, None],
            FlowControl::ConditionalBranch => [next, target()],
            FlowControl::UnconditionalBranch => [None, target()],
            _ if self.instruction.is_call_near() => [None, target()],
            _ => [None; 2],
        }
    }

    /// Marks what control reaches in `page` from `entry`. Returns false at an instruction that the
    /// decoder doesn't know, and some processor may.
    fn follow(&mut self, entry: usize, page: &Range<usize>, uses: &mut [Use]) -> bool {
        // Each branch has two bytes or more, and adds one place.
        let (mut pending, mut count) = ([0_u16; PAGE_BYTES as usize], 0);
        let mut next = Some(entry).filter(|entry| page.contains(entry));
        while let Some(at) = next {
            let mut onward = [None; 2];
            if uses[at] != Use::Start && self.decode(at) {
                if self.instruction.is_invalid() {
                    return false;
                }
                let opcode = prefix_count(&self.bytes[at..]);
                for (index, known) in uses[at..][..self.instruction.len()].iter_mut().enumerate() {
                    *known = (*known).max(if index <= opcode { Use::Opcode } else { Use::Operand });
                }
                uses[at] = Use::Start;
                onward = self.successors().map(|place| place.filter(|place| page.contains(place)));
            }
            if let Some(target) = onward[1] {
                (pending[count], count) = (target as u16, count + 1);
            }
            next = onward[0].or_else(|| {
                count = count.checked_sub(1)?;
                Some(pending[count].into())
            });
        }
        true
    }

    /// Whether chance seldom puts the bytes at `at` inside other instructions. V8 often has those of `lsl` there,
    /// so they count only if they begin a whole routine, as any opcode of two bytes then does.
    fn is_never_explained(&mut self, at: usize) -> bool {
        let rest = &self.bytes[at..];
        is_rare(rest) && !(self.decode(at) && reads_system_tables(&self.instruction))
            || matches!(rest, [0x0f, ..] | [0xd9, 0xf0..=0xff, ..]) && self.returns_soon(at)
    }

    fn returns_soon(&mut self, mut at: usize) -> bool {
        for _ in 0..HIDDEN_INSTRUCTIONS {
            if !self.decode(at) || self.instruction.is_privileged() {
                return false;
            } else if self.instruction.flow_control() != FlowControl::Next {
                return self.instruction.code() == Code::Retnq;
            }
            at += self.instruction.len();
        }
        false
    }

    /// Whether some processor may do with the bytes at `at` what their translation doesn't.
    fn may_differ(&mut self, at: usize) -> bool {
        let rest = &self.bytes[at..self.bytes.len().min(at + MARGIN_BYTES)];
        let prefixes = prefix_count(rest);
        // These lead to the maps in which vendors put new instructions.
        let is_escape = matches!(rest[prefixes..], [0x0f | 0x62 | 0x8f | 0xc4 | 0xc5 | 0xd5, ..]);
        if !(is_escape || prefixes > 0 || MAY_BEGIN[usize::from(rest[0])]) {
            false
        } else if self.decode(at) && !self.instruction.is_invalid() {
            is_emulated(&self.instruction)
        } else {
            is_escape || is_too_long(&rest[..self.instruction.len()]).is_none()
        }
    }
}
