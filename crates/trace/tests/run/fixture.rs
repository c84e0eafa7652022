//! A small world, and a script of what its hosts recorded.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use etherparse::PacketBuilder;
use tempfile::TempDir;
use tidelock_protocol::call::{Kind, Signature};
use tidelock_protocol::record::{
    Arguments, Call, Crossing, DataHash, Dropped, Encoder, Event, Packet, Received, Record,
    Returned, Sent, Status, Stream, ports_of,
};
use tidelock_protocol::world::{Conditions, HostEntry, HostPlan, Link, WorldBuilder};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::{Draft, Durability, Publication, Run, Writer};

pub const ALICE: HostId = HostId(0);
pub const BOB: HostId = HostId(1);
pub const CAROL: HostId = HostId(2);
pub const PID: u32 = 1000;

/// Between any two hosts.
pub const LATENCY: Span = Span::from_millis(20);
/// Every link takes a microsecond for a byte until this time, and two after it.
pub const SLOWDOWN: Instant = millis(1_000_000);

pub const fn millis(count: u64) -> Instant {
    Instant::from_nanos(count * 1_000_000)
}

pub fn signatures(number: u16) -> Option<Signature> {
    use Kind::{Descriptor, Flags, Pointer, Text, Unsigned};
    match number {
        0 => Some(Signature { name: "read", arguments: &[Descriptor, Pointer, Unsigned] }),
        257 => Some(Signature { name: "openat", arguments: &[Descriptor, Text, Flags] }),
        _ => None,
    }
}

pub fn world() -> Vec<u8> {
    let link = |rate| Link { up_bits_per_second: rate, down_bits_per_second: rate };
    let first = Conditions::clean(LATENCY / 2, link(8_000_000));
    let timeline = &[first, Conditions { since: SLOWDOWN, link: link(4_000_000), ..first }];
    let mut builder = WorldBuilder::new(41, Instant::NEVER);
    for (host, name) in [(ALICE, "alice"), (BOB, "bob"), (CAROL, "carol")] {
        let plan = &HostPlan { name: name.into(), ..HostPlan::default() };
        builder.add_host(HostEntry { plan, address: address(host), node: 0, timeline });
    }
    builder.build()
}

fn address(host: HostId) -> Ipv4Addr {
    Ipv4Addr::new(11, 0, 0, host.0 as u8 + 1)
}

/// From port 41000 plus the source's number, to the like. As in a run, checksums are zero.
pub fn segment(from: HostId, to: HostId, sequence: u32, ack: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    PacketBuilder::ipv4(address(from).octets(), address(to).octets(), 64)
        .tcp(41000 + from.0 as u16, 41000 + to.0 as u16, sequence, 500)
        .ack(ack)
        .write(&mut bytes, payload)
        .unwrap();
    bytes[10..12].fill(0);
    bytes[36..38].fill(0);
    bytes
}

pub fn read_call(at: Instant, descriptor: u64, result: Returned) -> Call<'static> {
    Call {
        process: PID,
        thread: PID,
        number: 0,
        arguments: Arguments::new(&[descriptor, 0x7fff_0000_1000, 512]),
        started: at,
        blocked: false,
        result,
        data_hash: None,
        other_hash: 0,
        text: b"",
    }
}

/// How a packet departs from an honest journey.
#[derive(Clone, Copy, Default)]
pub struct Mischief {
    pub early: Span,
    pub quicker_up: Span,
    pub quicker_down: Span,
    pub lost: bool,
    pub unsent: bool,
}

pub struct Script {
    /// Each host's encoder, next sequence number, and frames.
    hosts: [(Encoder, u64, Vec<Vec<u8>>); 3],
}

impl Script {
    pub fn new(payloads: bool) -> Self {
        let mut script = Self { hosts: [(); 3].map(|()| (Encoder::new(payloads), 0, Vec::new())) };
        for host in [ALICE, BOB, CAROL] {
            let (planned, program) = (Some(0), "/bin/chat");
            script.event(
                host,
                millis(0),
                Event::ProcessStarted { process: PID, parent: 1, planned, program },
            );
        }
        script
    }

    /// Alice and Bob talk, and Carol's one packet to Bob is lost.
    pub fn chat(payloads: bool) -> Self {
        let mut script = Self::new(payloads);
        let arguments = Arguments::new(&[-100_i64 as u64, 0x4000, 0x80000]);
        let open = read_call(millis(1), 0, Returned::Errno(2));
        let open = Call { number: 257, arguments, text: b"/etc/\"x\"\0", ..open };
        script.record(ALICE, millis(1), Record::Call(open));
        script.print(ALICE, millis(2), b"hel");
        script.print(BOB, millis(3), b"listening\n");
        script.print(ALICE, millis(4), b"lo\n");
        script.send(
            ALICE,
            BOB,
            millis(10),
            &segment(ALICE, BOB, 1, 1, b"ping"),
            Mischief::default(),
        );
        let lost = Mischief { lost: true, ..Mischief::default() };
        script.send(CAROL, BOB, millis(11), &segment(CAROL, BOB, 1, 1, b"psst"), lost);
        let read = read_call(millis(5), 3, Returned::Value(5));
        let read = Call { blocked: true, data_hash: Some(DataHash(0xfeed)), ..read };
        script.record(BOB, millis(31), Record::Call(read));
        script.send(
            BOB,
            ALICE,
            millis(32),
            &segment(BOB, ALICE, 1, 5, b"pong"),
            Mischief::default(),
        );
        let ended = Event::ProcessEnded { process: PID, status: Status::Exited(3), backtrace: "" };
        script.event(ALICE, millis(60), ended);
        script
    }

    pub fn record(&mut self, host: HostId, at: Instant, record: Record<'_>) {
        let (encoder, _, frames) = &mut self.hosts[host.index()];
        let mut frame = Vec::new();
        encoder.encode(at, &record, &mut frame);
        frames.extend((!frame.is_empty()).then_some(frame));
    }

    /// Ends `host`'s stream.
    pub fn frames(&mut self, host: HostId) -> Vec<Vec<u8>> {
        let (encoder, _, frames) = &mut self.hosts[host.index()];
        let mut last = Vec::new();
        encoder.finish(&mut last);
        frames.push(last);
        frames.clone()
    }

    pub fn event(&mut self, host: HostId, at: Instant, event: Event<'_>) {
        self.record(host, at, Record::Event(event));
    }

    pub fn print(&mut self, host: HostId, at: Instant, bytes: &[u8]) {
        self.event(
            host,
            at,
            Event::Output { process: PID, writer: PID, stream: Stream::Stdout, bytes },
        );
    }

    /// The packet crosses both links at a byte a microsecond.
    pub fn send(
        &mut self,
        source: HostId,
        destination: HostId,
        at: Instant,
        bytes: &[u8],
        how: Mischief,
    ) {
        let sequence = self.hosts[source.index()].1;
        self.hosts[source.index()].1 += 1;
        let duration = Span::from_micros(bytes.len() as u64);
        let up = Crossing { start: at, end: at + duration - how.quicker_up };
        let (packet, dropped) = (Packet::new(bytes), how.lost.then_some(Dropped::Loss));
        if !how.unsent {
            let sent = Sent { destination, sequence, packet, up: Some(up), dropped };
            self.record(source, at, Record::Sent(sent));
        }
        if !how.lost {
            let (arrival, length) = (up.end + LATENCY - how.early, bytes.len() as u16);
            let down =
                Some(Crossing { start: arrival, end: arrival + duration - how.quicker_down });
            let received = Received {
                source,
                ports: ports_of(bytes),
                sequence,
                length,
                arrival,
                down,
                dropped,
            };
            self.record(destination, arrival, Record::Received(received));
        }
    }

    /// Appends `batch` frames at a time, from a thread for each host.
    pub fn draft(&mut self, destination: &Path, batch: usize) -> Draft {
        let writer = Writer::create(destination, &world()).unwrap();
        std::thread::scope(|scope| {
            for host in [ALICE, BOB, CAROL] {
                let (writer, frames) = (&writer, self.frames(host));
                scope.spawn(move || {
                    for frames in frames.chunks(batch) {
                        writer.append(host, &frames.concat()).unwrap();
                    }
                });
            }
        });
        writer.finish().unwrap()
    }

    pub fn store(&mut self) -> Stored {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("run");
        let publication = Publication {
            ended: SLOWDOWN,
            durability: Durability::Scratch,
            ..Publication::default()
        };
        self.draft(&path, 7).publish(publication).unwrap();
        Stored { scratch, path }
    }
}

pub struct Stored {
    pub scratch: TempDir,
    pub path: PathBuf,
}

impl Stored {
    pub fn open(&self) -> Run {
        Run::open(&self.path).unwrap()
    }
}
