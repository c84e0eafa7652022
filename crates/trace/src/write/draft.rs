//! A complete trace that is not yet a run: it lacks its verdict and its manifest.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use tempfile::TempDir;
use tidelock_protocol::Instant;

use super::commit::{Durability, commit};
use super::written::Written;
use super::{Detail, LeftOut};
use crate::error::IoContext;
use crate::manifest::{self, HostDigest};
use crate::{Counts, Digest, HostSummary, Manifest, Result, Stored, Verdict, layout};

pub struct Draft {
    pub(super) detail: Detail,
    pub(super) folder: TempDir,
    pub(super) destination: PathBuf,
    pub(super) seed: u64,
    pub(super) digests: Vec<HostDigest>,
    pub(super) files: BTreeMap<String, Stored>,
    pub(super) written: Mutex<Written>,
    /// By [`tidelock_protocol::HostId`].
    pub hosts: Vec<HostSummary>,
    pub left_out: Vec<LeftOut>,
}

/// What only the run's maker knows.
#[derive(Clone, Debug, Default)]
pub struct Publication {
    pub version: String,
    pub verdict: Verdict,
    pub caveats: Vec<String>,
    pub ended: Instant,
    pub payloads: bool,
    pub settings: crate::Settings,
    pub inputs: serde_json::Value,
    /// For `stats.json`, which gets the [`Counts`] too.
    pub stats: serde_json::Map<String, serde_json::Value>,
    pub durability: Durability,
}

/// Closes the attachments of the run in `folder` to all but `readers`.
pub fn confine_attachments(folder: &Path, readers: tidelock_untrusted::Readers) -> Result<()> {
    let folder = folder.join(layout::ATTACHMENTS);
    match fs::File::open(&folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        opened => opened.and_then(|folder| readers.confine(&folder)).trying_to("write", &folder),
    }
}

impl Draft {
    /// Where the run is meanwhile. Its `hosts` folder is complete.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn digest(&self) -> Digest {
        Digest::of_run(&self.digests)
    }

    pub fn streams(&self) -> Result<crate::Streams> {
        let index = self.path().join(layout::INDEX);
        let index = fs::read(&index).trying_to("read", &index)?;
        crate::Streams::open(self.path(), &index, &self.digests, &self.files, None)
    }

    fn counts(&self) -> Counts {
        let mut total = Counts::default();
        self.hosts.iter().for_each(|host| total += host.counts);
        total
    }

    /// Stores `bytes` for [`crate::Run::attachment`]. `name` may have slashes.
    pub fn attach(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path().join(layout::ATTACHMENTS).join(name);
        let parent = path.parent().filter(|_| layout::stays_below(name));
        let made = parent.map_or(Err(ErrorKind::InvalidFilename.into()), fs::create_dir_all);
        made.trying_to("write", &path)?;
        self.written().write(path, bytes)
    }

    /// The draft has no folder afterwards.
    pub fn publish(&self, publication: Publication) -> Result<Manifest> {
        let Publication { version, verdict, caveats, ended, payloads, settings, inputs, .. } =
            publication;
        self.write_stats(publication.stats)?;
        let written = self.written();
        let digest_only = self.detail != Detail::Full;
        let mut manifest = Manifest {
            format: crate::FORMAT,
            version,
            protocol: String::new(),
            digest: Digest::of_run(&self.digests),
            digest_only,
            seed: self.seed,
            verdict,
            caveats,
            ended_ns: ended,
            payloads,
            settings,
            inputs,
            files: manifest::survey(self.folder.path(), crate::FORMAT, &self.files)?,
            hosts: self.digests.clone(),
        };
        written.check(self.folder.path(), &manifest.files)?;
        for name in layout::STREAM_FILES.into_iter().filter(|_| digest_only) {
            let path = self.folder.path().join(name);
            fs::remove_file(&path).trying_to("delete", &path)?;
            manifest.files.remove(name);
        }
        commit(&self.folder, &manifest, &self.destination, publication.durability)?;
        Ok(manifest)
    }

    fn write_stats(&self, mut stats: serde_json::Map<String, serde_json::Value>) -> Result<()> {
        if let Ok(serde_json::Value::Object(counts)) = serde_json::to_value(self.counts()) {
            stats.extend(counts);
        }
        let path = self.path().join(layout::STATS);
        let text = format!("{:#}\n", serde_json::Value::Object(stats));
        self.written().write(path, text.as_bytes())
    }

    fn written(&self) -> MutexGuard<'_, Written> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
