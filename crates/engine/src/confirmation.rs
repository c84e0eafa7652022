//! Nothing keeps a packed host's loads and stores out of its neighbours, so a packed run counts only
//! once each of those hosts has done the same in real processes of its own.
//!
//! A host is a function of the packets that reach it. So those are kept, and afterwards the hosts run
//! one after another, each from its start to the end. If all make the same records, and so send the
//! same packets, then by induction over time the unpacked run is the same run.

use std::fs::File;
use std::io::{self, IoSlice, Read};
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::Obstacle;
use tidelock_protocol::{HostId, Instant, prefetch};
use xxhash_rust::xxh3::Xxh3Default;

use crate::machine::free_bytes;
use crate::placement::Placement;
use crate::{Error, Options, START_A_THREAD, SingleHost, WATCH_PERIOD, cannot, memory};

/// A host's packets go to the file in multiples of this size, since Linux writes whole, aligned pages
/// more cheaply.
const PIECE_BYTES: usize = 16 << 10;
/// Beyond this, hosts are better off unpacked than filling the disk.
const MAX_FILE_BYTES: u64 = 16 << 30;
/// The disk is looked at each time that the file has grown by this much.
const LOOK_BYTES: u64 = 16 << 20;
/// Each thread has its own copy of the world's table, and these take no more than so much together.
const MAX_TABLES_BYTES: usize = 256 << 20;

/// What the packed hosts were given, and what they made of it.
pub struct Transcripts<'a> {
    placement: &'a Placement<'a>,
    folder: &'a Path,
    file: Arc<File>,
    file_bytes: AtomicU64,
    /// Half of what the disk had free at the start. The files of all runs together leave that for traces.
    reserve_bytes: u64,
    /// By host. `None` for one that isn't packed.
    hosts: Vec<Option<Box<Mutex<Transcript>>>>,
}

#[derive(Default)]
struct Transcript {
    /// The host's packets, framed as in a mailbox, are these parts of the file and then the rest.
    pieces: Vec<Range<u64>>,
    rest: Vec<u8>,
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

struct Pieces(Arc<File>, std::vec::IntoIter<Range<u64>>);

impl Read for Pieces {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Some(piece) = self.1.as_mut_slice().first_mut() else { return Ok(0) };
        let bytes = into.len().min((piece.end - piece.start) as usize);
        self.0.read_exact_at(&mut into[..bytes], piece.start)?;
        piece.start += bytes as u64;
        piece.is_empty().then(|| self.1.next());
        Ok(bytes)
    }
}

impl<'a> Transcripts<'a> {
    pub fn new(placement: &'a Placement<'a>, folder: &'a Path) -> Result<Self, Error> {
        let file = tempfile::tempfile_in(folder).map_err(cannot("make a file for packets"))?;
        let hosts = placement.world.hosts().map(|it| placement.pack_of(it).map(|_| Box::default()));
        let reserve_bytes = free_bytes(&file) / 2;
        Ok(Self {
            placement,
            folder,
            file: file.into(),
            file_bytes: 0.into(),
            reserve_bytes,
            hosts: hosts.collect(),
        })
    }

    pub fn add_packets(
        &self,
        host: HostId,
        Unwritten(rest): &mut Unwritten,
        frames: &[u8],
    ) -> Result<(), Error> {
        let Some(transcript) = &self.hosts[host.index()] else { return Ok(()) };
        if rest.len() + frames.len() < PIECE_BYTES {
            rest.extend_from_slice(frames);
            return Ok(());
        }
        let left_bytes = (rest.len() + frames.len()) % PIECE_BYTES;
        let (frames, left) = frames.split_at(frames.len() - left_bytes);
        let bytes = (rest.len() + frames.len()) as u64;
        let start = self.file_bytes.fetch_add(bytes, Relaxed);
        let parts = [rest, frames].map(IoSlice::new);
        let is_kept = start + bytes <= MAX_FILE_BYTES
            && (start % LOOK_BYTES + bytes < LOOK_BYTES
                || free_bytes(&self.file) >= self.reserve_bytes)
            && rustix::io::pwritev(&self.file, &parts, start) == Ok(bytes as usize);
        transcript.lock().pieces.push(start..start + bytes);
        rest.clear();
        rest.reserve_exact(PIECE_BYTES);
        rest.shrink_to(PIECE_BYTES);
        rest.extend_from_slice(left);
        if is_kept { Ok(()) } else { Err(self.placement.failure(host, Obstacle::ReceivesTooMuch)) }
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
            let mut bytes = vec![0; (piece.end - piece.start) as usize];
            self.file.read_exact_at(&mut bytes, piece.start)?;
            take(&bytes)?;
        }
        take(rest)
    }

    /// The host has had its last packet.
    pub fn end_packets(&self, host: HostId, Unwritten(rest): Unwritten) {
        if let Some(transcript) = &self.hosts[host.index()] {
            transcript.lock().rest = rest;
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
    ) -> Result<Duration, Error> {
        let threads = self
            .placement
            .packed_hosts()
            .min(options.workers)
            .min(1 + MAX_TABLES_BYTES / table.len());
        let (failure, aborters) = (Mutex::new(None), Mutex::new(Vec::new()));
        let fail = |error| _ = failure.lock().get_or_insert(error);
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
        let leave = |result: Result<(), Error>| {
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
                    leave(Err(cannot(START_A_THREAD)(cause)));
                }
            }
            let mut guard = memory::Guard::new(options, None);
            while left.load(Relaxed) > 0 {
                guard.check(|| ()).unwrap_or_else(fail);
                watch(end).is_break().then(|| fail(Error::Interrupted));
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
    ) -> Result<(), Error> {
        let Some(transcript) = &self.hosts[host.index()] else { return Ok(()) };
        let Transcript { pieces, rest, records } = std::mem::take(&mut *transcript.lock());
        let arrivals = Pieces(self.file.clone(), pieces.into_iter()).chain(io::Cursor::new(rest));
        single_host.begin(host, self.placement.world.name(host), Box::new(arrivals));
        let mut again = Xxh3Default::new();
        let mut listener = |frames: &[u8]| {
            again.update(frames);
            Ok(())
        };
        let ran = single_host.run_until(end, &mut listener);
        match ran.and_then(|_| single_host.finish(end, &mut listener)) {
            Ok(()) if again.digest128() == records.digest128() => Ok(()),
            // A host that has taken another way may well end in a spin.
            Ok(()) | Err(Error::Guest(_)) => Err(self.placement.failure(host, Obstacle::Differs)),
            Err(error) => Err(error),
        }
    }
}
