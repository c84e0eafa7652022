//! inotify(7). The rest of the file system reports what it does here, which costs one comparison
//! while nothing is watched.

use core::cell::{Cell, RefCell};

use linux_raw_sys::general::*;

use super::dentry::Dentry;
use super::walk::Last;
use super::{Filesystem, Mappings, dnotify};
use crate::file::{Facility, Object, Transfer};
use crate::prelude::*;
use crate::sysctl::Limit;

const MAX_QUEUED_EVENTS: usize = 16384;
const HEADER_BYTES: usize = 16;

#[derive(Default)]
pub struct Watches {
    /// By inode number.
    all: BTreeMap<u64, Vec<Watch>>,
    renames: u32,
    /// Watched files that have lost their last name, and are still mapped or some process's directory.
    held: Vec<Dentry>,
    /// How many instances each user has, and how many watches.
    users: BTreeMap<u32, Usage>,
}

#[derive(Default)]
struct Usage {
    instances: u64,
    watches: u64,
}

impl Watches {
    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}

struct Watch {
    instance: Rc<Inotify>,
    descriptor: i32,
    device: u64,
    mask: u32,
}

pub struct Inotify {
    channel: Channel,
    /// The uid against whose limits it counts.
    user: u32,
    /// Each is a `struct inotify_event` with its name.
    queue: RefCell<VecDeque<Vec<u8>>>,
    last_descriptor: Cell<i32>,
    /// The inode that each descriptor watches.
    watched: RefCell<BTreeMap<i32, u64>>,
}

impl Inotify {
    pub fn new(kernel: &mut Kernel) -> Result<Self, Errno> {
        let user = kernel.credentials().uid.effective;
        let usage = kernel.filesystem.watches.users.entry(user).or_default();
        if usage.instances >= kernel.sysctl.get(Limit::InotifyMaxUserInstances) {
            return Err(Errno::EMFILE);
        }
        usage.instances += 1;
        Ok(Self {
            channel: kernel.waits.channel(),
            user,
            queue: RefCell::default(),
            last_descriptor: Cell::new(0),
            watched: RefCell::default(),
        })
    }

    fn usage<'a>(&self, filesystem: &'a mut Filesystem) -> &'a mut Usage {
        filesystem.watches.users.entry(self.user).or_default()
    }

    pub fn add_watch(
        self: Rc<Self>,
        kernel: &mut Kernel,
        dentry: &Dentry,
        mask: u32,
    ) -> SyscallResult {
        super::hard_links::join(kernel, dentry);
        super::sharing::on_watch(kernel, dentry, mask);
        if mask & IN_CLOSE_NOWRITE != 0 {
            super::mapped::reopen_mapped(kernel, dentry);
        }
        let mut watches =
            kernel.filesystem.watches.all.get_mut(&dentry.number).into_iter().flatten();
        let Some(watch) = watches.find(|watch| watch.instance.channel == self.channel) else {
            let usage = self.usage(&mut kernel.filesystem);
            if usage.watches >= kernel.sysctl.get(Limit::InotifyMaxUserWatches) {
                return Err(Errno::ENOSPC.into());
            }
            usage.watches += 1;
            let watches = kernel.filesystem.watches.all.entry(dentry.number).or_default();
            let descriptor = self.last_descriptor.get() + 1;
            self.last_descriptor.set(descriptor);
            self.watched.borrow_mut().insert(descriptor, dentry.number);
            watches.push(Watch { instance: self, descriptor, device: dentry.device(), mask });
            return Ok(descriptor as u64);
        };
        if mask & IN_MASK_CREATE != 0 {
            return Err(Errno::EEXIST.into());
        }
        watch.mask = mask | if mask & IN_MASK_ADD != 0 { watch.mask } else { 0 };
        Ok(watch.descriptor as u64)
    }

    pub fn remove_watch(&self, kernel: &mut Kernel, descriptor: i32) -> SyscallResult {
        let inode = *self.watched.borrow().get(&descriptor).ok_or(Errno::EINVAL)?;
        self.unwatch(&mut kernel.filesystem, inode);
        self.report_end(kernel, descriptor);
        Ok(0)
    }

    fn unwatch(&self, filesystem: &mut Filesystem, inode: u64) {
        let all = &mut filesystem.watches.all;
        let Some(watches) = all.get_mut(&inode) else { return };
        watches.retain(|watch| watch.instance.channel != self.channel);
        if watches.is_empty() {
            all.remove(&inode);
        }
    }

    /// The watch has been taken off its inode.
    fn report_end(&self, kernel: &mut Kernel, descriptor: i32) {
        if self.watched.borrow_mut().remove(&descriptor).is_some() {
            self.usage(&mut kernel.filesystem).watches -= 1;
        }
        self.push(kernel, descriptor, IN_IGNORED, 0, b"");
    }

    fn push(&self, kernel: &mut Kernel, descriptor: i32, mask: u32, cookie: u32, name: &[u8]) {
        let mut queue = self.queue.borrow_mut();
        let event = match queue.len() {
            ..MAX_QUEUED_EVENTS => encode(descriptor, mask, cookie, name),
            _ => encode(-1, IN_Q_OVERFLOW, 0, b""),
        };
        if queue.back() != Some(&event) {
            queue.push_back(event);
            drop(queue);
            kernel.notify(self.channel, Events::READABLE);
        }
    }
}

fn encode(descriptor: i32, mask: u32, cookie: u32, name: &[u8]) -> Vec<u8> {
    let name_bytes =
        if name.is_empty() { 0 } else { (name.len() + 1).next_multiple_of(HEADER_BYTES) };
    let mut event =
        [[descriptor as u32, mask, cookie, name_bytes as u32].as_bytes(), name].concat();
    event.resize(HEADER_BYTES + name_bytes, 0);
    event
}

impl Object for Inotify {
    fn details(&self, kernel: &Kernel) -> String {
        let line = |(&number, inode): (&i32, &u64)| {
            let mut watches = kernel.filesystem.watches.all.get(inode)?.iter();
            let Watch { device, mask, .. } =
                watches.find(|it| it.instance.channel == self.channel)?;
            // The kernel's own numbering of devices.
            let device = device >> 8 << 20 | device & 0xff;
            let mask = mask & (IN_ALL_EVENTS | IN_ONESHOT | IN_EXCL_UNLINK);
            Some(format!(
                "inotify wd:{number:x} ino:{inode:x} sdev:{device:x} mask:{mask:x} ignored_mask:0 \n"
            ))
        };
        self.watched.borrow().iter().rev().filter_map(line).collect()
    }

    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"anon_inode:inotify".into()
    }

    fn read(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        transfer.reread_flag(&kernel.files, file);
        let (queue, buffer) = (&mut *self.queue.borrow_mut(), &mut transfer.buffer);
        let mut done = 0;
        while let Some(event) = queue.pop_front_if(|event| event.len() <= buffer.remaining()) {
            buffer.put(&kernel.user, &event)?;
            done += event.len() as u64;
        }
        match done {
            0 if !queue.is_empty() => Err(Errno::EINVAL.into()),
            0 if transfer.is_nonblocking => Err(Errno::EAGAIN.into()),
            0 => Err(kernel.block_on(self.channel, Events::READABLE)),
            _ => Ok(done),
        }
    }

    fn can_signal_owner(&self) -> bool {
        true
    }

    fn has(&self, _: Facility) -> bool {
        false
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        if self.queue.borrow().is_empty() { Events::empty() } else { Events::READABLE }
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        if request != linux_raw_sys::ioctl::FIONREAD {
            return Err(Errno::ENOTTY.into());
        }
        let waiting: usize = self.queue.borrow().iter().map(Vec::len).sum();
        kernel.user.write(UserPtr::new(argument), &(waiting as u32))?;
        Ok(0)
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        let usage = self.usage(&mut kernel.filesystem);
        usage.instances -= 1;
        usage.watches -= self.watched.borrow().len() as u64;
        self.watched
            .take()
            .into_values()
            .for_each(|inode| self.unwatch(&mut kernel.filesystem, inode));
    }
}

/// Tells those who watch the dentry, or its directory.
pub fn happened(kernel: &mut Kernel, dentry: &Dentry, event: u32) {
    super::sharing::on_event(kernel, dentry, event);
    if event == IN_MODIFY {
        super::sizes::guard(kernel, dentry);
    }
    if kernel.filesystem.watches.is_empty() && kernel.filesystem.notices.is_empty() {
        return;
    }
    let excluded = if dentry.is_removed() { IN_EXCL_UNLINK } else { 0 };
    let event = event | dir_bit(dentry);
    if let Some(parent) = dentry.parent() {
        deliver(kernel, &parent, event | excluded, 0, &dentry.name());
    }
    deliver(kernel, dentry, event | excluded, 0, b"");
}

pub(super) fn happened_to_inode(kernel: &mut Kernel, dentry: &Dentry, event: u32) {
    deliver(kernel, dentry, event, 0, b"");
}

/// Tells those who watch a directory that one of its entries has come or gone.
pub(super) fn happened_in(
    kernel: &mut Kernel,
    place: &Last,
    dentry: &Dentry,
    event: u32,
    cookie: u32,
) {
    super::sharing::on_entry(kernel, (&place.dir, &place.name), dentry, event);
    deliver(kernel, &place.dir, event | dir_bit(dentry), cookie, &place.name);
}

pub(super) fn moved(kernel: &mut Kernel, dentry: &Dentry, from: &Last, to: &Last) {
    let cookie = kernel.filesystem.watches.renames.checked_add(1).unwrap_or(1);
    kernel.filesystem.watches.renames = cookie;
    if from.dir.is_same_file(&to.dir) {
        dnotify::happened(kernel, &from.dir, dnotify::RENAMED);
    }
    happened_in(kernel, from, dentry, IN_MOVED_FROM, cookie);
    happened_in(kernel, to, dentry, IN_MOVED_TO, cookie);
    happened_to_inode(kernel, dentry, IN_MOVE_SELF);
}

pub(super) fn opened(kernel: &mut Kernel, dentry: &Dentry, flags: u32) {
    dentry.opens.set(dentry.opens.get() + 1);
    if flags & O_PATH == 0 {
        super::sharing::on_open(kernel, dentry, flags);
        happened(kernel, dentry, IN_OPEN);
    }
}

pub(super) fn closed(kernel: &mut Kernel, dentry: &Dentry, flags: u32) {
    dentry.opens.set(dentry.opens.get().saturating_sub(1));
    if flags & O_PATH == 0 {
        happened(
            kernel,
            dentry,
            if flags & O_ACCMODE == O_RDONLY { IN_CLOSE_NOWRITE } else { IN_CLOSE_WRITE },
        );
    }
    end_if_gone(kernel, dentry);
}

pub(super) fn unlinked(kernel: &mut Kernel, dentry: &Dentry) {
    if !dentry.is_dir() {
        happened_to_inode(kernel, dentry, IN_ATTRIB);
    }
    end_if_gone(kernel, dentry);
}

/// Follows whatever may have let go of a mapping or a working directory.
pub fn end_unheld(kernel: &mut Kernel) {
    for dentry in core::mem::take(&mut kernel.filesystem.watches.held) {
        end_if_gone(kernel, &dentry);
    }
}

fn end_if_gone(kernel: &mut Kernel, dentry: &Dentry) {
    let is_watched = || kernel.filesystem.watches.all.contains_key(&dentry.number);
    if dentry.links() > 0 || dentry.opens.get() > 0 || !is_watched() {
        return;
    }
    let is_directory_of = |pid| kernel.filesystem.context(pid).directory.is_same_file(dentry);
    if kernel.tasks.select(|process| !process.is_zombie()).into_iter().any(is_directory_of)
        || !kernel.mapped_pages(dentry).is_empty()
    {
        return kernel.filesystem.watches.held.push(dentry.clone());
    }
    happened_to_inode(kernel, dentry, IN_DELETE_SELF);
    for watch in kernel.filesystem.watches.all.remove(&dentry.number).unwrap_or_default() {
        watch.instance.report_end(kernel, watch.descriptor);
    }
}

fn dir_bit(dentry: &Dentry) -> u32 {
    if dentry.is_dir() { IN_ISDIR } else { 0 }
}

/// With `IN_EXCL_UNLINK` in `event`, watches that have that flag are passed over.
fn deliver(kernel: &mut Kernel, watched: &Dentry, event: u32, cookie: u32, name: &[u8]) {
    dnotify::happened(kernel, watched, event);
    let Some(mut watches) = kernel.filesystem.watches.all.remove(&watched.number) else { return };
    watches.retain(|watch| {
        if watch.mask & event & IN_ALL_EVENTS == 0 || watch.mask & event & IN_EXCL_UNLINK != 0 {
            return true;
        }
        watch.instance.push(kernel, watch.descriptor, event & !IN_EXCL_UNLINK, cookie, name);
        let is_over = watch.mask & IN_ONESHOT != 0;
        if is_over {
            watch.instance.report_end(kernel, watch.descriptor);
        }
        !is_over
    });
    if !watches.is_empty() {
        kernel.filesystem.watches.all.insert(watched.number, watches);
    }
}
