//! What one host sees that others don't: its image, and the `files` that are laid over its root.

use std::collections::BTreeMap;
use std::ops::Range;

use tidelock_protocol::world::{FileOwner, FileSource, HOSTS_FOLDER, PlannedFile, SCENARIO_FOLDER};

use crate::document::values::Owner;
use crate::document::{DirectoryKind, Document, File, Located, Settings};
use crate::error::{Mistake, Result};
use crate::hosts::HostInstance;
use crate::placeholders::Filler;
use crate::places::{guest_path, image_in_lower_layer};
use crate::{Found, ReadSideFile, Scenario};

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

fn check_path(path: &str, bytes: &Range<usize>) -> Result<()> {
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
    let entry = |(written, file): &'a (Located<String>, File)| {
        let path = Filler::new(&scenario.hosts, host, &written.bytes).text(written)?;
        check_path(&path, &written.bytes).map(|()| (path, file))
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
    let start =
        if path.starts_with('/') { String::new() } else { format!("{HOSTS_FOLDER}/{}", host.name) };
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

pub struct View {
    /// As in the host's plan.
    pub image: String,
    pub files: Vec<PlannedFile>,
}

impl View {
    pub fn of(
        scenario: &Scenario,
        host: &HostInstance,
        look: &mut dyn FnMut(&str) -> Found,
    ) -> Result<Self> {
        let document = &scenario.document;
        let mut files = Vec::new();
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
            files.push(PlannedFile { path: absolute(&path, host), source, mode, owner });
        }
        files.sort_by(|first, second| first.path.cmp(&second.path));
        let image = document.setting(host.written(document), |given| given.image);
        Ok(Self { image: image.map(|it| image_in_lower_layer(it)).unwrap_or_default(), files })
    }

    /// What the host finds at `path`, given a way to `look` at the lower layer.
    pub fn look(&self, path: &str, look: &mut dyn FnMut(&str) -> Found) -> Found {
        let below =
            |top: &str| path.strip_prefix(top).filter(|it| it.is_empty() || it.starts_with('/'));
        let covering = self.files.iter().rev().find_map(|file| Some((file, below(&file.path)?)));
        let is_roots = |source| matches!(source, &FileSource::Directory | &FileSource::Volume);
        let Some((file, rest)) = covering.filter(|it| !is_roots(&it.0.source)) else {
            let is_scenarios = below(SCENARIO_FOLDER).or(below("/outside")).is_some();
            return if is_scenarios { look(path) } else { look(&format!("{}{path}", self.image)) };
        };
        let found = match &file.source {
            FileSource::Bind(source) => look(&format!("{source}{rest}")),
            FileSource::Text(_) if rest.is_empty() => Found::File { executable: false },
            _ => Found::Nothing,
        };
        match (found, file.mode) {
            (Found::File { .. }, Some(mode)) if rest.is_empty() => {
                Found::File { executable: mode & 0o111 != 0 }
            }
            _ => found,
        }
    }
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
