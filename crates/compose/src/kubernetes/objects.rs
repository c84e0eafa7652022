//! Reads manifests into objects, and keeps the contents of ConfigMaps and Secrets.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;
use tidelock_scenario::is_dns_name;

use super::namespace;
use super::workload::Workload;
use crate::omissions::Omissions;
use crate::tree::{self, Keys, Take};
use crate::{Error, Options, Result, STDIN, read_text};

/// When Helm makes an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    PreInstall,
    Install,
    PostInstall,
    Test,
}

impl Stage {
    /// Returns the last stage whose objects a pod of this one can use. What is installed waits for
    /// those of `post-install` hooks. No later stage begins while a hook waits.
    pub fn last_awaited(self) -> Self {
        if self == Self::Install { Self::PostInstall } else { self }
    }
}

#[derive(Clone)]
pub struct Object {
    pub kind: String,
    pub version: String,
    /// A custom resource may have the same kind as one of Kubernetes's own.
    pub is_built_in: bool,
    pub name: String,
    pub namespace: String,
    /// `None` for a hook of an upgrade, a rollback or a removal.
    pub stage: Option<Stage>,
    /// Orders the hooks of one stage.
    pub weight: i64,
    pub metadata: Keys,
    pub rest: Keys,
}

/// A Compose file has no `apiVersion` at its top. A manifest with a syntax error is still a manifest.
pub fn is_manifest(text: &str) -> bool {
    match tree::parse_all(text) {
        Ok(documents) => documents.iter().any(|top| top.get("apiVersion").is_some()),
        Err(_) => text.lines().any(|line| line.starts_with("apiVersion:")),
    }
}

/// As with `kubectl apply`, an object takes the place of an earlier one of its name.
pub fn read_all(options: &Options, omissions: &mut Omissions) -> Result<Vec<Object>> {
    let mut objects = Vec::new();
    for file in &options.files {
        let (place, text) = match file == Path::new(STDIN) {
            true => ("stdin".into(), Ok(options.stdin.clone())),
            false => (file.display().to_string(), read_text(file)),
        };
        let text = text.map_err(|error| error.within(&place))?;
        let documents = tree::parse_all(&text).map_err(|error| error.within(&place))?;
        let namespace = match &options.namespace {
            Some(given) => given.clone(),
            None => namespace::of_release(&text, &documents).map_err(|it| it.within(&place))?,
        };
        if options.namespace.is_none() && namespace != namespace::DEFAULT {
            omissions.add(
                &place,
                "namespace",
                format!("what names none is taken to be in `{namespace}`"),
            );
        }
        for (number, document) in (1..).zip(documents) {
            add(document, &namespace, &mut objects)
                .map_err(|error| error.within(format!("{place}, manifest {number}")))?;
        }
    }
    // `kubectl get` also lists what controllers have made of other objects.
    let titles = BTreeSet::from_iter(objects.iter().map(Object::title));
    objects.retain(|object| !object.is_made_by_one_of(&titles));
    Ok(objects)
}

fn add(document: Value, usual_namespace: &str, objects: &mut Vec<Object>) -> Result<()> {
    let mut rest = tree::mapping(document)?;
    let (kind, version) = (rest.take_required("kind")?, rest.take_required("apiVersion")?);
    if kind.ends_with("List") && rest.contains_key("items") {
        return tree::list(rest.take("items"))
            .into_iter()
            .try_for_each(|item| add(item, usual_namespace, objects));
    }
    let mut metadata = rest.take_mapping("metadata")?;
    if let Some(prefix) = metadata.take_text("generateName")? {
        let stem = prefix.trim_end_matches('-');
        let mut names = [stem.to_owned()]
            .into_iter()
            .chain((2..).map(|number: u32| format!("{stem:.57}-{number}")));
        let free = names.find(|name| objects.iter().all(|other| other.name != *name));
        metadata.entry("name").or_insert(free.into());
        metadata.insert("generateName".into(), prefix.into());
    }
    let name = metadata.take_required("name")?;
    let namespace = metadata.take_text("namespace")?.filter(|name| !name.is_empty());
    let namespace = dns_name(namespace.unwrap_or(usual_namespace.into()))?;
    let annotation = |key: &str| metadata.get("annotations").and_then(|all| all[key].as_str());
    let stages = annotation("helm.sh/hook").map_or(BTreeSet::from([Stage::Install]), |hooks| {
        BTreeSet::from_iter(hooks.split(',').filter_map(|hook| match hook.trim() {
            "pre-install" => Some(Stage::PreInstall),
            "post-install" => Some(Stage::PostInstall),
            "test" | "test-success" => Some(Stage::Test),
            _ => None,
        }))
    });
    let stage = stages.first().copied();
    let weight = annotation("helm.sh/hook-weight").and_then(|text| text.parse().ok()).unwrap_or(0);
    let is_built_in = !version.contains('.');
    let object =
        Object { kind, version, is_built_in, name, namespace, stage, weight, metadata, rest };
    objects.retain(|earlier| earlier.identity() != object.identity());
    // A hook that runs does so at each of its stages.
    let later = stages.into_iter().skip(1).filter(|_| matches!(&*object.kind, "Job" | "Pod"));
    let again = Vec::from_iter(later.map(|stage| Object { stage: Some(stage), ..object.clone() }));
    objects.extend([object].into_iter().chain(again));
    Ok(())
}

pub fn dns_name(name: String) -> Result<String> {
    match is_dns_name(&name) {
        true => Ok(name),
        false => Err(Error::new(format!("`{name}` is no name that Kubernetes allows"))),
    }
}

impl Object {
    pub fn title(&self) -> String {
        format!("{}/{}", self.kind, self.name)
    }

    fn identity(&self) -> impl PartialEq {
        let prefix = self.metadata.get("generateName");
        (&self.kind, self.is_built_in, &self.namespace, &self.name, prefix, self.stage)
    }

    fn is_made_by_one_of(&self, titles: &BTreeSet<String>) -> bool {
        const CONTROLLERS: [&str; 6] = [
            "Deployment",
            "ReplicaSet",
            "ReplicationController",
            "StatefulSet",
            "DaemonSet",
            "Job",
        ];
        let owners = self.metadata.get("ownerReferences").and_then(Value::as_array);
        let mut owners = owners
            .into_iter()
            .flatten()
            .filter_map(|owner| owner["kind"].as_str().zip(owner["name"].as_str()));
        matches!(&*self.kind, "Pod" | "ReplicaSet")
            && owners.any(|(kind, name)| {
                CONTROLLERS.contains(&kind) && titles.contains(&format!("{kind}/{name}"))
            })
    }

    /// Whether it has a template for pods, as a CronJob and many custom resources do.
    pub fn has_pods(&self) -> bool {
        let has = |pointer| self.rest.get("spec").and_then(|spec| spec.pointer(pointer)).is_some();
        has("/jobTemplate") || has("/template/spec/containers")
    }
}

pub type Entries = BTreeMap<String, Vec<u8>>;

/// ConfigMaps and Secrets, by kind, namespace and name, and then by when they are made.
#[derive(Default)]
pub struct Stores(BTreeMap<[String; 3], BTreeMap<Option<Stage>, Entries>>);

impl Stores {
    pub fn add(&mut self, mut object: Object) -> Result<()> {
        let (encoded, plain) =
            if object.kind == "Secret" { ("data", "stringData") } else { ("binaryData", "data") };
        let mut entries = Entries::new();
        for section in [encoded, plain] {
            for (key, value) in object.rest.take_mapping(section)? {
                let text = if value.is_null() { String::new() } else { tree::text(value)? };
                let bytes = match section == encoded {
                    true => BASE64_STANDARD
                        .decode(text.replace(['\n', '\r'], ""))
                        .map_err(|_| Error::new(format!("`{key}` is not in base64")))?,
                    false => text.into_bytes(),
                };
                entries.insert(key, bytes);
            }
        }
        self.0
            .entry([object.kind, object.namespace, object.name])
            .or_default()
            .insert(object.stage, entries);
        Ok(())
    }

    /// Returns the entries of the store that `reference` names. It and each of `keys` must be there,
    /// unless the reference is optional.
    pub fn entries(
        &self,
        kind: &str,
        Workload { namespace, stage, .. }: &Workload,
        reference: &mut Keys,
        keys: &[String],
    ) -> Result<Entries> {
        let name = reference
            .take_text("secretName")?
            .map_or_else(|| reference.take_required("name"), Ok)?;
        let found = self.0.get(&[kind, namespace, &name].map(String::from));
        let latest = stage.last_awaited();
        let when = found.map_or("", |_| ", at the stage at which Helm makes this pod");
        let found = found.and_then(|made| Some(made.range(..=Some(latest)).next_back()?.1));
        if reference.take_flag("optional")? == Some(true) {
            return Ok(found.cloned().unwrap_or_default());
        }
        let entries = found.ok_or_else(|| {
            Error::new(format!(
                "the manifests have no {kind} `{name}` in the namespace `{namespace}`{when}"
            ))
            .help("write a manifest for it, and import that file too")
        })?;
        match keys.iter().find(|key| !entries.contains_key(*key)) {
            Some(key) => Err(Error::new(format!("{kind}/{name} has no key `{key}`"))),
            None => Ok(entries.clone()),
        }
    }
}

/// Returns `None` for what a scenario can't hold.
pub fn as_text(bytes: &[u8]) -> Option<String> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).map(String::from)
}
