//! System V message queues.

use linux_raw_sys::general::CAP_SYS_RESOURCE;

use super::handoff::{WaitQueue, Waiter};
use super::{IPC_NOWAIT, IpcPerm, Kind, READ, Table, WRITE, seconds};
use crate::prelude::*;

const MAX_MESSAGE_BYTES: usize = 8_192;
const DEFAULT_CAPACITY_BYTES: u64 = 16_384;

const MSG_NOERROR: u32 = 0o10000;
const MSG_EXCEPT: u32 = 0o20000;
const MSG_COPY: u32 = 0o40000;

/// Its type, and its text.
type Message = (i64, Vec<u8>);

type Reply = Result<Message, Errno>;

/// What one `msgrcv` asks for.
struct Request {
    pid: Pid,
    room: usize,
    /// Zero takes any type, and a negative number the lowest type up to its magnitude.
    wanted: i64,
    flags: u32,
}

impl Request {
    fn matches(&self, kind: i64) -> bool {
        match self.wanted {
            0 => true,
            1.. => (kind == self.wanted) != (self.flags & MSG_EXCEPT != 0),
            _ => kind <= self.wanted.saturating_neg(),
        }
    }

    fn has_room_for(&self, (_, text): &Message) -> bool {
        text.len() <= self.room || self.flags & MSG_NOERROR != 0
    }
}

pub struct Queue {
    messages: VecDeque<Message>,
    receivers: WaitQueue<Request, Reply>,
    capacity_bytes: u64,
    /// The process that last sent, and when; then the same for receiving.
    last: [(u32, u64); 2],
    /// Announces room to senders, and to all that the queue has been reconfigured or removed.
    channel: Channel,
}

/// `struct msqid64_ds`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct MsqidDs {
    permissions: IpcPerm,
    times_s: [u64; 3],
    bytes: u64,
    count: u64,
    capacity_bytes: u64,
    pids: [u32; 2],
    unused: [u64; 2],
}

impl Kind for Queue {
    fn table(kernel: &mut Kernel) -> &mut Table<Self> {
        &mut kernel.ipc.queues
    }
}

impl Queue {
    fn bytes(&self) -> u64 {
        self.messages.iter().map(|(_, text)| text.len() as u64).sum()
    }

    fn find(&self, request: &Request) -> Option<usize> {
        let types = self.messages.iter().map(|(kind, _)| *kind).enumerate();
        let mut matching = types.filter(|&(_, kind)| request.matches(kind));
        let found =
            if request.wanted < 0 { matching.min_by_key(|it| it.1) } else { matching.next() };
        found.map(|(place, _)| place)
    }
}

pub fn get(kernel: &mut Kernel, key: i32, flags: u32) -> SyscallResult {
    let make = |kernel: &mut Kernel| {
        let (messages, channel) = (VecDeque::new(), kernel.waits.channel());
        Ok(Queue {
            messages,
            receivers: WaitQueue::default(),
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            last: [(0, 0); 2],
            channel,
        })
    };
    Queue::get(kernel, key, flags, |_| true, make)
}

fn wait(
    kernel: &mut Kernel,
    channel: Channel,
    events: Events,
    flags: u32,
    refusal: Errno,
) -> Error {
    kernel.wait_on(channel, events);
    if flags & IPC_NOWAIT != 0 {
        refusal.into()
    } else {
        Error::Block(Interruption::RestartsUnlessHandled)
    }
}

/// `message` is its type, and then its text.
pub fn send(
    kernel: &mut Kernel,
    id: i32,
    message: UserPtr<i64>,
    bytes: usize,
    flags: u32,
) -> SyscallResult {
    let enter = |kernel: &mut Kernel| {
        let kind = kernel.user.read(message)?;
        if kind < 1 || bytes > MAX_MESSAGE_BYTES {
            return Err(Errno::EINVAL.into());
        }
        Ok((kind, kernel.user.read_array(message.at(1).cast(), bytes)?))
    };
    kernel.with_state(enter, |kernel, message: &mut Message| {
        let stamp = (kernel.pid().0, seconds(kernel));
        let queue = &mut Queue::open(kernel, id, WRITE)?.body;
        let channel = queue.channel;
        if (queue.bytes() + bytes as u64).max(queue.messages.len() as u64 + 1)
            > queue.capacity_bytes
        {
            return Err(wait(kernel, channel, Events::OUT, flags, Errno::EAGAIN));
        }
        queue.last[0] = stamp;
        deliver(kernel, id, core::mem::take(message))
    })
}

/// Hands a message to the oldest receiver that waits for its type, or else queues it. Those that
/// have no room for it fail on the way.
fn deliver(kernel: &mut Kernel, id: i32, message: Message) -> SyscallResult {
    let now_s = seconds(kernel);
    for receiver in Queue::open(kernel, id, 0)?.body.receivers.waiters() {
        if receiver.is_listening(&kernel.scheduler) && receiver.request.matches(message.0) {
            let queue = &mut Queue::open(kernel, id, 0)?.body;
            queue.receivers.remove(&receiver);
            if receiver.request.has_room_for(&message) {
                queue.last[1] = (receiver.request.pid.0, now_s);
                receiver.finish(kernel, Ok(message));
                return Ok(0);
            }
            receiver.finish(kernel, Err(Errno::E2BIG));
        }
    }
    Queue::open(kernel, id, 0)?.body.messages.push_back(message);
    Ok(0)
}

pub fn receive(
    kernel: &mut Kernel,
    id: i32,
    into: UserPtr<i64>,
    room: usize,
    wanted: i64,
    flags: u32,
) -> SyscallResult {
    if flags & MSG_COPY != 0 {
        return Err(Error::unsupported("msgrcv:MSG_COPY", Errno::ENOSYS));
    }
    isize::try_from(room).map_err(|_| Errno::EINVAL)?;
    let enter = |kernel: &mut Kernel| {
        Ok(Waiter::<_, Reply>::new(kernel, Request { pid: kernel.pid(), room, wanted, flags }))
    };
    let (kind, mut text) = kernel.with_state(enter, |kernel, waiter| {
        if let Some(reply) = waiter.take_reply() {
            return Ok(reply?);
        }
        let stamp = (kernel.pid().0, seconds(kernel));
        let queue = &mut Queue::open(kernel, id, READ)?.body;
        let channel = queue.channel;
        let Some(place) = queue.find(&waiter.request) else {
            queue.receivers.join(waiter);
            return Err(wait(kernel, channel, Events::IN, flags, Errno::ENOMSG));
        };
        if !waiter.request.has_room_for(&queue.messages[place]) {
            return Err(Errno::E2BIG.into());
        }
        let message = queue.messages.remove(place).expect("it was just found");
        queue.last[1] = stamp;
        kernel.notify(channel, Events::OUT);
        Ok(message)
    })?;
    text.truncate(room);
    kernel.user.write(into, &kind)?;
    kernel.user.write_bytes(into.at(1).address(), &text)?;
    Ok(text.len() as u64)
}

pub fn remove(kernel: &mut Kernel, id: i32) -> SyscallResult {
    let channel = Queue::own(kernel, id)?.body.channel;
    kernel.ipc.queues.entries.remove(&id);
    kernel.notify(channel, Events::HUP);
    Ok(0)
}

pub fn configure(kernel: &mut Kernel, id: i32, from: u64) -> SyscallResult {
    let given: MsqidDs = kernel.user.peek(UserPtr::new(from))?;
    if given.capacity_bytes > DEFAULT_CAPACITY_BYTES {
        kernel.credentials().require(CAP_SYS_RESOURCE)?;
    }
    let queue = &mut Queue::own(kernel, id)?.body;
    queue.capacity_bytes = given.capacity_bytes;
    let channel = queue.channel;
    kernel.notify(channel, Events::IN | Events::OUT);
    Queue::set_permissions(kernel, id, from)
}

pub fn status(kernel: &mut Kernel, id: i32) -> Result<MsqidDs> {
    let view = kernel.view().clone();
    let entry = Queue::open(kernel, id, READ)?;
    let (queue, [sent, received]) = (&entry.body, entry.body.last);
    Ok(MsqidDs {
        permissions: entry.permissions,
        times_s: [sent.1, received.1, entry.changed_s],
        bytes: queue.bytes(),
        count: queue.messages.len() as u64,
        capacity_bytes: queue.capacity_bytes,
        pids: [sent.0, received.0].map(|id| view.show(id)),
        unused: [0; 2],
    })
}

/// `/proc/sysvipc/msg`.
pub fn listing(kernel: &Kernel) -> String {
    const TITLES: &str =
        "key msqid perms cbytes qnum lspid lrpid uid gid cuid cgid stime rtime ctime";
    kernel.ipc.queues.listing(TITLES, |queue, owners, changed_s| {
        let [sent, received] = queue.last;
        let state = [queue.bytes(), queue.messages.len() as u64, sent.0.into(), received.0.into()];
        [&state, owners, &[sent.1, received.1, changed_s]].concat()
    })
}
