//! Proves that a thread goes round in a cycle that only another could end.
//!
//! It is shown each instruction before that runs. If the registers come back to what they were, and
//! all that was stored in between holds its old value again, the thread will do the same for ever.

use iced_x86::{Instruction, Mnemonic, OpKind};
use tidelock_protocol::registers::Registers;

use crate::Process;
use crate::decode;
use crate::region::{RegionAllocator, Table};

/// The state to come back to is taken anew after this many steps, and after each doubling of it,
/// as in Brent's algorithm.
const FIRST_ROUND_STEPS: u32 = 32;
const MAX_STEPS: u32 = 1 << 13;
/// A loop that stores in more places is doing work.
const MAX_PLACES: usize = 128;
const MAX_STORE_BYTES: usize = 64;

pub struct Probe {
    steps: u32,
    /// Whether it gives up at the first store that changes memory.
    must_be_still: bool,
    registers: Registers,
    others: (u64, [u64; 2]),
    places: Table<Place>,
}

/// Memory as it was before the thread first stored to it.
#[derive(Clone, Copy)]
struct Place {
    address: u64,
    length: usize,
    bytes: [u8; MAX_STORE_BYTES],
}

pub enum Finding {
    NotYet,
    Cycle { is_still: bool },
    NoCycle,
}

impl Probe {
    pub fn new(allocator: &mut RegionAllocator) -> Self {
        let (steps, must_be_still, registers, others) = Default::default();
        Self { steps, must_be_still, registers, others, places: allocator.table(MAX_PLACES) }
    }

    pub fn start(&mut self, must_be_still: bool) {
        (self.steps, self.must_be_still) = (0, must_be_still);
        self.places.truncate(0);
    }

    /// `instruction` is about to run with these registers.
    pub fn visit(
        &mut self,
        instruction: &Instruction,
        registers: &Registers,
        process: &mut impl Process,
    ) -> Finding {
        if self.must_be_still {
            if !self.is_memory_back(process) {
                return Finding::NoCycle;
            }
            self.places.truncate(0);
        }
        if self.steps > 0 && *registers == self.registers && self.is_all_back(process) {
            return Finding::Cycle { is_still: self.must_be_still };
        }
        if self.steps == 0 || self.steps >= FIRST_ROUND_STEPS && self.steps.is_power_of_two() {
            (self.registers, self.others) = (*registers, others(process));
            self.places.truncate(0);
        }
        self.steps += 1;
        match self.note_stores(instruction, registers, process) {
            Some(()) if self.steps < MAX_STEPS => Finding::NotYet,
            _ => Finding::NoCycle,
        }
    }

    fn is_all_back(&self, process: &mut impl Process) -> bool {
        self.is_memory_back(process) && others(process) == self.others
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
        if self.places.iter().any(|place| (place.address, place.length) == (address, length)) {
            return Some(());
        }
        let mut bytes = [0; MAX_STORE_BYTES];
        let is_known = length > 0 && process.read(address, bytes.get_mut(..length)?);
        (is_known && self.places.room() > 0)
            .then(|| _ = self.places.push(Place { address, length, bytes }))
    }
}

fn others(process: &mut impl Process) -> (u64, [u64; 2]) {
    (process.hash_of_vectors(), process.segment_bases())
}
