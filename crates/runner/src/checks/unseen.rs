//! The files in a bind of the project that its host has never looked up. A checker must see them, but they must
//! not all become inputs, or any edit to the project would keep a run from being replayed.
//!
//! So the checker's copy is filled off the record, the shallowest folders first and within an [`Allowance`]. The rest are
//! *stand-ins*: empty folders, and files of zeros. What the checker lists or opens joins the run's inputs. An answer
//! for which it has opened a stand-in is thrown away.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tidelock_inputs::{Fact, Inputs, Listing, Name, Source};
use tidelock_protocol::lower::Question;
use tidelock_protocol::world::HOSTS_FOLDER;
use tidelock_trace::{LeftOut, PartialFolder};

use crate::Result;

/// How much is added to a checker's copy, for all its hosts together.
#[derive(Clone, Copy, PartialEq)]
pub struct Allowance {
    entries: usize,
    bytes: u64,
}

impl Allowance {
    /// For any checker, since most look at none of it.
    pub const FIRST: Self = Self { entries: 1000, bytes: 4 << 20 };
    /// For one that has wanted more.
    pub const LAST: Self = Self { entries: 10_000, bytes: 256 << 20 };
}

#[derive(Default)]
pub struct Unseen {
    /// The copy of `hosts/`, with no link in its path.
    top: PathBuf,
    inotify: Option<OwnedFd>,
    folders: Vec<Folder>,
    /// The place of each folder, by its watch.
    watches: BTreeMap<i32, usize>,
}

struct Folder {
    /// Below the copy of `hosts/`.
    path: PathBuf,
    input: Name,
    /// The place of the folder to which this one was added.
    parent: Option<usize>,
    shown: Shown,
    added: Vec<Name>,
    files: BTreeMap<Name, Shown>,
    links: Vec<Name>,
}

#[derive(Clone, PartialEq)]
enum Shown {
    /// With what the input was.
    Whole(Fact),
    /// A stand-in for what this machine doesn't have, as a worker lacks what is not in its sweep's bundle.
    Unknown,
    /// A stand-in for what is beyond the allowance, or can't be in the copy.
    Withheld,
}

/// The place of a folder, and a name there unless the folder itself is meant.
type Entry = (usize, Option<Name>);

/// What a checker has listed or opened, or may have followed.
pub struct Opened(BTreeSet<Entry>);

impl Opened {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Fills the copy of `hosts/` at `top`.
struct Filler<'a> {
    top: &'a Path,
    source: &'a Source,
    inputs: &'a Inputs,
    left: Allowance,
    max_file_bytes: u64,
}

impl Unseen {
    /// Completes the `partial` folders, whose paths are below the copy of `hosts/` at `top`.
    pub fn fill(
        top: &Path,
        partial: Vec<(PathBuf, PartialFolder)>,
        (source, inputs): (&Source, &Inputs),
        allowance: Allowance,
    ) -> io::Result<Self> {
        let mut filler =
            Filler { top, source, inputs, left: allowance, max_file_bytes: allowance.bytes / 4 };
        let is_folder =
            |path: &Path| top.join(path).symlink_metadata().is_ok_and(|found| found.is_dir());
        let partial = partial.into_iter().filter(|(path, _)| path.ancestors().all(is_folder));
        let mut pending = VecDeque::from_iter(partial.map(|(path, folder)| (path, folder, None)));
        let mut unseen = Self { top: top.canonicalize()?, ..Self::default() };
        while let Some((path, PartialFolder { input, settled }, parent)) = pending.pop_front() {
            let (input, (added, files, links)) = (Name::from(&*input), Default::default());
            let mut folder =
                Folder { path, input, parent, shown: Shown::Withheld, added, files, links };
            for name in filler.fill(&mut folder, &settled)? {
                let input = folder.input_of(&name).as_bytes().into();
                let below = PartialFolder { input, ..PartialFolder::default() };
                pending.push_back((
                    folder.path.join(name.as_path()),
                    below,
                    Some(unseen.folders.len()),
                ));
            }
            unseen.folders.push(folder);
        }
        unseen.watch(top).map_err(|cause| {
            io::Error::other(format!("can't watch a bind with inotify: {cause}"))
        })?;
        Ok(unseen)
    }

    fn watch(&mut self, top: &Path) -> rustix::io::Result<()> {
        if self.folders.is_empty() {
            return Ok(());
        }
        let inotify =
            self.inotify.insert(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
        for (place, folder) in self.folders.iter().enumerate() {
            self.watches.insert(
                inotify::add_watch(&*inotify, top.join(&folder.path), WatchFlags::OPEN)?,
                place,
            );
        }
        Ok(())
    }

    /// For a checker that has ended. If Linux has lost count, it may have opened everything.
    pub fn opened(&self) -> io::Result<Opened> {
        let (mut buffer, mut opened) = ([MaybeUninit::uninit(); 4096], BTreeSet::new());
        let Some(inotify) = &self.inotify else { return Ok(Opened(opened)) };
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        loop {
            match events.next() {
                Ok(event) if event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    for (place, folder) in self.folders.iter().enumerate() {
                        let names = folder.files.keys().cloned().map(Some).chain([None]);
                        opened.extend(names.map(|name| (place, name)));
                    }
                }
                Ok(event) if event.events().contains(ReadFlags::OPEN) => {
                    let (place, name) = (self.watches[&event.wd()], event.file_name());
                    opened.insert((place, name.map(|name| Name::from(name.to_bytes()))));
                }
                Ok(_) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => break,
                Err(cause) => return Err(cause.into()),
            }
        }
        let paths =
            BTreeSet::from_iter(opened.iter().map(|entry| self.top.join(self.path_of(entry))));
        opened.retain(|(place, name)| {
            name.as_ref().is_none_or(|name| self.folders[*place].files.contains_key(name))
        });
        // Nothing shows that a link was followed, so any counts that leads to something opened.
        for (place, folder) in self.folders.iter().enumerate() {
            for link in folder.links.iter().map(|name| (place, Some(name.clone()))) {
                if let Ok(target) = self.top.join(self.path_of(&link)).canonicalize()
                    && paths
                        .range(target.clone()..)
                        .next()
                        .is_some_and(|path| path.starts_with(&target))
                {
                    opened.insert(link);
                }
            }
        }
        Ok(Opened(opened))
    }

    fn path_of(&self, (place, name): &Entry) -> PathBuf {
        self.folders[*place]
            .path
            .iter()
            .chain(name.iter().map(|name| name.as_path().as_os_str()))
            .collect()
    }

    /// Returns the path of something that was `opened`, and that only a larger allowance could show.
    pub fn first_withheld(&self, opened: &Opened) -> Option<PathBuf> {
        let is_withheld = |(place, name): &&Entry| {
            let folder = &self.folders[*place];
            name.as_ref().map_or(Some(&folder.shown), |name| folder.files.get(name))
                == Some(&Shown::Withheld)
        };
        opened.0.iter().find(is_withheld).map(|entry| self.path_of(entry))
    }

    /// Adds the folders to the run's inputs, and no file's bytes. Any machine then withholds the same.
    pub fn record_folders(&self, inputs: &Inputs) -> Result<()> {
        self.folders.iter().try_for_each(|folder| folder.record(inputs))
    }

    /// Adds what was `opened` to the run's inputs, with the way there. That fails for what this machine doesn't
    /// have. Returns an input that is no longer what the checker was shown.
    pub fn record(&self, opened: &Opened, inputs: &Inputs) -> Result<Option<Name>> {
        for (place, name) in &opened.0 {
            let folder = &self.folders[*place];
            let mut step = folder;
            while let Some(parent) = step.parent {
                inputs.answer(Question::Stat, step.input.as_bytes())?;
                step = &self.folders[parent];
                inputs.answer(Question::List, step.input.as_bytes())?;
            }
            let Some(name) = name else {
                folder.record(inputs)?;
                continue;
            };
            let input = folder.input_of(name);
            inputs.answer(Question::List, folder.input.as_bytes())?;
            inputs.answer(Question::Stat, input.as_bytes())?;
            if let Some(shown) = folder.files.get(name)
                && *shown != Shown::Whole(inputs.record_content(&input)?)
            {
                return Ok(Some(input));
            }
        }
        Ok(None)
    }
}

impl Folder {
    fn input_of(&self, name: &Name) -> Name {
        self.input.as_path().join(name.as_path()).as_path().into()
    }

    fn record(&self, inputs: &Inputs) -> Result<()> {
        if self.shown != Shown::Withheld || !self.added.is_empty() {
            inputs.answer(Question::List, self.input.as_bytes())?;
        }
        for name in &self.added {
            inputs.answer(Question::Stat, self.input_of(name).as_bytes())?;
        }
        Ok(())
    }
}

impl Filler<'_> {
    /// Whatever is wrong shows again if the answer is needed.
    fn peek(&self, question: Question, path: &Name) -> Option<Fact> {
        Listing::default().record(self.source, question, path).ok()
    }

    /// Adds the entries that are not `settled`. Returns those that are folders, which are still empty.
    fn fill(&mut self, folder: &mut Folder, settled: &BTreeSet<Vec<u8>>) -> io::Result<Vec<Name>> {
        let mut subfolders = Vec::new();
        if self.left.entries == 0 {
            return Ok(subfolders);
        }
        let listing = self.peek(Question::List, &folder.input);
        folder.shown = listing.clone().map_or(Shown::Unknown, Shown::Whole);
        let Some(Fact::Entries(entries)) = listing else { return Ok(subfolders) };
        for name in entries.into_keys().filter(|name| !settled.contains(name.as_bytes())) {
            let Some(entries) = self.left.entries.checked_sub(1) else {
                folder.shown = Shown::Withheld;
                break;
            };
            self.left.entries = entries;
            let (path, input) = (folder.path.join(name.as_path()), folder.input_of(&name));
            match self.peek(Question::Stat, &input) {
                Some(Fact::Directory) => {
                    fs::create_dir(self.top.join(path))?;
                    subfolders.push(name.clone());
                }
                Some(Fact::File { size, executable, .. }) => {
                    let shown = self.add_file(&path, &input, size, executable)?;
                    folder.files.insert(name.clone(), shown);
                }
                Some(Fact::Symlink(target)) if self.add_link(&path, &target)? => {
                    folder.links.push(name.clone())
                }
                Some(Fact::Symlink(_)) => folder.shown = Shown::Withheld,
                Some(_) => {}
                None => folder.shown = Shown::Unknown,
            }
            folder.added.push(name);
        }
        Ok(subfolders)
    }

    fn add_file(
        &mut self,
        path: &Path,
        input: &Name,
        size: u64,
        is_executable: bool,
    ) -> io::Result<Shown> {
        let mode = if is_executable { 0o755 } else { 0o644 };
        let mut file =
            File::options().write(true).create_new(true).mode(mode).open(self.top.join(path))?;
        file.set_len(size)?;
        // One large file must not use up the allowance.
        if size > self.max_file_bytes {
            return Ok(Shown::Withheld);
        }
        let fits = size <= self.left.bytes;
        self.left.bytes = self.left.bytes.saturating_sub(size);
        if !fits {
            return Ok(Shown::Withheld);
        }
        match self.inputs.peek(input) {
            Ok((fact @ Fact::Blake3(_), bytes)) => {
                file.write_all(&bytes).map(|()| Shown::Whole(fact))
            }
            Ok(_) => Ok(Shown::Withheld),
            Err(_) => Ok(Shown::Unknown),
        }
    }

    /// Returns whether the link can be in the copy.
    fn add_link(&self, path: &Path, target: &Name) -> io::Result<bool> {
        let texts = path.to_str().zip(OsStr::from_bytes(target.as_bytes()).to_str());
        let Some(((host, path), target)) =
            texts.and_then(|(path, to)| Some((path.split_once('/')?, to)))
        else {
            return Ok(false);
        };
        LeftOut::add_link(&self.top.join(host), &format!("{HOSTS_FOLDER}/{host}"), path, target)
    }
}
