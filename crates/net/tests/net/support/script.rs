//! One stack against a peer that the test plays, a line for each segment, in tcpdump's manner:
//! `P. 1:1001 ack 1 sack 2001:3001`. Numbers count from each end's SYN, and a segment holds 1,000.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tidelock_net::wire::{self, Flags, IpHeader, Segment, Timestamps};
use tidelock_net::{
    Error, Family, Options, Protocol, Room, Shutdown, SocketId, Stack, State, TcpInfo,
};
use tidelock_protocol::random::Random;
use tidelock_protocol::{Instant, Span};

use super::{Bytes, bound};

const OURS: Ipv4Addr = Ipv4Addr::new(11, 0, 0, 1);
const THEIRS: Ipv4Addr = Ipv4Addr::new(11, 0, 0, 2);
/// Close to wrapping, which every script then exercises.
const THEIR_SYN: u32 = u32::MAX - 1500;

const LETTERS: [(char, Flags); 6] = [
    ('S', Flags::SYN),
    ('F', Flags::FIN),
    ('R', Flags::RST),
    ('P', Flags::PSH),
    ('U', Flags::URG),
    ('.', Flags::ACK),
];

pub struct Script {
    pub now: Instant,
    pub stack: Stack,
    pub socket: SocketId,
    pub their_port: u16,
    our_syn: u32,
    /// Our latest timestamp, which the peer echoes unless a line has `echo`.
    timestamp: u32,
}

impl Script {
    pub fn bound() -> Self {
        let mut stack = Stack::new(OURS, Ipv6Addr::LOCALHOST, Random::new(1, "host", "ports"));
        let socket = bound(&mut stack, Protocol::Tcp, SocketAddr::new(OURS.into(), 80));
        Self { now: Instant::ZERO, stack, socket, their_port: 90, our_syn: 0, timestamp: 0 }
    }

    pub fn listening(backlog: u32) -> Self {
        let mut script = Self::bound();
        script.stack.listen(script.socket, backlog).unwrap();
        script
    }

    pub fn connecting() -> Self {
        let mut script = Self::bound();
        assert_eq!(script.connect(), Err(Error::InProgress));
        script.expect(&["S 0"]);
        script
    }

    /// The round trip is 100 ms, so the timeout is 300 ms.
    pub fn established() -> Self {
        let mut script = Self::connecting();
        script.wait(100);
        script.arrives("S. 0 ack 1");
        script.expect(&[". 1 ack 1"]);
        script
    }

    pub fn connect(&mut self) -> Result<(), Error> {
        self.stack.connect(self.now, self.socket, SocketAddr::new(THEIRS.into(), self.their_port))
    }

    pub fn configure(&mut self, change: impl FnOnce(&mut Options)) {
        self.stack.configure(self.now, self.socket, change);
    }

    pub fn write(&mut self, bytes: usize) {
        assert_eq!(self.stack.write(self.now, self.socket, &vec![0; bytes]), Ok(bytes));
    }

    pub fn read(&mut self) -> Result<usize, Error> {
        self.stack.read(self.now, self.socket).map(|bytes| bytes.len())
    }

    pub fn use_carelessly(&mut self, written: usize, reads: bool) {
        _ = self.stack.write(self.now, self.socket, &vec![0; written]);
        if reads {
            _ = (self.stack.receive_urgent(self.socket, false), self.read());
        }
        if written.is_multiple_of(50) {
            _ = self.stack.shutdown(self.now, self.socket, Shutdown::Write);
        }
        _ = (self.info(), self.stack.queues(self.socket), self.stack.readiness(self.socket));
    }

    pub fn close(&mut self) {
        self.stack.close(self.now, self.socket);
    }

    pub fn info(&self) -> TcpInfo {
        self.stack.tcp_info(self.now, self.socket)
    }

    pub fn states(&self) -> Vec<State> {
        self.stack.list().map(|listing| listing.state).collect()
    }

    /// Whether another socket could take our port now.
    pub fn can_bind(&mut self) -> bool {
        let other = self.stack.open(Family::V4, Protocol::Tcp);
        let bound = self.stack.bind(other, SocketAddr::new(OURS.into(), 80));
        self.stack.close(self.now, other);
        bound.is_ok()
    }

    pub fn wait(&mut self, millis: u64) {
        let end = self.now + Span::from_millis(millis);
        while self.stack.next_deadline() <= end {
            self.stack.handle_timeout(self.now.max(self.stack.next_deadline()));
        }
        self.now = end;
    }

    #[track_caller]
    pub fn expect(&mut self, lines: &[&str]) {
        assert_eq!(self.sent(), lines, "at {}", self.now);
    }

    /// Nothing is sent until just then.
    #[track_caller]
    pub fn expect_after(&mut self, millis: u64, lines: &[&str]) {
        self.wait(millis - 1);
        self.expect(&[]);
        self.wait(1);
        self.expect(lines);
    }

    pub fn sent(&mut self) -> Vec<String> {
        let (mut packet, mut lines) = (Vec::new(), Vec::new());
        while self.stack.poll_transmit(self.now, Room::ForAll, &mut packet) {
            let (segment, payload) = Segment::parse(IpHeader::parse(&packet).unwrap().1).unwrap();
            if segment.has(Flags::SYN) {
                self.our_syn = segment.sequence;
            }
            self.timestamp = segment.timestamps.map_or(self.timestamp, |stamps| stamps.value);
            lines.push(self.describe(&segment, payload.len() as u32));
        }
        lines
    }

    fn describe(&self, segment: &Segment, bytes: u32) -> String {
        let theirs = |sequence: u32| sequence.wrapping_sub(THEIR_SYN);
        let mut line: String = LETTERS
            .iter()
            .filter(|(_, flag)| segment.has(*flag))
            .map(|(letter, _)| letter)
            .collect();
        let start = segment.sequence.wrapping_sub(self.our_syn);
        line +=
            &if bytes == 0 { format!(" {start}") } else { format!(" {start}:{}", start + bytes) };
        if segment.has(Flags::ACK) {
            line += &format!(" ack {}", theirs(segment.acknowledgment));
        }
        if segment.window == 0 && !segment.has(Flags::RST) {
            line += " win 0";
        }
        for &(start, end) in segment.sack_blocks() {
            line += &format!(" sack {}:{}", theirs(start), theirs(end));
        }
        line
    }

    pub fn arrives(&mut self, line: &str) {
        let (segment, bytes) = self.parse(line);
        let header = IpHeader {
            source: THEIRS.into(),
            destination: OURS.into(),
            protocol: wire::TCP,
            traffic_class: 0,
            hop_limit: 64,
            fragment: None,
            may_fragment: false,
        };
        let mut packet = Vec::new();
        header.emit(&mut packet, segment.header_bytes() + bytes);
        segment.emit(&mut packet);
        packet.resize(packet.len() + bytes, 0);
        self.stack.handle_packet(self.now, &packet);
    }

    fn parse(&self, line: &str) -> (Segment, usize) {
        let words: Vec<_> = line.split(' ').collect();
        let range = |word: &str| -> (u32, u32) {
            let (start, end) = word.split_once(':').unwrap_or((word, word));
            (start.parse().unwrap(), end.parse().unwrap())
        };
        let (start, end) = range(words[1]);
        let value = (self.now - Instant::ZERO).as_millis() as u32;
        let mut segment = Segment {
            source_port: self.their_port,
            destination_port: 80,
            sequence: THEIR_SYN.wrapping_add(start),
            flags: LETTERS
                .iter()
                .filter(|(letter, _)| words[0].contains(*letter))
                .map(|(_, flag)| *flag)
                .collect(),
            window: 60_000,
            timestamps: Some(Timestamps { value, echo: self.timestamp }),
            ..Segment::default()
        };
        for pair in words[2..].chunks(2) {
            let (first, second) = range(pair[1]);
            match pair[0] {
                "ack" => segment.acknowledgment = self.our_syn.wrapping_add(first),
                "sack" => segment
                    .push_sack(self.our_syn.wrapping_add(first), self.our_syn.wrapping_add(second)),
                "win" => segment.window = first as u16,
                "urg" => segment.urgent = first as u16,
                "ts" => {
                    segment.timestamps = Some(Timestamps { value: first, echo: self.timestamp })
                }
                "echo" => segment.timestamps = Some(Timestamps { value, echo: first }),
                other => panic!("what is {other}?"),
            }
        }
        if segment.has(Flags::SYN) {
            (segment.max_segment_bytes, segment.window_scale, segment.sack_count) =
                (Some(1012), Some(0), 0);
        }
        (segment, (end - start) as usize)
    }
}
