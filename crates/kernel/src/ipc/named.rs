//! POSIX message queues. Each open one is a file that can be polled.

use core::cell::{Cell, RefCell};

use linux_raw_sys::general::{
    CAP_SYS_RESOURCE, O_ACCMODE, O_CLOEXEC, O_CREAT, O_EXCL, O_NONBLOCK, O_RDONLY, O_RDWR,
    O_WRONLY, S_IFREG, SI_MESGQ,
};

use super::{Permissions, READ, WRITE};
use crate::file::Object;
use crate::prelude::*;
use crate::signal::{self, Info, Signal};

const MOST_QUEUES: usize = 256;

pub struct Queue {
    name: Vec<u8>,
    permissions: Permissions,
    most_messages: u64,
    message_bytes: u64,
    /// The most urgent first.
    messages: RefCell<VecDeque<(u32, Vec<u8>)>>,
    subscriber: Cell<Option<Subscriber>>,
    channel: Channel,
    /// Only threads that are blocked in receiving watch this.
    receivers: Channel,
}

/// Who is told, once, when the empty queue gets a message that nobody waits for.
#[derive(Clone, Copy)]
pub struct Subscriber {
    pub pid: Pid,
    pub signal: Option<Signal>,
    pub value: u64,
}

/// The used part of `struct mq_attr`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Attributes {
    pub flags: u64,
    most_messages: u64,
    message_bytes: u64,
    count: u64,
}

pub fn open(
    kernel: &mut Kernel,
    name: Vec<u8>,
    flags: u32,
    mode: u32,
    sizes: Option<Attributes>,
) -> Outcome {
    let access = match flags & O_ACCMODE {
        O_RDONLY => READ,
        O_WRONLY => WRITE,
        O_RDWR => READ | WRITE,
        _ => return Err(Errno::EINVAL.into()),
    };
    kernel.free_descriptor(0)?;
    let queue = match find(kernel, &name)? {
        Some(_) if flags & O_CREAT != 0 && flags & O_EXCL != 0 => return Err(Errno::EEXIST.into()),
        Some(queue) => queue.permissions.require(kernel.credentials(), access).map(|()| queue)?,
        None if flags & O_CREAT != 0 => create(kernel, name, mode, sizes)?,
        None => return Err(Errno::ENOENT.into()),
    };
    kernel.open_object(queue, flags & (O_ACCMODE | O_NONBLOCK) | O_CLOEXEC)
}

fn find(kernel: &Kernel, name: &[u8]) -> Result<Option<Rc<Queue>>, Errno> {
    match name.len() {
        0 => Err(Errno::ENOENT),
        256.. => Err(Errno::ENAMETOOLONG),
        _ if name.contains(&b'/') => Err(Errno::EACCES),
        _ => Ok(kernel.ipc.named.get(name).cloned()),
    }
}

fn create(
    kernel: &mut Kernel,
    name: Vec<u8>,
    mode: u32,
    sizes: Option<Attributes>,
) -> Result<Rc<Queue>> {
    const USUAL: (u64, u64) = (10, 8_192);
    const PRIVILEGED: (u64, u64) = (65_536, 16 << 20);
    let limits = if kernel.credentials().can(CAP_SYS_RESOURCE) { PRIVILEGED } else { USUAL };
    let (most_messages, message_bytes) =
        sizes.map_or(USUAL, |it| (it.most_messages, it.message_bytes));
    if !(1..=limits.0).contains(&most_messages) || !(1..=limits.1).contains(&message_bytes) {
        return Err(Errno::EINVAL.into());
    }
    if kernel.ipc.named.len() >= MOST_QUEUES {
        return Err(Errno::ENOSPC.into());
    }
    let mode = mode & !kernel.process().place.umask;
    let queue = Rc::new(Queue {
        name: name.clone(),
        permissions: Permissions::new(kernel.credentials(), 0, mode),
        most_messages,
        message_bytes,
        messages: RefCell::default(),
        subscriber: Cell::new(None),
        channel: kernel.waits.channel(),
        receivers: kernel.waits.channel(),
    });
    kernel.ipc.named.insert(name, queue.clone());
    Ok(queue)
}

pub fn unlink(kernel: &mut Kernel, name: &[u8]) -> Outcome {
    let queue = find(kernel, name)?.ok_or(Errno::ENOENT)?;
    queue.permissions.require_owner(kernel.credentials()).map_err(|_| Errno::EACCES)?;
    kernel.ipc.named.remove(name);
    Ok(0)
}

impl Queue {
    /// `None` if the queue is full; the caller is then set to wait for room.
    pub fn send(
        &self,
        kernel: &mut Kernel,
        from: UserPtr<u8>,
        bytes: usize,
        priority: u32,
    ) -> Result<Option<u64>> {
        if bytes as u64 > self.message_bytes {
            return Err(Errno::EMSGSIZE.into());
        }
        let count = self.messages.borrow().len();
        if count as u64 == self.most_messages {
            kernel.wait_on(self.channel, Events::OUT);
            return Ok(None);
        }
        let place = self.messages.borrow().partition_point(|(other, _)| *other >= priority);
        self.messages.borrow_mut().insert(place, (priority, kernel.user.read_array(from, bytes)?));
        if count == 0
            && !kernel.waits.is_watched(self.receivers)
            && let Some(Subscriber { pid, signal: Some(signal), value }) = self.subscriber.take()
        {
            let (sender, uid) = (kernel.pid(), kernel.credentials().uid.real);
            signal::send_to_process(
                kernel,
                pid,
                Info::from_process(signal, SI_MESGQ, sender, uid, value),
            );
        }
        kernel.notify(self.receivers, Events::IN);
        kernel.notify(self.channel, Events::READABLE);
        Ok(Some(0))
    }

    /// `None` if the queue is empty; the caller is then set to wait for a message.
    pub fn receive(
        &self,
        kernel: &mut Kernel,
        into: u64,
        room: usize,
        priority: UserPtr<u32>,
    ) -> Result<Option<u64>> {
        if (room as u64) < self.message_bytes {
            return Err(Errno::EMSGSIZE.into());
        }
        let Some((urgency, text)) = self.messages.borrow_mut().pop_front() else {
            kernel.wait_on(self.receivers, Events::IN);
            return Ok(None);
        };
        kernel.notify(self.channel, Events::WRITABLE);
        kernel.user.write_optional(priority, &urgency)?;
        kernel.user.write_bytes(into, &text)?;
        Ok(Some(text.len() as u64))
    }

    pub fn subscribe(&self, subscriber: Subscriber) -> Result<(), Errno> {
        self.subscriber.get().map_or(Ok(()), |_| Err(Errno::EBUSY))?;
        self.subscriber.set(Some(subscriber));
        Ok(())
    }

    pub fn unsubscribe(&self, pid: Pid) {
        self.subscriber.set(self.subscriber.get().filter(|subscriber| subscriber.pid != pid));
    }

    pub fn attributes(&self, flags: u32) -> Attributes {
        let (flags, count) = ((flags & O_NONBLOCK).into(), self.messages.borrow().len() as u64);
        Attributes {
            flags,
            most_messages: self.most_messages,
            message_bytes: self.message_bytes,
            count,
        }
    }
}

impl Object for Queue {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        [b"/", &self.name[..]].concat()
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        let (count, mut events) = (self.messages.borrow().len() as u64, Events::empty());
        events.set(Events::READABLE, count > 0);
        events.set(Events::WRITABLE, count < self.most_messages);
        events
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFREG | self.permissions.mode, 1)
    }

    fn flush(&self, _: &mut Kernel, _: FileId, pid: Pid) {
        self.unsubscribe(pid);
    }
}
