//! Any record as one line of text. What a guest chose is escaped.

use std::fmt;

use tidelock_protocol::HostId;
use tidelock_protocol::call::Access;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::order::Task;
use tidelock_protocol::record::{Call, Crossing, Dropped, Event, Received, Record, Sent};
use tidelock_untrusted::Escaped;

use super::call::{Invocation, ReturnValue, Signatures, call_name};
use super::structures::Memory;
use crate::headers::Headers;
use crate::{Digest, Entry, Run};

/// How much of a program's output a line quotes.
const QUOTED_BYTES: usize = 120;

/// Displays as time, host, and what happened; with `{:#}`, only as what happened.
pub struct Line<'a> {
    pub run: &'a Run,
    pub signatures: Signatures,
    pub host: HostId,
    pub entry: &'a Entry<'a>,
    /// What the call read and wrote, if a replay has shown that.
    pub accesses: Option<&'a [Access<'a>]>,
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !f.alternate() {
            write!(f, "{} {} ", self.entry.at, self.run.name(self.host))?;
        }
        match &self.entry.record {
            Record::Call(call) => self.call(f, call, &|_| None),
            Record::ClockReads { thread, count } => {
                write!(f, "[{thread}] --- clock reads: {count} ---")
            }
            Record::Sent(sent) => self.sent(f, sent),
            Record::Received(Received {
                source, sequence, length, arrival, down, dropped, ..
            }) => {
                let source = self.run.name(*source);
                write!(f, "packet {sequence} from {source}, {length} bytes, arrived {arrival}")?;
                write!(f, "{}", Fate { link: "down", crossing: *down, dropped: *dropped })
            }
            Record::Event(event) => self.event(f, event),
        }
    }
}

impl Line<'_> {
    pub(super) fn memory(&self, call: &Call<'_>) -> Option<Memory<'_>> {
        Some(Memory {
            run: self.run,
            accesses: self.accesses?,
            result: call.result,
            is_as_given: false,
        })
    }

    pub(super) fn call(
        &self,
        f: &mut fmt::Formatter<'_>,
        call: &Call<'_>,
        peer_of: &dyn Fn(i32) -> Option<String>,
    ) -> fmt::Result {
        let invocation = Invocation::of(self.signatures, call);
        write!(f, "{} ", ProcessAndThread(call.process, call.thread))?;
        invocation.write(f, self.memory(call), peer_of)?;
        write!(f, " = {}", ReturnValue(call.result))?;
        if let Some(hash) = call.data_hash {
            write!(f, " #{hash}")?;
        }
        if call.other_hash != 0 {
            write!(f, " +{:04x}", call.other_hash)?;
        }
        if call.blocked {
            write!(f, " <{}>", self.entry.at - call.started)?;
        }
        Ok(())
    }

    fn sent(&self, f: &mut fmt::Formatter<'_>, sent: &Sent<'_>) -> fmt::Result {
        let Sent { destination, sequence, packet, up, dropped } = *sent;
        write!(
            f,
            "packet {sequence} to {}, {} bytes",
            self.run.name(destination),
            packet.length()
        )?;
        if let Some(Headers { source, destination, transport }) = Headers::parse(packet.headers()) {
            write!(f, ", {source} > {destination} {transport}")?;
        }
        write!(f, " #{}{}", packet.payload_hash(), Fate { link: "up", crossing: up, dropped })
    }

    fn event(&self, f: &mut fmt::Formatter<'_>, event: &Event<'_>) -> fmt::Result {
        let signatures = self.signatures;
        let invocation =
            |number, arguments| Invocation { signatures, number, arguments, text: &[] };
        match *event {
            Event::ProcessStarted { process, parent, program, .. } => {
                write!(f, "[{process}] +++ runs {}, child of {parent} +++", program.escape_debug())
            }
            Event::ProcessEnded { process, status, .. } => {
                write!(f, "[{process}] +++ {status} +++")
            }
            Event::Signal { process, thread, number } => {
                write!(f, "{} --- signal {number} ---", ProcessAndThread(process, thread))
            }
            Event::Output { process, stream, bytes, .. } => {
                let quoted = bytes[..bytes.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "[{process}] {}: \"{quoted}\" {}", stream.name(), Extent(bytes))
            }
            Event::Fault { text } => write!(f, "*** fault: {} ***", text.escape_debug()),
            Event::Struck { strike, thread } => {
                write!(f, "*** fault: {} ***", super::Described { run: self.run, strike, thread })
            }
            Event::Supervised { planned, process, action } => {
                write!(f, "[{process}] +++ supervisor of process {planned}: it {action} +++")
            }
            Event::Ordered { process, text, refusal } => {
                let text = String::from_utf8_lossy(text).replace('\0', " ");
                write!(f, "[{process}] --- it orders: {} ---", Escaped::field(text.trim()))?;
                refusal.map_or(Ok(()), |why| write!(f, " refused: {}", Escaped::field(why)))
            }
            Event::Retired { text, .. } => write!(f, "{}", Escaped::field(text)),
            Event::Accessed { thread, .. } => write!(f, "[{thread}] --- memory accessed ---"),
            Event::Rejoined { bytes } => {
                write!(f, "--- {} bytes of a log's line are rejoined ---", bytes.len())
            }
            Event::PipedHistory { writer, pipe, bytes, .. } => {
                let quoted = bytes[..bytes.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "[{writer}] --- pipe {pipe} gets \"{quoted}\" ---")
            }
            Event::HistoryRead { reader, pipe, .. } => {
                write!(f, "[{reader}] --- it reads pipe {pipe}, which has a history ---")
            }
            Event::StrayHistory { writer, .. } => {
                write!(f, "[{writer}] --- it writes a history where no check looks ---")
            }
            Event::Passage { process, text, .. } => {
                let quoted = text[..text.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "[{process}] --- it may have reported \"{quoted}\" ---")
            }
            Event::NeverWoken { process } => {
                write!(f, "[{process}] --- its main thread has waited for another in vain ---")
            }
            Event::Scraped { measure, lines, .. } => {
                let quoted = lines[..lines.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "--- a scrape for {} gives \"{quoted}\" ---", measure.escape_debug())
            }
            Event::Unflushed { process, bytes, .. } => {
                let quoted = bytes[..bytes.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "[{process}] --- it never flushes \"{quoted}\" ---")
            }
            Event::MayHoldOutput { process, .. } => {
                write!(f, "[{process}] --- it may not have flushed its stdout ---")
            }
            Event::Said { process, bytes, .. } => {
                let quoted = bytes[..bytes.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "[{process}] --- it has just written \"{quoted}\" ---")
            }
            Event::Counted { process, thread, backtrace: "", .. } => {
                let who = ProcessAndThread(process, thread);
                write!(f, "{who} --- limits CPU time, so its host is counted from here on ---")
            }
            Event::Counted { process, thread, backtrace, .. } => {
                let (who, place) = (ProcessAndThread(process, thread), backtrace.lines().next());
                let place = place.unwrap_or_default().escape_debug();
                write!(f, "{who} --- computes at {place}, so its host is counted from here on ---")
            }
            Event::Ending { process, circumstances, .. } => {
                write!(f, "[{process}] --- ends in {circumstances:?} ---")
            }
            Event::ExitSite { process, hash } => {
                write!(f, "[{process}] --- exits at #{hash:04x} ---")
            }
            Event::Shared { place, path, .. } => {
                write!(f, "--- uses shared file {place}{} ---", path.escape_ascii())
            }
            Event::LogUnopened { place } => write!(f, "--- log {place} was never opened ---"),
            Event::HeldBack { since } => write!(f, "--- the next line was written at {since} ---"),
            Event::NeedsFirstStores => {
                f.write_str("--- it matters which private pages have had a store ---")
            }
            Event::DiskFilled => f.write_str("--- the disk is full ---"),
            Event::TargetFound { .. } | Event::LinkFaultMet { .. } => {
                f.write_str("--- a fault finds its target ---")
            }
            Event::Leaves { crashes: true } => f.write_str("--- leaves, by a power cut ---"),
            Event::Leaves { crashes: false } => {
                f.write_str("--- leaves, and stops its processes ---")
            }
            Event::Returns { is_new: true } => f.write_str("--- returns with a new identity ---"),
            Event::Returns { is_new: false } => f.write_str("--- returns ---"),
            Event::TriggerMissed => f.write_str("--- too early to set off a fault ---"),
            Event::Broadcast { copies } => write!(f, "--- a broadcast to {copies} hosts ---"),
            Event::PacketKept { source, sequence } => {
                write!(f, "--- a fault keeps packet {sequence} of {} ---", self.run.name(source))
            }
            Event::Tunnelled { device, length, .. } => {
                write!(f, "--- {length} bytes pass {device} ---")
            }
            Event::PacketReleased { source, sequence } => {
                write!(f, "--- packet {sequence} of {} goes on ---", self.run.name(source))
            }
            Event::Firewalled { source, sequence } => {
                write!(
                    f,
                    "--- the firewall drops packet {sequence} of {} ---",
                    self.run.name(source)
                )
            }
            Event::PowerCut { lost_packets } => {
                write!(f, "*** power cut: {lost_packets} packets lost on the downlink ***")
            }
            Event::NoticeSent { destination, notice } => {
                write!(
                    f,
                    "--- notice to {}: {} ---",
                    self.run.name(destination),
                    NoticeText(notice)
                )
            }
            Event::NoticeReceived { source, notice, .. } => {
                write!(f, "--- notice from {}: {} ---", self.run.name(source), NoticeText(notice))
            }
            Event::Spinning { process, thread, number } => {
                write!(f, "{} --- spinning", ProcessAndThread(process, thread))?;
                number.iter().try_for_each(|&number| write!(f, " on {}", call_name(number)))?;
                f.write_str(" ---")
            }
            Event::Waiting { process, thread, number, arguments, since } => {
                let (who, call) =
                    (ProcessAndThread(process, thread), invocation(number, arguments));
                write!(f, "{who} {call} <still waiting, since {since}>")
            }
            Event::Stopped { name, feature, process, thread, number, arguments } => {
                let (name, feature) = (name.escape_debug(), feature.escape_debug());
                write!(f, "{} *** {name}: {feature}", ProcessAndThread(process, thread))?;
                number
                    .iter()
                    .try_for_each(|&it| write!(f, ", in {}", invocation(it, arguments)))?;
                f.write_str(" ***")
            }
            Event::Unread { offset, length, input, input_offset } => {
                let input = input.escape_ascii();
                write!(
                    f,
                    "left unread: {length} bytes at {offset}, from \"{input}\" at {input_offset}"
                )
            }
            Event::FileData { path, mode, offset, length, hash } => {
                let path = path.escape_ascii();
                write!(
                    f,
                    "left \"{path}\": Regular {mode:04o}, at {offset} {length} bytes #{hash:016x}"
                )
            }
            Event::Unchanged { path, kind, mode, offset, bytes, input } => {
                let (path, bytes, input) =
                    (path.escape_ascii(), Extent(bytes), input.escape_ascii());
                write!(
                    f,
                    "left unchanged \"{path}\": {kind:?} {mode:04o}, \"{input}\", at {offset} {bytes}"
                )
            }
            Event::File { path, kind, mode, offset, bytes } => {
                let path = path.escape_ascii();
                write!(f, "left \"{path}\": {kind:?} {mode:04o}, at {offset} {}", Extent(bytes))
            }
        }
    }
}

struct NoticeText<'a>(Notice<'a>);

impl fmt::Display for NoticeText<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Notice::Hold { barrier } => write!(f, "barrier {barrier} must wait for a computation"),
            Notice::Arrive { barrier } => write!(f, "a process has reached barrier {barrier}"),
            Notice::Open { barrier } => write!(f, "barrier {barrier} is open"),
            Notice::BeginFaults { origin } => write!(f, "faults count from {origin}"),
            Notice::Strike(timed) => write!(f, "a fault strikes at {}", timed.at),
            Notice::Recall { sequence, why } => {
                write!(f, "packet {sequence} was lost on the uplink ({})", why.name())
            }
            Notice::Task { order, task: Task::Strike { .. }, .. } => {
                write!(f, "order {order} is for a fault")
            }
            Notice::Task {
                order,
                task: Task::AwaitReady { process, .. } | Task::AwaitUpgraded { process, .. },
                ..
            } => {
                write!(f, "order {order} waits for process {process}")
            }
            Notice::Task { order, words, task } => {
                write!(
                    f,
                    "order {order} {} {}",
                    if matches!(task, Task::Interrupt { .. }) { "interrupts" } else { "runs" },
                    Escaped::field(words.replace('\0', " ").trim_end())
                )
            }
            Notice::Output { order, stream, bytes } => {
                let quoted = bytes[..bytes.len().min(QUOTED_BYTES)].escape_ascii();
                write!(f, "{} of order {order}: \"{quoted}\" {}", stream.name(), Extent(bytes))
            }
            Notice::Outcome { order, outcome } => {
                write!(f, "outcome of order {order}: {outcome:?}")
            }
            Notice::Surveyed { packets } => write!(f, "a survey has counted {packets} packets"),
            Notice::Pod(state) => write!(f, "state of the pod: {state:?}"),
            Notice::Claim { address, is_held } => {
                write!(f, "the sender {} {address}", if is_held { "has" } else { "has given up" })
            }
            Notice::Moved { address } | Notice::Roamed { address, .. } => {
                write!(f, "the sender has moved to {}", std::net::Ipv4Addr::from_bits(address))
            }
            Notice::Absent { from: tidelock_protocol::Instant::NEVER, .. } => {
                f.write_str("the sender is back")
            }
            Notice::Absent { address, from } => {
                write!(f, "{} is unreachable from {from}", std::net::Ipv4Addr::from_bits(address))
            }
            Notice::Shared { path, change, .. } => {
                write!(f, "change of the shared {}: {change:?}", path.escape_ascii())
            }
            Notice::View { bytes, .. } => {
                write!(f, "{} bytes of a view of shared files", bytes.len())
            }
            Notice::Follow(true) => write!(f, "a reader wants views of shared files"),
            Notice::Follow(false) => write!(f, "a reader wants no more views of shared files"),
            Notice::EndRun { at, .. } => write!(f, "the run ends at {at}"),
        }
    }
}

/// A process and one of its threads.
pub(crate) struct ProcessAndThread(pub u32, pub u32);

impl fmt::Display for ProcessAndThread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self(process, thread) if process == thread => write!(f, "[{process}]"),
            Self(process, thread) => write!(f, "[{process}/{thread}]"),
        }
    }
}

/// Enough of some bytes to tell them from others.
struct Extent<'a>(&'a [u8]);

impl fmt::Display for Extent<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({} bytes #{:.8})", self.0.len(), Digest::of(self.0))
    }
}

/// What became of a packet at one link.
pub(super) struct Fate {
    pub link: &'static str,
    pub crossing: Option<Crossing>,
    pub dropped: Option<Dropped>,
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Crossing { start, end }) = self.crossing {
            write!(f, ", {} {start}..{end}", self.link)?;
        }
        self.dropped.iter().try_for_each(|reason| write!(f, ", dropped: {}", reason.name()))
    }
}
