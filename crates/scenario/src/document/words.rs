//! Arguments, commands and lists of hosts, which YAML can spell in more than one way.

use std::borrow::Cow;
use std::fmt;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::{self, Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::Located;
use crate::placeholders;

/// In a fault's list of hosts, this and a region's name stand for the hosts that are there.
pub const REGION: &str = "region:";
const HOLDS_NUL: &str = "this holds a NUL character; remove it";

/// A list of strings, or one string that is split as a shell would split it.
#[derive(Clone, Debug, Default, Serialize)]
#[serde(transparent)]
pub struct Words(
    pub Vec<String>,
    /// What the string gives if it is split within placeholders too.
    #[serde(skip)]
    Option<Vec<String>>,
);

impl JsonSchema for Words {
    fn schema_name() -> Cow<'static, str> {
        "Words".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "type": ["string", "number", "boolean", "null", "array"],
            "items": { "type": ["string", "number", "boolean", "null"] }
        })
    }
}

impl<'de> Deserialize<'de> for Words {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::read(deserializer, WordsVisitor(Purpose::Any))
    }
}

/// For a `run`. In most YAML that is a line for a shell, and `./a && ./b` would pass without `./b`.
pub fn command<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Located<Words>>, D::Error> {
    struct Command(Words);

    impl<'de> Deserialize<'de> for Command {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            Words::read(deserializer, WordsVisitor(Purpose::Command)).map(Self)
        }
    }

    let command = Option::<Located<Command>>::deserialize(deserializer)?;
    Ok(command.map(|it| Located { value: it.value.0, bytes: it.bytes }))
}

/// For a fault's lists of hosts, which may also be `{ region: NAMES }`.
pub fn hosts<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Located<Words>>, D::Error> {
    struct HostList(Words);

    impl<'de> Deserialize<'de> for HostList {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            Words::read(deserializer, WordsVisitor(Purpose::Hosts)).map(Self)
        }
    }

    let list = Option::<Located<HostList>>::deserialize(deserializer)?;
    Ok(list.map(|list| Located { value: list.value.0, bytes: list.bytes }))
}

/// The first sign at which a shell would end a command's words. Quotes, comments and placeholders hide signs.
fn shell_operator(text: &str) -> Option<char> {
    let (mut signs, mut closer, mut last) = (text.char_indices(), None, ' ');
    let mut open_braces = 0;
    let has_words = |text| shlex::split(text).is_none_or(|words| !words.is_empty());
    while let Some((at, sign)) = signs.next() {
        match (closer, sign) {
            (None | Some('\n'), '\n') if has_words(&text[..at]) && has_words(&text[at..]) => {
                return Some(sign);
            }
            (None, ';' | '&' | '|' | '<' | '>') if open_braces == 0 => return Some(sign),
            (None, '\'' | '"') => closer = Some(sign),
            (None, '#') if last.is_ascii_whitespace() => closer = Some('\n'),
            (None, '{')
                if open_braces > 0
                    || ["{each:", "{pick:"].iter().any(|list| text[at..].starts_with(list)) =>
            {
                open_braces += 1
            }
            (None, '}') if open_braces > 0 => open_braces -= 1,
            (None | Some('"'), '\\') => _ = signs.next(),
            _ => closer = closer.filter(|it| *it != sign),
        }
        last = sign;
    }
    None
}

impl Words {
    pub fn new(words: Vec<String>) -> Self {
        Self(words, None)
    }

    pub(super) fn split_within_placeholders(&mut self) {
        if let Some(words) = self.1.take() {
            self.0 = words;
        }
    }

    fn read<'de, D: Deserializer<'de>>(from: D, visitor: WordsVisitor) -> Result<Self, D::Error> {
        let words = from.deserialize_any(visitor)?;
        if words.0.iter().any(|word| word.contains('\0')) {
            return Err(D::Error::custom(HOLDS_NUL));
        }
        Ok(words)
    }
}

impl Located<Words> {
    /// To tell a list from a lone word, the parser has to give that word a type, and so makes 755
    /// of `0755`. This takes the word from the scenario's `text` again.
    pub(super) fn keep_spelling(&mut self, text: &str) {
        let written = text.get(self.bytes.clone()).unwrap_or_default();
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "+-._~".contains(letter);
        // A list begins with a dash.
        if !matches!(written, "" | "-") && written.chars().all(is_plain) {
            self.value = Words::new(vec![written.to_owned()]);
        }
    }
}

#[derive(PartialEq)]
enum Purpose {
    Any,
    Command,
    Hosts,
}

struct WordsVisitor(Purpose);

impl<'de> Visitor<'de> for WordsVisitor {
    type Value = Words;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string or a list of strings")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        if let Some(sign) = shell_operator(text).filter(|_| self.0 == Purpose::Command) {
            return Err(E::custom(format_args!(
                "no shell runs this, so {sign:?} would do nothing; write `[sh, -ec, '...']`, or quote it"
            )));
        }
        if text.contains('\0') {
            return Err(E::custom(HOLDS_NUL));
        }
        placeholders::split_words(text)
            .map(|words| Words(words, shlex::split(text)))
            .ok_or_else(|| E::custom("a quote is left open; close it, or write a list of words"))
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Self::Value, E> {
        Ok(Words::new(vec![truth.to_string()]))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Words::new(vec![number.to_string()]))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Words::new(vec![number.to_string()]))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Self::Value, E> {
        Ok(Words::new(vec![format!("{number:?}")]))
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Selector {
            region: Words,
        }

        if self.0 != Purpose::Hosts {
            return Err(A::Error::invalid_type(de::Unexpected::Map, &self));
        }
        let Selector { region } =
            Selector::deserialize(de::value::MapAccessDeserializer::new(map))?;
        Ok(Words::new(region.0.iter().map(|name| format!("{REGION}{name}")).collect()))
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Words::default())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, words: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(words)).map(Words::new)
    }
}
