//! Proves that a guest is going round in a circle, and brings it to a fixed point on that circle.
//!
//! If registers and memory come back to the very same state, nobody can tell how many turns were
//! made. The states on the circle are then the same whenever we looked, so one chosen by its
//! contents alone is too. If they don't come back, the guest has merely run a little, slowly.
//!
//! No instruction is decoded to learn what it writes: all memory is made read-only, and a page is
//! copied at its first fault.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::Range;

use tidelock_kernel::Platform;
use tidelock_kernel::platform::{Protection, Registers};
use tidelock_protocol::layout::{FENCE_COUNT, PAGE_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use crate::gate;
use crate::platform::Machine;
use crate::stepper::{Step, Stepper};

/// A loop that writes more is doing work.
const MOST_PAGES: usize = 64;
/// So is one whose general registers come back this often while something else doesn't. Were once
/// enough, a cycle whose slowest instruction has the same registers twice would hardly ever be caught.
const MAX_RETURNS: usize = 16;

/// Leaves out the flags, some of which depend on the make of the processor.
pub fn fingerprint(registers: &Registers, salt: u64) -> u64 {
    xxh3_64_with_seed(Registers { flags: 0, ..*registers }.as_bytes(), salt)
}

/// Steps until the registers, which `visit` sees on the way, and everything else are back. Returns
/// whether they came back. `writable` is all the memory that the guest may write.
pub fn go_round(
    stepper: &mut Stepper,
    writable: Vec<(Range<u64>, Protection)>,
    most_steps: usize,
    mut visit: impl FnMut(&Registers),
) -> bool {
    let (registers, others) = (stepper.registers(), other_state(stepper));
    let mut memory = Memory::guard(writable);
    let mut returns = 0;
    for _ in 0..most_steps {
        visit(&stepper.registers());
        loop {
            match stepper.step() {
                Step::Done => break,
                Step::Faulted { address } if memory.release(address) => {}
                _ => return false,
            }
        }
        if stepper.registers() == registers {
            returns += 1;
            let is_back = other_state(stepper) == others && memory.is_unchanged();
            if is_back || returns == MAX_RETURNS {
                return is_back;
            }
        }
    }
    false
}

/// All that an instruction can change besides memory and the general registers. The stepper refuses
/// those that load a segment selector.
fn other_state(stepper: &mut Stepper) -> impl PartialEq + use<> {
    (stepper.context().vectors(), gate::segment_bases(), fence_count())
}

/// A loop with a counted fence comes to the kernel by itself, so it must not be caught sooner.
fn fence_count() -> u32 {
    // SAFETY: the linker script reserves it, and the guest, which writes it, isn't running.
    unsafe { (FENCE_COUNT as *const u32).read_volatile() }
}

/// The place of the least fingerprint that occurs only once. One that occurs twice stands for two
/// states that differ in memory, and which came first depends on where we began.
pub fn fixed_point(fingerprints: &[u64]) -> Option<usize> {
    let mut sorted = fingerprints.to_vec();
    sorted.sort_unstable();
    let least = sorted.chunk_by(u64::eq).find(|equal| equal.len() == 1)?[0];
    fingerprints.iter().position(|&fingerprint| fingerprint == least)
}

/// The guest's memory, read-only for as long as this lives, except for the pages it has copied.
struct Memory {
    writable: Vec<(Range<u64>, Protection)>,
    before: Vec<(u64, Box<[u8]>)>,
}

impl Memory {
    fn guard(writable: Vec<(Range<u64>, Protection)>) -> Self {
        for (pages, protection) in &writable {
            Machine.protect(pages.clone(), *protection - Protection::WRITE);
        }
        Self { writable, before: Vec::new() }
    }

    /// Lets the guest write at `address`, if only our guard was in its way.
    fn release(&mut self, address: u64) -> bool {
        let page = address & !(PAGE_BYTES - 1);
        let is_new = self.before.len() < MOST_PAGES && self.before.iter().all(|it| it.0 != page);
        let mapping = self.writable.iter().find(|(pages, _)| is_new && pages.contains(&page));
        let Some((&(_, protection), bytes)) = mapping.zip(mapping.and_then(|_| contents(page)))
        else {
            return false;
        };
        Machine.protect(page..page + PAGE_BYTES, protection);
        self.before.push((page, bytes));
        true
    }

    fn is_unchanged(&self) -> bool {
        self.before.iter().all(|(page, bytes)| contents(*page).as_ref() == Some(bytes))
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        self.writable.drain(..).for_each(|(pages, protection)| Machine.protect(pages, protection));
    }
}

fn contents(page: u64) -> Option<Box<[u8]>> {
    let mut bytes = alloc::vec![0; PAGE_BYTES as usize];
    Machine.read(page, &mut bytes).ok().map(|()| bytes.into())
}
