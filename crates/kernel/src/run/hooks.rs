//! Connects the [`Hooks`] to the supervisor and to chaos.

use core::ops::Range;

use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::world::DiskFault;
use tidelock_protocol::world::lifecycle::{LineWatch, Port};

use crate::filesystem::log_keepers::{self, Keeper};
use crate::filesystem::{logs, sources};
use crate::prelude::*;
use crate::syscall::io_uring;
use crate::{chaos, supervisor};

impl Hooks for Kernel {
    fn place_in_plan(&self, pid: Pid) -> Option<u32> {
        self.supervisor.place_of(pid)
    }

    fn is_probe(&self) -> bool {
        supervisor::is_probe(self)
    }

    fn on_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]) {
        supervisor::on_output(self, process.0, stream, bytes, true);
        if stream != Stream::Assertions {
            sources::on_output(self, bytes);
            chaos::on_output(self, process.0, stream, bytes);
        }
    }

    fn on_old_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]) {
        supervisor::on_output(self, process.0, stream, bytes, false);
        chaos::on_output(self, process.0, stream, bytes);
    }

    fn is_own_old_output(&mut self, pipe: u64, bytes: &[u8]) -> bool {
        logs::is_own_old_output(self, pipe, bytes)
    }

    fn awaited_line(&self) -> Option<&LineWatch> {
        supervisor::awaited_line(self)
    }

    fn on_old_sign(&mut self, place: u32, is_awaited: bool) {
        supervisor::on_old_sign(self, place, is_awaited);
    }

    fn on_pipe_write(&mut self, pipe: u64, offset: u64, bytes: &[u8]) {
        logs::on_pipe_write(self, pipe, offset, bytes);
    }

    fn on_terminal_write(&mut self) {
        log_keepers::on_write(self, Keeper::Peers);
    }

    fn on_terminal_read(&mut self) {
        log_keepers::on_receive(self);
    }

    fn on_pipe_read(&mut self, pipe: u64, offset: u64, bytes: &[u8]) {
        logs::on_pipe_read(self, pipe, offset, bytes);
    }

    fn on_abandoned_line(&mut self, process: Pid) {
        supervisor::on_abandoned_line(self, process.0);
    }

    fn on_rejoined_line(&mut self, line: &[u8], cut_bytes: usize) {
        supervisor::on_rejoined_line(self, line, cut_bytes);
    }

    fn on_port(&mut self, port: Port) {
        supervisor::on_port(self, port);
    }

    fn on_thread_end(&mut self, tid: Tid) {
        self.chaos.iter_mut().for_each(|chaos| chaos.forget_thread(tid));
        io_uring::on_thread_end(self, tid);
    }

    fn on_exit(&mut self, status: Status) {
        logs::on_exit(self, status);
        supervisor::on_exit(self, self.pid(), status);
    }

    fn disk_has(&self, fault: DiskFault) -> bool {
        supervisor::disk_has(self, fault)
    }

    fn on_synchronous_write(&mut self) {
        chaos::on_synchronous_write(self);
    }

    fn may_give_up(&mut self) -> bool {
        supervisor::may_give_up(self)
    }

    fn on_disk_error(&mut self, fault: DiskFault) {
        supervisor::note_disk_error(self, fault);
    }

    #[inline]
    fn may_cut_transfers(&self) -> bool {
        self.chaos.is_some()
    }

    fn cut_read(&mut self, available: usize, segment_ends: &[usize]) -> Option<usize> {
        chaos::cut_read(self, available, segment_ends)
    }

    fn cut_write(&mut self, lengths: Range<usize>) -> Option<usize> {
        chaos::cut_write(self, lengths)
    }
}
