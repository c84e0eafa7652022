//! One host's calls with the data and structures that they moved, from a replay of that host.
//!
//! The replay's stream is the stored one with [`Event::Accessed`] in between. Every other record is
//! compared with the stored one, so nothing is shown that the stored run didn't do.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::ControlFlow;

use tidelock_protocol::HostId;
use tidelock_protocol::call::Access;
use tidelock_protocol::io_uring::Opcode;
use tidelock_protocol::record::{DETACHED_THREAD, Decoded, Decoder, Event, Frame, Record};

use super::named::Peers;
use super::syscalls::line;
use super::{Line, Signatures, Style};
use crate::{Cursor, Error, Filter, Result, Run};

/// No more is kept of a call that blocks again and again.
const MAX_CALL_BYTES: usize = 64 << 10;

pub struct Replayed<'a> {
    run: &'a Run,
    host: HostId,
    filter: &'a Filter,
    signatures: Signatures,
    style: Style,
    stored: Cursor<'a>,
    peers: Peers,
    decoder: Decoder,
    /// By thread, those of the call that it is in.
    accesses: BTreeMap<u32, Vec<u8>>,
}

impl<'a> Replayed<'a> {
    pub fn new(
        run: &'a Run,
        host: HostId,
        filter: &'a Filter,
        signatures: Signatures,
        style: Style,
    ) -> Self {
        let (stored, (decoder, accesses)) = (run.records(host), Default::default());
        Self {
            run,
            host,
            filter,
            signatures,
            style,
            stored,
            peers: Peers::read(run, filter),
            decoder,
            accesses,
        }
    }

    /// Lists the calls in the replay's next frames. It breaks once it is past the filter's times.
    pub fn add(&mut self, mut frames: &[u8], out: &mut dyn Write) -> Result<ControlFlow<()>> {
        let Self { run, host, signatures, .. } = *self;
        let damaged = |problem| Error::damaged("the replay", problem);
        while !frames.is_empty() {
            let frame = Frame::take(&mut frames).map_err(damaged)?;
            if frame.label.earliest > self.filter.to {
                return Ok(ControlFlow::Break(()));
            }
            self.decoder.load(&frame.chunk);
            while self.decoder.has_more() {
                let Decoded { at, record, .. } = self.decoder.decode().map_err(damaged)?;
                if at > self.filter.to {
                    return Ok(ControlFlow::Break(()));
                }
                let accesses = match record {
                    Record::Event(Event::Accessed { thread, accesses }) => {
                        let known = self.accesses.entry(thread).or_default();
                        if known.len() < MAX_CALL_BYTES {
                            known.extend_from_slice(accesses);
                        }
                        continue;
                    }
                    Record::Call(call) => {
                        let is_request = Opcode::of_number(call.number).is_some();
                        let thread = if is_request { DETACHED_THREAD } else { call.thread };
                        self.accesses.remove(&thread).unwrap_or_default()
                    }
                    _ => Vec::new(),
                };
                let entry = self.stored.read()?;
                // The replay's early end has cut short a series of clock reads, which has the time of its last.
                if let Record::ClockReads { .. } = record
                    && entry.is_some_and(|stored| {
                        stored.at > self.filter.to
                            && matches!(stored.record, Record::ClockReads { .. })
                    })
                {
                    return Ok(ControlFlow::Break(()));
                }
                let entry = entry.filter(|it| (it.at, it.record.stored()) == (at, record.stored()));
                let entry =
                    &entry.ok_or_else(|| Error::Diverged { host: run.name(host).into(), at })?;
                let accesses = &Vec::from_iter(Access::all_in(&accesses));
                let shown = Line { run, signatures, host, entry, accesses: Some(accesses) };
                if self.filter.covers(at)
                    && let Some(text) = line(&shown, &self.peers, self.filter, self.style)
                {
                    writeln!(out, "{text}")?;
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
