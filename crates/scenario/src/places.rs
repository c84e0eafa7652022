//! Where guests see the real folders that a scenario names.
//!
//! A guest's path depends only on what the scenario says, never on where its file happens to be:
//! `./a` is `/scenario/a`, `../../a` is `/outside/2/a` and `~/a` is `/outside/home/a`. The whole
//! folder is mounted, not just the file, so that a program still finds its neighbours.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use tidelock_protocol::lower::IMAGES;
use tidelock_protocol::world::SCENARIO_FOLDER;
use tidelock_untrusted::Readers;
use walkdir::WalkDir;

use crate::ReadSideFile;
use crate::document::{Document, Located};
use crate::error::Result;

pub const SEARCH_PATH: [&str; 6] =
    ["/usr/local/sbin", "/usr/local/bin", "/usr/sbin", "/usr/bin", "/sbin", "/bin"];

/// Holds the hosts' working directories, and like Shadow's data directory starts as the template.
pub const RUN_FOLDER: &str = "/scenario/run";

/// tornettools leaves its template here, and names it only on Shadow's command line.
const CUSTOMARY_TEMPLATE: &str = "shadow.data.template";

/// After a folder's name, this makes the name of a side file that lists all the files below it.
pub const WHOLE_FOLDER: &str = "/**";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mount {
    pub guest: String,
    pub real: PathBuf,
}

/// The root of some hosts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Image {
    /// Its path in the lower layer.
    pub lower: String,
    pub real: PathBuf,
    /// Which of the images there.
    pub name: Option<String>,
}

impl Image {
    fn named(written: &str, folder: &Path) -> Self {
        let (path, name) = written.split_once('#').map_or((written, None), |it| (it.0, Some(it.1)));
        let (real, name) = (real_path(folder, path), name.map(String::from));
        Self { lower: image_in_lower_layer(written), real, name }
    }
}

/// It follows from what is written, so it stays the same when other hosts come or go.
pub fn image_in_lower_layer(written: &str) -> String {
    format!("{IMAGES}/{}.image", written.replace('+', "+=").replace(['/', '\0'], "+"))
}

/// What is at a path, after following links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Folder,
    File { executable: bool },
}

/// The real files that a scenario's guests are shown.
pub struct Places {
    /// The real folder that relative paths start from, as an absolute path.
    pub folder: PathBuf,
    /// The folder or OCI image archive that guests see as `/`, if it isn't the machine's own.
    pub root: Option<PathBuf>,
    pub images: Vec<Image>,
    /// Real folders to lay over the root, outer ones first.
    pub mounts: Vec<Mount>,
    /// What arguments name by climbing out of the scenario's folder, and where `..` takes a guest.
    pub neighbours: Vec<Mount>,
    /// Folders, as guests see them, that a bundle holds whole.
    pub included: Vec<String>,
    /// The files, as guests see them, that show when they were really modified.
    pub kept_times: Vec<glob::Pattern>,
    /// The real scenario file, and its side files. A run holds a copy of each.
    pub scenario: PathBuf,
    pub side_files: Vec<PathBuf>,
    /// Who may read the run or the bundle that the scenario has come from.
    pub readers_of_origin: Readers,
    /// The mounts, by the guest's path, that are there only to hold the source of a bind.
    pub(crate) only_for_binds: Vec<String>,
    pub(crate) notice: Option<String>,
    has_template: bool,
}

impl Places {
    /// As [`crate::Scenario::parse`] would find them. It builds no hosts, graph or checks, of which a
    /// few bytes of a stranger's scenario can ask for gigabytes.
    pub fn parse(
        text: &str,
        path: &Path,
        side_files: &BTreeMap<String, Vec<u8>>,
    ) -> Result<Self, crate::Error> {
        let places = Document::parse(text).and_then(|document| {
            let folder = folder_for(&document, path);
            Self::of(&document, folder, &mut |name| crate::reader_of(side_files)(path, name))
        });
        Ok(places.map_err(|mistake| mistake.in_file(path, text))?.read_from(path, side_files))
    }

    pub(crate) fn read_from(self, scenario: &Path, side_files: &BTreeMap<String, Vec<u8>>) -> Self {
        let files =
            side_files.keys().filter(|name| !name.ends_with('/') && !name.ends_with(WHOLE_FOLDER));
        let side_files = files.map(|name| real_path(&self.folder, name)).collect();
        Self { scenario: scenario.into(), side_files, ..self }
    }

    pub(crate) fn of(
        document: &Document,
        folder: PathBuf,
        read: &mut ReadSideFile<'_>,
    ) -> Result<Self> {
        let general = &document.general;
        let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        let named = processes.map(|process| &process.path.value).chain(&general.include);
        let named =
            named.chain(document.prepare.iter().filter_map(|step| step.run.as_ref()?.0.first()));
        let versions = document.hosts.0.iter().flat_map(|(_, host)| host.versions());
        let named =
            named.chain(versions.clone().filter_map(|(_, version)| version.path.as_deref()));
        let bound =
            crate::files::all_written(document).filter_map(|(_, file)| file.bind.as_deref());
        let bases = |paths: BTreeSet<&str>| -> BTreeSet<Mount> {
            paths.into_iter().filter_map(|path| Base::of(path).0.mount(&folder)).collect()
        };
        let mut mounts = bases(named.map(String::as_str).chain(["."]).collect());
        let for_binds = bases(bound.map(String::as_str).collect());
        let only_for_binds = for_binds.difference(&mounts).map(|it| it.guest.clone()).collect();
        mounts.extend(for_binds);
        let images = document.all_settings().filter_map(|given| given.image);
        let images = images.chain(versions.filter_map(|(_, version)| version.image.as_ref()));
        let machines = document.hosts.0.iter().flat_map(|(_, host)| crate::tenants::machines(host));
        let images = images.chain(machines.map(|machine| &machine.image));
        let images = BTreeSet::from_iter(images.map(|written| Image::named(written, &folder)));

        let template = find_template(document, read)?;
        let notice = (template.is_some() && general.template_directory.is_none())
            .then(|| format!("using {CUSTOMARY_TEMPLATE} as the template_directory"));
        let guest = RUN_FOLDER.to_owned();
        mounts.extend(template.map(|path| Mount { guest, real: real_path(&folder, path) }));
        Ok(Self {
            root: general.root.as_ref().map(|root| real_path(&folder, root)),
            images: images.into_iter().collect(),
            mounts: mounts.into_iter().collect(),
            neighbours: neighbours(document, &folder),
            included: general.include.iter().map(|path| guest_path(path)).collect(),
            kept_times: general.keep_times.iter().map(|paths| paths.0.clone()).collect(),
            has_template: template.is_some(),
            scenario: PathBuf::new(),
            side_files: Vec::new(),
            readers_of_origin: Readers::default(),
            only_for_binds,
            notice,
            folder,
        })
    }

    /// The lower folder that a working directory starts with, if there is one.
    pub(crate) fn template_for(
        &self,
        working_directory: &str,
        look: &mut dyn FnMut(&str) -> Found,
    ) -> Option<String> {
        (self.has_template && look(working_directory) == Found::Folder)
            .then(|| working_directory.to_owned())
    }

    /// The guest's path of the program that a process's `path` names. A bare name is looked for in the
    /// folders of `search_path`, which colons separate.
    pub(crate) fn find_program(
        &self,
        path: &Located<String>,
        search_path: &str,
        look: &mut dyn FnMut(&str) -> Found,
    ) -> Result<String> {
        const PROGRAM: Found = Found::File { executable: true };
        let name = &path.value;
        let guest = guest_path(name);
        if name.contains('/') {
            let real = real_path(&self.folder, name);
            let (problem, help) = match look(&guest) {
                PROGRAM => return Ok(guest),
                Found::Nothing => ("doesn't exist", "build or install it, or correct the path"),
                Found::Folder => ("is a folder", "name the program inside it"),
                Found::File { .. } => ("isn't executable", "run `chmod +x` on it"),
            };
            let help = format!("{help} (looked for {})", real.display());
            return Err(path.mistake(format!("the program `{name}` {problem}"), help));
        }
        let mut candidates = search_path
            .split(':')
            .filter(|it| it.starts_with('/'))
            .map(|it| format!("{}/{name}", it.trim_end_matches('/')));
        candidates.find(|candidate| look(candidate) == PROGRAM).ok_or_else(|| {
            let help = match look(&guest) {
                PROGRAM => format!("write `./{name}` for the one beside the scenario"),
                _ => format!("install it, or give its path (looked in {search_path})"),
            };
            path.mistake(format!("the program `{name}` wasn't found"), help)
        })
    }
}

/// From a working directory, `../../../../data` is beside the scenario's folder. For a guest it is
/// `/data`, as it is with any more `..`.
fn neighbours(document: &Document, folder: &Path) -> Vec<Mount> {
    // A host with an image sees no neighbours, and its words must not change what others see.
    let hosts = document.hosts.0.iter().map(|(_, host)| host);
    let hosts = hosts.filter(|host| document.setting(host, |given| given.image).is_none());
    let processes = hosts.flat_map(|host| &host.processes);
    let texts = processes.flat_map(|process| {
        process.args.value.0.iter().chain(process.environment.0.iter().map(|(_, value)| value))
    });
    let words = texts.flat_map(|text| words_in(text));
    let climbing: BTreeSet<&str> = words.filter(|word| word.starts_with("../")).collect();
    let mount = |word: &str| match Base::of(&format!("run/hosts/name/{word}")) {
        (base @ Base::Above(1..), parts) => {
            let name = parts.first().filter(|name| !matches!(**name, "scenario" | "outside"))?;
            Some(Mount { guest: format!("/{name}"), real: base.real(folder).join(name) })
        }
        _ => None,
    };
    Vec::from_iter(climbing.into_iter().filter_map(mount).collect::<BTreeSet<_>>())
}

/// Whatever in an argument or a variable may be a path.
pub fn words_in(text: &str) -> impl Iterator<Item = &str> {
    let is_separator = |letter: char| letter.is_whitespace() || "\"'=:;,()<>|&@`".contains(letter);
    text.split(is_separator).chain([text])
}

fn find_template<'a>(
    document: &'a Document,
    read: &mut ReadSideFile<'_>,
) -> Result<Option<&'a str>> {
    let Some(given) = &document.general.template_directory else {
        return Ok(read(&format!("{CUSTOMARY_TEMPLATE}/")).ok().map(|_| CUSTOMARY_TEMPLATE));
    };
    read(&format!("{}/", given.value)).map(|_| Some(given.as_str())).map_err(|error| {
        let help = "name a folder, relative to the scenario, that holds hosts/NAME/…";
        given.mistake(format!("can't read the folder `{}`: {error}", given.value), help)
    })
}

/// The folder that a path starts from.
enum Base {
    Root,
    Home,
    /// This many levels above the scenario's folder.
    Above(usize),
}

impl Base {
    /// Also gives the rest of the path, with `.` and `..` worked out.
    fn of(path: &str) -> (Self, Vec<&str>) {
        let (mut base, rest) = match (path.strip_prefix("~/"), path.strip_prefix('/')) {
            (Some(rest), _) => (Self::Home, rest),
            (_, Some(rest)) => (Self::Root, rest),
            _ => (Self::Above(0), path),
        };
        let mut parts = Vec::new();
        for part in rest.split('/').filter(|part| !matches!(*part, "" | ".")) {
            match (&mut base, part) {
                (Self::Above(levels), "..") => *levels += usize::from(parts.pop().is_none()),
                _ => parts.push(part),
            }
        }
        (base, parts)
    }

    fn guest(&self) -> String {
        match self {
            Self::Root => String::new(),
            Self::Home => "/outside/home".to_owned(),
            Self::Above(0) => SCENARIO_FOLDER.to_owned(),
            Self::Above(levels) => format!("/outside/{levels}"),
        }
    }

    fn real(&self, folder: &Path) -> PathBuf {
        match self {
            Self::Root => "/".into(),
            Self::Home => env::home_dir().unwrap_or("/".into()),
            Self::Above(levels) => folder.ancestors().nth(*levels).unwrap_or("/".as_ref()).into(),
        }
    }

    fn mount(&self, folder: &Path) -> Option<Mount> {
        (!matches!(self, Self::Root))
            .then(|| Mount { guest: self.guest(), real: self.real(folder) })
    }
}

pub fn guest_path(path: &str) -> String {
    let (base, parts) = Base::of(path);
    parts.iter().fold(base.guest(), |path, part| path + "/" + part)
}

pub fn real_path(folder: &Path, path: &str) -> PathBuf {
    let (base, parts) = Base::of(path);
    parts.iter().fold(base.real(folder), |path, part| path.join(part))
}

/// Where the relative paths of the scenario at `path` start.
pub fn folder_for(document: &Document, path: &Path) -> PathBuf {
    real_path(&folder_of(path), document.general.folder.as_deref().unwrap_or("."))
}

pub fn folder_of(scenario: &Path) -> PathBuf {
    let folder = scenario.parent().filter(|folder| *folder != Path::new(""));
    let folder = folder.unwrap_or(".".as_ref());
    folder.canonicalize().or_else(|_| std::path::absolute(folder)).unwrap_or(folder.to_owned())
}

pub fn read_side_file(folder: &Path, name: &str) -> io::Result<Vec<u8>> {
    if let Some(name) = name.strip_suffix(WHOLE_FOLDER) {
        return list_files_below(&real_path(folder, name));
    }
    let path = real_path(folder, name);
    if !path.is_file() && !path.metadata()?.is_dir() {
        return Err(io::Error::other("it is no regular file"));
    }
    if name.ends_with('/') { fs::read_dir(path).map(|_| Vec::new()) } else { fs::read(path) }
}

/// A relative path on each line, in order.
fn list_files_below(folder: &Path) -> io::Result<Vec<u8>> {
    fs::read_dir(folder)?;
    let mut listing = String::new();
    for entry in WalkDir::new(folder).follow_links(true).sort_by_file_name() {
        let entry = entry?;
        if let (true, Ok(path)) = (entry.file_type().is_file(), entry.path().strip_prefix(folder)) {
            listing += &format!("{}\n", path.display());
        }
    }
    Ok(listing.into())
}
