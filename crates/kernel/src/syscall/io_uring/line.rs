//! Requests that wait for the same thing of one file stand in line, and only the oldest watches the file.
//! If that one must go on waiting, so must the others. To attempt them all at each event would take time
//! that grows as the square of their number.

use tidelock_protocol::io_uring::Opcode;

use super::request::{Entry, Request, RequestId};
use super::ring::Ring;
use crate::prelude::*;

/// What the requests of one line have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    file: FileId,
    /// The thread that submitted them.
    owner: Tid,
    opcode: u8,
    flags: (u32, u16),
}

impl Line {
    /// `None` if the request might get on while an older one of its kind can't.
    fn of(kernel: &Kernel, Entry { request, call, .. }: &Entry) -> Option<Self> {
        use Opcode::*;
        let (file, sqe) = (request.file?, &request.sqe);
        let is_alike = match Opcode::new(sqe.opcode)? {
            READ | READV | READ_FIXED | RECV | RECVMSG | ACCEPT => true,
            WRITE | WRITEV | WRITE_FIXED => kernel.files[file].is_pipe(),
            _ => false,
        };
        let (wanted, deadline) = call.detached.wanted();
        let waits_for_file = deadline == Instant::NEVER
            && matches!(wanted, [(only, _)] if Some(*only) == kernel.files[file].object.channel());
        let (owner, flags) = (request.owner.1, (sqe.op_flags, sqe.ioprio));
        (is_alike && waits_for_file).then_some(Self { file, owner, opcode: sqe.opcode, flags })
    }
}

impl Ring {
    fn first_in(&self, line: Line) -> Option<RequestId> {
        let lines = &self.requests.borrow().lines;
        lines.range((line, RequestId(0))..).next().filter(|it| it.0 == line).map(|it| it.1)
    }

    /// Has a request that has blocked wait, in a line if there is one for it.
    pub fn wait_in_line(&self, kernel: &mut Kernel, entry: &mut Entry) {
        let (line, id) = (Line::of(kernel, entry), entry.request.id);
        if line != entry.request.line {
            self.leave_line(kernel, &entry.request);
        }
        (entry.request.line, entry.request.has_waited) = (line, true);
        if let Some(line) = line {
            entry.request.woken_by = Events::empty();
            self.requests.borrow_mut().lines.insert((line, id));
        }
        if line.is_none_or(|line| self.first_in(line) == Some(id)) {
            entry.watch(kernel, self);
        }
    }

    /// The next in line takes over the watch, and any event that the request was told of.
    pub fn leave_line(&self, kernel: &mut Kernel, request: &Request) {
        let Some(line) = request.line else { return };
        self.requests.borrow_mut().lines.remove(&(line, request.id));
        let Some(next) = self.first_in(line) else { return };
        let Some(mut entry) = self.requests.borrow_mut().take(next) else { return };
        entry.unwatch(kernel, self);
        entry.watch(kernel, self);
        entry.request.woken_by |= request.woken_by;
        self.requests.borrow_mut().insert(entry);
        if !request.woken_by.is_empty() {
            self.schedule(kernel, next);
        }
    }
}
