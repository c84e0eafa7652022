//! `manifest.json`: what a run was, how it came out, and a checksum of everything in its folder.
//! Its last field is the checksum of all the bytes before that field, so it vouches for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidelock_protocol::Instant;
use tidelock_untrusted::{Directory, budget};
use walkdir::{DirEntry, WalkDir};

use crate::error::IoContext;
use crate::formats::{PLAIN_FORMAT, is_known};
use crate::layout::{self, MANIFEST};
use crate::{Digest, Error, FileHasher, Result, Settings};

/// How much of a folder is hashed byte by byte, however little room it takes.
const HASHED_FLOOR_BYTES: u64 = 16 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The number of the encoding of the whole folder. This build writes [`crate::FORMAT`].
    pub format: u64,
    /// Of the simulator.
    pub version: String,
    /// Only in format 4: a hash of the sources that laid out the records.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub protocol: String,
    pub digest: Digest,
    /// The trace was not kept, so this is not a finished run. See [`layout::DIGEST_ONLY`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub digest_only: bool,
    pub seed: u64,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// Why another machine may give another digest, if there is any such reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caveats: Vec<String>,
    /// When the run ended, in virtual time.
    pub ended_ns: Instant,
    pub payloads: bool,
    #[serde(serialize_with = "Settings::in_order")]
    pub settings: Settings,
    /// What the guests read from outside.
    pub inputs: serde_json::Value,
    pub hosts: Vec<HostDigest>,
    /// By path, everything but this file and the folders that hold something.
    pub files: BTreeMap<String, Stored>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub outcome: Outcome,
    /// That of the earliest failure.
    pub signature: Option<String>,
    /// In order of time.
    pub failures: Vec<Failure>,
    /// Assertions that some run of a sweep must meet, and whether this one did.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sometimes: BTreeMap<String, bool>,
    /// The names of the checks that were not made. A run that has any has not passed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<String>,
    /// Each entry of the scenario's `allow`, and how much it has permitted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Tested::is_empty")]
    pub tested: Tested,
    /// What each of the scenario's measures gave.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub measures: Vec<crate::Measured>,
}

/// What a run has put to the test. No outcome depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tested {
    /// The kinds of fault that struck, as a scenario names them.
    pub faults: BTreeSet<String>,
    /// The assertions and the claims of listed faults that no run needs to meet, and whether this one did.
    /// The others are in [`Verdict::sometimes`].
    pub optional_assertions: BTreeMap<String, bool>,
}

impl Tested {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Verdict {
    /// Every distinct signature, in the order of the first failure that has it.
    pub fn signatures(&self) -> Vec<String> {
        let mut seen = BTreeSet::new();
        let all = self.failures.iter().map(|failure| &failure.signature);
        all.filter(|signature| seen.insert(*signature)).cloned().collect()
    }

    /// The signatures to show beneath another, each with that one, which is itself beneath none. They go by
    /// what their first failure [follows](Failure::follows) from.
    pub fn consequences(&self) -> BTreeMap<String, String> {
        let mut causes = BTreeMap::new();
        for failure in &self.failures {
            let root = failure.follows.as_ref().filter(|cause| causes.get(cause) == Some(&None));
            causes.entry(&failure.signature).or_insert(root);
        }
        causes
            .into_iter()
            .filter_map(|(effect, cause)| Some((effect.clone(), cause?.clone())))
            .collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Passed,
    Failed,
    /// By a named error.
    Stopped,
    /// Nothing failed, but a check was skipped.
    Unchecked,
    /// Nothing failed, but a check has had no input. Another seed of a sweep may give it some.
    Undecided,
    /// By the user, before it was judged. This is not a finished run. See [`layout::INTERRUPTED`].
    Interrupted,
}

impl Outcome {
    /// Whether one such run is enough to fail a sweep.
    pub fn is_failure(self) -> bool {
        !matches!(self, Self::Passed | Self::Undecided)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Passed => "passed",
            Self::Failed => "failed",
            Self::Stopped => "stopped",
            Self::Unchecked => "unchecked",
            Self::Undecided => "undecided",
            Self::Interrupted => "interrupted",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub host: Option<String>,
    pub at_ns: Option<Instant>,
    pub text: String,
    /// The text without what differs between runs that failed in the same way.
    pub signature: String,
    /// The run can't show whether this is a failure, and so can't pass.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub undecided: bool,
    /// The signature of the earlier failure that this one is taken to follow from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<String>,
    /// The entries of its host's `allow` that would together permit it, in YAML.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allow: Vec<String>,
    /// The file and line that its report names. The signature lacks the line, which moves with every edit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_line: Option<String>,
}

/// In a signature, the fingerprint of the evidence follows this.
const FINGERPRINT: &str = " [evidence ";

impl Failure {
    pub fn new(
        host: Option<String>,
        at_ns: Option<Instant>,
        text: String,
        signature: String,
    ) -> Self {
        Self {
            host,
            at_ns,
            text,
            signature,
            undecided: false,
            follows: None,
            allow: Vec::new(),
            source_line: None,
        }
    }

    /// Ends its signature, which so far is only a *title*, with the `fingerprint` of further evidence.
    pub fn add_fingerprint(&mut self, fingerprint: &str) {
        self.signature += &format!("{FINGERPRINT}{fingerprint}]");
    }

    /// Returns `signature` without its [fingerprint](Self::add_fingerprint).
    pub fn title_of(signature: &str) -> String {
        let parts = signature.rsplit_once(FINGERPRINT).and_then(|(title, rest)| {
            let (fingerprint, rest) = rest.split_once(']')?;
            fingerprint.bytes().all(|byte| byte.is_ascii_hexdigit()).then(|| [title, rest].concat())
        });
        parts.unwrap_or_else(|| signature.into())
    }

    /// The same as a doubt. Its signature says so too, or it would be grouped with what is sure.
    pub fn undecided(mut self) -> Self {
        if !std::mem::replace(&mut self.undecided, true) {
            self.signature += " could not be decided";
        }
        self
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostDigest {
    pub name: String,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub enum Stored {
    File { bytes: u64, blake3: Digest },
    Link { link: String },
    EmptyFolder {},
}

fn seal(body: &[u8]) -> String {
    format!(",\n  \"checksum\": \"{}\"\n}}\n", Digest::of(body))
}

impl Manifest {
    pub fn only_host(&self) -> Option<&str> {
        self.settings.only_host.as_deref()
    }

    pub(crate) fn file_name(&self) -> &'static str {
        match self.verdict.outcome {
            Outcome::Interrupted => layout::INTERRUPTED,
            _ if self.digest_only => layout::DIGEST_ONLY,
            _ => MANIFEST,
        }
    }

    /// That of a finished run.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::read_even_if_digest_only(folder)?.if_finished()
    }

    /// For running it again, which needs no trace.
    pub fn read_even_if_digest_only(folder: &Path) -> Result<Self> {
        Self::read_any(folder)?.unless_interrupted()
    }

    /// For showing its trace, which needs no verdict.
    pub(crate) fn read_even_if_interrupted(folder: &Path) -> Result<Self> {
        Self::read_any(folder)?.if_traced()
    }

    fn read_any(folder: &Path) -> Result<Self> {
        if let Some(bytes) = read_beneath(folder, MANIFEST)? {
            return Self::from_bytes(&bytes);
        }
        for name in [layout::DIGEST_ONLY, layout::INTERRUPTED] {
            if let Some(bytes) = read_beneath(folder, name)?
                && let manifest = Self::parse(&bytes)?
                && manifest.file_name() == name
            {
                return Ok(manifest);
            }
        }
        Err(Error::NotARun(folder.into()))
    }

    fn if_finished(self) -> Result<Self> {
        self.unless_interrupted()?.if_traced()
    }

    fn if_traced(self) -> Result<Self> {
        if self.digest_only { Err(Error::DigestOnly) } else { Ok(self) }
    }

    fn unless_interrupted(self) -> Result<Self> {
        match self.verdict.outcome {
            Outcome::Interrupted => Err(Error::Interrupted(self.ended_ns)),
            _ => Ok(self),
        }
    }

    /// What was given to [`crate::Draft::attach`], from the run in `folder`.
    pub fn attachment(&self, folder: &Path, name: &str) -> Result<Vec<u8>> {
        self.read_file(folder, &format!("{}/{name}", layout::ATTACHMENTS))
    }

    pub fn attachment_names(&self) -> impl Iterator<Item = &str> {
        self.files
            .keys()
            .filter_map(|path| path.strip_prefix(layout::ATTACHMENTS)?.strip_prefix('/'))
    }

    /// An attachment from elsewhere, such as a bundle, which has the `bytes`.
    pub fn checked_attachment(&self, name: &str, bytes: Vec<u8>) -> Result<Vec<u8>> {
        self.checked(&format!("{}/{name}", layout::ATTACHMENTS), || Ok(Some(bytes)))
    }

    /// One of the files that it lists, checked.
    pub(crate) fn read_file(&self, folder: &Path, name: &str) -> Result<Vec<u8>> {
        self.checked(name, || read_beneath(folder, name))
    }

    fn checked(
        &self,
        name: &str,
        read: impl FnOnce() -> Result<Option<Vec<u8>>>,
    ) -> Result<Vec<u8>> {
        let Some(Stored::File { blake3, .. }) = self.files.get(name) else {
            return Err(Error::Unknown { kind: "file", name: name.into() });
        };
        match read()? {
            Some(bytes) if Digest::of(&bytes) == *blake3 => Ok(bytes),
            Some(_) => Err(Error::damaged(name, "it doesn't match its checksum")),
            None => Err(Error::damaged(name, "it is missing")),
        }
    }

    /// That of a finished run.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::parse(bytes)?.if_finished()
    }

    /// Checks the manifest's own checksum, and that no path in it leads out of a run's folder.
    fn parse(bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Format {
            format: u64,
        }
        let damaged = |problem: &dyn fmt::Display| Error::damaged(MANIFEST, problem);

        let (body, end) = bytes.split_at(bytes.len().saturating_sub(seal(&[]).len()));
        if end != seal(body).as_bytes() {
            return Err(damaged(&"it doesn't match its own checksum"));
        }
        let manifest: Self =
            serde_json::from_slice(bytes).map_err(|error| match serde_json::from_slice(bytes) {
                Ok(Format { format }) if !is_known(format) => Error::Format(format),
                _ => damaged(&error),
            })?;
        if !is_known(manifest.format) {
            return Err(Error::Format(manifest.format));
        }
        let leads_out = |(path, stored): &(&String, &Stored)| {
            !layout::stays_below(path)
                || matches!(stored, Stored::Link { link } if !layout::stays_below(link))
        };
        if let Some((path, _)) = manifest.files.iter().find(leads_out) {
            return Err(damaged(&format_args!("{path:?} leads out of the folder")));
        }
        if manifest.hosts.iter().any(|host| host.name.contains(char::is_control)) {
            return Err(damaged(&"a host's name has a control character"));
        }
        if manifest.digest != Digest::of_run(&manifest.hosts) {
            return Err(damaged(&"the run's digest isn't that of its hosts"));
        }
        Ok(manifest)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec_pretty(self).expect("a manifest is plain data");
        bytes.truncate(bytes.len() - "\n}".len());
        let end = seal(&bytes);
        bytes.extend_from_slice(end.as_bytes());
        bytes
    }
}

/// `None` if there is no such file.
fn read_beneath(folder: &Path, name: &str) -> Result<Option<Vec<u8>>> {
    match Directory::open(folder).and_then(|folder| folder.read(name)) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) => match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(None),
            ErrorKind::InvalidData => Err(Error::damaged(name, error)),
            _ => Err(error).trying_to("read", &folder.join(name)),
        },
    }
}

/// Lists a run's folder as a manifest of that `format` does. Files in `known` are not read.
pub(crate) fn survey(
    folder: &Path,
    format: u64,
    known: &BTreeMap<String, Stored>,
) -> Result<BTreeMap<String, Stored>> {
    // Each host's folder is at this depth, and they are listed side by side.
    const SPLIT_DEPTH: usize = 2;
    let upper = leaves(WalkDir::new(folder).max_depth(SPLIT_DEPTH)).trying_to("list", folder)?;
    let all = upper.into_par_iter().map(|entry| {
        let is_cut_off = entry.depth() == SPLIT_DEPTH && entry.file_type().is_dir();
        let below = if is_cut_off { leaves(WalkDir::new(entry.path()))? } else { Vec::new() };
        Ok(if below.is_empty() { vec![entry] } else { below })
    });
    let all = all.collect::<walkdir::Result<Vec<_>>>().trying_to("list", folder)?;
    let named = all.par_iter().flatten_iter().map(|entry| {
        let relative = entry.path().strip_prefix(folder).unwrap_or(entry.path());
        (relative.to_string_lossy().into_owned(), entry)
    });
    let named = Vec::from_par_iter(named.filter(|(name, _)| name != MANIFEST));
    let hashed = named.iter().filter(|(name, _)| {
        !known.contains_key(name) && !FileHasher::new(format, name).counts_zeros
    });
    if !is_in_proportion(hashed.map(|&(_, entry)| entry)) {
        return Err(match format {
            PLAIN_FORMAT => Error::Format(format),
            _ => Error::damaged(folder.display(), "its trace is nearly all holes"),
        });
    }
    named
        .into_par_iter()
        .map(|(name, entry)| {
            let examined = || examine(entry, FileHasher::new(format, &name));
            let stored = known.get(&name).cloned().map_or_else(examined, Ok);
            Ok((name, stored.trying_to("read", entry.path())?))
        })
        .collect()
}

/// All that the walk finds below its root, but for the folders in which it finds something.
fn leaves(walk: WalkDir) -> walkdir::Result<Vec<DirEntry>> {
    let mut leaves = Vec::<DirEntry>::new();
    for entry in walk.min_depth(1) {
        let entry = entry?;
        // The walk is depth first, so a folder holds something just if the next entry is deeper.
        leaves.pop_if(|last| last.depth() < entry.depth());
        leaves.push(entry);
    }
    Ok(leaves)
}

/// Whether the files take enough room on the disk to be worth hashing every byte.
fn is_in_proportion<'a>(files: impl Iterator<Item = &'a DirEntry>) -> bool {
    let (mut bytes, mut room) = (0u64, 0u64);
    for file in files.filter_map(|entry| entry.metadata().ok()) {
        bytes = bytes.saturating_add(file.len());
        room += file.blocks() * 512 / file.nlink().max(1);
    }
    bytes <= budget::limit(HASHED_FLOOR_BYTES, room)
}

fn examine(entry: &DirEntry, mut hasher: FileHasher) -> std::io::Result<Stored> {
    let kind = entry.file_type();
    if kind.is_dir() {
        return Ok(Stored::EmptyFolder {});
    }
    if kind.is_symlink() {
        return Ok(Stored::Link { link: fs::read_link(entry.path())?.to_string_lossy().into() });
    }
    if !kind.is_file() {
        return Err(std::io::Error::other("it is no file, folder or link"));
    }
    // Most processes print nothing, and asking for a size is cheaper than opening a file.
    if let bytes @ 1.. = entry.metadata()?.len() {
        hasher.read(&File::open(entry.path())?, bytes)?;
    }
    Ok(hasher.finish())
}
