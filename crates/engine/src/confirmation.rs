//! Nothing keeps a packed host's loads and stores out of its neighbours, so a packed run counts only
//! once each of those hosts has done the same in real processes of its own.
//!
//! A host is a function of the packets that reach it. So those are kept, and afterwards the hosts run
//! one after another, each from its start to the end. If all make the same records, and so send the
//! same packets, then by induction over time the unpacked run is the same run.

use std::io;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::Obstacle;
use tidelock_protocol::{HostId, Instant, prefetch};
use xxhash_rust::xxh3::Xxh3Default;

use crate::attempted::Abort;
use crate::placement::Placement;
use crate::stash::{PIECE_BYTES, Piece, Stash};
use crate::{Error, Options, START_A_THREAD, SingleHost, WATCH_PERIOD, cannot, memory};

/// Each thread has its own copy of the world's table, and these take no more than so much together.
const MAX_TABLES_BYTES: usize = 256 << 20;

/// What the packed hosts were given, and what they made of it.
pub struct Transcripts<'a> {
    placement: &'a Placement<'a>,
    folder: &'a Path,
    stash: Stash,
    /// By host. `None` for one that isn't packed.
    hosts: Vec<Option<Box<Mutex<Transcript>>>>,
}

#[derive(Default)]
struct Transcript {
    /// The host's packets, framed as in a mailbox.
    pieces: Vec<Piece>,
    records: Xxh3Default,
}

/// Packets that are gathered for a piece. The worker keeps them with what else it touches in each turn.
#[derive(Default)]
pub struct Unwritten(Vec<u8>);

impl Unwritten {
    pub fn prefetch_room(&self, bytes: usize) {
        prefetch::bytes(self.0.as_ptr_range().end, bytes.min(self.0.capacity() - self.0.len()));
    }
}

impl<'a> Transcripts<'a> {
    pub fn new(
        placement: &'a Placement<'a>,
        folder: &'a Path,
        options: Options,
    ) -> Result<Self, Error> {
        let hosts = placement.world.hosts().map(|it| placement.pack_of(it).map(|_| Box::default()));
        Ok(Self { placement, folder, stash: Stash::new(folder, options)?, hosts: hosts.collect() })
    }

    pub fn add_packets(
        &self,
        host: HostId,
        Unwritten(rest): &mut Unwritten,
        mut frames: &[u8],
    ) -> Result<(), Abort> {
        let Some(transcript) = &self.hosts[host.index()] else { return Ok(()) };
        while let Some(part) = frames.split_off(..PIECE_BYTES - rest.len()) {
            rest.reserve_exact(part.len());
            rest.extend_from_slice(part);
            let piece = self.stash.keep(rest);
            let full = || self.placement.failure(host, Obstacle::ReceivesTooMuch);
            transcript.lock().pieces.push(piece.ok_or_else(full)?);
        }
        rest.extend_from_slice(frames);
        Ok(())
    }

    /// The host has left the last so many `bytes` of its packets in its inbox.
    pub fn take_back(&self, host: HostId, Unwritten(rest): &mut Unwritten, bytes: usize) {
        let Some(transcript) = &self.hosts[host.index()] else { return };
        let mut left = bytes.saturating_sub(rest.len());
        rest.truncate(rest.len().saturating_sub(bytes));
        for piece in transcript.lock().pieces.iter_mut().rev() {
            if left == 0 {
                break;
            }
            left -= piece.shorten(left);
        }
    }

    /// Gives `take` the packets that the host has had so far, in pieces.
    pub fn read_packets(
        &self,
        host: HostId,
        Unwritten(rest): &Unwritten,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(transcript) = &self.hosts[host.index()] else { return Ok(()) };
        for piece in &transcript.lock().pieces {
            take(&self.stash.read(piece)?)?;
        }
        take(rest)
    }

    /// The host has had its last packet.
    pub fn end_packets(&self, host: HostId, Unwritten(rest): Unwritten) {
        if let Some(transcript) = &self.hosts[host.index()] {
            transcript.lock().pieces.push(Piece::Held(rest));
        }
    }

    pub fn add_records(&self, host: HostId, frames: &[u8]) {
        self.hosts[host.index()].iter().for_each(|it| it.lock().records.update(frames));
    }

    /// Runs each packed host again until `end`, and returns the processor time that the guests used.
    pub fn confirm(
        &self,
        table: &[u8],
        inputs: &Inputs,
        options: Options,
        end: Instant,
        watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
    ) -> Result<Duration, Abort> {
        let threads = self
            .placement
            .packed_hosts()
            .min(options.workers)
            .min(1 + MAX_TABLES_BYTES / table.len());
        let (failure, aborters) = (Mutex::new(None), Mutex::new(Vec::new()));
        let fail = |abort: Abort| _ = failure.lock().get_or_insert(abort);
        let (next, cpu) = (AtomicUsize::new(0), Mutex::new(Duration::ZERO));
        let work = || {
            let mut single_host =
                SingleHost::for_one_after_another(table, inputs, options, self.folder)?;
            aborters.lock().push(single_host.aborter());
            while let index = next.fetch_add(1, Relaxed)
                && index < self.hosts.len()
            {
                self.confirm_host(HostId(index as u32), &mut single_host, end)?;
            }
            let used = single_host.end();
            *cpu.lock() += used;
            Ok(())
        };
        let (supervisor, left) = (thread::current(), AtomicUsize::new(threads));
        let leave = |result: Result<(), Abort>| {
            result.unwrap_or_else(fail);
            left.fetch_sub(1, Relaxed);
            supervisor.unpark();
        };
        thread::scope(|scope| {
            for _ in 0..threads {
                let work = || leave(crate::catch_panic(work));
                if let Err(cause) =
                    thread::Builder::new().name("worker".into()).spawn_scoped(scope, work)
                {
                    leave(Err(cannot(START_A_THREAD)(cause).into()));
                }
            }
            let mut guard = memory::Guard::new(options, None);
            while left.load(Relaxed) > 0 {
                guard.check(|| ()).unwrap_or_else(|error| fail(error.into()));
                watch(end).is_break().then(|| fail(Error::Interrupted.into()));
                if failure.lock().is_some() {
                    aborters.lock().iter().for_each(|abort| abort(Error::Interrupted));
                }
                thread::park_timeout(WATCH_PERIOD);
            }
        });
        failure.into_inner().map_or(Ok(cpu.into_inner()), Err)
    }

    fn confirm_host(
        &self,
        host: HostId,
        single_host: &mut SingleHost<&Inputs>,
        end: Instant,
    ) -> Result<(), Abort> {
        let Some(transcript) = &self.hosts[host.index()] else { return Ok(()) };
        let Transcript { pieces, records } = std::mem::take(&mut *transcript.lock());
        let arrivals = self.stash.reader(pieces);
        single_host.begin(host, self.placement.world.name(host), Box::new(arrivals));
        let mut again = Xxh3Default::new();
        let mut listener = |frames: &[u8]| {
            again.update(frames);
            Ok(())
        };
        let ran = single_host.advance(end, false, &mut listener);
        match ran.and_then(|_| single_host.advance(end, true, &mut listener)) {
            Ok(_) if again.digest128() == records.digest128() => Ok(()),
            // A host that has taken another way may well end in a spin.
            Ok(_) | Err(Abort::Failed(Error::Guest(_))) => {
                Err(self.placement.failure(host, Obstacle::Differs))
            }
            Err(abort) => Err(abort),
        }
    }
}
