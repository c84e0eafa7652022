//! The packets that reach hosts, kept in the user's cache. A run folder never changes once it
//! is written, and its manifest says what its packets were, so that is the key.
//!
//! A capture is a file of Zstandard frames, each with some packets of one host. After them come the
//! [`Index`], as one more frame, and that frame's place. The host that was asked for has a capture of its
//! own. All the others share one, which ends early if it grows too large.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use tempfile::NamedTempFile;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::{Envelope, HostId, Instant, mailbox};
use tidelock_trace::{Digest, Filter, Journey, Manifest, Run};
use tidelock_untrusted::{Directory, drafts};

use crate::alone::lock;
use crate::cache::{claim, stand_in};
use crate::{Error, Result, user_cache, version};

/// A capture that hasn't been used for this long goes when another is made.
const KEPT_FOR: Duration = Duration::from_secs(14 * 24 * 60 * 60);
const DRAFT_PREFIX: &str = ".tidelock-unfinished-";

const MAX_SHARED_BYTES: u64 = 1 << 30;
/// What all hosts' unfinished frames may take together, and the most for one.
const BUFFER_BYTES: usize = 32 << 20;
const MAX_FRAME_BYTES: usize = 256 << 10;

/// For each host, the time before which all its packets are captured, and its frames.
type Index = BTreeMap<u32, (Instant, Frames)>;
/// The arrival of each frame's first packet, and the frame's place.
type Frames = VecDeque<(Instant, Range<u64>)>;

/// One host's frames in a capture, which reads as their bytes.
pub struct Arrivals {
    file: File,
    frames: Frames,
    /// It has all packets that arrive before this.
    pub until: Instant,
}

/// Nothing is under the capture's name until it is whole.
pub struct Capture {
    /// The file and its length. It is `None` once a write has failed.
    draft: Mutex<Option<(NamedTempFile, u64)>>,
    hosts: BTreeMap<HostId, Mutex<Incoming>>,
    max_bytes: u64,
    path: PathBuf,
}

#[derive(Default)]
struct Incoming {
    unwritten: Vec<u8>,
    frames: Frames,
    /// The arrival of the first packet for which there was no room.
    left_out_since: Option<Instant>,
}

/// The first that can be written to is used.
fn cache_folders() -> impl Iterator<Item = PathBuf> {
    user_cache().map(|cache| cache.join("arrivals")).into_iter().chain([stand_in("arrivals")])
}

/// Anybody may have made a folder of that name in `/tmp`, or a link, and put captures in it.
fn is_owned_by_user(folder: &Path) -> bool {
    let user = rustix::process::geteuid().as_raw();
    folder.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == user)
}

/// Anybody can claim a run's digest for a forged run, but not its whole manifest.
pub fn cache_key(run: &Manifest) -> Digest {
    Digest::of(&[version().as_bytes(), &run.to_bytes()].concat())
}

fn file_name(run: &Manifest, host: Option<HostId>) -> String {
    let key = cache_key(run);
    host.map_or_else(|| format!("{key}-others.zst"), |host| format!("{key}-{}.zst", host.0))
}

fn is_capture(name: &str) -> bool {
    let digest = name.strip_suffix(".zst").and_then(|name| name.split_once('-'));
    name.starts_with(DRAFT_PREFIX)
        || digest.is_some_and(|it| Digest::try_from(it.0.to_owned()).is_ok())
}

impl Arrivals {
    /// Returns a capture of all that reaches `host` before `until`. If it `checks` them, one that is damaged counts
    /// as none. Otherwise damage is an error when it is read.
    pub fn find(run: &Manifest, host: HostId, until: Instant, checks: bool) -> Option<Self> {
        let names = [Some(host), None].map(|owner| file_name(run, owner));
        let folders = cache_folders().filter(|folder| is_owned_by_user(folder));
        folders.flat_map(|folder| names.each_ref().map(|name| folder.join(name))).find_map(|path| {
            let file = File::open(path).ok()?;
            let (until, frames) =
                index_of(&file).ok()?.remove(&host.0).filter(|held| held.0 >= until)?;
            let found = Self { file, frames, until };
            if checks {
                io::copy(&mut found.open(Instant::ZERO).ok()?, &mut io::sink()).ok()?;
            }
            let _may_expire_sooner = found.file.set_modified(SystemTime::now());
            Some(found)
        })
    }

    /// The packets in order, framed as in a mailbox. Most of those that arrive before `since` are left out.
    pub fn open(&self, since: Instant) -> io::Result<Box<dyn Read>> {
        if self.frames.is_empty() {
            return Ok(Box::new(io::empty()));
        }
        let begun = self.frames.partition_point(|&(first_arrival, _)| first_arrival < since);
        let frames = self.frames.range(begun.saturating_sub(1)..).cloned().collect();
        let frames = Self { file: self.file.try_clone()?, frames, until: self.until };
        Ok(Box::new(zstd::Decoder::new(frames)?))
    }
}

impl Read for Arrivals {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Some((_, frame)) = self.frames.front_mut() else { return Ok(0) };
        let count = frame.end.saturating_sub(frame.start).min(into.len() as u64);
        self.file.read_exact_at(&mut into[..count as usize], frame.start)?;
        frame.start += count;
        self.frames.pop_front_if(|(_, frame)| frame.is_empty());
        Ok(count as usize)
    }
}

fn index_of(capture: &File) -> io::Result<Index> {
    let mut start = [0; size_of::<u64>()];
    let end = capture.metadata()?.len().saturating_sub(start.len() as u64);
    capture.read_exact_at(&mut start, end)?;
    let frames = [(Instant::ZERO, u64::from_le_bytes(start)..end)].into();
    let frames = Arrivals { file: capture.try_clone()?, frames, until: Instant::NEVER };
    Ok(serde_json::from_slice(&zstd::decode_all(frames)?)?)
}

impl Capture {
    pub fn of_one(run: &Manifest, host: HostId) -> Result<Self> {
        Self::create(&file_name(run, Some(host)), [host], u64::MAX)
    }

    pub fn of_all_but(run: &Manifest, host: HostId) -> Result<Self> {
        let others = (0..run.hosts.len() as u32).map(HostId).filter(|&other| other != host);
        Self::create(&file_name(run, None), others, MAX_SHARED_BYTES)
    }

    fn create(name: &str, hosts: impl IntoIterator<Item = HostId>, max_bytes: u64) -> Result<Self> {
        let create = |folder: PathBuf| {
            claim(&folder)?;
            forget_old(&Directory::open(&folder)?)?;
            let draft = drafts::track(|| NamedTempFile::with_prefix_in(DRAFT_PREFIX, &folder))?;
            Ok((draft, folder.join(name)))
        };
        let none = Err(io::ErrorKind::NotFound.into());
        let made = cache_folders().fold(none, |made, folder| made.or_else(|_| create(folder)));
        let (draft, path) = made.map_err(Error::Cache)?;
        let hosts = hosts.into_iter().map(|host| (host, Mutex::default())).collect();
        Ok(Self { draft: Mutex::new(Some((draft, 0))), hosts, max_bytes, path })
    }

    /// Takes the next packets that reach `host`, if this capture is for it.
    pub fn add(&self, host: HostId, packets: &[u8]) -> io::Result<()> {
        let incoming = self.hosts.get(&host).map(lock);
        let Some(mut incoming) = incoming.filter(|own| own.left_out_since.is_none()) else {
            return Ok(());
        };
        incoming.unwritten.extend_from_slice(packets);
        let is_full =
            incoming.unwritten.len() >= MAX_FRAME_BYTES.min(BUFFER_BYTES / self.hosts.len());
        if is_full { self.flush(&mut incoming) } else { Ok(()) }
    }

    fn flush(&self, incoming: &mut Incoming) -> io::Result<()> {
        let Some((first, ..)) = mailbox::split_packet(&incoming.unwritten) else { return Ok(()) };
        incoming.left_out_since = Some(first.arrival);
        if let Some(frame) = self.append(&incoming.unwritten, self.max_bytes)? {
            incoming.frames.push_back((first.arrival, frame));
            incoming.left_out_since = None;
        }
        incoming.unwritten.clear();
        Ok(())
    }

    /// Returns the place of a new frame with `bytes`, unless the file has `max_bytes` already.
    fn append(&self, bytes: &[u8], max_bytes: u64) -> io::Result<Option<Range<u64>>> {
        let mut packer = zstd::bulk::Compressor::new(1)?;
        packer.include_checksum(true)?;
        let (frame, mut draft) = (packer.compress(bytes)?, lock(&self.draft));
        let (mut file, start) = draft.take().ok_or_else(earlier_failure)?;
        let place = (start < max_bytes).then_some(start..start + frame.len() as u64);
        place.iter().try_for_each(|_| file.write_all(&frame))?;
        *draft = Some((file, place.as_ref().map_or(start, |place| place.end)));
        Ok(place)
    }

    /// Takes the packets from a run that kept its payloads. They come in the order in which they
    /// were sent, so each is held until none can overtake it any more.
    pub fn add_from(&self, run: &Run, host: HostId) -> Result<()> {
        let mut in_flight = notices_to(run, host)?;
        let land = |in_flight: &mut InFlight, before| {
            while let Some(first) = in_flight.first_entry().filter(|it| it.key().0 < before) {
                let ((arrival, source, sequence), packet) = first.remove_entry();
                let envelope = Envelope { arrival, sequence, source, destination: host };
                mailbox::frame(&envelope, &packet, |parts| self.add(host, &parts.concat()))?;
            }
            Ok(())
        };
        let taken = run.journeys(&Filter { hosts: vec![host], ..Filter::default() }, |journey| {
            let Journey { source, destination, sequence, sent, arrival, captured, .. } = journey;
            if let Some(arrival) = arrival.filter(|_| destination == host) {
                in_flight.insert((arrival, source, sequence), captured);
            }
            land(&mut in_flight, sent).map_err(tidelock_trace::Error::Output)
        });
        match taken {
            Err(tidelock_trace::Error::Output(cause)) => Err(Error::Cache(cause)),
            Err(error) => Err(error.into()),
            Ok(()) => land(&mut in_flight, Instant::NEVER).map_err(Error::Cache),
        }
    }

    /// Keeps the packets of the hosts that `is_right` accepts, all of which were added up to `until`.
    /// Returns those of the capture's first host.
    pub fn keep(self, until: Instant, is_right: impl Fn(HostId) -> bool) -> io::Result<Arrivals> {
        let mut index = Index::new();
        for (host, incoming) in self.hosts.iter().filter(|&(&host, _)| is_right(host)) {
            let incoming = &mut *lock(incoming);
            self.flush(incoming)?;
            let until = incoming.left_out_since.map_or(until, |since| since.min(until));
            index.insert(host.0, (until, std::mem::take(&mut incoming.frames)));
        }
        let place = self.append(&serde_json::to_vec(&index)?, u64::MAX)?.unwrap_or_default();
        let (mut draft, _) = lock(&self.draft).take().ok_or_else(earlier_failure)?;
        draft.write_all(&place.start.to_le_bytes())?;
        let (until, frames) = index.into_values().next().unwrap_or_default();
        Ok(Arrivals { file: draft.persist(&self.path)?, frames, until })
    }
}

fn earlier_failure() -> io::Error {
    io::Error::other("an earlier write has failed")
}

/// By [`Envelope::order`].
type InFlight = BTreeMap<(Instant, HostId, u64), Vec<u8>>;

fn notices_to(run: &Run, host: HostId) -> Result<InFlight> {
    let (mut notices, mut records) = (InFlight::new(), run.records(host));
    while let Some(entry) = records.read()? {
        if let Record::Event(Event::NoticeReceived { source, sequence, sent, notice }) =
            entry.record
            && source != host
        {
            notices.insert((entry.at, source, sequence), notice.encode(sent));
        }
    }
    Ok(notices)
}

/// Of the captures that hosts share, only the few that were used last are kept, since each may be large.
fn forget_old(folder: &Directory) -> io::Result<()> {
    let (mut entries, mut shared_bytes) = (folder.entries()?, 0);
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.modified));
    for entry in entries.iter().filter(|entry| is_capture(&entry.name)) {
        let is_shared = entry.name.ends_with("-others.zst");
        shared_bytes += if is_shared { entry.bytes } else { 0 };
        let is_old = entry.modified.elapsed().is_ok_and(|age| age > KEPT_FOR);
        if is_old || is_shared && shared_bytes > 2 * MAX_SHARED_BYTES {
            let _another_was_quicker = folder.remove_file(&entry.name);
        }
    }
    Ok(())
}

#[test]
fn a_capture_that_has_no_more_room_says_until_when_it_is_whole() {
    let (folder, host) = (tempfile::tempdir().unwrap(), HostId(0));
    let capture = Capture {
        draft: Mutex::new(Some((NamedTempFile::new_in(&folder).unwrap(), 0))),
        hosts: [(host, Mutex::default())].into(),
        max_bytes: 1,
        path: folder.path().join("capture"),
    };
    for sequence in 0..1000 {
        let arrival = Instant::from_nanos(sequence);
        let envelope = Envelope { arrival, sequence, source: host, destination: host };
        mailbox::frame(&envelope, &[7; 1000], |parts| capture.add(host, &parts.concat())).unwrap();
    }
    let (arrivals, mut packets) = (capture.keep(Instant::NEVER, |_| true).unwrap(), Vec::new());
    arrivals.open(Instant::ZERO).unwrap().read_to_end(&mut packets).unwrap();
    let count = mailbox::packets(&packets).count() as u64;
    assert!((1..1000).contains(&count));
    assert_eq!(index_of(&arrivals.file).unwrap()[&0].0, Instant::from_nanos(count));
}
