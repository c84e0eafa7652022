//! POSIX message queues. Each open one is a file that can be polled.

use core::cell::{Cell, RefCell};

use linux_raw_sys::general::{
    CAP_SYS_RESOURCE, O_ACCMODE, O_CLOEXEC, O_CREAT, O_EXCL, O_NONBLOCK, O_RDONLY, O_RDWR,
    O_WRONLY, RLIMIT_MSGQUEUE, S_IFREG, SI_MESGQ, SIGEV_NONE, SIGEV_SIGNAL,
};

use super::Ipc;
use super::handoff::{WaitQueue, Waiter};
use crate::file::{ChangedAttributes, Facility, Object, Transfer};
use crate::filesystem::{self, Access, Attributes, Dentry};
use crate::prelude::*;
use crate::signal::{self, Info, Signal};
use crate::time::Deadline;

const MAX_QUEUES: usize = 256;

/// Its priority, and its text.
type Message = (u32, Vec<u8>);

pub struct Queue {
    name: Vec<u8>,
    attributes: ChangedAttributes,
    max_messages: u64,
    message_bytes: u64,
    /// The most urgent first.
    messages: RefCell<VecDeque<Message>>,
    subscriber: Cell<Option<Subscriber>>,
    channel: Channel,
    senders: RefCell<WaitQueue<Message, ()>>,
    receivers: RefCell<WaitQueue<(), Message>>,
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
pub struct MqAttr {
    pub flags: u64,
    max_messages: u64,
    message_bytes: u64,
    count: u64,
}

pub fn open(
    kernel: &mut Kernel,
    name: Vec<u8>,
    flags: u32,
    mode: u32,
    sizes: Option<MqAttr>,
) -> SyscallResult {
    let access = match flags & O_ACCMODE {
        O_RDONLY | O_WRONLY | O_RDWR => Access::of_flags(flags),
        _ => return Err(Errno::EINVAL.into()),
    };
    kernel.free_descriptor(0)?;
    let queue = match find(&kernel.ipc, &name)? {
        Some(_) if flags & O_CREAT != 0 && flags & O_EXCL != 0 => return Err(Errno::EEXIST.into()),
        Some(queue) => Dentry::foreign(kernel, queue.clone())
            .require(kernel.credentials(), access)
            .map(|()| queue)?,
        None if flags & O_CREAT != 0 => create(kernel, name, mode, sizes)?,
        None => return Err(Errno::ENOENT.into()),
    };
    kernel.open_object(queue, flags & (O_ACCMODE | O_NONBLOCK) | O_CLOEXEC)
}

fn find(ipc: &Ipc, name: &[u8]) -> Result<Option<Rc<Queue>>, Errno> {
    match name.len() {
        0 => Err(Errno::ENOENT),
        256.. => Err(Errno::ENAMETOOLONG),
        _ if name.contains(&b'/') => Err(Errno::EACCES),
        _ => Ok(ipc.named.get(name).cloned()),
    }
}

fn create(
    kernel: &mut Kernel,
    name: Vec<u8>,
    mode: u32,
    sizes: Option<MqAttr>,
) -> Result<Rc<Queue>> {
    const USUAL: (u64, u64) = (10, 8_192);
    const PRIVILEGED: (u64, u64) = (65_536, 16 << 20);
    let limits = if kernel.credentials().can(CAP_SYS_RESOURCE) { PRIVILEGED } else { USUAL };
    let (max_messages, message_bytes) =
        sizes.map_or(USUAL, |it| (it.max_messages, it.message_bytes));
    if !(1..=limits.0).contains(&max_messages) || !(1..=limits.1).contains(&message_bytes) {
        return Err(Errno::EINVAL.into());
    }
    if kernel.ipc.named.len() >= MAX_QUEUES {
        return Err(Errno::ENOSPC.into());
    }
    let mode = S_IFREG | mode & 0o777 & !kernel.fs_context().umask;
    let (uid, gid) = (kernel.credentials().uid.filesystem, kernel.credentials().gid.filesystem);
    let queue = Rc::new(Queue {
        name: name.clone(),
        attributes: Cell::new(Some(Attributes { gid, ..Attributes::installed(kernel, mode, uid) })),
        max_messages,
        message_bytes,
        messages: RefCell::default(),
        subscriber: Cell::new(None),
        channel: kernel.waits.channel(),
        senders: RefCell::default(),
        receivers: RefCell::default(),
    });
    charge(kernel, &queue)?;
    kernel.ipc.named.insert(name, queue.clone());
    Ok(queue)
}

fn charge(kernel: &mut Kernel, new: &Rc<Queue>) -> Result<(), Errno> {
    /// Of Linux's `struct msg_msg`, and of its node for each priority.
    const HEADER_BYTES: u64 = 48;
    const PRIORITIES: u64 = 32_768;
    let bytes = |queue: Rc<Queue>| {
        queue.max_messages * (queue.message_bytes + HEADER_BYTES)
            + queue.max_messages.min(PRIORITIES) * HEADER_BYTES
    };
    let user = kernel.credentials().uid.real;
    let limit = kernel.process().limits.current(RLIMIT_MSGQUEUE);
    let charged = &mut kernel.ipc.charged;
    charged.retain(|(_, queue)| queue.strong_count() > 0);
    charged.push((user, Rc::downgrade(new)));
    let own = charged.iter().filter(|it| it.0 == user).filter_map(|it| it.1.upgrade());
    if own.map(bytes).sum::<u64>() <= limit { Ok(()) } else { Err(Errno::EMFILE) }
}

pub fn unlink(kernel: &mut Kernel, name: &[u8]) -> SyscallResult {
    let queue = find(&kernel.ipc, name)?.ok_or(Errno::ENOENT)?;
    if !Dentry::foreign(kernel, queue).is_callers(kernel) {
        return Err(Errno::EPERM.into());
    }
    kernel.ipc.named.remove(name);
    Ok(0)
}

/// `deadline` is `None` for a call that began on a non-blocking file.
fn wait(kernel: &mut Kernel, deadline: Option<Deadline>) -> Error {
    match deadline {
        None => Errno::EAGAIN.into(),
        Some(deadline) if deadline.has_passed(kernel) => Errno::ETIMEDOUT.into(),
        Some(deadline) => deadline.block(kernel, Interruption::Restartable),
    }
}

impl Queue {
    pub fn send(
        &self,
        kernel: &mut Kernel,
        from: UserPtr<u8>,
        bytes: usize,
        priority: u32,
        deadline: Option<Deadline>,
    ) -> SyscallResult {
        if bytes as u64 > self.message_bytes {
            return Err(Errno::EMSGSIZE.into());
        }
        let enter = |kernel: &mut Kernel| {
            Ok(Waiter::new(kernel, (priority, kernel.user.read_array(from, bytes)?)))
        };
        kernel.with_state(enter, |kernel, waiter| {
            if waiter.take_reply().is_some() {
                return Ok(0);
            }
            if self.messages.borrow().len() as u64 == self.max_messages {
                self.senders.borrow_mut().join(waiter);
                return Err(wait(kernel, deadline));
            }
            self.deliver(kernel, waiter.request.clone());
            Ok(0)
        })
    }

    /// Hands a message to the oldest receiver, or else queues it.
    fn deliver(&self, kernel: &mut Kernel, message: Message) {
        if let Some(receiver) = self.receivers.borrow_mut().pop(&kernel.scheduler) {
            return receiver.finish(kernel, message);
        }
        if self.messages.borrow().is_empty()
            && let Some(Subscriber { pid, signal: Some(signal), value }) = self.subscriber.take()
        {
            let (sender, uid) = (kernel.pid(), kernel.credentials().uid.real);
            let info = Info::from_process(signal, SI_MESGQ, sender, uid, value);
            signal::send_to_process(kernel, pid, info);
        }
        self.insert(message);
        kernel.notify(self.channel, Events::READABLE);
    }

    fn insert(&self, message: Message) {
        let messages = &mut *self.messages.borrow_mut();
        messages.insert(messages.partition_point(|other| other.0 >= message.0), message);
    }

    pub fn receive(
        &self,
        kernel: &mut Kernel,
        into: u64,
        room: usize,
        priority: UserPtr<u32>,
        deadline: Option<Deadline>,
    ) -> SyscallResult {
        if (room as u64) < self.message_bytes {
            return Err(Errno::EMSGSIZE.into());
        }
        let (urgency, text) = kernel.with_state(
            |kernel| Ok(Waiter::new(kernel, ())),
            |kernel, waiter| {
                waiter.take_reply().or_else(|| self.take(kernel)).ok_or_else(|| {
                    self.receivers.borrow_mut().join(waiter);
                    wait(kernel, deadline)
                })
            },
        )?;
        kernel.user.write_optional(priority, &urgency)?;
        kernel.user.write_bytes(into, &text)?;
        Ok(text.len() as u64)
    }

    /// The most urgent message. Its place goes to that of the oldest sender that waits.
    fn take(&self, kernel: &mut Kernel) -> Option<Message> {
        let message = self.messages.borrow_mut().pop_front()?;
        let sender = self.senders.borrow_mut().pop(&kernel.scheduler);
        match sender {
            Some(sender) => {
                self.insert(sender.request.clone());
                sender.finish(kernel, ());
            }
            None => kernel.notify(self.channel, Events::WRITABLE),
        }
        Some(message)
    }

    pub fn subscribe(&self, subscriber: Subscriber) -> Result<(), Errno> {
        self.subscriber.get().map_or(Ok(()), |_| Err(Errno::EBUSY))?;
        self.subscriber.set(Some(subscriber));
        Ok(())
    }

    pub fn unsubscribe(&self, pid: Pid) {
        self.subscriber.set(self.subscriber.get().filter(|subscriber| subscriber.pid != pid));
    }

    pub fn attributes(&self, flags: u32) -> MqAttr {
        let (flags, count) = ((flags & O_NONBLOCK).into(), self.messages.borrow().len() as u64);
        MqAttr { flags, max_messages: self.max_messages, message_bytes: self.message_bytes, count }
    }
}

impl Object for Queue {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        [b"/", &self.name[..]].concat()
    }

    /// Its status, as mq_overview(7) describes it.
    fn read(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        let bytes: usize = self.messages.borrow().iter().map(|(_, text)| text.len()).sum();
        let (kind, number, pid) = self.subscriber.get().map_or((0, 0, 0), |it| match it.signal {
            Some(signal) => (SIGEV_SIGNAL, signal.number(), it.pid.0),
            None => (SIGEV_NONE, 0, it.pid.0),
        });
        let pid = kernel.view().show(pid);
        let text =
            format!("QSIZE:{bytes:<10} NOTIFY:{kind:<5} SIGNO:{number:<5} NOTIFY_PID:{pid:<6}\n");
        filesystem::pseudo::read_text(kernel, file, transfer, text.as_bytes())
    }

    fn has(&self, _: Facility) -> bool {
        false
    }

    fn is_seekable(&self) -> bool {
        true
    }

    fn seek(&self, kernel: &mut Kernel, file: FileId, offset: i64, whence: u32) -> SyscallResult {
        filesystem::seek(&mut kernel.files, file, offset, whence, self.size())
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        let (count, mut events) = (self.messages.borrow().len() as u64, Events::empty());
        events.set(Events::READABLE, count > 0);
        events.set(Events::WRITABLE, count < self.max_messages);
        events
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (self.attributes.get().map_or(S_IFREG, |it| it.mode), self.channel.number())
    }

    /// What Linux sets aside for the line of status.
    fn size(&self) -> u64 {
        80
    }

    fn changed_attributes(&self) -> Option<&ChangedAttributes> {
        Some(&self.attributes)
    }

    fn flush(&self, _: &mut Kernel, _: FileId, pid: Pid) {
        self.unsubscribe(pid);
    }
}
