//! The open file behind a ring's descriptor, and how it announces completions.

use alloc::rc::Weak;
use core::cell::{Cell, OnceCell, RefCell};

use super::abi::{Cqe, Setup};
use super::buffers::{FixedBuffers, ProvidedBuffers};
use super::files::FixedFiles;
use super::queues::{Queues, Region};
use super::request::{RequestId, Requests};
use crate::file::{EventFd, Object};
use crate::memory_file::Extent;
use crate::prelude::*;
use crate::task::Credentials;

// The offsets at which a program maps each region.
const OFF_SQ_RING: u64 = 0;
const OFF_CQ_RING: u64 = 0x800_0000;
const OFF_SQES: u64 = 0x1000_0000;
const OFF_PBUF_RING: u64 = 0x8000_0000;
const OFF_PBUF_SHIFT: u32 = 16;
const OFF_MMAP_MASK: u64 = 0xf800_0000;

/// The program's name for a registered file or buffer, or zero. Its slot and the requests that use it
/// share it.
pub type Tag = Rc<u64>;

pub struct Ring {
    this: Weak<Self>,
    file: OnceCell<FileId>,
    pub channel: Channel,
    pub flags: Setup,
    pub creator: Pid,
    pub queues: Queues,
    pub is_enabled: Cell<bool>,
    /// The only thread that may submit, under `IORING_SETUP_SINGLE_ISSUER`.
    pub issuer: Cell<Option<Tid>>,
    pub requests: RefCell<Requests>,

    pub files: FixedFiles,
    pub fixed_buffers: FixedBuffers,
    pub provided_buffers: ProvidedBuffers,
    pub eventfd: RefCell<Option<Notifier>>,
    pub personalities: RefCell<BTreeMap<u16, Rc<Credentials>>>,
    pub last_personality: Cell<u16>,
    /// The limits on bounded and on unbounded workers. They are only kept, since there are no workers.
    pub max_workers: Cell<[u32; 2]>,
}

#[derive(Clone)]
pub struct Notifier {
    pub counter: Rc<EventFd>,
    /// It is not told of what completes during its submission.
    pub is_only_for_async: bool,
}

impl Ring {
    /// The caller holds the one reference to [`Ring::file`].
    pub fn open(kernel: &mut Kernel, flags: Setup, queues: Queues, file_flags: u32) -> Rc<Self> {
        let (channel, cpus) = (kernel.waits.channel(), kernel.plan.cpus);
        let max_threads = kernel.process().limits.current(linux_raw_sys::general::RLIMIT_NPROC);
        let max_workers =
            [queues.sq_entries.min(4 * cpus), max_threads.min(i32::MAX as u64) as u32];
        let ring = Rc::new_cyclic(|this| Self {
            this: this.clone(),
            file: OnceCell::new(),
            channel,
            flags,
            creator: kernel.pid(),
            queues,
            is_enabled: Cell::new(false),
            issuer: Cell::new(None),
            requests: RefCell::default(),
            files: FixedFiles::default(),
            fixed_buffers: FixedBuffers::default(),
            provided_buffers: ProvidedBuffers::default(),
            eventfd: RefCell::default(),
            personalities: RefCell::default(),
            last_personality: Cell::new(0),
            max_workers: Cell::new(max_workers),
        });
        ring.file.get_or_init(|| kernel.files.open(ring.clone(), file_flags));
        ring
    }

    pub fn file(&self) -> FileId {
        *self.file.get().expect("a ring is opened when it is made")
    }

    pub fn to_owned(&self) -> Rc<Self> {
        self.this.upgrade().expect("a ring is only ever in an Rc")
    }

    pub fn enable(&self, by: Tid) {
        self.is_enabled.set(true);
        self.issuer.set(self.flags.contains(Setup::SINGLE_ISSUER).then_some(by));
    }

    /// Fails for all but the ring's single issuer, if it has one.
    pub fn require_issuer(&self, kernel: &Kernel) -> Result<(), Errno> {
        let is_other = self.issuer.get().is_some_and(|issuer| issuer != kernel.tid());
        if is_other { Err(Errno::EEXIST) } else { Ok(()) }
    }

    /// `is_async` is false for a request that Linux would have completed during its submission.
    pub fn post(&self, kernel: &mut Kernel, cqe: Cqe, is_async: bool) {
        self.queues.post(cqe);
        self.announce(kernel, is_async);
        self.count_for_timeouts(kernel);
    }

    /// Tells whoever waits for the ring, polls it or watches its eventfd that there is something new.
    pub fn announce(&self, kernel: &mut Kernel, is_async: bool) {
        kernel.notify(self.channel, Events::READABLE);
        let eventfd = self.eventfd.borrow().clone();
        if let Some(Notifier { counter, is_only_for_async }) = eventfd
            && (is_async || !is_only_for_async)
            && self.queues.wants_eventfd()
        {
            counter.add(kernel, 1);
        }
    }

    /// If that was the last use of a registered file or buffer, and it has a tag, the program is told.
    pub fn release_tag(&self, kernel: &mut Kernel, tag: Tag) {
        if let Some(tag @ 1..) = Rc::into_inner(tag) {
            self.post(kernel, Cqe { user_data: tag, result: 0, flags: 0 }, true);
        }
    }

    fn region_at(&self, offset: u64) -> Option<Region> {
        match offset & OFF_MMAP_MASK {
            OFF_PBUF_RING => {
                let group = (offset & !OFF_MMAP_MASK) >> OFF_PBUF_SHIFT;
                self.provided_buffers.region(group as u16)
            }
            _ if self.flags.contains(Setup::NO_MMAP) => None,
            OFF_SQ_RING | OFF_CQ_RING => Some(self.queues.rings.clone()),
            OFF_SQES => Some(self.queues.sqes.clone()),
            _ => None,
        }
    }
}

impl Object for Ring {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:[io_uring]".into()
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        // The program changes the queues' indices with no call.
        kernel.user.forbid_repeating();
        let Self { queues, requests, .. } = self;
        let has_news = queues.completions() > 0
            || queues.has_overflowed()
            || requests.borrow().has_deferred_work();
        let mut events = Events::empty();
        events.set(Events::READABLE, has_news);
        events.set(Events::WRITABLE, queues.submissions() < queues.sq_entries);
        events
    }

    fn on_event(&self, kernel: &mut Kernel, key: u64, events: Events) {
        let id = RequestId::of_key(key);
        if let Some(request) = self.requests.borrow_mut().get_mut(id) {
            request.woken_by |= events;
        }
        self.schedule(kernel, id);
    }

    fn memory_at(&self, offset: u64) -> Result<(Rc<Extent>, u64), Errno> {
        self.region_at(offset).map(|region| (region.extent, region.bytes)).ok_or(Errno::EINVAL)
    }

    fn can_be_sent(&self) -> bool {
        false
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (0o600, self.channel.number())
    }

    fn held_files(&self) -> Vec<FileId> {
        self.requests.borrow().held_files().chain(self.files.all()).collect()
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        self.close_requests(kernel);
        self.files.release_all(kernel);
    }
}
