//! Turns the guest's instructions into a translation. Most are copied. Branches and operands that
//! are relative to `rip` are rewritten by editing their bytes, so no encoder is needed.
//!
//! What is added writes nothing to the guest's stack that the guest wouldn't, and leaves its defined flags alone.

use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic};
use tidelock_protocol::counted::CodePage;

use crate::Process;
use crate::branches::Unaimed;
use crate::decode::{self, Decoded, MAX_INSTRUCTION_BYTES, code, page_of};
use crate::emit::*;
use crate::exits::Reason;
use crate::heads::{Entries, compare, head};
use crate::least;
use crate::marks::MarkKind;
use crate::region::*;
use crate::undefined::{Undefined, clear_condition_codes};

/// Translates a block that was first reached by `edge`.
pub fn block(
    out: &mut Emitter,
    block: &[Decoded],
    edge: Edge,
    CodePage { is_aliased, runs_natively, .. }: CodePage,
    process: &mut impl Process,
) -> Entries {
    let (mut entries, is_counted) = (head(out, block, edge, is_aliased), out.is_counted);
    let (start, last) = (block[0].instruction.ip(), &block[block.len() - 1].instruction);
    let page = Some(page_of(start)).filter(|&page| page == page_of(last.next_ip() - 1));
    let (inner, first_mark) =
        (if out.is_lean && !is_aliased { block } else { &[] }, out.marks.len());
    let mut body =
        Body { page, inner, is_aliased, is_step: false, ..Body::of_step(out, runs_natively) };
    body.block(part_to_translate(block, process), process);
    body.aim_branches(first_mark);
    if is_aliased && !out.is_lean {
        let mut checked = |edge, onward| {
            let entry = out.here();
            compare(out, block, edge);
            out.relative(JMP, onward, &[]);
            entry
        };
        entries[Edge::Plain] = checked(Edge::Plain, entries[Edge::Plain]);
        // New bytes may have another weight, so they must be come to by the same kind of edge.
        entries[Edge::Forward] = if is_counted {
            entries[Edge::Plain]
        } else {
            checked(Edge::Forward, entries[Edge::Forward])
        };
    }
    entries
}

/// Returns all of `block`, or only its first run if coverage is noted. A forward edge then leads to the rest, and that
/// charges nothing for what could have been part of this block, so the count is the same.
fn part_to_translate<'a>(block: &'a [Decoded], process: &mut impl Process) -> &'a [Decoded] {
    if !process.notes_coverage() {
        return block;
    }
    let run = least::runs(block).next().unwrap_or(block);
    process.cover(run[0].instruction.ip()..run[run.len() - 1].instruction.next_ip());
    run
}

/// Translates one instruction, to be run once. All its ways out leave the cache. Unless it is to be
/// `as_in_block`, it is simply run, even if it is one that a block would charge for or leave to a step.
/// A string instruction may be given another `count`.
pub fn step(
    out: &mut Emitter,
    decoded: &Decoded,
    CodePage { runs_natively, .. }: CodePage,
    as_in_block: bool,
    count: Option<u64>,
    process: &mut impl Process,
) -> u32 {
    let entry = out.here();
    if process.notes_coverage() {
        process.cover(decoded.instruction.ip()..decoded.instruction.next_ip());
    }
    if let Some(count) = count.filter(|_| !process.has_breakpoint(decoded.instruction.ip())) {
        out.load_constant(RCX, count);
    }
    let mut body = Body { runs_any_instruction: !as_in_block, ..Body::of_step(out, runs_natively) };
    if body.instruction(decoded, &[], process) {
        body.fall_through(&decoded.instruction);
    }
    entry
}

pub struct Body<'a> {
    pub out: &'a mut Emitter,
    /// The page of the block, if it has only one.
    page: Option<u64>,
    is_aliased: bool,
    /// See [`CodePage::runs_natively`].
    pub runs_natively: bool,
    pub is_step: bool,
    runs_any_instruction: bool,
    /// The instructions to which a branch of this block leads with no exit.
    pub inner: &'a [Decoded],
    pub unaimed: Unaimed,
}

impl<'a> Body<'a> {
    fn of_step(out: &'a mut Emitter, runs_natively: bool) -> Self {
        Self {
            out,
            page: None,
            runs_natively,
            is_aliased: false,
            is_step: true,
            runs_any_instruction: false,
            inner: &[],
            unaimed: Unaimed::default(),
        }
    }

    fn block(&mut self, block: &[Decoded], process: &mut impl Process) {
        // A store may change the very next instruction, so aliased code is compared again after each.
        let is_aliased = self.is_aliased;
        for run in block.split_inclusive(|one| is_aliased && decode::may_store(&one.instruction)) {
            if run[0].instruction.ip() != block[0].instruction.ip() {
                compare(self.out, run, Edge::Plain);
            }
            if !(0..run.len()).all(|at| self.instruction(&run[at], &run[at + 1..], process)) {
                return;
            }
        }
        self.fall_through(&block[block.len() - 1].instruction);
    }

    pub fn is_local(&self, target: u64) -> bool {
        self.page == Some(page_of(target))
    }

    pub fn goto(&mut self, opcode: &[u8], edge: Edge, target: u64) {
        let edge = if self.out.is_lean { Edge::Plain } else { edge };
        if self.is_step {
            self.out.exit(opcode, Reason::Goto(edge), target);
        } else {
            self.out.linkable_exit(opcode, edge, target, self.is_local(target));
        }
    }

    fn fall_through(&mut self, last: &Instruction) {
        let is_new_page = page_of(last.next_ip()) != page_of(last.ip());
        let edge = match last.flow_control() {
            _ if is_new_page => Edge::Counted,
            FlowControl::ConditionalBranch => self.out.forward(),
            _ => Edge::Plain,
        };
        self.out.mark_if_lean(last.next_ip());
        self.goto(JMP, edge, last.next_ip());
    }

    /// Returns whether control may go on to the next instruction.
    fn instruction(
        &mut self,
        decoded: &Decoded,
        following: &[Decoded],
        process: &mut impl Process,
    ) -> bool {
        let instruction = &decoded.instruction;
        let ip = instruction.ip();
        match instruction.flow_control() {
            _ if process.has_breakpoint(ip) => self.out.refuse(Reason::Breakpoint, ip),
            _ if crate::revealing::is_emulated(instruction) => {
                self.out.refuse(Reason::Emulated, ip)
            }
            FlowControl::Next | FlowControl::Interrupt => {
                let undefined =
                    self.out.is_counted.then(|| Undefined::after(instruction, following)).flatten();
                undefined.inspect(|it| it.prepare(self.out));
                self.straight(decoded);
                undefined.inspect(|it| it.clear(self.out));
                return true;
            }
            _ if self.runs_natively
                && !decode::is_ordinary_branch(instruction, code(ip, instruction.len())) =>
            {
                self.out.refuse(Reason::Doubtful, ip)
            }
            FlowControl::ConditionalBranch => {
                self.direct_jump(instruction);
                return true;
            }
            _ if decode::is_far_branch(instruction) => self.out.refuse(Reason::FarBranch, ip),
            _ => return self.branch(instruction),
        }
        false
    }

    fn straight(&mut self, decoded: &Decoded) {
        let instruction = &decoded.instruction;
        let ip = instruction.ip();
        if !self.runs_any_instruction
            && !self.out.is_lean
            && let Some(element_bytes) = decode::repeated_bytes(instruction)
        {
            self.step_long_string(ip);
            // A comparison may end at once, and a native guest's work must not be overstated.
            if self.out.is_counted || decode::repeat_condition(instruction).is_none() {
                self.count_string(element_bytes);
            }
        }
        if matches!(instruction.mnemonic(), Mnemonic::Shld | Mnemonic::Shrd)
            && instruction.op1_register().is_gpr16()
            && self.out.is_counted
        {
            self.check_short_shift(instruction);
        }
        if self.out.is_counted {
            clear_condition_codes(instruction, self.out);
        }
        if matches!(instruction.code(), Code::Popfq | Code::Popfw) {
            self.out.mark(ip, MarkKind::Rewritten);
            // This changes the flags, so it must fault wherever `popf` would.
            self.out.put(match instruction.code() {
                Code::Popfw => &[0x66, 0xf7, 0x04, 0x24, 0, 1], // test word [rsp], 0x100
                _ => &[0x48, 0xf7, 0x04, 0x24, 0, 1, 0, 0],     // test qword [rsp], 0x100
            });
            self.out.exit(JNZ, Reason::TrapFlag, ip);
        }
        if instruction.is_ip_rel_memory_operand() {
            self.far_operand(decoded);
        } else if instruction.code() == Code::Bswap_r16 && self.out.is_counted {
            // The manuals leave its result undefined, and both makes give 0.
            let number = instruction.op0_register().number() as u8;
            self.out.put(&[0x66, 0x40 | number >> 3, 0xb8 | number & 7, 0, 0]);
        } else if instruction.code() != Code::Pause {
            let is_string = self.is_aliased && decode::repeated_bytes(instruction).is_some();
            self.out.mark(ip, if is_string { MarkKind::AliasedString } else { MarkKind::Copies });
            self.out.put(code(ip, instruction.len()));
        }
    }

    /// Leaves the cache if a double shift of 16 bits is by more than that.
    fn check_short_shift(&mut self, instruction: &Instruction) {
        let out = &mut *self.out;
        out.save(RCX, SAVED_RCX);
        if let Ok(count) = instruction.try_immediate(2) {
            out.load_constant(RCX, count);
        }
        out.put(&[0x8d, 0x0c, 0xcd, 0, 0, 0, 0, 0x0f, 0xb6, 0xc9]); // lea ecx, [8 * rcx]; movzx ecx, cl
        out.put(&[0x8d, 0x49, 15 * 8, 0x0f, 0xb6, 0xcd]); // lea ecx, [rcx + 15 * 8]; movzx ecx, ch
        out.skip(JRCXZ, |out| {
            out.restore(RCX, SAVED_RCX);
            out.exit(JMP, Reason::OverlongShift, instruction.ip());
        });
        out.restore(RCX, SAVED_RCX);
    }

    /// A long string is run as a step, so that it can end the slice, and so that one that stops early is
    /// charged only for what it did.
    fn step_long_string(&mut self, ip: u64) {
        let out = &mut *self.out;
        out.save(RCX, SAVED_RCX);
        out.put(&[0x66, 0xb9, 0, 0]); // mov cx, 0
        out.skip(JRCXZ, |out| {
            out.restore(RCX, SAVED_RCX);
            out.exit(JMP, Reason::Step, ip);
        });
        out.restore(RCX, SAVED_RCX);
    }

    /// Charges for the elements that `rcx` asks for.
    fn count_string(&mut self, element_bytes: u8) {
        let out = &mut *self.out;
        out.save(R11, SAVED_R11);
        out.restore(R11, STRING_BYTES);
        let scale = element_bytes.ilog2() as u8;
        out.put(&[0x4d, 0x8d, 0x1c, scale << 6 | 0x0b]); // lea r11, [r11 + bytes * rcx]
        out.save(R11, STRING_BYTES);
        out.restore(R11, SAVED_R11);
    }

    /// The cache is out of the reach of an operand that is relative to `rip`, so a register is
    /// borrowed to hold its address.
    fn far_operand(&mut self, &Decoded { ref instruction, displacement_at }: &Decoded) {
        let (out, ip, address) =
            (&mut *self.out, instruction.ip(), instruction.ip_rel_memory_address());
        let first = instruction.op0_register().number() as u8;
        const RSP: u8 = 4;
        match instruction.code() {
            Code::Lea_r64_m => {
                out.mark_if_lean(ip);
                return out.load_constant(first, address);
            }
            // A load can borrow its own destination, and needn't give it back.
            code @ (Code::Mov_r64_rm64 | Code::Mov_r32_rm32)
                if !instruction.has_segment_prefix() && first & 7 != RSP =>
            {
                out.mark(ip, MarkKind::Borrowed(first));
                out.save(first, SAVED_BASE);
                out.load_constant(first, address);
                let wide = u8::from(code == Code::Mov_r64_rm64) << 3;
                return out.put(&[
                    0x40 | wide | ((first >> 3) * 5),
                    0x8b,
                    0x40 | ((first & 7) * 9),
                    0,
                ]);
            }
            _ => {}
        }
        let mut copy = [0; MAX_INSTRUCTION_BYTES as usize];
        let copy = &mut copy[..instruction.len()];
        copy.copy_from_slice(code(ip, copy.len()));
        let modrm = usize::from(displacement_at) - 1;
        copy[modrm + 1..][..4].fill(0);
        // `rsi`, `rdi` and `rbx`, which a prefix may turn into others. The decoder knows.
        let base = [6, 7, 3].into_iter().find_map(|field| {
            copy[modrm] = copy[modrm] & 0x38 | 0x80 | field;
            let base = Decoder::new(64, copy, DecoderOptions::NONE).decode().memory_base();
            let base = base.full_register();
            let mut operands = 0..instruction.op_count();
            let is_named = operands.any(|it| instruction.op_register(it).full_register() == base);
            (!is_named).then(|| base.number() as u8)
        });
        let base = base.expect("no instruction names three general registers and memory");
        out.mark(ip, MarkKind::Borrowed(base));
        out.save(base, SAVED_BASE);
        out.load_constant(base, address);
        out.put(copy);
        out.restore(base, SAVED_BASE);
    }
}
