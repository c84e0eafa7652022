//! Fills directories from the lower layer, and from the entries that [`layout`] puts over it.
//!
//! The lower layer belongs to the host's user, unless [`accounts`] knows better. So an ordinary user
//! can write `/var/lib/x` in the private layer, and a daemon finds that it owns its data.

use linux_raw_sys::general::*;
use tidelock_protocol::lower::{Answer, Entries, Extent, Kind, Question, REVEALED, split_image};

use super::content::Content;
use super::dentry::Dentry;
use super::directory::Dir;
use super::image::Image;
use super::inode::{Body, Inode, Timestamp};
use super::{accounts, layout};
use crate::platform::Platform;
use crate::prelude::*;

/// Where a directory's entries come from.
pub struct Origin {
    /// In the lower layer, without a final slash: the root's is empty.
    pub path: Box<[u8]>,
    pub reach: LowerVisibility,
    /// Permissions that its entries lack.
    pub withheld: u32,
}

/// How much of the lower layer's directory shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LowerVisibility {
    All,
    /// Only the entries that the scenario names. This is for directories such as `/tmp`, which are
    /// full of other programs' files, and yet may be where the user has built a program.
    Mentioned,
    Nothing,
}

impl Origin {
    pub fn is_open(&self) -> bool {
        self.reach == LowerVisibility::All
    }

    pub fn shows_image(&self) -> bool {
        self.is_open() && !split_image(&self.path).0.is_empty()
    }

    pub fn path_of(&self, name: &[u8]) -> Box<[u8]> {
        [&self.path, &b"/"[..], name].concat().into()
    }

    pub fn load(
        &self,
        kernel: &mut Kernel,
        dir: &Dentry,
        name: &[u8],
    ) -> Result<Option<Rc<Inode>>> {
        let is_in_image = |kernel: &Kernel| {
            self.shows_image()
                && kernel.platform.ask(Question::Stat, &self.path_of(name)) != Answer::Missing
        };
        if let Some((builtin_name, builtin)) =
            layout::builtins(&self.path).iter().find(|builtin| builtin.0.as_bytes() == name)
            && !(builtin.yields_to_image(builtin_name) && is_in_image(kernel))
        {
            return Ok(builtin.instantiate(kernel, self, dir, name));
        }
        if !self.is_open()
            && !self.mentioned(kernel).contains(name)
            && !self.reveals(kernel.platform, name)
        {
            return Ok(None);
        }
        let path = self.path_of(name);
        let answer = kernel.platform.ask(Question::Stat, &path);
        let (mode, body) = match answer {
            Answer::File { size, executable, .. } => {
                let mode = if executable { 0o755 } else { 0o644 };
                (S_IFREG | mode & !self.withheld, Content::body(Image::lower(path.clone(), size)))
            }
            Answer::Directory => {
                let origin = Origin {
                    path: path.clone(),
                    reach: LowerVisibility::All,
                    withheld: self.withheld,
                };
                (S_IFDIR | 0o755 & !self.withheld, Dir::body(Some(origin)))
            }
            Answer::Symlink { target } => {
                let target = read_input(kernel.platform, target);
                if layout::is_in_scratch_dir(&target) {
                    kernel.filesystem.scratch_targets.insert(target.clone());
                }
                (S_IFLNK | 0o777, Body::Link(target.into()))
            }
            Answer::Denied => return Err(Errno::EACCES.into()),
            _ => return Ok(None),
        };
        let mut attributes = accounts::attributes_of(kernel, &path, mode);
        if let Answer::File { modified: Some(seconds), .. } = answer {
            attributes.modified = Timestamp { seconds, nanos: 0 };
        }
        Ok(Some(Inode::new(dir.number_of_child(name), dir.volume, attributes, body)))
    }

    /// Each entry's name and type.
    pub fn list(&self, kernel: &Kernel) -> Result<BTreeMap<Box<[u8]>, u32>> {
        let mut all = BTreeMap::new();
        if self.is_open() {
            let path: &[u8] = if self.path.is_empty() { b"/" } else { &self.path };
            let listing = match kernel.platform.ask(Question::List, path) {
                Answer::Listing { entries } => read_input(kernel.platform, entries),
                Answer::Denied => return Err(Errno::EACCES.into()),
                _ => Vec::new(),
            };
            all.extend(Entries::new(&listing).map(|(name, kind)| (name.into(), type_bits(kind))));
        }
        for name in self.mentioned(kernel) {
            let kind = match kernel.platform.ask(Question::Stat, &self.path_of(name)) {
                Answer::File { .. } => S_IFREG,
                Answer::Directory => S_IFDIR,
                Answer::Symlink { .. } => S_IFLNK,
                _ => continue,
            };
            all.insert(name.into(), kind);
        }
        for (name, builtin) in layout::builtins(&self.path) {
            let yields = self.shows_image() && builtin.yields_to_image(name);
            match builtin.kind() {
                _ if yields && all.contains_key(name.as_bytes()) => None,
                _ if matches!(builtin, layout::Builtin::OwnDevices) => None,
                Some(kind) => all.insert(name.as_bytes().into(), kind),
                None => all.remove(name.as_bytes()),
            };
        }
        Ok(all)
    }

    /// Whether the entry holds the scenario itself, or something that it includes. Listings leave
    /// these out, so a guest can't tell where the scenario is unless it knows already.
    fn reveals(&self, platform: &dyn Platform, name: &[u8]) -> bool {
        let path = [REVEALED.as_bytes(), &self.path].concat();
        match (self.reach == LowerVisibility::Mentioned)
            .then(|| platform.ask(Question::List, &path))
        {
            Some(Answer::Listing { entries }) => {
                Entries::new(&read_input(platform, entries)).any(|entry| entry.0 == name)
            }
            _ => false,
        }
    }

    /// The entries that occur in the paths, arguments and environments of the host's processes,
    /// or in links that it has seen.
    fn mentioned<'a>(&self, kernel: &'a Kernel) -> BTreeSet<&'a [u8]> {
        if self.reach != LowerVisibility::Mentioned {
            return BTreeSet::new();
        }
        // The seeds of a fork may give a later process different commands, and share all that comes before it.
        let coming_fork = kernel.plan.fork.filter(|fork| kernel.now < fork.at);
        let known = kernel
            .plan
            .processes
            .iter()
            .filter(|process| coming_fork.is_none_or(|fork| process.start < fork.at));
        let planned = known.flat_map(|process| {
            [&process.path].into_iter().chain(&process.arguments).chain(&process.environment)
        });
        let linked = kernel.filesystem.scratch_targets.iter().map(Vec::as_slice);
        let is_separator = |byte: &u8| b" \t\n\"'=:;,()<>|&@`".contains(byte);
        (planned.map(|text| text.as_bytes()).chain(linked))
            .flat_map(|text| text.split(is_separator).chain([text]))
            .filter_map(|word| word.strip_prefix(&*self.path)?.strip_prefix(b"/"))
            .filter_map(|rest| rest.split(|&byte| byte == b'/').next())
            .filter(|name| {
                !matches!(*name, b"" | b"." | b"..") && name.len() <= super::directory::NAME_BYTES
            })
            .collect()
    }
}

fn type_bits(kind: Kind) -> u32 {
    match kind {
        Kind::File => S_IFREG,
        Kind::Directory => S_IFDIR,
        Kind::Symlink => S_IFLNK,
    }
}

pub fn read_input(platform: &dyn Platform, extent: Extent) -> Vec<u8> {
    let mut bytes = vec![0; extent.length as usize];
    platform.read_input(extent.offset, &mut bytes);
    bytes
}
