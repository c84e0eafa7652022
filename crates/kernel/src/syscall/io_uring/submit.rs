//! Taking entries off the submission queue: checking them, reading what they point to, and putting
//! them together in chains.

use tidelock_protocol::io_uring::Opcode;

use super::abi::{Setup, Sqe, SqeFlags, lacking, require};
use super::attempt::RequestCall;
use super::operations::{self, Traits};
use super::request::{Action, Entry, Request, RequestId};
use super::ring::Ring;
use crate::prelude::*;

/// A chain whose last entry has not been seen yet.
struct Chain {
    head: RequestId,
    /// The last member that is not a linked timeout.
    last: RequestId,
    ends_in_timeout: bool,
    drains: bool,
    is_malformed: bool,
}

impl Ring {
    /// Submits up to `count` entries, and returns how many it has taken.
    pub fn submit(&self, kernel: &mut Kernel, count: u32) -> u32 {
        kernel.rings.users.insert(kernel.tid(), kernel.pid());
        let (count, mut taken, mut chain) = (count.min(self.queues.submissions()), 0, None);
        while taken < count
            && !kernel.scheduler.is_stopped()
            && let Some(sqe) = self.queues.take_submission()
        {
            taken += 1;
            kernel.user.absorb(sqe.as_bytes());
            let is_well_formed = self.add(kernel, sqe, &mut chain);
            if !sqe.has(SqeFlags::LINKS) {
                self.start(kernel, chain.take());
                // A polling thread would come straight back for the rest.
                if !is_well_formed && !self.flags.intersects(Setup::SUBMIT_ALL | Setup::SQPOLL) {
                    break;
                }
            }
        }
        self.start(kernel, chain);
        self.queues.publish_sq_head();
        taken
    }

    /// Makes a request of `sqe`, at the end of `chain`. Returns false if it is malformed.
    fn add(&self, kernel: &mut Kernel, sqe: Sqe, chain: &mut Option<Chain>) -> bool {
        let id = self.requests.borrow().next_id;
        let mut request = Request::new(kernel, id, sqe);
        let mut call = RequestCall::new(&sqe, kernel.now);
        let prepared =
            call.attempt(kernel, |kernel| self.prepare(kernel, &mut request, chain.as_ref()));
        let is_well_formed = prepared.is_ok();
        let action = prepared.unwrap_or_else(|error| {
            let Error::Errno(errno) = error else { unreachable!("preparing never blocks") };
            request.verdict = Some(errno.into());
            Box::new(|_, _, _| unreachable!("a request with a verdict is not attempted"))
        });

        let requests = &mut *self.requests.borrow_mut();
        let is_timeout = is_well_formed && request.is(Opcode::LINK_TIMEOUT);
        let (drains, ends_in_timeout, is_malformed) = Default::default();
        let chain = chain.get_or_insert(Chain {
            head: id,
            last: id,
            ends_in_timeout,
            drains,
            is_malformed,
        });
        match requests.get_mut(chain.last) {
            Some(last) if is_timeout => (last.timeout, request.limits) = (Some(id), Some(last.id)),
            Some(last) => (last.next, chain.last) = (Some(id), id),
            None => chain.drains = core::mem::take(&mut requests.drains_next),
        }
        chain.ends_in_timeout = is_timeout;
        chain.is_malformed |= !is_well_formed;
        if is_well_formed && sqe.has(SqeFlags::IO_DRAIN) {
            chain.drains = true;
            requests.drains_next |= id != chain.head;
        }
        request.is_offloaded = self.flags.contains(Setup::SQPOLL)
            || sqe.has(SqeFlags::ASYNC)
            || request.is(Opcode::SPLICE)
            || request.is(Opcode::TEE)
            || chain.drains
            || !requests.are_done_before(requests.barrier);
        requests.next_id.0 += 1;
        requests.insert(Entry { request, action, call });
        is_well_formed
    }

    fn prepare(
        &self,
        kernel: &mut Kernel,
        request: &mut Request,
        chain: Option<&Chain>,
    ) -> Result<Action> {
        let sqe = &request.sqe;
        let opcode = Opcode::new(sqe.opcode).ok_or(Errno::EINVAL)?;
        let operation =
            operations::find_for(kernel, sqe.opcode).ok_or_else(|| lacking(opcode.name()))?;
        SqeFlags::from_bits(sqe.flags).ok_or(Errno::EINVAL)?;
        let has = |wanted| operation.traits.contains(wanted);
        self.requests.borrow_mut().has_skipped_cqes |= sqe.has(SqeFlags::CQE_SKIP_SUCCESS);
        if (sqe.has(SqeFlags::BUFFER_SELECT) && !has(Traits::BUFFER_SELECT))
            || (sqe.has(SqeFlags::IO_DRAIN) && self.requests.borrow().has_skipped_cqes)
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        require(sqe.ioprio == 0 || has(Traits::IOPRIO))?;
        require(!self.flags.contains(Setup::IOPOLL) || has(Traits::IOPOLL))?;
        if sqe.personality != 0 {
            let personalities = self.personalities.borrow();
            request.credentials = personalities.get(&sqe.personality).ok_or(Errno::EINVAL)?.clone();
        }
        require((operation.unused)(sqe) == 0)?;
        if sqe.has(SqeFlags::FIXED_FILE) && has(Traits::NO_FIXED_FILE) {
            return Err(Errno::EBADF.into());
        }
        require(opcode != Opcode::LINK_TIMEOUT || chain.is_some_and(|it| !it.ends_in_timeout))?;
        (operation.prepare)(kernel, sqe)
    }

    /// A malformed member cancels the whole of its chain.
    fn start(&self, kernel: &mut Kernel, chain: Option<Chain>) {
        let Some(Chain { head, drains, is_malformed, .. }) = chain else { return };
        let mut requests = self.requests.borrow_mut();
        if is_malformed {
            let head = requests.get_mut(head).expect("the chain has not started");
            head.is_doomed = true;
        } else {
            let after = if drains { head } else { requests.barrier };
            if drains {
                requests.barrier = requests.next_id;
            }
            if !requests.are_done_before(after) {
                return requests.draining.push_back((head, after));
            }
        }
        drop(requests);
        self.run(kernel, head);
    }
}
