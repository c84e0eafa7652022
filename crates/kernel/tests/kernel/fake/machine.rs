//! One host's [`Platform`].

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_kernel::platform::{Backing, BadAddress, CpuState, Outlook, Protection};
use tidelock_kernel::{Platform, SpaceId};
use tidelock_protocol::home::Home;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::{Answer, Content, Extent, Kind, Question, push_entry};
use tidelock_protocol::shell::{Message, Reply};
use tidelock_protocol::spill::SpilledPage;
use tidelock_protocol::{Envelope, HostId, Instant};
use zerocopy::IntoBytes;

use super::disk::Disk;
use super::guest::{PROGRAM_PATH, program_file};
use super::memory::{AddressSpace, Files};

/// What stands for one real process.
#[derive(Clone, Default)]
struct Process {
    memory: AddressSpace,
    cpu: CpuState,
}

type Packet = (Envelope, Vec<u8>);

#[derive(Default)]
struct State {
    processes: BTreeMap<SpaceId, Process>,
    files: Files,
    disk: Disk,
    /// In the order of arrival.
    inbox: BTreeMap<(Instant, HostId, u64), Packet>,
    outbox: Vec<Packet>,
    frames: Vec<u8>,
}

pub struct Machine {
    state: RefCell<State>,
    /// The process that is running.
    pub here: Cell<SpaceId>,
    pub horizon: Cell<Instant>,
    /// The main loop asks for one in each pass.
    pub outlooks: Cell<u64>,
}

impl Machine {
    /// A kernel borrows its platform for ever, so the machine is leaked. [`Self::scrap`] empties it.
    pub fn new() -> &'static Self {
        let mut state = State::default();
        state.processes.insert(SpaceId::FIRST, Process::default());
        state.files.inputs.write(0, program_file().as_bytes());
        let (here, horizon) = (SpaceId::FIRST.into(), Instant::ZERO.into());
        Box::leak(Box::new(Self { state: state.into(), here, horizon, outlooks: 0.into() }))
    }

    pub fn scrap(&self) {
        // The kernel is dropped later, and then gives its pages back.
        let disk = self.state.take().disk;
        self.state().disk = disk;
    }

    pub fn fork(&self, child: SpaceId, is_empty: bool) {
        let copy = if is_empty { Process::default() } else { self.process().clone() };
        assert!(self.state().processes.insert(child, copy).is_none(), "{child:?} exists already");
    }

    pub fn exit(&self, successor: SpaceId) {
        self.state().processes.remove(&self.here.replace(successor));
    }

    /// Uses another process's memory, while the kernel isn't running.
    pub fn visit<T>(&self, space: SpaceId, work: impl FnOnce(&Self) -> T) -> T {
        let here = self.here.replace(space);
        let result = work(self);
        self.here.set(here);
        result
    }

    pub fn deliver(&self, packet: Packet) {
        assert!(packet.0.arrival >= self.horizon.get(), "a packet arrives in the past");
        self.state().inbox.insert(packet.0.order(), packet);
    }

    pub fn next_arrival(&self) -> Instant {
        self.state().inbox.first_key_value().map_or(Instant::NEVER, |(order, _)| order.0)
    }

    pub fn take_sent(&self) -> Vec<Packet> {
        std::mem::take(&mut self.state().outbox)
    }

    pub fn take_frames(&self) -> Vec<u8> {
        std::mem::take(&mut self.state().frames)
    }

    fn state(&self) -> RefMut<'_, State> {
        self.state.borrow_mut()
    }

    fn process(&self) -> RefMut<'_, Process> {
        RefMut::map(self.state(), |it| it.processes.get_mut(&self.here.get()).expect("it is live"))
    }
}

impl Platform for Machine {
    fn has_data(&self, page: u64) -> bool {
        let mut bytes = [0; PAGE_BYTES as usize];
        Platform::read(self, page, &mut bytes).is_ok() && bytes != [0; _]
    }

    fn read(&self, address: u64, into: &mut [u8]) -> Result<(), BadAddress> {
        let State { processes, files, .. } = &*self.state();
        processes.get(&self.here.get()).ok_or(BadAddress)?.memory.read(files, address, into)
    }

    fn write(&self, address: u64, from: &[u8]) -> Result<(), BadAddress> {
        let State { processes, files, .. } = &mut *self.state();
        processes.get_mut(&self.here.get()).ok_or(BadAddress)?.memory.write(files, address, from)
    }

    fn map(&self, pages: Range<u64>, protection: Protection, backing: Backing) {
        self.process().memory.map(pages, protection, backing);
    }

    fn unmap(&self, pages: Range<u64>) {
        self.process().memory.unmap(pages);
    }

    fn unmap_all(&self) {
        self.process().memory = AddressSpace::default();
    }

    fn will_load(&self, _: &[u8], _: Option<Home>) {}

    fn protect(&self, pages: Range<u64>, protection: Protection) {
        self.process().memory.protect(pages, protection);
    }

    fn move_pages(&self, pages: Range<u64>, to: u64) {
        self.process().memory.move_pages(pages, to);
    }

    fn discard(&self, pages: Range<u64>) {
        self.process().memory.discard(pages);
    }

    fn watch_first_stores(&self) {}

    fn require_first_stores(&self) {}

    fn may_have_stores(&self, _: &[Range<u64>], _: u64) -> bool {
        false
    }

    /// Here every private page counts as stored into.
    fn own_pages(&self, pages: Range<u64>) -> Vec<Range<u64>> {
        Vec::from_iter(Some(pages).filter(|pages| !pages.is_empty()))
    }

    fn is_exclusive(&self, _: u64) -> bool {
        true
    }

    fn note_stores(&self, _: Range<u64>) {}

    fn start_counting(&self) {}

    fn begin_again_metered(&self, from: tidelock_protocol::Instant) -> ! {
        panic!("it begins again at {} ns", from.as_nanos())
    }

    fn measure_work(&self, _: tidelock_protocol::counted::WorkQuestion) -> Option<u64> {
        None
    }

    /// The lower layer holds one file, the program. It is at the start of the inputs.
    fn ask(&self, question: Question, path: &[u8]) -> Answer {
        const LISTING_OFFSET: u64 = 1 << 20;
        let (is_program, size) =
            (path == PROGRAM_PATH.as_bytes(), size_of_val(&program_file()) as u64);
        match question {
            Question::Stat if is_program => Answer::File { size, executable: true, modified: None },
            Question::Content if is_program => Answer::Content(Content {
                original: Extent { offset: 0, length: size },
                patched: None,
                native: Extent { offset: 0, length: 0 },
            }),
            Question::Stat if path == b"/" => Answer::Directory,
            Question::List if path == b"/" => {
                let mut listing = Vec::new();
                push_entry(&mut listing, &PROGRAM_PATH.as_bytes()[1..], Kind::File);
                self.state().files.inputs.write(LISTING_OFFSET, &listing);
                let entries = Extent { offset: LISTING_OFFSET, length: listing.len() as u64 };
                Answer::Listing { entries }
            }
            _ => Answer::Missing,
        }
    }

    fn read_input(&self, offset: u64, into: &mut [u8]) {
        self.state().files.inputs.read(offset, into);
    }

    fn read_memory_file(&self, offset: u64, into: &mut [u8]) {
        self.state().files.memory_file.read(offset, into);
    }

    fn write_memory_file(&self, offset: u64, from: &[u8]) {
        self.state().files.memory_file.write(offset, from);
    }

    fn skip_memory_file_hole(&self, offset: u64) -> u64 {
        self.state().files.memory_file.skip_hole(offset)
    }

    fn erase_memory_file(&self, bytes: Range<u64>) {
        if !bytes.is_empty() {
            self.state().files.memory_file.erase(bytes);
        }
    }

    fn read_order(&self, _: &[u8]) -> Vec<u8> {
        unreachable!("no process of these tests may give orders")
    }

    fn patch_written(&self, _: u64, _: &dyn Fn(u64, &mut [u8])) -> Option<Content> {
        None
    }

    fn count_file_bytes(&self, more: i64) {
        self.state().disk.count(more);
    }

    fn wants_spill(&self) -> bool {
        self.state().disk.wants_spill(self.horizon.get())
    }

    fn spill(&self, pages: &[u8]) -> Vec<Option<SpilledPage>> {
        self.state().disk.spill(pages)
    }

    fn read_spilled(&self, page: SpilledPage, offset: usize, into: &mut [u8]) {
        into.copy_from_slice(&self.state().disk.page(page)[offset..][..into.len()]);
    }

    fn release_spilled(&self, pages: &[SpilledPage]) {
        self.state().disk.release(pages);
    }

    fn open_window(&self, bytes: u64) -> Option<u64> {
        self.state().disk.open_window(bytes)
    }

    fn close_window(&self, bytes: Range<u64>) {
        assert!(self.skip_memory_file_hole(bytes.start) >= bytes.end, "a closed window has data");
    }

    fn save_cpu(&self, into: &mut CpuState) {
        into.clone_from(&self.process().cpu);
    }

    fn load_cpu(&self, from: &CpuState) {
        self.process().cpu.clone_from(from);
    }

    fn outlook(&self) -> Outlook {
        self.outlooks.update(|count| count + 1);
        let horizon = self.horizon.get();
        let next_arrival = Some(self.next_arrival()).filter(|&arrival| arrival < horizon);
        Outlook { horizon, next_arrival: next_arrival.unwrap_or(Instant::NEVER) }
    }

    fn take_arrival(&self, receive: &mut dyn FnMut(Envelope, &[u8])) {
        let (_, (envelope, packet)) = self.state().inbox.pop_first().expect("a packet is due");
        receive(envelope, &packet);
    }

    fn send(&self, envelope: Envelope, packet: &[u8]) {
        self.state().outbox.push((envelope, packet.into()));
    }

    fn record(&self, frames: &[u8]) {
        self.state().frames.extend_from_slice(frames);
    }

    fn wants_only_events(&self) -> bool {
        false
    }

    fn wants_payloads(&self) -> bool {
        false
    }

    fn wants_accesses(&self) -> bool {
        false
    }

    fn echo(
        &self,
        _: tidelock_protocol::Instant,
        _: u32,
        _: tidelock_protocol::record::Stream,
        _: &[u8],
    ) {
    }

    fn tell_shell(&self, _: Message<'_>) -> Reply {
        Reply::Nothing
    }

    fn warn(&self, _: &str) {}

    fn give_up(&self, reason: &str) -> ! {
        panic!("the kernel gave up: {reason}")
    }
}
