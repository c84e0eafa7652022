//! Which TCP connection each of a host's descriptors stands for, from its records alone.
//!
//! A call's record lacks the address that it passed, but has a hash of it. So a `connect` belongs to the SYN that left at
//! that very time or has that address, and an `accept` to one of the [`Backlog`]. Any other descriptor stays unnamed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use linux_raw_sys::general::{F_DUPFD, F_DUPFD_CLOEXEC, F_SETFD, O_CLOEXEC};
use linux_raw_sys::ioctl::{FIOCLEX, FIONCLEX};
use linux_raw_sys::net::{AF_INET, AF_INET6, MSG_PEEK, SO_REUSEPORT, SOL_SOCKET};
use syscalls::Sysno;
use tidelock_protocol::io_uring::Opcode;
use tidelock_protocol::record::{Call, DataHash, Event, Record, Returned};
use tidelock_protocol::{HostId, Instant};

use super::backlog::{Backlog, forms_of};
use super::{Flow, Forwarders, HostFlows, Leg};
use crate::{Entry, Result, Run};

const CLOSE_RANGE_CLOEXEC: u64 = 4;
const EAGAIN: u16 = 11;
const EINPROGRESS: u16 = 115;

/// From which record on a descriptor stood for which socket.
type Meaning = (u64, Option<usize>);

pub struct Descriptors {
    flows: HostFlows,
    sockets: Vec<Socket>,
    /// By process and descriptor, in order.
    history: BTreeMap<(u32, i32), Vec<Meaning>>,
    /// Whether calls that the trace shows differently may have moved data too.
    pub(crate) uses_io_uring: bool,
}

#[derive(Default)]
pub(crate) struct Socket {
    /// With the time at which its flow began.
    leg: Option<(Leg, Instant)>,
    /// The number of the record that connected or accepted it.
    since: u64,
    peer: String,
    pub reads: Vec<Transfer>,
    pub writes: Vec<Transfer>,
}

/// A call that moved the bytes of a stream from one offset to another.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub at: Instant,
    pub start: u64,
    pub end: u64,
}

struct Reader {
    known: Descriptors,
    keeps_transfers: bool,
    /// Each living process's descriptors of sockets, and whether an `exec` closes each.
    tables: BTreeMap<u32, BTreeMap<i32, (usize, bool)>>,
    /// The flows that the host has opened, by their times.
    opened: Vec<(Instant, Option<Leg>)>,
    /// Each `connect`'s start, hash and socket.
    connects: Vec<(Instant, Option<DataHash>, usize)>,
    backlog: Backlog,
}

impl Descriptors {
    pub(crate) fn read(
        run: &Run,
        host: HostId,
        until: Instant,
        keeps_transfers: bool,
    ) -> Result<Self> {
        let (sockets, history, tables, opened, connects, backlog) = Default::default();
        let known = Self { flows: HostFlows::new(host), sockets, history, uses_io_uring: false };
        let mut reader = Reader { known, keeps_transfers, tables, opened, connects, backlog };
        let mut records = run.records_between(host, Instant::ZERO, until);
        while let Some(entry) = records.read()? {
            reader.observe(&entry);
        }
        Ok(reader.finish())
    }

    /// Reads the host's records up to about that time, and names each connection's far end.
    pub(crate) fn named(
        run: &Run,
        host: HostId,
        until: Instant,
        forwarders: &Forwarders<'_>,
    ) -> Result<Self> {
        let mut descriptors = Self::read(run, host, until, false)?;
        for socket in &mut descriptors.sockets {
            if let Some((leg, opened)) = socket.leg {
                let last = forwarders.last_leg(leg, opened);
                socket.peer = format!("{}:{}", run.name(last.next), last.destination.port());
            }
        }
        Ok(descriptors)
    }

    /// Returns `HOST:PORT` for the far end of a descriptor, as it was for the call with this `record` number.
    pub fn peer(&self, process: u32, descriptor: i32, record: u64) -> Option<&str> {
        let history = self.history.get(&(process, descriptor))?;
        let (_, socket) =
            history[..history.partition_point(|&(since, _)| since <= record)].last()?;
        let socket = &self.sockets[(*socket)?];
        (socket.leg.is_some() && socket.since <= record).then_some(&socket.peer)
    }

    /// Returns the socket that had these addresses at that time, and the flow that it sent.
    pub(crate) fn socket(
        &self,
        own: SocketAddr,
        other: SocketAddr,
        at: Instant,
    ) -> Option<(&Socket, &Flow)> {
        let flow = self.flows.tcp.get(&(own, other))?.iter().rfind(|flow| flow.opened <= at)?;
        let is_its = |&(leg, opened): &(Leg, Instant)| {
            (leg.source, leg.destination, opened) == (own, other, flow.opened)
        };
        Some((self.sockets.iter().find(|socket| socket.leg.as_ref().is_some_and(is_its))?, flow))
    }
}

impl Reader {
    fn observe(&mut self, &Entry { number, at, ref record, .. }: &Entry<'_>) {
        match *record {
            Record::Call(ref call) => self.observe_call(number, at, call),
            Record::Sent(ref sent) => {
                let Some(leg) = self.known.flows.observe_sent(at, sent) else { return };
                match self.flow_of(&leg) {
                    Some(flow) if flow.is_refusal() => {}
                    Some(flow) if flow.has_acknowledged() => self.backlog.add(leg, at),
                    _ => self.opened.push((at, Some(leg))),
                }
            }
            Record::Event(Event::ProcessStarted { process, parent, .. }) => {
                if self.tables.contains_key(&process) {
                    self.close(process, number, |_, closes_on_exec| closes_on_exec);
                    return;
                }
                self.tables.insert(process, BTreeMap::new());
                for (descriptor, entry) in self.tables.get(&parent).cloned().unwrap_or_default() {
                    self.set(process, descriptor, Some(entry), number);
                }
            }
            Record::Event(Event::ProcessEnded { process, .. }) => {
                self.close(process, number, |_, _| true);
                self.tables.remove(&process);
            }
            _ => self.backlog.observe(at, record),
        }
    }

    fn flow_of(&self, leg: &Leg) -> Option<&Flow> {
        self.known.flows.tcp.get(&(leg.source, leg.destination))?.last()
    }

    fn observe_call(&mut self, number: u64, at: Instant, call: &Call<'_>) {
        let argument = |place: usize| call.arguments.as_slice().get(place).copied().unwrap_or(0);
        let (process, first) = (call.process, argument(0) as i32);
        let entry = self.tables.get(&process).and_then(|table| table.get(&first)).copied();
        let Some(name) = Sysno::new(call.number.into()) else {
            self.known.uses_io_uring = true;
            if Opcode::of_number(call.number) == Some(Opcode::CLOSE) {
                self.set(process, first, None, number + 1);
            }
            return;
        };
        if let (Sysno::connect, Some((socket, _))) = (name, entry)
            && (call.blocked
                || matches!(call.result, Returned::Value(_) | Returned::Errno(EINPROGRESS)))
            && self.known.sockets[socket].since == 0
        {
            self.known.sockets[socket].since = number;
            self.connects.push((call.started, call.data_hash, socket));
        }
        if matches!(name, Sysno::accept | Sysno::accept4)
            && (call.blocked || call.result == Returned::Errno(EAGAIN))
        {
            self.backlog.note_empty();
        }
        let Returned::Value(result) = call.result else { return };
        let has_cloexec = |flags: u64| flags & u64::from(O_CLOEXEC) != 0;
        let marked = |closes_on_exec| entry.map(|(socket, _)| (socket, closes_on_exec));
        let (descriptor, entry) = match (name, argument(1) as u32) {
            (Sysno::socket, kind)
                if matches!(first as u32, AF_INET | AF_INET6) && kind & 0xf == 1 =>
            {
                (result as i32, Some((self.new_socket(None, 0), has_cloexec(argument(1)))))
            }
            (Sysno::accept | Sysno::accept4, _) => {
                let leg = match argument(1) {
                    // Only a listener of TCP is in the table.
                    0 => entry.and_then(|_| self.backlog.take_first(at)),
                    _ => self.backlog.take_by_address(call.data_hash),
                };
                (result as i32, Some((self.new_socket(leg, number), has_cloexec(argument(3)))))
            }
            (Sysno::listen, length) if entry.is_some() => {
                return self.backlog.limit_to(length as usize);
            }
            (Sysno::setsockopt, SOL_SOCKET)
                if entry.is_some() && argument(2) as u32 == SO_REUSEPORT =>
            {
                return self.backlog.limit_to(1);
            }
            (Sysno::dup2, target) if target as i32 == first => return,
            (Sysno::dup | Sysno::dup2 | Sysno::dup3, _) => {
                return self.set(
                    process,
                    result as i32,
                    marked(has_cloexec(argument(2))),
                    number + 1,
                );
            }
            (Sysno::fcntl, F_DUPFD) => (result as i32, marked(false)),
            (Sysno::fcntl, F_DUPFD_CLOEXEC) => (result as i32, marked(true)),
            (Sysno::fcntl, F_SETFD) => (first, marked(argument(2) & 1 != 0)),
            (Sysno::ioctl, request @ (FIOCLEX | FIONCLEX)) => (first, marked(request == FIOCLEX)),
            (Sysno::close, _) => return self.set(process, first, None, number + 1),
            (Sysno::close_range, last) => {
                let is_in_range =
                    |descriptor: i32| (first as u32..=last).contains(&(descriptor as u32));
                if argument(2) & CLOSE_RANGE_CLOEXEC == 0 {
                    return self.close(process, number, |descriptor, _| is_in_range(descriptor));
                }
                for (&descriptor, entry) in self.tables.entry(process).or_default() {
                    entry.1 |= is_in_range(descriptor);
                }
                return;
            }
            _ if self.keeps_transfers && result > 0 => {
                return self.note_transfer(name, at, call, result);
            }
            _ => return,
        };
        self.set(process, descriptor, entry, number);
    }

    fn note_transfer(&mut self, name: Sysno, at: Instant, call: &Call<'_>, bytes: u64) {
        let argument = |place: usize| call.arguments.as_slice().get(place).copied().unwrap_or(0);
        let peeks = |place| argument(place) & u64::from(MSG_PEEK) != 0;
        let (read, written) = match name {
            Sysno::read | Sysno::readv | Sysno::preadv2 => (Some(0), None),
            Sysno::recvfrom if !peeks(3) => (Some(0), None),
            Sysno::recvmsg if !peeks(2) => (Some(0), None),
            Sysno::write
            | Sysno::writev
            | Sysno::pwritev2
            | Sysno::sendto
            | Sysno::sendmsg
            | Sysno::sendfile => (None, Some(0)),
            Sysno::splice => (Some(0), Some(2)),
            _ => return,
        };
        for (place, is_read) in [(read, true), (written, false)] {
            let table = self.tables.get(&call.process);
            if let Some(&(socket, _)) =
                place.and_then(|place| table?.get(&(argument(place) as i32)))
            {
                let socket = &mut self.known.sockets[socket];
                let (list, at) = if is_read {
                    (&mut socket.reads, at)
                } else {
                    (&mut socket.writes, call.started)
                };
                let start = list.last().map_or(0, |last| last.end);
                list.push(Transfer { at, start, end: start.saturating_add(bytes) });
            }
        }
    }

    fn new_socket(&mut self, leg: Option<(Leg, Instant)>, since: u64) -> usize {
        self.known.sockets.push(Socket { leg, since, ..Socket::default() });
        self.known.sockets.len() - 1
    }

    fn set(&mut self, process: u32, descriptor: i32, entry: Option<(usize, bool)>, since: u64) {
        let table = self.tables.entry(process).or_default();
        let old = match entry {
            Some(entry) => table.insert(descriptor, entry),
            None => table.remove(&descriptor),
        };
        let [old, new] = [old, entry].map(|entry| entry.map(|(socket, _)| socket));
        if old != new {
            self.known.history.entry((process, descriptor)).or_default().push((since, new));
        }
    }

    fn close(&mut self, process: u32, record: u64, is_chosen: impl Fn(i32, bool) -> bool) {
        for (descriptor, (_, closes_on_exec)) in
            self.tables.get(&process).cloned().unwrap_or_default()
        {
            if is_chosen(descriptor, closes_on_exec) {
                self.set(process, descriptor, None, record + 1);
            }
        }
    }

    fn finish(mut self) -> Descriptors {
        self.connects.sort_by_key(|&(started, ..)| started);
        let later =
            |opened: &[(Instant, _)], started| opened.partition_point(|&(at, _)| at < started);
        for &(started, _, socket) in &self.connects {
            let first = later(&self.opened, started);
            if let Some((at, leg)) = self.opened.get_mut(first).filter(|(at, _)| *at == started) {
                self.known.sockets[socket].leg = leg.take().map(|leg| (leg, *at));
            }
        }
        // A SYN may have had to wait for the link.
        self.opened.retain(|(_, leg)| leg.is_some());
        for &(started, hash, socket) in &self.connects {
            let has_hash = |leg: &mut Leg| {
                forms_of(leg.destination).any(|form| Some(DataHash::of(&form).stored()) == hash)
            };
            let (first, socket) = (later(&self.opened, started), &mut self.known.sockets[socket]);
            if socket.leg.is_none() {
                let mut next = self.opened[first..].iter_mut().take(64);
                socket.leg = next.find_map(|(at, leg)| Some((leg.take_if(has_hash)?, *at)));
            }
        }
        self.known
    }
}
