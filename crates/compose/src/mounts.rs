//! Volumes, bind mounts, tmpfs, configs and secrets, as a host's `files`.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde_json::{Value, json};
use tidelock_scenario::escape_placeholders;

use crate::project::long;
use crate::service::Translator;
use crate::settings::size;
use crate::tree::{self, Keys, Take};
use crate::{Error, Result, relative_to};

/// These describe the real machine, which no guest may see.
const MACHINES_OWN: [&str; 3] = ["/proc", "/sys", "/dev"];

/// That of `/dev/shm`, in Docker and in Kubernetes.
pub const DEFAULT_SHM_SIZE: &str = "64 MiB";

/// Returns the entry of `files` for `/dev/shm`.
pub fn shared_memory(size: &str) -> Value {
    json!({ "type": "tmpfs", "mode": "1777", "owner": "0:0", "size": size })
}

/// `[SOURCE:]TARGET[:OPTIONS]` as a mapping.
pub fn long_syntax(volume: Value) -> Result<Value> {
    let Value::String(short) = &volume else { return tree::mapping(volume).map(Value::Object) };
    let (source, target, options) = match Vec::from_iter(short.split(':'))[..] {
        [target] => (None, target, ""),
        [target, options] if target.starts_with('/') && !options.starts_with('/') => {
            (None, target, options)
        }
        [source, target] => (Some(source), target, ""),
        [source, target, options] => (Some(source), target, options),
        _ => return Err(Error::new(format!("the volume `{short}` has too many colons"))),
    };
    if source.is_some() && !target.starts_with('/') {
        return Err(Error::new(format!("the target of the volume `{short}` must begin with `/`")));
    }
    let is_path = source.is_some_and(|source| source.starts_with(['.', '/', '~']));
    let has = |option| options.split(',').any(|it| it == option).then_some("true");
    Ok(json!({
        "type": if is_path { "bind" } else { "volume" },
        "source": source,
        "target": target,
        "read_only": has("ro"),
        "volume": has("nocopy").map(|it| json!({ "nocopy": it })),
    }))
}

/// Each is by the guest's paths.
pub struct Mounts {
    pub files: Keys,
    pub read_only: BTreeSet<String>,
    pub nocopy: BTreeSet<String>,
}

impl Translator<'_> {
    /// Of two entries for one path, the later wins.
    pub(crate) fn files(&mut self) -> Result<Mounts> {
        let (mut files, mut read_only, mut nocopy) =
            (Keys::new(), BTreeSet::new(), BTreeSet::new());
        let mut add = |target: &str, file, is_read_only| {
            let path = absolute_in_image(target);
            _ = if is_read_only { read_only.insert(path.clone()) } else { read_only.remove(&path) };
            files.insert(path, file)
        };
        for target in self.image.config.volumes.iter().flat_map(BTreeMap::keys) {
            add(target, json!({ "type": "volume" }), false);
        }
        let is_own = self.keys.get("ipc").is_none_or(|it| it == "private" || it == "shareable");
        let mut volumes = self.keys.get("volumes").and_then(Value::as_array).into_iter().flatten();
        let is_covered = volumes.any(|it| it["target"] == "/dev/shm" || it["target"] == "/dev");
        let default = (is_own && !is_covered).then(|| DEFAULT_SHM_SIZE.into());
        if let Some(size) = size(self.keys.take_text("shm_size")?.as_deref())?.or(default) {
            add("/dev/shm", shared_memory(&size), false);
        }
        for volume in tree::list(self.keys.take("volumes")) {
            let mut volume = tree::mapping(volume)?;
            let target = volume.take_text("target")?;
            let target = target.ok_or_else(|| Error::new("a volume has no `target`"))?;
            let is_read_only = volume.take_flag("read_only")? == Some(true);
            let mut options = volume.take_mapping("volume")?;
            nocopy.remove(&absolute_in_image(&target));
            if options.take_flag("nocopy")? == Some(true) {
                nocopy.insert(absolute_in_image(&target));
            }
            volume.extend((!options.is_empty()).then(|| ("volume".into(), options.into())));
            self.volume(&mut volume)?.map(|file| add(&target, file, is_read_only));
            self.omissions.leftovers_below(self.name, "volumes.", &volume);
        }
        for mount in self.keys.take_texts("tmpfs")? {
            let (target, options) = mount.split_once(':').unwrap_or((&mount, ""));
            add(target, self.tmpfs(mount_options(options)), false);
        }
        let project = self.project;
        for (kind, definitions, directory) in
            [("configs", &project.configs, "/"), ("secrets", &project.secrets, "/run/secrets")]
        {
            for grant in tree::list(self.keys.take(kind)) {
                let mut grant = tree::mapping(long(grant, "source"))?;
                let source = grant.take_text("source")?.unwrap_or_default();
                let target =
                    Path::new(directory).join(grant.take_text("target")?.unwrap_or(source.clone()));
                let missing =
                    || Error::new(format!("`{source}` is not among the top-level `{kind}`"));
                let definition = definitions.get(&source).ok_or_else(missing)?;
                match self.granted(definition, &mut grant)? {
                    Some(file) => {
                        _ = add(&target.to_string_lossy(), file, definition["file"].is_string())
                    }
                    None => self.omit(kind, format!("`{source}` is external; add it to `files`")),
                }
            }
        }
        Ok(Mounts { files, read_only, nocopy })
    }

    fn volume(&mut self, volume: &mut Keys) -> Result<Option<Value>> {
        let source = volume.take_text("source")?.unwrap_or_default();
        Ok(match volume.take_text("type")?.as_deref() {
            Some("bind") => self.bind(&source),
            Some("tmpfs") => {
                let mut options = volume.take_mapping("tmpfs")?;
                let mode = options.take_text("mode")?;
                options.insert("mode".into(), json!(mode.as_deref().map(octal)));
                let texts = options.iter().filter_map(|(key, it)| Some((&**key, it.as_str()?)));
                Some(self.tmpfs(texts))
            }
            Some("volume") | None => self.named_volume(&source)?,
            Some(other) => {
                self.omit("volumes", format!("a mount of type `{other}` is left out"));
                None
            }
        })
    }

    /// A new volume starts with what the image has at its place, and outlasts restarts.
    fn named_volume(&mut self, name: &str) -> Result<Option<Value>> {
        let mut definition =
            tree::mapping(self.project.volumes.get(name).cloned().unwrap_or_default())?;
        let mut options = definition.take_mapping("driver_opts")?;
        let (flags, device) = (options.take_text("o")?, options.take_text("device")?);
        let flags = flags.unwrap_or_default();
        let is_bind = mount_options(&flags).any(|(it, _)| matches!(it, "bind" | "rbind"));
        if let (true, Some(device)) = (is_bind, &device) {
            return Ok(self.bind(&self.project.directory.join(device).to_string_lossy()));
        }
        if options.take("type") == "tmpfs" {
            return Ok(Some(self.tmpfs(mount_options(&flags))));
        }
        let is_foreign =
            device.is_some() || definition.get("driver").is_some_and(|driver| driver != "local");
        if is_foreign || definition.get("external").is_some_and(|it| it != "false") {
            self.omit("volumes", format!("`{name}` starts as a new volume would"));
        }
        Ok(Some(json!({ "type": "volume" })))
    }

    fn bind(&mut self, source: &str) -> Option<Value> {
        let path = Path::new(source);
        let is_special =
            path.metadata().map_or(source.ends_with(".sock"), |it| !it.is_file() && !it.is_dir());
        if is_special || source == "/" || MACHINES_OWN.iter().any(|own| path.starts_with(own)) {
            self.omit("volumes", format!("{source} is left out: guests see only ordinary files"));
            return None;
        }
        if !path.exists() {
            self.omit("volumes", format!("{source} doesn't exist, so a directory takes its place"));
            return Some(json!({ "type": "volume" }));
        }
        Some(self.existing(path))
    }

    /// Guests see real files as readable by all. A daemon refuses a key that is, so a private file says so.
    fn existing(&self, path: &Path) -> Value {
        let private = path.metadata().ok().filter(|it| it.is_file() && it.mode() & 0o007 == 0);
        let own_uid = self.project.directory.metadata().map(|it| it.uid()).ok();
        let foreign = private.as_ref().filter(|it| Some(it.uid()) != own_uid);
        json!({
            "bind": escape_placeholders(&relative_to(&self.project.directory, path)),
            "owner": foreign.map(|it| format!("{}:{}", it.uid(), it.gid())),
            "mode": private.map(|it| format!("{:o}", it.mode() & 0o777)),
        })
    }

    fn tmpfs<'o>(&mut self, options: impl Iterator<Item = (&'o str, &'o str)>) -> Value {
        let mut options = BTreeMap::from_iter(options);
        let mode = options.remove("mode");
        let owner = owner(options.remove("uid"), options.remove("gid"));
        // A share of the machine's memory is no size.
        let size = size(options.get("size").copied()).inspect(|_| _ = options.remove("size")).ok();
        for option in options.keys().filter(|it| !["", "rw", "exec"].contains(it)) {
            self.omit(
                &format!("tmpfs.{option}"),
                "of a tmpfs's limits, only a size in bytes is heeded",
            );
        }
        json!({ "type": "tmpfs", "mode": mode, "owner": owner, "size": size })
    }

    /// A config or a secret, unless only the container engine has its contents.
    fn granted(&mut self, definition: &Value, grant: &mut Keys) -> Result<Option<Value>> {
        let of_variable = |name: &str| {
            let unset =
                || Error::new(format!("the variable {name}, of a config or a secret, is not set"));
            self.project.variables.values.get(name).map(String::as_str).ok_or_else(unset)
        };
        let text = definition["environment"].as_str().map(of_variable).transpose()?;
        let mut file = match (definition["file"].as_str(), text.or(definition["content"].as_str()))
        {
            (Some(path), _) => self.existing(path.as_ref()),
            (None, Some(text)) => json!({ "text": escape_placeholders(text), "mode": "444" }),
            (None, None) => return Ok(None),
        };
        let (uid, gid) = (grant.take_text("uid")?, grant.take_text("gid")?);
        if let Some(owner) = owner(uid.as_deref(), gid.as_deref()) {
            file["owner"] = json!(owner);
        }
        if let Some(mode) = grant.take_text("mode")? {
            file["mode"] = json!(mode);
        }
        Ok(Some(file))
    }
}

/// `a=1,b` as names and values.
fn mount_options(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split(',').map(|option| option.split_once('=').unwrap_or((option, "")))
}

fn owner(uid: Option<&str>, gid: Option<&str>) -> Option<String> {
    uid.or(gid).map(|_| format!("{}:{}", uid.unwrap_or("0"), gid.unwrap_or("0")))
}

/// To YAML, a number is octal only if it begins with a zero.
pub fn octal(mode: &str) -> String {
    match mode.parse::<u32>() {
        Ok(decimal) if !mode.starts_with('0') => format!("{decimal:o}"),
        _ => mode.into(),
    }
}

/// With no final slash, so that one path is one key.
pub fn absolute_in_image(path: &str) -> String {
    let names = path.split('/').filter(|name| !matches!(*name, "" | "."));
    format!("/{}", Vec::from_iter(names).join("/"))
}
