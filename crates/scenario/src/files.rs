//! What one host sees that others don't: its image, and the `files` that are laid over its root.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidelock_protocol::world::container::Container;
use tidelock_protocol::world::lifecycle::Readiness;
use tidelock_protocol::world::{
    FileOwner, FileSource, HOSTS_FOLDER, HostPlan, PlannedFile, ProcessPlan, SCENARIO_FOLDER,
};

use crate::document::values::Owner;
use crate::document::{DirectoryKind, Document, File, Located, Settings};
use crate::error::{Mistake, Result};
use crate::hosts::HostInstance;
use crate::placeholders::Filler;
use crate::places::{RUN_FOLDER, guest_path, image_in_lower_layer};
use crate::{Found, ReadSideFile, Scenario};

/// Each host's kernel supplies this program itself.
pub const ORDER_COMMAND: &str = "/dev/tidelock/order";

fn is_built_in(path: &str) -> bool {
    [ORDER_COMMAND, tidelock_composer::PATH].contains(&path)
}

/// Every entry of every `files` in the document.
pub fn all_written(document: &Document) -> impl Iterator<Item = &(Located<String>, File)> {
    document.all_settings().filter_map(|given| given.files).flat_map(|files| &files.0)
}

/// Checks the entries and the patterns of paths, and reads the templates.
pub fn read(document: &Document, read: &mut ReadSideFile<'_>) -> Result<()> {
    for (path, file) in all_written(document) {
        let sources = [&file.bind, &file.template, &file.text].map(Option::is_some);
        if sources.into_iter().chain([file.kind.is_some()]).filter(|&is_given| is_given).count()
            != 1
        {
            let help = "give it one of `bind`, `template`, `text` and `type`";
            return Err(path.mistake("a file has exactly one source", help));
        }
        check_path(path, &path.bytes)?;
        if file.watched.is_some() && file.bind.is_none() {
            return Err(path.mistake("`watched` goes with `bind`", "remove it"));
        }
        if let Some(template) = &file.template {
            let text =
                read(template).and_then(|it| String::from_utf8(it).map_err(std::io::Error::other));
            let help = "name a text file, relative to the scenario";
            text.map_err(|error| {
                template.mistake(format!("can't read the template: {error}"), help)
            })?;
        }
    }
    Ok(())
}

pub fn check_path(path: &str, bytes: &Range<usize>) -> Result<()> {
    let mut names = path.split('/').filter(|name| !matches!(*name, "" | "."));
    let is_kernels = |first: &str| path.starts_with('/') && matches!(first, "proc" | "sys");
    if names.clone().next().is_none_or(is_kernels)
        || names.any(|name| name == ".." || name.len() > 255 || name.contains('\0'))
    {
        let help = "write a path with no `..`, outside /proc and /sys";
        return Err(Mistake::new(bytes.clone(), format!("no file can be put at `{path}`"), help));
    }
    Ok(())
}

/// A host's entries by their paths, with placeholders filled in. Its own take the place of the defaults.
pub fn written_for<'a>(
    scenario: &'a Scenario,
    host: &HostInstance,
) -> Result<BTreeMap<String, &'a File>> {
    let document = &scenario.document;
    let layers = Vec::from_iter(document.layers(host.written(document)).filter_map(|it| it.files));
    let has_image = document.layers(host.written(document)).any(|it| it.image.is_some());
    let entry = |(written, file): &'a (Located<String>, File)| {
        let path = Filler::new(&scenario.hosts, host, &written.bytes).text(written)?;
        check_path(&path, &written.bytes)?;
        // A directory or a volume keeps what is there. A container may well bind a `/scenario` of its own.
        let covers = matches!(file.kind, None | Some(DirectoryKind::Tmpfs)) && !has_image;
        if covers && (absolute("", host) + "/").starts_with(&(absolute(&path, host) + "/")) {
            let help = "it would hide the host's working directory, so choose a path inside that";
            return Err(written.mistake(format!("no file can be put at `{path}`"), help));
        }
        Ok((path, file))
    };
    layers.into_iter().rev().flat_map(|files| &files.0).map(entry).collect()
}

/// A host's `logs` or `keep`, its own and the defaults, with placeholders filled in.
pub fn patterns_for<'a>(
    scenario: &'a Scenario,
    host: &HostInstance,
    pick: fn(Settings<'a>) -> Option<&'a Vec<Located<String>>>,
) -> Result<Vec<String>> {
    let document = &scenario.document;
    let written = document.layers(host.written(document)).filter_map(pick).flatten();
    written.map(|it| Filler::new(&scenario.hosts, host, &it.bytes).text(it)).collect()
}

/// The text of a `text` or a `template`, filled in for `host`.
pub fn text_of(scenario: &Scenario, host: &HostInstance, file: &File) -> Result<Option<String>> {
    let Some(written) = file.text.as_ref().or(file.template.as_ref()) else { return Ok(None) };
    let template =
        file.template.as_ref().map(|it| String::from_utf8_lossy(&scenario.side_files[&it.value]));
    let filler = Filler::new(&scenario.hosts, host, &written.bytes);
    filler.text(template.as_deref().unwrap_or(written)).map(Some)
}

/// A relative path starts at the host's working directory.
pub fn absolute(path: &str, host: &HostInstance) -> String {
    below_directory(path, &format!("{HOSTS_FOLDER}/{}", host.name))
}

/// Returns `path` with no empty names and no `.`, and after `directory` if it is relative.
pub fn below_directory(path: &str, directory: &str) -> String {
    let start = String::from(if path.starts_with('/') { "" } else { directory });
    let names = path.split('/').filter(|name| !matches!(*name, "" | "."));
    Some(names.fold(start, |path, name| path + "/" + name))
        .filter(|it| !it.is_empty())
        .unwrap_or("/".into())
}

fn owner_on(document: &Document, host: &HostInstance, owner: &Located<Owner>) -> Result<FileOwner> {
    let name = match &owner.value {
        Owner::User(user) => return Ok(FileOwner::Ids(user.uid, user.gid)),
        Owner::Account(account) => &account.0,
    };
    let layers = document.layers(host.written(document));
    if layers.filter_map(|given| given.accounts).flatten().all(|account| account.0 != *name) {
        let help = "add it to the host's `accounts`, or write `UID` or `UID:GID`";
        return Err(owner.mistake(format!("{} has no account `{name}`", host.name), help));
    }
    Ok(FileOwner::Account(name.clone()))
}

#[derive(Clone)]
pub struct View {
    /// As in the host's plan.
    pub image: String,
    pub files: Vec<PlannedFile>,
    working_directory: String,
    /// The guest's paths of the host's programs that are given relative to the scenario, or to the home.
    own_programs: BTreeSet<String>,
    /// False where the processes' words may be an image's own, and so a stranger's.
    binds_named: bool,
}

impl View {
    pub(crate) fn of(
        scenario: &Scenario,
        host: &HostInstance,
        look: &mut dyn FnMut(&str) -> Found,
    ) -> Result<Self> {
        let document = &scenario.document;
        let mut files = Vec::from_iter(crate::prepare::planned_file(document));
        for (path, file) in written_for(scenario, host)? {
            let source = match (&file.bind, text_of(scenario, host, file)?, file.kind) {
                (Some(bind), ..) => {
                    let source = Filler::new(&scenario.hosts, host, &bind.bytes).text(bind)?;
                    FileSource::Bind(found(bind, &source, look)?)
                }
                (_, Some(text), _) => FileSource::Text(text),
                (.., Some(DirectoryKind::Tmpfs)) => FileSource::Tmpfs,
                (.., Some(DirectoryKind::Volume)) => FileSource::Volume,
                _ => FileSource::Directory,
            };
            let owner = file.owner.as_ref().map(|it| owner_on(document, host, it)).transpose()?;
            let mode = file.mode.map(|it| it.0);
            // A watched file is a copy of a volume that no other host has.
            let own_name = || format!("{}:{}", host.name, path.rsplit('/').next().unwrap_or(&path));
            files.push(PlannedFile {
                path: absolute(&path, host),
                source,
                mode,
                owner,
                shared: file.shared.clone().or((file.watched == Some(true)).then(own_name)),
                size_bytes: file.size.map(|size| size.0),
            });
        }
        files.extend(crate::tenants::roots(host.written(document)));
        let image = document.setting(host.written(document), |given| given.image);
        if image.is_none() && scenario.places.root.is_some() {
            let cover = |path: &String| plain(path.clone(), FileSource::Tmpfs);
            files.extend(scenario.places.only_for_binds.iter().map(cover));
        }
        files.sort_by(|first, second| first.path.cmp(&second.path));
        let programs = host.written(document).processes.iter().flat_map(|process| {
            let probe = process.ready.as_ref().and_then(|ready| ready.run.as_ref()?.0.first());
            probe.into_iter().chain([&process.path.value])
        });
        let later =
            host.written(document).versions().filter_map(|(_, version)| version.path.as_deref());
        let own = programs.chain(later).filter(|path| path.contains('/') && !path.starts_with('/'));
        Ok(Self {
            image: image.map(|it| image_in_lower_layer(it)).unwrap_or_default(),
            files,
            working_directory: absolute(".", host),
            own_programs: own.map(|path| guest_path(path)).collect(),
            binds_named: document.setting(host.written(document), |given| given.bind_named)
                != Some(&false),
        })
    }

    /// Returns the view of a host that has been planned.
    pub fn planned(HostPlan { image, files, working_directory, .. }: HostPlan) -> Self {
        Self { image, files, working_directory, own_programs: BTreeSet::new(), binds_named: false }
    }

    /// Returns what one of the host's containers sees, unless that is the same. A pod's are not told apart.
    pub fn of_container(&self, container: &Container, is_pod: bool) -> Option<Self> {
        if is_pod || container.tenant.is_none() && container.mounts.is_empty() {
            return None;
        }
        let (root, mut own) = (container.tenant.as_ref().map_or("", |own| &own.root), self.clone());
        own.files.clear();
        for file in &self.files {
            match (below(&file.path, root), &file.source) {
                (Some(""), FileSource::Image(image)) => own.image = image.clone(),
                (Some(path), _) => {
                    own.files.push(PlannedFile { path: path.into(), ..file.clone() })
                }
                (None, _) => {}
            }
        }
        for (path, source) in &container.mounts {
            let lower = self.lower_path(source);
            own.files.extend(lower.map(|lower| plain(path.clone(), FileSource::Bind(lower))));
        }
        own.files.sort_by(|first, second| first.path.cmp(&second.path));
        Some(own)
    }

    /// What the host finds at `path`, given a way to `look` at the lower layer.
    pub fn look(&self, path: &str, look: &mut dyn FnMut(&str) -> Found) -> Found {
        let found = self.lower_path(path).map(|lower| look(&lower));
        let normal = without_dots(path);
        match (found, self.covering(&normal)) {
            _ if is_built_in(&normal) => Found::File { executable: true },
            (Some(Found::File { .. }), Some((PlannedFile { mode: Some(mode), .. }, ""))) => {
                Found::File { executable: mode & 0o111 != 0 }
            }
            (None, Some((PlannedFile { source: FileSource::Text(_), mode, .. }, ""))) => {
                Found::File { executable: mode.is_some_and(|mode| mode & 0o111 != 0) }
            }
            _ => found.unwrap_or(Found::Nothing),
        }
    }

    /// Whether anything is at or below `path` that the scenario has put there, by its `files`, by an
    /// image or by a root of its own.
    pub fn has_own(&self, path: &str, has_root: bool, look: &mut dyn FnMut(&str) -> Found) -> bool {
        let has_content =
            |file: &PlannedFile| matches!(file.source, FileSource::Bind(_) | FileSource::Text(_));
        let is_own = has_root || !self.image.is_empty() || self.covering(path).is_some();
        self.files.iter().any(|file| below(&file.path, path).is_some() && has_content(file))
            || is_own && self.look(path, look) != Found::Nothing
    }

    /// Where the lower layer has what the host finds at `path`. No `..` leads out of an image or a bind.
    pub fn lower_path(&self, path: &str) -> Option<String> {
        let normal = without_dots(path);
        match self.covering(&normal) {
            Some((
                PlannedFile {
                    source: FileSource::Bind(source) | FileSource::Image(source), ..
                },
                rest,
            )) => Some(format!("{source}{rest}")),
            Some(_) => None,
            None if is_built_in(&normal) => None,
            None if self.image.is_empty() => Some(path.into()),
            None if self.may_name(&normal) || below(&normal, &self.working_directory).is_some() => {
                Some(normal)
            }
            None => Some(format!("{}{path}", self.image)),
        }
    }

    /// The entry that hides the root at `path`, and the rest of the path.
    fn covering<'p>(&self, path: &'p str) -> Option<(&PlannedFile, &'p str)> {
        let mut files = self.files.iter().rev();
        let covering = files.find_map(|file| Some((file, below(path, &file.path)?)));
        let mut roots =
            self.files.iter().filter(|file| matches!(file.source, FileSource::Image(_)));
        covering
            .filter(|it| !matches!(it.0.source, FileSource::Directory | FileSource::Volume))
            .or_else(|| roots.find_map(|file| Some((file, below(path, &file.path)?))))
    }

    /// Whether a host with an image is given the file at `path` merely because the scenario names it.
    fn may_name(&self, path: &str) -> bool {
        let is_plain = below(path, SCENARIO_FOLDER).is_some_and(|rest| !rest.contains("/."));
        (is_plain && self.binds_named || self.own_programs.contains(path))
            && below(path, RUN_FOLDER).is_none()
    }

    /// An image sees nothing of the scenario's folder but what is bound to it. This binds, each in its
    /// own place, the programs and the other files there that the `processes` name.
    pub fn bind_named(&mut self, processes: &[ProcessPlan], look: &mut dyn FnMut(&str) -> Found) {
        if self.image.is_empty() {
            return;
        }
        let mut named =
            BTreeSet::from_iter(self.own_programs.iter().map(|path| ("", path.clone())));
        for process in processes {
            let tenant = process.lifecycle.container.as_ref().and_then(|own| own.tenant.as_ref());
            let root = tenant.map_or("", |tenant| &tenant.root);
            let directory = process.directory.as_ref().unwrap_or(&self.working_directory);
            let probe = match &process.lifecycle.ready {
                Readiness::Probe(probe) => &probe.arguments[..],
                _ => &[],
            };
            let texts = process.arguments.iter().chain(&process.environment).chain(probe);
            let paths = texts.flat_map(|text| crate::places::words_in(text)).map(|word| {
                without_dots(&if word.starts_with('/') {
                    word.into()
                } else {
                    format!("{directory}/{word}")
                })
            });
            named.extend(paths.chain(self.own_programs.iter().cloned()).map(|path| (root, path)));
        }
        named.retain(|(root, path)| {
            self.may_name(path)
                && self
                    .covering(&format!("{root}{path}"))
                    .is_none_or(|(file, _)| file.path == *root)
                && matches!(look(path), Found::File { .. })
        });
        for (root, path) in named {
            self.files.push(plain(format!("{root}{path}"), FileSource::Bind(path)));
        }
        self.files.sort_by(|first, second| first.path.cmp(&second.path));
    }
}

pub fn plain(path: String, source: FileSource) -> PlannedFile {
    PlannedFile { path, source, mode: None, owner: None, shared: None, size_bytes: None }
}

/// The rest of `path`, if it is at or below `top`.
fn below<'p>(path: &'p str, top: &str) -> Option<&'p str> {
    path.strip_prefix(top).filter(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// An absolute path with `.` and `..` worked out.
fn without_dots(path: &str) -> String {
    let mut names = Vec::new();
    for name in path.split('/') {
        match name {
            "" | "." => {}
            ".." => _ = names.pop(),
            _ => names.push(name),
        }
    }
    format!("/{}", names.join("/"))
}

/// The guest's path of a bind's source.
fn found(
    written: &Located<String>,
    source: &str,
    look: &mut dyn FnMut(&str) -> Found,
) -> Result<String, Mistake> {
    let path = guest_path(source);
    if matches!(path.split('/').nth(1), Some("proc" | "sys")) {
        let help =
            "guests have their own /proc and /sys; to show them a real file, bind a copy of it";
        return Err(written.mistake(format!("`{source}` would show the real machine"), help));
    }
    if path.is_empty() || look(&path) == Found::Nothing {
        let help = "name a file or a folder other than `/`, relative to the scenario";
        return Err(written.mistake(format!("`{source}` doesn't exist, or can't be bound"), help));
    }
    Ok(path)
}
