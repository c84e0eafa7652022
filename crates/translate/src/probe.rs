//! Proves that a thread goes round in a cycle that only another could end.
//!
//! It is shown each instruction before that runs. If the registers come back to what they were, and
//! all that was stored in between holds its old value again, the thread will do the same for ever.

use iced_x86::{Instruction, Mnemonic, OpKind};
use tidelock_protocol::counted::{Changes, Cycle, Slice};
use tidelock_protocol::registers::Registers;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Process;
use crate::decode;
use crate::region::{RegionAllocator, Table};

/// The state to come back to is taken anew after this many steps, and after each doubling of it,
/// as in Brent's algorithm.
const FIRST_ROUND_STEPS: u32 = 32;
/// No less than for native code, whose host may come to be counted for being parked in that cycle.
const MAX_PERIOD: u32 = 1 << 14;
/// A trailed retry is given up after so many steps and periods.
const TRAIL_STEPS: u32 = 256;
const TRAIL_PERIODS: u32 = 4;
const MAX_PLACES: usize = MAX_PERIOD as usize;
const SLOTS: usize = 2 * MAX_PLACES;
const MAX_STORE_BYTES: usize = 64;

pub struct Probe {
    steps: u32,
    goal: Goal,
    /// The state to come back to.
    anchor: State,
    first: State,
    /// A hash of all the places that have been noted since the start.
    trail: u64,
    places: Table<Place>,
    /// A hash table of indices into `places`. A slot is free unless its place names it, so none is ever cleared.
    slots: Table<u16>,
}

#[derive(Clone, Copy)]
enum Goal {
    AnyCycle,
    /// The retry with this slice has changed no memory so far.
    StillCycle(Slice),
    /// It has, and may yet come back to its first state.
    SameCycle(Slice),
    /// It hasn't, and is trailed up to this step.
    NextCycle {
        last: u32,
        cut: u32,
    },
    /// It is in this cycle, and goes on to this step, so that it isn't always parked holding a lock.
    Step {
        last: u32,
        cycle: Cycle,
    },
}

#[derive(Clone, Copy, Default)]
struct State {
    step: u32,
    registers: Registers,
    others: (u64, [u64; 2]),
}

/// Memory as it was before the thread first stored to it.
#[derive(Clone, Copy)]
struct Place {
    address: u64,
    length: usize,
    slot: usize,
    bytes: [u8; MAX_STORE_BYTES],
}

pub enum Finding {
    NotYet,
    Cycle(Cycle),
    NoCycle,
}

impl Probe {
    pub fn new(allocator: &mut RegionAllocator) -> Self {
        let (steps, anchor, first) = Default::default();
        let (places, slots) = (allocator.table(MAX_PLACES), allocator.table(SLOTS));
        Self { steps, goal: Goal::AnyCycle, anchor, first, trail: 0, places, slots }
    }

    pub fn start(&mut self) {
        (self.steps, self.goal, self.trail) = (0, Goal::AnyCycle, 0);
        self.places.truncate(0);
        while self.slots.room() > 0 {
            self.slots.push(0);
        }
    }

    pub fn start_retry(&mut self, slice: Slice) {
        self.start();
        self.goal = Goal::StillCycle(slice);
    }

    /// `instruction` is about to run with these registers.
    pub fn visit(
        &mut self,
        instruction: &Instruction,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Finding {
        if let Goal::StillCycle(slice) = self.goal {
            match self.is_memory_back(process) {
                true => self.places.truncate(0),
                false => (self.goal, self.anchor) = (Goal::SameCycle(slice), self.first),
            }
        }
        let finding = self.pursue_goal(registers, process);
        self.steps += 1;
        match finding {
            Finding::NotYet if self.note_stores(instruction, registers, process).is_none() => {
                Finding::NoCycle
            }
            finding => finding,
        }
    }

    fn pursue_goal(&mut self, registers: &Registers, process: &mut impl Process) -> Finding {
        match self.goal {
            Goal::AnyCycle => self.seek_cycle(Changes::Unknown, registers, process),
            Goal::StillCycle(_) => self.seek_cycle(Changes::None, registers, process),
            Goal::SameCycle(slice) if self.steps < slice.period => Finding::NotYet,
            Goal::SameCycle(slice) if self.is_all_back(registers, process) => {
                let cycle = Cycle { period: self.steps, changes: Changes::Cyclic, trail: None };
                self.goal = Goal::Step { last: self.steps + slice.cut, cycle };
                Finding::NotYet
            }
            Goal::SameCycle(Slice { trailed_cut: Some(cut), period, .. }) => {
                let last = self.steps + TRAIL_STEPS + TRAIL_PERIODS * period;
                self.goal = Goal::NextCycle { last, cut };
                Finding::NotYet
            }
            Goal::NextCycle { last, cut } if self.steps < last => {
                match self.seek_cycle(Changes::Unknown, registers, process) {
                    Finding::Cycle(cycle) => {
                        let cycle = Cycle { trail: Some(self.trail), ..cycle };
                        self.goal = Goal::Step { last: self.steps + 1 + cut % cycle.period, cycle };
                        Finding::NotYet
                    }
                    finding => finding,
                }
            }
            Goal::SameCycle(_) | Goal::NextCycle { .. } => Finding::NoCycle,
            Goal::Step { last, .. } if self.steps < last => Finding::NotYet,
            Goal::Step { cycle, .. } => Finding::Cycle(cycle),
        }
    }

    fn seek_cycle(
        &mut self,
        changes: Changes,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Finding {
        let step = self.steps;
        if step > 0 && self.is_all_back(registers, process) {
            return Finding::Cycle(Cycle { period: step - self.anchor.step, changes, trail: None });
        }
        if step == 0 || step >= FIRST_ROUND_STEPS && step.is_power_of_two() {
            self.anchor = State { step, registers: *registers, others: others(process) };
            self.places.truncate(0);
        }
        if step == 0 {
            self.first = self.anchor;
        }
        if step < 2 * MAX_PERIOD { Finding::NotYet } else { Finding::NoCycle }
    }

    fn is_all_back(&self, registers: &Registers, process: &mut impl Process) -> bool {
        *registers == self.anchor.registers
            && self.is_memory_back(process)
            && others(process) == self.anchor.others
    }

    fn is_memory_back(&self, process: &mut impl Process) -> bool {
        let is_back = |place: &Place| {
            let now = &mut [0; MAX_STORE_BYTES][..place.length];
            process.read(place.address, now) && *now == place.bytes[..place.length]
        };
        self.places.iter().all(is_back)
    }

    /// `None` if we can't tell what the instruction may store to.
    fn note_stores(
        &mut self,
        instruction: &Instruction,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Option<()> {
        use Mnemonic::*;
        if decode::stores_implicitly(instruction) {
            return None;
        }
        if let pushed @ ..0 = instruction.stack_pointer_increment() {
            let address = registers.rsp.wrapping_add_signed(pushed.into());
            return self.note(address, pushed.unsigned_abs() as usize, process);
        }
        match (instruction.op0_kind(), instruction.mnemonic()) {
            (_, Nop) => Some(()),
            // These don't store at the address that their operand seems to give.
            (OpKind::Memory, Pop | Bts | Btr | Btc) => None,
            (OpKind::Memory, _) => {
                let address = decode::destination(instruction, registers, process)?;
                self.note(address, instruction.memory_size().size(), process)
            }
            (OpKind::MemoryESRDI | OpKind::MemoryESEDI, _) => None,
            (OpKind::MemorySegRDI | OpKind::MemorySegEDI, _) => None,
            _ => Some(()),
        }
    }

    fn note(&mut self, address: u64, length: usize, process: &mut impl Process) -> Option<()> {
        let mut slot =
            (address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOTS.ilog2())) as usize;
        while let Some(place) = self.places.get(usize::from(self.slots[slot]))
            && place.slot == slot
        {
            if (place.address, place.length) == (address, length) {
                return Some(());
            }
            slot = (slot + 1) % SLOTS;
        }
        self.slots[slot] = self.places.len() as u16;
        let mut bytes = [0; MAX_STORE_BYTES];
        let is_known = length > 0 && process.read(address, bytes.get_mut(..length)?);
        self.trail = xxh3_64_with_seed(&bytes[..length], self.trail ^ address);
        (is_known && self.places.room() > 0)
            .then(|| _ = self.places.push(Place { address, length, slot, bytes }))
    }
}

fn others(process: &mut impl Process) -> (u64, [u64; 2]) {
    (process.hash_of_vectors(), process.segment_bases())
}
