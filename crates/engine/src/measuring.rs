//! Measures the work that a host has done unmetered (`kernel/src/run/meter.rs`), so that the run needn't begin again.
//!
//! A host is a function of the packets that reach it. So its first packets are kept, and a copy of it runs alone on
//! those, metered, while the host itself waits in its turn.

use std::io::Cursor;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;

use parking_lot::Mutex;
use tidelock_protocol::counted::{Metering, WorkQuestion};
use tidelock_protocol::debug::{self, Request};
use tidelock_protocol::mailbox::Mailbox;
use tidelock_protocol::{HostId, Instant};

use crate::run_state::RunState;
use crate::{Change, Error, Options, SingleHost, TurnEnd, WATCH_PERIOD};

/// All hosts' packets together take no more. Each host has an equal share.
const MAX_KEPT_BYTES: usize = 16 << 20;
/// Each copy repeats the host's whole past. A host that needs more is better off metered throughout.
const MAX_COPIES_A_HOST: usize = 3;

/// The packets that have reached a host, framed as in a mailbox. `None` once they are too many.
pub struct KeptPackets(Option<Vec<u8>>);

impl Default for KeptPackets {
    fn default() -> Self {
        Self(Some(Vec::new()))
    }
}

impl KeptPackets {
    #[inline]
    pub fn add(&mut self, frames: &[u8], hosts: usize) {
        self.0.take_if(|kept| (kept.len() + frames.len()) * hosts > MAX_KEPT_BYTES);
        if let Some(kept) = &mut self.0 {
            kept.extend_from_slice(frames);
        }
    }

    /// The host has left the last so many `bytes` in its inbox.
    pub fn take_back(&mut self, bytes: usize) {
        if let Some(kept) = &mut self.0 {
            kept.truncate(kept.len().saturating_sub(bytes));
        }
    }
}

pub struct Measurer {
    options: Options,
    /// The hosts of which a copy was begun, with the start of the period in question, and whether the copy is done.
    copies: Mutex<Vec<(HostId, Instant, bool)>>,
}

impl Measurer {
    pub fn new(options: Options) -> Self {
        Self { options, copies: Mutex::default() }
    }

    /// The hosts that were measured, and the start of the period each time.
    pub fn measured(&self) -> Vec<(HostId, Instant)> {
        self.copies.lock().iter().map(|&(host, since, _)| (host, since)).collect()
    }

    /// Returns what the next attempt needs, if this one has ended while a copy took memory and processes.
    pub fn change_if_cut_short(&self, state: &RunState<'_>) -> Option<Change> {
        let &(host, from, _) = self.copies.lock().iter().find(|(.., is_done)| !is_done)?;
        Some(Change::Meter { host: state.world.name(host).into(), from })
    }

    /// Answers the question in the `mailbox` of `host`.
    pub fn serve(
        &self,
        state: &RunState<'_>,
        host: HostId,
        packets: &KeptPackets,
        mailbox: &mut Mailbox,
    ) -> Result<(), Error> {
        let question: WorkQuestion =
            debug::decode(mailbox.part.contents()).ok_or_else(|| state.damaged(host))?;
        let is_restored =
            state.snapshots.is_some_and(|snapshots| snapshots.report().restored_at.is_some());
        let is_plain =
            !is_restored && !self.options.notes_coverage && state.placement.pack_of(host).is_none();
        let mut copies = self.copies.lock();
        let is_affordable = copies.iter().filter(|copy| copy.0 == host).count() < MAX_COPIES_A_HOST;
        let mut work = None;
        if let Some(packets) = packets.0.clone().filter(|_| is_plain && is_affordable) {
            let place = copies.len();
            copies.push((host, question.since, false));
            drop(copies);
            work = self.measure(state, host, packets, question);
            state.check()?;
            self.copies.lock()[place].2 = true;
        }
        answer(mailbox, work);
        Ok(())
    }

    /// The copy needs a thread of its own, which it pins and with which it dies.
    fn measure(
        &self,
        state: &RunState<'_>,
        host: HostId,
        packets: Vec<u8>,
        question: WorkQuestion,
    ) -> Option<u64> {
        let table =
            state.world.with_plans(|_, plan| plan.metering = Metering::OnlyFrom(question.since));
        let (aborter, (alive, end)) = (Mutex::new(None), mpsc::channel::<()>());
        let run_copy = || {
            let (_alive, folder) = (alive, &state.shared.spill_file.folder);
            crate::cores::pin(None, &state.cores.all());
            let mut copy =
                SingleHost::for_one_after_another(&table, state.inputs, self.options, folder)
                    .ok()?;
            *aborter.lock() = Some(copy.aborter());
            copy.begin(host, state.world.name(host), Box::new(Cursor::new(packets)));
            let turn_end = copy.run_until(question.until, &mut |_| Ok(())).ok()?;
            matches!(turn_end, TurnEnd::Paused { .. })
                .then(|| copy.ask(Request::Work(question)).ok()?)?
        };
        thread::scope(|scope| {
            let copy =
                thread::Builder::new().name("worker".into()).spawn_scoped(scope, run_copy).ok()?;
            while end.recv_timeout(WATCH_PERIOD) == Err(RecvTimeoutError::Timeout) {
                if let Some(abort) = &*aborter.lock()
                    && (state.check().is_err() || state.is_interrupted())
                {
                    abort(Error::Interrupted);
                }
            }
            copy.join().ok()?
        })
    }
}

pub fn answer(mailbox: &mut Mailbox, work: Option<u64>) {
    assert!(mailbox.part.set(&debug::encode(&work)), "an answer fits");
}
