//! Finds the images in an archive: their names, their layers and their configurations.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidelock_untrusted::{Allowance, budget, invalid};

use super::digest::{Digesting, digest_in_name, digest_of};
use crate::archive::Archive;
use crate::{Error, Result};

const DOCKER_MANIFEST: &str = "manifest.json";
const OCI_INDEX: &str = "index.json";
/// How many indexes and manifests are read. Indexes may hold indexes, and a damaged one itself.
const MAX_DOCUMENTS: usize = 256;
/// What all of them together may unpack to, however small the archive. Many images can name one configuration.
const DOCUMENTS_FLOOR_BYTES: u64 = 16 << 20;
/// Guests have a processor of the level x86-64-v3.
const GUESTS_LEVEL: u32 = 3;
/// The first has a whole reference. The second often has just a tag.
const NAME_ANNOTATIONS: [&str; 2] =
    ["io.containerd.image.name", "org.opencontainers.image.ref.name"];

/// An image for linux/amd64, before it is unpacked.
#[derive(Debug)]
pub struct StoredImage {
    pub names: Vec<String>,
    pub config: ImageConfig,
    /// When it was built, as RFC 3339 writes it.
    pub created: Option<String>,
    /// The members that hold the layers, lowest first.
    pub(super) layers: Vec<String>,
    /// The digest of each when it is not compressed, unless the configuration lists none.
    pub(super) diff_ids: Vec<String>,
    /// Those of its manifest and of the indexes that lead there, each checked. A registry knows it by these.
    pub digests: Vec<String>,
    /// The member that holds the configuration, which is named by its hash.
    id: String,
}

/// How a container of an image is to be run: the OCI image specification's `config`, with Docker's additions.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ImageConfig {
    pub user: Option<String>,
    pub env: Option<Vec<String>>,
    pub entrypoint: Option<Vec<String>>,
    pub cmd: Option<Vec<String>>,
    pub working_dir: Option<String>,
    pub volumes: Option<BTreeMap<String, IgnoredAny>>,
    pub healthcheck: Option<HealthCheck>,
    pub shell: Option<Vec<String>>,
    pub stop_signal: Option<String>,
}

/// Times are in nanoseconds, and zero if they aren't given.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
pub struct HealthCheck {
    pub test: Option<Vec<String>>,
    pub interval: u64,
    pub timeout: u64,
    pub start_interval: u64,
    pub start_period: u64,
    pub retries: u32,
}

#[derive(Default, Deserialize)]
struct ConfigFile {
    #[serde(flatten)]
    platform: Platform,
    config: Option<ImageConfig>,
    created: Option<String>,
    rootfs: Option<Rootfs>,
}

#[derive(Deserialize)]
struct Rootfs {
    diff_ids: Option<Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DockerImage {
    config: Option<String>,
    repo_tags: Option<Vec<String>>,
    layers: Vec<String>,
}

/// An OCI index has manifests, and a manifest has layers.
#[derive(Deserialize)]
struct Document {
    manifests: Option<Vec<Descriptor>>,
    config: Option<Descriptor>,
    layers: Option<Vec<Descriptor>>,
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
    annotations: Option<BTreeMap<String, String>>,
}

#[derive(Default, Deserialize)]
struct Platform {
    os: Option<String>,
    architecture: Option<String>,
    variant: Option<String>,
}

impl Platform {
    fn suits_guests(&self) -> bool {
        self.os.as_ref().is_none_or(|it| it == "linux")
            && self.architecture.as_ref().is_none_or(|it| it == "amd64")
            && self.level() <= GUESTS_LEVEL
    }

    /// Returns the level of x86-64 that the image needs.
    fn level(&self) -> u32 {
        self.variant.as_ref().and_then(|text| text.strip_prefix('v')?.parse().ok()).unwrap_or(1)
    }
}

impl Descriptor {
    fn member(&self) -> String {
        format!("blobs/{}", self.digest.replace(':', "/"))
    }

    fn name(&self) -> Option<String> {
        NAME_ANNOTATIONS.iter().find_map(|key| self.annotations.as_ref()?.get(*key)).cloned()
    }
}

pub fn is_oci_layout(path: &Path) -> bool {
    path.join(OCI_INDEX).is_file() && path.join("blobs").is_dir()
}

pub(super) fn open_archive(path: &Path) -> io::Result<Archive> {
    if path.is_dir() { Archive::open_layout(path) } else { Archive::open(path) }
}

impl StoredImage {
    /// Those in an archive or an OCI layout. There is at least one.
    pub fn all_in(path: &Path) -> Result<Vec<Self>> {
        open_archive(path).and_then(|archive| Self::all(&archive)).map_err(Error::reading(path))
    }

    /// Whether each of its layers in the archive at `path` has the digest after which it is named.
    pub fn has_whole_layers(&self, path: &Path) -> bool {
        let is_whole = |archive: &Archive, layer: &String| -> io::Result<bool> {
            let mut stored = Digesting::new(archive.member(layer)?.0);
            io::copy(&mut stored, &mut io::sink())?;
            Ok(digest_in_name(layer).is_none_or(|named| named == stored.finish()))
        };
        open_archive(path).is_ok_and(|archive| {
            self.layers.iter().all(|layer| is_whole(&archive, layer).unwrap_or(false))
        })
    }

    /// What tells it from the others in its archive.
    pub fn selector(&self) -> &str {
        self.names.first().unwrap_or(&self.id)
    }

    /// The one that has this name, or else the only one.
    pub(super) fn choose(archive: &Archive, name: Option<&str>) -> io::Result<Self> {
        let mut all = Self::all(archive)?;
        let is_meant = |name: &str, image: &Self| {
            let matches = |it: &String| Reference::parse(name).matches(&Reference::parse(it));
            image.id == name || image.names.iter().any(matches)
        };
        let place = match name {
            Some(name) => (all.iter().position(|it| it.selector() == name))
                .or_else(|| all.iter().position(|it| is_meant(name, it))),
            None => (all.len() == 1).then_some(0),
        };
        let known = Vec::from_iter(all.iter().take(20).map(Self::selector)).join(", ");
        let problem =
            || invalid(format!("choose one of its images with `image: PATH#NAME`: {known}"));
        place.map(|place| all.swap_remove(place)).ok_or_else(problem)
    }

    fn all(archive: &Archive) -> io::Result<Vec<Self>> {
        let text = Allowance::new(
            budget::limit(DOCUMENTS_FLOOR_BYTES, archive.stored_bytes),
            "its manifests and configurations together are far too long for its size",
        );
        let mut found = Finder { archive, images: Vec::new(), documents: 0, text, way: Vec::new() };
        let (has_index, has_list) =
            (archive.contains(OCI_INDEX), archive.contains(DOCKER_MANIFEST));
        if !has_index && !has_list {
            return Err(invalid("it is no image; make one with `docker save` or `podman save`"));
        }
        if has_index {
            found.walk(OCI_INDEX, None)?;
        }
        // Docker leaves out of its index what it has saved by a digest.
        let indexed = BTreeSet::from_iter(found.images.iter().map(|image| image.id.clone()));
        let listed =
            has_list.then(|| found.read::<Vec<DockerImage>>(DOCKER_MANIFEST)).transpose()?;
        for DockerImage { config, repo_tags, layers } in listed.into_iter().flatten() {
            let is_new = |id: &String| !indexed.contains(id) && archive.contains(id);
            if !has_index || config.as_ref().is_some_and(is_new) {
                found.add(config, layers, repo_tags.unwrap_or_default())?;
            }
        }
        match found.images.is_empty() {
            true => Err(invalid("it holds no image for linux/amd64")),
            false => Ok(found.images),
        }
    }
}

struct Finder<'a> {
    archive: &'a Archive,
    images: Vec<StoredImage>,
    documents: usize,
    text: Allowance,
    /// The members from the outermost index to the document that is being read.
    way: Vec<String>,
}

impl Finder<'_> {
    fn read<T: serde::de::DeserializeOwned>(&mut self, member: &str) -> io::Result<T> {
        self.documents += 1;
        if self.documents > MAX_DOCUMENTS {
            return Err(invalid("it has too many images, or its indexes go round in a circle"));
        }
        let text = self.archive.read_whole(member)?;
        self.text.spend(text.len() as u64)?;
        if digest_in_name(member).is_some_and(|named| named != digest_of(&text)) {
            return Err(invalid(format!("its member {member:?} is damaged: the digest differs")));
        }
        serde_json::from_slice(&text).map_err(|error| invalid(format!("{member}: {error}")))
    }

    /// `name` is the one that the outermost index gave.
    fn walk(&mut self, member: &str, name: Option<&str>) -> io::Result<()> {
        let Document { manifests, config, layers } = self.read(member)?;
        if let Some(layers) = layers {
            let layers = layers.iter().map(Descriptor::member).collect();
            return self.add(
                config.map(|it| it.member()),
                layers,
                Vec::from_iter(name.map(String::from)),
            );
        }
        // An engine saves a whole index, but only the platforms that it has pulled.
        let archive = self.archive;
        let suitable = manifests.into_iter().flatten().filter(|it| {
            it.platform.as_ref().is_none_or(Platform::suits_guests)
                && archive.contains(&it.member())
        });
        // Of several variants of amd64, a pull takes the one that asks least of the processor.
        let (variants, others): (Vec<_>, Vec<_>) =
            suitable.partition(|entry| entry.platform.is_some() && entry.name().is_none());
        let plainest =
            variants.into_iter().min_by_key(|entry| entry.platform.as_ref().map(Platform::level));
        let chosen = plainest.into_iter().chain(others).take(MAX_DOCUMENTS);
        for (member, own) in BTreeSet::from_iter(chosen.map(|entry| (entry.member(), entry.name())))
        {
            self.way.push(member.clone());
            self.walk(&member, name.or(own.as_deref()))?;
            self.way.pop();
        }
        Ok(())
    }

    fn add(
        &mut self,
        id: Option<String>,
        layers: Vec<String>,
        names: Vec<String>,
    ) -> io::Result<()> {
        let file: ConfigFile = id.as_ref().map(|id| self.read(id)).transpose()?.unwrap_or_default();
        let id = id.unwrap_or_default();
        let diff_ids = file.rootfs.and_then(|rootfs| rootfs.diff_ids).unwrap_or_default();
        let digests = Vec::from_iter(self.way.iter().filter_map(|member| digest_in_name(member)));
        // One image under two tags is listed twice.
        if let Some(known) = self.images.iter_mut().find(|it| it.id == id && it.layers == layers) {
            known.names.extend(names);
            known.digests.extend(digests);
        } else if file.platform.suits_guests() {
            if !diff_ids.is_empty() && diff_ids.len() != layers.len() {
                return Err(invalid("its manifest and its configuration list different layers"));
            }
            self.images.push(StoredImage {
                names,
                config: file.config.unwrap_or_default(),
                created: file.created,
                layers,
                diff_ids,
                digests,
                id,
            });
        }
        Ok(())
    }
}

/// The name of an image, without its digest.
#[derive(Debug, PartialEq, Eq)]
pub struct Reference {
    /// Empty for Docker Hub, and for `localhost`, which Podman puts before the names of what it builds.
    pub registry: String,
    pub repository: String,
    /// `None` if there was only a digest, which a saved image doesn't keep.
    pub tag: Option<String>,
}

impl Reference {
    pub fn parse(text: &str) -> Self {
        let (name, digest) = text.split_once('@').unwrap_or((text, ""));
        let is_registry = |first: &str| first.contains(['.', ':']) || first == "localhost";
        let (registry, name) = match name.split_once('/').filter(|(first, _)| is_registry(first)) {
            Some(("docker.io" | "index.docker.io" | "localhost", rest)) => ("", rest),
            other => other.unwrap_or(("", name)),
        };
        let name = name.strip_prefix("library/").filter(|_| registry.is_empty()).unwrap_or(name);
        let (repository, tag) = match name.split_once(':') {
            Some((repository, tag)) => (repository, Some(tag)),
            None => (name, digest.is_empty().then_some("latest")),
        };
        Self {
            registry: registry.into(),
            repository: repository.into(),
            tag: tag.map(String::from),
        }
    }

    pub fn matches(&self, stored: &Self) -> bool {
        (&self.registry, &self.repository) == (&stored.registry, &stored.repository)
            && (self.tag.is_none() || self.tag == stored.tag)
    }
}

#[test]
fn a_name_has_a_default_registry_and_a_default_tag() {
    let matches = |wanted, stored| Reference::parse(wanted).matches(&Reference::parse(stored));
    assert!(matches("web", "docker.io/library/web:latest") && matches("web", "localhost/web"));
    assert!(matches("a/web:1@sha256:0", "a/web:1") && matches("web@sha256:0", "web:2"));
    assert!(!matches("web", "web:1") && !matches("a/web", "b/web"));
    assert!(!matches("web", "registry.example/web") && !matches("localhost:5000/web", "web"));
}
