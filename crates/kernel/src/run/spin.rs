//! Decides by a look at its memory whether a thread that polls, passes fences or is parked only waits.
//!
//! Only whether two hashes are equal ever counts, so nothing depends on what dead memory holds.

use core::ops::Range;

use tidelock_protocol::counted::{Changes, Cycle};
use tidelock_protocol::layout::PAGE_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::platform::{Protection, Registers};
use crate::prelude::*;
use crate::schedule::{Look, Proof, Quiet, Vain};

/// Larger mappings are left out of a hash. Reading a hole in shared memory fills it.
const MAX_PRIVATE_BYTES: u64 = 1 << 30;
const MAX_SHARED_BYTES: u64 = 16 << 20;
/// What an emulated instruction that only computes weighs when it is counted.
const EMULATED_WORK: u64 = 128;
const NAP: Span = Span::from_millis(100);

impl Kernel {
    /// The current thread has entered the kernel in vain, and is about to go on.
    #[cold]
    pub(super) fn consider_rest(&mut self, vain: Vain) {
        if vain == Vain::Instruction && self.spaces.memory_here().is_counted {
            self.add_work(EMULATED_WORK);
        }
        let registers = self.context().registers;
        if self.is_proof_due(vain, &registers) {
            self.rest_if_proved_idle();
        }
    }

    /// The same thread will go on with these `registers`. Returns whether it ends a round that may prove it idle.
    #[inline]
    pub(super) fn is_proof_due(&mut self, vain: Vain, registers: &Registers) -> bool {
        if !self.scheduler.ends_idle_round(vain, registers, &self.user) {
            return false;
        }
        let Quiet { proof, whole_state, calls, .. } = self.context().idleness().quiet;
        let affordable = self.context().parking.proofs.affordable_bytes(calls);
        proof.is_some()
            || whole_state.is_some()
            || self.spaces.memory_here().committed_bytes() <= affordable
    }

    #[cold]
    pub(super) fn rest_if_proved_idle(&mut self) {
        // A loop whose memory changes may be a job that polls between the parts of its work.
        let Some(proof) = self.prove_idle() else { return };
        if !self.context().idleness().has_polled {
            self.context().parking.proofs = Default::default();
            self.scheduler.park(Cycle::default(), self.now, &mut self.recorder, &mut self.timers);
        } else if self.scheduler.do_neighbours_agree(proof) {
            self.scheduler.nap(self.now, self.now + NAP, &mut self.timers);
        }
    }

    /// The current thread is to be parked in this `cycle`. Now and then this looks whether its process gets on.
    pub(super) fn look_at_churn(&mut self, cycle: Cycle) {
        if cycle.period == 0 || cycle.changes != Changes::Unknown {
            return;
        }
        let registers = self.context().registers.fingerprint(cycle.trail.unwrap_or(0));
        let state = self.hash_cpu_state(self.tid(), registers);
        self.scheduler.note_parked_state(state, cycle.trail.is_some(), self.now, &mut self.timers);
        let affordable = self.context().save_up_for_look();
        let Some(parts) = self.hashable_memory(affordable) else { return };
        let process = u64::from(self.pid().0);
        let pages = self.hash_pages(parts).map(|hash| hash ^ process).collect();
        let look = Look { pages, threads: self.hash_threads() };
        self.scheduler.note_look(&look, self.now, &mut self.timers);
    }

    /// Returns a hash of the host's threads that are in no call, if all of those are in this address space.
    fn hash_threads(&mut self) -> Option<u64> {
        let threads = self.scheduler.threads().filter(|(_, context)| context.call().is_none());
        let threads = threads.map(|(tid, context)| {
            (context.space() == self.spaces.here()).then_some((tid, context.registers))
        });
        let threads: Vec<_> = threads.collect::<Option<_>>()?;
        let add = |hash, (tid, registers): (_, Registers)| {
            self.hash_cpu_state(tid, registers.fingerprint(hash))
        };
        Some(threads.into_iter().fold(0, add))
    }

    fn hash_cpu_state(&mut self, tid: Tid, seed: u64) -> u64 {
        let cpu = self.cpu_state_of(tid);
        let extra = cpu.extra.as_ref().map_or(0, |extra| xxh3_64(&**extra));
        let words = [seed, cpu.fs_base, cpu.gs_base, extra];
        xxh3_64_with_seed(&cpu.xsave, xxh3_64(words.as_bytes()))
    }

    /// Returns a hash of the current thread's registers and memory, unless that is more than `affordable` bytes.
    pub(super) fn hash_whole_state(&mut self, affordable: u64) -> Option<u64> {
        (self.spaces.memory_here().committed_bytes() <= affordable).then_some(())?;
        let parts = self.hashable_memory(affordable)?;
        let memory = self.hash_pages(parts).fold(0, u64::wrapping_add);
        let state = self.registers_at_call().fingerprint(memory);
        Some(self.hash_cpu_state(self.tid(), state))
    }

    /// A call leaves the flags in `r11`, and some of those depend on the make of the processor.
    fn registers_at_call(&mut self) -> Registers {
        Registers { r11: 0, ..self.context().registers }
    }

    /// Compares the thread's whole state with what that was a round before, or else takes it.
    fn prove_idle(&mut self) -> Option<Proof> {
        let quiet = &mut self.context().idleness().quiet;
        if quiet.proof.is_some() {
            return quiet.proof;
        }
        let (before, calls) = (quiet.whole_state.take(), quiet.calls);
        let affordable = match before {
            None => self.context().parking.proofs.affordable_bytes(calls),
            Some(_) => u64::MAX,
        };
        let parts = self.hashable_memory(affordable)?;
        if before.is_none() {
            let bytes = parts.iter().map(|part| part.end - part.start).sum();
            self.context().parking.proofs.spend(bytes);
        }
        let memory = self.hash_pages(parts).fold(0, u64::wrapping_add);
        let r11 = self.context().registers.r11;
        let state = self.hash_cpu_state(self.tid(), xxh3_64([memory, r11].as_bytes()));
        self.context().idleness().quiet.whole_state = before.is_none().then_some(state);
        let is_shared = self.spaces.memory_here().iter().any(|(_, it)| it.is_shared_memory());
        let proof = (before == Some(state)).then_some(Proof { memory, is_shared })?;
        self.scheduler.note_proof(proof);
        Some(proof)
    }

    /// All the writable memory, unless that is more than `affordable` bytes or has too large a mapping.
    fn hashable_memory(&mut self, mut affordable: u64) -> Option<Vec<Range<u64>>> {
        let mappings = self.spaces.memory_here().iter();
        let writable =
            mappings.filter(|(_, mapping)| mapping.protection.contains(Protection::WRITE));
        let parts = writable.map(|(pages, mapping)| {
            let most =
                if mapping.extent().is_some() { MAX_SHARED_BYTES } else { MAX_PRIVATE_BYTES };
            let bytes = pages.end - pages.start;
            affordable = affordable.checked_sub(bytes)?;
            (bytes <= most).then(|| pages.clone())
        });
        parts.collect()
    }

    /// Returns a hash of the address and the bytes of each page that isn't all zeros.
    fn hash_pages(&self, parts: Vec<Range<u64>>) -> impl Iterator<Item = u64> + use<> {
        let (platform, mut words) = (self.platform, vec![0_u64; PAGE_BYTES as usize / 8]);
        let pages = parts.into_iter().flat_map(|part| part.step_by(PAGE_BYTES as usize));
        pages.filter_map(move |page| {
            platform.read(page, words.as_mut_bytes()).ok()?;
            let has_data = words.iter().fold(0, |any, word| any | word) != 0;
            has_data.then(|| xxh3_64([page, xxh3_64(words.as_bytes())].as_bytes()))
        })
    }
}
