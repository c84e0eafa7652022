//! Loads Compose files into one project: variables, `include`, `extends`, overrides and profiles.
//!
//! Each service is put into its long syntax, with absolute paths, as soon as it is read. Merging and
//! translating then have only one form to deal with.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

use serde_json::{Value, json};

use crate::omissions::Omissions;
use crate::tree::{self, Keys, Take};
use crate::variables::Variables;
use crate::{Error, Options, Result, absolute, mounts};

/// How many files `include` and `extends` may load. More means that they go round in a circle.
const MAX_LOADS: u32 = 200;
/// In a merge, a later list of these takes the place of an earlier one. Other lists add up.
const REPLACED: [&str; 3] = ["command", "entrypoint", "test"];

pub type Services = BTreeMap<String, Keys>;

pub struct Project {
    pub name: String,
    /// Absolute. It becomes the scenario's folder.
    pub directory: PathBuf,
    pub variables: Variables,
    /// The values of variables that the files use and don't have themselves. Any may be a secret of the user's.
    pub users_values: Vec<String>,
    /// Those that the chosen profiles enable.
    pub services: Services,
    pub networks: Keys,
    pub volumes: Keys,
    pub configs: Keys,
    pub secrets: Keys,
    /// The other keys of the top level.
    pub rest: Keys,
}

impl Project {
    pub fn load(options: &Options, omissions: &mut Omissions) -> Result<Self> {
        let first = options.files.first().ok_or_else(|| Error::new("name a Compose file"))?;
        let directory = directory_of(first)?;
        let inherited = Variables { values: options.environment.clone(), ..Variables::default() };
        let mut variables = with_env_files(inherited, &directory, &options.env_files)?;
        let name = project_name(&options.files, &directory, &mut variables)?;
        variables.values.insert("COMPOSE_PROJECT_NAME".into(), name.clone());

        let mut loader = Loader { variables, loads: &Cell::new(0) };
        let mut top = loader.load_all(&options.files, &directory)?;
        tree::forget_tags(&mut top);
        let Loader { variables, .. } = loader;
        for name in &variables.unset {
            omissions.add("the environment", name, "it is not set, so it stands for nothing");
        }
        report_override_file(options, first, omissions);
        top.retain(|key, _| !matches!(key.as_str(), "name" | "version"));
        let services = enabled(top.take_mapping("services")?, options, &variables, omissions)?;
        Ok(Self {
            name,
            users_values: users_values(&variables, &options.files, &directory),
            directory,
            variables,
            services,
            networks: top.take_mapping("networks")?,
            volumes: top.take_mapping("volumes")?,
            configs: top.take_mapping("configs")?,
            secrets: top.take_mapping("secrets")?,
            rest: top,
        })
    }
}

fn users_values(variables: &Variables, files: &[PathBuf], directory: &Path) -> Vec<String> {
    let own = Some(directory.join(".env")).filter(|file| !file.is_symlink());
    let texts = String::from_iter(files.iter().chain(&own).flat_map(|file| crate::read_text(file)));
    variables.inserted.borrow().iter().filter(|value| !texts.contains(*value)).cloned().collect()
}

pub fn directory_of(file: &Path) -> Result<PathBuf> {
    absolute(file.parent().filter(|it| *it != Path::new("")).unwrap_or(".".as_ref()))
}

/// Adds the variables that `files` define, or else `.env`. Those that are set already win.
fn with_env_files(mut given: Variables, directory: &Path, files: &[PathBuf]) -> Result<Variables> {
    let default = Some(directory.join(".env")).filter(|it| files.is_empty() && it.is_file());
    let mut values = BTreeMap::new();
    for file in files.iter().chain(&default) {
        values = given.read_file(file, false, values)?;
    }
    values.append(&mut given.values);
    Ok(Variables { values, ..given })
}

fn project_name(files: &[PathBuf], directory: &Path, variables: &mut Variables) -> Result<String> {
    let documents = files.iter().map(|file| read(file)).collect::<Result<Vec<_>>>()?;
    let mut names = documents.into_iter().flatten().filter_map(|mut top| top.remove("name"));
    let mut written = names.next_back().unwrap_or_default();
    variables.apply(&mut written)?;
    let of_directory = directory.file_name().unwrap_or_default().to_string_lossy();
    let given = variables.values.get("COMPOSE_PROJECT_NAME").map(String::as_str);
    let mut name = given.or(written.as_str()).unwrap_or(&of_directory).to_ascii_lowercase();
    name.retain(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
    Ok(name.trim_start_matches(['-', '_']).into())
}

fn read(file: &Path) -> Result<Vec<Keys>> {
    let parsed = crate::read_text(file).and_then(|text| tree::parse(&text));
    parsed.map_err(|error| error.within(file.display()))
}

/// Compose merges `compose.override.yaml` only if no file is named, and here one always is.
fn report_override_file(options: &Options, first: &Path, omissions: &mut Omissions) {
    for file in ["override.yaml", "override.yml"].map(|it| first.with_extension(it)) {
        if file.is_file() && options.files.len() == 1 {
            let reason = "name it after the first file, to have it merged";
            omissions.add("the project", &file.display().to_string(), reason);
        }
    }
}

fn enabled(
    all: Keys,
    options: &Options,
    variables: &Variables,
    omissions: &mut Omissions,
) -> Result<Services> {
    let listed = variables.values.get("COMPOSE_PROFILES").into_iter().flat_map(|it| it.split(','));
    let listed = listed.map(str::trim).filter(|_| options.profiles.is_empty());
    let chosen = Vec::from_iter(options.profiles.iter().map(String::as_str).chain(listed));
    let mut services = Services::new();
    for (name, service) in all {
        let mut service = tree::mapping(service)?;
        let profiles = service.take_texts("profiles")?;
        let is_chosen = |it: &String| chosen.contains(&it.as_str()) || chosen.contains(&"*");
        if profiles.is_empty() || profiles.iter().any(is_chosen) {
            services.insert(name, service);
        } else {
            let reason = format!("the service is left out without `--profile {}`", profiles[0]);
            omissions.add(&name, "profiles", reason);
        }
    }
    if let Some(name) = options.scales.keys().find(|name| !services.contains_key(*name)) {
        return Err(Error::new(format!("--scale names `{name}`, which is no service")));
    }
    if services.is_empty() {
        return Err(Error::new("there is no service").help("add `services`, or give --profile"));
    }
    Ok(services)
}

struct Loader<'a> {
    variables: Variables,
    loads: &'a Cell<u32>,
}

impl Loader<'_> {
    /// Relative paths in all of the files start at `directory`.
    fn load_all(&mut self, files: &[PathBuf], directory: &Path) -> Result<Keys> {
        let mut merged = Keys::new();
        for file in files {
            for mut top in self.load(file, directory)? {
                let complete = self.complete(&mut top, directory);
                merge(&mut merged, complete.map_err(|error| error.within(file.display()))?);
                merge(&mut merged, top);
            }
        }
        let services = merged.get_mut("services").and_then(Value::as_object_mut);
        for (name, service) in services.into_iter().flatten().filter(|it| it.1.is_object()) {
            self.read_env_files(service).map_err(|it| it.within(format!("service `{name}`")))?;
        }
        Ok(merged)
    }

    /// Puts one entry with all `values` in the place of those of `env_file`. A file can use the project's
    /// variables, then the service's `environment`, and then what has been defined so far.
    fn read_env_files(&mut self, service: &mut Value) -> Result<()> {
        let (mut scope, mut values) = (self.variables.clone(), BTreeMap::new());
        for (name, value) in service["environment"].as_object().into_iter().flatten() {
            if let Some(value) = value.as_str() {
                scope.values.entry(name.clone()).or_insert(value.into());
            }
        }
        // A file that is named again is read once, at its first place.
        let mut entries = Vec::<Value>::new();
        for entry in tree::list(service["env_file"].take()) {
            match entries
                .iter_mut()
                .find(|it| it["path"].is_string() && it["path"] == entry["path"])
            {
                Some(first) => *first = entry,
                None => entries.push(entry),
            }
        }
        for entry in entries {
            match entry["path"].as_str() {
                Some(path) => {
                    values = scope.read_file(path.as_ref(), entry["format"] == "raw", values)?
                }
                // An included project has read these.
                None => {
                    for (name, value) in entry["values"].as_object().into_iter().flatten() {
                        values.insert(name.clone(), tree::text(value.clone())?);
                    }
                }
            }
        }
        self.variables.unset = scope.unset;
        service["env_file"] = json!([{ "values": values }]);
        Ok(())
    }

    /// Resolves `extends` in `top`, and returns what it includes.
    fn complete(&mut self, top: &mut Keys, directory: &Path) -> Result<Keys> {
        let written = top.take_mapping("services")?;
        let extended = written.keys().map(|name| {
            Ok((name.clone(), Value::Object(self.extended(name, &written, directory, 0)?)))
        });
        top.insert("services".into(), extended.collect::<Result<_>>()?);
        let mut included = Keys::new();
        for entry in tree::list(top.take("include")) {
            merge(&mut included, self.include(entry, directory)?);
        }
        Ok(included)
    }

    /// Returns each document of the file. They are merged as files are.
    fn load(&mut self, file: &Path, directory: &Path) -> Result<Vec<Keys>> {
        if self.loads.replace(self.loads.get() + 1) > MAX_LOADS {
            return Err(Error::new("`include` or `extends` goes round in a circle"));
        }
        let documents = read(file)?.into_iter().map(|top| self.normalise(top, directory));
        documents.collect::<Result<_>>().map_err(|error| error.within(file.display()))
    }

    fn normalise(&mut self, mut top: Keys, directory: &Path) -> Result<Keys> {
        top.retain(|key, _| !key.starts_with("x-"));
        let mut top = Value::Object(top);
        self.variables.apply(&mut top)?;
        let mut top = tree::mapping(top)?;
        for kind in ["configs", "secrets"] {
            let definitions = top.get_mut(kind).and_then(Value::as_object_mut);
            for file in definitions.into_iter().flatten().filter_map(|it| it.1.get_mut("file")) {
                *file = json!(self.path(directory, &tree::text(file.take())?));
            }
        }
        let services = top.take_mapping("services")?.into_iter().map(|(name, service)| {
            let long = tree::mapping(service).and_then(|it| self.long_syntax(it, directory));
            let long = long.map_err(|error| error.within(format!("service `{name}`")))?;
            Ok((name, Value::Object(long)))
        });
        let services = services.collect::<Result<_>>()?;
        top.insert("services".into(), services);
        Ok(top)
    }

    fn long_syntax(&mut self, mut service: Keys, directory: &Path) -> Result<Keys> {
        let mut env_files = Vec::new();
        for entry in tree::list(service.take("env_file")) {
            let mut entry = tree::mapping(long(entry, "path"))?;
            let path = self.path(directory, &entry.take_text("path")?.unwrap_or_default());
            if entry.take_flag("required")? != Some(false) || Path::new(&path).exists() {
                env_files.push(json!({ "path": path, "format": entry.take("format") }));
            }
        }
        service.insert("env_file".into(), env_files.into());
        let volumes = tree::list(service.take("volumes")).into_iter().map(|volume| {
            let mut volume = mounts::long_syntax(volume)?;
            if let (true, Some(source)) = (volume["type"] == "bind", volume["source"].as_str()) {
                volume["source"] = json!(self.path(directory, source));
            }
            Ok(volume)
        });
        let volumes = volumes.collect::<Result<_>>()?;
        service.insert("volumes".into(), volumes);
        let tmpfs = tree::list(service.take("tmpfs"));
        service.insert("tmpfs".into(), tmpfs.into());
        for (key, separators) in [
            ("environment", &['='][..]),
            ("sysctls", &['=']),
            ("depends_on", &[]),
            ("networks", &[]),
        ] {
            let entries = as_entries(service.take(key), separators).map_err(|it| it.within(key))?;
            service.insert(key.into(), entries.into_iter().collect());
        }
        // A bare name is short for a condition, and so replaces that of an earlier file.
        for (_, dependency) in service["depends_on"].as_object_mut().into_iter().flatten() {
            if dependency.is_null() {
                *dependency = json!({ "condition": "service_started", "required": "true" });
            }
        }
        // A bare name takes its value from the project that this file belongs to.
        for (name, value) in service["environment"].as_object_mut().into_iter().flatten() {
            if value.is_null() {
                *value = json!(self.variables.values.get(name));
            }
        }
        let extra_hosts = as_entries(service.take("extra_hosts"), &['=', ':']);
        let mut by_name = BTreeMap::<String, Vec<Value>>::new();
        for (name, addresses) in extra_hosts.map_err(|it| it.within("extra_hosts"))? {
            by_name.entry(name).or_default().extend(tree::list(addresses));
        }
        service.insert("extra_hosts".into(), by_name.into_iter().collect());
        Ok(service)
    }

    /// The service called `name`, merged over all that it extends.
    fn extended(&mut self, name: &str, all: &Keys, directory: &Path, depth: u32) -> Result<Keys> {
        let missing = || Error::new(format!("`extends` names `{name}`, which is no service"));
        let mut service = tree::mapping(all.get(name).ok_or_else(missing)?.clone())?;
        let mut extends = tree::mapping(long(service.take("extends"), "service"))?;
        let Some(base) = extends.take_text("service")? else { return Ok(service) };
        if depth > MAX_LOADS {
            return Err(Error::new("`extends` goes round in a circle"));
        }
        let mut base = match extends.take_text("file")? {
            None => self.extended(&base, all, directory, depth + 1)?,
            Some(file) => {
                let file = PathBuf::from(self.path(directory, &file));
                let directory = directory_of(&file)?;
                let mut top = Keys::new();
                self.load(&file, &directory)?
                    .into_iter()
                    .for_each(|document| merge(&mut top, document));
                let all = top.take_mapping("services")?;
                self.extended(&base, &all, &directory, depth + 1)?
            }
        };
        merge(&mut base, service);
        Ok(base)
    }

    /// An included file is a project of its own, with its own directory and `.env`.
    fn include(&mut self, entry: Value, directory: &Path) -> Result<Keys> {
        let mut entry = tree::mapping(long(entry, "path"))?;
        let mut paths = |key| -> Result<Vec<PathBuf>> {
            Ok(entry.take_texts(key)?.iter().map(|it| self.path(directory, it).into()).collect())
        };
        let (files, env_files) = (paths("path")?, paths("env_file")?);
        let first = files.first().ok_or_else(|| Error::new("an `include` has no `path`"))?;
        let own = paths("project_directory")?.pop().map_or_else(|| directory_of(first), Ok)?;
        let variables = with_env_files(self.variables.clone(), &own, &env_files)?;
        let mut loader = Loader { variables, loads: self.loads };
        let included = loader.load_all(&files, &own)?;
        self.variables.unset = loader.variables.unset;
        Ok(included)
    }

    /// `path` made absolute, without looking at any file.
    fn path(&self, directory: &Path, path: &str) -> String {
        let whole = match (Path::new(path).strip_prefix("~"), self.variables.values.get("HOME")) {
            (Ok(rest), Some(home)) => Path::new(home).join(rest),
            _ => directory.join(path),
        };
        let mut normal = PathBuf::new();
        for component in whole.components() {
            match component {
                Component::ParentDir => _ = normal.pop(),
                _ => normal.push(component),
            }
        }
        normal.to_string_lossy().into_owned()
    }
}

/// A string is short for a mapping that has it under `key`.
pub fn long(value: Value, key: &str) -> Value {
    if value.is_string() { json!({ key: value }) } else { value }
}

/// A list of `KEY=value` or `KEY` is short for a mapping. Any of `separators` may take the place of `=`.
fn as_entries(value: Value, separators: &[char]) -> Result<Vec<(String, Value)>> {
    let Value::Array(items) = value else { return tree::mapping(value).map(Vec::from_iter) };
    let entry = |item: String| match item.split_once(separators) {
        Some((key, value)) => (key.to_owned(), value.into()),
        None => (item, Value::Null),
    };
    items.into_iter().map(|item| tree::text(item).map(entry)).collect()
}

fn merge(earlier: &mut Keys, later: Keys) {
    for key in later.keys().filter_map(|key| key.strip_prefix(tree::REPLACES)) {
        earlier.remove(key);
    }
    for (key, later) in later {
        let is_replaced = REPLACED.contains(&key.as_str());
        match (earlier.entry(key).or_insert(Value::Null), later) {
            (Value::Object(earlier), Value::Object(later)) => merge(earlier, later),
            (Value::Object(_), Value::Null) => {}
            (Value::Array(earlier), Value::Array(later)) if !is_replaced => earlier.extend(later),
            (earlier, later) => *earlier = later,
        }
    }
}
