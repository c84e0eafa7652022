//! `parameters`: named values that stand wherever the scenario says `{name}`.
//!
//! They are put into the text before it is read as a scenario, so they work for any key. A value from the
//! command line is written into the `parameters` section, and so goes wherever the text goes.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use serde_saphyr::granit_parser::{Event, Parser, ScalarStyle};

use super::{Document, Located, parse_value};
use crate::ReadSideFile;
use crate::error::{Mistake, Result};
use crate::placeholders;

const SECTION: &str = "parameters";

/// A word in braces, with the signs around it that make it something else.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\$\{[a-z][-a-z0-9_]*\}|\{\{[a-z][-a-z0-9_]*\}\}|\{(?<name>[a-z][-a-z0-9_]*)\}")
        .expect("the pattern is valid")
});

/// Another value for a parameter, which the command line writes as `NAME=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    pub name: String,
    pub value: String,
}

impl FromStr for Setting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("write NAME=VALUE")?;
        Ok(Self { name: name.into(), value: value.into() })
    }
}

struct Parameter {
    name: Located<String>,
    value: Located<String>,
    is_used: bool,
}

/// A scenario's parameters, and the scalars outside their section that may use one.
#[derive(Default)]
pub struct Parameters {
    declared: Vec<Parameter>,
    scalars: Vec<(Range<usize>, ScalarStyle)>,
}

impl Parameters {
    pub fn read(text: &str) -> Result<Self> {
        let mut found = Self::default();
        if !text.contains(SECTION) {
            return Ok(found);
        }
        // To YAML, `{name}` is a mapping. With other signs for the braces it is a scalar, of the same length.
        let masked = WORD.replace_all(text, |word: &Captures<'_>| match word.name("name") {
            Some(name) => format!("_{}_", name.as_str()),
            None => word[0].to_owned(),
        });
        let (mut depth, mut top_level_nodes, mut is_in_section) = (0, 0, false);
        let mut section = Vec::new();
        for parsed in Parser::new_from_str(&masked) {
            // The scenario's own parser explains an error, once all before it has been filled in.
            let Ok((event, span)) = parsed else { break };
            let bytes = span.byte_range().unwrap_or_default();
            let opens = matches!(event, Event::MappingStart { .. } | Event::SequenceStart { .. });
            top_level_nodes += u32::from(depth == 1 && event.is_node());
            if matches!(event, Event::MappingEnd { .. } | Event::SequenceEnd { .. }) {
                depth -= 1;
            } else if !event.is_node() {
                continue;
            } else if depth == 1 && top_level_nodes % 2 == 1 {
                is_in_section = event.scalar().is_some_and(|(key, _)| key == SECTION);
            } else if is_in_section {
                let belongs = match depth {
                    1 => matches!(event, Event::MappingStart { .. }) || bytes.is_empty(),
                    _ => event.scalar().is_some(),
                };
                if !belongs {
                    let help = "write `NAME: VALUE` for each, with a word, a number or a quoted text as the value";
                    return Err(Mistake::new(bytes, "this is no parameter", help));
                }
                section.extend((depth == 2).then_some(bytes));
            } else if let Some((_, style)) = event.scalar() {
                found.scalars.push((bytes, style));
            }
            depth += i32::from(opens);
        }
        for pair in section.chunks_exact(2) {
            found.declare(text, &pair[0], &pair[1])?;
        }
        found.refuse_nesting()?;
        Ok(found)
    }

    fn declare(&mut self, text: &str, name: &Range<usize>, value: &Range<usize>) -> Result<()> {
        let read = |bytes: &Range<usize>| -> Result<Located<String>> {
            let written = text[bytes.clone()].trim();
            let value = match written.starts_with(['\'', '"']) {
                true => parse_value(written).ok(),
                false => Some(written.to_owned()),
            };
            let help = "keep it on one line; a longer text belongs in a host's `files`";
            let value = value.filter(|value| !value.contains(char::is_control));
            let mistake = || {
                Mistake::new(bytes.clone(), "this has a line break or a control character", help)
            };
            Ok(Located { value: value.ok_or_else(mistake)?, bytes: bytes.clone() })
        };
        let is_missing = matches!(text[value.clone()].trim(), "" | ":");
        let (name, value) = (read(name)?, read(value)?);
        let used = format!("{{{}}}", name.value);
        if WORD.find(&used).is_none_or(|word| word.len() < used.len()) {
            let help = "use lower-case letters, digits, `_` and `-`, and begin with a letter";
            return Err(name.mistake(format!("`{}` can't be a parameter's name", name.value), help));
        }
        if placeholders::KNOWN.contains(&name.as_str()) {
            return Err(
                name.mistake(format!("`{used}` is a placeholder already"), "choose another name")
            );
        }
        if self.find(&name).is_some() {
            return Err(name.mistake(format!("`{}` is declared twice", name.value), "remove one"));
        }
        if is_missing {
            let help = "give it the value that it has without `--set`, or `''`";
            return Err(name.mistake(format!("`{}` has no value", name.value), help));
        }
        self.declared.push(Parameter { name, value, is_used: false });
        Ok(())
    }

    fn refuse_nesting(&self) -> Result<()> {
        for Parameter { value, .. } in &self.declared {
            let mut names = WORD.captures_iter(value).filter_map(|word| word.name("name"));
            if let Some(other) = names.find(|name| self.find(name.as_str()).is_some()) {
                let message = format!("a value can't use the parameter `{}`", other.as_str());
                return Err(value.mistake(message, "write both where they are used"));
            }
        }
        Ok(())
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.declared.iter().position(|parameter| parameter.name.value == name)
    }

    /// Returns each name with its value.
    pub fn values(&self) -> impl Iterator<Item = (&str, &str)> {
        self.declared.iter().map(|parameter| (parameter.name.as_str(), parameter.value.as_str()))
    }

    /// Returns `text` with each value, as `quote` writes it, in the place of its name.
    fn put_in(&mut self, text: &str, quote: impl Fn(&str) -> String) -> String {
        let value = |word: &Captures<'_>| {
            let Some(place) = word.name("name").and_then(|name| self.find(name.as_str())) else {
                return word[0].to_owned();
            };
            self.declared[place].is_used = true;
            quote(&self.declared[place].value)
        };
        WORD.replace_all(text, value).into_owned()
    }

    /// Explains a `mistake` of the YAML parser that is on the line of a `{name}` that YAML took for a mapping.
    pub fn explain(&self, mistake: Mistake, filled: &str) -> Mistake {
        let Mistake::InText { bytes, .. } = &mistake else { return mistake };
        let start =
            filled.get(..bytes.start).and_then(|before| before.rfind('\n')).map_or(0, |at| at + 1);
        let line = filled[start..].lines().next().unwrap_or_default();
        for name in WORD.captures_iter(line).filter_map(|word| word.name("name")) {
            let before = &line[..name.start() - 1];
            let is_quoted = before.matches(['"', '\'']).count() % 2 == 1;
            let begins_value = before.trim_end().ends_with([':', ',', '[', '-']);
            if begins_value && !is_quoted && !placeholders::KNOWN.contains(&name.as_str()) {
                let bytes = start + name.start()..start + name.end();
                if self.declared.is_empty() {
                    let help = "declare it under `parameters`; or, if the braces are text, put them in quotes";
                    return Mistake::new(
                        bytes,
                        format!("unknown parameter `{}`", name.as_str()),
                        help,
                    );
                }
                return Mistake::unknown(
                    bytes,
                    "parameter",
                    name.as_str(),
                    self.values().map(|(name, _)| name),
                );
            }
        }
        mistake
    }

    /// Returns the scenario's `text` with the values in it. No value changes the structure of the YAML, or the number of a line.
    pub fn fill<'a>(&mut self, text: &'a str) -> Cow<'a, str> {
        if self.declared.is_empty() {
            return text.into();
        }
        let (mut filled, mut done) = (String::new(), 0);
        for (bytes, style) in std::mem::take(&mut self.scalars) {
            let Some(written) = text.get(bytes.clone()).filter(|written| written.contains('{'))
            else {
                continue;
            };
            filled += &text[done..bytes.start];
            done = bytes.end;
            filled += &match style {
                ScalarStyle::SingleQuoted { .. } => {
                    self.put_in(written, |value| value.replace('\'', "''"))
                }
                ScalarStyle::DoubleQuoted { .. } => {
                    self.put_in(written, |value| value.replace('\\', r"\\").replace('"', "\\\""))
                }
                ScalarStyle::Plain { .. } => match self.put_in(written, str::to_owned) {
                    same if same == written => same,
                    changed => plain_or_quoted(&changed),
                },
                _ => self.put_in(written, str::to_owned),
            };
        }
        (filled + &text[done..]).into()
    }
}

/// Numbers and truth values stay bare, since YAML would take them for text in quotes.
fn plain_or_quoted(text: &str) -> String {
    let is_safe = |letter: char| letter.is_ascii_alphanumeric() || "_./%+-".contains(letter);
    if text.chars().all(is_safe) && !matches!(text, "" | "-") && !text.starts_with('%') {
        return text.to_owned();
    }
    format!("'{}'", text.replace('\'', "''"))
}

/// Returns the scenario's `text` with the `settings` written into its `parameters`.
pub fn with_settings(text: &str, settings: &[Setting]) -> Result<String, String> {
    let mut text = text.to_owned();
    for (place, Setting { name, value }) in settings.iter().enumerate() {
        // The caller meets this mistake again, and shows it in its place.
        let Ok(parameters) = Parameters::read(&text) else { break };
        let Some(found) = parameters.find(name) else {
            let help = match parameters.declared.is_empty() {
                true => format!(
                    "declare it with `parameters: {{ {name}: … }}`, and use it as `{{{name}}}`"
                ),
                false => crate::error::suggest(name, parameters.values().map(|(name, _)| name)),
            };
            return Err(format!("the scenario has no parameter `{name}`\nhelp: {help}"));
        };
        if settings[..place].iter().any(|earlier| earlier.name == *name) {
            return Err(format!("the parameter `{name}` is set twice"));
        }
        if value.contains(char::is_control) {
            return Err(format!("the value of `{name}` has a line break or a control character"));
        }
        let old = &parameters.declared[found].value;
        if old.value != *value {
            text.replace_range(old.bytes.clone(), &plain_or_quoted(value));
        }
    }
    Ok(text)
}

impl Document {
    /// Turns each template that uses a parameter into a `text` with the values in it.
    pub fn fill_templates(&mut self, read: &mut ReadSideFile<'_>) {
        if self.parameters.declared.is_empty() {
            return;
        }
        let own = self.hosts.0.iter_mut().flat_map(|(_, host)| {
            [
                host.files.as_mut(),
                host.host_options.as_mut().and_then(|options| options.files.as_mut()),
            ]
        });
        let defaults = self.host_option_defaults.iter_mut().map(|options| options.files.as_mut());
        for (_, file) in own.chain(defaults).flatten().flat_map(|files| &mut files.0) {
            let (Some(name), None) = (&file.template, &file.text) else { continue };
            // `files::read` reports a template that can't be read.
            let Some(text) = read(name).ok().and_then(|bytes| String::from_utf8(bytes).ok()) else {
                continue;
            };
            let value = self.parameters.put_in(&text, str::to_owned);
            if value != text {
                (file.text, file.template) =
                    (Some(Located { value, bytes: name.bytes.clone() }), None);
            }
        }
    }

    /// A parameter that nothing uses would make two variants the same, with no word of it.
    pub fn refuse_unused_parameters(&self) -> Result<()> {
        let Some(Parameter { name, .. }) = self.parameters.declared.iter().find(|one| !one.is_used)
        else {
            return Ok(());
        };
        let help = format!("write `{{{}}}` where its value belongs, or remove it", name.value);
        Err(name.mistake(format!("nothing uses the parameter `{}`", name.value), help))
    }
}

/// Returns the text that the places of a [`Document`] refer to.
pub fn filled(text: &str) -> Cow<'_, str> {
    Parameters::read(text).map_or(text.into(), |mut parameters| parameters.fill(text))
}
