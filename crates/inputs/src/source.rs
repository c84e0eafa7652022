//! Where the lower layer comes from: one base, and real files and folders mounted over it.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Take;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use glob::Pattern;
use tidelock_protocol::lower::{Kind, Question, REVEALED, SCRATCH_DIRS, split_image};
use tidelock_untrusted::Readers;

use crate::accounts::WithAccounts;
use crate::folder::{Folder, Links, join};
use crate::image::{Image, ImageBudget, ImageCache, is_oci_layout};
use crate::linker::{self, WithLinker};
use crate::python::{Installation, Module};
use crate::recorded::Recorded;
use crate::unlisted::Unlisted;
use crate::{Change, Contents, Error, Fact, Family, Hash, Listing, Name, Result, Unchecked};

/// An answer, with the bytes of the file if it is [`Fact::Blake3`].
pub(crate) struct Found {
    pub fact: Fact,
    pub bytes: Vec<u8>,
}

impl Found {
    pub fn content(bytes: Vec<u8>) -> Self {
        Self { fact: Fact::Blake3(Hash::of(&bytes)), bytes }
    }
}

impl From<Fact> for Found {
    fn from(fact: Fact) -> Self {
        Self { fact, bytes: Vec::new() }
    }
}

/// A tree of files. Paths are absolute and normal, and start at the tree's own root.
pub(crate) trait Tree: Send + Sync {
    fn look(&self, question: Question, path: &Path) -> Result<Found>;

    /// The real file at `path`, if there is one, for those who needn't hold all of it in memory.
    fn open(&self, _path: &Path) -> Option<Take<File>> {
        None
    }

    /// The hash of the file at `path`, if a listing has fixed it.
    fn recorded_hash(&self, _path: &Name) -> Option<Hash> {
        None
    }
}

#[derive(Clone)]
pub struct Source {
    base: Arc<dyn Tree>,
    /// By the guest's path, so that the deepest mount over a path is the last.
    mounts: BTreeMap<PathBuf, Folder>,
    /// The roots of hosts that have their own, by their paths below [`tidelock_protocol::lower::IMAGES`].
    images: BTreeMap<Name, Source>,
    /// Folders whose entries are given: those below [`REVEALED`].
    given_entries: BTreeMap<Name, Fact>,
    distrusted: Vec<PathBuf>,
    times: Times,
    /// This machine's Pythons, if the base is this machine.
    python: Option<Arc<Installation>>,
    /// Who may read the files, as far as their own modes don't say.
    readers: Readers,
    /// A real folder whose files are meant to be passed on, whoever may enter it or its parents.
    shared_folder: PathBuf,
    extracts: Vec<(&'static str, Extract)>,
}

/// Takes a file's hash and its bytes.
pub type Extract = fn(Hash, &[u8]) -> Vec<u8>;

/// Which files show when they were modified.
#[derive(Clone)]
enum Times {
    Of(Vec<Pattern>),
    /// The base has chosen already.
    AsGiven,
}

impl Source {
    /// This machine's own files.
    pub fn machine() -> Self {
        Self::machine_with_cache(None)
    }

    /// The same. What is learnt of Python's compiled modules is kept in the folder `cache`.
    pub fn machine_with_cache(cache: Option<PathBuf>) -> Self {
        let python = Some(Installation::at("/usr", cache).into());
        Self { python, ..Self::over(WithLinker::new(WithAccounts::new(Folder::machine()))) }
    }

    /// A folder that guests see as `/`.
    pub fn folder(root: &Path) -> Result<Self> {
        Ok(Self::over(WithLinker::new(Folder::new(root, Links::AsWritten)?)))
    }

    /// An image with its own times, from an archive or an OCI layout. `name` is needed if that holds
    /// several. Any other folder is taken for an unpacked root.
    pub fn image(path: &Path, name: Option<&str>) -> Result<Self> {
        Self::one_of_many_images(path, name, &ImageBudget::default(), None)
    }

    /// The same, for an image that is held at the same time as the others of `budget`.
    pub fn one_of_many_images(
        path: &Path,
        name: Option<&str>,
        budget: &ImageBudget,
        cache: Option<&ImageCache>,
    ) -> Result<Self> {
        if path.is_dir() && !is_oci_layout(path) {
            return Self::folder(path);
        }
        Ok(Self {
            times: Times::AsGiven,
            ..Self::over(WithLinker::new(Image::open(path, name, budget, cache)?))
        })
    }

    /// Shows `image` at `path`, which is directly below [`tidelock_protocol::lower::IMAGES`].
    pub fn with_image(mut self, path: &str, image: Self) -> Self {
        self.images.insert(path.as_bytes().into(), image);
        self
    }

    pub fn with_prepared(self, files: crate::Prepared) -> Self {
        self.with_image(tidelock_protocol::lower::PREPARED_IMAGE, Self::over(files))
    }

    /// The bytes of the file that a guest would find at `path`, if there is one.
    pub fn contents(&self, path: &Path) -> Result<Option<Vec<u8>>> {
        let (place, fact) = Listing::default().follow(self, path)?;
        let is_file = matches!(fact, Fact::File { .. });
        is_file.then(|| Ok(self.look(Question::Content, &place)?.bytes)).transpose()
    }

    /// What `listing` recorded, and nothing else: any other look is [`Error::Unrecorded`].
    pub fn recorded(listing: Listing, contents: impl Contents + 'static) -> Self {
        Self { times: Times::AsGiven, ..Self::over(Recorded { listing, contents }) }
    }

    /// Asks `fallback` whatever this source has not recorded.
    pub fn or(self, fallback: Self) -> Self {
        Self { times: Times::AsGiven, ..Self::over(Fallback(self, fallback)) }
    }

    /// For a source that has recorded `listing`: any other path is missing, and in no folder.
    pub fn or_missing(self, listing: &Listing) -> Self {
        self.or(Self::over(Unlisted(listing.clone())))
    }

    /// Shows the software that is installed in `folders` of the base. Of any other path it says only
    /// that it is missing or is a folder, and every other answer is [`Error::Unrecorded`].
    pub fn only_installed(self, folders: &'static [&'static str]) -> Self {
        Self { times: Times::AsGiven, ..Self::over(Installed { source: self, folders }) }
    }

    fn over(base: impl Tree + 'static) -> Self {
        Self {
            base: Arc::new(base),
            mounts: BTreeMap::new(),
            images: BTreeMap::new(),
            given_entries: BTreeMap::new(),
            distrusted: Vec::new(),
            times: Times::Of(Vec::new()),
            python: None,
            readers: Readers::default(),
            shared_folder: PathBuf::new(),
            extracts: Vec::new(),
        }
    }

    /// Says that the files come from a place that only `readers` can read.
    pub fn only_for(self, readers: Readers) -> Self {
        Self { readers: self.readers.and(readers), ..self }
    }

    /// Says that no file is private for being below the real `folder` or its parents, which may be a closed home.
    pub fn sharing(self, folder: &Path) -> Self {
        Self { shared_folder: folder.canonicalize().unwrap_or_default(), ..self }
    }

    /// Those who may read every file that `listing` has as read.
    pub fn readers_of(&self, listing: &Listing) -> Readers {
        let read = listing.iter().filter(|&(question, ..)| question == Question::Content);
        let files = read.filter_map(|(_, path, _)| {
            self.open(&self.extracted_from(path).map_or_else(|| path.clone(), |(file, _)| file))
        });
        files.fold(self.readers, |readers, file| {
            let link = format!("/proc/self/fd/{}", file.get_ref().as_raw_fd());
            readers.and(Readers::on_the_way(link.as_ref(), &self.shared_folder))
        })
    }

    /// Gives each file a child called `name`, which no guest can reach, and whose content is what `extract` makes of the file's.
    /// So a run can depend on some facts about a file, and neither it nor its store need hold the file.
    pub fn with_extract(mut self, name: &'static str, extract: Extract) -> Self {
        self.extracts.push((name, extract));
        self
    }

    /// If `path` is that of an [extract](Self::with_extract), returns the path of its file, and what makes it.
    fn extracted_from(&self, path: &Name) -> Option<(Name, Extract)> {
        let &(_, extract) =
            self.extracts.iter().find(|(name, _)| path.as_path().ends_with(name))?;
        Some((path.as_path().parent()?.into(), extract))
    }

    /// Lets guests see when the files at these of their paths were modified.
    /// An image's times are part of its bytes, so those of its Python modules are always kept.
    pub fn keep_times(self, mut paths: Vec<Pattern>) -> Self {
        if matches!(self.times, Times::AsGiven) {
            paths.extend(Pattern::new("/usr/*.py"));
        }
        Self { times: Times::Of(paths), ..self }
    }

    /// Says that a stranger made the real folder `image`. If a later mount holds it, its links are hidden there.
    pub fn distrust(mut self, image: &Path) -> Self {
        self.distrusted.extend(image.canonicalize());
        self
    }

    /// Shows a real file or folder at a guest's path, whose parents become folders.
    pub fn mount(mut self, guest: impl AsRef<Path>, real: impl AsRef<Path>) -> Result<Self> {
        let guest = guest.as_ref();
        require_normal(&guest.into())?;
        let links = Links::Mounted { at: guest.to_owned(), distrusted: self.distrusted.clone() };
        let folder = Folder::new(real.as_ref(), links)?;
        self.mounts.insert(guest.to_owned(), folder);
        Ok(self)
    }

    /// If `path` is in a scratch folder, lets guests look up the entry there that holds it.
    pub fn reveal(mut self, path: &Path) -> Self {
        for folder in SCRATCH_DIRS {
            if let Some(name) = path.strip_prefix(folder).ok().and_then(|rest| rest.iter().next())
                && let Fact::Entries(entries) = (self.given_entries)
                    .entry(Path::new(&format!("{REVEALED}{folder}")).into())
                    .or_insert(Fact::Entries(BTreeMap::new()))
            {
                entries.insert(name.into(), Kind::Directory);
            }
        }
        self
    }

    /// What `listing` recorded and nothing else, with the bytes of its files taken from this source.
    pub fn confined_to(self, listing: &Listing) -> Self {
        let paths = listing.contents().into_iter().map(|(hash, path)| (hash, path.clone()));
        Self::recorded(listing.clone(), Listed { source: self, paths: paths.collect() })
    }

    /// The bytes of a file, provided that they are still the ones that a listing names.
    pub fn read(&self, path: &Name, hash: Hash) -> Result<Vec<u8>> {
        match self.look_for(Question::Content, path, &Fact::Blake3(hash))? {
            Found { fact, bytes } if fact == Fact::Blake3(hash) => Ok(bytes),
            Found { fact: now, .. } => {
                Err(Change { path: path.clone(), before: Fact::Blake3(hash), now }.into())
            }
        }
    }

    /// What a guest would read at `path`, if that is a real file.
    pub fn open(&self, path: &Name) -> Option<Take<File>> {
        let (root, rest) = split_image(path.as_bytes());
        if let Some(image) = self.images.get(&root.into()) {
            return image.open(&rest.into());
        }
        let is_file = matches!(self.look(Question::Stat, path).ok()?.fact, Fact::File { .. });
        let (tree, path) = self.tree_of(path.as_path());
        is_file.then(|| tree.open(&path))?
    }

    /// The answer for a run that has `listed` one. A file of Tidelock's own making has the form that it had then.
    fn look_for(&self, question: Question, path: &Name, listed: &Fact) -> Result<Found> {
        let mut found = self.look(question, path)?;
        // A run that saw no time doesn't depend on one.
        if let (Fact::File { modified, .. }, Fact::File { modified: None, .. }) =
            (&mut found.fact, listed)
        {
            *modified = None;
        }
        Ok(linker::as_in_format_3(path, &found).filter(|old| old.fact == *listed).unwrap_or(found))
    }

    /// That answer alone, which takes no memory for a real file however large it is.
    pub(crate) fn fact(&self, question: Question, path: &Name, listed: &Fact) -> Result<Fact> {
        match (question == Question::Content).then(|| self.open(path)).flatten() {
            Some(file) => {
                Hash::of_stream(file).map(Fact::Blake3).map_err(Error::reading(path.as_path()))
            }
            None => Ok(self.look_for(question, path, listed)?.fact),
        }
    }

    /// What [`Self::look`] would give as the file's hash, if that is known without reading it.
    pub(crate) fn recorded_hash(&self, path: &Name) -> Option<Hash> {
        let is_in_image = self.images.contains_key(&split_image(path.as_bytes()).0.into());
        let is_from_base = self.mounts.is_empty() && !is_in_image && path.is_normal_path();
        is_from_base.then(|| self.base.recorded_hash(path))?
    }

    pub(crate) fn look(&self, question: Question, path: &Name) -> Result<Found> {
        if let (Question::List, Some(family)) = (question, Family::at(path)) {
            return Ok(match self.look(question, &family.folder.into())?.fact {
                Fact::Entries(entries) => family.members(entries).into(),
                absence => absence.into(),
            });
        }
        require_normal(path)?;
        if let (Question::Content, Some((file, extract))) = (question, self.extracted_from(path)) {
            return Ok(match self.look(question, &file)? {
                Found { fact: Fact::Blake3(hash), bytes } => Found::content(extract(hash, &bytes)),
                absence => absence,
            });
        }
        if let (Question::List, Some(entries)) = (question, self.given_entries.get(path)) {
            return Ok(entries.clone().into());
        }
        let (root, rest) = split_image(path.as_bytes());
        if let Some(image) = self.images.get(&root.into()) {
            let Found { fact, bytes } =
                image.look(question, &if rest.is_empty() { b"/" } else { rest }.into())?;
            let in_image = |other: Name| Some(Name::from(&*[root, other.as_bytes()].concat()));
            return Ok(Found { fact: fact.map_links(in_image), bytes });
        }
        let path = path.as_path();
        let mut below = self.mounts.keys().filter_map(|guest| guest.strip_prefix(path).ok());
        if !below.any(|rest| rest.iter().next().is_some()) {
            let mut found = self.look_in_tree(question, path)?;
            if let Fact::File { size, modified, .. } = &mut found.fact
                && let (Some(real_time), Times::Of(kept)) = (*modified, &self.times)
                && !kept.iter().any(|pattern| pattern.matches_path(path))
            {
                let is_mounted = self.mounts.keys().any(|guest| path.starts_with(guest));
                let open = &|path: &Path| {
                    let (tree, path) = self.tree_of(path);
                    tree.open(&path)
                };
                let real_time = Some(real_time).filter(|_| !is_mounted);
                let module = Module { path, size: *size, real_time, open };
                *modified =
                    self.python.as_ref().map_or(Ok(None), |python| python.time_of(module))?;
            }
            return Ok(found);
        }
        Ok(Found::from(match question {
            Question::Stat => Fact::Directory,
            Question::List => Fact::Entries(self.entries_above_mounts(path)?),
            Question::Content | Question::Owner | Question::Links => Fact::Missing,
        }))
    }

    fn look_in_tree(&self, question: Question, path: &Path) -> Result<Found> {
        let (tree, within) = self.tree_of(path);
        let Found { fact, bytes } = tree.look(question, &within)?;
        let fact = fact.map_links(|other| {
            let other = join(self.mount_of(path), other.as_path());
            (self.mount_of(&other) == self.mount_of(path)).then(|| other.as_path().into())
        });
        Ok(Found { fact, bytes })
    }

    /// The guest's path of the deepest mount that holds `path`, or `/`.
    fn mount_of(&self, path: &Path) -> &Path {
        self.mounts
            .keys()
            .rfind(|guest| path.starts_with(guest))
            .map_or(Path::new("/"), |guest| guest)
    }

    /// The tree that holds `path`, and its path there.
    fn tree_of(&self, path: &Path) -> (&dyn Tree, PathBuf) {
        for (guest, folder) in self.mounts.iter().rev() {
            if let Ok(rest) = path.strip_prefix(guest) {
                return (folder, Path::new("/").join(rest));
            }
        }
        (&*self.base, path.into())
    }

    fn entries_above_mounts(&self, path: &Path) -> Result<BTreeMap<Name, Kind>> {
        let mut entries = match self.look_in_tree(Question::List, path)?.fact {
            Fact::Entries(entries) => entries,
            _ => BTreeMap::new(),
        };
        for name in self.mounts.keys().filter_map(|at| at.strip_prefix(path).ok()?.iter().next()) {
            let child = self.look(Question::Stat, &path.join(name).as_path().into())?;
            entries.extend(child.fact.kind().map(|kind| (name.into(), kind)));
        }
        Ok(entries)
    }
}

/// The files of a source that a listing names.
struct Listed {
    source: Source,
    paths: BTreeMap<Hash, Name>,
}

impl Contents for Listed {
    fn fetch(&self, hash: Hash) -> Result<Unchecked> {
        Ok(self.source.read(self.paths.get(&hash).ok_or(Error::Damaged(hash))?, hash)?.into())
    }
}

struct Installed {
    source: Source,
    folders: &'static [&'static str],
}

impl Tree for Installed {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let is_installed = self.folders.iter().any(|folder| path.starts_with(folder))
            && !self.source.mounts.keys().any(|mount| path.starts_with(mount));
        let path = Name::from(path);
        if is_installed || path.as_path().starts_with(REVEALED) {
            return self.source.look(question, &path);
        }
        let refusal = || Error::Unrecorded { question, path: path.clone() };
        if question == Question::Content
            && matches!(self.source.look(Question::Stat, &path)?.fact, Fact::File { .. })
        {
            return Err(refusal());
        }
        let found = self.source.look(question, &path)?;
        if matches!(found.fact, Fact::Missing | Fact::Directory) {
            Ok(found)
        } else {
            Err(refusal())
        }
    }
}

struct Fallback(Source, Source);

impl Tree for Fallback {
    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        match self.0.look(question, &path.into()) {
            Err(Error::Unrecorded { .. }) => self.1.look(question, &path.into()),
            found => found,
        }
    }

    fn recorded_hash(&self, path: &Name) -> Option<Hash> {
        self.0.recorded_hash(path)
    }
}

impl fmt::Debug for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Source").field("mounts", &self.mounts).finish_non_exhaustive()
    }
}

fn require_normal(path: &Name) -> Result<()> {
    if path.is_normal_path() { Ok(()) } else { Err(Error::NotNormal(path.clone())) }
}
