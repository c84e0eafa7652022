//! The packets inside tunnels: those that programs have read from a TUN device, or written to one.

use std::io::Write;
use std::net::IpAddr;

use serde::Serialize;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::{HostId, Instant};

use super::printer::print;
use super::{Style, pcap, write_json_line};
use crate::headers::{Headers, Transport};
use crate::{Entry, Filter, Result, Run};

/// When and where, whether the host has sent it and its length, and its headers.
type Inner = ((Instant, HostId), (bool, usize), Vec<u8>);

#[derive(Serialize)]
struct Row<'a> {
    time_ns: Instant,
    host: &'a str,
    device: &'a str,
    /// `out` if the host has sent it into the tunnel, and `in` if it has come out of that.
    direction: &'static str,
    bytes: usize,
    protocol: Option<&'static str>,
    src_ip: Option<IpAddr>,
    dst_ip: Option<IpAddr>,
    src_port: Option<u16>,
    dst_port: Option<u16>,
}

/// Lists the packets of each device that is called `device`. Without a `style` it writes a capture of their headers.
pub fn tunnelled(
    run: &Run,
    filter: &Filter,
    device: &str,
    style: Option<Style>,
    out: &mut dyn Write,
) -> Result<()> {
    let pick = |host, entry: &Entry<'_>| match entry.record {
        Record::Event(Event::Tunnelled { device: name, is_sent, length, headers })
            if name == device =>
        {
            // A forged record may claim any length.
            let length = (length as usize).clamp(headers.len(), headers.len().max(1 << 17));
            Some(((entry.at, host), (is_sent, length), headers.to_vec()))
        }
        _ => None,
    };
    let start = run.manifest().settings.date_ns.unwrap_or_default().0;
    if style.is_none() {
        pcap::write_heading(out)?;
    }
    let format = |((at, host), (is_sent, length), headers): Inner, out: &mut Vec<u8>| {
        let (host, direction) = (run.name(host), if is_sent { "out" } else { "in" });
        let parsed = Headers::parse(&headers);
        let has_ports =
            parsed.filter(|it| matches!(it.transport, Transport::Tcp(_) | Transport::Udp));
        match (style, parsed) {
            (None, _) => pcap::write_as_it_is((start + (at - Instant::ZERO), length, headers), out),
            (Some(Style::Text), Some(Headers { source, destination, transport })) => {
                writeln!(
                    out,
                    "{at} {host} {direction} {source} > {destination} {transport} length {length}"
                )
            }
            (Some(Style::Text), None) => writeln!(out, "{at} {host} {direction} length {length}"),
            (Some(Style::Json), _) => {
                let row = Row {
                    time_ns: at,
                    host,
                    device,
                    direction,
                    bytes: length,
                    protocol: parsed.map(|it| it.transport.name()),
                    src_ip: parsed.map(|it| it.source.ip()),
                    dst_ip: parsed.map(|it| it.destination.ip()),
                    src_port: has_ports.map(|it| it.source.port()),
                    dst_port: has_ports.map(|it| it.destination.port()),
                };
                write_json_line(out, &row)
            }
        }
    };
    print(out, format, |emit| run.merged(filter, pick, emit))
}
