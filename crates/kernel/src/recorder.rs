//! The host's end of the trace. Clock reads are far too many for a record each, so an unbroken
//! series of them becomes one. Equal polls keep a record each, but are encoded in bulk.

use tidelock_protocol::HostId;
use tidelock_protocol::prefetch::PrefetchBudget;
use tidelock_protocol::record::{Call, Encoder, Event, Record};

use crate::platform::Platform;
use crate::prelude::*;

pub struct Recorder {
    platform: &'static dyn Platform,
    encoder: Encoder,
    keeps_only_events: bool,
    /// How many records it has left out for that, since [`Kernel::take_record_count`] was last called.
    skipped: u32,
    /// The records that the encoder has yet to be given.
    held: Option<Series>,
    /// How many records [`Kernel::take_record_count`] has told of.
    reported: u64,
}

/// So many polls fill about one chunk.
const MAX_HELD_POLLS: u64 = 2048;

struct Series {
    count: u64,
    last_at: Instant,
    of: Repeated,
}

enum Repeated {
    ClockRead(Tid),
    /// The first of some calls that follow each other by this much, and take no time.
    Poll(Box<Call<'static>>, Span),
}

impl Recorder {
    pub fn new(platform: &'static dyn Platform) -> Self {
        let encoder = Encoder::new(platform.wants_payloads());
        let keeps_only_events = platform.wants_only_events();
        Self { platform, encoder, keeps_only_events, skipped: 0, held: None, reported: 0 }
    }

    pub fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        if !self.keeps_only_events {
            self.encoder.prefetch(prefetch_budget);
        }
    }

    pub fn prefetch_for(&self, source: HostId, packet: &[u8]) {
        if !self.keeps_only_events {
            self.encoder.prefetch_for(source, packet);
        }
    }

    pub fn keeps_only_events(&self) -> bool {
        self.keeps_only_events
    }

    #[inline(always)]
    pub fn record(&mut self, at: Instant, record: &Record<'_>) {
        if self.keeps_only_events && !matches!(record, Record::Event(_)) {
            self.skipped = self.skipped.wrapping_add(1);
            return;
        }
        if self.held.is_some() {
            self.flush_series();
        }
        self.write(at, record);
    }

    /// It breaks no series of clock reads, so all other records are as they would be without it.
    #[cold]
    #[inline(never)]
    pub fn record_accesses(&mut self, at: Instant, thread: Tid, accesses: &[u8]) {
        if !accesses.is_empty() {
            self.write(at, &Record::Event(Event::Accessed { thread: thread.0, accesses }));
        }
    }

    pub fn record_file(&mut self, at: Instant, event: Event<'_>) {
        let mut frames = Vec::new();
        self.flush_series();
        self.encoder.encode_file(at, event, &mut frames);
        if !frames.is_empty() {
            self.platform.record(&frames);
        }
    }

    #[inline]
    pub fn count_clock_reads(&mut self, thread: Tid, count: u64, last_at: Instant) {
        match &mut self.held {
            Some(series) if matches!(series.of, Repeated::ClockRead(reader) if reader == thread) => {
                series.count += count;
                series.last_at = last_at;
            }
            _ => {
                self.flush_series();
                self.held = Some(Series { count, last_at, of: Repeated::ClockRead(thread) });
            }
        }
    }

    /// Records a `call` that has just started and ended. `is_repeat` says that it differs from the last call that
    /// came here only by its time.
    #[inline]
    pub fn record_poll(
        &mut self,
        at: Instant,
        is_repeat: bool,
        call: impl FnOnce() -> Call<'static>,
    ) {
        if self.keeps_only_events {
            self.skipped = self.skipped.wrapping_add(1);
            return;
        }
        if let Some(Series { count, last_at, of: Repeated::Poll(_, step) }) = &mut self.held
            && is_repeat
            && *count < MAX_HELD_POLLS
            && (*count == 1 || *last_at + *step == at)
        {
            (*step, *last_at) = (at - *last_at, at);
            *count += 1;
        } else if is_repeat && !matches!(self.held, Some(Series { of: Repeated::ClockRead(_), .. }))
        {
            self.flush_series();
            let of = Repeated::Poll(Box::new(call()), Span::ZERO);
            self.held = Some(Series { count: 1, last_at: at, of });
        } else {
            self.record(at, &Record::Call(call()));
        }
    }

    /// Gives up the records that are still held, at the end of the run.
    pub fn finish(&mut self) {
        self.flush_series();
        self.end_chunk();
    }

    /// The digest shows this, but no record does.
    pub fn end_chunk(&mut self) {
        let mut frames = Vec::new();
        self.encoder.finish(&mut frames);
        self.platform.record(&frames);
    }

    #[inline(never)]
    fn flush_series(&mut self) {
        match self.held.take() {
            Some(Series { count, last_at, of: Repeated::ClockRead(thread) }) => {
                self.write(last_at, &Record::ClockReads { thread: thread.0, count });
            }
            Some(Series { count, of: Repeated::Poll(first, step), .. }) => {
                let platform = self.platform;
                self.encoder.encode_repeats(*first, step, count, |frames| platform.record(frames));
            }
            None => {}
        }
    }

    #[inline(always)]
    fn write(&mut self, at: Instant, record: &Record<'_>) {
        let mut frames = Vec::new();
        self.encoder.encode(at, record, &mut frames);
        if !frames.is_empty() {
            self.platform.record(&frames);
        }
    }
}

impl Kernel {
    /// How many records there have been since this was last called.
    pub fn take_record_count(&mut self) -> u32 {
        let records = self.recorder.encoder.records();
        let kept = (records - core::mem::replace(&mut self.recorder.reported, records)) as u32;
        kept.saturating_add(core::mem::take(&mut self.recorder.skipped))
    }

    #[inline(never)]
    pub(crate) fn record(&mut self, record: &Record<'_>) {
        self.recorder.record(self.now, record);
    }

    pub(crate) fn record_event(&mut self, event: Event<'_>) {
        if let Event::Output { process, stream, bytes, .. } = event
            && stream != tidelock_protocol::record::Stream::Assertions
        {
            self.platform.echo(self.now, process, stream, bytes);
        }
        self.record(&Record::Event(event));
    }
}
