//! A request as a call: making an attempt at it, and recording it.

use core::mem::{replace, take};

use tidelock_protocol::io_uring::FIRST_NUMBER;
use tidelock_protocol::record::{self, Arguments, Record, Returned};

use super::abi::Sqe;
use super::operations;
use crate::filesystem::disk;
use crate::prelude::*;
use crate::schedule::DetachedCall;
use crate::user::CallMemory;

pub struct RequestCall {
    pub detached: DetachedCall,
    memory: CallMemory,
}

impl RequestCall {
    pub fn new(sqe: &Sqe, now: Instant) -> Self {
        let shown = operations::find(sqe.opcode).map(|operation| (operation.shown)(sqe));
        let arguments = shown.unwrap_or(Arguments::new(&[sqe.user_data]));
        let detached = DetachedCall::new(FIRST_NUMBER + u16::from(sqe.opcode), arguments, now);
        Self { detached, memory: CallMemory::default() }
    }

    /// Runs `attempt` as the current thread. It ends with a value, an errno or [`Error::Block`]: what
    /// we lack stops the run here, unless the scenario lists it as absent.
    pub fn attempt<T>(
        &mut self,
        kernel: &mut Kernel,
        attempt: impl FnOnce(&mut Kernel) -> Result<T>,
    ) -> Result<T> {
        disk::finish_writes(kernel);
        kernel.scheduler.begin_detached_attempt(&mut self.detached);
        kernel.user.swap_call(&mut self.memory);
        let mut outcome = kernel.admitting_stores(attempt);
        if let Err(Error::Unsupported(unsupported)) = &outcome {
            if !kernel.may_do_without(&unsupported.feature) {
                kernel.stop("UnsupportedSyscall", &unsupported.feature);
            }
            outcome = Err(unsupported.when_absent.into());
        }
        if let Err(Error::Block(_)) = outcome {
            kernel.call().has_blocked = true;
            kernel.scheduler.hold_all(&mut kernel.user, |file| kernel.files.retain(file));
        } else {
            kernel.end_attempt();
        }
        kernel.user.swap_call(&mut self.memory);
        kernel.scheduler.swap_detached(&mut self.detached);
        // The next request may use a mapping of the file that this one has changed.
        while let Some(work) = kernel.spaces.take_work_here() {
            work(kernel);
        }
        outcome
    }

    /// A request that has several results is taken to start anew after each.
    pub fn record(&mut self, kernel: &mut Kernel, (pid, tid): (Pid, Tid), result: i32) {
        let (CallMemory { hash, text, accesses, .. }, call) =
            (&mut self.memory, self.detached.call());
        kernel.recorder.record_accesses(kernel.now, Tid(record::DETACHED_THREAD), &take(accesses));
        let (hash, started) = (take(hash), replace(&mut call.started, kernel.now));
        let (data_hash, other_hash) = hash.for_record();
        kernel.record(&Record::Call(record::Call {
            process: pid.0,
            thread: tid.0,
            number: call.short_number(),
            arguments: call.declared_arguments(),
            started,
            blocked: started < kernel.now,
            result: match result {
                errno @ -4095..0 => Returned::Errno(-errno as u16),
                value => Returned::Value(u64::from(value as u32)),
            },
            data_hash,
            other_hash,
            text,
        }));
        // A syscall in which this happens has done different work if the data differs.
        kernel.user.absorb(hash.of_all().as_bytes());
    }
}
