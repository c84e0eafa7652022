//! The host's end of its mailbox.

use core::cell::Cell;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;

use tidelock_protocol::counted::WorkQuestion;
use tidelock_protocol::debug::{self, Request};
use tidelock_protocol::echo::{self, MAX_PIECE_BYTES};
use tidelock_protocol::layout::MAILBOX;
use tidelock_protocol::lower::{Answer, Question};
use tidelock_protocol::mailbox::{
    Doorbell, Mailbox, Obstacle, PART_BYTES, Processes, TurnCommand, TurnReport,
};
use tidelock_protocol::record::Stream;
use tidelock_protocol::{Envelope, HostId, Instant, shell, spill};
use zerocopy::IntoBytes;

use crate::process::{host, this};
use crate::{doorbell, linux, prefetch};

/// Room for the next short message.
const OUTBOX_AHEAD_BYTES: usize = 640;

pub struct MailboxCursor {
    doorbell: Cell<Doorbell>,
    /// The mailbox of this turn, and which of the process's that is. Only a pack has several.
    address: Cell<*mut Mailbox>,
    place: Cell<u32>,
}

impl MailboxCursor {
    pub const fn new() -> Self {
        Self {
            doorbell: Cell::new(Doorbell(0)),
            address: Cell::new(null_mut()),
            place: Cell::new(0),
        }
    }

    fn move_to(&self, place: u32) {
        assert!(place < Processes::MAILBOXES_PER_PACK, "a pack's last mailbox leads elsewhere");
        let steps = place as isize - self.place.replace(place) as isize;
        self.address.set(self.address.get().wrapping_byte_offset(steps * MAILBOX.bytes as isize));
    }
}

#[inline(always)]
pub fn current() -> *mut Mailbox {
    this().mailbox.address.get()
}

/// A part of the mailbox, to be let go of before any doorbell is rung.
macro_rules! mail {
    ($part:ident) => {
        // SAFETY: the mailbox is the host's during its turn, and no two uses of a part overlap.
        unsafe { &mut (*current()).$part }
    };
}

fn own_doorbell() -> Doorbell {
    this().mailbox.doorbell.get()
}

/// The value with which this host rings a doorbell. It tells the worker which mailbox to look at.
fn ring() -> u32 {
    Doorbell(own_doorbell().0 + this().mailbox.place.get()).ring()
}

/// # Safety
/// The mailboxes that go with `doorbell` are mapped at `address`, for good.
pub unsafe fn introduce(doorbell: Doorbell, address: u64) {
    this().mailbox.doorbell.set(doorbell);
    this().mailbox.address.set(address as *mut Mailbox);
    listen_as(linux::own_pid());
}

/// Tells the engine which real process to move when it wants the host on another processor.
pub fn listen_as(pid: u32) {
    mail!(report).pid = pid;
}

/// The real process that the engine takes to be listening.
pub fn listener() -> u32 {
    mail!(report).pid
}

pub fn command() -> TurnCommand {
    *mail!(command)
}

pub fn beats() -> u32 {
    // SAFETY: the mailbox is mapped, and the count is atomic.
    unsafe { &(*current()).beats }.load(Relaxed)
}

/// The command's horizon, unless `--disturb` has cut it short.
pub fn horizon() -> Instant {
    command().horizon.min(host().cut.get())
}

pub fn wait_for_turn() {
    doorbell::wait(doorbell::shared(own_doorbell()));
}

fn pass_turn(to: Doorbell, status: u32) {
    mail!(report).status = status;
    doorbell::ring(doorbell::shared(to), ring());
    wait_for_turn();
}

/// Returns when there is a new command, which in a pack may be for another host.
pub fn end_turn(status: u32, time: Instant) {
    mail!(report).time = time;
    mail!(report).status = status;
    let mailbox = &this().mailbox;
    if command().next == own_doorbell() {
        return mailbox.move_to(mailbox.place.get() + 1);
    }
    doorbell::ring_next(command().next, ring(), command().worker);
    mailbox.move_to(0);
    let soon = prefetch::before_sleeping();
    doorbell::wait_long(doorbell::shared(own_doorbell()), soon, prefetch::after_waking);
}

/// Ends the turn, and waits for no other. The mailbox is then another host's.
pub fn leave(time: Instant) {
    (mail!(report).time, mail!(report).status) = (time, TurnReport::PAUSED);
    doorbell::ring(doorbell::shared(command().next), ring());
}

pub fn with_inbox(read: impl FnOnce(&[u8])) {
    read(mail!(inbox).contents());
}

#[cold]
fn exchange() {
    pass_turn(command().worker, TurnReport::NEEDS_EXCHANGE);
}

pub fn ask(question: Question, path: &[u8]) -> Answer {
    if !mail!(path).set(path) {
        return Answer::Missing;
    }
    mail!(report).question = question as u64;
    pass_turn(command().worker, TurnReport::NEEDS_ANSWER);
    Answer::from_words(*mail!(answer)).expect("the engine has answered")
}

pub fn send_part_of_program(part: &[u8]) {
    assert!(mail!(part).set(part), "a part fits");
    pass_turn(command().worker, TurnReport::SENDS_PROGRAM);
}

/// Returns the patched copy of the parts that were sent.
pub fn end_program() -> Answer {
    send_part_of_program(&[]);
    Answer::from_words(*mail!(answer)).expect("the engine has answered")
}

#[cold]
pub fn read_order(request: &[u8]) -> alloc::vec::Vec<u8> {
    request.chunks(tidelock_protocol::mailbox::PART_BYTES).for_each(send_part_of_program);
    pass_turn(command().worker, TurnReport::NEEDS_ORDER_READ);
    let mut answer = alloc::vec::Vec::new();
    while !mail!(part).contents().is_empty() {
        answer.extend_from_slice(mail!(part).contents());
        pass_turn(command().worker, TurnReport::NEEDS_NEXT_PART);
    }
    answer
}

pub fn send_coverage(blocks: &[u8]) {
    assert!(mail!(part).set(blocks), "the blocks fit");
    pass_turn(command().worker, TurnReport::SENDS_COVERAGE);
}

pub fn ask_of_disk(request: spill::Request, arguments: &[u8], result: &mut [u8]) {
    assert!(mail!(part).set(arguments), "a request fits");
    mail!(report).question = request as u64;
    pass_turn(command().worker, TurnReport::NEEDS_DISK);
    result.copy_from_slice(mail!(part).contents());
}

pub fn count_own_pages(question: &tidelock_protocol::parking::OwnPages) -> u64 {
    assert!(mail!(part).set(&debug::encode(question)), "a question fits");
    pass_turn(command().worker, TurnReport::NEEDS_OWN_PAGES);
    mail!(report).question
}

pub fn tell_shell(message: shell::Message<'_>) -> shell::Reply {
    assert!(mail!(part).set(&debug::encode(&message)), "a message fits");
    pass_turn(command().worker, TurnReport::TELLS_SHELL);
    debug::decode(mail!(part).contents()).expect("the engine has encoded it")
}

/// Has another of the host's processes moved to this processor. The filter can't tell a guest's
/// process id from any other, so only the engine may do that.
#[cold]
pub fn fetch_process(pid: u32) {
    mail!(report).question = pid.into();
    pass_turn(command().worker, TurnReport::NEEDS_MOVE);
}

/// If it `is_final`, the engine ends the attempt, and this doesn't return.
pub fn report_obstacle(obstacle: Obstacle, is_final: bool) {
    if mail!(report).obstacle == 0 {
        mail!(report).obstacle = obstacle as u32;
    }
    if is_final {
        pass_turn(command().worker, TurnReport::CANNOT_BE_PACKED);
        unreachable!("a turn for a host that can't go on");
    }
}

pub fn ask_for_metering(from: Instant) -> ! {
    mail!(report).question = from.as_nanos();
    pass_turn(command().worker, TurnReport::NEEDS_METERING);
    unreachable!("a turn for a host that can't go on");
}

pub fn ask_about_work(question: WorkQuestion) -> Option<u64> {
    assert!(mail!(part).set(&debug::encode(&question)), "a question fits");
    pass_turn(command().worker, TurnReport::NEEDS_WORK_MEASURED);
    debug::decode(mail!(part).contents()).expect("the engine has encoded it")
}

pub fn ask_for_first_stores() -> ! {
    pass_turn(command().worker, TurnReport::NEEDS_FIRST_STORES);
    unreachable!("a turn for a host that can't go on");
}

/// Shows the user a warning, which is not part of the trace.
pub fn warn(text: &str) {
    if mail!(warning).set(text.as_bytes()) {
        pass_turn(command().worker, TurnReport::HAS_WARNING);
    }
}

pub fn next_arrival() -> Instant {
    loop {
        match mail!(inbox).first_envelope() {
            Some(envelope) => return envelope.arrival,
            None if command().has_more_packets == 0 => return Instant::NEVER,
            None => exchange(),
        }
    }
}

/// `receive` may cause an exchange, so the packet leaves the inbox only afterwards: the worker
/// doesn't touch an inbox that isn't empty.
pub fn take_arrival(receive: &mut dyn FnMut(Envelope, &[u8])) {
    let (envelope, packet) = mail!(inbox).first_packet().expect("a packet is due");
    receive(envelope, packet);
    mail!(inbox).drop_packet();
}

/// Puts a packet in the outbox. A host that runs alone may have a horizon that holds only while it
/// sends nothing, so this pulls the horizon in to the earliest time at which a reply could arrive.
pub fn send(envelope: Envelope, packet: &[u8]) {
    let command = mail!(command);
    if command.drops_packets != 0 {
        return;
    }
    if envelope.destination != command.trusted_peer {
        command.horizon = command.horizon.min(envelope.arrival + command.min_reply_delay);
    }
    if !mail!(outbox).push_packet(envelope, packet) {
        exchange();
        assert!(mail!(outbox).push_packet(envelope, packet), "a packet fits an empty outbox");
    }
    mail!(outbox).prefetch_room(OUTBOX_AHEAD_BYTES);
}

pub fn record(records: &[u8]) {
    if !mail!(records).push(&[records]) {
        exchange();
        assert!(mail!(records).push(&[records]), "a frame fits an empty queue");
    }
    mail!(report).has_frames = 1;
}

/// Keeps a copy of some output where the engine can see it.
pub fn echo(at: Instant, process: u32, stream: Stream, text: &[u8]) {
    let is_followed = doorbell::control_block().setup.follows_output;
    let unseen_bytes = if is_followed { 0 } else { text.len().saturating_sub(MAX_PIECE_BYTES) };
    for text in text[unseen_bytes..].chunks(MAX_PIECE_BYTES) {
        let (host, stream, bytes) = (command().host, stream as u32, text.len() as u32);
        let header = echo::Header { at, host, process, stream, bytes };
        if !mail!(echo).push(&[header.as_bytes(), text]) {
            let mut rest = mail!(echo).contents();
            while rest.len() > echo::QUEUE_BYTES / 2 {
                if echo::take(&mut rest).is_none() {
                    rest = &[];
                }
            }
            let kept_bytes = rest.len();
            mail!(echo).keep_last(kept_bytes);
            assert!(mail!(echo).push(&[header.as_bytes(), text]), "a piece fits half the queue");
        }
        if is_followed {
            mail!(report).has_frames = 1;
            exchange();
        }
    }
}

pub fn report_records(count: u32) {
    mail!(report).records = count;
}

pub fn report_client_sockets(count: Option<u32>) {
    mail!(report).client_sockets = count.unwrap_or(u32::MAX);
}

/// For the engine to read when the turn ends.
pub fn tell_debugger(message: &[u8]) {
    assert!(mail!(debugger).set(message), "a message fits an empty queue");
}

/// What a debugger asks, if the host was woken for that.
pub fn request() -> Option<Request> {
    let decode = || debug::decode(mail!(debugger).contents()).expect("the engine has encoded it");
    (command().has_request != 0).then(decode)
}

/// The encoded steps of an errand. They must not be read after the next [`reply`].
pub fn steps() -> &'static [u8] {
    mail!(part).contents()
}

pub fn reply(reply: &[u8]) {
    for part in reply.chunks(PART_BYTES).chain([&[][..]]) {
        tell_debugger(part);
        pass_turn(command().worker, TurnReport::REPLIED);
    }
}

/// In a pack: the host whose turn comes after this one, if it is in the same pack.
#[inline(always)]
pub fn next_host() -> Option<HostId> {
    let next = current().wrapping_byte_add(MAILBOX.bytes as usize);
    let has_next = command().next == own_doorbell()
        && this().mailbox.place.get() + 1 < Processes::MAILBOXES_PER_PACK;
    // SAFETY: the pack's mailboxes are mapped side by side, and are its own until it rings.
    has_next.then(|| unsafe { (*next).command.host })
}
