//! The packets that reach one host, kept in the user's cache. A run folder never changes once it
//! is written, and its manifest says what its packets were, so that is the key.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tempfile::NamedTempFile;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::{Envelope, HostId, Instant, mailbox};
use tidelock_trace::{Digest, Filter, Journey, Manifest, Run};
use tidelock_untrusted::Directory;

use crate::cache::{claim, stand_in};
use crate::{Error, Result, user_cache};

/// A capture that hasn't been used for this long goes when another is made.
const KEPT_FOR: Duration = Duration::from_secs(14 * 24 * 60 * 60);
const DRAFT_PREFIX: &str = ".tidelock-unfinished-";

pub struct Arrivals(PathBuf);

/// Nothing is under the capture's name until it is whole.
pub struct Capture {
    packer: zstd::Encoder<'static, NamedTempFile>,
    path: PathBuf,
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
fn file_name(run: &Manifest, host: HostId) -> String {
    format!("{}-{}.zst", Digest::of(&run.to_bytes()), host.0)
}

fn is_capture(name: &str) -> bool {
    let digest = name.strip_suffix(".zst").and_then(|name| name.split_once('-'));
    name.starts_with(DRAFT_PREFIX)
        || digest.is_some_and(|it| Digest::try_from(it.0.to_owned()).is_ok())
}

impl Arrivals {
    /// A capture that is damaged counts as none.
    pub fn find(run: &Manifest, host: HostId) -> Option<Self> {
        let mut candidates = cache_folders()
            .filter(|folder| is_owned_by_user(folder))
            .map(|folder| Self(folder.join(file_name(run, host))));
        let is_whole =
            |it: &Self| it.open().and_then(|mut all| io::copy(&mut all, &mut io::sink())).is_ok();
        let found = candidates.find(is_whole)?;
        let _may_expire_sooner = File::open(&found.0).map(|it| it.set_modified(SystemTime::now()));
        Some(found)
    }

    /// The packets in order, framed as in a mailbox.
    pub fn open(&self) -> io::Result<Box<dyn Read>> {
        Ok(Box::new(zstd::Decoder::new(File::open(&self.0)?)?))
    }
}

impl Capture {
    pub fn create(run: &Manifest, host: HostId) -> Result<Self> {
        let create = |folder: PathBuf| {
            claim(&folder)?;
            forget_old(&Directory::open(&folder)?)?;
            let mut packer =
                zstd::Encoder::new(NamedTempFile::with_prefix_in(DRAFT_PREFIX, &folder)?, 1)?;
            packer.include_checksum(true)?;
            Ok(Self { packer, path: folder.join(file_name(run, host)) })
        };
        let none = Err(io::ErrorKind::NotFound.into());
        cache_folders()
            .fold(none, |made, folder| made.or_else(|_| create(folder)))
            .map_err(Error::Cache)
    }

    pub fn add(&mut self, frames: &[u8]) -> io::Result<()> {
        self.packer.write_all(frames)
    }

    /// Takes the packets from a run that kept its payloads. They come in the order in which they
    /// were sent, so each is held until none can overtake it any more.
    pub fn add_from(&mut self, run: &Run, host: HostId) -> Result<()> {
        let mut in_flight = notices_to(run, host)?;
        let mut land = |in_flight: &mut InFlight, before| {
            while let Some(first) = in_flight.first_entry().filter(|it| it.key().0 < before) {
                let ((arrival, source, sequence), packet) = first.remove_entry();
                let envelope = Envelope { arrival, sequence, source, destination: host };
                mailbox::frame(&envelope, &packet, |parts| {
                    parts.iter().try_for_each(|part| self.add(part))
                })?;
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

    pub fn keep(self) -> Result<Arrivals> {
        let file = self.packer.finish().map_err(Error::Cache)?;
        file.persist(&self.path).map_err(|failure| Error::Cache(failure.error))?;
        Ok(Arrivals(self.path))
    }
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

fn forget_old(folder: &Directory) -> io::Result<()> {
    for entry in folder.entries()? {
        if is_capture(&entry.name) && entry.modified.elapsed().is_ok_and(|age| age > KEPT_FOR) {
            let _another_was_quicker = folder.remove_file(&entry.name);
        }
    }
    Ok(())
}
