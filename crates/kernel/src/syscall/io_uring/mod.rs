//! io_uring: its three syscalls.
//!
//! There are no worker threads. Files take no time here, so an operation that Linux would hand to a
//! worker is carried out as it starts, and one that must wait polls its file ([`progress`]). There
//! is no polling thread for `IORING_SETUP_SQPOLL` either: such a ring always says that its thread
//! sleeps, and the call that would wake it submits for it.

mod abi;
mod attempt;
mod buffers;
mod calls;
mod cancel;
mod files;
mod line;
mod network;
mod operations;
mod poll;
mod progress;
mod queues;
mod register;
mod request;
mod ring;
mod submit;
mod timeout;
mod transfer;

use core::ops::Range;

use linux_raw_sys::general::O_RDWR;
use tidelock_protocol::call::{Kind, Signature};
use tidelock_protocol::io_uring::Opcode;

use crate::prelude::*;
use crate::signal::{self, SignalSet};
use crate::time::{Clock, Deadline};
use abi::{Params, Setup, lacking, require};
use progress::Departure;
use queues::{Queues, SQ_NEED_WAKEUP};
use register::MAX_REGISTERED_RINGS;
use request::{Entry, RequestId};
use ring::Ring;

syscalls![io_uring_setup, io_uring_enter, io_uring_register];

const MAX_SQ_ENTRIES: u32 = 1 << 15;
const MAX_CQ_ENTRIES: u32 = 2 * MAX_SQ_ENTRIES;
/// From `IORING_FEAT_SINGLE_MMAP` to `IORING_FEAT_REG_REG_RING`.
const FEATURES: u32 = (1 << 14) - 1;

const ENTER_GETEVENTS: u32 = 1;
const ENTER_SQ_WAKEUP: u32 = 1 << 1;
const ENTER_SQ_WAIT: u32 = 1 << 2;
const ENTER_EXT_ARG: u32 = 1 << 3;
const ENTER_REGISTERED_RING: u32 = 1 << 4;
const ENTER_ABS_TIMER: u32 = 1 << 5;
const ENTER_EXT_ARG_REG: u32 = 1 << 6;
const ENTER_NO_IOWAIT: u32 = 1 << 7;
const REGISTER_USE_REGISTERED_RING: u32 = 1 << 31;

/// What a host keeps about rings, outside of their open files.
#[derive(Default)]
pub struct Rings {
    /// Those that each thread has registered, by slot. Each entry is a reference.
    registered: BTreeMap<(Tid, u32), FileId>,
    /// The threads that have used one.
    users: BTreeMap<Tid, Pid>,
    /// Requests that are due, but whose thread has ended.
    orphans: VecDeque<(Rc<Ring>, RequestId)>,
    /// While a ring is being closed, the cancelled requests that have yet to give up their files.
    closing: Option<VecDeque<Entry>>,
}

impl Rings {
    pub fn registered_files(&self) -> impl Iterator<Item = FileId> {
        self.registered.values().copied()
    }
}

/// How the trace shows a request.
pub fn signature(opcode: Opcode) -> Signature {
    let arguments = operations::find(opcode as u8).map_or(&[Kind::Flags][..], |it| it.kinds);
    Signature { name: opcode.name(), arguments }
}

fn io_uring_setup(kernel: &mut Kernel, entries: usize, pointer: UserPtr<Params>) -> SyscallResult {
    let mut params = kernel.user.read(pointer)?;
    require(params.reserved == [0; 3])?;
    let flags = check_setup(kernel, &params)?;
    let round = |entries: u32, max: u32| {
        require(entries > 0 && (entries <= max || flags.contains(Setup::CLAMP)))
            .map(|()| entries.min(max).next_power_of_two())
    };
    params.sq_entries = round(entries as u32, MAX_SQ_ENTRIES)?;
    params.cq_entries = match flags.contains(Setup::CQSIZE) {
        true => round(params.cq_entries, MAX_CQ_ENTRIES)?,
        false => 2 * params.sq_entries,
    };
    require(params.cq_entries >= params.sq_entries)?;
    params.features = FEATURES;
    let queues = Queues::new(kernel, &mut params, flags)?;
    queues.set_sq_flag(SQ_NEED_WAKEUP, flags.contains(Setup::SQPOLL));
    kernel.user.write(pointer, &params)?;

    let ring = Ring::open(kernel, flags, queues, O_RDWR);
    if !flags.contains(Setup::R_DISABLED) {
        ring.enable(kernel.tid());
    }
    if !flags.contains(Setup::REGISTERED_FD_ONLY) {
        return Ok(kernel.install(ring.file(), true)?.0 as u64);
    }
    let slot = register_ring(kernel, &ring, 0..MAX_REGISTERED_RINGS);
    kernel.release_file(ring.file());
    Ok(slot?.into())
}

fn check_setup(kernel: &mut Kernel, params: &Params) -> Result<Setup> {
    let flags = Setup::from_bits(params.flags).ok_or(Errno::EINVAL)?;
    let newest = Setup::HYBRID_IOPOLL | Setup::CQE_MIXED | Setup::SQE_MIXED | Setup::SQ_REWIND;
    if let Some((name, _)) = (flags & newest).iter_names().next() {
        return Err(Error::unsupported(
            format!("io_uring_setup:IORING_SETUP_{name}"),
            Errno::EINVAL,
        ));
    }
    let implies = |one, any_of| require(!flags.contains(one) || flags.intersects(any_of));
    let interrupts_less = Setup::COOP_TASKRUN | Setup::DEFER_TASKRUN;
    implies(Setup::REGISTERED_FD_ONLY, Setup::NO_MMAP)?;
    implies(Setup::SQ_AFF, Setup::SQPOLL)?;
    implies(Setup::TASKRUN_FLAG, interrupts_less)?;
    implies(Setup::DEFER_TASKRUN, Setup::SINGLE_ISSUER)?;
    require(!flags.contains(Setup::SQPOLL) || !flags.intersects(interrupts_less))?;
    require(!flags.contains(Setup::SQ_AFF) || params.sq_thread_cpu < kernel.plan.cpus)?;
    if flags.contains(Setup::ATTACH_WQ) {
        let file = kernel.usable_file(params.wq_fd).map_err(|_| Errno::ENXIO)?;
        kernel.files[file].object_as::<Ring>().ok_or(Errno::EINVAL)?;
    }
    Ok(flags)
}

/// The ring behind a descriptor, or in one of the caller's slots. It stays open until the call ends.
fn ring_at(kernel: &mut Kernel, fd: Fd, is_registered: bool) -> Result<Rc<Ring>, Errno> {
    let file = if is_registered {
        require((fd.0 as u32) < MAX_REGISTERED_RINGS)?;
        *kernel.rings.registered.get(&(kernel.tid(), fd.0 as u32)).ok_or(Errno::EBADF)?
    } else {
        kernel.usable_file(fd)?
    };
    kernel.hold_file(file);
    kernel.files[file].object_as().ok_or(Errno::EOPNOTSUPP)
}

/// Puts `ring` in the first of the caller's `slots` that is free.
fn register_ring(kernel: &mut Kernel, ring: &Ring, mut slots: Range<u32>) -> Result<u32, Errno> {
    let (tid, registered) = (kernel.tid(), &mut kernel.rings.registered);
    let slot = slots.find(|&slot| !registered.contains_key(&(tid, slot))).ok_or(Errno::EBUSY)?;
    registered.insert((tid, slot), ring.file());
    kernel.files.retain(ring.file());
    kernel.rings.users.insert(tid, kernel.pid());
    Ok(slot)
}

/// A thread has ended, or has called `execve`.
pub fn on_thread_end(kernel: &mut Kernel, tid: Tid) {
    let Some(pid) = kernel.rings.users.remove(&tid) else { return };
    let process = kernel.process_of(pid);
    let departure = match process.threads.first().copied().filter(|_| process.is_alive()) {
        Some(heir) if kernel.scheduler.get(heir).is_some() => Departure::Thread { heir },
        Some(_) => Departure::Exec,
        None => Departure::Process,
    };
    let rings = kernel.files.iter().filter_map(|(_, open)| open.object_as::<Ring>());
    for ring in rings.collect::<Vec<_>>() {
        ring.abandon(kernel, (pid, tid), departure);
    }
    for slot in 0..MAX_REGISTERED_RINGS {
        if let Some(file) = kernel.rings.registered.remove(&(tid, slot)) {
            kernel.release_file(file);
        }
    }
}

/// Has a timer do for a request what its thread would have done.
fn run_without_thread(kernel: &mut Kernel, ring: Rc<Ring>, id: RequestId) {
    let run = |kernel: &mut Kernel, _| {
        kernel.rings.orphans.pop_front().inspect(|(ring, id)| ring.run(kernel, *id));
        kernel.scheduler.retry_parked(&mut kernel.timers);
    };
    kernel.rings.orphans.push_back((ring, id));
    kernel.timers.arm(kernel.now, run, 0);
}

/// Gives up the files of a closed ring's requests. One of those may be another ring, and so on
/// without limit, so only the outermost call does the work.
fn release_requests(kernel: &mut Kernel, entries: Vec<Entry>) {
    if let Some(closing) = &mut kernel.rings.closing {
        return closing.extend(entries);
    }
    kernel.rings.closing = Some(entries.into());
    while let Some(entry) = kernel.rings.closing.as_mut().and_then(VecDeque::pop_front) {
        entry.release(kernel);
    }
    kernel.rings.closing = None;
}

/// An `io_uring_enter` that has submitted its entries.
struct Entered {
    ring: Rc<Ring>,
    submitted: u32,
    /// How many timeouts had completed before the call. Another one ends its wait.
    timeout_count: u64,
}

fn io_uring_enter(
    kernel: &mut Kernel,
    fd: Fd,
    to_submit: usize,
    min_complete: usize,
    flags: u32,
    argument: u64,
    argument_bytes: usize,
) -> SyscallResult {
    let to_submit = to_submit as u32;
    kernel.with_state(
        |kernel| enter(kernel, fd, to_submit, flags),
        |kernel, entered| {
            if flags & ENTER_GETEVENTS == 0 || entered.submitted != to_submit {
                return Ok(entered.submitted.into());
            }
            let waited =
                wait(kernel, entered, min_complete as u32, flags, argument, argument_bytes);
            match waited {
                Ok(()) | Err(Error::Errno(_)) if to_submit > 0 => Ok(to_submit.into()),
                waited => waited.map(|()| 0),
            }
        },
    )
}

fn enter(kernel: &mut Kernel, fd: Fd, to_submit: u32, flags: u32) -> Result<Entered> {
    super::allow_only(flags, 2 * ENTER_NO_IOWAIT - 1)?;
    if flags & ENTER_EXT_ARG_REG != 0 {
        return Err(lacking("IORING_ENTER_EXT_ARG_REG"));
    }
    let ring = ring_at(kernel, fd, flags & ENTER_REGISTERED_RING != 0)?;
    if !ring.is_enabled.get() {
        return Err(Errno::EBADFD.into());
    }
    let timeout_count = ring.requests.borrow().timeout_count;
    let submitted = if ring.flags.contains(Setup::SQPOLL) {
        // A program that waits for room or for events has woken the thread before, or does so now.
        if flags & (ENTER_SQ_WAKEUP | ENTER_SQ_WAIT | ENTER_GETEVENTS) != 0 {
            // Linux's thread would use the memory and the descriptors of the ring's creator.
            if ring.creator != kernel.pid() && ring.queues.submissions() > 0 {
                let feature = "io_uring_enter:sqpoll_of_another_process";
                return Err(Error::unsupported(feature, Errno::EOWNERDEAD));
            }
            ring.submit(kernel, u32::MAX);
        }
        to_submit
    } else if to_submit > 0 {
        ring.require_issuer(kernel)?;
        ring.submit(kernel, to_submit)
    } else {
        0
    };
    while let Some(work) = kernel.scheduler.take_async_work() {
        work(kernel);
    }
    Ok(Entered { ring, submitted, timeout_count })
}

/// `struct io_uring_getevents_arg`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct WaitOptions {
    mask: UserPtr<SignalSet>,
    mask_bytes: u32,
    min_wait_us: u32,
    timeout: u64,
}

fn read_wait_options(kernel: &Kernel, flags: u32, at: u64, bytes: usize) -> Result<WaitOptions> {
    if flags & ENTER_EXT_ARG == 0 {
        let mask_bytes = bytes.try_into().unwrap_or(u32::MAX);
        return Ok(WaitOptions { mask: UserPtr::new(at), mask_bytes, min_wait_us: 0, timeout: 0 });
    }
    require(bytes == size_of::<WaitOptions>())?;
    let options: WaitOptions = kernel.user.read(UserPtr::new(at))?;
    if options.min_wait_us == 0 { Ok(options) } else { Err(lacking("IORING_FEAT_MIN_TIMEOUT")) }
}

fn wait(
    kernel: &mut Kernel,
    Entered { ring, timeout_count, .. }: &Entered,
    min_complete: u32,
    flags: u32,
    argument: u64,
    argument_bytes: usize,
) -> Result<()> {
    let enter = |kernel: &mut Kernel| read_wait_options(kernel, flags, argument, argument_bytes);
    kernel.with_state(enter, |kernel, options| {
        let deadline = kernel.call_deadline(|kernel| match options.timeout {
            0 => Ok(Deadline::NEVER),
            at => Ok(match timeout::read_span(kernel, at)? {
                reading if flags & ENTER_ABS_TIMER != 0 => Deadline::at(Clock::Monotonic, reading),
                span => Deadline::after(kernel, span),
            }),
        })?;
        if ring.flags.contains(Setup::DEFER_TASKRUN) {
            ring.require_issuer(kernel)?;
            ring.run_deferred_work(kernel);
        }
        if ring.queues.flush_overflow() {
            ring.announce(kernel, true);
        }
        let count = ring.queues.completions();
        // With `IORING_SETUP_IOPOLL` the call waits only for what the device has under way.
        if count >= min_complete.min(ring.queues.cq_entries)
            || (kernel.call().has_blocked && ring.requests.borrow().timeout_count != *timeout_count)
            || (ring.flags.contains(Setup::IOPOLL) && !ring.flags.contains(Setup::SQPOLL))
        {
            return Ok(());
        }
        signal::mask_during_call(kernel, options.mask, options.mask_bytes as usize)?;
        let cut_short = match signal::is_interrupted(kernel) {
            true => Errno::EINTR,
            false if deadline.has_passed(kernel) => Errno::ETIME,
            false => {
                kernel.wait_on(ring.channel, Events::IN);
                return Err(deadline.block(kernel, Interruption::Fails));
            }
        };
        if count > 0 { Ok(()) } else { Err(cut_short.into()) }
    })
}

fn io_uring_register(
    kernel: &mut Kernel,
    fd: Fd,
    opcode: u32,
    argument: UserPtr<u8>,
    count: usize,
) -> SyscallResult {
    require(opcode & !REGISTER_USE_REGISTERED_RING <= register::LAST_OPCODE)?;
    let ring = ring_at(kernel, fd, opcode & REGISTER_USE_REGISTERED_RING != 0)?;
    ring.require_issuer(kernel)?;
    register::register(
        kernel,
        &ring,
        opcode & !REGISTER_USE_REGISTERED_RING,
        argument,
        count as u32,
    )
}
