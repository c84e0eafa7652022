//! Pipes and FIFOs. As on Linux a pipe holds a number of pages, not of bytes, and a write shares
//! the last page only if its odd bytes fit there. That decides when a writer blocks.

use core::cell::{Cell, RefCell};
use core::ops::Range;

use linux_raw_sys::general::{CAP_SYS_RESOURCE, O_DIRECT, S_IFIFO};
use linux_raw_sys::ioctl::FIONREAD;
use tidelock_net::LentParts;

use super::piped_history::PipedHistory;
use super::{ChangedAttributes, Object, OpenFiles, Transfer};
use crate::lent_page::LentPage;
use crate::prelude::*;
use crate::signal::{self, Signal};
use crate::user::UserMemory;
use crate::wait::Waits;

const PAGE_BYTES: usize = tidelock_protocol::layout::PAGE_BYTES as usize;
const USUAL_PAGES: usize = 16;
/// `fs.pipe-max-size`.
const MAX_BYTES: usize = 1 << 20;
/// The event by which a FIFO announces that one of its ends has been opened. `POLLWRBAND` means
/// nothing for a pipe, so only a blocked `open` waits for it.
const OPENED: Events = Events::WRBAND;

/// One object behind every open file of the pipe; their flags tell the ends apart.
pub struct Pipe {
    channel: Cell<Channel>,
    state: RefCell<State>,
    attributes: ChangedAttributes,
}

#[derive(Default)]
struct State {
    pages: VecDeque<Page>,
    max_pages: usize,
    /// How many bytes have ever been put in.
    written_bytes: u64,
    readers: End,
    writers: End,
    /// A FIFO's files that were opened before any writer came. They see no hang-up until one has.
    early_readers: Vec<FileId>,
    history: PipedHistory,
}

#[derive(Clone, Copy, Default)]
struct End {
    open: u32,
    ever_opened: u64,
}

#[derive(Clone)]
pub(super) struct Page {
    bytes: Vec<u8>,
    lent: LentParts,
    /// The part of `bytes` that is still to be read.
    unread: Range<usize>,
    /// Written with `O_DIRECT`: one read takes it whole, or loses the rest.
    is_packet: bool,
    /// Whether a write may add to it.
    can_merge: bool,
}

impl Page {
    /// One that no write may add to.
    pub fn spliced(bytes: Vec<u8>, lent: LentParts) -> Self {
        Self { unread: 0..bytes.len(), bytes, lent, is_packet: false, can_merge: false }
    }

    /// At most `max_bytes` of what is next to be read.
    fn look(&mut self, max_bytes: usize) -> &[u8] {
        let part = &mut self.bytes[self.unread.start..][..self.unread.len().min(max_bytes)];
        self.lent.renew(self.unread.start as u64, part);
        part
    }
}

impl Pipe {
    pub const USUAL_BYTES: usize = USUAL_PAGES * PAGE_BYTES;

    pub fn new(waits: &mut Waits) -> Rc<Self> {
        let state = State { max_pages: USUAL_PAGES, ..State::default() };
        Rc::new(Self {
            channel: Cell::new(waits.channel()),
            state: RefCell::new(state),
            attributes: Cell::default(),
        })
    }

    /// For a FIFO on the disk, after a reboot: it is empty, and nobody has it open.
    pub fn renew(&self, waits: &mut Waits) {
        let new = Self::new(waits);
        self.channel.swap(&new.channel);
        self.state.swap(&new.state);
    }

    /// Opens the end or ends that `flags` name.
    pub fn open(self: &Rc<Self>, files: &mut OpenFiles, flags: u32) -> FileId {
        let file = files.open(self.clone(), flags);
        let State { readers, writers, early_readers, .. } = &mut *self.state.borrow_mut();
        let open = &files[file];
        for (end, is_opened) in [(readers, open.is_readable()), (&mut *writers, open.is_writable())]
        {
            end.open += u32::from(is_opened);
            end.ever_opened += u64::from(is_opened);
        }
        if writers.open > 0 {
            early_readers.clear();
        }
        file
    }

    pub fn capacity_bytes(&self) -> usize {
        self.state.borrow().max_pages * PAGE_BYTES
    }

    /// The capacity that the caller gets if it asks for `bytes`, of a pipe that has `before`.
    pub fn grant(kernel: &Kernel, before: usize, bytes: usize) -> Result<usize, Errno> {
        let granted = bytes.max(PAGE_BYTES).next_power_of_two();
        if bytes > 1 << 31 {
            return Err(Errno::EINVAL);
        }
        if granted > before.max(MAX_BYTES) {
            kernel.credentials().require(CAP_SYS_RESOURCE)?;
        }
        Ok(granted)
    }

    pub fn resize(&self, kernel: &mut Kernel, bytes: usize) -> Result<(), Errno> {
        let pages = Self::grant(kernel, self.capacity_bytes(), bytes)? / PAGE_BYTES;
        if pages < self.state.borrow().pages.len() {
            return Err(Errno::EBUSY);
        }
        self.state.borrow_mut().max_pages = pages;
        // Linux wakes every writer, so one that has no reader hears of its error again.
        let mut events = Events::WRITABLE;
        events.set(Events::ERR, self.state.borrow().readers.open == 0);
        kernel.notify(self.channel.get(), events);
        Ok(())
    }

    /// `vmsplice`: takes the caller's very pages, and tells `lend` the address of each. It waits only until it
    /// can take one, and pays no heed to the file's `O_NONBLOCK`.
    pub fn borrow_pages(
        &self,
        kernel: &mut Kernel,
        transfer: &mut Transfer,
        lend: fn(&mut Kernel, u64, &Rc<LentPage>),
    ) -> SyscallResult {
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        self.require_readers(kernel)?;
        if self.room_bytes() == 0 {
            return transfer.wait_for_room(kernel, self.channel.get());
        }
        let (buffer, mut pages) = (&mut transfer.buffer, Vec::new());
        while buffer.remaining() > 0
            && pages.len() < self.room_bytes() / PAGE_BYTES
            && let Some(address) = buffer.next_range().map(|range| range.base)
        {
            let mut bytes = vec![0; buffer.left_in_page()];
            match kernel.user.without_growth(|user| buffer.take(user, &mut bytes)) {
                Err(error) if pages.is_empty() => return Err(error.into()),
                Err(_) => break,
                Ok(()) => {}
            }
            let page = LentPage::new(&bytes);
            lend(kernel, address, &page);
            pages.push(Page::spliced(bytes, page.as_parts()));
        }
        Ok(self.add_pages(kernel, pages) as u64)
    }

    /// The lines of a log may be on their way to another.
    fn report_write(&self, kernel: &mut Kernel, added_bytes: usize) {
        let (unread, offset) = (self.peek(usize::MAX), self.state.borrow().written_bytes);
        let added = &unread[unread.len().saturating_sub(added_bytes)..];
        self.state.borrow_mut().written_bytes += added.len() as u64;
        kernel.on_pipe_write(self.number(), offset, added);
    }

    /// The caller has just written so many bytes, which are the last of the last pages.
    fn search_for_history(&self, kernel: &mut Kernel, mut added_bytes: usize) {
        let State { pages, history, .. } = &mut *self.state.borrow_mut();
        let mut first = pages.len();
        let mut skipped_bytes = 0;
        while added_bytes > 0 && first > 0 {
            first -= 1;
            skipped_bytes = pages[first].bytes.len().saturating_sub(added_bytes);
            added_bytes = added_bytes.saturating_sub(pages[first].bytes.len());
        }
        for page in pages.range(first..) {
            let added = &page.bytes[core::mem::take(&mut skipped_bytes)..];
            history.on_write(kernel, self.number(), added);
        }
    }

    /// The caller is about to take so many bytes.
    pub(super) fn report_read(&self, kernel: &mut Kernel, bytes: usize) {
        self.state.borrow().history.on_read(kernel, self.number());
        if !kernel.plan.logs.is_empty() && bytes > 0 {
            let state = self.state.borrow();
            let offset = state.written_bytes.saturating_sub(state.unread_bytes() as u64);
            drop(state);
            kernel.on_pipe_read(self.number(), offset, &self.peek(bytes));
        }
    }

    /// How much one write is sure to add without blocking.
    pub(super) fn room_bytes(&self) -> usize {
        let state = self.state.borrow();
        (state.max_pages - state.pages.len()) * PAGE_BYTES
    }

    /// A copy of what is next to be read.
    pub(super) fn peek(&self, max_bytes: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        for page in &mut self.state.borrow_mut().pages {
            bytes.extend_from_slice(page.look(max_bytes - bytes.len()));
        }
        bytes
    }

    /// What is lent of that.
    pub(super) fn peek_lent(&self, max_bytes: usize) -> LentParts {
        let (mut lent, mut position) = (LentParts::default(), 0);
        for Page { lent: more, unread, .. } in &self.state.borrow().pages {
            let end = unread.end.min(unread.start + (max_bytes - position));
            lent.append(position as u64, more, unread.start as u64..end as u64);
            position += end - unread.start;
        }
        lent
    }

    /// The same page by page, for another pipe. Only a whole page that `is_moved` can still be added to.
    pub(super) fn peek_pages(
        &self,
        mut max_bytes: usize,
        max_pages: usize,
        is_moved: bool,
    ) -> Vec<Page> {
        let state = self.state.borrow();
        let pages = state.pages.iter().take(max_pages).map_while(|page| {
            let bytes = Some(page.unread.len().min(max_bytes)).filter(|&bytes| bytes > 0)?;
            max_bytes -= bytes;
            let can_merge = page.can_merge && is_moved && bytes == page.unread.len();
            Some(Page {
                unread: page.unread.start..page.unread.start + bytes,
                can_merge,
                ..page.clone()
            })
        });
        pages.collect()
    }

    /// Adds pages for which there is room, and returns their length.
    pub(super) fn add_pages(&self, kernel: &mut Kernel, pages: Vec<Page>) -> usize {
        let bytes = pages.iter().map(|page| page.unread.len()).sum();
        self.state.borrow_mut().pages.extend(pages);
        if !kernel.plan.logs.is_empty() {
            self.report_write(kernel, bytes);
        }
        kernel.notify(self.channel.get(), Events::READABLE);
        bytes
    }

    pub(super) fn consume(&self, kernel: &mut Kernel, mut bytes: usize) {
        let mut state = self.state.borrow_mut();
        let was_full = state.is_full();
        while let Some(page) = state.pages.front_mut().filter(|_| bytes > 0) {
            let step = bytes.min(page.unread.len());
            page.unread.start += step;
            bytes -= step;
            state.pages.pop_front_if(|page| page.unread.is_empty());
        }
        let has_new_room = was_full && !state.is_full();
        drop(state);
        if has_new_room {
            kernel.notify(self.channel.get(), Events::WRITABLE);
        }
    }

    pub fn number(&self) -> u64 {
        self.channel.get().number()
    }

    pub fn has_writers(&self) -> bool {
        self.state.borrow().writers.open > 0
    }

    pub fn has_readers(&self) -> bool {
        self.state.borrow().readers.open > 0
    }

    /// Raises `SIGPIPE` if nobody would read.
    pub(super) fn require_readers(&self, kernel: &mut Kernel) -> Result<(), Errno> {
        if self.has_readers() {
            return Ok(());
        }
        signal::raise(kernel, Signal::SIGPIPE);
        Err(Errno::EPIPE)
    }
}

impl State {
    fn is_full(&self) -> bool {
        self.pages.len() == self.max_pages
    }

    fn unread_bytes(&self) -> usize {
        self.pages.iter().map(|page| page.unread.len()).sum()
    }

    /// Copies out what one read takes, and adds to `taken` all that it uses up.
    fn copy_out(
        &mut self,
        user: &UserMemory,
        buffer: &mut Buffer,
        taken: &mut usize,
    ) -> Result<()> {
        for page in &mut self.pages {
            let step = page.unread.len().min(buffer.remaining());
            buffer.put(user, page.look(step))?;
            *taken += if page.is_packet { page.unread.len() } else { step };
            if page.is_packet || buffer.remaining() == 0 {
                break;
            }
        }
        Ok(())
    }

    fn fill(&mut self, user: &UserMemory, buffer: &mut Buffer, is_packet: bool) -> Result<()> {
        let odd_bytes = if buffer.done() == 0 { buffer.remaining() % PAGE_BYTES } else { 0 };
        let mut take = |bytes: usize| {
            let mut taken = vec![0; bytes.min(buffer.remaining())];
            let lent = buffer.lent_ahead(taken.len());
            buffer.take(user, &mut taken).map(|()| (taken, lent))
        };
        if let Some(last) = self.pages.back_mut().filter(|last| last.can_merge)
            && last.bytes.len() + odd_bytes <= PAGE_BYTES
        {
            let (bytes, lent) = take(odd_bytes)?;
            last.lent.append(last.bytes.len() as u64, &lent, 0..bytes.len() as u64);
            last.bytes.extend(bytes);
            last.unread.end = last.bytes.len();
        }
        while !self.is_full() {
            let (bytes, lent) = take(PAGE_BYTES)?;
            if bytes.is_empty() {
                break;
            }
            let page = Page::spliced(bytes, lent);
            self.pages.push_back(Page { is_packet, can_merge: !is_packet, ..page });
        }
        Ok(())
    }
}

impl Object for Pipe {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        format!("pipe:[{}]", self.number()).into_bytes()
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        if self.state.borrow().pages.is_empty() && self.has_writers() {
            return Err(transfer.wait(kernel, self.channel.get(), Events::IN));
        }
        let mut taken = 0;
        let copied =
            self.state.borrow_mut().copy_out(&kernel.user, &mut transfer.buffer, &mut taken);
        self.report_read(kernel, taken);
        self.consume(kernel, taken);
        copied.map_or_else(|error| transfer.end_with(error), |()| Ok(transfer.buffer.done() as u64))
    }

    fn write(&self, kernel: &mut Kernel, file: FileId, transfer: &mut Transfer) -> SyscallResult {
        transfer.reread_flag(&kernel.files, file);
        if transfer.buffer.remaining() == 0 {
            return Ok(0);
        }
        if let Err(errno) = self.require_readers(kernel) {
            return transfer.end_with(errno);
        }
        let is_packet = kernel.files[file].flags & O_DIRECT != 0;
        let done_before = transfer.buffer.done();
        let filled = self.state.borrow_mut().fill(&kernel.user, &mut transfer.buffer, is_packet);
        self.search_for_history(kernel, transfer.buffer.done() - done_before);
        if !kernel.plan.logs.is_empty() {
            self.report_write(kernel, transfer.buffer.done() - done_before);
        }
        kernel.notify(self.channel.get(), Events::READABLE);
        match filled {
            Err(error) => transfer.end_with(error),
            Ok(()) if transfer.buffer.remaining() > 0 => {
                transfer.wait_for_room(kernel, self.channel.get())
            }
            Ok(()) => Ok(transfer.buffer.done() as u64),
        }
    }

    fn can_signal_owner(&self) -> bool {
        true
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel.get())
    }

    fn readiness(&self, kernel: &mut Kernel, file: FileId) -> Events {
        let (state, open) = (self.state.borrow(), &kernel.files[file]);
        let mut events = Events::empty();
        if open.is_readable() {
            events.set(Events::READABLE, !state.pages.is_empty());
            events
                .set(Events::HUP, state.writers.open == 0 && !state.early_readers.contains(&file));
        }
        if open.is_writable() {
            events.set(Events::WRITABLE, !state.is_full());
            events.set(Events::ERR, state.readers.open == 0);
        }
        events
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        if request != FIONREAD {
            return Err(Errno::ENOTTY.into());
        }
        let unread = self.state.borrow().unread_bytes();
        kernel.user.write(UserPtr::new(argument), &(unread as u32))?;
        Ok(0)
    }

    fn changed_attributes(&self) -> Option<&ChangedAttributes> {
        Some(&self.attributes)
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFIFO | 0o600, self.number())
    }

    fn reopen(self: Rc<Self>, kernel: &mut Kernel, flags: u32) -> Result<FileId> {
        Ok(self.open(&mut kernel.files, flags))
    }

    fn release(&self, kernel: &mut Kernel, file: FileId) {
        let mut state = self.state.borrow_mut();
        state.readers.open -= u32::from(kernel.files[file].is_readable());
        state.writers.open -= u32::from(kernel.files[file].is_writable());
        state.early_readers.retain(|&reader| reader != file);
        let events = match (state.readers.open, state.writers.open) {
            (0, 0) => {
                (state.pages, state.max_pages) = (VecDeque::new(), USUAL_PAGES);
                return;
            }
            (0, _) => Events::WRITABLE | Events::ERR,
            (_, 0) => Events::READABLE | Events::HUP,
            _ => return,
        };
        drop(state);
        kernel.notify(self.channel.get(), events);
    }
}

/// An `open` of a FIFO. The opener counts as an end while it waits, so the call holds its file.
struct FifoOpening {
    file: FileId,
    /// How often the other end had been opened when this `open` began. We wait for that count to
    /// change, since the other side may open and close again before this thread runs.
    others_before: u64,
}

/// Opens a FIFO, which waits until its other end has been opened too.
pub fn open_fifo(kernel: &mut Kernel, pipe: &Rc<Pipe>, flags: u32) -> Result<FileId> {
    let other_end = |kernel: &Kernel, file| {
        let state = pipe.state.borrow();
        if kernel.files[file].is_readable() { state.writers } else { state.readers }
    };
    let enter = |kernel: &mut Kernel| {
        let file = pipe.open(&mut kernel.files, flags);
        if !pipe.has_writers() {
            pipe.state.borrow_mut().early_readers.push(file);
        }
        kernel.hold_file(file);
        kernel.release_file(file);
        kernel.notify(pipe.channel.get(), OPENED);
        Ok(FifoOpening { file, others_before: other_end(kernel, file).ever_opened })
    };
    kernel.with_state(enter, |kernel, &mut FifoOpening { file, others_before }| {
        let (open, other) = (&kernel.files[file], other_end(kernel, file));
        let has_come = other.open > 0 || other.ever_opened != others_before;
        if has_come || (open.is_readable() && open.is_nonblocking()) {
            kernel.files.retain(file);
            Ok(file)
        } else if open.is_nonblocking() {
            Err(Errno::ENXIO.into())
        } else {
            Err(kernel.block_on(pipe.channel.get(), OPENED))
        }
    })
}
