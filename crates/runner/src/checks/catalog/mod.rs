//! The assertions in a host's `/opt/antithesis/catalog`. The SDKs for Python and Java declare none themselves, so
//! one that never runs is known only from there. What is read joins the run's inputs.

mod python;

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::path::{Component, Path, PathBuf};

use tidelock_inputs::{Fact, Hash, Listing, Name, Result, Source};
use tidelock_protocol::HostId;
use tidelock_protocol::lower::Question;
use tidelock_protocol::world::{FileSource, PlannedFile, World};
use tidelock_scenario::antithesis::{CATALOG, View};
use tidelock_scenario::{Requirement, Scenario};

use super::assertions::Declaration;

/// As in Linux.
const MAX_LINKS: u32 = 40;

pub type Catalogs = BTreeMap<HostId, Catalog>;

#[derive(Default)]
pub struct Catalog {
    pub declarations: Vec<Declaration>,
    /// A file in it whose assertions are unknown, such as a Java archive.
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
    let (mut catalogs, mut scanned) = (BTreeMap::new(), BTreeMap::new());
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
                let own = Files { view, source, listing }.catalog(&mut scanned)?;
                all.declarations.extend(own.declarations);
                all.unread = all.unread.or(own.unread);
            }
            catalogs.insert(host, all);
        }
    }
    Ok(catalogs)
}

/// What one host has before it starts, by its own paths.
struct Files<'a> {
    view: View,
    source: &'a Source,
    listing: &'a mut Listing,
}

enum Entry {
    Folder(Option<Name>),
    File(Name),
    Text(String),
    Link(PathBuf),
    Nothing,
}

impl Files<'_> {
    /// The catalog's own entries may be links. Below those it walks as `iter_sources` in the Python SDK does.
    fn catalog(&mut self, scanned: &mut BTreeMap<Hash, Vec<Declaration>>) -> Result<Catalog> {
        let (mut catalog, mut pending) = (Catalog::default(), Vec::new());
        if let (top, Entry::Folder(lower)) = self.follow(CATALOG.as_ref())? {
            for path in self.children(&top, lower)? {
                pending.push(self.follow(&path)?);
            }
        }
        while let Some((path, entry)) = pending.pop() {
            let extension = path.extension().and_then(|name| name.to_str()).unwrap_or_default();
            match (entry, extension) {
                (Entry::Folder(lower), _) => {
                    for path in self.children(&path, lower)? {
                        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
                        let is_hidden = name.starts_with(b".") || name.starts_with(b"__");
                        let entry = self.entry(&path)?;
                        if !is_hidden || !matches!(entry, Entry::Folder(_)) {
                            pending.push((path, entry));
                        }
                    }
                }
                (Entry::Text(text), "py") => catalog.declarations.extend(python::scan(&text)),
                (Entry::File(lower), "py") => {
                    let content = self.listing.record(self.source, Question::Content, &lower)?;
                    let Fact::Blake3(hash) = content else {
                        catalog.unread = Some(path);
                        continue;
                    };
                    if let btree_map::Entry::Vacant(vacant) = scanned.entry(hash) {
                        let bytes = self.source.read(&lower, hash)?;
                        vacant.insert(python::scan(&String::from_utf8_lossy(&bytes)));
                    }
                    catalog.declarations.extend_from_slice(&scanned[&hash]);
                }
                (Entry::File(_), "jar" | "war" | "class") => catalog.unread = Some(path),
                _ => {}
            }
        }
        Ok(catalog)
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
