//! Checks a run: first every byte against the manifest, then every stream against its digest and
//! every packet against the two link promises.
//!
//! Latency ties a record at one host to a record at another. So all hosts are read side by side,
//! in rounds of virtual time that each hold a bounded share of the trace, and between rounds only
//! the packets in flight are kept.

mod bandwidth;
mod host;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use rayon::prelude::*;
use tidelock_protocol::Instant;
use tidelock_untrusted::Escaped;

use self::host::HostCheck;
use crate::{Digest, Error, Manifest, Result, Run, Stored, layout, manifest};

/// How much of the unpacked trace a round reads.
const ROUND_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug, Default)]
pub struct Verification {
    /// `None` if the manifest can't be trusted.
    pub digest: Option<Digest>,
    pub files: usize,
    pub records: u64,
    pub packets: u64,
    /// Empty if all is well. Only the first few of each host are listed.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    /// Something is not as it was stored.
    Damage(String),
    /// A packet arrived too early.
    Latency(String),
    /// A link carried too much.
    Bandwidth(String),
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Damage(text) => f.write_str(text),
            Self::Latency(text) => write!(f, "latency: {text}"),
            Self::Bandwidth(text) => write!(f, "bandwidth: {text}"),
        }
    }
}

/// Damage is a finding. An error means that the check couldn't be made.
pub fn verify(folder: &Path) -> Result<Verification> {
    let mut found = Verification::default();
    match check(folder, &mut found) {
        Err(Error::NotARun(_)) if folder.join(layout::MARKER).exists() => {
            found.problems.push(Problem::Damage(format!("{} is missing", layout::MANIFEST)));
        }
        Err(error @ (Error::Damaged { .. } | Error::Unknown { .. })) => {
            found.problems.push(Problem::Damage(error.to_string()));
        }
        checked => checked?,
    }
    Ok(found)
}

impl Manifest {
    /// Fails if a file that it lists is missing from `folder` or has changed, or if `hosts/` has gained one.
    pub fn require_files(&self, folder: &Path) -> Result<()> {
        let mut present = manifest::survey(folder, self.format, &BTreeMap::new())?;
        present.retain(|path, _| {
            self.files.contains_key(path) || Path::new(path).starts_with(layout::HOSTS)
        });
        let problems = compare_files(present, self);
        problems.first().map_or(Ok(()), |problem| Err(Error::damaged(folder.display(), problem)))
    }
}

impl Run {
    /// Fails if the files are not those of the manifest, or if the trace is not the
    /// one that the digest stands for. Nothing may be called identical to a run before this.
    pub fn require_undamaged(&self) -> Result<()> {
        self.manifest().require_files(self.folder())?;
        let damaged = |problem: &dyn fmt::Display| Error::damaged(self.folder().display(), problem);
        self.hosts().into_par_iter().zip(&self.manifest().hosts).try_for_each(|(host, recorded)| {
            let is_same = self.records(host).into_digest()? == Some(recorded.digest);
            let name = &recorded.name;
            let forged = || damaged(&format_args!("the trace of {name} doesn't match its digest"));
            is_same.then_some(()).ok_or_else(forged)
        })
    }
}

/// What differs between the files that are `present` and their manifest.
fn compare_files(mut present: BTreeMap<String, Stored>, manifest: &Manifest) -> Vec<Problem> {
    let mut problems = Vec::new();
    for (path, stored) in &manifest.files {
        let problem = match (stored, present.remove(path)) {
            (_, None) => "is missing".into(),
            (_, Some(found)) if found == *stored => continue,
            (Stored::File { bytes, .. }, Some(Stored::File { bytes: now, .. }))
                if now != *bytes =>
            {
                format!("has {now} bytes, and had {bytes}")
            }
            _ => "doesn't match its checksum".into(),
        };
        problems.push(format!("{} {problem}", Escaped::field(path)));
    }
    problems.extend(
        present.keys().map(|path| format!("{} is no part of the run", Escaped::field(path))),
    );
    problems.into_iter().map(Problem::Damage).collect()
}

fn check(folder: &Path, found: &mut Verification) -> Result<()> {
    let manifest = Manifest::read(folder)?;
    found.digest = Some(manifest.digest);
    found.files = manifest.files.len();
    found.problems =
        compare_files(manifest::survey(folder, manifest.format, &BTreeMap::new())?, &manifest);
    if !found.problems.is_empty() {
        return Ok(());
    }
    let run = Run::open(folder)?;
    let mut hosts: Vec<_> = run.world().hosts().map(|host| HostCheck::new(&run, host)).collect();
    for end in round_ends(&run) {
        hosts.par_iter_mut().try_for_each(|host| host.read_until(end))?;
        let departures: Vec<_> = hosts.iter_mut().map(HostCheck::take_departures).collect();
        hosts.par_iter_mut().for_each(|host| host.match_arrivals(&departures));
        hosts.par_iter_mut().zip(departures).for_each(|(host, sent)| host.keep_in_flight(sent));
    }
    hosts.into_iter().for_each(|host| host.finish(found));
    Ok(())
}

/// The last is [`Instant::NEVER`].
fn round_ends(run: &Run) -> Vec<Instant> {
    let mut blocks: Vec<_> = run.blocks().map(|it| (it.earliest, it.unpacked_bytes)).collect();
    blocks.sort_unstable();
    let (mut ends, mut bytes) = (Vec::new(), 0);
    for (earliest, unpacked_bytes) in blocks {
        bytes += u64::from(unpacked_bytes);
        if bytes >= ROUND_BYTES {
            ends.push(earliest);
            bytes = 0;
        }
    }
    ends.push(Instant::NEVER);
    ends.dedup();
    ends
}
