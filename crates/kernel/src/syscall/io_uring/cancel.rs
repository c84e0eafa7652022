//! Finding requests to cancel. Only those that wait can be found: not the later members of a chain.
//! One that waits for the disk is found, but goes on.

use tidelock_protocol::io_uring::Opcode;

use super::abi::{Setup, Sqe, require};
use super::request::{Action, Completion, Request, RequestId};
use super::ring::Ring;
use crate::filesystem::disk::delays;
use crate::prelude::*;
use crate::syscall::allow_only;
use crate::time::Deadline;

// `IORING_ASYNC_CANCEL_*`.
const ALL: u32 = 1;
const FD: u32 = 1 << 1;
const ANY: u32 = 1 << 2;
const FD_FIXED: u32 = 1 << 3;
const USERDATA: u32 = 1 << 4;
const OP: u32 = 1 << 5;

/// Which requests are meant. `flags` say which of the other fields count.
#[derive(Clone, Copy)]
pub struct Criteria {
    pub flags: u32,
    pub user_data: u64,
    pub fd: i32,
    pub opcode: u8,
}

impl Criteria {
    pub fn checked(self) -> Result<Self, Errno> {
        allow_only(self.flags, ALL | FD | ANY | FD_FIXED | USERDATA | OP)?;
        require(self.flags & ANY == 0 || self.flags & (FD | OP) == 0).map(|()| self)
    }
}

pub fn prepare(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    let criteria =
        Criteria { flags: sqe.op_flags, user_data: sqe.addr, fd: sqe.fd, opcode: sqe.len as u8 };
    let criteria = criteria.checked()?;
    Ok(Box::new(move |kernel, ring, _| ring.cancel(kernel, criteria).map(Completion::of)))
}

impl Request {
    fn is_waiting(&self) -> bool {
        self.has_waited && self.verdict.is_none() && !self.is_doomed
    }
}

impl Ring {
    pub fn find_waiting(&self, opcode: Opcode, user_data: u64) -> Result<RequestId, Errno> {
        let requests = self.requests.borrow();
        let found = requests.with_user_data(user_data).find(|it| it.is(opcode) && it.is_waiting());
        found.map(|request| request.id).ok_or(Errno::ENOENT)
    }

    /// Returns how many it has cancelled if all that match were meant, and else zero, `ENOENT` or `EALREADY`.
    fn cancel(&self, kernel: &mut Kernel, criteria: Criteria) -> SyscallResult {
        let (count, on_device) = self.cancel_what_can_be(kernel, criteria)?;
        if count == 0 && !on_device.is_empty() { Err(Errno::EALREADY.into()) } else { Ok(count) }
    }

    /// The same, but it waits for the requests that go on.
    pub fn cancel_and_wait(
        &self,
        kernel: &mut Kernel,
        criteria: Criteria,
        deadline: Deadline,
    ) -> SyscallResult {
        let begin = |kernel: &mut Kernel| self.cancel_what_can_be(kernel, criteria);
        kernel.with_state(begin, |kernel, (count, on_device)| {
            if on_device.is_empty() {
                return Ok(*count);
            }
            if self.flags.contains(Setup::DEFER_TASKRUN) {
                self.run_deferred_work(kernel);
            }
            if !on_device.iter().any(|&id| self.requests.borrow().is_on_device(kernel, id)) {
                return Ok(0);
            }
            if deadline.has_passed(kernel) {
                return Err(Errno::ETIME.into());
            }
            kernel.wait_on(self.channel, Events::IN);
            delays::channel(kernel).inspect(|&device| kernel.wait_on(device, Events::OUT));
            Err(deadline.block(kernel, Interruption::Fails))
        })
    }

    /// Returns the count to report, and the matching requests that go on.
    fn cancel_what_can_be(
        &self,
        kernel: &mut Kernel,
        criteria: Criteria,
    ) -> Result<(u64, Vec<RequestId>)> {
        let Criteria { flags, user_data, fd, opcode } = criteria;
        let is_fixed = flags & FD_FIXED != 0;
        let file = (flags & FD != 0).then(|| self.file_at(kernel, fd, is_fixed)).transpose()?;
        let matches = |request: &&Request| {
            request.is_waiting()
                && !request.is(Opcode::LINK_TIMEOUT)
                && (file.is_none() || request.file == file)
                && (flags & OP == 0 || request.sqe.opcode == opcode)
        };
        let is_by_user_data = flags & ANY == 0 && (flags & USERDATA != 0 || flags & (FD | OP) == 0);
        let requests = self.requests.borrow();
        let mut found: Vec<_> = match is_by_user_data {
            true => requests.with_user_data(user_data).filter(matches).map(|it| it.id).collect(),
            false => requests.iter().filter(matches).map(|it| it.id).collect(),
        };
        drop(requests);
        let is_for_all = flags & (ALL | ANY) != 0;
        if !is_for_all {
            found = vec![*found.last().ok_or(Errno::ENOENT)?];
        }
        let count = if is_for_all { found.len() as u64 } else { 0 };
        let on_device =
            found.extract_if(.., |id| self.requests.borrow().is_on_device(kernel, *id)).collect();
        found.iter().rev().for_each(|&id| self.decide(kernel, id, Errno::ECANCELED.into()));
        Ok((count, on_device))
    }
}
