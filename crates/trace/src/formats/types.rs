//! The types that a format stores, as `serde-reflection` describes them in JSON.

use std::collections::BTreeMap;

use serde::Deserialize;

/// The structures and enums, by name.
pub(super) type Types = BTreeMap<String, Type>;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "UPPERCASE", rename_all_fields = "UPPERCASE")]
pub(super) enum Type {
    #[serde(rename = "TYPENAME")]
    Name(String),
    #[serde(alias = "UNITSTRUCT")]
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    I32,
    I64,
    /// Only a manifest has one, and that is JSON.
    F64,
    Str,
    Bytes,
    Option(Box<Self>),
    #[serde(rename = "NEWTYPE", alias = "NEWTYPESTRUCT")]
    Wrapper(Box<Self>),
    #[serde(alias = "TUPLESTRUCT")]
    Tuple(Vec<Self>),
    TupleArray {
        content: Box<Self>,
        size: usize,
    },
    Struct(Vec<Named>),
    /// By the number that is stored.
    Enum(BTreeMap<u32, Named>),
    /// A list or a map, which plans and manifests have, and events don't.
    #[serde(rename = "SEQ", alias = "MAP")]
    Collection(serde::de::IgnoredAny),
}

/// A field or a variant.
#[derive(Debug, Deserialize)]
#[serde(try_from = "Types")]
pub(super) struct Named(pub String, pub Type);

impl TryFrom<Types> for Named {
    type Error = &'static str;

    fn try_from(mut entry: Types) -> Result<Self, Self::Error> {
        entry.pop_first().map(|(name, content)| Self(name, content)).ok_or("it has no name")
    }
}
