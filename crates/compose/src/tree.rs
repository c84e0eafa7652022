//! A file as a tree of JSON values in which every scalar is null or the text that was
//! written. Any value may come from a variable, so types mean nothing before interpolation.

use std::fmt;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use serde_saphyr::{Spanned, Tagged};

use crate::mounts::octal;
use crate::{Error, Result};

pub type Keys = Map<String, Value>;

/// A key that had the tag `!reset` or `!override` has a second entry beside it, whose key is this and
/// its own. That tells a merge to forget what earlier files said.
pub const REPLACES: char = '\0';

enum Node {
    Null,
    Text(String),
    /// What YAML takes for a number. Its spelling is in the file: `0440` is not 440.
    Number(String),
    List(Vec<Spanned<Node>>),
    Mapping(Vec<(String, Tagged<Spanned<Node>>)>),
}

fn options() -> serde_saphyr::Options {
    serde_saphyr::options! {
        with_snippet: false,
        strict_booleans: true,
        non_finite_float_policy: serde_saphyr::NonFiniteFloatPolicy::AsString,
        budget: serde_saphyr::budget! { enforce_alias_anchor_ratio: false },
    }
}

/// Returns each document of a Compose file that isn't empty. Anchors and merge keys are resolved.
pub fn parse(text: &str) -> Result<Vec<Keys>> {
    documents(text, options())?.into_iter().map(mapping).collect()
}

/// The same for manifests. Charts often repeat a key, and then the last counts.
pub fn parse_all(text: &str) -> Result<Vec<Value>> {
    let mut options = options();
    options.duplicate_keys = serde_saphyr::DuplicateKeyPolicy::LastWins;
    documents(text, options)
}

fn documents(text: &str, options: serde_saphyr::Options) -> Result<Vec<Value>> {
    let all: Vec<_> =
        serde_saphyr::from_str_multiple_with_options(text, options).map_err(Error::new)?;
    Ok(all
        .into_iter()
        .map(|top| to_value(top, text, Place::Other))
        .filter(|top| !top.is_null())
        .collect())
}

/// Where a value stands, as far as that changes what a number means.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Variable,
    /// In a service's list of `secrets` or `configs`.
    Grant,
    /// The `mode` there. As a text it is octal, so a number is spelt as such a text.
    GrantsMode,
    Other,
}

impl Place {
    fn of(self, key: &str, value: &Node) -> Self {
        match (self, key, value) {
            (Self::Variable, ..) | (_, "environment", Node::Mapping(_)) => Self::Variable,
            (_, "secrets" | "configs", Node::List(_)) => Self::Grant,
            (Self::Grant, "mode", _) => Self::GrantsMode,
            _ => Self::Other,
        }
    }
}

/// Returns what Compose makes of a variable's number, given the `parsed` one of YAML 1.2.
fn as_variable(written: &str, parsed: &str) -> String {
    let is_octal = written.trim_start_matches(['+', '-']).starts_with('0');
    let is_whole = parsed.parse::<i64>().is_ok() || parsed.parse::<u64>().is_ok();
    match (i64::from_str_radix(written, 8), parsed.parse::<f64>()) {
        (Ok(number), _) if is_octal => number.to_string(),
        (_, Ok(number)) if !is_whole => as_gos_float(number),
        _ => parsed.into(),
    }
}

fn as_gos_float(number: f64) -> String {
    let scientific = format!("{number:e}");
    let parts = scientific.split_once('e').map(|(digits, power)| (digits, power.parse::<i32>()));
    match parts {
        Some((digits, Ok(power))) if !(-4..21).contains(&power) => format!("{digits}e{power:+03}"),
        _ => number.to_string(),
    }
}

fn to_value(node: Spanned<Node>, text: &str, place: Place) -> Value {
    match node.value {
        Node::Null => Value::Null,
        Node::Text(text) => text.into(),
        Node::Number(number) => {
            let span = node.defined.span();
            let start = span.byte_offset().unwrap_or(0) as usize;
            let written = text.get(start..start + span.byte_len().unwrap_or(0) as usize);
            let is_plain = |it: char| it.is_ascii_alphanumeric() || "+-._".contains(it);
            match written.filter(|it| !it.is_empty() && it.chars().all(is_plain)) {
                Some(written) if place == Place::Variable => as_variable(written, &number).into(),
                Some(written) if place == Place::GrantsMode => octal(written).into(),
                written => written.unwrap_or(&number).into(),
            }
        }
        Node::List(items) => items.into_iter().map(|item| to_value(item, text, place)).collect(),
        Node::Mapping(entries) => {
            let mut keys = Keys::new();
            for (key, Tagged(value, tag)) in entries {
                if matches!(tag.as_deref(), Some("!reset" | "!override")) {
                    keys.insert(format!("{REPLACES}{key}"), Value::Null);
                }
                if tag.as_deref() != Some("!reset") {
                    let place = place.of(&key, &value.value);
                    keys.insert(key, to_value(value, text, place));
                }
            }
            keys.into()
        }
    }
}

impl<'de> Deserialize<'de> for Node {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        deserializer.deserialize_any(NodeVisitor)
    }
}

struct NodeVisitor;

impl<'de> Visitor<'de> for NodeVisitor {
    type Value = Node;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    fn visit_unit<E>(self) -> std::result::Result<Node, E> {
        Ok(Node::Null)
    }

    fn visit_str<E>(self, text: &str) -> std::result::Result<Node, E> {
        Ok(Node::Text(text.into()))
    }

    fn visit_bool<E>(self, truth: bool) -> std::result::Result<Node, E> {
        Ok(Node::Text(truth.to_string()))
    }

    fn visit_u64<E>(self, number: u64) -> std::result::Result<Node, E> {
        Ok(Node::Number(number.to_string()))
    }

    fn visit_i64<E>(self, number: i64) -> std::result::Result<Node, E> {
        Ok(Node::Number(number.to_string()))
    }

    fn visit_u128<E>(self, number: u128) -> std::result::Result<Node, E> {
        Ok(Node::Number(number.to_string()))
    }

    fn visit_i128<E>(self, number: i128) -> std::result::Result<Node, E> {
        Ok(Node::Number(number.to_string()))
    }

    fn visit_f64<E>(self, number: f64) -> std::result::Result<Node, E> {
        Ok(Node::Number(number.to_string()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> std::result::Result<Node, A::Error> {
        let all = std::iter::from_fn(|| items.next_element().transpose());
        all.collect::<std::result::Result<_, _>>().map(Node::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> std::result::Result<Node, A::Error> {
        let all = std::iter::from_fn(|| entries.next_entry().transpose());
        all.collect::<std::result::Result<_, _>>().map(Node::Mapping)
    }
}

/// Removes the entries that [`REPLACES`] begins, once everything is merged.
pub fn forget_tags(keys: &mut Keys) {
    keys.retain(|key, _| !key.starts_with(REPLACES));
    keys.values_mut().filter_map(Value::as_object_mut).for_each(forget_tags);
}

/// Null is an empty mapping.
pub fn mapping(value: Value) -> Result<Keys> {
    match value {
        Value::Object(keys) => Ok(keys),
        Value::Null => Ok(Keys::new()),
        other => Err(Error::new(format!("a mapping belongs where {other} is"))),
    }
}

pub fn text(value: Value) -> Result<String> {
    match value {
        Value::String(text) => Ok(text),
        other => Err(Error::new(format!("a single value belongs where {other} is"))),
    }
}

/// Null is an empty list, and a single value a list of one.
pub fn list(value: Value) -> Vec<Value> {
    match value {
        Value::Array(items) => items,
        Value::Null => Vec::new(),
        single => vec![single],
    }
}

/// Removes keys from a mapping as they are read, so that those that nobody read remain.
pub trait Take {
    /// Null if the key is missing.
    fn take(&mut self, key: &str) -> Value;

    fn take_text(&mut self, key: &str) -> Result<Option<String>> {
        let value = Some(self.take(key)).filter(|value| !value.is_null());
        value.map(text).transpose().map_err(|error| error.within(key))
    }

    fn take_texts(&mut self, key: &str) -> Result<Vec<String>> {
        list(self.take(key)).into_iter().map(|it| text(it).map_err(|it| it.within(key))).collect()
    }

    fn take_mapping(&mut self, key: &str) -> Result<Keys> {
        mapping(self.take(key)).map_err(|error| error.within(key))
    }

    fn take_mappings(&mut self, key: &str) -> Result<Vec<Keys>> {
        let all: Result<_> = list(self.take(key)).into_iter().map(mapping).collect();
        all.map_err(|error| error.within(key))
    }

    fn take_required(&mut self, key: &str) -> Result<String> {
        self.take_text(key)?.ok_or_else(|| Error::new(format!("a `{key}` is missing")))
    }

    fn take_number(&mut self, key: &str) -> Result<Option<u32>> {
        let parse = |text: String| {
            text.parse().map_err(|_| Error::new(format!("{key}: `{text}` is no whole number")))
        };
        self.take_text(key)?.map(parse).transpose()
    }

    fn take_flag(&mut self, key: &str) -> Result<Option<bool>> {
        match self.take_text(key)?.map(|it| it.to_ascii_lowercase()).as_deref() {
            None => Ok(None),
            Some("true" | "yes" | "on" | "y") => Ok(Some(true)),
            Some("false" | "no" | "off" | "n") => Ok(Some(false)),
            Some(other) => Err(Error::new(format!("{key}: `{other}` is neither true nor false"))),
        }
    }
}

impl Take for Keys {
    fn take(&mut self, key: &str) -> Value {
        self.remove(key).unwrap_or_default()
    }
}

#[test]
fn scalars_keep_their_spelling_through_anchors_and_merge_keys() {
    let keys = parse("a: &a {mode: 0440, v: 1.10, r: no, t: true, n: ~}\nb: {<<: *a, v: 0x1f}");
    let expected =
        serde_json::json!({"mode": "0440", "v": "0x1f", "r": "no", "t": "true", "n": null});
    assert_eq!(keys.as_ref().unwrap()[0]["b"], expected);
    assert_eq!(keys.unwrap()[0]["a"]["v"], "1.10");
}
