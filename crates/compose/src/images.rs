//! Finds each image: where the user says, beside the imported file, in a local engine or in a registry.
//!
//! An archive is recognised by the name that is stored in it, with its registry. Failing that, its file's name counts:
//! `SERVICE.tar`, or for `redis:7` also `redis.tar`, `redis-7.tar` or the layout `redis/`, unless its image has another tag.
//! No digest is checked there. If two files would do, the user must choose. An image that has a pin, or any under
//! `--pull always`, is sought neither beside the file nor in an engine.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use tidelock_inputs::{Fact, ImageConfig, Listing, Reference, Source, StoredImage, is_oci_layout};
use tidelock_scenario::Date;

use crate::accounts::Accounts;
use crate::engines::{Engines, Saved};
use crate::omissions::Omissions;
use crate::registry::{Pull, Pulled, is_users_choice};
use crate::{Error, Options, Result, absolute, relative_to};

const EXTENSIONS: [&str; 7] =
    [".tar.gz", ".tar.zst", ".oci.tar", ".tar", ".tgz", ".oci", ".docker"];
/// Where images are looked for beside the Compose file, and saved beside the scenario.
const SUBDIRECTORY: &str = "images";

pub struct Image {
    /// As a scenario names it.
    pub location: String,
    pub config: ImageConfig,
    pub created: Option<Date>,
    pub accounts: Accounts,
    pub marks: crate::sdk::Marks,
    /// What its templates for Antithesis hold.
    pub test_files: Vec<String>,
    files: Source,
}

impl Image {
    pub fn has(&self, path: &str) -> bool {
        has(&self.files, path).unwrap_or(false)
    }

    pub fn has_files_in(&self, folder: &str) -> bool {
        names_in(&self.files, folder).is_some_and(|names| !names.is_empty())
    }
}

/// Returns `None` if `path` is no folder.
pub fn names_in(files: &Source, path: &str) -> Option<Vec<String>> {
    let (folder, _) = Listing::default().follow(files, path.as_ref()).ok()?;
    let listed =
        Listing::default().record(files, tidelock_protocol::lower::Question::List, &folder);
    let Ok(Fact::Entries(entries)) = listed else { return None };
    Some(entries.keys().map(|name| name.as_path().to_string_lossy().into_owned()).collect())
}

pub fn has(files: &Source, path: &str) -> Result<bool> {
    let found = Listing::default().follow(files, path.as_ref()).map_err(Error::new)?;
    Ok(matches!(found.1, Fact::Directory | Fact::File { .. }))
}

pub struct Wanted {
    /// The service or the container that runs the image.
    pub user: String,
    /// Any of these will do.
    pub names: Vec<String>,
    /// A registry's image of the same name would be somebody else's.
    pub is_built: bool,
    /// Its name has the value of a variable of the user's.
    pub may_hold_secret: bool,
}

impl Wanted {
    /// Whether `--image NAME=PATH` is meant for it.
    fn answers_to(&self, name: &str) -> bool {
        let is_image = |own: &String| Reference::parse(own).matches(&Reference::parse(name));
        self.user == name || self.names.iter().any(is_image)
    }
}

/// By [`Wanted::user`].
pub type Found = BTreeMap<String, Rc<Image>>;

/// One of the images in an archive or a layout.
struct Candidate {
    path: PathBuf,
    image: StoredImage,
    is_alone: bool,
}

pub struct Images<'a> {
    options: &'a Options,
    /// The scenario's folder.
    directory: &'a Path,
    /// What lies in the usual places. They are read when an image is first looked for there.
    nearby: Option<Vec<Rc<Candidate>>>,
    /// Why some of the files there are not among them.
    unreadable: Vec<String>,
    engines: Engines<'a>,
    opened: BTreeMap<String, Rc<Image>>,
}

impl<'a> Images<'a> {
    pub fn new(options: &'a Options, directory: &'a Path) -> Self {
        let (engines, opened) = (Engines::new(&options.out_directory), BTreeMap::new());
        Self { options, directory, nearby: None, unreadable: Vec::new(), engines, opened }
    }

    /// If any are missing, the error names them all.
    pub fn find_all(&mut self, all: &[Wanted], omissions: &mut Omissions) -> Result<Found> {
        let mut given = self.options.images.iter().filter_map(|(name, _)| name.as_ref());
        let unknown = given.find(|name| !all.iter().any(|wanted| wanted.answers_to(name)));
        if let Some(name) = unknown.filter(|_| !all.is_empty()) {
            return Err(Error::new(format!("--image names `{name}`, which nothing runs"))
                .help("name a service or a workload, or an image with its registry and its tag"));
        }
        let (mut found, mut missing, mut used) = (BTreeMap::new(), Vec::new(), Vec::new());
        for wanted @ Wanted { user: service, names, .. } in all {
            match self.find(wanted, omissions)? {
                Some(candidate) => {
                    found.insert(service.clone(), self.open(&candidate)?);
                    used.push(candidate.path.clone());
                }
                None => missing.push(format!("{} (for `{service}`)", names[0])),
            }
        }
        if missing.is_empty() {
            return self.require_given_used(all, &used, omissions).map(|()| found);
        }
        let others = self.nearby.iter().flatten().take(20).map(Rc::as_ref).map(
            |Candidate { path, image, .. }| format!("{} has {}", path.display(), image.selector()),
        );
        let reasons = others.chain(self.engines.failures.clone()).chain(self.unreadable.clone());
        let reasons = String::from_iter(reasons.map(|reason| format!("\n  {reason}")));
        Err(Error::new(format!("found no image {}{reasons}", missing.join(", "))).help(
            "pull or build it with docker or podman, put what `docker save` makes of it beside the \
             file, or give --image NAME=ARCHIVE",
        ))
    }

    /// An archive that `--image` gives may be a new build under another tag, while an old one lies nearby.
    fn require_given_used(
        &self,
        all: &[Wanted],
        used: &[PathBuf],
        omissions: &mut Omissions,
    ) -> Result<()> {
        let given = self.options.images.iter().filter(|(name, _)| name.is_none());
        let given = Vec::from_iter(given.filter_map(|(_, path)| path.canonicalize().ok()));
        let short =
            |name: &String| Reference::parse(name).repository.rsplit('/').next().map(String::from);
        let others = all.iter().zip(used).filter(|(_, path)| !self.is_given(path));
        let others = Vec::from_iter(others.flat_map(|(wanted, _)| &wanted.names).map(short));
        for Candidate { path, image, .. } in self.nearby.iter().flatten().map(Rc::as_ref) {
            if given.contains(path) && !used.contains(path) {
                let problem =
                    format!("nothing runs {}, which is in {}", image.selector(), path.display());
                if image.names.iter().any(|name| others.contains(&short(name))) {
                    return Err(
                        Error::new(problem).help("to have it used, give --image NAME=ARCHIVE")
                    );
                }
                omissions.add("the command line", "--image", problem);
            }
        }
        Ok(())
    }

    fn find(
        &mut self,
        wanted @ Wanted { user: service, names, is_built, .. }: &Wanted,
        omissions: &mut Omissions,
    ) -> Result<Option<Rc<Candidate>>> {
        let references = Vec::from_iter(names.iter().map(|name| Reference::parse(name)));
        let mut given = self.options.images.iter();
        if let Some((_, path)) =
            given.rfind(|(name, _)| name.as_ref().is_some_and(|name| wanted.answers_to(name)))
        {
            let all = candidates_in(path)?;
            let chosen =
                choose(&all, service, &references).or(all.first().filter(|it| it.is_alone));
            let problem =
                || format!("{} has several images, and none is {}", path.display(), names[0]);
            return chosen.cloned().map(Some).ok_or_else(|| Error::new(problem()));
        }
        let pull = self.options.pull.unwrap_or(Pull::Missing);
        let pulled = Pulled::open(self.options.out_directory.join(SUBDIRECTORY))?;
        // What merely lies nearby may be an old build, which an engine once saved.
        let is_registrys = !is_built && (pull == Pull::Always || pulled.is_pinned(&names[0]));
        let mut nearby = self.nearby()?.to_vec();
        nearby.retain(|candidate| !is_registrys || self.is_given(&candidate.path));
        if let Some(candidate) = choose(&nearby, service, &references).cloned() {
            // An archive of the project's own build, or one that an import has saved, only stands in for the engine.
            let is_saved = |name: &String| candidate.path.ends_with(saved_path(name));
            if (*is_built || names.iter().any(is_saved))
                && !self.is_given(&candidate.path)
                && let Some(newer) =
                    self.find_in_engines(wanted, Some(&candidate.path), omissions)?
            {
                return Ok(Some(newer));
            }
            self.require_no_rival(&candidate, &references)?;
            // With no service's name to go by, this asks whether the file is named after the image.
            if !references
                .iter()
                .any(|it| candidate.is_called(it) || candidate.is_filed_under("", it))
            {
                let reason =
                    format!("{} is used, as it has the service's name", candidate.path.display());
                omissions.add(service, "image", reason);
            } else if names[0].contains('@') || !candidate.shows_tag(&references[0]) {
                let path = candidate.path.display();
                let reason =
                    format!("{path} is used, though nothing shows that it has this tag or digest");
                omissions.add(service, "image", reason);
            }
            return Ok(Some(candidate));
        }
        names.iter().try_for_each(|name| require_plain(name))?;
        if !is_registrys {
            let saved = self.find_in_engines(wanted, None, omissions)?;
            if saved.is_some() || *is_built {
                return Ok(saved);
            }
        }
        self.pull(wanted, pulled)
    }

    fn pull(&mut self, wanted: &Wanted, mut pulled: Pulled) -> Result<Option<Rc<Candidate>>> {
        let (name, asked) = (&wanted.names[0], self.options.pull);
        let is_withheld = asked.is_none() && wanted.may_hold_secret && !is_users_choice(name);
        let reason = match pulled.fetch(name, asked.unwrap_or(if is_withheld { Pull::Never } else { Pull::Missing })) {
            Ok(archive) => return Ok(candidates_in(&archive)?.into_iter().next()),
            Err(_) if is_withheld => "its name holds a variable of yours, and you have no login for its registry; if that may see the name, give `--pull missing`".into(),
            Err(error) => error.to_string(),
        };
        self.unreadable.push(format!("{name} was not pulled: {reason}"));
        Ok(None)
    }

    /// Returns `None` if no engine has the image, or if the archive `known` has just that.
    fn find_in_engines(
        &mut self,
        Wanted { user: service, names, .. }: &Wanted,
        known: Option<&Path>,
        omissions: &mut Omissions,
    ) -> Result<Option<Rc<Candidate>>> {
        let references = Vec::from_iter(names.iter().map(|name| Reference::parse(name)));
        names.iter().try_for_each(|name| require_plain(name))?;
        let saved = self.engines.save(names, known)?;
        let path = match (saved, known) {
            (Some(Saved::Now(path)), _) => Some(path),
            (Some(Saved::AsKnown), _) => None,
            (None, Some(path)) => {
                if let Some(failure) = self.engines.failures.last() {
                    let path = relative_to(self.directory, path);
                    let reason = format!("{path} is used, and may be an old build: {failure}");
                    omissions.add(service, "image", reason);
                }
                None
            }
            // An image that was saved by its digest has no name in its archive.
            (None, None) => {
                let paths =
                    names.iter().map(|name| self.options.out_directory.join(saved_path(name)));
                paths.into_iter().find(|path| path.is_file())
            }
        };
        let candidate = path.map(|path| candidates_in(&path)).transpose()?;
        let candidate = candidate.and_then(|all| all.into_iter().next());
        // The archive may have been there already.
        if let Some(saved) = &candidate
            && !saved.image.names.is_empty()
            && !references.iter().any(|it| saved.is_called(it))
        {
            let (path, name) = (saved.path.display(), saved.image.selector());
            omissions.add(service, "image", format!("{path} is used, though it has {name}"));
        }
        if let (Some(saved), Some(nearby)) = (&candidate, &mut self.nearby) {
            nearby.retain(|other| other.path != saved.path);
            nearby.push(saved.clone());
        }
        Ok(candidate)
    }

    /// Whether an `--image` with no name stands for `path`, or for its folder.
    fn is_given(&self, path: &Path) -> bool {
        let given = self.options.images.iter().filter(|(name, _)| name.is_none());
        let mut given = given.filter_map(|(_, path)| path.canonicalize().ok());
        given.any(|given| path == given || path.parent() == Some(&given))
    }

    /// Any image can claim any name, and would then be given another's secrets.
    fn require_no_rival(&self, chosen: &Candidate, references: &[Reference]) -> Result<()> {
        let is_rival = |other: &&Rc<Candidate>| {
            other.path != chosen.path
                && references.iter().any(|it| chosen.is_called(it))
                && references.iter().any(|it| other.is_called(it) || other.is_filed_under("", it))
                && self.is_given(&other.path) == self.is_given(&chosen.path)
        };
        let Some(rival) = self.nearby.iter().flatten().find(is_rival) else { return Ok(()) };
        let [first, second] = [&chosen.path, &rival.path].map(|it| it.display());
        Err(Error::new(format!("{first} and {second} both have {}", references[0].repository))
            .help("remove one, or choose with --image SERVICE=ARCHIVE"))
    }

    fn nearby(&mut self) -> Result<&[Rc<Candidate>]> {
        if self.nearby.is_none() {
            let (mut all, mut directories) = (Vec::new(), Vec::new());
            for (_, path) in self.options.images.iter().filter(|(name, _)| name.is_none()) {
                match path.is_dir() && !is_oci_layout(path) {
                    true => directories.push(path.clone()),
                    false => all.extend(candidates_in(path)?),
                }
            }
            let (beside, out) = (self.directory, absolute(&self.options.out_directory)?);
            directories.extend([beside.into(), beside.join(SUBDIRECTORY), out.join(SUBDIRECTORY)]);
            directories.dedup();
            for path in directories.iter().flat_map(|directory| archives_in(directory)) {
                match candidates_in(&path) {
                    Ok(candidates) => all.extend(candidates),
                    Err(error) => self.unreadable.push(error.to_string()),
                }
            }
            self.nearby = Some(all);
        }
        Ok(self.nearby.get_or_insert_default())
    }

    fn open(&mut self, candidate: &Candidate) -> Result<Rc<Image>> {
        let Candidate { path, image, is_alone } = candidate;
        let selector = (!is_alone).then(|| image.selector());
        let mut location = relative_to(self.directory, path);
        if location.contains('#') {
            let problem = format!("{} has a `#` in its path", path.display());
            return Err(
                Error::new(problem).help("rename it: in a scenario, `#` ends an image's path")
            );
        }
        location.extend(selector.map(|selector| format!("#{selector}")));
        if !self.opened.contains_key(&location) {
            let files = Source::image(path, selector).map_err(Error::new)?;
            let accounts = Accounts::of(&files).map_err(Error::new)?;
            let opened = Image {
                location: location.clone(),
                config: image.config.clone(),
                created: image.created.as_deref().and_then(|text| text.parse().ok()),
                accounts,
                marks: crate::sdk::in_image(&files),
                test_files: crate::composer::test_files(&files),
                files,
            };
            self.opened.insert(location.clone(), opened.into());
        }
        Ok(self.opened[&location].clone())
    }
}

impl Candidate {
    fn is_called(&self, reference: &Reference) -> bool {
        self.image.names.iter().any(|name| reference.matches(&Reference::parse(name)))
    }

    /// An OCI layout often gives an image just a tag, or no name at all. Then the name of the file counts.
    fn is_filed_under(&self, service: &str, reference: &Reference) -> bool {
        let Reference { repository, tag, .. } = reference;
        let (tag, names) = (tag.as_deref().unwrap_or("latest"), &self.image.names);
        let short = repository.rsplit('/').next().unwrap_or(repository);
        let stem = file_stem_for(stem_of(&self.path));
        let is_stem = |name: &str| file_stem_for(name) == stem;
        let is_versioned = [repository, short].iter().any(|it| is_stem(&format!("{it}:{tag}")));
        let has_tag = names.iter().any(|name| name == tag);
        let contradicts = names.iter().any(|name| name.contains([':', '/']));
        let has_other_tag =
            reference.tag.is_some() && !has_tag && names.iter().any(|name| name != short);
        let is_named = !has_other_tag && (is_stem(repository) || is_stem(short));
        (self.is_alone || has_tag)
            && (is_stem(service) || !contradicts && (is_versioned || is_named))
    }

    /// Whether its name or its file's says that it has the tag, or none was asked for.
    fn shows_tag(&self, reference: &Reference) -> bool {
        let Some(tag) = reference.tag.as_ref().filter(|it| *it != "latest") else { return true };
        self.is_called(reference)
            || self.image.names.contains(tag)
            || file_stem_for(stem_of(&self.path)).ends_with(&file_stem_for(&format!(":{tag}")))
                && self.image.names.iter().all(|name| reference.repository.ends_with(name))
    }
}

/// The name becomes an argument of other programs, and part of a file's name.
fn require_plain(name: &str) -> Result<()> {
    let is_plain = |sign: char| sign.is_ascii_alphanumeric() || "._-/:@".contains(sign);
    let by_name = name.strip_prefix("[::1]").map(|rest| format!("localhost{rest}"));
    let checked = by_name.as_deref().unwrap_or(name);
    match checked.starts_with(char::is_alphanumeric) && checked.chars().all(is_plain) {
        true => Ok(()),
        false => Err(Error::new(format!("`{name}` can't be the name of an image"))),
    }
}

fn choose<'c>(
    all: &'c [Rc<Candidate>],
    service: &str,
    references: &[Reference],
) -> Option<&'c Rc<Candidate>> {
    let by_name = all.iter().find(|one| references.iter().any(|it| one.is_called(it)));
    by_name.or(all.iter().find(|one| references.iter().any(|it| one.is_filed_under(service, it))))
}

fn candidates_in(path: &Path) -> Result<Vec<Rc<Candidate>>> {
    let (images, path) = (StoredImage::all_in(path).map_err(Error::new)?, absolute(path)?);
    let is_alone = images.len() == 1;
    let candidate = |image| Rc::new(Candidate { path: path.clone(), image, is_alone });
    Ok(images.into_iter().map(candidate).collect())
}

/// What looks like an image in `directory`, by name.
fn archives_in(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.retain(|path| {
        is_oci_layout(path) || path.is_file() && path.file_name() != Some(stem_of(path).as_ref())
    });
    paths.sort();
    paths
}

fn stem_of(path: &Path) -> &str {
    let name = path.file_name().and_then(OsStr::to_str).unwrap_or_default();
    EXTENSIONS.iter().find_map(|extension| name.strip_suffix(extension)).unwrap_or(name)
}

/// Returns where an engine's image is saved, from the scenario's folder.
pub fn saved_path(name: &str) -> PathBuf {
    Path::new(SUBDIRECTORY).join(format!("{}.tar", file_stem_for(name)))
}

fn file_stem_for(name: &str) -> String {
    name.replace(['/', ':', '@', '_'], "-")
}
