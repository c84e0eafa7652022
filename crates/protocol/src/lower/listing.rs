//! A directory's entries as bytes: for each, a letter for its kind, its name, and a zero. They are
//! sorted by name, and `.` and `..` are not among them.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[repr(u8)]
pub enum Kind {
    File = b'f',
    Directory = b'd',
    Symlink = b'l',
}

pub fn push_entry(listing: &mut Vec<u8>, name: &[u8], kind: Kind) {
    listing.push(kind as u8);
    listing.extend_from_slice(name);
    listing.push(0);
}

/// The names and kinds in a listing. It ends at the first entry that is malformed.
#[derive(Clone, Debug)]
pub struct Entries<'a>(&'a [u8]);

impl<'a> Entries<'a> {
    pub fn new(listing: &'a [u8]) -> Self {
        Self(listing)
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (&'a [u8], Kind);

    fn next(&mut self) -> Option<Self::Item> {
        let (&letter, rest) = self.0.split_first()?;
        let kinds = [Kind::File, Kind::Directory, Kind::Symlink];
        let kind = kinds.into_iter().find(|&kind| kind as u8 == letter)?;
        let end = rest.iter().position(|&byte| byte == 0)?;
        self.0 = &rest[end + 1..];
        Some((&rest[..end], kind))
    }
}
