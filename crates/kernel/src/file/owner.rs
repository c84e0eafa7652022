//! Signal-driven input and output. A file with `O_ASYNC` watches its own channel, and signals its
//! owner at each event.

use linux_raw_sys::general::{
    FASYNC, POLL_ERR, POLL_HUP, POLL_IN, POLL_MSG, POLL_OUT, POLL_PRI, POLLMSG,
};

use crate::prelude::*;
use crate::signal::{self, Info, Signal, Target};
use crate::wait::Watcher;

/// The key under which a file watches itself.
pub(super) const KEY: u64 = u64::MAX;

#[derive(Clone, Copy, Default)]
pub struct Owner {
    pub recipient: Option<Recipient>,
    /// Sent with the details of the event, in place of a bare `SIGIO`.
    pub signal: Option<Signal>,
    /// The descriptor that those details name.
    pub fd: i32,
}

#[derive(Clone, Copy)]
pub enum Recipient {
    Thread(Tid),
    Process(Pid),
    Group(Pid),
}

/// As on Linux, most kinds of file ignore the flag. A `signalfd` that took it would signal each
/// signal, without end.
pub fn set_asynchronous(kernel: &mut Kernel, file: FileId, is_on: bool) {
    let open = &mut kernel.files[file];
    let Some(channel) = open.object.channel().filter(|_| open.object.can_signal_owner()) else {
        return;
    };
    if is_on {
        open.flags |= FASYNC;
        let interest = open.relevant_events() & (Events::IN | Events::PRI | Events::OUT);
        kernel.waits.watch(channel, Watcher::File(file, KEY), interest);
    } else if open.flags & FASYNC != 0 {
        open.flags &= !FASYNC;
        kernel.waits.unwatch(channel, Watcher::File(file, KEY));
    }
}

pub(super) fn signal(kernel: &mut Kernel, file: FileId, mut events: Events) {
    // A socket that changes state wakes its waiters with every event, so we ask which came about.
    if events.contains(Events::ERR | Events::IN) {
        events = kernel.files[file].object.clone().readiness(kernel, file) - Events::PRI;
        if events.contains(Events::HUP) {
            events -= Events::IN;
        }
    }
    let (code, band) = match events {
        _ if events.contains(Events::ERR) => (POLL_ERR, Events::ERR),
        _ if events.contains(Events::PRI) => (POLL_PRI, Events::PRI | Events::RDBAND),
        _ if events.contains(Events::IN) => (POLL_IN, Events::READABLE),
        _ if events.contains(Events::HUP) => (POLL_HUP, Events::HUP | Events::ERR),
        _ => (POLL_OUT, Events::WRITABLE | Events::WRBAND),
    };
    send_event(kernel, file, code, band.bits());
}

/// Makes the caller the owner, if there is none.
pub fn adopt(kernel: &mut Kernel, file: FileId, fd: Fd) {
    let caller = Recipient::Process(kernel.pid());
    let owner = &mut kernel.files[file].owner;
    (owner.recipient, owner.fd) = (owner.recipient.or(Some(caller)), fd.0);
}

/// Tells the owner of a lease that is wanted back, or of a change in a directory.
pub fn send_message(kernel: &mut Kernel, file: FileId) {
    send_event(kernel, file, POLL_MSG, Events::READABLE.bits() | POLLMSG);
}

fn send_event(kernel: &mut Kernel, file: FileId, code: u32, band: u32) {
    let owner = kernel.files[file].owner;
    let info = match owner.signal {
        Some(signal) => Info::new(signal, code as i32, [band.into(), owner.fd as u64, 0, 0]),
        None => Info::kernel(Signal::SIGIO),
    };
    send(kernel, file, info);
}

/// Signals the file's owner, if it has one. A plain `SIGIO` stands for what its queue has no room for.
pub fn send(kernel: &mut Kernel, file: FileId, info: Info) {
    let send_to = |kernel: &mut Kernel, target| {
        let _sigio_is_never_refused = signal::send(kernel, target, info)
            .or_else(|_| signal::send(kernel, target, Info::kernel(Signal::SIGIO)));
    };
    match kernel.files[file].owner.recipient {
        Some(Recipient::Thread(tid)) => send_to(kernel, Target::Thread(tid)),
        Some(Recipient::Process(pid)) => send_to(kernel, Target::Process(pid)),
        Some(Recipient::Group(group)) => {
            for pid in kernel.tasks.select(|process| process.group == group) {
                send_to(kernel, Target::Process(pid));
            }
        }
        None => {}
    }
}
