//! Passes the turn to another real process, by a futex in shared memory.

use core::arch::asm;
use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::{Acquire, Release};

use linux_raw_sys::general::{__NR_futex, FUTEX_WAIT, FUTEX_WAKE};
use tidelock_protocol::layout::CONTROL_BLOCK;
use tidelock_protocol::mailbox::{ControlBlock, Doorbell};

use crate::linux::{attempt, real};
use crate::{gate, place};

pub fn control_block() -> &'static ControlBlock {
    // SAFETY: it is mapped first of all and for good, and what changes in it is atomic.
    unsafe { &*(place::at(CONTROL_BLOCK.offsets().start) as *const ControlBlock) }
}

pub fn shared(doorbell: Doorbell) -> &'static AtomicU32 {
    &control_block().doorbells[doorbell.0 as usize]
}

/// The woken process may run at once, so the caller must have finished with all the memory that the
/// two share.
pub fn ring(doorbell: &AtomicU32, value: u32) {
    doorbell.store(value, Release);
    wake(doorbell);
}

/// As [`ring`], for a real process that the `worker`'s forker may have to make first.
#[inline(always)]
pub fn ring_next(next: Doorbell, value: u32, worker: Doorbell) {
    let is_unborn = shared(next).swap(value, Release) == Doorbell::UNBORN;
    wake(shared(next));
    if is_unborn {
        ring(shared(worker.forker()), next.ring());
    }
}

fn wake(word: &AtomicU32) {
    // SAFETY: it writes no memory.
    unsafe { real!(futex, word.as_ptr(), FUTEX_WAKE, 1) };
}

/// Returns the value with which it was rung.
pub fn wait(doorbell: &AtomicU32) -> u32 {
    loop {
        if let value @ 1.. = doorbell.swap(0, Acquire) {
            return value;
        }
        // SAFETY: it only reads the word.
        let _look_again = unsafe { attempt!(futex, doorbell.as_ptr(), FUTEX_WAIT, 0) };
    }
}

/// The same, for a wait after which nothing is in the TLB or the caches. On waking, and before
/// anything that would wait for memory, it prefetches the doorbell and the addresses in `soon`, and
/// calls `on_waking`. It may not be our turn yet.
#[inline(always)]
pub fn wait_long(doorbell: &AtomicU32, soon: [usize; 5], on_waking: impl Fn()) {
    while doorbell.swap(0, Acquire) == 0 {
        // SAFETY: the call only reads the word, and ignores `r8` and `r9`.
        unsafe {
            asm!(
                "lea r12, [rip + 2f]",
                "jmp {}",
                "2: .irp register, r8, r9, r13, r14, r15, rdi",
                "prefetcht0 [\\register]",
                ".endr",
                sym gate::real_syscall,
                inout("rax") __NR_futex => _,
                in("rdi") doorbell.as_ptr(), in("rsi") FUTEX_WAIT, in("rdx") 0, in("r10") 0,
                in("r8") soon[0], in("r9") soon[1], in("r13") soon[2],
                in("r14") soon[3], in("r15") soon[4],
                out("rcx") _, out("r11") _, out("r12") _,
            );
        }
        on_waking();
    }
}

/// Tells the engine why this process is about to end, so that it can begin again with fewer shortcuts.
#[cold]
pub fn note_lack_of_mappings() {
    control_block().lacks_mappings.store(1, core::sync::atomic::Ordering::Relaxed);
}
