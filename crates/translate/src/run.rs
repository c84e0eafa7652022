//! Running a guest: into the cache, out of it, and one instruction at a time where blocks won't do.
//!
//! A *step* is one instruction, translated to be run once. Steps end a slice between any two
//! instructions, follow a thread that may be in a cycle, and get an instruction past a write to its
//! own page. Whether that last kind is needed depends on the cache, so it never changes the count.
//! Nor do a debugger's steps.

use core::num::NonZeroU32;
use core::ops::Range;

use iced_x86::Instruction;
use tidelock_protocol::counted::Slice;
use tidelock_protocol::registers::Registers;

use crate::cache::Cache;
use crate::decode::{self, Decoded, Extent, STRING_BYTES_PER_UNIT};
use crate::emit::{Checkpoint, Edge};
use crate::exits::{self, Reason};
use crate::lean::{self, Interruption};
use crate::marks::MarkKind;
use crate::probe::{Finding, Probe};
use crate::region::*;
use crate::{Process, Stop, heads, rewrite};

/// A longer string instruction is run in parts, between which its slice can end.
const MAX_STEP_ELEMENTS: u64 = 1 << 16;
const ZERO_FLAG: u64 = 1 << 6;

pub struct Translator {
    region: Region,
    cache: Cache,
    decoded: Table<Decoded>,
    probe: Probe,
    slice: Option<Slice>,
    phase: Phase,
    /// How the guest has come to its `rip`, and by which exit if that may be linked.
    arrival: (Edge, Option<NonZeroU32>),
    step: Option<Step>,
    /// What the cache held before the last step was translated.
    before_step: Option<Checkpoint>,
    /// The work in this slice that no counter has.
    stepped_work: u64,
    is_flush_wanted: bool,
    debugger_step: DebuggerStep,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DebuggerStep {
    None,
    Wanted,
    Taken,
}

/// How far the slice has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Blocks,
    Cutting { steps_left: u32 },
    Seeking { steps_left: u32 },
    Probing,
}

/// The step that is under way. It may be tried several times, as it faults on pages that we watch.
#[derive(Default)]
struct Step {
    /// For a string instruction that isn't yet paid for: `rcx` before it, and an element's size.
    string: Option<(u64, u8)>,
    /// What is left of a long one after this step.
    rest: Option<Rest>,
    /// It writes to watched pages within this range.
    written: Option<Range<u64>>,
    /// It stands in for an instruction of a block, and has yet to charge what the block would have.
    as_in_block: bool,
}

#[derive(Clone, Copy)]
struct Rest {
    rip: u64,
    /// These are missing from `rcx` while the step runs.
    elements: u64,
    /// See [`decode::count_mask`] and [`decode::repeat_condition`].
    mask: u64,
    condition: Option<bool>,
}

impl Translator {
    /// Translations leave by jumping to `gate`, with the guest's stack pointer and flags. Unless the guest
    /// `is_counted`, it also runs outside the cache, so what the manuals leave undefined is left to the processor.
    ///
    /// # Safety
    /// `base` is a multiple of 2¹⁹, and [`REGION_BYTES`] from there are mapped as that describes, for
    /// this translator alone.
    pub unsafe fn new(base: u64, gate: u64, is_counted: bool) -> Self {
        // SAFETY: the caller answers for it.
        let region = unsafe { Region::new(base) };
        let allocator = &mut RegionAllocator::new(region);
        region.set_word(GATE, gate);
        Self {
            region,
            probe: Probe::new(allocator),
            decoded: allocator.table(tidelock_protocol::layout::PAGE_BYTES as usize),
            cache: Cache::new(region, allocator, is_counted),
            slice: None,
            phase: Phase::Blocks,
            arrival: (Edge::Plain, None),
            step: None,
            before_step: None,
            stepped_work: 0,
            is_flush_wanted: false,
            debugger_step: DebuggerStep::None,
        }
    }

    pub fn is_counted(&self) -> bool {
        self.cache.out.is_counted
    }

    pub fn is_in_slice(&self) -> bool {
        self.slice.is_some()
    }

    /// A native guest's thread starts to run from [lean](crate::lean) translations. Its slice has no work, and no end
    /// unless it [is interrupted](Self::interrupt).
    pub fn start_lean_slice(&mut self) {
        assert!(!self.is_counted());
        self.cache.out.is_lean = true;
        (self.slice, self.phase) = (Some(Slice::of(1)), Phase::Blocks);
        (self.arrival, self.step) = ((Edge::Plain, None), None);
    }

    pub fn is_lean(&self) -> bool {
        self.cache.out.is_lean
    }

    /// Whether so many blocks count, and so few are lean, that the cache is best dropped once metering is over.
    pub fn is_mostly_counting(&self) -> bool {
        self.cache.is_mostly_counting()
    }

    /// A signal has come while the code at `rip` was running in a lean slice.
    pub fn interrupt(&self, rip: u64) -> Interruption {
        let Some(offset) = self.region.offset_in_code(rip).filter(|_| self.before_step.is_none())
        else {
            return Interruption::Leaving;
        };
        let mark = self.cache.out.marks.at(offset);
        match mark.kind {
            MarkKind::Copies => Interruption::At(mark.guest + u64::from(offset - mark.offset)),
            MarkKind::AliasedString => Interruption::Leaving,
            MarkKind::Own => Interruption::Between,
            _ if offset == mark.offset => Interruption::At(mark.guest),
            _ => Interruption::Between,
        }
    }

    /// A thread starts to run, at any instruction.
    pub fn start_slice(&mut self, slice: Slice) {
        self.cache.out.is_lean = false;
        self.is_flush_wanted |= slice.hastens_pauses != self.cache.out.hastens_pauses;
        self.cache.out.hastens_pauses = slice.hastens_pauses;
        let counter = slice.work.wrapping_neg().to_le_bytes();
        self.region.write(COUNTERS, [counter; COUNTER_COUNT].as_flattened());
        self.region.set_word(STRING_BYTES, 0);
        (self.slice, self.phase, self.stepped_work) = (Some(slice), Phase::Blocks, 0);
        (self.arrival, self.step) = ((Edge::Plain, None), None);
        if slice.is_retry {
            self.phase = Phase::Probing;
            self.probe.start_retry(slice);
        }
    }

    /// The thread has stopped or faulted, with these registers. Returns the work that it has done.
    pub fn end_slice(&mut self, registers: &Registers) -> u64 {
        if let Some(step) = self.step.take() {
            self.charge_string(&step, registers);
        }
        self.debugger_step = DebuggerStep::None;
        let Some(Slice { work: start, .. }) = self.slice.take().filter(|_| !self.is_lean()) else {
            return 0;
        };
        let counters = self.region.read::<{ 4 * COUNTER_COUNT }>(COUNTERS);
        let counted = |&bytes| u64::from(u32::from_le_bytes(bytes).wrapping_add(start));
        let in_blocks: u64 = counters.as_chunks().0.iter().map(counted).sum();
        in_blocks + self.region.word(STRING_BYTES) / STRING_BYTES_PER_UNIT + self.stepped_work
    }

    /// The guest's pages in `range` are about to be written, or their mapping is about to change.
    pub fn invalidate(&mut self, range: Range<u64>, process: &mut impl Process) {
        self.cache.suspect(range, process);
    }

    /// No answer that [`Process::sole_alias`] has given holds any more.
    pub fn invalidate_shared(&mut self, process: &mut impl Process) {
        self.cache.suspect_shared(process);
    }

    /// Code that will go on where it is has faulted on a write to `address`. Returns true if only our watch
    /// on that page was in the way.
    pub fn admit_store(&mut self, address: u64, process: &mut impl Process) -> bool {
        self.cache.admit_store(address, process)
    }

    /// Whether the translation at `rip` may have overwritten its instruction before it faulted. It needs
    /// no new translation after a fault that [`Self::admit_store`] has ended.
    pub fn may_be_overwritten(&self, rip: u64) -> bool {
        let is_aliased = |offset| self.cache.out.marks.at(offset).kind == MarkKind::AliasedString;
        self.before_step.is_some() || self.region.offset_in_code(rip).is_some_and(is_aliased)
    }

    /// All the guest's pages are about to be unmapped. Returns whether the translator is worth keeping
    /// for another program, which then reuses the blocks whose bytes it has at the same addresses,
    /// such as those of the dynamic linker. Otherwise the translator must not be used again.
    pub fn end_program(&mut self, process: &mut impl Process) -> bool {
        self.cache.end_program(process)
    }

    /// Has all translations thrown away before the guest next runs. No guest can tell.
    pub fn flush(&mut self) {
        self.is_flush_wanted = true;
    }

    /// The guest is to stop with [`Stop::Stepped`] after one instruction, unless its slice ends first.
    pub fn step_for_debugger(&mut self) {
        self.debugger_step = DebuggerStep::Wanted;
    }

    /// The address to jump to, with `registers`, for the guest to go on.
    pub fn enter(
        &mut self,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Result<u64, Stop> {
        if let Some(checkpoint) = self.before_step.take() {
            self.cache.out.roll_back(checkpoint);
        }
        if core::mem::take(&mut self.is_flush_wanted) || self.cache.needs_flush() {
            self.cache.flush(process);
            self.arrival.1 = None;
        }
        self.cache.out.prepare_tables();
        if self.is_lean() && self.cache.out.return_routine == 0 {
            self.cache.out.write_return_routine();
        }
        let (edge, exit) = core::mem::replace(&mut self.arrival, (Edge::Plain, None));
        let entry = if self.debugger_step == DebuggerStep::Taken && self.step.is_none() {
            if edge == Edge::Plain || self.is_lean() || self.phase != Phase::Blocks {
                self.debugger_step = DebuggerStep::None;
                return Err(Stop::Stepped);
            }
            self.translate_charge(registers.rip, process)
        } else if self.prepare_step(registers, process)? {
            self.translate_step(registers, process)
        } else {
            let entry = self.cache.entry(registers.rip, edge, exit, &mut self.decoded, process)?;
            Ok(entry)
        };
        entry
            .map(|entry| self.region.address(entry))
            .map_err(|address| Stop::NotExecutable { address })
    }

    /// The cache has been left by the gate, with `registers`, which this makes the guest's. Unless it
    /// returns why the guest has stopped, [`Self::enter`] comes next.
    pub fn leave(&mut self, registers: &mut Registers, process: &mut impl Process) -> Option<Stop> {
        let number = exits::last_taken(self.region);
        let exit = self.cache.out.exits[number as usize];
        registers.rip = exit.target();
        match exit.reason {
            Reason::Goto(edge) => {
                if edge == Edge::Indirect && !self.take_indirect_target(registers, process) {
                    return Some(Stop::BadTarget);
                }
                if edge == Edge::Call {
                    lean::finish_call(self.region, registers);
                }
                self.arrival = (edge, NonZeroU32::new(number).filter(|_| exit.site() != 0));
                if let Some(step) = self.step.take() {
                    self.finish_step(&step, registers);
                }
            }
            Reason::Stale(edge) => {
                heads::undo_comparison(self.region, registers);
                self.cache.drop_stale(exit.target(), process);
                self.arrival = (edge, None);
            }
            Reason::Step => {
                let instruction = self.instruction_at(registers.rip, process);
                self.step = instruction.ok().map(|it| Step::of(&it, registers));
            }
            Reason::SliceOver { min_steps } => self.start_ending(min_steps),
            Reason::Syscall { bytes } => {
                return Some(Stop::Syscall { next: exit.target() + u64::from(bytes) });
            }
            Reason::Breakpoint if process.has_breakpoint(exit.target()) => {
                return Some(Stop::Breakpoint);
            }
            // It has been removed, or it belongs to the process that this one was forked from.
            Reason::Breakpoint => _ = self.step.get_or_insert_with(Step::as_in_block),
            Reason::Emulated => return Some(Stop::Emulated),
            Reason::FarBranch => return Some(Stop::FarBranch),
            Reason::TrapFlag => return Some(Stop::TrapFlag),
            Reason::OverlongShift => return Some(Stop::OverlongShift),
            Reason::LongInvalid => return Some(Stop::LongInvalid),
            Reason::Doubtful => return Some(Stop::Doubtful),
        }
        None
    }

    /// Makes the registers of a fault or a trap the guest's. Returns false if it wasn't in the cache.
    pub fn recover(&self, registers: &mut Registers) -> bool {
        let Some(offset) = self.region.offset_in_code(registers.rip) else { return false };
        let mark = self.cache.out.marks.at(offset);
        registers.rip = mark.guest;
        match mark.kind {
            MarkKind::Copies => registers.rip += u64::from(offset - mark.offset),
            // A trap comes after its instruction, and so at the very start of the next.
            _ if offset == mark.offset => {}
            MarkKind::Rewritten | MarkKind::AliasedString | MarkKind::Own => {}
            MarkKind::Borrowed(number) => *registers.get_mut(number) = self.region.word(SAVED_BASE),
            MarkKind::Branch { borrows_rcx: true, .. } => self.restore_after_branch(registers),
            MarkKind::Branch { .. } => registers.r11 = self.region.word(SAVED_R11),
        }
        registers.rcx += self.rest().map_or(0, |rest| rest.elements);
        true
    }

    /// The guest's instruction has faulted on a write to `address`. Returns true if only our watch
    /// on that page was in the way. In any case, [`Self::enter`] would try it again.
    pub fn let_write(&mut self, address: u64, process: &mut impl Process) -> bool {
        let (place, step) = (address..address.saturating_add(1), self.step.get_or_insert_default());
        step.as_in_block = false;
        if !self.cache.admit_store(address, process) {
            return false;
        }
        let written = step.written.get_or_insert(place.clone());
        *written = written.start.min(place.start)..written.end.max(place.end);
        true
    }

    fn rest(&self) -> Option<Rest> {
        self.step.as_ref()?.rest
    }

    fn restore_after_branch(&self, registers: &mut Registers) {
        (registers.rcx, registers.r11) = (self.region.word(SAVED_RCX), self.region.word(SAVED_R11));
    }

    /// A processor faults before a branch to an address that isn't canonical, so that one is undone.
    fn take_indirect_target(
        &mut self,
        registers: &mut Registers,
        process: &mut impl Process,
    ) -> bool {
        registers.rip = self.cache.out.missed_target(registers.r11);
        self.restore_after_branch(registers);
        if (registers.rip << 16).cast_signed() >> 16 == registers.rip.cast_signed() {
            return true;
        }
        registers.rip = self.cache.out.marks.at(self.region.word(LAST_BRANCH) as u32).guest;
        let branch = self.instruction_at(registers.rip, process);
        let popped = branch.map_or(0, |branch| branch.stack_pointer_increment());
        registers.rsp = registers.rsp.wrapping_add_signed((-popped).into());
        false
    }

    fn instruction_at(
        &mut self,
        guest: u64,
        process: &mut impl Process,
    ) -> Result<Instruction, u64> {
        let watch = |address| self.cache.watch(address, process).map(drop);
        decode::decode_block(guest, Extent::Instruction, &mut self.decoded, watch)?;
        Ok(self.decoded[0].instruction)
    }

    fn start_ending(&mut self, min_steps: u8) {
        let cut = self.slice.map_or(0, |slice| slice.cut);
        self.phase = Phase::Cutting { steps_left: cut.max(min_steps.into()) };
    }

    /// Returns whether the next instruction is to be run as a step.
    fn prepare_step(
        &mut self,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Result<bool, Stop> {
        if self.step.is_none() && self.phase != Phase::Blocks {
            self.go_on_stepping(registers, process)?;
        }
        if self.debugger_step == DebuggerStep::Wanted {
            self.debugger_step = DebuggerStep::Taken;
            self.step.get_or_insert_with(Step::as_in_block);
        }
        Ok(self.step.is_some())
    }

    /// Starts the next step of a slice's ending, unless the slice is over.
    fn go_on_stepping(
        &mut self,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Result<(), Stop> {
        let instruction = (self.instruction_at(registers.rip, process))
            .map_err(|address| Stop::NotExecutable { address })?;
        match (self.phase, self.slice) {
            (Phase::Cutting { steps_left: 0 }, Some(Slice { is_probed: true, .. })) => {
                self.phase = Phase::Probing;
                self.probe.start();
            }
            (Phase::Cutting { steps_left: 0 }, slice) => {
                self.phase = Phase::Seeking { steps_left: slice.map_or(0, |slice| slice.seek) };
            }
            _ => {}
        }
        match &mut self.phase {
            Phase::Seeking { steps_left } => {
                let update = decode::unlocked_update(&instruction, registers, process);
                if update.is_some() || *steps_left == 0 {
                    return Err(Stop::SliceOver { update });
                }
                *steps_left -= 1;
            }
            Phase::Cutting { steps_left } => *steps_left -= 1,
            _ => match self.probe.visit(&instruction, registers, process) {
                Finding::NotYet => {}
                Finding::Cycle(cycle) => return Err(Stop::Cycle(cycle)),
                Finding::NoCycle => return Err(Stop::SliceOver { update: None }),
            },
        }
        self.stepped_work += u64::from(self.cache.out.weight(&self.decoded));
        self.step = Some(Step::of(&instruction, registers));
        Ok(())
    }

    fn translate_step(
        &mut self,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Result<u32, u64> {
        self.instruction_at(registers.rip, process)?;
        let kind = self.cache.watch(registers.rip, process)?;
        self.before_step = Some(self.cache.out.checkpoint());
        let as_in_block = self.step.as_ref().is_some_and(|step| step.as_in_block);
        let count = self.rest().map(|rest| (registers.rcx & rest.mask) - rest.elements);
        let entry =
            rewrite::step(&mut self.cache.out, &self.decoded[0], kind, as_in_block, count, process);
        // Decoding has watched the instruction's own pages, which may be those that it writes.
        if let Some(written) = self.step.as_ref().and_then(|step| step.written.clone()) {
            self.cache.suspect(written, process);
        }
        Ok(entry)
    }

    fn translate_charge(&mut self, guest: u64, process: &mut impl Process) -> Result<u32, u64> {
        let watch = |address| self.cache.watch(address, process).map(drop);
        decode::decode_block(guest, Extent::Block, &mut self.decoded, watch)?;
        self.before_step = Some(self.cache.out.checkpoint());
        Ok(heads::charge(&mut self.cache.out, &self.decoded))
    }

    fn finish_step(&mut self, step: &Step, registers: &mut Registers) {
        if let Some(Rest { rip, elements, condition, .. }) = step.rest {
            registers.rcx += elements;
            if condition.is_none_or(|it| it == (registers.flags & ZERO_FLAG != 0)) {
                (registers.rip, self.arrival) = (rip, (Edge::Plain, None));
            }
        }
        self.charge_string(step, registers);
        let is_spent = self.slice.is_some_and(|slice| self.stepped_work >= slice.work.into());
        if step.string.is_some() && is_spent && self.phase == Phase::Blocks {
            self.start_ending(0);
        }
    }

    fn charge_string(&mut self, step: &Step, registers: &Registers) {
        if let Some((count, element_bytes)) = step.string {
            // With a short address size only the low half of `rcx` counts, and the rest is cleared.
            let elements = u64::from(count.wrapping_sub(registers.rcx) as u32);
            self.stepped_work += elements * u64::from(element_bytes) / STRING_BYTES_PER_UNIT;
        }
    }
}

impl Step {
    fn as_in_block() -> Self {
        Self { as_in_block: true, ..Self::default() }
    }

    fn of(instruction: &Instruction, registers: &Registers) -> Self {
        let string = decode::repeated_bytes(instruction).map(|bytes| (registers.rcx, bytes));
        let rest = string.and_then(|(count, _)| {
            let (mask, condition) =
                (decode::count_mask(instruction), decode::repeat_condition(instruction));
            let elements = (count & mask).checked_sub(MAX_STEP_ELEMENTS).filter(|&it| it > 0)?;
            Some(Rest { rip: instruction.ip(), elements, mask, condition })
        });
        Self { string, rest, ..Self::default() }
    }
}
