//! A line for each packet between two hosts, in the order in which they were sent. The text
//! form also has those for an address that no host has.

use std::io::{self, Write};
use std::net::IpAddr;

use serde::Serialize;
use tidelock_protocol::Instant;
use tidelock_protocol::record::Dropped;

use super::line::Fate;
use super::printer::print;
use super::{Style, write_json_line};
use crate::headers::Transport;
use crate::{Filter, Journey, Result, Run};

#[derive(Serialize)]
struct Row<'a> {
    src: &'a str,
    dst: &'a str,
    bytes: usize,
    sent_ns: Instant,
    up_start_ns: Option<Instant>,
    up_end_ns: Option<Instant>,
    arrival_ns: Option<Instant>,
    down_start_ns: Option<Instant>,
    down_end_ns: Option<Instant>,
    dropped: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    released_ns: Option<Option<Instant>>,
    /// Among the packets of its source.
    number: u64,
    /// Lines that have this, and the same `src` and `up_start_ns`, are copies of one packet.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    multicast: bool,
    protocol: Option<&'static str>,
    src_ip: Option<IpAddr>,
    dst_ip: Option<IpAddr>,
    src_port: Option<u16>,
    dst_port: Option<u16>,
    payload_bytes: usize,
    payload_hash: String,
    #[serde(flatten)]
    tcp: Option<TcpRow>,
}

#[derive(Serialize)]
struct TcpRow {
    flags: String,
    seq: u32,
    ack: Option<u32>,
    window: u16,
}

pub fn packets(run: &Run, filter: &Filter, style: Style, out: &mut dyn Write) -> Result<()> {
    let format = |journey: Journey, out: &mut Vec<u8>| match style {
        Style::Text => write_text(run, &journey, out),
        Style::Json if is_for_nobody(&journey) => Ok(()),
        Style::Json => write_json_line(out, &row(run, &journey)),
    };
    print(out, format, |emit| run.journeys(filter, emit))
}

/// Such a packet is recorded with its source as its destination.
fn is_for_nobody(journey: &Journey) -> bool {
    journey.dropped == Some(Dropped::NoRoute)
}

fn write_text(run: &Run, journey: &Journey, out: &mut Vec<u8>) -> io::Result<()> {
    let Journey { sent, length, payload_bytes, up, down, dropped, .. } = *journey;
    let (source, destination) = (run.name(journey.source), run.name(journey.destination));
    match journey.headers() {
        Some(headers) if is_for_nobody(journey) => {
            let (from, to) = (headers.source.port(), headers.destination);
            write!(out, "{sent} {source}:{from} > {to} {}", headers.transport)?;
        }
        Some(headers) => {
            let (from, to) = (headers.source.port(), headers.destination.port());
            write!(out, "{sent} {source}:{from} > {destination}:{to} ")?;
            // A NAT, or a member of a group, gets packets that are addressed to others.
            let address = headers.destination.ip();
            if run.world().host_at(address) != Some(journey.destination) {
                write!(out, "for {address} ")?;
            }
            write!(out, "{}", headers.transport)?;
        }
        None => write!(out, "{sent} {source} > {destination}")?,
    }
    let up = Fate { link: "up", crossing: up, dropped: None };
    let down = Fate { link: "down", crossing: down, dropped };
    write!(out, " length {payload_bytes} of {length}{up}{down}")?;
    match journey.released {
        None => writeln!(out),
        Some(Instant::NEVER) => writeln!(out, ", never released"),
        Some(at) => writeln!(out, ", released at {at}"),
    }
}

fn row<'a>(run: &'a Run, journey: &Journey) -> Row<'a> {
    let headers = journey.headers();
    let has_ports = headers.filter(|it| matches!(it.transport, Transport::Tcp(_) | Transport::Udp));
    Row {
        src: run.name(journey.source),
        dst: run.name(journey.destination),
        bytes: journey.length,
        sent_ns: journey.sent,
        up_start_ns: journey.up.map(|up| up.start),
        up_end_ns: journey.up.map(|up| up.end),
        arrival_ns: journey.arrival,
        down_start_ns: journey.down.map(|down| down.start),
        down_end_ns: journey.down.map(|down| down.end),
        dropped: journey.dropped.map(Dropped::name),
        released_ns: journey.released.map(|at| (at < Instant::NEVER).then_some(at)),
        number: journey.sequence,
        multicast: headers.is_some_and(|it| run.world().is_group(it.destination.ip())),
        protocol: headers.map(|it| it.transport.name()),
        src_ip: headers.map(|it| it.source.ip()),
        dst_ip: headers.map(|it| it.destination.ip()),
        src_port: has_ports.map(|it| it.source.port()),
        dst_port: has_ports.map(|it| it.destination.port()),
        payload_bytes: journey.payload_bytes,
        payload_hash: journey.payload_hash.to_string(),
        tcp: match headers.map(|it| it.transport) {
            Some(Transport::Tcp(tcp)) => Some(TcpRow {
                flags: tcp.flags(),
                seq: tcp.sequence,
                ack: tcp.acknowledgment,
                window: tcp.window,
            }),
            _ => None,
        },
    }
}
