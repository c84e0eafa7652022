//! Questions about the read-only lower layer of files, and their answers.
//!
//! Guests open no real file. Their kernel asks the engine, which copies what is asked for into one
//! block of shared memory, the **inputs**, and answers with places in it. The kernel resolves
//! symbolic links and `..` itself, a component at a time, so a question's path is absolute, has
//! no `.`, `..` or empty component, and leads through real directories only.
//!
//! An answer holds nothing of the machine but names, kinds, bytes, the executable bit, and the times
//! and owners that the scenario asks for. Offsets in the inputs do vary, with the order in which hosts happen to
//! ask: the kernel must never let one show, or order anything by one.

mod catalog;
mod listing;

pub use catalog::Catalog;
pub use listing::{Entries, Kind, push_entry};

use serde::{Deserialize, Serialize};

/// The lower layer omits any folder that holds a file of this name. Without that, a run stored
/// beside its scenario would change the inputs of its own replay.
pub const MARKER: &str = ".tidelock-run";

/// Marks a folder that Tidelock has made on the way to one of its own, such as `~/.local`. Other programs
/// may come to use it too, so it is omitted only while guests would find it empty.
pub const PARENT_MARKER: &str = ".tidelock-parent";

/// How each kind of file starts that Tidelock makes from a run. The scenario's folder is shown
/// without them, because a program that lists it would otherwise change with every report.
pub mod exports {
    pub const REPORT: &str = "<!doctype html>\n<!-- A Tidelock report -->\n";
    pub const PERFETTO: &str = r#"{"otherData":{"source":"tidelock"},"#;
    /// Nanoseconds, version 2.4, and a mark in the second of two words that readers must ignore.
    pub const PCAP: &[u8] = b"\x4d\x3c\xb2\xa1\x02\0\x04\0\0\0\0\0TdLk";
    pub const JUNIT: &str =
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<!-- Tidelock's results -->\n";
    pub const LCOV: &str = "TN:tidelock\n";
    pub const SCENARIO: &str = "# Written by Tidelock. This line hides the file from guests.\n";

    pub const ALL: [&[u8]; 6] = [
        REPORT.as_bytes(),
        PERFETTO.as_bytes(),
        PCAP,
        JUNIT.as_bytes(),
        LCOV.as_bytes(),
        SCENARIO.as_bytes(),
    ];
}

/// The dynamic linker's view of `/etc/ld.so.cache`, which holds only what a host's programs need.
/// Guests can't reach these paths.
pub mod linker {
    /// `PLACES/NAME` is a link to the library of that name, if the real cache finds it outside the
    /// directories that the linker searches anyway.
    pub const PLACES: &str = "/.tidelock-linker/places";
    /// `CACHE/NAME1/NAME2/…` is an `ld.so.cache` that lists just those libraries.
    pub const CACHE: &str = "/.tidelock-linker/cache";
}

/// This and `/NAME` is the root of a container image, with paths below it as in any other root.
/// Guests reach it only as the `/` of a host that has that image.
pub const IMAGES: &str = "/.tidelock-images";

/// Where guests find the files that the scenario's `prepare` has made.
pub const PREPARED_FOLDER: &str = "/prepared";
/// An image that has only that folder. An empty name for an owner in it stands for the host's user.
pub const PREPARED_IMAGE: &str = "/.tidelock-images/prepared";

/// This and `/NAME` is a file if the machine has a system account of that name. Its first line is
/// `HOME:SHELL:GROUP,GROUP…`. Each other is `group NAME`, for a group that the account shares files
/// with, or `directory MODE GROUP PATH`, for a directory of its own that a boot makes in `/run`.
pub const ACCOUNTS: &str = "/.tidelock-accounts";

/// Splits a path into the root of its image, which is empty if it is in none, and the rest.
pub fn split_image(path: &[u8]) -> (&[u8], &[u8]) {
    let Some([b'/', rest @ ..]) = path.strip_prefix(IMAGES.as_bytes()) else { return (&[], path) };
    let name_bytes = rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len());
    path.split_at(IMAGES.len() + 1 + name_bytes)
}

/// Guests find these all but empty, whatever the machine has left in them.
pub const SCRATCH_DIRS: [&str; 4] = ["/tmp", "/var/tmp", "/run", "/dev/shm"];

/// Listing `REVEALED/tmp` gives the hidden entries of `/tmp` that guests may still look up by name,
/// and likewise for the other scratch directories. They aren't in the hosts' plans, because a plan
/// must not depend on where the scenario is.
pub const REVEALED: &str = "/.tidelock-revealed";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Question {
    /// What is there? `Missing`, `File`, `Directory` or `Symlink`.
    Stat = 0,
    /// What does this directory hold? `Listing`, `Denied`, or `Missing` if it is no directory.
    List = 1,
    /// What does this file hold? `Content`, `Denied`, or `Missing` if it is no file.
    Content = 2,
    /// Whose is it? `Owner` for a file of an image or of a system account, and else `Missing`.
    Owner = 3,
    /// What other names has this file within its mount or image? `Links`, or `Missing` if it has none.
    Links = 4,
}

impl Question {
    /// The inverse of `question as u64`.
    pub fn from_word(word: u64) -> Option<Self> {
        [Self::Stat, Self::List, Self::Content, Self::Owner, Self::Links]
            .into_iter()
            .find(|&known| known as u64 == word)
    }
}

/// Bytes in the inputs. Those of a file start on a page, and zeros fill their last page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing, or something that can't be an input: a socket, a pipe, a device.
    Missing,
    /// It is there, but whoever runs the simulator may not read it: `EACCES`.
    Denied,
    File {
        size: u64,
        executable: bool,
        /// In seconds since 1970, if the scenario keeps it.
        modified: Option<i64>,
    },
    Directory,
    Symlink {
        target: Extent,
    },
    /// Read it with [`Entries`].
    Listing {
        entries: Extent,
    },
    Content(Content),
    Owner {
        /// `USER:GROUP`. An image gives numbers. The machine gives names, since its numbers are its own.
        names: Extent,
        /// Without the file's type.
        mode: u16,
    },
    Links {
        /// They are separated by NULs.
        paths: Extent,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// For `read`, and for mappings that are not executable.
    pub original: Extent,
    /// For executable mappings, if this is an ELF file with code that needs changing.
    pub patched: Option<Patched>,
    /// Pairs of words: the ranges of the file, in whole pages and in order, that the processor itself
    /// may run. The rest runs as generated code does.
    pub native: Extent,
}

/// Two copies of the pages of an ELF file that hold code, and where in the inputs they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patched {
    /// Those pages' place in the file.
    pub code: Extent,
    /// The fast copy. It works only where its segments lie as the file asks, and `trampolines`
    /// are mapped beside them.
    pub fast: u64,
    /// The same, but under a debugger, whose fast copy leaves calls in place: this is then the one that runs have.
    pub direct: u64,
    /// What [`Content::native`] is for those two copies.
    pub fast_native: Extent,
    /// Whole pages, perhaps none, to be mapped readable and executable.
    pub trampolines: Extent,
    /// Where `trampolines` start, when added (wrapping) to the load bias. They end at the page
    /// that holds the image's lowest address.
    pub trampolines_address: u64,
    /// A slower copy that works at any address, with no trampolines.
    pub standalone: u64,
    /// The [`TrapSite`]s of both copies, in the order of their offsets.
    pub traps: Extent,
}

/// A byte that has been replaced with a trap.
#[derive(Clone, Copy, Default, zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
#[repr(C)]
pub struct TrapSite {
    pub offset: u64,
    /// The trap is at [`Self::BYTES_BEFORE`].
    pub bytes: [u8; 8],
}

impl TrapSite {
    pub const BYTES_BEFORE: usize = 3;
}

impl Answer {
    /// The length of [`Answer::to_words`].
    pub const WORDS: usize = 17;

    /// The form in which an answer crosses shared memory. Words that it doesn't need are zero.
    pub fn to_words(self) -> [u64; Self::WORDS] {
        let padded = |words: &[u64]| core::array::from_fn(|at| *words.get(at).unwrap_or(&0));
        let short = |tag, first, second| padded(&[tag, first, second]);
        match self {
            Self::Missing => short(0, 0, 0),
            Self::Denied => short(1, 0, 0),
            Self::File { size, executable, modified } => {
                let (has_time, time) = (modified.is_some().into(), modified.unwrap_or(0) as u64);
                padded(&[2, size, executable.into(), has_time, time])
            }
            Self::Directory => short(3, 0, 0),
            Self::Symlink { target } => short(4, target.offset, target.length),
            Self::Listing { entries } => short(5, entries.offset, entries.length),
            Self::Links { paths } => short(9, paths.offset, paths.length),
            Self::Owner { names, mode } => padded(&[8, names.offset, names.length, mode.into()]),
            Self::Content(Content { original, patched: None, native }) => {
                padded(&[6, original.offset, original.length, native.offset, native.length])
            }
            Self::Content(Content { original, patched: Some(patched), native }) => [
                7,
                original.offset,
                original.length,
                native.offset,
                native.length,
                patched.code.offset,
                patched.code.length,
                patched.trampolines.offset,
                patched.trampolines.length,
                patched.fast,
                patched.standalone,
                patched.trampolines_address,
                patched.traps.offset,
                patched.traps.length,
                patched.direct,
                patched.fast_native.offset,
                patched.fast_native.length,
            ],
        }
    }

    pub fn from_words(words: [u64; Self::WORDS]) -> Option<Self> {
        let extent = |at: usize| Extent { offset: words[at], length: words[at + 1] };
        let patched = Patched {
            code: extent(5),
            trampolines: extent(7),
            fast: words[9],
            direct: words[14],
            fast_native: extent(15),
            standalone: words[10],
            trampolines_address: words[11],
            traps: extent(12),
        };
        let content = |patched| Content { original: extent(1), patched, native: extent(3) };
        Some(match words[0] {
            0 => Self::Missing,
            1 => Self::Denied,
            2 => Self::File {
                size: words[1],
                executable: words[2] != 0,
                modified: (words[3] != 0).then_some(words[4] as i64),
            },
            3 => Self::Directory,
            4 => Self::Symlink { target: extent(1) },
            5 => Self::Listing { entries: extent(1) },
            6 => Self::Content(content(None)),
            7 => Self::Content(content(Some(patched))),
            8 => Self::Owner { names: extent(1), mode: words[3] as u16 },
            9 => Self::Links { paths: extent(1) },
            _ => return None,
        })
    }
}
