//! The assertions in a host's `/opt/antithesis/catalog`. The SDKs for Python and Java declare none themselves, so
//! one that never runs is known only from there. The assertions join the run's inputs, as extracts, and the files don't.

mod java;
mod python;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use tidelock_inputs::{Fact, Hash, Listing, Name, Result, Source};
use tidelock_protocol::HostId;
use tidelock_protocol::lower::Question;
use tidelock_protocol::world::{FileSource, PlannedFile, World};
use tidelock_scenario::antithesis::{CATALOG, View};
use tidelock_scenario::{Edition, Requirement, Scenario};

use super::assertions::{Declaration, Kind};

/// As in Linux.
const MAX_LINKS: u32 = 40;

/// The SDKs' functions: each one's name in Python, the place of its message, its kind, and whether it must be reached.
const FUNCTIONS: [(&str, usize, Kind, bool); 15] = [
    ("always", 1, Kind::Always, true),
    ("always_or_unreachable", 1, Kind::Always, false),
    ("always_some", 1, Kind::Always, true),
    ("always_greater_than", 2, Kind::Always, true),
    ("always_greater_than_or_equal_to", 2, Kind::Always, true),
    ("always_less_than", 2, Kind::Always, true),
    ("always_less_than_or_equal_to", 2, Kind::Always, true),
    ("sometimes", 1, Kind::Sometimes, true),
    ("sometimes_all", 1, Kind::Sometimes, true),
    ("sometimes_greater_than", 2, Kind::Sometimes, true),
    ("sometimes_greater_than_or_equal_to", 2, Kind::Sometimes, true),
    ("sometimes_less_than", 2, Kind::Sometimes, true),
    ("sometimes_less_than_or_equal_to", 2, Kind::Sometimes, true),
    ("reachable", 0, Kind::Reachability, true),
    ("unreachable", 0, Kind::Reachability, false),
];

/// What each file has, by its content. A large archive takes a second, and a process makes many runs.
static SCANNED: Mutex<BTreeMap<(Language, Hash), Vec<u8>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Language {
    Python,
    Java,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Scan {
    declarations: Vec<Declaration>,
    /// The file may have further assertions that must be reached.
    has_gap: bool,
}

pub type Catalogs = BTreeMap<HostId, Catalog>;

#[derive(Default)]
pub struct Catalog {
    pub declarations: Vec<Declaration>,
    /// A file in it some of whose assertions are unknown, such as a damaged archive, or one that computes a message.
    pub unread: Option<PathBuf>,
}

/// Returns the catalog of each host whose assertions are checked, and adds what that takes to `listing`.
pub fn read_all(
    scenario: &Scenario,
    world: World<'_>,
    (source, listing): (&Source, &mut Listing),
) -> Result<Catalogs> {
    let checks = scenario.checks().iter();
    let checks = checks.filter(|check| matches!(check.requirement, Requirement::Assertions));
    let mut catalogs = BTreeMap::new();
    for &host in BTreeSet::from_iter(checks.flat_map(|check| &check.hosts)) {
        let plan = world.plan(host);
        let is_near = |file: &PlannedFile| {
            Path::new(CATALOG).starts_with(&file.path) || Path::new(&file.path).starts_with(CATALOG)
        };
        // This machine's own catalog says nothing about the scenario.
        if plan.has_own_root || !plan.image.is_empty() || plan.files.iter().any(is_near) {
            let (of_host, mut all) = (View::planned(plan.clone()), Catalog::default());
            let containers =
                plan.processes.iter().filter_map(|own| own.lifecycle.container.as_ref());
            let of_containers = containers.filter_map(|own| of_host.of_container(own, plan.is_pod));
            for view in of_containers.chain([of_host.clone()]) {
                let own = Files { view, source, listing, edition: scenario.edition() }.catalog()?;
                all.declarations.extend(own.declarations);
                all.unread = all.unread.or(own.unread);
            }
            catalogs.insert(host, all);
        }
    }
    Ok(catalogs)
}

/// Lets `source` give the assertions of any file.
pub fn with_extracts(source: Source) -> Source {
    source
        .with_extract(Language::Python.extract_name(), |hash, bytes| {
            Language::Python.extract(hash, bytes)
        })
        .with_extract(Language::Java.extract_name(), |hash, bytes| {
            Language::Java.extract(hash, bytes)
        })
}

/// What one host has before it starts, by its own paths.
struct Files<'a> {
    view: View,
    source: &'a Source,
    listing: &'a mut Listing,
    edition: Edition,
}

enum Entry {
    Folder(Option<Name>),
    File(Name),
    Text(String),
    Link(PathBuf),
    Nothing,
}

impl Language {
    fn of(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()? {
            "py" => Some(Self::Python),
            "jar" | "war" | "ear" | "class" => Some(Self::Java),
            _ => None,
        }
    }

    fn extract_name(self) -> &'static str {
        match self {
            Self::Python => "(its assertions in Python)",
            Self::Java => "(its assertions in Java)",
        }
    }

    /// Returns the file's [`Scan`] as JSON.
    fn extract(self, hash: Hash, bytes: &[u8]) -> Vec<u8> {
        let scanned = || SCANNED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = scanned().get(&(self, hash)) {
            return known.clone();
        }
        let extract = serde_json::to_vec(&self.scan(bytes)).expect("it has only text and flags");
        scanned().insert((self, hash), extract.clone());
        extract
    }

    fn scan(self, bytes: &[u8]) -> Scan {
        match self {
            Self::Python => {
                Scan { declarations: python::scan(&String::from_utf8_lossy(bytes)), has_gap: false }
            }
            Self::Java => java::scan(bytes),
        }
    }
}

impl Files<'_> {
    /// The catalog's own entries may be links, and so may any archive. Otherwise it walks as `iter_sources` in the Python SDK does.
    fn catalog(&mut self) -> Result<Catalog> {
        let (mut catalog, mut pending) = (Catalog::default(), Vec::new());
        if let (top, Entry::Folder(lower)) = self.follow(CATALOG.as_ref())? {
            for path in self.children(&top, lower)? {
                let (target, entry) = self.follow(&path)?;
                pending.push((Language::of(&path).or(Language::of(&target)), target, entry));
            }
        }
        while let Some((language, path, entry)) = pending.pop() {
            let scan = match (entry, language) {
                (Entry::Folder(lower), _) => {
                    for path in self.children(&path, lower)? {
                        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
                        let is_hidden = name.starts_with(b".") || name.starts_with(b"__");
                        let entry = self.entry(&path)?;
                        if !is_hidden || !matches!(entry, Entry::Folder(_)) {
                            pending.push((Language::of(&path), path, entry));
                        }
                    }
                    continue;
                }
                (Entry::Link(_), Some(Language::Java)) => {
                    let (_, Entry::File(lower)) = self.follow(&path)? else { continue };
                    self.scan(Language::Java, &lower)?
                }
                (Entry::Text(text), Some(language)) => language.scan(text.as_bytes()),
                (Entry::File(lower), Some(language)) => self.scan(language, &lower)?,
                _ => continue,
            };
            catalog.declarations.extend(scan.declarations);
            catalog.unread = catalog.unread.or(scan.has_gap.then_some(path));
        }
        Ok(catalog)
    }

    fn scan(&mut self, language: Language, lower: &Name) -> Result<Scan> {
        let lists_file = self.edition <= Edition::UntilFormat11;
        let path = if lists_file {
            lower.clone()
        } else {
            Name::from(&*lower.as_path().join(language.extract_name()))
        };
        let unknown = Scan { has_gap: true, ..Scan::default() };
        let Fact::Blake3(hash) = self.listing.record(self.source, Question::Content, &path)? else {
            return Ok(unknown);
        };
        let bytes = self.source.read(&path, hash)?;
        let extract = if lists_file { language.extract(hash, &bytes) } else { bytes };
        Ok(serde_json::from_slice(&extract).unwrap_or(unknown))
    }

    /// Returns the path that `path` leads to through all links, and what is there.
    fn follow(&mut self, path: &Path) -> Result<(PathBuf, Entry)> {
        let (mut place, mut rest, mut links) = (PathBuf::new(), path.to_owned(), 0);
        let mut entry = Entry::Folder(None);
        while let (Some(first), Entry::Folder(_)) = (rest.components().next(), &entry) {
            match first {
                Component::ParentDir => _ = place.pop(),
                Component::CurDir => {}
                other => place.push(other),
            }
            rest = rest.components().skip(1).collect();
            entry = self.entry(&place)?;
            if let (Entry::Link(target), ..MAX_LINKS) = (&entry, links) {
                place.pop();
                (rest, links) = (target.join(rest), links + 1);
                entry = Entry::Folder(None);
            }
        }
        Ok((place, if rest.components().next().is_none() { entry } else { Entry::Nothing }))
    }

    /// No link may lie above `path`.
    fn entry(&mut self, path: &Path) -> Result<Entry> {
        let planned = self.view.files.iter().find(|file| Path::new(&file.path) == path);
        let lower = self.view.lower_path(&path.to_string_lossy()).map(PathBuf::from);
        let found = match (planned.map(|file| &file.source), lower) {
            (Some(FileSource::Text(text)), _) => return Ok(Entry::Text(text.clone())),
            (_, None) => None,
            (source, Some(lower)) => {
                let is_bound = matches!(source, Some(FileSource::Bind(_)));
                match (lower.parent(), path.file_name()) {
                    (Some(parent), Some(name)) if !is_bound => self.child(parent, name.as_ref())?,
                    _ => Some(self.listing.follow(self.source, &lower)?),
                }
            }
        };
        let has_planned =
            self.view.files.iter().any(|file| Path::new(&file.path).starts_with(path));
        Ok(match found {
            Some((lower, Fact::Directory)) => Entry::Folder(Some(lower)),
            Some((lower, Fact::File { .. })) => Entry::File(lower),
            Some((_, Fact::Symlink(target))) => Entry::Link(target.as_path().into()),
            _ if has_planned => Entry::Folder(None),
            _ => Entry::Nothing,
        })
    }

    /// Returns what the lower layer has as `name` in `parent`, and where.
    fn child(&mut self, parent: &Path, name: &Path) -> Result<Option<(Name, Fact)>> {
        let (parent, Fact::Directory) = self.listing.follow(self.source, parent)? else {
            return Ok(None);
        };
        let lower = Name::from(&*parent.as_path().join(name));
        let fact = self.listing.record(self.source, Question::Stat, &lower)?;
        Ok(Some((lower, fact)))
    }

    /// `lower` is the lower layer's folder that the host has at `path`.
    fn children(&mut self, path: &Path, lower: Option<Name>) -> Result<BTreeSet<PathBuf>> {
        let planned = self.view.files.iter().filter_map(|file| {
            Some(path.join(Path::new(&file.path).strip_prefix(path).ok()?.iter().next()?))
        });
        let mut all = BTreeSet::from_iter(planned);
        if let Some(lower) = lower
            && let Fact::Entries(entries) =
                self.listing.record(self.source, Question::List, &lower)?
        {
            all.extend(entries.keys().map(|name| path.join(name.as_path())));
        }
        Ok(all)
    }
}
