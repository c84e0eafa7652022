//! Decides what a thread that spins is to do, where that takes a look at its memory: whether a parked
//! thread has got anywhere, and whether one that polls or passes fences only waits.
//!
//! Only whether two hashes are equal ever counts, so nothing depends on what dead memory holds.

use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::platform::{Protection, Registers};
use crate::prelude::*;
use crate::schedule::{Baseline, Proof, Vain};

const RED_ZONE_BYTES: u64 = 128;
/// This much of the stack counts as a thread's innermost frames, where a loop's counters usually are.
const FRAMES_BYTES: usize = 512;
/// Larger mappings are left out of a hash. Reading a hole in shared memory fills it.
const MAX_PRIVATE_BYTES: u64 = 1 << 30;
const MAX_SHARED_BYTES: u64 = 16 << 20;
/// How much memory may be hashed for each time that a thread is parked, and for each call in vain.
const BYTES_A_PARKING: u64 = 32 << 20;
const BYTES_A_CALL: u64 = 16 << 10;
/// However much memory it has, a thread's progress is noticed after this many parkings.
const MAX_UNWATCHED_PARKINGS: u64 = 32;
const MAX_FAILED_PROOFS: u32 = 24;
/// What an emulated instruction that only computes weighs when it is counted.
const EMULATED_WORK: u64 = 128;
const NAP: Span = Span::from_millis(100);

impl Kernel {
    /// The current thread is in the `cycle`, which only something outside it can end.
    pub(super) fn park(&mut self, cycle: u64) {
        // If a call has come between, another thread may have made the change.
        let calls = self.scheduler.calls();
        let baseline = self.context().parking.baseline.take().filter(|it| it.calls == calls);
        let has_worked = baseline.is_some_and(|Baseline { hash, scratch, .. }| {
            let change = self.hash_memory(&scratch).wrapping_sub(hash);
            self.context().parking.is_new_change(change)
        });
        self.scheduler.park((cycle, has_worked), self.now, &mut self.recorder, Self::take_baseline);
    }

    fn take_baseline(&mut self) {
        let repeats = self.context().parking.repeats;
        if repeats == 0
            || repeats < MAX_UNWATCHED_PARKINGS.min(self.hashable_memory().1 / BYTES_A_PARKING)
        {
            return;
        }
        // The identity of a native thread's cycle covers its innermost frame.
        let rsp = self.context().registers.rsp;
        let end = match self.spaces.memory_here().is_counted {
            true => rsp.saturating_sub(RED_ZONE_BYTES),
            false => rsp.saturating_add(RED_ZONE_BYTES),
        };
        let scratch = end.saturating_sub(PAGE_BYTES)..end;
        let (hash, calls) = (self.hash_memory(&scratch), self.scheduler.calls());
        let parking = &mut self.context().parking;
        (parking.baseline, parking.repeats) = (Some(Baseline { hash, scratch, calls }), 0);
    }

    /// The current thread has entered the kernel in vain, and is about to go on. A counted poller needs
    /// no help: its rounds take time.
    #[cold]
    pub(super) fn consider_rest(&mut self, vain: Vain) {
        if self.spaces.memory_here().is_counted {
            match vain {
                Vain::Poll(_) => return self.scheduler.end_idleness(),
                Vain::Instruction => self.add_work(EMULATED_WORK),
            }
        }
        let state =
            self.hash_innermost_state() ^ if let Vain::Poll(hash) = vain { hash } else { 0 };
        if !self.scheduler.ends_idle_round(vain, state) {
            return;
        }
        // A loop whose memory changes may be a job that polls between the parts of its work.
        let Some(proof) = self.prove_idle() else { return };
        if !self.context().idleness().has_polled {
            self.context().overlook_fences();
            self.park(state);
        } else if self.scheduler.do_neighbours_agree(proof) {
            self.scheduler.nap(self.now, self.now + NAP, &mut self.timers);
        }
    }

    fn hash_innermost_state(&mut self) -> u64 {
        // A call leaves the flags in `r11`, and some of those depend on the make of the processor.
        let registers = Registers { r11: 0, ..self.context().registers };
        let mut frames = [0; FRAMES_BYTES];
        let start = registers.rsp.wrapping_sub(RED_ZONE_BYTES);
        if self.user.peek_bytes(start, &mut frames).is_err() {
            frames.fill(0);
        }
        registers.fingerprint(xxh3_64(&frames))
    }

    /// Called at the end of each idle round. Now and then it compares the thread's whole state with
    /// what that was a round before.
    fn prove_idle(&mut self) -> Option<Proof> {
        let failures = self.context().parking.failed_proofs;
        let quiet = &mut self.context().idleness().quiet;
        if quiet.proof.is_some() {
            return quiet.proof;
        }
        let (before, affordable) =
            (quiet.whole_state.take(), (quiet.calls * BYTES_A_CALL) >> failures);
        if before.is_none() && self.spaces.memory_here().committed_bytes() > affordable {
            return None;
        }
        let (_, bytes, is_whole) = self.hashable_memory();
        if !is_whole || bytes > affordable {
            return None;
        }
        let (memory, r11) = (self.hash_memory(&(0..0)), self.context().registers.r11);
        let cpu = self.cpu_state();
        let extra = cpu.extra.as_ref().map_or(0, |extra| xxh3_64(&**extra));
        let words = [memory, r11, cpu.fs_base, cpu.gs_base, extra];
        let state = xxh3_64_with_seed(&cpu.xsave, xxh3_64(words.as_bytes()));
        let (context, is_proved) = (self.context(), before == Some(state));
        match before {
            None => context.idleness().quiet.whole_state = Some(state),
            Some(_) if is_proved => context.parking.failed_proofs = 0,
            Some(_) => context.parking.failed_proofs = MAX_FAILED_PROOFS.min(failures + 1),
        }
        let is_shared = self.spaces.memory_here().iter().any(|(_, it)| it.is_shared_memory());
        let proof = is_proved.then_some(Proof { memory, is_shared })?;
        self.scheduler.note_proof(proof);
        Some(proof)
    }

    /// The writable memory that a hash covers, how much that is, and whether it is all there is.
    fn hashable_memory(&mut self) -> (Vec<Range<u64>>, u64, bool) {
        let (mut parts, mut total, mut is_whole) = (Vec::new(), 0, true);
        for (pages, mapping) in self.spaces.memory_here().iter() {
            let most =
                if mapping.extent().is_some() { MAX_SHARED_BYTES } else { MAX_PRIVATE_BYTES };
            match pages.end - pages.start {
                _ if !mapping.protection.contains(Protection::WRITE) => {}
                bytes if bytes > most => is_whole = false,
                bytes => {
                    parts.push(pages.clone());
                    total += bytes;
                }
            }
        }
        (parts, total, is_whole)
    }

    /// A sum over the words outside `scratch`, so the difference between two hashes depends only on the
    /// words that have changed.
    fn hash_memory(&mut self, scratch: &Range<u64>) -> u64 {
        let (mut sum, mut words) = (0_u64, vec![0_u64; PAGE_BYTES as usize / 8]);
        let pages =
            self.hashable_memory().0.into_iter().flat_map(|it| it.step_by(PAGE_BYTES as usize));
        for page in pages {
            let is_read = self.platform.read(page, words.as_mut_bytes()).is_ok();
            if !is_read || words.iter().fold(0, |any, word| any | word) == 0 {
                continue;
            }
            for (address, &word) in (page..).step_by(8).zip(&words) {
                if word != 0 && !scratch.contains(&address) {
                    sum = sum.wrapping_add(xxh3_64([address, word].as_bytes()));
                }
            }
        }
        sum
    }
}
