//! Connects the [`Hooks`] to the supervisor and to chaos.

use core::net::Ipv4Addr;
use core::ops::Range;

use tidelock_protocol::counted::Execution;
use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::world::container::SharedChange;
use tidelock_protocol::world::lifecycle::Port;
use tidelock_protocol::world::{DiskFault, HostFault};

use crate::filesystem::logs;
use crate::hooks::Destination;
use crate::prelude::*;
use crate::syscall::io_uring;
use crate::{chaos, supervisor};

impl Hooks for Kernel {
    fn place_in_plan(&self, pid: Pid) -> Option<u32> {
        self.supervisor.place_of(pid)
    }

    fn is_counted(&self) -> bool {
        self.execution() == Execution::Counted
    }

    fn on_cpu_timer(&mut self, pid: Pid) {
        self.count_for_cpu_timer(pid);
    }

    fn own_address(&self) -> Ipv4Addr {
        self.network.stack.addresses().0
    }

    fn is_probe(&self) -> bool {
        supervisor::is_probe(self)
    }

    fn is_server_with_disk_error(&self) -> bool {
        supervisor::is_server_with_disk_error(self)
    }

    fn may_write_ready_line(&self) -> bool {
        supervisor::may_write_ready_line(self)
    }

    fn on_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]) {
        supervisor::on_output(self, process, stream, bytes);
        if stream != Stream::Assertions {
            chaos::on_output(self, process.0, stream, bytes);
        }
    }

    fn on_text(&mut self, destination: Destination, bytes: &[u8]) {
        supervisor::on_text(self, destination, bytes);
    }

    fn on_file_text(
        &mut self,
        file: Destination,
        path: &dyn Fn() -> Vec<u8>,
        bytes: &[u8],
    ) -> bool {
        supervisor::on_file_text(self, file, path, bytes)
    }

    #[inline]
    fn on_file_read(&mut self, file: u64) {
        supervisor::on_file_read(self, file);
    }

    fn on_old_log_read(&mut self, bytes: &[u8]) {
        supervisor::on_old_log_read(self, bytes);
    }

    fn on_pipe_write(&mut self, pipe: u64, offset: u64, bytes: &[u8]) {
        logs::on_pipe_write(self, pipe, offset, bytes);
    }

    fn on_pipe_read(&mut self, pipe: u64, offset: u64, bytes: &[u8]) {
        logs::on_pipe_read(self, pipe, offset, bytes);
    }

    fn on_abandoned_line(&mut self, process: Pid) {
        supervisor::on_abandoned_line(self, process);
    }

    fn on_rejoined_line(&mut self, line: &[u8], cut_bytes: usize) {
        supervisor::on_rejoined_line(self, line, cut_bytes);
    }

    fn on_continued(&mut self, pid: Pid) {
        supervisor::on_continued(self, pid);
    }

    fn on_port(&mut self, port: Option<Port>) {
        supervisor::on_port(self, port);
    }

    #[inline]
    fn on_send(&mut self) {
        supervisor::on_send(self);
    }

    fn on_ethernet_address(&mut self, address: core::net::IpAddr, is_new: bool) {
        supervisor::absence::claim(self, address, is_new);
    }

    fn open_tunnel(&mut self, flags: u32) -> FileId {
        crate::socket::tunnel::open(self, flags)
    }

    fn open_order_channel(&mut self, flags: u32) -> FileId {
        supervisor::orders::open(self, flags)
    }

    fn relay_output(&mut self, command: Pid, stream: Stream, bytes: &[u8]) {
        supervisor::orders::tasks::relay(self, command, stream, bytes);
    }

    fn on_exec(&mut self) {
        supervisor::on_exec(self);
    }

    fn on_thread_end(&mut self, tid: Tid) {
        self.chaos.iter_mut().for_each(|chaos| chaos.forget_thread(tid));
        supervisor::on_thread_end(self, tid);
        io_uring::on_thread_end(self, tid);
    }

    fn on_exit(&mut self, status: Status) {
        logs::on_exit(self, status);
        supervisor::on_last_line(self, status);
        supervisor::on_exit(self, self.pid(), status);
    }

    fn on_collected(&mut self, child: Pid) {
        supervisor::on_collected(self, child);
    }

    #[inline]
    fn disk_faults(&self) -> impl Iterator<Item = HostFault> {
        supervisor::disk_faults(self)
    }

    fn on_target_found(&mut self, fault: HostFault) {
        supervisor::on_target_found(self, fault);
    }

    fn skew_choice(&mut self, fair: u64) -> u64 {
        chaos::skew_choice(self, fair)
    }

    fn on_disk_wait(&mut self, since: Instant) {
        supervisor::note_disk_wait(self, since);
    }

    fn tell_sharers(&mut self, path: &[u8], change: SharedChange, bytes: &[u8]) -> Option<u64> {
        supervisor::tell_sharers(self, path, change, bytes)
    }

    fn on_shared_change(&mut self) {
        supervisor::on_shared_change(self);
    }

    fn on_memory_growth(&mut self, bytes: u64) {
        supervisor::on_memory_growth(self, bytes);
    }

    fn on_full_container(&mut self, bytes: u64) {
        supervisor::on_full_container(self, bytes);
    }

    fn on_synchronous_write(&mut self) {
        chaos::on_synchronous_write(self);
    }

    fn on_disk_error(&mut self, fault: DiskFault) {
        supervisor::note_disk_error(self, fault);
    }

    #[inline]
    fn may_cut_transfers(&self) -> bool {
        self.chaos.is_some()
    }

    fn cut_read(&mut self, lengths: Range<usize>, segment_ends: &[usize]) -> Option<usize> {
        chaos::cut_read(self, lengths, segment_ends)
    }

    fn cut_write(&mut self, lengths: Range<usize>) -> Option<usize> {
        chaos::cut_write(self, lengths)
    }
}
