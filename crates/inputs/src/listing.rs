//! The record of every question about the lower layer and its answer, misses included. It is
//! sorted, so it doesn't depend on the order in which hosts asked.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelock_protocol::lower::{Kind, Question, split_image};

use crate::name::{MAX_LINKS, normalise};
use crate::{Error, Family, Hash, Name, Result, Source};

/// About a minute of hashing.
const MAX_HOLE_BYTES: u64 = 64 << 30;

/// An answer, by content and not by place in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fact {
    Missing,
    Denied,
    File {
        size: u64,
        executable: bool,
        /// In seconds since 1970, if the scenario keeps it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        modified: Option<i64>,
    },
    Directory,
    Symlink(Name),
    Entries(BTreeMap<Name, Kind>),
    Blake3(Hash),
    Owner {
        /// `USER:GROUP`.
        names: String,
        mode: u16,
    },
    /// The paths of the file's other names, in order.
    Links(Vec<Name>),
}

impl Fact {
    /// The answer to [`Question::Links`] for a file that has these other names.
    pub(crate) fn of_links(others: impl IntoIterator<Item = Name>) -> Self {
        let others = Vec::from_iter(others);
        if others.is_empty() { Self::Missing } else { Self::Links(others) }
    }

    /// Changes or drops each path, if these are links.
    pub(crate) fn map_links(self, change: impl FnMut(Name) -> Option<Name>) -> Self {
        let Self::Links(others) = self else { return self };
        Self::of_links(others.into_iter().filter_map(change))
    }

    /// What a directory's entry says of a path with this answer to [`Question::Stat`].
    pub(crate) fn kind(&self) -> Option<Kind> {
        match self {
            Self::File { .. } => Some(Kind::File),
            Self::Directory => Some(Kind::Directory),
            Self::Symlink(_) => Some(Kind::Symlink),
            _ => None,
        }
    }
}

impl fmt::Display for Fact {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Missing => write!(formatter, "missing"),
            Self::Denied => write!(formatter, "unreadable"),
            Self::File { size, executable, modified } => {
                let kind = if *executable { "program" } else { "file" };
                write!(formatter, "a {kind} of {size} bytes")?;
                modified.map_or(Ok(()), |time| write!(formatter, " modified at Unix time {time}"))
            }
            Self::Directory | Self::Entries(_) => write!(formatter, "a folder"),
            Self::Symlink(target) => write!(formatter, "a link to {target}"),
            Self::Owner { names, mode } => write!(formatter, "owned by {names} with mode {mode:o}"),
            Self::Links(others) => {
                let others = Vec::from_iter(others.iter().map(Name::to_string));
                write!(formatter, "a hard link to {}", others.join(" and "))
            }
            Self::Blake3(hash) => write!(formatter, "a file with hash {:.12}", hash.to_string()),
        }
    }
}

/// One path that has two answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub path: Name,
    pub before: Fact,
    pub now: Fact,
}

impl Change {
    /// Whether it is a folder that still has all that it had.
    pub fn is_growth(&self) -> bool {
        let (Fact::Entries(before), Fact::Entries(now)) = (&self.before, &self.now) else {
            return false;
        };
        before.iter().all(|(name, kind)| now.get(name) == Some(kind))
    }
}

impl fmt::Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { path, before, now } = self;
        match (before, now) {
            (Fact::Missing, Fact::Links(_)) => return write!(formatter, "{path} has become {now}"),
            (Fact::Links(_), Fact::Missing) => {
                return write!(formatter, "{path} is no longer {before}");
            }
            _ => {}
        }
        if let Some(family) = Family::at(path) {
            return write!(formatter, "a file such as {family} has been added or removed");
        }
        let (Fact::Entries(before), Fact::Entries(now)) = (before, now) else {
            return write!(formatter, "{path} was {before}, and is now {now}");
        };
        write!(formatter, "the folder {path}")?;
        let mut separator = "";
        for (verb, these, those) in [("gained", now, before), ("lost", before, now)] {
            for (name, _) in these.iter().filter(|&(name, kind)| those.get(name) != Some(kind)) {
                write!(formatter, "{separator} has {verb} {name}")?;
                separator = ",";
            }
        }
        Ok(())
    }
}

impl From<Change> for Error {
    fn from(change: Change) -> Self {
        Self::Changed(Box::new(change))
    }
}

/// It may gain paths, but never changes an answer that it has given. Only an exception takes one back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing(BTreeMap<Name, BTreeMap<Question, Fact>>);

impl Listing {
    /// The recorded answer, or the one that follows from the recorded entries of the parent, or of a [`Family`].
    pub fn get(&self, question: Question, path: &Name) -> Option<&Fact> {
        if let Some(fact) = self.0.get(path).and_then(|facts| facts.get(&question)) {
            return Some(fact);
        }
        let (parent, name) = (path.as_path().parent()?, path.as_path().file_name()?);
        let is_missing = match self.entries(&parent.into()) {
            _ if Family::at(path).is_some() => false,
            Some(entries) => !entries.contains_key(&name.into()),
            None => {
                self.families_in(parent).any(|(family, members)| {
                    members.is_some_and(|members| family.rules_out(name.as_bytes(), members))
                }) && !self.excepts(path)
            }
        };
        is_missing.then_some(&Fact::Missing)
    }

    fn entries(&self, folder: &Name) -> Option<&BTreeMap<Name, Kind>> {
        match self.0.get(folder)?.get(&Question::List)? {
            Fact::Entries(entries) => Some(entries),
            _ => None,
        }
    }

    fn families_in(
        &self,
        folder: &Path,
    ) -> impl Iterator<Item = (Family<'_>, Option<&BTreeMap<Name, Kind>>)> {
        self.0.range(Family::start_in(folder)..).map_while(move |(path, _)| {
            let family = Family::at(path).filter(|family| family.folder == folder)?;
            Some((family, self.entries(path)))
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Question, &Name, &Fact)> {
        self.0.iter().flat_map(|(path, facts)| {
            facts.iter().map(move |(&question, fact)| (question, path, fact))
        })
    }

    /// Each content that was read, with one of the paths that hold it.
    pub fn contents(&self) -> BTreeMap<Hash, &Name> {
        let hashes = self.iter().filter_map(|(_, path, fact)| match fact {
            Fact::Blake3(hash) => Some((*hash, path)),
            _ => None,
        });
        hashes.collect()
    }

    /// The paths for which `source` now gives another answer, each once.
    pub fn changes(&self, source: &Source) -> Result<Vec<Change>> {
        let mut changes = Vec::<Change>::new();
        for (question, path, before) in self.iter() {
            if changes.last().is_none_or(|last| last.path != *path) {
                let now = source.fact(question, path, before)?;
                if now != *before {
                    changes.push(Change { path: path.clone(), before: before.clone(), now });
                }
            }
        }
        Ok(changes)
    }

    /// The paths for which `now` gives another answer, each once.
    pub fn differences(&self, now: &Self) -> Vec<Change> {
        let mut changes = BTreeMap::new();
        for (question, path, _) in self.iter().chain(now.iter()) {
            let both = self.get(question, path).zip(now.get(question, path));
            if let Some((before, now)) = both.filter(|(before, now)| before != now) {
                let change =
                    || Change { path: path.clone(), before: before.clone(), now: now.clone() };
                changes.entry(path).or_insert_with(change);
            }
        }
        changes.into_values().collect()
    }

    /// For a stranger's listing, which may name terabytes of holes that came with it.
    pub fn require_few_holes(&self, source: &Source) -> Result<()> {
        let mut holes = 0u64;
        for (_, path, _) in self.iter().filter(|&(question, ..)| question == Question::Content) {
            let Some(Ok(file)) = source.open(path).map(|it| it.get_ref().metadata()) else {
                continue;
            };
            holes = holes.saturating_add(file.len().saturating_sub(file.blocks() * 512));
            if holes > MAX_HOLE_BYTES {
                let problem = format!("the inputs have over {} GiB of holes", MAX_HOLE_BYTES >> 30);
                return Err(Error::reading(path.as_path())(io::Error::other(problem)));
            }
        }
        Ok(())
    }

    /// Adds all of `other`, or nothing if the two disagree.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        other.iter().try_for_each(|(question, path, fact)| self.admit(question, path, fact))?;
        for (question, path, fact) in other.iter() {
            self.0.entry(path.clone()).or_default().insert(question, fact.clone());
        }
        Ok(())
    }

    /// Leaves out the files of `prepare`, which each run makes again.
    pub fn without_prepared(mut self) -> Self {
        self.0.retain(|path, _| {
            !path.as_path().starts_with(tidelock_protocol::lower::PREPARED_IMAGE)
        });
        self
    }

    /// The answers that `known` can't give.
    pub fn beyond(&self, known: &Self) -> Self {
        let mut rest = Self::default();
        for (question, path, fact) in self.iter() {
            if known.get(question, path) != Some(fact) {
                rest.0.entry(path.clone()).or_default().insert(question, fact.clone());
            }
        }
        rest
    }

    /// Adds what `source` says of one path, unless there is an answer already.
    pub fn record(&mut self, source: &Source, question: Question, path: &Name) -> Result<Fact> {
        if let Some(fact) = self.get(question, path) {
            return Ok(fact.clone());
        }
        let fact = source.look(question, path)?.fact;
        self.insert(question, path, fact.clone())?;
        Ok(fact)
    }

    /// Follows `path` through every link as a guest would, adding each step. Gives the place where
    /// the walk ended, and what is there. A path in an image stays in that image.
    pub fn follow(&mut self, source: &Source, path: &Path) -> Result<(Name, Fact)> {
        let reversed = |path: &Path| path.iter().rev().map(OsStr::to_owned).collect::<Vec<_>>();
        let (image, path) = split_image(path.as_os_str().as_bytes());
        let name_of = |place: &Path| match place.as_os_str().as_bytes() {
            b"/" if !image.is_empty() => Name::from(image),
            place => Name::from(&*[image, place].concat()),
        };
        let (mut place, mut fact) = (PathBuf::from("/"), Fact::Directory);
        let (mut pending, mut links) = (reversed(OsStr::from_bytes(path).as_ref()), 0);
        while let Some(name) = pending.pop() {
            if fact != Fact::Directory || links > MAX_LINKS {
                return Ok((name_of(&place), Fact::Missing));
            }
            place = normalise(&place.join(name));
            fact = self.record(source, Question::Stat, &name_of(&place))?;
            if let Fact::Symlink(target) = &fact {
                pending.extend(reversed(target.as_path()));
                place.pop();
                (fact, links) = (Fact::Directory, links + 1);
            }
        }
        Ok((name_of(&place), fact))
    }

    /// Adds everything at and below `path`, and the way there. Links below it are not followed.
    pub fn record_tree(&mut self, source: &Source, path: &Path) -> Result<()> {
        let (top, fact) = self.follow(source, path)?;
        let mut pending = Vec::from_iter(fact.kind().map(|_| top));
        while let Some(path) = pending.pop() {
            let question = match self.record(source, Question::Stat, &path)? {
                Fact::File { .. } => {
                    self.record(source, Question::Links, &path).and(Ok(Question::Content))?
                }
                Fact::Directory => Question::List,
                _ => continue,
            };
            if let Fact::Entries(entries) = self.record(source, question, &path)? {
                let children = entries.keys().map(|name| path.as_path().join(name.as_path()));
                pending.extend(children.map(|child| Name::from(child.as_path())));
            }
        }
        Ok(())
    }

    pub(crate) fn insert(&mut self, question: Question, path: &Name, fact: Fact) -> Result<()> {
        self.admit(question, path, &fact).map(|()| self.set(question, path, fact))
    }

    pub(crate) fn set(&mut self, question: Question, path: &Name, fact: Fact) {
        self.0.entry(path.clone()).or_default().insert(question, fact);
    }

    /// Returns the answers that are `chosen`.
    pub fn filtered(&self, is_chosen: impl Fn(&Name, &Fact) -> bool) -> Self {
        let mut chosen = Self::default();
        for (question, path, fact) in self.iter().filter(|(_, path, fact)| is_chosen(path, fact)) {
            chosen.set(question, path, fact.clone());
        }
        chosen
    }

    /// Whether `path`, which is `now` this, was listed in its directory as something else.
    pub(crate) fn disagreement_with_parent(&self, path: &Name, now: &Fact) -> Option<Change> {
        let (parent, name) = (Name::from(path.as_path().parent()?), path.as_path().file_name()?);
        let before @ Fact::Entries(listed) = self.0.get(&parent)?.get(&Question::List)? else {
            return None;
        };
        if *now == Fact::Denied || listed.get(&name.into()) == now.kind().as_ref() {
            return None;
        }
        let mut entries = listed.clone();
        entries.remove(&name.into());
        entries.extend(now.kind().map(|kind| (name.into(), kind)));
        Some(Change { path: parent, before: before.clone(), now: Fact::Entries(entries) })
    }

    /// Whether a directory that has these `entries` was found before to hold something else.
    pub(crate) fn disagreement_with_children(
        &self,
        directory: &Name,
        entries: &BTreeMap<Name, Kind>,
    ) -> Option<Change> {
        let mut before = entries.clone();
        let below = self.0.range(directory..);
        let below = below.take_while(|(path, _)| path.as_bytes().starts_with(directory.as_bytes()));
        for (path, facts) in below {
            if path.as_path().parent() == Some(directory.as_path())
                && let Some(fact) = facts.get(&Question::Stat).filter(|it| **it != Fact::Denied)
            {
                let name = Name::from(path.as_path().file_name()?);
                before.remove(&name);
                before.extend(fact.kind().map(|kind| (name, kind)));
            }
        }
        let [before, now] = [before, entries.clone()].map(Fact::Entries);
        (before != now).then(|| Change { path: directory.clone(), before, now })
    }

    fn admit(&self, question: Question, path: &Name, now: &Fact) -> Result<()> {
        match self.get(question, path) {
            Some(before) if before != now => {
                Err(Change { path: path.clone(), before: before.clone(), now: now.clone() }.into())
            }
            _ => Ok(()),
        }
    }
}
