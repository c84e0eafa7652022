//! Judges whether the processor itself may run a page of generated code. It may unless some bytes that
//! could begin an instruction of the [table](crate::revealing) are left unexplained.
//!
//! Those of a [rare](is_rare) instruction are never explained. Those of a short one are in nearly every
//! page, as part of an operand or of data, and there are three grounds for saying so:
//!
//! - control has come to an instruction that has them inside it;
//! - they are inside an instruction that ends a much longer run of plausible ones than any that leads to them;
//! - little that is plausible leads to them, and nothing plausible follows.

use core::ops::Range;

use iced_x86::{Code, Decoder, DecoderError, DecoderOptions, FlowControl, Instruction, Mnemonic};
use tidelock_protocol::layout::PAGE_BYTES;

use crate::decode::{MAX_INSTRUCTION_BYTES, is_far_branch};
use crate::revealing::{could_be_odd_branch, is_rare, prefix_count, reads_system_tables, trap_for};

/// How many bytes before a place are decoded to judge it.
pub const BYTES_BEFORE: usize = 64;
pub const BYTES_AFTER: usize = MAX_INSTRUCTION_BYTES as usize;
const WINDOW_BYTES: usize = BYTES_BEFORE + PAGE_BYTES as usize + BYTES_AFTER;
/// A run of usual instructions that is this much longer than any other is taken to be the real one.
const LEAD_BYTES: usize = 16;
/// Such a run of this length may be code, whatever follows it.
const CODE_BYTES: usize = 32;
/// What is plausible for this many instructions may be code.
const ONWARD_INSTRUCTIONS: usize = 24;
/// A routine that hides in an operand has at most this many.
const HIDDEN_INSTRUCTIONS: usize = 5;

/// A page, with as much of its neighbours as [`BYTES_BEFORE`] and [`BYTES_AFTER`] say, if they hold code.
pub struct Window<'a> {
    pub bytes: &'a [u8],
    pub page: Range<usize>,
    /// Whether the processor faults at `cpuid`, as every one does at `rdtsc`.
    pub traps_cpuid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// If it `leans_back`, that holds only until the page before it changes.
    Clean { leans_back: bool },
    /// The bytes at this place in the window may be an instruction. More entries may show that they are not.
    Unexplained(usize),
    /// The bytes at this place keep the page in the translator until it changes.
    Revealing(usize),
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
    is_executable: &'a mut dyn FnMut(usize) -> bool,
}

impl Window<'_> {
    /// `entries` are places in the window to which control has come. `is_executable` is asked about places
    /// outside the page, which are counted (wrapping) from the window too.
    pub fn judge(
        &self,
        entries: impl Iterator<Item = usize>,
        is_executable: &mut dyn FnMut(usize) -> bool,
    ) -> Verdict {
        let decoder = Decoder::new(64, self.bytes, DecoderOptions::NONE);
        let mut scanner =
            Scanner { bytes: self.bytes, decoder, instruction: Instruction::new(), is_executable };
        let mut uses = [Use::Unknown; WINDOW_BYTES];
        for entry in entries {
            if let Err(invalid) = scanner.follow(entry, &self.page, &mut uses) {
                return Verdict::Revealing(invalid);
            }
        }
        let mut leans_back = false;
        for at in self.candidates() {
            match uses[at] {
                _ if scanner.is_never_explained(at) => return Verdict::Revealing(at),
                Use::Start | Use::Opcode => return Verdict::Revealing(at),
                Use::Operand => {}
                Use::Unknown if scanner.is_explained(at, &self.page) => {
                    leans_back |= at < self.page.start + BYTES_BEFORE
                }
                Use::Unknown => return Verdict::Unexplained(at),
            }
        }
        Verdict::Clean { leans_back: leans_back && self.page.start > 0 }
    }

    /// The places at which an instruction of the table could have its opcode, with a byte in the page that says so.
    fn candidates(&self) -> impl Iterator<Item = usize> {
        const MAY_BEGIN: [bool; 256] = {
            let (mut table, mut byte) = ([false; 256], 0);
            while byte < 256 {
                table[byte] =
                    matches!(byte, 0x0f | 0x66 | 0x8e | 0xc4..=0xc7 | 0xd9 | 0xdd | 0xf2 | 0xf3);
                byte += 1;
            }
            table
        };
        let places = self.page.start.saturating_sub(3)..self.page.end;
        places.filter(|&at| MAY_BEGIN[usize::from(self.bytes[at])] && self.is_candidate(at))
    }

    fn is_candidate(&self, at: usize) -> bool {
        let (before, rest) = self.bytes.split_at(at);
        match rest {
            [0x0f, 0x31, ..] | [0x0f, 0x01, 0xf9, ..] => false,
            // See `is_alike_everywhere`.
            [0x0f, 0x00, ..] => false,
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
            _ => [None; 2],
        }
    }

    /// Marks what control reaches in `page` from `entry`. Fails with the place of an instruction that the
    /// decoder doesn't know, and some processor may.
    fn follow(&mut self, entry: usize, page: &Range<usize>, uses: &mut [Use]) -> Result<(), usize> {
        // Each branch has two bytes or more, and adds one place.
        let (mut pending, mut count) = ([0_u16; PAGE_BYTES as usize], 0);
        let mut next = Some(entry).filter(|entry| page.contains(entry));
        while let Some(at) = next {
            let mut onward = [None; 2];
            if uses[at] != Use::Start && self.decode(at) {
                if self.instruction.is_invalid() {
                    return Err(at);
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
        Ok(())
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
            if !(self.decode(at) && self.is_possible() && self.is_usual()) {
                return false;
            } else if self.instruction.flow_control() != FlowControl::Next {
                return self.instruction.code() == Code::Retnq;
            }
            at += self.instruction.len();
        }
        false
    }

    /// Whether the bytes around `at` show that no instruction has its opcode there.
    fn is_explained(&mut self, at: usize, page: &Range<usize>) -> bool {
        let first = at.saturating_sub(BYTES_BEFORE);
        // For each place up to `at`, and then for all beyond it: where the longest run that ends there begins,
        // of possible instructions and of usual ones.
        let mut origins: [[usize; 2]; BYTES_BEFORE + 2] =
            core::array::from_fn(|index| [at.min(first + index); 2]);
        for start in first..at {
            let (end, grades) = match start + prefix_count(&self.bytes[start..at]) == at {
                true => (at, 2),
                false if self.decode(start) && self.is_possible() => {
                    (self.instruction.next_ip() as usize, 1 + usize::from(self.is_usual()))
                }
                false => continue,
            };
            let from = origins[start - first];
            for (longest, origin) in origins[end.min(at + 1) - first][..grades].iter_mut().zip(from)
            {
                *longest = origin.min(*longest);
            }
        }
        let ([possible, usual], [_, covering]) = (origins[at - first], origins[at + 1 - first]);
        covering + LEAD_BYTES <= usual && covering < possible
            || usual + CODE_BYTES > at
                && !self.goes_on(at, page, false, &mut { ONWARD_INSTRUCTIONS })
    }

    /// Whether a routine could go on from `at` by every way, for as long as the `budget` of instructions lasts.
    /// What lies outside `page` could be anything. Only a way that `has_branched` may end in a trap.
    fn goes_on(
        &mut self,
        at: usize,
        page: &Range<usize>,
        has_branched: bool,
        budget: &mut usize,
    ) -> bool {
        /// These begin the instructions of APX, which the decoder doesn't know.
        const NEWER_PREFIXES: [u8; 2] = [0x62, 0xd5];
        if !page.contains(&at) {
            return (self.is_executable)(at);
        } else if *budget == 0 || !self.decode(at) {
            return true;
        }
        *budget -= 1;
        let (instruction, next) = (self.instruction, self.instruction.next_ip() as usize);
        if !self.is_possible() || !self.is_usual() {
            return next > page.end || NEWER_PREFIXES.contains(&self.bytes[at]);
        }
        let onward = match instruction.code() {
            Code::Int3 | Code::Hlt => return has_branched,
            Code::Call_rel32_64 => {
                return (self.is_executable)(instruction.near_branch_target() as usize);
            }
            Code::Sysenter => [Some(next), None],
            _ => self.successors(),
        };
        let has_branched = has_branched || onward[1].is_some();
        onward.into_iter().flatten().all(|next| self.goes_on(next, page, has_branched, budget))
    }

    /// Whether the last instruction is not one that small numbers and addresses decode as far more often.
    fn is_usual(&self) -> bool {
        use Code::*;
        let instruction = &self.instruction;
        match instruction.code() {
            Add_rm8_r8 | Add_r8_rm8 | Adc_rm8_r8 | Adc_r8_rm8 | Sbb_rm8_r8 | Sbb_r8_rm8 => false,
            Mov_AL_moffs8 | Mov_moffs8_AL | Enterq_imm16_imm8 | Xlat_m8 => false,
            Retnq_imm16 => instruction.immediate16().is_multiple_of(8),
            _ if instruction.is_jcc_short() => {
                instruction.near_branch_target() != instruction.next_ip()
            }
            _ => true,
        }
    }

    /// Whether a program could hold the last instruction.
    fn is_possible(&self) -> bool {
        let instruction = &self.instruction;
        match instruction.code() {
            Code::INVALID => false,
            Code::Hlt | Code::Iretq => true,
            // The kernel's trap in an `fxsave`, whose other bytes decode as two instructions.
            Code::Cli => {
                self.bytes[instruction.next_ip() as usize..].starts_with(&[0xae, 0x04, 0x24])
            }
            Code::Add_rm8_r8 => !self.bytes[instruction.ip() as usize..].starts_with(&[0, 0]),
            Code::Int_imm8 => matches!(instruction.immediate8(), 3 | 0x80),
            _ if instruction.is_privileged() || is_far_branch(instruction) => false,
            _ => instruction.mnemonic() != Mnemonic::Int1,
        }
    }
}
