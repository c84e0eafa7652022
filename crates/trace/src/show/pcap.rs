//! A capture for Wireshark. For one host it is what a tap on that host's link would have seen;
//! otherwise each packet appears as it goes onto its source's uplink. A run without payloads gives
//! a capture that is cut after the headers, like one made with a small snap length.

use std::collections::BTreeMap;
use std::io::{self, Write};

use tidelock_net::wire::fill_checksums;
use tidelock_protocol::lower::exports;
use tidelock_protocol::{Instant, Span};

use super::printer::print;
use crate::{Filter, Journey, Result, Run};

const SNAP_LENGTH: u32 = 1 << 18;
const LINKTYPE_RAW: u32 = 101;

pub fn pcap(run: &Run, filter: &Filter, out: &mut dyn Write) -> Result<()> {
    write_heading(out)?;
    let start = run.manifest().settings.date_ns.unwrap_or_default().0;
    print(out, write_packet, |emit| {
        in_order_seen(run, filter, |seen, journey| {
            emit((start + (seen - Instant::ZERO), journey.length, journey.captured))
        })
    })
}

pub(super) fn write_heading(out: &mut dyn Write) -> io::Result<()> {
    out.write_all(exports::PCAP)?;
    write_words(out, &[SNAP_LENGTH, LINKTYPE_RAW])
}

fn in_order_seen(
    run: &Run,
    filter: &Filter,
    mut take: impl FnMut(Instant, Journey) -> Result<()>,
) -> Result<()> {
    // Journeys come in the order of sending, and none is seen before it was sent.
    let mut held = BTreeMap::new();
    run.journeys(filter, |journey| {
        let now = journey.sent;
        let seen = match filter.hosts[..] {
            [host] if host == journey.destination => journey.down.map(|down| down.end),
            _ => journey.up.map(|up| up.start),
        };
        // An answer leaves at the very instant at which its cause has arrived, and must follow it.
        let is_leaving = filter.hosts != [journey.destination];
        if let Some(seen) = seen {
            // A link carries one packet at a time, so only the copies of a multicast have equal keys.
            held.insert((seen, is_leaving, journey.source), journey);
        }
        while let Some(first) = held.first_entry().filter(|first| first.key().0 < now) {
            take(first.key().0, first.remove())?;
        }
        Ok(())
    })?;
    held.into_iter().try_for_each(|((seen, ..), journey)| take(seen, journey))
}

fn write_packet(
    (time, length, mut captured): (Span, usize, Vec<u8>),
    out: &mut Vec<u8>,
) -> io::Result<()> {
    let captured_bytes = captured.len();
    captured.resize(length, 0);
    fill_checksums(&mut captured);
    captured.truncate(captured_bytes);
    write_as_it_is((time, length, captured), out)
}

pub(super) fn write_as_it_is(
    (time, length, captured): (Span, usize, Vec<u8>),
    out: &mut Vec<u8>,
) -> io::Result<()> {
    let (seconds, nanos) = (time.as_secs() as u32, time.subsec_nanos() as u32);
    write_words(out, &[seconds, nanos, captured.len() as u32, length as u32])?;
    out.write_all(&captured)
}

fn write_words(out: &mut dyn Write, words: &[u32]) -> io::Result<()> {
    words.iter().try_for_each(|word| out.write_all(&word.to_le_bytes()))
}
