//! System V shared memory, semaphores and messages, and POSIX message queues.

use linux_raw_sys::general::{
    O_ACCMODE, O_CREAT, O_NONBLOCK, O_RDONLY, O_WRONLY, SIGEV_NONE, SIGEV_SIGNAL, SIGEV_THREAD,
};

use super::timeout;
use crate::ipc::mqueue::{self, MqAttr, Subscriber};
use crate::ipc::semaphores::{self, SemBuf};
use crate::ipc::{Kind, messages, shared};
use crate::prelude::*;
use crate::signal::{SigEvent, Signal};
use crate::time::{Clock, Deadline, Timespec};

syscalls![
    shmget,
    shmat,
    shmdt,
    shmctl,
    semget,
    semop,
    semtimedop,
    semctl,
    msgget,
    msgsnd,
    msgrcv,
    msgctl,
    mq_open,
    mq_unlink,
    mq_timedsend,
    mq_timedreceive,
    mq_notify,
    mq_getsetattr,
];

// The commands that every kind of object has.
const IPC_RMID: i32 = 0;
const IPC_SET: i32 = 1;
const IPC_STAT: i32 = 2;
const IPC_INFO: i32 = 3;

fn report(kernel: &Kernel, into: u64, status: impl IntoBytes + Immutable) -> SyscallResult {
    kernel.user.write(UserPtr::new(into), &status)?;
    Ok(0)
}

/// The commands with which `ipcs` lists a host's objects.
fn listing(call: &str) -> SyscallResult {
    Err(Error::unsupported(format!("{call}:listing"), Errno::EINVAL))
}

fn shmget(kernel: &mut Kernel, key: i32, bytes: usize, flags: u32) -> SyscallResult {
    shared::get(kernel, key, bytes as u64, flags)
}

fn shmat(kernel: &mut Kernel, id: i32, address: u64, flags: u32) -> SyscallResult {
    shared::attach(kernel, id, address, flags)
}

fn shmdt(kernel: &mut Kernel, address: u64) -> SyscallResult {
    shared::detach(kernel, address)
}

fn shmctl(kernel: &mut Kernel, id: i32, command: i32, argument: u64) -> SyscallResult {
    const SHM_LOCK: i32 = 11;
    const SHM_UNLOCK: i32 = 12;
    match command {
        IPC_RMID => shared::remove(kernel, id),
        IPC_SET => shared::Segment::set_permissions(kernel, id, argument),
        IPC_STAT => shared::status(kernel, id).and_then(|status| report(kernel, argument, status)),
        SHM_LOCK | SHM_UNLOCK => shared::set_locked(kernel, id, command == SHM_LOCK),
        IPC_INFO | 13..=15 => listing("shmctl"),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn semget(kernel: &mut Kernel, key: i32, count: i32, flags: u32) -> SyscallResult {
    semaphores::get(kernel, key, count, flags)
}

fn semop(kernel: &mut Kernel, id: i32, operations: UserPtr<SemBuf>, count: i32) -> SyscallResult {
    semtimedop(kernel, id, operations, count, UserPtr::NULL)
}

fn semtimedop(
    kernel: &mut Kernel,
    id: i32,
    operations: UserPtr<SemBuf>,
    count: i32,
    timeout: UserPtr<Timespec>,
) -> SyscallResult {
    semaphores::operate(kernel, id, |kernel| {
        let operations = match count {
            0 => return Err(Errno::EINVAL.into()),
            1..=500 => kernel.user.read_array(operations, count as usize)?,
            _ => return Err(Errno::E2BIG.into()),
        };
        Ok((operations, timeout::after(kernel, timeout, Timespec::span)?))
    })
}

fn semctl(kernel: &mut Kernel, id: i32, index: i32, command: i32, argument: u64) -> SyscallResult {
    const GETPID: i32 = 11;
    const GETVAL: i32 = 12;
    const GETALL: i32 = 13;
    const GETNCNT: i32 = 14;
    const GETZCNT: i32 = 15;
    const SETVAL: i32 = 16;
    const SETALL: i32 = 17;
    let index = index as u32 as usize;
    match command {
        IPC_RMID => semaphores::remove(kernel, id),
        IPC_SET => semaphores::Set::set_permissions(kernel, id, argument),
        IPC_STAT => {
            semaphores::status(kernel, id).and_then(|status| report(kernel, argument, status))
        }
        GETPID | GETVAL | GETNCNT | GETZCNT => {
            let view = kernel.view().clone();
            let set = semaphores::read(kernel, id)?;
            let semaphore = set.semaphores.get(index).ok_or(Errno::EINVAL)?;
            Ok(match command {
                GETPID => view.show(semaphore.last_user).into(),
                GETVAL => semaphore.value.into(),
                _ => set.count_waiters(index, command == GETZCNT) as u64,
            })
        }
        GETALL => {
            let values: Vec<u16> =
                semaphores::read(kernel, id)?.semaphores.iter().map(|it| it.value).collect();
            kernel.user.write_bytes(argument, values.as_bytes())?;
            Ok(0)
        }
        SETVAL => semaphores::assign(kernel, id, index, &[argument as i32]),
        SETALL => {
            let count = semaphores::Set::open(kernel, id, 0)?.body.semaphores.len();
            let values = kernel.user.read_array(UserPtr::<u16>::new(argument), count)?;
            semaphores::assign(
                kernel,
                id,
                0,
                &values.into_iter().map(i32::from).collect::<Vec<_>>(),
            )
        }
        IPC_INFO | 18..=20 => listing("semctl"),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn msgget(kernel: &mut Kernel, key: i32, flags: u32) -> SyscallResult {
    messages::get(kernel, key, flags)
}

fn msgsnd(
    kernel: &mut Kernel,
    id: i32,
    message: UserPtr<i64>,
    bytes: usize,
    flags: u32,
) -> SyscallResult {
    messages::send(kernel, id, message, bytes, flags)
}

fn msgrcv(
    kernel: &mut Kernel,
    id: i32,
    into: UserPtr<i64>,
    room: usize,
    wanted: i64,
    flags: u32,
) -> SyscallResult {
    messages::receive(kernel, id, into, room, wanted, flags)
}

fn msgctl(kernel: &mut Kernel, id: i32, command: i32, argument: u64) -> SyscallResult {
    match command {
        IPC_RMID => messages::remove(kernel, id),
        IPC_SET => messages::configure(kernel, id, argument),
        IPC_STAT => {
            messages::status(kernel, id).and_then(|status| report(kernel, argument, status))
        }
        IPC_INFO | 11..=13 => listing("msgctl"),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn mq_open(
    kernel: &mut Kernel,
    name: Text,
    flags: u32,
    mode: u32,
    sizes: UserPtr<MqAttr>,
) -> SyscallResult {
    let sizes = if flags & O_CREAT != 0 { kernel.user.read_optional(sizes)? } else { None };
    mqueue::open(kernel, kernel.user.read_path(name)?, flags, mode, sizes)
}

fn mq_unlink(kernel: &mut Kernel, name: Text) -> SyscallResult {
    mqueue::unlink(kernel, &kernel.user.read_path(name)?)
}

fn named_queue(kernel: &mut Kernel, fd: Fd) -> Result<(FileId, Rc<mqueue::Queue>)> {
    let file = kernel.file(fd)?;
    Ok((file, kernel.files[file].object_as().ok_or(Errno::EBADF)?))
}

/// The queue, unless it was opened as `wrong_mode`, and until when the call may wait for it.
fn queue_and_deadline(
    kernel: &mut Kernel,
    fd: Fd,
    wrong_mode: u32,
    deadline: UserPtr<Timespec>,
) -> Result<(Rc<mqueue::Queue>, Option<Deadline>)> {
    let deadline = timeout::at(kernel, Clock::Realtime, deadline)?;
    let (file, queue) = named_queue(kernel, fd)?;
    if kernel.files[file].flags & O_ACCMODE == wrong_mode {
        return Err(Errno::EBADF.into());
    }
    let may_wait = kernel.call().has_blocked || !kernel.files[file].is_nonblocking();
    Ok((queue, may_wait.then_some(deadline)))
}

fn mq_timedsend(
    kernel: &mut Kernel,
    fd: Fd,
    from: UserPtr<u8>,
    bytes: usize,
    priority: i32,
    deadline: UserPtr<Timespec>,
) -> SyscallResult {
    if !(0..32_768).contains(&priority) {
        return Err(Errno::EINVAL.into());
    }
    let (queue, deadline) = queue_and_deadline(kernel, fd, O_RDONLY, deadline)?;
    queue.send(kernel, from, bytes, priority as u32, deadline)
}

fn mq_timedreceive(
    kernel: &mut Kernel,
    fd: Fd,
    into: u64,
    room: usize,
    priority: UserPtr<u32>,
    deadline: UserPtr<Timespec>,
) -> SyscallResult {
    let (queue, deadline) = queue_and_deadline(kernel, fd, O_WRONLY, deadline)?;
    queue.receive(kernel, into, room, priority, deadline)
}

fn mq_notify(kernel: &mut Kernel, fd: Fd, event: UserPtr<SigEvent>) -> SyscallResult {
    let pid = kernel.pid();
    let Some(event) = SigEvent::read(&kernel.user, event)? else {
        named_queue(kernel, fd)?.1.unsubscribe(pid);
        return Ok(0);
    };
    let signal = match event.kind {
        SIGEV_NONE => None,
        SIGEV_SIGNAL => Signal::optional(event.number)?,
        SIGEV_THREAD => return Err(Error::unsupported("mq_notify:SIGEV_THREAD", Errno::ENOSYS)),
        _ => return Err(Errno::EINVAL.into()),
    };
    named_queue(kernel, fd)?.1.subscribe(Subscriber { pid, signal, value: event.value })?;
    Ok(0)
}

fn mq_getsetattr(
    kernel: &mut Kernel,
    fd: Fd,
    new: UserPtr<u64>,
    old: UserPtr<MqAttr>,
) -> SyscallResult {
    let new = kernel.user.read_optional(new)?;
    if new.is_some_and(|flags| flags & !u64::from(O_NONBLOCK) != 0) {
        return Err(Errno::EINVAL.into());
    }
    let (file, queue) = named_queue(kernel, fd)?;
    let flags = kernel.files[file].flags;
    kernel.files[file].flags = new.map_or(flags, |new| flags & !O_NONBLOCK | new as u32);
    kernel.user.write_optional(old, &queue.attributes(flags))?;
    Ok(0)
}
