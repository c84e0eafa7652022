//! Closing the sockets that can be reached only from each other's queues, as Linux's `unix_gc` does.

use linux_raw_sys::net::AF_UNIX;

use super::ancillary;
use crate::prelude::*;
use crate::socket::Socket;

/// Linux has a worker do it. One collection then serves a whole series of closes.
const DELAY: Span = Span::from_millis(1);

/// Which Unix socket `file` is, if it is one.
pub fn socket_of(kernel: &Kernel, file: FileId) -> Option<Channel> {
    let socket = kernel.files[file].object_as::<Socket>()?;
    (socket.identity.family == AF_UNIX).then_some(socket.channel)
}

/// A socket has been closed, which is when Linux looks.
pub fn collect_soon(kernel: &mut Kernel) {
    let table = &mut kernel.sockets.unix;
    if !table.carriers.is_empty() && !core::mem::replace(&mut table.is_collection_due, true) {
        kernel.timers.arm(kernel.now + DELAY, |kernel, _| collect(kernel), 0);
    }
}

fn collect(kernel: &mut Kernel) {
    let garbage = find(kernel);
    let table = &mut kernel.sockets.unix;
    table.is_collection_due = false;
    let mut files = Vec::new();
    for id in Vec::from_iter(garbage.into_iter().flat_map(|id| table.with_unaccepted(id))) {
        table[id].queue.iter_mut().for_each(|message| files.append(&mut message.ancillary.files));
    }
    let carries = |id: &_| table.files_queued_at(*id).next().is_some();
    table.carriers = table.carriers.iter().copied().filter(carries).collect();
    ancillary::release(kernel, files);
}

/// The sockets to which only messages refer, less those that some other socket's queue leads to.
fn find(kernel: &Kernel) -> BTreeSet<Channel> {
    let table = &kernel.sockets.unix;
    let mut in_flight = BTreeMap::<FileId, u32>::new();
    for file in table.carriers.iter().flat_map(|&id| table.files_queued_at(id)) {
        *in_flight.entry(file).or_default() += 1;
    }
    in_flight.retain(|&file, &mut count| kernel.files[file].references() == count);
    let mut garbage = BTreeSet::from_iter(in_flight.keys().filter_map(|&it| socket_of(kernel, it)));
    let doubtful = BTreeSet::from_iter(garbage.iter().flat_map(|&id| table.with_unaccepted(id)));
    let mut reachable = Vec::from_iter(table.carriers.difference(&doubtful).copied());
    while let Some(id) = reachable.pop() {
        for carried in table.files_queued_at(id).filter_map(|file| socket_of(kernel, file)) {
            if garbage.remove(&carried) {
                reachable.extend(table.with_unaccepted(carried));
            }
        }
    }
    garbage
}

impl super::Table {
    fn files_queued_at(&self, id: Channel) -> impl Iterator<Item = FileId> {
        let messages = self.sockets.get(&id).into_iter().flat_map(|socket| &socket.queue);
        messages.flat_map(|message| &message.ancillary.files).copied()
    }

    /// A socket, and the connections that can be reached only by accepting them from it.
    fn with_unaccepted(&self, id: Channel) -> impl Iterator<Item = Channel> {
        self[id].listener.iter().flat_map(|listener| &listener.waiting).copied().chain([id])
    }
}
