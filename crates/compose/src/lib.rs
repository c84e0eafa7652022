//! Turns a Compose file into a scenario, with a host for each service. [`kubernetes`] does the same
//! for manifests, with a host for each pod.
//!
//! [`project`] loads the files into one tree, as Compose would. [`service`] then *takes* each key that it
//! translates out of that tree, so whatever is left at the end was not carried over, and is reported by
//! name. A key that nobody thought of can't be dropped in silence.

mod accounts;
mod composer;
mod container;
mod engines;
mod env_file;
mod helper;
mod images;
mod joining;
mod kubernetes;
mod mounts;
mod network;
mod omissions;
mod privileges;
mod project;
mod registry;
mod sdk;
mod service;
mod settings;
mod sharing;
mod tree;
mod variables;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde_json::{Map, Value, json};
use tidelock_scenario::Date;
use tidelock_untrusted::Readers;

use crate::images::{Found, Images};
use crate::omissions::Omissions;
use crate::project::Project;
pub use crate::registry::Pull;
use crate::sdk::Marks;
use crate::service::{Roles, Translator};

/// Long enough for a chain of several health checks at Docker's default interval of 30 s.
const LEAST_MINUTES: u64 = 5;
/// Docker's own name server, which proxies' configurations often name.
const RESOLVER: &str = "127.0.0.11";

/// Among the files, this stands for [`Options::stdin`].
pub const STDIN: &str = "-";

/// What is wrong with a file or with an image, and what to do about it.
#[derive(Debug, thiserror::Error)]
#[error("{problem}")]
pub struct Error {
    problem: String,
    pub help: Option<String>,
}

impl Error {
    fn new(problem: impl ToString) -> Self {
        Self { problem: problem.to_string(), help: None }
    }

    fn help(self, help: impl ToString) -> Self {
        Self { help: Some(help.to_string()), ..self }
    }

    /// Says where the problem is.
    pub fn within(self, place: impl std::fmt::Display) -> Self {
        Self { problem: format!("{place}: {}", self.problem), ..self }
    }
}

type Result<T> = std::result::Result<T, Error>;

#[derive(Default)]
pub struct Options {
    /// Each is merged into those before it. Relative paths in all of them start at the first.
    pub files: Vec<PathBuf>,
    pub stdin: String,
    /// The directory that will hold the scenario. Images from an engine or a registry are saved below it.
    pub out_directory: PathBuf,
    /// The caller's environment, which takes precedence over `.env`.
    pub environment: BTreeMap<String, String>,
    /// Read in place of `.env`.
    pub env_files: Vec<PathBuf>,
    pub profiles: Vec<String>,
    /// Numbers of replicas, in place of those in the file.
    pub scales: BTreeMap<String, u32>,
    /// The services of each of these go on one machine.
    pub joined: Vec<Vec<String>>,
    /// Archives, OCI layouts and directories of those, each perhaps for one service or image name.
    pub images: Vec<(Option<String>, PathBuf)>,
    /// The default is as `Missing`, but tells no registry of a stranger's what the user's variables hold.
    pub pull: Option<Pull>,
    /// Parts of the manifests to leave out, by the names that a refusal gives them.
    pub without: Vec<String>,
    /// Containers that run in the image of their pod's first container, in place of their own.
    pub in_main_image: Vec<String>,
    /// That of the objects which name none.
    pub namespace: Option<String>,
}

pub struct Imported {
    /// The text of the scenario file.
    pub scenario: String,
    /// What was not carried over. The scenario begins with the same lines, as comments.
    pub omissions: Vec<String>,
    /// Who may read all the files that the scenario may quote, such as a `.env` with passwords.
    pub readers: Readers,
}

thread_local! {
    /// Who may read all that [`read_text`] has read in this thread's import.
    static READERS: Cell<Readers> = Cell::default();
}

pub fn import(options: &Options) -> Result<Imported> {
    READERS.take();
    let is_manifest = |file: &PathBuf| {
        file == Path::new(STDIN) || read_text(file).is_ok_and(|text| kubernetes::is_manifest(&text))
    };
    match options.files.iter().any(is_manifest) {
        true if !options.joined.is_empty() => Err(Error::new("--join is only for Compose files")),
        true => kubernetes::import(options),
        false => import_compose(options),
    }
}

fn import_compose(options: &Options) -> Result<Imported> {
    if !options.without.is_empty()
        || !options.in_main_image.is_empty()
        || options.namespace.is_some()
    {
        return Err(Error::new(
            "--namespace, --without and --in-main-image are only for Kubernetes manifests",
        ));
    }
    let mut omissions = Omissions::default();
    let mut project = Project::load(options, &mut omissions)?;
    let mut services = std::mem::take(&mut project.services);
    let wanted = services.iter_mut().map(|(name, keys)| service::image_of(&project, name, keys));
    let wanted = wanted.collect::<Result<Vec<_>>>()?;
    let images = Images::new(options, &project.directory).find_all(&wanted, &mut omissions)?;
    sharing::inherit_volumes(&mut services, &images)?;
    let roles = Roles::of(&services, &images, &options.scales)?;
    let addresses = network::Addresses::of(&mut project, &mut omissions);

    let mut hosts = Map::new();
    for (name, keys) in services.clone() {
        let (image, project, omissions) = (&images[&name], &project, &mut omissions);
        let translator = Translator { name: &name, keys, image, project, omissions };
        match translator.translate(&roles, options.scales.get(&name).copied()) {
            Ok(host) => _ = hosts.insert(name, host),
            Err(error) if roles.has_replicas(&name) => {
                return Err(error.within(format!("service `{name}`")));
            }
            Err(error) => omissions.add(
                &name,
                "scale",
                format!("it has no replicas, and could have none: {error}"),
            ),
        }
    }
    sharing::mark_shared(&services, &mut hosts, (&project, &options.joined), &mut omissions);
    network::mark_separate(&services, &mut hosts, &project, &mut omissions);
    network::rename_clashing(&mut hosts, &mut omissions);
    omissions.leftovers("the top level", &project.rest);
    let mut document = json!({
        "general": { "first_address": addresses.first, "stop_time": stop_time(0, 0) },
        "dns": { "resolver": RESOLVER, "ipv6": addresses.has_ipv6 },
        "hosts": Value::Object(hosts),
    });
    joining::join_all(&mut document, &options.joined, &images, &mut omissions)?;
    finish(document, &project.directory, &images, omissions, options)
}

/// Adds what every imported scenario has. Relative paths in `document` start at `directory`.
fn finish(
    mut document: Value,
    directory: &Path,
    images: &Found,
    mut omissions: Omissions,
    options: &Options,
) -> Result<Imported> {
    let marks = sdk::in_project(&document["hosts"], images, directory);
    composer::add(&mut document, (images, directory), marks == Marks::Setup, &mut omissions);
    let out_directory = absolute(&options.out_directory)?;
    let folder = Some(relative_to(&out_directory, directory)).filter(|way| way != ".");
    document["general"]["folder"] = json!(folder);
    // A certificate that was made with an image is valid only from then on.
    let built = images.values().filter_map(|image| image.created).map(Date::rounded_up_to_hour);
    document["general"]["date"] = json!(built.fold(Date::day_of(SystemTime::now()), Date::max));
    let mut checks = tree::list(document["checks"].take());
    checks.extend((marks > Marks::None).then(|| json!({ "assertions": "antithesis" })));
    document["checks"] = checks.into();
    if marks == Marks::Unknown {
        let reason = "they are too large to search for an Antithesis SDK, so the check `assertions` was added: delete it if you use none";
        omissions.add("the project", "files", reason);
    }
    let omissions = omissions.lines();
    Ok(Imported {
        scenario: heading(&omissions) + &tidelock_scenario::to_yaml(&document),
        omissions,
        readers: READERS.get(),
    })
}

/// Returns the length of a run in which so many seconds go by before the last probe is first tried,
/// and which outlasts a deadline.
fn stop_time(delays_s: u64, deadline_s: u64) -> String {
    format!("{} min", (LEAST_MINUTES + delays_s / 60).max(deadline_s / 60 + 1))
}

fn heading(omissions: &[String]) -> String {
    let mut text = String::from("# Made by `tidelock import`. Add your own faults and checks.\n");
    if !omissions.is_empty() {
        text += "#\n# What was not carried over:\n";
    }
    for line in omissions {
        // A stranger's key must not end the comment.
        text += &format!("# - {}\n", line.replace(|it: char| !matches!(it, ' '..='~'), "?"));
    }
    text + "\n"
}

/// A Compose file may name a device, which would never end.
fn read_text(path: &Path) -> Result<String> {
    let file = path.metadata().map_err(Error::new)?;
    if !file.is_file() {
        return Err(Error::new("it is no regular file"));
    }
    READERS.set(READERS.get().and(Readers::of(&file)));
    decode(&std::fs::read(path).map_err(Error::new)?)
}

/// Returns the text of a file in UTF-8, or in the encoding that its byte order mark says.
pub fn decode(bytes: &[u8]) -> Result<String> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into()),
        (_, encoding, true) => Err(Error::new(format!("it is not valid {}", encoding.name()))),
    }
}

fn absolute(path: &Path) -> Result<PathBuf> {
    path.canonicalize()
        .map_err(|cause| Error::new(format!("can't find {}: {cause}", path.display())))
}

/// The way from the directory `base` to `path`, which are both absolute. A path that has nothing in
/// common with `base` stays absolute.
fn relative_to(base: &Path, path: &Path) -> String {
    let common = base.iter().zip(path).take_while(|(ours, theirs)| ours == theirs).count();
    if common <= 1 {
        return path.to_string_lossy().into_owned();
    }
    let up = base.iter().skip(common).map(|_| "..".as_ref());
    let way: PathBuf = up.chain(path.iter().skip(common)).collect();
    if way == Path::new("") { ".".into() } else { way.to_string_lossy().into_owned() }
}
