//! Names that differ from seed to seed, as those of `mkstemp` do.
//!
//! A guest that creates a file first asks whether its folder has that name, and no listing can hold the name that
//! the next seed will draw. So when one run has missed `state.a8Xk2q` and another `state.Zr01bb`, a sweep lists
//! the *family* `state.*`. That says which such names the folder really has, usually none, and nothing of the rest.
//! A name that the folder gains later is listed as an *exception*, which no family rules out.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tidelock_protocol::lower::{Kind, Question};

use crate::{Fact, Hash, Listing, Name, Result, Source};

/// It is in no real name. A family's name in a listing begins with it, and has it in place of each word that varies.
const MARK: u8 = 0;
/// An exception is listed as a family whose pattern is this and the veiled name. No name has two words in a row, so
/// that family never has a member.
const EXCEPTION: [u8; 2] = [MARK, MARK];
const NO_MEMBERS: Fact = Fact::Entries(BTreeMap::new());
/// `mktemp` draws no fewer characters. Shorter words more likely count something.
const MIN_DRAWN_BYTES: usize = 3;

/// The names in one folder that differ only in some of their words.
pub struct Family<'a> {
    pub folder: &'a Path,
    pattern: &'a [u8],
}

impl<'a> Family<'a> {
    /// Returns the family that a listing has at `path`, if that is no real path.
    pub fn at(path: &'a Name) -> Option<Self> {
        let (folder, name) = split(path)?;
        Some(Self { folder, pattern: name.strip_prefix(&[MARK])? })
    }

    /// The families of a `folder` follow this path directly, in the order of a listing.
    pub(crate) fn start_in(folder: &Path) -> Name {
        path_of(folder, &[])
    }

    /// Whether the entry `name` of the folder is one of the family.
    pub fn includes(&self, name: &[u8]) -> bool {
        let mut parts = parts(name);
        let fits = |wanted: &[u8]| {
            parts.next().is_some_and(|part| part == wanted || wanted == [MARK] && is_word(part[0]))
        };
        self::parts(self.pattern).all(fits) && parts.next().is_none()
    }

    /// Whether the folder lacks the entry `name`, as far as the family's listed `members` show.
    pub fn rules_out(&self, name: &[u8], members: &BTreeMap<Name, Kind>) -> bool {
        self.includes(name) && !members.contains_key(&veiled(name))
    }

    fn is_exception(&self) -> bool {
        self.pattern.starts_with(&EXCEPTION)
    }

    /// Returns what a listing says of the family, given the `entries` of its folder.
    pub(crate) fn members(&self, entries: BTreeMap<Name, Kind>) -> Fact {
        let members = entries.into_keys().filter(|name| self.includes(name.as_bytes()));
        Fact::Entries(members.map(|name| (veiled(name.as_bytes()), Kind::File)).collect())
    }
}

impl fmt::Display for Family<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let pattern = self.pattern.iter().map(|&byte| if byte == MARK { b'*' } else { byte });
        let path = self.folder.join(Name::from(&*Vec::from_iter(pattern)).as_path());
        Name::from(path.as_path()).fmt(formatter)
    }
}

impl Listing {
    pub fn has_families(&self) -> bool {
        self.iter().any(|(_, path, _)| Family::at(path).is_some())
    }

    /// Returns only its exceptions. They are true of any folder, since they only take back what a family says.
    pub fn exceptions(&self) -> Self {
        let is_exception =
            |path: &Name| Family::at(path).is_some_and(|family| family.is_exception());
        self.filtered(|path, fact| is_exception(path) && *fact == NO_MEMBERS)
    }

    /// Whether it has an exception for `path`.
    pub fn excepts(&self, path: &Name) -> bool {
        split(path).is_some_and(|(folder, name)| {
            self.get(Question::List, &exception_for(folder, &veiled(name))).is_some()
        })
    }

    /// Returns these families with the members that `stored` lists, and an exception for each other member. That a member
    /// is gone matters to no run, since a family never answers for one.
    pub fn in_terms_of(&self, stored: &Self) -> Self {
        let mut agreed = Self::default();
        for (question, path, fact) in self.iter() {
            let mut listed = fact;
            if let (Some(family), Fact::Entries(now), Some(earlier @ Fact::Entries(before))) =
                (Family::at(path), fact, stored.get(question, path))
            {
                listed = earlier;
                for member in now.keys().filter(|member| !before.contains_key(member)) {
                    agreed.set(Question::List, &exception_for(family.folder, member), NO_MEMBERS);
                }
            }
            agreed.set(question, path, listed.clone());
        }
        agreed
    }

    /// Lists from `source` the families that show if these answers, of one run, are held against those of
    /// `earlier` runs. Each has a name that only this run has missed, and one that only an earlier run has.
    /// Also returns the whole listings of their folders, which are not to leave this machine.
    pub fn families_since(&self, earlier: &Self, source: &Source) -> Result<(Self, Self)> {
        let (mut families, mut folders) = (Self::default(), Self::default());
        let is_new = |path: &&Name| earlier.get(Question::Stat, path).is_none();
        let new = Vec::from_iter(self.misses().filter(is_new));
        if new.is_empty() {
            return Ok((families, folders));
        }
        let mut old = BTreeMap::<_, BTreeSet<_>>::new();
        for path in earlier.misses().filter(|path| self.get(Question::Stat, path).is_none()) {
            if let Some((folder, name)) = split(path) {
                old.entry(folder).or_default().insert(name);
            }
        }
        for path in new {
            if families.get(Question::Stat, path).is_none()
                && let Some((folder, name)) = split(path)
                && let Some(others) = old.get(folder)
                && let Some(pattern) = (others.iter().filter_map(|other| pattern_of(name, other)))
                    .min_by_key(|pattern| pattern.iter().filter(|&&byte| byte == MARK).count())
            {
                let family = path_of(folder, &pattern);
                if earlier.get(Question::List, &family).is_none()
                    && let Fact::Entries(all) =
                        folders.record(source, Question::List, &folder.into())?
                {
                    let members = Family { folder, pattern: &pattern }.members(all);
                    families.insert(Question::List, &family, members)?;
                }
            }
        }
        Ok((families, folders))
    }

    /// Lists from `source` those families of `stored` that two of these misses bear out. Anybody may have stored a
    /// family, and to compare any other would tell them about names that are like none that a guest has asked for.
    pub fn families_among(&self, stored: &Self, source: &Source) -> Result<Self> {
        let mut families = Self::default();
        for (_, path, _) in stored.iter().filter(|(question, ..)| *question == Question::List) {
            let Some(family) = Family::at(path) else { continue };
            let missed = self.misses().filter_map(split).filter(|(at, _)| *at == family.folder);
            let missed =
                Vec::from_iter(missed.map(|(_, name)| name).filter(|it| family.includes(it)));
            let bears_out = |one, other| pattern_of(one, other).as_deref() == Some(family.pattern);
            if self.get(Question::List, path).is_none()
                && missed.iter().any(|one| missed.iter().any(|other| bears_out(one, other)))
            {
                families.record(source, Question::List, path)?;
            }
        }
        Ok(families)
    }

    /// The paths at which guests have found nothing.
    pub fn misses(&self) -> impl Iterator<Item = &Name> {
        let misses = self.iter().filter(|it| matches!(it, (Question::Stat, _, Fact::Missing)));
        misses.map(|(_, path, _)| path)
    }
}

fn split(path: &Name) -> Option<(&Path, &[u8])> {
    Some((path.as_path().parent()?, path.as_path().file_name()?.as_bytes()))
}

fn path_of(folder: &Path, pattern: &[u8]) -> Name {
    folder.join(Name::from(&*[&[MARK], pattern].concat()).as_path()).as_path().into()
}

fn exception_for(folder: &Path, veiled: &Name) -> Name {
    path_of(folder, &[&EXCEPTION, veiled.as_bytes()].concat())
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// Each word of `name`, and each byte between those.
fn parts(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    name.chunk_by(|&left, &right| is_word(left) && is_word(right))
}

/// Returns the narrowest pattern for both names, if they differ only in words, of which one may have been drawn.
fn pattern_of(one: &[u8], other: &[u8]) -> Option<Vec<u8>> {
    let (mut pattern, mut seems_drawn, mut others) = (Vec::new(), false, parts(other));
    for part in parts(one) {
        let other = others.next()?;
        if part == other {
            pattern.extend(part);
        } else if is_word(part[0]) && is_word(other[0]) {
            pattern.push(MARK);
            seems_drawn |= part.len().min(other.len()) >= MIN_DRAWN_BYTES;
        } else {
            return None;
        }
    }
    (seems_drawn && others.next().is_none()).then_some(pattern)
}

/// No guest has seen a member's name, so a listing has only the start of its hash.
fn veiled(name: &[u8]) -> Name {
    Hash::of(name).to_string().as_bytes()[..8].into()
}

#[test]
fn two_drawn_names_give_a_family_with_every_later_one() {
    for (one, other, shown, third, stranger) in [
        ("state.a8Xk2q", "state.a8rr1b", "/d/state.*", "state.000000", "state"),
        ("tmp123456789", "tmp123456788", "/d/*", "tmp42", "tmp.log"),
        (".f_9k2.part", ".zz81.part", "/d/.*.part", ".x.part", ".x.y.part"),
        ("a-17-9f3c.tmp", "a-23-0b11.tmp", "/d/a-*-*.tmp", "a-1-2.tmp", "b-1-2.tmp"),
    ] {
        let path = path_of(Path::new("/d"), &pattern_of(one.as_ref(), other.as_ref()).unwrap());
        let family = Family::at(&path).unwrap();
        assert_eq!(family.to_string(), shown);
        assert!([one, other, third].iter().all(|name| family.includes(name.as_ref())));
        assert!(!family.includes(stranger.as_ref()));
    }
    for (one, other) in [("log.1", "log.2"), ("a.conf", "a-conf"), ("libc.so", "libm.so.6")] {
        assert_eq!(pattern_of(one.as_ref(), other.as_ref()), None);
    }
}
