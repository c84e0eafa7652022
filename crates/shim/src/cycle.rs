//! Proves that a guest is in a cycle of states, and finds the canonical point on that cycle. The
//! [`crate::watchdog`] explains why.
//!
//! If registers and memory come back to exactly the same state, nothing can tell how many times the
//! guest has gone round. The set of states on the cycle doesn't depend on when we began to look, so
//! neither does a state that is chosen by its contents alone: the one with the smallest
//! fingerprint.
//!
//! No instruction is decoded to learn what it writes. Instead all writable memory is
//! write-protected, and each page is copied at its first fault, to be compared when the registers
//! come back.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::Range;

use tidelock_kernel::Platform;
use tidelock_kernel::platform::{CpuState, Protection, Registers};
use tidelock_protocol::layout::PAGE_BYTES;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use crate::platform::RealPlatform;
use crate::stepper::{Step, Stepper, opcode_at};
use crate::{gate, host};

/// A loop that writes to more pages than this is taken to be doing work.
const MAX_PAGES: usize = 64;

/// When a search for a cycle gives up.
#[derive(Clone, Copy)]
pub struct Effort {
    pub steps: usize,
    /// How often the general registers may come back while the rest of the state doesn't.
    pub returns: usize,
}

/// Single-steps the guest until its whole state is back to what it was, and then returns the pages
/// that it wrote on the way. If that takes more than the `effort`, the steps are undone, since a
/// meter has not counted them. `visit` sees the registers before each step, and `writable` is all the
/// memory that the guest may write.
pub fn find_period(
    stepper: &mut Stepper,
    writable: Vec<(Range<u64>, Protection)>,
    effort: Effort,
    visit: impl FnMut(&Registers),
) -> Option<Vec<u64>> {
    let (registers, vectors) =
        (stepper.context().registers, stepper.context().vector_area().to_vec());
    let (bases, fences) = (gate::segment_bases(), gate::fence_count());
    let mut memory = WriteTracker::guard(writable);
    if comes_back(stepper, &mut memory, effort, visit) {
        return Some(memory.before.iter().map(|&(page, _)| page).collect());
    }
    memory.undo();
    stepper.context().registers = registers;
    stepper.context().vector_area().copy_from_slice(&vectors);
    gate::set_segment_bases(bases);
    gate::set_fence_count(fences);
    None
}

fn comes_back(
    stepper: &mut Stepper,
    memory: &mut WriteTracker,
    effort: Effort,
    mut visit: impl FnMut(&Registers),
) -> bool {
    let (registers, others) = (stepper.registers(), other_state(stepper));
    let mut returns = 0;
    for _ in 0..effort.steps {
        visit(&stepper.registers());
        let rip = stepper.registers().rip;
        loop {
            let step = stepper.step_after(|| memory.guard_code(rip, Protection::EXECUTE));
            memory.guard_code(rip, Protection::empty());
            match step {
                Step::Done => break,
                Step::Faulted { address } if memory.release(address) => {}
                _ => return false,
            }
        }
        if stepper.registers() == registers {
            returns += 1;
            let is_back = other_state(stepper) == others && memory.is_unchanged();
            if is_back || returns == effort.returns {
                return is_back;
            }
        }
    }
    false
}

/// Fingerprints that include memory, for a cycle whose states the general registers don't tell
/// apart, such as one that only flips a bit in memory. This goes round twice more: once to learn
/// which bytes change, and once to hash those. Bytes that don't change are left out, because they
/// include dead stack, which may differ between runs.
pub fn full_fingerprints(
    stepper: &mut Stepper,
    mut pages: Vec<u64>,
    places: &[Option<u64>],
    salt: u64,
) -> Option<Vec<Option<u64>>> {
    pages.sort_unstable();
    let first = snapshot(stepper, &pages);
    let mut changes = alloc::vec![false; first.len()];
    for _ in places {
        matches!(stepper.step(), Step::Done).then_some(())?;
        for (at, byte) in snapshot(stepper, &pages).into_iter().enumerate() {
            changes[at] |= byte != first[at];
        }
    }
    let fingerprint_and_step = |place: &Option<u64>| {
        let bytes = snapshot(stepper, &pages).into_iter().zip(&changes);
        let changing = Vec::from_iter(bytes.filter_map(|(byte, changes)| changes.then_some(byte)));
        let (registers, salt) = (stepper.registers(), xxh3_64_with_seed(&changing, salt));
        let hash = place.map(|rip| Registers { rip, ..registers }.fingerprint(salt));
        matches!(stepper.step(), Step::Done).then_some(hash)
    };
    places.iter().map(fingerprint_and_step).collect()
}

/// The x87 and vector registers, the segment bases and `pages`. It holds only what the guest can see, since
/// nothing else need be the same after a turn in the code cache as after a native one.
fn snapshot(stepper: &mut Stepper, pages: &[u64]) -> Vec<u8> {
    let CpuState { xsave, fs_base, gs_base, extra } = gate::cpu_of(stepper.context());
    let extra = extra.as_deref().unwrap_or(&[0; _]);
    let mut bytes = [&xsave[..], extra, [fs_base, gs_base].as_bytes()].concat();
    pages.iter().for_each(|&page| bytes.extend(contents(page).unwrap_or_default()));
    bytes
}

/// All that an instruction can change besides memory and the general registers. The stepper refuses
/// those that load a segment selector. A loop with a counted fence comes to the kernel by itself, so
/// it must not be caught sooner.
fn other_state(stepper: &mut Stepper) -> impl PartialEq + use<> {
    (snapshot(stepper, &[]), gate::fence_count())
}

/// Where each of a cycle's instructions is in the program itself. A loop that branches past a patched
/// call runs through part of its trampoline, but not under a debugger. `None` for the state just after
/// the jump into a trampoline, which the program doesn't have.
pub fn original_places(rips: &[u64]) -> Vec<Option<u64>> {
    let is_copy = Vec::from_iter(rips.iter().map(|&rip| host::kernel().is_in_trampolines(rip)));
    let is_copied_branch = |rip| matches!(opcode_at(rip), [Some(0x0f), Some(0x80..=0x8f)]);
    let mut places = Vec::from_iter(rips.iter().copied().map(Some));
    for jump in (0..rips.len()).filter(|&at| !is_copy[at]) {
        let onward = (jump + 1..).map(|at| at % rips.len());
        let copies = Vec::from_iter(onward.take_while(|&at| is_copy[at]));
        if !copies.last().is_some_and(|&last| is_copied_branch(rips[last])) {
            continue;
        }
        let mut place = rips[jump];
        places[copies[0]] = None;
        for pair in copies.windows(2) {
            // The copy of a short branch is a long one.
            let is_short = matches!(opcode_at(place), [Some(0x70..=0x7f), _]);
            place += if is_short { 2 } else { rips[pair[1]] - rips[pair[0]] };
            places[pair[1]] = Some(place);
        }
    }
    places
}

/// The index of the smallest fingerprint that occurs only once. One that occurs twice stands for
/// two states that differ in memory, and which of them comes first depends on where stepping began.
pub fn fixed_point(fingerprints: &[Option<u64>]) -> Option<usize> {
    let mut sorted = Vec::from_iter(fingerprints.iter().flatten().copied());
    sorted.sort_unstable();
    let least = sorted.chunk_by(u64::eq).find(|equal| equal.len() == 1)?[0];
    fingerprints.iter().position(|&fingerprint| fingerprint == Some(least))
}

/// Keeps the guest's memory write-protected until it is dropped, except for the pages whose old
/// contents it has copied.
struct WriteTracker {
    writable: Vec<(Range<u64>, Protection)>,
    before: Vec<(u64, Box<[u8]>)>,
}

impl WriteTracker {
    fn guard(writable: Vec<(Range<u64>, Protection)>) -> Self {
        for (pages, protection) in &writable {
            RealPlatform.protect(pages.clone(), *protection - Protection::WRITE);
        }
        Self { writable, before: Vec::new() }
    }

    /// A step in generated code sets the protection of the pages that the instruction at `rip` may lie
    /// in. This guards them again, with an `extra` right.
    fn guard_code(&self, rip: u64, extra: Protection) {
        for page in host::kernel().generated_pages(rip) {
            if let Some(protection) = self.lifted_protection(page) {
                let protection = (protection - Protection::WRITE) | extra;
                RealPlatform.protect(page..page + PAGE_BYTES, protection);
            }
        }
    }

    /// What `page` has without the guard, if it is still guarded.
    fn lifted_protection(&self, page: u64) -> Option<Protection> {
        let mapping = self.writable.iter().find(|(pages, _)| pages.contains(&page))?;
        self.before.iter().all(|it| it.0 != page).then_some(mapping.1)
    }

    /// Handles a fault at `address`. If only our protection caused it, copies the page, makes it
    /// writable and returns `true`.
    fn release(&mut self, address: u64) -> bool {
        let page = address & !(PAGE_BYTES - 1);
        let protection = self.lifted_protection(page).filter(|_| self.before.len() < MAX_PAGES);
        let Some((protection, bytes)) = protection.and_then(|it| Some((it, contents(page)?)))
        else {
            return false;
        };
        RealPlatform.protect(page..page + PAGE_BYTES, protection);
        self.before.push((page, bytes));
        true
    }

    /// The last copy goes back first, in case two of the pages are mappings of one.
    fn undo(&self) {
        for (page, bytes) in self.before.iter().rev() {
            RealPlatform.write(*page, bytes).expect("the page was made writable");
        }
    }

    fn is_unchanged(&self) -> bool {
        self.before.iter().all(|(page, bytes)| contents(*page).as_ref() == Some(bytes))
    }
}

impl Drop for WriteTracker {
    fn drop(&mut self) {
        self.writable
            .drain(..)
            .for_each(|(pages, protection)| RealPlatform.protect(pages, protection));
    }
}

fn contents(page: u64) -> Option<Box<[u8]>> {
    let mut bytes = alloc::vec![0; PAGE_BYTES as usize];
    RealPlatform.read(page, &mut bytes).ok().map(|()| bytes.into())
}
