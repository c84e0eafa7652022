//! Rewrites jumps, calls and returns.

use iced_x86::{Code, FlowControl, Instruction, Mnemonic};

use crate::decode::{self, code};
use crate::emit::*;
use crate::exits::Reason;
use crate::lean;
use crate::marks::MarkKind;
use crate::region::*;
use crate::rewrite::Body;

const UD2: &[u8] = &[0x0f, 0x0b];
const HLT: &[u8] = &[0xf4];

/// The branches of a lean block whose targets are known only once all of it has been written.
#[derive(Default)]
pub struct Unaimed {
    /// Where each has its displacement, and the guest's target, unless it is an indirect call.
    branches: [(u32, Option<u64>); decode::MAX_LEAN_BRANCHES],
    count: usize,
}

impl Unaimed {
    fn write(&mut self, out: &mut Emitter, opcode: &[u8], target: Option<u64>) {
        out.relative(opcode, Emitter::MISS, &[]);
        self.branches[self.count] = (out.here() - 4, target);
        self.count += 1;
    }
}

impl Body<'_> {
    fn jump(&mut self, opcode: &[u8], edge: Edge, target: u64) {
        if self.inner.binary_search_by_key(&target, |one| one.instruction.ip()).is_ok() {
            self.unaimed.write(self.out, opcode, Some(target));
        } else {
            self.goto(opcode, edge, target);
        }
    }

    pub fn direct_jump(&mut self, instruction: &Instruction) {
        self.out.mark_if_lean(instruction.ip());
        let target = instruction.near_branch_target();
        let edge =
            if decode::is_backward(instruction) { Edge::Counted } else { self.out.forward() };
        if instruction.is_jcc_short_or_near() {
            return self.jump(&[0x0f, 0x80 + instruction.condition_code() as u8 - 1], edge, target);
        }
        // `loop` and `jrcxz` have only a short form. It is aimed past a short jump, at a long one.
        if instruction.flow_control() == FlowControl::ConditionalBranch {
            let bytes = code(instruction.ip(), instruction.len() - 1);
            let (&opcode, prefixes) = bytes.split_last().expect("it has an opcode");
            // Only the address size counts. AMD's processors would heed other prefixes too.
            if prefixes.contains(&0x67) {
                self.out.put(&[0x67]);
            }
            self.out.put(&[opcode, 2, SHORT_JMP, 5]);
        }
        self.jump(JMP, edge, target);
    }

    /// Returns whether control comes back to what is written next.
    pub fn branch(&mut self, instruction: &Instruction) -> bool {
        let ip = instruction.ip();
        match instruction.code() {
            Code::Syscall => {
                self.out.refuse(Reason::Syscall { bytes: instruction.len() as u8 }, ip)
            }
            Code::Jmp_rel8_64 | Code::Jmp_rel32_64 => self.direct_jump(instruction),
            Code::Call_rel32_64 if self.makes_real_calls() => {
                let target = instruction.near_branch_target();
                let is_local = self.is_local(target);
                self.borrow_for(instruction, false);
                self.out.real_call(instruction.next_ip(), R11, |out, call| {
                    out.linkable_exit(call, Edge::Call, target, is_local)
                });
            }
            Code::Call_rel32_64 => {
                self.out.mark(ip, MarkKind::Rewritten);
                self.out.push_constant(instruction.next_ip());
                self.goto(JMP, Edge::Counted, instruction.near_branch_target());
            }
            Code::Jmp_rm64 | Code::Call_rm64 | Code::Retnq | Code::Retnq_imm16 => {
                self.indirect_branch(instruction)
            }
            // What is left faults: it is privileged or invalid.
            _ => {
                use Mnemonic::*;
                let is_privileged =
                    matches!(instruction.mnemonic(), Sysret | Sysretq | Sysexit | Sysexitq);
                let is_too_long = match instruction.is_invalid() {
                    true => decode::is_too_long(code(ip, instruction.len())),
                    false => Some(false),
                };
                let Some(is_too_long) = is_too_long else {
                    self.out.refuse(Reason::LongInvalid, ip);
                    return false;
                };
                self.out.mark(ip, MarkKind::Rewritten);
                self.out.put(if is_privileged || is_too_long { HLT } else { UD2 });
            }
        }
        self.makes_real_calls() && decode::is_call(instruction)
    }

    /// With a count at both ends, keeping the processor's stack of returns in step costs what it saves.
    fn makes_real_calls(&self) -> bool {
        self.out.is_lean && !self.is_step
    }

    fn borrow_for(&mut self, branch: &Instruction, borrows_rcx: bool) {
        let is_real_call = self.makes_real_calls() && decode::is_call(branch);
        let call_bytes = if is_real_call { branch.len() as u8 } else { 0 };
        self.out.mark(branch.ip(), MarkKind::Branch { borrows_rcx, call_bytes });
        self.out.save(R11, SAVED_R11);
        if borrows_rcx {
            self.out.save(RCX, SAVED_RCX);
        }
    }

    fn indirect_branch(&mut self, instruction: &Instruction) {
        let is_return = instruction.flow_control() == FlowControl::Return;
        self.borrow_for(instruction, !(is_return && self.makes_real_calls()));
        self.out.relative(&[0xc7, 0x05], LAST_BRANCH, &self.out.here().to_le_bytes());
        if is_return {
            self.out.put(&[0x41, 0x5b]); // pop r11
        } else {
            self.load_target(instruction);
        }
        match instruction.code() {
            Code::Call_rm64 => {
                if self.runs_natively {
                    self.check_target(instruction.ip());
                }
                if self.makes_real_calls() {
                    return self.out.real_call(instruction.next_ip(), RCX, |out, call| {
                        self.unaimed.write(out, call, None)
                    });
                }
                self.out.push_constant(instruction.next_ip());
            }
            Code::Retnq_imm16 => {
                self.out.put(&[0x48, 0x8d, 0xa4, 0x24]); // lea rsp, [rsp + immediate]
                self.out.put(&u32::from(instruction.immediate16()).to_le_bytes());
            }
            _ => {}
        }
        if self.is_step {
            self.out.miss();
        } else if is_return && self.makes_real_calls() {
            self.out.real_return();
        } else {
            self.out.look_up();
        }
    }

    /// The block has been written, and its marks begin at this index.
    pub fn aim_branches(&mut self, first_mark: usize) {
        for &(site, target) in &self.unaimed.branches[..self.unaimed.count] {
            let Some(target) = target else {
                // Each indirect call has a jump of its own, so that the processor predicts it by itself.
                self.out.aim(site, self.out.here());
                self.out.put(&[0x48, 0x89, 0x0c, 0x24]); // mov [rsp], rcx
                self.out.look_up();
                continue;
            };
            match lean::find(self.out.marks.range(first_mark..self.out.marks.len()), target) {
                Some((offset, _)) => self.out.aim(site, offset),
                None => self
                    .out
                    .overwrite(site, |out| out.linkable_exit(&[], Edge::Plain, target, true)),
            }
        }
    }

    /// Leaves the cache unless `r11` is a user's address. A processor may refuse a call before it has pushed.
    fn check_target(&mut self, ip: u64) {
        self.out.load_constant(RCX, 47);
        self.out.put(&[0xc4, 0xc2, 0xf3, 0xf7, 0xcb]); // shrx rcx, r11, rcx
        self.out.skip(JRCXZ, |out| {
            out.restore(RCX, SAVED_RCX);
            out.restore(R11, SAVED_R11);
            out.exit(JMP, Reason::Doubtful, ip);
        });
    }

    /// Turns `jmp` or `call` into `mov r11` from the same operand.
    fn load_target(&mut self, instruction: &Instruction) {
        let bytes = code(instruction.ip(), instruction.len());
        let opcode = bytes.iter().position(|&byte| byte == 0xff).expect("no prefix is that byte");
        let is_far = instruction.is_ip_rel_memory_operand();
        if is_far {
            self.out.load_constant(R11, instruction.ip_rel_memory_address());
        }
        match instruction.segment_prefix() {
            iced_x86::Register::FS => self.out.put(&[0x64]),
            iced_x86::Register::GS => self.out.put(&[0x65]),
            _ => {}
        }
        if is_far {
            return self.out.put(&[0x4d, 0x8b, 0x1b]); // mov r11, [r11]
        }
        let prefixes = &bytes[..opcode];
        if prefixes.contains(&0x67) {
            self.out.put(&[0x67]);
        }
        // REX counts only as the last prefix. Its bits for the base and the index are kept.
        let rex = prefixes.last().filter(|&last| last & 0xf0 == 0x40).map_or(0, |rex| rex & 3);
        self.out.put(&[0x4c | rex, 0x8b, bytes[opcode + 1] & 0xc7 | (R11 & 7) << 3]);
        self.out.put(&bytes[opcode + 2..]);
    }
}
