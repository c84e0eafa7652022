//! What a host left that `hosts/NAME/` can't hold. A checker must see it all the same, so it is put
//! back into the checker's copy, and what can't be is named.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;

use tidelock_protocol::record::FileKind;

use super::host_folder::HostFolder;

#[derive(Default)]
pub struct LeftOut {
    /// The path and the target of each link that doesn't simply lead downwards.
    pub(super) links: Vec<(String, String)>,
    /// The path, offset and length of each piece of a file that lies behind too many holes.
    pieces: Vec<(String, u64, usize)>,
    /// Their bytes, one after another.
    spilled: Option<File>,
    /// The first path that is lacking for good.
    pub(super) lost: Option<String>,
    /// By path. [`Self::restore`] leaves these to whoever has the inputs.
    pub unread: BTreeMap<String, UnreadFile>,
    pub(super) unchanged: Vec<Unchanged>,
}

/// The fields of an [`Event::Unchanged`](tidelock_protocol::record::Event::Unchanged).
pub(super) struct Unchanged {
    pub path: String,
    pub kind: FileKind,
    pub mode: u16,
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub input: Vec<u8>,
}

/// A file that is stored with zeros for what it still has from an input that its host has never read.
#[derive(Default)]
pub struct UnreadFile {
    /// Its path in the lower layer.
    pub input: Vec<u8>,
    /// Those bytes of the file, and where each range begins in the input.
    pub parts: Vec<(Range<u64>, u64)>,
}

/// A folder of which the host has recorded only the entries that it knows.
#[derive(Default)]
pub struct PartialFolder {
    /// The path in the lower layer that has the others.
    pub input: Vec<u8>,
    /// The names that the host has looked up, made or removed.
    pub settled: BTreeSet<Vec<u8>>,
}

impl LeftOut {
    /// Returns them by their paths.
    pub fn partial_folders(&self) -> BTreeMap<&str, PartialFolder> {
        let mut folders = BTreeMap::<_, PartialFolder>::new();
        for Unchanged { path, kind, bytes, input, .. } in &self.unchanged {
            if *kind == FileKind::Directory && !input.is_empty() {
                let folder = folders.entry(path.as_str()).or_default();
                folder.input.clone_from(input);
                folder.settled.insert(bytes.clone());
            }
        }
        folders
    }

    /// Adds a link to a `copy` of the folder that its host knew as `home`. Returns whether that could be done.
    pub fn add_link(copy: &Path, home: &str, path: &str, target: &str) -> io::Result<bool> {
        let link = Self { links: vec![(path.into(), target.into())], ..Self::default() };
        Ok(link.restore(copy, home)?.is_none())
    }

    /// `folder` is where there is room.
    pub(super) fn add_piece(
        &mut self,
        folder: &Path,
        path: &str,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let spilled = self.spilled.take().map_or_else(|| tempfile::tempfile_in(folder), Ok)?;
        self.spilled.insert(spilled).write_all(bytes)?;
        self.pieces.push((path.into(), offset, bytes.len()));
        Ok(())
    }

    /// Some path that the host's folder lacks, wholly or in part.
    pub fn example(&self) -> Option<&str> {
        let (piece, link) =
            (self.pieces.first().map(|it| &it.0), self.links.first().map(|it| &it.0));
        self.lost.as_ref().or(piece).or(link).map(String::as_str)
    }

    /// Whether a checker's copy has bytes of inputs that the run may not have read.
    pub fn needs_inputs(&self) -> bool {
        !self.unread.is_empty() || self.unchanged.iter().any(|file| !file.input.is_empty())
    }

    /// Adds the files that the host hasn't changed to a `copy` of the folder, before it is
    /// [restored](Self::restore). Returns what of those is left out in turn.
    pub fn add_unchanged(&self, copy: &Path) -> io::Result<Self> {
        HostFolder::add_to_copy(copy, &self.unchanged)
    }

    /// Completes a `copy` of the folder, which the host knew as `home`. Returns a path that it still lacks.
    pub fn restore(&self, copy: &Path, home: &str) -> io::Result<Option<&str>> {
        if let Some(mut spilled) = self.spilled.as_ref() {
            spilled.rewind()?;
            for (path, offset, length) in &self.pieces {
                let mut bytes = vec![0; *length];
                spilled.read_exact(&mut bytes)?;
                let file = File::options().write(true).open(copy.join(path))?;
                file.set_len(*offset)?;
                file.write_all_at(&bytes, *offset)?;
            }
        }
        let mut lacking = self.lost.as_deref();
        for (path, target) in &self.links {
            // Only below real directories does a count of `..` say where a link leads.
            let is_direct = Path::new(path).ancestors().all(|it| !copy.join(it).is_symlink());
            let target = relocate(path, target, home).filter(|_| is_direct);
            match target.map(|target| symlink(target, copy.join(path))) {
                Some(Ok(())) => {}
                Some(Err(error))
                    if !matches!(
                        error.kind(),
                        ErrorKind::AlreadyExists | ErrorKind::InvalidFilename
                    ) =>
                {
                    return Err(error);
                }
                _ => lacking = lacking.or(Some(path)),
            }
        }
        Ok(lacking)
    }
}

/// A target for the link at `path` that stays in the folder, where the rest of the host's files are
/// below `rootfs`. There is none if `..` follows a name, which may itself be a link.
fn relocate(path: &str, target: &str, home: &str) -> Option<String> {
    let names = |path| Vec::from_iter(str::split(path, '/').filter(|it| !matches!(*it, "" | ".")));
    let (mut down, home, depth) = (names(target), names(home), path.matches('/').count());
    let ups = down.iter().take_while(|name| **name == "..").count();
    down.drain(..ups);
    if down.contains(&"..") {
        return None;
    }
    let mut place = match target.starts_with('/') {
        true => Vec::new(),
        false if ups <= depth => return Some(target.into()),
        false if path.starts_with("rootfs/") => Vec::new(),
        false => home[..home.len().saturating_sub(ups - depth)].to_vec(),
    };
    place.extend(down);
    let place =
        place.strip_prefix(&home[..]).map_or([&["rootfs"], &place[..]].concat(), <[_]>::to_vec);
    Some([vec!["."], vec![".."; depth], place].concat().join("/"))
}

#[test]
fn no_link_leads_out_of_the_folder() {
    for (path, target, expected) in [
        ("v/current", "../gen0", Some("../gen0")),
        ("v/current", "/hosts/db/gen0", Some("./../gen0")),
        ("current", "/etc/shadow", Some("./rootfs/etc/shadow")),
        ("current", "../other/gen0", Some("./rootfs/hosts/other/gen0")),
        ("current", "../../../../x", Some("./rootfs/x")),
        ("v/current", "up/../..", None),
    ] {
        assert_eq!(relocate(path, target, "/hosts/db").as_deref(), expected);
    }
}
