//! An entry of a host's `files`, and a graph's `file`, as they are written.

use schemars::JsonSchema;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::units::Size;
use super::values::{Mode, Owner};
use super::{GraphFile, Located};

/// Has one of `bind`, `template`, `text` and `type`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct File {
    /// A file or a folder, relative to the scenario, to show here. The host's writes stay its own.
    pub bind: Option<Located<String>>,
    /// A text file, relative to the scenario, to show here with its placeholders filled in.
    pub template: Option<Located<String>>,
    /// The file's text, which may have placeholders.
    pub text: Option<Located<String>>,
    #[serde(rename = "type")]
    pub kind: Option<DirectoryKind>,
    /// The name of the volume that this mount is a copy of. No run passes that looks at what another copy has changed.
    pub shared: Option<String>,
    /// For the `bind` of one file. No run passes that reads it after a write to its source through another bind of this host.
    pub watched: Option<bool>,
    /// The run stops with `MountFull` once this mount holds more.
    pub size: Option<Size>,
    /// In octal.
    pub mode: Option<Mode>,
    /// `UID`, `UID:GID`, or one of the host's `accounts`. The host's user by default.
    pub owner: Option<Located<Owner>>,
}

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryKind {
    /// The root's own directory, or an empty one if it has none.
    Directory,
    /// An empty directory, whose contents a power cut loses.
    Tmpfs,
    /// As `directory`, but a mount, which is on the disk even below a `tmpfs`.
    Volume,
}

impl GraphFile {
    /// Reads `file: pings.csv` as `file: { path: pings.csv }`.
    pub(super) fn or_path<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Self>, D::Error> {
        let written = Option::<Located<PathOrMapping>>::deserialize(from)?;
        Ok(written.map(|Located { value, bytes }| match value {
            PathOrMapping::Path(value) => {
                Self { path: Located { value, bytes }, compression: None }
            }
            PathOrMapping::Mapping(file) => file,
        }))
    }
}

enum PathOrMapping {
    Path(String),
    Mapping(GraphFile),
}

impl<'de> Deserialize<'de> for PathOrMapping {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::Path(String::new()))
    }
}

impl<'de> Visitor<'de> for PathOrMapping {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a path, or a mapping with a `path`")
    }

    fn visit_str<E>(self, path: &str) -> Result<Self, E> {
        Ok(Self::Path(path.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self, A::Error> {
        GraphFile::deserialize(MapAccessDeserializer::new(map)).map(Self::Mapping)
    }
}
