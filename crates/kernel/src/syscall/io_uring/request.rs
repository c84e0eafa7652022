//! One request, from its submission to its last completion.

use tidelock_protocol::io_uring::Opcode;

use super::abi::{CQE_F_MORE, Sqe};
use super::attempt::RequestCall;
use super::buffers::Pinned;
use super::line::Line;
use super::ring::{Ring, Tag};
use crate::file::{Object, TimerFd};
use crate::filesystem::disk::delays;
use crate::prelude::*;
use crate::task::Credentials;
use crate::time::Clock;
use crate::wait::Watcher;

/// The descriptor by which a handler finds the request's file, whether or not that is a fixed one.
pub const FILE: Fd = Fd(i32::MIN + 1);

/// Requests are numbered in the order of their submission.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

impl RequestId {
    /// Watchers with higher keys are told first, and the oldest request must be.
    const FIRST_KEY: u64 = u64::MAX / 2;

    pub fn of_key(key: u64) -> Self {
        Self(Self::FIRST_KEY - key)
    }

    fn watcher(self, ring: &Ring) -> Watcher {
        Watcher::File(ring.file(), Self::FIRST_KEY - self.0)
    }
}

/// One attempt at a request. It waits as a syscall's handler does, with [`Error::Block`]. After a
/// completion with `CQE_F_MORE` it is called again at once.
pub type Action = Box<dyn FnMut(&mut Kernel, &Ring, &mut Request) -> Result<Completion>>;

#[derive(Clone, Copy)]
pub struct Completion {
    /// A count, a descriptor, or a negated errno.
    pub result: i32,
    pub flags: u32,
    /// Whether it counts as a failure for the requests that are linked to it, as a short read does.
    pub is_failure: bool,
}

impl Completion {
    pub fn of(result: u64) -> Self {
        Self { result: result as i32, flags: 0, is_failure: false }
    }

    pub fn with(self, flags: u32) -> Self {
        Self { flags: self.flags | flags, ..self }
    }

    pub fn failed_if(self, is_failure: bool) -> Self {
        Self { is_failure, ..self }
    }

    /// A multishot request goes on, unless its completion would overflow the queue.
    pub fn more_if(self, is_multishot: bool, ring: &Ring) -> Self {
        self.with(if is_multishot && ring.queues.has_room() { CQE_F_MORE } else { 0 })
    }
}

/// Linux reads an `iovec` or a `msghdr` when the request starts, so a bad one doesn't end the submission.
pub fn failing_later(prepared: Result<Action>) -> Result<Action> {
    match prepared {
        Err(Error::Errno(errno @ (Errno::EFAULT | Errno::EMSGSIZE))) => {
            Ok(Box::new(move |_, _, _| Err(errno.into())))
        }
        prepared => prepared,
    }
}

impl From<Errno> for Completion {
    fn from(errno: Errno) -> Self {
        Self { result: -errno.into_raw(), flags: 0, is_failure: true }
    }
}

pub struct Request {
    pub id: RequestId,
    pub sqe: Sqe,
    /// The thread that makes the attempts.
    pub owner: (Pid, Tid),
    /// That thread has ended.
    pub is_orphan: bool,
    /// Linux would have a worker or the ring's polling thread attempt it, so it raises no `SIGPIPE`.
    pub is_offloaded: bool,
    pub credentials: Rc<Credentials>,
    /// A reference to the file that `sqe.fd` named when the request started.
    pub file: Option<FileId>,
    /// Of the fixed file and the fixed buffer that it uses.
    pub tags: Vec<Tag>,
    pub buffer: Option<Pinned>,

    /// The next request of its chain.
    pub next: Option<RequestId>,
    /// The `IORING_OP_LINK_TIMEOUT` that limits it.
    pub timeout: Option<RequestId>,
    /// The reverse of `timeout`.
    pub limits: Option<RequestId>,

    /// Once this is set the request is not attempted again: it has been cancelled, or was malformed.
    pub verdict: Option<Completion>,
    /// An earlier request of its chain has failed.
    pub is_doomed: bool,
    /// And that one had `IOSQE_CQE_SKIP_SUCCESS`, so this one leaves no completion.
    pub is_silenced: bool,
    pub is_scheduled: bool,
    /// It has blocked at least once, and so can be cancelled.
    pub has_waited: bool,
    /// The events that have been announced since it last looked.
    pub woken_by: Events,
    pub line: Option<Line>,
    /// What a `MSG_WAITALL` has moved so far, which is its result even if it is cancelled.
    pub bytes_done: usize,

    /// A hidden timerfd, so that a timeout follows the host's clocks as those do.
    timer: Option<(FileId, Rc<TimerFd>)>,
    watched: Vec<Channel>,
}

/// A request with the parts that are busy during an attempt, and that its action doesn't see.
pub struct Entry {
    pub request: Request,
    pub action: Action,
    pub call: RequestCall,
}

impl Request {
    pub fn new(kernel: &mut Kernel, id: RequestId, sqe: Sqe) -> Self {
        Self {
            id,
            sqe,
            owner: (kernel.pid(), kernel.tid()),
            credentials: kernel.thread().credentials.clone(),
            is_orphan: false,
            is_offloaded: false,
            file: None,
            tags: Vec::new(),
            buffer: None,
            next: None,
            timeout: None,
            limits: None,
            verdict: None,
            is_doomed: false,
            is_silenced: false,
            is_scheduled: false,
            has_waited: false,
            woken_by: Events::empty(),
            line: None,
            bytes_done: 0,
            timer: None,
            watched: Vec::new(),
        }
    }

    pub fn is(&self, opcode: Opcode) -> bool {
        self.sqe.opcode == opcode as u8
    }

    /// For the operations that the table says have a file.
    pub fn file(&self) -> FileId {
        self.file.expect("the operation has a file")
    }

    pub fn readiness(&self, kernel: &mut Kernel) -> Events {
        kernel.files[self.file()].object.clone().readiness(kernel, self.file())
    }

    /// Waits for the request's file, if that can be polled.
    pub fn block(&self, kernel: &mut Kernel, interest: Events) -> Error {
        match kernel.files[self.file()].object.channel() {
            Some(channel) => kernel.block_on(channel, interest),
            None => Errno::EAGAIN.into(),
        }
    }

    /// Waits until `poll` would return for `interest`.
    pub fn await_readiness(&self, kernel: &mut Kernel, interest: Events) -> Result<()> {
        match self.readiness(kernel).intersects(interest | Events::ERR | Events::HUP) {
            true => Ok(()),
            false => Err(self.block(kernel, interest)),
        }
    }

    /// Turns the `EAGAIN` of an attempt that was made without blocking into a wait.
    pub fn poll_if_refused<T>(
        &self,
        kernel: &mut Kernel,
        interest: Events,
        outcome: Result<T>,
    ) -> Result<T> {
        match outcome {
            Err(Error::Errno(Errno::EAGAIN)) => Err(self.block(kernel, interest)),
            outcome => outcome,
        }
    }

    /// The request is attempted again when `clock` reads `reading`, or that much later than now.
    pub fn set_timer(
        &mut self,
        kernel: &mut Kernel,
        clock: Clock,
        reading: Span,
        is_absolute: bool,
    ) {
        self.release_timer(kernel);
        let (clock, reading) = match is_absolute {
            true => (clock, reading),
            false => (clock.steady(), kernel.clock(clock.steady()) + reading),
        };
        let timer = Rc::new(TimerFd::new(&mut kernel.waits, clock));
        let file = kernel.files.open(timer.clone(), 0);
        // A reading of zero would disarm it.
        let reading = reading.max(Span::from_nanos(1));
        let _it_reports_no_steps = timer.set(kernel, file, reading, Span::ZERO, true, false);
        self.timer = Some((file, timer));
    }

    pub fn has_timer(&self) -> bool {
        self.timer.is_some()
    }

    pub fn has_timer_expired(&self, kernel: &mut Kernel) -> bool {
        self.timer.as_ref().is_some_and(|(file, timer)| !timer.readiness(kernel, *file).is_empty())
    }

    fn release_timer(&mut self, kernel: &mut Kernel) {
        if let Some((file, _)) = self.timer.take() {
            kernel.release_file(file);
        }
    }
}

impl Entry {
    /// Has the ring told of whatever the last attempt blocked on.
    pub fn watch(&mut self, kernel: &mut Kernel, ring: &Ring) {
        let Self { request, call, .. } = self;
        let (wanted, deadline) = call.detached.wanted();
        if deadline != Instant::NEVER {
            request.set_timer(kernel, Clock::Monotonic, deadline - kernel.now, false);
        }
        let timer = request.timer.as_ref().and_then(|(_, timer)| timer.channel());
        for (channel, interest) in wanted.iter().copied().chain(timer.zip(Some(Events::IN))) {
            kernel.waits.watch(channel, request.id.watcher(ring), interest);
            request.watched.push(channel);
        }
    }

    pub fn unwatch(&mut self, kernel: &mut Kernel, ring: &Ring) {
        for channel in self.request.watched.drain(..) {
            kernel.waits.unwatch(channel, self.request.id.watcher(ring));
        }
    }

    /// Gives up the files that it holds. That may release the ring itself.
    pub fn release(mut self, kernel: &mut Kernel) {
        self.request.release_timer(kernel);
        self.call.detached.held_files().for_each(|file| kernel.release_file(file));
        if let Some(file) = self.request.file {
            kernel.release_file(file);
        }
    }
}

/// The requests of a ring that have not completed.
#[derive(Default)]
pub struct Requests {
    /// All but the one that is being attempted.
    entries: BTreeMap<RequestId, Entry>,
    by_user_data: BTreeSet<(u64, RequestId)>,
    pub lines: BTreeSet<(Line, RequestId)>,
    pub next_id: RequestId,
    pub is_closed: bool,

    /// Under `IORING_SETUP_DEFER_TASKRUN`, those to attempt when the program next asks for events.
    pub deferred: VecDeque<RequestId>,
    /// The chains that `IOSQE_IO_DRAIN` holds back, each until all requests before an id are done.
    pub draining: VecDeque<(RequestId, RequestId)>,
    /// What is submitted now must wait for all requests before this one.
    pub barrier: RequestId,
    /// The next chain drains too, because a later member of the last one asked for that.
    pub drains_next: bool,
    pub has_skipped_cqes: bool,

    /// How many completions there have been that were not those of timeouts.
    pub completion_count: u64,
    /// How many have been those of timeouts. Each ends a wait in `io_uring_enter`.
    pub timeout_count: u64,
    /// The timeouts that end when `completion_count` gets to a number.
    pub counting_timeouts: BTreeSet<(u64, RequestId)>,
}

impl Requests {
    pub fn insert(&mut self, entry: Entry) {
        self.by_user_data.insert((entry.request.sqe.user_data, entry.request.id));
        self.entries.insert(entry.request.id, entry);
    }

    pub fn take(&mut self, id: RequestId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.by_user_data.remove(&(entry.request.sqe.user_data, id));
        Some(entry)
    }

    pub fn get_mut(&mut self, id: RequestId) -> Option<&mut Request> {
        self.entries.get_mut(&id).map(|entry| &mut entry.request)
    }

    /// Returns whether the request waits for a slow or hung disk, from which nothing can call it back.
    pub fn is_on_device(&self, kernel: &Kernel, id: RequestId) -> bool {
        let mut wanted =
            self.entries.get(&id).into_iter().flat_map(|entry| entry.call.detached.wanted().0);
        wanted.any(|&(channel, _)| Some(channel) == delays::channel(kernel))
    }

    /// The references that [`Entry::release`] would give up.
    pub fn held_files(&self) -> impl Iterator<Item = FileId> {
        self.entries.values().flat_map(|Entry { request, call, .. }| {
            let timer = request.timer.as_ref().map(|&(file, _)| file);
            call.detached.held_files().chain(request.file).chain(timer)
        })
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Request> {
        self.entries.values().map(|entry| &entry.request)
    }

    pub fn with_user_data(&self, user_data: u64) -> impl Iterator<Item = &Request> {
        let ids = (user_data, RequestId(0))..=(user_data, RequestId(u64::MAX));
        self.by_user_data.range(ids).map(|(_, id)| &self.entries[id].request)
    }

    pub fn are_done_before(&self, id: RequestId) -> bool {
        self.iter().next().is_none_or(|oldest| oldest.id >= id)
    }

    pub fn has_deferred_work(&self) -> bool {
        !self.deferred.is_empty()
    }
}
